//! Timestamps that are comparable between machines and do not follow a jump of the wall clock.

use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::RwLock;

/// The time since the Unix epoch.
pub type Timestamp = Duration;

static ORIGIN: LazyLock<RwLock<(Instant, Timestamp)>> =
    LazyLock::new(|| RwLock::new((Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default())));

/// Returns the wall-clock time of the first call plus the monotonic time since then.
pub fn get_time() -> Timestamp {
    let (instant, time) = *ORIGIN.read();
    time + instant.elapsed()
}

/// Makes this process's clock continue from `time`. Call it before recording any timestamp.
pub fn set_time(time: Timestamp) {
    *ORIGIN.write() = (Instant::now(), time);
}

pub async fn sleep_until(time: Timestamp) {
    if let Some(delay) = time.checked_sub(get_time()) {
        tokio::time::sleep(delay).await;
    }
}

/// Waits for `--start-at`, and returns the time at which the measurement starts.
pub async fn wait_for_start(start_time: Option<Timestamp>) -> Timestamp {
    let now = get_time();
    let start_time = start_time.unwrap_or(now);
    if start_time < now {
        eprintln!("warning: --start-at passed {:.1?} ago", now - start_time);
    }
    sleep_until(start_time).await;
    start_time.max(now)
}

/// Parses a command-line value in seconds, which may have a fraction.
pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let duration = Duration::try_from_secs_f64(text.parse()?)?;
    anyhow::ensure!(duration.as_secs() <= u32::MAX.into(), "the limit is {} seconds", u32::MAX);
    Ok(duration)
}
