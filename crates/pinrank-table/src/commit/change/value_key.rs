//! The key with which a write encrypts its inline values, kept current as other writes commit.

use pinrank_core::Result;

use super::part::WriteFiles;
use super::proposal::Proposal;
use crate::patch::ValueKey;
use crate::{Snapshot, Tables};

pub(in crate::commit) struct WriteKey {
    pub key: ValueKey,
    /// Whether the write has uploaded the key, and makes it the table's.
    is_new: bool,
}

impl WriteKey {
    /// Uploads a key that replaces the table's.
    pub async fn generate(files: &WriteFiles) -> Result<Self> {
        Ok(Self { key: ValueKey::generate(files.get_upload().await?).await?, is_new: true })
    }

    /// Reads the key of the committed `snapshot`. A table of format version 1 or 2 gets its first one.
    pub async fn prepare(tables: &Tables, files: &WriteFiles, snapshot: &Snapshot) -> Result<Self> {
        let Some(file) = snapshot.value_key else { return Self::generate(files).await };
        Ok(Self { key: tables.patch_files().read_key(file).await?, is_new: false })
    }

    /// Returns false if `snapshot` has replaced the key. Its file may then be deleted, and a new patch
    /// would keep it from an erasure.
    pub fn is_usable(&self, snapshot: &Snapshot) -> bool {
        self.is_new || snapshot.value_key == Some(self.key.file)
    }

    /// Adds a new key to `proposal`. Unless it `is_needed`, the commit deletes its file.
    pub fn propose(&self, is_needed: bool, proposal: &mut Proposal) {
        if self.is_new {
            proposal.entry.value_key = is_needed.then_some(self.key.file);
            proposal.auxiliary_files.push(self.key.file);
        }
    }
}
