//! Finds a locus's independent signals by forward stepwise conditioning, and gives each a credible set
//! from approximate Bayes factors (Wakefield 2009; Maller et al. 2012).
//!
//! Nothing here runs a scan. [`Region::signals`] names the conditional scans that it lacks, and its caller
//! adds them and asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use cofit_core::{Estimate, Outcome, VariantIndex};
use cofit_genotypes::{ChromosomeKey, Locus, VariantList, chromosome_key};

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
/// A variant that is called in a smaller share of the people can lose to a proxy that has more calls.
const MIN_CALL_RATE: f64 = 0.9;

/// The variants that a scan conditions on, in ascending order.
pub type Conditioning = Vec<VariantIndex>;

/// One or more neighbouring loci with their flanks, and the scans of them so far.
pub struct Region {
    /// The variants that have an estimate in the unconditioned scan, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// Whether the region is in the MHC, and so gets only its lead.
    is_mhc: bool,
    /// Whether the unconditioned scan left out a variant of the region, or failed to fit one.
    has_gaps: bool,
    /// Whether a significant variant is called in under 90% of the people.
    has_low_call_rate: bool,
    /// Each scan's estimates of `variants`, or why the search cannot go on from that scan.
    scans: BTreeMap<Conditioning, Result<Vec<Option<Estimate>>, &'static str>>,
    /// Whether a conditional scan has withheld a row or failed to fit one.
    lacks_rows: bool,
    /// The variant to condition on in place of a lead that is nearly identical to it.
    substitutes: BTreeMap<VariantIndex, VariantIndex>,
}

