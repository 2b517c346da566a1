//! Computes how many of a variant's carriers a site counts towards the minimum-carrier filter.
//!
//! [`CarrierLimit`] defines the count, and usually needs only the first few dozen samples. So this
//! decodes a record a block at a time, once for all scans, after a kernel has counted the carriers.

use std::rc::Rc;
use std::sync::Arc;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder, StoreError};
use cofit_regression::{
    CarrierLimit, CovariateRows, Design, DosageRegression, Partials, SampleGroup, Task, Work,
};

/// The number of samples that are decoded at a time.
const BLOCK_SAMPLES: usize = 64;
/// The same in a search for carriers, which may be far apart.
const SEARCH_BLOCK_SAMPLES: usize = 1024;

/// A design's [`CarrierLimit`] for each [`SampleGroup`].
pub(crate) struct CarrierLimits {
    all: CarrierLimit,
    /// The limits for the females and for the males, if the males' dosages are halved.
    by_sex: Option<[CarrierLimit; 2]>,
}

impl CarrierLimits {
    /// Prepares the limits for `design`, whose vectors must have consistent lengths. Any `stored` rows
    /// take the place of its site covariates.
    pub(crate) fn new(design: &Design, stored: Option<CovariateRows>) -> Self {
        let (analysed, covariates) = (&design.analysed, design.site_covariates());
        let all = match stored {
            Some(rows) => CarrierLimit::over(analysed.clone(), rows, covariates.len()),
            None => CarrierLimit::new(analysed, covariates),
        };
        let by_sex = design.males.as_ref().map(|males| {
            [0.0, 1.0].map(|sex| all.among(males.indicator.iter().map(|&male| male == sex)))
        });
        Self { all, by_sex }
    }

    /// Returns the regression of each [`SampleGroup`] that `design` has, in the order of that type.
    pub(crate) fn regressions(&self, design: &Design) -> Vec<DosageRegression> {
        let conditioning = Arc::<[_]>::from(&design.conditioning[..]);
        let by_sex = self.by_sex.iter().flat_map(|[females, males]| [males, females]);
        let limits = [&self.all].into_iter().chain(by_sex);
        limits.map(|limit| DosageRegression::new(limit, conditioning.clone())).collect()
    }

    pub(crate) fn of(&self, group: SampleGroup) -> &CarrierLimit {
        match (group, &self.by_sex) {
            (SampleGroup::Females, Some([females, _])) => females,
            (SampleGroup::Males, Some([_, males])) => males,
            _ => &self.all,
        }
    }
}

/// Sets the counted carriers in each reply that holds counts, where the kernel has left them at zero. Each
/// task comes with its chunk and its design's limits.
pub(crate) fn complete<'a>(
    replies: impl Iterator<Item = (&'a Chunk, &'a CarrierLimits, &'a Task, &'a mut Partials)>,
) -> Result<(), StoreError> {
    let mut rows = Vec::new();
    for (chunk, limits, task, reply) in replies {
        let (&Work::Count { group, enough }, Partials::Counts(all_counts)) = (task.work(), reply)
        else {
            continue;
        };
        let all = task.variants().iter().zip(all_counts);
        for (&variant, counts) in all.filter(|it| it.1.counted_carriers == 0) {
            counts.counted_carriers = counts.carriers().min(enough);
            rows.push(((chunk, variant), limits.of(group), &mut counts.counted_carriers));
        }
    }
    rows.retain(|(_, _, carriers)| **carriers > 0);
    let record = |(chunk, variant): (&Chunk, VariantIndex)| (std::ptr::from_ref(chunk), variant);
    rows.sort_unstable_by_key(|row| record(row.0));
    for rows in rows.chunk_by_mut(|a, b| record(a.0) == record(b.0)) {
        let mut dosages = RecordDosages::of(rows[0].0.0, rows[0].0.1)?;
        for (_, limit, carriers) in rows {
            **carriers = dosages.limit(limit, **carriers)?;
        }
    }
    Ok(())
}

/// Returns how many of `carriers` the variant's dosages allow to be counted under `limit`.
///
/// # Errors
///
/// Fails if `carriers` is not zero and the variant's record was not read, or does not decode.
pub fn limit_carriers(
    limit: &CarrierLimit,
    chunk: &Chunk,
    variant: VariantIndex,
    carriers: u32,
) -> Result<u32, StoreError> {
    if carriers == 0 { Ok(0) } else { RecordDosages::of(chunk, variant)?.limit(limit, carriers) }
}

/// What a [`CarrierLimit`] reads of one record.
struct RecordDosages<'a> {
    all: MinorDosages<'a, BLOCK_SAMPLES>,
    carriers: MinorDosages<'a, SEARCH_BLOCK_SAMPLES>,
}

