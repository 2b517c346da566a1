//! The light round of Cox regression: the loss, the score and the genotype's row of the information.
//!
//! Each lane of a vector is one variant, so its variants share every read of a covariate, and adding a
//! sample to its risk sets takes one operation for all of them. No lane depends on another.
//!
//! The row needs no risk-set means of the covariates. By summation by parts, it is their product with each
//! sample's expected events times its genotype, less the mean genotype of its risk sets.
//!
//! Each of the two passes does all of its work on one tile before the next, and meanwhile prefetches a later
//! one, so that the arithmetic hides the wait for memory. `journal/cox.md` has the roofline.

use std::array::from_fn;
use std::borrow::Cow;
use std::iter::zip;

use bytemuck::{Pod, Zeroable, cast_slice_mut};
use cofit_genotypes::{Dosages, MISSING};
use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{CoxDesign, CoxPoint, Evaluation};

use super::CoxRows;
use super::tiles::{TILE, Tiles};
use crate::simd::{
    Doubles, Pair, SimdVector, Vectorised, prefetch, prefetch_address, reals, reals_mut,
};

/// The number of float64 in a vector.
pub(super) const LANES: usize = 8;
/// The tiles whose products are summed before they join the totals, which limits rounding error.
const BLOCK: usize = 32;
/// How many tiles ahead memory is prefetched. Tuned for speed.
const AHEAD: usize = 4;

/// The memory of one vector.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Lanes([f64; LANES]);

/// The memory that one thread's light rounds reuse.
#[derive(Default)]
pub(super) struct LightBuffers {
    codes: Vec<u16>,
    pairs: Vec<[Lanes; 2]>,
}

/// The residualised genotypes of a tile's samples, and then their relative hazards.
type Terms<W> = [[W; TILE]; 2];

/// Computes the sums of one to [`LANES`] variants.
pub(super) struct LightRound<'a> {
    pub rows: &'a CoxRows,
    pub variants: &'a [(&'a CoxPoint, &'a Dosages)],
    pub vectors: &'a mut LightBuffers,
}

impl Vectorised for LightRound<'_> {
    type Output = Vec<Evaluation>;

    fn run<V: SimdVector<Real = f32>>(self) -> Vec<Evaluation> {
        type Register<V> = <<V as SimdVector>::Part as SimdVector>::Wide;
        let Self { rows, variants, vectors } = self;
        let some = |variants| {
            let round = LightRound { rows, variants, vectors: &mut *vectors };
            V::enabled(
                #[inline(always)]
                || match Register::<V>::COUNT {
                    4 => round.evaluate::<Register<V>, 4>(),
                    _ => round.evaluate::<Register<V>, LANES>(),
                },
            )
        };
        variants.chunks(Register::<V>::COUNT).flat_map(some).collect()
    }
}

