//! Refuses a read of an older version when it is about to return a row that has been taken down.
//! Omitting the row would be a silently wrong answer.

use pinrank_core::{Error, Result};
use pinrank_rpc::{Caller, Role};
use pinrank_table::{LoadedBars, Pin};

/// The bars that bind one read, and the last version whose takedowns do. The default has none.
#[derive(Default)]
pub(super) struct BarredRows(Option<(LoadedBars, u64)>);

impl BarredRows {
    /// It costs no I/O for an admin, for the latest version, or for a lease taken on the latest.
    pub async fn load(caller: &Caller, pin: &Pin) -> Result<Self> {
        if caller.role >= Role::Admin {
            return Ok(Self::default());
        }
        Ok(Self(pin.load_later_bars().await?))
    }

    /// Fails with `PERMISSION_DENIED` if one of `ids` is barred.
    pub fn check_ids(&self, ids: &[i64]) -> Result<()> {
        let Some((bars, last_version)) = &self.0 else { return Ok(()) };
        let find_bar =
            |&id| Some((id, bars.find_bar(id).filter(|bar| bar.version <= *last_version)?));
        match ids.iter().find_map(find_bar) {
            None => Ok(()),
            Some((id, bar)) => Err(Error::permission_denied(format!(
                "the read needs the row with ID {id}, which was taken down in version {}; only role \
                 admin or a lease from before that may read it",
                bar.version
            ))),
        }
    }
}
