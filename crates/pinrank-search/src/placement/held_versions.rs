//! Measures the search memory that leased and tagged versions need. It costs a catalog read for each
//! table, so it runs only while a group may shrink. See journal/bugs/drain-ignores-held-versions.md.

use std::collections::HashMap;
use std::time::Duration;

use pinrank_core::{Result, SnapshotId};
use pinrank_table::{Snapshot, Tables};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::protocol::capacity::estimate_required_bytes;

const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// A measurement is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 10;
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Repeats the measurement until it is dropped.
pub(super) struct HeldVersionMeter {
    byte_count: watch::Receiver<Option<usize>>,
    _task: AbortOnDropHandle<()>,
}

impl HeldVersionMeter {
    pub fn start(tables: Tables) -> Self {
        let (sender, byte_count) = watch::channel(None);
        let task = tokio::spawn(async move {
            let mut sizes = HashMap::new();
            loop {
                let start_time = Instant::now();
                match measure_tables(&tables, &mut sizes).await {
                    Ok(byte_count) => drop(sender.send_replace(Some(byte_count))),
                    Err(error) => tracing::warn!(%error, "cannot list the held versions"),
                }
                sleep(MIN_INTERVAL.max(PAUSE_FACTOR * start_time.elapsed())).await;
            }
        });
        Self { byte_count, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns the memory of a group that can search any one latest, leased or tagged version of each
    /// table, or `None` before the first result.
    pub fn get_byte_count(&self) -> Option<usize> {
        *self.byte_count.borrow()
    }
}

/// `sizes` keeps the results for the versions that are still held.
async fn measure_tables(tables: &Tables, sizes: &mut HashMap<SnapshotId, usize>) -> Result<usize> {
    let (mut total_bytes, mut next_sizes) = (0, HashMap::new());
    for (table, head) in tables.list_intact_heads().await? {
        let held_ids = match tables.list_held_snapshots(head.table_id).await {
            Err(error) if error.is_retryable() => return Err(error),
            outcome => outcome.unwrap_or_default(),
        };
        let mut max_bytes = 0;
        for id in [head].into_iter().chain(held_ids) {
            let byte_count = match sizes.get(&id) {
                Some(&byte_count) => byte_count,
                // A version that cannot be read cannot be searched, and must not stop the assignment.
                None => match timeout(LOAD_TIMEOUT, tables.get_snapshot(id)).await {
                    Ok(Ok(snapshot)) => measure_snapshot(&snapshot),
                    Ok(Err(error)) if !error.is_retryable() => continue,
                    _ => {
                        tracing::warn!(table, id.version, "cannot measure a held version");
                        break;
                    }
                },
            };
            next_sizes.insert(id, byte_count);
            max_bytes = max_bytes.max(byte_count);
        }
        total_bytes += max_bytes;
    }
    *sizes = next_sizes;
    Ok(total_bytes)
}

fn measure_snapshot(snapshot: &Snapshot) -> usize {
    let entries = snapshot.segments.iter().filter(|entry| entry.count_live_rows() > 0);
    entries.map(|entry| estimate_required_bytes(&snapshot.schema, &entry.segment, true)).sum()
}
