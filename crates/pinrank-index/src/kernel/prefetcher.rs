//! Overlaps the loading of a later tile with the arithmetic of the residual kernel.

use crate::kernel::GROUP_LINES;
use crate::memory::{LINE_BYTES, Line, prefetch_element, prefetch_elements};

/// Spreads the prefetches of some lines evenly over the steps of a kernel. A burst would stall it.
pub struct StepPrefetcher<'a> {
    bytes: &'a [u8],
    offset: usize,
    /// The bytes for each prefetch instruction: at most one line.
    stride: usize,
}

impl<'a> StepPrefetcher<'a> {
    /// Prepares to prefetch `lines` in `prefetch_count` instructions, and prefetches any excess at once.
    #[inline(always)]
    pub fn new(lines: &'a [Line], prefetch_count: usize) -> Self {
        let (burst, lines) = lines.split_at(lines.len().saturating_sub(prefetch_count));
        prefetch_elements(burst);
        let stride =
            ((lines.len() * LINE_BYTES) as u32).div_ceil(prefetch_count.max(1) as u32) as usize;
        Self { bytes: bytemuck::cast_slice(lines), offset: 0, stride }
    }

    /// Returns whether a step of [`GROUP_LINES`] instructions has at most one line. Repeating its prefetch would then cost more than
    /// the short bursts of [`Self::prefetch_steps`].
    #[inline(always)]
    pub fn is_sparse(&self) -> bool {
        GROUP_LINES * self.stride <= LINE_BYTES
    }

    /// Advances by `step_count` such steps.
    #[inline(always)]
    pub fn prefetch_steps(&mut self, step_count: usize) {
        let start = self.offset.next_multiple_of(LINE_BYTES);
        self.offset += GROUP_LINES * self.stride * step_count;
        (start..self.offset)
            .step_by(LINE_BYTES)
            .for_each(|offset| prefetch_element(self.bytes, offset));
    }

    /// Issues the next `count` instructions.
    #[inline(always)]
    pub fn prefetch_next(&mut self, count: usize) {
        for _ in 0..count {
            prefetch_element(self.bytes, self.offset);
            self.offset += self.stride;
        }
    }
}
