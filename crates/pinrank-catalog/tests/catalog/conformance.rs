//! One suite for the in-memory catalog, the embedded server and etcd.

use std::time::Duration;

use futures::StreamExt;
use pinrank_catalog::*;
use pinrank_core::ErrorCode;

use crate::servers::*;

#[tokio::test(start_paused = true)]
async fn in_memory_catalog_conforms() {
    run_suite(&Catalog::in_memory()).await;
}

#[tokio::test]
async fn embedded_server_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_embedded(&directory.path().join("catalog.db"), 0).await.unwrap();
    run_suite(&Catalog::connect(server.get_client_config()).await.unwrap()).await;
}

#[tokio::test]
async fn etcd_conforms() {
    let Some(cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    run_suite(&cluster.connect_client().await).await;
}

async fn run_suite(catalog: &Catalog) {
    check_revisions(catalog).await;
    check_compares(catalog).await;
    check_branches(catalog).await;
    check_limits(catalog).await;
    check_paging(catalog).await;
    check_leases(catalog).await;
    check_compaction(catalog).await;
}

async fn check_revisions(catalog: &Catalog) {
    assert_eq!(catalog.get_revision().await, Ok(1));
    assert_eq!(catalog.get("").await, Ok(None));
    assert_eq!(catalog.put("key", "first").await, Ok(2));
    assert_eq!(catalog.put("key", "second").await, Ok(3));
    let (key, value) = ("key".into(), "second".into());
    let expected = KeyValue { key, value, create_revision: 2, mod_revision: 3, lease: None };
    assert_eq!(catalog.list("").await.unwrap().entries, [expected]);
    assert_eq!(catalog.delete("key").await, Ok(4));
    assert_eq!(catalog.delete("key").await, Ok(4));
    assert_eq!(catalog.get("key").await, Ok(None));

    let query = RangeQuery::new(KeyRange::key("key"));
    let past = catalog.read_range(query.clone().with_revision(2)).await.unwrap();
    assert_eq!((past.revision, &past.entries[0].value[..]), (2, &b"first"[..]));
    let future = catalog.read_range(query.with_revision(5)).await;
    assert_error(future, ErrorCode::InvalidArgument, "does not exist yet");
}

async fn check_compares(catalog: &Catalog) {
    let first = catalog.put("compare/a", "1").await.unwrap();
    let second = catalog.put("compare/b", "2").await.unwrap();
    let differs =
        |key| Compare::new(key, CompareOperator::NotEqual, CompareTarget::Value("1".into()));
    let precedes = |key, value: &'static [u8]| {
        Compare::new(key, CompareOperator::Less, CompareTarget::Value(value.into()))
    };
    let has_keys = |prefix| Compare {
        range: KeyRange::prefix(prefix),
        operator: CompareOperator::Greater,
        target: CompareTarget::CreateRevision(0),
    };
    for (compare, expected) in [
        (Compare::absent("compare/a"), false),
        (Compare::absent("compare/"), true),
        (Compare::present("compare/a"), true),
        (Compare::present("compare/c"), false),
        (Compare::create_revision("compare/a", first), true),
        (Compare::mod_revision("compare/a", second), false),
        (Compare::mod_revision("compare/c", 0), true),
        (Compare::value("compare/a", "1"), true),
        (Compare::value("compare/c", ""), false),
        (differs("compare/b"), true),
        (differs("compare/c"), false),
        (precedes("compare/a", b"2"), true),
        (precedes("compare/a", b"1"), false),
        (precedes("compare/a", b"2\0"), true),
        (precedes("compare/a", b"\xff"), true),
        (precedes("compare/b", b"10"), false),
        (precedes("compare/c", b"2"), false),
        (has_keys("compare/"), true),
        (has_keys("empty/"), false),
        (Compare::unmodified_since(KeyRange::prefix("compare/"), first), false),
        (Compare::unmodified_since(KeyRange::prefix("compare/"), second), true),
        (Compare::unmodified_since(KeyRange::prefix("empty/"), 1), true),
    ] {
        let result = catalog.transact(Transaction::new([compare.clone()], [])).await.unwrap();
        let expected = TransactionResult { succeeded: expected, revision: second, reads: vec![] };
        assert_eq!(result, expected, "{compare:?}");
    }
}

async fn check_branches(catalog: &Catalog) {
    let read = || Operation::get("branch");
    let success = [read(), Operation::put("branch", "created"), read()];
    let transaction = Transaction::new([Compare::absent("branch")], success).with_failure([
        read(),
        Operation::delete_prefix("branch"),
        read(),
    ]);
    for (succeeded, key_counts) in [(true, vec![0, 1]), (false, vec![1, 0])] {
        let result = catalog.transact(transaction.clone()).await.unwrap();
        assert_eq!(result.succeeded, succeeded);
        assert_eq!(Vec::from_iter(result.reads.iter().map(|read| read.key_count)), key_counts);
    }
    let create = Transaction { failure: Vec::new(), ..transaction };
    let results = futures::future::try_join_all((0..32).map(|_| catalog.transact(create.clone())));
    assert_eq!(results.await.unwrap().iter().filter(|result| result.succeeded).count(), 1);
}

