//! Directions that groups of queries share, such as the offset of a language. Each tile stores its
//! largest product with each, which tightens its bound (docs/exact-search.md, "The tile bound").

use std::io;
use std::ops::Range;

use super::lanes::{Lanes, sum_squares, sum_terms};
use super::quantizer::{Quantizer, ResidualTerms};
use crate::codes::{LinearQuery, compute_dot, power_of_two};
use crate::kernel::{Kernel, LINE_LANES, TABLE_LANES};
use crate::memory::prefetch_elements;
use crate::stored::{Sink, Stored};

/// Index 0 of a piece's keys is its `max_key`, for queries without an anchor.
const MAX_ANCHOR_COUNT: usize = TABLE_LANES - 1;
/// At a lower cosine, a tile's largest product exceeds what the shorter rest of a query saves.
const MIN_COSINE: f32 = 0.45;
/// An anchor is the mean of at least this many queries.
const MIN_GROUP_SIZE: usize = 16;
/// The number of queries that are tried as the center of each group.
const CANDIDATE_COUNT: usize = 12;
/// The proof assumes that an anchor's bias weight has at most this magnitude.
const MAX_BIAS_WEIGHT: f64 = 16.0;
/// Times a row's norm, this covers the rounding errors of its product and of a query's rest.
const REST_SLACK: f32 = 1.0 / 1024.0;
/// Every key of a bounded row replaces this.
const EMPTY_KEY: f32 = -32.0;

/// A row's key is its product with `direction`, plus its weighted bias and norm.
pub struct Anchor {
    /// A unit vector.
    direction: Vec<f32>,
    pub bias_weight: f32,
    pub norm_weight: f32,
}

#[derive(Default)]
pub struct Anchors {
    anchors: Vec<Anchor>,
    /// For each piece, the largest keys of its bounded rows. It is empty without anchors.
    piece_keys: Vec<[f32; TABLE_LANES]>,
}

/// A unit vector as a multiple of an anchor's direction, and a rest.
pub struct Decomposition<'a> {
    pub anchor: &'a Anchor,
    pub key_index: usize,
    pub cosine: f32,
    /// An upper bound.
    pub rest_norm: f32,
}

/// Anchors are derived from queries, so they are never stored. All bounds hold without them.
impl Stored for Anchors {
    fn write_to(&self, _: &mut Sink) -> io::Result<()> {
        Ok(())
    }

    fn read_from(_: &mut &[u8]) -> Option<Self> {
        Some(Self::default())
    }
}

impl Anchors {
    /// Returns an anchor for each of the largest groups of similar `queries`.
    pub fn fit(quantizer: &Quantizer, queries: &[LinearQuery]) -> Self {
        let mut remaining = Vec::from_iter(queries.iter().map(NormalizedQuery::new));
        let mut anchors = Vec::new();
        while anchors.len() < MAX_ANCHOR_COUNT {
            // Two queries with the cosine c to their anchor have about c^2 to each other.
            let candidates = remaining.iter().take(CANDIDATE_COUNT);
            let groups = candidates
                .map(|center| list_similar(&remaining, &center.direction, MIN_COSINE.powi(2)));
            let Some(group) = groups.max_by_key(Vec::len) else { break };
            let group = list_similar(&remaining, &average_directions(&group), MIN_COSINE);
            if group.len() < MIN_GROUP_SIZE {
                break;
            }
            let anchor = Anchor::fit(quantizer, &group);
            remaining.retain(|query| multiply(&query.direction, &anchor.direction) < MIN_COSINE);
            anchors.push(anchor);
        }
        Self { anchors, piece_keys: Vec::new() }
    }

    #[cfg(test)]
    pub fn anchor_count(&self) -> usize {
        self.anchors.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let direction_bytes = self.anchors.iter().map(|anchor| size_of_val(&*anchor.direction));
        size_of_val(&*self.piece_keys) + direction_bytes.sum::<usize>()
    }

    /// Appends empty pieces until there are `piece_count`.
    pub fn resize_pieces(&mut self, piece_count: usize) {
        if !self.anchors.is_empty() {
            self.piece_keys.resize(piece_count, [EMPTY_KEY; _]);
        }
    }

