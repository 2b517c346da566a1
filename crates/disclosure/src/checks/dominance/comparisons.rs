//! Decides which scans are subtracted from each other, and finds the people by whom they differ here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::shares::site_weight;
use cofit_core::{Analysis, Digest, SecureSum};
use rayon::prelude::*;

use super::sample::{People, VariantSample};
use super::strata::{disjoint_sets, is_within};
use super::traits::{Regressor, Sketch, VOTES_NEEDED};
use crate::checks::column::{ColumnSource, Role};
use crate::checks::evaluate::Evaluator;
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;
use crate::counts::{Counts, count_sites};

/// A scan's people and its trait. A Cox model has two such pairs, for its events and its martingale residuals.
pub(super) struct Scanned {
    pub people: Target,
    /// The set of those who count in its `N`, which is `people` unless some have no weight.
    pub counted: Target,
    pub outcome: Target,
    analysis: Option<Analysis>,
    /// Whom it analyses at this site, unless that is lost.
    pub analysed: Option<People>,
    pub sketch: Arc<Sketch>,
}

/// What cancels in a [`Comparison`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// The scores of the people whom the scans share, since the traits correlate.
    People,
    /// The same, but not for people who differ in the trait, or in a covariate that only one scan has.
    Values,
    /// Their alleles, whatever the traits. Those of a site's cases and of its controls give its scores too.
    Alleles,
    /// All but the missing dosages. Only the earlier scan has filled those with the mean
    /// of all sites, so the standard errors show how far a site's own is from that.
    Fills,
}

/// A scan, less some others. Each is an index into [`Scans::all`].
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Comparison {
    pub whole: usize,
    pub subtracted: Vec<usize>,
    pub kind: Kind,
}

impl Comparison {
    pub(super) fn members(&self) -> impl Iterator<Item = usize> + Clone {
        [self.whole].into_iter().chain(self.subtracted.iter().copied())
    }
}

/// The scans of the history and of a job, as this site has them.
pub(super) struct Scans<'a> {
    job: &'a CheckJob<'a>,
    evaluator: &'a Evaluator<'a>,
    source: &'a dyn ColumnSource,
    /// The scans, from the oldest to the newest.
    pub all: Vec<Scanned>,
}

impl<'a> Scans<'a> {
    /// Collects the history's scans, and those that have the job's sorted `columns`. It takes up to one round.
    pub(super) async fn new(
        job: &'a CheckJob<'a>,
        columns: &[usize],
        evaluator: &'a Evaluator<'a>,
        source: &'a dyn ColumnSource,
        sample: &VariantSample,
        sum: &mut impl SecureSum,
    ) -> Self {
        let is_trait = |&it: &Target| {
            let spec = job.spec_of(it).filter(|spec| spec.role == Role::Outcome);
            spec.is_some_and(|spec| !spec.is_hazard() && !spec.is_among_males())
        };
        let traits = job.entries_and(columns).filter(is_trait);
        let targets = Vec::from_iter(traits.filter_map(|it| Some([job.people_in(it)?, it])));
        evaluator.restore(targets.iter().flatten().filter_map(|&target| match target {
            Target::Entry(index) => Some(&job.view.entries[index]),
            _ => None,
        }));
        let scanned = |[people, outcome]: [Target; 2]| {
            let bits = || evaluator.values.as_ref()?.read_bits(job.stored_digest(people)?);
            let analysis = job.definition_in(outcome).and_then(|scan| evaluator.analysis(scan));
            let analysed = bits().map(|bits| People::from_bytes(&bits));
            let counted = job.counted_beside(people);
            Scanned { people, counted, outcome, analysis, analysed, sketch: Arc::default() }
        };
        let all = targets.into_iter().map(scanned).collect();
        let mut scans = Self { job, evaluator, source, all };
        scans.drop_repeats(sum).await;
        scans.add_sketches(sample);
        scans
    }

