//! Turns a scan's sums into its [`Expansion`]s at the null fit, with the sizes of their errors. Each lane has
//! the row of one record.

use cofit_regression::linalg::lanes::{LANES, Lanes, dot, from_fn, inlined};
use cofit_regression::{Expansion, GAMMA_TERMS, PHI_TERMS};

use super::ancestry::DosageFit;
use super::panel::{Operand, Singles};
use super::planes::{Plane, RANGED_PLANE, ROUNDED_PLANES};
use super::product::load_lanes;
use super::recipe::Sum;
use super::scan::ScanColumns;
use super::sketch::MIN_SKETCH_RATIO;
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
    /// What was added to the integers of [`RANGED_PLANE`], beyond its offset.
    shift: f32,
    /// The largest |h| of any member that is not set aside, in dosages.
    pub largest: f64,
    /// The mean code that stands in the plane of codes for a sample that is set aside.
    centre: f64,
}

impl VariantSizes {
    /// Takes the largest h² in codes.
    pub(super) fn new(denominator: u16, fit: &DosageFit, largest_square: f32) -> Self {
        let mut units = [1.0; 7];
        (1..7).for_each(|power| units[power] = units[power - 1] / f64::from(denominator));
        let step =
            |plane: usize| units[ROUNDED_PLANES[plane].power] / f64::from(fit.range.scale(plane));
        Self {
            units,
            steps: std::array::from_fn(step),
            shift: fit.range.shift,
            centre: f64::from(fit.centre) - f64::from(denominator),
            largest: f64::from(largest_square.next_up()).sqrt() * units[1],
        }
    }
}

/// The sizes and regressions of a few records, which all scans share.
pub(super) struct RecordLanes {
    units: [Lanes; ENERGIES + 1],
    steps: [Lanes; ROUNDED_PLANES.len()],
    shift: Lanes,
    largest: Lanes,
    /// The mean in the plane of codes, and the spread about it.
    centre: Lanes,
    spread: Lanes,
    /// The negated intercept and slopes, in dosages.
    intercept: Lanes,
    slopes: Vec<Lanes>,
}

impl RecordLanes {
    /// Takes up to [`LANES`] records, of which the last fills any spare lanes.
    pub(super) fn new(sizes: &[VariantSizes], fits: &[DosageFit]) -> Self {
        let fits: [_; LANES] = from_fn(|lane| &fits[lane.min(sizes.len() - 1)]);
        let sizes: [_; LANES] = from_fn(|lane| &sizes[lane.min(sizes.len() - 1)]);
        let units = from_fn(|power| Lanes::of(&sizes, |it| it.units[power]));
        let slope = |column: usize| -Lanes::of(&fits, |fit| fit.slopes[column].into()) * units[1];
        Self {
            units,
            steps: from_fn(|plane| Lanes::of(&sizes, |it| it.steps[plane])),
            shift: Lanes::of(&sizes, |it| it.shift.into()),
            largest: Lanes::of(&sizes, |it| it.largest),
            centre: Lanes::of(&sizes, |it| it.centre),
            spread: Lanes::of(&fits, |fit| fit.spread),
            intercept: -Lanes::of(&fits, |fit| fit.intercept.into()) * units[1],
            slopes: (0..fits[0].slopes.len()).map(slope).collect(),
        }
    }
}

/// The values of the [`Sum`]s of one row, or of several in the lanes of `T`. They are in dosages.
#[derive(Clone, Default)]
pub(super) struct SumValues<T = f64> {
    /// The score, and then φ's sums, at the index of their power.
    pub phi: [T; PHI_TERMS],
    /// The sums of Γ for each power of h from 1, with the intercept's entry first.
    pub gamma: [Vec<T>; GAMMA_TERMS - 1],
    /// [`Sum::SixthMoment`], [`Sum::WeightedSquares`] and [`Sum::ExcessSquares`].
    pub bounds: [T; 3],
    /// A bound on |h|.
    pub largest: T,
}

impl<T: Clone + Default> SumValues<T> {
    /// Sets all to zero, for a basis with this many columns.
    #[inline(always)]
    pub(super) fn clear(&mut self, columns: usize) {
        for sums in &mut self.gamma {
            sums.clear();
            sums.resize(columns, T::default());
        }
        (self.phi, self.bounds, self.largest) = Default::default();
    }
}

impl SumValues<Lanes> {
    /// Adds one row's sums over other samples.
    pub(super) fn add(&mut self, lane: usize, other: &SumValues) {
        let mine =
            self.phi.iter_mut().chain(self.gamma.iter_mut().flatten()).chain(&mut self.bounds);
        let others = other.phi.iter().chain(other.gamma.iter().flatten()).chain(&other.bounds);
        mine.zip(others).for_each(|(sums, more)| sums.0[lane] += more);
        self.largest.0[lane] = self.largest.0[lane].max(other.largest);
    }
}

