//! The distance check of the standard policy, which applies only to who is analysed.
//!
//! Every row gives the allele count of its scan's people. So a new set of people must not differ in
//! only a few from an earlier set, or from a combination such as everyone less men. Each site
//! proposes the combination that least squares finds among its own people, and all sites then count
//! the people in whom the new set differs from it. Unlike a vote, that holds a scan only if the
//! subtraction really works, however small the consortium is.
//!
//! A site that has lost an earlier set can neither propose it nor count. A new set then passes only if
//! three other sites find it far from all combinations, or if it is an exact one of the remaining sets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use cofit_core::{SecureSum, SiteSet};

use super::ballot::{Combination, MAX_TERMS};
use super::span::{Among, Scope, Span, read_among, update_span};
use super::{Distance, usual_bytes};
use crate::MIN_SITES;
use crate::checks::column::Role;
use crate::checks::column_difference::count_people;
use crate::checks::coverage::consented_sets;
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, Vector};
use crate::checks::job::{CheckJob, Target};
use crate::checks::messages::gather_within;
use crate::checks::pair::{Comparer, Pairs};
use crate::checks::site_sets::sites_of;
use crate::checks::verdict::Voters;
use crate::counts::{Counts, count_sites};

/// The fewest people whom a difference of scans may isolate.
pub(crate) const MIN_DIFFERING_PEOPLE: usize = cofit_core::people_sets::MIN_SET_PEOPLE as usize;

/// The most terms of a combination whose parts are all tried. It bounds the work.
const MAX_SPLIT_TERMS: usize = 8;

/// Positions in the span, with whole-number coefficients.
type Fit = Vec<(usize, i8)>;

/// This site's sets of people.
struct Sets<'a> {
    job: &'a CheckJob<'a>,
    pairs: &'a Pairs,
    /// The sets that may be subtracted from a new one, in the order of [`CheckJob::targets`].
    terms: Vec<Target>,
    unrelated: BTreeSet<usize>,
    span: Span,
    /// One bit for each person, for each set that this site still has.
    bits: BTreeMap<ColumnDigest, Arc<[u8]>>,
    /// Each set of the history that is close to a combination of those before it, with that combination.
    history_fits: OnceLock<Vec<(usize, Fit)>>,
}

/// The sets that one run of the check compares.
pub(super) struct Comparison<'a> {
    /// The job's columns that say who is analysed, in order.
    pub(super) columns: &'a [usize],
    /// Those of them that get a result.
    pub(super) tested: &'a [usize],
    pub(super) scope: Scope,
    pub(super) among: Among,
    /// The entries that this site knows to have no rows in common with the columns.
    pub(super) unrelated: BTreeSet<usize>,
}

impl<'a> Comparison<'a> {
    /// Compares the `tested` sets with all earlier ones, among everyone.
    pub(super) fn new(columns: &'a [usize], tested: &'a [usize]) -> Self {
        Self { columns, tested, scope: Scope::People, among: None, unrelated: BTreeSet::new() }
    }
}

