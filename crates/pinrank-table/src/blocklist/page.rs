//! Lists barred IDs in pages. A page costs its length plus the changes since the file was written.

use std::cmp::Reverse;

use super::{BlocklistEntry, LoadedBlocklist};

/// Orders barred IDs by version, newest first, then by reason and ID. An ID keeps its key until its
/// bar is lifted, so pages from different versions neither repeat nor miss an ID that stays barred.
pub type PageKey<'a> = (Reverse<u64>, &'a str, i64);

/// Returns the position of a barred ID in the listing.
pub fn get_page_key<'a>(&(id, entry): &(i64, &'a BlocklistEntry)) -> PageKey<'a> {
    (Reverse(entry.version), &entry.reason, id)
}

impl LoadedBlocklist {
    /// Returns the number of barred IDs.
    pub fn count_ids(&self) -> usize {
        let changed_ids = || self.blocklist.get_effects().keys().copied();
        self.file.count_ids() + changed_ids().filter(|&id| self.find_entry(id).is_some()).count()
            - changed_ids().filter(|&id| self.file.find_entry(id).is_some()).count()
    }

    /// Blocks. Returns the first `limit` barred IDs whose keys are at least `first_key`.
    pub fn list_page(
        &self,
        first_key: Option<PageKey<'_>>,
        limit: usize,
    ) -> Vec<(i64, &BlocklistEntry)> {
        let effects = self.blocklist.get_effects();
        let changed = effects.keys().filter_map(|&id| Some((id, self.find_entry(id)?)));
        let mut page =
            Vec::from_iter(changed.filter(|entry| Some(get_page_key(entry)) >= first_key));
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
    use crate::blocklist::{Blocklist, BlocklistChange, BlocklistFile};

    fn generate_blocklist(rng: &mut StdRng, first_version: u64) -> Arc<Blocklist> {
        let changes = (0..40).map(|index| {
            let ids = BTreeSet::from_iter((0..5).map(|_| rng.random_range(-100..100)));
            let reason = rng.random_range(0..2).to_string();
            let entry = BlocklistEntry { version: first_version + index / 4, reason };
            let entry = rng.random_bool(0.8).then_some(entry);
            Arc::new(BlocklistChange { ids: Vec::from_iter(ids), entry })
        });
        Arc::new(Blocklist { changes: changes.collect(), ..Blocklist::default() })
    }

    #[test]
    fn pages_equal_the_sorted_list() {
        for seed in 0..50 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let stored =
                LoadedBlocklist { blocklist: generate_blocklist(rng, 1), file: Arc::default() };
            let file = BlocklistFile::decode(&stored.encode_file().unwrap()).unwrap();
            let loaded =
                LoadedBlocklist { blocklist: generate_blocklist(rng, 100), file: file.into() };
            let mut expected = loaded.list_entries();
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
