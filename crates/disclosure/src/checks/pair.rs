//! The pair check: no two columns may differ at only one or two sites, unless those have agreed.
//!
//! For each new column and everything before it, a site contributes three bits, of which only the
//! totals are opened:
//!
//! - whether the two *differ* here;
//! - whether that *counts*, which it does not if pending withdrawals alone explain it, since three
//!   withdrawals at three sites hide nothing;
//! - whether the site *objects*, which it does unless it has consented to the difference.
//!
//! A pair passes if it counts at three sites or no site objects. Consent therefore never makes a
//! pair fail, and a lost consent never makes one pass.
//!
//! [`site_sets`] adds the rule for scans on different sites, [`empty_groups`] that for a group in which
//! a scan analyses nobody, [`super::versions`] that for nearly equal values,
//! [`super::dominance`] that for a difference that one site dominates,
//! [`super::distance::subtraction`] that for what a combination of scans leaves, and [`super::differences`] that for each variant.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SecureSum, SiteSet, side_by_side};

use super::approval::Check;
use super::changes::Changes;
use super::coverage::{consented_against, exceeds_approval};
use super::digest::{ColumnDigest, Digests};
use super::distance::subtraction::Subtractions;
use super::dominance::Dominance;
use super::empty_groups;
use super::history::Known;
use super::job::{CheckJob, NewColumn, Target};
use super::screen::likeness;
use super::share::dominates_its_group;
use super::site_sets::{self, SiteSets, sites_among};
use crate::counts::{Counts, count_sites};
use crate::{Consortium, MIN_SITES};

/// The totals of the pair round.
pub(crate) struct Pairs {
    totals: Counts,
    /// Where each column's totals start. Its own [`ColumnTotals`] come first, and then its pairs.
    starts: Vec<usize>,
    groups: usize,
    site_count: usize,
    /// Each entry's position among [`CheckJob::similar_entries`]. The others' pairs are not in `totals`.
    ranks: Vec<Option<usize>>,
    similar_count: usize,
    /// For each column, the targets that are not plainly different from it, or that isolate sites
    /// together with it. They are in order.
    notable: Vec<Vec<Target>>,
    /// What the sites outside the job add for each entry of the history.
    outside: Vec<PairTotals>,
    /// For each entry, how many of the sites that object outside the job are still members.
    absent_objectors: Vec<usize>,
    /// For each entry, how many sites that have joined since may be sites that left, under new names and keys.
    successors: Vec<usize>,
    /// Whether the job has all of today's sites, so that any outside it have left.
    has_all_sites: bool,
    /// For each column, whether an approval stands for the consent of the sites that have left.
    excuses_former_sites: Vec<bool>,
    /// For each column, the latest entry that has its definition.
    same_definition: Vec<Option<usize>>,
    /// The pairs that differ at one or two sites, but only in [who has weight](super::weightless). They count as
    /// differing at three.
    pub(crate) differing_in_weight: BTreeSet<(usize, Target)>,
    /// The pairs of [versions](super::versions) that differ in too few people.
    pub(crate) close_versions: BTreeSet<(usize, Target)>,
    /// The pairs whose [cases or controls](super::controls) differ at too few sites.
    pub(crate) close_controls: BTreeSet<(usize, Target)>,
    /// The pairs of versions that [repeat an option](super::repeated_options), with its name.
    pub(crate) repeated_options: BTreeMap<(usize, Target), &'static str>,

    /// The pairs that fail by the [subtraction check](super::distance::subtraction) alone.
    pub(crate) remainders: BTreeSet<(usize, Target)>,
    /// Those, and the pairs that fail only because some sites [dominate](super::dominance) their difference. Only the
    /// sites that they expose object.
    pub(crate) dominated: BTreeMap<(usize, Target), Dominance>,
    /// Those of them that show the allele count of [people without weight](super::distance::cases).
    pub(crate) shown_by_cases: BTreeSet<(usize, Target)>,
    pub(crate) site_sets: SiteSets,
    pub(crate) changes: Changes,
}

/// At how many sites a pair differs, counts and is objected to.
#[derive(Clone, Copy, Default)]
pub(crate) struct PairTotals {
    pub(crate) differs: usize,
    pub(crate) counts: usize,
    pub(crate) objects: usize,
    /// Whether, with other scans on other sites, the pair gives a sum over just one or two sites.
    pub(crate) isolates: bool,
}