/// Some rows' sums, and the standard deviations of their rounding errors.
#[derive(Default)]
pub(super) struct RowSums {
    pub values: SumValues<Lanes>,
    /// The part of Σ w h² that was summed in float32.
    rounded_squares: Lanes,
    phi_sd: [Lanes; PHI_TERMS],
    gamma_sd: [[Lanes; GAMMA_TERMS]; 2],
    bound_sd: [Lanes; 3],
    /// If the recipe has [`Sum::Pairs`] or their sketch, a bound on their length, and the part of [`Sum::WeightedSquares`] that the same
    /// samples have.
    pairs: Option<[Lanes; 2]>,
}

impl RowSums {
    /// Takes the sums over the samples in the planes, for the records from number `first` on.
    #[inline(always)]
    pub(super) fn set(
        &mut self,
        scan: &ScanColumns,
        sizes: &RecordLanes,
        read: &ScanSums,
        first: usize,
    ) {
        self.values.clear(scan.summary.null_score.len());
        (self.phi_sd, self.gamma_sd) = Default::default();
        // A sum that the recipe lacks bounds nothing.
        self.bound_sd.fill(Lanes::splat(f64::INFINITY));
        let (SumValues { phi, gamma, bounds, largest }, mut pairs) = (&mut self.values, None);
        *largest = sizes.largest;
        for (number, term) in scan.terms.iter().enumerate() {
            let (step, shift, sd) = match term.term.plane {
                Plane::Rounded(plane) => {
                    let (step, power) = (sizes.steps[plane], ROUNDED_PLANES[plane].power);
                    let mut unit = sizes.units[power.min(ENERGIES)];
                    for _ in ENERGIES..power {
                        unit = unit * sizes.largest;
                    }
                    // The plane's errors meet the rounded columns, and the columns' the exact plane.
                    let noise = load_lanes(read.noises, number * read.lanes + first);
                    let variance =
                        step.squared() * (term.squares / 12.0) + 0.25 * unit.squared() * noise;
                    let shift = if plane == RANGED_PLANE { sizes.shift } else { Lanes::ZERO };
                    (step, shift, variance.sqrt())
                }
                _ => (sizes.units[2], Lanes::ZERO, Lanes::ZERO),
            };
            let value_of = inlined(
                #[inline(always)]
                |entry: usize| {
                    let products = load_lanes(read.products[number], entry * read.lanes + first);
                    step * (products - shift * term.totals[entry] - term.with_dither[entry])
                },
            );
            let (values, deviation) = match term.term.sum {
                Sum::Score => {
                    // The digits' rounding errors meet only the codes less their mean.
                    let mut sum = Lanes::ZERO;
                    for (digit, &total) in term.totals.iter().enumerate().rev() {
                        let place = digit * read.lanes + first;
                        sum += load_lanes(read.products[number], place) - sizes.centre * total;
                        sum += load_lanes(read.fractions, place);
                    }
                    phi[1] = sizes.units[1] * sum
                        + (1.0 + sizes.units[1] * sizes.centre) * scan.residual_total;
                    self.phi_sd[1] =
                        0.5 * term.max_squared_step.sqrt() * sizes.units[1] * sizes.spread;
                    continue;
                }
                Sum::Phi(j) => (&mut phi[j..], &mut self.phi_sd[j]),
                Sum::Intercept(j) => (&mut gamma[j - 1][..], &mut self.gamma_sd[0][j]),
                Sum::Covariates(j) => (&mut gamma[j - 1][1..], &mut self.gamma_sd[1][j]),
                Sum::Pairs | Sum::SketchedPairs => {
                    let mut squares = Lanes::ZERO;
                    for entry in 0..term.totals.len() {
                        squares += value_of(entry).squared();
                    }
                    // Only the errors along the true matrix can make it seem smaller.
                    let ratio = if term.term.sum == Sum::Pairs { 1.0 } else { MIN_SKETCH_RATIO };
                    pairs = Some((squares.sqrt() + SIGMAS * sd) / ratio);
                    continue;
                }
                Sum::SixthMoment => (&mut bounds[..], &mut self.bound_sd[0]),
                Sum::SixthMomentBound => {
                    // The margin is for float32's rounding of each block's sum.
                    let sum = load_lanes(read.noises, number * read.lanes + first);
                    (bounds[0], self.bound_sd[0]) =
                        (1.001 * sizes.units[3].squared() * sum, Lanes::ZERO);
                    continue;
                }
                Sum::WeightedSquares => (&mut bounds[1..], &mut self.bound_sd[1]),
                Sum::ExcessSquares => (&mut bounds[2..], &mut self.bound_sd[2]),
            };
            *deviation = sd;
            for (entry, value) in values.iter_mut().take(term.totals.len()).enumerate() {
                *value = value_of(entry);
            }
        }
        (self.rounded_squares, self.pairs) = (phi[2], pairs.map(|length| [length, bounds[1]]));
    }

