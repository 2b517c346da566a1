//! The disclosure rules by which a row can be withheld, and counts of such rows.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The disclosure rule that withheld a row. If several apply, it is the first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WithholdingRule {
    /// The freeze or the scan's admission found the variant at too few sites.
    FewSites,
    /// The analysed carriers are too few, in all or at some set of sites. These cases share one rule,
    /// since telling them apart would show more about a handful of carriers.
    FewCarriers,
    /// One site has nearly all of the variant's calls. Since release 0.4.0, the next rule covers that.
    OneSitesCalls,
    /// One or two sites have nearly all the information on the variant, and have not consented.
    FounderVariant,
    /// The row is from a release before 0.3.0, which did not record the rule.
    Unrecorded,
}

/// The number of rows that each [`WithholdingRule`] has withheld.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WithheldCounts {
    /// Counts [`WithholdingRule::FewSites`].
    #[cbor(n(0), default)]
    pub few_sites: u64,
    /// Counts [`WithholdingRule::FewCarriers`].
    #[cbor(n(1), default)]
    pub few_carriers: u64,
    /// Counts [`WithholdingRule::OneSitesCalls`].
    #[cbor(n(2), default)]
    pub one_sites_calls: u64,
    /// Counts [`WithholdingRule::FounderVariant`].
    #[cbor(n(3), default)]
    pub founder_variant: u64,
}

impl WithheldCounts {
    pub(crate) fn count(&mut self, rule: WithholdingRule) {
        match rule {
            WithholdingRule::FewSites => self.few_sites += 1,
            WithholdingRule::FewCarriers => self.few_carriers += 1,
            WithholdingRule::OneSitesCalls => self.one_sites_calls += 1,
            WithholdingRule::FounderVariant => self.founder_variant += 1,
            WithholdingRule::Unrecorded => {}
        }
    }

    /// Divides a `total` of withheld rows among the rules. Returns each count that is not zero, with
    /// its reason in words.
    pub fn reasons(self, total: u64) -> impl Iterator<Item = (u64, &'static str)> {
        let recorded = [
            (self.few_sites, "too few sites with the variant"),
            (self.few_carriers, "too few analysed carriers (min_carriers)"),
            (self.one_sites_calls, "nearly all calls at one site"),
            (self.founder_variant, "nearly all information at one or two sites"),
        ];
        let rest = recorded.iter().fold(total, |rest, (count, _)| rest.saturating_sub(*count));
        let unrecorded = (rest, "a rule that an earlier release did not record");
        recorded.into_iter().chain([unrecorded]).filter(|&(count, _)| count > 0)
    }

    /// Lists the [`Self::reasons`], as in `3 for too few analysed carriers, 1 for ...`.
    pub fn describe(self, total: u64) -> String {
        let parts = self.reasons(total).map(|(count, reason)| format!("{count} for {reason}"));
        Vec::from_iter(parts).join(", ")
    }
}

impl std::ops::AddAssign for WithheldCounts {
    fn add_assign(&mut self, other: Self) {
        self.few_sites += other.few_sites;
        self.few_carriers += other.few_carriers;
        self.one_sites_calls += other.one_sites_calls;
        self.founder_variant += other.founder_variant;
    }
}
