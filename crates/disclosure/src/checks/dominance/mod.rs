//! The part of the pair check that asks whether one site dominates the difference of two scans.
//!
//! If two scans have correlated [`traits`], the people whom both analyse cancel when their rows are
//! subtracted. Those who are left may be at many sites, and yet at some variants only one site's matter, as when
//! the others are of another ancestry. The difference is then that site's own association. The same holds
//! for a scan less the sum of several of its [`strata`]. A trait that is a sum of several is compared with each of them.
//! Allele counts cancel whatever the traits, so two scans whose
//! people are equal at some site are compared too, but not for a site that simply lacks one of the traits.
//! A scan differs from one under release 0.4.0 or earlier in those whose dosages are filled.
//!
//! The sites test a fixed [`sample`] of variants. A site is *exposed* at a variant if it has enough carriers and
//! over 90% of the variance among the people who differ, and if the scans would publish the variant's rows. A site
//! that is exposed at over 1% of the sample must consent. The rows themselves therefore need no such rule, and do
//! not depend on what was scanned before.
//!
//! These rounds also run for scans that never enter the history, so every site adds noise to each total.

mod comparisons;
mod sample;
mod strata;
mod traits;

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::defence::Defence;
use cofit_core::shares::{MAX_ODDS, rounded};
use cofit_core::{Digest, SecureSum, side_by_side};
use rayon::prelude::*;

use self::comparisons::{Comparison, Kind, Scans};
use self::sample::People;
pub use self::sample::VariantSample;
use super::column::ColumnSource;
use super::evaluate::Evaluator;
use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use crate::MIN_SITES;
use crate::counts::{Counts, count_sites};

/// The largest share of the sample at which a site may be exposed without its consent. It is a policy choice.
const MAX_EXPOSED_SHARE: f64 = 0.01;
/// The standard deviation of the noise in the other sites' total, in carriers. It hides any one person's
/// genotype in one job, and is about the total that 20 carriers dominate.
const NOISE_CARRIERS: f64 = 2.0;
/// Up to this many people who have most of a site's variation in a trait are taken for a rare disease's cases.
const MAX_FEW_CASES: u32 = 100;
/// The carriers that expose a site among such cases. They give its whole score, although they are never 20.
const MIN_CARRIERS_OF_FEW_CASES: u32 = 4;
/// How many standard deviations the other sites must fall short of what chance would leave them. Under 1% of variants do.
const MIN_DEVIATIONS: f64 = 2.5;
/// The largest part of its variance that a site takes off before it is added. It is a policy choice.
const MAX_BLUR: f64 = 0.25;
/// The number of units into which one carrier is divided in a sum.
const UNITS_PER_CARRIER: f64 = 8.0;
/// A bound on the totals, which leaves room for 100 million people.
const MAX_TOTAL: usize = (1 << 31) - 1;
/// The most comparisons or scans of one round, which bounds its memory.
const MAX_AT_ONCE: usize = 256;

/// The verdict on a pair of columns whose scans differ by nearly one site's own sums.
#[derive(Clone, Copy)]
pub(crate) struct Dominance {
    /// The number of exposed sites that have not consented.
    pub objectors: usize,
    /// Whether this site is exposed, and the history has no consent of it to that.
    pub needs_my_consent: bool,
    /// Whether one site has nearly all the dosages that the scans fill differently.
    pub is_by_fills: bool,
}

impl Dominance {
    pub(crate) fn new(objectors: usize, needs_my_consent: bool) -> Self {
        Self { objectors, needs_my_consent, is_by_fills: false }
    }

    /// Adds the sites that another rule finds exposed by the same pair.
    pub(crate) fn add(&mut self, other: Self) {
        self.objectors += other.objectors;
        self.needs_my_consent |= other.needs_my_consent;
        self.is_by_fills |= other.is_by_fills;
    }
}

