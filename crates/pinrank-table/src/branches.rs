//! Starts a branch of a table wherever its version numbers may be reused: after a rollback, a
//! recovery or a fork. See journal/takedown-origins.md and journal/cluster-forks.md.

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_catalog::{Compare, Operation, Revision, Transaction, encode_record};
use pinrank_core::{Result, TableId};
use serde::{Deserialize, Serialize};

use crate::Tables;
use crate::keys::TableKeys;

/// Holds the last writer ID for which the tables have their branches.
const INCARNATION_KEY: &str = "lineage-incarnation";
const CONCURRENT_BRANCH_COUNT: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct IncarnationRecord {
    incarnation_id: u64,
    /// Whether the fork was noticed after commits, so that only the feeds of backups start branches.
    #[serde(default)]
    is_late: bool,
}

fn compute_branch_id(table_id: TableId, writer_id: u64) -> TableId {
    TableId((u128::from_le_bytes(table_id.0) ^ u128::from(writer_id)).to_le_bytes())
}

impl Tables {
    /// Returns whether an earlier release accepted the last rollback, and so has committed since
    /// without starting branches.
    pub(crate) async fn has_reused_versions(&self) -> Result<bool> {
        let (incarnation_id, history_id) = tokio::try_join!(
            self.catalog().read_incarnation_id(),
            self.storage().read_history_id()
        )?;
        Ok(incarnation_id != 0 && Some(incarnation_id) == history_id)
    }

    async fn read_incarnation_record(&self) -> Result<(IncarnationRecord, Revision)> {
        match self.catalog().get(INCARNATION_KEY).await? {
            Some(entry) => Ok((entry.decode_record()?, entry.mod_revision)),
            None => Ok(Default::default()),
        }
    }

    /// Starts a branch of each table if the writer ID has changed. Each coordinator calls it before it
    /// serves, so no commit precedes the branch.
    pub async fn record_incarnation(&self) -> Result<()> {
        loop {
            let (record, revision) = self.read_incarnation_record().await?;
            let writer_id = self.storage().read_writer_id().await?;
            // An earlier release has accepted such a rollback.
            let is_unbranched = Some(writer_id) == self.storage().read_history_id().await?;
            if record.incarnation_id == writer_id || is_unbranched {
                return Ok(());
            }
            let is_unfinished = &Compare::mod_revision(INCARNATION_KEY, revision);
            let branches = stream::iter(self.list_heads().await?).map(|(_, head)| {
                self.start_branch(head.table_id, head.version, writer_id, is_unfinished.clone())
            });
            let outcomes: Vec<_> =
                branches.buffer_unordered(CONCURRENT_BRANCH_COUNT).try_collect().await?;
            if outcomes.into_iter().all(|has_branch| has_branch) {
                let record = IncarnationRecord { incarnation_id: writer_id, is_late: false };
                let put = Operation::put(INCARNATION_KEY, encode_record(&record));
                let transaction = Transaction::new([is_unfinished.clone()], [put]);
                self.catalog().transact_idempotent(transaction).await?;
            }
        }
    }

    /// Ends `writer_id` in a running cluster, unless it has ended already.
    pub(crate) async fn start_late_fork(&self, writer_id: u64) -> Result<()> {
        while let Some((next_id, mut transaction)) = self.storage().prepare_fork(writer_id).await? {
            let record = IncarnationRecord { incarnation_id: next_id, is_late: true };
            transaction.success.push(Operation::put(INCARNATION_KEY, encode_record(&record)));
            self.catalog().transact_idempotent(transaction).await?;
        }
        Ok(())
    }

    /// After a late fork, starts the table's branch. Both copies have the versions through
    /// `shared_version`, and may differ in any later takedown.
    pub(crate) async fn start_late_branch(
        &self,
        table_id: TableId,
        shared_version: u64,
    ) -> Result<()> {
        loop {
            let (record, revision) = self.read_incarnation_record().await?;
            let is_current = Compare::mod_revision(INCARNATION_KEY, revision);
            if !record.is_late
                || self.find_table_name(table_id).await?.is_none()
                || self
                    .start_branch(table_id, shared_version, record.incarnation_id, is_current)
                    .await?
            {
                return Ok(());
            }
        }
    }

    /// Ends the table's branch with `version`, unless it is that of `writer_id`. Returns false if
    /// `condition` fails or the lineage changes meanwhile.
    async fn start_branch(
        &self,
        table_id: TableId,
        version: u64,
        writer_id: u64,
        condition: Compare,
    ) -> Result<bool> {
        let (mut lineage, revision) = self.read_stored_lineage(table_id).await?;
        let branch_id = compute_branch_id(table_id, writer_id);
        if lineage.branch_id == Some(branch_id) {
            return Ok(true);
        }
        let min_version = lineage.earlier_branches.last().map_or(0, |branch| branch.last_version);
        lineage.start_branch(table_id, version.max(min_version), branch_id);
        let key = TableKeys(table_id).lineage_key();
        let transaction = Transaction::new(
            [condition, Compare::mod_revision(&key, revision)],
            [Operation::put(key, encode_record(&lineage))],
        );
        Ok(self.catalog().transact_idempotent(transaction).await?.succeeded)
    }
}
