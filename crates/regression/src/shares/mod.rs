//! Applies [the rule on sites' shares](cofit_core::shares) to each variant, before any exact sum of it is
//! opened.
//!
//! A site's *information* on the effect is its weight in the trait, as in the share check, times the variance that
//! its site covariates leave. It must be shared. So must it within each privacy group that
//! another scan could leave out, and so must what the conditioning variants leave of the information.
//!
//! A row is a sum over the null fit's residuals, and covariates or offsets may leave far less of the trait at some
//! sites than at others. So the information must also be shared with each site weighed by its residuals.
//!
//! In a Cox model a site weighs only its number of events. At variants that a batch lacks, a binary trait is weighed
//! among the others.
//!
//! With several groups, under the strict policy, and for each genotype of a coding, the sites' numbers of alleles of either kind must be shared too.
//! The strict policy also asks that of the calls outside a stratum, since a scan of everyone, less the stratum's, is a
//! scan of the rest. Those calls are not read, but are taken to have the call rate of the stratum.
//!
//! Only the rounded weights depend on the trait, so no verdict turns on one person's value. [`comparison`]
//! has the rounds.

mod comparison;
mod of_freeze;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use cofit_core::shares::{MAX_BLUR, blurred, site_weight};
use cofit_core::sum::Forecast;
use cofit_core::{Columns, Digest, SecureSum, VariantIndex};

pub(crate) use self::comparison::{Comparer, Term, vote};
pub use self::of_freeze::CarrierShares;
use crate::batch::add_fields;
use crate::linalg::total;
use crate::null::squares_about_mean;
use crate::{BatchError, DosageCounts, NullModel, PrivacyGroups};

/// A variant is a close proxy of the conditioning variants if they leave less than this share of its
/// information. A stepwise search passes over such variants.
const MAX_SHARE_LEFT_OF_PROXY: f64 = 0.1;
/// If no site's weight in the residuals differs from that in the trait by more than this factor, one coarse total
/// serves both. Tuned for bytes: it is two steps of the weights' grid.
const MAX_NEAR_WEIGHT_RATIO: f64 = 1.5;
/// The unit in which weights are added. It suits totals from about 0.01 to 1e9, and others take one more round.
const WEIGHT_UNIT: f64 = 1.0 / 65_536.0;
/// A site whose weight is too large for that sends noise, which is this many times any sum of the others.
const MIN_NOISE_RATIO: i64 = 256;

/// How one site takes part in the test of each variant's shares.
#[derive(Clone)]
pub struct ShareRule {
    consents: bool,
    secret: Digest,
    groups: Option<PrivacyGroups>,
    samples: usize,
    /// The site's rounded weight among the people, and in the trait.
    weights: [f64; 2],
    /// Its rounded weight in the residuals, on the scale of that in the trait.
    residual_weight: f64,
    /// Its rounded weight among the people who are outside the scan's stratum.
    outside_weight: f64,
    /// Whether the sites' alleles must be shared, as well as their information.
    tests_alleles: bool,
    batches: Option<Batches>,
}

/// Returns the number of the pattern of missing calls that a variant has at this site, if any.
pub type PatternOf = Arc<dyn Fn(VariantIndex) -> Option<usize> + Send + Sync>;

/// The weights at the variants that only some of a site's people have.
#[derive(Clone)]
struct Batches {
    pattern_of: PatternOf,
    /// For each pattern, what somebody with a call weighs in the trait, as a multiple of the site's average.
    relative_weights: Vec<f64>,
}

/// Returns the rounded weight in the trait of the people with this `outcome`.
fn trait_weight(columns: &Columns, outcome: &[f64]) -> f64 {
    let sum = if columns.has_times() { total(outcome) } else { squares_about_mean(outcome) };
    site_weight(outcome.len(), sum / outcome.len() as f64)
}

