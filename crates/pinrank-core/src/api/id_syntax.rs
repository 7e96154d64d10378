//! Which JSON numbers an interface accepts as row IDs.

use std::cell::Cell;

use crate::{Error, Result};

/// From this magnitude on, several integers share one `float64`.
pub(super) const MIN_INEXACT_ID: u64 = 1 << f64::MANTISSA_DIGITS;

thread_local! {
    /// Serde passes no context to a field's deserializer.
    static ACTIVE_SYNTAX: Cell<IdSyntax> = const { Cell::new(IdSyntax::AnyInteger) };
}

/// The JSON numbers that may be row IDs. A string of digits always may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdSyntax {
    /// Any `int64`. For Flight, whose clients have 64-bit integers.
    AnyInteger,
    /// Only those below 2^53 in magnitude. For HTTP, because JavaScript may have rounded a larger one.
    SafeInteger,
}

impl IdSyntax {
    /// Runs `parse`, in which this syntax applies to every row ID that is deserialized.
    pub fn apply_during<T>(self, parse: impl FnOnce() -> T) -> T {
        struct RestoreGuard(IdSyntax);

        impl Drop for RestoreGuard {
            fn drop(&mut self) {
                ACTIVE_SYNTAX.set(self.0);
            }
        }

        let _guard = RestoreGuard(ACTIVE_SYNTAX.replace(self));
        parse()
    }

    pub(super) fn get_active() -> Self {
        ACTIVE_SYNTAX.get()
    }

    /// Checks an `id` that was not written as a JSON string.
    pub fn check_number(self, id: i64) -> Result<()> {
        if self == Self::SafeInteger && id.unsigned_abs() >= MIN_INEXACT_ID {
            return Err(Error::invalid_argument(format!(
                "row ID {id} is a JSON number of magnitude 2^53 or more, which JavaScript may have \
                 rounded; send the original ID as a string"
            )));
        }
        Ok(())
    }
}