/// Applies the check in at most three rounds, and one more if a set is lost.
pub(super) async fn sum(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    Comparison { columns, tested, scope, among, unrelated }: Comparison<'_>,
    evaluator: &Evaluator<'_>,
    values: &Values<'_>,
    sum: &mut impl SecureSum,
) -> Result<Vec<Distance>, HistoryError> {
    if tested.is_empty() {
        return Ok(Vec::new());
    }
    let new: Vec<_> = columns.iter().map(|&c| job.columns[c].summary.digests.used).collect();
    let entries = job.view.entries.iter().enumerate().filter(|it| !unrelated.contains(&it.0));
    let span = update_span(entries.map(|it| it.1), scope, among, &new, evaluator, values)?;
    let sets = Sets::new(job, pairs, columns, unrelated, span, values);
    let mine = Vec::from_iter(tested.iter().map(|&column| sets.propose(column)));
    let proposals = gather_within(mine, usual_bytes(tested.len()), sum).await?;
    if proposals.iter().any(|of_site| of_site.len() != tested.len()) {
        return Err(HistoryError::Peer);
    }
    let candidates = tested.iter().enumerate().map(|(index, &column)| {
        sets.candidates(column, proposals.iter().flat_map(|of_site| &of_site[index]))
    });
    let candidates: Vec<BTreeSet<Combination>> = candidates.collect();
    let mut counts = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
    sets.terms.iter().for_each(|&term| counts.push(sets.is_lost(term).into()));
    for (&column, candidates) in tested.iter().zip(&candidates) {
        let consented = sets.consented_here(column);
        let scanned = sets.scanned_version(column);
        let shown = consented_sets(job, column);
        for terms in candidates {
            let is_consented = consented.iter().any(|&set| sets.differing(Some(set), terms) == 0);
            let people = if is_consented { 0 } else { sets.differing_people(column, terms) };
            let is_unsure = terms.iter().any(|&(term, _)| sets.has_only_edited(term));
            let people = if is_unsure { people.min(1) } else { people };
            for people in
                [people].into_iter().chain(scanned.map(|it| sets.differing(sets.digest(it), terms)))
            {
                counts.push(people);
                counts.push(people.min(1));
            }
            sets.is_differing_holder(column, terms)
                .into_iter()
                .for_each(|it| counts.push(it.into()));
            if terms.len() > 1 {
                let is_shown = |&pair| sets.leaves_difference(column, terms, pair);
                counts.push((people > 0 && shown.iter().any(is_shown)).into());
            }
        }
    }
    let totals = counts.sum(sum).await;
    let mut fields = (sets.terms.len()..).map(|at| totals.get(at));
    let mut losses = sets.terms.iter().zip(0..);
    let results = tested.iter().zip(candidates).map(|(&column, all)| {
        let was_scanned = sets.scanned_version(column).is_some();
        let counted = all.into_iter().filter_map(|terms| {
            let now = [fields.next()?, fields.next()?];
            // A combination that was close before an edit adds only that edit, to which its site has consented.
            let was_close =
                was_scanned && sets.is_close(column, &terms, [fields.next()?, fields.next()?]);
            let has_rows = sets.span.among.is_none() || fields.next()? >= MIN_SITES;
            // A remainder to which all its sites have consented holds nothing. It is no exact combination
            // either, so it does not excuse the column from the others.
            let is_shown = terms.len() > 1 && fields.next()? == now[1] && now[1] > 0;
            (has_rows && !was_close && !is_shown).then_some((terms, now))
        });
        sets.judge(column, counted)
    });
    let mut results = Vec::from_iter(results);
    if let Some((&lost, _)) = losses.find(|&(_, at)| totals.get(at) > 0) {
        let far = count_sites(tested.iter().map(|&it| sets.is_far_here(it)).collect(), sum).await;
        for (result, _) in results.iter_mut().zip(far).filter(|it| it.1 < MIN_SITES) {
            result.lost = result.voters.take().map(|_| lost);
        }
    }
    Ok(results)
}

impl<'a> Sets<'a> {
    fn new(
        job: &'a CheckJob<'a>,
        pairs: &'a Pairs,
        columns: &[usize],
        unrelated: BTreeSet<usize>,
        span: Span,
        values: &Values,
    ) -> Self {
        // The sites outside the job cannot say what is left of a set that has their people.
        let absent = job.consortium.absent_sites();
        let entries = job.view.entries.iter().enumerate().filter(|(_, known)| {
            known.entry.spec.role == Role::Analysed && known.sites().is_disjoint(&absent)
        });
        let entries = entries.map(|(index, _)| Target::Entry(index));
        let terms = Vec::from_iter(entries.chain(columns.iter().copied().map(Target::Column)));
        let current = terms.iter().filter_map(|&term| job.stored_digest(term));
        let stored = BTreeSet::from_iter(current.chain(span.digests.iter().copied()));
        let bits = stored.into_iter().filter_map(|digest| {
            match read_among(values, digest, &span.among).ok()? {
                Vector::Bits(bits) => Some((digest, bits)),
                Vector::Reals(_) => None,
            }
        });
        Self {
            job,
            pairs,
            terms,
            unrelated,
            bits: bits.collect(),
            span,
            history_fits: OnceLock::new(),
        }
    }

