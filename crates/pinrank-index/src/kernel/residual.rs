//! The data formats of the kernel that bounds rows from residuals with a 16-bit key
//! (docs/exact-search.md, "The residual key").

use bytemuck::{Pod, Zeroable};

use super::{GROUP_DIMENSIONS, GROUP_LINES, QUERY_GROUP, TILE_ROWS};
use crate::memory::{LINE_BYTES, Line, prefetch_element, prefetch_elements};

/// The axes whose 4-bit codes share a 32-bit lane. The low nibbles hold the first four.
pub const STEP_AXES: usize = 2 * GROUP_DIMENSIONS;
/// The leading axes, which hold much of each norm, have 7-bit codes in one byte each.
pub const WIDE_AXES: usize = 16;
pub const WIDE_STEPS: usize = WIDE_AXES / STEP_AXES;
pub const WIDE_GROUPS: usize = WIDE_AXES / GROUP_DIMENSIONS;
pub const MAX_STAGE_COUNT: usize = 7;
/// The clusters whose minimum keys fit the 16 bytes of one byte shuffle.
pub const MAX_TILE_CLUSTERS: usize = 8;
/// The members of one kernel call, whose indexes are bytes.
pub const MAX_STAGED_MEMBERS: usize = 256;
/// The 32-bit values of a line.
pub const LINE_LANES: usize = 16;
/// The vectors that [`super::Kernel::multiply_columns`] and `project_vectors` take at once.
pub const PRODUCT_ROWS: usize = 8;

/// The codes of [`STEP_AXES`] axes of a tile, or of half as many wide ones. [`locate_row`] gives the lane of a row.
pub type Step = [Line; GROUP_LINES];

/// One fraction of 2^15 for each row of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct TermLanes(pub [i16; TILE_ROWS]);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct FloatLanes(pub [f32; LINE_LANES]);

/// The residuals of [`TILE_ROWS`] rows of consecutive clusters.
#[derive(Clone, Copy)]
pub struct ResidualTile<'a> {
    /// The error norms of each stage, the last stage first.
    pub errors: &'a [TermLanes],
    /// Positive. Modulo [`MAX_TILE_CLUSTERS`], a scale is also the row's cluster within the tile.
    pub scales: &'a TermLanes,
    pub biases: &'a TermLanes,
    /// [`WIDE_GROUPS`] elements. With AVX-512, a constant length would spill registers.
    pub wide_groups: &'a [Step],
    /// The steps after the wide axes.
    pub steps: &'a [Step],
}

/// A query's terms for one stage. Each weight is repeated, so that it is broadcast by a load.
#[derive(Clone, Copy, Zeroable)]
pub struct StageTerms {
    /// Cancels the zero point of the codes, and covers the query's quantization error.
    pub initial_dot: i32,
    pub bias_weights: [i16; 2],
    pub error_weights: [i16; 2],
}

/// Quantized queries with their thresholds for one tile.
#[derive(Clone, Copy)]
pub struct ResidualQueries<'a> {
    /// The steps of each stage, with those of the wide axes.
    pub step_counts: &'a [usize],
    terms: &'a [[StageTerms; MAX_STAGE_COUNT]],
    /// For each query and each step, its signed codes.
    codes: &'a [[i32; 2]],
    code_stride: usize,
    /// From the multiple of `min_key_stride` of each query, its minimum key for each cluster.
    min_keys: &'a [i16],
    min_key_stride: usize,
}

/// What one query's bound of one tile reads.
#[derive(Clone, Copy)]
pub struct ResidualQuery<'a> {
    pub terms: &'a StageTerms,
    pub codes: &'a [[i32; 2]],
    pub min_keys: &'a [i16; MAX_TILE_CLUSTERS],
}

/// The queries for which a tile is bounded, by decreasing stage. Each group of [`QUERY_GROUP`] is
/// bounded at the stage of its first.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct StagedMembers {
    /// Listing may write a whole line past the last member.
    pub members: [u8; MAX_STAGED_MEMBERS + LINE_BYTES],
    /// For each query, listed or not, the bit of its stage index.
    pub stage_bits: [u8; MAX_STAGED_MEMBERS],
    pub count: usize,
    /// The sum of the steps of all groups.
    pub step_count: usize,
}

impl Default for StagedMembers {
    fn default() -> Self {
        Self::zeroed()
    }
}

impl StagedMembers {
    pub fn clear_members(&mut self) {
        (self.count, self.step_count) = (0, 0);
    }

    /// Counts `member_count` more members, whose stage has `step_count` steps.
    #[inline(always)]
    pub fn count_members(&mut self, member_count: usize, step_count: usize) {
        let previous_groups = self.count.div_ceil(QUERY_GROUP);
        self.count += member_count;
        self.step_count += (self.count.div_ceil(QUERY_GROUP) - previous_groups) * step_count;
    }

    /// Returns the stage at which the member at `index` is bounded.
    #[inline(always)]
    pub fn get_stage_index(&self, index: usize) -> usize {
        let member = self.members[index / QUERY_GROUP * QUERY_GROUP];
        self.stage_bits[usize::from(member)].trailing_zeros() as usize
    }
}

impl ResidualTile<'_> {
    #[inline(always)]
    pub fn get_errors(&self, stage_index: usize) -> &TermLanes {
        &self.errors[self.errors.len() - 1 - stage_index]
    }
}

