//! Two scans that are far apart in some groups, and a few people apart in another.
//!
//! Repeating both on the first groups alone leaves those few people as the remainder. Their sites
//! take no part in the repeats, so the pair is noted when its second scan is admitted.

use std::sync::Arc;

use cofit_study::{SecureSum, SiteSet};

use super::inquiry::{Case, Inquiry};
use crate::history::{ClosePair, Record};
use crate::{Against, Refusal};

/// Takes the earlier scans that have the new one's people at its sites, and refuses it if it is
/// the last repeat that some close pair needs.
pub(super) fn check(inquiry: &mut Inquiry<'_>, same: &[&Arc<Record>]) -> Result<(), Refusal> {
    let new = &mut inquiry.record;
    new.has_new_people = same.iter().all(|earlier| earlier.sites != new.sites);
    let wider = same.iter().filter(|e| e.has_new_people && !e.sites.is_subset(&new.sites));
    new.repeats = wider.map(|earlier| earlier.id).collect();
    if new.repeats.is_empty() {
        return Ok(());
    }
    let (new, records) = (&inquiry.record, inquiry.history.records());
    let repeats: Vec<&Record> =
        records.iter().map(Arc::as_ref).chain([new]).filter(|r| !r.repeats.is_empty()).collect();
    for second in &records {
        for pair in second.close_pairs.iter().filter(|pair| !pair.close.is_subset(&new.sites)) {
            let is_repeated = new.repeats.iter().any(|id| [pair.first, second.id].contains(id));
            if !is_repeated || pair.apart.is_disjoint(&new.sites) {
                continue;
            }
            let Some(first) = inquiry.history.get(&pair.first) else { continue };
            if can_subtract(first, pair, &repeats) && can_subtract(second, pair, &repeats) {
                let names = first.name.iter().chain(&second.name).cloned().collect();
                let sites = pair.close.difference(&new.sites).cloned().collect();
                return Err(Refusal::ExposesGroup { against: Against::Scans(names), sites });
            }
        }
    }
    Ok(())
}

/// Whether one scan of a pair has few people, or has been repeated, wherever the two are far apart.
fn can_subtract(scan: &Record, pair: &ClosePair, repeats: &[&Record]) -> bool {
    let helps = |r: &&&Record| r.repeats.contains(&scan.id) && !pair.close.is_subset(&r.sites);
    let repeated: SiteSet =
        repeats.iter().filter(helps).flat_map(|r| r.sites.iter().cloned()).collect();
    pair.apart.intersection(&scan.populous).all(|site| repeated.contains(site))
}

/// Records the earlier scans from which the new one differs by only a few people in some group.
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
        let sites_with = |people: std::ops::Range<u64>| -> SiteSet {
            let chosen = groups.iter().zip(counts).filter(|(_, count)| people.contains(count));
            chosen.flat_map(|(group, _)| group.iter().cloned()).collect()
        };
        // With many groups, the difference can be small in every one of them.
        let many = counts.iter().copied().max().unwrap_or(0).min(least);
        let (close, apart) = (sites_with(1..many), sites_with(many..u64::MAX));
        if !close.is_empty() {
            inquiry.record.close_pairs.push(ClosePair { first: record.id, close, apart });
        }
    }
    Ok(())
}
