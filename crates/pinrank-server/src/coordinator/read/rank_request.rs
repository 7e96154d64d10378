//! The ranking that a search's request asks for.

use std::sync::Arc;

use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_search::Grouping;
use pinrank_search::scatter::{FIRST_THRESHOLD_K, Priority, RankRequest};
use pinrank_table::Snapshot;

/// Returns the `k` of a search's first ranking.
pub(super) fn get_first_k(request: &ReadRequest) -> usize {
    request.k.unwrap_or(FIRST_THRESHOLD_K)
}

/// Returns the ranking of the first `query_count` queries of `request`, which has `vectors`. It has
/// interactive priority if its size allows that.
pub(super) fn create_rank_request(
    snapshot: Arc<Snapshot>,
    request: &ReadRequest,
    query_count: usize,
) -> Result<RankRequest> {
    let vectors =
        request.vectors.as_ref().ok_or_else(|| Error::internal("a search has no vectors"))?;
    let schema = &snapshot.schema;
    Ok(RankRequest {
        vector_column: schema.find_vector_column(request.vector_column.as_deref())?,
        vectors: vectors.iter().take(query_count).cloned().collect(),
        k: get_first_k(request),
        min_score: request.min_score,
        grouping: Grouping::from_request(schema, request)?,
        filter: request.filter.clone(),
        priority: Priority::Interactive,
        columns: schema.select_columns(request.columns.as_deref())?[1..].into(),
        snapshot,
    })
}
