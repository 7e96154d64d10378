//! The order in which a worker copies its missing files. A file that fails delays no other one.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{FileId, FileRef};
use tokio::time::Instant;

use super::WorkQueue;
use crate::placement::PlacementMap;

/// Small files are copied concurrently, because each waits for round trips and two fsyncs.
const MAX_BATCH_FILE_COUNT: usize = 16;
/// Bounds the memory of a batch of several files.
const MAX_BATCH_BYTES: u64 = 64 << 20;
/// The delay after a failure doubles from one maintenance interval up to this many.
const MAX_RETRY_INTERVALS: u32 = 8;

/// The last attempt to copy a file.
struct Failure {
    retry_time: Instant,
    interval_count: u32,
    has_source: bool,
}

pub(super) struct RepairQueue {
    files: WorkQueue<FileRef>,
    failures: Mutex<HashMap<FileId, Failure>>,
    maintenance_interval: Duration,
}

impl RepairQueue {
    pub fn new(maintenance_interval: Duration) -> Self {
        Self { files: WorkQueue::new(), failures: Mutex::default(), maintenance_interval }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Queues all missing `files`. Those of the groups with the most joiners are first, because they
    /// have the fewest copies. Failed ones are last, in the order of their retry times.
    pub fn replace_files(&self, mut files: Vec<FileRef>, map: &PlacementMap) {
        let mut failures = self.failures.lock();
        let kept_failures = files.iter().filter_map(|file| failures.remove_entry(&file.id));
        *failures = kept_failures.collect();
        let now = Instant::now();
        files.retain(|file| is_due(&failures, file, now));
        // The last file is taken first.
        files.sort_by_cached_key(|file| {
            let joiner_count = map.groups.get(&file.group).map(|it| it.iter_joiners().count());
            let wait = failures.get(&file.id).map(|failure| now - failure.retry_time);
            (wait.is_none(), wait, joiner_count)
        });
        self.files.replace_items(files);
    }

    /// Makes `files` the next ones, without a delay after their failures.
    pub fn prioritize_files(&self, files: &[FileRef]) {
        let mut failures = self.failures.lock();
        for file in files {
            failures.entry(file.id).and_modify(|failure| failure.retry_time = Instant::now());
        }
        self.files.prioritize_items(files);
    }

    /// Waits for a queued file, and adds the following ones that fit in the limits of a batch.
    pub async fn take_batch(&self) -> Vec<FileRef> {
        let mut files = vec![self.files.take_item().await];
        let mut byte_count = files[0].length;
        while files.len() < MAX_BATCH_FILE_COUNT
            && let Some(file) =
                self.files.take_item_if(|file| byte_count + file.length <= MAX_BATCH_BYTES)
        {
            byte_count += file.length;
            files.push(file);
        }
        // A reconciliation during the last attempt has queued its files again.
        let failures = self.failures.lock();
        files.retain(|file| is_due(&failures, file, Instant::now()));
        files
    }

    /// Returns whether it is the first failure of this kind for the file.
    pub fn record_failure(&self, file_id: FileId, has_source: bool) -> bool {
        let mut failures = self.failures.lock();
        let interval_count = (failures.get(&file_id))
            .map_or(1, |failure| MAX_RETRY_INTERVALS.min(2 * failure.interval_count));
        let retry_time = Instant::now() + self.maintenance_interval * interval_count;
        let previous = failures.insert(file_id, Failure { retry_time, interval_count, has_source });
        previous.is_none_or(|previous| previous.has_source != has_source)
    }

    /// Returns those of `files` for which the last attempt has reached no worker with a copy.
    pub fn select_sourceless_files(&self, files: &[FileRef]) -> Vec<FileRef> {
        let failures = self.failures.lock();
        let lacks_source =
            |file: &&FileRef| failures.get(&file.id).is_some_and(|it| !it.has_source);
        files.iter().filter(lacks_source).copied().collect()
    }
}

fn is_due(failures: &HashMap<FileId, Failure>, file: &FileRef, now: Instant) -> bool {
    failures.get(&file.id).is_none_or(|failure| failure.retry_time <= now)
}

#[cfg(test)]
mod tests {
    use pinrank_core::GroupId;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failed_files_wait_and_go_last() {
        let (interval, map) = (Duration::from_secs(1), PlacementMap::default());
        let files = [0, 1, 2].map(|number| FileRef {
            id: FileId([number; 16]),
            group: GroupId(0),
            length: 1,
            checksum: 0,
        });
        let queue = RepairQueue::new(interval);
        queue.replace_files(files.to_vec(), &map);
        assert!(queue.record_failure(files[1].id, false));
        advance(interval / 2).await;
        assert!(queue.record_failure(files[2].id, true));
        assert_eq!(queue.take_batch().await, [files[0]]);
        assert_eq!(queue.select_sourceless_files(&files), [files[1]]);

        advance(interval).await;
        queue.replace_files(files.to_vec(), &map);
        assert_eq!(queue.take_batch().await, files);

        assert!(!queue.record_failure(files[1].id, false));
        advance(interval).await;
        queue.replace_files(files.to_vec(), &map);
        assert_eq!(queue.take_batch().await, [files[0], files[2]]);
        queue.prioritize_files(&files[1..2]);
        assert_eq!(queue.take_batch().await, [files[1]]);
    }
}
