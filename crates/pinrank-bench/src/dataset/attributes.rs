//! The narrow columns of a row. Each is computed only when it is read.

use super::Row;
use crate::random::RandomKey;

/// The number of consecutive IDs that form one shoot: photos of one subject.
pub const SHOOT_ROWS: u64 = 8;
/// License fees are uniform below this value, so a comparison can have any selectivity.
pub const FEE_LIMIT: u16 = 10_000;
pub const KEYWORDS: [&str; 40] = [
    "airport",
    "athlete",
    "beach",
    "bridge",
    "canyon",
    "castle",
    "concert",
    "court",
    "crowd",
    "desert",
    "election",
    "factory",
    "farm",
    "festival",
    "flood",
    "forest",
    "glacier",
    "harbor",
    "hospital",
    "island",
    "library",
    "market",
    "mountain",
    "museum",
    "parade",
    "parliament",
    "portrait",
    "protest",
    "railway",
    "river",
    "school",
    "skyline",
    "stadium",
    "storm",
    "street",
    "summit",
    "temple",
    "theater",
    "village",
    "wildlife",
];
const AGENCY_COUNT: u64 = 200;
/// Dates are uniform over the 20,000 days from 1970-01-01.
const DAY_COUNT: u64 = 20_000;

#[derive(Clone, Copy)]
pub struct Attributes {
    pub(super) row: Row,
    pub(super) key: RandomKey,
}

impl Attributes {
    pub fn get_shoot_id(self) -> i64 {
        (self.row.id / SHOOT_ROWS) as i64
    }

    pub fn get_rights_status(self) -> &'static str {
        match self.key.get_word(0) % 100 {
            _ if self.row.state.is_revoked => "revoked",
            0..85 => "cleared",
            85..95 => "restricted",
            95..99 => "pending",
            _ => "expired",
        }
    }

    /// A few agencies own most photos, and 5% of the photos have no agency.
    pub fn get_agency_id(self) -> Option<i32> {
        (self.key.get_fraction(1) >= 0.05).then(|| self.key.get_skewed(2, AGENCY_COUNT) as i32)
    }

    pub fn get_license_fee(self) -> i32 {
        (self.key.get_word(3) % u64::from(FEE_LIMIT)) as i32
    }

    /// Returns the days since 1970-01-01.
    pub fn get_date(self) -> i32 {
        (self.key.get_word(4) % DAY_COUNT) as i32
    }

    pub fn get_keywords(self) -> [&'static str; 2] {
        [5, 6].map(|index| KEYWORDS[(self.key.get_word(index) % KEYWORDS.len() as u64) as usize])
    }

    pub fn format_caption(self) -> String {
        let [subject, location] = self.get_keywords();
        let (frame, shoot) = (self.row.id % SHOOT_ROWS, self.get_shoot_id());
        format!("The {subject} near the {location}, frame {frame} of shoot {shoot}")
    }
}
