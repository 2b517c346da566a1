//! The disclosure rules by which a row can be withheld, and counts of such rows.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The disclosure rule that withheld a row. If several apply, it is the first that was tested.
///
/// Batches store the rule by its position, so a new one goes at the end. Releases up to 0.4.0 recorded the rules
/// after [`Self::Unrecorded`] as one of the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WithholdingRule {
    /// The freeze found carriers at under three sites.
    FewSites,
    /// The analysed carriers are too few. This also stands for [`Self::PrivacyGroup`] and [`Self::EarlierScan`] if
    /// under three sites have their third of the carriers, since those would show where a handful of carriers are.
    FewCarriers,
    /// One site has nearly all of the variant's calls. Since release 0.4.0, the next rule covers that.
    OneSitesCalls,
    /// One or two sites have nearly all the information on the variant, and have not consented.
    FounderVariant,
    /// The row is from a release before 0.3.0, which did not record the rule.
    Unrecorded,
    /// Under three of the sites at which a shared column varies have a carrier.
    SharedCovariate,
    /// One sex or one genotype has too few carriers, in a scan whose options show its sums.
    RareSexOrGenotype,
    /// Only one or two sites of a privacy group have a carrier.
    PrivacyGroup,
    /// At this variant, the scan differs from an earlier one in only a few people.
    EarlierScan,
    /// Among the people who have calls, a total would rest on under ten of them, or mostly on one.
    FewPeople,
}

impl WithholdingRule {
    /// Returns the rule's name in tables, which is also that of its field in [`WithheldCounts`].
    pub fn name(self) -> &'static str {
        match self {
            Self::FewSites => "few_sites",
            Self::FewCarriers => "few_carriers",
            Self::OneSitesCalls => "one_sites_calls",
            Self::FounderVariant => "founder_variant",
            Self::Unrecorded => "unrecorded",
            Self::SharedCovariate => "shared_covariate",
            Self::RareSexOrGenotype => "rare_sex_or_genotype",
            Self::PrivacyGroup => "privacy_group",
            Self::EarlierScan => "earlier_scan",
            Self::FewPeople => "few_people",
        }
    }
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
    /// Counts [`WithholdingRule::SharedCovariate`].
    #[cbor(n(4), default)]
    pub shared_covariate: u64,
    /// Counts [`WithholdingRule::RareSexOrGenotype`].
    #[cbor(n(5), default)]
    pub rare_sex_or_genotype: u64,
    /// Counts [`WithholdingRule::PrivacyGroup`].
    #[cbor(n(6), default)]
    pub privacy_group: u64,
    /// Counts [`WithholdingRule::EarlierScan`].
    #[cbor(n(7), default)]
    pub earlier_scan: u64,
    /// Counts [`WithholdingRule::FewPeople`].
    #[cbor(n(8), default)]
    pub few_people: u64,
}

impl WithheldCounts {
    pub(crate) fn count(&mut self, rule: WithholdingRule) {
        match rule {
            WithholdingRule::FewSites => self.few_sites += 1,
            WithholdingRule::FewCarriers => self.few_carriers += 1,
            WithholdingRule::OneSitesCalls => self.one_sites_calls += 1,
            WithholdingRule::FounderVariant => self.founder_variant += 1,
            WithholdingRule::SharedCovariate => self.shared_covariate += 1,
            WithholdingRule::RareSexOrGenotype => self.rare_sex_or_genotype += 1,
            WithholdingRule::PrivacyGroup => self.privacy_group += 1,
            WithholdingRule::EarlierScan => self.earlier_scan += 1,
            WithholdingRule::FewPeople => self.few_people += 1,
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
            (
                self.shared_covariate,
                "carriers at under three of the sites where a shared covariate varies",
            ),
            (self.rare_sex_or_genotype, "too few carriers of one sex or one genotype"),
            (self.privacy_group, "carriers at only one or two sites of a privacy group"),
            (self.earlier_scan, "differing from an earlier scan in only a few people"),
            (self.few_people, "resting on a few of the people who have calls"),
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
        self.shared_covariate += other.shared_covariate;
        self.rare_sex_or_genotype += other.rare_sex_or_genotype;
        self.privacy_group += other.privacy_group;
        self.earlier_scan += other.earlier_scan;
        self.few_people += other.few_people;
    }
}
