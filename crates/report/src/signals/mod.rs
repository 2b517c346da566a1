//! Finds a locus's independent signals by forward stepwise conditioning, and gives each a credible set
//! from approximate Bayes factors (Wakefield 2009; Maller et al. 2012).
//!
//! Nothing here runs a scan. [`Region::signals`] names the conditional scans that it lacks, and its caller
//! adds them and asks again.
//!
//! An ordinary row's chi-square is approximate, and a set's odds are exponential in it. So wherever
//! several variants contend for a signal, they are fitted again exactly.

mod flags;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use cofit_core::{Estimate, Outcome, VariantIndex};
use cofit_genotypes::{ChromosomeKey, Locus, VariantList, chromosome_key};

pub use self::flags::Flag;
use self::flags::may_lose_by_missing_calls;
pub(crate) use self::flags::without_estimate;
use crate::summary::{GENOME_WIDE_LOG10P, loci};
use crate::{Results, VariantStatus};

/// How far a region reaches beyond its significant variants.
const FLANK_BASES: u32 = 500_000;
/// The extended MHC on chromosome 6, in GRCh37 and GRCh38. Its linkage reaches too far for this method.
const MHC_POSITIONS: RangeInclusive<u32> = 25_000_000..=35_000_000;
/// A further signal needs a conditional p-value below 1e-6, as in FinnGen.
const MIN_SIGNAL_LOG10P: f64 = 6.0;
/// The most signals in a region.
const MAX_SIGNALS: usize = 10;
/// A variant whose squared standard error has grown by this factor is a proxy of earlier signals.
const MAX_VARIANCE_INFLATION: f64 = 10.0;
/// The prior variance of a causal variant's unconditioned Z score, which is susieR's default.
const PRIOR_Z_VARIANCE: f64 = 50.0;
/// The posterior probability that a credible set reaches.
const COVERAGE: f64 = 0.95;
/// A variant contends for a signal if its log odds against the best one are above minus this. A
/// thousand others then have under 0.04% of the probability.
const CONTENDING_LOG_ODDS: f64 = 15.0;
/// The relative error that the promised accuracy of `LOG10P` allows an ordinary row's chi-square.
const ORDINARY_ERROR: f64 = 1e-4;
/// Exact fits are tied if their log odds are within this of even.
const TIED_LOG_ODDS: f64 = 1e-6;
/// A variant that is called in a smaller share of the people can lose to a proxy that has more calls.
const MIN_CALL_RATE: f64 = 0.9;

/// The variants that a scan conditions on, in ascending order.
pub type Conditioning = Vec<VariantIndex>;

/// One or more neighbouring loci with their flanks, and the scans of them so far.
pub struct Region {
    /// The variants that have an estimate in the unconditioned scan, in ascending order.
    variants: Vec<VariantIndex>,
    /// That scan's estimates of `variants`.
    unconditioned: Vec<Estimate>,
    /// The numbers of people and cases that the scans have analysed.
    cohorts: BTreeSet<(u32, Option<u32>)>,
    /// Whether the region is in the MHC, and so gets only its lead.
    is_mhc: bool,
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
    estimates: Vec<Option<Estimate>>,
    /// Whether the contenders have been fitted again.
    is_refitted: bool,
    /// Whether a row was withheld or could not be fitted.
    lacks_rows: bool,
    /// Why the search cannot go on from this scan.
    obstacle: Option<&'static str>,
}

/// The scan that a region needs next, for some conditioning variants.
pub struct Step {
    /// The variants to fit, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// Whether they need exact fits.
    pub is_refit: bool,
}

/// An association that remains when conditioning on the earlier ones of its region.
#[derive(Debug, PartialEq)]
pub struct Signal {
    /// The variant with the highest chi-square at the step that found the signal.
    pub lead: VariantIndex,
    /// The variants of the 95% credible set with their posterior probabilities, the likeliest first. It
    /// is empty in the MHC, and if a scan that it needs was refused or is of no use.
    pub credible_set: Vec<(VariantIndex, f64)>,
    /// The reasons to doubt the signal or its set.
    pub flags: BTreeSet<Flag>,
    /// The variants outside the set that may be causal all the same, since they have no estimate or
    /// too few calls.
    pub lacking: BTreeSet<VariantIndex>,
}

