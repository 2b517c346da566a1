//! The record, which is the lossless encoding of one variant's dosages.
//!
//! Most dosages are exactly 0, 1 or 2, or missing. These four are the *fill values*, and the encoder
//! *packs* the dosages once for each that is frequent enough. It writes a *bitmap* with one bit for
//! each remaining value, set if that differs from the fill value, and keeps only those that differ.
//! The values that are left at the end are the *literals*, and are written in full. For a rare
//! variant, a list of the gaps between sample indices replaces the first bitmap.
//!
//! ```text
//! header:           form, major homozygote, bitmaps, literals (u8 each), denominator (u16)
//! gaps, if sparse:  number of indices (u32), length in bytes (u32), the gaps
//! each bitmap:      number of set bits (u32), the bits
//! the literals
//! ```
//!
//! A record's bytes depend only on the dosages, not on the form in which they were given. Repairs
//! and the inventory's digests rely on that, so any change here needs a new version of the store.

mod bitmap;
mod decode;
mod encode;
mod floats;
mod gaps;
mod portable;
mod quantised;
mod simd;
mod state;
#[cfg(test)]
mod tests;

pub(crate) use decode::{
    decode, denominator, differing, differing_count, float_decoder, quantised_decoder,
    sparse_floats,
};
pub(crate) use encode::RecordEncoder;
pub use floats::FloatDecoder;
pub use quantised::QuantisedDecoder;

#[cfg(target_endian = "big")]
compile_error!("records are cast to and from little-endian words");

/// A record is sparse if at most one sample in this many differs from the major homozygote.
///
/// The value was derived by counting bytes (`journal/store-format.md`), and is part of the format.
const MIN_SAMPLES_PER_SPARSE_ENTRY: usize = 16;

/// The values of the header's `form` byte.
mod form {
    pub(super) const DENSE: u8 = 1;
    pub(super) const SPARSE: u8 = 2;
    pub(super) const FLOAT: u8 = 3;
}

/// The values of the header's `literals` byte, which says how the literals are stored.
///
/// A value from 0 to 3 says that all literals equal the fill value of that number, so that none is
/// stored.
mod literal_form {
    /// 8-bit codes, with 255 for a missing dosage.
    pub(super) const BYTES: u8 = 4;
    /// 16-bit codes.
    pub(super) const WORDS: u8 = 5;
    /// Dosages as `f32`.
    pub(super) const SINGLES: u8 = 6;
    /// Each dosage is 2 minus an `f32`, as when a BCF has REF and ALT the other way round.
    pub(super) const SWAPPED_SINGLES: u8 = 7;
    /// Dosages as `f64`.
    pub(super) const DOUBLES: u8 = 8;
}

/// The counts that the encoder computes for a variant's entry in the chunk's table.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RecordStats {
    pub carriers: u32,
    pub missing: u32,
    pub major_homozygote: u8,
}

/// Returns the four fill values in the order of their bitmaps: the major homozygote, the
/// heterozygote, the minor homozygote, and missing.
fn fill_codes(major_homozygote: u8, denominator: u16) -> [u16; 4] {
    let base = u16::from(major_homozygote) * denominator;
    [base, denominator, 2 * denominator - base, crate::MISSING]
}

/// Returns the values of [`fill_codes`] as the bits of floats.
fn fill_floats(major_homozygote: u8) -> [u64; 4] {
    let base = f64::from(major_homozygote);
    [base, 1.0, 2.0 - base, f64::NAN].map(f64::to_bits)
}