impl PairTotals {
    pub(crate) fn passes(self) -> bool {
        self.objects == 0 || self.counts >= MIN_SITES && !self.isolates
    }

    /// Returns whether the pair can pass only by consent.
    pub(crate) fn needs_consent(self) -> bool {
        self.is_near() || self.isolates
    }

    /// Returns whether the two columns are the same but for one or two sites.
    pub(crate) fn is_near(self) -> bool {
        self.differs > 0 && self.counts < MIN_SITES
    }
}

/// The totals that the pair round opens about one column alone.
pub(crate) struct ColumnTotals {
    /// For each privacy group, at how many sites the column varies or, if it does at none of them, is
    /// not zero. A site's constant hides nothing beside another's values, as its allele counts cancel.
    /// A group in which one or two sites have nearly all the people or the trait counts as those alone.
    pub(crate) nonzero: Vec<usize>,
    /// Whether the column has more than two values.
    pub(crate) is_quantitative: bool,
    /// An entry that has the same definition and was admitted with the same values at every site, for all
    /// of the column's variants. Its record is in the ledger, so the column needs no entry of its own.
    pub(crate) duplicate_of: Option<usize>,
}

/// One new column at this site, ready to be compared.
pub(crate) struct Comparer<'a> {
    job: &'a CheckJob<'a>,
    column: usize,
    digests: Digests,
    consented: BTreeSet<ColumnDigest>,
    /// Whether this site agrees to all differences that the column's own scan makes.
    pub(crate) has_consent: bool,
}

impl<'a> Comparer<'a> {
    pub(crate) fn new(job: &'a CheckJob<'a>, column: usize) -> Self {
        let digests = job.columns[column].summary.digests;
        let has_consent = job.scan_of(column).is_some_and(|scan| scan.has_consent());
        Self { job, column, digests, consented: consented_against(job, column), has_consent }
    }

    /// Returns every digest for which a version of an earlier column can clear one of a pair's bits.
    pub(crate) fn digests(&self) -> impl Iterator<Item = ColumnDigest> {
        [self.digests.used, self.digests.baseline].into_iter().chain(self.consented.iter().copied())
    }

    /// Returns this site's three bits of a pair, with the consent to the column's own scan.
    pub(crate) fn vote(&self, target: Target) -> [bool; 3] {
        let [differs, counts, objects] = self.compare(target);
        [differs, counts, objects && !self.has_consent]
    }

    /// Returns whether the pair differs, counts and is objected to at this site, by the consents
    /// that are already in the history.
    pub(crate) fn compare(&self, target: Target) -> [bool; 3] {
        let single = |digests: Digests| self.bits(|| [digests.used].into_iter(), Some(digests));
        match target {
            Target::Zero => single(Digests::default()),
            Target::Column(index) => single(self.job.columns[index].summary.digests),
            Target::Entry(index) => {
                let known = &self.job.view.entries[index];
                let [differs, counts, objects] = self.bits(|| known.versions(), known.original);
                [differs, counts, objects && !self.has_consented_to(target)]
            }
        }
    }

    /// Returns whether the history has this site's consent to the column's difference from `target`.
    pub(crate) fn has_consented_to(&self, target: Target) -> bool {
        let is_consented = |digest| self.consented.contains(&digest);
        match target {
            Target::Entry(index) => {
                self.job.view.entries[index].consent_digests().any(is_consented)
            }
            _ => self.job.stored_digest(target).is_some_and(is_consented),
        }
    }

    fn bits<I: Iterator<Item = ColumnDigest>>(
        &self,
        versions: impl Fn() -> I,
        original: Option<Digests>,
    ) -> [bool; 3] {
        let Digests { used, baseline } = self.digests;
        let differs = versions().all(|version| version != used);
        // A site that has no digest of the earlier column does not count, and objects until it consents.
        let differs_anyway = versions().next().is_some()
            && versions().chain(original.map(|d| d.baseline)).all(|version| version != baseline);
        let is_consented = versions().any(|version| self.consented.contains(&version));
        [differs, differs && differs_anyway, differs && !is_consented]
    }
}

