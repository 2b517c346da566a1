//! Chooses the powers of two to whose multiples a row's polynomials are rounded.
//!
//! A poor choice costs bytes or a second read, and never accuracy, since what is lost counts as slack.

use crate::linalg::lanes::{LANES, Lanes, dot, from_fn};
use crate::task::expansion::VECTORS;
use crate::{GAMMA_TERMS, PHI_TERMS, SeriesPoint};

/// The error in β that the rounding of one term of a first read may cause. Tuned: `journal/worker-bytes.md`
/// has the second reads that other values cost.
const FIRST_READ_ERROR: f64 = 4e-10;
/// A first read is as precise as that for this many standard errors from the null fit. Tuned.
const REACH_SE: f64 = 2.2;
/// The least and the greatest reach. Few rows keep a read after a step that is longer than either.
const REACH: [f64; 2] = [1.0 / 32.0, 1.0 / 4.0];
/// The rounding of one term of a later read may take this share of the slack that the read is allowed.
const SHARE_OF_SLACK: f64 = 1.0 / 8.0;
/// No site is taken to have less than this share of a scan's samples.
const MIN_SAMPLE_SHARE: f64 = 1e-4;
/// The finest unit of Γ's slope, as a share of the root of Σ w h², and of its constant term, as a share of
/// that term's length. Derived: either is far inside the tolerance.
const FINEST_GAMMA: f64 = 1.0 / (1u64 << 28) as f64;
/// The finest unit of φ, as a share of its largest term.
const FINEST_PHI: f64 = 1.0 / (1u64 << 48) as f64;
/// The unit of the own columns' tangent, as a share of the path's slope and at least of the covariates'
/// part. Tuned so that it fails no verdict: a far row's second read errs by the square of what is lost. So the
/// first share is for the greatest reach, and a shorter one's is larger.
const TANGENT_SHARES: [f64; 2] = [1.0 / 4096.0, 1.0 / 16_384.0];
/// The number of exponents in [`Units`].
pub(super) const UNITS: usize = 5;

/// Says how precisely some rows are needed, with one in each lane. The default keeps nearly all digits.
#[derive(Clone, Copy, Default)]
pub struct Precision {
    /// The error in the score that the rounding of one term may cause.
    score_error: Lanes,
    /// The step in β up to which that holds.
    reach: Lanes,
    /// Whether Γ's constant term differs between the rows, so that rounding it saves bits.
    is_at_point: bool,
}

impl Precision {
    /// Returns that of a logistic scan's first reads with this second coefficient of φ, at a site with this
    /// share of the scan's samples.
    #[inline(always)]
    pub fn at_null(curvature: Lanes, sample_share: f64) -> Self {
        let information = (curvature * (-2.0 / sample_share.max(MIN_SAMPLE_SHARE))).max(1.0);
        let reach = REACH_SE / information.sqrt();
        Self { score_error: FIRST_READ_ERROR * information, reach, is_at_point: false }
    }

    /// Sets one lane to that of a later read.
    pub(super) fn set(&mut self, lane: usize, point: &SeriesPoint) {
        let [_, in_score, in_information] = point.max_slack;
        let is_limited = in_score.is_finite() && in_information > 0.0;
        // The ratio of the limits is SE, and an error in the information counts as one after half that step.
        (self.score_error.0[lane], self.reach.0[lane]) = match is_limited {
            true => (SHARE_OF_SLACK * in_score, 0.5 * in_score / in_information),
            false => (0.0, 0.0),
        };
        self.is_at_point = true;
    }
}

/// The units of some rows.
#[derive(Clone, Copy)]
pub(super) struct Units {
    /// That of φ's slope.
    phi: Lanes,
    /// Those of Γ's constant term and of its slope.
    gamma: [Lanes; 2],
    /// The factor by which each further power's unit is coarser.
    growth: Lanes,
    /// That of the own columns' tangent, or zero if that is exact.
    pub tangent: Lanes,
}

