//! Finds a site that counts the wrong allele at many variants, from their frequencies.
//!
//! Where the others' minor allele is uncommon, genetic drift takes a site's frequency to the middle
//! more often than all the way across. A wrong allele takes it straight across. Comparing those two
//! counts tells an error from a distant ancestry, which no limit on the difference could do.

use cofit_core::{DataError, SecureSum, SiteWarning, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::{ScanDigest, Survey, votes};

/// The bands in which variants are counted. The first suits a list with few rare variants. The second
/// holds fewer that have merely drifted, and so suits a distant ancestry.
const BANDS: [Bands; 2] = [
    Bands { max_others: 0.25, middle: 0.4, across: 0.7 },
    Bands { max_others: 0.1, middle: 0.7, across: 0.85 },
];
/// The fewest people, at this site and at the others, whose frequency is used.
const MIN_PEOPLE: f64 = 30.0;
/// The excess of variants across over those in the middle that is an error, in standard deviations.
/// Five variants against none reach it.
const MIN_EXCESS_Z: f64 = 2.2;
/// The excess that is needed where many variants are in the middle, as for a distant ancestry.
const MIN_EXCESS_Z_WITH_DRIFT: f64 = 4.0;

/// One variant's frequency of ALT, here and at the other sites together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FrequencyPair {
    /// The variant's index in the consortium's list.
    pub variant: VariantIndex,
    /// The frequency among this site's surveyed people.
    pub own: f64,
    /// The published frequency, with this site's part taken out.
    pub others: f64,
}

/// Two equally wide bands of a site's own frequency of the other sites' minor allele.
struct Bands {
    /// Only variants at which that allele has at most this frequency at the other sites are counted.
    max_others: f64,
    /// The frequency at which the middle band starts.
    middle: f64,
    /// The frequency at which the band across starts. It ends at one.
    across: f64,
}

impl Bands {
    /// Returns whether clearly more of the `pairs` are across than in the middle.
    fn show_an_error(&self, pairs: &[FrequencyPair]) -> bool {
        let count = |limit| pairs.iter().filter(|pair| pair.is_beyond(self, limit)).count() as f64;
        let (both, across) = (count(self.middle), count(self.across));
        let middle = both - across;
        let needed = if across > 3.0 * middle { MIN_EXCESS_Z } else { MIN_EXCESS_Z_WITH_DRIFT };
        across - middle > needed * both.sqrt()
    }
}

impl FrequencyPair {
    /// Returns whether the allele that is uncommon at the other sites is the usual one here.
    pub fn is_reversed(&self) -> bool {
        self.is_beyond(&BANDS[0], BANDS[0].across)
    }

    /// Returns whether `bands` count the variant, and this site's frequency is above `limit`.
    fn is_beyond(&self, bands: &Bands, limit: f64) -> bool {
        let (own, others) = match self.others < 0.5 {
            true => (self.own, self.others),
            false => (1.0 - self.own, 1.0 - self.others),
        };
        others <= bands.max_others && own > limit
    }
}

/// Pairs the frequencies of a site, of whose people the scan has `analysed` this many, with the others'.
pub fn frequency_pairs(
    survey: &Survey,
    digest: &ScanDigest,
    analysed: usize,
) -> Vec<FrequencyPair> {
    let pairs = survey.variants.iter().filter_map(|counts| {
        let pooled = digest.frequencies.get(&counts.variant)?;
        let (all, here) =
            (f64::from(pooled.samples), analysed as f64 * (1.0 - counts.missing_share));
        let others = (all * pooled.alt_frequency - here * counts.frequency) / (all - here);
        let is_usable = f64::from(counts.called) >= MIN_PEOPLE && all - here >= MIN_PEOPLE;
        let (variant, own) = (counts.variant, counts.frequency);
        is_usable.then(|| FrequencyPair { variant, own, others: others.clamp(0.0, 1.0) })
    });
    pairs.collect()
}

/// Returns whether more of the `pairs` are reversed than ancestry explains.
pub fn frequencies_disagree(pairs: &[FrequencyPair]) -> bool {
    BANDS.iter().any(|bands| bands.show_an_error(pairs))
}

/// Returns a warning if this site counts the wrong allele at many variants. `share` is its share of
/// the analysed people.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_frequencies(
    pairs: &[FrequencyPair],
    share: f64,
    sum: &mut impl SecureSum,
) -> Option<SiteWarning> {
    let disagrees = frequencies_disagree(pairs);
    let reversed = pairs.iter().filter(|pair| pair.is_reversed()).count();
    // An error at a site that has most of the people makes the other sites disagree too.
    let [dominant_disagrees] = votes::count([disagrees && share > 0.5], sum).await;
    (disagrees && (share > 0.5 || dominant_disagrees == 0)).then(|| {
        SiteWarning::new(
            "allele frequencies",
            format!(
                "at many variants {}, which ancestry does not explain, so its effects there have the \
                 wrong sign. Its A/T and C/G SNPs may be on the other strand, or its REF and ALT \
                 alleles swapped; the site should correct its files, or set `exclude_palindromic`, \
                 and import them again",
                DataError::SwappedAlleles.phrase()
            ),
            format!("{reversed} of {} variants examined; `cofit qc` plots them", pairs.len()),
        )
    })
}
