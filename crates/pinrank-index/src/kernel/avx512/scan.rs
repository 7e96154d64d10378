//! Bounds tiles for up to four queries at once.

use std::arch::x86_64::*;
use std::ptr;

use bytemuck::{cast, cast_mut, cast_ref, cast_slice};

use crate::kernel::{GROUP_LINES, QUERY_GROUP, QueryTerms, Tile, TileQuery, TileTerms};
use crate::memory::{Line, prefetch_element};

/// One 32-bit lane for each row of a tile.
type TileLanes = [__m512i; GROUP_LINES];

/// Up to this many groups of queries share the prefetching of a tile.
const MAX_PREFETCHING_GROUPS: usize = 8;

/// Evaluates `$body` for each group of `$query_count` queries, with the index of its first query,
/// their number `COUNT`, and the number of `PREFETCHES` for each group of dimensions, which is
/// zero for whole groups unless `$prefetches_lines`.
///
/// Four queries take 16 accumulators. More would spill registers while computing the keys.
macro_rules! for_each_query_group {
    (@$count:expr, $prefetches:expr, $body:expr) => {{
        const COUNT: usize = $count;
        const PREFETCHES: usize = $prefetches;
        $body
    }};
    ($query_count:expr, $prefetches_lines:expr, |$start:ident| $body:expr) => {{
        let (query_count, mut $start): (usize, _) = ($query_count, 0);
        let (whole_count, prefetching_count) =
            (query_count / QUERY_GROUP, count_prefetching_groups(query_count) * usize::from($prefetches_lines));
        while $start < whole_count * QUERY_GROUP {
            match $start / QUERY_GROUP {
                index if index >= prefetching_count => for_each_query_group!(@QUERY_GROUP, 0, $body),
                _ if prefetching_count >= GROUP_LINES => {
                    for_each_query_group!(@QUERY_GROUP, 1, $body)
                }
                _ => for_each_query_group!(@QUERY_GROUP, GROUP_LINES, $body),
            }
            $start += QUERY_GROUP;
        }
        match query_count % QUERY_GROUP {
            1 => for_each_query_group!(@1, GROUP_LINES, $body),
            2 => for_each_query_group!(@2, GROUP_LINES, $body),
            3 => for_each_query_group!(@3, GROUP_LINES, $body),
            _ => {}
        }
    }};
}

fn count_prefetching_groups(query_count: usize) -> usize {
    query_count.div_ceil(QUERY_GROUP).min(MAX_PREFETCHING_GROUPS)
}

/// Spreads the prefetches of some lines evenly over a kernel's loops. A burst would stall them.
struct Prefetcher<'a> {
    bytes: &'a [u8],
    offset: usize,
    /// The bytes for each group of queries and group of dimensions.
    step: usize,
}

impl<'a> Prefetcher<'a> {
    #[inline(always)]
    fn new<const LINES: usize>(
        lines: &'a [Line],
        groups: &'a [[__m512i; LINES]],
        query_count: usize,
    ) -> Self {
        if lines.is_empty() {
            // The loop then repeats a line that is in the cache.
            return Self { bytes: cast_slice(groups), offset: 0, step: 0 };
        }
        let step_count = (groups.len() * count_prefetching_groups(query_count)).max(1);
        let step = (size_of_val(lines) as u32).div_ceil(step_count as u32) as usize;
        Self { bytes: cast_slice(lines), offset: 0, step }
    }

    /// Advances by one step with `PREFETCHES` instructions, but at most `LINES`.
    #[inline(always)]
    fn prefetch_lines<const PREFETCHES: usize, const LINES: usize>(&mut self) {
        for index in 0..PREFETCHES.min(LINES) {
            prefetch_element(self.bytes, self.offset + index * self.step / PREFETCHES.min(LINES));
        }
        self.offset += if PREFETCHES > 0 { self.step } else { 0 };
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
    let groups = cast_slice(tile.codes);
    let prefetcher = &mut Prefetcher::new(upcoming, groups, queries.len());
    for_each_query_group!(queries.len(), !upcoming.is_empty(), |start| {
        let queries = &queries[start..][..COUNT];
        let mut codes = [ptr::null(); COUNT];
        let mut dots = [[_mm512_setzero_si512(); GROUP_LINES]; COUNT];
        for index in 0..COUNT {
            codes[index] = cast_slice::<_, i32>(queries[index].codes)[..groups.len()].as_ptr();
            dots[index] = [_mm512_set1_epi32(queries[index].terms.initial_dot); GROUP_LINES];
        }
        // SAFETY: Each of `codes` comes from a slice with one word for each group.
        unsafe { add_products::<LINES, COUNT, PREFETCHES>(&mut dots, groups, codes, prefetcher) };
        for ((query, dots), word) in queries.iter().zip(dots).zip(&mut words[start..][..COUNT]) {
            compare_keys(tile.terms, &query.terms, dots, word);
        }
    });
}

/// Sets `word` to the rows whose key, from their inner products `dots`, reaches the query's minimum.
#[target_feature(enable = "avx512f")]
#[inline]
fn compare_keys(rows: &TileTerms, query: &QueryTerms, dots: TileLanes, word: &mut u64) {
    let [scales, biases, errors]: &[[__m512; GROUP_LINES]; 3] = cast_ref(rows);
    let QueryTerms { bias_weight, error_weight, min_key, .. } = *query;
    for (line, mask) in cast_mut::<_, [u16; GROUP_LINES]>(word).iter_mut().enumerate() {
        let key = _mm512_mul_ps(biases[line], _mm512_set1_ps(bias_weight));
        let key = _mm512_fmadd_ps(errors[line], _mm512_set1_ps(error_weight), key);
        let key = _mm512_fmadd_ps(scales[line], _mm512_cvtepi32_ps(dots[line]), key);
        *mask = _mm512_cmp_ps_mask::<_CMP_GE_OQ>(key, _mm512_set1_ps(min_key));
    }
}

/// Adds the products of `groups` and of each query's `codes` to its `sums`.
///
/// # Safety
/// Each of `codes` must point to at least `groups.len()` words.
#[target_feature(enable = "avx512bw,avx512vnni")]
#[inline]
unsafe fn add_products<const LINES: usize, const COUNT: usize, const PREFETCHES: usize>(
    sums: &mut [TileLanes; COUNT],
    groups: &[[__m512i; LINES]],
    codes: [*const i32; COUNT],
    prefetcher: &mut Prefetcher,
) {
    for (word_index, group) in groups.iter().enumerate() {
        prefetcher.prefetch_lines::<PREFETCHES, LINES>();
        let group = unpack_group(group);
        for (sums, words) in sums.iter_mut().zip(codes) {
            // SAFETY: The caller guarantees that the word exists.
            let word = _mm512_set1_epi32(unsafe { *words.add(word_index) });
            for (sum, &rows) in sums.iter_mut().zip(&group) {
                *sum = _mm512_dpbusd_epi32(*sum, rows, word);
            }
        }
    }
}

/// Returns the codes of one group of dimensions. Unpacking uses ports that multiplying leaves idle.
#[target_feature(enable = "avx512f")]
#[inline]
pub fn unpack_group<const LINES: usize>(lines: &[__m512i; LINES]) -> [__m512i; GROUP_LINES] {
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
