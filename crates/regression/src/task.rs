//! What a gateway asks of its workers, and their plain answers. None of it leaves the site.

use std::sync::Arc;

use cofit_core::{DisclosureThresholds, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::DesignShape;
use crate::linalg::{PackedTriangle, add_scaled, total};

/// A site's workers, as the statistics see them.
pub trait Workers: Send {
    /// Returns one answer per task, in order, each of which [`Partials::answers`] it.
    fn run(&mut self, tasks: Vec<Task>) -> impl Future<Output = Vec<Partials>> + Send;
}

/// Work on some variants of one chunk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    pub(crate) chunk: u32,
    pub(crate) variants: Vec<VariantIndex>,
    /// Shared, since a task is copied several times on its way to a worker.
    pub(crate) work: Arc<Work>,
}

/// Each list has one entry per variant of the task.
#[derive(Clone, Serialize, Deserialize)]
pub enum Work {
    Count,
    /// Only for a design that has males.
    CountMales,
    /// Carriers need not be counted beyond `enough`.
    NullStats {
        enough: u32,
    },
    CrossProducts(Vec<GenotypeCoding>),
    /// The shape at the null fit, in float32. Logistic only, as are the two below.
    DerivativesAtNull(Vec<GenotypeCoding>),
    DerivativesAt(Vec<ProfilePoint>),
    Evaluate(Vec<NewtonPoint>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Partials {
    Counts(Vec<DosageCounts>),
    NullStats(Vec<NullStats>),
    CrossProducts(Vec<CrossProducts>),
    Derivatives(Vec<Derivatives>),
    Evaluations(Vec<Evaluation>),
}

/// How a variant's dosages become its column: `dosage - mean`, zero where the dosage is missing,
/// less a combination of the design's columns. No fit's BETA or SE depends on that combination.
#[derive(Clone, Serialize, Deserialize)]
pub struct GenotypeCoding {
    pub mean: f64,
    /// Empty, unless the variant is so near the design's span that sums over it would cancel.
    pub projection_coefficients: Vec<f64>,
}

/// Where to evaluate the logistic likelihood.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewtonPoint {
    pub genotype: GenotypeCoding,
    /// The departure from the null fit: the design's columns, then the genotype.
    pub coefficients: Vec<f64>,
    /// For Firth's fit, the matrix A that gives a person the hat value h = w |Ax|². The score then
    /// gains h (1/2 - p) x, and the information's weights become w (1 + h).
    pub hat_root: Option<PackedTriangle>,
    /// The sums of non-carriers may come from a series, if none departs by more than this.
    pub series_radius: f64,
}

/// Where to take the likelihood's [`Derivatives`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ProfilePoint {
    pub genotype: GenotypeCoding,
    /// The departure from the null fit. `others` is for the design's columns, or empty.
    pub beta: f64,
    pub covariate_change: Vec<f64>,
    /// Whether float32 is too coarse.
    pub precise: bool,
    /// The sums of non-carriers may come from a series, if it leaves out less information.
    pub series_tolerance: f64,
}

/// The likelihood's derivatives along the genotype column h, with w' and so on for those of the
/// weights, and x for the design's columns. At the null fit, what is known to be zero is left out.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Derivatives {
    /// Σ (y - p) h.
    pub score: f64,
    /// Σ w h², Σ w' h³, Σ w'' h⁴, and at the null fit Σ w''' h⁵.
    pub information: [f64; 4],
    /// Σ (y - p) x.
    pub covariate_score: Vec<f64>,
    /// Σ w h x.
    pub cross_information: Vec<f64>,
    /// Σ w' h² x.
    pub cross_information_slope: Vec<f64>,
    /// At least Σ w |h|⁵, or at the null fit Σ w h⁶. This and the rest are for the error bound.
    pub remainder_bound: f64,
    /// At least Σ w |h| leverage. Left out at the null fit.
    pub information_slope_bound: f64,
    /// At least Σ |w - null weight| leverage.
    pub information_change_bound: f64,
}

