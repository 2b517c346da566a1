//! Answers the exact rounds' tasks about masks, in which a variant is the place of a mask.
//!
//! Most people carry no unit. So the sums start from those of a column that nobody carries, and only the carriers'
//! terms are replaced. A common mask, a residual and Firth's hat values take a pass over everybody instead.

use super::MaskColumn;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots, gram_and_dots, total};
use crate::logistic::LogisticTerms;
use crate::{
    CrossProducts, Design, Evaluation, GenotypeCoding, NewtonPoint, Partials, Residues, Task, Work,
    Workers,
};

/// A mask with fewer people for each listed one takes a pass over everybody. Tuned for speed.
const MIN_PEOPLE_PER_LISTED: usize = 3;

/// Evaluates a logistic model for a variant at which everybody's dosage is zero.
pub trait NonCarrierSums: Send {
    /// Returns the sums at each of the `points`, as a worker would.
    fn evaluate(&mut self, points: Vec<NewtonPoint>) -> Vec<Evaluation>;
}

/// A design with each person's numbers side by side, so that a carrier costs few cache misses.
pub(super) struct DesignRows {
    /// Each person's columns, outcome and predictor in turn.
    values: Vec<f64>,
    /// The total of each of those over all people.
    totals: Vec<f64>,
}

impl DesignRows {
    pub(super) fn new(design: &Design) -> Self {
        let all = Vec::from_iter(design.columns.iter().chain([&design.outcome, &design.predictor]));
        let values =
            (0..design.outcome.len()).flat_map(|person| all.iter().map(move |it| it[person]));
        Self { values: values.collect(), totals: all.iter().map(|it| total(it)).collect() }
    }

    /// Returns the columns, the outcome and the predictor of the people whom `mask` lists.
    fn of(&self, mask: &MaskColumn) -> Vec<Vec<f64>> {
        let width = self.totals.len();
        let mut all = vec![vec![0.0; mask.listed.len()]; width];
        for (at, &(person, _)) in mask.listed.iter().enumerate() {
            let row = &self.values[person as usize * width..][..width];
            all.iter_mut().zip(row).for_each(|(column, &value)| column[at] = value);
        }
        all
    }
}

/// One site's masks of one step.
pub(super) struct MaskSums<'a, N> {
    pub design: &'a Design,
    pub rows: &'a DesignRows,
    pub masks: &'a [MaskColumn],
    pub non_carriers: &'a mut N,
}

