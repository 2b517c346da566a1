//! Provides random streams that are keyed by purpose and address, so that any part of a cohort can
//! be drawn without the rest.
//!
//! Only integer arithmetic and `libm` are used, so every CPU draws the same cohort.

/// What a random stream is used for. The discriminant is part of the stream's key, so reordering
/// the variants changes every cohort.
#[derive(Clone, Copy)]
pub(crate) enum StreamPurpose {
    Site,
    Sample,
    Variant,
    Block,
    BlockAtSite,
    VariantAtSite,
    Genotypes,
    Trait,
    TraitAtSite,
    SiteColumns,
    Error,
}

/// A SplitMix64 generator (Steele, Lea and Flood, 2014).
pub(crate) struct RandomStream(u64);

impl RandomStream {
    /// Starts the stream for one purpose and address, such as a site's and a variant's index.
    pub(crate) fn new(seed: u64, purpose: StreamPurpose, address: &[u32]) -> Self {
        let start = scramble(scramble(seed) ^ purpose as u64);
        Self(address.iter().fold(start, |state, &part| scramble(state ^ u64::from(part))))
    }

    pub(crate) fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        scramble(self.0)
    }

    /// Draws uniformly from the open interval (0, 1).
    pub(crate) fn unit(&mut self) -> f64 {
        ((self.bits() >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    /// Returns true with the given probability.
    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Draws uniformly from `0..bound`.
    pub(crate) fn below(&mut self, bound: u32) -> u32 {
        (((self.bits() >> 32) * u64::from(bound)) >> 32) as u32
    }

    pub(crate) fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    /// Draws from the log-uniform distribution between `low` and `high`.
    pub(crate) fn log_between(&mut self, low: f64, high: f64) -> f64 {
        low * libm::pow(high / low, self.unit())
    }

    /// Draws a standard normal value by the Box-Muller transform.
    pub(crate) fn normal(&mut self) -> f64 {
        (-2.0 * libm::log(self.unit())).sqrt() * libm::cos(std::f64::consts::TAU * self.unit())
    }

    /// Draws a standard logistic value by inverting its distribution function.
    pub(crate) fn logistic(&mut self) -> f64 {
        let u = self.unit();
        libm::log(u / (1.0 - u))
    }

    /// Draws the key of a counter-based generator.
    pub(crate) fn counter(&mut self) -> CounterHash {
        let bits = self.bits();
        CounterHash(bits as u32, (bits >> 32) as u32)
    }
}

/// Applies the output function of SplitMix64.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A counter-based generator: a keyed hash of a counter, in 32-bit operations that vectorise.
///
/// The second half of the key enters after the first has been mixed in. With the first half alone,
/// two variants among millions would often have the same draws in another order.
#[derive(Clone, Copy)]
pub(crate) struct CounterHash(u32, u32);

impl CounterHash {
    /// Fills `words` with the little-endian hashes of `first`, `first + 1` and so on.
    #[inline(always)]
    pub(crate) fn fill(self, first: u32, words: &mut [u32]) {
        const STEP: u32 = 0x9e37_79b1;
        let mut count = first.wrapping_mul(STEP).wrapping_add(self.0);
        for word in words {
            let x = (count ^ (count >> 16) ^ self.1).wrapping_mul(0x7feb_352d);
            let x = (x ^ (x >> 15)).wrapping_mul(0x846c_a68b);
            *word = (x ^ (x >> 16)).to_le();
            count = count.wrapping_add(STEP);
        }
    }
}