async fn check_limits(catalog: &Catalog) {
    let largest = vec![7; MAX_TRANSACTION_BYTES - "large".len()];
    catalog.put("large", largest.clone()).await.unwrap();
    assert_eq!(catalog.get("large").await.unwrap().unwrap().value, largest);
    for (operations, text) in [
        (vec![Operation::put("larger", largest)], "bytes"),
        (vec![Operation::get("key"); MAX_TRANSACTION_OPERATIONS + 1], "operations"),
        (vec![Operation::put("key", ""); 2], "more than once"),
        (vec![Operation::delete_prefix("k"), Operation::put("key", "")], "more than once"),
        (vec![Operation::put("", "")], "empty key"),
    ] {
        let result = catalog.transact(Transaction::new([], operations)).await;
        assert_error(result, ErrorCode::InvalidArgument, text);
    }
}

async fn check_paging(catalog: &Catalog) {
    let keys = Vec::from_iter((0..2500).map(|index| format!("page/é{index:04}")));
    for chunk in keys.chunks(MAX_TRANSACTION_OPERATIONS) {
        let puts = chunk.iter().map(|key| Operation::put(key, "value"));
        catalog.transact(Transaction::new([], puts)).await.unwrap();
    }
    let listing = catalog.list("page/").await.unwrap();
    assert!(listing.entries.iter().map(|entry| &entry.key).eq(&keys));
    let query = RangeQuery::new(KeyRange::prefix("page/"));
    for limit in [0, 1, 1024, 1025] {
        let page =
            catalog.read_range(query.clone().with_limit(limit).with_keys_only()).await.unwrap();
        assert_eq!((page.entries.len(), page.key_count), (limit, 2500));
        assert!(page.entries.iter().all(|entry| entry.value.is_empty()));
    }
    for end in ["", "\0", "a"] {
        let inverted = RangeQuery::new(KeyRange::new(&keys[0], end));
        assert_eq!(catalog.read_range(inverted).await.unwrap().key_count, 0);
    }
    catalog.transact(Transaction::new([], [Operation::delete_prefix("page/")])).await.unwrap();
    assert_eq!(catalog.read_range(query.with_revision(listing.revision)).await, Ok(listing));
}

async fn check_leases(catalog: &Catalog) {
    let attach_key = |key, lease| {
        catalog.transact(Transaction::new([], [Operation::put_with_lease(key, "", lease)]))
    };
    let (short_ttl, long_ttl) = (Duration::from_secs(3), Duration::from_secs(4));
    let renewed = catalog.grant_lease(short_ttl).await.unwrap();
    let expiring = catalog.grant_lease(long_ttl).await.unwrap();
    attach_key("lease/renewed", renewed).await.unwrap();
    attach_key("lease/expiring", expiring).await.unwrap();
    attach_key("lease/detached", expiring).await.unwrap();
    let revision = catalog.put("lease/detached", "").await.unwrap() + 1;
    assert!(catalog.get_lease_ttl(expiring).await.unwrap().unwrap() <= long_ttl);

    let mut updates = catalog.watch("lease/", revision);
    let events = tokio::select! {
        () = catalog.keep_lease_alive(renewed, short_ttl) => panic!("the renewed lease ended"),
        events = receive_events(&mut updates, revision) => events,
    };
    assert_eq!(events, [Event::Delete { key: "lease/expiring".into(), revision }]);
    assert_eq!(catalog.get("lease/renewed").await.unwrap().unwrap().lease, Some(renewed));
    for lease in [renewed, expiring] {
        catalog.revoke_lease(lease).await.unwrap();
        assert_error(attach_key("lease/late", lease).await, ErrorCode::LeaseLost, "has ended");
        assert_error(catalog.renew_lease(lease).await, ErrorCode::LeaseLost, "has ended");
        assert_eq!(catalog.get_lease_ttl(lease).await, Ok(None));
    }
    assert_eq!(catalog.list("lease/").await.unwrap().key_count, 1);
}

async fn check_compaction(catalog: &Catalog) {
    let created = catalog.put("history/a", "1").await.unwrap();
    catalog.put("unrelated", "").await.unwrap();
    let deleted = catalog.delete("history/a").await.unwrap();
    let latest = catalog.put("history/b", "2").await.unwrap();
    let events = receive_events(&mut catalog.watch("history/", created), latest).await;
    assert!(events.iter().map(Event::revision).eq([created, deleted, latest]));

    catalog.compact_history(deleted).await.unwrap();
    assert_error(catalog.compact_history(deleted).await, ErrorCode::Unavailable, "compacted");
    let query = RangeQuery::new(KeyRange::key("unrelated"));
    assert_eq!(
        catalog.read_range(query.clone().with_revision(deleted)).await.unwrap().key_count,
        1
    );
    let compacted = catalog.read_range(query.with_revision(deleted - 1)).await;
    assert_error(compacted, ErrorCode::Unavailable, "compacted");
    let updates: Vec<_> = catalog.watch("history/", deleted).take(2).collect().await;
    assert_eq!(updates, [WatchUpdate::Compacted]);
    assert_eq!(receive_events(&mut catalog.watch("history/", latest), latest).await, events[2..]);
}
