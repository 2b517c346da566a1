//! One variant's way to its maximum, by light rounds.
//!
//! Every decision here reads totals only. A site's own intercept rides along in the vectors.

use cofit_core::{Estimate, Method};

use super::bound::{self, Extent};
use super::shape::{Pooled, Round};
use crate::batch::calls::Column;
use crate::batch::climb::{Climb, wald};
use crate::linalg::add_scaled;
use crate::{GenotypeCoding, NullModel, ProfilePoint, SiteModel};

/// A fit ends when the bound on its error is below this. True errors are several times smaller.
const TOLERANCE: f64 = 4e-7;
/// Beyond this SE a few people decide the fit, and the bound is sharp. It then counts four times.
const FEW_PEOPLE: f64 = 0.2;
/// A probe at a guessed point may take a long step, for which the bound is sharper than for a series.
const AFTER_A_GUESS: f64 = 1.5;
/// The share of the tolerance that the sites may spend on expanding their non-carriers' sums.
const EXPANSION_ERROR: f64 = 3e-8;
/// The relative error of float32 sums, and the largest |BETA| + SE at which it is put up with.
const SINGLE_ERROR: f64 = 3e-7;
const SINGLE_LIMIT: f64 = 0.45;
/// Rounding that goes by the size of the residuals and not by BETA, as a multiple of that error.
const FLOOR: f64 = 0.05;
/// Near the limits of maximum likelihood, full rounds decide the method.
const LIMIT: f64 = 4.5;
/// Kernels know the null fit's probabilities to 1e-16, which serves for departures up to this.
const FARTHEST: f64 = 20.0;
/// The longest step for which the polynomials are trusted, and the longest of any kind.
const NEAR: f64 = 0.6;
const STRIDE: f64 = 1.5;
/// The least mean dosage of the minor allele for which a series is likely to be enough.
const COMMON: f64 = 0.04;
/// Where a guess at a series' error passes this, fewer than half of the fits end with it.
const SERIES_REACH: f64 = 2.2e-7;
/// The share of the information that a series' direction may leave to its tilt.
const MOST_TILT: f64 = 3e-5;
/// No guess is made if the information changes by more than this power of e.
const FAR_CHANGE: f64 = 2.0;

/// What the first round found.
pub(super) struct Start {
    pub projection_coefficients: Vec<f64>,
    /// A bound on the direction's size, for anybody.
    pub largest: f64,
    /// The length of `explained`, in whitened columns.
    pub explained_length: f64,
    pub score: f64,
    pub information: f64,
    /// The information's derivative, if the variant is rare.
    pub third_moment: f64,
    /// The raw sums of squares over the information.
    pub cancellation: f64,
}

pub(super) struct Approach {
    pub column: Column,
    pub direction: GenotypeCoding,
    /// The direction's tilt at the null fit, in the units of a pooled shape, if it was trimmed.
    pub cross_information: Vec<f64>,
    /// The information at the null fit. Sums travel as multiples of it.
    pub scale: f64,
    /// The point to probe: `beta` times the direction, and `others` times the design's columns.
    beta: f64,
    covariate_change: Vec<f64>,
    /// The last guess at SE.
    se: f64,
    largest_direction: f64,
    largest_departure: f64,
    cancellation: f64,
    /// A guess at the information's relative change per unit of BETA, at the null fit.
    growth: f64,
    /// A bound on what the design explains of anybody's genotype, at the null fit.
    largest_explained: f64,
}

pub(super) enum Progress {
    Arrived(Estimate),
    Nearer,
    Astray,
}

impl Approach {
    pub fn new(null: &NullModel, column: Column, start: Start) -> Self {
        let is_rare = column.minor_mean() < COMMON;
        let growth = match is_rare {
            true => start.third_moment / start.information,
            // In equilibrium, a genotype's third moment is its variance times 1 - mean.
            false => null.weight_growth() * (1.0 - column.genotype.mean),
        };
        let newton = start.score / start.information;
        let beta = exponential_step(newton, growth);
        // The guess for a common variant is too rough to call it separated.
        let beta = if is_rare || beta.is_finite() { beta } else { newton };
        Self {
            direction: GenotypeCoding {
                mean: column.genotype.mean,
                projection_coefficients: start.projection_coefficients,
            },
            column,
            cross_information: Vec::new(),
            scale: start.information,
            beta,
            covariate_change: Vec::new(),
            se: 1.0 / start.information.sqrt(),
            largest_direction: start.largest,
            largest_departure: beta.abs() * start.largest,
            cancellation: start.cancellation,
            growth,
            largest_explained: start
                .largest
                .min(start.explained_length * null.leverage.longest_row()),
        }
    }