/// Compares the scans of the job's sorted `columns` with those before them, and returns the pairs that expose
/// a site. It takes one round if no traits correlate, and usually six if some do. Given some pairs of
/// traits, it compares `only` those.
pub(crate) async fn dominated_pairs(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    only: Option<&BTreeSet<(usize, Target)>>,
    evaluator: &Evaluator<'_>,
    source: &impl ColumnSource,
    sum: &mut impl SecureSum,
) -> BTreeMap<(usize, Target), Dominance> {
    let Some(sample) = source.variant_sample().filter(|_| Defence::VariantEligibility.is_enabled())
    else {
        return BTreeMap::new();
    };
    let scans = Scans::new(job, columns, evaluator, source, sample, sum).await;
    let test = Test { job, sample, scans: &scans };
    let (comparisons, of_fills) = match only {
        None => {
            let scans = &scans;
            side_by_side(
                sum,
                |mut sum| async move { Vec::from_iter(scans.comparisons(pairs, &mut sum).await) },
                |mut sum| async move { scans.of_fills(pairs, sample, &mut sum).await },
            )
            .await
        }
        Some(traits) => (scans.comparisons_of(traits), Vec::new()),
    };
    let (mut tested, mut suspects) = (test.worth_testing(&comparisons, sum).await, Vec::new());
    tested.extend(&of_fills);
    for some in tested.chunks(MAX_AT_ONCE) {
        suspects.extend(test.dominated(some, sum).await);
    }
    let members = BTreeSet::from_iter(suspects.iter().flat_map(|it| it.0.members()));
    let mut published = BTreeMap::new();
    for some in Vec::from_iter(members).chunks(MAX_AT_ONCE) {
        published.extend(some.iter().copied().zip(test.published(some, sum).await));
    }

    let of_fills = suspects.iter().filter(|it| it.0.kind == Kind::Fills);
    let of_fills = BTreeSet::from_iter(of_fills.map(|it| test.pair_of(it.0)));
    let mut exposed = BTreeMap::<_, bool>::new();
    for (comparison, dominated) in suspects {
        let is_shown = |it: &DominatedVariant| {
            comparison.members().all(|scan| {
                published[&scan][it.variant].is_some_and(|ratio| it.is_beyond_chance(ratio))
            })
        };
        let is_exposed = test.are_many(dominated.into_iter().filter(is_shown).count());
        *exposed.entry(test.pair_of(comparison)).or_default() |= is_exposed;
    }
    // Every site at which such a pair differs must consent anyway.
    exposed.retain(|&(column, target), _| !pairs.pair(column, target).needs_consent());
    let answer = |(&(column, target), &is_exposed): (&(usize, Target), &bool)| {
        let comparer = Comparer::new(job, column);
        let needs_consent = is_exposed && !comparer.has_consented_to(target);
        [needs_consent, needs_consent && !comparer.has_consent]
    };
    let mine = Vec::from_iter(exposed.iter().map(answer));
    let totals = count_sites(mine.concat(), sum).await;
    let all = exposed.into_keys().zip(mine).zip(totals.chunks(2)).filter(|it| it.1[0] > 0);
    all.map(|((pair, mine), sites)| {
        let is_by_fills = of_fills.contains(&pair);
        (pair, Dominance { objectors: sites[1], needs_my_consent: mine[0], is_by_fills })
    })
    .collect()
}

/// A variant of the sample at which this site dominates the people who differ, with their sums of squares.
struct DominatedVariant {
    variant: usize,
    own: f64,
    others: f64,
}

impl DominatedVariant {
    /// Returns whether the other sites have less than a random part of a scan would leave them, if they have this
    /// `ratio` to this site in the whole of it. A site with 80% of everybody has over 90% of some such parts.
    fn is_beyond_chance(&self, ratio: f64) -> bool {
        let expected = self.own * ratio * (1.0 - MAX_BLUR / 2.0);
        let deviation = (expected + NOISE_CARRIERS.powi(2)).sqrt();
        ratio.is_infinite() || self.others < expected - MIN_DEVIATIONS * deviation
    }
}

/// One site's side of the test.
struct Test<'a> {
    job: &'a CheckJob<'a>,
    sample: &'a VariantSample,
    scans: &'a Scans<'a>,
}

