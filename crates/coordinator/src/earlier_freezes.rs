//! Reads from the ledger what a new freeze must know of the earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SiteSet};
use cofit_genotypes::{VariantList, VariantMoves};
use cofit_ledger::LedgerError;
use cofit_protocol::{Certified, EarlierFreezes, Freeze, FreezeRequest, ScannedFreeze, keys};

use crate::Coordinator;
use crate::excerpts::{block_in_place, list_bytes};

/// Summarises the earlier freezes for one that is requested. It reads earlier lists only if the consortium has or
/// had several privacy groups, or if a site has set variants aside.
pub(crate) async fn summarise(
    coordinator: &Coordinator,
    request: &FreezeRequest,
) -> Result<EarlierFreezes, LedgerError> {
    let (charter, mut summary) = (coordinator.charter(), EarlierFreezes::default());
    let mut lists = ListComparison { coordinator, request, list: None, last: None };
    let (latest, scanned) = scanned_freezes(coordinator);
    if let Some(digest) = latest {
        summary.latest = read(coordinator, digest).await?;
    }
    let verify = |it: &Certified<Freeze>| block_in_place(|| it.verify_published(&charter).ok());
    if let Some(latest) = summary.latest.as_ref().and_then(verify)
        && latest.request.list != request.list
        && latest.details.0.reversed.is_some()
    {
        summary.add_set_aside(&latest, lists.moves_since(&latest).await?);
    }
    let has_had_groups = charter.editions().iter().any(|it| it.charter.groups.len() > 1);
    for (digest, site_sets) in scanned.into_iter().filter(|_| has_had_groups) {
        // The sites cannot scan a freeze of release 0.1.0 either, and hold its traits until a rebuild.
        let Some(freeze) = read(coordinator, digest).await?.as_ref().and_then(verify) else {
            continue;
        };
        let edition = charter.editions().iter().find(|it| it.charter.terms() == freeze.terms);
        let groups = edition.map_or(std::slice::from_ref(&freeze.sites), |it| &it.charter.groups);
        let whole_groups = |sites: &SiteSet| -> SiteSet {
            groups
                .iter()
                .filter(|it| !it.is_disjoint(sites))
                .flat_map(|it| it.iter().cloned())
                .collect()
        };
        let reduced_to = site_sets.iter().map(whole_groups).filter(|it| *it != freeze.sites);
        let earlier = ScannedFreeze { freeze: &freeze, groups, reduced_to: &reduced_to.collect() };
        if charter.groups.len() > 1 || !earlier.reduced_to.is_empty() {
            let moves = lists.moves_since(&freeze).await?;
            block_in_place(|| summary.add(&earlier, moves, &charter.groups));
        }
    }
    Ok(summary)
}

/// Returns the latest freeze, and for each freeze the sets of sites whose people its scans analyse or still may.
fn scanned_freezes(
    coordinator: &Coordinator,
) -> (Option<Digest>, BTreeMap<Digest, BTreeSet<SiteSet>>) {
    let (registry, mut scanned) = (coordinator.view.registry.borrow(), BTreeMap::new());
    for scan in registry.scans.values().filter(|it| !it.request.body.dry_run) {
        let contributing = scan.cohort.iter().map(|it| &it.contributing);
        let waiting = scan.terminal_status.is_none().then_some(&scan.request.body.sites);
        for sites in scan
            .site_sets
            .iter()
            .filter(|_| scan.cohort.is_some())
            .chain(contributing)
            .chain(waiting)
        {
            let sets: &mut BTreeSet<_> = scanned.entry(scan.request.body.freeze).or_default();
            sets.insert(sites.clone());
        }
    }
    (registry.freezes.last().copied(), scanned)
}

async fn read(
    coordinator: &Coordinator,
    freeze: Digest,
) -> Result<Option<Certified<Freeze>>, LedgerError> {
    Ok(Certified::from_bytes(&coordinator.view.document(&keys::freeze(&freeze)).await?).ok())
}

/// Compares earlier lists with the requested one, and keeps the last comparison.
struct ListComparison<'a> {
    coordinator: &'a Coordinator,
    request: &'a FreezeRequest,
    list: Option<VariantList>,
    last: Option<(Digest, VariantMoves)>,
}

impl ListComparison<'_> {
    async fn moves_since(&mut self, earlier: &Freeze) -> Result<&VariantMoves, LedgerError> {
        let (digest, count) = (earlier.request.list, earlier.eligibility.variants());
        self.last.take_if(|it| it.0 != digest);
        if self.last.is_none() {
            let moves = if digest == self.request.list {
                VariantMoves::none(count)
            } else {
                if self.list.is_none() {
                    self.list = self.read_list(self.request).await?;
                }
                let later = self.list.as_ref().expect("the freeze's list has been checked");
                match self.read_list(&earlier.request).await? {
                    Some(list) => block_in_place(|| VariantMoves::between(&list, later)),
                    None => VariantMoves::unknown(count, later.len()),
                }
            };
            self.last = Some((digest, moves));
        }
        Ok(&self.last.as_ref().expect("it was just set").1)
    }

    async fn read_list(&self, of: &FreezeRequest) -> Result<Option<VariantList>, LedgerError> {
        let bytes = list_bytes(self.coordinator, &of.parts).await?;
        Ok(bytes.and_then(|it| block_in_place(|| VariantList::from_bytes(&it).ok())))
    }
}