/// Returns the greatest power of two up to each number, within a range in which no unit overflows.
#[inline(always)]
fn power_below(numbers: Lanes) -> Lanes {
    numbers.map(|number| {
        let within = if number > 1e-140 { number.min(1e140) } else { 1e-140 };
        f64::from_bits(within.to_bits() >> 52 << 52)
    })
}

#[inline(always)]
fn length(vector: &[Lanes]) -> Lanes {
    dot(vector, vector).sqrt()
}

impl Units {
    /// Chooses the units for φ, whose slope must be given less the score, and for the rows' `vectors`.
    #[inline(always)]
    pub(super) fn new(
        precision: &Precision,
        (phi, phi_degrees): (&[Lanes; PHI_TERMS], [u8; LANES]),
        vectors: &[Lanes],
        own_columns: usize,
    ) -> Self {
        let (columns, error) = (vectors.len() / VECTORS, precision.score_error);
        let growth = power_below(1.0 / precision.reach.max(REACH[0]).min(REACH[1]));
        let reach = 1.0 / growth;
        let [constant, first, second] = from_fn(
            #[inline(always)]
            |power| length(&vectors[power * columns..][..columns]),
        );
        let (own, shared) = vectors[(VECTORS - 1) * columns..].split_at(own_columns.min(columns));
        // Γ's errors are multiplied by the path's slope, and this is a guess of its length.
        let slope = first + 2.0 * reach * second;
        let slope = slope + length(if precision.is_at_point { &[] } else { shared });
        // They also count by their own squares.
        let by_squares = 8.0 * (error * growth).sqrt() + f64::MIN_POSITIVE;
        let in_gamma = 0.5 * error * growth / slope.max(by_squares);
        let in_constant = in_gamma * reach * (f64::from(precision.is_at_point) / 16.0);
        let mut largest = Lanes::ZERO;
        for term in phi[1..].iter().rev() {
            largest = (largest * reach).max(term.abs());
        }
        let tangent = own.split_first().map_or(
            Lanes::ZERO,
            #[inline(always)]
            |(intercept, others)| {
                let least = TANGENT_SHARES[1] * length(others) + FINEST_GAMMA * intercept.abs();
                let unit = (TANGENT_SHARES[0] * (REACH[1] * growth).squared() * slope).max(least);
                // A linear model has no later read, so its tangent becomes zero.
                let is_linear = from_fn(|lane| phi_degrees[lane] <= 2);
                power_below((4.0 * length(own)).where_else(is_linear, unit))
            },
        );
        Self {
            phi: power_below((0.25 * error).max(FINEST_PHI * largest)),
            gamma: [
                power_below(in_constant.max(FINEST_GAMMA * constant)),
                power_below(in_gamma.max(FINEST_GAMMA * (2.0 * phi[2].abs()).sqrt())),
            ],
            growth,
            tangent,
        }
    }

    /// Returns the units of φ's coefficients. The constant has none.
    #[inline(always)]
    pub(super) fn of_phi(&self) -> [Lanes; PHI_TERMS] {
        self.by_power(Lanes::ZERO, self.phi)
    }

    /// Returns the units of Γ's coefficients.
    #[inline(always)]
    pub(super) fn of_gamma(&self) -> [Lanes; GAMMA_TERMS] {
        self.by_power(self.gamma[0], self.gamma[1])
    }

    #[inline(always)]
    fn by_power<const N: usize>(&self, constant: Lanes, slope: Lanes) -> [Lanes; N] {
        let mut all = [slope; N];
        all[0] = constant;
        for power in 2..N {
            all[power] = all[power - 1] * self.growth;
        }
        all
    }

    /// Returns the powers of two that make up the units.
    #[inline(always)]
    pub(super) fn parts(&self) -> [Lanes; UNITS] {
        [self.phi, self.gamma[0], self.gamma[1], self.growth, self.tangent]
    }

    /// Is the inverse of [`Self::parts`].
    #[inline(always)]
    pub(super) fn from_parts([phi, constant, slope, growth, tangent]: [Lanes; UNITS]) -> Self {
        Self { phi, gamma: [constant, slope], growth, tangent }
    }
}
