//! Mutates valid inputs, and fails if a decoder panics or allocates too much for one.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::prelude::*;

use crate::allocator::measure_peak_bytes;

const DEFAULT_ITERATION_COUNT: u64 = 3000;
/// No input is longer than a few kilobytes, but Arrow reserves up to 64 MiB for a declared length.
const MAX_PEAK_BYTES: usize = 160 << 20;
/// Boundary values as binary integers, varints, JSON and SQL.
const SPECIAL_VALUES: [&[u8]; 14] = [
    b"\0\0\0\0",
    b"\xff\xff\xff\x7f",
    b"\xff\xff\xff\xff\x0f",
    b"\xfe\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"18446744073709551615",
    b"-9223372036854775808",
    b"999999999999999999999999999999999999999",
    b"e2147483647",
    b"e-400",
    b"null",
    b" NOT ",
    b"[]",
    "\u{10ffff}".as_bytes(),
];

/// Runs `decode`, which returns whether it accepts its input, on mutations of `samples`.
pub fn fuzz_decoder(name: &str, samples: &[impl AsRef<[u8]>], decode: impl Fn(&[u8]) -> bool) {
    for (index, sample) in samples.iter().enumerate() {
        assert!(decode(sample.as_ref()), "{name}: sample {index} is refused");
    }
    let iteration_count = read_variable("PINRANK_FUZZ_ITERATIONS", DEFAULT_ITERATION_COUNT);
    let mut random = StdRng::seed_from_u64(read_variable("PINRANK_FUZZ_SEED", 0));
    let mut accepted_count = 0;
    for iteration in 0..iteration_count {
        let [sample, other_sample] = [(); 2].map(|()| samples.choose(&mut random).unwrap());
        let mut input = sample.as_ref().to_vec();
        for _ in 0..random.random_range(1..=3) {
            mutate_input(&mut input, other_sample.as_ref(), &mut random);
        }
        match measure_peak_bytes(|| catch_unwind(AssertUnwindSafe(|| decode(&input)))) {
            (Ok(is_accepted), 0..=MAX_PEAK_BYTES) => accepted_count += u64::from(is_accepted),
            (outcome, peak_bytes) => panic!(
                "{name}: input {iteration} gave {outcome:?} and allocated {peak_bytes} bytes:\n{}",
                input.escape_ascii()
            ),
        }
    }
    println!("{name}: {accepted_count} of {iteration_count} inputs were accepted");
    assert!(accepted_count > 0, "{name}: no input passed the decoder's checks");
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

fn mutate_input(input: &mut Vec<u8>, other_sample: &[u8], random: &mut StdRng) {
    let start = random.random_range(0..=input.len());
    let byte = input.get(start).copied().unwrap_or(0);
    let replacement = match random.random_range(0..6) {
        0 => vec![byte ^ (1 << random.random_range(0..8))],
        1 => vec![byte.wrapping_add_signed(random.random_range(-2..=2))],
        2 => vec![random.random()],
        3 => SPECIAL_VALUES.choose(random).unwrap().to_vec(),
        4 => {
            let suffix = &other_sample[random.random_range(0..other_sample.len())..];
            suffix.iter().copied().take(random.random_range(1..=32)).collect()
        }
        _ => Vec::new(),
    };
    // Most mutations overwrite, because moved bytes invalidate every offset of a binary format.
    let removed_count = match random.random_range(0..16) {
        0 => input.len(),
        1..=5 => random.random_range(0..4),
        _ => replacement.len(),
    };
    input.splice(start..input.len().min(start + removed_count), replacement);
}
