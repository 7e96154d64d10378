//! Refuses a call whose version was read from a commit that the catalog has lost.
//!
//! A recovered catalog reuses the numbers of its lost versions. While a node runs, a version keeps its
//! commit, so a check before a write is as good as one in its transaction.

use pinrank_core::api::{ReadChanges, WriteRows};
use pinrank_core::{CommitId, Error, ErrorCode, Result, TableId};
use pinrank_table::{SnapshotSelector, TableSelector};
use serde::Deserialize;

use super::Coordinator;

/// The fields by which a write names its base version.
#[derive(Deserialize)]
pub(super) struct WriteBase {
    table: String,
    table_id: Option<TableId>,
    base_version: Option<u64>,
}

impl From<&WriteRows> for WriteBase {
    fn from(write: &WriteRows) -> Self {
        let WriteRows { ref table, table_id, base_version, .. } = *write;
        Self { table: table.clone(), table_id, base_version }
    }
}

impl Coordinator {
    pub(super) async fn check_base_commit(
        &self,
        base: WriteBase,
        commit_id: CommitId,
    ) -> Result<()> {
        let WriteBase { table, table_id, base_version } = base;
        let version = base_version
            .ok_or_else(|| Error::invalid_argument("base_commit_id requires base_version"))?;
        let table = TableSelector { name: &table, table_id };
        // The write of an expired version is refused by itself, or recognized as a repeat.
        let actual_id = self.find_retained_commit(table, version).await;
        match actual_id.map_err(|error| error.with_context("base_version"))? {
            Some(actual_id) if actual_id != commit_id => Err(Error::conflict(format!(
                "base_version {version} was read from commit {commit_id}, which a rollback of the \
                 catalog has lost; nothing was committed"
            ))),
            _ => Ok(()),
        }
    }

    /// Checks the fields `version` and `commit_id` of an action that needs a retained version.
    pub(super) async fn check_version_commit(
        &self,
        table: TableSelector<'_>,
        version: Option<u64>,
        commit_id: Option<CommitId>,
    ) -> Result<()> {
        let Some((version, commit_id)) = pair_with_commit("", version, commit_id)? else {
            return Ok(());
        };
        check_commit_id(version, commit_id, self.find_retained_commit(table, version).await?)
    }

    /// Checks both ends of a feed, which may have expired.
    pub(super) async fn check_feed_commits(&self, request: &ReadChanges) -> Result<()> {
        let table = TableSelector { name: &request.table, table_id: request.table_id };
        let ends = [
            pair_with_commit("from_", request.from_version, request.from_commit_id)?,
            pair_with_commit("to_", request.to_version, request.to_commit_id)?,
        ];
        for (version, commit_id) in ends.into_iter().flatten() {
            check_commit_id(version, commit_id, self.find_feed_commit(table, version).await?)?;
        }
        Ok(())
    }

    /// Returns the commit that created `version`, if the history records it or it is retained.
    pub(super) async fn find_feed_commit(
        &self,
        table: TableSelector<'_>,
        version: u64,
    ) -> Result<Option<CommitId>> {
        match self.context.tables.find_recorded_commit(table, version).await? {
            None => self.find_retained_commit(table, version).await,
            commit_id => Ok(commit_id),
        }
    }

    /// Returns the commit that created `version`, unless that has expired.
    pub(super) async fn find_retained_commit(
        &self,
        table: TableSelector<'_>,
        version: u64,
    ) -> Result<Option<CommitId>> {
        let selector = SnapshotSelector::Version(version);
        match self.context.tables.pin_selected_table(table, selector).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => Ok(None),
            outcome => Ok(Some(outcome?.snapshot().id.commit_id)),
        }
    }
}

/// `prefix` starts the names of both fields.
fn pair_with_commit(
    prefix: &str,
    version: Option<u64>,
    commit_id: Option<CommitId>,
) -> Result<Option<(u64, CommitId)>> {
    if commit_id.is_some() && version.is_none() {
        return Err(Error::invalid_argument(format!("{prefix}commit_id requires {prefix}version")));
    }
    Ok(version.zip(commit_id))
}

fn check_commit_id(version: u64, expected_id: CommitId, actual_id: Option<CommitId>) -> Result<()> {
    match actual_id {
        Some(actual_id) if actual_id != expected_id => Err(Error::not_found(format!(
            "version {version} has the commit ID {actual_id}, not {expected_id}, which a rollback of \
             the catalog has lost"
        ))),
        _ => Ok(()),
    }
}