    fn is_lost(&self, term: Target) -> bool {
        self.digest(term).is_some_and(|digest| self.span.lost.contains(&digest))
    }

    /// Returns whether a set is wanted as it was scanned, and this site has it only as it is since an edit.
    /// The site then counts one person at most.
    fn has_only_edited(&self, term: Target) -> bool {
        self.span.scope == Scope::ScannedPeople
            && matches!(term, Target::Entry(at) if self.digest(term).is_some_and(|it| Some(it) != self.job.view.entries[at].scanned))
    }

    /// Returns whether this site has calls at the compared variants, and may differ from `terms` among
    /// everyone. It returns `None` unless the comparison is of some variants only.
    ///
    /// Without three such sites, [the pair check](crate::checks::differences) withholds those rows. It does
    /// not see combinations.
    fn is_differing_holder(&self, column: usize, terms: &Combination) -> Option<bool> {
        let has_calls = self.span.among.as_ref()?.iter().any(|&byte| byte != 0);
        let differs = |term| self.digest(term) != self.digest(Target::Column(column));
        Some(match terms[..] {
            [(term, 1)] => has_calls && differs(term),
            _ => has_calls,
        })
    }

    /// Returns whether this site has all earlier sets, and finds no combination of them near a column.
    fn is_far_here(&self, column: usize) -> bool {
        let position = self.span.positions[&self.job.columns[column].summary.digests.used];
        let own = self.digest(Target::Column(column));
        !self.terms.iter().any(|&term| self.is_lost(term))
            && self.earlier(column).all(|term| self.digest(term) != own)
            && is_far(&self.span, position)
            && self.propose(column).is_empty()
    }

    /// Returns the first entry that a column repeats, if a rebuild has changed that set.
    fn rebuilt_repeat(&self, column: usize) -> Option<Target> {
        let first = self.terms.iter().copied().find(|&term| {
            term < Target::Column(column) && self.pairs.pair(column, term).differs == 0
        });
        first.filter(|&term| self.pairs.changes.is_rebuilt(term))
    }

    /// Returns the last entry that a column repeats, if sets are compared as they were scanned.
    fn scanned_version(&self, column: usize) -> Option<Target> {
        let is_repeated = |&term: &Target| {
            matches!(term, Target::Entry(_)) && self.pairs.pair(column, term).differs == 0
        };
        self.terms
            .iter()
            .copied()
            .rfind(is_repeated)
            .filter(|_| self.span.scope == Scope::ScannedPeople)
    }

    /// Returns the sets that come before a column, apart from its own repeats.
    ///
    /// A set that a rebuild has changed is not held for a later one that was approved, or for what a rebuild
    /// has made of a later one. That one is tested itself when it is next scanned.
    fn earlier(&self, column: usize) -> impl Iterator<Item = Target> {
        let repeat = self.rebuilt_repeat(column);
        let is_left_out = move |term| match term {
            Target::Entry(index) if repeat.is_some_and(|repeat| repeat < term) => {
                self.pairs.changes.is_rebuilt(term) && self.span.scope != Scope::ScannedPeople
                    || self.job.view.entries[index].voters().is_none()
            }
            _ => false,
        };
        let before = self.terms.iter().copied().filter(move |&term| term < Target::Column(column));
        before.filter(move |&term| self.pairs.pair(column, term).differs > 0 && !is_left_out(term))
    }

