//! Ranks a small search on the newest known version, and advances the ranking to the pinned one.

#[cfg(test)]
mod tests;

use std::pin::Pin;
use std::sync::Arc;

use futures::future::{BoxFuture, MaybeDone, Shared, maybe_done};
use futures::{FutureExt, TryFutureExt};
use pinrank_core::api::ReadRequest;
use pinrank_core::{Result, SnapshotId};
use pinrank_search::scatter::{ProvisionalRanking, RankRequest, Ranking, SearchCluster};
use pinrank_table::{RowAddress, Snapshot};

use super::cursor::Cursor;
use super::rank_request::{create_rank_request, get_first_k};
use crate::coordinator::memory_budget::Reservation;
use crate::coordinator::metrics::{SPECULATIONS, observe_phase};

/// A search whose ranking has started on a snapshot that is not pinned.
pub(super) struct Speculation {
    search: SearchCluster,
    source_id: SnapshotId,
    preparation: Shared<BoxFuture<'static, Result<Arc<PreparedSearch>>>>,
    ranking: MaybeDone<BoxFuture<'static, Result<ProvisionalRanking>>>,
}

struct PreparedSearch {
    /// It is valid, and has `vectors` in place of `vector_ids`.
    request: ReadRequest,
    /// It has the queries that the first rows belong to.
    rank_request: RankRequest,
    /// The rows that `vector_ids` named.
    query_rows: Vec<RowAddress>,
    _vector_reservation: Reservation,
}

impl Speculation {
    /// `request` is an interactive search without an offset. `vector_reservation` grows if it has
    /// `vector_ids`.
    pub fn new(
        search: SearchCluster,
        source: Arc<Snapshot>,
        request: ReadRequest,
        vector_reservation: Reservation,
    ) -> Self {
        let source_id = source.id;
        let preparation = prepare_search(search.clone(), source, request, vector_reservation);
        let preparation = preparation.map_ok(Arc::new).boxed().shared();
        let ranking = {
            let (search, preparation) = (search.clone(), preparation.clone());
            async move {
                let request = preparation.await?.rank_request.clone();
                observe_phase("rank", search.rank_provisionally(request)).await
            }
        };
        Self { search, source_id, preparation, ranking: maybe_done(ranking.boxed()) }
    }

    /// Runs the ranking until it ends. Cancelling this only suspends it.
    pub async fn run_ranking(&mut self) {
        (&mut self.ranking).await
    }

    /// Returns the arguments of [`Cursor::open_validated`] for the pinned `target`, or `None` if the
    /// search must start again.
    pub async fn finish_on(self, target: &Arc<Snapshot>) -> Result<Option<(ReadRequest, Ranking)>> {
        let is_current = self.source_id == target.id;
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
    ) -> Result<Option<(ReadRequest, Ranking)>> {
        let Self { search, preparation, mut ranking, .. } = self;
        let prepared = preparation.await?;
        // `Err(None)` cancels the ranking as soon as it is known to be of no use.
        let changes = search.score_changes(&prepared.rank_request, target.clone()).map(|outcome| {
            // A row keeps its vector for as long as it is live at its address.
            (outcome.map_err(Some)?)
                .filter(|changes| prepared.query_rows.iter().all(|&row| changes.is_live(row)))
                .ok_or(None)
        });
        let ranking = async {
            (&mut ranking).await;
            Pin::new(&mut ranking).take_output().expect("the future has completed").map_err(Some)
        };
        match tokio::try_join!(biased; changes, ranking) {
            Ok((changes, ranking)) => {
                Ok(ranking.advance_to(&changes)?.map(|ranking| (prepared.request.clone(), ranking)))
            }
            Err(error) => error.map_or(Ok(None), Err),
        }
    }
}

async fn prepare_search(
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    mut request: ReadRequest,
    reservation: Reservation,
) -> Result<PreparedSearch> {
    request.convert_ids(snapshot.schema.id_type())?;
    // The ranking refuses an invalid filter.
    Cursor::validate_vectors(&snapshot.schema, &request)?;
    let query_rows =
        Cursor::resolve_vector_ids(&search, &snapshot, &mut request, &reservation).await?;
    // With `min_score`, the header needs the row counts of all queries.
    let query_count = match request.min_score {
        Some(_) => usize::MAX,
        None => (request.row_range().end as usize).div_ceil(get_first_k(&request)).max(1),
    };
    let rank_request = create_rank_request(snapshot, &request, query_count)?;
    Ok(PreparedSearch { request, rank_request, query_rows, _vector_reservation: reservation })
}
