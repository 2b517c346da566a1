//! Pools the sums of the Taylor series in two rounds.
//!
//! The first has the score and capped bounds on the sizes of the other sums. Their totals give each
//! of those sums a proved range, and show how precise it must be. The second round then has them in
//! the narrowest fields that will do. A width that was too narrow can fail the bound, but cannot make
//! a row wrong, because the bound counts all rounding.

use cofit_core::Family;

use super::bound::tolerance;
use super::solve::{PooledSeries, Solution};
use super::{FirstVisit, SharedFit};
use crate::group::GroupError;
use crate::group::packing::{CappedField, Field, Totals, Upload};
use crate::group::series::{FOURTH, SCORE, SECOND, THIRD, VECTORS};
use crate::linalg::dot;
use crate::{BatchError, NullModel, SiteModel};

/// The share of the tolerance that rounding may take for each kind of sum. Tuned: halving it costs
/// three bytes a row, and saves few second visits.
const ROUNDING_SHARE: f64 = 0.1;
/// The sites' rounding adds at most a cap divided by this to a size. Tuned for the fewest bytes.
const SIZE_RESOLUTION: u64 = 128;
/// The cap on the information, as a multiple of [`typical_information`]. Tuned: few variants reach it.
const INFORMATION_CAP: f64 = 4.0;
/// A logistic fit whose first step is longer than this seldom passes the bound, and gets only a
/// starting point. Tuned for speed.
const MAX_HOPEFUL_BETA: f64 = 0.065;
/// The error that rounding may cause in a starting point. Tuned for speed.
const STARTING_POINT_ERROR: f64 = 1e-5;
/// The error that rounding may cause in the covariates' part of a starting point, times SE and
/// divided by the root of the information. Tuned: with more, rare traits often need a third visit.
const STARTING_COVARIATE_ERROR: f64 = 2e-6;

/// The fields of one fit's sums. A quantitative trait uses only `moments[0]` and `cross`.
#[derive(Clone, Copy)]
pub(super) struct SeriesFields {
    /// The fields of the information and of its two derivatives.
    pub moments: [Field; 3],
    pub cross: Field,
    pub slope: Field,
    /// Whether the fit may pass the bound.
    pub is_hopeful: bool,
}

/// Returns the cross information and its slope, each split into the own and the shared columns. The
/// slope is empty for a quantitative trait.
fn vectors<'a>(model: &SiteModel, sums: &'a [f64]) -> [(&'a [f64], &'a [f64]); 2] {
    let (cross, slope) = sums[VECTORS..].split_at(model.shape().columns);
    [cross, slope].map(|vector| vector.split_at(model.own_columns().min(vector.len())))
}

/// Returns this site's information and its derivatives, after eliminating the own columns.
fn moments(model: &SiteModel, sums: &[f64]) -> [f64; 3] {
    let [(cross, _), (slope, _)] = vectors(model, sums);
    let information = sums[SECOND] - dot(cross, cross);
    match model.null.family {
        Family::Linear => [information, 0.0, 0.0],
        Family::Logistic => [
            information,
            sums[THIRD] - 3.0 * dot(cross, slope),
            sums[FOURTH] - 3.0 * dot(slope, slope),
        ],
    }
}

/// Returns the information of a variant with the most variance that its mean allows.
fn typical_information(null: &NullModel, fit: &SharedFit) -> f64 {
    null.weight() * (fit.mean * (2.0 - fit.mean) + 1e-9)
}

/// Returns the largest absolute value, or NaN if any value is NaN.
fn largest(values: &[f64]) -> f64 {
    f64::from_bits(values.iter().map(|value| value.abs().to_bits()).max().unwrap_or(0))
}

/// Returns the largest unit at which six standard deviations of all sites' rounding are `error`.
fn unit_for(error: f64, site_count: usize) -> f64 {
    error / (3.0 * (site_count as f64).sqrt())
}

pub(super) fn score_field(null: &NullModel, fit: &SharedFit, site_count: usize) -> Field {
    // The information is not known yet, so this allows for a poorly imputed variant.
    let information = typical_information(null, fit) / 16.0;
    let error = ROUNDING_SHARE * tolerance(null, null.standard_error(information)) * information;
    let range = 1.01 * fit.length() * null.max_residual_length();
    Field::real(range, unit_for(error, site_count), site_count)
}

/// Returns how many of the sizes of the moments, the cross information and its slope are sent.
fn size_count(model: &SiteModel) -> usize {
    match model.null.family {
        _ if model.null.lengths.is_empty() => 1,
        Family::Linear => 2,
        Family::Logistic => 3,
    }
}

fn size_caps(null: &NullModel, fit: &SharedFit) -> [f64; 3] {
    let information = typical_information(null, fit);
    [INFORMATION_CAP * information, information.sqrt(), information.sqrt()]
}

