//! Repeats the requests that are not part of the measured load.

use std::time::{Duration, Instant};

use anyhow::Result;

const MEAN_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Repeats `send_request` while the cluster's error is retryable, until `timeout` after the first one.
pub async fn retry_request<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
    timeout: Duration,
    send_request: impl Fn() -> F,
) -> Result<T> {
    let mut first_failure_time = None;
    loop {
        let error = match send_request().await {
            Ok(value) => return Ok(value),
            Err(error) => error.into(),
        };
        if !error.downcast_ref().is_some_and(pinrank_client::Error::is_retryable)
            || first_failure_time.get_or_insert_with(Instant::now).elapsed() >= timeout
        {
            return Err(error);
        }
        eprintln!("retrying a request: {error}");
        tokio::time::sleep(MEAN_RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}
