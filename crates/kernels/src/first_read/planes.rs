//! Defines the planes into which a block of dosages is cut: the dosage g, and powers of its residual h on the ancestry
//! columns.
//!
//! Everything here is in units of a record's codes, and h is zero for a sample that is
//! [set aside](super::aside). The planes
//! depend on the record and the ancestry alone, so no scan affects what another multiplies.

use super::columns::{BLOCK, Precision};
use super::product::{MAX_SHORT_WORD, PlaneSlot};
use super::records::MAX_DENOMINATOR;

/// The largest |h| that the rounded planes can hold, in dosages. A dosage less a mean is at most 2.
const MAX_RESIDUAL: f64 = 2.25;
/// The planes span at least this many dosages, so that their scales stay within float32.
const MIN_RESIDUAL: f64 = 1.0 / 64.0;
/// What is added to a signed plane of bytes, because the instruction needs unsigned ones.
const BYTE_OFFSET: f32 = 128.0;

/// One of the planes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Plane {
    /// The code less its denominator, in a word. A sample that is set aside has the variant's mean code.
    Codes,
    /// What a float dosage has beyond its code.
    Fractions,
    /// h² in float32.
    Squares,
    /// The entry of [`ROUNDED_PLANES`] with this number.
    Rounded(usize),
}

/// A power of h that is rounded to integers, with a dither of its own. The dither's own product with a column is
/// subtracted afterwards, which leaves each error uniform within half a step (Schuchman 1964).
#[derive(Clone, Copy)]
pub(super) struct RoundedPlane {
    pub power: usize,
    pub is_signed: bool,
    pub precision: Precision,
}

/// The rounded planes.
pub(super) const ROUNDED_PLANES: [RoundedPlane; 11] = [
    RoundedPlane { power: 1, is_signed: true, precision: Precision::Word },
    RoundedPlane { power: 1, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 2, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 2, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::Word },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 4, is_signed: false, precision: Precision::Word },
    RoundedPlane { power: 5, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 6, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 5, is_signed: true, precision: Precision::Byte },
];
/// The plane of h in words.
pub(super) const WORDS_PLANE: usize = 0;
/// The plane of h in bytes, which has a shift for each variant.
pub(super) const RANGED_PLANE: usize = 1;
/// The plane that holds only what h² has beyond the square of one dosage.
pub(super) const EXCESS_PLANE: usize = 2;
/// The planes that only a fine recipe has.
pub(super) const FINE_PLANES: [usize; 3] = [5, 7, 8];
/// The planes that have one sample of each run, which is drawn in secret and stands for the run. One of their blocks
/// holds the draws of [`RUN`](super::columns::RUN) blocks, so they lie in a buffer of their own.
pub(super) const SAMPLED_PLANES: [usize; 2] = [9, 10];

/// How one variant's h fits in the rounded planes.
#[derive(Clone, Copy)]
pub(super) struct PlaneRange {
    /// The largest |h| that they hold, in codes.
    pub limit: f64,
    /// What h is multiplied by in [`RANGED_PLANE`]. It seldom spans much over half of twice the limit.
    ranged_scale: f32,
    /// The whole number that is then added, beyond the plane's offset.
    pub shift: f32,
}

impl PlaneRange {
    /// Takes bounds on h, in codes.
    pub(super) fn new(denominator: u16, [low, high]: [f64; 2]) -> Self {
        let [least, most] = [MIN_RESIDUAL, MAX_RESIDUAL].map(|it| it * f64::from(denominator));
        // The margin is for float32's rounding of h.
        let [below, above] = [-low, high].map(|it| (1.001 * it).max(0.0).min(most));
        let above = above.max(least - below);
        // The spare steps are for the dither, and for making the shift whole.
        let scale = f64::from(u8::MAX - 3) / (above + below);
        let shift = (1.0 + below * scale).ceil() as f32 - BYTE_OFFSET;
        Self { limit: below.max(above), ranged_scale: scale as f32, shift }
    }

    /// Returns what a power of h is multiplied by before it is rounded for this one of the [`ROUNDED_PLANES`].
    pub(super) fn scale(&self, plane: usize) -> f32 {
        let (top, power) = (ROUNDED_PLANES[plane].top(), ROUNDED_PLANES[plane].power);
        match plane {
            RANGED_PLANE => self.ranged_scale,
            _ => (0..power).fold(top - 1.0, |scale, _| scale / self.limit) as f32,
        }
    }
}

impl RoundedPlane {
    /// Returns the largest size of the plane's integers, before any offset.
    pub(super) const fn top(self) -> f64 {
        match (self.precision.is_byte(), self.is_signed) {
            (true, true) => 127.0,
            (true, false) => 255.0,
            _ => MAX_SHORT_WORD as f64,
        }
    }

    /// Returns what is added to each of the plane's integers.
    pub(super) const fn offset(self) -> f32 {
        if self.is_signed && self.precision.is_byte() { BYTE_OFFSET } else { 0.0 }
    }
}

impl Plane {
    /// All planes, in the order in which they are stored.
    pub(super) const ALL: [Self; 3 + ROUNDED_PLANES.len()] = {
        let (mut all, mut rounded) = ([Self::Codes; 3 + ROUNDED_PLANES.len()], 0);
        (all[1], all[2]) = (Self::Fractions, Self::Squares);
        while rounded < ROUNDED_PLANES.len() {
            all[3 + rounded] = Self::Rounded(rounded);
            rounded += 1;
        }
        all
    };

    /// Returns the largest size of the plane's integers, or zero if it has none.
    pub(super) fn top(self) -> f64 {
        match self {
            Self::Codes => MAX_DENOMINATOR.into(),
            Self::Rounded(plane) => ROUNDED_PLANES[plane].top(),
            Self::Fractions | Self::Squares => 0.0,
        }
    }

    pub(super) const fn is_sampled(self) -> bool {
        matches!(self, Self::Rounded(number) if number >= SAMPLED_PLANES[0])
    }

    /// Returns where the plane lies in the buffer of one register of variants.
    #[inline(always)]
    pub(super) const fn slot(self) -> PlaneSlot {
        // One register of padding keeps the planes from competing for the same cache sets.
        let (float, word) = (BLOCK + 1, BLOCK / 2 + 1);
        let (offset, precision) = match self {
            Self::Codes => (0, Precision::Word),
            Self::Fractions => (word, Precision::Double),
            Self::Squares => (word + float, Precision::Single),
            Self::Rounded(number) if self.is_sampled() => {
                ((number - SAMPLED_PLANES[0]) * word, ROUNDED_PLANES[number].precision)
            }
            Self::Rounded(number) => {
                (2 * float + (1 + number) * word, ROUNDED_PLANES[number].precision)
            }
        };
        PlaneSlot {
            offset,
            precision,
            has_short_words: matches!(precision, Precision::Word),
            holds_span: false,
        }
    }
}

/// The number of registers that hold one register of variants' planes, but for the sampled ones.
pub(super) const PLANE_REGISTERS: usize =
    Plane::Rounded(SAMPLED_PLANES[0] - 1).slot().offset + BLOCK / 2 + 1;
/// The number that hold the sampled ones.
pub(super) const SAMPLED_REGISTERS: usize = SAMPLED_PLANES.len() * (BLOCK / 2 + 1);
