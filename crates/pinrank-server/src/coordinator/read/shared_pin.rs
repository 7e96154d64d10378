//! Lets the searches that rank before their pin share it. See journal/search-coordinator-cpu.md.
//!
//! Such a search needs its pin only when its ranking ends. So while they arrive in quick succession,
//! their pins wait for part of that time. A group is closed before its catalog read starts, so the read
//! follows the arrival of each of its searches.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::api::ReadRequest;
use pinrank_core::{CommitId, Error, Result, TableId, TokenId};
use pinrank_rpc::Caller;
use pinrank_rpc::policy::LatencyEstimate;
use pinrank_rpc::trace::measure_phase;
use pinrank_table::Pin;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::coordinator::Coordinator;

/// A later pin more often names a newer version than the ranking began on.
const MAX_PIN_INTERVAL: Duration = Duration::from_millis(10);

/// All that the pin of a table's latest version depends on.
type GroupKey = (TokenId, Option<TableId>, Option<CommitId>);
type SharedPin = Shared<BoxFuture<'static, Result<Pin>>>;

/// The pins of one table name.
#[derive(Default)]
pub(super) struct PinGroups(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the last pins started, or the open groups will.
    start_time: Option<Instant>,
    open_groups: HashMap<GroupKey, SharedPin>,
    latency: LatencyEstimate,
}

impl Coordinator {
    /// Like [`Self::pin_for_caller`], for a `request` of the latest version whose ranking has started.
    pub(super) async fn pin_during_ranking(
        self: &Arc<Self>,
        groups: &Arc<PinGroups>,
        caller: &Caller,
        request: &ReadRequest,
    ) -> Result<Pin> {
        match self.join_pin_group(groups, caller, request) {
            Some(pin) => measure_phase("pin", pin).await,
            None => self.pin_and_measure(groups, caller, request).await,
        }
    }

    /// Returns `None` if the pin should start at once.
    fn join_pin_group(
        self: &Arc<Self>,
        groups: &Arc<PinGroups>,
        caller: &Caller,
        request: &ReadRequest,
    ) -> Option<SharedPin> {
        let (ranking_latency, now) = (self.search.get_ranking_latency(), Instant::now());
        let (state, key) =
            (&mut *groups.0.lock(), (caller.token_id, request.table_id, request.commit_id));
        if let Some(pin) = state.open_groups.get(&key) {
            return Some(pin.clone());
        }
        let slack =
            ranking_latency.saturating_sub(state.latency.get_mean().unwrap_or(Duration::MAX));
        let start_time = match state.start_time {
            Some(time) if time > now => time,
            Some(time) => now.max(time + MAX_PIN_INTERVAL.min(slack / 2)),
            None => now,
        };
        state.start_time = Some(start_time);
        if start_time == now {
            return None;
        }
        let (coordinator, groups, caller) = (self.clone(), groups.clone(), caller.clone());
        let ReadRequest { table_id, commit_id, ref table, .. } = *request;
        let request =
            ReadRequest { table: table.clone(), table_id, commit_id, ..Default::default() };
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep_until(start_time).await;
            // If all its searches are cancelled, this aborts the task at its next `await`.
            drop(groups.0.lock().open_groups.remove(&key));
            coordinator.pin_and_measure(&groups, &caller, &request).await
        }));
        let pin = task.map(|outcome| outcome.map_err(Error::internal)?).boxed().shared();
        Some(state.open_groups.entry(key).or_insert(pin).clone())
    }

    async fn pin_and_measure(
        &self,
        groups: &PinGroups,
        caller: &Caller,
        request: &ReadRequest,
    ) -> Result<Pin> {
        let start_time = Instant::now();
        let pin = self.pin_for_caller(caller, request).await?;
        groups.0.lock().latency.record_sample(start_time.elapsed());
        Ok(pin)
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use pinrank_catalog::encode_value;
    use pinrank_core::ErrorCode;
    use pinrank_search::testing::cluster::{TestCluster, create_config};
    use pinrank_search::testing::table::TestTable;
    use pinrank_table::REVOKED_TOKEN_PREFIX;

    use super::*;
    use crate::coordinator::read::tests::create_coordinator;

    #[tokio::test]
    async fn shared_pin_shows_what_preceded_its_last_search_and_only_to_its_own_token() {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(1, None).await;
        let mut table = TestTable::create_random(&cluster, &[10]).await;
        let (coordinator, _, caller) = create_coordinator(&cluster, &create_config());
        let revoked_caller = Caller { token_id: TokenId::generate(), ..caller.clone() };
        let request = ReadRequest { table: "photos".into(), ..ReadRequest::default() };
        let groups = Arc::<PinGroups>::default();
        groups.0.lock().start_time = Some(Instant::now() + Duration::from_secs(1));
        let start_pin = |caller| coordinator.pin_during_ranking(&groups, caller, &request).boxed();

        let (mut first_pin, mut revoked_pin) = (start_pin(&caller), start_pin(&revoked_caller));
        assert!(poll!(&mut first_pin).is_pending() && poll!(&mut revoked_pin).is_pending());
        assert_eq!(groups.0.lock().open_groups.len(), 2);
        table.delete_rows(|id| id % 2 == 0).await;
        let key = format!("{REVOKED_TOKEN_PREFIX}{}", revoked_caller.token_id);
        cluster.tables.catalog().put(&key, encode_value(&revoked_caller.token_id)).await.unwrap();
        let last_pins = tokio::join!(start_pin(&caller), start_pin(&revoked_caller), async {
            drop((first_pin, revoked_pin));
        });
        assert_eq!(last_pins.0.unwrap().snapshot().id, table.snapshot.id);
        assert_eq!(last_pins.1.err().unwrap().code, ErrorCode::Unauthenticated);

        table.append_random_segments(&[10]).await;
        assert_eq!(start_pin(&caller).await.unwrap().snapshot().id, table.snapshot.id);
        assert!(groups.0.lock().open_groups.is_empty());
    }
}
