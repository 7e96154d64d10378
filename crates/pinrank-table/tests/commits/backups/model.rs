//! Runs random histories of a production site and its drills, and compares the location with a model.
//!
//! - A restore has the backup's rows without those that production has taken down outside its history.
//!   It asks only about the takedowns of another site than the backup's.
//! - A prune deletes exactly the selected backups of its site. A drill deletes none of production,
//!   even while that is down.
//! - After a prune of the erased backups, no series of production has an erased blob.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use pinrank_core::api::{RestoredBackup, SourceVersions};
use pinrank_core::{ErrorCode, TableId};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;

use super::site::{Site, create_directory, list_files, run_steps};
use crate::harness::{create_blob, create_rows};
use crate::model::{Rows, Write};

const STEP_COUNT: usize = 40;
/// A running feed sends everything within this time, and writes its progress.
const FEED_DELAY: Duration = Duration::from_secs(25);
/// Slightly above the number of waits of a create or a prune.
const MAX_FAULT_STEP: usize = 130;

/// The table of production at one moment.
#[derive(Clone, Default)]
struct TableModel {
    rows: Rows,
    barred_ids: BTreeSet<i64>,
    /// The indexes of the takedowns that its history has, or has repeated after a rollback.
    applied_takedowns: BTreeSet<usize>,
}

struct BackupModel {
    id: String,
    site_index: usize,
    table: TableModel,
    precedes_erasure: bool,
}

/// The stored fields of a summary.
#[derive(Serialize, Deserialize)]
struct Summary {
    sequence: u64,
    incarnation_id: u64,
    version: u64,
    created_at: DateTime<Utc>,
    row_count: u64,
    erased_version: u64,
    erased_branch_versions: SourceVersions,
    last_erasure_version: u64,
}

struct World {
    rng: StdRng,
    /// Whether production returns to a snapshot of all its disks, instead of accepting a rollback.
    uses_snapshots: bool,
    directory: TempDir,
    site: Site,
    /// Counts the sites that production has lost.
    site_index: usize,
    /// The site of each branch of production.
    branch_sites: BTreeMap<TableId, usize>,
    table: TableModel,
    /// The ID of each takedown of production, in any of its sites and incarnations.
    takedowns: Vec<i64>,
    /// Those of production, oldest first.
    backups: Vec<BackupModel>,
    next_id: i64,
    /// Each token that an ID has had.
    tokens: BTreeMap<i64, Vec<i64>>,
    erased_tokens: Vec<i64>,
    drill_branch_ids: Vec<TableId>,
    drill_backup_ids: BTreeSet<String>,
    drill_series_paths: BTreeSet<PathBuf>,
}

