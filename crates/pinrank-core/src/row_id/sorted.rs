//! Sorts lists of IDs, and searches sorted ones.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::{Array, StringArray};
use itertools::Itertools;

use super::list::{Values, specialize};
use super::{RowIdRef, RowIds};

impl RowIds {
    /// Returns the distinct IDs, ascending.
    pub fn sort_unique(&self) -> Self {
        if self.is_ascending() {
            return self.clone();
        }
        if let Values::Integers(ids) = &self.0 {
            let mut ids = ids.to_vec();
            ids.sort_unstable();
            ids.dedup();
            return ids.into();
        }
        let mut order = self.compute_order();
        order.dedup_by_key(|&mut index| self.get_id(index as usize));
        self.take(order.into_iter().map(|index| index as usize))
    }

    /// Returns the distinct IDs, ascending, and the index there of each of these IDs.
    pub fn sort_and_locate(&self) -> (Self, Vec<u32>) {
        let (order, mut new_indexes) = (self.compute_order(), vec![0; self.len()]);
        let get_id = |&index: &u32| self.get_id(index as usize);
        let groups = order.chunk_by(|left, right| get_id(left) == get_id(right)).zip(0..);
        let ids = self.take(groups.map(|(group, new_index)| {
            group.iter().for_each(|&index| new_indexes[index as usize] = new_index);
            group[0] as usize
        }));
        (ids, new_indexes)
    }

    /// Returns the IDs, ascending, and the present index of each.
    pub fn sort_with_indexes(&self) -> (Self, Vec<u32>) {
        let order = self.compute_order();
        (self.take(order.iter().map(|&index| index as usize)), order)
    }

    /// Returns the indexes of the IDs in ascending order of those, and equal IDs by index.
    fn compute_order(&self) -> Vec<u32> {
        match &self.0 {
            Values::Strings(ids) => order_strings(ids),
            _ => specialize!(self, |get| {
                let mut rows = Vec::from_iter((0..self.len()).map(get).zip(0..));
                rows.sort_unstable();
                rows.iter().map(|row| row.1).collect()
            }),
        }
    }

    /// Returns the first two indexes of the least ID that is repeated.
    pub fn find_repetition(&self) -> Option<[usize; 2]> {
        // Sorting integers without their indexes is twice as fast.
        if self.as_integers().is_some() && self.sort_unique().len() == self.len() {
            return None;
        }
        let order = self.compute_order();
        let mut pairs = order.windows(2).map(|pair| [pair[0] as usize, pair[1] as usize]);
        pairs.find(|&[left, right]| self.get_id(left) == self.get_id(right))
    }

    /// Returns whether each ID is greater than the previous one.
    pub fn is_ascending(&self) -> bool {
        specialize!(self, |get| (1..self.len()).all(|index| get(index - 1) < get(index)))
    }

    /// For ascending IDs: returns the number of those that are less than `id`.
    pub fn count_below(&self, id: RowIdRef<'_>) -> usize {
        match (&self.0, id) {
            (Values::Integers(ids), RowIdRef::Integer(id)) => ids.partition_point(|&own| own < id),
            _ => search_range(0..self.len(), |index| self.get_id(index) < id),
        }
    }

    /// For ascending and unique IDs: returns the index of `id`.
    pub fn find_index(&self, id: RowIdRef<'_>) -> Option<usize> {
        Some(self.count_below(id)).filter(|&index| self.get(index) == Some(id))
    }

    /// For ascending and unique IDs: returns whether `id` is one of them.
    pub fn contains(&self, id: RowIdRef<'_>) -> bool {
        self.find_index(id).is_some()
    }

    /// For ascending and unique IDs: returns the indexes of those from `first` through `last`.
    pub fn find_range(&self, first: RowIdRef<'_>, last: RowIdRef<'_>) -> Range<usize> {
        let end = self.count_below(last);
        self.count_below(first)..end + usize::from(self.get(end) == Some(last))
    }

