//! Merges the files of one trie node, without the entries of packs that no longer exist.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::TryStreamExt;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, Result};

use super::file::{DroppedBlob, read_files, write_file};
use super::{DroppedBlobEdit, DroppedBlobIndex, IndexFile};
use crate::commit::WriteFiles;
use crate::segment::PackFingerprints;
use crate::{Snapshot, Tables};

/// A node is merged when it has this many files, and one merge reads at most that many.
const MERGE_FILE_COUNT: usize = 8;
/// 3 MiB. A larger result of a merge moves to the node's children.
const MAX_FILE_ENTRY_COUNT: usize = 128 << 10;
const CHILD_COUNT: u64 = 4;

impl DroppedBlobIndex {
    /// Returns the inputs of the merges that are due. With `includes_all`, each file is in one.
    pub(crate) fn plan_merges(&self, includes_all: bool) -> Vec<BTreeSet<FileId>> {
        let mut nodes = BTreeMap::<_, Vec<FileId>>::new();
        for IndexFile { keys, file } in &self.files {
            nodes.entry((keys.start(), keys.end())).or_default().push(file.id);
        }
        let jobs = nodes.values().flat_map(|file_ids| file_ids.chunks(MERGE_FILE_COUNT));
        let jobs = jobs.filter(|job| includes_all || job.len() == MERGE_FILE_COUNT);
        jobs.map(|job| job.iter().copied().collect()).collect()
    }
}

/// The files that replace some files of one node.
pub(crate) struct IndexMerge {
    /// Its epoch is that of the snapshot whose packs the outputs keep.
    edit: DroppedBlobEdit,
}

impl IndexMerge {
    /// Merges those of `file_ids` that `snapshot` has. They must belong to one node.
    pub async fn write(
        tables: &Tables,
        files: &WriteFiles,
        snapshot: &Snapshot,
        file_ids: &BTreeSet<FileId>,
    ) -> Result<Self> {
        let index = &snapshot.dropped_blobs;
        let mut edit = DroppedBlobEdit { state: index.state, ..DroppedBlobEdit::default() };
        let inputs = index.files.iter().filter(|file| file_ids.contains(&file.file.id));
        let Some(keys) = inputs.clone().next().map(|file| file.keys.clone()) else {
            return Ok(Self { edit });
        };
        let inputs = Vec::from_iter(inputs.map(|file| file.file));
        let mut blobs = read_files(tables.storage(), inputs.clone()).try_concat().await?;
        let input_count = blobs.len();
        let filters = tables.load_pack_filters(snapshot.list_segments()).await?;
        let outputs = run_blocking(move || {
            let packs = PackFingerprints::new(blobs.iter().map(|blob| blob.pack));
            let live_packs = packs.intersect(filters.values());
            blobs.retain(|blob| live_packs.may_contain(blob.pack));
            blobs.sort_unstable();
            blobs.dedup();
            Ok(split_node(keys, &blobs))
        });
        let outputs = outputs.await?;
        if matches!((&inputs[..], &outputs[..]), ([_], [(_, blobs)]) if blobs.len() == input_count)
        {
            return Ok(Self { edit });
        }
        edit.removed_files.extend(inputs.iter().map(|file| file.id));
        for (keys, blobs) in outputs {
            let file = write_file(files.get_upload().await?, blobs).await?;
            edit.added_files.push(IndexFile { keys, file });
        }
        Ok(Self { edit })
    }

    /// Iterates over the outputs.
    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.edit.list_files()
    }

    /// Returns the edit for `index`, unless another merge or a restore has committed.
    pub fn create_edit(&self, index: &DroppedBlobIndex) -> Option<DroppedBlobEdit> {
        let inputs = &self.edit.removed_files;
        let is_applicable = !inputs.is_empty()
            && index.state?.epoch == self.edit.state?.epoch
            && index.list_files().filter(|file| inputs.contains(&file.id)).count() == inputs.len();
        is_applicable.then(|| DroppedBlobEdit { state: index.state, ..self.edit.clone() })
    }
}

/// Divides the sorted `blobs` among the node of `keys`, or its descendants.
fn split_node(
    keys: RangeInclusive<u64>,
    mut blobs: &[DroppedBlob],
) -> Vec<(RangeInclusive<u64>, Vec<DroppedBlob>)> {
    if blobs.len() <= MAX_FILE_ENTRY_COUNT || keys.start() >= keys.end() {
        return Vec::from_iter((!blobs.is_empty()).then(|| (keys, blobs.to_vec())));
    }
    let child_width = (keys.end() - keys.start()) / CHILD_COUNT + 1;
    let split_child = |child_index| {
        let first_key = keys.start() + child_index * child_width;
        let last_key = first_key + (child_width - 1);
        let child_blobs;
        (child_blobs, blobs) = blobs.split_at(blobs.partition_point(|blob| blob.key <= last_key));
        split_node(first_key..=last_key, child_blobs)
    };
    (0..CHILD_COUNT).flat_map(split_child).collect()
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::Catalog;
    use pinrank_storage::Storage;

    use super::*;

    #[tokio::test]
    async fn lookup_in_a_split_node_reads_one_file() {
        let storage = Storage::in_memory(Catalog::in_memory());
        let upload = storage.begin_upload().await.unwrap();
        let compute_key = |id| pinrank_core::RowIdRef::Integer(id).compute_hash();
        let get_pack = |id: i64| FileId(i128::from(id).to_le_bytes());
        let ids = 0..5 * MAX_FILE_ENTRY_COUNT as i64;
        let mut blobs =
            Vec::from_iter(ids.map(|id| DroppedBlob { key: compute_key(id), pack: get_pack(id) }));
        blobs.sort_unstable();
        let nodes = split_node(0..=u64::MAX, &blobs);
        assert_eq!(nodes.len(), 16);
        assert_eq!(Vec::from_iter(nodes.iter().flat_map(|node| &node.1).copied()), blobs);
        let mut index = DroppedBlobIndex::default();
        for (keys, blobs) in nodes {
            assert!(blobs.iter().all(|blob| keys.contains(&blob.key)));
            index.files.push(IndexFile { keys, file: write_file(&upload, blobs).await.unwrap() });
        }
        assert_eq!(
            index.find_packs(&storage, &[7, 8, -1].into()).await,
            Ok([7, 8].map(get_pack).into())
        );
        // A read of any other file would fail.
        for file in index.files.iter_mut().filter(|file| !file.keys.contains(&compute_key(7))) {
            file.file.id = FileId::generate();
        }
        assert_eq!(index.find_packs(&storage, &[7].into()).await, Ok([get_pack(7)].into()));
    }
}
