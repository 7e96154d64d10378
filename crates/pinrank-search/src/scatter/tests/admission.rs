//! Every kind of part reserves its memory, and its flood gets no other token refused.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use itertools::Itertools;
use pinrank_core::{ErrorCode, Result, RowIds, TokenId};
use pinrank_rpc::{Request, Router};
use pinrank_table::{RowCondition, RowSource};
use tokio::time::timeout;

use crate::node::admission::tests::create_flow;
use crate::placement::GetNodeReport;
use crate::protocol::aggregation::AggregateRows;
use crate::protocol::capacity::{GetCapacity, ReleaseSegments};
use crate::protocol::*;
use crate::scatter::{RankRequest, SearchCluster};
use crate::testing::cluster::{TEST_TIMEOUT, TestCluster, TestNode, create_config, wait_until};
use crate::testing::table::{TestTable, list_live_rows};
use crate::{Aggregation, Grouping, SearchConfig};

const ROW_COUNT: usize = 10_000;
const LIST_BYTES: usize = 20_000;
const CAPTION_COLUMN: usize = 3;
const FLOOD_TOKEN: TokenId = TokenId([1; _]);
const OTHER_TOKEN: TokenId = TokenId([2; _]);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Search,
    Batch,
    TextFilter,
    LongFilter,
    Groups,
    Take,
    FindByPredicate,
    FindByIds,
    FindIds,
    Order,
    Count,
}

/// Each kind with its method, and the bytes that its part certainly holds at one time.
const CASES: [(Kind, &str, usize); 11] = [
    (Kind::Search, RankRows::METHOD, 1000 * 64),
    (Kind::Batch, RankRows::METHOD, 20 * 1000 * 64),
    (Kind::TextFilter, RankRows::METHOD, ROW_COUNT / 4),
    (Kind::LongFilter, RankRows::METHOD, LIST_BYTES * 100),
    // The table has fewer groups than `k`, so the scans reach all rows.
    (Kind::Groups, RankRows::METHOD, ROW_COUNT * 64),
    (Kind::Take, TakeRows::METHOD, 1000 * 2 * 33 * size_of::<f32>()),
    (Kind::FindByPredicate, FindRows::METHOD, ROW_COUNT / 4),
    (Kind::FindByIds, FindRows::METHOD, ROW_COUNT * 16),
    (Kind::FindIds, FindIds::METHOD, ROW_COUNT * 32),
    (Kind::Order, AggregateRows::METHOD, ROW_COUNT * 64),
    (Kind::Count, AggregateRows::METHOD, ROW_COUNT * 64),
];

struct Fixture {
    cluster: TestCluster,
    node: TestNode,
    table: TestTable,
    request: RankRequest,
    /// Makes each filter a new one.
    request_count: AtomicUsize,
}

impl Fixture {
    async fn start(config: SearchConfig) -> Self {
        let mut cluster = TestCluster::start().await;
        let config = SearchConfig { memory_budget_bytes: 256 << 20, ..config };
        let node = cluster.add_node(None, config).await;
        let mut table = TestTable::create_random(&cluster, &[ROW_COUNT / 2; 2]).await;
        let request = RankRequest { columns: [].into(), ..table.create_request(20, 1000, 100) };
        let fixture = Self { cluster, node, table, request, request_count: 0.into() };
        fixture.send_request(Kind::Search, OTHER_TOKEN).await.unwrap();
        fixture
    }

    /// Sends one part at a time.
    async fn send_request(&self, kind: Kind, token_id: TokenId) -> Result<()> {
        self.send_through(kind, &self.cluster.search.for_token(token_id)).await
    }

    async fn send_through(&self, kind: Kind, search: &SearchCluster) -> Result<()> {
        let (snapshot, index) =
            (&self.table.snapshot, self.request_count.fetch_add(1, Ordering::Relaxed));
        let single =
            RankRequest { vectors: self.request.vectors[..1].into(), ..self.request.clone() };
        let filter_rows = |filter| RankRequest { filter: Some(filter), k: 1, ..single.clone() };
        let text_filter = format!("caption ILIKE '%o%{index}%'");
        let (segments, ids) = (snapshot.list_segments(), RowIds::from_iter(0..ROW_COUNT as i64));
        let aggregate = async |aggregation| {
            search.aggregate_rows(snapshot, None, aggregation, |_| Ok(())).await.map(drop)
        };
        match kind {
            Kind::Search => search.rank(single).await.map(drop),
            Kind::Batch => search.rank(self.request.clone()).await.map(drop),
            Kind::TextFilter => search.rank(filter_rows(text_filter)).await.map(drop),
            Kind::LongFilter => {
                let filter = format!("bucket IN ({}{index})", "1,".repeat(LIST_BYTES / 2));
                search.rank(filter_rows(filter)).await.map(drop)
            }
            Kind::Groups => {
                let grouping = Some(Grouping { column: 2, size: 50 });
                search.rank(RankRequest { grouping, k: 5001, ..single }).await.map(drop)
            }
            Kind::Take => {
                let addresses = list_live_rows(snapshot).map(|row| row.1).take(1000).collect_vec();
                search.take_rows_within(snapshot, &addresses, &[1], 1 << 30).await.map(drop)
            }
            Kind::FindByPredicate => {
                let selector = RowCondition::Predicate(text_filter);
                search.find_rows(snapshot, &segments, &selector).await.map(drop)
            }
            Kind::FindByIds => search.find_stored_rows(snapshot, &segments, &ids).await.map(drop),
            Kind::FindIds => search.find_ids(snapshot, &[], &ids).await.map(drop),
            Kind::Order => {
                let (order_by, limit) = (Arc::from("caption"), ROW_COUNT as u64);
                aggregate(Aggregation::Sort { order_by, limit }).await
            }
            Kind::Count => aggregate(Aggregation::Count { column: CAPTION_COLUMN }).await,
        }
    }
}

