//! The part of the pair check that compares scans on different sets of sites.
//!
//! Versions of one column on several site sets can be added and subtracted, as in all sites less the
//! first group less the second. The sets cut the consortium into *atoms*, whose sites belong to just
//! the same sets, and every such combination is a sum over whole atoms. So the column must be at no
//! site of an atom, or at three or more.
//!
//! A column counts as a version of the new one unless three sites say otherwise. That presumption is
//! harmless while the atoms are whole privacy groups. The site sets of former groups cut off single
//! sites, so a column from their time counts only if something shows that it is a version.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, SiteSet};

use super::column::Role;
use super::job::{CheckJob, NewColumn, Target};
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
    /// Each column and privacy group of which a version on former groups leaves one or two sites. The
    /// column's entry counts the group as one site, since a later job without it cannot compare the two.
    pub(crate) split_groups: BTreeSet<(usize, usize)>,
}

/// A column on another site set that differs from the new one at fewer than three shared sites.
struct Version {
    target: Target,
    /// Whether it is a version by more than the lack of sites at which to compare the two.
    is_evident: bool,
}

/// Compares each new column with those on other site sets. It takes one round, if there are any.
pub(crate) async fn compare(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    sum: &mut impl SecureSum,
) -> SiteSets {
    let everyone: SiteSet = job.consortium.groups.iter().flat_map(|g| g.iter().cloned()).collect();
    let (mut others, mut mine) = (Vec::new(), Vec::new());
    let mut entries_elsewhere = BTreeMap::new();
    for column in 0..job.columns.len() {
        let own = sites_of(job, &everyone, Target::Column(column));
        let entries = entries_elsewhere.entry(own).or_insert_with(|| {
            let is_partial = *own != everyone;
            // Most entries are of everyone, which need not be compared name by name each time.
            let is_elsewhere = |&index: &usize| match sites_of(job, &everyone, Target::Entry(index))
            {
                sites if std::ptr::eq(sites, &everyone) => is_partial,
                sites => sites != own,
            };
            Vec::from_iter((0..job.view.entries.len()).filter(is_elsewhere))
        });
        let targets = Target::before(column, entries.iter().copied());
        let comparer = Comparer::new(job, column);
        for target in targets.filter(|&target| target != Target::Zero) {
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
        let versions = of_one_column.iter().map(|&((_, target), differing)| Version {
            target,
            is_evident: is_evident(job, &everyone, column, target, differing),
        });
        let versions = Vec::from_iter(versions);
        if !is_repeat(job, pairs, column) {
            let isolating = isolating(job, pairs, &everyone, column, &versions);
            let all = isolating.into_iter().chain(unweighed(job, pairs, column, &versions));
            found.isolating.extend(all.map(|target| (column, target)));
        }
        let NewColumn { scan, spec, .. } = &job.columns[column];
        for (index, group) in job.consortium.groups.iter().enumerate() {
            let splits = |version: &Version| {
                let rest = group.difference(sites_of(job, &everyone, version.target)).count();
                version.is_evident && rest < group.len() && (1..MIN_SITES).contains(&rest)
            };
            if scan.is_some() && !spec.registered && versions.iter().any(splits) {
                found.split_groups.insert((column, index));
            }
        }
    }
    found
}

/// Returns those of the `versions` whose part outside the job may be nearly one site's own, for all
/// that is known: the groups have been divided since or an earlier release admitted the trait, and no later
/// version has been weighed in today's groups.
fn unweighed(job: &CheckJob, pairs: &Pairs, column: usize, versions: &[Version]) -> Vec<Target> {
    let (present, absent) = (job.consortium.sites, job.consortium.absent_sites());
    let mut unweighed = Vec::new();
    for &Version { target, .. } in versions {
        let Target::Entry(index) = target else { continue };
        let known = &job.view.entries[index];
        let is_comparable = matches!(known.entry.spec.role, Role::Analysed | Role::Outcome)
            && known.scan().is_some()
            && pairs.involves_absent_site(target)
            && pairs.differing_in_job(column, target) < MIN_SITES;
        let mut groups = known.body.groups.iter().zip(&known.entry.nonzero);
        let is_weighed = pairs.changes.is_weighed[index] || known.entry.spec.role == Role::Analysed;
        if !is_comparable {
            continue;
        } else if is_weighed
            && groups.any(|(group, &count)| group.is_disjoint(present) && count > 0)
        {
            unweighed.retain(|_| !absent.is_subset(known.sites()));
        } else {
            unweighed.push(target);
        }
    }
    unweighed
}

/// Returns whether an admitted scan has had the column, so that it allows no new combination.
pub(crate) fn is_repeat(job: &CheckJob, pairs: &Pairs, column: usize) -> bool {
    pairs.notable_targets(column).any(|target| {
        matches!(target, Target::Entry(index) if job.view.entries[index].scan().is_some())
            && pairs.pair(column, target).differs == 0
    })
}

/// Returns whether `target` equals a column at all of three or more shared sites, or is its
/// counterpart in a scan of the same trait and does not differ at all the shared sites.
fn is_evident(
    job: &CheckJob,
    everyone: &SiteSet,
    column: usize,
    target: Target,
    differing: usize,
) -> bool {
    let own = sites_of(job, everyone, Target::Column(column));
    let shared = own.intersection(sites_of(job, everyone, target)).count();
    // The column of everyone is entered with the first job on its sites, whether or not a scan has it.
    let is_scanned = !matches!(target, Target::Entry(at) if job.view.entries[at].scan().is_none());
    is_scanned && differing == 0 && shared >= MIN_SITES
        || differing < shared.max(1) && is_counterpart(job, column, target)
}

/// Returns whether `target` is an entry with a column's name and role, in a scan of the same trait.
fn is_counterpart(job: &CheckJob, column: usize, target: Target) -> bool {
    let (Target::Entry(index), Some(scan)) = (target, job.scan_of(column)) else { return false };
    let known = &job.view.entries[index];
    let mut specs = job.columns[scan.columns.clone()].iter().map(|column| &column.spec);
    let own_trait = specs.find(|spec| spec.role == Role::Outcome);
    let mut of_its_scan = known.body.entries.iter().filter(|entry| entry.scan == known.entry.scan);
    known.entry.spec == job.columns[column].spec
        && of_its_scan.any(|entry| Some(&entry.spec) == own_trait)
}

/// Returns those of the `versions` that are at only one or two sites of an atom outside the new
/// column's sites. It returns zero as well if the new column is so in an atom of its own.
fn isolating(
    job: &CheckJob,
    pairs: &Pairs,
    everyone: &SiteSet,
    column: usize,
    versions: &[Version],
) -> Vec<Target> {
    let sites_of = |target| sites_of(job, everyone, target);
    let own = sites_of(Target::Column(column));
    let splits_a_group = |sites: &SiteSet| {
        job.consortium.groups.iter().any(|g| !g.is_subset(sites) && !g.is_disjoint(sites))
    };
    let cutting =
        versions.iter().filter(|it| it.is_evident || !splits_a_group(sites_of(it.target)));
    let sets: BTreeSet<&SiteSet> = cutting.map(|it| sites_of(it.target)).chain([own]).collect();
    let mut atoms = BTreeMap::<Vec<bool>, Vec<_>>::new();
    for site in everyone.iter() {
        let membership = sets.iter().map(|set| set.contains(site)).collect();
        atoms.entry(membership).or_default().push(site.clone());
    }
    let atoms = atoms.into_values().map(SiteSet::from_iter);
    let (inside, outside): (Vec<_>, Vec<_>) = atoms.partition(|atom| atom.is_subset(own));
    let isolates = |target: Target, atoms: &[SiteSet]| {
        let (groups, counts) = counts_by_group(job, pairs, target);
        atoms.iter().any(|atom| {
            let atom = with_former_names(atom, groups, everyone);
            let [fewest, most] = sites_among(groups, &counts, &atom);
            most > 0 && fewest < MIN_SITES
        })
    };
    // Columns without a site in common are alike only for want of anything to compare.
    let overlapping = versions.iter().filter(|it| {
        !sites_of(it.target).is_disjoint(own)
            && (it.is_evident || groups_of(job, it.target) == job.consortium.groups)
    });
    let overlapping = overlapping.map(|it| it.target);
    // A single atom is the whole scan, which the other checks judge.
    let is_isolated = inside.len() > 1
        && overlapping.clone().next().is_some()
        && isolates(Target::Column(column), &inside);
    let isolating = overlapping.filter(|&target| isolates(target, &outside));
    isolating.chain(is_isolated.then_some(Target::Zero)).collect()
}

/// Adds to `atom` the former members of those `groups` whose remaining sites are all in it. A column
/// from the time of those groups includes them, whether they have since left or changed their names.
fn with_former_names(atom: &SiteSet, groups: &[SiteSet], everyone: &SiteSet) -> SiteSet {
    let whole = groups.iter().filter(|group| {
        !group.is_disjoint(atom) && group.intersection(everyone).all(|site| atom.contains(site))
    });
    atom.iter().chain(whole.flat_map(|group| group.iter())).cloned().collect()
}

/// Returns the privacy groups of a column's time.
fn groups_of<'a>(job: &'a CheckJob, target: Target) -> &'a [SiteSet] {
    match target {
        Target::Entry(index) => &job.view.entries[index].body.groups,
        Target::Zero | Target::Column(_) => job.consortium.groups,
    }
}

/// Returns the privacy groups of a column's time, and its number of sites in each.
pub(crate) fn counts_by_group<'a>(
    job: &'a CheckJob,
    pairs: &Pairs,
    target: Target,
) -> (&'a [SiteSet], Vec<usize>) {
    let counts = match target {
        Target::Zero => vec![0; job.consortium.groups.len()],
        Target::Column(index) => pairs.column(index).nonzero,
        Target::Entry(index) => job.view.entries[index].entry.nonzero.clone(),
    };
    (groups_of(job, target), counts)
}

/// Returns the fewest and the most of `sites` at which a column can be, given its number of sites in
/// each of `groups`. The two differ only if the groups have changed since.
pub(crate) fn sites_among(groups: &[SiteSet], counts: &[usize], sites: &SiteSet) -> [usize; 2] {
    if sites.is_empty() {
        return [0, 0];
    }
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
