//! The messages of clients, against their golden fixtures.

use std::hint::black_box;
use std::time::Instant;

use pinrank_core::api::{ReadRequest, parse_json};
use pinrank_core::{BlobHandle, CommitId, CursorId, Error, GroupId, LeaseId, SnapshotId, TableId};
use pinrank_rpc::blob::{FetchBlobs, FetchReply, ReportMismatch};
use pinrank_rpc::codec::{decode_message, encode_message};
use pinrank_rpc::load::SampleWorkers;
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, Locations, NextBlock, OpenRead, ReadHeader, ReadSession,
    SignedHandle,
};
use pinrank_rpc::testing::{check_call_fixtures, check_fixture, get_secret};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn create_read(vectors: Vec<Vec<f32>>) -> OpenRead {
    let json = br#"{"table": "photos", "k": 50, "where": "year > 1990", "columns": ["caption"]}"#;
    let request = ReadRequest { vectors: Some(vectors), ..parse_json("request", json).unwrap() };
    OpenRead::new(request)
}

fn create_fetch(handle_count: usize) -> FetchBlobs {
    let (secret, lease) = (get_secret(), LeaseId([200; 16]));
    let handle = BlobHandle { offset: 8, length: 70_000, checksum: 5, ..BlobHandle::EMPTY };
    let grant = LeaseGrant::sign(&secret, TableId([2; 16]), lease, 1000);
    FetchBlobs { grant, handles: vec![SignedHandle::sign(&secret, lease, handle); handle_count] }
}

#[test]
fn client_messages_match_their_fixtures() {
    let fetch = create_fetch(1);
    let (grant, cursor) = (fetch.grant, CursorId([3; 16]));
    let LeaseGrant { table_id, lease, .. } = grant;
    let session = ReadSession { cursor, table_id, lease, is_server_held: true };
    let header = ReadHeader {
        takedown_version: None,
        snapshot: SnapshotId { table_id, version: 7, commit_id: CommitId([4; 16]) },
        row_counts: vec![50],
        range: 0..50,
        blob_columns: vec![4],
        session: Some((session, grant)),
        blob_grant: None,
        zone_workers: Vec::new(),
    };
    let locations = Locations::from([(GroupId(1), vec!["worker:7400".into()])]);
    check_call_fixtures(&create_read(vec![vec![0.5, -1.0]]), &(header, locations.clone()));
    check_call_fixtures(&NextBlock { cursor, offset: 1024 }, &locations);
    check_call_fixtures(&KeepRead(session), &grant);
    check_call_fixtures(&CloseRead { session, release_lease: true }, &());
    check_call_fixtures(&ReportMismatch { grant, handle: fetch.handles[0] }, &());
    check_call_fixtures(&SampleWorkers {}, &vec!["worker:7400".into()]);
    check_fixture("blobs.request", &fetch);
    let reply: FetchReply = Ok(vec![Ok(()), Err(Error::unavailable("the pack is missing"))]);
    check_fixture("blobs.response", &reply);
}

/// A coordinator refuses fields that it does not know, so an unused one must not be sent.
#[test]
fn read_request_sends_no_field_that_it_does_not_use() {
    let encoded = encode_message(&create_read(vec![vec![0.5, -1.0]])).unwrap();
    assert_eq!(encoded, std::fs::read("tests/fixtures/open_read.request.msgpack").unwrap());
}

fn compare_encodings<T: Serialize + DeserializeOwned>(name: &str, message: &T) {
    let measure_round_trip = |round_trip: &dyn Fn() -> usize| {
        let durations = (0..200).map(|_| {
            let start_time = Instant::now();
            black_box(round_trip());
            start_time.elapsed()
        });
        format!("{:?}, {} bytes", durations.min().unwrap(), round_trip())
    };
    let positional = measure_round_trip(&|| {
        let bytes = postcard::to_stdvec(message).unwrap();
        black_box(postcard::from_bytes::<T>(&bytes).unwrap());
        bytes.len()
    });
    let tagged = measure_round_trip(&|| {
        let bytes = encode_message(message).unwrap();
        black_box(decode_message::<T>(&bytes).unwrap());
        bytes.len()
    });
    println!("{name}: postcard {positional}; MessagePack {tagged}");
}

#[test]
#[ignore = "a measurement; run it with --release --nocapture"]
fn measure_encoding_cost() {
    compare_encodings("1 query", &create_read(vec![vec![0.1; 128]]));
    compare_encodings("500 queries", &create_read(vec![vec![0.1; 128]; 500]));
    compare_encodings("16 blob handles", &create_fetch(16));
}
