//! Bounds tiles for 32 queries at once in the matrix registers of AMX, on Linux. The `amx` kernel is
//! otherwise the AVX-512 kernel. See journal/scan-amx.md.

use std::arch::asm;
use std::arch::x86_64::*;
use std::cell::RefCell;
use std::convert::identity;
use std::mem;
use std::sync::LazyLock;

use bytemuck::{Zeroable, cast, cast_mut, cast_slice, cast_slice_mut};

use super::avx512::{self, unpack_group};
use super::{
    GROUP_LINES, MATRIX_QUERIES, MATRIX_ROWS, QueryLines, QueryTerms, Tile, TileQuery, TileTerms,
};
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

/// The signed codes of 16 rows for 64 dimensions, with one line for each group of dimensions.
type RowMatrix = [__m512i; MATRIX_ROWS];
/// The same for all rows of a tile.
type RowStep = [RowMatrix; GROUP_LINES];
/// The inner products of 16 rows, with one line for each query.
type LineDots = [__m512i; MATRIX_QUERIES];
/// The same for all rows of a tile.
type TileDots = [LineDots; GROUP_LINES];

/// Matrix and vector instructions overlap only if they alternate, so keys are computed for this many
/// queries at a time.
const KEY_QUERIES: usize = 4;
const KEY_CALLS: usize = MATRIX_QUERIES / KEY_QUERIES;

/// Like [`avx512::scan_tile`], for the row codes minus `zero_point`, which must fit signed bytes. It
/// may keep more rows.
#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_tile(
    (tile, zero_point): (Tile, u8),
    (queries, matrices): (&[TileQuery], &[QueryLines]),
    words: &mut [u64],
    upcoming: &[Line],
) {
    WORKSPACE.with_borrow_mut(|Workspace { rows, dots }| {
        match tile.is_packed {
            true => convert_rows::<{ GROUP_LINES / 2 }>(cast_slice(tile.codes), zero_point, rows),
            false => convert_rows::<GROUP_LINES>(cast_slice(tile.codes), zero_point, rows),
        }
        let (rows, queries) = ((&**rows, tile.terms), (queries, matrices));
        match rows.0.len() {
            2 => bound_rows::<true>(rows, queries, dots, words, upcoming),
            _ => bound_rows::<false>(rows, queries, dots, words, upcoming),
        }
    });
}

/// Sets `output` to the codes of `groups` minus `zero_point`. The padding has any values, because
/// the queries are padded with zeros.
#[target_feature(enable = "avx512bw")]
#[inline]
fn convert_rows<const LINES: usize>(
    groups: &[[__m512i; LINES]],
    zero_point: u8,
    output: &mut Vec<RowStep>,
) {
    output.resize_with(groups.len().div_ceil(MATRIX_ROWS), Zeroable::zeroed);
    for (step, groups) in output.iter_mut().zip(groups.chunks(MATRIX_ROWS)) {
        for (group_index, lines) in groups.iter().enumerate() {
            for (matrix, codes) in step.iter_mut().zip(unpack_group(lines)) {
                matrix[group_index] = _mm512_sub_epi8(codes, _mm512_set1_epi8(zero_point as i8));
            }
        }
    }
}

