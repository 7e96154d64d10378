//! A multi-version ordered map.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use crate::{Event, KeyRange, KeyValue, Revision};

#[derive(Default)]
pub(super) struct History {
    /// Each key's retained events, in revision order.
    versions: BTreeMap<String, VecDeque<Event>>,
    /// The events since the last compaction, in revision order.
    log: VecDeque<Event>,
}

impl History {
    /// Adds an entry whose event has been compacted.
    pub(super) fn restore_entry(&mut self, entry: KeyValue) {
        self.versions.insert(entry.key.clone(), VecDeque::from([Event::Put(entry)]));
    }

    pub(super) fn append_event(&mut self, event: Event) {
        // Most keys are request IDs, which are written once.
        let events = self.versions.entry(event.key().to_owned());
        events.or_insert_with(|| VecDeque::with_capacity(1)).push_back(event.clone());
        self.log.push_back(event);
    }

    pub(super) fn get_latest(&self, key: &str) -> Option<&KeyValue> {
        find_version(self.versions.get(key)?, Revision::MAX)
    }

    /// Iterates over the entries of `range` as they were at `revision`.
    pub(super) fn scan_range<'a>(
        &'a self,
        range: &'a KeyRange,
        revision: Revision,
    ) -> impl Iterator<Item = &'a KeyValue> {
        let (start, end) = (range.start.as_str(), range.end.as_str());
        self.versions
            .range::<str, _>((Bound::Included(start), Bound::Excluded(end.max(start))))
            .filter_map(move |(_, events)| find_version(events, revision))
    }

    /// Returns the events in `range` from `first_revision` to `last_revision`, inclusive.
    pub(super) fn list_events(
        &self,
        range: &KeyRange,
        first_revision: Revision,
        last_revision: Revision,
    ) -> Vec<Event> {
        self.log
            .range(count_events_until(&self.log, first_revision - 1)..)
            .take_while(|event| event.revision() <= last_revision)
            .filter(|event| range.contains(event.key()))
            .cloned()
            .collect()
    }

    /// Discards what neither a read at `revision` or later nor a watch after it needs.
    pub(super) fn compact(&mut self, revision: Revision) {
        for event in self.log.drain(..count_events_until(&self.log, revision)) {
            let Some(events) = self.versions.get_mut(event.key()) else { continue };
            let retained_count = usize::from(find_version(events, revision).is_some());
            events.drain(..count_events_until(events, revision) - retained_count);
            if events.is_empty() {
                self.versions.remove(event.key());
            }
        }
    }
}

fn count_events_until(events: &VecDeque<Event>, revision: Revision) -> usize {
    events.partition_point(|event| event.revision() <= revision)
}

fn find_version(events: &VecDeque<Event>, revision: Revision) -> Option<&KeyValue> {
    match &events[count_events_until(events, revision).checked_sub(1)?] {
        Event::Put(entry) => Some(entry),
        Event::Delete { .. } => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_put(key: &str, mod_revision: Revision) -> Event {
        let (key, value) = (key.to_owned(), "value".into());
        Event::Put(KeyValue { key, value, create_revision: 2, mod_revision, lease: None })
    }

    #[test]
    fn compaction_frees_overwritten_and_deleted_keys() {
        let mut history = History::default();
        for revision in 2..100 {
            history.append_event(create_put("overwritten", revision));
            history.append_event(create_put("deleted", revision));
        }
        history.append_event(Event::Delete { key: "deleted".into(), revision: 100 });
        history.compact(100);
        assert!(history.log.is_empty());
        let retained: Vec<_> = history.versions.into_values().collect();
        assert_eq!(retained, [[create_put("overwritten", 99)]]);
    }
}
