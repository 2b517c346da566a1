//! The rules for rows that need none of the scan's own sums: those of the freeze, and those of the admission.
//!
//! [`screen`] applies them to a batch. The variants that pass go on to the rules among the scan's own people,
//! which `gate::pass` in `cofit_regression` applies.

use cofit_core::WithholdingRule::{self, EarlierScan, FewSites, PrivacyGroup};
use cofit_core::defence::Defence;
use cofit_core::{Row, SecureSum, VariantIndex};
use cofit_disclosure::checks::Voters;

use super::absent_sites::{lacks_a_group, rarely_carried};
use super::{DeclineReason, GatewayState, VerifiedPlan, VerifiedScan};

/// Returns those of the ascending `variants` that may be counted, and a withheld row for each of the others.
/// It takes rounds only if sites that analyse nobody set the scan apart from an earlier one.
pub(super) async fn screen(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: impl Iterator<Item = VariantIndex>,
    sum: &mut impl SecureSum,
) -> Result<(Vec<VariantIndex>, Vec<Row>), DeclineReason> {
    let (scan, admitted) = (&*plan.scan, &plan.admitted);
    let (census, holders) = (&scan.freeze.record.eligibility, &admitted.details.0.withheld_holders);
    let lacks_a_group = site.consortium(&plan.sites).is_reduced() || lacks_a_group(site, plan);
    let failed_rule = |variant| -> Option<WithholdingRule> {
        if !Defence::VariantEligibility.is_enabled() {
            None
        } else if !census.carried_widely(variant) {
            Some(FewSites)
        } else if lacks_a_group && !census.reducible(variant) {
            Some(PrivacyGroup)
        } else {
            is_near_earlier_scan(site, scan, (&admitted.voters, holders), variant)
                .then_some(EarlierScan)
        }
    };
    let (mut allowed, mut rows) = (Vec::new(), Vec::new());
    for variant in variants {
        match failed_rule(variant) {
            Some(rule) => rows.push(Row::withheld(variant, rule)),
            None => allowed.push(variant),
        }
    }
    let rare = rarely_carried(site, plan, &allowed, sum).await?;
    allowed.retain(|variant| !rare.contains_key(variant));
    rows.extend(rare.into_iter().map(|(variant, rule)| Row::withheld(variant, rule)));
    Ok((allowed, rows))
}

/// Returns whether the admission found the scan too near an earlier one among the sites that hold `variant`.
/// It recorded that in its `voters`, and in the sorted numbers of some sets of `holders`.
pub(super) fn is_near_earlier_scan(
    site: &GatewayState,
    scan: &VerifiedScan,
    (voters, holders): (&Voters, &[u16]),
    variant: VariantIndex,
) -> bool {
    let (freeze, policy) = (&scan.freeze.record, site.charter().rules.policy);
    holders.binary_search(&freeze.eligibility.holder_set(variant)).is_ok()
        || !voters.allow(policy, &freeze.eligibility, &freeze.sites, variant)
}
