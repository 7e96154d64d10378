//! Divides a batch's queries among the machines of a job, so that they finish together.
//!
//! With equal partitions a job is as slow as its slowest machine. So each machine reads an equal
//! first partition, reports how long a part of it took, and gets a second partition by that speed.

use std::ops::Range;
use std::time::Duration;

use crate::options::Shard;

/// The percentage of the queries in the first partitions. It balances speeds up to 1.67 times apart.
const FIRST_PERCENT: u64 = 75;
/// The percentage of the queries that the machines time. One that is up to 1.5 times faster than the
/// others has their reports before its first partition ends.
const PROBE_PERCENT: u64 = 50;

pub struct QuerySplit {
    query_count: u64,
    /// The queries in the first partitions of all machines.
    first_query_count: u64,
    machine: Shard,
}

impl QuerySplit {
    /// Paced machines have equal speeds, so they get one partition each.
    pub fn new(query_count: u64, machine: Shard, is_paced: bool) -> Self {
        let first_percent = if is_paced { 100 } else { FIRST_PERCENT };
        let first_query_count = (query_count * first_percent / 100).max(machine.count);
        Self { query_count, first_query_count, machine }
    }

    pub fn select_first_queries(&self) -> Range<u64> {
        self.machine.select_range(self.first_query_count)
    }

    /// Returns the number of queries that each machine times.
    pub fn count_probe_queries(&self) -> u64 {
        (self.query_count * PROBE_PERCENT / 100 / self.machine.count).max(1)
    }

    /// `probe_durations` has the report of every machine. The result may be empty.
    pub fn select_second_queries(&self, probe_durations: &[Duration]) -> Range<u64> {
        let speeds = probe_durations.iter().map(|duration| 1.0 / (duration.as_secs_f64() + 1e-6));
        let (total_speed, machine_count) = (speeds.clone().sum::<f64>(), self.machine.count as f64);
        let first_share = self.first_query_count as f64 / self.query_count as f64 / machine_count;
        let shares =
            Vec::from_iter(speeds.map(|speed| (speed / total_speed - first_share).max(1e-9)));
        let remaining_count = (self.query_count - self.first_query_count) as f64;
        let find_start = |index: u64| {
            let fraction =
                shares[..index as usize].iter().sum::<f64>() / shares.iter().sum::<f64>();
            self.first_query_count + (fraction * remaining_count).round() as u64
        };
        find_start(self.machine.index)..find_start(self.machine.index + 1)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// Checks that the partitions cover each query once, and returns each machine's query count.
    fn count_queries(query_count: u64, seconds: &[u64], is_paced: bool) -> Vec<usize> {
        let durations = seconds.iter().copied().map(Duration::from_secs).collect_vec();
        let count = seconds.len() as u64;
        let list_queries = |index| {
            let split = QuerySplit::new(query_count, Shard { index, count }, is_paced);
            split
                .select_first_queries()
                .chain(split.select_second_queries(&durations))
                .collect_vec()
        };
        let queries = (0..count).map(list_queries).collect_vec();
        itertools::assert_equal(queries.concat().into_iter().sorted(), 0..query_count);
        queries.iter().map(Vec::len).collect()
    }

    #[test]
    fn machines_get_queries_in_proportion_to_their_speeds() {
        assert_eq!(count_queries(400, &[30, 20], false), [160, 240]);
        assert_eq!(count_queries(400, &[30, 3], false), [150, 250]);
        assert_eq!(count_queries(400, &[30, 20], true), [200, 200]);
        assert_eq!(count_queries(3, &[0, 1, 2], false), [1, 1, 1]);
        count_queries(500, &[7, 0, 9, 11, 8], false);
    }
}
