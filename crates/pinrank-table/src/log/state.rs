//! The settings of a table, and its retention floor.

use pinrank_catalog::{Compare, Operation, Revision, Transaction, encode_value};
use pinrank_core::api::Retention;
use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

use super::TableLog;

/// The part of a table that commits do not change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableState {
    pub name: String,
    pub retention: Retention,
    /// No version from this one on has been collected. It never decreases.
    pub floor: u64,
}

impl TableState {
    /// The floor of a dropped table.
    pub const DROPPED_FLOOR: u64 = u64::MAX;

    pub fn is_dropped(&self) -> bool {
        self.floor == Self::DROPPED_FLOOR
    }
}

impl TableLog {
    /// Returns the state and its modification revision, or `NOT_FOUND` if the table was dropped.
    pub async fn read_state(&self) -> Result<(TableState, Revision)> {
        if let Some(entry) = self.catalog.get(&self.keys.state_key()).await? {
            let state: TableState = entry.decode()?;
            if !state.is_dropped() {
                return Ok((state, entry.mod_revision));
            }
        }
        Err(self.create_dropped_error())
    }

    /// Returns a transaction that writes `state` if the stored state is still at `revision`.
    pub fn create_state_update(&self, state: &TableState, revision: Revision) -> Transaction {
        let key = self.keys.state_key();
        Transaction::new(
            [Compare::mod_revision(&key, revision)],
            [Operation::put(&key, encode_value(state))],
        )
    }

    pub fn create_dropped_error(&self) -> Error {
        Error::not_found(format!("the table with ID {} was dropped", self.table_id()))
    }
}
