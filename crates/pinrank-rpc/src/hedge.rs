//! Hedged calls: the first success among equivalent candidates wins.

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use pinrank_core::{Error, Result};

/// How [`hedge`] continues after an attempt has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Tries the next candidate, at once unless a newer attempt is running.
    TryNext,
    /// Tries the next candidate only if the running attempts are late.
    Wait,
    /// Tries no other candidate, and returns this error unless a running attempt succeeds.
    Drain,
    /// Cancels the running attempts, and returns this error.
    Abort,
}

/// Runs `attempt` on the first candidate, and on the next one whenever the latest attempt fails or
/// `wait_until_late` returns for its candidate. The first success cancels the other attempts. If all
/// fail, it returns the last error.
///
/// `wait_until_late` and `classify_failure` also get the number of running attempts. A candidate is
/// drawn only when its attempt starts, and `candidates` is asked again after it has returned `None`.
pub async fn hedge<C: Copy, T, E, F: Future<Output = Result<T, E>>, W: Future<Output = ()>>(
    candidates: impl IntoIterator<Item = C>,
    wait_until_late: impl Fn(C, usize) -> W,
    mut attempt: impl FnMut(C) -> F,
    mut classify_failure: impl FnMut(C, E, usize) -> (Recovery, Error),
) -> Result<T> {
    let (mut candidates, mut attempts) = (candidates.into_iter(), FuturesUnordered::new());
    let mut last_error = Error::unavailable("no node can serve the request");
    // `latest` is `None` if the last attempt that was due had no candidate.
    let (mut latest, mut latest_number, mut is_due, mut is_draining) = (None, 0, true, false);
    loop {
        if is_due && !is_draining {
            latest = candidates.next();
            latest_number += 1;
            attempts.extend(latest.map(|candidate| {
                let (number, call) = (latest_number, attempt(candidate));
                async move { call.await.map_err(|failure| (number, candidate, failure)) }
            }));
        }
        let hedged = latest.filter(|_| !is_draining && candidates.size_hint().1 != Some(0));
        let running_count = attempts.len();
        let lateness = async {
            OptionFuture::from(hedged.map(|latest| wait_until_late(latest, running_count))).await
        };
        is_due = tokio::select! {
            biased;
            outcome = attempts.next() => match outcome {
                None => return Err(last_error),
                Some(Ok(value)) => return Ok(value),
                Some(Err((number, candidate, failure))) => {
                    let (recovery, error) = classify_failure(candidate, failure, attempts.len());
                    if recovery == Recovery::Abort {
                        return Err(error);
                    } else if !is_draining || last_error.is_retryable() && !error.is_retryable() {
                        last_error = error;
                    }
                    is_draining |= recovery == Recovery::Drain;
                    let has_newer_attempt = number < latest_number && latest.is_some();
                    recovery == Recovery::TryNext && (attempts.is_empty() || !has_newer_attempt)
                }
            },
            Some(()) = lateness => true,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// A candidate is its duration in milliseconds and its failure. It is late after 10 ms. Returns
    /// the outcome as a duration, and the start time of each attempt.
    async fn run_calls(candidates: &[(u64, Option<Recovery>)]) -> (Result<u64, String>, Vec<u128>) {
        let (origin, mut start_times) = (Instant::now(), Vec::new());
        let attempt = |&(duration_ms, failure): &(u64, Option<Recovery>)| {
            start_times.push(origin.elapsed().as_millis());
            async move {
                sleep(Duration::from_millis(duration_ms)).await;
                failure.map_or(Ok(duration_ms), Err)
            }
        };
        let outcome = hedge(
            candidates,
            |_, _| sleep(Duration::from_millis(10)),
            attempt,
            |(duration_ms, _), recovery, _| (recovery, Error::unavailable(duration_ms)),
        );
        (outcome.await.map_err(|error| error.message), start_times)
    }

    #[tokio::test(start_paused = true)]
    async fn late_and_failing_candidates_are_skipped() {
        let failure = Some(Recovery::TryNext);
        assert_eq!(
            run_calls(&[(99, None), (1, failure), (2, None)]).await,
            (Ok(2), vec![0, 10, 11])
        );
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_all_candidates_is_reported() {
        let failure = Some(Recovery::TryNext);
        assert_eq!(run_calls(&[(1, failure), (2, failure)]).await, (Err("2".into()), vec![0, 1]));
        assert_eq!(
            run_calls(&[(99, failure), (2, failure)]).await,
            (Err("99".into()), vec![0, 10])
        );
        assert!(run_calls(&[]).await.0.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_an_older_attempt_starts_no_other() {
        let candidates = [(11, Some(Recovery::TryNext)), (5, None), (1, None)];
        assert_eq!(run_calls(&candidates).await, (Ok(5), vec![0, 10]));
    }

    #[tokio::test(start_paused = true)]
    async fn recovery_decides_about_running_and_further_attempts() {
        let run = async |first_failure, recovery| {
            run_calls(&[(99, first_failure), (1, Some(recovery)), (2, None)]).await
        };
        assert_eq!(run(None, Recovery::Wait).await, (Ok(2), vec![0, 10, 21]));
        assert_eq!(run(None, Recovery::Drain).await, (Ok(99), vec![0, 10]));
        let refusal = (Err("1".into()), vec![0, 10]);
        assert_eq!(run(Some(Recovery::TryNext), Recovery::Drain).await, refusal);
        assert_eq!(run(None, Recovery::Abort).await, refusal);
    }
}