impl World {
    async fn start(seed: u64, uses_snapshots: bool) -> Self {
        let directory = create_directory();
        let site = Site::start(&directory.path().join("location")).await;
        site.client.node.create_table(&Rows::new(), None).await.unwrap();
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            uses_snapshots,
            directory,
            site,
            site_index: 0,
            branch_sites: BTreeMap::new(),
            table: TableModel::default(),
            takedowns: Vec::new(),
            backups: Vec::new(),
            next_id: 0,
            tokens: BTreeMap::new(),
            erased_tokens: Vec::new(),
            drill_branch_ids: Vec::new(),
            drill_backup_ids: BTreeSet::new(),
            drill_series_paths: BTreeSet::new(),
        };
        world.record_branch().await;
        world.add_rows().await;
        world.create_backup().await;
        world
    }

    async fn record_branch(&mut self) {
        self.branch_sites.insert(self.site.read_branch_id().await, self.site_index);
    }

    fn get_location(&self) -> PathBuf {
        self.directory.path().join("location")
    }

    async fn take_step(&mut self) {
        let step = self.rng.random_range(0..20);
        println!("step {step}");
        match step {
            0 | 1 => self.add_rows().await,
            2 | 3 => self.bar_row(false).await,
            4 | 5 => self.bar_row(true).await,
            6 => self.republish_row().await,
            7 | 8 => self.create_backup().await,
            9 => self.create_backup_with_fast_clock().await,
            10 | 11 => self.disturb_backup().await,
            12 | 13 => self.prune_old_backups().await,
            14 | 15 => self.prune_erased_backups().await,
            16 => self.replace_site().await,
            17 => self.roll_back().await,
            18 => self.run_drill().await,
            _ => {
                let index = self.rng.random_range(0..self.backups.len());
                self.restore_backup(index).await;
            }
        }
        assert_eq!(self.list_production_ids().await, self.list_expected_ids());
        // The progress of an interrupted step must not count as that of a copy.
        let fork = self.site.cluster.catalog.get("storage/fork").await.unwrap();
        assert!(self.uses_snapshots || fork.is_none());
    }

    /// Oldest first.
    async fn list_production_ids(&self) -> Vec<String> {
        let ids = self.site.client.list_backup_ids().await.into_iter().rev();
        ids.filter(|id| !self.drill_backup_ids.contains(id)).collect()
    }

    fn list_expected_ids(&self) -> Vec<String> {
        self.backups.iter().map(|backup| backup.id.clone()).collect()
    }

    async fn upsert_rows(&mut self, ids: impl IntoIterator<Item = i64>) {
        let rows = create_rows(ids, 0);
        rows.iter().for_each(|(&id, row)| self.tokens.entry(id).or_default().push(row.token));
        self.table.rows.extend(rows.clone());
        self.site.client.node.commit(Write::Upsert(rows)).await;
    }

    async fn add_rows(&mut self) {
        self.next_id += 4;
        self.upsert_rows(self.next_id - 4..self.next_id).await;
    }

    async fn bar_row(&mut self, is_erasure: bool) {
        let Some(&id) = self.table.rows.keys().choose(&mut self.rng) else { return };
        self.bar_id(id, is_erasure).await;
    }

    async fn bar_id(&mut self, id: i64, is_erasure: bool) {
        self.table.rows.remove(&id);
        self.table.barred_ids.insert(id);
        self.takedowns.push(id);
        let indexes = (0..self.takedowns.len()).filter(|&index| self.takedowns[index] == id);
        self.table.applied_takedowns.extend(indexes);
        if is_erasure {
            self.site.erase_row(id).await;
            self.erased_tokens.extend(&self.tokens[&id]);
            self.record_erasure();
        } else {
            self.site.client.node.commit(Write::TakeDown(vec![id])).await;
        }
    }

    fn record_erasure(&mut self) {
        self.backups.iter_mut().for_each(|backup| backup.precedes_erasure = true);
    }

    async fn republish_row(&mut self) {
        let Some(&id) = self.table.barred_ids.iter().choose(&mut self.rng) else { return };
        self.table.barred_ids.remove(&id);
        self.site.client.node.commit(Write::LiftTakedown(vec![id])).await;
        self.upsert_rows([id]).await;
    }

    fn record_backup(&mut self, id: String) {
        let (site_index, table) = (self.site_index, self.table.clone());
        self.backups.push(BackupModel { id, site_index, table, precedes_erasure: false });
    }

    async fn create_backup(&mut self) {
        let created = self.site.client.create_backup(json!({})).await.unwrap();
        self.record_backup(created.backup.backup_id);
    }

    /// Gives a backup the summary that a coordinator whose clock is an hour ahead writes.
    async fn create_backup_with_fast_clock(&mut self) {
        self.create_backup().await;
        let name = format!("backups/{}.v1", self.backups.last().unwrap().id);
        let (client, storage) = (&self.site.client, &self.site.cluster.storage);
        let path = client.list_series_paths().into_iter().find(|path| path.join(&name).exists());
        let root = storage.open_backup_location(&client.url, false).await.unwrap();
        let series = root.select_directory(path.unwrap().file_name().unwrap().to_str().unwrap());
        let mut summary: Summary = series.read_record(&name).await.unwrap().unwrap();
        summary.created_at += TimeDelta::hours(1);
        summary.sequence = summary.sequence.max(summary.created_at.timestamp_micros() as u64);
        series.write_record(&name, &summary).await.unwrap();
    }

    /// Crashes `call` at a random step, or unmounts the location for some of its steps.
    async fn disturb_call<T>(&mut self, call: impl Future<Output = T>) -> Option<T> {
        let (mut call, location) = (Box::pin(call), self.get_location());
        let (step_count, is_crash) =
            (self.rng.random_range(0..MAX_FAULT_STEP), self.rng.random_bool(0.5));
        let unmounted_step_count = self.rng.random_range(1..MAX_FAULT_STEP / 4);
        let mut output = run_steps(&mut call, step_count).await;
        if output.is_none() && !is_crash {
            let volume = self.directory.path().join("volume");
            fs::rename(&location, &volume).unwrap();
            fs::create_dir_all(&location).unwrap();
            output = run_steps(&mut call, unmounted_step_count).await;
            fs::rename(&volume, &location).expect("the bare mount point is empty");
            if output.is_none() {
                output = Some(call.as_mut().await);
            }
        }
        drop(call);
        // The paused clock advances once the system calls of a crashed call have ended.
        sleep(Duration::from_secs(1)).await;
        output
    }

    async fn disturb_backup(&mut self) {
        let client = self.site.client.clone();
        let created = self.disturb_call(client.create_backup(json!({}))).await.and_then(Result::ok);
        let new_ids = self.list_production_ids().await.split_off(self.backups.len());
        assert!(created.is_none_or(|created| new_ids.contains(&created.backup.backup_id)));
        new_ids.into_iter().for_each(|id| self.record_backup(id));
    }

    async fn prune_old_backups(&mut self) {
        let (client, keep) = (self.site.client.clone(), self.rng.random_range(1..5));
        let outcome = self.disturb_call(client.prune_backups(json!({"keep": keep}))).await;
        if !matches!(outcome, Some(Ok(_))) {
            client.prune_backups(json!({"keep": keep})).await.unwrap();
        }
        let first_index = self.backups.partition_point(|it| it.site_index < self.site_index);
        self.backups.drain(first_index..self.backups.len().saturating_sub(keep).max(first_index));
    }

    async fn prune_erased_backups(&mut self) {
        self.create_backup().await;
        let (client, options) = (self.site.client.clone(), json!({"erased": true}));
        let is_foreign = |it: &&BackupModel| it.precedes_erasure && it.site_index < self.site_index;
        let foreign_ids =
            Vec::from_iter(self.backups.iter().filter(is_foreign).map(|it| it.id.clone()));
        let outcome = match self.disturb_call(client.prune_backups(options.clone())).await {
            Some(Ok(result)) => Ok(result),
            _ => client.prune_backups(options).await,
        };
        match outcome {
            Ok(_) => assert_eq!(foreign_ids, [""; 0]),
            // It also names the backups of a drill, and those that only a drill's erasure has marked.
            Err(error) => assert!(
                error.code == ErrorCode::Conflict
                    && !(foreign_ids.is_empty() && self.drill_branch_ids.is_empty()),
                "{error}"
            ),
        }
        if !foreign_ids.is_empty() {
            self.prune_by_ids(foreign_ids).await;
        }
        self.backups.retain(|backup| !backup.precedes_erasure);
        let series_paths = &client.list_series_paths() - &self.drill_series_paths;
        for path in series_paths.iter().flat_map(|path| list_files(path)) {
            let bytes = fs::read(&path).unwrap_or_default();
            for blob in self.erased_tokens.iter().map(|&token| create_blob(token)) {
                assert!(!bytes.windows(blob.len()).any(|window| window == blob), "{path:?}");
            }
        }
    }

    /// After an interruption, any prune deletes the files of the backups that are no longer listed.
    async fn prune_by_ids(&mut self, mut ids: Vec<String>) {
        let client = self.site.client.clone();
        let outcome = self.disturb_call(client.prune_backups(json!({"backup_ids": ids}))).await;
        if !matches!(outcome, Some(Ok(_))) {
            let listed_ids = client.list_backup_ids().await;
            ids.retain(|id| listed_ids.contains(id));
            client.prune_backups(json!({"backup_ids": ids})).await.unwrap();
        }
    }

    /// Restores a backup on a new site, without the takedowns of drills, and checks its rows.
    async fn restore_backup(&self, index: usize) -> (Site, TableModel, RestoredBackup) {
        sleep(FEED_DELAY).await;
        let (site, backup) = (Site::start(&self.get_location()).await, &self.backups[index]);
        let (mut included_ids, mut excluded_ids) = (Vec::<TableId>::new(), Vec::<TableId>::new());
        let result = loop {
            let options = json!({
                "backup_id": backup.id,
                "include_takedowns": included_ids,
                "exclude_takedowns": excluded_ids,
            });
            let error = match site.client.restore_backup(options).await {
                Ok(result) => break result,
                Err(error) => error,
            };
            let is_named = |id: &TableId| {
                error.message.contains(&id.to_string())
                    && !included_ids.contains(id)
                    && !excluded_ids.contains(id)
            };
            let drill_id = self.drill_branch_ids.iter().copied().find(is_named);
            let later_sites = self.branch_sites.iter().filter(|it| *it.1 > backup.site_index);
            match (drill_id, later_sites.map(|it| *it.0).find(is_named)) {
                (Some(id), _) => excluded_ids.push(id),
                (_, Some(id)) => included_ids.push(id),
                _ => panic!("{error}"),
            }
        };
        let mut table = backup.table.clone();
        for (index, id) in self.takedowns.iter().enumerate() {
            if table.applied_takedowns.insert(index) {
                table.rows.remove(id);
                table.barred_ids.insert(*id);
            }
        }
        assert_eq!(site.cluster.read_head_rows().await, table.rows, "backup {}", backup.id);
        assert_eq!(result.erasure_id.is_some(), backup.precedes_erasure, "backup {}", backup.id);
        (site, table, result)
    }

    async fn replace_site(&mut self) {
        sleep(FEED_DELAY).await;
        self.site.stop_maintenance();
        (self.site, self.table, _) = self.restore_backup(self.backups.len() - 1).await;
        self.site_index += 1;
        self.record_branch().await;
        self.site.wait_for_erasures().await;
        self.create_backup().await;
    }

    /// The lost versions have takedowns and a backup. The last of those may be repeated and lifted.
    async fn roll_back(&mut self) {
        let copy = match self.uses_snapshots {
            true => self.site.create_snapshot().await,
            false => self.site.create_copy().await,
        };
        let table = self.table.clone();
        for _ in 0..self.rng.random_range(0..4) {
            self.add_rows().await;
            self.bar_row(false).await;
        }
        self.create_backup().await;
        self.site.stop_maintenance();
        sleep(FEED_DELAY).await;
        (self.site, self.table) = (Site::recover(&self.get_location(), copy).await, table);
        sleep(FEED_DELAY).await;
        self.record_branch().await;
        if let Some(&id) = self.takedowns.last().filter(|id| self.table.rows.contains_key(id))
            && self.rng.random()
        {
            self.bar_id(id, false).await;
            self.republish_row().await;
        }
    }

    /// A restore, or a recovery from a copy or a clone of the store, which follows the schedule of
    /// production. That may be down meanwhile, except beside a clone, which looks like a rollback then.
    async fn run_drill(&mut self) {
        sleep(FEED_DELAY).await;
        let series_paths = self.site.client.list_series_paths();
        let index = self.rng.random_range(0..self.backups.len());
        let is_production_down = self.rng.random();
        if is_production_down {
            self.site.stop_maintenance();
        }
        let drill = if self.rng.random() {
            self.restore_backup(index).await.0
        } else {
            let mut copy = self.site.create_copy().await;
            copy.store_time = copy.store_time.filter(|_| !is_production_down && self.rng.random());
            Site::recover(&self.get_location(), copy).await
        };
        self.drill_branch_ids.push(drill.read_branch_id().await);
        drill.wait_for_erasures().await;
        if let Some(&id) = drill.cluster.read_head_rows().await.keys().choose(&mut self.rng) {
            match self.rng.random() {
                true => drill.erase_row(id).await,
                false => drop(drill.client.node.commit(Write::TakeDown(vec![id])).await),
            }
        }
        let created = drill.client.create_backup(json!({})).await.unwrap();
        self.drill_backup_ids.insert(created.backup.backup_id);
        drill.client.prune_backups(json!({"keep": 1})).await.unwrap();
        if self.rng.random() {
            match drill.client.prune_backups(json!({"keep": 0})).await {
                Ok(_) => self.drill_branch_ids.truncate(self.drill_branch_ids.len() - 1),
                Err(error) => {
                    assert!(is_production_down && error.code == ErrorCode::Conflict, "{error}")
                }
            }
        }
        drill.stop_maintenance();
        if is_production_down {
            self.restore_backup(index).await;
            self.site.restart_maintenance();
        }
        sleep(FEED_DELAY).await;
        self.drill_series_paths.extend(&self.site.client.list_series_paths() - &series_paths);
    }
}

/// `PINRANK_BACKUP_SEED` selects another history.
async fn run_random_histories(uses_snapshots: bool) {
    let seed = std::env::var("PINRANK_BACKUP_SEED").ok().map(|seed| seed.parse().unwrap());
    for seed in seed.map_or(0..8, |seed: u64| seed..seed + 1) {
        println!("seed {seed}");
        let mut world = Box::pin(World::start(seed, uses_snapshots)).await;
        for _ in 0..STEP_COUNT {
            Box::pin(world.take_step()).await;
        }
        for index in 0..world.backups.len() {
            Box::pin(world.restore_backup(index)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn random_histories_of_backups_match_the_model() {
    run_random_histories(false).await;
}

#[tokio::test(start_paused = true)]
async fn random_histories_with_returns_to_snapshots_match_the_model() {
    run_random_histories(true).await;
}
