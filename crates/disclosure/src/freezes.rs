//! What a freeze must pass beside rule 1: groups that hide their largest site, and genotypes that
//! have not changed at just one or two sites.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use cofit_core::defence::Defence;
use cofit_core::{Digest, SecureSum, SiteName, SiteSet};
use serde::{Deserialize, Serialize};

use crate::groups::dominates;
use crate::tally::tally;
use crate::{Consortium, History, MIN_SITES, Refusal};

const NOTE: &str = "scanned-freezes";

/// Stands for a site's genotypes. Both digests are keyed by the site, and tell the others nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GenotypeFingerprint {
    /// The same for as long as the key is. GenotypeFingerprints under different keys cannot be compared.
    pub key: Digest,
    pub store: Digest,
}

/// Every site's seal in one freeze.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct GenotypeFingerprints(BTreeMap<SiteName, GenotypeFingerprint>);

impl GenotypeFingerprints {
    pub fn new(sites: &SiteSet, by_site: &[GenotypeFingerprint]) -> Self {
        Self(sites.iter().cloned().zip(by_site.iter().copied()).collect())
    }

    /// Whether some freeze that has been scanned differs from this one at too few sites. The same
    /// scan on both would show what changed there, which may be one person's genotypes.
    pub fn are_too_alike(&self, consortium: &Consortium, history: &History) -> bool {
        let scanned: Vec<Self> = history.read_note(NOTE);
        let too_few = 1..self.0.len().min(MIN_SITES);
        consortium.rules.min_difference > 0
            && Defence::ChangedStores.is_enabled()
            && scanned.iter().any(|earlier| too_few.contains(&self.sites_changed_since(earlier)))
    }

    /// Must come before any sum over these genotypes but the census. Until then a site is free to
    /// mend its import.
    pub fn note_scanned(self, history: &History) -> io::Result<()> {
        let mut scanned: Vec<Self> = history.read_note(NOTE);
        if scanned.contains(&self) {
            return Ok(());
        }
        scanned.push(self);
        history.write_note(NOTE, &scanned)
    }

    fn sites_changed_since(&self, earlier: &Self) -> usize {
        let has_changed = |site: &&SiteName| match (self.0.get(*site), earlier.0.get(*site)) {
            (Some(now), Some(then)) => now.key == then.key && now.store != then.store,
            _ => true,
        };
        self.0.keys().chain(earlier.0.keys()).filter(has_changed).collect::<BTreeSet<_>>().len()
    }
}

/// Refuses if any site remembers a freeze that is too much like this one.
pub async fn check_seals(
    consortium: &Consortium<'_>,
    history: &History,
    seals: &GenotypeFingerprints,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let objects = seals.are_too_alike(consortium, history);
    if sum.sum_i64(vec![objects.into()]).await == [0] {
        Ok(())
    } else {
        Err(Refusal::FewStoresDiffer)
    }
}

/// Refuses a group that is mostly one site. Only each group's total of people is opened, as a scan
/// of that group would open it; each site then judges its own part.
///
/// A single group is never the difference of two site sets, so it passes, and nothing is opened.
pub async fn check_group_sizes(
    consortium: &Consortium<'_>,
    people: u32,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let Consortium { groups, me, .. } = *consortium;
    if groups.len() < 2 || !Defence::BalancedGroups.is_enabled() {
        return Ok(());
    }
    let mine: Vec<u64> =
        groups.iter().map(|g| u64::from(g.contains(me)) * u64::from(people)).collect();
    let totals = tally(&mine, u64::from(u32::MAX) * sum.site_count() as u64, sum).await;
    let objects = |(&mine, total): (&u64, u64)| u64::from(dominates(mine, total.into()));
    let objections: Vec<u64> = mine.iter().zip(totals).map(objects).collect();
    let objections = tally(&objections, sum.site_count() as u64, sum).await;
    match groups.iter().zip(objections).find(|(_, sites)| *sites > 0) {
        Some((group, _)) => Err(Refusal::DominatedGroup { group: group.clone() }),
        None => Ok(()),
    }
}