    /// Adds a bounded row to a piece, whose `max_key` already covers it.
    #[inline(always)]
    pub fn add_row(
        &mut self,
        (piece_index, max_key): (usize, f32),
        residual: &[f32],
        terms: &ResidualTerms,
    ) {
        let Some(keys) = self.piece_keys.get_mut(piece_index) else { return };
        keys[0] = max_key;
        for (key, anchor) in keys[1..].iter_mut().zip(&self.anchors) {
            let weighted_terms = anchor.bias_weight * terms.bias + anchor.norm_weight * terms.norm;
            *key = key.max(multiply(residual, &anchor.direction) + weighted_terms);
        }
    }

    /// Splits a query's unit `direction` along the nearest anchor, if one is near enough.
    #[inline(always)]
    pub fn decompose_direction(&self, direction: &[f32]) -> Option<Decomposition<'_>> {
        let (mut cosine, mut nearest) = (MIN_COSINE, None);
        for (index, anchor) in self.anchors.iter().enumerate() {
            let product = multiply(direction, &anchor.direction);
            if product >= cosine {
                (cosine, nearest) = (product, Some((index + 1, anchor)));
            }
        }
        let (key_index, anchor) = nearest?;
        let squared_rest =
            sum_terms(direction, &anchor.direction, |value, axis| (value - cosine * axis).powi(2));
        let rest_norm = squared_rest.sqrt() + REST_SLACK;
        Some(Decomposition { anchor, key_index, cosine, rest_norm })
    }

    #[inline(always)]
    pub fn prefetch_keys(&self, pieces: Range<usize>) {
        prefetch_elements(self.piece_keys.get(pieces).unwrap_or_default());
    }

    /// Returns, for each lane, the key with its index of a piece that has this `max_key`.
    #[inline(always)]
    pub fn select_keys(
        &self,
        kernel: Kernel,
        (piece_index, max_key): (usize, f32),
        key_indexes: &[u32; LINE_LANES],
    ) -> Lanes {
        match self.piece_keys.get(piece_index) {
            Some(keys) => kernel.look_up_lanes(keys, key_indexes),
            None => [max_key; LINE_LANES],
        }
    }
}

impl Anchor {
    /// Returns the anchor whose key is closest to a multiple of the bound of each query of `group`.
    fn fit(quantizer: &Quantizer, group: &[&NormalizedQuery]) -> Self {
        let direction = average_directions(group);
        let (mut cosine_sum, mut rest_sum, mut bias_sum) = (0.0, 0.0, 0.0);
        for query in group {
            let cosine = f64::from(multiply(&query.direction, &direction)).max(MIN_COSINE.into());
            cosine_sum += cosine;
            rest_sum += (1.0 - cosine * cosine).max(0.0).sqrt();
            let bias_weight = query.bias_weight * quantizer.bias_unit / quantizer.residual_unit;
            bias_sum += bias_weight.clamp(-MAX_BIAS_WEIGHT, MAX_BIAS_WEIGHT);
        }
        let bias_weight = (bias_sum / cosine_sum).clamp(-MAX_BIAS_WEIGHT, MAX_BIAS_WEIGHT) as f32;
        Self { direction, bias_weight, norm_weight: (rest_sum / cosine_sum) as f32 }
    }
}

/// A query divided by the norm of its direction.
struct NormalizedQuery {
    direction: Vec<f32>,
    bias_weight: f64,
}

impl NormalizedQuery {
    fn new(query: &LinearQuery) -> Self {
        let norm = compute_dot(&query.direction, &query.direction).sqrt().max(power_of_two(-400));
        let direction = query.direction.iter().map(|value| (value / norm) as f32).collect();
        Self { direction, bias_weight: query.bias_weight / norm }
    }
}

#[inline(always)]
fn multiply(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| left * right)
}

fn list_similar<'a>(
    queries: &'a [NormalizedQuery],
    direction: &[f32],
    min_cosine: f32,
) -> Vec<&'a NormalizedQuery> {
    queries.iter().filter(|query| multiply(&query.direction, direction) >= min_cosine).collect()
}

/// Returns the mean direction of `group`, of at most unit length. It is empty if `group` is.
fn average_directions(group: &[&NormalizedQuery]) -> Vec<f32> {
    let dimension = group.first().map_or(0, |query| query.direction.len());
    let mut sums = vec![0.0; dimension];
    for query in group {
        sums.iter_mut().zip(&query.direction).for_each(|(sum, value)| *sum += value);
    }
    let norm = sum_squares(&sums).sqrt().max(1.0);
    sums.into_iter().map(|sum| sum / norm).collect()
}
