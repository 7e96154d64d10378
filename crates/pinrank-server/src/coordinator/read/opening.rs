//! Pins a snapshot and starts to open a cursor on it. See journal/search-latency.md.
//!
//! A pin costs a round trip to the catalog. A small search does not wait for it, but starts on the
//! newest version that the node has seen. If the pin returns another snapshot, the ranking is advanced
//! to that one or repeated, so results are the same either way. A search holds its permit for as long
//! as it ranks, also if it starts again. While it only waits for a slow pin, it returns the permit, so
//! the searches that wait for a catalog election cause no refusals.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use moka::sync::Cache;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Result, TableId};
use pinrank_rpc::Caller;
use pinrank_search::scatter::{SearchDemand, SearchPermit};
use pinrank_table::Pin;
use tokio::time::sleep;

use super::barred_rows::BarredRows;
use super::cursor::{Cursor, count_request_bytes};
use super::rank_request::get_first_k;
use super::shared_pin::PinGroups;
use super::speculation::Speculation;
use crate::coordinator::Coordinator;

const MAX_TABLE_ID_HINT_COUNT: u64 = 10_000;
/// A search that cannot start before its pin keeps its permit for this long.
const SLOW_PIN_DURATION: Duration = Duration::from_millis(100);

/// A cursor with its first block.
type Opening = MaybeDone<BoxFuture<'static, Result<(Cursor, RecordBatch)>>>;

pub(in crate::coordinator) struct Speculations {
    /// The ID that each table name had when it was last searched, and its pins.
    tables: Cache<String, (TableId, Arc<PinGroups>)>,
}

impl Default for Speculations {
    fn default() -> Self {
        Self { tables: Cache::new(MAX_TABLE_ID_HINT_COUNT) }
    }
}

impl Coordinator {
    /// Returns the pin of `request` and the cursor that is being opened on its snapshot.
    pub(super) async fn start_opening(
        self: &Arc<Self>,
        caller: &Caller,
        mut request: ReadRequest,
    ) -> Result<(Pin, Opening)> {
        request.validate()?;
        let reservation = self.reserve_memory(caller.token_id, count_request_bytes(&request))?;
        let known_table = self.speculations.tables.get(&request.table);
        let find_head = || self.context.tables.find_cached_head(known_table.as_ref()?.0);
        let row_count = find_head().map_or(0, |head| head.summary.row_count);
        let mut permit = self.admit_search(caller, &request, row_count).await?;
        reservation.grow_to(Cursor::estimate_bytes(&request))?;
        let may_speculate = permit.is_some()
            && request.k.is_some()
            && !request.exclude_takedowns
            && (&request.version, &request.tag, &request.lease) == (&None, &None, &None);
        let head = may_speculate.then(find_head).flatten();
        let mut pinning = maybe_done(match known_table.as_ref().filter(|_| head.is_some()) {
            Some((_, groups)) => self.pin_during_ranking(groups, caller, &request).boxed(),
            None => self.pin_for_caller(caller, &request),
        });
        let head_table_id = head.as_ref().map(|head| head.id.table_id);
        let search = self.search.for_token(caller.token_id);
        let mut speculation = match head {
            Some(head) => {
                let reservation = self.reserve_memory(caller.token_id, 0)?;
                Some(Speculation::new(search.clone(), head, request.clone(), reservation))
            }
            None => None,
        };
        let wait_until_idle = async {
            match &mut speculation {
                Some(speculation) => speculation.run_ranking().await,
                None => sleep(SLOW_PIN_DURATION).await,
            }
        };
        let suspended_search = tokio::select! {
            () = &mut pinning => None,
            () = wait_until_idle, if permit.is_some() => permit.take().map(SearchPermit::suspend),
        };
        (&mut pinning).await;
        let pin = std::pin::Pin::new(&mut pinning).take_output().expect("it has completed")?;
        drop(pinning);
        let snapshot = pin.snapshot().clone();
        if may_speculate && head_table_id != Some(snapshot.id.table_id) {
            let known_table = (snapshot.id.table_id, Arc::default());
            self.speculations.tables.insert(request.table.clone(), known_table);
        }
        request.convert_ids(snapshot.schema.id_type())?;
        let remaining_rows =
            self.exclude_takedowns(&search, &pin, &mut request, &reservation).boxed().await?;
        let snapshot = remaining_rows.unwrap_or(snapshot);
        // A speculation reads the latest version, which has no barred row.
        let mut barred_rows = BarredRows::load(caller, &pin).await?;
        barred_rows.excluded_version = request.takedown_version;
        let opening = async move {
            if let Some(speculation) = speculation
                && let Some((request, ranking)) = speculation.finish_on(&snapshot).await?
            {
                reservation.grow_to(Cursor::estimate_bytes(&request))?;
                return Cursor::open_validated(
                    search,
                    snapshot,
                    request,
                    reservation,
                    Some(ranking),
                )
                .await;
            }
            if let Some(suspended_search) = suspended_search {
                permit = Some(search.resume_search(suspended_search).await?);
            }
            let outcome = Cursor::open(search, snapshot, barred_rows, request, reservation).await;
            drop(permit);
            outcome
        };
        Ok((pin, maybe_done(opening.boxed())))
    }