    /// Returns the IDs of two ascending lists, ascending and unique, in linear time.
    pub fn unite(&self, other: &Self) -> Self {
        self.iter().merge(other.iter()).dedup().collect()
    }

    /// Returns the index in each of two ascending lists of the IDs that they share. It takes
    /// logarithmic time if one list is short, and linear time otherwise.
    pub fn intersect(&self, other: &Self) -> Vec<(usize, usize)> {
        let lengths = (self.len(), other.len());
        match (&self.0, &other.0) {
            (Values::Integers(left), Values::Integers(right)) => {
                intersect_by(lengths, |own, index| left[own].cmp(&right[index]))
            }
            _ => intersect_by(lengths, |own, index| self.get_id(own).cmp(&other.get_id(index))),
        }
    }
}

/// Sorts by 8 bytes at a time as integers, from the first byte in which the strings differ. So a
/// common prefix is read once, and not in each comparison.
fn order_strings(strings: &StringArray) -> Vec<u32> {
    let get_bytes = |index: u32| strings.value(index as usize).as_bytes();
    let mut rows = Vec::from_iter((0..strings.len() as u32).map(|index| (0_u64, index)));
    // Each has strings that are equal up to an offset.
    let mut unsorted = vec![(0..rows.len(), 0)];
    while let Some((range, offset)) = unsorted.pop() {
        let (mut start, group) = (range.start, &mut rows[range]);
        let get_suffix = |index| get_bytes(index).get(offset..).unwrap_or_default();
        let Some(&(_, first)) = group.first() else { continue };
        let common_prefix = group.iter().fold(get_suffix(first), |prefix, &(_, index)| {
            let suffix = get_suffix(index);
            match suffix.starts_with(prefix) {
                true => prefix,
                false => &prefix[..prefix.iter().zip(suffix).take_while(|(a, b)| a == b).count()],
            }
        });
        for (key, index) in group.iter_mut() {
            let (suffix, mut word) = (&get_suffix(*index)[common_prefix.len()..], [0; 8]);
            let length = suffix.len().min(word.len());
            word[..length].copy_from_slice(&suffix[..length]);
            *key = u64::from_be_bytes(word);
        }
        group.sort_unstable();
        let next_offset = offset + common_prefix.len() + size_of::<u64>();
        for ties in group.chunk_by_mut(|left, right| left.0 == right.0) {
            // The padding of a string that ends in this word equals a NUL of another.
            if ties.len() > 8 && ties.iter().all(|row| get_bytes(row.1).len() >= next_offset) {
                unsorted.push((start..start + ties.len(), next_offset));
            } else {
                ties.sort_unstable_by_key(|&(_, index)| (get_bytes(index), index));
            }
            start += ties.len();
        }
    }
    rows.iter().map(|row| row.1).collect()
}

/// Returns the first index of `range` that does not satisfy `is_before`, which holds for a prefix.
fn search_range(mut range: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle) { middle + 1..range.end } else { range.start..middle };
    }
    range.start
}

fn intersect_by(
    (left_length, right_length): (usize, usize),
    compare: impl Fn(usize, usize) -> Ordering,
) -> Vec<(usize, usize)> {
    /// An exponential search, for a `start` that satisfies `is_before`.
    fn skip_prefix(start: usize, length: usize, is_before: impl Fn(usize) -> bool) -> usize {
        let mut step = 1;
        while start + step < length && is_before(start + step) {
            step *= 2;
        }
        search_range(start + step / 2 + 1..length.min(start + step), is_before)
    }
    let (mut left, mut right, mut pairs) = (0, 0, Vec::new());
    while left < left_length && right < right_length {
        match compare(left, right) {
            Ordering::Less => {
                left = skip_prefix(left, left_length, |index| compare(index, right).is_lt())
            }
            Ordering::Greater => {
                right = skip_prefix(right, right_length, |index| compare(left, index).is_gt())
            }
            Ordering::Equal => {
                pairs.push((left, right));
                (left, right) = (left + 1, right + 1);
            }
        }
    }
    pairs
}
