//! Checks an array against the panel before it is imputed.
//!
//! Imputed dosages are never missing and always match the panel's alleles, so they hide every fault
//! of the array. Each check leaves out the markers that it doubts, which are then imputed like any
//! other variant, and warns if the fault is more than a few stray markers. The thresholds are
//! judgements; `journal/array-checks.md` says what they were tried on.

mod call_rate;
mod coverage;
mod duplicates;
mod frequency;
mod linkage;
mod phase;
mod ploidy;
mod strand;

use cofit_core::SiteWarning;
use cofit_genotypes::{ArrayWarning, Sex};

pub(super) use phase::check_phase;

use super::markers::{CallFile, ChromosomeMarkers, Fault, Marker};
use crate::Error;

/// Fewer faulty markers than this never raise a warning.
const MIN_MARKERS_FOR_WARNING: usize = 3;

/// The markers under check, and the warnings so far.
pub(super) struct ArrayChecks<'a> {
    chromosomes: &'a mut [ChromosomeMarkers],
    calls: &'a CallFile,
    warnings: Vec<ArrayWarning>,
}

/// Some markers that a check has found.
#[derive(Default)]
struct FlaggedMarkers {
    count: usize,
    /// The chromosomes that they are on, in the model's order.
    chromosomes: Vec<String>,
    /// Where the first of them is.
    first: String,
}

impl FlaggedMarkers {
    fn add(&mut self, chromosome: &str, position: u32) {
        if self.count == 0 {
            self.first = format!("{chromosome}:{position}");
        }
        if self.chromosomes.last().is_none_or(|last| last != chromosome) {
            self.chromosomes.push(chromosome.into());
        }
        self.count += 1;
    }

    /// Returns whether they are more than `thousandths` of `total` markers, and more than strays.
    fn exceeds(&self, thousandths: usize, total: usize) -> bool {
        self.count >= MIN_MARKERS_FOR_WARNING && 1000 * self.count > thousandths * total
    }
}

impl<'a> ArrayChecks<'a> {
    /// Runs every check, marks the markers to leave out, and returns the warnings and the people who
    /// lose X. The test of ploidy is waived if `sexes` is `None`.
    pub(super) fn run(
        chromosomes: &'a mut [ChromosomeMarkers],
        calls: &'a mut CallFile,
        sexes: Option<&[Option<Sex>]>,
    ) -> Result<(Vec<ArrayWarning>, Vec<usize>), Error> {
        duplicates::merge_probes(chromosomes, calls)?;
        let mut checks = ArrayChecks { chromosomes, calls, warnings: Vec::new() };
        checks.check_duplicates();
        checks.check_coverage();
        let doubtful = sexes.map_or(Ok(Vec::new()), |sexes| checks.check_ploidy(sexes))?;
        // Exchanged alleles come first, because they would also look like strand flips.
        checks.check_major_and_minor();
        checks.check_frequencies();
        checks.check_strand();
        checks.check_call_rates()?;
        let warnings = checks.warnings;
        ploidy::remove_calls_on_x(chromosomes, calls, &doubtful)?;
        Ok((warnings, doubtful))
    }

    fn markers(&self) -> impl Iterator<Item = &Marker> + Clone {
        self.chromosomes.iter().flat_map(|chromosome| &chromosome.markers)
    }

    /// Returns the number of markers that have a variant, including those that were left out.
    fn matched(&self) -> usize {
        self.markers().filter(|marker| marker.variant.is_some()).count()
    }

    /// Returns the markers that pass `test`.
    fn find(&self, test: impl Fn(&Marker) -> bool) -> FlaggedMarkers {
        let mut found = FlaggedMarkers::default();
        for ChromosomeMarkers { name, markers, .. } in self.chromosomes.iter() {
            markers.iter().filter(|m| test(m)).for_each(|marker| found.add(name, marker.position));
        }
        found
    }

    /// Leaves out the usable markers that pass `test`, and returns them.
    fn leave_out(&mut self, fault: Fault, test: impl Fn(&Marker) -> bool) -> FlaggedMarkers {
        let mut found = FlaggedMarkers::default();
        for ChromosomeMarkers { name, markers, .. } in self.chromosomes.iter_mut() {
            for marker in markers {
                if test(marker) && marker.leave_out(fault) {
                    found.add(name, marker.position);
                }
            }
        }
        found
    }

    /// Warns about the chromosomes of `found`. `what` says what it counts.
    fn warn(&mut self, check: &str, verdict: &str, what: &str, found: FlaggedMarkers) {
        let detail = format!("{} {what}, the first at {}", found.count, found.first);
        let warning = SiteWarning::new(check, verdict, detail);
        self.warnings.push(ArrayWarning { warning, chromosomes: found.chromosomes });
    }
}

/// Returns the value that `percent` of the values are below, or `None` if there are none.
fn percentile(mut values: Vec<f64>, percent: usize) -> Option<f64> {
    let rank = values.len() * percent / 100;
    (rank < values.len()).then(|| *values.select_nth_unstable_by(rank, f64::total_cmp).1)
}
