//! Chooses each variant's residualised genotype, by regressing it on the common covariates with the
//! leader's weights.
//!
//! Any coefficients give the same estimates, provided that those of the shared covariates are the
//! same at every site. Poor ones only widen the bounds. A variant that the leader withholds, or does
//! not ask for, is merely centred.
//!
//! Either all sites use all of the leader's numeric site covariates, or no site uses any. If each
//! site decided alone, a scan's totals in two groups could differ by the sums of a single site. For
//! the same reason, scans with site intercepts are in one subgroup only if they have the same sites.

use cofit_core::Family;

use super::{FirstVisit, SharedFit};
use crate::elimination::Elimination;
use crate::group::columns::named_by_all;
use crate::group::packing::{Field, Totals, Upload};
use crate::group::{GroupError, SeriesRequest, SharedPartials, SharedTask, SharedWork};
use crate::linalg::{PackedTriangle, add_scaled, dot};

/// The ridge penalty, as a share of each covariate's sum of squares. Tuned: it keeps nearly
/// collinear covariates from getting coefficients that cancel in float32.
const RIDGE_SHARE: f64 = 1e-5;
/// A site covariate's further penalty, in people. Tuned: a site at which the leader analyses few
/// must not extrapolate from them to the other members' people.
const OWN_RIDGE_PEOPLE: f64 = 20.0;
/// The number of units in the range of a cross product, for each site. Tuned: rounding then moves the
/// direction less than the differences between the members' people do.
const STEPS_PER_SITE: f64 = 4096.0;

