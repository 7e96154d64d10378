//! Finds damaged files, through readers' reports and through a slow pass over the disk.

use std::time::{Duration, SystemTime};

use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef};
use tokio::time::Instant;

use super::{Worker, limit_rate};
use crate::context::Context;
use crate::{StorageConfig, metrics};

const INTERVALS_BETWEEN_PASSES: u32 = 60;
/// A verification that has waited for a hung disk must not delay the next one by a multiple of that.
const MAX_VERIFICATION_PAUSE: Duration = Duration::from_secs(10);

/// The rate limit counts a file as at least this large, which also limits I/O operations.
const MIN_FILE_COST_BYTES: u64 = 256 << 10;

/// Verifies every replica, again and again. A cache is not scrubbed: it is not a durable copy.
pub(super) async fn scrub_files(context: &Context, worker: &Worker) {
    if context.config.scrub_bytes_per_second == 0 || context.store.is_some() {
        return;
    }
    loop {
        context.sleep_intervals(INTERVALS_BETWEEN_PASSES).await;
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (files, bytes_per_second) = plan_pass(&context.config, worker.disk.list_files(), time);
        for file in files {
            let start_time = Instant::now();
            verify_file(context, worker, file.id).await;
            limit_rate(start_time, get_cost(&file), bytes_per_second).await;
        }
    }
}

fn get_cost(file: &FileRef) -> u64 {
    file.length.max(MIN_FILE_COST_BYTES)
}

/// Returns the order and the rate of a pass that starts at the Unix `time`.
///
/// Files have a fixed cyclic order, and the time selects the position in it. So a worker that
/// restarts continues about where it stopped, without stored state.
fn plan_pass(
    config: &StorageConfig,
    mut files: Vec<FileRef>,
    time: Duration,
) -> (Vec<FileRef>, u64) {
    let byte_count = files.iter().map(get_cost).sum::<u64>().max(1) as f64;
    let mut pass_seconds = byte_count / config.scrub_bytes_per_second as f64;
    if let Some(period) = config.scrub_period {
        pass_seconds = pass_seconds.min(period.as_secs_f64());
    }
    // The checksum spreads new files over the whole cycle.
    files.sort_unstable_by_key(|file| file.checksum);
    let position = (time.as_secs_f64() / pass_seconds).fract() * f64::from(u32::MAX);
    let first_index = files.partition_point(|file| f64::from(file.checksum) < position);
    files.rotate_left(first_index);
    (files, (byte_count / pass_seconds).ceil() as u64)
}

/// A report alone changes no replica, because the damage may have happened in transit.
pub(super) async fn verify_reported_files(context: &Context, worker: &Worker) {
    loop {
        let file_id = worker.verification_queue.take_item().await;
        let start_time = Instant::now();
        verify_file(context, worker, file_id).await;
        // False reports can occupy a working disk for at most a fifth of the time.
        tokio::time::sleep(MAX_VERIFICATION_PAUSE.min(start_time.elapsed() * 4)).await;
    }
}

async fn verify_file(context: &Context, worker: &Worker, file_id: FileId) {
    let disk = worker.disk.clone();
    if run_blocking(move || Ok(disk.detect_damage(file_id))).await == Ok(true) {
        tracing::error!(%file_id, "a local file is damaged");
        metrics::CORRUPTED_FILES.inc();
        worker.disk_changed.notify_one();
    }
    if context.store.is_none() {
        return;
    }
    // A cached file's checksum is that of its download, which may have been damaged.
    let disk = worker.disk.clone();
    if let Err(error) = run_blocking(move || disk.remove_files(&[file_id])).await {
        tracing::warn!(%file_id, %error, "cannot evict a damaged file");
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::GroupId;

    use super::*;
    use crate::StoreLocation;

    #[test]
    fn pass_of_a_large_disk_takes_the_period_and_continues_after_a_restart() {
        let config = StorageConfig::new(Default::default(), StoreLocation::None);
        let period = config.scrub_period.unwrap();
        let create_files = |length| {
            let (id, group) = (FileId([0; 16]), GroupId(0));
            let checksums = (0..1000).map(|index| index * (u32::MAX / 1000));
            Vec::from_iter(checksums.map(|checksum| FileRef { id, group, length, checksum }))
        };
        let (files, rate) = plan_pass(&config, create_files(12_000_000_000), period * 100);
        assert_eq!(rate, 12_000_000_000_000_u64.div_ceil(period.as_secs()));
        let (later_files, _) = plan_pass(&config, files.clone(), period * 100 + period / 4);
        assert!(files[250..=251].contains(&later_files[0]) && later_files.len() == 1000);

        let (_, rate) = plan_pass(&config, create_files(1 << 20), period);
        assert_eq!(rate, config.scrub_bytes_per_second);
    }
}
