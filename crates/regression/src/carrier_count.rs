//! The number of carriers that one site counts towards the minimum-carrier filter.
//!
//! A site that has imputed one dosage for everyone, or one for each of its batches, adds nothing to
//! a fit, and so hides no other site's sums. Yet all its samples may look like carriers. A site
//! therefore counts at most 8 times the dosages' residual sum of squares (RSS), after an unweighted
//! regression on an intercept and its site covariates, over the samples that have a dosage.
//!
//! The RSS of some samples is a lower bound on that of all. So the count reads ever longer prefixes
//! of the samples, and stops at the first whose RSS allows every carrier to be counted. A rare
//! variant would need a long prefix, so the first one is also tried together with a few later carriers.

use std::sync::{Arc, OnceLock};

use smallvec::{SmallVec, smallvec};

use crate::MIN_INDEPENDENT_SHARE;
use crate::linalg::{PackedTriangle, ShortVector, add_scaled};

/// The most carriers that a site counts for each unit of RSS. It is part of the filter's definition.
const MAX_CARRIERS_PER_UNIT_RSS: f64 = 8.0;
/// Is added before the count is rounded down, so that an RSS of exactly k / 8 counts as k whichever
/// way it was rounded.
const ROUNDING_ALLOWANCE: f64 = 1e-6;
/// The number of samples in the first prefix. Each later one is twice as long. Tuned for speed.
const FIRST_PREFIX_SAMPLES: usize = 32;
/// Later carriers join the first prefix until the squares are this many times the RSS that is needed,
/// because a regression on so few samples explains part of them. It affects only the speed.
const SQUARES_MARGIN: f64 = 3.0;

/// Adds up some samples' site covariates, given each one's index in the store and a factor. Any columns
/// will do that span the same space together with a constant.
pub type CovariateRows = Arc<dyn Fn(&[(usize, f64)], &mut [f64]) + Send + Sync>;

/// Limits counts of carriers by the RSS of their dosages, for one set of samples.
pub struct CarrierLimit {
    /// Says for each sample in the store whether it is in the set.
    pub(crate) included: Vec<bool>,
    pub(crate) rows: CovariateRows,
    pub(crate) covariates: usize,
    /// The prefixes' cross products. Each is computed when a variant first needs it.
    prefixes: Vec<OnceLock<Prefix>>,
}

/// The cross products of the intercept and the site covariates over a prefix of the samples.
struct Prefix {
    gram: PackedTriangle,
    factor: Factor,
}

impl CarrierLimit {
    /// Says for each sample in the store whether it is in the set.
    pub fn included(&self) -> &[bool] {
        &self.included
    }

    /// Prepares the regression over the samples that are `analysed`. Each of the `site_covariates`
    /// has one value for each of those, and they must not be nearly collinear with each other.
    pub fn new(analysed: &[bool], site_covariates: &[Vec<f64>]) -> Self {
        let covariates = site_covariates.len();
        let mut rows = vec![0.0; analysed.len() * covariates];
        let samples = (0..analysed.len()).filter(|&sample| analysed[sample]);
        for (index, sample) in samples.enumerate() {
            let row = rows[sample * covariates..].iter_mut().zip(site_covariates);
            row.for_each(|(value, column)| *value = column[index]);
        }
        let add = move |terms: &[(usize, f64)], sums: &mut [f64]| {
            for &(sample, factor) in terms {
                add_scaled(sums, factor, &rows[sample * covariates..][..covariates]);
            }
        };
        Self::over(analysed.to_vec(), Arc::new(add), covariates)
    }

    /// Prepares the regression over the `included` samples, on covariates that are stored elsewhere.
    pub fn over(included: Vec<bool>, rows: CovariateRows, covariates: usize) -> Self {
        let doublings = included.len().div_ceil(FIRST_PREFIX_SAMPLES).next_power_of_two().ilog2();
        let prefixes = (0..=doublings).map(|_| OnceLock::new()).collect();
        Self { included, rows, covariates, prefixes }
    }

    /// Returns the limit for a subset. `chosen` has one entry for each sample of this set.
    pub fn among(&self, mut chosen: impl Iterator<Item = bool>) -> Self {
        let included = self.included.iter().map(|&is_in| is_in && chosen.next() == Some(true));
        Self::over(included.collect(), self.rows.clone(), self.covariates)
    }

