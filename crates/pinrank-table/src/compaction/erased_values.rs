//! Removes the values of erased IDs from the patches of other rows' segments.
//!
//! A patch file has the values of all IDs of a merge, and any number of segments share it. The
//! values in the catalog cannot be deleted, so the remaining ones get a new key.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, Result, RowIds};

use super::{MAX_ROUND_COUNT, PurgeStep, create_round_limit_error};
use crate::commit::WriteFiles;
use crate::patch::ValueKey;
use crate::{
    Patch, PatchEdit, PatchValues, RowAddress, SegmentEntry, Snapshot, SnapshotSelector,
    TableSelector, TableWriter, Tables, WriterContext,
};

const CONCURRENT_READ_COUNT: usize = 8;
/// The number of files that one commit replaces.
const MAX_JOB_FILE_COUNT: usize = 16;
/// The rounds after this one replace only its files and their copies. Usually it is not reached.
const SOURCE_ROUND: usize = 2;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
/// Several times the patches of a table's head.
const MAX_CACHED_FILE_COUNT: u64 = 256 << 10;

/// Maps a patch file to a segment that has a row for each of its IDs. After the rewrite of the
/// segments that hold an erased row, such a file needs no search while its segment exists.
pub(crate) struct ConfinedFiles(moka::sync::Cache<FileId, FileId>);

impl ConfinedFiles {
    pub fn new() -> Self {
        let builder = moka::sync::Cache::builder().max_capacity(MAX_CACHED_FILE_COUNT);
        Self(builder.time_to_idle(CACHE_IDLE_TIMEOUT).build())
    }
}

/// The hashes of the rows of some patch files.
#[derive(Default)]
struct SourceRows {
    hashes: HashSet<u64>,
    /// Whether a file could not be hashed.
    is_incomplete: bool,
}

impl SourceRows {
    fn add_file(&mut self, hashes: Option<Vec<u64>>) {
        self.is_incomplete |= hashes.is_none();
        self.hashes.extend(hashes.unwrap_or_default());
    }

    /// Returns false only if a file with these `hashes` has a row that none of the added files has.
    fn may_include(&self, hashes: Option<Vec<u64>>) -> bool {
        self.is_incomplete || hashes.iter().flatten().all(|hash| self.hashes.contains(hash))
    }
}

/// Returns `None` if a column's type has no row encoding.
fn hash_rows(values: &RecordBatch) -> Option<Vec<u64>> {
    let fields = values.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect()).ok()?.convert_columns(values.columns()).ok()?;
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    Some(rows.iter().map(|row| hasher.hash_one(row)).collect())
}

/// The patches that use one file, with their segments.
type FileUses<'a> = Vec<(&'a SegmentEntry, &'a Arc<Patch>)>;

fn list_file_uses(snapshot: &Snapshot) -> HashMap<FileRef, FileUses<'_>> {
    let mut uses = HashMap::<_, FileUses>::new();
    for entry in &snapshot.segments {
        for patch in entry.patches.iter() {
            if let Some(file) = patch.values.get_file() {
                uses.entry(file).or_default().push((entry, patch));
            }
        }
    }
    uses
}

impl TableWriter {
    /// Returns when no patch of the head has values of the sorted `ids` from before the call, and
    /// earlier value keys are unused. The head must have no segment with an erased row.
    pub(super) async fn erase_patch_values(
        &self,
        table: TableSelector<'_>,
        ids: &RowIds,
    ) -> Result<()> {
        let (mut clean_files, mut source_rows) = (HashSet::new(), SourceRows::default());
        for round in 0..MAX_ROUND_COUNT {
            let pin =
                self.context.tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
            let mut files = self.find_erased_files(pin.snapshot(), ids, &mut clean_files).await?;
            // After a lifting, merges can name the IDs in each new file. Values from before this
            // call reach a new file only as a copy of rows of a file that an earlier round has found.
            for &file in files.iter().filter(|_| round >= SOURCE_ROUND) {
                let values = self.context.tables.patch_files().read_file(file).await?;
                let hashes = run_blocking(move || Ok(hash_rows(&values))).await?;
                if round == SOURCE_ROUND {
                    source_rows.add_file(hashes);
                } else if !source_rows.may_include(hashes) {
                    clean_files.insert(file);
                }
            }
            files.retain(|file| !clean_files.contains(file));
            drop(pin);
            if files.is_empty() {
                return self.commit_purge_step(table, PurgeStep::ReencryptValues).await;
            }
            for files in files.chunks(MAX_JOB_FILE_COUNT) {
                let (ids, files) = (ids.clone(), files.to_vec());
                self.commit_purge_step(table, PurgeStep::ErasePatchRows { ids, files }).await?;
            }
        }
        Err(create_round_limit_error(table))
    }

