//! Limits the absent and barred IDs that the request records of a cluster list together. See
//! journal/bugs/request-records-filled-the-catalog.md.
//!
//! A node decides from memory. It exchanges its counts with the others through the catalog whenever it has
//! admitted [`SYNC_BYTES`], so neither a restart nor another coordinator grants a token a new quota.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_catalog::{Catalog, KeyRange, Operation, RangeQuery, Transaction, encode_record};
use pinrank_core::api::Acknowledgment;
use pinrank_core::{CommitId, Error, Result, TokenId};
use serde::{Deserialize, Serialize};

use super::request_log::RETENTION_MS;
use crate::Tables;

const KEY_PREFIX: &str = "cluster/listed-ids/";
/// A quarter of etcd's default quota.
const MAX_TOTAL_BYTES: usize = 512 << 20;
const MAX_TOKEN_BYTES: usize = MAX_TOTAL_BYTES / 4 * 3;
/// What a token may list even if others have used the total.
const MIN_TOKEN_BYTES: usize = 1 << 20;
const SYNC_BYTES: usize = 4 << 20;
/// Bytes are counted by the period of their commit.
const PERIOD_MS: u64 = 5 * 60 * 1000;

/// The bytes of each token, by period.
type Periods = BTreeMap<u64, HashMap<Option<TokenId>, usize>>;

/// The catalog value of one process and period.
#[derive(Serialize, Deserialize)]
struct UsageRecord {
    period: u64,
    token_bytes: Vec<(Option<TokenId>, usize)>,
}

#[derive(Clone)]
pub(in crate::commit) struct ListQuota {
    process_id: CommitId,
    usage: Arc<Mutex<Usage>>,
}

#[derive(Default)]
struct Usage {
    local: Periods,
    /// Those of all other processes, at the last exchange.
    remote: Periods,
    unsynced_bytes: usize,
}

impl ListQuota {
    pub fn new() -> Self {
        Self { process_id: CommitId::generate(), usage: Arc::default() }
    }

    /// Counts the lists of `acknowledgment`, or fails with `OVERLOADED`. A write without lists, such as
    /// any takedown, always passes.
    pub fn admit_lists(
        &self,
        tables: &Tables,
        token_id: Option<TokenId>,
        Acknowledgment { absent_ids, barred_ids, .. }: &Acknowledgment,
    ) -> Result<()> {
        let byte_count = absent_ids.count_bytes() + barred_ids.count_bytes();
        if byte_count == 0 {
            return Ok(());
        }
        let (now_ms, mut usage) = (tables.clock().now_ms(), self.usage.lock());
        usage.add_bytes(token_id, byte_count, now_ms)?;
        if usage.unsynced_bytes >= SYNC_BYTES {
            usage.unsynced_bytes = 0;
            let (quota, catalog) = (self.clone(), tables.catalog().clone());
            tables.spawn_task(async move {
                if let Err(error) = quota.exchange_usage(&catalog, now_ms).await {
                    tracing::warn!(%error, "cannot exchange the sizes of request records");
                }
            });
        }
        Ok(())
    }

    async fn exchange_usage(&self, catalog: &Catalog, now_ms: u64) -> Result<()> {
        let format_period = |period: u64| format!("{KEY_PREFIX}{period:020}/");
        let (suffix, first_period) = (self.process_id.to_string(), get_first_period(now_ms));
        let listing = RangeQuery::new(KeyRange::prefix(KEY_PREFIX));
        let expired = KeyRange::new(KEY_PREFIX, format_period(first_period));
        let mut operations = vec![Operation::Get(listing), Operation::Delete(expired)];
        operations.extend(self.usage.lock().local.range(first_period..).map(|(&period, bytes)| {
            let record = UsageRecord { period, token_bytes: Vec::from_iter(bytes.clone()) };
            Operation::put(format_period(period) + &suffix, encode_record(&record))
        }));
        let result = catalog.transact_idempotent(Transaction::new([], operations)).await?;
        let mut remote = Periods::new();
        for entry in result.reads[0].entries.iter().filter(|entry| !entry.key.ends_with(&suffix)) {
            let UsageRecord { period, token_bytes } = entry.decode_record()?;
            for (token_id, byte_count) in token_bytes {
                *remote.entry(period).or_default().entry(token_id).or_default() += byte_count;
            }
        }
        self.usage.lock().remote = remote;
        Ok(())
    }
}

/// Returns the first period whose records may exist. Their deletion takes up to another period.
fn get_first_period(now_ms: u64) -> u64 {
    now_ms.saturating_sub(RETENTION_MS + PERIOD_MS) / PERIOD_MS
}

impl Usage {
    fn add_bytes(
        &mut self,
        token_id: Option<TokenId>,
        byte_count: usize,
        now_ms: u64,
    ) -> Result<()> {
        let (mut total_bytes, mut token_bytes) = (byte_count, byte_count);
        for periods in [&mut self.local, &mut self.remote] {
            periods.retain(|&period, _| period >= get_first_period(now_ms));
            total_bytes += periods.values().flat_map(HashMap::values).sum::<usize>();
            token_bytes += periods.values().filter_map(|bytes| bytes.get(&token_id)).sum::<usize>();
        }
        if token_bytes > MAX_TOKEN_BYTES
            || total_bytes > MAX_TOTAL_BYTES && token_bytes > MIN_TOKEN_BYTES
        {
            return Err(Error::overloaded(format!(
                "the absent_ids and barred_ids of the last hour's writes, which the catalog keeps for \
                 repeats, would take {token_bytes} bytes for this token and {total_bytes} in total; the \
                 limits are {MAX_TOKEN_BYTES} and {MAX_TOTAL_BYTES}. Omit such IDs, or send them in fewer \
                 writes"
            )));
        }
        *self.local.entry(now_ms / PERIOD_MS).or_default().entry(token_id).or_default() +=
            byte_count;
        self.unsynced_bytes += byte_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of MiB that `quota` admits for a token.
    fn fill_quota(quota: &ListQuota, token_index: u8, now_ms: u64) -> usize {
        let (token_id, mut usage) = (Some(TokenId([token_index; _])), quota.usage.lock());
        std::iter::from_fn(|| usage.add_bytes(token_id, 1 << 20, now_ms).ok()).count()
    }

    #[tokio::test]
    async fn processes_share_the_quota_until_the_records_expire() -> Result<()> {
        let (catalog, [first, second]) = (Catalog::in_memory(), [(); 2].map(|()| ListQuota::new()));
        assert_eq!(fill_quota(&first, 1, 0), 384);
        for quota in [&first, &second, &first] {
            quota.exchange_usage(&catalog, 0).await?;
        }
        assert_eq!([1, 2, 3].map(|token| fill_quota(&second, token, RETENTION_MS)), [0, 128, 1]);

        let now_ms = RETENTION_MS + 2 * PERIOD_MS;
        assert_eq!(fill_quota(&second, 1, now_ms), 383);
        first.exchange_usage(&catalog, now_ms).await?;
        assert_eq!(catalog.list(KEY_PREFIX).await?.entries.len(), 0);
        Ok(())
    }
}
