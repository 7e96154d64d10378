//! Commits, restores, pins, leases and tags race with collectors that crash and duplicate each
//! other, on a catalog that delays, loses and late-applies requests, and revokes its leases.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_catalog::{FaultConfig, encode_value};
use pinrank_core::api::Retention;
use pinrank_core::{CommitId, Error, ErrorCode, Result};
use pinrank_storage::LiveFiles;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::fixture::*;
use crate::{Pin, Snapshot, SnapshotSelector, Tables};

const DURATION: Duration = Duration::from_secs(60);
const TAGS: [&str; 2] = ["a", "b"];
const FAULTS: FaultConfig = FaultConfig {
    max_delay: Duration::from_millis(10),
    lost_request_probability: 0.02,
    lost_reply_probability: 0.02,
    late_apply_probability: 0.04,
    max_late_delay: Duration::from_secs(8),
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Writer,
    Restorer,
    Reader,
    LeaseHolder,
    Tagger,
    Collector,
    Auditor,
    LeaseRevoker,
}

const NODE_ROLES: [Role; 6] =
    [Role::Writer, Role::Restorer, Role::Reader, Role::LeaseHolder, Role::Tagger, Role::Collector];

struct Actor {
    cluster: Cluster,
    node: Tables,
    rng: StdRng,
    /// The encoded segment list that each attempted commit would create.
    expected_segments: Arc<Mutex<HashMap<CommitId, Bytes>>>,
}

impl Actor {
    /// Returns the number of steps that succeeded.
    async fn run_role(mut self, role: Role) -> (Role, usize) {
        let (start, mut success_count) = (Instant::now(), 0);
        while start.elapsed() < DURATION {
            let max_delay_ms = if matches!(role, Role::Writer | Role::Collector | Role::Auditor) {
                600
            } else {
                3000
            };
            self.sleep_randomly(max_delay_ms).await;
            let result = match role {
                Role::Writer => self.change_segments().await,
                Role::Restorer => self.restore_version().await,
                Role::Reader => self.read_under_pin().await,
                Role::LeaseHolder => self.read_under_lease().await,
                Role::Tagger => self.toggle_tag().await,
                Role::Collector => self.collect_or_crash().await,
                Role::LeaseRevoker => self.read_during_revocations().await,
                Role::Auditor => self.audit_protected_versions().await,
            };
            match result {
                Ok(()) => success_count += 1,
                Err(error) => assert!(
                    !matches!(
                        error.code,
                        ErrorCode::Internal | ErrorCode::DataCorrupted | ErrorCode::InvalidArgument
                    ),
                    "{role:?}: {error}"
                ),
            }
        }
        (role, success_count)
    }

