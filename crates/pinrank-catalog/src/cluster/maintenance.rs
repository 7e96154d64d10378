//! Compaction of the catalog's history.

use std::time::Duration;

use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::sleep;

use crate::backend::CallError;
use crate::{Catalog, Revision};

/// A revision stays readable for at least this long after it was current.
const HISTORY_RETENTION: Duration = Duration::from_secs(60);

impl Catalog {
    /// Fails if this user may not compact the history, which would then fill the database.
    pub async fn check_compaction_permission(&self) -> Result<()> {
        // etcd checks the permission before the revision, so this changes nothing.
        match self.compact_history(Revision::MAX).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => {
                Err(Error::permission_denied(
                    "the catalog user may not compact etcd's history; grant it the role root",
                ))
            }
            Err(error) if error.code != ErrorCode::InvalidArgument => Err(error),
            _ => Ok(()),
        }
    }

    /// Keeps one to two minutes of history. Any number of nodes may call this: one is elected.
    /// Never returns.
    pub async fn run_maintenance(&self) {
        self.run_as_leader("history", || async {
            loop {
                if let Err(error) = self.compact_after_retention().await {
                    tracing::warn!(%error, "cannot compact the catalog's history");
                }
            }
        })
        .await
    }

    async fn compact_after_retention(&self) -> Result<()> {
        let revision = self.get_revision().await;
        sleep(HISTORY_RETENTION).await;
        self.discard_history(revision?).await
    }

    /// Returns once the values that were overwritten or deleted up to `revision` are unreadable.
    pub async fn discard_history(&self, revision: Revision) -> Result<()> {
        match self.compact_history(revision).await {
            Err(error) if error == CallError::Compacted.into() => Ok(()),
            outcome => outcome,
        }
    }
}