impl ShareRule {
    /// Weighs this site in a scan. It `consents` if it allows rows that are nearly its own. The `secret`
    /// blurs its terms, and must be the same in every scan. `groups` are all of the consortium's.
    pub fn new(
        columns: &Columns,
        consents: bool,
        secret: Digest,
        groups: Option<PrivacyGroups>,
    ) -> Self {
        let outcome = columns.of_analysed(&columns.outcome);
        let samples = outcome.len();
        let weights = [site_weight(samples, 1.0), trait_weight(columns, &outcome)];
        let (residual_weight, outside_weight) = (weights[1], 0.0);
        Self {
            consents,
            secret,
            tests_alleles: groups.is_some(),
            groups,
            samples,
            weights,
            residual_weight,
            outside_weight,
            batches: None,
        }
    }

    /// Also weighs the site by its `residuals` under `null`.
    pub(crate) fn with_residuals(self, null: &NullModel, residuals: &[f64]) -> Self {
        // Covariates that explain as much at every site then change no weight, and cost no sum.
        let squares = squares_about_mean(residuals) * null.trait_squares_per_residual();
        Self { residual_weight: site_weight(self.samples, squares / self.samples as f64), ..self }
    }

    /// Weighs a binary trait among those who have calls. Each of the `patterns` says whether a sample has any.
    pub fn with_batches(
        self,
        columns: &Columns,
        patterns: impl Iterator<Item = impl Fn(usize) -> bool>,
        pattern_of: PatternOf,
    ) -> Self {
        let [_, in_trait] = self.weights;
        let relative_weights = patterns.map(|is_called| {
            let called =
                (0..columns.analysed.len()).filter(|&it| columns.analysed[it] && is_called(it));
            let outcome = Vec::from_iter(called.map(|it| columns.outcome[it]));
            let part = (trait_weight(columns, &outcome) / in_trait).min(1.0);
            part * self.samples as f64 / outcome.len().max(1) as f64
        });
        let batches = (columns.family.is_binary())
            .then(|| Batches { pattern_of, relative_weights: relative_weights.collect() });
        Self { batches, ..self }
    }

    /// Adds the strict policy's rules, for which it weighs the people whom a stratum or a filter leaves `outside` here.
    pub fn strict(self, outside: usize) -> Self {
        Self { outside_weight: site_weight(outside, 1.0), tests_alleles: true, ..self }
    }

    /// Finds upper bounds on the totals of the sites' weights, which only set the scale of each sum. It takes
    /// one round, and a comparison if there are groups or people outside a stratum.
    pub(crate) async fn pool(&self, sum: &mut impl SecureSum) -> Result<ShareTest<'_>, BatchError> {
        let is_member = self.groups.iter().flat_map(|groups| &groups.is_member);
        let sets = Vec::from_iter([&true].into_iter().chain(is_member).map(|&is| f64::from(is)));
        let mine = self.weights.iter().flat_map(|weight| sets.iter().map(move |is| is * weight));
        let mut mine = Vec::from_iter(mine.chain([self.outside_weight]));
        let (last, pair) = (mine.len() - 1, [self.residual_weight, self.weights[1]]);
        let differs_by = |ratio: f64| pair[0] > ratio * pair[1] || pair[1] > ratio * pair[0];
        mine.extend(sets.iter().map(|is| is * self.residual_weight));
        let sent = mine.iter().map(|&it| blurred(it, MAX_BLUR, self.secret));
        let flags = [1.0, MAX_NEAR_WEIGHT_RATIO].map(|ratio| differs_by(ratio).into());
        let mut totals = add_weights(sent.chain(flags).collect(), self.secret, sum).await?;
        let (any_is_far, any_differs) = (totals.pop() > Some(0.0), totals.pop() > Some(0.0));
        totals.iter_mut().for_each(|total| *total /= 1.0 - MAX_BLUR);
        let part = |at: usize| if mine[at] > 0.0 { mine[at] / totals[at] } else { 0.0 };
        let compared =
            (0..=last).filter(|&at| totals[at] > 0.0 && (at % sets.len() > 0 || at == last));
        let terms = Vec::from_iter(compared.map(|row| Term { row, variant: 0, value: part(row) }));
        let comparer = Comparer { consents: false, secret: self.secret, people: totals[0] };
        let are_shared = comparer.decide(mine.len(), terms, sum).await?;

