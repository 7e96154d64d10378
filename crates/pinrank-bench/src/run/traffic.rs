//! Draws the searches of editors and batch jobs.

use std::time::Duration;

use super::LoadDriver;
use super::options::KChoice;
use crate::random::RandomKey;
use crate::workload::{Correlation, FilterChoice, Progress, Search};

const DEFAULT_TEXT_SHARE: f64 = 0.9;
const TYPICAL_K: usize = 50;

impl LoadDriver {
    pub(super) fn choose_batch_search(&self, key: RandomKey, progress: Progress) -> Search {
        let (options, workload) = (&self.options, &self.workload);
        let seeds = (0..options.batch_queries)
            .map(|index| workload.choose_query(key.derive_key(index.into()), progress, None));
        let filter = options.batch_filter.choose_filter(&workload.dataset, key, None);
        workload.create_search(seeds.collect(), options.batch_k, filter, options.batch_columns)
    }

    /// `elapsed_time` is the time from the start of the run to the search.
    pub(super) fn choose_editor_search(&self, key: RandomKey, elapsed_time: Duration) -> Search {
        let (options, workload) = (&self.options, &self.workload);
        let (default_filter, default_text_share, default_k) = if self.is_realistic() {
            (FilterChoice::Realistic, DEFAULT_TEXT_SHARE, KChoice::Mixed)
        } else {
            (FilterChoice::Mixed, 0.0, KChoice::Fixed(TYPICAL_K))
        };
        let [query_key, language_key, correlation_key, k_key] =
            std::array::from_fn(|index| key.derive_key(index as u64));
        let shift = match options.language_drift.is_zero() {
            true => 0.0,
            false => elapsed_time.div_duration_f64(options.language_drift),
        };
        let language = (language_key.get_fraction(2)
            < options.text_share.unwrap_or(default_text_share))
        .then(|| choose_language(language_key, options.language_count, shift));
        let seed = workload.choose_query(query_key, self.get_progress(), language);
        let correlation = (workload.dataset.topics.get_owner(seed.row_index))
            .filter(|_| correlation_key.get_fraction(0) < options.filter_correlation)
            .map(|agency_id| Correlation {
                agency_id,
                is_selected: correlation_key.get_fraction(1) < 0.5,
            });
        let filters = options.editor_filter.unwrap_or(default_filter);
        let filter = filters.choose_filter(&workload.dataset, key, correlation);
        let k = match options.editor_k.unwrap_or(default_k) {
            KChoice::Fixed(k) => k,
            KChoice::Mixed => choose_k(k_key),
        };
        workload.create_search(vec![seed], k, filter, options.editor_columns)
    }
}

/// Languages follow Zipf's law. Each unit of `shift` gradually passes each rank to the next language.
fn choose_language(key: RandomKey, language_count: u8, shift: f64) -> u8 {
    let rank = key.get_skewed(0, language_count.into());
    ((rank + (shift + key.get_fraction(1)) as u64) % u64::from(language_count)) as u8
}

/// Returns 50 for 65% of the keys, 10 to 100 for 30%, and 100 to 500 for the rest.
fn choose_k(key: RandomKey) -> usize {
    let choose_between = |minimum: f64, maximum: f64| {
        (minimum * (maximum / minimum).powf(key.get_fraction(1)) / 10.0).round() as usize * 10
    };
    match key.get_word(0) % 100 {
        0..65 => TYPICAL_K,
        65..95 => choose_between(10.0, 100.0),
        _ => choose_between(100.0, 500.0),
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn list_keys() -> impl Iterator<Item = RandomKey> {
        (0..20_000).map(|index| RandomKey(1).derive_key(index))
    }

    #[test]
    fn k_varies_from_10_to_500_around_50() {
        let values = list_keys().map(choose_k).sorted().collect_vec();
        assert_eq!([0, 5000, 15_000, 19_999].map(|index| values[index]), [10, 50, 50, 500]);
    }

    #[test]
    fn most_frequent_language_changes_with_the_shift() {
        for (shift, expected) in [(0.0, 0), (1.0, 1), (5.0, 5), (6.0, 0)] {
            let counts = list_keys().map(|key| choose_language(key, 6, shift)).counts();
            assert_eq!(counts.len(), 6);
            assert_eq!(counts.into_iter().max_by_key(|&(_, count)| count).unwrap().0, expected);
        }
    }
}
