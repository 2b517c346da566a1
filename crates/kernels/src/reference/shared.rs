//! Defines the sums of the tasks that several scans share. Nothing is rounded, so every variance is
//! zero.

use cofit_core::Family;
use cofit_genotypes::{Chunk, Dosages};
use cofit_regression::linalg::{add_scaled, dot};
use cofit_regression::{
    CarrierLimit, Design, DirectionColumns, DosageCounts, GroupShape, NullTerms, SeriesRequest,
    SharedPartials, SharedTask, SharedWork, Tally, series,
};

use crate::{KernelError, limit_carriers};

/// A list of members, for which it answers each [`SharedTask`] slowly, from the definitions.
pub struct ReferenceGroup {
    members: Vec<Member>,
    direction: DirectionColumns,
    shape: GroupShape,
}

struct Member {
    design: Design,
    terms: NullTerms,
    limit: CarrierLimit,
}

impl ReferenceGroup {
    /// Prepares the members, of which the first is the leader.
    ///
    /// # Panics
    ///
    /// Panics as [`DirectionColumns::new`] does.
    pub fn new(designs: &[&Design]) -> Self {
        let member = |&design: &&Design| Member {
            design: design.clone(),
            terms: design.null_terms(),
            limit: CarrierLimit::new(&design.analysed, design.site_covariates()),
        };
        Self {
            members: designs.iter().map(member).collect(),
            direction: DirectionColumns::new(designs),
            shape: GroupShape::of(designs),
        }
    }

    /// Computes the sums that `task` asks for.
    ///
    /// # Errors
    ///
    /// Fails if the task or the chunk does not fit the members, or if a record cannot be decoded.
    pub fn answer(&self, chunk: &Chunk, task: &SharedTask) -> Result<SharedPartials, KernelError> {
        let (design, store) = (self.direction.columns[0].len(), chunk.sample_count() as usize);
        if !task.suits(&self.shape) {
            return Err(KernelError::Malformed);
        } else if design != store {
            return Err(KernelError::SampleCountMismatch { design, store });
        }
        let (mut decoded, mut dosages) = (Dosages::default(), Vec::new());
        let mut tally = Tally { is_common: self.direction.is_common.clone(), ..Tally::default() };
        let mut sums = Vec::new();
        for (at, &variant) in task.variants.iter().enumerate() {
            chunk.decode(variant, &mut decoded)?;
            decoded.to_f64(&mut dosages);
            match &task.work {
                SharedWork::Tally { enough } => {
                    for member in &self.members {
                        let counts = DosageCounts::of(&mut member.analysed(&dosages));
                        let carriers = counts.carriers().min(*enough);
                        let counted = limit_carriers(&member.limit, chunk, variant, carriers)?;
                        tally.counts.extend([counts.called.into(), counts.dosage, counted.into()]);
                    }
                    tally.leader_products.extend(self.members[0].products(&dosages));
                }
                SharedWork::Series(request) => self.series(request, at, &dosages, &mut sums),
            }
        }
        Ok(match task.work {
            SharedWork::Tally { .. } => SharedPartials::Tally(tally),
            SharedWork::Series(_) => SharedPartials::Series(sums),
        })
    }

    /// Appends every member's series sums for the variant at index `at` in the request.
    fn series(&self, request: &SeriesRequest, at: usize, dosages: &[f64], sums: &mut Vec<f64>) {
        let mut explained = vec![0.0; dosages.len()];
        let coefficients = &request.coefficients[at * self.shape.direction_columns..];
        for (column, &coefficient) in self.direction.columns.iter().zip(coefficients) {
            add_scaled(&mut explained, coefficient, column);
        }
        for (member, &mean) in self.members.iter().zip(&request.means[at * self.members.len()..]) {
            sums.extend(member.series(dosages, mean, &explained));
        }
    }
}

impl Member {
    /// Returns the analysed samples' entries of `all`.
    fn analysed(&self, all: &[f64]) -> Vec<f64> {
        all.iter().zip(&self.design.analysed).filter(|pair| *pair.1).map(|pair| *pair.0).collect()
    }

    /// Returns the products of `values` with the whitened columns.
    fn with_columns(&self, values: &[f64]) -> Vec<f64> {
        let mut products: Vec<f64> = self.design.columns.iter().map(|z| dot(z, values)).collect();
        products[0] *= self.terms.first_column_scale;
        products
    }

    fn products(&self, dosages: &[f64]) -> Vec<f64> {
        let dosages = self.analysed(dosages);
        let of_called = |power: i32| {
            let term = |(g, w): (&f64, &f64)| if g.is_nan() { 0.0 } else { w * g.powi(power) };
            self.with_columns(&Vec::from_iter(dosages.iter().zip(&self.terms.weights[0]).map(term)))
        };
        [of_called(1), of_called(0)].concat()
    }

    fn series(&self, dosages: &[f64], mean: f64, explained: &[f64]) -> Vec<f64> {
        let mut centred = self.analysed(dosages);
        centred.iter_mut().for_each(|g| *g = if g.is_nan() { 0.0 } else { *g - mean });
        let h: Vec<f64> =
            centred.iter().zip(self.analysed(explained)).map(|(g, x)| g + mean - x).collect();
        let weighted = |derivative: usize, power: i32| -> Vec<f64> {
            h.iter().zip(&self.terms.weights[derivative]).map(|(h, w)| w * h.powi(power)).collect()
        };
        let mut sums = vec![0.0; series::VECTORS];
        sums[series::SCORE] = dot(&self.terms.residuals, &centred);
        sums[series::SECOND] = dot(&weighted(0, 1), &h);
        sums[series::THIRD] = dot(&weighted(1, 2), &h);
        sums[series::FOURTH] = dot(&weighted(2, 3), &h);
        sums[series::SIXTH] = dot(&weighted(0, 5), &h);
        sums[series::LARGEST] = h.iter().fold(0.0, |largest, h| h.abs().max(largest));
        sums.extend(self.with_columns(&weighted(0, 1)));
        if self.design.family == Family::Logistic {
            sums.extend(self.with_columns(&weighted(1, 2)));
        }
        sums
    }
}
