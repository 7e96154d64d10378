//! The messages between coordinators and search nodes, against their golden fixtures.

use std::collections::BTreeSet;
use std::time::Duration;

use pinrank_core::{CommitId, Error, FileId, NodeId, SnapshotId, TableId};
use pinrank_index::Hit;
use pinrank_rpc::testing::{check_call_fixtures, check_fixture};
use pinrank_rpc::trace::RequestId;
use pinrank_table::RowCondition;
use pinrank_table::{RowSource, ShardId};

use crate::Priority;
use crate::placement::{GetNodeReport, NodeReport, compute_digest};
use crate::protocol::LoadPriority;
use crate::protocol::capacity::{
    AddedSegment, Capacity, CapacityReply, GetCapacity, ReleaseSegments,
};
use crate::protocol::hit_lists::HitLists;
use crate::protocol::*;
use crate::testing::cluster::TestCluster;
use crate::testing::table::{TestTable, list_live_rows};

const SNAPSHOT: SnapshotId =
    SnapshotId { table_id: TableId([1; 16]), version: 2, commit_id: CommitId([3; 16]) };

fn check_operation<O: Operation>(selection: SegmentSelection, operation: O, output: O::Output) {
    let request_id = Some(RequestId::generate());
    let part = Part {
        request_id,
        token_id: None,
        snapshot: SNAPSHOT,
        selection,
        waits_for_loads: true,
        operation,
    };
    let results = vec![
        (0, Ok(PartOutput { digest: 4, output })),
        (1, Err(Refusal::Loading(vec![ShardId::from_index(5)]))),
        (2, Err(Error::overloaded("the queue is full").into())),
    ];
    let replies = PartReplies {
        results,
        backlog: Duration::from_millis(6),
        service_time: Duration::from_millis(13),
    };
    check_call_fixtures(&PartMessage { parts: vec![part], is_bulk: false }, &replies);
}

#[tokio::test]
async fn search_messages_match_their_fixtures() {
    let mut cluster = TestCluster::start().await;
    let _nodes = cluster.add_nodes(1, None).await;
    let table = TestTable::create_random(&cluster, &[1]).await;
    let snapshot = table.snapshot.clone();
    let addresses = Vec::from_iter(list_live_rows(&snapshot).map(|(_, address)| address));
    let rows = cluster.search.take_rows(&snapshot, &addresses, &[0]).await.unwrap();
    let encode_rows = || EncodedRows::encode(&rows).unwrap();
    let shards =
        SegmentSelection::Shards { ids: vec![ShardId::from_index(5)], excluded: [7].into() };
    let segments = SegmentSelection::Segments(vec![8]);

    let rank = RankRows {
        accepts_packed_ids: false,
        vector_column: None,
        filter: Some("year > 1990".into()),
        queries: [RankQuery::new(&[0.5], Some(0.25))].into(),
        quota: 9,
        grouping: None,
        priority: Priority::Interactive,
        columns: [0].into(),
        attached_count: 1,
    };
    let hit = Hit { score: 0.5, id: 10, target_index: 0, position: 11 };
    let hit_lists = HitLists::encode(&[vec![hit]], &[8], &[]);
    check_operation(shards.clone(), rank, RankOutput { hit_lists, rows: Some(encode_rows()) });
    let take = TakeRows {
        positions: vec![vec![11]],
        columns: vec![0],
        max_row_bytes: Some(12),
        row_bytes: 0,
    };
    check_operation(segments.clone(), take, Ok(encode_rows()));
    let find = FindRows { selector: RowCondition::Predicate("year > 1990".into()) };
    check_operation(segments, find, vec![[11].into()]);
    check_operation(shards, FindIds { ids: [10].into() }, vec![(10, 8, 11)]);

    let (schema, segments) = (snapshot.schema.clone(), snapshot.list_segments());
    let files = vec![(segments[0].file.id, segments[0].file)];
    check_call_fixtures(&PreloadPatchFiles { schema: schema.clone(), files }, &());
    check_call_fixtures(&PreloadFilterCodes { base: SNAPSHOT, entry: "entry".into() }, &());
    let table_id = SNAPSHOT.table_id;
    check_call_fixtures(
        &PreloadSegments {
            table_id,
            schema,
            segments,
            shards: vec![ShardId::from_index(5)],
            load_priority: LoadPriority::NewRows,
        },
        &(),
    );
    let added = AddedSegment { id: pinrank_core::FileId([7; 16]), required_bytes: [9, 4] };
    let capacity = Capacity { available_bytes: 12, stores_rows: true };
    check_call_fixtures(
        &GetCapacity { table_id, added: vec![added] },
        &CapacityReply { capacity, reserved_bytes: 5, disk_bytes: 6 },
    );
    check_call_fixtures(&ReleaseSegments(vec![added.id]), &());
    let shards = BTreeSet::from([ShardId::from_index(5)]);
    let report = NodeReport {
        speed: 1.5,
        speed_error: 0.25,
        is_recovering: true,
        budget_bytes: 2,
        required_bytes: 3,
        held_shards: shards.clone(),
        loaded_shards: shards.clone(),
        ready_shards: shards,
        missing_segment_count: None,
    };
    check_call_fixtures(
        &GetNodeReport { node_id: NodeId([4; 16]), was_missing: true, segment_ids: Vec::new() },
        &report,
    );
    check_fixture("priorities", &[Priority::Interactive, Priority::Batch]);
}

/// Coordinators and search nodes of different releases must agree on both.
#[test]
fn shards_and_digests_never_change() {
    let segment = FileId([1; 16]);
    assert_eq!(
        (ShardId::from_segment(segment).get_index(), compute_digest([(2, segment)])),
        (526, 1509789176344183436)
    );
}
