//! The lengths at which a prefix can be evaluated.

use bytemuck::{Pod, Zeroable};

use super::basis::MIN_AXIS_COUNT;
use crate::kernel::GROUP_DIMENSIONS;

/// The number of axes of each stage, in sixteenths of all.
const STAGE_SIXTEENTHS: [usize; MAX_STAGE_COUNT] = [1, 2, 3, 4, 6, 8, 10, 12, 16];
pub const MAX_STAGE_COUNT: usize = 9;
/// The first quarter of the axes, but at most this many, have 8-bit codes.
const MAX_WIDE_AXES: usize = 64;

/// The leading axes that one bound uses. The first axes hold most of a row's norm, so their codes
/// are wide (8 bits). The later ones are narrow (4 bits).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Stage {
    pub wide_axes: usize,
    pub narrow_axes: usize,
}

impl Stage {
    /// Returns the stages of `axis_count` axes, from the shortest to the one that uses all.
    pub fn list_stages(axis_count: usize) -> Vec<Self> {
        let count_axes = |sixteenths: usize| {
            (axis_count * sixteenths / 16).next_multiple_of(GROUP_DIMENSIONS).max(MIN_AXIS_COUNT)
        };
        let max_wide_axes = count_axes(4).min(MAX_WIDE_AXES);
        let mut stages = Vec::from(STAGE_SIXTEENTHS.map(count_axes).map(|count| Self {
            wide_axes: count.min(max_wide_axes),
            narrow_axes: count.saturating_sub(max_wide_axes),
        }));
        stages.dedup();
        stages
    }

    #[inline(always)]
    pub fn axis_count(self) -> usize {
        self.wide_axes + self.narrow_axes
    }

    /// Returns the bytes of a row's codes.
    pub fn code_bytes(self) -> usize {
        self.wide_axes + self.narrow_axes / 2
    }
}