impl Test<'_> {
    /// Returns the `comparisons` that no other rule covers, and in which some site has enough people. It takes one
    /// round.
    async fn worth_testing<'c>(
        &self,
        comparisons: &'c [Comparison],
        sum: &mut impl SecureSum,
    ) -> Vec<&'c Comparison> {
        let (consortium, all) = (self.job.consortium, &self.scans.all);
        let has_people = |scan: usize| all[scan].has_people();
        let flags = |comparison: &Comparison| {
            let differing = self.scans.differing(comparison);
            let count = differing.as_ref().map_or(0, |it| it.count());
            let has_news = comparison.kind != Kind::Values || {
                let Comparison { whole, subtracted, .. } = comparison;
                let subtracted = subtracted.clone();
                let of_people = Comparison { whole: *whole, subtracted, kind: Kind::People };
                self.scans.differing(&of_people) != differing
            };
            let whole = all[comparison.whole].analysed.as_ref().zip(differing.as_ref());
            let cancels =
                whole.is_some_and(|(all, differing)| all.count_shared(differing) < all.count());
            let is_subtracted = comparison.subtracted.iter().copied().any(has_people);
            let in_group = [count > 0, has_people(comparison.whole), is_subtracted];
            let groups = consortium.groups.iter().map(|group| group.contains(consortium.me));
            let in_groups = groups.flat_map(move |is_member| in_group.map(|it| it && is_member));
            let has_enough = count >= self.min_carriers(comparison, differing.as_ref())
                && self.scans.could_expose_me(comparison);
            [count > 0, has_enough, has_news, cancels].into_iter().chain(in_groups)
        };
        let totals = count_sites(comparisons.par_iter().flat_map_iter(flags).collect(), sum).await;
        let is_worth_testing = |(comparison, totals): &(&Comparison, &[usize])| {
            let (&[differing, with_enough, with_news, cancelling], groups) =
                totals.split_first_chunk().expect("there are four such flags");
            // The rest of the pair check has asked for consent to a column that differs at one or two sites.
            let is_near = differing < MIN_SITES
                && comparison.kind == Kind::Values
                && !consortium.is_reduced();
            // The groups' rules for rows cover a difference of whole privacy groups.
            let splits_a_group = groups.chunks(3).any(|counts| !counts.contains(&0));
            [with_enough, with_news, cancelling].iter().all(|&sites| sites > 0)
                && !is_near
                && splits_a_group
        };
        let all = comparisons.iter().zip(totals.chunks(4 + 3 * consortium.groups.len()));
        all.filter(is_worth_testing).map(|it| it.0).collect()
    }

    /// Returns those `comparisons` in which some site dominates the people who differ at many variants. Each comes
    /// with the variants at which this site does. It takes two rounds.
    async fn dominated<'c>(
        &self,
        comparisons: &[&'c Comparison],
        sum: &mut impl SecureSum,
    ) -> Vec<(&'c Comparison, Vec<DominatedVariant>)> {
        let sites = sum.site_count();
        let measure = |comparison: &&Comparison| {
            let differing = self.scans.differing(comparison);
            let min_carriers = self.min_carriers(comparison, differing.as_ref());
            let spreads = differing.map(|it| match comparison.kind {
                Kind::Fills => self.sample.fills(&it),
                _ => self.sample.spreads(&it),
            });
            let own = (0..self.sample.len()).map(|at| spreads.as_ref().map(|all| all[at]));
            let noises =
                self.noises(comparison.members(), ("difference", comparison.kind as u8), sites);
            Vec::from_iter(own.zip(noises).map(|(own, noise)| {
                let sent = noise.disguise(own.map_or(0.0, |it| it.squares)) + Noise::bound(sites);
                (
                    own.filter(|it| it.reaches(min_carriers)),
                    (sent * UNITS_PER_CARRIER).round() as usize,
                )
            }))
        };
        let measured: Vec<_> = comparisons.par_iter().map(measure).collect();
        let mut mine = Counts::new(MAX_TOTAL);
        measured.iter().flatten().for_each(|&(_, sent)| mine.push(sent));
        let totals = mine.sum(sum).await;

        let offsets = (sites - 1) as f64 * Noise::bound(sites);
        let dominated = |row: usize, variant: usize| {
            let (own, sent) = measured[row][variant];
            let others = totals.get(row * self.sample.len() + variant).saturating_sub(sent);
            let others = others as f64 / UNITS_PER_CARRIER - offsets;
            let own = own?.squares;
            (own > MAX_ODDS * others).then_some(DominatedVariant { variant, own, others })
        };
        let dominated = Vec::from_iter(comparisons.iter().enumerate().map(|(row, comparison)| {
            let variants =
                if self.scans.could_expose_me(comparison) { self.sample.len() } else { 0 };
            Vec::from_iter((0..variants).filter_map(|variant| dominated(row, variant)))
        }));
        let sites =
            count_sites(dominated.iter().map(|it| self.are_many(it.len())).collect(), sum).await;
        comparisons
            .iter()
            .copied()
            .zip(dominated)
            .zip(sites)
            .filter(|it| it.1 > 0)
            .map(|it| it.0)
            .collect()
    }

    /// Returns, for each of the `scans` and each variant, the other sites' information as a multiple of this one's. It
    /// is `None` if the row would be withheld, as far as this site can tell. This takes one round.
    async fn published(&self, scans: &[usize], sum: &mut impl SecureSum) -> Vec<Vec<Option<f64>>> {
        let (sites, rules) = (sum.site_count(), self.job.consortium.rules);
        let measure = |&scan: &usize| {
            let comparisons::Scanned { analysed, sketch, .. } = &self.scans.all[scan];
            let (spreads, weight) =
                (analysed.as_ref().map(|it| self.sample.spreads(it)), rounded(sketch.variance));
            let [for_carriers, for_squares] =
                [0, 1].map(|it| self.noises([scan].into_iter(), ("scan", it), sites));
            Vec::from_iter(for_carriers.zip(for_squares).enumerate().map(
                |(at, (first, second))| {
                    let (carriers, squares) = spreads
                        .as_ref()
                        .map_or((0, 0.0), |all| (all[at].carriers, all[at].squares));
                    let counted = f64::from(carriers.min(rules.carriers_counted_per_site()));
                    (weight * squares, [counted + first.added, weight * second.disguise(squares)])
                },
            ))
        };
        let measured: Vec<_> = scans.par_iter().map(measure).collect();
        let totals = sum.sum_f64(measured.iter().flatten().flat_map(|it| it.1).collect()).await;
        let mut totals = totals.as_chunks().0.iter();
        let mut ratio = |&(own, [_, sent]): &(f64, [f64; 2])| {
            let &[carriers, information] = totals.next()?;
            let others = (information - sent) / (1.0 - MAX_BLUR / 2.0);
            let ratio = if own > 0.0 { others / own } else { f64::INFINITY };
            let has_carriers = carriers > f64::from(rules.min_carriers) - 1.5 * NOISE_CARRIERS;
            (has_carriers && MAX_ODDS * ratio >= 1.0).then_some(ratio)
        };
        measured.iter().map(|variants| variants.iter().map(&mut ratio).collect()).collect()
    }

    /// Returns how many carriers this site needs among the `differing` people of a comparison, to be exposed.
    fn min_carriers(&self, comparison: &Comparison, differing: Option<&People>) -> u32 {
        let are_its_cases = |people: &People| {
            let has_most = |scan: usize| self.scans.all[scan].sketch.share_of(people) > 0.5;
            people.count() <= MAX_FEW_CASES && comparison.members().any(has_most)
        };
        let usual = self.job.consortium.rules.min_carriers;
        if differing.is_some_and(are_its_cases) {
            usual.min(MIN_CARRIERS_OF_FEW_CASES)
        } else {
            usual
        }
    }

    /// Returns whether this many variants are more than a site may be exposed at.
    fn are_many(&self, variants: usize) -> bool {
        variants as f64 > MAX_EXPOSED_SHARE * self.sample.len() as f64
    }

    /// Returns the pair of columns by which a hold and a consent name a comparison. It has the newest scan, and
    /// the whole or else the newest stratum.
    fn pair_of(&self, comparison: &Comparison) -> (usize, Target) {
        let stratum = *comparison.subtracted.last().expect("a comparison subtracts a scan");
        let column = |scan: usize| match comparison.kind {
            Kind::Values => self.scans.all[scan].outcome,
            Kind::People | Kind::Fills => self.scans.all[scan].people,
            Kind::Alleles => self.scans.all[scan].counted,
        };
        let Target::Column(newest) = column(stratum.max(comparison.whole)) else {
            unreachable!("the newest scan of a comparison is one of the job's")
        };
        (newest, column(stratum.min(comparison.whole)))
    }

    /// Returns this site's noise for each variant. It follows from the recipes of the `scans`, so a repeat of a
    /// request gets the same verdict, and nothing to average.
    fn noises(
        &self,
        scans: impl Iterator<Item = usize>,
        purpose: (&str, u8),
        sites: usize,
    ) -> impl Iterator<Item = Noise> {
        let identify = |scan: usize| {
            let outcome = self.scans.all[scan].outcome;
            (self.job.definition_in(outcome).map(|it| &it.recipe), self.job.spec_of(outcome))
        };
        let subject =
            (self.job.view.blur_secret, purpose, BTreeSet::from_iter(scans.map(identify)));
        let draws = secret_draws(&subject, 2 * self.sample.len());
        (0..self.sample.len()).map(move |at| Noise {
            blur: MAX_BLUR * draws[2 * at],
            added: Noise::bound(sites) * (2.0 * draws[2 * at + 1] - 1.0),
        })
    }
}

/// What a site does to one of its numbers before it is added.
struct Noise {
    /// The part that is taken off, which hides the site's own variance where that is most of the total.
    blur: f64,
    added: f64,
}

impl Noise {
    /// Returns the most that each of this many `sites` adds or subtracts. Its noise is uniform.
    fn bound(sites: usize) -> f64 {
        NOISE_CARRIERS * (3.0 / (sites.max(2) - 1) as f64).sqrt()
    }

    fn disguise(&self, value: f64) -> f64 {
        value * (1.0 - self.blur) + self.added
    }
}

/// Returns this many numbers that are uniform in [0, 1), and follow from a `subject` that includes a secret.
fn secret_draws(subject: &impl serde::Serialize, count: usize) -> Vec<f64> {
    let (key, mut bytes) = (Digest::of("cofit draws for differences", subject), vec![0; 4 * count]);
    blake3::Hasher::new_keyed(&key.0).finalize_xof().fill(&mut bytes);
    let draw = |&bytes: &[u8; 4]| f64::from(u32::from_le_bytes(bytes)) / (1u64 << 32) as f64;
    bytes.as_chunks().0.iter().map(draw).collect()
}
