//! The rules that keep sums from singling out a site or a person.
//!
//! A secure sum hides the parts of one total, but not what two totals reveal together, which is
//! called a differencing attack. Each site enforces these rules itself, from its own charter:
//!
//! - privacy groups decide which site sets may be summed ([`form_groups`]);
//! - the freeze's census decides which variants may be opened at all ([`take_census`]);
//! - the [`checks`] decide which scans may run, given the history of those before.
//!
//! `docs/threat-model.md` says what the rules guarantee, and what they do not.
//!
//! # Example
//!
//! Ten sites can make two groups, and a scan may then leave out one group but not one site.
//!
//! ```
//! use cofit_core::{DisclosureThresholds, Policy, SiteName};
//! use cofit_disclosure::{is_union_of_groups, most_groups};
//!
//! let people = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"].map(|s| (SiteName::from(s), 900));
//! let groups = most_groups(&people, &DisclosureThresholds::of(Policy::Standard));
//! assert!(is_union_of_groups(&groups, &groups[1]));
//! assert!(!is_union_of_groups(&groups, &people[1..].iter().map(|(s, _)| s.clone()).collect()));
//! ```

mod census;
pub mod checks;
mod counts;
mod groups;
mod missing_calls;

pub use census::{
    Census, HolderSet, PartialCensus, VariantCounts, VariantEligibility, take_census,
};
pub use groups::{
    PrivacyGroupError, check_groups, dominates, form_groups, is_union_of_groups, merge_smallest,
    most_groups,
};
pub use missing_calls::{MIN_PATTERN_PEOPLE, MissingCalls, MissingPattern, PackedMissingCalls};

use cofit_core::{DisclosureThresholds, SiteName, SiteSet};

/// The fewest sites that may contribute to a total. A site knows its own part, so it takes two
/// others to hide each of them.
pub const MIN_SITES: usize = 3;

/// The charter's terms, as one site sees them in one secure sum.
#[derive(Clone, Copy)]
pub struct Consortium<'a> {
    /// The disclosure policy and its thresholds.
    pub rules: &'a DisclosureThresholds,
    /// All of the charter's privacy groups, whether or not they are in this sum.
    pub groups: &'a [SiteSet],
    /// The sites in this sum.
    pub sites: &'a SiteSet,
    /// This site.
    pub me: &'a SiteName,
}

impl Consortium<'_> {
    /// Returns whether some of the charter's groups are missing from this sum.
    pub fn is_reduced(&self) -> bool {
        self.sites.len() < self.groups.iter().map(|group| group.len()).sum()
    }

    /// Returns the charter's sites that are not in this sum.
    fn absent_sites(&self) -> SiteSet {
        let members = self.groups.iter().flat_map(|group| group.iter());
        members.filter(|site| !self.sites.contains(site)).cloned().collect()
    }
}
