//! The distributions from which clients draw their filters.

use std::str::FromStr;

use anyhow::{Context, Result};

use super::filter::{AgencyList, Filter};
use crate::dataset::{
    AGENCY_COUNT, AGENCY_ROW_SHARE, CLEARED_PERCENT, DAY_COUNT, Dataset, FEE_LIMIT, KEYWORDS,
};
use crate::random::{Permutation, RandomKey};

/// The share of the requests of [`FilterChoice::Realistic`] that have a new filter.
const NEW_FILTER_SHARE: f64 = 0.6;
const MIN_SELECTIVITY: f64 = 0.001;
const MAX_SELECTIVITY: f64 = 0.9;

/// The filters that a kind of client uses.
#[derive(Clone, Copy, Debug)]
pub enum FilterChoice {
    /// Both [`Self::New`] and [`Self::Recurring`].
    Realistic,
    /// Hundreds of filters. 80% of the requests match over half the rows, and 5% have a new filter.
    Recurring,
    /// A new filter for each request, with a date range, a list of agencies, or both.
    New,
    Dates,
    Lists,
    /// Six kinds with equal probability, from 1% to 100% selectivity.
    Mixed,
    Fixed(Filter),
}

/// How a filter treats the agency that owns the best matches of its query.
#[derive(Clone, Copy)]
pub struct Correlation {
    pub agency_id: u8,
    pub is_selected: bool,
}

impl FilterChoice {
    pub fn choose_filter(
        self,
        dataset: &Dataset,
        key: RandomKey,
        correlation: Option<Correlation>,
    ) -> Filter {
        let choose_new = |list_weight| choose_new_filter(dataset, key, list_weight, correlation);
        match self {
            Self::Fixed(filter) => filter,
            Self::Realistic if key.get_fraction(3) >= NEW_FILTER_SHARE => {
                choose_recurring_filter(key, correlation)
            }
            Self::Recurring => choose_recurring_filter(key, correlation),
            Self::Realistic | Self::New => choose_new((key.get_word(4) % 3) as f64 / 2.0),
            Self::Dates => choose_new(0.0),
            Self::Lists => choose_new(1.0),
            Self::Mixed => match key.get_word(0) % 6 {
                0 => Filter::None,
                1 => Filter::Cleared,
                2 => Filter::Recent,
                3 => Filter::Agencies,
                4 => Filter::Keyword(key.get_skewed(1, KEYWORDS.len() as u64) as u8),
                _ => Filter::FeeBelow(FEE_LIMIT / 100),
            },
        }
    }
}

fn choose_recurring_filter(key: RandomKey, correlation: Option<Correlation>) -> Filter {
    let choose_margin = |index| (key.get_word(index) % u64::from(FEE_LIMIT / 5)) as u16;
    let choose_agency = |is_selected| match correlation {
        Some(correlation) if correlation.is_selected == is_selected => correlation.agency_id,
        _ => key.get_skewed(1, AGENCY_COUNT) as u8,
    };
    match key.get_word(0) % 100 {
        0..60 => Filter::ExceptAgency(choose_agency(false)),
        60..70 => Filter::Cleared,
        70..75 => Filter::Recent,
        75..80 => Filter::FeeBetween(choose_margin(1), FEE_LIMIT - choose_margin(2)),
        80..90 => Filter::Agency(choose_agency(true)),
        90..95 => Filter::Keyword(key.get_skewed(1, KEYWORDS.len() as u64) as u8),
        _ => Filter::Agencies,
    }
}

/// The selectivity is log-uniform. The list contributes it to the power of `list_weight`, and the
/// date range the rest.
fn choose_new_filter(
    dataset: &Dataset,
    key: RandomKey,
    list_weight: f64,
    correlation: Option<Correlation>,
) -> Filter {
    let selectivity =
        MIN_SELECTIVITY * (MAX_SELECTIVITY / MIN_SELECTIVITY).powf(key.get_fraction(0));
    let cleared_share = CLEARED_PERCENT as f64 / 100.0;
    let is_cleared = selectivity < cleared_share * MAX_SELECTIVITY;
    let share = if is_cleared { selectivity / cleared_share } else { selectivity };
    let list = (list_weight > 0.0)
        .then(|| choose_agency_list(dataset, key, share.powf(list_weight), correlation));
    let days = (list_weight < 1.0).then(|| {
        let date_share = (share / list.map_or(1.0, |(_, share)| share)).min(1.0);
        let day_count = (date_share * f64::from(DAY_COUNT)).ceil() as u16;
        // A quarter of the ranges end at the latest date.
        let position = (key.get_fraction(1) * 4.0 / 3.0).min(1.0);
        let start = (position * f64::from(DAY_COUNT - day_count)) as u16;
        (start, start + day_count)
    });
    Filter::Custom { is_cleared, days, agencies: list.map(|(list, _)| list) }
}

/// Returns a list that matches about `target_share` of the rows, and the share that it matches.
fn choose_agency_list(
    dataset: &Dataset,
    key: RandomKey,
    target_share: f64,
    correlation: Option<Correlation>,
) -> (AgencyList, f64) {
    let is_negated = target_share > 0.5;
    let convert_share = |share| if is_negated { AGENCY_ROW_SHARE - share } else { share };
    let (mut list, mut listed_share) = (AgencyList::new(is_negated), 0.0);
    let target_share = convert_share(target_share).max(MIN_SELECTIVITY);
    let get_share = |id: u8| dataset.topics.agency_shares[usize::from(id)];
    if let Some(Correlation { agency_id, is_selected }) = correlation
        && is_selected != is_negated
    {
        list.insert(agency_id);
        listed_share += get_share(agency_id);
    }
    let order = Permutation::new(key.derive_key(u64::MAX), AGENCY_COUNT);
    for id in (0..AGENCY_COUNT).map(|index| order.map_value(index) as u8) {
        if listed_share >= target_share {
            break;
        }
        if correlation.is_none_or(|correlation| correlation.agency_id != id)
            && listed_share + get_share(id) <= 1.1 * target_share + MIN_SELECTIVITY
        {
            list.insert(id);
            listed_share += get_share(id);
        }
    }
    (list, convert_share(listed_share))
}

impl FromStr for FilterChoice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "realistic" => Self::Realistic,
            "recurring" => Self::Recurring,
            "new" => Self::New,
            "dates" => Self::Dates,
            "lists" => Self::Lists,
            "mixed" => Self::Mixed,
            "none" => Self::Fixed(Filter::None),
            "cleared" => Self::Fixed(Filter::Cleared),
            _ => {
                let percentage =
                    text.parse::<f64>().ok().filter(|value| (0.0..=100.0).contains(value));
                let percentage = percentage.context(
                    "expected realistic, recurring, new, dates, lists, mixed, none, cleared, or a percentage from 0 to 100",
                )?;
                Self::Fixed(Filter::FeeBelow(
                    (percentage / 100.0 * f64::from(FEE_LIMIT)).round() as u16
                ))
            }
        })
    }
}