        // A set that fails whatever the variant is left to the pair check, which holds any scan without
        // it. And a sum that is shared within every group is shared.
        let factors = |whole: usize, first_weight: usize| {
            let groups = (whole + 1..whole + sets.len()).filter(|&at| totals[at] > 0.0);
            let (mut tested, failed): (Vec<_>, Vec<_>) = groups.partition(|&at| are_shared[at]);
            tested.extend((tested.is_empty() || !failed.is_empty()).then_some(whole));
            let factor = |at: usize| part(at - whole + first_weight) / self.samples.max(1) as f64;
            Factors { whole: [factor(whole)], in_groups: tested.into_iter().map(factor).collect() }
        };
        let [by_people, by_trait] = [0, sets.len()].map(|whole| factors(whole, whole));
        // The pair check sees only the trait, so the residuals are weighed in the same sets.
        let by_residuals = any_differs.then(|| factors(sets.len(), last + 1));
        let outside = (totals[last] > 0.0 && are_shared[last]).then(|| part(last));
        let comparer = Comparer { consents: self.consents, ..comparer };
        let are_weights_near = any_differs && !any_is_far;
        Ok(ShareTest {
            comparer,
            rule: self,
            by_people,
            by_trait,
            by_residuals,
            are_weights_near,
            outside,
        })
    }
}

/// Returns upper bounds on the totals of the sites' `weights`, which are zero only where all those are.
///
/// Usual weights travel as integers, and so can share a round with the counts of carriers.
async fn add_weights(
    weights: Vec<f64>,
    secret: Digest,
    sum: &mut impl SecureSum,
) -> Result<Vec<f64>, BatchError> {
    let (sites, length) = (sum.site_count() as i64, weights.len());
    let least_noise = i64::MAX / sites / 2;
    let field = |(place, weight): (usize, &f64)| match (weight / WEIGHT_UNIT).ceil() as i64 {
        units if units < least_noise / (MIN_NOISE_RATIO * sites) => (units, Forecast::Any),
        // A known number in its place would open the other sites' sum, and the next round this site's weight.
        _ => {
            let Digest(draw) = Digest::of("cofit weight out of range", &(secret, &weights, place));
            let draw = i64::from_le_bytes(std::array::from_fn(|byte| draw[byte]));
            (least_noise + draw.rem_euclid(least_noise), Forecast::Any)
        }
    };
    let totals = add_fields(weights.iter().enumerate().map(field).collect(), sum).await?;
    if totals.iter().all(|&total| total == 0 || (64 * sites..least_noise).contains(&total)) {
        return Ok(totals.into_iter().map(|total| total as f64 * WEIGHT_UNIT).collect());
    }
    let totals = sum.sum_f64(weights).await;
    if totals.len() == length { Ok(totals) } else { Err(BatchError::MalformedTotal) }
}

/// The factors that turn one of this site's sums into its [`Term`]s.
struct Factors {
    whole: [f64; 1],
    /// These replace `whole` for a variant that can be fitted without a group.
    in_groups: Vec<f64>,
}

/// A [`ShareRule`] whose weights have been compared with the other sites'.
pub(crate) struct ShareTest<'a> {
    pub comparer: Comparer,
    rule: &'a ShareRule,
    by_people: Factors,
    by_trait: Factors,
    /// This is `None` if it would be the same as `by_trait` at every site.
    by_residuals: Option<Factors>,
    /// Whether `by_residuals` is set, and no site's two weights differ by over [`MAX_NEAR_WEIGHT_RATIO`].
    are_weights_near: bool,
    /// The site's part of the people outside the stratum, if those are weighed.
    outside: Option<f64>,
}