#[tokio::test]
async fn every_method_of_a_search_node_has_a_case_or_serves_no_read() {
    let (fixture, mut router) = (Fixture::start(create_config()).await, Router::new());
    let common_methods = router.list_methods();
    fixture.node.search.add_routes(&mut router);
    let mut methods = BTreeSet::from_iter(router.list_methods());
    // Loads count against the budget of segments. The others take little memory, or serve other nodes' loads.
    let methods_without_parts = [
        PreloadSegments::METHOD,
        PreloadPatchFiles::METHOD,
        PreloadFilterCodes::METHOD,
        GetCapacity::METHOD,
        ReleaseSegments::METHOD,
        GetNodeReport::METHOD,
        "search.copy_key",
        "search.copy_rows",
        "search.copy_values",
    ];
    methods.retain(|method| {
        !common_methods.contains(method) && !methods_without_parts.contains(method)
    });
    assert_eq!(methods, BTreeSet::from(CASES.map(|(_, method, _)| method)));
}

#[tokio::test]
async fn every_kind_of_part_waits_for_its_memory_without_delaying_another_token() {
    let fixture = Fixture::start(SearchConfig {
        batch_queue_budget: Duration::from_secs(3600),
        ..create_config()
    })
    .await;
    let admission = fixture.node.search.get_admission();
    for (kind, _, min_bytes) in CASES {
        let permits = [Priority::Interactive, Priority::Batch]
            .map(|priority| admission.fill_flow(create_flow(FLOOD_TOKEN.0[0], priority)));
        let held_bytes = admission.take_peak_bytes();
        let flood = join_all((0..3).map(|_| fixture.send_request(kind, FLOOD_TOKEN)));
        let send_other_requests = async {
            wait_until(|| admission.count_waiters() == 3).await;
            fixture.send_request(kind, OTHER_TOKEN).await.unwrap();
            let reserved_bytes = admission.take_peak_bytes() - held_bytes;
            assert!(reserved_bytes >= min_bytes, "{kind:?} reserved {reserved_bytes} bytes");
            fixture.send_through(kind, &fixture.cluster.search.for_writes()).await.unwrap();
            assert_eq!(admission.count_waiters(), 3, "{kind:?}");
            drop(permits);
        };
        let (outcomes, ()) = timeout(4 * TEST_TIMEOUT, join(flood, send_other_requests))
            .await
            .unwrap_or_else(|_| panic!("{kind:?} waited for the memory of another token"));
        assert!(outcomes.iter().all(Result::is_ok), "{kind:?}: {outcomes:?}");
        wait_until(|| admission.count_reserved_bytes() == 0).await;
        admission.take_peak_bytes();
    }
}

#[tokio::test]
async fn no_kind_of_flood_gets_any_kind_of_request_of_another_token_refused() {
    // Almost any backlog exceeds these budgets.
    let (interactive_queue_budget, batch_queue_budget) = (Duration::ZERO, Duration::from_micros(1));
    let config = SearchConfig { interactive_queue_budget, batch_queue_budget, ..create_config() };
    let fixture = Fixture::start(config).await;
    for (flood_kind, ..) in CASES {
        let send_flood = async |_| loop {
            if let Err(error) = fixture.send_request(flood_kind, FLOOD_TOKEN).await {
                assert_eq!(error.code, ErrorCode::Overloaded, "{flood_kind:?}: {error}");
            }
        };
        let send_other_requests = async {
            for (kind, ..) in CASES {
                let outcome = fixture.send_request(kind, OTHER_TOKEN).await;
                assert!(outcome.is_ok(), "{kind:?} beside {flood_kind:?}: {outcome:?}");
            }
        };
        tokio::select! {
            biased;
            _ = join_all((0..6).map(send_flood)) => unreachable!(),
            () = send_other_requests => {}
        }
    }
}