    async fn sleep_randomly(&mut self, max_delay_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(1..max_delay_ms))).await;
    }

    /// Models an upsert, a delete, an update that reuses packs, or a compaction that drops some.
    async fn change_segments(&mut self) -> Result<()> {
        let mut draft = Draft::begin(&self.node).await?;
        let mut packs = BTreeSet::new();
        for entry in &draft.base.segments {
            let segment_id = entry.segment.file.id;
            match self.rng.random_range(0..40) {
                0 => draft
                    .entry
                    .deleted_rows
                    .push((segment_id, create_scattered_positions().collect())),
                1..10 => draft
                    .entry
                    .deleted_rows
                    .push((segment_id, [self.rng.random_range(0..100)].into())),
                10..20 => draft.entry.removed_segments.push(segment_id),
                _ => continue,
            }
            let outcome = list_packs(&self.node, &entry.segment).await;
            // A draft has no pin, so a file of its base may be missing once that is unprotected.
            if let Err(error) = &outcome {
                let (table_id, version) = (draft.base.id.table_id, draft.base.id.version);
                println!("base version {version}: {error}");
                self.cluster.node.create_version_guard(table_id, version).await?;
            }
            packs.extend(outcome?);
        }
        packs.retain(|_| self.rng.random_bool(0.5));
        draft.add_segment(Vec::from_iter(packs), self.rng.random_range(0..3)).await?;
        self.sleep_randomly(50).await;
        self.commit_draft(draft).await
    }

    async fn restore_version(&mut self) -> Result<()> {
        // The pin is dropped at once, so that only the guard protects the commit.
        let source = self.pin_random_version().await?.snapshot().clone();
        self.sleep_randomly(3000).await;
        let mut draft = Draft::begin(&self.node).await?;
        draft.restore_snapshot(&source).await?;
        self.commit_draft(draft).await
    }

    async fn commit_draft(&mut self, draft: Draft) -> Result<()> {
        let segments = encode_value(&draft.base.apply(&draft.entry)?.segments);
        self.expected_segments.lock().insert(draft.entry.commit_id, segments);
        draft.commit().await.map(drop)
    }

    async fn pin_random_version(&mut self) -> Result<Pin> {
        let selector = match self.rng.random_range(0..4) {
            0 => SnapshotSelector::Tag(TAGS[self.rng.random_range(0..TAGS.len())].to_owned()),
            1 => SnapshotSelector::Version(self.choose_version().await?),
            _ => SnapshotSelector::Latest,
        };
        self.node.pin(TABLE, selector).await
    }

    async fn choose_version(&mut self) -> Result<u64> {
        let versions = self.node.list_versions(TABLE).await?;
        Ok(versions.choose(&mut self.rng).expect("the head is always listed").version)
    }

    async fn read_under_pin(&mut self) -> Result<()> {
        let pin = self.pin_random_version().await?;
        let max_delay_ms = if self.rng.random_bool(0.1) { 6000 } else { 300 };
        self.sleep_randomly(max_delay_ms).await;
        self.verify_snapshot(pin.snapshot(), pin.confirm()).await
    }

    async fn read_under_lease(&mut self) -> Result<()> {
        let pin = self.pin_random_version().await?;
        let lease = self.node.grant_lease(&pin, Duration::from_secs(5)).await?.lease;
        drop(pin);
        self.sleep_randomly(7000).await;
        let pin = self.cluster.start_node().pin(TABLE, SnapshotSelector::Lease(lease)).await?;
        self.verify_snapshot(pin.snapshot(), pin.confirm()).await?;
        self.node.release_lease(lease).await
    }

    /// Requires that a pin and a renewed lease outlive the catalog's leases.
    async fn read_during_revocations(&mut self) -> Result<()> {
        let pin = self.node.pin(TABLE, SnapshotSelector::Latest).await?;
        let lease = self.node.grant_lease(&pin, Duration::from_secs(2)).await?.lease;
        let leased_pin = self.node.pin(TABLE, SnapshotSelector::Lease(lease)).await?;
        let pin = [pin, leased_pin].into_iter().choose(&mut self.rng).unwrap();
        self.node.catalog().revoke_all_leases().await?;
        for _ in 0..4 {
            self.sleep_randomly(2000).await;
            self.node.renew_lease(lease).await.expect("a renewed lease is live");
        }
        self.verify_snapshot(pin.snapshot(), pin.confirm()).await.expect("the pin is protected");
        self.node.release_lease(lease).await
    }

    async fn toggle_tag(&mut self) -> Result<()> {
        let tag = TAGS[self.rng.random_range(0..TAGS.len())];
        if self.rng.random() {
            return self.node.delete_tag(TABLE, tag).await;
        }
        let version = self.choose_version().await?;
        self.node.create_tag(TABLE, tag, Some(version)).await.map(drop)
    }

    async fn collect_or_crash(&mut self) -> Result<()> {
        let lifetime = Duration::from_millis(1 << self.rng.random_range(6..14));
        timeout(lifetime, self.node.collect_garbage(TABLE))
            .await
            .map_err(Error::deadline_exceeded)?
            .map(drop)
    }

    /// Checks that a node with empty caches can build every protected version.
    async fn audit_protected_versions(&mut self) -> Result<()> {
        let node = self.cluster.start_node();
        let log = node.open_log(node.read_head(TABLE).await?.table_id);
        let view = log.read_view().await?;
        let mut versions = view.list_held_versions();
        versions.extend([view.first_protected_version, view.head_version]);
        for version in versions {
            let confirm = async { log.create_version_guard(version).await.map(drop) };
            match node.open_cache(log.table_id()).await?.get_version(version).await {
                Ok(snapshot) => self.verify_snapshot(&snapshot, confirm).await?,
                Err(error) => assert!(confirm.await.is_err(), "version {version}: {error}"),
            }
        }
        Ok(())
    }

    /// Asserts that `snapshot` was stored and listed as live if `confirm` succeeds afterwards.
    async fn verify_snapshot(
        &self,
        snapshot: &Snapshot,
        confirm: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let version = snapshot.id.version;
        if version > 1 {
            let expected = self.expected_segments.lock()[&snapshot.id.commit_id].clone();
            assert!(encode_value(&snapshot.segments) == expected, "version {version} differs");
        }
        let live_files =
            self.cluster.node.list_live_files().await.expect("the catalog is readable");
        assert_eq!(live_files.unreadable_files, []);
        let (live_files, mut is_listed) = (live_files.file_lists.concat(), true);
        for entry in &snapshot.segments {
            let mut files = list_packs(&self.node, &entry.segment).await.unwrap_or_default();
            files.extend(entry.segment.pack_list.into_iter().chain([entry.segment.file]));
            is_listed &= files.iter().all(|file| live_files.contains(file));
        }
        let is_stored = self.cluster.has_all_files(snapshot).await?;
        confirm.await?;
        assert!(is_stored, "a file of protected version {version} was deleted");
        assert!(is_listed, "a file of protected version {version} is not listed as live");
        Ok(())
    }
}

