//! Hedged calls: the first success among equivalent candidates wins.

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use pinrank_core::{Error, ErrorCode, Result};

/// Runs `attempt` on the first candidate, and on the next one whenever an attempt fails or
/// `wait_until_late` returns for the latest one. The first success cancels the other attempts.
/// Returns the last error if all fail, and an `INVALID_ARGUMENT` at once, because no candidate could
/// accept that request.
pub async fn hedge<C: Copy, T, F: Future<Output = Result<T>>, W: Future<Output = ()>>(
    candidates: impl IntoIterator<Item = C>,
    wait_until_late: impl Fn(C) -> W,
    mut attempt: impl FnMut(C) -> F,
) -> Result<T> {
    let mut candidates = candidates.into_iter().peekable();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = None;
    loop {
        let latest = candidates.next();
        attempts.extend(latest.map(&mut attempt));
        tokio::select! {
            biased;
            outcome = attempts.next() => match outcome {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) if error.code == ErrorCode::InvalidArgument => return Err(error),
                Some(Err(error)) => last_error = Some(error),
                None => break,
            },
            _ = OptionFuture::from(latest.map(&wait_until_late)), if candidates.peek().is_some() => {}
        }
    }
    Err(last_error.unwrap_or_else(|| Error::unavailable("no node can serve the request")))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn call_candidate(name: &str) -> Result<&str> {
        match name {
            "silent" => std::future::pending().await,
            "failing" => Err(Error::unavailable(name)),
            _ => Ok(name),
        }
    }

    #[tokio::test]
    async fn silent_and_failing_candidates_are_skipped() {
        let candidates = ["silent", "failing", "healthy"];
        assert_eq!(hedge(candidates, |_| async {}, call_candidate).await, Ok("healthy"));
    }

    #[tokio::test]
    async fn failure_of_all_candidates_is_reported() {
        let outcome = hedge(["failing"; 2], |_| std::future::pending(), call_candidate).await;
        assert_eq!(outcome, Err(Error::unavailable("failing")));
    }
}