impl Pairs {
    /// Compares every column of the job with everything before it, in up to five rounds. `outside` has
    /// each record's sites that are not in the job.
    pub(crate) async fn sum(
        job: &CheckJob<'_>,
        outside: &BTreeMap<Digest, SiteSet>,
        sum: &mut impl SecureSum,
    ) -> Self {
        let groups = job.consortium.groups;
        let entries = &job.view.entries;
        let dominates =
            dominates_its_group(job.consortium, &job.columns, job.view.blur_secret, sum).await;
        let mut mine = Counts::new(sum.site_count());
        let (mut starts, same_definition) = (vec![0], job.latest_with_definitions());
        let similar_count = job.similar_entries.len();
        let mut by_digest = BTreeMap::<_, Vec<usize>>::new();
        for &at in &job.similar_entries {
            likeness(&entries[at]).for_each(|key| by_digest.entry(key).or_default().push(at));
        }
        for (index, column) in job.columns.iter().enumerate() {
            let used = column.summary.digests.used;
            let original = same_definition[index]
                .map(|entry| &entries[entry])
                .filter(|known| known.is_in_ledger && job.is_within(index, known.extent))
                .and_then(|known| known.original);
            mine.push(original.is_none_or(|digests| digests.used != used).into());
            mine.push(
                (column.summary.spread.is_quantitative() && !column.spec.role.is_local()).into(),
            );
            group_flags(job.consortium, column, dominates[index])
                .for_each(|flag| mine.push(flag.into()));

            let comparer = Comparer::new(job, index);
            let alike = comparer.digests().filter_map(|digest| by_digest.get(&Some(digest)));
            let alike = BTreeSet::from_iter(alike.chain(by_digest.get(&None)).flatten());
            let mut alike = alike.into_iter().peekable();
            for target in job.similar_targets(index) {
                // This only saves comparing the column with most entries.
                let is_plain =
                    matches!(target, Target::Entry(at) if alike.next_if_eq(&&at).is_none());
                let is_plain = is_plain && !comparer.has_consent;
                let bits = if is_plain { [true; 3] } else { comparer.vote(target) };
                bits.into_iter().for_each(|bit| mine.push(bit.into()));
            }
            starts.push(starts[index] + 2 + 3 * groups.len() + 3 * (1 + similar_count + index));
        }
        let has_all_sites = !job.consortium.is_reduced();
        let outside_of =
            |known: &Known| outside_totals(known, &outside[&known.record], has_all_sites);
        let absent = job.consortium.absent_sites();
        let absent_objectors = |known: &Known| {
            let members = outside[&known.record].intersection(&absent).cloned().collect();
            sites_among(&known.body.groups, &known.entry.nonzero, &members)[1]
        };
        let successors = entries.iter().map(|known| {
            let members: usize = known.body.groups.iter().map(|group| group.len()).sum();
            let outside = &outside[&known.record];
            let joined = (job.consortium.sites.len() + outside.len()).saturating_sub(members);
            joined.min(outside.difference(&absent).count())
        });
        let successors = successors.collect();
        let outside: Vec<_> = entries.iter().map(outside_of).collect();
        let of_outside = &outside;
        let (totals, changes) = side_by_side(
            sum,
            |mut sum| async move { mine.sum(&mut sum).await },
            |mut sum| async move { Changes::sum(job, of_outside, &mut sum).await },
        )
        .await;
        let mut ranks = vec![None; entries.len()];
        job.similar_entries.iter().enumerate().for_each(|(rank, &at)| ranks[at] = Some(rank));
        let mut pairs = Self {
            site_count: sum.site_count(),
            ranks,
            similar_count,
            notable: Vec::new(),
            totals,
            changes,
            starts,
            groups: groups.len(),
            outside,
            absent_objectors: entries.iter().map(absent_objectors).collect(),
            successors,
            has_all_sites,
            excuses_former_sites: vec![false; job.columns.len()],
            same_definition,
            differing_in_weight: BTreeSet::new(),
            close_controls: BTreeSet::new(),
            close_versions: BTreeSet::new(),
            repeated_options: BTreeMap::new(),
            remainders: BTreeSet::new(),
            dominated: BTreeMap::new(),
            shown_by_cases: BTreeSet::new(),
            site_sets: SiteSets::default(),
        };
        pairs.notable = pairs.not_plainly_different(job);
        pairs.differing_in_weight = super::weightless::differing_in_weight(job, &pairs);
        let mut objectors = pairs.outside.iter().zip(&pairs.absent_objectors);
        let has_former_sites = objectors.any(|(all, &absent)| all.objects > absent);
        let columns = 0..if has_former_sites { job.columns.len() } else { 0 };
        let is_wider = columns.map(|column| exceeds_approval(job, &pairs, column));
        let wider = count_sites(is_wider.collect(), sum).await;
        for column in 0..job.columns.len() {
            let is_repeat = site_sets::is_repeat(job, &pairs, column)
                && wider.get(column).is_none_or(|&sites| sites == 0);
            // Only a job of all sites can tell a site that has left from one that was renamed.
            let is_approved = has_all_sites
                && job.scan_of(column).is_some_and(|scan| scan.is_exempt_from(Check::Pair, None));
            pairs.excuses_former_sites[column] = is_repeat || is_approved;
        }
        let mut site_sets = site_sets::compare(job, &pairs, sum).await;
        site_sets.isolating.extend(empty_groups::isolating(job, &pairs, sum).await);
        pairs.note_isolating(site_sets.isolating.iter().copied());
        Self { site_sets, ..pairs }
    }