async fn run_simulation(seed: u64, revokes_leases: bool) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let cluster = Cluster::start(Retention { versions: 1 + seed % 3, seconds: 0 }).await?;
    let mut assignments = vec![(cluster.node.clone(), Role::Auditor)];
    for _ in 0..3 {
        let (node, _) = cluster.start_faulty_node(rng.random(), FAULTS);
        assignments.extend(NODE_ROLES.map(|role| (node.clone(), role)));
    }
    assignments.extend(revokes_leases.then(|| (cluster.start_node(), Role::LeaseRevoker)));
    let expected_segments = Arc::default();
    let actors = JoinSet::from_iter(assignments.into_iter().map(|(node, role)| {
        let (rng, expected_segments) = (StdRng::from_rng(&mut rng), Arc::clone(&expected_segments));
        Actor { cluster: cluster.clone(), node, rng, expected_segments }.run_role(role)
    }));
    let mut success_counts = BTreeMap::<Role, usize>::new();
    for (role, success_count) in actors.join_all().await {
        *success_counts.entry(role).or_default() += success_count;
    }
    println!("successful steps: {success_counts:?}");
    assert!(success_counts.values().all(|&count| count > 0), "a role never succeeded");

    // Once every delayed request has arrived and every lease has expired, nothing may remain.
    sleep_seconds(30).await;
    for info in cluster.node.list_tags(TABLE).await? {
        cluster.node.delete_tag(TABLE, &info.tag).await?;
    }
    cluster.node.set_retention(TABLE, Some(1), None).await?;
    cluster.replace_segments().await?;
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.blockers, [""; 0]);
    assert_eq!(cluster.assert_no_orphans().await?, 3);
    Ok(())
}

/// `PINRANK_SIMULATION_SEEDS` overrides the number of seeds.
async fn run_simulations(revokes_leases: bool) -> Result<()> {
    let seed_count =
        std::env::var("PINRANK_SIMULATION_SEEDS").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_simulation(seed, revokes_leases).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn protected_files_survive_and_all_others_are_deleted() -> Result<()> {
    run_simulations(false).await
}

#[tokio::test(start_paused = true)]
async fn protected_files_survive_revoked_catalog_leases() -> Result<()> {
    run_simulations(true).await
}