    /// Returns the lesser of `carriers` and 8 times the RSS, rounded down.
    ///
    /// `dosages` gives samples' indices in the store, in ascending order, each with its dosage minus
    /// any one constant, or NaN if it is missing. Zeros may be left out. It is read only as far as
    /// needed. `large` gives any of those with a call in the same way, and should give the carriers.
    pub fn apply(
        &self,
        carriers: u32,
        dosages: impl Iterator<Item = (usize, f64)>,
        large: impl Iterator<Item = (usize, f64)>,
    ) -> u32 {
        if carriers == 0 {
            return 0;
        }
        let (mut dosages, mut large) = (dosages.peekable(), Some(large));
        let (mut sums, mut allowed) = (DosageSums::new(self), 0);
        for (doublings, prefix) in self.prefixes.iter().enumerate() {
            let end = self.included.len().min(FIRST_PREFIX_SAMPLES << doublings);
            let prefix = || prefix.get_or_init(|| self.prefix(end));
            while let Some((sample, dosage)) = dosages.next_if(|&(sample, _)| sample < end) {
                sums.add(sample, dosage);
            }
            // The RSS is at most the sum of squares, so most prefixes need no regression.
            if end == self.included.len() || Self::count_for(sums.squares) >= carriers {
                allowed = sums.allowed(&prefix().gram, Some(&prefix().factor));
            }
            if allowed >= carriers {
                break;
            }
            if let Some(large) = large.take() {
                let later = large.filter(|&(sample, _)| sample >= end && self.included[sample]);
                if sums.clone().allowed_with(prefix(), later, carriers) >= carriers {
                    return carriers;
                }
            }
        }
        allowed.min(carriers)
    }

    /// Returns how many carriers an RSS allows. It rounds down, and gives zero for NaN or a negative
    /// value.
    #[inline]
    pub fn count_for(residual_squares: f64) -> u32 {
        (MAX_CARRIERS_PER_UNIT_RSS * residual_squares + ROUNDING_ALLOWANCE) as u32
    }

    fn empty_gram(&self) -> PackedTriangle {
        PackedTriangle::zeros(1 + self.covariates)
    }

    /// Adds one sample's cross products to `gram`. `row` is working memory.
    fn add_sample(&self, gram: &mut PackedTriangle, sample: usize, row: &mut [f64]) {
        row.fill(0.0);
        (self.rows)(&[(sample, 1.0)], row);
        let packed = gram.packed_mut();
        packed[0] += 1.0;
        for (i, &value) in row.iter().enumerate().filter(|&(_, &value)| value != 0.0) {
            let entries = &mut packed[(i + 1) * (i + 2) / 2..][..i + 2];
            entries[0] += value;
            add_scaled(&mut entries[1..], value, &row[..=i]);
        }
    }

    fn prefix(&self, end: usize) -> Prefix {
        let (mut gram, mut row) = (self.empty_gram(), vec![0.0; self.covariates]);
        (0..end)
            .filter(|&i| self.included[i])
            .for_each(|i| self.add_sample(&mut gram, i, &mut row));
        Prefix { factor: Factor::new(&gram, None), gram }
    }
}

/// One variant's sums over some of a limit's samples.
#[derive(Clone)]
struct DosageSums<'a> {
    limit: &'a CarrierLimit,
    squares: f64,
    /// The products with the intercept and the site covariates.
    products: ShortVector,
    /// The samples and dosages that the site covariates' `products` do not have yet.
    pending: SmallVec<[(usize, f64); FIRST_PREFIX_SAMPLES]>,
    /// The cross products of the samples without a call, if there are any.
    missing: Option<PackedTriangle>,
    /// Working memory for one sample's site covariates.
    row: ShortVector,
}

impl<'a> DosageSums<'a> {
    fn new(limit: &'a CarrierLimit) -> Self {
        let (products, row) =
            (smallvec![0.0; 1 + limit.covariates], smallvec![0.0; limit.covariates]);
        Self { limit, squares: 0.0, products, pending: SmallVec::new(), missing: None, row }
    }

    #[inline]
    fn add(&mut self, sample: usize, dosage: f64) {
        if dosage == 0.0 || !self.limit.included[sample] {
        } else if dosage.is_nan() {
            let missing = self.missing.get_or_insert_with(|| self.limit.empty_gram());
            self.limit.add_sample(missing, sample, &mut self.row);
        } else {
            self.squares += dosage * dosage;
            self.products[0] += dosage;
            self.pending.push((sample, dosage));
        }
    }

    /// Returns the count that the RSS allows. `gram` must be over exactly the samples so far, and
    /// `factor` may give its factorisation.
    fn allowed(&mut self, gram: &PackedTriangle, factor: Option<&Factor>) -> u32 {
        (self.limit.rows)(&self.pending, &mut self.products[1..]);
        self.pending.clear();
        let explained = match factor.filter(|_| self.missing.is_none()) {
            Some(factor) => factor.explained(&self.products),
            None => Factor::new(gram, self.missing.as_ref()).explained(&self.products),
        };
        CarrierLimit::count_for(self.squares - explained)
    }

