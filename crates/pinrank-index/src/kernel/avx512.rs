//! The kernel for x86-64 CPUs with AVX-512 VNNI.

use std::arch::x86_64::*;
use std::array;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};

use super::{
    CodeMatrix, ExactQuery, GROUP_LINES, InstructionSet, Kernel, QUERY_GROUP, SCORE_LANES,
    TILE_ROWS, Tile, TileQuery, avx2,
};
use crate::memory::{Line, prefetch_element};

const LANES: usize = 16;

pub fn is_supported() -> bool {
    avx2::is_supported()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,popcnt")]
pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Avx512))
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    match tile.is_packed {
        true => scan_query_groups::<{ GROUP_LINES / 2 }>(tile, queries, words, upcoming),
        false => scan_query_groups::<GROUP_LINES>(tile, queries, words, upcoming),
    }
}

/// Scans a tile that stores each group of dimensions in `LINES` lines.
#[target_feature(enable = "avx512bw,avx512vnni")]
fn scan_query_groups<const LINES: usize>(
    tile: Tile,
    queries: &[TileQuery],
    words: &mut [u64],
    upcoming: &[Line],
) {
    // Four queries take 16 accumulators. More would spill registers while computing the keys.
    let first_count = queries.len() - queries.len().saturating_sub(1) / QUERY_GROUP * QUERY_GROUP;
    match first_count {
        0 => {}
        1 => scan_queries::<LINES, 1, true>(tile, queries, words, upcoming),
        2 => scan_queries::<LINES, 2, true>(tile, queries, words, upcoming),
        3 => scan_queries::<LINES, 3, true>(tile, queries, words, upcoming),
        _ => scan_queries::<LINES, QUERY_GROUP, true>(tile, queries, words, upcoming),
    }
    let query_groups = queries[first_count..].as_chunks::<QUERY_GROUP>().0;
    let word_groups = words[first_count..].as_chunks_mut::<QUERY_GROUP>().0;
    for (queries, words) in query_groups.iter().zip(word_groups) {
        scan_queries::<LINES, QUERY_GROUP, false>(tile, queries, words, &[]);
    }
}