/// Computes the keys of each [`MATRIX_QUERIES`] queries from one of `buffers`, while the products of
/// the next go to the other.
#[target_feature(enable = "avx512bw")]
fn bound_rows<const HAS_TWO_STEPS: bool>(
    (rows, terms): (&[RowStep], &TileTerms),
    (queries, matrices): (&[TileQuery], &[QueryLines]),
    buffers: &mut [TileDots; 2],
    words: &mut [u64],
    mut upcoming: &[Line],
) {
    let [scales, biases, mut errors]: [[__m512; GROUP_LINES]; 3] = cast(*terms);
    if HAS_TWO_STEPS {
        // Keys cost as much as these products. The largest error norm of four rows bounds each of
        // them, and saves three multiplications.
        let [first, second, third, fourth] = errors;
        errors.fill(_mm512_max_ps(_mm512_max_ps(first, second), _mm512_max_ps(third, fourth)));
        // For so few lines, one burst is faster than prefetches between matrix loads.
        prefetch_elements(mem::take(&mut upcoming));
    }
    let first_matrices = matrices;
    let mut matrices = matrices.chunks_exact(rows.len());
    let call_count = (matrices.len() + 1) * KEY_CALLS;
    let mut upcoming = upcoming.chunks(upcoming.len().div_ceil(call_count).max(1));
    let mut keys = KeyWriter { scales, biases, errors, queries, words };
    let [mut dots, mut previous_dots] = buffers.each_mut();
    let mut previous_start = queries.len();
    for index in 0..=matrices.len() {
        let (current, mut call_index) = (matrices.next().unwrap_or_default(), 0);
        let next: &[Line] = matrices.clone().next().unwrap_or(first_matrices).as_flattened();
        let write_words = identity(
            #[inline(always)]
            |dots: &TileDots| {
                if HAS_TWO_STEPS {
                    const LINE_COUNT: usize = 2 * KEY_QUERIES;
                    for line in 0..LINE_COUNT {
                        let address = next.as_ptr().wrapping_add(call_index * LINE_COUNT + line);
                        _mm_prefetch::<_MM_HINT_T0>(address.cast());
                    }
                }
                prefetch_elements(upcoming.next().unwrap_or_default());
                // SAFETY: This function has AVX-512.
                unsafe { keys.write_words(dots, previous_start, call_index * KEY_QUERIES) };
                call_index += 1;
            },
        );
        // SAFETY: The caller's `Workspace` has configured the matrix registers.
        unsafe {
            match HAS_TWO_STEPS {
                true => multiply_two_steps(current, rows, [dots, previous_dots], write_words),
                false => multiply_steps(current, rows, [dots, previous_dots], write_words),
            }
        }
        mem::swap(&mut dots, &mut previous_dots);
        previous_start = index * MATRIX_QUERIES;
    }
}

/// The terms of a tile's rows, and one word of surviving rows for each query.
struct KeyWriter<'a> {
    scales: [__m512; GROUP_LINES],
    biases: [__m512; GROUP_LINES],
    errors: [__m512; GROUP_LINES],
    queries: &'a [TileQuery<'a>],
    words: &'a mut [u64],
}

impl KeyWriter<'_> {
    /// Sets the words of up to [`KEY_QUERIES`] queries from `start + offset`, given the `dots` of
    /// those from `start`.
    ///
    /// # Safety
    /// The CPU must have AVX-512.
    #[inline(always)]
    unsafe fn write_words(&mut self, dots: &TileDots, start: usize, offset: usize) {
        let words = &mut self.words[..self.queries.len()];
        for offset in offset..offset + KEY_QUERIES {
            let Some(query) = self.queries.get(start + offset) else { return };
            let QueryTerms { bias_weight, error_weight, min_key, .. } = query.terms;
            let masks: &mut [u16; GROUP_LINES] = cast_mut(&mut words[start + offset]);
            for line in 0..GROUP_LINES {
                // SAFETY: The caller guarantees the CPU features.
                masks[line] = unsafe {
                    let dot = _mm512_cvtepi32_ps(dots[line][offset % MATRIX_QUERIES]);
                    let key = _mm512_mul_ps(self.errors[line], _mm512_set1_ps(error_weight));
                    let key = _mm512_fmadd_ps(self.biases[line], _mm512_set1_ps(bias_weight), key);
                    let key = _mm512_fmadd_ps(self.scales[line], dot, key);
                    _mm512_cmp_ps_mask::<_CMP_GE_OQ>(key, _mm512_set1_ps(min_key))
                };
            }
        }
    }
}

