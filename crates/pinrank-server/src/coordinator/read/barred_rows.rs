//! Refuses a read of an older version whose result could depend on a row that has been taken down.
//!
//! Omitting the row would be a silently wrong answer. The decision uses only the row's ID: a refusal
//! that depended on its values would reveal them. See journal/barred-reads.md.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::Int64Array;
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Predicate, Result};
use pinrank_rpc::{Caller, Role};
use pinrank_table::{LoadedBlocklist, Pin, RowSource, Snapshot};

use pinrank_search::scatter::SearchCluster;

/// A read looks up this many barred IDs at a time, so its memory does not depend on their number.
const CHUNK_ID_COUNT: usize = 4096;

/// The bars that bind one read, and the last version whose takedowns do. The default has none.
#[derive(Default)]
pub(super) struct BarredRows(Option<(LoadedBlocklist, u64)>);

impl BarredRows {
    /// It costs no I/O for an admin, for the latest version, or for a lease taken on the latest.
    pub async fn load(caller: &Caller, pin: &Pin) -> Result<Self> {
        if caller.role >= Role::Admin {
            return Ok(Self::default());
        }
        Ok(Self(pin.load_later_blocklist().await?))
    }

    /// Fails with `PERMISSION_DENIED` if `snapshot` has a barred row that `request` does not
    /// exclude by its ID.
    pub async fn check_request(
        self,
        search: &SearchCluster,
        snapshot: &Snapshot,
        request: &ReadRequest,
    ) -> Result<()> {
        let Some((blocklist, last_version)) = self.0 else { return Ok(()) };
        // `describe_table` gives the schema and the row count too.
        if request.scan && request.filter.is_none() && request.limit == Some(0) {
            return Ok(());
        }
        // The snapshot has no row of an earlier takedown.
        let versions = snapshot.id.version + 1..=last_version;
        let (schema, filter) = (snapshot.schema.clone(), request.filter.clone());
        let (ids, vector_ids) = (request.ids.clone(), request.vector_ids.clone());
        let (mut ids, mut chunks) = run_blocking(move || {
            let predicate = filter.map(|filter| Predicate::parse(&filter, &schema)).transpose()?;
            let predicate =
                predicate.map(|predicate| predicate.restrict_to_columns(&[schema.id_column()]));
            let mut chunks = BarredIdChunks { blocklist, versions, predicate, next_index: None };
            let mut ids = match ids {
                Some(ids) => chunks.filter_ids(chunks.select_barred_ids(ids))?,
                None => chunks.read_chunk(0)?,
            };
            ids.extend(chunks.select_barred_ids(vector_ids.unwrap_or_default()));
            Ok((sort_ids(ids), chunks))
        })
        .await?;
        loop {
            check_ids(search, snapshot, &ids).await?;
            let Some(index) = chunks.next_index else { return Ok(()) };
            (ids, chunks) =
                run_blocking(move || Ok((sort_ids(chunks.read_chunk(index)?), chunks))).await?;
        }
    }
}

/// Fails if `snapshot` has a row with one of the barred `ids`.
async fn check_ids(search: &SearchCluster, snapshot: &Snapshot, ids: &[i64]) -> Result<()> {
    if ids.is_empty() {
        return Ok(());
    }
    match search.find_ids(snapshot, &[], ids).await?.iter().map(|&(id, _)| id).min() {
        None => Ok(()),
        Some(id) => Err(Error::permission_denied(format!(
            "the read depends on the row with ID {id}, which was taken down after version {}; \
             set exclude_takedowns, or use role admin or a lease from before the takedown",
            snapshot.id.version
        ))),
    }
}

fn sort_ids(mut ids: Vec<i64>) -> Vec<i64> {
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// The IDs that one of `versions` barred and that `predicate`, which reads no other column, accepts.
struct BarredIdChunks {
    blocklist: LoadedBlocklist,
    versions: RangeInclusive<u64>,
    predicate: Option<Predicate>,
    /// The start of the next chunk, if there is one.
    next_index: Option<usize>,
}

impl BarredIdChunks {
    fn read_chunk(&mut self, start_index: usize) -> Result<Vec<i64>> {
        let entries = self.blocklist.iter_barred_ids(&self.versions, start_index);
        let (ids, next_indexes): (_, Vec<_>) = entries.take(CHUNK_ID_COUNT).unzip();
        self.next_index = next_indexes.get(CHUNK_ID_COUNT - 1).copied();
        self.filter_ids(ids)
    }

    fn select_barred_ids(&self, mut ids: Vec<i64>) -> Vec<i64> {
        ids.retain(|&id| self.blocklist.is_barred_by(id, &self.versions));
        ids
    }

    fn filter_ids(&self, ids: Vec<i64>) -> Result<Vec<i64>> {
        let Some(predicate) = &self.predicate else { return Ok(ids) };
        let ids = Int64Array::from(ids);
        let matches =
            predicate.evaluate(&predicate.create_batch(&[Arc::new(ids.clone())], ids.len())?)?;
        Ok(matches.set_indices().map(|index| ids.value(index)).collect())
    }
}
