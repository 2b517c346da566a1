//! Two scans that are far apart in some groups, and a few people apart in another.
//!
//! Repeating both on the first groups alone leaves those few people as the remainder. Their sites
//! take no part in the repeats, so the pair is noted when its second scan is admitted. Whichever
//! of the four scans comes last is refused.
//!
//! A repeat also gives, by subtraction, the groups that it leaves out. It does so for its own scan,
//! and for any *twin*: a scan with the same people in those groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet};

use super::inquiry::{Case, Inquiry};
use crate::history::{ClosePair, Record};
use crate::{Against, Refusal};

/// Takes the earlier scans that have the new one's people at its sites.
pub(super) fn note_repeats(new: &mut Record, same: &[&Arc<Record>]) {
    new.has_new_people = same.iter().all(|earlier| earlier.sites != new.sites);
    let wider = same.iter().filter(|e| e.has_new_people && !e.sites.is_subset(&new.sites));
    new.repeats = wider.map(|earlier| earlier.id).collect();
}

/// Refuses the new scan if it is the last that some close pair needs.
pub(super) fn check(inquiry: &Inquiry<'_>) -> Result<(), Refusal> {
    let (new, least) = (&inquiry.record, inquiry.limits.narrowed().people);
    if !new.has_new_people {
        return Ok(());
    }
    let records = inquiry.history.records();
    let records = records.iter().map(Arc::as_ref).filter(|record| record.has_new_people);
    let records: Vec<&Record> = records.chain([new]).collect();
    let (now, before) = (Repeats::among(&records), Repeats::among(&records[..records.len() - 1]));
    let changed = new.repeats.iter().chain([&new.id]);
    let changed: BTreeSet<Digest> =
        changed.flat_map(|&id| now.twins_of(id).map(|(twin, _)| twin).chain([id])).collect();
    for second in &records {
        for pair in &second.close_pairs {
            let is_news = changed.contains(&pair.first) || changed.contains(&second.id);
            let Some(first) = inquiry.history.get(&pair.first).filter(|_| is_news) else {
                continue;
            };
            let bare = |group: &SiteSet, repeats: &Repeats| {
                remainder(pair, group, [first, second], repeats).filter(|(_, n)| *n < least)
            };
            let newly_bare = |(group, _): &(SiteSet, u64)| {
                bare(group, &now).filter(|_| second.id == new.id || bare(group, &before).is_none())
            };
            if let Some((sites, _)) = pair.differences.iter().find_map(newly_bare) {
                let against = first.name.iter().chain(&second.name).cloned().collect();
                let against = Against::Scans(against);
                return Err(match sites.is_subset(&new.sites) {
                    true => Refusal::FewPeopleDiffer {
                        against,
                        min_difference: inquiry.consortium.rules.min_difference,
                    },
                    false => Refusal::ExposesGroup { against, sites },
                });
            }
        }
    }
    Ok(())
}

/// By scan, where else its people have been summed, before it or since.
#[derive(Default)]
struct Repeats<'a> {
    /// The site sets of its repeats.
    on: BTreeMap<Digest, Vec<&'a SiteSet>>,
    twins: BTreeMap<Digest, Vec<(Digest, &'a SiteSet)>>,
}

