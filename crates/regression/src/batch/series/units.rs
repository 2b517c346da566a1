//! Chooses the unit of each number that a site sends, and bounds what rounding to it does.
//!
//! Everything here follows from public numbers. A poor choice costs bytes or a round, and never accuracy.

use super::MAX_BETA_FROM_FIRST_READ;
use super::fit::{Block, GAIN_TERMS, PATH_TERMS};
use super::lanes::{Each, Lanes, at, from_fn, powers};
use super::scan::Scan;
use super::verdict::{Errors, SIGMAS, gain_tolerance, min_z_from_gain};

/// The standard deviation that one field's rounding should give β or SE, as a share of the tolerance.
/// Tuned for bandwidth.
const FIELD_SD_SHARE: f64 = 0.022;
/// The same for a coarse series, as a share of SE. Tuned for bandwidth.
const AIM_SD_SHARE: f64 = 5e-3;

/// The usual size of each coefficient of the gain, as a share of the information. The first four are always sent.
const USUAL_SIZES: [f64; 6] =
    [f64::INFINITY, f64::INFINITY, f64::INFINITY, f64::INFINITY, 0.03, 0.01];

/// From this |β| on, a large site's first read is often near the limit of its errors. Tuned for speed.
const MIN_BETA_FOR_FINER_UNITS: f64 = 0.03;

/// Returns the factor for a series' rounding errors. Where that may spare a second read, each field gets one
/// more bit, which leaves the sites a fifth more of the tolerance.
#[inline(always)]
pub(super) fn fineness(beta: f64) -> f64 {
    if (MIN_BETA_FOR_FINER_UNITS..MAX_BETA_FROM_FIRST_READ).contains(&beta.abs()) {
        0.5
    } else {
        1.0
    }
}

/// The units of a block's fields. A field whose unit is zero is not sent.
#[derive(Clone, Copy)]
pub(super) struct Units {
    /// The units of the scalar polynomial's coefficients.
    pub scalars: [Lanes; GAIN_TERMS],
    /// The units of the coefficients of each shared column's polynomial.
    pub vectors: [Lanes; PATH_TERMS],
}

impl Units {
    /// Chooses the units. In the first round the constant terms are known to be zero.
    #[inline(always)]
    pub(super) fn new(scan: &Scan, fits: &Block, is_first: bool) -> Self {
        let (se, information) =
            (Lanes::of(fits, |fit| fit.se), Lanes::of(fits, |fit| fit.information));
        let (beta, step) = (Lanes::of(fits, |fit| fit.beta.abs()), Lanes::of(fits, |fit| fit.step));
        let (is_aiming, curved) = (fits.each(|fit| fit.is_aiming), f64::from(!scan.is_linear));
        let root_sites = scan.sites.sqrt();
        let sd = FIELD_SD_SHARE * se.map(|se| scan.beta_tolerance(se, !scan.uses_gain));
        let sd = sd * beta.map(fineness);
        // A dithered rounding has a deviation of at most half its unit.
        let in_score = sd / (1.5 * curved * se).max(1.0) * information * (2.0 / root_sites);
        let aimed_score = AIM_SD_SHARE * se.min(0.1) * information * (2.0 / root_sites);
        // An error in the information moves SE by this much for each that the score moves β.
        let lean = 0.5 * se;

        let (slopes, curves) = (powers::<GAIN_TERMS>(step, 1), powers::<GAIN_TERMS>(step, 2));
        let mut scalars = [Lanes::ZERO; GAIN_TERMS];
        for power in 1..if scan.is_linear { 3 } else { 6 } {
            let fine = in_score / slopes[power].max(lean * curves[power]);
            let fine = if power < 5 { fine } else { Lanes::ZERO };
            let unit = (aimed_score / slopes[power]).where_else(is_aiming, fine);
            // A coefficient is left out if it is expected to be smaller than the sites' rounding of it.
            let size = information * USUAL_SIZES[power];
            let is_negligible = from_fn(|lane| size.0[lane] < 0.5 * root_sites * unit.0[lane]);
            scalars[power] = Lanes::ZERO.where_else(is_negligible, unit);
        }
        if !is_first {
            let least_z = ((beta - step) / se).max(0.7 * min_z_from_gain(se, Lanes::splat(3.0)));
            let unit = gain_tolerance(least_z) * (0.7 / SIGMAS / root_sites);
            scalars[0] =
                (aimed_score * step).where_else(is_aiming, unit) * f64::from(scan.uses_gain);
        }

        // The square of a vector's noise must be small, and so must its product with the vector.
        let length = step.max(0.3 * beta);
        let noise = (in_score / (root_sites * length.max(se))).sqrt() * (2.0 / noise_length(scan));
        // Far from the null fit, the next point must be closer. A finer aim would spare no read, and would show more
        // of the sites' errors.
        let far = Lanes::ZERO.where_else(is_aiming, (0.5 * beta / 0.03).squared().min(64.0));
        let noise = noise / (1.0 + curved * far);
        let by_square = [noise * length, noise, 0.5 * noise / length];
        let size = Lanes::of(fits, |fit| fit.path_error) * information.sqrt();
        let (values, slopes) = (powers::<PATH_TERMS>(step, 0), powers::<PATH_TERMS>(step, 1));
        let keeps_path = fits.each(|fit| fit.kept_path.is_some());
        let vectors = from_fn(
            #[inline(always)]
            |power| {
                let count = (power + 1) as f64;
                let in_information = count * slopes[power] + curved * values[power] / length;
                let by_product =
                    in_score / (size * (count * values[power]).max(lean * in_information));
                match is_first && power == 0 || scan.is_linear && power == 2 {
                    true => Lanes::ZERO,
                    false => by_square[power].where_else(
                        is_aiming,
                        Lanes::ZERO.where_else(keeps_path, by_product.min(by_square[power])),
                    ),
                }
            },
        );
        Self { scalars, vectors }
    }

