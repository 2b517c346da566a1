//! The rules for rows that need none of the scan's own sums: those of the freeze, and those of the admission.
//!
//! [`screen`] applies them to a batch. The variants that pass go on to the rules among the scan's own people,
//! which `gate::pass` in `cofit_regression` applies.

use cofit_core::WithholdingRule::{self, EarlierScan, FewSites, PrivacyGroup};
use cofit_core::defence::Defence;
use cofit_core::{Policy, Row, SecureSum, SiteName, SiteSet, VariantIndex};
use cofit_disclosure::checks::{CloseDifference, Voters};
use cofit_protocol::Freeze;
use cofit_protocol::history::CheckedScan;

use super::absent_sites::{lacks_a_group, rarely_carried};
use super::{DeclineReason, GatewayState, VerifiedPlan};

/// Returns those of the ascending `variants` that may be counted, and a withheld row for each of the others.
/// It takes rounds only if sites that analyse nobody set the scan apart from an earlier one.
pub(super) async fn screen(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: impl Iterator<Item = VariantIndex>,
    sum: &mut impl SecureSum,
) -> Result<(Vec<VariantIndex>, Vec<Row>), DeclineReason> {
    let (freeze, earlier) = (&plan.scan.freeze.record, EarlierScans::of_plan(plan));
    let census = &freeze.eligibility;
    let lacks_a_group = site.consortium(&plan.sites).is_reduced() || lacks_a_group(site, plan);
    let failed_rule = |variant| -> Option<WithholdingRule> {
        if !Defence::VariantEligibility.is_enabled() {
            None
        } else if !census.carried_widely(variant) {
            Some(if freeze.is_closed_by_earlier_rows(variant) { EarlierScan } else { FewSites })
        } else if lacks_a_group && !census.reducible(variant) {
            Some(PrivacyGroup)
        } else {
            earlier.withhold(site.charter().rules.policy, freeze, variant).then_some(EarlierScan)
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

/// What a scan's admission has recorded about its differences from earlier scans.
#[derive(Clone, Copy)]
pub(super) struct EarlierScans<'a> {
    voters: &'a Voters,
    /// The sorted numbers of the sets of holders among whom too few people differ.
    holders: &'a [u16],
    close: &'a [CloseDifference],
}

/// Some sites of which three must carry a variant, or none.
pub(super) struct DifferingSites<'a> {
    pub sites: &'a SiteSet,
    /// For how many of the three this site counts, if it carries the variant.
    pub own_weight: u32,
}

impl<'a> EarlierScans<'a> {
    pub(super) fn of_plan(plan: &'a VerifiedPlan) -> Self {
        let (voters, details) = (&plan.admitted.voters, &plan.admitted.details.0);
        Self { voters, holders: &details.withheld_holders, close: &details.close_differences }
    }

    pub(super) fn of_admission(checked: &'a CheckedScan) -> Self {
        let (voters, findings) = (&checked.voters, &checked.findings.0);
        Self { voters, holders: &findings.withheld_holders, close: &findings.close_differences }
    }

    /// Returns whether the scan is too near an earlier one among the sites whose files hold `variant`.
    pub(super) fn withhold(self, policy: Policy, freeze: &Freeze, variant: VariantIndex) -> bool {
        let (census, sites) = (&freeze.eligibility, &freeze.sites);
        self.holders.binary_search(&census.holder_set(variant)).is_ok()
            || !self.voters.allow(policy, census, sites, variant)
            || !self.close.iter().all(|it| it.allows(census, sites, variant))
    }

    /// Lists the sets whose carrying sites are counted, in a scan on these `sites`. The first list has those in which
    /// every site analyses people, and so counts carriers among them. In the second, each site counts everybody's.
    pub(super) fn counted_sets(
        self,
        me: &SiteName,
        sites: &SiteSet,
        contributing: &SiteSet,
    ) -> [Vec<DifferingSites<'a>>; 2] {
        let is_apart =
            |set: &&SiteSet| set.is_subset(contributing) || set.is_disjoint(contributing);
        let of_votes = self.voters.sets().iter().filter(is_apart);
        let of_votes =
            of_votes.map(|sites| DifferingSites { sites, own_weight: sites.contains(me).into() });
        let close = self
            .close
            .iter()
            .map(|it| DifferingSites { sites: &it.sites, own_weight: it.weight_of(me) });
        let all = of_votes
            .chain(close)
            .filter(|it| it.sites.is_subset(sites) && it.sites != contributing);
        <(Vec<_>, Vec<_>)>::into(all.partition(|it| it.sites.is_subset(contributing)))
    }
}
