//! The segments that writes are adding to a node. Tables have different coordinators, so only the
//! node itself can keep their concurrent writes from counting on the same memory.

use std::collections::HashMap;

use parking_lot::Mutex;
use pinrank_core::{FileId, TableId};
use tokio::time::{Instant, sleep};

use crate::protocol::capacity::{
    AddedSegment, Capacity, CapacityReply, GetCapacity, RESERVATION_TTL,
};

struct Reservation {
    table_id: TableId,
    segment: AddedSegment,
    expiry_time: Instant,
}

#[derive(Default)]
pub(crate) struct Reservations(Mutex<HashMap<FileId, Reservation>>);

impl Reservations {
    /// Reserves the segments of `request`. `get_capacity` runs under the lock, and counts a committed
    /// segment before its reservation ends, so the reply misses none.
    pub fn reserve_segments(
        &self,
        GetCapacity { table_id, added }: GetCapacity,
        disk_bytes: u64,
        get_capacity: impl FnOnce(TableId) -> Capacity,
    ) -> CapacityReply {
        let (mut reservations, now) = (self.0.lock(), Instant::now());
        reservations.retain(|_, reservation| reservation.expiry_time > now);
        for segment in added {
            let expiry_time = now + RESERVATION_TTL;
            reservations.insert(segment.id, Reservation { table_id, segment, expiry_time });
        }
        let capacity = get_capacity(table_id);
        let others = reservations.values().filter(|other| other.table_id != table_id);
        let reserved_bytes = others.map(|other| other.segment.get_bytes(capacity.stores_rows));
        CapacityReply { capacity, reserved_bytes: reserved_bytes.sum(), disk_bytes }
    }

    /// Ends the reservations of segments that are committed or refused.
    pub fn release_segments(&self, ids: impl IntoIterator<Item = FileId>) {
        let mut reservations = self.0.lock();
        for id in ids {
            reservations.remove(&id);
        }
    }

    /// Keeps the reservations of `ids` from expiring. Never returns.
    pub async fn renew_segments(&self, ids: Vec<FileId>) -> ! {
        loop {
            for id in &ids {
                if let Some(reservation) = self.0.lock().get_mut(id) {
                    reservation.expiry_time = Instant::now() + RESERVATION_TTL;
                }
            }
            sleep(RESERVATION_TTL / 8).await;
        }
    }
}
