//! Defines the disclosure policy and its thresholds, which a consortium sets in its charter.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The share of a sum from which a site counts in full as one of the three that the sum needs. It is
/// part of the disclosure rules, and leaves 1% beside the largest site.
pub const MIN_SITE_SHARE: f64 = 0.005;

/// Which checks a scan must pass before it runs. `docs/disclosure.md` compares the policies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    /// The pair check and the outlier check, which catch the accidents of vetted analysts.
    Standard,
    /// The distance check as well, with one privacy group. Nobody may approve their own scan.
    Strict,
    /// No checks, for trials. The carrier filter and the privacy groups still apply.
    None,
}

impl Policy {
    /// Returns whether scans are checked at all.
    pub fn has_checks(self) -> bool {
        self != Self::None
    }

    fn name(self) -> &'static str {
        match self {
            Self::Standard => "standard",
            Self::Strict => "strict",
            Self::None => "none",
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Policy {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let found =
            [Self::Standard, Self::Strict, Self::None].into_iter().find(|p| p.name() == name);
        found.ok_or("the policies are standard, strict and none")
    }
}

/// The charter's disclosure policy and thresholds. `docs/disclosure.md` explains each rule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisclosureThresholds {
    /// Which checks a scan must pass.
    pub policy: Policy,
    /// The number of sites that each privacy group needs, unless there is only one group.
    pub min_group_size: u32,
    /// The number of carriers that a variant needs before anything about it is revealed.
    pub min_carriers: u32,
    /// Whether every scan must have site intercepts. Two scans that differ only in that reveal a
    /// mixture of the sites' allele counts, and enough such pairs reveal each site's.
    pub require_site_intercepts: bool,
}

impl Default for DisclosureThresholds {
    fn default() -> Self {
        Self::of(Policy::Standard)
    }
}

impl DisclosureThresholds {
    /// Returns the thresholds that `policy` has unless the charter overrides them.
    pub fn of(policy: Policy) -> Self {
        Self {
            policy,
            min_group_size: 5,
            min_carriers: if policy == Policy::Strict { 1000 } else { 20 },
            require_site_intercepts: policy.has_checks(),
        }
    }

    /// Returns how many carriers one site may count towards `min_carriers`.
    ///
    /// The cap is a third, rounded up, so that passing the minimum-carrier filter takes carriers at
    /// three sites. It is never zero, because the shared-covariate test asks which sites count.
    pub fn carriers_counted_per_site(&self) -> u32 {
        self.min_carriers.div_ceil(3).max(1)
    }

    /// Returns whether the minimum-carrier filter does take three sites. Rounding lets fewer pass
    /// if `min_carriers` is 0, 1, 2 or 4.
    pub fn filter_needs_three_sites(&self) -> bool {
        self.min_carriers > 2 * self.carriers_counted_per_site()
    }
}
