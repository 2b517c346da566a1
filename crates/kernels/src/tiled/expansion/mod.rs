//! Computes the expansions that do not come from the planes: every second read, and the first
//! expansion of a [`sparse`] record or of a row that needs float64.
//!
//! A logistic row takes the cheapest method whose slack stays within its limits. It visits only the
//! carriers if the series for the others is close enough, and it uses float32 unless too much cancels.
//! The choice depends on the row alone, so it is the same in any company.

mod mixed;
mod moments;
mod non_carriers;
mod point;
mod projection;
mod row;
mod sparse;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::linalg::dot;
use cofit_regression::{Expansions, GAMMA_TERMS, NullPoint, PHI_TERMS, Task, Work};

use self::moments::{HigherTerms, MAX_DEGREE, MIN_DEGREE, add_quadratic};
pub(super) use self::moments::{Moments, null_derivatives};
use self::non_carriers::{NonCarriers, Slack, affordable_degrees};
use self::point::{PointSums, max_drift};
use self::projection::ProjectionSums;
use self::row::Row;
pub(crate) use self::sparse::{SparseTask, expand_sparse};
use super::Spares;
use super::design_rows::DesignRows;
use super::visits::{CarrierLists, Genotype, Visit, Visitor};
use crate::simd::{Doubles, Real, SimdVector, Vectorised, dispatch};

/// The error of a sum in float32, as a share of the terms that cancel in it. This is an allowance that
/// the tests check, and not a proof.
const FLOAT32_ALLOWANCE: f64 = 3e-7;
const FACTORIALS: [f64; 7] = [1.0, 1.0, 2.0, 6.0, 24.0, 120.0, 720.0];
/// A linear model visits only the carriers if there is at most one in this many samples. Tuned.
const MIN_SAMPLES_PER_LINEAR_CARRIER: usize = 4;
/// A series below the highest degree must stay within this share of a row's limits. It saves too little
/// to risk a failed verdict.
const LOW_DEGREE_SHARE_OF_SLACK: f64 = 0.125;
/// The most rows that are visited together, which limits their accumulators to a few megabytes.
const MAX_VISITS: usize = 1024;
/// A small site's batch has one row for this many samples, but at least [`MIN_VISITS`]. Its accumulators
/// then stay in the L2 cache, which matters more there than sharing the decoding.
const SAMPLES_PER_VISIT: usize = 32;
const MIN_VISITS: usize = 128;
/// The accumulators of this many rows are kept for the next call, which covers a small site's batch.
const MAX_SPARE_SUMS: usize = 256;

/// The loss and its gradient in the coefficients of z, as polynomials in the step along h.
#[derive(Default)]
struct Taylor {
    loss: [f64; PHI_TERMS],
    gradient: [Vec<f64>; GAMMA_TERMS],
}

/// A task that asks for expansions, and its reply.
pub(crate) struct ExpansionTask<'a> {
    pub chunk: &'a Chunk,
    pub rows: &'a DesignRows,
    pub task: &'a Task,
    /// The task's rows that are wanted.
    pub wanted: Vec<usize>,
    /// Has a row for each of those, which is zero so far. A first read's are for a mean of zero.
    pub reply: Expansions,
}

/// Fills in the tasks' wanted rows. Returns `None` if a record does not decode.
pub(crate) fn complete_expansions(
    level: SimdLevel,
    tasks: &mut [ExpansionTask],
    spares: &mut Spares,
) -> Option<()> {
    dispatch(level, (Expander { tasks, lists: CarrierLists::default() }, spares))
}

/// Some rows, which stay where they are.
type Rows<'r, 'a> = Vec<&'r mut Row<'a>>;

struct Expander<'a, 'b> {
    tasks: &'b mut [ExpansionTask<'a>],
    lists: CarrierLists,
}

/// The memory for reads in the precision of `R`.
struct Reader<R: SimdVector> {
    visitor: Box<Visitor<R>>,
    sums: Vec<PointSums<R>>,
    taylor: Box<Taylor>,
}

impl<R: SimdVector> Reader<R> {
    fn take(spares: &mut Spares) -> Self {
        Self { visitor: spares.take(), sums: *spares.take(), taylor: spares.take() }
    }

    fn put(mut self, spares: &mut Spares) {
        self.sums.truncate(MAX_SPARE_SUMS);
        spares.put(self.visitor);
        spares.put(Box::new(self.sums));
        spares.put(self.taylor);
    }