impl<'a> ResidualQueries<'a> {
    /// # Panics
    /// Unless there are codes and minimum keys for each query of `terms`.
    #[inline(always)]
    pub fn new(
        step_counts: &'a [usize],
        (terms, codes): (&'a [[StageTerms; MAX_STAGE_COUNT]], &'a [[i32; 2]]),
        (min_keys, min_key_stride): (&'a [i16], u32),
    ) -> Self {
        let (code_stride, min_key_stride) =
            (step_counts[step_counts.len() - 1] as u16 as usize, min_key_stride as usize);
        let terms = &terms[..terms.len().clamp(1, MAX_STAGED_MEMBERS)];
        assert!(terms.len() * code_stride <= codes.len());
        assert!((terms.len() - 1) * min_key_stride + MAX_TILE_CLUSTERS <= min_keys.len());
        Self { step_counts, terms, codes, code_stride, min_keys, min_key_stride }
    }

    #[inline(always)]
    pub fn get_query(&self, member: u8, stage_index: usize) -> ResidualQuery<'a> {
        let member = usize::from(member);
        let terms = &self.terms[member][stage_index];
        // SAFETY: `new` checked both lengths for each index of `terms`.
        let (codes, min_keys) = unsafe {
            let codes = self.codes.as_ptr().add(member * self.code_stride);
            let min_keys = self.min_keys.as_ptr().add(member * self.min_key_stride);
            (std::slice::from_raw_parts(codes, self.code_stride), &*min_keys.cast())
        };
        ResidualQuery { terms, codes, min_keys }
    }
}

/// Returns the index of a row's 32-bit lane in a [`Step`]. Narrowing two adjacent lines to 16-bit
/// lanes interleaves them in fours, which then puts the rows in order.
#[inline(always)]
pub const fn locate_row(row: usize) -> usize {
    row / 32 * 32 + row / 4 % 2 * 16 + row % 32 / 8 * 4 + row % 4
}

/// Spreads the prefetches of some lines evenly over the steps of a kernel. A burst would stall it.
pub struct StepPrefetcher<'a> {
    bytes: &'a [u8],
    offset: usize,
    /// The bytes for each quarter of a step: at most one line.
    stride: usize,
}

impl<'a> StepPrefetcher<'a> {
    /// Prepares to prefetch `lines` in `step_count` steps of a group of members.
    #[inline(always)]
    pub fn new(lines: &'a [Line], step_count: usize) -> Self {
        let (burst, lines) = lines.split_at(lines.len().saturating_sub(GROUP_LINES * step_count));
        prefetch_elements(burst);
        let quarter_count = (GROUP_LINES * step_count).max(1) as u32;
        let stride = ((lines.len() * LINE_BYTES) as u32).div_ceil(quarter_count) as usize;
        Self { bytes: bytemuck::cast_slice(lines), offset: 0, stride }
    }

    /// Returns whether a step has at most one line. Repeating its prefetch would then cost more than
    /// the short bursts of [`Self::prefetch_steps`].
    #[inline(always)]
    pub fn is_sparse(&self) -> bool {
        GROUP_LINES * self.stride <= LINE_BYTES
    }

    /// Advances by `step_count` steps.
    #[inline(always)]
    pub fn prefetch_steps(&mut self, step_count: usize) {
        let start = self.offset.next_multiple_of(LINE_BYTES);
        self.offset += GROUP_LINES * self.stride * step_count;
        (start..self.offset)
            .step_by(LINE_BYTES)
            .for_each(|offset| prefetch_element(self.bytes, offset));
    }

    /// Advances by `quarter_count` quarters of a step.
    #[inline(always)]
    pub fn prefetch_quarters(&mut self, quarter_count: usize) {
        for _ in 0..quarter_count {
            prefetch_element(self.bytes, self.offset);
            self.offset += self.stride;
        }
    }
}

/// Calls `$function::<COUNT, PREFETCHES>` for each group of `COUNT` of `$members`, with the tile, the
/// group's queries, its stage index and step count, its `$words` and the prefetcher, which it must
/// advance if `PREFETCHES` is 1.
macro_rules! bound_member_groups {
    ($function:ident, $tile:expr, $queries:expr, $members:expr, $words:expr, $prefetcher:expr) => {{
        let prefetcher = &mut { $prefetcher };
        let (members, words) = (&$members.members[..$members.count], &mut $words[..$members.count]);
        let mut start = 0;
        while start < members.len() {
            let stage_index = $members.get_stage_index(start);
            let stage = (stage_index, $queries.step_counts[stage_index]);
            macro_rules! bound_group {
                ($count:expr, $prefetches:expr) => {{
                    let mut group = [$queries.get_query(members[start], stage_index); $count];
                    for index in 1..group.len() {
                        group[index] = $queries.get_query(members[start + index], stage_index);
                    }
                    let words = &mut words[start..start + $count].as_chunks_mut().0[0];
                    $function::<{ $count }, $prefetches>($tile, group, stage, words, prefetcher);
                }};
            }
            match members.len() - start {
                1 => bound_group!(1, 1),
                2 => bound_group!(2, 1),
                3 => bound_group!(3, 1),
                _ if prefetcher.is_sparse() => {
                    prefetcher.prefetch_steps(stage.1);
                    bound_group!(QUERY_GROUP, 0)
                }
                _ => bound_group!(QUERY_GROUP, 1),
            }
            start += QUERY_GROUP;
        }
    }};
}
pub(super) use bound_member_groups;