impl LightRound<'_> {
    /// Takes at most as many variants as one register has lanes, which is `N`.
    #[inline(always)]
    fn evaluate<W: Doubles, const N: usize>(self) -> Vec<Evaluation> {
        let Self { rows, variants, vectors: LightBuffers { codes, pairs } } = self;
        let (samples, times) = (rows.tiles.tiles.len() * TILE, rows.design.at_risk.len());
        pairs.resize(pairs.len().max(samples + times + 1), Zeroable::zeroed());
        let (terms, by_time) =
            cast_slice_mut::<_, [W; 2]>(pairs)[..=samples + times].split_at_mut(samples);
        let terms = cast_slice_mut(terms);
        let points = Points::<W, N>::new(variants, rows.design.columns.len(), codes);
        let mut pass = Pass::<W> { rows, terms, by_time };
        let at_events = pass.fill_risk_sets(&points);
        let growth = pass.accumulate_hazards::<N>();
        let sums = pass.products(&points);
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
struct Points<'a, W, const N: usize> {
    /// The codes of each sample of the store. A lane without codes has zeros.
    codes: &'a [[u16; N]],
    /// The lanes whose dosages are floats.
    floats: Vec<(usize, &'a [f64])>,
    unit: W,
    mean: W,
    beta: W,
    /// Each column's factors in the genotype and in the predictor's change.
    factors: Vec<[W; 2]>,
    /// Whether those and β are all zero. The work that is then skipped would change no number.
    is_at_null: bool,
}

impl<'a, W: Doubles, const N: usize> Points<'a, W, N> {
    #[inline(always)]
    fn new(
        variants: &[(&CoxPoint, &'a Dosages)],
        columns: usize,
        by_sample: &'a mut Vec<u16>,
    ) -> Self {
        let variant = |lane: usize| variants[lane.min(variants.len() - 1)];
        let vector = |number: &dyn Fn(&CoxPoint) -> f64| -> W {
            from_lanes::<W, N>(from_fn(|lane| number(variant(lane).0)))
        };
        let (mut floats, mut units) = (Vec::new(), [0.0; N]);
        let codes: [_; N] = from_fn(|lane| match variant(lane).1 {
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
        by_sample.resize(N * codes[0].len(), 0);
        let by_sample = by_sample.as_chunks_mut().0;
        interleave(&codes, by_sample);
        let factors = Vec::from_iter((1..columns).map(|at| {
            [
                vector(&|point| -point.genotype.projection_coefficients.get(at).unwrap_or(&0.0)),
                vector(&|point| point.coefficients[at]),
            ]
        }));
        let beta = vector(&|point| point.coefficients[columns]);
        let is_zero = |vectors: &[W]| reals(vectors).iter().all(|&it| it == 0.0);
        Self {
            codes: by_sample,
            floats,
            unit: from_lanes(units),
            mean: vector(&|point| point.genotype.fill),
            beta,
            is_at_null: is_zero(&[beta]) && is_zero(factors.as_flattened()),
            factors,
        }
    }

    /// Returns the dosages of the `samples`, with the mean for any that is missing.
    #[inline(always)]
    fn decode(&self, samples: &[u32; TILE]) -> [W; TILE] {
        let mut dosages = [W::zeroed(); TILE];
        for (dosage, &sample) in zip(&mut dosages, samples) {
            let code = W::from_codes(&self.codes[sample as usize]);
            let is_called = (W::of(MISSING.into()) - code).min(W::of(1.0));
            *dosage = (code * self.unit).mul_add(is_called, self.mean - self.mean * is_called);
        }
        if self.floats.is_empty() { dosages } else { self.with_floats(dosages, samples) }
    }

    /// Fills the lanes of floats. Inlined, this would keep all dosages out of the registers.
    #[inline(never)]
    fn with_floats(&self, mut dosages: [W; TILE], samples: &[u32; TILE]) -> [W; TILE] {
        for &(lane, values) in &self.floats {
            let mean = reals(&[self.mean])[lane];
            for (dosage, &sample) in zip(reals_mut(&mut dosages).chunks_mut(N), samples) {
                let value = values[sample as usize];
                dosage[lane] = if value.is_nan() { mean } else { value };
            }
        }
        dosages
    }

    /// Returns the terms of the tile at `index`, and the sum of the predictor's changes at its events.
    #[inline(always)]
    fn terms(&self, tiles: &Tiles, index: usize) -> (Terms<W>, W) {
        let (tile, mut at_events) = (&tiles.tiles[index], W::zeroed());
        for &sample in &tiles.tiles.get(index + AHEAD).unwrap_or(tile).samples {
            prefetch(self.codes, sample as usize);
        }
        let (mut genotypes, mut risks) = (self.decode(&tile.samples), [W::zeroed(); TILE]);
        for (genotype, &scale) in zip(&mut genotypes, &tile.scales) {
            *genotype = genotype.mul_add(W::of(scale), W::zeroed() - self.mean);
        }
        if self.is_at_null {
            for (risk, &at_null) in zip(&mut risks, &tile.null_risks) {
                *risk = W::of(at_null);
            }
            return ([genotypes, risks], at_events);
        }
        let mut changes = [W::zeroed(); TILE];
        // Half as many lanes come with half as many registers, so `N` samples fit them.
        for part in 0..TILE / N {
            for (column, (factors, values)) in zip(&self.factors, tiles.values(index)).enumerate() {
                prefetch(&tiles.values, (index + AHEAD) * tiles.width + column);
                for at in (0..N).map(|at| part * N + at) {
                    genotypes[at] = factors[0].mul_add(W::of(values[at]), genotypes[at]);
                    changes[at] = factors[1].mul_add(W::of(values[at]), changes[at]);
                }
            }
        }
        for at in 0..TILE {
            changes[at] = genotypes[at].mul_add(self.beta, changes[at]);
            at_events = changes[at].mul_add(W::of(tile.outcome[at]), at_events);
        }
        // Four exponentials at a time hide the latency of each other's polynomials.
        for four in cast_slice_mut::<_, Pair<Pair<W>>>(&mut changes) {
            *four = four.exp().0;
        }
        for at in 0..TILE {
            risks[at] = changes[at] * W::of(tile.null_risks[at]);
        }
        ([genotypes, risks], at_events)
    }
}

#[inline(always)]
fn from_lanes<W: Doubles, const N: usize>(lanes: [f64; N]) -> W {
    bytemuck::pod_read_unaligned(bytemuck::cast_slice(&lanes))
}

/// Writes each sample's codes side by side.
#[inline(always)]
fn interleave<const N: usize>(codes: &[Cow<[u16]>; N], by_sample: &mut [[u16; N]]) {
    let count = by_sample.len();
    let lanes: [_; N] = from_fn(|lane| codes[lane][..count].as_chunks::<32>());
    let (blocks, rest) = by_sample.as_chunks_mut::<32>();
    for (index, block) in blocks.iter_mut().enumerate() {
        let codes: [_; N] = from_fn(|lane| lanes[lane].0[index]);
        for (sample, row) in block.iter_mut().enumerate() {
            *row = from_fn(|lane| codes[lane][sample]);
        }
    }
    for (sample, row) in rest.iter_mut().enumerate() {
        *row = from_fn(|lane| lanes[lane].1[sample]);
    }
}

/// Prefetches every cache line of `items[index]`, which may lie beyond their end.
#[inline(always)]
fn prefetch_whole<T>(items: &[T], index: usize) {
    for line in 0..size_of::<T>().div_ceil(64) {
        prefetch_address(items.as_ptr().wrapping_add(index).addr() + 64 * line);
    }
}

/// The vectors of one round.
struct Pass<'a, W> {
    rows: &'a CoxRows,
    /// Each tile's terms. At the null fit they cost less to compute again than to keep.
    terms: &'a mut [Terms<W>],
    /// At first, what the risk sets gain at each time, going back. Later, the cumulative hazard before each
    /// time. The second of each pair is weighted by the genotype.
    by_time: &'a mut [[W; 2]],
}

impl<W: Doubles> Pass<'_, W> {
    /// Computes every sample's genotype and risk. Returns the sum of the predictor's changes at the events.
    #[inline(always)]
    fn fill_risk_sets<const N: usize>(&mut self, points: &Points<W, N>) -> W {
        let (tiles, mut at_events) = (&self.rows.tiles, W::zeroed());
        self.by_time.fill([W::zeroed(); 2]);
        for (index, tile) in tiles.tiles.iter().enumerate() {
            prefetch_whole(&tiles.tiles, index + 2 * AHEAD);
            let ([genotypes, risks], in_tile) = points.terms(tiles, index);
            at_events = at_events + in_tile;
            let kept = &mut self.terms[index];
            for (at, &[start, end]) in tile.spans.iter().enumerate() {
                let (risk, genotype) = (risks[at], genotypes[at]);
                if !points.is_at_null {
                    [kept[0][at], kept[1][at]] = [genotype, risk];
                    kept.iter().for_each(|kept| prefetch(kept, 2 * TILE * AHEAD + at));
                }
                let (weighted, last) = (risk * genotype, &mut self.by_time[end as usize]);
                *last = [last[0] + risk, last[1] + weighted];
                let before = &mut self.by_time[start as usize];
                *before = [before[0] - risk, before[1] - weighted];
            }
        }
        at_events
    }

    /// Turns the risk sets into cumulative hazards. Returns the sum, over the events, of the logarithm of
    /// their risk set's growth since the null fit, or NaN if too many digits were lost.
    #[inline(always)]
    fn accumulate_hazards<const N: usize>(&mut self) -> [f64; N] {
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
        let last = [[product], [exponent], [margin]];
        let [product, exponent, margin] = last.each_ref().map(|vector| reals(vector));
        from_fn(|lane| match margin[lane] > 0.0 {
            true => libm::log(product[lane]) + exponent[lane] * std::f64::consts::LN_2,
            false => f64::NAN,
        })
    }

    /// Returns the score, and the information with the genotype, of each column and then of the genotype.
    #[inline(always)]
    fn products<const N: usize>(&self, points: &Points<W, N>) -> Vec<[W; 2]> {
        let (tiles, zeros) = (&self.rows.tiles, [W::zeroed(); 2]);
        let (mut totals, mut block) = (vec![zeros; tiles.width + 2], vec![zeros; tiles.width + 1]);
        for (index, tile) in tiles.tiles.iter().enumerate() {
            prefetch_whole(&tiles.tiles, index + 2 * AHEAD);
            let [genotypes, risks] = if points.is_at_null {
                &points.terms(tiles, index).0
            } else {
                prefetch_whole(self.terms, index + AHEAD);
                &self.terms[index]
            };
            let (mut weights, mut sums) = ([zeros; TILE], block[tiles.width]);
            for (at, &[start, end]) in tile.spans.iter().enumerate() {
                let (last, before) = (self.by_time[end as usize], self.by_time[start as usize]);
                let (hazard, less) = (last[0] - before[0], before[1] - last[1]);
                let residual = W::of(tile.outcome[at]) - risks[at] * hazard;
                weights[at] = [residual, risks[at] * genotypes[at].mul_add(hazard, less)];
                add_pair(&mut sums, genotypes[at], weights[at]);
            }
            block[tiles.width] = sums;
            for (column, (kept, values)) in zip(&mut block, tiles.values(index)).enumerate() {
                prefetch(&tiles.values, (index + AHEAD) * tiles.width + column);
                let mut sums = *kept;
                for at in 0..TILE {
                    add_pair(&mut sums, W::of(values[at]), weights[at]);
                }
                *kept = sums;
            }
            if (tiles.tiles.len() - 1 - index).is_multiple_of(BLOCK) {
                for (total, sums) in zip(&mut totals[1..], &mut block) {
                    add_pair(total, W::of(1.0), std::mem::replace(sums, zeros));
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