    /// Makes sure of this many `sums`.
    fn reserve(&mut self, rows: usize) {
        self.sums.resize_with(self.sums.len().max(rows), PointSums::default);
    }
}

impl Vectorised for (Expander<'_, '_>, &mut Spares) {
    type Output = Option<()>;

    fn run<V: SimdVector<Real = f32>>(self) -> Option<()> {
        let (mut expander, spares) = self;
        let (mut singles, mut doubles) = (Reader::<V>::take(spares), Reader::take(spares));
        let mut higher = spares.take::<HigherTerms<V>>();
        expander.expand((&mut singles, &mut doubles), &mut higher)?;
        singles.put(spares);
        doubles.put(spares);
        spares.put(higher);
        Some(())
    }
}

impl<'a> Expander<'a, '_> {
    fn expand<V: SimdVector<Real = f32>>(
        &mut self,
        (singles, doubles): (&mut Reader<V>, &mut Reader<V::Wide>),
        higher: &mut HigherTerms<V>,
    ) -> Option<()> {
        let mut all = Vec::with_capacity(self.tasks.iter().map(|task| task.wanted.len()).sum());
        for (index, task) in self.tasks.iter().enumerate() {
            for place in 0..task.wanted.len() {
                all.push(self.row(index, place)?);
            }
        }
        let (mut to_project, mut in_doubles) = (Vec::new(), Vec::new());
        let mut in_singles = Vec::with_capacity(all.len());
        for row in &mut all {
            if row.max_slack.is_some() && row.genotype.rows.family.is_binary() {
                row.degree = choose_degree(row);
                if suits_singles(row) { &mut in_singles } else { &mut in_doubles }.push(row);
            } else {
                to_project.push(row);
            }
        }
        for rows in batches(to_project) {
            for row in self.project(&mut doubles.visitor, rows)? {
                if suits_singles(row) { &mut in_singles } else { &mut in_doubles }.push(row);
            }
        }
        for rows in batches(in_singles) {
            in_doubles.extend(self.read(singles, higher, rows)?);
        }
        for rows in batches(in_doubles) {
            let rows = self.read_mixed((singles, doubles), rows)?;
            self.read(doubles, higher, rows)?;
        }
        Some(())
    }

    /// Returns one row of a task that asks for expansions.
    fn row(&self, index: usize, place: usize) -> Option<Row<'a>> {
        let ExpansionTask { chunk, rows, task, ref wanted, .. } = self.tasks[index];
        let genotype = |mean| Genotype::new(rows, chunk, task.variants()[wanted[place]], mean);
        match task.work() {
            Work::Expand(points) => {
                let NullPoint { mean, exact } = points[wanted[place]];
                Some(Row::at_null(genotype(mean), (index, place), exact))
            }
            Work::ExpandAt(points) => {
                let (point, estimate) = (points.row(wanted[place]), points.estimate(wanted[place]));
                Some(Row::at_point(genotype(point.0.mean), (index, place), point, estimate))
            }
            _ => None,
        }
    }

    /// Projects the rows in float64. It completes the linear ones, and plans and returns the logistic ones.
    fn project<'r, W: Doubles>(
        &mut self,
        visitor: &mut Visitor<W>,
        mut rows: Rows<'r, 'a>,
    ) -> Option<Rows<'r, 'a>> {
        let mut visits = Vec::with_capacity(rows.len());
        for genotype in rows.iter().map(|row| row.genotype) {
            let is_few = |count| count * MIN_SAMPLES_PER_LINEAR_CARRIER <= genotype.rows.samples;
            let only_carriers = genotype.carrier_count.is_some_and(is_few);
            let carriers = if only_carriers { Some(self.lists.of(&genotype)?) } else { None };
            visits.push(Visit { genotype, carriers, sums: ProjectionSums::new(genotype.rows) });
        }
        visitor.run(&mut visits)?;
        for (row, visit) in rows.iter_mut().zip(&mut visits) {
            let sums = visit.sums.finish(row.genotype.rows);
            row.project(&sums);
            if row.genotype.rows.family.is_quantitative() {
                let reply = self.tasks[row.place.0].reply.row_mut(row.place.1);
                row.write(&row.linear_loss(&sums), &Slack::default(), reply);
                continue;
            }
            let degrees = affordable_degrees(&row.genotype, false);
            row.degree = degrees.take_while(|&degree| degree <= MIN_DEGREE + 1).last();
        }
        rows.retain(|row| row.genotype.rows.family.is_binary());
        Some(rows)
    }

    /// Reads logistic rows in the precision of `R`. Returns those for which float32 turned out too coarse.
    fn read<'r, V: SimdVector<Real = f32>, R: SimdVector>(
        &mut self,
        reader: &mut Reader<R>,
        higher: &mut HigherTerms<V>,
        rows: Rows<'r, 'a>,
    ) -> Option<Rows<'r, 'a>> {
        reader.reserve(rows.len());
        let (mut visits, taylor) = (Vec::with_capacity(rows.len()), &mut *reader.taylor);
        for (row, sums) in rows.iter().zip(reader.sums.iter_mut()) {
            let genotype = row.genotype;
            let carriers =
                if row.degree.is_some() { Some(self.lists.of(&genotype)?) } else { None };
            visits.push(Visit { genotype, carriers, sums: sums.start(row) });
        }
        reader.visitor.run(&mut visits)?;

        let mut too_coarse = Vec::new();
        for (row, visit) in rows.into_iter().zip(&mut visits) {
            let (basis, (sizes, score_or_slack)) = (row.genotype.rows, visit.sums.finish(taylor));
            if let Some(degree) = row.degree {
                higher.add(basis, degree, &row.source_line, taylor);
            }
            // An estimate leaves only the constant's entry, which needs no other.
            match row.estimate {
                Some(_) => taylor.gradient[..3].iter_mut().for_each(|it| it[0] *= basis.constant),
                None => taylor.gradient[..3].iter_mut().for_each(|it| basis.to_basis_products(it)),
            }
            let (mut slack, mut others) = (Slack::default(), None);
            if let Some(degree) = row.degree {
                add_quadratic(row.line(), taylor);
                slack = others.insert(NonCarriers::new(basis, row.line())).slack(degree);
            }
            row.take_estimate(taylor);
            let is_in_range = sizes.drift <= max_drift::<R>();
            if R::Real::IS_SINGLE {
                let sums = [sizes.second, dot(&taylor.gradient[1], &taylor.gradient[1])];
                row.allow_for_singles(sums, &mut slack);
                slack.phi[0] += score_or_slack;
                if !(is_in_range && row.permits(&slack, 1.0)) {
                    too_coarse.push(row);
                    continue;
                }
            } else {
                row.score = (score_or_slack, 0.0);
                if !is_in_range {
                    slack.phi.fill(f64::INFINITY);
                }
            }
            let reply = &mut self.tasks[row.place.0].reply;
            row.write(taylor, &slack, reply.row_mut(row.place.1));
            row.write_bounds(taylor, sizes, others.as_ref(), reply.row_mut(row.place.1).0);
        }
        Some(too_coarse)
    }
}

