//! The rules that keep sums from singling out a site or a person.
//!
//! A secure sum hides the parts of one total, but not what two totals reveal together. Each site
//! enforces these rules itself, from its own charter:
//!
//! - groups decide which site sets may be summed ([`form_groups`]);
//! - the [`VariantEligibility`] decides which variants may be opened at all;
//! - [`admit`] decides which scans may run, given the [`History`] of those before.
//!
//! `docs/disclosure.md` gives the attack that each rule stops.

#![allow(missing_docs, unreachable_pub)]

mod admission;
mod bits;
mod census;
pub mod checks;
mod freezes;
mod geometry;
mod groups;
mod history;
mod refusal;
mod tally;
mod withdrawal;

pub use admission::{Admission, Lookout, Request, Uncalled, Watch, admit, admit_freeze};
pub use census::{VariantCounts, VariantEligibility, take_census};
pub use freezes::{GenotypeFingerprint, GenotypeFingerprints, check_group_sizes, check_seals};
pub use groups::{GroupError, check_groups, dominates, form_groups, is_union_of_groups};
pub use history::{History, Rebuild};
pub use refusal::{Against, Refusal};
pub use withdrawal::{Withdrawals, leave_out, settle_withdrawals};

use cofit_core::{DisclosureThresholds, SiteName, SiteSet};

/// A site knows its own part of a sum, so it takes two others to hide each of them.
pub const MIN_SITES: usize = 3;

/// The charter's terms, as one site sees them in one secure sum.
#[derive(Clone, Copy)]
pub struct Consortium<'a> {
    pub rules: &'a DisclosureThresholds,
    pub groups: &'a [SiteSet],
    /// Those in this sum.
    pub sites: &'a SiteSet,
    pub me: &'a SiteName,
}

impl Consortium<'_> {
    /// Whether some of the charter's groups are missing from this sum.
    pub fn is_reduced(&self) -> bool {
        self.sites.len() < self.groups.iter().map(|group| group.len()).sum()
    }

    /// Returns the charter's sites that are not in this sum.
    fn absent_sites(&self) -> SiteSet {
        let members = self.groups.iter().flat_map(|group| group.iter());
        members.filter(|site| !self.sites.contains(site)).cloned().collect()
    }

    /// Every site in the charter, whether in this sum or not.
    fn all_sites(&self) -> SiteSet {
        self.groups.iter().flat_map(|group| group.iter().cloned()).collect()
    }
}
