//! Search filters, each as SQL for the server and as independent Rust code for the checks.

use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::dataset::{AGENCY_COUNT, Attributes, FEE_LIMIT, KEYWORDS};
use crate::random::RandomKey;

/// 1997-05-19, the median date.
const MEDIAN_DAY: i32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// 100% of the rows.
    None,
    /// 85%.
    Cleared,
    /// 50%.
    Recent,
    /// 15%.
    Agencies,
    /// 5%: the rows with the keyword at this index.
    Keyword(u8),
    /// The rows with a lower license fee: 0.01% for each unit.
    FeeBelow(u16),
    /// 74 to 85%: the cleared rows, except those of this agency.
    ExceptAgency(u8),
    /// 0.1 to 12%: the rows of this agency.
    Agency(u8),
    /// The cleared rows with a license fee in this half-open range.
    FeeBetween(u16, u16),
}

impl Filter {
    pub fn format_sql(self) -> Option<String> {
        Some(match self {
            Self::None => return None,
            Self::Cleared => "rights_status = 'cleared'".to_owned(),
            Self::Recent => "taken_on >= DATE '1997-05-19'".to_owned(),
            Self::Agencies => {
                "agency_id IN (1, 2, 3) AND rights_status NOT IN ('restricted', 'revoked')"
                    .to_owned()
            }
            Self::Keyword(index) => {
                format!("array_has(keywords, '{}')", KEYWORDS[usize::from(index)])
            }
            Self::FeeBelow(limit) => format!("license_fee < {limit}"),
            Self::ExceptAgency(id) => {
                format!("rights_status = 'cleared' AND (agency_id IS NULL OR agency_id <> {id})")
            }
            Self::Agency(id) => format!("agency_id = {id}"),
            Self::FeeBetween(start, end) => format!(
                "rights_status = 'cleared' AND license_fee >= {start} AND license_fee < {end}"
            ),
        })
    }

    pub fn matches_row(self, row: Attributes) -> bool {
        match self {
            Self::None => true,
            Self::Cleared => row.get_rights_status() == "cleared",
            Self::Recent => row.get_date() >= MEDIAN_DAY,
            Self::Agencies => {
                matches!(row.get_agency_id(), Some(1..=3))
                    && !matches!(row.get_rights_status(), "restricted" | "revoked")
            }
            Self::Keyword(index) => row.get_keywords().contains(&KEYWORDS[usize::from(index)]),
            Self::FeeBelow(limit) => row.get_license_fee() < limit.into(),
            Self::ExceptAgency(id) => {
                Self::Cleared.matches_row(row) && row.get_agency_id() != Some(id.into())
            }
            Self::Agency(id) => row.get_agency_id() == Some(id.into()),
            Self::FeeBetween(start, end) => {
                Self::Cleared.matches_row(row)
                    && (start.into()..end.into()).contains(&row.get_license_fee())
            }
        }
    }
}

/// The filters that a kind of client uses.
#[derive(Clone, Copy, Debug)]
pub enum FilterChoice {
    /// Hundreds of filters. 80% of the requests match over half the rows, and 5% have a new filter.
    Realistic,
    /// Six kinds with equal probability, from 1% to 100% selectivity.
    Mixed,
    Fixed(Filter),
}

impl FilterChoice {
    pub fn choose_filter(self, key: RandomKey) -> Filter {
        match (self, key.get_word(0) % 6) {
            (Self::Fixed(filter), _) => filter,
            (Self::Realistic, _) => choose_realistic_filter(key),
            (_, 0) => Filter::None,
            (_, 1) => Filter::Cleared,
            (_, 2) => Filter::Recent,
            (_, 3) => Filter::Agencies,
            (_, 4) => Filter::Keyword(key.get_skewed(1, KEYWORDS.len() as u64) as u8),
            _ => Filter::FeeBelow(FEE_LIMIT / 100),
        }
    }
}

fn choose_realistic_filter(key: RandomKey) -> Filter {
    let choose_margin = |index| (key.get_word(index) % u64::from(FEE_LIMIT / 5)) as u16;
    match key.get_word(0) % 100 {
        0..60 => Filter::ExceptAgency(key.get_skewed(1, AGENCY_COUNT) as u8),
        60..70 => Filter::Cleared,
        70..75 => Filter::Recent,
        75..80 => Filter::FeeBetween(choose_margin(1), FEE_LIMIT - choose_margin(2)),
        80..90 => Filter::Agency(key.get_skewed(1, AGENCY_COUNT) as u8),
        90..95 => Filter::Keyword(key.get_skewed(1, KEYWORDS.len() as u64) as u8),
        _ => Filter::Agencies,
    }
}

impl FromStr for FilterChoice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "realistic" => Self::Realistic,
            "mixed" => Self::Mixed,
            "none" => Self::Fixed(Filter::None),
            "cleared" => Self::Fixed(Filter::Cleared),
            _ => {
                let percentage =
                    text.parse::<f64>().ok().filter(|value| (0.0..=100.0).contains(value));
                let percentage = percentage.context(
                    "expected realistic, mixed, none, cleared, or a percentage from 0 to 100",
                )?;
                Self::Fixed(Filter::FeeBelow(
                    (percentage / 100.0 * f64::from(FEE_LIMIT)).round() as u16
                ))
            }
        })
    }
}