/// The buffers of a thread whose matrix registers are configured.
struct Workspace {
    rows: Vec<RowStep>,
    dots: Box<[TileDots; 2]>,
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

/// Runs matrix instructions. The compiler never allocates matrix registers, so they keep their
/// values from one call to the next. `{line}` is the stride of every matrix in memory.
macro_rules! run_matrix_instructions {
    ($($instruction:expr),+; $($name:ident = $pointer:expr),+) => {
        asm!(
            $($instruction),+, $($name = in(reg) $pointer),+, line = in(reg) LINE_BYTES,
            options(nostack, preserves_flags),
        )
    };
}

/// Like [`multiply_steps`] for 65 to 128 dimensions, whose queries stay in four registers. A matrix
/// load waits for the stores before it, so each sum is stored after the next has started. The last
/// one stays in `tmm1` until the next call, which completes `previous_dots` with it.
#[inline(always)]
unsafe fn multiply_two_steps(
    queries: &[QueryLines],
    rows: &[RowStep],
    [dots, previous_dots]: [&mut TileDots; 2],
    mut visit_dots: impl FnMut(&TileDots),
) {
    // SAFETY: The registers are configured. A matrix has 1,024 bytes, which is one `RowMatrix` and
    // half of a `QueryLines` or `LineDots`.
    unsafe {
        let [first, second] = queries else {
            run_matrix_instructions!(
                "tilestored [{dots} + {line} + 1024], tmm1";
                dots = &mut previous_dots[GROUP_LINES - 1]
            );
            for _ in 0..KEY_CALLS {
                visit_dots(previous_dots);
            }
            return;
        };
        run_matrix_instructions!(
            "tileloadd tmm4, [{first} + {line}]",
            "tileloadd tmm5, [{second} + {line}]",
            "tileloadd tmm6, [{first} + {line} + 1024]",
            "tileloadd tmm7, [{second} + {line} + 1024]";
            first = first, second = second
        );
        let mut pending_dots = &raw mut previous_dots[GROUP_LINES - 1];
        for (line, dots) in dots.iter_mut().enumerate() {
            run_matrix_instructions!(
                "tileloadd tmm2, [{first} + {line}]",
                "tileloadd tmm3, [{second} + {line}]",
                "tilezero tmm0",
                "tdpbssd tmm0, tmm4, tmm2",
                "tdpbssd tmm0, tmm5, tmm3",
                "tilestored [{dots} + {line} + 1024], tmm1";
                first = &rows[0][line], second = &rows[1][line], dots = pending_dots
            );
            visit_dots(previous_dots);
            pending_dots = dots;
            run_matrix_instructions!(
                "tilezero tmm1",
                "tdpbssd tmm1, tmm6, tmm2",
                "tdpbssd tmm1, tmm7, tmm3",
                "tilestored [{dots} + {line}], tmm0";
                dots = pending_dots
            );
            visit_dots(previous_dots);
        }
    }
}

/// Sets `dots` to the products of `queries`, which may be empty, and `rows`. Meanwhile it calls
/// `visit_dots` [`KEY_CALLS`] times with `previous_dots`.
///
/// # Safety
/// The thread's [`Workspace`] must exist, and `visit_dots` must use no matrix register.
#[inline(always)]
unsafe fn multiply_steps(
    queries: &[QueryLines],
    rows: &[RowStep],
    [dots, previous_dots]: [&mut TileDots; 2],
    mut visit_dots: impl FnMut(&TileDots),
) {
    for (half, dots) in dots.as_chunks_mut::<2>().0.iter_mut().enumerate() {
        // SAFETY: The registers are configured. A matrix has 1,024 bytes, so `queries` and `rows`
        // point to two matrices, and `dots` to four.
        unsafe {
            asm!(
                "tilezero tmm0",
                "tilezero tmm1",
                "tilezero tmm2",
                "tilezero tmm3",
                options(nostack)
            );
            for (queries, rows) in queries.iter().zip(rows) {
                run_matrix_instructions!(
                    "tileloadd tmm4, [{queries} + {line}]",
                    "tileloadd  tmm6, [{rows} + {line}]",
                    "tdpbssd tmm0, tmm4, tmm6",
                    "tileloadd tmm5, [{queries} + {line} + 1024]",
                    "tdpbssd tmm1, tmm5, tmm6",
                    "tileloadd  tmm7, [{rows} + {line} + 1024]",
                    "tdpbssd tmm2, tmm4, tmm7",
                    "tdpbssd tmm3, tmm5, tmm7";
                    queries = queries, rows = &rows.as_chunks::<2>().0[half]
                );
            }
            for _ in 0..KEY_CALLS / 2 {
                visit_dots(previous_dots);
            }
            run_matrix_instructions!(
                "tilestored [{dots} + {line}], tmm0",
                "tilestored [{dots} + {line} + 1024], tmm1",
                "tilestored [{dots} + {line} + 2048], tmm2",
                "tilestored [{dots} + {line} + 3072], tmm3";
                dots = dots.as_mut_ptr()
            );
        }
    }
}
