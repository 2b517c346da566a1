//! What a gateway asks of its workers, and their plain answers. None of it leaves the site.

use std::sync::Arc;

use cofit_core::{DisclosureThresholds, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::Outline;
use crate::linalg::{Lower, add_scaled, total};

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
    Survey {
        enough: u32,
    },
    Multiply(Vec<Genotype>),
    /// The shape at the null fit, in float32. Logistic only, as are the two below.
    Expand(Vec<Genotype>),
    Probe(Vec<Probe>),
    Evaluate(Vec<Point>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Partials {
    Counts(Vec<Counts>),
    Surveys(Vec<Survey>),
    Products(Vec<Products>),
    Shapes(Vec<Shape>),
    Evaluations(Vec<Evaluation>),
}

/// How a variant's dosages become its column: `dosage - mean`, zero where the dosage is missing,
/// less a combination of the design's columns. No fit's BETA or SE depends on that combination.
#[derive(Clone, Serialize, Deserialize)]
pub struct Genotype {
    pub mean: f64,
    /// Empty, unless the variant is so near the design's span that sums over it would cancel.
    pub explained: Vec<f64>,
}

/// Where to evaluate the logistic likelihood.
#[derive(Clone, Serialize, Deserialize)]
pub struct Point {
    pub genotype: Genotype,
    /// The departure from the null fit: the design's columns, then the genotype.
    pub coefficients: Vec<f64>,
    /// For Firth's fit, the matrix A that gives a person the hat value h = w |Ax|². The score then
    /// gains h (1/2 - p) x, and the information's weights become w (1 + h).
    pub hat_root: Option<Lower>,
    /// The sums of non-carriers may come from a series, if none departs by more than this.
    pub reach: f64,
}

/// Where to take the likelihood's [`Shape`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    pub genotype: Genotype,
    /// The departure from the null fit. `others` is for the design's columns, or empty.
    pub beta: f64,
    pub others: Vec<f64>,
    /// Whether float32 is too coarse.
    pub precise: bool,
    /// The sums of non-carriers may come from a series, if it leaves out less information.
    pub slack: f64,
}

/// The likelihood's derivatives along the genotype column h, with w' and so on for those of the
/// weights, and x for the design's columns. At the null fit, what is known to be zero is left out.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shape {
    /// Σ (y - p) h.
    pub score: f64,
    /// Σ w h², Σ w' h³, Σ w'' h⁴, and at the null fit Σ w''' h⁵.
    pub information: [f64; 4],
    /// Σ (y - p) x.
    pub pull: Vec<f64>,
    /// Σ w h x.
    pub tilt: Vec<f64>,
    /// Σ w' h² x.
    pub bend: Vec<f64>,
    /// At least Σ w |h|⁵, or at the null fit Σ w h⁶. This and the rest are for the error bound.
    pub tail: f64,
    /// At least Σ w |h| leverage. Left out at the null fit.
    pub spread: f64,
    /// At least Σ |w - null weight| leverage.
    pub drift: f64,
}

impl Shape {
    /// Adds the shape over other people.
    pub fn add(&mut self, other: &Self) {
        self.score += other.score;
        add_scaled(&mut self.information, 1.0, &other.information);
        add_scaled(&mut self.pull, 1.0, &other.pull);
        add_scaled(&mut self.tilt, 1.0, &other.tilt);
        add_scaled(&mut self.bend, 1.0, &other.bend);
        self.tail += other.tail;
        self.spread += other.spread;
        self.drift += other.drift;
    }
}

/// What can be had of a variant before its pooled mean is known. The products are weighted by the
/// null fit, and take its residual as the outcome. For a logistic trait they are in float32.
#[derive(Clone, Serialize, Deserialize)]
pub struct Survey {
    pub counts: Counts,
    /// The site's commoner homozygote.
    pub origin: f64,
    /// Of `dosage - origin`, zero where the dosage is missing.
    pub departure: Products,
    /// Σ w' (dosage - origin)³, for a logistic trait.
    pub cubes: f64,
    /// Of one where the dosage is missing. May be left out if nobody's is, or everybody's.
    pub missing: Option<Products>,
}

/// Over the analysed people who have a dosage.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub called: u32,
    pub dosage: f64,
    /// People with a dosage of at least 0.5.
    pub away_from_zero: u32,
    /// People with a dosage of at most 1.5.
    pub away_from_two: u32,
}

impl Counts {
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
pub struct Products {
    pub with_columns: Vec<f64>,
    pub with_outcome: f64,
    pub with_itself: f64,
}

impl Products {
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
    pub information: Lower,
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
        let genotype_suits = |g: &Genotype| g.explained.is_empty() || g.explained.len() == columns;
        let point_suits = |point: &Point| {
            genotype_suits(&point.genotype)
                && point.coefficients.len() == columns + 1
                && point.hat_root.as_ref().is_none_or(|root| root.order() == columns + 1)
        };
        match self.work() {
            Work::Count | Work::CountMales | Work::Survey { .. } => true,
            Work::Multiply(genotypes) | Work::Expand(genotypes) => {
                self.has_one_each(genotypes, genotype_suits)
            }
            Work::Probe(probes) => self.has_one_each(probes, |probe| {
                genotype_suits(&probe.genotype) && [0, columns].contains(&probe.others.len())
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
            Self::Surveys(all) => {
                all.iter().map(|one| size_of_val(one) + 16 * one.departure.with_columns.len()).sum()
            }
            Self::Shapes(all) => {
                let numbers = |one: &Shape| one.pull.len() + one.tilt.len() + one.bend.len();
                all.iter().map(|one| size_of_val(one) + 8 * numbers(one)).sum()
            }
            Self::Products(all) => {
                all.iter().map(|one| size_of_val(one) + 8 * one.with_columns.len()).sum()
            }
            Self::Evaluations(all) => {
                let numbers = |one: &Evaluation| one.score.len() + one.information.packed().len();
                all.iter().map(|one| size_of_val(one) + 8 * numbers(one)).sum()
            }
        }
    }

    /// Whether this has the shape of an answer to `task`.
    pub fn answers(&self, task: &Task, design: Outline) -> bool {
        let columns = design.columns;
        let possible = |one: &Counts| {
            one.called as usize <= design.people
                && one.away_from_zero.max(one.away_from_two) <= one.called
                && (0.0..=2.0 * f64::from(one.called)).contains(&one.dosage)
        };
        let lengths = |one: &Shape| [one.pull.len(), one.tilt.len(), one.bend.len()];
        match (self, task.work()) {
            (Self::Counts(all), Work::Count | Work::CountMales) => task.has_one_each(all, possible),
            (Self::Surveys(all), Work::Survey { .. }) => task.has_one_each(all, |one| {
                let mut both = one.missing.iter().chain([&one.departure]);
                possible(&one.counts) && both.all(|each| each.with_columns.len() == columns)
            }),
            (Self::Shapes(all), Work::Expand(_)) => {
                task.has_one_each(all, |one| lengths(one) == [0, 0, columns])
            }
            (Self::Shapes(all), Work::Probe(_)) => {
                task.has_one_each(all, |one| lengths(one) == [columns; 3])
            }
            (Self::Products(all), Work::Multiply(_)) => {
                task.has_one_each(all, |one| one.with_columns.len() == columns)
            }
            (Self::Evaluations(all), Work::Evaluate(_)) => task.has_one_each(all, |one| {
                one.score.len() == columns + 1 && one.information.order() == columns + 1
            }),
            _ => false,
        }
    }
}
