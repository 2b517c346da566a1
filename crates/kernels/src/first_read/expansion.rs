//! Turns one row's sums into its [`Expansion`] at the null fit, with the sizes of its errors.

use cofit_regression::linalg::{add_scaled, dot};
use cofit_regression::{Expansion, ExpansionVectors, GAMMA_TERMS, PHI_TERMS};

use super::ancestry::DosageFit;
use super::panel::{Operand, Singles};
use super::planes::{Plane, RANGED_PLANE, ROUNDED_PLANES};
use super::recipe::Sum;
use super::scan::ScanColumns;
use super::sums::{ENERGIES, ScanSums};

/// The number of standard deviations that is added to a rounded sum to bound the true one.
const SIGMAS: f64 = 6.0;
/// What float32's rounding of h may do to the information, as a share of the part that the covariates
/// explain. It is an allowance of a few units in the last place, and not a proof.
const FLOAT32_SHARE: f64 = 3e-7;
/// The most that float32 changes Σ w h², as a share of it. Derived: no term is negative, and each addition
/// rounds by at most half a unit in the last place.
const MAX_SUMMING_ERROR: f64 = Singles::STEPS_PER_SUM as f64 * 0.5 * f32::EPSILON as f64;
const FACTORIALS: [f64; PHI_TERMS] = [1.0, 1.0, 2.0, 6.0, 24.0, 120.0];

/// The scales of one variant's planes.
pub(super) struct VariantSizes {
    /// Powers 0 to 6 of the dosage that a code of 1 stands for.
    units: [f64; 7],
    /// What an integer of 1 stands for in each rounded plane, in dosages.
    steps: [f64; ROUNDED_PLANES.len()],
    /// What was added to the integers of each rounded plane.
    offsets: [f32; ROUNDED_PLANES.len()],
    /// The largest |h| of any member that is not set aside, in dosages.
    pub largest: f64,
}

impl VariantSizes {
    /// Takes the largest h² in codes.
    pub(super) fn new(denominator: u16, fit: &DosageFit, largest_square: f32) -> Self {
        let mut units = [1.0; 7];
        (1..7).for_each(|power| units[power] = units[power - 1] / f64::from(denominator));
        let mut offsets = ROUNDED_PLANES.map(|plane| plane.offset());
        offsets[RANGED_PLANE] += fit.range.shift;
        let step =
            |plane: usize| units[ROUNDED_PLANES[plane].power] / f64::from(fit.range.scale(plane));
        Self {
            units,
            steps: std::array::from_fn(step),
            offsets,
            largest: f64::from(largest_square.next_up()).sqrt() * units[1],
        }
    }
}

/// The values of one row's [`Sum`]s, in dosages.
#[derive(Clone, Default)]
pub(super) struct SumValues {
    /// The score, and then φ's sums, at the index of their power.
    pub phi: [f64; PHI_TERMS],
    /// The sums of Γ for each power of h from 1, with the intercept's entry first.
    pub gamma: [Vec<f64>; GAMMA_TERMS - 1],
    /// [`Sum::SixthMoment`], [`Sum::WeightedSquares`] and [`Sum::ExcessSquares`].
    pub bounds: [f64; 3],
    /// A bound on |h|.
    pub largest: f64,
}

impl SumValues {
    /// Sets all to zero, for a basis with this many columns.
    pub(super) fn clear(&mut self, columns: usize) {
        for sums in &mut self.gamma {
            sums.clear();
            sums.resize(columns, 0.0);
        }
        (self.phi, self.bounds, self.largest) = Default::default();
    }

    /// Adds the sums over other samples.
    pub(super) fn add(&mut self, other: &Self) {
        add_scaled(&mut self.phi, 1.0, &other.phi);
        self.gamma
            .iter_mut()
            .zip(&other.gamma)
            .for_each(|(sums, more)| add_scaled(sums, 1.0, more));
        add_scaled(&mut self.bounds, 1.0, &other.bounds);
        self.largest = self.largest.max(other.largest);
    }
}

/// One row's sums, and the standard deviations of their rounding errors.
#[derive(Default)]
pub(super) struct RowSums {
    pub values: SumValues,
    /// The part of Σ w h² that was summed in float32.
    rounded_squares: f64,
    phi_sd: [f64; PHI_TERMS],
    gamma_sd: [[f64; GAMMA_TERMS]; 2],
    bound_sd: [f64; 3],
}

