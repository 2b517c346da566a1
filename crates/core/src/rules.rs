use serde::{Deserialize, Serialize};

/// The charter's disclosure thresholds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DisclosureThresholds {
    /// The carriers that a variant needs before anything about it is opened.
    pub min_carriers: u32,
    /// Two scans analyse the same people, or differ by this many. 0 turns the rule off.
    pub min_difference: u32,
    /// The most of its weight that a combination of columns may have at one site. 1 is off.
    pub max_site_share: f64,
    /// The most of its weight that a combination of columns may have on one person. 1 is off.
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
    /// What one site may count towards the gate, so that passing it takes carriers at three.
    pub fn carriers_counted_per_site(&self) -> u32 {
        self.min_carriers.div_ceil(3)
    }
}