impl Signal {
    /// Creates a signal without flags.
    pub fn new(lead: VariantIndex, credible_set: Vec<(VariantIndex, f64)>) -> Self {
        Self { lead, credible_set, flags: BTreeSet::new(), lacking: BTreeSet::new() }
    }
}

/// Where a [`Region`] lies.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct RegionSpan {
    /// The region's part of the variant list.
    pub variants: Range<VariantIndex>,
    /// Whether the region is in the MHC.
    pub is_mhc: bool,
}

/// Returns the regions around a scan's significant loci, in genome order.
pub fn regions(results: &Results) -> Vec<Region> {
    let spans = region_spans(&results.list, loci(results, GENOME_WIDE_LOG10P));
    spans.iter().map(|span| Region::new(span, |variant| results.get(variant))).collect()
}

/// Widens the `loci` and merges those that then overlap. The result is in genome order.
pub fn region_spans(list: &VariantList, mut loci: Vec<Locus>) -> Vec<RegionSpan> {
    let mut regions = Vec::new();
    loci.sort_by_key(|locus| locus.lead);
    for (name, all) in list.chromosomes() {
        let mhc = (chromosome_key(&name) == ChromosomeKey::Autosome(6)).then_some(MHC_POSITIONS);
        let mut spans = Vec::<(u32, u32, bool)>::new();
        for locus in loci.iter().filter(|locus| all.contains(&locus.lead)) {
            let start = locus.start.saturating_sub(FLANK_BASES);
            let end = locus.end.saturating_add(FLANK_BASES);
            let (start, end, is_mhc) = match mhc.clone().map(RangeInclusive::into_inner) {
                None => (start, end, false),
                Some((first, _)) if locus.end < first => (start, end.min(first - 1), false),
                Some((_, last)) if locus.start > last => (start.max(last + 1), end, false),
                Some(_) => (locus.start, locus.end, true),
            };
            match spans.last_mut().filter(|last| start <= last.1) {
                Some(last) => last.1 = end,
                None => spans.push((start, end, is_mhc)),
            }
        }
        regions.extend(spans.into_iter().map(|(start, end, is_mhc)| {
            let first = list.partition_point(&all, |at| at < start);
            RegionSpan { variants: first..list.partition_point(&all, |at| at <= end), is_mhc }
        }));
    }
    regions
}

