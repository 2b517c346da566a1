//! Summarises what the scans of earlier freezes have opened, so that a new freeze does not undo their rules.
//!
//! A row on all sites, less the same row without some privacy groups, is those groups' sum. That holds across
//! freezes wherever a site's dosages have stayed, so one of the two must not be opened unless the sum is shared.
//! `journal/memory-of-freezes.md` has the reasons.
//!
//! The coordinator makes the summary from the ledger. Nothing in it opens a row, but the sites cannot tell
//! whether it is complete.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SiteName, SiteSet, VariantIndex};
use cofit_disclosure::MIN_SITES;
use cofit_genotypes::VariantMoves;
use serde::{Deserialize, Serialize};

use crate::{Certified, Freeze};

/// A set of a list's variants, with one bit for each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VariantFlags(#[serde(with = "serde_bytes")] Vec<u8>);

impl VariantFlags {
    /// Returns whether the set has `variant`.
    pub fn contains(&self, variant: VariantIndex) -> bool {
        self.0.get(variant as usize / 8).is_some_and(|byte| byte >> (variant % 8) & 1 == 1)
    }
}

impl Extend<VariantIndex> for VariantFlags {
    fn extend<I: IntoIterator<Item = VariantIndex>>(&mut self, variants: I) {
        for variant in variants {
            self.0.resize(self.0.len().max(variant as usize / 8 + 1), 0);
            self.0[variant as usize / 8] |= 1 << (variant % 8);
        }
    }
}

/// What a new freeze must know of the earlier ones. Variants are counted in the new list.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EarlierFreezes {
    /// The ledger's latest freeze, which says what each site has set aside so far.
    pub latest: Option<Certified<Freeze>>,
    /// Where those variants are if the list has changed, and whether their REF has.
    pub set_aside: BTreeMap<SiteName, BTreeMap<VariantIndex, bool>>,
    /// The variants that were open on all sites although a privacy group did not share them.
    pub unshared: VariantFlags,
    /// The variants that were open on all sites before the groups were divided.
    pub undivided: VariantFlags,
    /// For each set of sites that a scan has left out, the variants that were open without them.
    pub open_without: BTreeMap<SiteSet, VariantFlags>,
}

/// An earlier freeze on which scans have been planned.
pub struct ScannedFreeze<'a> {
    /// The record.
    pub freeze: &'a Freeze,
    /// The privacy groups of its time.
    pub groups: &'a [SiteSet],
    /// The sites of each of its scans that left out a group.
    pub reduced_to: &'a BTreeSet<SiteSet>,
}

impl EarlierFreezes {
    /// Adds what a freeze has opened, for a new one with these privacy `groups`.
    pub fn add(&mut self, earlier: &ScannedFreeze, moves: &VariantMoves, groups: &[SiteSet]) {
        let (census, sites) = (&earlier.freeze.eligibility, &earlier.freeze.sites);
        for included in earlier.reduced_to {
            let absent = groups.iter().flat_map(|group| group.difference(included)).cloned();
            let flags = self.open_without.entry(absent.collect()).or_default();
            flags.extend(moves.possible(|it| census.reducible(it)));
        }
        if groups.len() < 2 {
            return;
        }
        if earlier.groups.len() > 1 {
            self.unshared.extend(moves.possible(|it| census.needs_every_group(it)));
        }
        let parts = |old: &SiteSet| groups.iter().filter(|it| !it.is_disjoint(old)).count();
        if earlier.groups.len() < 2 || earlier.groups.iter().any(|old| parts(old) > 1) {
            let has_few_holders = |variant| {
                let mut holders = groups.iter().map(|it| census.holders_among(variant, sites, it));
                holders.any(|count| (1..MIN_SITES).contains(&count))
            };
            self.unshared.extend(moves.possible(has_few_holders));
            self.undivided.extend(moves.possible(|it| census.carried_widely(it)));
        }
    }

    /// Notes where the variants that the `latest` freeze has set aside are in another list.
    pub fn add_set_aside(&mut self, latest: &Freeze, moves: &VariantMoves) {
        for site in latest.sites.iter() {
            let moved = latest.reversed_at(site).carried().filter_map(|it| moves.find(it));
            self.set_aside.insert(site.clone(), moved.collect());
        }
    }
}
