//! The condition of the disk on which this node keeps durable files.

use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result};

use crate::context::Context;
use crate::disk::Space;
use crate::{StoreLocation, metrics};

/// A disk is full below this much space outside its reserve: a large upsert is refused by then.
/// The limit is lower on a small disk.
const MIN_AVAILABLE_BYTES: u64 = 64 << 20;

/// The result of [`Storage::check_local_health`](crate::Storage::check_local_health).
#[derive(Clone, Debug)]
pub struct LocalHealth {
    /// Why the disk takes no new rows. A cache never has this problem.
    pub space_error: Option<Error>,
    /// Whether the disk is a directory store, rather than this worker's replicas.
    pub is_store: bool,
    /// The number of local files that have failed verification since the process started.
    pub corrupted_file_count: u64,
}

pub(crate) async fn check_local_health(context: &Context) -> LocalHealth {
    LocalHealth {
        space_error: check_space(context).await.err(),
        is_store: context.store.is_some(),
        corrupted_file_count: metrics::CORRUPTED_FILES.get(),
    }
}

async fn check_space(context: &Context) -> Result<()> {
    let (used_bytes, available_bytes) = match (&context.config.store, &context.worker) {
        (StoreLocation::Directory(path), _) => {
            let path = path.clone();
            let space = run_blocking(move || Space::measure(&path)).await?;
            let reserved_bytes = space.cap_reserve(context.config.reserved_bytes);
            (space.total_bytes - space.free_bytes, space.free_bytes.saturating_sub(reserved_bytes))
        }
        (StoreLocation::None, Some(worker)) => {
            let disk = worker.disk.clone();
            let usage = run_blocking(move || disk.measure_usage()).await?;
            (usage.stored_bytes, usage.available_bytes)
        }
        _ => return Ok(()),
    };
    if available_bytes > MIN_AVAILABLE_BYTES.min(used_bytes / 20) {
        return Ok(());
    }
    Err(Error::overloaded(format!("its disk has {available_bytes} bytes left for new rows")))
}
