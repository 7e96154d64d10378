//! Ranks a small search on the newest known version, and advances the ranking to the pinned one.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::future::{BoxFuture, MaybeDone, maybe_done};
use futures::{FutureExt, TryFutureExt};
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_search::scatter::{Priority, ProvisionalRanking, RankRequest, Ranking, SearchCluster};
use pinrank_table::{RowAddress, Snapshot};

use super::cursor::Cursor;
use crate::coordinator::memory_budget::Reservation;
use crate::coordinator::metrics::{SPECULATIONS, observe_phase};

/// A search whose ranking has started on a snapshot that is not pinned.
pub(super) struct Speculation {
    search: SearchCluster,
    source: Arc<Snapshot>,
    filter: Option<String>,
    work: MaybeDone<BoxFuture<'static, Result<RankedSearch<ProvisionalRanking>>>>,
}

/// A validated search, with the ranking of the queries that its first rows belong to.
pub(super) struct RankedSearch<T> {
    /// It has `vectors` in place of `vector_ids`.
    pub request: ReadRequest,
    pub reservation: Reservation,
    pub ranking: T,
    /// The rows that `vector_ids` named.
    query_rows: Vec<RowAddress>,
}

impl Speculation {
    /// `request` is an interactive search without an offset.
    pub fn new(
        search: SearchCluster,
        source: Arc<Snapshot>,
        request: ReadRequest,
        reservation: Reservation,
    ) -> Self {
        let filter = request.filter.clone();
        let work = rank_search(search.clone(), source.clone(), request, reservation);
        Self { search, source, filter, work: maybe_done(work.boxed()) }
    }

    /// Runs the ranking until it ends. Cancelling this only suspends it.
    pub async fn run_ranking(&mut self) {
        (&mut self.work).await
    }

    /// Returns the exact ranking of the pinned `target`, or `None` if the search must start again.
    pub async fn finish_on(self, target: &Arc<Snapshot>) -> Result<Option<RankedSearch<Ranking>>> {
        let is_current = self.source.id == target.id;
        let (label, outcome) = match self.advance_ranking(target).await {
            outcome if is_current => ("current", outcome),
            Ok(Some(search)) => ("advanced", Ok(Some(search))),
            // An error can be specific to the source, whose files may be gone.
            Ok(None) | Err(_) => ("repeated", Ok(None)),
        };
        SPECULATIONS.with_label_values(&[label]).inc();
        outcome
    }

    async fn advance_ranking(
        self,
        target: &Arc<Snapshot>,
    ) -> Result<Option<RankedSearch<Ranking>>> {
        let Self { search, source, filter, mut work } = self;
        // `Err(None)` cancels the ranking as soon as it is known to be of no use.
        let changed = search.read_changed_rows(&source, target.clone(), filter.as_deref());
        let changed = changed.map(|outcome| outcome.map_err(Some)?.ok_or(None));
        let ranked = async {
            (&mut work).await;
            std::pin::Pin::new(&mut work).take_output().expect("the future has completed")
        };
        let (changed, ranked) = match tokio::try_join!(biased; changed, ranked.map_err(Some)) {
            Ok(outputs) => outputs,
            Err(error) => return error.map_or(Ok(None), Err),
        };
        let RankedSearch { request, reservation, ranking, query_rows } = ranked;
        // A row keeps its vector for as long as it is live at its address.
        if !query_rows.iter().all(|&address| changed.is_live(address)) {
            return Ok(None);
        }
        let ranking = ranking.advance_to(changed).await?;
        Ok(ranking.map(|ranking| RankedSearch { request, reservation, ranking, query_rows }))
    }
}

async fn rank_search(
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    mut request: ReadRequest,
    reservation: Reservation,
) -> Result<RankedSearch<ProvisionalRanking>> {
    Cursor::validate_request(&snapshot.schema, &request)?;
    let columns = snapshot.schema.select_columns(request.columns.as_deref())?;
    let query_rows =
        Cursor::resolve_vector_ids(&search, &snapshot, &mut request, &reservation).await?;
    let ReadRequest { vectors: Some(ref vectors), k: Some(k), min_score, .. } = request else {
        return Err(Error::internal("a search has no vectors or no k"));
    };
    // With `min_score`, the header needs the row counts of all queries.
    let query_count = match min_score {
        Some(_) => vectors.len(),
        None => (request.row_range().end as usize).div_ceil(k).clamp(1, vectors.len()),
    };
    let rank_request = RankRequest {
        snapshot,
        vectors: vectors[..query_count].to_vec(),
        k,
        min_score,
        filter: request.filter.clone(),
        priority: Priority::Interactive,
        columns: columns[1..].into(),
    };
    let ranking = observe_phase("rank", search.rank_provisionally(rank_request)).await?;
    Ok(RankedSearch { request, reservation, ranking, query_rows })
}