impl SeriesFields {
    /// Chooses the fields, given the pooled score and the pooled sizes.
    fn new(null: &NullModel, fit: &SharedFit, sizes: [f64; 3], site_count: usize) -> Self {
        let [size, cross, slope] = sizes;
        let from_rounding = size_caps(null, fit)[0] / (2 * SIZE_RESOLUTION) as f64;
        let information = (size - from_rounding).max(0.25 * size);
        let (se, newton) = (null.standard_error(information), fit.score.abs() / information);
        let is_hopeful = null.family == Family::Linear || newton < MAX_HOPEFUL_BETA;
        let error = match is_hopeful {
            true => ROUNDING_SHARE * tolerance(null, se),
            false => STARTING_POINT_ERROR,
        };
        // These are the errors in the moments that would move β or SE by that much.
        let step = newton.max(0.5 * se);
        let second = error * information / step;
        let third = 2.0 * error * information / (step * step.max(se));
        let fourth = 6.0 * error * information / (step * step * step.max(1.5 * se));
        // A vector's rounding enters through its product with each vector, and through its own square.
        let squared = 3.0 * (null.lengths.len() as f64).sqrt();
        let in_square = |error: f64, size: f64| (error / size).min((error / squared).sqrt() * 2.0);
        let in_cross = in_square(second / 2.0, cross).min(third / (3.0 * slope));
        let in_slope = in_square(fourth / 6.0, slope).min(third / (3.0 * cross));
        let in_start = match null.family {
            Family::Logistic => STARTING_COVARIATE_ERROR * information.sqrt() / (se * step),
            Family::Linear => f64::INFINITY,
        };
        let (in_cross, in_slope) = (in_cross.min(in_start), in_slope.min(2.0 * in_start / step));
        let field = |range, error| Field::real(range, unit_for(error, site_count), site_count);
        Self {
            moments: [field(size, second), field(2.0 * size, third), field(4.0 * size, fourth)],
            cross: field(cross, in_cross),
            slope: field(slope, in_slope),
            is_hopeful,
        }
    }

    /// Returns the fields of the moments that a trait of this family sends.
    fn moments_of(&self, family: Family) -> &[Field] {
        &self.moments[..if family == Family::Logistic { 3 } else { 1 }]
    }

    fn write(&self, model: &SiteModel, sums: &[f64], to: &mut Upload) -> Result<(), BatchError> {
        for (&field, moment) in self.moments_of(model.null.family).iter().zip(moments(model, sums))
        {
            to.push(field, moment)?;
        }
        for (field, (_, shared)) in [self.cross, self.slope].into_iter().zip(vectors(model, sums)) {
            to.push_all(field, shared)?;
        }
        Ok(())
    }
}

impl FirstVisit<'_> {
    pub(super) fn write_sizes(&self, upload: &mut Upload) -> Result<(), GroupError> {
        let capped = CappedField::new(SIZE_RESOLUTION, self.site_count);
        for fit in &self.fits {
            let (model, sums) = (self.model(fit), self.sums_of(fit));
            self.seek_dither(fit, 1, upload);
            upload.push(fit.score_field, sums[SCORE]).map_err(self.blame(fit.member))?;
            let ([second, third, fourth], [cross, slope]) =
                (moments(model, sums), vectors(model, sums));
            let sizes = [&[second, third / 2.0, fourth / 4.0], cross.1, slope.1].map(largest);
            let shares = sizes.into_iter().zip(size_caps(&model.null, fit));
            for (size, cap) in shares.take(size_count(model)) {
                upload.push_capped(capped, size / cap);
            }
        }
        Ok(())
    }

    pub(super) fn read_sizes(&mut self, totals: &mut Totals) {
        let capped = CappedField::new(SIZE_RESOLUTION, self.site_count);
        for fit in &mut self.fits {
            let model = self.subgroup.members[fit.member].model;
            fit.score = totals.take(fit.score_field);
            let mut sizes = [0.0; 3];
            let caps = size_caps(&model.null, fit).into_iter().take(size_count(model));
            sizes
                .iter_mut()
                .zip(caps)
                .for_each(|(size, cap)| *size = cap * totals.take_capped(capped));
            let is_in_range = sizes.iter().all(|size| size.is_finite());
            fit.fields =
                is_in_range.then(|| SeriesFields::new(&model.null, fit, sizes, self.site_count));
        }
    }

    pub(super) fn write_series(&self, upload: &mut Upload) -> Result<(), GroupError> {
        for fit in &self.fits {
            let Some(fields) = &fit.fields else { continue };
            let count = fields.moments.len() + 2 * self.model(fit).shape().columns;
            self.seek_dither(fit, count, upload);
            let written = fields.write(self.model(fit), self.sums_of(fit), upload);
            written.map_err(self.blame(fit.member))?;
        }
        Ok(())
    }

    pub(super) fn read_series(&mut self, totals: &mut Totals) {
        let mut fits = std::mem::take(&mut self.fits);
        for fit in &mut fits {
            let Some(fields) = &fit.fields else { continue };
            let (model, (task, range)) = (self.model(fit), self.place_of_sums(fit));
            let mut moments = [0.0; 3];
            for (moment, &field) in moments.iter_mut().zip(fields.moments_of(model.null.family)) {
                *moment = totals.take(field);
            }
            let sums = &mut self.sums[task][range];
            let both = sums[VECTORS..].chunks_mut(model.shape().columns);
            for (vector, field) in both.zip([fields.cross, fields.slope]) {
                totals.take_all(field, &mut vector[model.own_columns()..]);
            }
            let [(_, cross), (_, slope)] = vectors(model, sums);
            fit.solution = Solution::of(&model.null, fit, PooledSeries { moments, cross, slope });
        }
        self.fits = fits;
    }
}