impl Derivatives {
    /// Adds the shape over other people.
    pub fn add(&mut self, other: &Self) {
        self.score += other.score;
        add_scaled(&mut self.information, 1.0, &other.information);
        add_scaled(&mut self.covariate_score, 1.0, &other.covariate_score);
        add_scaled(&mut self.cross_information, 1.0, &other.cross_information);
        add_scaled(&mut self.cross_information_slope, 1.0, &other.cross_information_slope);
        self.remainder_bound += other.remainder_bound;
        self.information_slope_bound += other.information_slope_bound;
        self.information_change_bound += other.information_change_bound;
    }
}

/// What can be had of a variant before its pooled mean is known. The products are weighted by the
/// null fit, and take its residual as the outcome. For a logistic trait they are in float32.
#[derive(Clone, Serialize, Deserialize)]
pub struct NullStats {
    pub counts: DosageCounts,
    /// The site's commoner homozygote.
    pub major_homozygote: f64,
    /// Of `dosage - origin`, zero where the dosage is missing.
    pub centred: CrossProducts,
    /// Σ w' (dosage - origin)³, for a logistic trait.
    pub third_moment: f64,
    /// Of one where the dosage is missing. May be left out if nobody's is, or everybody's.
    pub missing: Option<CrossProducts>,
}

/// Over the analysed people who have a dosage.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DosageCounts {
    pub called: u32,
    pub dosage: f64,
    /// People with a dosage of at least 0.5.
    pub away_from_zero: u32,
    /// People with a dosage of at most 1.5.
    pub away_from_two: u32,
}

impl DosageCounts {
    /// `dosages` are NaN where missing, and are left zero there.
    pub fn of(dosages: &mut [f64]) -> Self {
        let mut counts = Self::default();
        for dosage in dosages.iter_mut() {
            counts.called += u32::from(!dosage.is_nan());
            counts.away_from_zero += u32::from(*dosage >= 0.5);
            counts.away_from_two += u32::from(*dosage <= 1.5);
            *dosage = if dosage.is_nan() { 0.0 } else { *dosage };
        }
        Self { dosage: total(dosages), ..counts }
    }

    /// The counts over the people who are not among `part`.
    pub(crate) fn less(&self, part: &Self) -> Self {
        Self {
            called: self.called.saturating_sub(part.called),
            dosage: self.dosage - part.dosage,
            away_from_zero: self.away_from_zero.saturating_sub(part.away_from_zero),
            away_from_two: self.away_from_two.saturating_sub(part.away_from_two),
        }
    }

    /// What this site adds to the gate.
    pub(crate) fn counted_carriers(&self, rules: &DisclosureThresholds) -> u32 {
        let mostly_zero = self.dosage <= f64::from(self.called);
        let carriers = if mostly_zero { self.away_from_zero } else { self.away_from_two };
        carriers.min(rules.carriers_counted_per_site())
    }
}

/// The products of a genotype column, unweighted unless they are a survey's.
#[derive(Clone, Serialize, Deserialize)]
pub struct CrossProducts {
    pub with_columns: Vec<f64>,
    pub with_outcome: f64,
    pub with_itself: f64,
}

impl CrossProducts {
    pub fn zeros(columns: usize) -> Self {
        Self { with_columns: vec![0.0; columns], with_outcome: 0.0, with_itself: 0.0 }
    }
}

/// The logistic likelihood at a point, over the design's columns and then the genotype.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evaluation {
    /// Minus the log likelihood.
    pub loss: f64,
    pub score: Vec<f64>,
    pub information: PackedTriangle,
}

impl Evaluation {
    /// `self += factor * other`.
    pub fn add_scaled(&mut self, factor: f64, other: &Self) {
        self.loss += factor * other.loss;
        add_scaled(&mut self.score, factor, &other.score);
        add_scaled(self.information.packed_mut(), factor, other.information.packed());
    }
}

impl Task {
    pub fn chunk(&self) -> u32 {
        self.chunk
    }

