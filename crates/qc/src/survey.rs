//! Counts a site's genotypes at a fixed sample of the variants, and checks what needs no other site:
//! missing calls and Hardy-Weinberg equilibrium.

use std::collections::BTreeSet;
use std::ops::Range;

use cofit_core::{CHUNK_VARIANTS, ChromosomeLayout, DataError, SiteWarning, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, StoreError};
use serde::{Deserialize, Serialize};

/// The most chunks that a survey reads of the autosomes, and of X.
const MAX_AUTOSOMAL_CHUNKS: u32 = 32;
const MAX_X_CHUNKS: u32 = 8;
/// A dosage counts as a hard call if it is this near a whole number, as in PLINK.
const HARD_CALL_TOLERANCE: f64 = 0.1;
/// The share of its dosages that must be hard calls for a variant's heterozygotes to be counted.
const MIN_HARD_CALL_SHARE: f64 = 0.8;
/// The minor allele frequency below which they are not counted.
const MIN_FREQUENCY: f64 = 0.05;
/// The number of variants below which neither check is made.
const MIN_VARIANTS: usize = 20;
/// A site is warned if over `MAX_POORLY_CALLED_SHARE` of its variants lack this share of their calls.
const MAX_MISSING_SHARE: f64 = 0.15;
const MAX_POORLY_CALLED_SHARE: f64 = 0.25;
/// A site is warned if over `MAX_DISEQUILIBRIUM_SHARE` of its variants have an inbreeding coefficient
/// beyond this. Mixing continents in one cohort gives about 0.1, so a p-value alone would not do.
const MAX_INBREEDING: f64 = 0.6;
const MAX_DISEQUILIBRIUM_SHARE: f64 = 0.1;
/// The chi-square that such a variant must also reach, so that small sites are not warned by chance.
const MIN_DISEQUILIBRIUM_CHISQ: f64 = 20.0;

/// One variant's counts over the surveyed people.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GenotypeCounts {
    /// The variant's index in the consortium's list.
    pub variant: VariantIndex,
    /// The share of the people who have no dosage.
    pub missing_share: f64,
    /// The number of people who have one.
    pub called: u32,
    /// The frequency of ALT among them.
    pub frequency: f64,
    /// How many of them have a hard call of 0, 1 and 2.
    pub hard_calls: [u32; 3],
}

/// One person's heterozygosity on X.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct XCalls {
    /// The number of heterozygous calls.
    pub observed: f32,
    /// The number expected of somebody with two X chromosomes.
    pub expected: f32,
}

/// A site's counts at the variants of some chunks. It must not leave the site.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    /// The autosomal variants at which anybody has a dosage, in genome order.
    pub variants: Vec<GenotypeCounts>,
    /// Each person's calls on X, or nothing if no variant there is informative.
    pub x_calls: Vec<XCalls>,
}

/// Returns the chunks that a survey reads, in order. They are evenly spaced, so nobody chooses them.
pub fn surveyed_chunks(layout: &ChromosomeLayout) -> BTreeSet<u32> {
    let spaced = |variants: &Range<VariantIndex>, most: u32| {
        let first = variants.start / CHUNK_VARIANTS;
        let count = variants.end.div_ceil(CHUNK_VARIANTS).saturating_sub(first);
        let wanted = if variants.is_empty() { 0 } else { count.min(most) };
        // Taking the middle of each stretch avoids the pseudoautosomal ends of X.
        (0..wanted).map(move |stretch| first + (2 * stretch + 1) * count / (2 * wanted))
    };
    spaced(&layout.autosomes, MAX_AUTOSOMAL_CHUNKS).chain(spaced(&layout.x, MAX_X_CHUNKS)).collect()
}

impl GenotypeCounts {
    /// Counts `dosages`, in which NaN is a missing call.
    pub fn of(variant: VariantIndex, dosages: &[f64]) -> Self {
        let near =
            |copies| dosages.iter().filter(|&&dosage| is_call(dosage, copies)).count() as u32;
        let called = dosages.iter().filter(|dosage| !dosage.is_nan()).count() as u32;
        let total: f64 = dosages.iter().map(|dosage| dosage.max(0.0)).sum();
        Self {
            variant,
            missing_share: 1.0 - f64::from(called) / dosages.len().max(1) as f64,
            called,
            frequency: total / (2.0 * f64::from(called.max(1))),
            hard_calls: [0.0, 1.0, 2.0].map(near),
        }
    }

