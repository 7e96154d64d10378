//! Counter-based random numbers: each value is a pure function of a key and an index.

/// Names an unbounded sequence of random words.
#[derive(Clone, Copy, Debug)]
pub struct RandomKey(pub u64);

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

impl RandomKey {
    /// Returns an independent key for each `value`. Distinct values give distinct keys.
    pub fn derive_key(self, value: u64) -> Self {
        let mut state = self.0.wrapping_add(value.wrapping_add(1).wrapping_mul(GOLDEN_RATIO));
        state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(state ^ (state >> 31))
    }

    /// Returns the word at `index`, at the cost of one wide multiplication in a loop.
    #[inline]
    pub fn get_word(self, index: u64) -> u64 {
        let state = self.0.wrapping_add(index.wrapping_mul(0xa076_1d64_78bd_642f));
        let product = u128::from(state) * u128::from(state ^ 0xe703_7ed1_a0b4_28db);
        (product >> 64) as u64 ^ product as u64
    }

    /// Returns a uniform value in `[0, 1)`.
    pub fn get_fraction(self, index: u64) -> f64 {
        (self.get_word(index) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns an exponentially distributed value with mean 1: the interval between Poisson arrivals.
    pub fn get_exponential(self, index: u64) -> f64 {
        (1.0 - self.get_fraction(index)).ln().abs()
    }

    /// Returns a value below `limit` whose probability falls as `1 / (value + 1)` (Zipf's law).
    pub fn get_skewed(self, index: u64, limit: u64) -> u64 {
        (((limit + 1) as f64).powf(self.get_fraction(index)) as u64).clamp(1, limit) - 1
    }

    /// Adds a uniform nonzero value in `(-amplitude, amplitude)` to each component of `vector`.
    pub fn add_noise(self, vector: &mut [f32], amplitude: f32) {
        let scale = amplitude / 32768.0;
        let add_word = |components: &mut [f32], index: usize| {
            let word = self.get_word(index as u64);
            for (lane, component) in components.iter_mut().enumerate() {
                *component += (f32::from((word >> (16 * lane)) as i16) + 0.5) * scale;
            }
        };
        let (groups, remainder) = vector.as_chunks_mut::<4>();
        groups.iter_mut().enumerate().for_each(|(index, group)| add_word(group, index));
        add_word(remainder, groups.len());
    }
}

/// A seeded bijection on `0..limit`: a Feistel network that repeats until its result is in range.
#[derive(Clone, Copy, Debug)]
pub struct Permutation {
    round_keys: [RandomKey; 4],
    limit: u64,
    half_bits: u32,
}

impl Permutation {
    pub fn new(key: RandomKey, limit: u64) -> Self {
        let half_bits = limit.next_power_of_two().ilog2().div_ceil(2);
        Self { round_keys: [0, 1, 2, 3].map(|round| key.derive_key(round)), limit, half_bits }
    }

    /// `value` must be below the limit.
    pub fn map_value(&self, mut value: u64) -> u64 {
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut high, mut low) = (value >> self.half_bits, value & mask);
            for key in self.round_keys {
                (high, low) = (low, high ^ (key.get_word(low) & mask));
            }
            value = low << self.half_bits | high;
            if value < self.limit {
                return value;
            }
        }
    }

    /// The network is inverted by reversing the order of its rounds.
    pub fn invert(mut self) -> Self {
        self.round_keys.reverse();
        self
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn permutation_is_a_bijection_with_an_inverse() {
        for limit in [1, 2, 3, 64, 1000] {
            let permutation = Permutation::new(RandomKey(limit), limit);
            let values = (0..limit).map(|value| permutation.map_value(value)).collect_vec();
            assert!(values.iter().copied().sorted().eq(0..limit));
            assert!(values.iter().map(|&value| permutation.invert().map_value(value)).eq(0..limit));
            assert!(limit < 64 || !values.is_sorted());
        }
    }
}
