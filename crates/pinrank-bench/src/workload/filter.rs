//! Search filters, each as SQL for the server and as independent Rust code for the checks.

use arrow::temporal_conversions::date32_to_datetime;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::dataset::{Attributes, KEYWORDS};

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
    /// The conjunction of a rights condition, a half-open range of days and a list.
    Custom { is_cleared: bool, days: Option<(u16, u16)>, agencies: Option<AgencyList> },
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
            Self::Custom { is_cleared, days, agencies } => {
                let rights = Self::Cleared.format_sql().filter(|_| is_cleared);
                let dates = days.map(|(start, end)| {
                    let [start, end] = [start, end].map(format_date);
                    format!("taken_on >= DATE '{start}' AND taken_on < DATE '{end}'")
                });
                [rights, dates, agencies.map(AgencyList::format_sql)]
                    .into_iter()
                    .flatten()
                    .join(" AND ")
            }
        })
    }

    pub fn matches_row(self, row: Attributes<'_>) -> bool {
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
            Self::Custom { is_cleared, days, agencies } => {
                (!is_cleared || Self::Cleared.matches_row(row))
                    && days.is_none_or(|(start, end)| {
                        (start.into()..end.into()).contains(&row.get_date())
                    })
                    && agencies.is_none_or(|list| list.matches_agency(row.get_agency_id()))
            }
        }
    }
}

fn format_date(day: u16) -> String {
    date32_to_datetime(day.into()).expect("every u16 is a valid day").date().to_string()
}

/// `agency_id IN (...)` or `NOT IN (...)`. Neither matches a row without an agency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AgencyList {
    is_negated: bool,
    bits: [u64; 4],
}

impl AgencyList {
    pub fn new(is_negated: bool) -> Self {
        Self { is_negated, bits: [0; 4] }
    }

    pub fn insert(&mut self, id: u8) {
        self.bits[usize::from(id / 64)] |= 1 << (id % 64);
    }

    fn contains(self, id: u8) -> bool {
        self.bits[usize::from(id / 64)] >> (id % 64) & 1 == 1
    }

    fn matches_agency(self, id: Option<i32>) -> bool {
        id.is_some_and(|id| self.contains(id as u8) != self.is_negated)
    }

    fn format_sql(self) -> String {
        let ids = (0..=u8::MAX).filter(|&id| self.contains(id)).join(", ");
        format!("agency_id {} ({ids})", if self.is_negated { "NOT IN" } else { "IN" })
    }
}