impl Region {
    /// Creates a region from the unconditioned scan, whose `row` of each variant is given.
    pub fn new<'a>(span: &RegionSpan, row: impl Fn(VariantIndex) -> VariantStatus<'a>) -> Self {
        let (all, is_mhc) = (span.variants.clone(), span.is_mhc);
        let gaps = without_estimate(all.clone(), &row).collect();
        let variants = Vec::from_iter(all.filter(|&it| row(it).estimate().is_some()));
        let call_rate = |row: VariantStatus| {
            Some(f64::from(row.calls()?.samples) / f64::from(row.site_set()?.people))
        };
        let call_rates = variants.iter().map(|&it| call_rate(row(it)).unwrap_or(1.0)).collect();
        let estimates = Vec::from_iter(variants.iter().map(|&it| row(it).estimate()));
        Self {
            unconditioned: estimates.iter().flatten().copied().collect(),
            cohorts: variants.iter().filter_map(|&it| cohort(row(it))).collect(),
            variants,
            is_mhc,
            gaps,
            call_rates,
            scans: BTreeMap::from([(Vec::new(), Scan { estimates, ..Scan::default() })]),
            substitutes: BTreeMap::new(),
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
    /// The search stops here if a proxy could take the place of a better variant. That happens if a row
    /// is missing while anything may still be associated, or if a substitute leaves its lead associated.
    pub fn add_scan<'a>(
        &mut self,
        given: Conditioning,
        row: impl Fn(u32, VariantIndex) -> VariantStatus<'a>,
    ) {
        let Step { variants, is_refit } = self.step(&given);
        let mut scan = self.scans.remove(&given).unwrap_or_default();
        scan.estimates.resize(self.variants.len(), None);
        scan.is_refitted = is_refit;
        let mut may_have_signal = false;
        for (place, variant) in (0..).zip(variants) {
            let (row, at) =
                (row(place, variant), self.variants.partition_point(|&it| it < variant));
            // A given variant needs no row. It has none if it separates all of its carriers.
            let is_unknown = matches!(
                row,
                VariantStatus::Published(_, Outcome::Withheld(_) | Outcome::NoConvergence(_))
            ) && !given.contains(&variant);
            let known = if is_unknown { Some(self.unconditioned[at]) } else { row.estimate() };
            let is_associated = known.is_some_and(|it| it.log10p > MIN_SIGNAL_LOG10P);
            let is_replaced = self.substitutes.get(&variant).is_some_and(|it| given.contains(it));
            if is_replaced && is_associated {
                scan.obstacle = Some("a lead is still associated given the variant in its place");
            }
            may_have_signal |= is_associated;
            scan.lacks_rows |= is_unknown;
            scan.estimates[at] = row.estimate();
            self.cohorts.extend(cohort(row));
        }
        if scan.lacks_rows && may_have_signal {
            scan.obstacle = Some("a conditional scan withheld a variant or could not fit it");
        }
        self.scans.insert(given, scan);
    }

    /// Notes that the sites refused the scan that conditions on `given`.
    pub fn add_refusal(&mut self, given: Conditioning) {
        self.scans.entry(given).or_default().obstacle = Some("the sites refused a scan");
    }

    /// Notes that the scan that conditions on `given` could not be fitted.
    pub fn add_failure(&mut self, given: Conditioning) {
        self.scans.entry(given).or_default().obstacle = Some("a conditional scan failed");
    }

    /// Returns the region's signals, in the order in which they were found.
    ///
    /// # Errors
    ///
    /// Returns the scans that [`Self::add_scan`] must be given first.
    pub fn signals(&self) -> Result<Vec<Signal>, Vec<Conditioning>> {
        let mut signals = self.search()?;
        let leads = Vec::from_iter(signals.iter().map(|signal| signal.lead));
        for signal in &mut signals {
            let others = self.conditioning(leads.iter().filter(|&&other| other != signal.lead));
            let scan = self.scans.get(&others).filter(|_| !signal.credible_set.is_empty());
            let mut lacking = scan.map_or_else(Vec::new, |scan| self.short_of_calls(scan));
            lacking.retain(|it| signal.credible_set.iter().all(|member| member.0 != it.0));
            lacking.extend(&self.gaps);
            (signal.lacking, signal.flags) = lacking.into_iter().unzip();
            signal.flags.extend(self.doubts(leads.len()).into_iter().map(|it| it.0));
        }
        Ok(signals)
    }

    /// Does what [`Self::signals`] does, but sets no flags.
    fn search(&self) -> Result<Vec<Signal>, Vec<Conditioning>> {
        let without_set = |lead| Signal::new(lead, Vec::new());
        let mut leads = Vec::new();
        while leads.len() < MAX_SIGNALS {
            let given = self.conditioning(leads.iter());
            let Some(scan) = self.scans.get(&given) else { return Err(vec![given]) };
            let lead = self.next_lead(scan, &given);
            if self.is_mhc || scan.obstacle.is_some() {
                leads.extend(lead.filter(|_| given.is_empty()));
                return Ok(leads.into_iter().map(without_set).collect());
            }
            match lead {
                Some(_) if self.is_awaited(&given) => return Err(vec![given]),
                Some(lead) => leads.push(lead),
                None => break,
            }
        }
        let others = |lead| self.conditioning(leads.iter().filter(|&&other| other != lead));
        let needed = leads.iter().map(|&lead| others(lead));
        let missing = Vec::from_iter(needed.filter(|given| self.is_awaited(given)));
        let signal = |&lead: &VariantIndex| match &self.scans[&others(lead)] {
            scan if scan.lacks_rows || scan.obstacle.is_some() => without_set(lead),
            scan => Signal::new(lead, self.credible_set(scan)),
        };
        if missing.is_empty() { Ok(leads.iter().map(signal).collect()) } else { Err(missing) }
    }

    /// Has later scans condition on `earlier` wherever they would have on `refused`. Returns false, and
    /// changes nothing, if `earlier` has itself been replaced, so that replacements cannot go in a circle.
    pub fn substitute(&mut self, refused: VariantIndex, earlier: VariantIndex) -> bool {
        if refused == earlier || self.substitutes.contains_key(&earlier) {
            return false;
        }
        self.substitutes.values_mut().filter(|it| **it == refused).for_each(|it| *it = earlier);
        self.substitutes.insert(refused, earlier);
        true
    }

    /// Says what a reader of the region's `signals` should know, in phrases that follow "locus 3".
    pub fn caveats(
        &self,
        signals: &[Signal],
        name: impl Fn(VariantIndex) -> String,
    ) -> Vec<String> {
        let withheld = self.gaps.iter().filter(|it| it.1 == Flag::Withheld).count();
        let has_set = signals.iter().any(|signal| !signal.credible_set.is_empty());
        let lacking = BTreeSet::from_iter(signals.iter().flat_map(|signal| &signal.lacking));
        let gaps = [
            (withheld, "has withheld variants, of which no set can hold any"),
            (
                self.gaps.len() - withheld,
                "has variants that the scan left out or could not fit, which no set can hold",
            ),
            (
                lacking.len().saturating_sub(self.gaps.len()),
                "has variants that a set may lack only because of their missing calls",
            ),
        ];
        let gaps = gaps.into_iter().filter(|it| it.0 > 0 && has_set);
        let doubts = self.doubts(signals.len()).into_iter().filter(|it| it.0 != Flag::Substituted);
        let substitutes = self.substitutes.iter().map(|(&lead, &earlier)| {
            let (lead, earlier) = (name(lead), name(earlier));
            format!("is conditioned on {earlier} in place of {lead}, as too few people differ")
        });
        let gaps = gaps.map(|(count, what)| format!("{what} ({count})"));
        doubts.map(|it| it.1).chain(gaps).chain(substitutes).collect()
    }

    /// Returns the flags that all of a region's `signals` have apart from its gaps, each with its phrase.
    fn doubts(&self, signals: usize) -> Vec<(Flag, String)> {
        let obstacles = BTreeSet::from_iter(self.scans.values().filter_map(|it| it.obstacle));
        let mut rows = self.unconditioned.iter().zip(&self.call_rates);
        let doubts = [
            (self.is_mhc, Flag::Mhc, "is in the MHC, so it has only its lead"),
            (
                self.scans.values().any(|it| it.lacks_rows) && obstacles.is_empty(),
                Flag::NoEstimate,
                "was searched without some variants, which a conditional scan withheld or could not fit",
            ),
            (
                self.cohorts.len() > 1,
                Flag::OtherPeople,
                "was conditioned in other people than the scan analysed, without those whose case \
                 status its leads predict exactly",
            ),
            (
                signals == MAX_SIGNALS,
                Flag::ManySignals,
                "may have more signals than the ten that are sought",
            ),
            (
                rows.any(|(it, &rate)| it.log10p >= GENOME_WIDE_LOG10P && rate < MIN_CALL_RATE),
                Flag::FewCalls,
                "has a significant variant that is called in under 90% of the people, so its \
                 signals and sets may mislead",
            ),
            (
                !self.substitutes.is_empty(),
                Flag::Substituted,
                "is conditioned on a lead's near copy",
            ),
        ];
        let unfinished =
            obstacles.iter().map(|why| (Flag::Unfinished, format!("is unfinished, because {why}")));
        unfinished.chain(doubts.iter().filter(|it| it.0).map(|it| (it.1, it.2.into()))).collect()
    }

    /// Returns the variants that the set from `scan` might hold if they were called in everybody.
    fn short_of_calls(&self, scan: &Scan) -> Vec<(VariantIndex, Flag)> {
        let top = scan.estimates.iter().flatten().map(|it| it.chisq).fold(0.0, f64::max);
        let rows = self.variants.iter().zip(&scan.estimates).zip(&self.call_rates);
        let short = rows.filter(|&((_, estimate), &rate)| {
            estimate.is_some_and(|it| may_lose_by_missing_calls(it.chisq, rate, top))
        });
        short.map(|((&variant, _), _)| (variant, Flag::FewCalls)).collect()
    }

    fn covariate_for(&self, lead: VariantIndex) -> VariantIndex {
        self.substitutes.get(&lead).copied().unwrap_or(lead)
    }

    fn conditioning<'a>(&self, leads: impl Iterator<Item = &'a VariantIndex>) -> Conditioning {
        let mut given = Vec::from_iter(leads.map(|&lead| self.covariate_for(lead)));
        given.sort_unstable();
        given
    }

    /// Returns whether the scan on `given` has yet to run, or to have its contenders fitted again.
    fn is_awaited(&self, given: &Conditioning) -> bool {
        self.scans.get(given).is_none_or(|scan| {
            !scan.is_refitted && scan.obstacle.is_none() && self.contenders(scan, given).len() > 1
        })
    }

    /// Iterates over the variants that `scan` fitted, each with its estimate and its variance inflation.
    fn fitted(&self, scan: &Scan) -> impl Iterator<Item = (VariantIndex, Estimate, f64)> {
        let rows = self.variants.iter().zip(&scan.estimates).zip(&self.unconditioned);
        rows.filter_map(|((&variant, &now), before)| {
            Some((variant, now?, (now?.se / before.se).powi(2)))
        })
    }

    /// Returns the variants that may lead a further signal, each with its log likelihood ratio.
    fn candidates(&self, scan: &Scan, given: &Conditioning) -> Vec<(VariantIndex, f64)> {
        let candidates = self.fitted(scan).filter(|&(variant, estimate, inflation)| {
            estimate.log10p > MIN_SIGNAL_LOG10P
                && inflation < MAX_VARIANCE_INFLATION
                && !given.contains(&self.covariate_for(variant))
        });
        candidates.map(|(variant, estimate, _)| (variant, estimate.chisq / 2.0)).collect()
    }

    fn log_bayes_factors(&self, scan: &Scan) -> Vec<(VariantIndex, f64)> {
        Vec::from_iter(self.fitted(scan).map(|(variant, estimate, inflation)| {
            let ratio = PRIOR_Z_VARIANCE / inflation;
            (variant, 0.5 * (estimate.chisq * ratio / (1.0 + ratio) - libm::log1p(ratio)))
        }))
    }

    /// Returns the variants whose exact fits could change the lead or the set, in ascending order.
    fn contenders(&self, scan: &Scan, given: &Conditioning) -> Vec<VariantIndex> {
        let margin = |best: f64| CONTENDING_LOG_ODDS + 2.0 * ORDINARY_ERROR * best;
        let rankings = [self.candidates(scan, given), self.log_bayes_factors(scan)];
        Vec::from_iter(BTreeSet::from_iter(rankings.iter().flat_map(|it| near_best(it, margin))))
    }

    fn next_lead(&self, scan: &Scan, given: &Conditioning) -> Option<VariantIndex> {
        near_best(&self.candidates(scan, given), |_| TIED_LOG_ODDS).next()
    }

    fn credible_set(&self, scan: &Scan) -> Vec<(VariantIndex, f64)> {
        let mut set = self.log_bayes_factors(scan);
        set.sort_by(|a, b| b.1.total_cmp(&a.1));
        let largest = set.first().map_or(0.0, |it| it.1);
        set.iter_mut().for_each(|it| it.1 = libm::exp(it.1 - largest));
        let total: f64 = set.iter().map(|it| it.1).sum();
        set.iter_mut().for_each(|it| it.1 /= total);
        let (mut covered, mut last) = (0.0, 0.0);
        set.retain(|&(_, probability)| {
            let is_needed = covered < COVERAGE || probability >= last * (1.0 - TIED_LOG_ODDS);
            if is_needed {
                (covered, last) = (covered + probability, probability);
            }
            is_needed
        });
        set
    }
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
