//! One variant's dosages as bytes.
//!
//! Most dosages are exactly 0, 1 or 2. A record *peels* these off one after another: a layer is one
//! bit for each value that is left, set if it differs from the layer's own. What no layer took is
//! the *tail*, written out in full. For a rare variant, a list of gaps replaces the first layer.
//!
//! ```text
//! form, homozygote, layers, tail: u8 each    denominator: u16
//! gaps, if sparse: count u32, length u32, then the gaps
//! each layer: the values it leaves u32, then its bits
//! the tail
//! ```
//!
//! The bytes depend on the values alone, not on the form that they came in. Repairs and the
//! inventory's digests rely on that, so any change here is a new version of the store.

mod decode;
mod encode;
mod gaps;
mod layers;
mod reals;
mod simd;
#[cfg(test)]
mod tests;
mod walk;

pub(crate) use decode::{decode, float_decoder, sparse_floats, walk};
pub(crate) use encode::Encoder;
pub use reals::FloatDecoder;
pub use walk::QuantisedDecoder;

#[cfg(target_endian = "big")]
compile_error!("records are cast to and from little-endian words");

/// A variant is sparse when at most one person in so many differs from the commoner homozygote.
const SPARSE_ONE_IN: usize = 16;

mod form {
    pub const DENSE: u8 = 1;
    pub const SPARSE: u8 = 2;
    pub const REAL: u8 = 3;
}

mod tail {
    /// Values from 0 to 3 say that the whole tail has that layer's value, and takes no bytes.
    pub const BYTES: u8 = 4;
    pub const WORDS: u8 = 5;
    pub const SINGLES: u8 = 6;
    /// 2 minus a float32, as when a BCF has the alleles the other way round.
    pub const SWAPPED_SINGLES: u8 = 7;
    pub const DOUBLES: u8 = 8;
}

/// What encoding finds out about a variant.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Tally {
    pub carriers: u32,
    pub missing: u32,
    pub major_homozygote: u8,
}

/// The values that layers can take, in order: the commoner homozygote, the heterozygote, the other
/// homozygote, and missing.
fn layer_codes(major_homozygote: u8, denominator: u16) -> [u16; 4] {
    let base = u16::from(major_homozygote) * denominator;
    [base, denominator, 2 * denominator - base, crate::MISSING]
}

/// The same for reals, as their bits.
fn layer_reals(major_homozygote: u8) -> [u64; 4] {
    let base = f64::from(major_homozygote);
    [base, 1.0, 2.0 - base, f64::NAN].map(f64::to_bits)
}
