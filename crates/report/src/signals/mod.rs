//! Finds a locus's independent signals by stepwise conditioning, and gives each a credible set
//! from approximate Bayes factors (Wakefield 2009; Maller et al. 2012).
//!
//! Nothing here runs a scan. [`Region::signals`] names the conditional scans that it lacks, and its caller
//! adds them and asks again.
//!
//! An ordinary row's chi-square is approximate, and a set's odds are exponential in it. So wherever
//! several variants contend for a signal, they are fitted again exactly.

mod coloc;
mod doubts;
mod flags;
mod selection;
mod spans;
mod unadjusted;

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Estimate, Method, NamedVariant, Outcome, VariantIndex};

pub use self::coloc::{ColocPriors, colocalise};
pub use self::flags::Flag;
pub(crate) use self::flags::without_estimate;
use self::selection::Lead;
pub use self::spans::{RegionSpan, region_spans};
use crate::VariantStatus;
use crate::summary::GENOME_WIDE_LOG10P;

/// A variant whose squared standard error has grown by this factor is a proxy of earlier signals.
const MAX_VARIANCE_INFLATION: f64 = 10.0;
/// The prior variance of a causal variant's unconditioned Z score, which is susieR's default.
const PRIOR_Z_VARIANCE: f64 = 50.0;
/// A variant contends for a signal if its log odds against the best one are above minus this. A
/// thousand others then have under 0.04% of the probability.
const CONTENDING_LOG_ODDS: f64 = 15.0;
/// The relative error that the promised accuracy of `LOG10P` allows an ordinary row's chi-square.
const ORDINARY_ERROR: f64 = 1e-4;
/// Exact fits are tied if their log odds are within this of even.
const TIED_LOG_ODDS: f64 = 1e-6;

/// The thresholds of a search.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Thresholds {
    /// The -log10 p that makes a locus.
    pub locus_log10p: f64,
    /// The conditional -log10 p that a further signal must exceed.
    pub signal_log10p: f64,
    /// The posterior probability that a credible set reaches.
    pub coverage: f64,
    /// The most signals in a region.
    pub max_signals: usize,
}

/// A further signal needs a p-value below 1e-6, as in FinnGen.
impl Default for Thresholds {
    fn default() -> Self {
        let locus_log10p = GENOME_WIDE_LOG10P;
        Self { locus_log10p, signal_log10p: 6.0, coverage: 0.95, max_signals: 10 }
    }
}

/// The variants that a scan conditions on, in ascending order.
pub type Conditioning = Vec<VariantIndex>;

/// One or more neighbouring loci with their flanks, and the scans of them so far.
#[derive(Default)]
pub struct Region {
    thresholds: Thresholds,
    /// The variants that have an estimate in the unconditioned scan, in ascending order.
    variants: Vec<VariantIndex>,
    /// That scan's estimates of `variants`.
    unconditioned: Vec<Estimate>,
    /// The numbers of people and cases that the scans have analysed.
    cohorts: BTreeSet<(u32, Option<u32>)>,
    /// Whether the region is in the MHC, and so gets only its lead.
    is_mhc: bool,
    /// Whether the search runs on later data than those of the scan that found the region.
    pub is_on_later_data: bool,
    /// Whether the scan itself is conditioned on a variant here that many people lack.
    has_uncalled_condition: bool,
    /// The region's other variants, each with the reason why it has no estimate.
    gaps: Vec<(VariantIndex, Flag)>,
    /// For each of `variants`, the share of the people in whom it is called.
    call_rates: Vec<f64>,
    scans: BTreeMap<Conditioning, Scan>,
    /// The variant to condition on in place of a lead that is nearly identical to it.
    substitutes: BTreeMap<VariantIndex, VariantIndex>,
}

/// What is known of a region's variants, given some of them.
#[derive(Default)]
struct Scan {
    /// This is empty if the scan is of no use.
    estimates: Vec<Option<Estimate>>,
    /// Whether the contenders have been fitted again, or cannot be.
    is_refitted: bool,
    /// The variants whose rows were withheld or could not be fitted.
    without_row: Vec<VariantIndex>,
    /// The variants that may be associated only because a given one lacks calls.
    passed_over: Vec<VariantIndex>,
    /// Why the scan is of no use, or its contenders were not fitted again.
    obstacle: Option<&'static str>,
}

/// The scan that a region needs next, for some conditioning variants.
pub struct Step {
    /// The variants to fit, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// Whether they need exact fits.
    pub is_refit: bool,
}

