//! Detects the outage of a bucket of referenced objects. A bucket that answers reads is not probed.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::timeout;

use super::ObjectRoot;

/// Readers cancel most reads of an unavailable bucket before they fail.
const SLOW_READ_DURATION: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
/// Any answer of the bucket ends a probe, so this object need not exist.
const PROBE_PATH: &str = "pinrank-probe";

/// The S3 prefixes with a slow or failed read since their last successful probe.
#[derive(Default)]
pub(super) struct SuspectPrefixes(Mutex<BTreeSet<String>>);

impl SuspectPrefixes {
    /// Runs `read` of the object `uri`, which is under one of `roots`.
    pub async fn observe_read<T>(
        &self,
        roots: &[(String, ObjectRoot)],
        uri: &str,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let add_suspects = || {
            let prefixes = roots.iter().map(|(prefix, _)| prefix.clone());
            self.0.lock().extend(
                prefixes.filter(|prefix| prefix.starts_with("s3://") && uri.starts_with(prefix)),
            );
        };
        let mut read = pin!(read);
        let outcome = match timeout(SLOW_READ_DURATION, &mut read).await {
            Ok(outcome) => outcome,
            Err(_) => {
                add_suspects();
                read.await
            }
        };
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
            add_suspects();
        }
        outcome
    }

    /// Fails if the bucket of a suspect prefix does not answer.
    pub async fn probe_buckets(&self, roots: &[(String, ObjectRoot)]) -> Result<()> {
        for (prefix, root) in roots {
            if !self.0.lock().contains(prefix) {
                continue;
            }
            let cause = match timeout(PROBE_TIMEOUT, root.read_version(PROBE_PATH, 0, None)).await {
                Ok(Err(error)) if error.code == ErrorCode::Unavailable => error.message,
                Err(_) => format!("no reply within {PROBE_TIMEOUT:?}"),
                Ok(_) => {
                    self.0.lock().remove(prefix);
                    continue;
                }
            };
            return Err(Error::unavailable(format!("--reference-prefix {prefix}: {cause}")));
        }
        Ok(())
    }
}
