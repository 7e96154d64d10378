//! The topic of each shoot, and the agencies that own topics.

use super::{AGENCY_COUNT, SHOOT_ROWS};
use crate::random::RandomKey;

pub const TOPIC_COUNT: usize = 1024;
/// The share of the rows that have an agency.
pub const AGENCY_ROW_SHARE: f64 = 0.95;

/// Topics have uneven sizes. Archive vectors form one cluster for each.
pub struct Topics {
    shoot_key: RandomKey,
    /// The first shoots, which are in topic order.
    sorted_shoot_count: u64,
    /// The agency of all rows of each topic that have one, if there is only one.
    owners: Vec<Option<u8>>,
    /// The expected share of all rows that each agency has.
    pub agency_shares: Vec<f64>,
}

impl Topics {
    /// `owned_share` is the probability that a topic has an owner.
    pub fn new(shoot_key: RandomKey, sorted_row_count: u64, owned_share: f64) -> Self {
        let choose_owner = |topic| {
            let key = shoot_key.derive_key(u64::MAX).derive_key(topic as u64);
            (key.get_fraction(0) < owned_share).then(|| key.get_skewed(1, AGENCY_COUNT) as u8)
        };
        let owners = Vec::from_iter((0..TOPIC_COUNT).map(choose_owner));
        let (mut agency_shares, mut unowned_share) = (vec![0.0; AGENCY_COUNT as usize], 0.0);
        for (topic, owner) in owners.iter().enumerate() {
            let [start, end] =
                [topic, topic + 1].map(|topic| (topic as f64 / TOPIC_COUNT as f64).sqrt());
            let share = owner.map_or(&mut unowned_share, |id| &mut agency_shares[usize::from(id)]);
            *share += AGENCY_ROW_SHARE * (end - start);
        }
        for (id, share) in agency_shares.iter_mut().enumerate() {
            let ratio = (id as f64 + 2.0) / (id as f64 + 1.0);
            *share += unowned_share * ratio.log(AGENCY_COUNT as f64 + 1.0);
        }
        Self { shoot_key, sorted_shoot_count: sorted_row_count / SHOOT_ROWS, owners, agency_shares }
    }

    pub fn get_topic(&self, row_index: u64) -> usize {
        let shoot_index = row_index / SHOOT_ROWS;
        let fraction = if shoot_index < self.sorted_shoot_count {
            shoot_index as f64 / self.sorted_shoot_count as f64
        } else {
            self.shoot_key.derive_key(shoot_index).get_fraction(0)
        };
        (fraction * fraction * TOPIC_COUNT as f64) as usize
    }

    /// Returns the agency that owns the topic of the row at `row_index`.
    pub fn get_owner(&self, row_index: u64) -> Option<u8> {
        self.owners[self.get_topic(row_index)]
    }
}