impl ShareTest<'_> {
    /// Returns whether each variant's information without conditioning is shared, and its frequency if that must be.
    pub(crate) async fn are_shared(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        self.are_shared_with(variants, self.rule.tests_alleles, sum).await
    }

    /// Does the same, and also tests the frequencies if `tests_alleles` is set.
    pub(crate) async fn are_shared_with(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        tests_alleles: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let add_terms = |terms: &mut Vec<Term>, row: usize, with_residuals: bool| {
            let (variant, own) = &variants[row];
            let (variant, samples) = (*variant, self.rule.samples);
            let factors = self.factors(&self.by_people, variant).filter(|_| tests_alleles);
            terms.extend(factors.flat_map(|factor| Term::of_alleles(row, variant, own, factor)));
            terms.extend(self.information(row, variant, own.variation.adjusted, with_residuals));
            let rate = if samples == 0 { 1.0 } else { f64::from(own.called) / samples as f64 };
            terms.extend(self.outside.map(|part| Term { row, variant, value: part * rate }));
        };
        self.compare(variants.len(), add_terms, sum).await
    }

    /// Returns whether the information that the conditioning variants leave of each variant is shared.
    pub(crate) async fn are_shared_after_conditioning(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let add_terms = |terms: &mut Vec<Term>, row: usize, with_residuals: bool| {
            let (variant, own) = variants[row];
            terms.extend(self.information(row, variant, own.variation.conditioned, with_residuals));
        };
        self.compare(variants.len(), add_terms, sum).await
    }

    /// Says for each of this many `rows` whether all its sums are shared. `add_terms` appends those of one row,
    /// with or without the sums that weigh the sites by their residuals.
    async fn compare(
        &self,
        rows: usize,
        add_terms: impl Fn(&mut Vec<Term>, usize, bool),
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let margin = if self.are_weights_near { MAX_NEAR_WEIGHT_RATIO.powi(2) } else { 1.0 };
        let mut terms = Vec::with_capacity(rows);
        (0..rows).for_each(|row| add_terms(&mut terms, row, !self.are_weights_near));
        let is_clear = self.comparer.are_clearly_shared(rows, &terms, margin, sum).await?;
        terms = Vec::new();
        (0..rows).filter(|&row| !is_clear[row]).for_each(|row| add_terms(&mut terms, row, true));
        self.comparer.decide(rows, terms, sum).await
    }

    /// Returns whether each variant is a close proxy of the conditioning variants.
    pub(crate) async fn are_proxies(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let mut pairs = Vec::new();
        for (row, &(variant, own)) in variants.iter().enumerate() {
            let sums = [
                own.variation.conditioned.into(),
                MAX_SHARE_LEFT_OF_PROXY * f64::from(own.variation.adjusted),
            ];
            pairs.push(sums.map(|sum| Term { row, variant, value: self.by_trait.whole[0] * sum }));
        }
        self.comparer.are_ascending(pairs, sum).await
    }

    fn information(
        &self,
        row: usize,
        variant: VariantIndex,
        squares: f32,
        with_residuals: bool,
    ) -> impl Iterator<Item = Term> {
        let batches = self.rule.batches.as_ref();
        let weight = batches.and_then(|it| Some(it.relative_weights[(it.pattern_of)(variant)?]));
        let squares = weight.unwrap_or(1.0) * f64::from(squares);
        let by_residuals = self.by_residuals.as_ref().filter(|_| with_residuals);
        let all = std::iter::once(&self.by_trait).chain(by_residuals);
        all.flat_map(move |all| self.factors(all, variant)).map(move |factor| Term {
            row,
            variant,
            value: factor * squares,
        })
    }

    fn factors(&self, all: &Factors, variant: VariantIndex) -> impl Iterator<Item = f64> {
        let is_reducible = self.rule.groups.as_ref().is_some_and(|it| (it.is_reducible)(variant));
        if is_reducible { &all.in_groups[..] } else { &all.whole }.iter().copied()
    }
}