/// Returns the lowest degree at which the non-carriers' series serves a second read, if there is one.
fn choose_degree(row: &Row) -> Option<usize> {
    let mut others = None;
    affordable_degrees(&row.genotype, row.estimate.is_some()).find(|&degree| {
        let others = others.get_or_insert_with(|| NonCarriers::new(row.genotype.rows, row.line()));
        let share = if degree < MAX_DEGREE { LOW_DEGREE_SHARE_OF_SLACK } else { 0.75 };
        row.permits(&others.slack(degree), share)
    })
}

/// Returns whether float32 may serve the row, as far as is known before its sums.
fn suits_singles(row: &Row) -> bool {
    let mut slack = Slack::default();
    row.allow_for_singles([0.0; 2], &mut slack);
    !row.is_exact && row.genotype.rows.suits_singles() && row.permits(&slack, 1.0)
}

/// Divides rows into batches of up to [`MAX_VISITS`]. Each batch streams its scans' rows from memory, so
/// it has few scans, and those that visit everybody are together.
fn batches<'r, 'a>(mut rows: Rows<'r, 'a>) -> impl Iterator<Item = Rows<'r, 'a>> {
    rows.sort_by_key(|row| (row.degree.is_some(), std::ptr::from_ref(row.genotype.rows)));
    let samples = rows.first().map_or(0, |row| row.genotype.rows.samples);
    let (mut rows, size) =
        (rows.into_iter(), (samples / SAMPLES_PER_VISIT).clamp(MIN_VISITS, MAX_VISITS));
    std::iter::from_fn(move || Some(Vec::from_iter(rows.by_ref().take(size))))
        .take_while(|batch| !batch.is_empty())
}
