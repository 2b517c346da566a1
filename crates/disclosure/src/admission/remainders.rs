//! Two scans that are far apart in some groups, and a few people apart in another.
//!
//! Repeating both on the first groups alone leaves those few people as the remainder. Their sites
//! take no part in the repeats, so the pair is noted when its second scan is admitted. Whichever
//! of the four scans comes last is refused.

use std::sync::Arc;

use cofit_study::{SecureSum, SiteSet};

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
    if !new.has_new_people || (new.repeats.is_empty() && new.close_pairs.is_empty()) {
        return Ok(());
    }
    let records = inquiry.history.records();
    let records: Vec<&Record> = records.iter().map(Arc::as_ref).chain([new]).collect();
    for second in &records {
        for pair in &second.close_pairs {
            let is_news = second.id == new.id
                || new.repeats.iter().any(|id| [pair.first, second.id].contains(id));
            let Some(first) = inquiry.history.get(&pair.first).filter(|_| is_news) else {
                continue;
            };
            let scans = [first.as_ref(), second].map(|scan| Repeated::among(&records, scan));
            let bare = |(group, _): &(SiteSet, u64)| {
                // A repeat that includes the group helps nobody to single it out.
                let helps = !new.sites.is_superset(group) || second.id == new.id;
                remainder(pair, group, &scans).filter(|(_, people)| helps && *people < least)
            };
            if let Some((sites, _)) = pair.differences.iter().find_map(bare) {
                let against = first.name.iter().chain(&second.name).cloned().collect();
                let against = Against::Scans(against);
                return Err(match second.id == new.id {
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

/// A scan, and the site sets on which its people have been summed apart, before it or since.
struct Repeated<'a> {
    scan: &'a Record,
    on: Vec<&'a SiteSet>,
}

impl<'a> Repeated<'a> {
    fn among(records: &[&'a Record], scan: &'a Record) -> Self {
        let is_repeat = |r: &&&Record| r.repeats.contains(&scan.id) || scan.widens.contains(&r.id);
        Self { scan, on: records.iter().filter(is_repeat).map(|r| &r.sites).collect() }
    }

    fn covers(&self, group: &SiteSet, without: &SiteSet) -> bool {
        self.on.iter().any(|sites| sites.is_superset(group) && sites.is_disjoint(without))
    }
}

/// The sites and people of a pair's difference that are left, once the repeats without `target`
/// are taken off. `None` if there are no such repeats.
fn remainder(pair: &ClosePair, target: &SiteSet, scans: &[Repeated; 2]) -> Option<(SiteSet, u64)> {
    let can_subtract = |group: &SiteSet| {
        let covered = scans.each_ref().map(|one| one.covers(group, target));
        let is_sparse = |at: usize| scans[at].scan.populous.is_disjoint(group);
        covered.contains(&true) && (0..2).all(|at| covered[at] || is_sparse(at))
    };
    let left: Vec<_> = pair.differences.iter().filter(|(group, _)| !can_subtract(group)).collect();
    let sites = left.iter().flat_map(|(group, _)| group.iter().cloned()).collect();
    let people = left.iter().fold(0, |sum: u64, (_, people)| sum.saturating_add(*people));
    (left.len() < pair.differences.len()).then_some((sites, people))
}

/// Records the earlier scans from which the new one differs by only a few people in some group,
/// and those on fewer sites from which it differs by nobody there.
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