    /// Drops each scan of the history that has the people, trait and covariates of the one before it with those
    /// names. A search for further signals leaves hundreds of such scans.
    async fn drop_repeats(&mut self, sum: &mut impl SecureSum) {
        let digests =
            |scan: &Scanned| [scan.people, scan.outcome].map(|it| self.job.stored_digest(it));
        let (mut latest, mut candidates, mut differs) = (BTreeMap::new(), Vec::new(), Vec::new());
        for scan in self.all.iter().filter(|scan| matches!(scan.outcome, Target::Entry(_))) {
            let selection =
                scan.analysis.as_ref().map(|it| (&it.stratum, &it.filters, it.site_intercepts));
            let names =
                (self.job.spec_of(scan.outcome), selection, Vec::from_iter(scan.covariates()));
            if let Some(before) = latest.insert(Digest::of("cofit names of a scan", &names), scan) {
                candidates.push(scan.outcome);
                differs.push(digests(before) != digests(scan));
            }
        }
        let repeats =
            candidates.into_iter().zip(count_sites(differs, sum).await).filter(|it| it.1 == 0);
        let repeats = BTreeSet::from_iter(repeats.map(|it| it.0));
        self.all.retain(|scan| !repeats.contains(&scan.outcome));
    }

    /// Gives each scan its sketch. Most are those of the last job.
    fn add_sketches(&mut self, sample: &VariantSample) {
        let secret = self.job.view.blur_secret;
        let key = |scan: &Scanned| {
            let digests = [scan.people, scan.outcome].map(|it| self.job.stored_digest(it));
            Digest::of("cofit sketch", &(secret, digests, Vec::from_iter(scan.covariates())))
        };
        let keys = Vec::from_iter(self.all.iter().map(key));
        let mut known = sample.sketches.lock().expect("no thread panicked").clone();
        let mut new = BTreeMap::from_iter(keys.iter().copied().zip(&self.all));
        known.retain(|key, _| new.remove(key).is_some());

        let names = BTreeSet::from_iter(new.values().flat_map(|scan| scan.covariates()));
        let read = |name| Some((name, Regressor::read(self.source, name)?));
        let regressors: BTreeMap<_, _> = names.into_par_iter().filter_map(read).collect();
        let order = super::secret_draws(&(secret, "order of people"), self.source.people().len());
        let sketch = |(key, scan): (Digest, &Scanned)| {
            let own = Vec::from_iter(scan.covariates().filter_map(|name| regressors.get(&name)));
            let sketch = Sketch::new(&self.values(scan)?, scan.analysed.as_ref()?, &own, &order);
            Some((key, Arc::new(sketch)))
        };
        known.par_extend(new.into_par_iter().filter_map(sketch));
        for (scan, key) in self.all.iter_mut().zip(keys) {
            scan.sketch = known.get(&key).cloned().unwrap_or_default();
        }
        *sample.sketches.lock().expect("no thread panicked") = known;
    }

    /// Returns a scan's values of its trait, unless they are lost.
    fn values(&self, scan: &Scanned) -> Option<Vec<f64>> {
        self.evaluator.stored(self.job.stored_digest(scan.outcome)?)
    }

    /// Lists the comparisons whose newest scan is one of the job's. It takes one round, and up to three
    /// more if any traits correlate or any sets of people are equal at a site.
    pub(super) async fn comparisons(
        &self,
        pairs: &Pairs,
        sum: &mut impl SecureSum,
    ) -> BTreeSet<Comparison> {
        let is_new = |&at: &usize| matches!(self.all[at].outcome, Target::Column(_));
        let new = Vec::from_iter((0..self.all.len()).filter(is_new));
        let mut related = self.correlated(&new, sum).await;
        let mut comparisons = self.of_alleles(pairs, &related, sum).await;
        for (&scan, others) in &related {
            for &earlier in others.range(..scan) {
                let of_kind = |kind| Comparison { whole: earlier, subtracted: vec![scan], kind };
                comparisons.extend([Kind::People, Kind::Values].map(of_kind));
            }
        }
        // A new stratum shares nobody with the others of its sum, so those are found through the whole.
        let wholes =
            BTreeSet::from_iter(related.values().flatten().copied().filter(|it| !is_new(it)));
        related.extend(self.correlated(&Vec::from_iter(wholes), sum).await);
        related.retain(|_, others| others.len() > 1);
        let overlaps = self.overlaps(&related, sum).await;
        let shared = |a: usize, b: usize| overlaps[&(a.min(b), a.max(b))].people;
        let is_same = |a: usize, b: usize| overlaps[&(a.min(b), a.max(b))].is_same;
        for (&whole, others) in &related {
            let is_stratum = |&it: &usize| is_within(it, whole, &shared) && !is_same(it, whole);
            let later = others.range(whole..).copied().filter(is_new).filter(is_stratum);
            for newest in later.chain(Some(whole).filter(is_new)) {
                // One scan stands for all those that have the same people.
                let mut strata = Vec::new();
                for stratum in others.range(..=newest).rev().copied().filter(is_stratum) {
                    strata
                        .extend(strata.iter().all(|&it| !is_same(it, stratum)).then_some(stratum));
                }
                let sets = disjoint_sets(&strata, (newest != whole).then_some(newest), &shared);
                let less = |subtracted| Comparison { whole, subtracted, kind: Kind::People };
                comparisons.extend(sets.into_iter().map(less));
            }
        }
        comparisons
    }