impl FirstVisit<'_> {
    /// Returns the field of the leader's cross products with the shared columns.
    fn product_field(&self, fit: &SharedFit) -> Field {
        let null = &self.model(fit).null;
        let root_weight = if null.family == Family::Logistic { 0.5 } else { 1.0 };
        // This is twice the Cauchy-Schwarz bound, for dosages that a kernel has rounded.
        let range = 2.0 * (root_weight * fit.length() + null.weight().sqrt() / 32.0);
        Field::real(range, range / (STEPS_PER_SITE * self.site_count as f64), self.site_count)
    }

    /// Returns this site's products Σ w z (g - mean) for one of the leader's fits.
    fn centred_products(&self, fit: &SharedFit) -> impl Iterator<Item = f64> {
        let columns = self.subgroup.shape.leader_columns;
        let both = &self.tally.leader_products[2 * columns * fit.at..][..2 * columns];
        let mean = fit.mean;
        both.iter().zip(&both[columns..]).map(move |(dosage, ones)| dosage - mean * ones)
    }

    /// Returns whether this site analyses somebody, and either the leader has no numeric site
    /// covariate here or some member lacks its values of one.
    fn objects_to_site_covariates(&self) -> bool {
        let (designs, members) = (self.subgroup.designs(), &self.subgroup.members);
        let of_leader = designs[0].covariates.iter().skip(1).filter(|one| one.is_own).count();
        let named = named_by_all(&designs).into_iter().zip(&self.tally.is_common).skip(1);
        let common = named.filter(|&(one, &is_common)| one.is_own && is_common).count();
        members.iter().any(|member| member.model.shape().samples > 0)
            && (common == 0 || common < of_leader)
    }

    pub(super) fn write_direction(&self, upload: &mut Upload) -> Result<(), GroupError> {
        if self.fits.is_empty() {
            return Ok(());
        }
        let sites = Field::count(self.site_count as u64);
        upload.push(sites, self.objects_to_site_covariates().into()).map_err(self.blame(0))?;
        let covariates = named_by_all(&self.subgroup.designs());
        if covariates.iter().all(|one| one.is_own) {
            return Ok(());
        }
        for (_, &is_common) in covariates.iter().zip(&self.tally.is_common).filter(|c| !c.0.is_own)
        {
            upload.push(sites, (!is_common).into()).map_err(self.blame(0))?;
        }
        for fit in self.fits.iter().filter(|fit| fit.member == 0) {
            let field = self.product_field(fit);
            self.seek_dither(fit, self.subgroup.shape.leader_columns, upload);
            let mut shared = self.centred_products(fit).skip(self.model(fit).own_columns());
            shared.try_for_each(|product| upload.push(field, product)).map_err(self.blame(0))?;
        }
        Ok(())
    }

    /// Sets the coefficients, and forgets the variants that no member needs any longer.
    pub(super) fn read_direction(&mut self, totals: &mut Totals) {
        if self.fits.is_empty() {
            return self.variants.clear();
        }
        let (leader, covariates) =
            (self.subgroup.members[0].model, named_by_all(&self.subgroup.designs()));
        let (own, has_shared) = (leader.own_columns(), covariates.iter().any(|one| !one.is_own));
        let sites = Field::count(self.site_count as u64);
        let uses_site_covariates = totals.take(sites) == 0.0;
        let (mut own_terms, mut shared_terms) = (Vec::new(), Vec::new());
        for (d, covariate) in covariates.iter().enumerate() {
            let mut whitened = covariate.coefficients.clone();
            if own > 0 {
                whitened[0] *= leader.ones_products.with_itself.sqrt();
            }
            if covariate.is_own && (d == 0 || uses_site_covariates) {
                own_terms.push((d, whitened));
            } else if !covariate.is_own && totals.take(sites) == 0.0 {
                shared_terms.push((d, whitened));
            }
        }
        let person = leader.null.weight() / f64::from(leader.null.sample_count());
        let own_regression = ridge_regression(&own_terms, 0..own, OWN_RIDGE_PEOPLE * person);
        let shared_regression = ridge_regression(&shared_terms, own..leader.shape().columns, 0.0);

        let (mut variants, mut all) = (Vec::new(), Vec::new());
        let (mut products, mut coefficients) = (Vec::new(), vec![0.0; covariates.len()]);
        let mut fits = std::mem::take(&mut self.fits);
        for fits in fits.chunk_by_mut(|a, b| a.at == b.at) {
            let first = fits[0];
            coefficients.fill(0.0);
            if first.member == 0 {
                products.clear();
                products.extend(self.centred_products(&first));
                let field = self.product_field(&first);
                for product in products.iter_mut().skip(own).filter(|_| has_shared) {
                    *product = totals.take(field);
                }
                let (own_products, shared_products) = products.split_at_mut(own);
                for ((d, whitened), row) in shared_terms.iter().zip(&shared_regression) {
                    coefficients[*d] = dot(row, shared_products);
                    add_scaled(own_products, -coefficients[*d], whitened);
                }
                for ((d, _), row) in own_terms.iter().zip(&own_regression) {
                    coefficients[*d] = dot(row, own_products);
                }
            }
            coefficients[0] += first.mean;
            all.extend(coefficients.iter().map(|&coefficient| f64::from(coefficient as f32)));
            // With one value for all members, a kernel can treat the variant as a constant dosage.
            // Each member decides alone, or another's calls would change its sums at this site only.
            for fit in fits {
                let lacks_variant = own > 0 && fit.counts[0] == 0.0;
                fit.filled_with = if lacks_variant { first.mean } else { fit.mean };
                fit.at = variants.len();
            }
            variants.push(self.variants[first.at]);
        }
        (self.fits, self.variants, self.coefficients) = (fits, variants, all);
        self.tally = Default::default();
    }

    pub(super) fn series_tasks(&self) -> Vec<SharedTask> {
        let (members, columns) =
            (self.subgroup.members.len(), self.subgroup.shape.direction_columns);
        let mut means = vec![f64::NAN; self.variants.len() * members];
        self.fits.iter().for_each(|fit| means[fit.at * members + fit.member] = fit.filled_with);
        self.subgroup.tasks(&self.variants, |run| {
            SharedWork::Series(SeriesRequest {
                coefficients: self.coefficients[run.start * columns..run.end * columns].into(),
                means: means[run.start * members..run.end * members].into(),
            })
        })
    }

    pub(super) fn take_series(&mut self, reply: SharedPartials) -> Result<(), GroupError> {
        let SharedPartials::Series(sums) = reply else { unreachable!("the reply was checked") };
        let starts = (0..sums.len()).step_by(self.subgroup.shape.series_length());
        self.places.extend(starts.map(|start| (self.sums.len(), start)));
        self.sums.push(sums);
        Ok(())
    }
}

/// Returns, for each term, the row that turns products with the whitened `columns` into its
/// coefficient. A term is a direction column's index and its coordinates in the whitened design.
fn ridge_regression(
    terms: &[(usize, Vec<f64>)],
    columns: std::ops::Range<usize>,
    penalty: f64,
) -> Vec<Vec<f64>> {
    let term = |i: usize| &terms[i].1[columns.clone()];
    let gram = PackedTriangle::from_fn(terms.len(), |i, j| match dot(term(i), term(j)) {
        product if i != j || terms[i].0 == 0 => product,
        squares => (1.0 + RIDGE_SHARE) * squares + penalty,
    });
    let elimination = Elimination::new(gram, terms.len());
    let row = |i: usize| {
        let unit: Vec<f64> = (0..terms.len()).map(|j| f64::from(i == j)).collect();
        let inverse = elimination.solve(&elimination.split(&unit).0, &[]);
        let mut row = vec![0.0; columns.len()];
        inverse.iter().enumerate().for_each(|(j, &entry)| add_scaled(&mut row, entry, term(j)));
        row
    };
    (0..terms.len()).map(row).collect()
}