    /// Returns the patch files of `snapshot` with erased values, and adds the others to `clean_files`.
    async fn find_erased_files(
        &self,
        snapshot: &Snapshot,
        ids: &RowIds,
        clean_files: &mut HashSet<FileRef>,
    ) -> Result<Vec<FileRef>> {
        let mut uses = list_file_uses(snapshot);
        uses.retain(|file, _| !clean_files.contains(file));
        let searches = uses.iter().map(|(&file, uses)| async move {
            Ok((file, self.has_erased_values(snapshot, file, uses, ids).await?))
        });
        let searches =
            stream::iter(Vec::from_iter(searches)).buffer_unordered(CONCURRENT_READ_COUNT);
        let results: Result<Vec<_>> = searches.try_collect().await;
        let (erased, clean): (Vec<_>, Vec<_>) = results?.into_iter().partition(|result| result.1);
        clean_files.extend(clean.iter().map(|result| result.0));
        Ok(erased.iter().map(|result| result.0).collect())
    }

    async fn has_erased_values(
        &self,
        snapshot: &Snapshot,
        file: FileRef,
        uses: &FileUses<'_>,
        ids: &RowIds,
    ) -> Result<bool> {
        let (context, confined_files) =
            (&self.context, &self.context.tables.inner.confined_files.0);
        if let Some(segment_id) = confined_files.get(&file.id)
            && matches!(uses[..], [(entry, _)] if entry.segment.file.id == segment_id)
        {
            return Ok(false);
        }
        let values = context.tables.patch_files().read_file(file).await?;
        let file_ids = &get_file_ids(snapshot, &values);
        if !find_erased_ids(context, snapshot, file_ids, uses, ids).await?.is_empty() {
            return Ok(true);
        }
        if let [(entry, _)] = uses[..] {
            let rows =
                context.row_source.find_stored_rows(snapshot, &[entry.segment], file_ids).await?;
            if rows[0].len() == file_ids.len() as u64 {
                confined_files.insert(file.id, entry.segment.file.id);
            }
        }
        Ok(false)
    }
}

/// Returns the ascending IDs of a patch file. One whose row applies to every ID has none.
fn get_file_ids(snapshot: &Snapshot, values: &RecordBatch) -> RowIds {
    let name = snapshot.schema.stored_schema().field(snapshot.schema.id_column()).name();
    values.column_by_name(name).map(|ids| RowIds::from_array(ids)).unwrap_or_default()
}

/// Returns those of `ids` that a file has, except the IDs of rows that its patches set. Such a row
/// was written after a lifting.
async fn find_erased_ids(
    context: &WriterContext,
    snapshot: &Snapshot,
    file_ids: &RowIds,
    uses: &FileUses<'_>,
    ids: &RowIds,
) -> Result<RowIds> {
    let ids = ids.take(ids.intersect(file_ids).into_iter().map(|pair| pair.0));
    if ids.is_empty() {
        return Ok(ids);
    }
    let mut segments = Vec::from_iter(uses.iter().map(|(entry, _)| entry.segment));
    segments.dedup();
    let found = context.row_source.find_stored_rows(snapshot, &segments, &ids).await?;
    let found: HashMap<_, _> = segments.iter().map(|segment| segment.file.id).zip(found).collect();
    let mut addresses = Vec::new();
    for (entry, patch) in uses {
        let segment_id = entry.segment.file.id;
        addresses
            .extend(RowAddress::list_rows(segment_id, &(&found[&segment_id] & &patch.positions)));
    }
    let rows =
        context.row_source.take_rows(snapshot, &addresses, &[snapshot.schema.id_column()]).await?;
    let patched_ids = get_file_ids(snapshot, &rows).sort_unique();
    Ok(ids.iter().filter(|&id| !patched_ids.contains(id)).collect())
}

/// A copy of a patch file without the erased IDs.
pub(crate) struct PatchFileReplacement {
    /// The patches, with their segments, that are known to set no erased row. A restore can add others.
    patches: HashMap<FileId, Vec<Arc<Patch>>>,
    pub file: FileRef,
}

impl PatchFileReplacement {
    /// Copies those of `old_files` that `snapshot` uses.
    pub async fn write_all(
        context: &WriterContext,
        files: &WriteFiles,
        snapshot: &Snapshot,
        ids: &RowIds,
        old_files: &[FileRef],
    ) -> Result<Vec<Self>> {
        let (all_uses, mut replacements) = (list_file_uses(snapshot), Vec::new());
        for (&file, uses) in old_files.iter().filter_map(|file| all_uses.get_key_value(file)) {
            let upload = files.get_copy_upload(&context.tables, snapshot).await?;
            let values = context.tables.patch_files().read_file(file).await?;
            let file_ids = &get_file_ids(snapshot, &values);
            let erased_ids = find_erased_ids(context, snapshot, file_ids, uses, ids).await?;
            let is_kept = file_ids.iter().map(|id| Some(!erased_ids.contains(id)));
            let values = filter_record_batch(&values, &BooleanArray::from_iter(is_kept))?;
            let file = PatchValues::write_file(values, upload).await?.get_file();
            let mut patches = HashMap::<_, Vec<_>>::new();
            for &(entry, patch) in uses {
                patches.entry(entry.segment.file.id).or_default().push(patch.clone());
            }
            replacements.push(Self { patches, file: file.expect("the values are in a file") });
        }
        Ok(replacements)
    }

