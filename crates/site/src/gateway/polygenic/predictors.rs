//! Predicts a site's null residuals from its genotypes in two ways: by its own ridge regression, and from
//! the other sites' scores.
//!
//! Z is the site's standardised dosages less their fit on its covariates, and r its residuals.

use std::ops::Range;

use cofit_core::Digest;
use cofit_core::gram_schmidt::orthogonal_part;
use cofit_kernels::{STEPS_PER_ALLELE, SampleVectors};
use cofit_regression::linalg::{add_scaled, dot};

use super::conjugate_gradients::RidgeSystem;
use crate::gateway::worker_pool::dosage_matrix::DosageMatrix;

/// Each person is predicted by a ridge regression on the other folds' people.
const FOLDS: usize = 5;
/// The borrowed effects allow for linkage within blocks of this many variants.
const BLOCK_VARIANTS: usize = 1000;
/// The most people from whom a block's linkage is estimated. With eight for each variant, noise moves
/// the eigenvalues by about a third.
const MAX_LINKAGE_PEOPLE: usize = 8192;
/// A whitened covariate with a smaller sum of squares at this site is only rounding error.
const MIN_COLUMN_SQUARES: f64 = 1e-18;

/// An orthonormal basis of some people's covariates.
struct CovariateBasis(Vec<Vec<f64>>);

impl CovariateBasis {
    fn new(columns: impl IntoIterator<Item = Vec<f64>>) -> Self {
        let mut basis = Vec::new();
        for column in columns.into_iter().filter(|it| dot(it, it) > MIN_COLUMN_SQUARES) {
            let Some(mut column) = orthogonal_part(column, &basis) else { continue };
            let length = dot(&column, &column).sqrt();
            column.iter_mut().for_each(|value| *value /= length);
            basis.push(column);
        }
        Self(basis)
    }

    fn residuals(&self, mut values: Vec<f64>) -> Vec<f64> {
        for column in &self.0 {
            let coefficient = dot(column, &values);
            add_scaled(&mut values, -coefficient, column);
        }
        values
    }
}

/// A site's analysed people, with their genotypes.
pub(super) struct Cohort {
    pub matrix: DosageMatrix,
    sample_count: usize,
    /// Each person's place in the store.
    samples: Vec<u32>,
    /// A hash of each person's id, which gives their fold and whether they count for linkage. If it
    /// depended on the scan, the site's key or the store's order, one site's offsets could change alone.
    lots: Vec<u32>,
    basis: CovariateBasis,
}

impl Cohort {
    pub(super) fn new(
        matrix: DosageMatrix,
        ids: &[String],
        analysed: &[bool],
        covariates: Vec<Vec<f64>>,
    ) -> Self {
        let samples = Vec::from_iter((0..).zip(analysed).filter(|it| *it.1).map(|it| it.0));
        let lot = |&sample: &u32| {
            let [a, b, c, d, ..] = Digest::of("cofit polygenic fold", &ids[sample as usize]).0;
            u32::from_le_bytes([a, b, c, d])
        };
        let (lots, basis) = (samples.iter().map(lot).collect(), CovariateBasis::new(covariates));
        Self { matrix, sample_count: analysed.len(), samples, lots, basis }
    }

    /// Spreads the people's `values` over the store's samples.
    pub(super) fn by_sample(&self, values: &[f64]) -> Vec<f64> {
        let mut all = vec![0.0; self.sample_count];
        self.samples.iter().zip(values).for_each(|(&sample, &value)| all[sample as usize] = value);
        all
    }

    /// Returns what the covariates leave of the people's `values`.
    pub(super) fn adjusted(&self, values: Vec<f64>) -> Vec<f64> {
        self.basis.residuals(values)
    }

    fn fold(&self, person: usize) -> usize {
        self.lots[person] as usize % FOLDS
    }

    async fn transposed_times(&self, vectors: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
        let spread =
            Vec::from_iter(vectors.into_iter().map(|it| self.by_sample(&self.adjusted(it))));
        self.matrix.transposed_times(&spread).await
    }