    /// Returns the scalars of the expansions for a mean of zero, and sets those of their `vectors` that differ
    /// between rows.
    #[inline(always)]
    pub(super) fn expand(
        &self,
        scan: &ScanColumns,
        records: &RecordLanes,
        vectors: &mut [Lanes],
    ) -> Expansion<Lanes, [u8; LANES]> {
        let (summary, columns) = (&scan.summary, scan.summary.null_score.len());
        let mut expansion = Expansion::<Lanes, [u8; LANES]>::default();
        let (gamma, tangent) = vectors.split_at_mut((GAMMA_TERMS + 1) * columns);
        let constant = records.intercept * summary.weight.sqrt();
        (expansion.score, expansion.phi_sd[1]) = (self.values.phi[1], self.phi_sd[1]);
        scan.ancestry_coordinates.write_product(&records.slopes, tangent);
        tangent[0] += constant;
        expansion.phi[1] = expansion.score + dot(tangent, &summary.null_score);
        for (j, factorial) in FACTORIALS.into_iter().enumerate().skip(2) {
            expansion.phi[j] = self.values.phi[j] * (-1.0 / factorial);
            expansion.phi_sd[j] = self.phi_sd[j] * (1.0 / factorial);
        }
        for j in 1..GAMMA_TERMS {
            for (to, &sum) in gamma[j * columns..].iter_mut().zip(&self.values.gamma[j - 1]) {
                *to = sum * (-1.0 / FACTORIALS[j]);
            }
            for part in 0..2 {
                expansion.gamma_sd[part][j] = self.gamma_sd[part][j] * (1.0 / FACTORIALS[j]);
            }
        }
        let slopes = dot(&self.values.gamma[0], &self.values.gamma[0]);
        expansion.phi_slack[2] =
            0.5 * (FLOAT32_SHARE * slopes + MAX_SUMMING_ERROR * self.rounded_squares);
        expansion.largest = self.values.largest;
        self.bound_the_rest(scan, slopes.sqrt(), &mut expansion);
        expansion
    }

    /// Bounds what a logistic expansion leaves out, given the length of Γ's slope. No derivative of w, up to the
    /// fourth, exceeds w.
    #[inline(always)]
    fn bound_the_rest(
        &self,
        scan: &ScanColumns,
        slope: Lanes,
        to: &mut Expansion<Lanes, [u8; LANES]>,
    ) {
        let (SumValues { phi, bounds, largest, .. }, summary) = (&self.values, &scan.summary);
        let [sixth, trace, excess] = from_fn(
            #[inline(always)]
            |i| bounds[i].abs() + SIGMAS * self.bound_sd[i],
        );
        let (weight, skew, largest) = (summary.weight, summary.skew, *largest);
        // These bound Σ w hⁿ, by the largest |h| and by the Cauchy-Schwarz inequality.
        let (second, largest_square) = (phi[2], largest.squared());
        let sixth = sixth.min(second * largest_square * largest_square);
        let fourth = (second * sixth).sqrt().min(second * largest_square);
        // The norm of Σ w h² z z' is at most its trace. The part of it with h² up to 1 is at most the identity.
        let roots = [(second / weight).sqrt(), trace.min(1.0 + excess).sqrt().min(largest)];
        let noise = SIGMAS * self.gamma_sd[0][1]
            + (SIGMAS + (summary.null_score.len() as f64).sqrt()) * self.gamma_sd[1][1];
        let first_row =
            (slope + noise).zip(roots[0], |plain, size| summary.intercept_row(plain, size, 0.0));
        to.weight_slope = [
            (skew * largest).min(skew.sqrt() * roots[0]).min(first_row),
            (skew * largest).min(skew.sqrt() * roots[1]),
        ];
        if let Some([length, in_planes]) = self.pairs {
            // The samples that are set aside add at most this, by the Cauchy-Schwarz inequality. The constant allows
            // for float32's rounding of h.
            let aside = (skew * (bounds[1] - in_planes).abs()).sqrt();
            to.weight_slope[1] = to.weight_slope[1].min(length + aside + 1e-5);
        }
        (to.phi_degree, to.gamma_degree) = ([5; LANES], [[3; LANES]; 2]);
        to.gamma_tail = [fourth / weight.sqrt(), sixth.sqrt() * roots[1]];
        (to.phi_tail, to.weighted_h) = (sixth, roots);
    }
}
