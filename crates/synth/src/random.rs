//! Random numbers addressed by name, so that any part of a cohort can be drawn without the rest.
//!
//! Only integer arithmetic and `libm` are used: every CPU draws the same cohort.

/// What a stream of random numbers is for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Site,
    Person,
    Variant,
    Block,
    BlockAtSite,
    VariantAtSite,
    Genotypes,
    Trait,
    TraitAtSite,
}

/// A SplitMix64 stream.
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, purpose: Purpose, address: &[u32]) -> Self {
        let start = scramble(scramble(seed) ^ purpose as u64);
        Self(address.iter().fold(start, |state, &part| scramble(state ^ u64::from(part))))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        scramble(self.0)
    }

    /// Uniform, and strictly between 0 and 1.
    pub fn unit(&mut self) -> f64 {
        ((self.bits() >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    pub fn below(&mut self, bound: u32) -> u32 {
        (((self.bits() >> 32) * u64::from(bound)) >> 32) as u32
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    pub fn log_between(&mut self, low: f64, high: f64) -> f64 {
        low * libm::pow(high / low, self.unit())
    }

    pub fn normal(&mut self) -> f64 {
        (-2.0 * libm::log(self.unit())).sqrt() * libm::cos(std::f64::consts::TAU * self.unit())
    }

    pub fn logistic(&mut self) -> f64 {
        let u = self.unit();
        libm::log(u / (1.0 - u))
    }

    pub fn counter(&mut self) -> Counter {
        let bits = self.bits();
        Counter(bits as u32, (bits >> 32) as u32)
    }
}

fn scramble(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A keyed hash of a counter, in 32-bit operations that vectorise.
///
/// The second half of the key enters after the first has been spread. With the first half alone,
/// two variants among millions would often be the same draws in another order.
#[derive(Clone, Copy)]
pub struct Counter(u32, u32);

impl Counter {
    /// The hashes of `first` and the numbers after it, little-endian.
    #[inline(always)]
    pub fn fill(self, first: u32, words: &mut [u32]) {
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