    fn digest(&self, target: Target) -> Option<ColumnDigest> {
        let scanned = match target {
            Target::Entry(at) if self.unrelated.contains(&at) => return None,
            Target::Entry(at) if self.span.scope == Scope::ScannedPeople => {
                self.job.view.entries[at].scanned
            }
            _ => None,
        };
        scanned.filter(|it| self.bits.contains_key(it)).or(self.job.stored_digest(target))
    }

    /// Returns the combinations of several earlier sets that are close to a column at this site.
    ///
    /// Several sets may be equal here and differ elsewhere, as when some sites lack a trait. One
    /// proposal takes those that are at most sites, and another those that are most like the column.
    /// Each is also made with a preference for the sets that no change of members has affected.
    fn propose(&self, column: usize) -> BTreeSet<Combination> {
        let span = &self.span;
        let position = span.positions[&self.job.columns[column].summary.digests.used];
        let mut fits = Vec::from_iter(close_fit(span, position));
        if self.rebuilt_repeat(column).is_some() {
            fits.extend(self.fits_on_later_sets(span, position));
        }
        let sites = |term| match term {
            Target::Zero => 0,
            Target::Entry(index) => self.job.view.entries[index].entry.nonzero.iter().sum(),
            Target::Column(index) => self.pairs.column(index).nonzero.iter().sum::<usize>(),
        };
        let proposal = |(fit, [by_likeness, by_members]): (&Fit, [bool; 2])| {
            let term = |&(at, coefficient): &(usize, i8)| {
                let equal =
                    self.earlier(column).filter(|&t| self.digest(t) == Some(span.digests[at]));
                let unlike = |term| by_likeness.then(|| self.pairs.pair(column, term).differs);
                let is_affected =
                    |term| by_members && !self.pairs.changes.may_combine(self.job, term);
                let rank = |&term: &Target| (is_affected(term), unlike(term), Reverse(sites(term)));
                Some((equal.min_by_key(rank)?, coefficient))
            };
            fit.iter().map(term).collect::<Option<Combination>>()
        };
        let is_close =
            |terms: &Combination| self.differing_people(column, terms) < MIN_DIFFERING_PEOPLE;
        let choices = [[false, false], [true, false], [false, true], [true, true]];
        let all = fits.iter().flat_map(|fit| choices.map(|choice| (fit, choice)));
        let mut close = BTreeSet::from_iter(all.filter_map(proposal));
        close.retain(is_close);
        let parts = Vec::from_iter(close.iter().flat_map(|terms| self.close_parts(column, terms)));
        close.extend(parts);
        close
    }

    /// Returns the parts of a combination that leave a few people of a column here, without some set
    /// that a rebuild has changed.
    fn close_parts(&self, column: usize, terms: &Combination) -> Vec<Combination> {
        if terms.len() > MAX_SPLIT_TERMS {
            return Vec::new();
        }
        let part = |chosen: u32| {
            let kept = terms.iter().enumerate().filter(|(at, _)| chosen >> at & 1 == 1);
            Combination::from_iter(kept.map(|(_, &term)| term))
        };
        let leaves_a_few = |part: &Combination| {
            part.len() > 1
                && self.adds_changed_sets(terms, part)
                && (1..MIN_DIFFERING_PEOPLE).contains(&self.differing_people(column, part))
        };
        (0..1 << terms.len()).map(part).filter(leaves_a_few).collect()
    }

    /// Returns whether `whole` is `part` and further sets, one of which a rebuild has changed.
    fn adds_changed_sets(&self, whole: &Combination, part: &Combination) -> bool {
        part.iter().all(|term| whole.contains(term))
            && whole
                .iter()
                .any(|term| !part.contains(term) && self.pairs.changes.is_rebuilt(term.0))
    }

