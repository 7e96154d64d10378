//! The bar files that a version names.

use std::sync::Arc;

use bytes::Bytes;
use pinrank_catalog::{decode_record, encode_record};
use pinrank_core::{FileId, FileRef, Result};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{BlocklistFile, RecordOrder};
use crate::backup::FileRenaming;

/// The bars before a version's recent changes. In postcard, the first two variants are the
/// `Option<FileRef>` of earlier releases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum StoredBlocklist {
    #[default]
    None,
    /// One file of format version 1, which nodes write below format level 2.
    Legacy(FileRef),
    Levels(#[serde(with = "named_fields")] Arc<Levels>),
}

impl StoredBlocklist {
    pub fn get_levels(&self) -> Option<&Arc<Levels>> {
        if let Self::Levels(levels) = self { Some(levels) } else { None }
    }

    pub fn get_legacy_file(&self) -> Option<FileRef> {
        if let &Self::Legacy(file) = self { Some(file) } else { None }
    }

    pub fn rename_files(&mut self, renaming: &FileRenaming) -> Result<()> {
        match self {
            Self::None => Ok(()),
            Self::Legacy(file) => renaming.rename_file(file),
            Self::Levels(levels) => rename_files(&mut Arc::make_mut(levels).files, renaming),
        }
    }

    /// Returns whether `other`, which belongs to the same table, includes the same changes.
    pub fn has_equal_changes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::None, Self::None) => true,
            (Self::Legacy(left), Self::Legacy(right)) => left == right,
            (Self::Levels(left), Self::Levels(right)) => left.change_count == right.change_count,
            _ => false,
        }
    }
}

/// Files of format version 2. In each order, the bars are the records that an odd number of the files
/// have, so the levels affect only costs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Levels {
    /// Sorted by order, level and key.
    pub files: Vec<Arc<BlocklistFile>>,
    /// The number of bars.
    pub id_count: u64,
    /// The number of changes that have been moved into these files.
    change_count: u64,
}

impl Levels {
    /// Yields the files of each level that has some.
    pub fn iter_levels(&self, order: RecordOrder) -> impl Iterator<Item = &[Arc<BlocklistFile>]> {
        (self.files.chunk_by(|left, right| (left.order, left.level) == (right.order, right.level)))
            .filter(move |files| files[0].order == order)
    }

    pub fn get_level(&self, order: RecordOrder, level: u8) -> &[Arc<BlocklistFile>] {
        self.iter_levels(order).find(|files| files[0].level == level).unwrap_or_default()
    }

    /// Returns `None` if `edit` removes an absent file.
    pub fn apply_edit(&self, edit: &LevelEdit) -> Option<Self> {
        let mut files = self.files.clone();
        files.retain(|file| !edit.removed.contains(&file.file.id));
        if files.len() + edit.removed.len() != self.files.len() {
            return None;
        }
        files.extend(edit.added.iter().cloned());
        files.sort_by_key(|file| (file.order, file.level, file.first_key.clone()));
        let change_count = self.change_count.checked_add(edit.change_count as u64)?;
        Some(Self { files, id_count: edit.id_count, change_count })
    }
}

/// Replaces bar files, the file of format version 1 and the oldest changes by equivalent files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LevelEdit {
    pub(crate) removed: Vec<FileId>,
    pub(crate) added: Vec<Arc<BlocklistFile>>,
    /// The number of changes that it replaces.
    pub(crate) change_count: usize,
    /// The number of bars in all files afterwards.
    pub(crate) id_count: u64,
}

impl LevelEdit {
    pub(super) fn rename_files(&mut self, renaming: &FileRenaming) -> Result<()> {
        self.removed.iter_mut().try_for_each(|file_id| renaming.rename_id(file_id))?;
        rename_files(&mut self.added, renaming)
    }
}

fn rename_files(files: &mut [Arc<BlocklistFile>], renaming: &FileRenaming) -> Result<()> {
    files.iter_mut().try_for_each(|file| renaming.rename_file(&mut Arc::make_mut(file).file))
}

/// Stores a value as a record with a version and named fields, also inside postcard.
pub(super) mod named_fields {
    use super::*;

    pub fn serialize<S: Serializer>(value: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(&encode_record(value))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        input: D,
    ) -> Result<T, D::Error> {
        decode_record(&Bytes::deserialize(input)?).map_err(D::Error::custom)
    }
}
