//! Counts the people of a site or a batch without cases in `N_CALLED` and `ALT_FREQ`, although they have no weight
//! in the fit.
//!
//! **Every unweighted total that such a scan opens must be over everybody in `N`.** One over the people with weight
//! alone would differ from it by the allele count of a single site. So each site adds its [`WeightlessSums`] to its
//! counts, and [`clear_of_collinearity`] keeps variants from the unweighted projection.
//! `journal/sites-without-cases.md` has the reasons.

use cofit_core::{CallStats, Outcome, Row, SecureSum, VariantIndex};
use serde::{Deserialize, Serialize};

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use super::projection::{MAX_FAINT_SQUARES, MIN_UNEXPLAINED_SHARE};
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, dot};
use crate::null::MIN_VOTERS;
use crate::{
    Design, DosageCounts, Partials, PrivacyGroups, SiteModel, WeightlessSums, Work, Workers,
};

/// How many people count in `N` without weight in the fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeightlessPeople {
    /// Their number.
    pub people: u32,
    /// The number of cases among them.
    pub cases: u32,
}

impl WeightlessPeople {
    /// Counts one site's `samples`.
    pub fn of(samples: &[cofit_core::WeightlessSample]) -> Self {
        let cases = samples.iter().filter(|it| it.is_case).count();
        Self { people: samples.len() as u32, cases: cases as u32 }
    }
}

/// What a site needs to count the people without weight.
pub(crate) struct WeightlessRule {
    pooled: WeightlessPeople,
    own: WeightlessPeople,
    /// The regression on all columns of the design, with coefficients that are this site's own.
    local: Elimination,
}

impl WeightlessRule {
    pub(crate) fn new(pooled: WeightlessPeople, design: &Design) -> Self {
        let gram = PackedTriangle::gram(&design.columns, &vec![1.0; design.outcome.len()]);
        let local = Elimination::new(gram, design.columns.len());
        Self { pooled, own: WeightlessPeople::of(&design.weightless), local }
    }
}

impl SiteModel {
    /// Returns the people without weight at all sites, and at this one.
    pub(super) fn weightless_people(&self) -> [WeightlessPeople; 2] {
        self.weightless.as_ref().map(|it| [it.pooled, it.own]).unwrap_or_default()
    }

    /// Returns `N`, which has all sites' people with and without weight.
    pub(super) fn counted_people(&self) -> u32 {
        self.null.sample_count() + self.weightless_people()[0].people
    }

    /// Returns the number of calls that the fit assumes for its people, if this many of those in `N` have one.
    ///
    /// The true number is never opened. This one gives no smaller allowance for the rounding of fills, which is
    /// largest where half the dosages are missing.
    pub(super) fn calls_with_weight(&self, counted_calls: u32) -> u32 {
        let (samples, missing) = (self.null.sample_count(), self.counted_people() - counted_calls);
        match self.weightless {
            Some(_) => samples - missing.min(samples / 2),
            None => counted_calls,
        }
    }
}

/// Returns this site's sums for each of the `variants`. Only a site that has such people asks its workers.
pub(super) async fn sums(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    variants: &[VariantIndex],
) -> Result<Vec<WeightlessSums>, BatchError> {
    let [_, own] = context.model.weightless_people();
    if own.people == 0 {
        return Ok(vec![WeightlessSums::default(); variants.len()]);
    }
    let unpack = |reply| if let Partials::Weightless(all) = reply { Some(all) } else { None };
    let requests = variants.iter().map(|&variant| (variant, ())).collect();
    let sums = context.ask(requests, |_| Work::CountWeightless, unpack).await?;
    let fits =
        |it: &WeightlessSums| it.called[0] <= own.cases && it.called[1] <= own.people - own.cases;
    sums.iter().all(fits).then_some(sums).ok_or(BatchError::MalformedReply)
}

/// Returns whether no site or three sites of each privacy group carry each variant, among everybody in `N`. A scan
/// without a group would otherwise show the alleles of its people without weight. It takes a round only with several groups.
pub(super) async fn expose_no_group(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    counted: &[(VariantIndex, DosageCounts)],
    weightless: &[WeightlessSums],
) -> Result<Vec<bool>, BatchError> {
    let model = context.model;
    let groups =
        model.groups.as_ref().filter(|it| model.weightless.is_some() && !it.is_member.is_empty());
    let Some(PrivacyGroups { is_member, is_reducible }) = groups else {
        return Ok(vec![true; counted.len()]);
    };
    let mine = counted.iter().zip(weightless).flat_map(|((variant, own), others)| {
        let (dosage, called) = (own.dosage + others.all_dosage(), own.called + others.all_called());
        let major = if dosage > f64::from(called) { 2.0 } else { 0.0 };
        let minor_alleles = (others.all_dosage() - major * f64::from(others.all_called())).abs();
        let carries = is_reducible(*variant) && (own.counted_carriers > 0 || minor_alleles >= 0.5);
        is_member.iter().map(move |&is| is && carries)
    });
    let totals = context.count_sites(mine.collect()).await?;
    let are_too_few = |sites: &i64| (1..MIN_VOTERS.into()).contains(sites);
    Ok(totals.chunks(is_member.len()).map(|groups| !groups.iter().any(are_too_few)).collect())
}

/// Returns the numbers of calls that the rows of these `columns` publish, unless they are those that the fit uses.
pub(super) fn published_calls(
    model: &SiteModel,
    columns: &[GenotypeColumn],
) -> Vec<(VariantIndex, u32)> {
    let columns = columns.iter().filter(|_| model.weightless.is_some());
    columns.map(|it| (it.variant, it.counted_calls)).collect()
}

/// Gives each of the `rows` the number of calls that [`published_calls`] has for its variant.
pub(super) fn publish_calls(rows: &mut [Row], calls: &[(VariantIndex, u32)]) {
    for Row { variant, outcome } in rows {
        if let Ok(at) = calls.binary_search_by_key(variant, |it| it.0)
            && let Outcome::Fitted(CallStats { samples, .. }, _)
            | Outcome::Collinear(CallStats { samples, .. })
            | Outcome::NoConvergence(CallStats { samples, .. }) = outcome
        {
            *samples = calls[at].1;
        }
    }
}

/// Takes those `columns` that are far from collinear, if the scan has people without weight. They need no
/// projection, whose sums of squares would be over the people with weight alone.
///
/// What a site's own regression leaves of a variant is no more than the pooled one leaves. So one site's vote is
/// a proof, and only the number of votes is opened.
pub(super) async fn clear_of_collinearity(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: &mut Vec<GenotypeColumn>,
) -> Result<Vec<GenotypeColumn>, BatchError> {
    let Some(WeightlessRule { local, .. }) = &context.model.weightless else {
        return Ok(Vec::new());
    };
    let requests = columns.iter().map(|it| (it.variant, it.genotype.clone())).collect();
    let unpack = |reply| if let Partials::CrossProducts(all) = reply { Some(all) } else { None };
    let products = context.ask(requests, Work::CrossProducts, unpack).await?;
    let votes = columns.iter().zip(products).map(|(column, products)| {
        let (explained, _) = local.split(&products.with_columns);
        let least = (MIN_UNEXPLAINED_SHARE * column.length.powi(2)).max(MAX_FAINT_SQUARES);
        products.with_itself - dot(&explained, &explained) >= least
    });
    let mut votes = context.count_sites(votes.collect()).await?.into_iter();
    Ok(columns.extract_if(.., |_| votes.next() > Some(0)).collect())
}
