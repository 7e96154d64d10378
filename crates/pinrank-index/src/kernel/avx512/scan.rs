//! Bounds tiles for up to four queries at once.

use std::arch::x86_64::*;
use std::array;
use std::ops::Range;

use bytemuck::{cast, cast_mut, cast_ref, cast_slice, cast_slice_mut};

use super::LANES;
use crate::kernel::{
    GROUP_LINES, MAX_SELECTED_QUERIES, PrefixQueries, PrefixTerms, PrefixTile, QUERY_GROUP,
    TERM_FRACTION_BITS, Tile, TileQuery,
};
use crate::memory::{Line, prefetch_element};

/// One 32-bit lane for each row of a tile.
type TileLanes = [__m512i; GROUP_LINES];

/// Up to this many groups of queries share the prefetching of a tile.
const MAX_PREFETCHING_GROUPS: usize = 8;

/// Evaluates `$body` for each group of `$query_count` queries, with the index of its first query,
/// their number `COUNT`, and the number of `PREFETCHES` for each group of dimensions.
///
/// Four queries take 16 accumulators. More would spill registers while computing the keys.
macro_rules! for_each_query_group {
    ($query_count:expr, |$start:ident| $body:expr) => {{
        let (query_count, mut $start): (usize, _) = ($query_count, 0);
        let (whole_count, prefetching_count) =
            (query_count / QUERY_GROUP, count_prefetching_groups(query_count));
        while $start < whole_count * QUERY_GROUP {
            match $start / QUERY_GROUP {
                index if index >= prefetching_count => for_each_query_group!(QUERY_GROUP, 0, $body),
                _ if prefetching_count >= GROUP_LINES => {
                    for_each_query_group!(QUERY_GROUP, 1, $body)
                }
                _ => for_each_query_group!(QUERY_GROUP, GROUP_LINES, $body),
            }
            $start += QUERY_GROUP;
        }
        match query_count % QUERY_GROUP {
            1 => for_each_query_group!(1, GROUP_LINES, $body),
            2 => for_each_query_group!(2, GROUP_LINES, $body),
            3 => for_each_query_group!(3, GROUP_LINES, $body),
            _ => {}
        }
    }};
    ($count:expr, $prefetches:expr, $body:expr) => {{
        const COUNT: usize = $count;
        const PREFETCHES: usize = $prefetches;
        $body
    }};
}

fn count_prefetching_groups(query_count: usize) -> usize {
    query_count.div_ceil(QUERY_GROUP).min(MAX_PREFETCHING_GROUPS)
}

/// Spreads the prefetches of some lines evenly over a kernel's loops. A burst would stall them.
struct Prefetcher<'a> {
    bytes: &'a [u8],
    /// The bytes for each group of queries and group of dimensions.
    step: usize,
}

impl<'a> Prefetcher<'a> {
    #[inline(always)]
    fn new(lines: &'a [Line], group_count: usize, query_count: usize) -> Self {
        let step_count = (group_count * count_prefetching_groups(query_count)).max(1);
        Self {
            bytes: cast_slice(lines),
            step: (size_of_val(lines) as u32).div_ceil(step_count as u32) as usize,
        }
    }
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    match tile.is_packed {
        true => scan_lines::<{ GROUP_LINES / 2 }>(tile, queries, words, upcoming),
        false => scan_lines::<GROUP_LINES>(tile, queries, words, upcoming),
    }
}

