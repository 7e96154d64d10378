//! An in-memory cluster and a minimal committer.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use pinrank_catalog::{Catalog, ClusterClock, Compare, FaultConfig, FaultInjector, Transaction};
use pinrank_core::api::Retention;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Metric, Result, TableSchema};
use pinrank_storage::{LiveFiles, Storage, Upload};

use crate::segment::encode_pack_list;
use crate::{LogEntry, PackUsage, SegmentRef, Snapshot, Tables, read_pack_list};

pub const TABLE: &str = "photos";
pub const SEGMENT_ROW_COUNT: u32 = 600_000;
pub const HEAD_ONLY: Retention = Retention { versions: 1, seconds: 0 };

/// A catalog and a storage with one empty table.
#[derive(Clone)]
pub struct Cluster {
    /// A node without faults.
    pub node: Tables,
}

impl Cluster {
    pub async fn start(retention: Retention) -> Result<Self> {
        let cluster = Self::open(Catalog::in_memory()).await?;
        assert!(cluster.create_table(TABLE, retention).await?);
        Ok(cluster)
    }

    /// Uses the tables of `catalog`, with an empty storage.
    pub async fn open(catalog: Catalog) -> Result<Self> {
        let clock = ClusterClock::start(catalog.clone()).await?;
        let node = Tables::new(catalog.clone(), Storage::in_memory(catalog), clock);
        node.spawn_task(node.run_lease_expiry());
        Ok(Self { node })
    }

    /// Returns whether the table was created.
    pub async fn create_table(&self, name: &str, retention: Retention) -> Result<bool> {
        let vector_type = DataType::new_fixed_size_list(DataType::Float32, 2, false);
        let fields = vec![
            Field::new("id", DataType::Int64, false),
            Field::new("vector", vector_type, false),
        ];
        let schema =
            TableSchema::new(&Schema::new(fields), "id", "vector", None, Metric::Dot, &[])?;
        let entry = LogEntry { schema: Some(Arc::new(schema)), ..LogEntry::new("create") };
        let prepared = self.node.prepare_create(name, retention, entry).await?;
        let transaction = Transaction::new(prepared.list_compares(), prepared.list_operations());
        Ok(self.node.catalog().transact(transaction).await?.succeeded)
    }

    pub fn start_node(&self) -> Tables {
        self.connect_node(self.node.catalog().clone())
    }

    pub fn start_faulty_node(&self, seed: u64, config: FaultConfig) -> (Tables, FaultInjector) {
        let (catalog, injector) = self.node.catalog().with_faults(seed, config);
        (self.connect_node(catalog), injector)
    }

    fn connect_node(&self, catalog: Catalog) -> Tables {
        Tables::new(catalog, self.node.storage().clone(), self.node.clock().clone())
    }

    /// Commits a segment with `pack_count` new packs: `pack_count + 2` files.
    pub async fn append_segment(&self, pack_count: usize) -> Result<Arc<Snapshot>> {
        let mut draft = Draft::begin(&self.node).await?;
        draft.add_segment(Vec::new(), pack_count).await?;
        draft.commit().await
    }

    /// Replaces all segments with one segment of 3 files.
    pub async fn replace_segments(&self) -> Result<Arc<Snapshot>> {
        let mut draft = Draft::begin(&self.node).await?;
        draft.entry.removed_segments =
            draft.base.segments.iter().map(|entry| entry.segment.file.id).collect();
        draft.add_segment(Vec::new(), 1).await?;
        draft.commit().await
    }

    /// Deletes `positions` from the segment at `segment_index`.
    pub async fn delete_rows(
        &self,
        segment_index: usize,
        positions: impl IntoIterator<Item = u32>,
    ) -> Result<Arc<Snapshot>> {
        let mut draft = Draft::begin(&self.node).await?;
        let segment_id = draft.base.segments[segment_index].segment.file.id;
        draft.entry.deleted_rows.push((segment_id, positions.into_iter().collect()));
        draft.commit().await
    }

    pub async fn list_stored_files(&self) -> Result<BTreeSet<FileId>> {
        Ok(self.node.storage().list_stored_files().await?.into_iter().collect())
    }