    /// Solves the fits of the history's later sets for the set at `position`. If women are nearly
    /// everyone less men, then men are nearly everyone less women.
    fn fits_on_later_sets(&self, span: &Span, position: usize) -> impl Iterator<Item = Fit> {
        let fits = self.history_fits.get_or_init(|| {
            (0..span.history_length).filter_map(|at| Some((at, close_fit(span, at)?))).collect()
        });
        fits.iter().filter_map(move |(later, fit)| {
            let &(_, sign) = fit.iter().find(|&&(at, c)| at == position && matches!(c, 1 | -1))?;
            let others = fit.iter().filter(|&&(at, _)| at != position);
            let others = others.map(|&(at, c)| (at, c.saturating_mul(-sign)));
            Some(others.chain([(*later, sign)]).collect())
        })
    }

    /// Returns what a column is compared with: nobody, each earlier set and the `proposals`.
    ///
    /// The pair check has judged the sets that differ at under three sites.
    fn candidates<'p>(
        &self,
        column: usize,
        proposals: impl Iterator<Item = &'p Combination>,
    ) -> BTreeSet<Combination> {
        let is_near = |term| self.pairs.pair(column, term).is_near();
        let earlier: BTreeSet<Target> = self.earlier(column).collect();
        let singles = earlier.iter().filter(|&&term| !is_near(term)).map(|&term| vec![(term, 1)]);
        let proposals = proposals.filter(|terms| terms.iter().all(|(t, _)| earlier.contains(t)));
        singles.chain(proposals.cloned()).chain((!is_near(Target::Zero)).then(Vec::new)).collect()
    }

    /// Returns the admitted sets that differ from a column here, and at one other site at most. A
    /// combination that equals one of them here leaves only what the pair check has judged.
    fn consented_here(&self, column: usize) -> Vec<ColumnDigest> {
        let comparer = Comparer::new(self.job, column);
        let is_consented = |&term: &Target| {
            self.job.is_admitted(term)
                && self.pairs.pair(column, term).is_near()
                && comparer.compare(term)[0]
        };
        let versions = |term| [self.digest(term), self.job.stored_digest(term)];
        self.terms.iter().copied().filter(is_consented).flat_map(versions).flatten().collect()
    }

    /// Returns whether a column less a combination is exactly the difference of a `pair` of sets here, in either order.
    fn leaves_difference(&self, column: usize, terms: &Combination, pair: [Target; 2]) -> bool {
        [[1, -1], [-1, 1]].into_iter().any(|signs| {
            let all = terms.iter().copied().chain(pair.into_iter().zip(signs)).collect();
            self.differing_people(column, &all) == 0
        })
    }

    /// Returns in how many of this site's people a column differs from a combination, up to
    /// [`MIN_DIFFERING_PEOPLE`]. It returns that limit if a set is lost, which [`sum`] makes up for.
    fn differing_people(&self, column: usize, terms: &Combination) -> usize {
        self.differing(self.digest(Target::Column(column)), terms)
    }

    /// Does the same for any set.
    fn differing(&self, set: Option<ColumnDigest>, terms: &Combination) -> usize {
        let bits = |(digest, factor): (Option<ColumnDigest>, i8)| {
            Some((self.bits.get(&digest?)?, i32::from(factor)))
        };
        // Nearly every comparison is with a single earlier set.
        if let [(other, 1)] = terms[..]
            && let Some(((left, _), (right, _))) = bits((set, 1)).zip(bits((self.digest(other), 1)))
        {
            return count_people(left.iter().zip(&right[..]).map(|(a, b)| a ^ b));
        }
        let terms =
            terms.iter().map(|&(term, factor)| (self.digest(term), factor)).chain([(set, -1)]);
        let Some(terms) = terms.map(bits).collect::<Option<Vec<_>>>() else {
            return MIN_DIFFERING_PEOPLE;
        };
        let differs = |&person: &usize| {
            let has = |bits: &[u8]| i32::from(bits[person / 8] >> (person % 8) & 1);
            terms.iter().map(|(bits, factor)| factor * has(bits)).sum::<i32>() != 0
        };
        (0..8 * terms[0].0.len()).filter(differs).take(MIN_DIFFERING_PEOPLE).count()
    }

    /// Returns a column's result, given at how many people and sites it differs from each candidate.
    fn judge(
        &self,
        column: usize,
        candidates: impl Iterator<Item = (Combination, [usize; 2])>,
    ) -> Distance {
        let (mut combinations, mut is_far, mut may_pass_alone) = (Vec::new(), true, true);
        let candidates = Vec::from_iter(candidates);
        let leaves_a_few = |[people, _]: &[usize; 2]| (1..MIN_DIFFERING_PEOPLE).contains(people);
        let close = Vec::from_iter(candidates.iter().filter(|it| leaves_a_few(&it.1)));
        // A combination that leaves only a consented difference needs no approval of its own.
        let is_consented = self
            .earlier(column)
            .any(|t| self.job.is_admitted(t) && self.pairs.pair(column, t).is_near());
        for &(ref terms, [people, sites]) in &candidates {
            // The further sets then isolate those few people themselves, and may never have been
            // scanned as they are now. So they do not show that the column reveals nothing new.
            let rests_on_change = close.iter().any(|(part, _)| self.adds_changed_sets(terms, part));
            if self.is_close(column, terms, [people, sites]) {
                let terms: Vec<Target> = terms.iter().map(|&(term, _)| term).collect();
                is_far &= people == 0 && is_consented;
                may_pass_alone &= !terms.iter().all(|&t| self.job.is_admitted(t));
                let may_combine = |&term: &Target| self.pairs.changes.may_combine(self.job, term);
                let is_excuse = people == 0 && !rests_on_change && terms.iter().all(may_combine);
                combinations.extend(is_excuse.then_some(terms));
            }
        }
        may_pass_alone |= !combinations.is_empty();
        Distance { voters: is_far.then(Voters::default), combinations, may_pass_alone, lost: None }
    }

    /// Returns whether a combination leaves too few of a column's people or sites, given their numbers.
    fn is_close(&self, column: usize, terms: &Combination, [people, sites]: [usize; 2]) -> bool {
        // The pair check has counted the sites at which single sets differ, but only among everyone.
        let fewest_terms = if self.span.among.is_some() { 1 } else { 2 };
        people < MIN_DIFFERING_PEOPLE
            || terms.len() >= fewest_terms
                && sites < MIN_SITES
                && !self.job.columns[column].spec.is_weighted_people()
                && !matches!(terms[..], [(term, _)] if self.pairs.differing_in_weight.contains(&(column, term)))
                && !matches!(terms[..], [(term, _)] if !self.job.comparable_with(column)(&term))
                && self.is_on_one_site_set(column, terms)
    }

    /// Returns whether `terms` cover the same sites as a column, but for one or two that have changed groups.
    /// The rules for privacy groups apply to the sites that are left by subtracting scans on different site sets.
    fn is_on_one_site_set(&self, column: usize, terms: &Combination) -> bool {
        let groups = self.job.consortium.groups.iter();
        let everyone: SiteSet = groups.flat_map(|group| group.iter().cloned()).collect();
        let sites = |term| sites_of(self.job, &everyone, term);
        let own = sites(Target::Column(column));
        terms.iter().all(|&(term, _)| sites(term).symmetric_difference(own).count() < MIN_SITES)
    }
}

/// Returns whether least squares leaves many people of the set at `position`.
fn is_far(span: &Span, position: usize) -> bool {
    span.factor.residual_squares(position, position) > MIN_DIFFERING_PEOPLE as f64
}

/// Returns the combination of several sets before it that the set at `position` is close to, if any.
pub(super) fn close_fit(span: &Span, position: usize) -> Option<Fit> {
    if is_far(span, position) {
        return None;
    }
    let rounded = span.factor.coefficients(position).map(|(at, c)| (at, c.round() as i8));
    let rounded: Fit = rounded.filter(|&(_, coefficient)| coefficient != 0).collect();
    (2..=MAX_TERMS).contains(&rounded.len()).then_some(rounded)
}
