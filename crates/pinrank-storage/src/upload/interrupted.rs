//! Records of the uploads whose S3 requests may still create objects, although no process awaits them.
//!
//! The store finishes each request within `AWS_TIMEOUT`. The controller keeps a record for that long,
//! and then searches for orphans.

use std::collections::HashMap;

use pinrank_catalog::{Catalog, Compare, Operation, Revision, Transaction, encode_value};
use pinrank_core::{Result, UploadId};
use tokio::time::Instant;

use super::record::create_orphan_record;
use crate::context::Context;

const INTERRUPTED_PREFIX: &str = "storage/interrupted/";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct InterruptedUpload {
    pub upload_id: UploadId,
    /// The revision that recorded the upload's last interruption.
    revision: Revision,
}

impl InterruptedUpload {
    pub fn create_record(upload_id: UploadId) -> Operation {
        Operation::put(get_key(upload_id), encode_value(&upload_id))
    }

    pub async fn list_records(catalog: &Catalog) -> Result<Vec<Self>> {
        let entries = catalog.list(INTERRUPTED_PREFIX).await?.entries.into_iter();
        entries
            .map(|entry| Ok(Self { upload_id: entry.decode()?, revision: entry.mod_revision }))
            .collect()
    }

    /// Removes the records whose requests have ended. `listing_times` has the time at which the
    /// caller first saw each record.
    pub async fn expire_records(
        context: &Context,
        listing_times: &mut HashMap<Self, Instant>,
    ) -> Result<()> {
        let Some(versions) = context.get_bucket_versions() else { return Ok(()) };
        let records = Self::list_records(&context.catalog).await?;
        let get_time = |record| listing_times.get(record).copied().unwrap_or_else(Instant::now);
        *listing_times = records.iter().map(|record| (*record, get_time(record))).collect();
        for record in records {
            if listing_times[&record].elapsed() >= versions.get_request_timeout() {
                let key = get_key(record.upload_id);
                let compare = Compare::mod_revision(&key, record.revision);
                let operations = [Operation::delete(key), create_orphan_record(record.upload_id)];
                context
                    .catalog
                    .transact_idempotent(Transaction::new([compare], operations))
                    .await?;
                context.controller.request_round();
            }
        }
        Ok(())
    }
}

fn get_key(upload_id: UploadId) -> String {
    format!("{INTERRUPTED_PREFIX}{upload_id}")
}