    /// Returns whether every segment, pack list and pack of `snapshot` is stored.
    pub async fn has_all_files(&self, snapshot: &Snapshot) -> Result<bool> {
        let stored_files = self.list_stored_files().await?;
        for entry in &snapshot.segments {
            let Ok(packs) = list_packs(&self.node, &entry.segment).await else { return Ok(false) };
            if !packs
                .iter()
                .chain([&entry.segment.file])
                .all(|file| stored_files.contains(&file.id))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Asserts that the stored files are exactly the live ones, and returns their number.
    pub async fn assert_no_orphans(&self) -> Result<usize> {
        let live_files = self.node.list_live_files().await?.file_lists.concat();
        let live_ids: BTreeSet<_> = live_files.iter().map(|file| file.id).collect();
        assert_eq!(self.list_stored_files().await?, live_ids);
        Ok(live_ids.len())
    }

    /// Returns the number of keys under `prefix` and the size of those keys and their values.
    pub async fn measure_catalog(&self, prefix: &str) -> Result<(usize, usize)> {
        let entries = self.node.catalog().list(prefix).await?.entries;
        Ok((entries.len(), entries.iter().map(|entry| entry.key.len() + entry.value.len()).sum()))
    }
}

/// A commit under construction.
pub struct Draft {
    node: Tables,
    upload: Option<Upload>,
    pub base: Arc<Snapshot>,
    pub entry: LogEntry,
    pub guard: Option<Compare>,
}

impl Draft {
    pub async fn begin(node: &Tables) -> Result<Self> {
        let (base, entry) = (node.get_head(TABLE).await?, LogEntry::new("test"));
        Ok(Self { node: node.clone(), upload: None, base, entry, guard: None })
    }

    /// Adds a segment that references `packs` and `new_pack_count` new packs.
    pub async fn add_segment(
        &mut self,
        mut packs: Vec<FileRef>,
        new_pack_count: usize,
    ) -> Result<()> {
        for _ in 0..new_pack_count {
            packs.push(self.write_file().await?);
        }
        let usages = packs.iter().map(|&pack| PackUsage { pack, referenced_bytes: 1 });
        self.add_segment_with_usages(usages.collect()).await
    }

    pub async fn add_segment_with_usages(&mut self, usages: Vec<PackUsage>) -> Result<()> {
        let (file, pack_list) = (self.write_file().await?, encode_pack_list(&usages)?);
        let pack_list = Some(self.get_upload().await?.write_file(pack_list).await?);
        self.entry.added_segments.push(SegmentRef {
            shard: crate::ShardId::from_index(7),
            file,
            pack_list,
            row_count: SEGMENT_ROW_COUNT,
            min_id: 0,
            max_id: i64::from(SEGMENT_ROW_COUNT),
            dropped_column_count: 0,
            blob_bytes: usages.len() as u64,
            memory_bytes: 160 << 20,
        });
        Ok(())
    }

    /// Uploads a file without meaning.
    pub async fn write_file(&mut self) -> Result<FileRef> {
        self.get_upload().await?.write_file(Bytes::from_static(b"a small file")).await
    }

    async fn get_upload(&mut self) -> Result<&Upload> {
        Ok(match &mut self.upload {
            Some(upload) => upload,
            empty => empty.insert(self.node.storage().begin_upload().await?),
        })
    }

    /// Makes the commit restore `source`.
    pub async fn restore_snapshot(&mut self, source: &Snapshot) -> Result<()> {
        self.entry = LogEntry::restore(&self.base, source);
        self.guard =
            Some(self.node.create_version_guard(source.id.table_id, source.id.version).await?);
        Ok(())
    }

    /// A failed comparison is `CONFLICT`.
    pub async fn commit(self) -> Result<Arc<Snapshot>> {
        let prepared = self.node.prepare_append(TABLE, &self.base, self.entry).await?;
        let mut transaction =
            Transaction::new(prepared.list_compares(), prepared.list_operations());
        transaction.compares.extend(self.guard);
        if let Some(ticket) = self.upload.as_ref().map(Upload::create_ticket) {
            transaction.compares.extend(ticket.list_compares());
            transaction.success.extend(ticket.list_operations());
        }
        if !self.node.catalog().transact(transaction).await?.succeeded {
            return Err(Error::conflict("a comparison of the commit failed"));
        }
        Ok(self.node.publish(prepared))
    }
}

pub async fn list_packs(node: &Tables, segment: &SegmentRef) -> Result<Vec<FileRef>> {
    Ok(read_pack_list(node.storage(), segment).await?.iter().map(|usage| usage.pack).collect())
}

/// Returns positions whose bitmap is too large for a catalog value.
pub fn create_scattered_positions() -> impl Iterator<Item = u32> {
    (0..SEGMENT_ROW_COUNT).step_by(10)
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

#[track_caller]
pub fn assert_error_code(result: Result<impl Debug>, expected: ErrorCode) {
    let error = result.expect_err("the call must fail");
    assert_eq!(error.code, expected, "{error}");
}