    /// Lists the comparisons of the people of these pairs of `traits`.
    pub(super) fn comparisons_of(&self, traits: &BTreeSet<(usize, Target)>) -> Vec<Comparison> {
        let scan_of = |outcome| self.all.iter().position(|it| it.outcome == outcome);
        let comparison = |&(column, earlier): &(usize, Target)| {
            let (scan, whole) = (scan_of(Target::Column(column))?, scan_of(earlier)?);
            let is_other = self.all[scan].people != self.all[whole].people;
            is_other.then(|| Comparison { whole, subtracted: vec![scan], kind: Kind::People })
        };
        traits.iter().filter_map(comparison).collect()
    }

    /// Pairs each new scan with the earlier ones that are not `related` to it, but whose people equal its own at some
    /// site. Two traits with gaps of their own differ at every site, and there are too many such pairs to test.
    async fn of_alleles(
        &self,
        pairs: &Pairs,
        related: &BTreeMap<usize, BTreeSet<usize>>,
        sum: &mut impl SecureSum,
    ) -> BTreeSet<Comparison> {
        let by_people = BTreeMap::from_iter(self.all.iter().map(|it| it.counted).zip(0..));
        let mut candidates = Vec::new();
        for (&scan, correlated) in related {
            let Target::Column(column) = self.all[scan].counted else { continue };
            // A set that came after the first repeat of these people has been compared with them.
            let earlier =
                pairs.notable_targets(column).filter_map(|it| Some((it, *by_people.get(&it)?)));
            let earlier = earlier.take_while(|it| pairs.pair(column, it.0).differs > 0);
            let is_partial =
                |it: &(Target, usize)| pairs.differing_in_job(column, it.0) < sum.site_count();
            let earlier = earlier.filter(is_partial).map(|it| it.1);
            candidates.extend(earlier.filter(|it| !correlated.contains(it)).map(|it| (scan, it)));
        }
        // Many complete traits have the same people, whose secret fingerprints then have the same total.
        let earlier = Vec::from_iter(BTreeSet::from_iter(candidates.iter().map(|it| it.1)));
        let mut mine = Counts::new(u32::MAX as usize * sum.site_count());
        for &scan in &earlier {
            let subject =
                (self.job.view.blur_secret, self.job.stored_digest(self.all[scan].counted));
            let [a, b, c, d, ..] = Digest::of("cofit fingerprint of people", &subject).0;
            mine.push(u32::from_le_bytes([a, b, c, d]) as usize);
        }
        let (totals, mut seen) = (mine.sum(sum).await, BTreeSet::new());
        candidates.retain(|&(scan, other)| {
            let fingerprint = totals.get(earlier.partition_point(|&it| it < other));
            seen.insert((scan, fingerprint, self.all[other].is_plain()))
        });
        let comparison =
            |(scan, whole)| Comparison { whole, subtracted: vec![scan], kind: Kind::Alleles };
        candidates.into_iter().map(comparison).collect()
    }