    /// Returns the inbreeding coefficient: one minus the heterozygotes as a share of those that
    /// Hardy-Weinberg equilibrium predicts. It is `None` for a rare or an uncertainly imputed variant.
    pub fn inbreeding(&self) -> Option<f64> {
        let [reference, heterozygous, alternate] = self.hard_calls.map(f64::from);
        let calls = reference + heterozygous + alternate;
        let frequency = (heterozygous + 2.0 * alternate) / (2.0 * calls);
        let is_informative = calls >= MIN_HARD_CALL_SHARE * f64::from(self.called)
            && (MIN_FREQUENCY..=1.0 - MIN_FREQUENCY).contains(&frequency);
        is_informative.then(|| 1.0 - heterozygous / (2.0 * calls * frequency * (1.0 - frequency)))
    }
}

fn is_call(dosage: f64, copies: f64) -> bool {
    (dosage - copies).abs() <= HARD_CALL_TOLERANCE
}

impl Survey {
    /// Surveys one chunk, of which all `records` must have been read. It counts everybody, or only
    /// the people who are flagged in `among`.
    ///
    /// # Errors
    ///
    /// Fails if a record is absent or cannot be decoded.
    pub fn of_chunk(
        records: &Chunk,
        layout: &ChromosomeLayout,
        among: Option<&[bool]>,
    ) -> Result<Self, StoreError> {
        let (mut survey, mut decoded, mut dosages) = (Self::default(), Dosages::default(), vec![]);
        for variant in records.variants() {
            records.decode(variant, &mut decoded)?;
            decoded.to_f64(&mut dosages);
            if let Some(mut flags) = among.map(<[_]>::iter) {
                dosages.retain(|_| flags.next() == Some(&true));
            }
            let counts = GenotypeCounts::of(variant, &dosages);
            if layout.autosomes.contains(&variant) && counts.called > 0 {
                survey.variants.push(counts);
            } else if layout.x.contains(&variant) && counts.inbreeding().is_some() {
                let expected = (2.0 * counts.frequency * (1.0 - counts.frequency)) as f32;
                survey.add_x_calls(dosages.iter().map(|&dosage| XCalls {
                    observed: is_call(dosage, 1.0).into(),
                    expected: if dosage.is_nan() { 0.0 } else { expected },
                }));
            }
        }
        Ok(survey)
    }

    /// Adds the survey of a later chunk.
    pub fn add(&mut self, later: Self) {
        self.variants.extend(later.variants);
        self.add_x_calls(later.x_calls.into_iter());
    }

    fn add_x_calls(&mut self, calls: impl ExactSizeIterator<Item = XCalls>) {
        self.x_calls.resize(self.x_calls.len().max(calls.len()), XCalls::default());
        for (total, more) in self.x_calls.iter_mut().zip(calls) {
            total.observed += more.observed;
            total.expected += more.expected;
        }
    }

    /// Returns the warnings about missing calls and Hardy-Weinberg equilibrium.
    pub fn warnings(&self) -> Vec<SiteWarning> {
        let poorly_called = self.variants.iter().map(|one| one.missing_share > MAX_MISSING_SHARE);
        let missing = if_too_many(poorly_called, MAX_POORLY_CALLED_SHARE).map(|count| {
            SiteWarning::new(
                "missing calls",
                "many of its variants have missing calls for over 15% of its people, which \
                 biases the results if they are not missing at random; the site should check how it \
                 merged or hard-called its files, and import dosages or exclude those variants",
                count,
            )
        });
        let deviating = self.variants.iter().filter_map(|one| {
            let inbreeding = one.inbreeding()?;
            let chisq = f64::from(one.called) * inbreeding * inbreeding;
            Some(inbreeding.abs() > MAX_INBREEDING && chisq > MIN_DISEQUILIBRIUM_CHISQ)
        });
        let disequilibrium = if_too_many(deviating, MAX_DISEQUILIBRIUM_SHARE).map(|count| {
            SiteWarning::new(
                "Hardy-Weinberg",
                format!(
                    "many of its variants {}; the site should check how its genotypes were called \
                     and coded, and correct or exclude those variants",
                    DataError::MiscalledGenotypes.phrase()
                ),
                count,
            )
        });
        missing.into_iter().chain(disequilibrium).collect()
    }
}

/// Describes how many variants failed, if that is over `max_share` of them.
fn if_too_many(has_failed: impl Iterator<Item = bool> + Clone, max_share: f64) -> Option<String> {
    let (all, failed) = (has_failed.clone().count(), has_failed.filter(|&has| has).count());
    (all >= MIN_VARIANTS && failed as f64 > max_share * all as f64)
        .then(|| format!("{failed} of {all} variants examined"))
}
