//! Defines the thresholds of the disclosure rules, which a consortium sets in its charter.

use serde::{Deserialize, Serialize};

/// The charter's disclosure thresholds. `docs/disclosure.md` explains each rule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisclosureThresholds {
    /// The number of carriers that a variant needs before anything about it is revealed.
    pub min_carriers: u32,
    /// The number of participants by which two scans must differ, unless they analyse the same
    /// ones. This guards against differencing attacks, and 0 turns the rule off.
    pub min_difference: u32,
    /// The largest share of its weight that a linear combination of columns may have at one site. A
    /// value of 1 turns the rule off.
    pub max_site_share: f64,
    /// The largest share of its weight that a linear combination of columns may have on one
    /// participant. A value of 1 turns the rule off.
    pub max_leverage: f64,
    /// Whether every scan must have site intercepts. Two scans that differ only in that reveal a
    /// mixture of the sites' allele counts, and enough such pairs reveal each site's.
    pub require_site_intercepts: bool,
}

impl Default for DisclosureThresholds {
    fn default() -> Self {
        Self {
            min_carriers: 1000,
            min_difference: 100,
            max_site_share: 0.99,
            max_leverage: 0.45,
            require_site_intercepts: true,
        }
    }
}

impl DisclosureThresholds {
    /// Returns how many carriers one site may count towards `min_carriers`.
    ///
    /// The cap is a third, rounded up, so that passing the minimum-carrier filter takes carriers at
    /// three sites.
    pub fn carriers_counted_per_site(&self) -> u32 {
        self.min_carriers.div_ceil(3)
    }
}
