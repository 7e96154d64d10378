//! Pauses between retries.

use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_DELAY: Duration = Duration::from_secs(1);

/// Sleeps for an exponentially growing time. Jitter keeps clients from retrying in step.
pub(crate) async fn wait_before_retry(retry_index: u32) {
    let delay = INITIAL_DELAY.saturating_mul(2u32.saturating_pow(retry_index)).min(MAX_DELAY);
    tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
}
