//! Random draws that are the same on every machine, so that a row can be computed again from its id.

/// SplitMix64's finalizer: each bit of the result depends on every bit of `word`.
pub fn scramble(word: u64) -> u64 {
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// The `index`th word of the SplitMix64 sequence that starts at `seed`.
pub fn nth(seed: u64, index: u64) -> u64 {
    scramble(seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

/// Maps the high bits of `word` evenly onto `0..bound`.
pub fn below(word: u64, bound: u64) -> u64 {
    ((u128::from(word) * u128::from(bound)) >> 64) as u64
}

/// A sequence of draws.
#[derive(Clone, Debug)]
pub struct Dice {
    seed: u64,
    thrown: u64,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self { seed, thrown: 0 }
    }

    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        self.thrown += 1;
        below(nth(self.seed, self.thrown), bound)
    }
}

/// Zipf's law with exponent 1, in its continuous form: rank + 1 is `(ranks + 1)^u` for a uniform
/// `u`. The power is interpolated from a table, since computing it would cost more than a whole row.
#[derive(Clone, Debug)]
pub struct Zipf {
    quantiles: Box<[f64; 257]>,
    ranks: u32,
}

impl Zipf {
    pub fn new(ranks: u32) -> Self {
        // Square roots and products are exact to the last bit on every platform, and `powf` is not.
        let step = (0..8).fold(f64::from(ranks) + 1.0, |root, _| root.sqrt());
        let mut quantiles = Box::new([1.0; 257]);
        for index in 1..quantiles.len() {
            quantiles[index] = quantiles[index - 1] * step;
        }
        Self { quantiles, ranks }
    }

    #[inline]
    pub fn rank(&self, draw: u32) -> u32 {
        let index = (draw >> 24) as usize;
        let fraction = f64::from(draw & 0xff_ffff) / f64::from(1 << 24);
        let (low, high) = (self.quantiles[index], self.quantiles[index + 1]);
        ((low + (high - low) * fraction) as u32 - 1).min(self.ranks - 1)
    }
}