/// Scans a tile that stores each group of dimensions in `LINES` lines.
#[target_feature(enable = "avx512bw,avx512vnni")]
fn scan_lines<const LINES: usize>(
    tile: Tile,
    queries: &[TileQuery],
    words: &mut [u64],
    upcoming: &[Line],
) {
    let [scales, biases, errors]: &[[__m512; GROUP_LINES]; 3] = cast_ref(tile.terms);
    let masks: &mut [[u16; GROUP_LINES]] = cast_slice_mut(&mut words[..queries.len()]);
    let groups = cast_slice(tile.codes);
    let prefetcher = &mut Prefetcher::new(upcoming, groups.len(), queries.len());
    for_each_query_group!(queries.len(), |start| {
        let queries = &queries[start..][..COUNT];
        let mut codes: [&[i32]; COUNT] = [&[]; COUNT];
        let mut dots = [[_mm512_setzero_si512(); GROUP_LINES]; COUNT];
        for index in 0..COUNT {
            codes[index] = cast_slice(queries[index].codes);
            dots[index] = [_mm512_set1_epi32(queries[index].terms.initial_dot); GROUP_LINES];
        }
        add_products::<LINES, COUNT, PREFETCHES>(&mut dots, groups, &mut codes, prefetcher);
        for ((query, dots), masks) in queries.iter().zip(&dots).zip(&mut masks[start..][..COUNT]) {
            for line in 0..GROUP_LINES {
                let key = _mm512_mul_ps(biases[line], _mm512_set1_ps(query.terms.bias_weight));
                let key =
                    _mm512_fmadd_ps(errors[line], _mm512_set1_ps(query.terms.error_weight), key);
                let key = _mm512_fmadd_ps(scales[line], _mm512_cvtepi32_ps(dots[line]), key);
                masks[line] =
                    _mm512_cmp_ps_mask::<_CMP_GE_OQ>(key, _mm512_set1_ps(query.terms.min_key));
            }
        }
    });
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_prefix(
    tile: &PrefixTile<2>,
    queries: &PrefixQueries,
    members: &[u32],
    words: &mut [u64],
    upcoming: [&[Line]; 2],
) {
    let mut tile = PrefixLanes::new(tile, upcoming, members.len());
    for_each_query_group!(members.len(), |start| {
        let group = members[start..][..COUNT].iter().map(|&member| queries.get_query(member));
        let (keys, min_keys) = tile.compute_keys::<COUNT, PREFETCHES>(group);
        for (index, word) in words[start..][..COUNT].iter_mut().enumerate() {
            for (mask, key) in cast_mut::<_, [u16; GROUP_LINES]>(word).iter_mut().zip(keys[index]) {
                *mask = _mm512_cmpge_epi32_mask(key, _mm512_set1_epi32(*min_keys[index]));
            }
        }
    });
}

#[target_feature(enable = "avx512bw,avx512vl,avx512vnni,popcnt")]
pub fn select_members(
    tile: &PrefixTile<1>,
    queries: &PrefixQueries,
    range: Range<u32>,
    members: &mut Vec<u32>,
    upcoming: [&[Line]; 1],
) {
    let mut tile = PrefixLanes::new(tile, upcoming, range.len());
    let (mut queries, mut masks) = (queries.iter_queries(range.start), [0; MAX_SELECTED_QUERIES]);
    for_each_query_group!(range.len(), |start| {
        let (keys, min_keys) = tile.compute_keys::<COUNT, PREFETCHES>(&mut queries);
        for (index, mask) in masks[start..][..COUNT].iter_mut().enumerate() {
            let [first, second, third, fourth] = keys[index];
            let max_keys =
                _mm512_max_epi32(_mm512_max_epi32(first, second), _mm512_max_epi32(third, fourth));
            *mask = _mm512_cmpge_epi32_mask(max_keys, _mm512_set1_epi32(*min_keys[index]));
        }
    });
    let lane_indexes: __m512i = cast(array::from_fn::<u32, LANES, _>(|lane| lane as u32));
    for (start, &masks) in range.step_by(LANES).zip(masks.as_chunks::<LANES>().0) {
        let selected = _mm256_test_epi16_mask(cast(masks), cast(masks));
        let indexes = _mm512_add_epi32(lane_indexes, _mm512_set1_epi32(start as i32));
        let member_count = members.len() + selected.count_ones() as usize;
        members.extend(cast::<_, [u32; LANES]>(_mm512_mask_compress_epi32(
            indexes, selected, indexes,
        )));
        members.truncate(member_count);
    }
}

/// A [`PrefixTile`] in register format.
struct PrefixLanes<'a, const RUNS: usize> {
    runs: [&'a [TileLanes]; RUNS],
    prefetchers: [Prefetcher<'a>; RUNS],
    /// Each row's bias and error norm.
    terms: TileLanes,
}

impl<'a, const RUNS: usize> PrefixLanes<'a, RUNS> {
    #[target_feature(enable = "avx512f")]
    #[inline]
    fn new(tile: &PrefixTile<'a, RUNS>, upcoming: [&'a [Line]; RUNS], query_count: usize) -> Self {
        let [biases, errors]: [[__m256i; GROUP_LINES]; 2] = cast([*tile.biases, *tile.errors]);
        let terms = array::from_fn(|line| {
            let errors = _mm512_slli_epi32::<16>(_mm512_cvtepu16_epi32(errors[line]));
            _mm512_or_si512(_mm512_cvtepu16_epi32(biases[line]), errors)
        });
        let runs: [&[TileLanes]; RUNS] = tile.codes.map(cast_slice);
        let prefetchers =
            array::from_fn(|run| Prefetcher::new(upcoming[run], runs[run].len(), query_count));
        Self { runs, prefetchers, terms }
    }

    /// Returns the keys of the next `COUNT` of `queries`, and their thresholds.
    #[target_feature(enable = "avx512bw,avx512vnni")]
    #[inline]
    fn compute_keys<'q, const COUNT: usize, const PREFETCHES: usize>(
        &mut self,
        mut queries: impl Iterator<Item = (&'q PrefixTerms, &'q [i32])>,
    ) -> ([TileLanes; COUNT], [&'q i32; COUNT]) {
        let mut codes: [&[i32]; COUNT] = [&[]; COUNT];
        let (mut keys, mut min_keys) = ([self.terms; COUNT], [&0; COUNT]);
        for index in 0..COUNT {
            let (terms, query_codes) = queries.next().expect("a group has COUNT queries");
            (codes[index], min_keys[index]) = (query_codes, &terms.min_key);
            let weights = _mm512_set1_epi32(cast(terms.weights));
            for key in &mut keys[index] {
                *key = _mm512_srai_epi32::<TERM_FRACTION_BITS>(_mm512_madd_epi16(*key, weights));
            }
        }
        for (groups, prefetcher) in self.runs.iter().zip(&mut self.prefetchers) {
            add_products::<GROUP_LINES, COUNT, PREFETCHES>(
                &mut keys, groups, &mut codes, prefetcher,
            );
        }
        (keys, min_keys)
    }
}

/// Adds the products of `groups` and of the next words of each query's `codes` to its `sums`.
#[target_feature(enable = "avx512bw,avx512vnni")]
#[inline]
fn add_products<const LINES: usize, const COUNT: usize, const PREFETCHES: usize>(
    sums: &mut [TileLanes; COUNT],
    groups: &[[__m512i; LINES]],
    codes: &mut [&[i32]; COUNT],
    prefetcher: &mut Prefetcher,
) {
    let mut words: [&[i32]; COUNT] = [&[]; COUNT];
    for index in 0..COUNT {
        (words[index], codes[index]) = codes[index].split_at(groups.len());
    }
    // Without lines to prefetch, the loop repeats one that is in the cache.
    let (upcoming, step) = match prefetcher.bytes {
        [] => (cast_slice(groups), 0),
        bytes => (bytes, prefetcher.step),
    };
    if PREFETCHES > 0 {
        prefetcher.bytes = prefetcher.bytes.get(groups.len() * step..).unwrap_or_default();
    }
    for (group_index, group) in groups.iter().enumerate() {
        for index in 0..PREFETCHES.min(LINES) {
            prefetch_element(upcoming, group_index * step + index * step / PREFETCHES.min(LINES));
        }
        let group = unpack_group(group);
        for (sums, words) in sums.iter_mut().zip(words) {
            // SAFETY: `split_at` gave each query one word for each of `groups`.
            let word = _mm512_set1_epi32(unsafe { *words.get_unchecked(group_index) });
            for (sum, &rows) in sums.iter_mut().zip(&group) {
                *sum = _mm512_dpbusd_epi32(*sum, rows, word);
            }
        }
    }
}

/// Returns the codes of one group of dimensions. Unpacking uses ports that multiplying leaves idle.
#[target_feature(enable = "avx512f")]
#[inline]
fn unpack_group<const LINES: usize>(lines: &[__m512i; LINES]) -> [__m512i; GROUP_LINES] {
    if LINES == GROUP_LINES {
        return cast(*lines);
    }
    let mask = _mm512_set1_epi8(0xF0_u8 as i8);
    [
        _mm512_and_si512(lines[0], mask),
        _mm512_and_si512(_mm512_slli_epi32::<4>(lines[0]), mask),
        _mm512_and_si512(lines[1], mask),
        _mm512_and_si512(_mm512_slli_epi32::<4>(lines[1]), mask),
    ]
}
