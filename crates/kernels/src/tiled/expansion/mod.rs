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

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::linalg::dot;
use cofit_regression::{Expansions, GAMMA_TERMS, NullPoint, PHI_TERMS, Task, Work};

use self::moments::{HigherTerms, MAX_DEGREE, MIN_DEGREE, add_quadratic};
pub(super) use self::moments::{Moments, null_derivatives};
use self::non_carriers::{NonCarriers, Slack, affordable_degrees};
use self::point::{PointSums, max_drift};
use self::projection::{Projection, ProjectionSums};
use self::row::Row;
pub(crate) use self::sparse::{SparseTask, expand_sparse};
use super::decoder::SampleBlock;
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

/// The loss and its gradient in the coefficients of z, as polynomials in the step along h.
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
    blocks: &mut Vec<SampleBlock>,
) -> Option<()> {
    dispatch(level, Expander { tasks, blocks, lists: CarrierLists::default() })
}

/// A logistic row, and the degree of the non-carriers' series if only the carriers are visited.
type Planned<'a> = (Row<'a>, Option<usize>);

struct Expander<'a, 'b> {
    tasks: &'b mut [ExpansionTask<'a>],
    blocks: &'b mut Vec<SampleBlock>,
    lists: CarrierLists,
}

impl<'a> Vectorised for Expander<'a, '_> {
    type Output = Option<()>;

    fn run<V: SimdVector<Real = f32>>(mut self) -> Option<()> {
        let (mut singles, mut doubles) = (Visitor::<V>::new(), Visitor::<V::Wide>::new());
        let higher = &mut HigherTerms::<V>::new();
        let (mut to_project, mut in_singles, mut in_doubles) = (Vec::new(), Vec::new(), Vec::new());
        for (_, task, place) in self.places() {
            let row = self.row(task as usize, place as usize)?;
            if row.max_slack.is_some() && row.genotype.rows.family.is_binary() {
                let degree = choose_degree(&row);
                if suits_singles(&row, degree) { &mut in_singles } else { &mut in_doubles }
                    .push((row, degree));
            } else {
                to_project.push(row);
            }
        }
        for rows in batches(to_project, |row| (false, row.genotype)) {
            for (row, degree) in self.project(&mut doubles, rows)? {
                if suits_singles(&row, degree) { &mut in_singles } else { &mut in_doubles }
                    .push((row, degree));
            }
        }
        for rows in batches(in_singles, plan_of) {
            in_doubles.extend(self.read(&mut singles, higher, rows)?);
        }
        for rows in batches(in_doubles, plan_of) {
            let rows = self.read_mixed((&mut singles, &mut doubles), rows)?;
            self.read(&mut doubles, higher, rows)?;
        }
        Some(())
    }
}