    /// Notes pairs that give a sum over just one or two sites, or a few people.
    pub(crate) fn note_isolating(&mut self, pairs: impl IntoIterator<Item = (usize, Target)>) {
        for (column, target) in pairs {
            self.site_sets.isolating.insert((column, target));
            if let Err(place) = self.notable[column].binary_search(&target) {
                self.notable[column].insert(place, target);
            }
        }
    }

    /// Notes the pairs by which the subtraction check names the remainders that need consent.
    pub(crate) fn note_remainders(&mut self, found: &Subtractions) {
        for (&pair, &exposure) in &found.exposing {
            if let Some(known) = self.dominated.get_mut(&pair) {
                known.add(exposure);
            } else if !self.pair(pair.0, pair.1).needs_consent() {
                self.dominated.insert(pair, exposure);
                self.remainders.insert(pair);
            }
        }
        self.close_versions.extend(&found.few_people);
        self.note_isolating(found.exposing.keys().copied());
    }

    /// Returns, for each column, the targets that are not [plainly different](super::screen) from it.
    fn not_plainly_different(&self, job: &CheckJob) -> Vec<Vec<Target>> {
        if self.site_count < MIN_SITES {
            return (0..job.columns.len()).map(|it| job.similar_targets(it).collect()).collect();
        }
        let mut targets = vec![Vec::new(); job.columns.len()];
        for index in self.totals.unusual(self.site_count) {
            let column = self.starts.partition_point(|&start| start <= index) - 1;
            let field = index.checked_sub(self.starts[column] + 2 + 3 * self.groups);
            targets[column].extend(field.map(|field| match field / 3 {
                0 => Target::Zero,
                at if at <= self.similar_count => Target::Entry(job.similar_entries[at - 1]),
                at => Target::Column(at - 1 - self.similar_count),
            }));
        }
        targets.iter_mut().for_each(Vec::dedup);
        targets
    }

    /// Returns those of a column's targets that it may repeat, or whose pair with it may fail or need
    /// consent.
    pub(crate) fn notable_targets(
        &self,
        column: usize,
    ) -> impl DoubleEndedIterator<Item = Target> + Clone {
        self.notable[column].iter().copied()
    }

    /// Returns the totals of a pair, including what the sites outside the job add.
    pub(crate) fn pair(&self, column: usize, target: Target) -> PairTotals {
        let (position, outside) = match target {
            Target::Zero => (Some(0), PairTotals::default()),
            Target::Entry(index) => (self.ranks[index].map(|rank| 1 + rank), self.outside[index]),
            Target::Column(index) => (Some(1 + self.similar_count + index), PairTotals::default()),
        };
        let start = position.map(|at| self.starts[column] + 2 + 3 * self.groups + 3 * at);
        let total = |field| start.map_or(self.site_count, |start| self.totals.get(start + field));
        let objectors = match target {
            Target::Entry(index) if self.excuses_former_sites[column] => {
                self.absent_objectors[index]
            }
            _ => outside.objects,
        };
        // Such a site cannot compare the two, so it hides nothing if another site finds them equal.
        let unsure = match target {
            Target::Entry(index) if total(1) < self.site_count => self.successors[index],
            _ => 0,
        };
        let counts = total(1).saturating_sub(unsure) + outside.counts;
        let is_waived = counts < MIN_SITES && self.differing_in_weight.contains(&(column, target));
        PairTotals {
            differs: total(0) + outside.differs,
            counts: if is_waived { MIN_SITES } else { counts },
            objects: (self.dominated.get(&(column, target)))
                .map_or(total(2) + objectors, |it| it.objectors),
            isolates: self.site_sets.isolating.contains(&(column, target)),
        }
    }