#[target_feature(enable = "avx512bw,avx512vnni")]
#[inline]
fn scan_queries<const LINES: usize, const COUNT: usize, const PREFETCHES: bool>(
    tile: Tile,
    queries: &[TileQuery],
    words: &mut [u64],
    upcoming: &[Line],
) {
    let (queries, words) = (&queries[..COUNT], &mut words[..COUNT]);
    let groups: &[[__m512i; LINES]] = cast_slice(tile.codes);
    let mut codes: [&[i32]; COUNT] = [&[]; COUNT];
    let mut dots = [[_mm512_setzero_si512(); GROUP_LINES]; COUNT];
    for index in 0..COUNT {
        codes[index] = &cast_slice(queries[index].codes)[..groups.len()];
        dots[index] = [_mm512_set1_epi32(queries[index].terms.initial_dot); GROUP_LINES];
    }
    // A burst of prefetches stalls the multiplications, so they are spread evenly over the loop.
    let upcoming: &[u8] = cast_slice(upcoming);
    let prefetch_stride = upcoming.len().div_ceil(tile.codes.len());
    for (group_index, group) in groups.iter().enumerate() {
        if PREFETCHES {
            for line in 0..LINES {
                prefetch_element(upcoming, (group_index * LINES + line) * prefetch_stride);
            }
        }
        let group = unpack_group(group);
        for index in 0..COUNT {
            let codes = _mm512_set1_epi32(codes[index][group_index]);
            for (dot, &rows) in dots[index].iter_mut().zip(&group) {
                *dot = _mm512_dpbusd_epi32(*dot, rows, codes);
            }
        }
    }
    let [scales, biases, errors]: &[[__m512; GROUP_LINES]; 3] = cast_ref(tile.terms);
    let masks: &mut [[u16; GROUP_LINES]] = cast_slice_mut(words);
    for ((query, dots), masks) in queries.iter().zip(&dots).zip(masks) {
        for line in 0..GROUP_LINES {
            let key = _mm512_mul_ps(biases[line], _mm512_set1_ps(query.terms.bias_weight));
            let key = _mm512_fmadd_ps(errors[line], _mm512_set1_ps(query.terms.error_weight), key);
            let key = _mm512_fmadd_ps(scales[line], _mm512_cvtepi32_ps(dots[line]), key);
            masks[line] =
                _mm512_cmp_ps_mask::<_CMP_GE_OQ>(key, _mm512_set1_ps(query.terms.min_key));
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

#[target_feature(enable = "avx512f")]
pub fn transpose_rows(matrix: CodeMatrix, positions: &[u32; TILE_ROWS], output: &mut [Line]) {
    let blocks: &mut [[[__m512i; GROUP_LINES]; LANES]] = cast_slice_mut(output);
    for (line, positions) in positions.as_chunks::<LANES>().0.iter().enumerate() {
        for (block_index, groups) in blocks.iter_mut().enumerate() {
            let mut block = [_mm512_setzero_si512(); LANES];
            for (register, &position) in block.iter_mut().zip(positions) {
                *register = load_line(matrix, position, block_index);
            }
            for (group, &column) in groups.iter_mut().zip(&transpose_block(block)) {
                group[line] = column;
            }
        }
    }
}

#[target_feature(enable = "avx512vnni")]
#[inline]
pub fn multiply_row(row: &[Line], query: &[Line]) -> [i32; 4] {
    let mut sums = _mm512_setzero_si512();
    for (&row, &query) in row.iter().zip(query) {
        sums = _mm512_dpbusd_epi32(sums, cast(row), cast(query));
    }
    let [low, high] = cast(sums);
    avx2::add_halves(_mm256_add_epi32(low, high))
}

#[target_feature(enable = "avx512bw,bmi1,popcnt")]
pub fn expand_words(words: &[u64], start: u32, output: &mut Vec<u32>) {
    if is_x86_feature_detected!("avx512vbmi2") {
        // SAFETY: The one additional CPU feature was just detected.
        unsafe { compress_bit_indexes(words, start, output) }
    } else {
        avx2::expand_words(words, start, output);
    }
}

#[target_feature(enable = "avx512vl")]
pub fn score_rows(query: &ExactQuery, rows: [&[f32]; SCORE_LANES]) -> [f64; SCORE_LANES] {
    query.score_rows(
        rows,
        #[inline]
        |block| cast(avx2::transpose_block(cast(block))),
    )
}

/// Expands words of up to 16 set bits without a branch that depends on their contents.
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
fn compress_bit_indexes(words: &[u64], start: u32, output: &mut Vec<u32>) {
    let bit_indexes: __m512i = cast(array::from_fn::<u8, TILE_ROWS, _>(|index| index as u8));
    output.reserve(words.len() * TILE_ROWS);
    let spare = output.spare_capacity_mut();
    let mut length = 0;
    for (chunk_index, chunk) in words.chunks(u64::BITS as usize).enumerate() {
        let mut nonzero_words = find_nonzero_words(chunk);
        while nonzero_words != 0 {
            let word_index = nonzero_words.trailing_zeros();
            nonzero_words &= nonzero_words - 1;
            let word = chunk[word_index as usize];
            let first_bit = start + (chunk_index as u32 * u64::BITS + word_index) * u64::BITS;
            let end = length + word.count_ones() as usize;
            let mut indexes = _mm512_maskz_compress_epi8(word, bit_indexes);
            while length < end {
                let offsets = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(indexes));
                let values = _mm512_add_epi32(_mm512_set1_epi32(first_bit as i32), offsets);
                let destination = spare[length..length + LANES].as_mut_ptr();
                // SAFETY: `destination` points to 16 elements of 4 bytes.
                unsafe { _mm512_storeu_si512(destination.cast(), values) };
                length += LANES;
                indexes = _mm512_alignr_epi32::<4>(indexes, indexes);
            }
            length = end;
        }
    }
    // SAFETY: The loop initialized the first `length` spare elements.
    unsafe { output.set_len(output.len() + length) };
}

/// Returns one bit for each of up to 64 `words`.
#[target_feature(enable = "avx512f")]
#[inline]
fn find_nonzero_words(words: &[u64]) -> u64 {
    let (registers, rest) = words.as_chunks::<8>();
    let rest_bits = rest.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0));
    registers.iter().rfold(rest_bits, |bits, &words| {
        bits << 8 | u64::from(_mm512_test_epi64_mask(cast(words), cast(words)))
    })
}

#[inline(always)]
fn load_line(matrix: CodeMatrix, position: u32, line_index: usize) -> __m512i {
    cast(matrix.lines[position as usize * matrix.lines_per_row + line_index])
}

/// Returns the even and the odd 128-bit quarters of the concatenation of two registers.
#[target_feature(enable = "avx512f")]
#[inline]
fn deinterleave_quarters(first: __m512i, second: __m512i) -> [__m512i; 2] {
    [_mm512_shuffle_i32x4::<0x88>(first, second), _mm512_shuffle_i32x4::<0xDD>(first, second)]
}

/// Transposes a 16 x 16 matrix of 32-bit values.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose_block(mut block: [__m512i; LANES]) -> [__m512i; LANES] {
    // Interleaving twice transposes the 4 x 4 matrix in each quarter of four registers.
    for quad in block.as_chunks_mut().0 {
        for _ in 0..2 {
            *quad = [
                _mm512_unpacklo_epi32(quad[0], quad[2]),
                _mm512_unpackhi_epi32(quad[0], quad[2]),
                _mm512_unpacklo_epi32(quad[1], quad[3]),
                _mm512_unpackhi_epi32(quad[1], quad[3]),
            ];
        }
    }
    for index in 0..4 {
        let [even_low, odd_low] = deinterleave_quarters(block[index], block[index + 4]);
        let [even_high, odd_high] = deinterleave_quarters(block[index + 8], block[index + 12]);
        [block[index], block[index + 8]] = deinterleave_quarters(even_low, even_high);
        [block[index + 4], block[index + 12]] = deinterleave_quarters(odd_low, odd_high);
    }
    block
}