    /// Pairs each new scan with those that had another fill, and the same people at some site. Further scans may cancel
    /// the other sites' people. It takes up to one round.
    pub(super) async fn of_fills(
        &self,
        pairs: &Pairs,
        sample: &VariantSample,
        sum: &mut impl SecureSum,
    ) -> Vec<Comparison> {
        let has_intercepts =
            |it: &Scanned| it.analysis.as_ref().is_some_and(|it| it.site_intercepts);
        let all = self.all.iter().zip(0..).filter(|it| has_intercepts(it.0));
        let (earlier, new): (Vec<_>, Vec<_>) =
            all.partition(|it| matches!(it.0.people, Target::Entry(_)));
        let mut candidates = Vec::new();
        for (scan, at) in new {
            let Target::Column(column) = scan.people else { continue };
            for &(other, whole) in &earlier {
                if pairs.differing_in_job(column, other.people) < sum.site_count() {
                    candidates.push((whole, at));
                }
                // Any later scan has been compared with these people.
                if pairs.pair(column, other.people).differs == 0 {
                    break;
                }
            }
        }
        let wholes = BTreeSet::from_iter(candidates.iter().map(|it| it.0));
        let is_pooled = |at: usize| self.job.view.entries[at].has_pooled_fill;
        let flags = wholes.iter().flat_map(|&whole| {
            [
                matches!(self.all[whole].people, Target::Entry(at) if is_pooled(at)),
                sample.has_gaps(),
            ]
        });
        let totals = count_sites(flags.collect(), sum).await;
        let totals = BTreeMap::from_iter(wholes.into_iter().zip(totals.chunks(2)));
        candidates.retain(|it| !totals[&it.0].contains(&0));
        let comparison =
            |(whole, scan)| Comparison { whole, subtracted: vec![scan], kind: Kind::Fills };
        candidates.into_iter().map(comparison).collect()
    }

    /// Returns whether a comparison could show more of this site than the allele counts of a trait's people, which any
    /// site shows that lacks another trait.
    pub(super) fn could_expose_me(&self, comparison: &Comparison) -> bool {
        let lacks_trait = |scan: usize| self.all[scan].is_plain() && !self.all[scan].has_people();
        comparison.kind != Kind::Alleles || !comparison.members().any(lacks_trait)
    }

    /// Returns, for each of these `scans`, the others whose traits correlate with its own. Traits of one name
    /// always do, since the earlier values may be erased.
    async fn correlated(
        &self,
        scans: &[usize],
        sum: &mut impl SecureSum,
    ) -> BTreeMap<usize, BTreeSet<usize>> {
        let votes =
            |&scan: &usize| self.all.iter().map(move |it| it.sketch.votes(&self.all[scan].sketch));
        let votes: Vec<_> = scans.par_iter().flat_map_iter(votes).collect();
        let mut mine = Counts::new(VOTES_NEEDED * sum.site_count());
        votes.into_iter().for_each(|votes| mine.push(votes));
        let totals = mine.sum(sum).await;
        let spec = |scan: usize| self.job.spec_of(self.all[scan].outcome);
        let others = |(row, &scan): (usize, &usize)| {
            let correlates = |&other: &usize| {
                totals.get(row * self.all.len() + other) >= VOTES_NEEDED
                    || spec(other) == spec(scan)
            };
            let others =
                (0..self.all.len()).filter(|&it| self.all[it].people != self.all[scan].people);
            (scan, others.filter(correlates).collect())
        };
        scans.iter().enumerate().map(others).collect()
    }

    /// Compares the people of any two among a scan and those that are `related` to it. Each key is in order.
    async fn overlaps(
        &self,
        related: &BTreeMap<usize, BTreeSet<usize>>,
        sum: &mut impl SecureSum,
    ) -> BTreeMap<(usize, usize), Overlap> {
        let circles = related.iter().map(|(scan, others)| others | &BTreeSet::from([*scan]));
        let mut pairs = BTreeSet::new();
        for circle in BTreeSet::from_iter(circles) {
            pairs.extend(circle.iter().flat_map(|&a| circle.range(a..).map(move |&b| (a, b))));
        }
        if pairs.is_empty() {
            return BTreeMap::new();
        }
        let compare = |&(a, b): &(usize, usize)| {
            let [a, b] = [a, b].map(|it| self.all[it].analysed.as_ref());
            let shared = a.zip(b).map_or(0, |(a, b)| a.count_shared(b));
            [site_weight(shared as usize, 1.0).round() as usize, usize::from(a != b)]
        };
        let mut mine = Counts::new(super::MAX_TOTAL);
        let counts: Vec<_> = pairs.par_iter().flat_map_iter(compare).collect();
        counts.into_iter().for_each(|count| mine.push(count));
        let totals = mine.sum(sum).await;
        let overlap = |at: usize| Overlap {
            people: totals.get(2 * at) as f64,
            is_same: totals.get(2 * at + 1) == 0,
        };
        pairs.into_iter().zip((0..).map(overlap)).collect()
    }

