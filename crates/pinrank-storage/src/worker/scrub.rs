//! Finds damaged files, through readers' reports and through a slow pass over the disk.

use pinrank_core::FileId;
use pinrank_core::blocking::run_blocking;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::{Worker, limit_rate};
use crate::context::Context;
use crate::metrics;

const INTERVALS_BETWEEN_PASSES: u32 = 60;

/// The rate limit counts a file as at least this large, which also limits I/O operations.
const MIN_FILE_COST_BYTES: u64 = 256 << 10;

/// Verifies every replica, again and again. A cache is not scrubbed: it is not a durable copy.
pub(super) async fn scrub_files(context: &Context, worker: &Worker) {
    let bytes_per_second = context.config.scrub_bytes_per_second;
    if bytes_per_second == 0 || context.store.is_some() {
        return;
    }
    loop {
        context.sleep_intervals(INTERVALS_BETWEEN_PASSES).await;
        // A random order reaches every file even if the node restarts before a pass ends.
        let mut files = worker.disk.list_files();
        files.shuffle(&mut rand::rng());
        for file in files {
            let start_time = Instant::now();
            verify_file(context, worker, file.id).await;
            limit_rate(start_time, file.length.max(MIN_FILE_COST_BYTES), bytes_per_second).await;
        }
    }
}

/// A report alone changes no replica, because the damage may have happened in transit.
pub(super) async fn verify_reported_files(context: &Context, worker: &Worker) {
    loop {
        let file_id = worker.verification_queue.take_item().await;
        let start_time = Instant::now();
        verify_file(context, worker, file_id).await;
        // False reports can occupy the disk for at most a fifth of the time.
        tokio::time::sleep(start_time.elapsed() * 4).await;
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