    /// Returns the edits with which `snapshot` uses the `replacements`.
    pub fn create_edits(replacements: &[Self], snapshot: &Snapshot) -> Vec<PatchEdit> {
        replace_values(snapshot, |segment_id, patch| {
            let replacement = replacements.iter().find(|replacement| {
                replacement.patches.get(&segment_id).is_some_and(|patches| patches.contains(patch))
            })?;
            Some(patch.values.with_file(replacement.file))
        })
    }
}

/// A new value key, which its commit applies to all inline values.
pub(crate) struct Reencryption {
    pub new_key: ValueKey,
    old_keys: HashMap<FileRef, ValueKey>,
}

impl Reencryption {
    pub async fn generate_key(files: &WriteFiles) -> Result<Self> {
        let new_key = ValueKey::generate(files.get_upload().await?).await?;
        Ok(Self { new_key, old_keys: HashMap::new() })
    }

    /// Reads the keys of the committed `snapshot`. Fails unless they decrypt all its values.
    pub async fn read_keys(&mut self, tables: &Tables, snapshot: &Snapshot) -> Result<()> {
        for entry in &snapshot.segments {
            entry.patches.load_inline_values(tables.patch_files()).await?;
        }
        for file in HashSet::<_>::from_iter(list_key_files(snapshot).chain(snapshot.value_key)) {
            self.old_keys.insert(file, tables.patch_files().read_key(file).await?);
        }
        Ok(())
    }

    /// Returns whether [`Self::create_edits`] can decrypt every value of `snapshot`.
    pub fn has_keys(&self, snapshot: &Snapshot) -> bool {
        list_key_files(snapshot).all(|file| self.old_keys.contains_key(&file))
    }

    /// Returns the edits after which `snapshot` uses only the new key.
    pub fn create_edits(&self, snapshot: &Snapshot) -> Vec<PatchEdit> {
        replace_values(snapshot, |_, patch| patch.values.reencrypt(&self.old_keys, &self.new_key))
    }
}

fn list_key_files(snapshot: &Snapshot) -> impl Iterator<Item = FileRef> {
    let patches = snapshot.segments.iter().flat_map(|entry| entry.patches.iter());
    let inline_patches = patches.filter(|patch| patch.values.get_file().is_none());
    inline_patches.filter_map(|patch| patch.values.get_required_file())
}

/// Returns the edits that give each patch of `snapshot` the values that `get_values` has for it.
fn replace_values(
    snapshot: &Snapshot,
    get_values: impl Fn(FileId, &Arc<Patch>) -> Option<PatchValues>,
) -> Vec<PatchEdit> {
    let create_edit = |entry: &Arc<SegmentEntry>| {
        let segment_id = entry.segment.file.id;
        let values =
            Vec::from_iter(entry.patches.iter().map(|patch| get_values(segment_id, patch)));
        let kept_count = values.iter().position(Option::is_some)?;
        let replace_patch = |(patch, values): (&Arc<Patch>, _)| match values {
            Some(values) => Patch::new(patch.positions.clone(), patch.columns.clone(), values),
            None => patch.clone(),
        };
        let added = entry.patches.iter().zip(values).skip(kept_count).map(replace_patch).collect();
        Some(PatchEdit { segment_id, kept_count, added })
    };
    snapshot.segments.iter().filter_map(create_edit).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, StringArray};

    use super::*;

    fn create_values(ids: Vec<i64>, captions: Vec<Option<&str>>) -> RecordBatch {
        let ids: ArrayRef = Arc::new(Int64Array::from(ids));
        let captions: ArrayRef = Arc::new(StringArray::from(captions));
        RecordBatch::try_from_iter([("id", ids), ("caption", captions)]).unwrap()
    }

    #[test]
    fn source_rows_include_every_copy_and_no_file_with_a_new_row() {
        let mut rows = SourceRows::default();
        rows.add_file(hash_rows(&create_values(vec![7, 8, 9], vec![Some("a"), Some("b"), None])));
        assert!(rows.may_include(hash_rows(&create_values(vec![7, 9], vec![Some("a"), None]))));
        let new_values = create_values(vec![7, 8], vec![Some("a"), Some("c")]);
        assert!(!rows.may_include(hash_rows(&new_values)) && rows.may_include(None));
        rows.add_file(None);
        assert!(rows.may_include(hash_rows(&new_values)));
    }
}
