//! Applies [the rule on sites' shares](cofit_core::shares) to each variant, before any exact sum of it is
//! opened.
//!
//! A site's part in an allele frequency is its number of alleles of either kind. Its
//! *information* on the effect is its weight in the trait, as in the share check, times the variance that
//! its site covariates leave. All must be shared. So must the information within each privacy group that
//! another scan could leave out, and what the conditioning variants leave of it.
//!
//! Only the rounded weights depend on the trait, so no verdict turns on one person's value. [`comparison`]
//! has the rounds.

mod comparison;

use cofit_core::shares::{Share, site_weight};
use cofit_core::{Columns, Digest, SecureSum, VariantIndex};

pub(crate) use self::comparison::{Comparer, Term, vote};
use crate::null::squares_about_mean;
use crate::{BatchError, DosageCounts, PrivacyGroups};

/// A variant is a close proxy of the conditioning variants if they leave less than this share of its
/// information. A stepwise search passes over such variants.
const MAX_SHARE_LEFT_OF_PROXY: f64 = 0.1;

/// How one site takes part in the test of each variant's shares.
#[derive(Clone)]
pub struct ShareRule {
    consents: bool,
    secret: Digest,
    groups: Option<PrivacyGroups>,
    samples: usize,
    /// The site's rounded weight among the people, and in the trait.
    weights: [f64; 2],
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
        let (samples, squares) = (outcome.len(), squares_about_mean(&outcome));
        let weights = [1.0, squares / samples as f64].map(|each| site_weight(samples, each));
        Self { consents, secret, groups, samples, weights }
    }

    /// Adds the sites' weights, whose totals the admission has opened already. It takes one round, or two
    /// if there are groups.
    pub(crate) async fn pool(&self, sum: &mut impl SecureSum) -> Result<ShareTest<'_>, BatchError> {
        let [people, in_trait] = self.weights;
        let is_member = self.groups.iter().flat_map(|groups| &groups.is_member);
        let in_groups = Vec::from_iter(is_member.map(|&is| if is { in_trait } else { 0.0 }));
        let totals = sum.sum_f64([&self.weights[..], &in_groups].concat()).await;
        let [all_people, whole_trait, ref of_groups @ ..] = totals[..] else {
            return Err(BatchError::MalformedTotal);
        };
        let in_groups = in_groups.into_iter().zip(of_groups.iter().copied());
        let in_groups = Vec::from_iter(in_groups.filter(|&(_, total)| total > 0.0));
        let shares = in_groups.iter().map(|&(own, total)| [Share::of(own, total - own); 2]);
        let are_shared = vote(shares.collect(), false, sum).await?;

        // A group that fails whatever the variant is left to the pair check, which holds any scan without
        // it. And a sum that is shared within every group is shared.
        let tests_whole = are_shared.is_empty() || are_shared.contains(&false);
        let sets = in_groups.into_iter().zip(are_shared).filter_map(|(it, is)| is.then_some(it));
        let sets = sets.chain(tests_whole.then_some((in_trait, whole_trait)));
        let factor = |(own, total): (f64, f64)| {
            if own > 0.0 { own / total / self.samples as f64 } else { 0.0 }
        };
        Ok(ShareTest {
            comparer: Comparer { consents: self.consents, secret: self.secret, people: all_people },
            groups: self.groups.as_ref(),
            by_people: factor((people, all_people)),
            by_trait: [factor((in_trait, whole_trait))],
            by_trait_in_groups: sets.map(factor).collect(),
        })
    }
}

/// A [`ShareRule`] with the factors that turn this site's sums of squares into its [`Term`]s.
pub(crate) struct ShareTest<'a> {
    pub comparer: Comparer,
    groups: Option<&'a PrivacyGroups>,
    by_people: f64,
    by_trait: [f64; 1],
    /// These replace `by_trait` for a variant that can be fitted without a group.
    by_trait_in_groups: Vec<f64>,
}

impl ShareTest<'_> {
    /// Returns whether each variant's frequency and its information without conditioning are shared.
    pub(crate) async fn are_shared(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let mut terms = Vec::new();
        for (row, &(variant, own)) in variants.iter().enumerate() {
            terms.extend(Term::of_alleles(row, variant, &own, self.by_people));
            terms.extend(self.information(row, variant, own.variation.adjusted));
        }
        self.comparer.are_shared(variants.len(), terms, sum).await
    }

    /// Returns whether the information that the conditioning variants leave of each variant is shared.
    pub(crate) async fn are_shared_after_conditioning(
        &self,
        variants: &[(VariantIndex, DosageCounts)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let mut terms = Vec::new();
        for (row, &(variant, own)) in variants.iter().enumerate() {
            terms.extend(self.information(row, variant, own.variation.conditioned));
        }
        self.comparer.are_shared(variants.len(), terms, sum).await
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
            pairs.push(sums.map(|sum| Term { row, variant, value: self.by_trait[0] * sum }));
        }
        self.comparer.are_ascending(pairs, sum).await
    }

    fn information(
        &self,
        row: usize,
        variant: VariantIndex,
        squares: f32,
    ) -> impl Iterator<Item = Term> {
        let is_reducible = self.groups.is_some_and(|groups| (groups.is_reducible)(variant));
        let factors = if is_reducible { &self.by_trait_in_groups[..] } else { &self.by_trait };
        factors.iter().map(move |factor| Term { row, variant, value: factor * f64::from(squares) })
    }
}
