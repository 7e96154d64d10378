//! What a commit stores about its writes.

use bytes::Bytes;
use pinrank_catalog::{FormatLevel, Operation, Transaction, decode_record, encode_record};
use pinrank_core::api::ChangeType;
use pinrank_core::{CommitId, FileId, FileRef, Result, RowId, RowIds, TableId, TokenId};
use pinrank_storage::UploadTicket;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::backup::FileRenaming;
use crate::keys::TableKeys;
use crate::log::{MAX_INLINE_BYTES, Payload, PayloadUpload};
use crate::{PayloadFormat, RowAddress, SegmentEntry, Snapshot, Tables};

const MAX_QUICK_ROW_COUNT: u64 = 16_384;
/// About what a write or one of its lists of rows takes in a record, besides those rows.
const ITEM_BYTES: usize = 48;

/// The catalog value of one version, until it is indexed.
#[derive(Serialize, Deserialize)]
pub(super) struct CommitRecord {
    pub commit_id: CommitId,
    pub unix_time_ms: i64,
    /// The committer's wall clock, if it was before `unix_time_ms`. Release 0.3.0 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_time_ms: Option<i64>,
    pub writes: Payload<Vec<WriteRecord>>,
}

/// One write that changed the table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WriteRecord {
    pub sequence: u32,
    pub operation: String,
    pub token_id: Option<TokenId>,
    pub reason: String,
    pub rows: ChangedRows,
}

impl WriteRecord {
    /// Estimates the encoded size, in time that does not depend on the number of rows.
    pub fn estimate_bytes(&self) -> usize {
        let ChangedRows { ids, positions, patch_files } = &self.rows;
        let list_bytes = (ids.iter().map(|(_, ids)| ids.count_bytes()))
            .chain(positions.iter().map(|(_, _, positions)| positions.serialized_size()))
            .chain(patch_files.iter().map(|rows| rows.excluded_ids.count_bytes()));
        list_bytes.chain([self.reason.len()]).map(|byte_count| ITEM_BYTES + byte_count).sum()
    }
}

/// The rows of one write. A row that is both deleted and inserted is updated.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChangedRows {
    ids: Vec<(ChangeType, RowIds)>,
    /// Each segment is in the write's version or in the previous one.
    positions: Vec<(ChangeType, FileId, RoaringBitmap)>,
    /// Updated rows. Each file is in the write's version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    patch_files: Vec<PatchFileRows>,
}

/// The rows that a sparse patch sets. Their positions would take a bit for each row of the table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PatchFileRows {
    pub file: FileRef,
    /// The number of IDs in `file`.
    pub row_count: u32,
    /// Those of them whose rows had left the patched segment before the write, ascending.
    pub excluded_ids: RowIds,
}

pub(super) enum RowName<'a> {
    Id(RowId),
    Address(RowAddress),
    /// The ID at this index in the file, unless it is excluded.
    PatchRow(&'a PatchFileRows, usize),
}

impl ChangedRows {
    pub fn add_ids(&mut self, change_type: ChangeType, ids: RowIds) {
        if !ids.is_empty() {
            self.ids.push((change_type, ids));
        }
    }

    pub fn add_positions(
        &mut self,
        change_type: ChangeType,
        segment_id: FileId,
        mut positions: RoaringBitmap,
    ) {
        if !positions.is_empty() {
            positions.optimize();
            self.positions.push((change_type, segment_id, positions));
        }
    }

    pub fn add_patch_file(&mut self, rows: PatchFileRows) {
        self.patch_files.push(rows);
    }

    /// Returns every live row of `snapshot` as an insertion.
    pub fn from_creation(snapshot: &Snapshot) -> Self {
        let mut rows = Self::default();
        for entry in &snapshot.segments {
            let positions = entry.list_live_positions();
            rows.add_positions(ChangeType::Insert, entry.segment.file.id, positions);
        }
        rows
    }

    /// Returns the difference from `old` to `new`. It includes the rows that have only moved.
    /// `find_equal_rows` returns the rows of a segment of `old` that have `new`'s values in some columns.
    pub fn from_difference(
        old: &Snapshot,
        new: &Snapshot,
        find_equal_rows: impl Fn(&SegmentEntry, &[usize]) -> RoaringBitmap,
    ) -> Self {
        let mut rows = Self::default();
        let column_count = [old, new].map(|side| side.schema.stored_schema().fields().len());
        let mut columns = Vec::from_iter(0..column_count[0].max(column_count[1]));
        // The values of a column that only one side has dropped change in every row, with no trace in
        // the segments. So do those of two different drops: the feed checks only that of `new`.
        if !old.schema.iter_dropped_fields().eq(new.schema.iter_dropped_fields()) {
            for entry in &new.segments {
                let segment_id = entry.segment.file.id;
                let Some(old) = old.find_segment(segment_id) else { continue };
                let kept = entry.list_live_positions() & old.list_live_positions();
                rows.add_positions(ChangeType::Update, segment_id, kept);
            }
            columns.clear();
        }
        for (old, new) in old.diff_segments(new) {
            let segment_id = old.or(new).expect("one snapshot has the segment").segment.file.id;
            let [old_live, new_live] = [old, new]
                .map(|entry| entry.map(|entry| entry.list_live_positions()).unwrap_or_default());
            if let Some((old, new)) = old.zip(new) {
                let patched = new.patches.list_differing_rows(&old.patches, &columns)
                    - find_equal_rows(old, &columns);
                rows.add_positions(ChangeType::Update, segment_id, patched & &old_live & &new_live);
            }
            rows.add_positions(ChangeType::Delete, segment_id, &old_live - &new_live);
            rows.add_positions(ChangeType::Insert, segment_id, new_live - old_live);
        }
        rows
    }