    pub fn variants(&self) -> &[VariantIndex] {
        &self.variants
    }

    pub fn work(&self) -> &Work {
        &self.work
    }

    /// Whether this task has the shape of one for a design of so many columns.
    pub fn suits(&self, columns: usize) -> bool {
        let genotype_suits = |g: &GenotypeCoding| {
            g.projection_coefficients.is_empty() || g.projection_coefficients.len() == columns
        };
        let point_suits = |point: &NewtonPoint| {
            genotype_suits(&point.genotype)
                && point.coefficients.len() == columns + 1
                && point.hat_root.as_ref().is_none_or(|root| root.dimension() == columns + 1)
        };
        match self.work() {
            Work::Count | Work::CountMales | Work::NullStats { .. } => true,
            Work::CrossProducts(genotypes) | Work::DerivativesAtNull(genotypes) => {
                self.has_one_each(genotypes, genotype_suits)
            }
            Work::DerivativesAt(probes) => self.has_one_each(probes, |probe| {
                genotype_suits(&probe.genotype)
                    && [0, columns].contains(&probe.covariate_change.len())
            }),
            Work::Evaluate(points) => self.has_one_each(points, point_suits),
        }
    }

    fn has_one_each<T>(&self, items: &[T], sound: impl Fn(&T) -> bool) -> bool {
        items.len() == self.variants.len() && items.iter().all(sound)
    }
}

impl Partials {
    /// Roughly the memory that this takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Counts(counts) => size_of_val(&counts[..]),
            Self::NullStats(all) => {
                all.iter().map(|one| size_of_val(one) + 16 * one.centred.with_columns.len()).sum()
            }
            Self::Derivatives(all) => {
                let numbers = |one: &Derivatives| {
                    one.covariate_score.len()
                        + one.cross_information.len()
                        + one.cross_information_slope.len()
                };
                all.iter().map(|one| size_of_val(one) + 8 * numbers(one)).sum()
            }
            Self::CrossProducts(all) => {
                all.iter().map(|one| size_of_val(one) + 8 * one.with_columns.len()).sum()
            }
            Self::Evaluations(all) => {
                let numbers = |one: &Evaluation| one.score.len() + one.information.packed().len();
                all.iter().map(|one| size_of_val(one) + 8 * numbers(one)).sum()
            }
        }
    }

    /// Whether this has the shape of an answer to `task`.
    pub fn answers(&self, task: &Task, design: DesignShape) -> bool {
        let columns = design.columns;
        let possible = |one: &DosageCounts| {
            one.called as usize <= design.people
                && one.away_from_zero.max(one.away_from_two) <= one.called
                && (0.0..=2.0 * f64::from(one.called)).contains(&one.dosage)
        };
        let lengths = |one: &Derivatives| {
            [
                one.covariate_score.len(),
                one.cross_information.len(),
                one.cross_information_slope.len(),
            ]
        };
        match (self, task.work()) {
            (Self::Counts(all), Work::Count | Work::CountMales) => task.has_one_each(all, possible),
            (Self::NullStats(all), Work::NullStats { .. }) => task.has_one_each(all, |one| {
                let mut both = one.missing.iter().chain([&one.centred]);
                possible(&one.counts) && both.all(|each| each.with_columns.len() == columns)
            }),
            (Self::Derivatives(all), Work::DerivativesAtNull(_)) => {
                task.has_one_each(all, |one| lengths(one) == [0, 0, columns])
            }
            (Self::Derivatives(all), Work::DerivativesAt(_)) => {
                task.has_one_each(all, |one| lengths(one) == [columns; 3])
            }
            (Self::CrossProducts(all), Work::CrossProducts(_)) => {
                task.has_one_each(all, |one| one.with_columns.len() == columns)
            }
            (Self::Evaluations(all), Work::Evaluate(_)) => task.has_one_each(all, |one| {
                one.score.len() == columns + 1 && one.information.dimension() == columns + 1
            }),
            _ => false,
        }
    }
}