    async fn admit_search(
        &self,
        caller: &Caller,
        request: &ReadRequest,
        row_count: u64,
    ) -> Result<Option<SearchPermit>> {
        let Some(query_count) = request.query_count() else { return Ok(None) };
        let k = get_first_k(request);
        let demand = SearchDemand { token_id: caller.token_id, query_count, k, row_count };
        self.search.admit_search(demand).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use futures::TryStreamExt;
    use futures::future::try_join_all;
    use pinrank_core::{SnapshotId, TokenId};
    use pinrank_rpc::Router;
    use tokio::time::timeout;

    use super::*;
    use crate::coordinator::metrics::SPECULATIONS;
    use crate::coordinator::read::tests::create_coordinator;
    use pinrank_search::protocol::RankRows;
    use pinrank_search::testing::cluster::{
        TEST_TIMEOUT, TestCluster, add_mock_route, create_config,
    };
    use pinrank_search::testing::table::TestTable;

    fn get_watched_head(coordinator: &Coordinator) -> SnapshotId {
        let (table_id, _) = coordinator.speculations.tables.get("photos").unwrap();
        coordinator.context.tables.find_cached_head(table_id).unwrap().id
    }

    #[tokio::test]
    async fn outdated_search_omits_the_rows_that_its_pin_deletes() {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(1, None).await;
        let mut table = TestTable::create_random(&cluster, &[100]).await;
        let (coordinator, faults, caller) = create_coordinator(&cluster, &create_config());
        let (vectors, k) = (Some(table.generate_vectors(1)), Some(10));
        let request = ReadRequest { table: "photos".into(), vectors, k, ..ReadRequest::default() };
        let search_ids = async || {
            let (stream, _) =
                coordinator.open_stream(&caller, request.clone(), true).await.unwrap();
            let batches: Vec<_> = stream.try_collect().await.unwrap();
            batches[0]["id"].as_primitive::<Int64Type>().values().to_vec()
        };
        let old_ids = search_ids().await;
        assert_eq!(search_ids().await, old_ids);
        faults.stall_open_watches();
        table.delete_rows(|id| id == old_ids[0]).await;
        assert_ne!(get_watched_head(&coordinator), table.snapshot.id);

        let counter = SPECULATIONS.with_label_values(&["advanced"]);
        let (old_count, ids) = (counter.get(), search_ids().await);
        assert_eq!((&ids[..9], ids.len()), (&old_ids[1..], 10));
        assert!(counter.get() > old_count);
    }

    /// A queue for repeats outside admission would grow without bound under overload.
    #[tokio::test]
    async fn outdated_searches_start_again_at_once_with_their_own_permits() {
        let (mut cluster, mut router) = (TestCluster::start().await, Router::new());
        add_mock_route::<RankRows, _>(&mut router, |_| pending());
        cluster.add_mock_node(0, router).await;
        let mut table = TestTable::create_random(&cluster, &[10]).await;
        let (mut config, search_count) = (create_config(), 100);
        config.routing.max_concurrent_searches = search_count;
        let (coordinator, faults, caller) = create_coordinator(&cluster, &config);
        let (vectors, k) = (Some(table.generate_vectors(1)), Some(1));
        let request = ReadRequest { table: "photos".into(), vectors, k, ..ReadRequest::default() };
        let start_search = || coordinator.start_opening(&caller, request.clone());
        drop(start_search().await.unwrap());
        // Lets the follower of the table open its watch.
        drop(start_search().await.unwrap());
        faults.stall_open_watches();
        table.append_random_segments(&[10]).await;
        assert_ne!(get_watched_head(&coordinator), table.snapshot.id);

        let searches = try_join_all((0..search_count).map(|_| start_search()));
        let openings = timeout(TEST_TIMEOUT, searches).await.unwrap().unwrap();
        assert!(openings.iter().all(|(pin, _)| pin.snapshot().id == table.snapshot.id));
        assert!(coordinator.admit_search(&caller, &request, 0).await.is_err());
        let other_caller = Caller { token_id: TokenId::generate(), ..caller.clone() };
        assert!(coordinator.admit_search(&other_caller, &request, 0).await.is_ok());
        drop(openings);
        assert!(coordinator.admit_search(&caller, &request, 0).await.is_ok());
    }
}