    /// The order is part of the format, because the indexer's progress counts rows.
    pub(super) fn iter(&self) -> impl Iterator<Item = (ChangeType, RowName<'_>)> + Send {
        let ids = self.ids.iter().flat_map(|(change_type, ids)| {
            ids.iter().map(move |id| (*change_type, RowName::Id(id.to_id())))
        });
        let addresses = self.positions.iter().flat_map(|(change_type, segment_id, positions)| {
            RowAddress::list_rows(*segment_id, positions)
                .map(move |address| (*change_type, RowName::Address(address)))
        });
        ids.chain(addresses).chain(self.patch_files.iter().flat_map(|rows| {
            let indexes = 0..rows.row_count as usize;
            indexes.map(move |index| (ChangeType::Update, RowName::PatchRow(rows, index)))
        }))
    }

    pub(super) fn rename_files(&mut self, renaming: &FileRenaming) -> Result<()> {
        self.patch_files.iter_mut().try_for_each(|rows| renaming.rename_file(&mut rows.file))?;
        self.positions.iter_mut().try_for_each(|(_, segment_id, _)| renaming.rename_id(segment_id))
    }

    pub fn count_rows(&self) -> u64 {
        let id_counts = self.ids.iter().map(|(_, ids)| ids.len() as u64);
        let position_counts = self.positions.iter().map(|(_, _, positions)| positions.len());
        let file_counts = self.patch_files.iter().map(|rows| rows.row_count.into());
        id_counts.chain(position_counts).chain(file_counts).sum()
    }
}

impl PayloadFormat for Vec<WriteRecord> {
    fn encode(&self) -> Bytes {
        encode_record(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
    }

    fn is_quick_to_encode(&self) -> bool {
        self.iter().map(|write| write.rows.count_rows()).sum::<u64>() <= MAX_QUICK_ROW_COUNT
    }
}

/// The record of a version that is not committed yet. Keep it until the outcome is known.
pub(crate) struct PreparedRecord {
    /// `None` while nodes of release 0.2.0 may run, which would collect the files that it needs.
    writes: Option<Payload<Vec<WriteRecord>>>,
    upload: PayloadUpload,
}

impl PreparedRecord {
    /// The most operations that [`Self::attach_to`] adds.
    pub const OPERATION_COUNT: usize = 3;

    /// Encodes `writes`. It needs I/O only if they are too large for the catalog, or at format level 1.
    /// Call it after reading the commit's base.
    pub async fn new(tables: &Tables, table_id: TableId, writes: Vec<WriteRecord>) -> Result<Self> {
        Self::with_limit(tables, table_id, writes, MAX_INLINE_BYTES).await
    }

    /// Like [`Self::new`]. The record needs a file only above `max_inline_bytes`.
    pub async fn with_limit(
        tables: &Tables,
        table_id: TableId,
        writes: Vec<WriteRecord>,
        max_inline_bytes: usize,
    ) -> Result<Self> {
        // A cached level can predate the base, and a version without a record would end the history.
        let (catalog, level) = (tables.catalog(), FormatLevel::RELEASE_0_3);
        if catalog.get_format_level() < level && catalog.read_format_level().await? < level {
            return Ok(Self { writes: None, upload: PayloadUpload(None) });
        }
        let (writes, upload) =
            Payload::write(&tables.storage().for_table(table_id), writes, max_inline_bytes).await?;
        Ok(Self { writes: Some(writes), upload })
    }

    /// Makes `transaction`, which commits `snapshot`, store the record.
    pub fn attach_to(&self, mut transaction: Transaction, snapshot: &Snapshot) -> Transaction {
        let Snapshot { id, summary, .. } = snapshot;
        transaction.success.extend(self.writes.clone().map(|writes| {
            let (commit_id, unix_time_ms) = (id.commit_id, summary.unix_time_ms);
            let clock_time_ms = Some(chrono::Utc::now().timestamp_millis())
                .filter(|&time_ms| time_ms < unix_time_ms);
            let record =
                encode_record(&CommitRecord { commit_id, unix_time_ms, clock_time_ms, writes });
            Operation::put(TableKeys(id.table_id).record_key(id.version), record)
        }));
        self.upload.attach_ticket(transaction)
    }

    pub fn create_ticket(&self) -> Option<UploadTicket> {
        self.upload.create_ticket()
    }

    pub fn mark_committed(self) {
        self.upload.mark_committed();
    }
}