    pub fn is_hopeful(&self) -> bool {
        self.beta.abs() < LIMIT && self.se < LIMIT
    }

    /// Whether a series is likely to end the fit. Its errors grow with the bend, and with BETA.
    pub fn suits_series(&self, null: &NullModel) -> bool {
        let variance = self.scale / null.leverage.weight;
        let (step, cross_information_slope) =
            (self.beta.abs(), null.weight_growth().abs() * (2.0 * variance).sqrt());
        let error = step * step * step * (self.se + 0.25 * step) * (cross_information_slope + 0.2);
        self.column.minor_mean() >= COMMON && error < SERIES_REACH
    }

    /// Takes the last columns out of the direction, as far as they explain next to nothing. That
    /// spares a series their products. What they would have explained is its tilt, known already.
    pub fn trim(&mut self) {
        let (projection_coefficients, mut room) =
            (&mut self.direction.projection_coefficients, MOST_TILT * self.scale);
        self.cross_information = vec![0.0; projection_coefficients.len()];
        for (part, cross_information) in
            projection_coefficients.iter_mut().zip(&mut self.cross_information).skip(1).rev()
        {
            room -= *part * *part;
            if room < 0.0 {
                break;
            }
            *cross_information = std::mem::take(part) / self.scale.sqrt();
        }
    }

    /// Moves the covariates and turns the direction to suit the first probe's BETA, as a series
    /// would have. The bend that this needs is guessed, so it can cost a probe but never accuracy.
    ///
    /// A genotype's variance changes with its mean by the factor `growth`, if it is rare or in
    /// equilibrium. So the bend is that multiple of what the design explains, plus a constant.
    pub fn anticipate(&mut self, model: &SiteModel) {
        let (null, beta, change) = (&model.null, self.beta, self.growth * self.beta);
        if change.abs() > FAR_CHANGE {
            return;
        }
        let (lean, follow) = match change.abs() < 1e-4 {
            true => (beta, -0.5 * beta * beta),
            false => {
                let lean = libm::expm1(change) / self.growth;
                (lean, (beta - lean) / self.growth)
            }
        };
        let constant = null.weight_growth() * self.scale / null.leverage.weight;
        let mut cross_information_slope: Vec<f64> =
            self.direction.projection_coefficients.iter().map(|a| self.growth * a).collect();
        cross_information_slope[0] += constant / model.shape().constant;
        let largest = self.growth.abs() * self.largest_explained + constant.abs();
        add_scaled(&mut self.direction.projection_coefficients, lean, &cross_information_slope);
        self.covariate_change =
            cross_information_slope.iter().map(|part| (follow + beta * lean) * part).collect();
        self.largest_departure += follow.abs() * largest;
        self.largest_direction += lean.abs() * largest;
        self.se *= libm::exp(-0.5 * change);
    }

    fn single_error(&self) -> f64 {
        SINGLE_ERROR * (self.cancellation / 4.0).max(1.0).sqrt()
    }

    fn is_precise(&self) -> bool {
        self.single_error() * (self.beta.abs() + self.se + FLOOR) > SINGLE_ERROR * SINGLE_LIMIT
    }

    pub fn probe(&self, site_count: usize) -> ProfilePoint {
        let per_information = EXPANSION_ERROR / (self.beta.abs() + self.se) / site_count as f64;
        ProfilePoint {
            genotype: self.direction.clone(),
            beta: self.beta,
            covariate_change: self.covariate_change.clone(),
            precise: self.is_precise(),
            series_tolerance: per_information / (self.se * self.se),
        }
    }

    pub fn advance(&mut self, model: &SiteModel, shape: &Pooled) -> Progress {
        let is_single = shape.round == Round::Series || !self.is_precise();
        if shape.round == Round::Series {
            (self.beta, self.largest_departure) = (0.0, 0.0);
        }
        let (slope, information) = shape.profile(0.0);
        if information.is_nan() || information <= 0.0 {
            return Progress::Astray;
        }
        let (t, information) = match summit(shape) {
            Some((t, information)) => {
                if let Some(estimate) = self.arrival(model, shape, t, information, is_single) {
                    return Progress::Arrived(estimate);
                }
                (t, information)
            }
            None => {
                let t = exponential_step(slope / information, shape.information[1] / information);
                (t.clamp(-STRIDE, STRIDE), information)
            }
        };
        self.se = 1.0 / (self.scale * information).sqrt();
        self.step(model, shape, t);
        if self.is_hopeful() { Progress::Nearer } else { Progress::Astray }
    }

