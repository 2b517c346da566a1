//! Says at which variants a site's people count in a row although their dosages were ignored.

use std::collections::BTreeMap;

use cofit_core::{SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

/// The sites that the freeze's vote on alleles has outvoted at each of some variants.
///
/// The signed rows name such a site like any other, so this comes from the signed freeze.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetAside(pub BTreeMap<VariantIndex, SiteSet>);

impl SetAside {
    /// The name of the column that gives those sites.
    pub const COLUMN: &str = "SITES_SET_ASIDE";

    /// Keeps the variants to which `number` gives a number, under that. Returns `None` if that leaves none,
    /// since results then need no column.
    pub fn select(&self, number: impl Fn(VariantIndex) -> Option<VariantIndex>) -> Option<Self> {
        let kept = self.0.iter().filter_map(|(&it, sites)| Some((number(it)?, sites.clone())));
        Some(Self(kept.collect())).filter(|kept| !kept.0.is_empty())
    }

    /// Returns those of a row's `sites` whose dosages it ignores, if there are any.
    pub fn among(&self, variant: VariantIndex, sites: &SiteSet) -> Option<SiteSet> {
        let both = self.0.get(&variant)?.intersection(sites).cloned();
        Some(SiteSet::from_iter(both)).filter(|both| !both.is_empty())
    }
}