impl<'a> RecordDosages<'a> {
    fn of(chunk: &'a Chunk, variant: VariantIndex) -> Result<Self, StoreError> {
        let dense = chunk.quantised_decoder(variant).map(Source::Codes);
        let source = match dense.or_else(|| chunk.float_decoder(variant).map(Source::Floats)) {
            Some(source) => source,
            None => {
                let mut decoded = Dosages::default();
                chunk.decode(variant, &mut decoded)?;
                let Dosages::Sparse { indices, codes, denominator, .. } = decoded else {
                    unreachable!("a dense record that decodes has a decoder")
                };
                Source::Listed { entries: Rc::new((indices, codes)), denominator }
            }
        };
        Ok(Self {
            all: MinorDosages::new(chunk, variant, source.clone(), false),
            carriers: MinorDosages::new(chunk, variant, source, true),
        })
    }

    /// Returns how many of `carriers` may be counted under `limit`.
    fn limit(&mut self, limit: &CarrierLimit, carriers: u32) -> Result<u32, StoreError> {
        let counted = limit.apply(carriers, self.all.iter(), self.carriers.iter());
        if self.all.is_malformed || self.carriers.is_malformed {
            // This gives the store's own error.
            self.all.chunk.decode(self.all.variant, &mut Dosages::default())?;
        }
        Ok(counted)
    }
}

/// The samples that differ from a variant's major homozygote, decoded only as far as they are read, and
/// `BLOCK` at a time.
struct MinorDosages<'a, const BLOCK: usize> {
    chunk: &'a Chunk,
    variant: VariantIndex,
    source: Source<'a>,
    /// Whether a sample needs a call that differs by at least 0.5.
    has_only_carriers: bool,
    /// The number of samples that are decoded, or of listed ones if the record is sparse.
    decoded: usize,
    /// Each such sample's index, and its dosage less the homozygote's, or NaN.
    entries: Vec<(usize, f64)>,
    is_malformed: bool,
}

#[derive(Clone)]
enum Source<'a> {
    Codes(QuantisedDecoder<'a>),
    Floats(FloatDecoder<'a>),
    Listed { entries: Rc<(Vec<u32>, Vec<u16>)>, denominator: u16 },
}

impl<'a, const BLOCK: usize> MinorDosages<'a, BLOCK> {
    fn new(
        chunk: &'a Chunk,
        variant: VariantIndex,
        source: Source<'a>,
        has_only_carriers: bool,
    ) -> Self {
        let (decoded, entries, is_malformed) = Default::default();
        Self { chunk, variant, source, has_only_carriers, decoded, entries, is_malformed }
    }

    fn iter(&mut self) -> impl Iterator<Item = (usize, f64)> {
        let entry = |number| {
            while number == self.entries.len() {
                let has_more = self.decode_more();
                self.is_malformed |= has_more.is_none();
                has_more?.then_some(())?;
            }
            Some(self.entries[number])
        };
        (0..).map_while(entry).fuse()
    }

    /// Decodes the next block. Returns whether there was one, or `None` if the record is malformed.
    #[cold]
    fn decode_more(&mut self) -> Option<bool> {
        let homozygote = self.chunk.major_homozygote(self.variant);
        let dosage = |code: u16, denominator: u16| match code {
            MISSING => f64::NAN,
            _ => f64::from(code) / f64::from(denominator),
        };
        let length = match &self.source {
            Source::Listed { entries, .. } => entries.0.len(),
            _ => self.chunk.sample_count() as usize,
        };
        let block = self.decoded..length.min(self.decoded + BLOCK);
        self.entries.reserve(BLOCK_SAMPLES);
        let mut add = |sample: usize, dosage: f64| {
            let minor = dosage - f64::from(homozygote);
            if if self.has_only_carriers { minor.abs() >= 0.5 } else { minor != 0.0 } {
                self.entries.push((sample, minor));
            }
        };
        match &mut self.source {
            Source::Codes(decoder) => {
                let (codes, one) = (&mut [0; BLOCK][..block.len()], decoder.denominator());
                decoder.next_codes(codes)?;
                let base = u16::from(homozygote) * one;
                let least = if self.has_only_carriers { one.div_ceil(2) } else { 1 };
                for (first, codes) in block.clone().step_by(32).zip(codes.chunks(32)) {
                    // This test is vectorised, and few of a rare variant's samples pass it.
                    if codes.iter().fold(false, |any, code| any | (code.abs_diff(base) >= least)) {
                        (first..)
                            .zip(codes)
                            .filter(|(_, code)| code.abs_diff(base) >= least)
                            .for_each(|(i, &code)| add(i, dosage(code, one)));
                    }
                }
            }
            Source::Floats(decoder) => {
                let dosages = &mut [0.0; BLOCK][..block.len()];
                decoder.next_floats(dosages)?;
                block.clone().zip(dosages).for_each(|(i, dosage)| add(i, *dosage));
            }
            Source::Listed { entries, denominator } => {
                let (indices, codes) = &**entries;
                block
                    .clone()
                    .for_each(|i| add(indices[i] as usize, dosage(codes[i], *denominator)));
            }
        }
        self.decoded = block.end;
        Some(!block.is_empty())
    }
}