impl RowSums {
    /// Takes the sums over the samples in the planes, for the record numbered `lane`.
    pub(super) fn set(
        &mut self,
        scan: &ScanColumns,
        sizes: &VariantSizes,
        read: &ScanSums,
        lane: usize,
    ) {
        self.values.clear(scan.summary.null_score.len());
        (self.phi_sd, self.gamma_sd) = Default::default();
        // A sum that the recipe lacks bounds nothing.
        self.bound_sd.fill(f64::INFINITY);
        let SumValues { phi, gamma, bounds, largest } = &mut self.values;
        *largest = sizes.largest;
        for (number, term) in scan.terms.iter().enumerate() {
            let (products, noise) =
                (&read.products[number][lane..], read.noises[number * read.lanes + lane]);
            let (step, offset, sd) = match term.term.plane {
                Plane::Rounded(plane) => {
                    let (step, offset, plane) =
                        (sizes.steps[plane], sizes.offsets[plane], ROUNDED_PLANES[plane]);
                    let unit = sizes.units[plane.power.min(ENERGIES)];
                    let unit = (ENERGIES..plane.power).fold(unit, |unit, _| unit * sizes.largest);
                    // The plane's errors meet the rounded columns, and the columns' the exact plane.
                    let variance = step * step * term.squares + unit * unit * noise;
                    (step, offset.into(), 0.5 * variance.sqrt())
                }
                Plane::Squares => (sizes.units[2], 0.0, 0.0),
                _ => (sizes.units[1], 0.0, 0.0),
            };
            let (values, deviation) = match term.term.sum {
                Sum::Score => (&mut phi[1..], &mut self.phi_sd[1]),
                Sum::Phi(j) => (&mut phi[j..], &mut self.phi_sd[j]),
                Sum::Intercept(j) => (&mut gamma[j - 1][..], &mut self.gamma_sd[0][j]),
                Sum::Covariates(j) => (&mut gamma[j - 1][1..], &mut self.gamma_sd[1][j]),
                Sum::SixthMoment => (&mut bounds[..], &mut self.bound_sd[0]),
                Sum::WeightedSquares => (&mut bounds[1..], &mut self.bound_sd[1]),
                Sum::ExcessSquares => (&mut bounds[2..], &mut self.bound_sd[2]),
            };
            *deviation = sd;
            for (entry, (value, total)) in values.iter_mut().zip(&term.totals).enumerate() {
                *value = step * (products[entry * read.lanes] - offset * total);
            }
        }
        phi[1] += sizes.units[1] * read.fractions[lane];
        self.rounded_squares = phi[2];
    }

    /// Fills in an expansion of zeros, for a variant with this regression and a pooled mean of zero.
    pub(super) fn expand(
        &self,
        scan: &ScanColumns,
        (fit, sizes): (&DosageFit, &VariantSizes),
        (expansion, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    ) {
        let (ExpansionVectors { gamma, tangent, .. }, summary) = (vectors, &scan.summary);
        let (root_weight, unit) = (summary.weight.sqrt(), sizes.units[1]);
        tangent[0] = -f64::from(fit.intercept) * unit * root_weight;
        expansion.score = self.values.phi[1] - tangent[0] * summary.null_score[0];
        let slopes = fit.slopes.iter().map(|&slope| -f64::from(slope) * unit);
        scan.ancestry_coordinates.add_product(slopes, tangent);
        expansion.phi[1] = expansion.score + dot(tangent, &summary.null_score);
        for (j, factorial) in FACTORIALS.into_iter().enumerate().skip(2) {
            expansion.phi[j] = -self.values.phi[j] / factorial;
            expansion.phi_sd[j] = self.phi_sd[j] / factorial;
        }
        gamma[0].copy_from_slice(&summary.null_score);
        for j in 1..GAMMA_TERMS {
            add_scaled(gamma[j], -1.0 / FACTORIALS[j], &self.values.gamma[j - 1]);
            (0..2).for_each(|part| {
                expansion.gamma_sd[part][j] = self.gamma_sd[part][j] / FACTORIALS[j]
            });
        }
        expansion.phi_slack[2] = 0.5
            * (FLOAT32_SHARE * dot(gamma[1], gamma[1]) + MAX_SUMMING_ERROR * self.rounded_squares);
        expansion.largest = self.values.largest;
        self.bound_the_rest(scan, gamma[1], expansion);
    }

    /// Bounds what a logistic expansion leaves out. No derivative of w, up to the fourth, exceeds w.
    fn bound_the_rest(&self, scan: &ScanColumns, gamma_slope: &[f64], expansion: &mut Expansion) {
        let SumValues { phi, bounds, largest, .. } = self.values;
        let [sixth, trace, excess] =
            std::array::from_fn(|i| bounds[i].abs() + SIGMAS * self.bound_sd[i]);
        let (weight, skew) = (scan.summary.weight, scan.summary.skew);
        // These bound Σ w hⁿ, by the largest |h| and by the Cauchy-Schwarz inequality.
        let (second, largest_square) = (phi[2], largest * largest);
        let sixth = sixth.min(second * largest_square * largest_square);
        let fourth = (second * sixth).sqrt().min(second * largest_square);
        // The norm of Σ w h² z z' is at most its trace. The part of it with h² up to 1 is at most the identity.
        let weighted_h = [(second / weight).sqrt(), trace.min(1.0 + excess).sqrt().min(largest)];
        let slope = weighted_h.map(|root| (skew * largest).min(skew.sqrt() * root));
        let noise = SIGMAS * self.gamma_sd[0][1]
            + (SIGMAS + (gamma_slope.len() as f64).sqrt()) * self.gamma_sd[1][1];
        let plain = dot(gamma_slope, gamma_slope).sqrt() + noise;
        let first_row = scan.summary.intercept_row(plain, weighted_h[0], 0.0);
        *expansion = Expansion {
            phi_degree: 5,
            gamma_degree: [3; 2],
            phi_tail: sixth,
            gamma_tail: [fourth / weight.sqrt(), sixth.sqrt() * weighted_h[1]],
            weight_slope: [slope[0].min(first_row), slope[1]],
            weighted_h,
            ..*expansion
        };
    }
}
