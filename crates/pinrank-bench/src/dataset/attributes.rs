//! The narrow columns of a row. Each is computed only when it is read.

use super::{AGENCY_ROW_SHARE, Dataset, Profile, Row, RowOrder};
use crate::random::RandomKey;

/// The number of consecutive rows that form one shoot: photos of one subject.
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
pub const AGENCY_COUNT: u64 = 200;
/// The limit on the words that follow the first sentence of a caption, which has about 55 bytes.
const MAX_CAPTION_WORDS: f64 = 60.0;
/// Dates are uniform over the 20,000 days from 1970-01-01.
pub const DAY_COUNT: u16 = 20_000;
pub const CLEARED_PERCENT: u64 = 85;

#[derive(Clone, Copy)]
pub struct Attributes<'a> {
    pub(super) row: Row,
    pub(super) key: RandomKey,
    pub(super) dataset: &'a Dataset,
}

impl Attributes<'_> {
    pub fn get_shoot_id(self) -> i64 {
        (self.row.index / SHOOT_ROWS) as i64
    }

    pub fn get_rights_status(self) -> &'static str {
        let state = self.row.state;
        match self.key.get_word(0) % 100 {
            _ if state.is_revoked => "revoked",
            0..CLEARED_PERCENT if state.is_before_feed => "pending",
            _ if state.is_before_feed => "cleared",
            0..CLEARED_PERCENT => "cleared",
            CLEARED_PERCENT..95 => "restricted",
            95..99 => "pending",
            _ => "expired",
        }
    }

    /// A few agencies own most photos, and 5% of the photos have no agency.
    pub fn get_agency_id(self) -> Option<i32> {
        (self.key.get_fraction(1) >= 1.0 - AGENCY_ROW_SHARE).then(|| {
            let owner = self.dataset.topics.get_owner(self.row.index);
            owner.map_or_else(|| self.key.get_skewed(2, AGENCY_COUNT) as i32, i32::from)
        })
    }

    pub fn get_license_fee(self) -> i32 {
        (self.key.get_word(3) % u64::from(FEE_LIMIT)) as i32
    }

    /// Returns the days since 1970-01-01.
    pub fn get_date(self) -> i32 {
        let (dataset, day_count) = (self.dataset, u64::from(DAY_COUNT));
        if dataset.row_order != RowOrder::Date {
            return (self.key.get_word(4) % day_count) as i32;
        }
        let position = dataset.find_load_position(self.row.index);
        position.map_or(day_count - 1, |position| position * day_count / dataset.options.row_count)
            as i32
    }

    pub fn get_keywords(self) -> [&'static str; 2] {
        [5, 6].map(|index| self.get_keyword(index))
    }

    pub fn format_caption(self) -> String {
        let [subject, location] = self.get_keywords();
        let (frame, shoot) = (self.row.index % SHOOT_ROWS, self.get_shoot_id());
        let mut caption =
            format!("The {subject} near the {location}, frame {frame} of shoot {shoot}");
        if self.dataset.options.profile == Profile::Realistic {
            let word_count = (self.key.get_fraction(7).powi(2) * MAX_CAPTION_WORDS) as u64;
            caption.extend((8..8 + word_count).flat_map(|index| [" ", self.get_keyword(index)]));
        }
        caption
    }

    fn get_keyword(self, word_index: u64) -> &'static str {
        KEYWORDS[(self.key.get_word(word_index) % KEYWORDS.len() as u64) as usize]
    }
}