    /// Returns a count that `prefix` allows together with the first few `later` samples. It is below
    /// `wanted` only if they allow no more.
    fn allowed_with(
        mut self,
        prefix: &Prefix,
        later: impl Iterator<Item = (usize, f64)>,
        wanted: u32,
    ) -> u32 {
        let mut added = SmallVec::<[usize; 16]>::new();
        for (sample, dosage) in later {
            added.push(sample);
            self.add(sample, dosage);
            if CarrierLimit::count_for(self.squares / SQUARES_MARGIN) >= wanted {
                break;
            }
        }
        // Without the later samples' cross products, a regression of full rank seems to explain more.
        if self.missing.is_none()
            && prefix.factor.has_full_rank
            && self.allowed(&prefix.gram, Some(&prefix.factor)) >= wanted
        {
            return wanted;
        }
        let mut gram = prefix.gram.clone();
        added.iter().for_each(|&sample| self.limit.add_sample(&mut gram, sample, &mut self.row));
        self.allowed(&gram, None)
    }
}

/// The factorisation L D L' of a Gram matrix, which leaves out any aliased column.
struct Factor {
    /// For each row, L left of the diagonal, and then the reciprocal of its pivot or else zero.
    rows: PackedTriangle,
    has_full_rank: bool,
}

impl Factor {
    /// Factors `gram - missing` by Gaussian elimination.
    fn new(gram: &PackedTriangle, missing: Option<&PackedTriangle>) -> Self {
        let (count, mut columns) = (gram.dimension(), Vec::with_capacity(gram.packed().len()));
        for j in 0..count {
            columns.extend((j..count).map(|i| gram[(i, j)] - missing.map_or(0.0, |it| it[(i, j)])));
        }
        let (mut rest, mut has_full_rank) = (&mut columns[..], true);
        for j in 0..count {
            let column;
            (column, rest) = rest.split_at_mut(count - j);
            let is_aliased = column[0] <= MIN_INDEPENDENT_SHARE * gram[(j, j)];
            column[0] = if is_aliased { 0.0 } else { column[0].recip() };
            has_full_rank &= !is_aliased;
            let mut start = 0;
            for i in 1..column.len() {
                let multiplier = column[i] * column[0];
                add_scaled(&mut rest[start..], -multiplier, &column[i..]);
                (column[i], start) = (multiplier, start + column.len() - i);
            }
        }
        let entry = |i: usize, j: usize| columns[j * count - j * (j + 1) / 2 + i];
        Self { rows: PackedTriangle::from_fn(count, entry), has_full_rank }
    }

