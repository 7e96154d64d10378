//! The live files by ID and by group, updated in time that follows their changes.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use pinrank_catalog::Revision;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, GroupId, Result};

use crate::protocol::GroupDigest;
use crate::upload::get_start_revision;

/// The live files of one group. There is at least one.
#[derive(Clone, Default)]
pub(super) struct GroupFiles {
    pub files: Vec<FileRef>,
    pub byte_count: u64,
    pub digest: GroupDigest,
    /// The revision that registered the newest of their uploads.
    pub last_upload_revision: Revision,
}

#[derive(Clone, Default)]
pub(super) struct LiveIndex {
    /// The indexed lists, by their address. No other list can have it while this clone exists.
    lists: HashMap<usize, Arc<[FileRef]>>,
    /// How often each file occurs in `lists`.
    occurrence_counts: HashMap<FileId, u32>,
    pub groups: HashMap<GroupId, GroupFiles>,
}

impl LiveIndex {
    /// Makes `index` hold exactly the files of `lists`. If it is cancelled, the index is empty.
    pub async fn update(index: &mut Arc<Self>, lists: Vec<Arc<[FileRef]>>) -> Result<()> {
        let mut updated = std::mem::take(index);
        let update = move || {
            Arc::make_mut(&mut updated).replace_lists(lists);
            Ok(updated)
        };
        *index = run_blocking(update).await?;
        Ok(())
    }

    pub fn contains_file(&self, file_id: FileId) -> bool {
        self.occurrence_counts.contains_key(&file_id)
    }

    fn replace_lists(&mut self, lists: Vec<Arc<[FileRef]>>) {
        let lists = HashMap::from_iter(lists.into_iter().map(|list| (list.as_ptr().addr(), list)));
        let mut old_lists = std::mem::take(&mut self.lists);
        // Additions are first, so that a file which only changes its list stays in its group.
        for (address, list) in &lists {
            if old_lists.remove(address).is_none() {
                list.iter().for_each(|file| self.add_occurrence(file));
            }
        }
        self.lists = lists;
        let mut shrunk_groups = HashSet::new();
        for file in old_lists.values().flat_map(|list| list.iter()) {
            shrunk_groups.extend(self.remove_occurrence(file).then_some(file.group));
        }
        for group_id in shrunk_groups {
            let mut files = self.groups.remove(&group_id).unwrap_or_default().files;
            files.retain(|file| self.contains_file(file.id));
            files.iter().for_each(|file| self.add_to_group(file));
        }
    }

    fn add_occurrence(&mut self, file: &FileRef) {
        let count = self.occurrence_counts.entry(file.id).or_default();
        *count += 1;
        if *count == 1 {
            self.add_to_group(file);
        }
    }

    /// Returns whether it was the last one.
    fn remove_occurrence(&mut self, file: &FileRef) -> bool {
        let Entry::Occupied(mut entry) = self.occurrence_counts.entry(file.id) else {
            unreachable!("every file of an indexed list is counted");
        };
        *entry.get_mut() -= 1;
        (*entry.get() == 0).then(|| entry.remove()).is_some()
    }

    fn add_to_group(&mut self, file: &FileRef) {
        let group = self.groups.entry(file.group).or_default();
        group.files.push(*file);
        group.byte_count += file.length;
        group.digest.add_file(file.id, true);
        group.last_upload_revision =
            group.last_upload_revision.max(get_start_revision(file.id.upload_id()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn updated_index_has_exactly_the_files_of_the_last_lists() {
        let mut rng = StdRng::seed_from_u64(0);
        let files = Vec::from_iter((0..60).map(|number: u8| FileRef {
            id: FileId([number; 16]),
            group: GroupId((number % 16).into()),
            length: number.into(),
            checksum: 0,
        }));
        let (mut index, mut lists) = (LiveIndex::default(), Vec::<Arc<[FileRef]>>::new());
        for _ in 0..500 {
            lists.retain(|_| rng.random_bool(0.8));
            lists.extend(lists.choose(&mut rng).cloned().filter(|_| rng.random_bool(0.2)));
            lists.push(
                (0..rng.random_range(0..12)).map(|_| *files.choose(&mut rng).unwrap()).collect(),
            );
            index.replace_lists(lists.clone());

            let expected = BTreeSet::from_iter(lists.concat());
            assert!(
                files.iter().all(|file| index.contains_file(file.id) == expected.contains(file))
            );
            let mut actual = Vec::new();
            for (&group_id, group) in &index.groups {
                let mut digest = GroupDigest::default();
                let members = expected.iter().filter(|file| file.group == group_id);
                members.clone().for_each(|file| digest.add_file(file.id, true));
                assert!(!group.files.is_empty() && group.digest == digest);
                assert_eq!(group.byte_count, members.map(|file| file.length).sum::<u64>());
                actual.extend(&group.files);
            }
            actual.sort_unstable();
            assert_eq!(Vec::from_iter(expected), actual);
        }
    }
}
