//! Search filters, each as SQL for the server and as independent Rust code for the checks.

use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::dataset::{Attributes, FEE_LIMIT, KEYWORDS};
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
        }
    }
}

/// The filters that a kind of client uses.
#[derive(Clone, Copy, Debug)]
pub enum FilterChoice {
    /// Six kinds with equal probability, from 1% to 100% selectivity.
    Mixed,
    Fixed(Filter),
}

impl FilterChoice {
    pub fn choose_filter(self, key: RandomKey) -> Filter {
        match (self, key.get_word(0) % 6) {
            (Self::Fixed(filter), _) => filter,
            (_, 0) => Filter::None,
            (_, 1) => Filter::Cleared,
            (_, 2) => Filter::Recent,
            (_, 3) => Filter::Agencies,
            (_, 4) => Filter::Keyword(key.get_skewed(1, KEYWORDS.len() as u64) as u8),
            _ => Filter::FeeBelow(FEE_LIMIT / 100),
        }
    }
}

impl FromStr for FilterChoice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "mixed" => Self::Mixed,
            "none" => Self::Fixed(Filter::None),
            "cleared" => Self::Fixed(Filter::Cleared),
            _ => {
                let percentage =
                    text.parse::<f64>().ok().filter(|value| (0.0..=100.0).contains(value));
                let percentage = percentage
                    .context("expected mixed, none, cleared, or a percentage from 0 to 100")?;
                Self::Fixed(Filter::FeeBelow(
                    (percentage / 100.0 * f64::from(FEE_LIMIT)).round() as u16
                ))
            }
        })
    }
}
