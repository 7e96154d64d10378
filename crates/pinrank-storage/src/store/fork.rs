//! A copy of a whole cluster is consistent, so it accepts no rollback, although it reuses the versions
//! of its original. A fork gives it another writer ID. See journal/cluster-forks.md.

use pinrank_catalog::{
    Catalog, Compare, IDENTITY_FILE_NAME, Operation, Revision, Transaction, encode_record,
};
use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use serde::{Deserialize, Serialize};

use super::fingerprint::Fingerprint;
use crate::Storage;
use crate::disk::convert_io_error;

/// Holds a [`Fork`]. It is absent until the first.
const FORK_KEY: &str = "storage/fork";
/// Without a store, each coordinator's ID follows it. The value is a [`DirectoryRecord`].
const DIRECTORY_PREFIX: &str = "storage/directories/";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Fork {
    id: u64,
    /// The `id` of the last fork that a copied data directory has caused.
    pub directory_fork_id: u64,
    #[serde(skip)]
    revision: Revision,
}

#[derive(Serialize, Deserialize)]
struct DirectoryRecord {
    fingerprint: Fingerprint,
}

impl Fork {
    pub async fn read(catalog: &Catalog) -> Result<Self> {
        let Some(entry) = catalog.get(FORK_KEY).await? else { return Ok(Self::default()) };
        Ok(Self { revision: entry.mod_revision, ..entry.decode_record()? })
    }

    pub fn create_next(self) -> Self {
        Self { id: rand::random(), ..self }
    }

    /// The transaction fails if another fork has followed the read of this one's predecessor.
    pub fn create_update(&self) -> Transaction {
        Transaction::new(
            [Compare::mod_revision(FORK_KEY, self.revision)],
            [Operation::put(FORK_KEY, encode_record(self))],
        )
    }
}

impl Storage {
    /// Returns an ID that changes with each incarnation of the catalog and with each fork, and so
    /// whenever versions may be reused. It is 0 before both.
    pub async fn read_writer_id(&self) -> Result<u64> {
        let catalog = &self.context.catalog;
        let (incarnation_id, fork) =
            tokio::try_join!(catalog.read_incarnation_id(), Fork::read(catalog))?;
        Ok(incarnation_id ^ fork.id)
    }

    /// Returns the next writer ID and the transaction that starts it, or `None` if `writer_id` has
    /// ended already.
    pub async fn prepare_fork(&self, writer_id: u64) -> Result<Option<(u64, Transaction)>> {
        let catalog = &self.context.catalog;
        let (incarnation_id, fork) =
            tokio::try_join!(catalog.read_incarnation_id(), Fork::read(catalog))?;
        let next = fork.create_next();
        let is_current = incarnation_id ^ fork.id == writer_id;
        Ok(is_current.then(|| (incarnation_id ^ next.id, next.create_update())))
    }

    /// Without a store, forks the cluster if the data directory of this coordinator is a copy of the
    /// one on which it last started.
    pub async fn record_directory(&self) -> Result<()> {
        if self.context.store.is_some() {
            return Ok(());
        }
        let path = self.context.config.data_directory.join(IDENTITY_FILE_NAME);
        let read_metadata = move || path.metadata().map_err(|it| convert_io_error(&path, it));
        let fingerprint = Fingerprint::from_file(&run_blocking(read_metadata).await?);
        let catalog = &self.context.catalog;
        let key = format!("{DIRECTORY_PREFIX}{}", self.context.node_id);
        loop {
            let (fork, entry) = (Fork::read(catalog).await?, catalog.get(&key).await?);
            let recorded = entry.map(|it| it.decode_record::<DirectoryRecord>()).transpose()?;
            let transaction = match recorded {
                Some(record) if record.fingerprint == fingerprint => return Ok(()),
                Some(record) if !record.fingerprint.is_same_object(&fingerprint) => {
                    let next = fork.create_next();
                    let mut update = Fork { directory_fork_id: next.id, ..next }.create_update();
                    // The other coordinators of the same copy must not fork it again.
                    update.success.push(Operation::delete_prefix(DIRECTORY_PREFIX));
                    update
                }
                _ => {
                    let value = encode_record(&DirectoryRecord { fingerprint });
                    Transaction::new([], [Operation::put(&key, value)])
                }
            };
            catalog.transact_idempotent(transaction).await?;
        }
    }
}