impl<'a> Repeats<'a> {
    fn among(records: &[&'a Record]) -> Self {
        let sites: BTreeMap<_, _> = records.iter().map(|r| (r.id, &r.sites)).collect();
        let mut found = Self::default();
        for record in records {
            for &wider in &record.repeats {
                found.on.entry(wider).or_default().push(&record.sites);
            }
            let narrower = record.widens.iter().flat_map(|id| sites.get(id));
            found.on.entry(record.id).or_default().extend(narrower);
            for (twin, groups) in &record.twins {
                found.twins.entry(*twin).or_default().push((record.id, groups));
                found.twins.entry(record.id).or_default().push((*twin, groups));
            }
        }
        found
    }

    fn twins_of(&self, scan: Digest) -> impl Iterator<Item = (Digest, &'a SiteSet)> {
        self.twins.get(&scan).into_iter().flatten().copied()
    }

    /// Whether the scan's part in `group` can be had without its part in `target`: from a repeat
    /// with the one and not the other, or from what a repeat with only the other leaves over.
    fn cover(&self, scan: &Record, group: &SiteSet, target: &SiteSet) -> bool {
        let parts = |id: Digest, with: &SiteSet, without: &SiteSet| {
            let mut on = self.on.get(&id).into_iter().flatten();
            on.any(|sites| sites.is_superset(with) && sites.is_disjoint(without))
        };
        let mut alike = self.twins_of(scan.id).chain([(scan.id, &scan.sites)]);
        parts(scan.id, group, target)
            || alike.any(|(id, same)| same.is_superset(group) && parts(id, target, group))
    }
}

/// The sites and people of a pair's difference that are left, once all that can be had without
/// `target` is taken off. `None` if nothing can.
fn remainder(
    pair: &ClosePair,
    target: &SiteSet,
    scans: [&Record; 2],
    repeats: &Repeats,
) -> Option<(SiteSet, u64)> {
    let can_subtract = |group: &SiteSet| {
        let covered = scans.map(|scan| repeats.cover(scan, group, target));
        let is_sparse = |at: usize| scans[at].populous.is_disjoint(group);
        covered.contains(&true) && (0..2).all(|at| covered[at] || is_sparse(at))
    };
    let left: Vec<_> = pair.differences.iter().filter(|(group, _)| !can_subtract(group)).collect();
    let sites = left.iter().flat_map(|(group, _)| group.iter().cloned()).collect();
    let people = left.iter().fold(0, |sum: u64, (_, people)| sum.saturating_add(*people));
    (left.len() < pair.differences.len()).then_some((sites, people))
}

/// Records the earlier scans from which the new one differs by only a few people in some group,
/// and those from which it differs by nobody in some.
pub(super) async fn find_close_pairs(
    inquiry: &mut Inquiry<'_>,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let (consortium, least) = (inquiry.consortium, inquiry.limits.narrowed().people);
    let groups: Vec<_> =
        consortium.groups.iter().filter(|g| g.is_subset(consortium.sites)).collect();
    let mut earlier = inquiry.earlier();
    earlier.retain(|record| record.has_new_people);
    if least == 0 || groups.len() < 2 || earlier.is_empty() || !inquiry.record.has_new_people {
        return Ok(());
    }
    let mut mine = Vec::new();
    for record in &earlier {
        let people = inquiry.difference(&Case::With(record.clone())).min(least);
        mine.extend(groups.iter().map(|g| if g.contains(consortium.me) { people } else { 0 }));
    }
    let totals = inquiry.count(mine, least, sum).await?;
    for (record, counts) in earlier.iter().zip(totals.chunks(groups.len())) {
        let differing = || groups.iter().zip(counts).filter(|(_, people)| **people > 0);
        if record.sites.is_subset(consortium.sites)
            && differing().all(|(group, _)| group.is_disjoint(&record.sites))
        {
            inquiry.record.widens.push(record.id);
        }
        let same = groups.iter().zip(counts).filter(|(_, people)| **people == 0);
        let same: SiteSet =
            same.flat_map(|(group, _)| group.intersection(&record.sites).cloned()).collect();
        if !same.is_empty() {
            inquiry.record.twins.push((record.id, same));
        }
        if differing().any(|(_, &people)| people < least) {
            let differences = differing().map(|(&group, &n)| (group.clone(), n.min(least)));
            let is_absent = |group: &&SiteSet| {
                group.is_disjoint(consortium.sites) && group.is_subset(&record.populous)
            };
            let absent = consortium.groups.iter().filter(is_absent).map(|g| (g.clone(), least));
            let pair =
                ClosePair { first: record.id, differences: differences.chain(absent).collect() };
            inquiry.record.close_pairs.push(pair);
        }
    }
    Ok(())
}