    /// Returns the people who do not cancel in a comparison at this site, unless it has lost a scan's people. For fills,
    /// it returns all who could lack a call.
    pub(super) fn differing(&self, comparison: &Comparison) -> Option<People> {
        let whole = &self.all[comparison.whole];
        if comparison.kind == Kind::Alleles {
            let [ours, theirs] = [comparison.whole, comparison.subtracted[0]].map(|scan| {
                let digest = self.job.stored_digest(self.all[scan].counted)?;
                Some(People::from_bytes(&self.evaluator.values.as_ref()?.read_bits(digest)?))
            });
            return Some(ours?.combine(&theirs?, |a, b| a ^ b));
        }
        let analysed = whole.analysed.as_ref()?;
        if comparison.kind == Kind::Fills {
            return Some(analysed.clone());
        }
        let nobody = analysed.combine(analysed, |_, _| 0);
        let (mut once, mut twice) = (nobody.clone(), nobody);
        for &scan in &comparison.subtracted {
            let people = self.all[scan].analysed.as_ref()?;
            twice = twice.combine(&once.combine(people, |a, b| a & b), |a, b| a | b);
            once = once.combine(people, |a, b| a | b);
        }
        let differing = analysed.combine(&once, |a, b| a ^ b).combine(&twice, |a, b| a | b);
        let other = &self.all[comparison.subtracted[0]];
        if comparison.kind != Kind::Values {
            return Some(differing);
        } else if self.differ_in_covariates(whole, other) {
            return Some(analysed.combine(&once, |a, b| a | b));
        }
        let is_same =
            self.job.stored_digest(whole.outcome) == self.job.stored_digest(other.outcome);
        let values = (!is_same).then(|| self.values(whole).zip(self.values(other))).flatten();
        let Some((ours, theirs)) = values else { return Some(differing) };
        let edited = People::from_flags(ours.iter().zip(&theirs).map(|(a, b)| a != b));
        Some(differing.combine(&edited, |a, b| a | b))
    }

    /// Returns whether either scan has a covariate that varies here, and that the other lacks under any name.
    fn differ_in_covariates(&self, one: &Scanned, other: &Scanned) -> bool {
        let [ours, theirs] = [one, other].map(|it| BTreeSet::from_iter(it.covariates()));
        let [only_ours, only_theirs] = [&ours - &theirs, &theirs - &ours].map(|names| {
            let regressors = names.into_iter().filter_map(|it| Regressor::read(self.source, it));
            BTreeSet::from_iter(regressors.map(|it| Digest::of("cofit covariate", &it.values)))
        });
        only_ours != only_theirs
    }
}

impl Scanned {
    /// Returns whether the scan analyses anybody at this site.
    pub(super) fn has_people(&self) -> bool {
        self.analysed.as_ref().is_some_and(|it| it.count() > 0)
    }

    /// Returns whether the analyst has chosen no people, and the sketch allows for all that could disguise the trait.
    fn is_plain(&self) -> bool {
        self.analysis.as_ref().is_none_or(|it| {
            it.stratum.is_none()
                && it.filters.is_empty()
                && it.conditioning.is_empty()
                && it.offsets.is_none()
        })
    }

    fn covariates(&self) -> impl Iterator<Item = (&str, Role)> {
        self.analysis.iter().flat_map(Regressor::names)
    }
}

/// What two scans' people have in common, over all sites.
struct Overlap {
    /// The rounded number of people whom both analyse.
    people: f64,
    is_same: bool,
}
