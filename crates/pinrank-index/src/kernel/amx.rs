//! Bounds tiles for 16 queries at once in the matrix registers of AMX, on Linux. The `amx` kernel is
//! otherwise the AVX-512 kernel.

use std::arch::asm;
use std::arch::x86_64::*;
use std::array;
use std::cell::RefCell;
use std::sync::LazyLock;

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::avx512::{self, TileLanes, compare_keys, unpack_group};
use super::{GROUP_LINES, MATRIX_ROWS, QueryLines, Tile, TileQuery};
use crate::memory::{LINE_BYTES, Line, prefetch_elements};

pub fn is_supported() -> bool {
    const AMX_TILE_AND_INT8: u32 = 0b11 << 24;
    static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
        avx512::is_supported()
            && __cpuid_count(7, 0).edx & AMX_TILE_AND_INT8 == AMX_TILE_AND_INT8
            && request_permission()
    });
    *IS_SUPPORTED
}

/// Asks Linux to save the matrix registers of this process, without which using them is a fault.
fn request_permission() -> bool {
    const ARCH_PRCTL: i64 = 158;
    const ARCH_REQ_XCOMP_PERM: u64 = 0x1023;
    const XFEATURE_XTILEDATA: u64 = 18;
    let mut result = ARCH_PRCTL;
    if cfg!(target_os = "linux") {
        // SAFETY: This system call accesses no memory, and changes only the listed registers.
        unsafe {
            asm!(
                "syscall",
                inout("rax") result, in("rdi") ARCH_REQ_XCOMP_PERM, in("rsi") XFEATURE_XTILEDATA,
                out("rcx") _, out("r11") _, options(nostack),
            );
        }
    }
    result == 0
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_tile(
    tile: Tile,
    (queries, matrices): (&[TileQuery], &[QueryLines]),
    words: &mut [u64],
    upcoming: &[Line],
) {
    WORKSPACE.with_borrow_mut(|Workspace { rows, dots }| {
        let is_whole =
            !tile.is_packed && tile.codes.len().is_multiple_of(MATRIX_ROWS * GROUP_LINES);
        let groups = match is_whole {
            true => cast_slice(tile.codes),
            false => pad_groups(tile, rows),
        };
        let (terms, mut outputs) = (*tile.terms, queries.iter().zip(words));
        multiply_queries(matrices, groups, dots, upcoming, |dots| {
            for (dots, (query, word)) in dots.iter().zip(&mut outputs) {
                let initial_dot = _mm512_set1_epi32(query.terms.initial_dot);
                let dots = array::from_fn(|line| _mm512_add_epi32(dots[line], initial_dot));
                compare_keys(&terms, &query.terms, dots, word);
            }
        });
    });
}

/// Copies the codes of `tile` into `buffer`, unpacked, and returns whole matrices of groups. The
/// padding has any values, because the queries are padded with zeros.
#[target_feature(enable = "avx512f")]
#[inline]
fn pad_groups<'a>(tile: Tile, buffer: &'a mut Vec<TileLanes>) -> &'a [TileLanes] {
    let group_count = (tile.codes.len() << u32::from(tile.is_packed)) / GROUP_LINES;
    let padded_count = group_count.next_multiple_of(MATRIX_ROWS);
    if buffer.len() < padded_count {
        buffer.resize(padded_count, Zeroable::zeroed());
    }
    if tile.is_packed {
        for (output, lines) in buffer.iter_mut().zip(cast_slice(tile.codes)) {
            *output = unpack_group::<{ GROUP_LINES / 2 }>(lines);
        }
    } else {
        buffer[..group_count].copy_from_slice(cast_slice(tile.codes));
    }
    &buffer[..padded_count]
}

/// The inner products of 16 queries with the rows of a tile.
type MatrixDots = [TileLanes; MATRIX_ROWS];

/// The buffers of a thread whose matrix registers are configured.
struct Workspace {
    rows: Vec<TileLanes>,
    dots: Box<[MatrixDots; 2]>,
}

