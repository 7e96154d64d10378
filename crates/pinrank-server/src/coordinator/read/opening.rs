//! Pins a snapshot and starts to open a cursor on it. See journal/search-latency.md.
//!
//! A pin costs a round trip to the catalog. A small search does not wait for it, but starts on the
//! newest version that the node has seen. That work is kept only if the pin returns the same snapshot,
//! so results are the same either way. A search holds its permit for as long as it has work, also if
//! it starts again. If its work ends before its pin, it returns the permit, so the searches that wait
//! for a catalog election cause no refusals.

use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use moka::sync::Cache;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Result, TableId};
use pinrank_rpc::Caller;
use pinrank_table::{Pin, Snapshot};

use super::barred_rows::BarredRows;
use super::cursor::Cursor;
use crate::coordinator::Coordinator;
use crate::scatter::SearchPermit;

const MAX_TABLE_ID_HINT_COUNT: u64 = 10_000;

/// A cursor with its first block.
type Opening = MaybeDone<BoxFuture<'static, Result<(Cursor, RecordBatch)>>>;

pub(in crate::coordinator) struct Speculations {
    /// The ID that each table name had when it was last searched.
    table_ids: Cache<String, TableId>,
}

impl Default for Speculations {
    fn default() -> Self {
        Self { table_ids: Cache::new(MAX_TABLE_ID_HINT_COUNT) }
    }
}

impl Coordinator {
    /// Returns the pin of `request` and the cursor that is being opened on its snapshot.
    pub(super) async fn start_opening(
        &self,
        caller: &Caller,
        request: ReadRequest,
        mut permit: Option<SearchPermit>,
    ) -> Result<(Pin, Opening)> {
        let open_cursor = |snapshot, barred_rows, request, reservation| {
            Cursor::open(self.search.clone(), snapshot, barred_rows, request, reservation).boxed()
        };
        let may_speculate = permit.is_some()
            && (&request.version, &request.tag, &request.lease) == (&None, &None, &None);
        let mut admission = Box::pin(maybe_done(self.admit_request(&request)));
        let head = may_speculate.then(|| self.find_watched_head(&request.table));
        let mut speculation = None;
        if let Some(head) = head.flatten() {
            request.validate()?;
            let (head_id, byte_count) = (head.id, Cursor::estimate_bytes(&request));
            let reservation = self.reserve_memory(byte_count)?;
            let mut opening =
                open_cursor(head, BarredRows::default(), request.clone(), reservation);
            tokio::select! {
                () = &mut admission => {}
                outcome = &mut opening => (opening, permit) = (ready(outcome).boxed(), None),
            }
            speculation = Some((head_id, opening));
        }
        admission.as_mut().await;
        let (pin, reservation) = admission.as_mut().take_output().expect("it has completed")?;
        drop(admission);
        let opening = match speculation.filter(|(id, _)| *id == pin.snapshot().id) {
            Some((_, opening)) => opening,
            None => {
                let barred_rows = BarredRows::load(caller, &pin).await?;
                if may_speculate {
                    let table_id = pin.snapshot().id.table_id;
                    self.speculations.table_ids.insert(request.table.clone(), table_id);
                    if permit.is_none() {
                        permit = Some(self.search.readmit_search().await);
                    }
                }
                open_cursor(pin.snapshot().clone(), barred_rows, request, reservation)
            }
        };
        Ok((pin, maybe_done(opening.inspect(|_| drop(permit)).boxed())))
    }

    /// Returns the newest version of a recently searched table that is known without waiting.
    fn find_watched_head(&self, table_name: &str) -> Option<Arc<Snapshot>> {
        self.context.tables.find_cached_head(self.speculations.table_ids.get(table_name)?)
    }
}