impl<N: NonCarrierSums> MaskSums<'_, N> {
    /// Returns the multiple of the design's first column that `coding` takes from everybody, if it takes nothing else
    /// and the mask is rare.
    fn shift(&self, mask: &MaskColumn, coding: &GenotypeCoding) -> Option<f64> {
        let (first, others) = coding.projection_coefficients.split_first().unwrap_or((&0.0, &[]));
        let is_rare = MIN_PEOPLE_PER_LISTED * mask.listed.len() < self.design.outcome.len();
        (is_rare && others.iter().all(|&it| it == 0.0))
            .then(|| coding.fill / self.design.constant() + first)
    }

    fn whole_column(&self, mask: &MaskColumn, coding: &GenotypeCoding) -> Vec<f64> {
        let mut values = vec![-coding.fill; self.design.outcome.len()];
        mask.listed.iter().for_each(|&(person, value)| values[person as usize] += value);
        let factors = Vec::from_iter(coding.projection_coefficients.iter().map(|it| -it));
        add_combination(&mut values, &factors, &self.design.columns[..factors.len()]);
        values
    }

    fn cross_products(&self, mask: &MaskColumn, coding: &GenotypeCoding) -> CrossProducts {
        let Design { columns, outcome, .. } = self.design;
        let Some(shift) = self.shift(mask, coding) else {
            let column = self.whole_column(mask, coding);
            let (with_outcome, with_itself) = (dot(outcome, &column), dot(&column, &column));
            return CrossProducts {
                with_columns: dots(columns, &column),
                with_outcome,
                with_itself,
            };
        };
        let (base, values) =
            (-shift * self.design.constant(), Vec::from_iter(mask.listed.iter().map(|it| it.1)));
        let mut with_columns = dots(&self.rows.of(mask)[..=columns.len()], &values);
        add_scaled(&mut with_columns, base, &self.rows.totals[..=columns.len()]);
        let centred = Vec::from_iter(values.iter().map(|it| it + base));
        CrossProducts {
            with_outcome: with_columns.pop().expect("the outcome follows the columns"),
            with_columns,
            with_itself: dot(&centred, &centred)
                + (outcome.len() - values.len()) as f64 * base * base,
        }
    }

    /// Returns the sums at `point` from a pass over everybody.
    fn evaluate_whole(&self, mask: &MaskColumn, point: &NewtonPoint) -> Evaluation {
        let Design { columns, outcome, predictor, .. } = self.design;
        let column = self.whole_column(mask, &point.genotype);
        let add = |target: &mut [f64], factors: &[f64]| {
            let (of_design, of_mask) = factors.split_at(factors.len().min(columns.len()));
            add_combination(target, of_design, &columns[..of_design.len()]);
            of_mask.iter().for_each(|&factor| add_scaled(target, factor, &column));
        };
        let mut predictor = predictor.clone();
        add(&mut predictor, &point.coefficients);
        let (loss, mut residuals, mut weights) = LogisticTerms::of_all(&predictor, outcome);
        if let Some(root) = &point.hat_root {
            let mut squares = vec![0.0; outcome.len()];
            for row in 0..root.dimension() {
                predictor.fill(0.0);
                add(&mut predictor, root.row(row));
                squares.iter_mut().zip(&predictor).for_each(|(sum, it)| *sum += it * it);
            }
            for (person, square) in squares.into_iter().enumerate() {
                let hat = (weights[person] * square).min(1.0);
                residuals[person] += hat * (0.5 - outcome[person] + residuals[person]);
                weights[person] *= 1.0 + hat;
            }
        }
        let weighted = Vec::from_iter(weights.iter().zip(&column).map(|(weight, it)| weight * it));
        let own = [dot(&residuals, &column), dot(&weighted, &column)];
        assemble(loss, columns, [&weights, &residuals, &weighted], own)
    }

    /// Returns what the listed people's values change in the sums of a column that is `base` for everybody.
    fn of_carriers(&self, mask: &MaskColumn, base: f64, point: &NewtonPoint) -> Evaluation {
        let mut columns = self.rows.of(mask);
        let [mut predictor, outcome] =
            [(); 2].map(|()| columns.pop().expect("they follow the columns"));
        let (of_design, beta) =
            (&point.coefficients[..columns.len()], point.coefficients[columns.len()]);
        add_combination(&mut predictor, of_design, &columns);
        predictor.iter_mut().for_each(|it| *it += beta * base);
        let (old_loss, old_residuals, old_weights) = LogisticTerms::of_all(&predictor, &outcome);
        predictor.iter_mut().zip(&mask.listed).for_each(|(it, listed)| *it += beta * listed.1);
        let (loss, mut residuals, mut weights) = LogisticTerms::of_all(&predictor, &outcome);

        let values = Vec::from_iter(mask.listed.iter().map(|it| it.1 + base));
        let mut weighted =
            Vec::from_iter(weights.iter().zip(&values).map(|(weight, it)| weight * it));
        let own = [
            dot(&residuals, &values) - base * total(&old_residuals),
            dot(&weighted, &values) - base * base * total(&old_weights),
        ];
        add_scaled(&mut weighted, -base, &old_weights);
        add_scaled(&mut weights, -1.0, &old_weights);
        add_scaled(&mut residuals, -1.0, &old_residuals);
        assemble(loss - old_loss, &columns, [&weights, &residuals, &weighted], own)
    }

    fn evaluate(&mut self, masks: &[u32], points: &[NewtonPoint]) -> Vec<Evaluation> {
        let requests = Vec::from_iter(masks.iter().zip(points).map(|(&place, point)| {
            let mask = &self.masks[place as usize];
            (mask, point, self.shift(mask, &point.genotype).filter(|_| point.hat_root.is_none()))
        }));
        let without_carriers = requests.iter().filter_map(|&(_, point, shift)| {
            let mut genotype = GenotypeCoding::centred(0.0);
            genotype.projection_coefficients = vec![0.0; self.design.columns.len()];
            genotype.projection_coefficients[0] = shift?;
            Some(NewtonPoint { genotype, residues: Residues::Exact, ..point.clone() })
        });
        let mut without_carriers =
            self.non_carriers.evaluate(without_carriers.collect()).into_iter();
        let mut all = Vec::with_capacity(points.len());
        // A fit that measures the series' remainder asks twice for one point.
        let is_repeat = |a: &(&MaskColumn, &NewtonPoint, _), b: &(&MaskColumn, &NewtonPoint, _)| {
            std::ptr::eq(a.0, b.0)
                && a.1.coefficients == b.1.coefficients
                && a.1.genotype == b.1.genotype
                && a.1.hat_root == b.1.hat_root
        };
        for repeats in requests.chunk_by(is_repeat) {
            let (mask, point, shift) = repeats[0];
            let Some(shift) = shift else {
                all.extend(vec![self.evaluate_whole(mask, point); repeats.len()]);
                continue;
            };
            let change = self.of_carriers(mask, -shift * self.design.constant(), point);
            for mut sums in without_carriers.by_ref().take(repeats.len()) {
                sums.add_scaled(1.0, &change);
                all.push(sums);
            }
        }
        all
    }
}

/// Returns the sums over some people's `columns` and mask. `weighted` is the mask times the weights, and `own` has its
/// products with the residuals and with that.
fn assemble(
    loss: f64,
    columns: &[Vec<f64>],
    [weights, residuals, weighted]: [&[f64]; 3],
    own: [f64; 2],
) -> Evaluation {
    let (gram, products) = gram_and_dots(columns, weights, &[residuals, weighted]);
    let packed = [gram.packed(), &products[1], &own[1..]].concat();
    let information = PackedTriangle::try_from(packed).expect("it has one more row");
    Evaluation { loss, score: [&products[0], &own[..1]].concat(), information }
}

impl<N: NonCarrierSums> Workers for MaskSums<'_, N> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let answer = |task: Task| match task.work() {
            Work::CrossProducts(all) => {
                let masks = task.variants().iter().map(|&it| &self.masks[it as usize]);
                Partials::CrossProducts(
                    masks.zip(all).map(|(mask, it)| self.cross_products(mask, it)).collect(),
                )
            }
            Work::Evaluate(all) => Partials::Evaluations(self.evaluate(task.variants(), all)),
            // A mask has no whole codes, and the exact rounds ask for nothing else.
            _ => Partials::CodeSums(vec![None; task.variants().len()]),
        };
        tasks.into_iter().map(answer).collect()
    }
}
