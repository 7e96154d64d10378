//! Failover, authentication and TLS against real etcd processes.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use pinrank_catalog::*;
use pinrank_core::ErrorCode;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;

use crate::embedded::check_credential_required;
use crate::servers::*;

#[tokio::test]
async fn clients_survive_a_killed_leader() {
    check_leader_failure(Signal::KILL).await;
}

#[tokio::test]
async fn clients_survive_a_paused_leader() {
    check_leader_failure(Signal::STOP).await;
}

/// Uses enough clients that some prefer each member.
async fn check_leader_failure(signal: Signal) {
    let Some(cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    let clients = join_all((0..16).map(|_| cluster.connect_client())).await;
    let first_revision = clients[0].put("key/first", "value").await.unwrap();
    let mut watches =
        Vec::from_iter(clients.iter().map(|client| client.watch("key/", first_revision)));
    join_all(watches.iter_mut().map(|updates| receive_events(updates, first_revision))).await;

    cluster.send_signal(cluster.find_leader().await, signal);
    join_all(clients.iter().zip(&mut watches).map(async |(client, updates)| {
        assert_eq!(client.get("key/first").await.unwrap().unwrap().value, "value");
        let revision = retry_until_ok(async || client.put("key/second", "").await).await;
        let events = receive_events(updates, revision).await;
        let revisions = Vec::from_iter(events.iter().map(Event::revision));
        assert_eq!(revisions, Vec::from_iter((first_revision + 1..).take(events.len())));
    }))
    .await;
}

fn find_offsets(bytes: &[u8], text: &str) -> Vec<usize> {
    (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(text.as_bytes())).collect()
}

/// Returns three members, of which the first has lost `key/bar` and the newest `key/head`. etcd builds
/// its index of keys when it starts, so a record with a damaged key is then lost.
async fn start_cluster_with_lost_records() -> Option<EtcdCluster> {
    let mut cluster = EtcdCluster::start(3, "http", &[])?;
    let catalog = cluster.connect_client().await;
    let path = cluster.directory.path().join("m0.etcd/member/snap/db");
    // A later transaction in the file shows that the earlier ones are complete.
    for (key, value) in
        [("key/head", "stale"), ("key/head", "lost-1"), ("key/bar", "lost-2"), ("end", "later")]
    {
        retry_until_ok(async || catalog.put(key, value).await).await;
        let find_value =
            async || find_offsets(&std::fs::read(&path).unwrap(), value).pop().ok_or(());
        retry_until_ok(find_value).await;
    }
    cluster.kill_member(0).await;
    let mut bytes = std::fs::read(&path).unwrap();
    for value_offset in find_offsets(&bytes, "lost-") {
        let key_offset = find_offsets(&bytes[..value_offset], "key/").pop().unwrap();
        bytes[key_offset] ^= 1;
    }
    std::fs::write(&path, bytes).unwrap();
    cluster.restart_member(0).await;
    cluster.connect_through(0).await;
    let other_endpoints = cluster.config.endpoints.split_off(1);
    assert_eq!(cluster.run_etcdctl(&["get", "key/bar"]).await, b"");
    cluster.config.endpoints.extend(other_endpoints);
    Some(cluster)
}

#[tokio::test]
async fn a_member_that_has_lost_records_is_outvoted() {
    let Some(cluster) = start_cluster_with_lost_records().await else { return };
    assert!(cluster.connect_through(0).await.get("key/bar").await.unwrap().is_some());
    // Some of these clients prefer each member.
    for _ in 0..16 {
        let head = cluster.connect_client().await.get("key/head").await.unwrap();
        assert_eq!(head.unwrap().value, "lost-1");
        assert!(cluster.connect_client().await.get("key/bar").await.unwrap().is_some());
        assert_eq!(cluster.connect_client().await.list("key/").await.unwrap().entries.len(), 2);
        let entries = cluster.connect_client().await.get_many(&["key/head", "key/bar"]).await;
        let values = entries.unwrap().into_iter().map(|entry| entry.unwrap().value);
        assert_eq!(Vec::from_iter(values), ["lost-1", "lost-2"]);
    }
}

#[tokio::test]
async fn a_client_that_reaches_only_one_voter_neither_trusts_it_nor_renews_leases() {
    let Some(mut cluster) = start_cluster_with_lost_records().await else { return };
    let catalog = cluster.connect_client().await;
    let lease = retry_until_ok(async || catalog.grant_lease(Duration::from_secs(600)).await).await;
    for index in [1, 2] {
        cluster.move_client_port(index, "127.0.0.1:0").await;
    }
    let new_client = cluster.connect_through(0).await;
    let outcome = retry_until_ok(async || match new_client.get("key/bar").await {
        Err(error) if !error.message.contains("no second etcd member") => Err(error),
        outcome => Ok(outcome),
    });
    assert_error(outcome.await, ErrorCode::Unavailable, &cluster.config.endpoints[2]);

    let error = catalog.get("key/bar").await.expect_err("the key was reported as absent");
    assert_eq!(error.code, ErrorCode::Unavailable);
    let (renewal, write) = tokio::join!(catalog.renew_lease(lease), catalog.put("new", ""));
    assert_eq!([renewal.unwrap_err().code, write.unwrap_err().code], [ErrorCode::Unavailable; 2]);

    cluster.move_client_port(1, &cluster.config.endpoints[1].clone()).await;
    retry_until_ok(async || catalog.renew_lease(lease).await).await;
    assert_eq!(retry_until_ok(async || catalog.get("new").await).await, None);
}

#[tokio::test]
async fn a_client_with_one_seed_starts_and_runs_without_any_one_member() {
    let Some(mut cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    for index in 0..3 {
        cluster.connect_through(index).await;
    }
    cluster.kill_member(2).await;
    let catalog = cluster.connect_through(0).await;
    retry_until_ok(async || catalog.put("key", "value").await).await;
    assert!(catalog.get("key").await.unwrap().is_some());
    assert_eq!(catalog.list_failing_endpoints().await, cluster.config.endpoints[2..]);

    cluster.restart_member(2).await;
    cluster.connect_through(2).await;
    cluster.kill_member(0).await;
    assert!(retry_until_ok(async || catalog.get("key").await).await.is_some());
}

#[tokio::test]
async fn a_client_follows_a_changed_address_and_the_removal_of_a_member() {
    let Some(mut cluster) =
        EtcdCluster::start(2, "http", &["--strict-reconfig-check=false".into()])
    else {
        return;
    };
    cluster.connect_through(1).await;
    let catalog = cluster.connect_through(0).await;
    retry_until_ok(async || catalog.put("key", "value").await).await;
    cluster.advertise_new_port(1).await;
    cluster.connect_through(1).await;
    assert!(catalog.get("key").await.unwrap().is_some());

    let endpoint = cluster.config.endpoints.pop().unwrap();
    let members = String::from_utf8(cluster.run_etcdctl(&["member", "list"]).await).unwrap();
    let line = members.lines().find(|line| line.contains(&endpoint)).unwrap();
    cluster.run_etcdctl(&["member", "remove", line.split(',').next().unwrap()]).await;
    cluster.kill_member(1).await;
    assert!(retry_until_ok(async || catalog.get("key").await).await.is_some());
}

/// A watch that accepted such an event would skip every later one up to that revision.
#[tokio::test]
async fn an_event_with_a_future_revision_ends_the_watch() {
    let Some(cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    let catalog = cluster.connect_client().await;
    let path = cluster.directory.path().join("m0.etcd/member/snap/db");
    for key in ["first-key", "second-key"] {
        catalog.put(key, "").await.unwrap();
        retry_until_ok(async || find_offsets(&std::fs::read(&path).unwrap(), key).pop().ok_or(()))
            .await;
    }
    // In a record, the key precedes the protobuf fields `create_revision` and `mod_revision`.
    let prefix = "first-key\x10\x02\x18";
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    for offset in find_offsets(&std::fs::read(&path).unwrap(), prefix) {
        file.write_all_at(&[2 ^ 0x40], (offset + prefix.len()) as u64).unwrap();
    }
    assert_eq!(catalog.watch("first-key", 2).next().await, Some(WatchUpdate::Compacted));
}

#[tokio::test]
async fn authenticates_and_replaces_an_invalid_token() {
    let Some(mut cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    cluster.config.credential = Some(create_credential());
    let catalog = cluster.connect_client().await;
    cluster.run_etcdctl(&["user", "add", &format!("root:{}", create_credential().password)]).await;
    cluster.run_etcdctl(&["auth", "enable"]).await;
    check_credential_required(cluster.config.clone()).await;
    let revision = catalog.put("key", "first").await.unwrap();
    let mut updates = catalog.watch("key", revision);
    receive_events(&mut updates, revision).await;

    // A restart invalidates every token.
    cluster.restart_member(0).await;
    assert_eq!(retry_until_ok(async || catalog.get_revision().await).await, revision);
    let revision = catalog.put("key", "second").await.unwrap();
    assert_eq!(receive_events(&mut updates, revision).await.len(), 1);
}

#[tokio::test]
async fn only_a_user_that_may_compact_is_accepted() {
    let Some(mut cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    cluster.connect_client().await.check_compaction_permission().await.unwrap();
    let password = create_credential().password;
    for command in [
        &format!("user add root:{password}"),
        &format!("user add writer:{password}"),
        "role add writers",
        "role grant-permission writers readwrite ! ~",
        "user grant-role writer writers",
        "auth enable",
    ] {
        cluster.run_etcdctl(&Vec::from_iter(command.split(' '))).await;
    }
    cluster.config.credential = Some(create_credential());
    cluster.connect_client().await.check_compaction_permission().await.unwrap();
    cluster.config.credential = Some(Credential { user: "writer".into(), password });
    // Recent etcd releases already refuse this user the status, which the connection reads.
    let outcome = match Catalog::connect(cluster.config.clone()).await {
        Ok(catalog) => catalog.check_compaction_permission().await,
        Err(error) => Err(error),
    };
    assert_error(outcome, ErrorCode::PermissionDenied, "grant it the role root");
}

#[tokio::test]
async fn verifies_certificates_in_both_directions() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, contents: String| {
        let path = directory.path().join(name);
        std::fs::write(&path, contents).unwrap();
        path
    };
    let (authority, key) = (create_authority(), KeyPair::generate().unwrap());
    let parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let certificate_path =
        write_file("leaf.pem", parameters.signed_by(&key, &authority).unwrap().pem());
    let key_path = write_file("leaf.key", key.serialize_pem());
    let ca_path = write_file("ca.pem", authority.pem());
    let arguments = [
        "--client-cert-auth".to_owned(),
        format!("--trusted-ca-file={}", ca_path.display()),
        format!("--cert-file={}", certificate_path.display()),
        format!("--key-file={}", key_path.display()),
    ];
    let Some(mut cluster) = EtcdCluster::start(1, "https", &arguments) else { return };
    let tls =
        CatalogTls { ca_path, certificate_path: Some(certificate_path), key_path: Some(key_path) };
    cluster.config.tls = Some(tls.clone());
    assert_eq!(cluster.connect_client().await.put("key", "value").await, Ok(2));

    let connect =
        |tls| Catalog::connect(CatalogConfig { tls: Some(tls), ..cluster.config.clone() });
    let other_ca_path = write_file("other-ca.pem", create_authority().pem());
    let (untrusted_server, anonymous_client, missing_key) = tokio::join!(
        connect(CatalogTls { ca_path: other_ca_path, ..tls.clone() }),
        connect(CatalogTls { certificate_path: None, key_path: None, ..tls.clone() }),
        connect(CatalogTls { key_path: None, ..tls.clone() }),
    );
    assert_error(untrusted_server, ErrorCode::Unavailable, "certificate");
    assert_error(anonymous_client, ErrorCode::Unavailable, "127.0.0.1");
    assert_error(missing_key, ErrorCode::InvalidArgument, "together");
}

fn create_authority() -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "test authority");
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}
