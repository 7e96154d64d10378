//! Hashes the rows of a write as the client sent them. Unlike its fingerprint, that needs no schema
//! which accepts them, so it tells a corrected write from a refused one after the columns have changed.

use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pinrank_core::Result;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::fingerprint::{Fingerprint, count_hashes, hash_input_rows, is_hashable};
use crate::segment::{count_array_bytes, run_cpu_task};

/// Bound the time for which the rest of a refused write delays its error.
const MAX_HASHED_BYTES: u64 = 32 << 20;
const REMAINDER_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the work for one column of a batch. A boolean or a null takes far less than its hash.
const MAX_HASH_COUNT: usize = MAX_HASHED_BYTES as usize / size_of::<u64>();

/// Equal values have equal hashes only in equal types.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UnconvertedRows {
    pub types: u64,
    pub values: u64,
}

#[derive(Default)]
pub(in crate::commit) struct InputHasher(Mutex<HasherState>);

#[derive(Clone, Copy, Default)]
struct HasherState {
    rows: UnconvertedRows,
    byte_count: u64,
    has_skipped_rows: bool,
    has_ended: bool,
}

impl InputHasher {
    /// Returns `batches`, which are hashed as they are read.
    pub fn hash_batches(
        &self,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
    ) -> impl Stream<Item = Result<RecordBatch>> + Send {
        stream::try_unfold(Box::pin(batches), move |mut batches| async move {
            let Some(batch) = batches.try_next().await? else {
                self.0.lock().has_ended = true;
                return Ok(None);
            };
            self.add_batch(batch.clone()).await?;
            Ok(Some((batch, batches)))
        })
        .fuse()
    }

    /// Reads the rest of the result of [`Self::hash_batches`], while the hash can be completed.
    pub async fn read_remainder(&self, mut batches: impl Stream + Unpin) {
        let is_hashing = || !self.0.lock().has_skipped_rows;
        let read = async { while is_hashing() && batches.next().await.is_some() {} };
        timeout(REMAINDER_TIMEOUT, read).await.ok();
    }

    /// Returns the hash if it covers every row.
    pub fn get_hash(&self) -> Option<UnconvertedRows> {
        let state = self.0.lock();
        (state.has_ended && !state.has_skipped_rows).then_some(state.rows)
    }

    async fn add_batch(&self, batch: RecordBatch) -> Result<()> {
        let (mut state, byte_count) = (*self.0.lock(), count_array_bytes(batch.columns())?);
        state.byte_count += byte_count;
        state.has_skipped_rows |= state.byte_count > MAX_HASHED_BYTES
            || !batch.columns().iter().all(|column| {
                is_hashable(column.data_type()) && count_hashes(&column.to_data()) <= MAX_HASH_COUNT
            });
        if !state.has_skipped_rows {
            let mut types = Fingerprint::default();
            // Values that another hash version has hashed are not comparable.
            types.add_parameter("hash version", &2);
            for field in batch.schema_ref().fields() {
                types.add_parameter(field.name(), &field.data_type().to_string());
            }
            let hash = run_cpu_task(byte_count, move || Ok(hash_input_rows(&batch))).await?;
            state.rows = UnconvertedRows {
                types: types.current,
                values: state.rows.values.wrapping_add(hash),
            };
        }
        *self.0.lock() = state;
        Ok(())
    }
}