impl<'a> Expander<'a, '_> {
    /// Returns the variant, the task and the place of each row to compute. Those of a variant are adjacent,
    /// because they read the same shared rows.
    fn places(&self) -> Vec<(VariantIndex, u32, u32)> {
        let mut all = Vec::with_capacity(self.tasks.iter().map(|task| task.wanted.len()).sum());
        for (index, ExpansionTask { task, wanted, .. }) in (0..).zip(&*self.tasks) {
            all.extend((0..).zip(wanted).map(|(place, &row)| (task.variants()[row], index, place)));
        }
        all.sort_by_key(|place| place.0);
        all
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

    /// Projects the rows in float64, and returns the logistic ones.
    fn project<W: Doubles>(
        &mut self,
        visitor: &mut Visitor<W>,
        rows: Vec<Row<'a>>,
    ) -> Option<Vec<Planned<'a>>> {
        let mut visits = Vec::with_capacity(rows.len());
        for &Row { genotype, .. } in &rows {
            let is_few = |count| count * MIN_SAMPLES_PER_LINEAR_CARRIER <= genotype.rows.samples;
            let only_carriers = genotype.carrier_count.is_some_and(is_few);
            let carriers = if only_carriers { Some(self.lists.of(&genotype)?) } else { None };
            visits.push(Visit { genotype, carriers, sums: ProjectionSums::new(genotype.rows) });
        }
        visitor.run(&mut visits, self.blocks)?;
        let accept = |(row, mut visit): (Row<'a>, Visit<ProjectionSums<W>>)| {
            self.accept(row, &visit.sums.finish(visit.genotype.rows))
        };
        Some(rows.into_iter().zip(visits).filter_map(accept).collect())
    }

    /// Completes a linear row from its projection, or plans a logistic row's first expansion.
    fn accept(&mut self, mut row: Row<'a>, sums: &Projection) -> Option<Planned<'a>> {
        row.project(sums);
        if row.genotype.rows.family.is_quantitative() {
            let (taylor, slack) = (row.linear_loss(sums), Slack::default());
            row.write(&taylor, &slack, self.tasks[row.place.0].reply.row_mut(row.place.1));
            return None;
        }
        let degrees = affordable_degrees(&row.genotype, false);
        let degree = degrees.take_while(|&degree| degree <= MIN_DEGREE + 1).last();
        Some((row, degree))
    }

    /// Reads logistic rows in the precision of `R`. Returns those for which float32 turned out too coarse.
    fn read<V: SimdVector<Real = f32>, R: SimdVector>(
        &mut self,
        visitor: &mut Visitor<R>,
        higher: &mut HigherTerms<V>,
        rows: Vec<Planned<'a>>,
    ) -> Option<Vec<Planned<'a>>> {
        let mut visits = Vec::with_capacity(rows.len());
        for &(ref row @ Row { genotype, .. }, degree) in &rows {
            let carriers = if degree.is_some() { Some(self.lists.of(&genotype)?) } else { None };
            let sums = PointSums::<R>::new(row, degree);
            visits.push(Visit { genotype, carriers, sums });
        }
        visitor.run(&mut visits, self.blocks)?;

        let mut too_coarse = Vec::new();
        for ((mut row, degree), visit) in rows.into_iter().zip(&mut visits) {
            let basis = row.genotype.rows;
            let (mut taylor, sizes, score_or_slack) = visit.sums.finish();
            if let Some(degree) = degree {
                higher.add(basis, degree, &row.source_line, &mut taylor);
            }
            taylor.gradient[..3].iter_mut().for_each(|term| basis.to_basis_products(term));
            let (mut slack, mut others) = (Slack::default(), None);
            if let Some(degree) = degree {
                add_quadratic(row.line(), &mut taylor);
                slack = others.insert(NonCarriers::new(basis, row.line())).slack(degree);
            }
            row.take_estimate(&mut taylor);
            let is_in_range = sizes.drift <= max_drift::<R>();
            if R::Real::IS_SINGLE {
                let sums = [sizes.second, dot(&taylor.gradient[1], &taylor.gradient[1])];
                row.allow_for_singles(degree.is_some(), sums, &mut slack);
                slack.phi[0] += score_or_slack;
                if !(is_in_range && row.permits(&slack, 1.0)) {
                    too_coarse.push((row, degree));
                    continue;
                }
            } else {
                row.score = (score_or_slack, 0.0);
                if !is_in_range {
                    slack.phi.fill(f64::INFINITY);
                }
            }
            let reply = &mut self.tasks[row.place.0].reply;
            row.write(&taylor, &slack, reply.row_mut(row.place.1));
            row.write_bounds(&taylor, sizes, others.as_ref(), reply.row_mut(row.place.1).0);
        }
        Some(too_coarse)
    }
}

/// Returns the lowest degree at which the non-carriers' series serves a second read, if there is one.
fn choose_degree(row: &Row) -> Option<usize> {
    let others = NonCarriers::new(row.genotype.rows, row.line());
    affordable_degrees(&row.genotype, row.estimate.is_some()).find(|&degree| {
        let share = if degree < MAX_DEGREE { LOW_DEGREE_SHARE_OF_SLACK } else { 0.75 };
        row.permits(&others.slack(degree), share)
    })
}

/// Returns whether float32 may serve the row, as far as is known before its sums.
fn suits_singles(row: &Row, degree: Option<usize>) -> bool {
    let mut slack = Slack::default();
    row.allow_for_singles(degree.is_some(), [0.0; 2], &mut slack);
    !row.is_exact && row.genotype.rows.suits_singles() && row.permits(&slack, 1.0)
}

/// Divides rows into batches of up to [`MAX_VISITS`]. Each batch streams its scans' rows from memory, so
/// it has few scans, and those that visit everybody are together.
fn batches<T>(
    mut rows: Vec<T>,
    plan: impl Fn(&T) -> (bool, Genotype),
) -> impl Iterator<Item = Vec<T>> {
    rows.sort_by_key(|row| {
        let (only_carriers, genotype) = plan(row);
        (only_carriers, std::ptr::from_ref(genotype.rows))
    });
    let samples = rows.first().map_or(0, |row| plan(row).1.rows.samples);
    let (mut rows, size) =
        (rows.into_iter(), (samples / SAMPLES_PER_VISIT).clamp(MIN_VISITS, MAX_VISITS));
    std::iter::from_fn(move || Some(Vec::from_iter(rows.by_ref().take(size))))
        .take_while(|batch| !batch.is_empty())
}

fn plan_of<'a>((row, degree): &'a Planned) -> (bool, Genotype<'a>) {
    (degree.is_some(), row.genotype)
}
