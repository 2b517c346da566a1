//! Compares the markers' allele frequencies with the panel's.
//!
//! A site of distant ancestry differs from the panel at every marker, so a marker is judged against
//! the spread of all the site's differences, and not against a fixed limit alone.

use super::super::markers::{ChromosomeMarkers, Fault, Marker};
use super::{ArrayChecks, FlaggedMarkers, percentile};

/// With fewer called haplotypes, a marker's frequency is too uncertain to be judged.
const MIN_HAPLOTYPES: u32 = 60;
/// A smaller difference in frequency is always accepted. The Haplotype Reference Consortium's
/// checking tool uses the same limit.
const MIN_DIFFERENCE: f64 = 0.2;
/// An outlier differs by this many times the median difference, which is six standard deviations
/// of a normal distribution.
const MAX_MEDIAN_DIFFERENCES: f64 = 9.0;
/// The share of markers, in thousandths, that may be outliers without a warning.
const MAX_OUTLIER_THOUSANDTHS: usize = 10;
/// Mirrored frequencies are put down to the strand if they are this many times as common at A/T and
/// C/G SNPs as at other markers.
const MIN_MIRRORED_RATIO: f64 = 5.0;
/// An allele clearly is the panel's major one if its frequency there is above this.
const MIN_MAJOR_FREQUENCY: f64 = 0.6;
/// An allele that was chosen as the minor one, perhaps in other people, has at most this frequency.
const MAX_MINOR_FREQUENCY: f64 = 0.55;
/// Alleles count as exchanged only if this many markers contradict the panel's major allele.
const MIN_CONTRADICTIONS: usize = 8;

/// Returns the frequency of the panel's ALT in the array and in the panel, if it can be judged.
fn frequencies(marker: &Marker) -> Option<[f64; 2]> {
    let variant = marker.usable().filter(|_| marker.called() >= MIN_HAPLOTYPES)?;
    let alt = marker.counts[usize::from(!variant.swapped)];
    Some([f64::from(alt) / f64::from(marker.called()), variant.panel_frequency])
}

/// Returns the difference of two frequencies after the arcsine transformation, under which drift
/// and sampling have about the same variance at every frequency.
fn angular_difference(frequencies: [f64; 2]) -> f64 {
    let [ours, panel] = frequencies.map(|frequency| libm::asin(frequency.clamp(0.0, 1.0).sqrt()));
    (ours - panel).abs()
}

/// Returns whether the array's frequency is far from the panel's, and about one minus it.
fn is_mirrored([ours, panel]: [f64; 2]) -> bool {
    (ours - panel).abs() > 0.5 && (1.0 - ours - panel).abs() < 0.1
}

/// Returns the frequencies of the panel's REF if `allele` is 0, or of its ALT if it is 1.
fn of_allele(marker: &Marker, allele: usize) -> Option<[f64; 2]> {
    Some(frequencies(marker)?.map(|alt| [1.0 - alt, alt][allele]))
}

/// Returns the allele, 0 for REF or 1 for ALT, that is almost never the array's major one although
/// it often is the panel's. No ancestry does that.
fn always_minor<'a>(markers: impl Iterator<Item = &'a Marker> + Clone) -> Option<usize> {
    (0..2).find(|&allele| {
        let pairs = markers.clone().filter_map(|marker| of_allele(marker, allele));
        let ours = pairs.clone().filter(|[ours, _]| *ours > MAX_MINOR_FREQUENCY).count();
        let is_mirror = |[ours, panel]: &[f64; 2]| {
            *panel > MIN_MAJOR_FREQUENCY && (1.0 - ours - panel).abs() < MIN_DIFFERENCE
        };
        let contradicted = pairs.filter(is_mirror).count();
        contradicted >= MIN_CONTRADICTIONS && 20 * ours <= contradicted
    })
}

impl ArrayChecks<'_> {
    /// Detects REF and ALT that were written over PLINK's major and minor alleles, on the whole
    /// array or on a chromosome. Frequency cannot tell which markers near one half were exchanged,
    /// so only those with a clear minor allele in the right place are kept.
    pub(super) fn check_major_and_minor(&mut self) {
        let (everywhere, mut found) = (always_minor(self.markers()), FlaggedMarkers::default());
        for ChromosomeMarkers { name, markers, .. } in self.chromosomes.iter_mut() {
            let Some(allele) = everywhere.or_else(|| always_minor(markers.iter())) else {
                continue;
            };
            for marker in markers {
                if of_allele(marker, allele).is_some_and(|[_, p]| p > 1.0 - MIN_MAJOR_FREQUENCY) {
                    marker.leave_out(Fault::Frequency);
                    found.add(name, marker.position);
                }
            }
        }
        if found.count > 0 {
            let verdict = "its array seems to have REF and ALT written over the major and minor \
                           alleles, without the genotypes being recoded. The markers that this can \
                           have reversed were imputed instead, which costs power; the site should \
                           export the array again with `plink2 --ref-from-fa`, and impute again";
            self.warn("array alleles", verdict, "markers were left out", found);
        }
    }

    /// Leaves out the markers whose frequency is far from the panel's.
    pub(super) fn check_frequencies(&mut self) {
        let differences = self.markers().filter_map(frequencies).map(angular_difference);
        let Some(median) = percentile(differences.collect(), 50) else { return };
        // Distant ancestry mirrors some frequencies too, but no more often at A/T and C/G SNPs.
        let [other, palindromic] = [false, true].map(|is_palindromic| {
            let markers = self.markers().filter(|m| m.is_palindromic() == is_palindromic);
            let pairs: Vec<_> = markers.filter_map(frequencies).collect();
            pairs.iter().filter(|&&pair| is_mirrored(pair)).count() as f64
                / pairs.len().max(1) as f64
        });
        if palindromic > MIN_MIRRORED_RATIO * other {
            self.leave_out(Fault::Mirrored, |m| {
                m.is_palindromic() && frequencies(m).is_some_and(is_mirrored)
            });
        }
        let is_outlier = |pair: [f64; 2]| {
            (pair[0] - pair[1]).abs() > MIN_DIFFERENCE
                && angular_difference(pair) > MAX_MEDIAN_DIFFERENCES * median
        };
        let outliers = self.leave_out(Fault::Frequency, |m| frequencies(m).is_some_and(is_outlier));
        if outliers.exceeds(MAX_OUTLIER_THOUSANDTHS, self.matched()) {
            let verdict = "many markers of its array have allele frequencies far from the panel's, \
                           and were imputed instead. Others may have their alleles exchanged \
                           unnoticed; the site should check the array's alleles and strand against \
                           its manifest, and impute again";
            self.warn("array frequency", verdict, "markers", outliers);
        }
    }
}
