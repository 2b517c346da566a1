//! The light round of Cox regression: the loss, the score and the genotype's row of the information.
//!
//! Each lane of a vector is one variant, so eight variants share every read of a covariate, and adding a
//! sample to its risk sets takes one operation for all of them. No lane depends on another.
//!
//! The row needs no risk-set means of the covariates. By summation by parts, it is their product with each
//! sample's expected events times its genotype, less the mean genotype of its risk sets.

use std::array::from_fn;
use std::borrow::Cow;
use std::iter::zip;

use bytemuck::{Pod, Zeroable, cast_slice_mut};
use cofit_genotypes::{Dosages, MISSING};
use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{CoxDesign, Evaluation, NewtonPoint};

use super::CoxRows;
use crate::simd::{Doubles, SimdVector, Vectorised, reals};

/// The number of float64 in a vector.
pub(super) const LANES: usize = 8;
/// The samples of one block, whose vectors stay in the first-level cache.
const BLOCK: usize = 128;
/// The columns whose sums are kept in registers together.
const COLUMNS_AT_ONCE: usize = 4;

/// The memory of one vector.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Lanes([f64; LANES]);

/// Computes the sums of one to [`LANES`] variants.
pub(super) struct LightRound<'a> {
    pub rows: &'a CoxRows,
    pub variants: &'a [(&'a NewtonPoint, &'a Dosages)],
    pub vectors: &'a mut Vec<Lanes>,
}

impl Vectorised for LightRound<'_> {
    type Output = Vec<Evaluation>;

    fn run<V: SimdVector<Real = f32>>(self) -> Vec<Evaluation> {
        V::enabled(
            #[inline(always)]
            || self.evaluate::<V::Wide>(),
        )
    }
}

impl LightRound<'_> {
    #[inline(always)]
    fn evaluate<W: Doubles>(self) -> Vec<Evaluation> {
        let Self { rows, variants, vectors } = self;
        let (samples, times) = (rows.columns[0].len(), rows.design.at_risk.len());
        vectors.resize(vectors.len().max(2 * (samples + times + 1)), Lanes::zeroed());
        let (genotypes, rest) = cast_slice_mut::<_, W>(vectors).split_at_mut(samples);
        let (risks, rest) = rest.split_at_mut(samples);
        let by_time = &mut rest.as_chunks_mut().0[..=times];
        let mut pass = Pass { rows, genotypes, risks, by_time };
        let at_events = pass.fill_risk_sets(&Points::new(variants, rows.columns.len()));
        let growth = pass.accumulate_hazards();
        let sums = pass.products();
        let one = |lane: usize| {
            let of = |vector: W| reals(&[vector])[lane];
            let row = sums.iter().map(|sums| of(sums[1]));
            let packed = Vec::from_iter(rows.null_information.packed().iter().copied().chain(row));
            Evaluation {
                loss: growth[lane] - of(at_events),
                score: sums.iter().map(|sums| of(sums[0])).collect(),
                information: PackedTriangle::try_from(packed).expect("it has one more row"),
            }
        };
        (0..variants.len()).map(one).collect()
    }
}

