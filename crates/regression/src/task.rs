//! What a gateway asks of its workers, and their plain answers. None of it leaves the site.

use cofit_study::VariantIndex;
use serde::{Deserialize, Serialize};

use crate::Design;
use crate::linalg::Lower;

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
    pub(crate) work: Work,
}

/// Each list has one entry per variant of the task.
#[derive(Clone, Serialize, Deserialize)]
pub enum Work {
    Count,
    Multiply(Vec<Genotype>),
    Evaluate(Vec<Point>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Partials {
    Counts(Vec<Counts>),
    Products(Vec<Products>),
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

/// The unweighted products of a genotype column.
#[derive(Clone, Serialize, Deserialize)]
pub struct Products {
    pub with_columns: Vec<f64>,
    pub with_outcome: f64,
    pub with_itself: f64,
}

/// The logistic likelihood at a point, over the design's columns and then the genotype.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evaluation {
    /// Minus the log likelihood.
    pub loss: f64,
    pub score: Vec<f64>,
    pub information: Lower,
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
        match &self.work {
            Work::Count => true,
            Work::Multiply(genotypes) => self.has_one_each(genotypes, genotype_suits),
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
    pub fn answers(&self, task: &Task, design: &Design) -> bool {
        let columns = design.columns.len();
        match (self, &task.work) {
            (Self::Counts(all), Work::Count) => task.has_one_each(all, |one| {
                one.called as usize <= design.outcome.len()
                    && one.away_from_zero.max(one.away_from_two) <= one.called
                    && (0.0..=2.0 * f64::from(one.called)).contains(&one.dosage)
            }),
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
