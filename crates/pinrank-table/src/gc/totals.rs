//! The running totals of a table's deleted files, from which reports are computed. So a report does
//! not depend on which collector happened to delete a file.

use pinrank_catalog::{Compare, KeyValue, Operation, Transaction, encode_value};
use pinrank_core::Result;
use serde::{Deserialize, Serialize};

use crate::log::TableLog;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DeletionTotals {
    pub file_count: u64,
    pub byte_count: u64,
}

fn decode_totals(entry: Option<&KeyValue>) -> Result<DeletionTotals> {
    entry.map_or(Ok(DeletionTotals::default()), KeyValue::decode)
}

impl TableLog {
    /// The totals change only with a step of the collector.
    pub(super) async fn read_deletion_totals(&self) -> Result<DeletionTotals> {
        decode_totals(self.catalog.get(&self.keys.deleted_totals_key()).await?.as_ref())
    }

    /// Returns the deletions since the previous call. Concurrent calls may return the same ones.
    pub(super) async fn take_unreported_deletions(&self) -> Result<DeletionTotals> {
        let reported_key = self.keys.reported_totals_key();
        let reads = [self.keys.deleted_totals_key(), reported_key.clone()].map(Operation::get);
        let result = self.catalog.transact(Transaction::new([], reads)).await?;
        let (deleted, reported) =
            (decode_totals(result.get_entry(0))?, decode_totals(result.get_entry(1))?);
        let revision = result.get_entry(1).map_or(0, |entry| entry.mod_revision);
        let transaction = Transaction::new(
            [
                Compare::mod_revision(&reported_key, revision),
                Compare::present(self.keys.state_key()),
            ],
            [Operation::put(&reported_key, encode_value(&deleted))],
        );
        self.catalog.transact_idempotent(transaction).await?;
        Ok(DeletionTotals {
            file_count: deleted.file_count.saturating_sub(reported.file_count),
            byte_count: deleted.byte_count.saturating_sub(reported.byte_count),
        })
    }
}
