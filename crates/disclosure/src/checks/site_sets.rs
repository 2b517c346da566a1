//! The part of the pair check that compares scans on different sets of sites.
//!
//! Versions of one column on several site sets can be added and subtracted, as in all sites less the
//! first group less the second. The sets cut the consortium into *atoms*, whose sites belong to just
//! the same sets, and every such combination is a sum over whole atoms. So the column must be at no
//! site of an atom, or at three or more.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, SiteSet};

use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use crate::MIN_SITES;
use crate::counts::count_sites;

/// What the comparison of columns on different site sets has found.
#[derive(Default)]
pub(crate) struct SiteSets {
    /// The pairs that are equal at all the sites which both columns cover.
    pub(crate) equal_where_shared: BTreeSet<(usize, Target)>,
    /// The pairs that complete a combination of just one or two sites.
    pub(crate) isolating: BTreeSet<(usize, Target)>,
}

/// Compares each new column with those on other site sets. It takes one round, if there are any.
pub(crate) async fn compare(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sum: &mut impl SecureSum,
) -> SiteSets {
    let everyone: SiteSet = job.consortium.groups.iter().flat_map(|g| g.iter().cloned()).collect();
    let (mut others, mut mine) = (Vec::new(), Vec::new());
    for column in 0..job.columns.len() {
        let own = sites_of(job, &everyone, Target::Column(column));
        let comparer = Comparer::new(job, column);
        for target in job.targets(column).filter(|&target| target != Target::Zero) {
            let sites = sites_of(job, &everyone, target);
            if sites != own {
                let is_shared = [own, sites].iter().all(|set| set.contains(job.consortium.me));
                others.push((column, target));
                mine.push(is_shared && comparer.compare(target)[1]);
            }
        }
    }
    let differing = others.into_iter().zip(count_sites(mine, sum).await);
    let alike: Vec<_> = differing.filter(|&(_, sites)| sites < MIN_SITES).collect();
    let mut found = SiteSets::default();
    found.equal_where_shared.extend(alike.iter().filter(|it| it.1 == 0).map(|it| it.0));
    for of_one_column in alike.chunk_by(|a, b| a.0.0 == b.0.0) {
        let column = of_one_column[0].0.0;
        let targets: Vec<Target> = of_one_column.iter().map(|it| it.0.1).collect();
        if !is_repeat(job, pairs, column) {
            let isolating = isolating(job, pairs, &everyone, column, &targets);
            found.isolating.extend(isolating.into_iter().map(|target| (column, target)));
        }
    }
    found
}

/// Returns whether an admitted scan has had the column, so that it allows no new combination.
fn is_repeat(job: &CheckJob, pairs: &Pairs, column: usize) -> bool {
    job.view.entries.iter().enumerate().any(|(index, known)| {
        known.scan().is_some() && pairs.pair(column, Target::Entry(index)).differs == 0
    })
}

/// Returns those of the `alike` columns that are at only one or two sites of an atom outside the new
/// column's sites. It returns zero as well if the new column is so in an atom of its own.
fn isolating(
    job: &CheckJob,
    pairs: &Pairs,
    everyone: &SiteSet,
    column: usize,
    alike: &[Target],
) -> Vec<Target> {
    let sites_of = |target| sites_of(job, everyone, target);
    let own = sites_of(Target::Column(column));
    let sets: BTreeSet<&SiteSet> = alike.iter().map(|&t| sites_of(t)).chain([own]).collect();
    let mut atoms = BTreeMap::<Vec<bool>, Vec<_>>::new();
    for site in everyone.iter() {
        let membership = sets.iter().map(|set| set.contains(site)).collect();
        atoms.entry(membership).or_default().push(site.clone());
    }
    let atoms = atoms.into_values().map(SiteSet::from_iter);
    let (inside, outside): (Vec<_>, Vec<_>) = atoms.partition(|atom| atom.is_subset(own));
    let isolates = |target: Target, atoms: &[SiteSet]| {
        let (groups, counts) = match target {
            Target::Zero => return false,
            Target::Column(index) => (job.consortium.groups, pairs.column(index).nonzero),
            Target::Entry(index) => {
                let known = &job.view.entries[index];
                (&known.body.groups[..], known.entry.nonzero.clone())
            }
        };
        atoms.iter().any(|atom| {
            let [fewest, most] = sites_among(groups, &counts, atom);
            most > 0 && fewest < MIN_SITES
        })
    };
    // Columns without a site in common are alike only for want of anything to compare.
    let overlapping = alike.iter().copied().filter(|&target| !sites_of(target).is_disjoint(own));
    // A single atom is the whole scan, which the other checks judge.
    let is_isolated = inside.len() > 1
        && overlapping.clone().next().is_some()
        && isolates(Target::Column(column), &inside);
    let isolating = overlapping.filter(|&target| isolates(target, &outside));
    isolating.chain(is_isolated.then_some(Target::Zero)).collect()
}

/// Returns the fewest and the most of `sites` at which a column can be, given its number of sites in
/// each of `groups`. The two differ only if the groups have changed since.
pub(crate) fn sites_among(groups: &[SiteSet], counts: &[usize], sites: &SiteSet) -> [usize; 2] {
    groups.iter().zip(counts).fold([0, 0], |[fewest, most], (group, &count)| {
        let among = sites.intersection(group).count();
        [fewest + count.saturating_sub(group.len() - among), most + count.min(among)]
    })
}

/// Returns the sites that a column covers. A scan of the whole consortium covers today's members.
pub(crate) fn sites_of<'a>(
    job: &'a CheckJob,
    everyone: &'a SiteSet,
    target: Target,
) -> &'a SiteSet {
    match target {
        Target::Zero => everyone,
        Target::Column(index) => {
            job.scan_of(index).map_or(job.consortium.sites, |scan| &scan.submission.scan.sites)
        }
        Target::Entry(index) => {
            let known = &job.view.entries[index];
            let members: usize = known.body.groups.iter().map(|group| group.len()).sum();
            if known.sites().len() == members { everyone } else { known.sites() }
        }
    }
}