    /// Returns whether this site objects to the pair of the `comparer`'s column and `target`, by the consents that
    /// are already in the history.
    pub(crate) fn is_objected_to_here(&self, comparer: &Comparer, target: Target) -> bool {
        let dominance = self.dominated.get(&(comparer.column, target));
        dominance.map_or_else(|| comparer.compare(target)[2], |it| it.needs_my_consent)
    }

    /// Returns at how many of the job's own sites a pair differs.
    pub(crate) fn differing_in_job(&self, column: usize, target: Target) -> usize {
        let outside =
            if let Target::Entry(index) = target { self.outside[index].differs } else { 0 };
        self.pair(column, target).differs - outside
    }

    /// Returns at how many sites outside the job a pair with `target` counts.
    pub(crate) fn counting_outside_job(&self, target: Target) -> usize {
        if let Target::Entry(index) = target { self.outside[index].counts } else { 0 }
    }

    pub(crate) fn column(&self, column: usize) -> ColumnTotals {
        let total = |field| self.totals.get(self.starts[column] + field);
        ColumnTotals {
            duplicate_of: self.same_definition[column].filter(|_| total(0) == 0),
            is_quantitative: total(1) > 0,
            nonzero: (0..self.groups)
                .map(|group| [2, 3, 4].map(|field| total(field + 3 * group)))
                .map(sites_in_group)
                .collect(),
        }
    }

    /// Returns whether the history has an entry with a column's definition.
    pub(crate) fn was_scanned(&self, column: usize) -> bool {
        self.same_definition[column].is_some()
    }

    /// Returns whether a site that has left the consortium may differ from `target`.
    pub(crate) fn involves_former_site(&self, target: Target) -> bool {
        matches!(target, Target::Entry(at) if self.outside[at].objects > self.absent_objectors[at])
    }

    /// Returns whether a site outside the job may differ from `target`.
    pub(crate) fn involves_absent_site(&self, target: Target) -> bool {
        !self.has_all_sites
            && matches!(target, Target::Entry(index) if self.outside[index].objects > 0)
    }
}

/// Returns this site's three flags of a column for each privacy group: whether it is a member at which
/// the column is not zero, at which it varies, and that dominates the group.
pub(crate) fn group_flags(
    consortium: &Consortium,
    column: &NewColumn,
    dominates: bool,
) -> impl Iterator<Item = bool> {
    let flags =
        [column.summary.digests.used != ColumnDigest::ZERO, column.summary.varies, dominates];
    let memberships = consortium.groups.iter().map(|group| group.contains(consortium.me));
    memberships.flat_map(move |is_member| flags.map(|flag| is_member && flag))
}

/// Returns a group's number in [`ColumnTotals::nonzero`], from the totals of its [`group_flags`].
pub(crate) fn sites_in_group(totals: [usize; 3]) -> usize {
    match totals {
        [nonzero, 0, 0] => nonzero,
        [_, varying, 0] => varying,
        [_, _, dominating] => dominating,
    }
}

/// Returns what the sites `outside` a job add to a pair with an entry. A new column is zero there, so each
/// differs if the entry was not zero there.
///
/// Only each group's number of such sites is known. If the groups have changed since, the fewest
/// possible are counted and the most possible object. Sites that are known to have left do not count,
/// since the census no longer says which variants they hold.
fn outside_totals(known: &Known, outside: &SiteSet, have_left: bool) -> PairTotals {
    let [fewest, objects] = sites_among(&known.body.groups, &known.entry.nonzero, outside);
    let counts = if have_left { 0 } else { fewest };
    PairTotals { differs: objects, counts, objects, isolates: false }
}