    /// Returns the sum of squares that the regression explains, by forward substitution.
    fn explained(&self, products: &[f64]) -> f64 {
        let (rests, mut sum) = (&mut ShortVector::from_slice(products)[..], 0.0);
        for i in 0..rests.len() {
            let row = self.rows.row(i);
            let known = rests[..i].iter().zip(row);
            rests[i] = known.fold(rests[i], |rest, (earlier, factor)| rest - earlier * factor);
            sum += rests[i] * rests[i] * row[i];
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLES: usize = 3000;

    fn count(limit: &CarrierLimit, dosage: impl Fn(usize) -> f64) -> u32 {
        let dosages = (0..SAMPLES).map(|sample| (sample, dosage(sample)));
        limit.apply(1000, dosages.clone(), dosages.filter(|&(_, dosage)| dosage >= 0.5))
    }

    /// Returns the limit for three batches of 1,000 samples, one after another.
    fn with_batches() -> CarrierLimit {
        let batch = |number| (0..SAMPLES).map(|i| f64::from(i / 1000 == number)).collect();
        CarrierLimit::new(&[true; SAMPLES], &[batch(1), batch(2)])
    }

    #[test]
    fn dosages_that_the_site_covariates_explain_count_for_nothing() {
        let (plain, batched) = (CarrierLimit::new(&[true; SAMPLES], &[]), with_batches());
        let by_batch = |i: usize| [0.6, 1.3, 0.7][i / 1000];
        assert_eq!([count(&plain, |_| 0.7), count(&plain, by_batch)], [0, 1000]);
        assert_eq!(count(&batched, by_batch), 0);
        // Missing dosages, even of a whole batch, do not make the others vary.
        let with_gaps = |i: usize| if i < 1000 || i % 7 == 1 { f64::NAN } else { by_batch(i) };
        assert_eq!(count(&batched, with_gaps), 0);
    }

    #[test]
    fn the_count_is_eight_times_the_residual_sum_of_squares() {
        // The last ten samples differ from their batch by ±0.5, so the RSS is 2.5.
        let dosage = |i: usize| 1.0 + if i < 2990 { 0.0 } else { (i % 2) as f64 - 0.5 };
        assert_eq!(count(&with_batches(), dosage), 20);
        assert_eq!(count(&with_batches().among((0..SAMPLES).map(|i| i < 2994)), dosage), 8);
    }

    #[test]
    fn a_common_variant_is_read_only_until_the_count_is_reached() {
        let dosages = (0..SAMPLES).map(|i| (i, (i % 3) as f64)).inspect(|&(i, _)| assert!(i < 300));
        assert_eq!(with_batches().apply(1000, dosages, std::iter::empty()), 1000);
    }

    #[test]
    fn a_rare_variant_needs_only_the_first_prefix_and_its_carriers() {
        let dosages = (0..SAMPLES).map(|i| (i, 0.01)).inspect(|&(i, _)| assert!(i < 40));
        let carriers = [(500, 1.0), (700, 1.0), (2900, 1.0)];
        assert_eq!(with_batches().apply(3, dosages, carriers.into_iter()), 3);
    }

    #[test]
    fn later_carriers_give_the_count_of_all_samples() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut limited, mut full) = (0, 0);
        for _ in 0..3000 {
            // Batches are consecutive, so the first prefix lacks most, and some have a few samples.
            let (samples, batches) = (rng.usize(40..400), rng.usize(1..6));
            let ends =
                Vec::from_iter((1..batches).map(|_| samples - rng.usize(1..8).pow(2).min(39)));
            let batch = |i: usize| ends.iter().filter(|&&end| i >= end).count();
            let analysed = Vec::from_iter((0..samples).map(|_| rng.f64() < 0.9));
            let people = Vec::from_iter((0..samples).filter(|&i| analysed[i]));
            let dummy = |level| people.iter().map(|&i| f64::from(batch(i) == level)).collect();
            let mut covariates = Vec::from_iter((1..batches).map(dummy));
            covariates
                .extend((0..rng.usize(..9)).map(|_| people.iter().map(|_| rng.f64()).collect()));
            let imputed =
                Vec::from_iter((0..batches).map(|at| (at * rng.usize(..3)) as f64 * 0.25));
            let (carried, missing) = (0.02 * rng.f64(), 0.3 * rng.f64() * f64::from(rng.bool()));
            let dosages = Vec::from_iter((0..samples).map(|i| match rng.f64() {
                draw if draw < carried => (i, 0.5 + 0.5 * rng.f64()),
                draw if draw < carried + missing => (i, f64::NAN),
                _ => (i, imputed[batch(i)]),
            }));

            let limit = CarrierLimit::new(&analysed, &covariates);
            let all = || dosages.iter().copied();
            let exact = limit.apply(u32::MAX, all(), std::iter::empty()).min(7);
            assert_eq!(limit.apply(7, all(), all().filter(|it| it.1 >= 0.5)), exact);
            *if exact < 7 { &mut limited } else { &mut full } += 1;
        }
        assert!(limited > 500 && full > 500, "{limited} and {full}");
    }

    #[test]
    fn a_barely_regular_prefix_counts_no_carrier_that_the_covariates_explain() {
        let (mut rng, mut regular) = (fastrand::Rng::with_seed(2), 0);
        for _ in 0..3000 {
            // The second covariate is nearly the first, except for a few later samples, who are the carriers.
            let (gap, kept) = (10f64.powf(-7.0 * rng.f64()), 0.1 + rng.f64());
            let analysed = Vec::from_iter((0..200).map(|i| i >= 100 || rng.f64() < kept));
            let people = Vec::from_iter((0..200).filter(|&i| analysed[i]));
            let dosage = |&i: &usize| (i, f64::from(i >= 190) + gap * rng.f64());
            let dosages = Vec::from_iter(people.iter().map(dosage));
            let mut covariates = vec![Vec::new(); rng.usize(2..10)];
            for column in &mut covariates {
                column.extend(people.iter().map(|_| (1.0 - rng.f64()).powf(-0.5)));
            }
            covariates[1] = covariates[0].iter().zip(&dosages).map(|(x, g)| x + g.1).collect();

            let limit = CarrierLimit::new(&analysed, &covariates);
            regular += usize::from(limit.prefix(FIRST_PREFIX_SAMPLES).factor.has_full_rank);
            let all = || dosages.iter().copied();
            assert_eq!(limit.apply(1, all(), all().filter(|it| it.1 >= 0.5)), 0);
        }
        assert!((1000..2500).contains(&regular), "{regular}");
    }
}
