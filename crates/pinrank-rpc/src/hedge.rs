//! Hedged calls: the first success among equivalent candidates wins.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pinrank_core::{Error, ErrorCode, Result};

/// Runs `attempt` on the first candidate, and on the next one whenever an attempt fails or `delay`
/// passes without a result. The first success cancels the other attempts. Returns the last error
/// if all fail, and an `INVALID_ARGUMENT` at once, because no candidate could accept that request.
pub async fn hedge<C, T, F: Future<Output = Result<T>>>(
    candidates: impl IntoIterator<Item = C>,
    delay: Duration,
    mut attempt: impl FnMut(C) -> F,
) -> Result<T> {
    let mut candidates = candidates.into_iter().peekable();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = None;
    loop {
        attempts.extend(candidates.next().map(&mut attempt));
        tokio::select! {
            biased;
            outcome = attempts.next() => match outcome {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) if error.code == ErrorCode::InvalidArgument => return Err(error),
                Some(Err(error)) => last_error = Some(error),
                None => break,
            },
            () = tokio::time::sleep(delay), if candidates.peek().is_some() => {}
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
        assert_eq!(
            hedge(candidates, Duration::from_millis(1), call_candidate).await,
            Ok("healthy")
        );
    }

    #[tokio::test]
    async fn failure_of_all_candidates_is_reported() {
        let outcome = hedge(["failing"; 2], Duration::from_secs(3600), call_candidate).await;
        assert_eq!(outcome, Err(Error::unavailable("failing")));
    }
}