/// The variants' dosages and points, with one in each lane.
struct Points<'a, W> {
    /// A code for each sample of the store. A lane without codes has zeros.
    codes: [Cow<'a, [u16]>; LANES],
    /// The lanes whose dosages are floats.
    floats: Vec<(usize, &'a [f64])>,
    unit: W,
    mean: W,
    beta: W,
    /// The columns' factors in the genotype and in the predictor's change. They are empty if all are zero.
    factors: [Vec<W>; 2],
}

impl<'a, W: Doubles> Points<'a, W> {
    fn new(variants: &[(&NewtonPoint, &'a Dosages)], columns: usize) -> Self {
        let variant = |lane: usize| variants[lane.min(variants.len() - 1)];
        let vector = |number: &dyn Fn(&NewtonPoint) -> f64| -> W {
            bytemuck::cast(Lanes(from_fn(|lane| number(variant(lane).0))))
        };
        let (mut floats, mut units) = (Vec::new(), [0.0; LANES]);
        let codes = from_fn(|lane| match variant(lane).1 {
            Dosages::Dense { codes, denominator } => {
                units[lane] = f64::from(*denominator).recip();
                Cow::from(&codes[..])
            }
            Dosages::Sparse { sample_count, base, indices, codes, denominator } => {
                units[lane] = f64::from(*denominator).recip();
                let mut all = vec![*base; *sample_count as usize];
                zip(indices, codes).for_each(|(&sample, &code)| all[sample as usize] = code);
                all.into()
            }
            Dosages::Float(values) => {
                floats.push((lane, &values[..]));
                vec![0; values.len()].into()
            }
        });
        let factors = |factor: &dyn Fn(&NewtonPoint, usize) -> f64| {
            let all = Vec::from_iter((1..columns).map(|at| vector(&|point| factor(point, at))));
            if reals(&all).iter().all(|&it| it == 0.0) { Vec::new() } else { all }
        };
        Self {
            codes,
            floats,
            unit: bytemuck::cast(Lanes(units)),
            mean: vector(&|point| point.genotype.mean),
            beta: vector(&|point| point.coefficients[columns]),
            factors: [
                factors(&|point, at| {
                    -point.genotype.projection_coefficients.get(at).unwrap_or(&0.0)
                }),
                factors(&|point, at| point.coefficients[at]),
            ],
        }
    }

    /// Writes the dosages of the `samples`, with the mean for any that is missing.
    #[inline(always)]
    fn decode(&self, samples: &[u32], dosages: &mut [W]) {
        let mut by_sample = [[0; LANES]; BLOCK];
        for (lane, codes) in self.codes.iter().enumerate() {
            let codes = &codes[..];
            for (row, &sample) in zip(&mut by_sample, samples) {
                row[lane] = codes[sample as usize];
            }
        }
        for (dosage, codes) in zip(&mut *dosages, &by_sample) {
            let code = W::from_codes(codes);
            let is_called = (code - W::of(MISSING.into())).abs().min(W::of(1.0));
            *dosage = (code * self.unit).mul_add(is_called, self.mean - self.mean * is_called);
        }
        for &(lane, values) in &self.floats {
            let mean = reals(&[self.mean])[lane];
            for (dosage, &sample) in zip(cast_slice_mut::<W, [f64; LANES]>(dosages), samples) {
                let value = values[sample as usize];
                dosage[lane] = if value.is_nan() { mean } else { value };
            }
        }
    }
}

/// The vectors of one round.
struct Pass<'a, W> {
    rows: &'a CoxRows,
    /// Each sample's residualised genotype.
    genotypes: &'a mut [W],
    /// Each sample's relative hazard.
    risks: &'a mut [W],
    /// At first, what the risk sets gain at each time, going back. Later, the cumulative hazard before each
    /// time. The second of each pair is weighted by the genotype.
    by_time: &'a mut [[W; 2]],
}

impl<W: Doubles> Pass<'_, W> {
    /// Computes every sample's genotype and risk. Returns the sum of the predictor's changes at the events.
    #[inline(always)]
    fn fill_risk_sets(&mut self, points: &Points<W>) -> W {
        let (rows, mut at_events) = (self.rows, W::zeroed());
        self.by_time.fill([W::zeroed(); 2]);
        let blocks = zip(self.genotypes.chunks_mut(BLOCK), self.risks.chunks_mut(BLOCK));
        for ((genotypes, risks), start) in blocks.zip((0..).step_by(BLOCK)) {
            points.decode(&rows.samples[start..], genotypes);
            for (genotype, &scale) in zip(&mut *genotypes, &rows.scales[start..]) {
                *genotype = *genotype * W::of(scale) - points.mean;
            }
            add_columns(genotypes, &points.factors[0], &rows.columns[1..], start);
            for (change, &genotype) in zip(&mut *risks, &*genotypes) {
                *change = genotype * points.beta;
            }
            add_columns(risks, &points.factors[1], &rows.columns[1..], start);
            let mut in_block = W::zeroed();
            let at_null = zip(&rows.outcome[start..], &rows.null_risks[start..]);
            for (risk, (&event, &null_risk)) in zip(&mut *risks, at_null) {
                in_block = risk.mul_add(W::of(event), in_block);
                *risk = risk.exp().0 * W::of(null_risk);
            }
            at_events = at_events + in_block;
            for ((&risk, &genotype), span) in
                zip(&*risks, &*genotypes).zip(&rows.design.sets.spans[start..])
            {
                let (weighted, last) = (risk * genotype, &mut self.by_time[span.end as usize]);
                *last = [last[0] + risk, last[1] + weighted];
                let before = &mut self.by_time[span.start as usize];
                *before = [before[0] - risk, before[1] - weighted];
            }
        }
        at_events
    }

    /// Turns the risk sets into cumulative hazards. Returns the sum, over the events, of the logarithm of
    /// their risk set's growth since the null fit, or NaN if too many digits were lost.
    #[inline(always)]
    fn accumulate_hazards(&mut self) -> [f64; LANES] {
        let CoxDesign { sets, at_risk, .. } = &self.rows.design;
        let [mut sum, mut weighted, mut largest, mut exponent] = [W::zeroed(); 4];
        let [mut product, mut margin] = [W::of(1.0); 2];
        for (pair, (&events, &at_null)) in
            zip(&mut self.by_time[1..], zip(&sets.events, at_risk)).rev()
        {
            (sum, weighted) = (sum + pair[0], weighted + pair[1]);
            largest = largest.max(sum);
            margin = margin.min(sum - largest * W::of(CoxDesign::MIN_RISK_SHARE));
            let (inverse, growth) = (W::of(1.0) / sum, sum / W::of(at_null));
            let hazard = W::of(events) * inverse;
            *pair = [hazard, hazard * weighted * inverse];
            for _ in 0..events as u32 {
                let (mantissa, more) = (product * growth).mantissa_and_exponent();
                (product, exponent) = (mantissa, exponent + more);
            }
        }
        let mut before = [W::zeroed(); 2];
        self.by_time[0] = before;
        for pair in &mut *self.by_time {
            before = [before[0] + pair[0], before[1] + pair[1]];
            *pair = before;
        }
        let [product, exponent, margin]: [[f64; LANES]; 3] =
            bytemuck::cast([product, exponent, margin]);
        from_fn(|lane| match margin[lane] > 0.0 {
            true => libm::log(product[lane]) + exponent[lane] * std::f64::consts::LN_2,
            false => f64::NAN,
        })
    }

    /// Returns the score, and the information with the genotype, of each column and then of the genotype.
    #[inline(always)]
    fn products(&self) -> Vec<[W; 2]> {
        let (rows, zeros) = (self.rows, [W::zeroed(); 2]);
        let (mut totals, mut block) = (vec![zeros; rows.columns.len() + 1], [zeros; BLOCK]);
        let (of_genotype, of_columns) = totals[1..].split_last_mut().expect("there is a constant");
        for (spans, start) in rows.design.sets.spans.chunks(BLOCK).zip((0..).step_by(BLOCK)) {
            let (weights, mut sums) = (&mut block[..spans.len()], zeros);
            let samples =
                zip(&self.risks[start..], &self.genotypes[start..]).zip(&rows.outcome[start..]);
            for ((pair, span), ((&risk, &genotype), &event)) in
                zip(&mut *weights, spans).zip(samples)
            {
                let (last, before) =
                    (self.by_time[span.end as usize], self.by_time[span.start as usize]);
                let (hazard, weighted) = (last[0] - before[0], last[1] - before[1]);
                *pair = [W::of(event) - risk * hazard, risk * (genotype * hazard - weighted)];
                add_pair(&mut sums, genotype, *pair);
            }
            add_pair(of_genotype, W::of(1.0), sums);
            let groups = rows.columns[1..].chunks(COLUMNS_AT_ONCE);
            for (group, totals) in groups.zip(of_columns.chunks_mut(COLUMNS_AT_ONCE)) {
                let columns: [_; COLUMNS_AT_ONCE] =
                    from_fn(|at| &group[at.min(group.len() - 1)][start..][..weights.len()]);
                let mut sums = [zeros; COLUMNS_AT_ONCE];
                for (sample, &pair) in weights.iter().enumerate() {
                    for (sums, column) in zip(&mut sums, &columns) {
                        add_pair(sums, W::of(column[sample]), pair);
                    }
                }
                for (totals, sums) in zip(totals, sums) {
                    add_pair(totals, W::of(1.0), sums);
                }
            }
        }
        totals
    }
}

#[inline(always)]
fn add_pair<W: Doubles>(sums: &mut [W; 2], factor: W, pair: [W; 2]) {
    *sums = [pair[0].mul_add(factor, sums[0]), pair[1].mul_add(factor, sums[1])];
}

/// Adds each column's block at `start`, times its factor, to `target`.
#[inline(always)]
fn add_columns<W: Doubles>(target: &mut [W], factors: &[W], columns: &[Vec<f64>], start: usize) {
    for (target, start) in
        target.as_chunks_mut::<LANES>().0.iter_mut().zip((start..).step_by(LANES))
    {
        let mut sums = *target;
        for (&factor, column) in zip(factors, columns) {
            for (sum, &value) in zip(&mut sums, &column[start..start + LANES]) {
                *sum = factor.mul_add(W::of(value), *sum);
            }
        }
        *target = sums;
    }
}
