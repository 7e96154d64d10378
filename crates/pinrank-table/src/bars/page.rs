//! Lists barred IDs in pages. A page costs its length plus the changes since the file was written.

use std::cmp::Reverse;

use super::{Bar, LoadedBars};

/// Orders barred IDs by version, newest first, then by reason and ID. An ID keeps its key until its
/// bar is lifted, so pages from different versions neither repeat nor miss an ID that stays barred.
pub type PageKey<'a> = (Reverse<u64>, &'a str, i64);

/// Returns the position of a barred ID in the listing.
pub fn get_page_key<'a>(&(id, bar): &(i64, &'a Bar)) -> PageKey<'a> {
    (Reverse(bar.version), &bar.reason, id)
}

impl LoadedBars {
    /// Returns the number of barred IDs.
    pub fn count_ids(&self) -> usize {
        let changed_ids = || self.bars.get_effects().keys().copied();
        self.file.count_ids() + changed_ids().filter(|&id| self.find_bar(id).is_some()).count()
            - changed_ids().filter(|&id| self.file.find_bar(id).is_some()).count()
    }

    /// Blocks. Returns the first `limit` barred IDs whose keys are at least `first_key`.
    pub fn list_page(&self, first_key: Option<PageKey<'_>>, limit: usize) -> Vec<(i64, &Bar)> {
        let effects = self.bars.get_effects();
        let changed = effects.keys().filter_map(|&id| Some((id, self.find_bar(id)?)));
        let mut page = Vec::from_iter(changed.filter(|bar| Some(get_page_key(bar)) >= first_key));
        if page.len() > limit {
            page.select_nth_unstable_by_key(limit, get_page_key);
            page.truncate(limit);
        }
        let stored = self.file.iter_in_page_order(first_key);
        page.extend(stored.filter(|(id, _)| !effects.contains_key(id)).take(limit));
        page.sort_by_key(get_page_key);
        page.truncate(limit);
        page
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::bars::{BarChange, BarFile, Bars};

    fn generate_bars(rng: &mut StdRng, first_version: u64) -> Arc<Bars> {
        let changes = (0..40).map(|index| {
            let ids = BTreeSet::from_iter((0..5).map(|_| rng.random_range(-100..100)));
            let reason = rng.random_range(0..2).to_string();
            let bar = Bar { version: first_version + index / 4, reason };
            let bar = rng.random_bool(0.8).then_some(bar);
            Arc::new(BarChange { ids: Vec::from_iter(ids), bar })
        });
        Arc::new(Bars { changes: changes.collect(), ..Bars::default() })
    }

    #[test]
    fn pages_equal_the_sorted_list() {
        for seed in 0..50 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let stored = LoadedBars { bars: generate_bars(rng, 1), file: Arc::default() };
            let file = BarFile::decode(&stored.encode_file().unwrap()).unwrap();
            let loaded = LoadedBars { bars: generate_bars(rng, 100), file: file.into() };
            let mut expected = loaded.list_bars();
            expected.sort_by_key(get_page_key);
            assert_eq!(loaded.count_ids(), expected.len());
            assert_eq!(loaded.list_page(None, usize::MAX), expected);
            for (index, first) in expected.iter().enumerate() {
                let page = loaded.list_page(Some(get_page_key(first)), 7);
                assert_eq!(page, expected[index..expected.len().min(index + 7)]);
            }
        }
    }
}
