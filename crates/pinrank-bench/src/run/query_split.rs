//! Divides a batch's queries among the machines of a job, so that they finish together.
//!
//! With equal shares a job is as slow as its slowest machine, and speeds change during a batch. So the
//! machines take partitions of decreasing length from one list. See journal/consumer-rate.md.

use std::ops::Range;

use crate::options::Shard;

/// A shorter partition would end before the next one's first row has arrived.
const MIN_PARTITION_LENGTH: u64 = 4;

/// Returns the queries of each partition. Each round of `machine_count` has half of those that remain.
/// Paced machines have equal speeds, so they get one partition each.
pub fn split_queries(query_count: u64, machine_count: u64, is_paced: bool) -> Vec<Range<u64>> {
    let (mut partitions, mut start) = (Vec::new(), 0);
    while start < query_count {
        let remaining_count = query_count - start;
        let is_last = is_paced || remaining_count < 2 * machine_count * MIN_PARTITION_LENGTH;
        let round_length = if is_last { remaining_count } else { remaining_count / 2 };
        partitions.extend((0..machine_count).map(|index| {
            let range = Shard { index, count: machine_count }.select_range(round_length);
            start + range.start..start + range.end
        }));
        start += round_length;
    }
    partitions
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::*;

    #[test]
    fn partitions_cover_each_query_once_and_none_is_empty() {
        for (query_count, machine_count, is_paced) in iproduct!(5..600, 1..=5, [false, true]) {
            let partitions = split_queries(query_count, machine_count, is_paced);
            assert!(partitions.iter().all(|partition| !partition.is_empty()));
            assert_eq!(partitions.len() as u64 % machine_count, 0);
            itertools::assert_equal(partitions.into_iter().flatten(), 0..query_count);
        }
    }

    #[test]
    fn partitions_shrink_unless_the_job_is_paced() {
        let list_lengths =
            |is_paced| split_queries(500, 2, is_paced).into_iter().map(Range::count).collect_vec();
        assert_eq!(list_lengths(false), [125, 125, 62, 63, 31, 31, 15, 16, 8, 8, 4, 4, 4, 4]);
        assert_eq!(list_lengths(true), [250, 250]);
    }
}