thread_local! {
    /// Only the kernel's functions use this, so AMX is supported when it is created.
    static WORKSPACE: RefCell<Workspace> = RefCell::new(Workspace::new());
}

impl Workspace {
    /// Gives all eight registers 16 rows of 64 bytes. Nothing else in the process changes that.
    fn new() -> Self {
        let mut config = Line::zeroed();
        config.0[0] = 1;
        cast_slice_mut(&mut config.0[16..32]).fill(LINE_BYTES as u16);
        config.0[48..56].fill(MATRIX_ROWS as u8);
        // SAFETY: AMX is supported and permitted, and `config` is a valid configuration.
        unsafe { asm!("ldtilecfg [{}]", in(reg) &config, options(nostack, readonly)) };
        Self { rows: Vec::new(), dots: Box::new(Zeroable::zeroed()) }
    }
}

/// Calls `visit_dots` for each 16 queries of `matrices`, and prefetches `upcoming` meanwhile. It
/// visits one of `buffers` while the next products go to the other.
#[inline(always)]
fn multiply_queries(
    matrices: &[QueryLines],
    groups: &[TileLanes],
    buffers: &mut [MatrixDots; 2],
    upcoming: &[Line],
    mut visit_dots: impl FnMut(&MatrixDots),
) {
    let mut matrices = matrices.chunks_exact(groups.len() / MATRIX_ROWS);
    let count = matrices.len();
    let mut upcoming = upcoming.chunks(upcoming.len().div_ceil(count + 1).max(1));
    for index in 0..=count {
        if let Some(queries) = matrices.next() {
            multiply_matrices(queries, groups, &mut buffers[index % 2]);
        }
        prefetch_elements(upcoming.next().unwrap_or_default());
        if index > 0 {
            visit_dots(&buffers[(index - 1) % 2]);
        }
    }
}

/// Sets `dots` to the products of signed `queries` and the unsigned rows of `groups`.
#[inline(always)]
fn multiply_matrices(queries: &[QueryLines], groups: &[TileLanes], dots: &mut MatrixDots) {
    assert!(!queries.is_empty() && groups.len() == queries.len() * MATRIX_ROWS);
    // SAFETY: The caller's `Workspace` has configured the registers. Each of the steps reads one
    // element of `queries` and 16 of `groups`, and the stores write exactly `dots`.
    unsafe {
        asm!(
            "tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3",
            "2:",
            "tileloadd tmm4, [{queries} + {line}]",
            "tileloadd tmm5, [{groups} + {line} * 4]",
            "tdpbsud tmm0, tmm4, tmm5",
            "tileloadd tmm6, [{groups} + {line} * 4 + 64]",
            "tdpbsud tmm1, tmm4, tmm6",
            "tileloadd tmm7, [{groups} + {line} * 4 + 128]",
            "tdpbsud tmm2, tmm4, tmm7",
            "tileloadd tmm5, [{groups} + {line} * 4 + 192]",
            "tdpbsud tmm3, tmm4, tmm5",
            "add {queries}, 1024",
            "add {groups}, 4096",
            "dec {step_count}",
            "jnz 2b",
            "tilestored [{dots} + {line} * 4], tmm0",
            "tilestored [{dots} + {line} * 4 + 64], tmm1",
            "tilestored [{dots} + {line} * 4 + 128], tmm2",
            "tilestored [{dots} + {line} * 4 + 192], tmm3",
            queries = inout(reg) queries.as_ptr() => _,
            groups = inout(reg) groups.as_ptr() => _,
            step_count = inout(reg) queries.len() => _,
            dots = in(reg) dots.as_mut_ptr(),
            line = in(reg) LINE_BYTES,
            out("tmm0") _, out("tmm1") _, out("tmm2") _, out("tmm3") _,
            out("tmm4") _, out("tmm5") _, out("tmm6") _, out("tmm7") _,
            options(nostack),
        );
    }
}