/// An association that remains when conditioning on the other ones of its region.
#[derive(Debug, Default, PartialEq)]
pub struct Signal {
    /// The variant with the highest chi-square at the step that found the signal.
    pub lead: VariantIndex,
    /// The variants on which its estimate and its set are conditioned. They stand for the region's other
    /// signals, or for only the earlier ones if that scan is not to be had.
    pub given: Conditioning,
    /// The lead's estimate, conditioned on those.
    pub estimate: Option<Estimate>,
    /// The log Bayes factor of each variant that the set could hold, in ascending order of the variants.
    pub log_bayes_factors: Vec<(VariantIndex, f64)>,
    /// The variants of the credible set with their posterior probabilities, the likeliest first. It is
    /// empty in the MHC.
    pub credible_set: Vec<(VariantIndex, f64)>,
    /// The reasons to doubt the signal or its set.
    pub flags: BTreeSet<Flag>,
    /// The variants outside the set that may be causal all the same, each with the reason.
    pub lacking: BTreeMap<VariantIndex, Flag>,
}

impl Signal {
    /// Creates a signal of which only the lead is known.
    pub fn new(lead: VariantIndex) -> Self {
        Self { lead, ..Self::default() }
    }
}

impl Region {
    /// Creates a region from the scan that found it, whose `row` of each variant is given. That scan may
    /// itself be `conditioned_on` some variants.
    pub fn new<'a>(
        span: &RegionSpan,
        thresholds: Thresholds,
        conditioned_on: &[NamedVariant],
        row: impl Fn(VariantIndex) -> VariantStatus<'a>,
    ) -> Self {
        let (all, is_mhc) = (span.variants.clone(), span.is_mhc);
        let gaps = without_estimate(all.clone(), &row).collect();
        let variants = Vec::from_iter(all.filter(|&it| row(it).estimate().is_some()));
        let call_rate = |variant| {
            let (calls, sites) = (row(variant).calls(), row(variant).site_set());
            calls.zip(sites).map_or(1.0, |it| f64::from(it.0.samples) / f64::from(it.1.people))
        };
        let estimates = Vec::from_iter(variants.iter().map(|&it| row(it).estimate()));
        Self {
            thresholds,
            unconditioned: estimates.iter().flatten().copied().collect(),
            cohorts: variants.iter().filter_map(|&it| cohort(row(it))).collect(),
            call_rates: variants.iter().map(|&it| call_rate(it)).collect(),
            has_uncalled_condition: conditioned_on.iter().any(|it| {
                span.variants.contains(&it.variant)
                    && call_rate(it.variant) < unadjusted::MIN_CONDITION_CALL_RATE
            }),
            variants,
            is_mhc,
            gaps,
            scans: BTreeMap::from([(Vec::new(), Scan { estimates, ..Scan::default() })]),
            ..Self::default()
        }
    }

    /// Describes the scan on `given` that [`Self::signals`] has asked for.
    pub fn step(&self, given: &Conditioning) -> Step {
        match self.scans.get(given) {
            None => Step { variants: self.variants.clone(), is_refit: false },
            Some(scan) => Step { variants: self.contenders(scan, given), is_refit: true },
        }
    }

    /// Adds the scan of [`Self::step`]. `row` is asked for each of its variants, by its place among
    /// those and its number.
    ///
    /// The scan is of no use if a substitute leaves its lead associated, since a proxy of the lead would
    /// then pass for a further signal.
    pub fn add_scan<'a>(
        &mut self,
        given: Conditioning,
        row: impl Fn(u32, VariantIndex) -> VariantStatus<'a>,
    ) {
        let Step { variants, is_refit } = self.step(&given);
        let mut scan = self.scans.remove(&given).unwrap_or_default();
        scan.estimates.resize(self.variants.len(), None);
        scan.is_refitted = is_refit;
        let mut leaves_lead = false;
        for (place, variant) in (0..).zip(variants) {
            let (row, at) = (row(place, variant), self.place_of(variant).expect("it has a row"));
            self.cohorts.extend(cohort(row));
            // A given variant needs no row. It has none if it separates all of its carriers.
            let is_unknown = matches!(
                row,
                VariantStatus::Published(_, Outcome::Withheld(_) | Outcome::NoConvergence(_))
            ) && !given.contains(&variant);
            let known = if is_unknown { Some(self.unconditioned[at]) } else { row.estimate() };
            leaves_lead |= known.is_some_and(|it| it.log10p > self.thresholds.signal_log10p)
                && self.substitutes.get(&variant).is_some_and(|it| given.contains(it));
            if is_refit {
                scan.estimates[at] = row.estimate().or(scan.estimates[at]);
            } else if is_unknown {
                scan.without_row.push(variant);
            } else if row.estimate().is_some_and(|it| self.is_unadjusted(&given, at, it)) {
                scan.passed_over.push(variant);
            } else {
                scan.estimates[at] = row.estimate();
            }
        }
        if leaves_lead {
            let obstacle = Some("a lead may still be associated given the variant in its place");
            scan = Scan { obstacle, ..Scan::default() };
        }
        self.scans.insert(given, scan);
    }

    /// Notes that the sites refused the scan that conditions on `given`.
    pub fn add_refusal(&mut self, given: Conditioning) {
        self.add_obstacle(given, "the sites refused a scan");
    }

    /// Notes that the scan that conditions on `given` could not be fitted.
    pub fn add_failure(&mut self, given: Conditioning) {
        self.add_obstacle(given, "a conditional scan failed");
    }

    /// Notes that the scan that conditions on `given` is held or has been interrupted, or waits for such a one.
    pub fn add_stop(&mut self, given: Conditioning) {
        self.add_obstacle(given, "a conditional scan has yet to run");
    }

    fn add_obstacle(&mut self, given: Conditioning, obstacle: &'static str) {
        let scan = self.scans.entry(given).or_default();
        (scan.obstacle, scan.is_refitted) = (Some(obstacle), true);
    }

    /// Returns the region's signals, in the order in which they were found.
    ///
    /// # Errors
    ///
    /// Returns the scans that [`Self::add_scan`] must be given first.
    pub fn signals(&self) -> Result<Vec<Signal>, Vec<Conditioning>> {
        let (leads, awaited) = self.select_leads();
        if !awaited.is_empty() {
            return Err(awaited);
        } else if self.is_mhc {
            return Ok(self.with_flags(leads.iter().map(|it| Signal::new(it.variant)).collect()));
        }
        let signal = |lead: &Lead| {
            let others = self.others(&leads, lead);
            let is_usable = self.fitted(&self.scans[&others]).next().is_some();
            let given = if is_usable { others } else { lead.found_given.clone() };
            let scan = &self.scans[&given];
            let log_bayes_factors = self.log_bayes_factors(scan);
            Signal {
                estimate: self.estimate_in(scan, lead.variant),
                credible_set: credible_set(&log_bayes_factors, self.thresholds.coverage),
                log_bayes_factors,
                given,
                ..Signal::new(lead.variant)
            }
        };
        Ok(self.with_flags(leads.iter().map(signal).collect()))
    }

    /// Has later scans condition on `earlier` wherever they would have on `refused`. Returns false, and
    /// changes nothing, if `earlier` has itself been replaced, so that replacements cannot go in a circle,
    /// or if it stands for another signal.
    pub fn substitute(&mut self, refused: VariantIndex, earlier: VariantIndex) -> bool {
        let is_used = self.scans.keys().any(|given| given.contains(&earlier))
            || self.select_leads().0.iter().any(|lead| lead.variant == earlier);
        let is_of_another = is_used && self.covariate_for(refused) != earlier;
        if refused == earlier || is_of_another || self.substitutes.contains_key(&earlier) {
            return false;
        }
        self.substitutes.values_mut().filter(|it| **it == refused).for_each(|it| *it = earlier);
        self.substitutes.insert(refused, earlier);
        true
    }

    fn place_of(&self, variant: VariantIndex) -> Option<usize> {
        self.variants.binary_search(&variant).ok()
    }

    fn covariate_for(&self, lead: VariantIndex) -> VariantIndex {
        self.substitutes.get(&lead).copied().unwrap_or(lead)
    }

    fn estimate_in(&self, scan: &Scan, variant: VariantIndex) -> Option<Estimate> {
        *scan.estimates.get(self.place_of(variant)?)?
    }

    /// Returns whether the scan on `given` has yet to run, or to have its contenders fitted again.
    fn is_awaited(&self, given: &Conditioning) -> bool {
        let has_contenders = |scan| self.contenders(scan, given).len() > 1;
        self.scans.get(given).is_none_or(|scan| !scan.is_refitted && has_contenders(scan))
    }

    /// Iterates over the variants that `scan` fitted, each with its estimate and its variance inflation.
    fn fitted(&self, scan: &Scan) -> impl Iterator<Item = (VariantIndex, Estimate, f64)> {
        let rows = self.variants.iter().zip(&scan.estimates).zip(&self.unconditioned);
        rows.filter_map(|((&variant, &now), &before)| {
            Some((variant, now?, inflation(now?, before)))
        })
    }

    /// Returns the variants that may lead a further signal, each with its log likelihood ratio. A region
    /// has a first signal whatever the threshold for further ones.
    fn candidates(&self, scan: &Scan, given: &Conditioning) -> Vec<(VariantIndex, f64)> {
        let candidates = self.fitted(scan).filter(|&(variant, estimate, inflation)| {
            (given.is_empty() || estimate.log10p > self.thresholds.signal_log10p)
                && inflation < MAX_VARIANCE_INFLATION
                && !given.contains(&self.covariate_for(variant))
        });
        candidates.map(|(variant, estimate, _)| (variant, self.deviance(estimate) / 2.0)).collect()
    }

    /// Returns twice the log likelihood ratio of a variant's fit against that without it.
    ///
    /// A linear row has Student's t², which divides by the variance that the variant itself leaves. It
    /// overstates the odds between two variants by the factor 1 / (1 − r²) of the trait that they explain.
    fn deviance(&self, estimate: Estimate) -> f64 {
        match (estimate.method, self.cohorts.last()) {
            (Method::LeastSquares, Some(&(people, _))) => {
                f64::from(people) * libm::log1p(estimate.chisq / f64::from(people))
            }
            _ => estimate.chisq,
        }
    }

    fn log_bayes_factors(&self, scan: &Scan) -> Vec<(VariantIndex, f64)> {
        Vec::from_iter(self.fitted(scan).map(|(variant, estimate, inflation)| {
            let ratio = PRIOR_Z_VARIANCE / inflation;
            (variant, 0.5 * (self.deviance(estimate) * ratio / (1.0 + ratio) - libm::log1p(ratio)))
        }))
    }

    /// Returns the variants whose exact fits could change the lead or the set, in ascending order.
    fn contenders(&self, scan: &Scan, given: &Conditioning) -> Vec<VariantIndex> {
        let margin = |best: f64| CONTENDING_LOG_ODDS + 2.0 * ORDINARY_ERROR * best;
        let rankings = [self.candidates(scan, given), self.log_bayes_factors(scan)];
        Vec::from_iter(BTreeSet::from_iter(rankings.iter().flat_map(|it| near_best(it, margin))))
    }
}

