//! Cleans up after calls that create a lease, and are dropped before their reply.
//!
//! The loser of a hedge may still succeed. Its lease would then hold a version until it expires.

use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::time::timeout;

/// After this time an abandoned call is cancelled, and its lease is left to expire.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type Call<T> = BoxFuture<'static, T>;

/// Awaits `call`. If this future is dropped first, `clean_up` gets the unfinished call, and the
/// future that it returns runs in the background.
pub(super) async fn await_with_cleanup<T>(
    call: Call<T>,
    clean_up: impl FnOnce(Call<T>) -> Option<Call<()>>,
) -> T {
    let mut guard = CallGuard(None);
    let (call, _) = guard.0.insert((call, clean_up));
    let output = call.await;
    guard.0 = None;
    output
}

struct CallGuard<T, F: FnOnce(Call<T>) -> Option<Call<()>>>(Option<(Call<T>, F)>);

impl<T, F: FnOnce(Call<T>) -> Option<Call<()>>> Drop for CallGuard<T, F> {
    fn drop(&mut self) {
        if let Some(cleanup) = self.0.take().and_then(|(call, clean_up)| clean_up(call))
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(async { timeout(CLEANUP_TIMEOUT, cleanup).await });
        }
    }
}
