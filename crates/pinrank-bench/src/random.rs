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
