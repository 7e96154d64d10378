//! Bounds what uploads keep until they end. An upload that waited for more could deadlock with
//! another, or wait for an idle client, so it is refused instead.

use std::sync::atomic::{AtomicUsize, Ordering};

use pinrank_core::{Error, Result};

/// An amount that all uploads of a node share.
pub(crate) struct UploadQuota {
    /// Names the amount in errors.
    unit: &'static str,
    capacity: usize,
    /// An upload up to this amount is neither counted nor refused.
    max_exempt_amount: usize,
    used_amount: AtomicUsize,
}

impl UploadQuota {
    pub const fn new(unit: &'static str, capacity: usize, max_exempt_amount: usize) -> Self {
        Self { unit, capacity, max_exempt_amount, used_amount: AtomicUsize::new(0) }
    }

    pub fn create_reservation(&self) -> QuotaReservation<'_> {
        QuotaReservation { quota: self, amount: 0 }
    }
}

/// One upload's part of an [`UploadQuota`], which is returned on drop.
pub(crate) struct QuotaReservation<'a> {
    quota: &'a UploadQuota,
    amount: usize,
}

impl QuotaReservation<'_> {
    /// Replaces the reserved amount, or keeps it and fails with `OVERLOADED`.
    pub fn set_amount(&mut self, amount: usize) -> Result<()> {
        let UploadQuota { unit, capacity, max_exempt_amount, used_amount } = self.quota;
        let amount = if amount <= *max_exempt_amount { 0 } else { amount };
        let update = |used: usize| {
            (used - self.amount).checked_add(amount).filter(|total| total <= capacity)
        };
        used_amount.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update).map_err(|used| {
            Error::overloaded(format!(
                "this upload has reached {amount} {unit} and the node's other uploads have {}, but \
                 its limit is {capacity} in total; split the write, or run fewer at a time",
                used - self.amount
            ))
        })?;
        self.amount = amount;
        Ok(())
    }
}

impl Drop for QuotaReservation<'_> {
    fn drop(&mut self) {
        self.quota.used_amount.fetch_sub(self.amount, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::ErrorCode;

    use super::*;

    #[test]
    fn reservations_share_the_capacity_and_small_ones_are_exempt() {
        let quota = UploadQuota::new("rows", 100, 10);
        let [mut first, mut second] = [(); 2].map(|()| quota.create_reservation());
        first.set_amount(60).unwrap();
        first.set_amount(100).unwrap();
        second.set_amount(10).unwrap();
        assert_eq!(second.set_amount(11).unwrap_err().code, ErrorCode::Overloaded);
        first.set_amount(50).unwrap();
        second.set_amount(50).unwrap();
        second.set_amount(usize::MAX).unwrap_err();
        first.set_amount(51).unwrap_err();
        drop(second);
        first.set_amount(100).unwrap();
    }
}
