//! Measures the int8 arithmetic peak and the memory read bandwidth.

use std::hint::black_box;
use std::time::Instant;

use crate::dataset::Dataset;

pub fn print_limits(thread_count: usize, dataset: &Dataset) {
    let bytes: &[u8] = dataset.vectors.inner();
    let parts: Vec<&[u8]> = bytes.chunks(bytes.len() / thread_count).collect();
    let seconds = time_threads(thread_count, |index| {
        black_box(parts[index].iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    });
    println!("memory read: {:.0} GB/s", bytes.len() as f64 / seconds / 1e9);

    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vnni") {
        const INSTRUCTION_COUNT: usize = 1 << 29;
        // SAFETY: The CPU feature was just detected.
        let seconds = time_threads(thread_count, |_| unsafe { multiply_bytes(INSTRUCTION_COUNT) });
        let pair_count = (INSTRUCTION_COUNT * 64 / dataset.dimension) as f64;
        println!("int8 peak (AVX-512 VNNI): {:.3} G pairs/s/core", pair_count / seconds / 1e9);
    }
}

/// Returns the median time of `run_thread` over five rounds of concurrent threads.
fn time_threads(thread_count: usize, run_thread: impl Fn(usize) + Sync) -> f64 {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    let time_thread = |context: rayon::BroadcastContext| {
        let start = Instant::now();
        run_thread(context.index());
        start.elapsed().as_secs_f64()
    };
    let mut seconds: Vec<f64> = (0..5).flat_map(|_| pool.broadcast(time_thread)).collect();
    seconds.sort_by(f64::total_cmp);
    seconds[seconds.len() / 2]
}

/// Executes `instruction_count` independent `vpdpbusd` instructions on registers.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vnni")]
fn multiply_bytes(instruction_count: usize) {
    use std::arch::x86_64::{_mm512_dpbusd_epi32, _mm512_set1_epi32};

    let [left, right] = black_box([0x7A3C_91E5, 0x1BD2_46F8].map(|bits| _mm512_set1_epi32(bits)));
    let mut sums = black_box([left; 16]);
    for _ in 0..instruction_count / sums.len() {
        for sum in &mut sums {
            *sum = _mm512_dpbusd_epi32(*sum, left, right);
        }
    }
    black_box(sums);
}