    /// Returns what the rounding of the uploads adds to the errors after a step `t`. `totals` has the
    /// shared columns' polynomials. Also returns how far it may have moved the shared coefficients.
    #[inline(always)]
    pub(super) fn errors(
        &self,
        scan: &Scan,
        t: Lanes,
        totals: &[[Lanes; PATH_TERMS]],
    ) -> ([Errors; 3], Lanes) {
        let half = 0.5 * scan.sites.sqrt();
        let sd: [[Lanes; PATH_TERMS]; 3] = from_fn(
            #[inline(always)]
            |derivative| {
                let factors = powers::<PATH_TERMS>(t.abs(), derivative);
                from_fn(|power| self.vectors[power] * factors[power] * half)
            },
        );
        let entries = if scan.shared == 0 { 0.0 } else { noise_length(scan) };
        let noise =
            sd.each(|sd| sd.into_iter().map(Lanes::squared).sum::<Lanes>().sqrt() * entries);
        let length: [Lanes; 3] = from_fn(
            #[inline(always)]
            |derivative| {
                let squares = totals.iter().map(|total| at(total, t, derivative).squared());
                squares.sum::<Lanes>().sqrt() + noise[derivative]
            },
        );
        // These are the derivatives of half a vector's square, by Leibniz's rule.
        let bounds = [
            0.5 * noise[0].squared(),
            noise[0] * noise[1],
            noise[1].squared() + noise[0] * noise[2],
        ];
        let errors = from_fn(
            #[inline(always)]
            |derivative| {
                let factors = powers::<GAIN_TERMS>(t, derivative);
                let scalars =
                    (0..GAIN_TERMS).map(|power| self.scalars[power] * factors[power] * half);
                let vectors = (0..PATH_TERMS).map(|power| match derivative {
                    0 => length[0] * sd[0][power],
                    1 => length[0] * sd[1][power] + length[1] * sd[0][power],
                    _ => {
                        length[0] * sd[2][power]
                            + 2.0 * length[1] * sd[1][power]
                            + length[2] * sd[0][power]
                    }
                });
                let variance = scalars.chain(vectors).map(Lanes::squared).sum();
                Errors { bound: bounds[derivative], variance }
            },
        );
        (errors, noise[0])
    }
}

/// Returns a bound on the length of a vector of the shared columns' rounding errors, in their standard
/// deviations.
pub(super) fn noise_length(scan: &Scan) -> f64 {
    (scan.shared as f64).sqrt() + 5.0
}
