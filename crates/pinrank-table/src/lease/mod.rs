//! Everything that protects a version from garbage collection.
//!
//! A version is *protected* while it is at or above the table's floor, a range lease covers it, or
//! a lease or a tag holds it. Each new protection is written in a transaction that compares an
//! existing one, so a version that is unprotected at one revision is unprotected at all later ones.

mod exact;
mod hold;
mod pin;
mod range;
mod tag;

use pinrank_core::{Error, ErrorCode};

pub use self::exact::{MAX_LEASE_TTL, MIN_LEASE_TTL};
pub(crate) use self::hold::Hold;
pub use self::pin::{Pin, SnapshotSelector};
pub(crate) use self::range::{RangeLeases, decode_first_version};

/// Maps a failure to store a lease that no caller holds yet, and that expires by itself.
fn make_retryable(error: Error) -> Error {
    match error.code {
        ErrorCode::CommitUnknown | ErrorCode::LeaseLost => {
            Error::unavailable(format!("cannot store a lease: {}", error.message))
        }
        _ => error,
    }
}