/// Returns the likeliest variants that together reach `coverage`, and those that are tied with the last.
fn credible_set(
    log_bayes_factors: &[(VariantIndex, f64)],
    coverage: f64,
) -> Vec<(VariantIndex, f64)> {
    let mut set = log_bayes_factors.to_vec();
    set.sort_by(|a, b| b.1.total_cmp(&a.1));
    let largest = set.first().map_or(0.0, |it| it.1);
    set.iter_mut().for_each(|it| it.1 = libm::exp(it.1 - largest));
    let total: f64 = set.iter().map(|it| it.1).sum();
    set.iter_mut().for_each(|it| it.1 /= total);
    let (mut covered, mut last) = (0.0, 0.0);
    set.retain(|&(_, probability)| {
        let is_needed = covered < coverage || probability >= last * (1.0 - TIED_LOG_ODDS);
        if is_needed {
            (covered, last) = (covered + probability, probability);
        }
        is_needed
    });
    set
}

/// Returns the factor by which conditioning has raised a variant's squared standard error.
fn inflation(conditioned: Estimate, unconditioned: Estimate) -> f64 {
    (conditioned.se / unconditioned.se).powi(2)
}

/// Iterates over the variants whose score is within `margin(best)` of the best one.
fn near_best(
    scores: &[(VariantIndex, f64)],
    margin: impl Fn(f64) -> f64,
) -> impl Iterator<Item = VariantIndex> {
    let best = scores.iter().map(|it| it.1).fold(f64::MIN, f64::max);
    let least = best - margin(best);
    scores.iter().filter(move |it| it.1 >= least).map(|it| it.0)
}

fn cohort(row: VariantStatus) -> Option<(u32, Option<u32>)> {
    row.site_set().map(|sites| (sites.people, sites.cases))
}

#[cfg(test)]
mod tests;