    async fn times(&self, columns: Range<usize>, effects: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let products = self.matrix.times(columns, effects).await;
        let of_people = |all: Vec<f64>| self.samples.iter().map(|&it| all[it as usize]).collect();
        products.into_iter().map(|all| self.adjusted(of_people(all))).collect()
    }

    /// Returns each fold's effects Z'(ZZ' + `penalty` I)⁻¹r, over the people of the other folds.
    pub(super) async fn own_effects(&self, residuals: &[f64], penalty: f64) -> Vec<Vec<f64>> {
        let without = |fold: usize, mut values: Vec<f64>| {
            (0..values.len()).filter(|&it| self.fold(it) == fold).for_each(|it| values[it] = 0.0);
            values
        };
        let mut systems: [_; FOLDS] = std::array::from_fn(|fold| {
            RidgeSystem::new(without(fold, residuals.to_vec()), penalty)
        });
        while systems.iter().any(RidgeSystem::needs_a_step) {
            let directions = Vec::from_iter(systems.iter().map(|it| it.direction.clone()));
            let scores = self.transposed_times(directions).await;
            let products = self.times(0..self.matrix.variants.len(), &scores).await;
            for (fold, product) in products.into_iter().enumerate() {
                systems[fold].step(without(fold, product));
            }
        }
        let steps = systems.iter().map(|system| system.steps).max();
        tracing::info!(
            variants = self.matrix.variants.len(),
            steps,
            "fitted its own polygenic predictor"
        );
        self.transposed_times(systems.map(|system| system.solution).into()).await
    }

    /// Returns the effects (cZ'Z + `penalty` I)⁻¹u in each block of one `chromosome`. Here u is the
    /// `scores` of so many `other_people`, and c is their number over that of Z's rows.
    pub(super) async fn borrowed_effects(
        &self,
        chromosome: Range<usize>,
        scores: &[f64],
        other_people: f64,
        penalty: f64,
    ) -> Vec<f64> {
        let mut people = Vec::from_iter(0..self.lots.len());
        people.sort_by_key(|&person| self.lots[person]);
        people.truncate(MAX_LINKAGE_PEOPLE);
        people.sort_unstable();
        let of_people = |column: &Vec<f64>| people.iter().map(|&person| column[person]).collect();
        let basis = CovariateBasis::new(self.basis.0.iter().map(of_people));
        let samples = Vec::from_iter(people.iter().map(|&person| self.samples[person]));
        let scale = (other_people / people.len() as f64).sqrt() / f64::from(STEPS_PER_ALLELE);

        let mut effects = Vec::new();
        for start in chromosome.clone().step_by(BLOCK_VARIANTS) {
            let block = start..chromosome.end.min(start + BLOCK_VARIANTS);
            let rows = self.matrix.dosages(block.clone(), &samples).await;
            let scaled = |values: &[f64]| {
                let pairs = values.iter().zip(&self.matrix.variants[block.clone()]);
                Vec::from_iter(pairs.map(|(value, variant)| value * scale / variant.spread()))
            };
            let mut system = RidgeSystem::new(scores[block.clone()].to_vec(), penalty);
            while system.needs_a_step() {
                let mut fitted = SampleVectors::zeros(samples.len(), 1);
                rows.add_to(&mut fitted, scaled(&system.direction));
                fitted.iter_mut().for_each(|it| it.copy_from_slice(&basis.residuals(it.to_vec())));
                system.step(scaled(&rows.products(&fitted)));
            }
            effects.extend(system.solution);
        }
        effects
    }

    /// Returns one `chromosome`'s terms of each person's own and borrowed predictor.
    pub(super) async fn predict(
        &self,
        chromosome: Range<usize>,
        own_effects: &[Vec<f64>],
        borrowed_effects: Vec<f64>,
    ) -> [Vec<f64>; 2] {
        let mut effects =
            Vec::from_iter(own_effects.iter().map(|it| it[chromosome.clone()].to_vec()));
        effects.push(borrowed_effects);
        let mut terms = self.times(chromosome, &effects).await;
        let own = (0..self.lots.len()).map(|person| terms[self.fold(person)][person]).collect();
        [own, terms.swap_remove(FOLDS)]
    }
}