    /// The estimate after a step `t`, if it is exact enough.
    fn arrival(
        &self,
        model: &SiteModel,
        shape: &Pooled,
        t: f64,
        information: f64,
        is_single: bool,
    ) -> Option<Estimate> {
        // A series adds float32 terms in longer runs than a probe does.
        let runs = if shape.round == Round::Series { 3.0 } else { 1.0 };
        let rounding = if is_single { runs * self.single_error() } else { 0.0 };
        let extent = Extent {
            direction: self.largest_direction,
            departure: self.largest_departure,
            noise: 2.0 * rounding,
        };
        let (beta, se) = (self.beta + t, 1.0 / (self.scale * information).sqrt());
        let errors = bound::errors(&model.null, shape, self.scale, extent, t);
        let times = match shape.round {
            _ if se >= FEW_PEOPLE => 4.0,
            Round::AtPoint => AFTER_A_GUESS,
            Round::Series => 1.0,
        };
        let [in_slope, in_information] = errors.map(|error| times * error);
        let expansion = if shape.round == Round::AtPoint {
            EXPANSION_ERROR * (se * se) / (self.se * self.se)
        } else {
            0.0
        };
        let in_beta = in_slope / information + rounding * (beta.abs() + se + FLOOR) + expansion;
        let steepness = shape.information[1].abs() + 1.0;
        let in_se = 0.5 * se * ((in_information + steepness * in_beta) / information + rounding);
        let is_exact = in_beta < TOLERANCE && in_se < TOLERANCE && extent.departure < FARTHEST;
        (is_exact && beta.abs() < LIMIT && se < LIMIT)
            .then(|| wald(beta, se, Method::MaximumLikelihood))
    }

    /// Moves the point by `t`, and turns the direction to where the new weights point it.
    fn step(&mut self, model: &SiteModel, shape: &Pooled, t: f64) {
        let (follow, lean, unit) = (Pooled::follow(t), Pooled::lean(t), self.scale.sqrt());
        self.beta += t;
        self.covariate_change.resize(self.direction.projection_coefficients.len(), 0.0);
        for ((vector, follow), lean) in shape.vectors.iter().zip(follow).zip(lean) {
            let mut vector = vector.clone();
            vector[..model.null.own_columns()].iter_mut().for_each(|own| *own *= model.own_scale());
            add_scaled(&mut self.direction.projection_coefficients, unit * lean, &vector);
            add_scaled(&mut self.covariate_change, unit * (follow + self.beta * lean), &vector);
        }
        let longest = unit * model.null.leverage.longest_row();
        self.largest_departure += t.abs() * self.largest_direction + shape.length(follow) * longest;
        self.largest_direction += shape.length(lean) * longest;
    }

    /// Full rounds start here if the way looked right, and otherwise at the null fit.
    pub fn into_climb(self, model: &SiteModel) -> Climb {
        let mut start = vec![0.0; self.direction.projection_coefficients.len()];
        let is_warm = self.is_hopeful() && self.largest_departure < 10.0;
        if is_warm {
            add_scaled(&mut start, 1.0, &self.covariate_change);
            add_scaled(&mut start, -self.beta, &self.direction.projection_coefficients);
        }
        start.push(if is_warm { self.beta } else { 0.0 });
        Climb::new(model, self.column, start)
    }
}

/// The step to the maximum if the information changes by a constant factor per unit, as it nearly
/// does for a rare variant. `newton` is Newton's step. Infinite if the outcome looks separated.
fn exponential_step(newton: f64, slope: f64) -> f64 {
    match slope * newton {
        change if change.abs() < 1e-6 => newton,
        change if change < -0.95 => newton * f64::INFINITY,
        change => libm::log1p(change) / slope,
    }
}

/// The step to the maximum of the profile likelihood, and the information there, if it is near.
fn summit(shape: &Pooled) -> Option<(f64, f64)> {
    let mut t: f64 = 0.0;
    for _ in 0..12 {
        let (slope, information) = shape.profile(t);
        if !(information > 0.0 && t.abs() < NEAR) {
            break;
        } else if slope.abs() < 1e-11 * information {
            return Some((t, information));
        }
        t += slope / information;
    }
    None
}