/// An association that remains when conditioning on the earlier ones of its region.
#[derive(Debug, PartialEq)]
pub struct Signal {
    /// The variant with the highest chi-square at the step that found the signal.
    pub lead: VariantIndex,
    /// The variants of the 95% credible set with their posterior probabilities, the likeliest first. It
    /// is empty in the MHC, and if a scan that it needs was refused or is of no use.
    pub credible_set: Vec<(VariantIndex, f64)>,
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
        let has_gaps = all.clone().map(&row).any(|row| {
            matches!(
                row,
                VariantStatus::Unasked | VariantStatus::Published(_, Outcome::NoConvergence(_))
            )
        });
        let variants = Vec::from_iter(all.filter(|&it| row(it).estimate().is_some()));
        let has_low_call_rate = variants.iter().map(|&it| row(it)).any(|row| {
            row.estimate().is_some_and(|it| it.log10p >= GENOME_WIDE_LOG10P)
                && row.calls().zip(row.site_set()).is_some_and(|(calls, sites)| {
                    f64::from(calls.samples) < MIN_CALL_RATE * f64::from(sites.people)
                })
        });
        let estimates = variants.iter().map(|&it| row(it).estimate()).collect();
        let scans = BTreeMap::from([(Vec::new(), Ok(estimates))]);
        let substitutes = BTreeMap::new();
        Self {
            variants,
            is_mhc,
            has_gaps,
            has_low_call_rate,
            scans,
            lacks_rows: false,
            substitutes,
        }
    }

    /// Adds the scan that conditions on `given`. `row` is asked for each of [`Self::variants`], by its
    /// place among those and its number.
    ///
    /// The search stops here if a proxy would take the place of a better variant. That happens if an
    /// associated variant is withheld or does not converge, or if a substitute leaves its lead associated.
    pub fn add_scan<'a>(
        &mut self,
        given: Conditioning,
        row: impl Fn(u32, VariantIndex) -> VariantStatus<'a>,
    ) {
        let is_associated =
            |it: Option<Estimate>| it.is_some_and(|it| it.log10p > MIN_SIGNAL_LOG10P);
        let unconditioned = self.scans[&Vec::new()].iter().flatten();
        let (mut estimates, mut obstacle) = (Vec::new(), None);
        for ((place, &variant), &before) in (0..).zip(&self.variants).zip(unconditioned) {
            let row = row(place, variant);
            // A given variant needs no row. It has none if it separates all of its carriers.
            let is_unknown = matches!(
                row,
                VariantStatus::Published(_, Outcome::Withheld(_) | Outcome::NoConvergence(_))
            ) && !given.contains(&variant);
            let is_replaced = self.substitutes.get(&variant).is_some_and(|it| given.contains(it));
            if is_unknown && is_associated(before) {
                obstacle =
                    Some("a conditional scan withheld an associated variant or could not fit it");
            } else if is_replaced && is_associated(row.estimate()) {
                obstacle = Some("a lead is still associated given the variant in its place");
            }
            self.lacks_rows |= is_unknown;
            estimates.push(row.estimate());
        }
        self.scans.insert(given, obstacle.map_or(Ok(estimates), Err));
    }

    /// Notes that the sites refused the scan that conditions on `given`.
    pub fn add_refusal(&mut self, given: Conditioning) {
        self.scans.insert(given, Err("the sites refused a scan"));
    }

    /// Notes that the scan that conditions on `given` could not be fitted.
    pub fn add_failure(&mut self, given: Conditioning) {
        self.scans.insert(given, Err("a conditional scan failed"));
    }

    /// Returns the region's signals, in the order in which they were found.
    ///
    /// # Errors
    ///
    /// Returns the scans that [`Self::add_scan`] must be given first.
    pub fn signals(&self) -> Result<Vec<Signal>, Vec<Conditioning>> {
        let without_set = |lead| Signal { lead, credible_set: Vec::new() };
        let mut leads = Vec::new();
        while leads.len() < MAX_SIGNALS {
            let given = self.conditioning(leads.iter());
            match self.scans.get(&given) {
                None if !self.is_mhc => return Err(vec![given]),
                None | Some(Err(_)) => return Ok(leads.into_iter().map(without_set).collect()),
                Some(Ok(scan)) => match self.next_lead(scan, &given) {
                    Some(lead) => leads.push(lead),
                    None => break,
                },
            }
        }
        let others = |lead| self.conditioning(leads.iter().filter(|&&other| other != lead));
        let needed = leads.iter().map(|&lead| others(lead));
        let missing = Vec::from_iter(needed.filter(|given| !self.scans.contains_key(given)));
        let signal = |&lead: &VariantIndex| match &self.scans[&others(lead)] {
            Ok(scan) => Signal { lead, credible_set: self.credible_set(scan) },
            Err(_) => without_set(lead),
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
        let obstacles = BTreeSet::from_iter(self.scans.values().filter_map(|it| it.as_ref().err()));
        let caveats = [
            (self.is_mhc, "is in the MHC, so it has only its lead"),
            (
                self.has_gaps,
                "has variants that the scan left out or could not fit, which no set can hold",
            ),
            (
                self.lacks_rows && obstacles.is_empty(),
                "was searched without some variants, which a conditional scan withheld or could not fit",
            ),
            (signals.len() == MAX_SIGNALS, "may have more signals than the ten that are sought"),
            (
                self.has_low_call_rate,
                "has a significant variant that is called in under 90% of the people, so its \
                 signals and sets may mislead",
            ),
        ];
        let substitutes = self.substitutes.iter().map(|(&lead, &earlier)| {
            let (lead, earlier) = (name(lead), name(earlier));
            format!("is conditioned on {earlier} in place of {lead}, as too few people differ")
        });
        let unfinished = obstacles.iter().map(|why| format!("is unfinished, because {why}"));
        let others = caveats.iter().filter(|it| it.0).map(|it| it.1.into());
        unfinished.chain(others).chain(substitutes).collect()
    }

    fn covariate_for(&self, lead: VariantIndex) -> VariantIndex {
        self.substitutes.get(&lead).copied().unwrap_or(lead)
    }

    fn conditioning<'a>(&self, leads: impl Iterator<Item = &'a VariantIndex>) -> Conditioning {
        let mut given = Vec::from_iter(leads.map(|&lead| self.covariate_for(lead)));
        given.sort_unstable();
        given
    }

    /// Iterates over the variants that `scan` fitted, each with its estimate and its variance inflation.
    fn fitted(
        &self,
        scan: &[Option<Estimate>],
    ) -> impl Iterator<Item = (VariantIndex, Estimate, f64)> {
        let unconditioned = self.scans[&Vec::new()].iter().flatten();
        let rows = self.variants.iter().zip(scan).zip(unconditioned);
        rows.filter_map(|((&variant, &now), &before)| {
            Some((variant, now?, (now?.se / before?.se).powi(2)))
        })
    }

    fn next_lead(&self, scan: &[Option<Estimate>], given: &Conditioning) -> Option<VariantIndex> {
        let candidates = self.fitted(scan).filter(|&(variant, _, inflation)| {
            inflation < MAX_VARIANCE_INFLATION && !given.contains(&self.covariate_for(variant))
        });
        // Of several that are equal, `min_by` returns the first.
        let (lead, best, _) = candidates.min_by(|a, b| b.1.chisq.total_cmp(&a.1.chisq))?;
        (best.log10p > MIN_SIGNAL_LOG10P).then_some(lead)
    }

    fn credible_set(&self, scan: &[Option<Estimate>]) -> Vec<(VariantIndex, f64)> {
        let mut set = Vec::from_iter(self.fitted(scan).map(|(variant, estimate, inflation)| {
            let ratio = PRIOR_Z_VARIANCE / inflation;
            (variant, 0.5 * (estimate.chisq * ratio / (1.0 + ratio) - libm::log1p(ratio)))
        }));
        set.sort_by(|a, b| b.1.total_cmp(&a.1));
        let largest = set.first().map_or(0.0, |it| it.1);
        set.iter_mut().for_each(|it| it.1 = libm::exp(it.1 - largest));
        let total: f64 = set.iter().map(|it| it.1).sum();
        set.iter_mut().for_each(|it| it.1 /= total);
        let (mut covered, mut last) = (0.0, 0.0);
        set.retain(|&(_, probability)| {
            let is_needed = covered < COVERAGE || probability >= last;
            if is_needed {
                (covered, last) = (covered + probability, probability);
            }
            is_needed
        });
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Builds a scan from each variant's chi-square and standard error.
    fn scan(rows: &[(f64, f64)]) -> Vec<Option<Estimate>> {
        let method = cofit_core::Method::Firth;
        let estimate =
            |&(chisq, se)| Estimate { beta: 0.0, se, chisq, log10p: chisq / 4.0, method };
        rows.iter().map(estimate).map(Some).collect()
    }

    fn region(rows: &[(f64, f64)]) -> Region {
        Region {
            variants: (0..rows.len() as u32).collect(),
            is_mhc: false,
            has_gaps: false,
            has_low_call_rate: false,
            scans: BTreeMap::from([(Vec::new(), Ok(scan(rows)))]),
            lacks_rows: false,
            substitutes: BTreeMap::new(),
        }
    }

    #[test]
    fn the_first_of_tied_variants_leads_and_all_are_in_the_set() {
        let mut region = region(&[(5000.0, 1.0); 32]);
        assert_eq!(region.signals(), Err(vec![vec![0]]));
        region.scans.insert(vec![0], Ok(vec![None; 32]));
        let credible_set = (0..32).map(|variant| (variant, 1.0 / 32.0)).collect();
        assert_eq!(region.signals(), Ok(vec![Signal { lead: 0, credible_set }]));
    }

    #[test]
    fn a_proxy_of_an_earlier_signal_is_passed_over() {
        let mut region = region(&[(90.0, 1.0), (80.0, 1.0), (30.0, 1.0)]);
        region.scans.insert(vec![0], Ok(scan(&[(0.0, 99.0), (60.0, 3.2), (30.0, 3.1)])));
        assert_eq!(region.signals(), Err(vec![vec![0, 2]]));
    }

    #[test]
    fn an_associated_variant_that_does_not_converge_stops_the_search() {
        let mut region = region(&[(90.0, 1.0), (80.0, 1.0)]);
        let (sites, label) = Default::default();
        let sites = crate::SiteSetInfo { sites, people: 99, cases: None, label, rows: 2 };
        let calls = cofit_core::CallStats { samples: 99, alt_frequency: 0.5, info: None };
        let row = VariantStatus::Published(&sites, Outcome::NoConvergence(calls));
        region.add_scan(vec![0], |_, _| row);
        assert_eq!(region.signals(), Ok(vec![Signal { lead: 0, credible_set: Vec::new() }]));
    }

    #[test]
    fn a_refused_step_leaves_its_lead_without_a_set() {
        let mut region = region(&[(90.0, 1.0), (80.0, 1.0)]);
        assert!(region.substitute(0, 1) && !region.substitute(1, 0));
        assert_eq!(region.signals(), Err(vec![vec![1]]));
        region.add_refusal(vec![1]);
        assert_eq!(region.signals(), Ok(vec![Signal { lead: 0, credible_set: Vec::new() }]));
    }
}
