//! Computes how many of a variant's carriers a site counts towards the minimum-carrier filter.
//!
//! [`CarrierLimit`] defines the count, and usually needs only the first few dozen samples. So this
//! decodes a record a block at a time, once for all scans, after a kernel has counted the carriers.

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder, StoreError};
use cofit_regression::{CarrierLimit, CovariateRows, Design, Partials, SampleGroup, Task, Work};

/// The number of samples that are decoded at a time.
const BLOCK_SAMPLES: usize = 64;

/// A design's [`CarrierLimit`] for each [`SampleGroup`].
pub(crate) struct CarrierLimits {
    all: CarrierLimit,
    /// The limits for the females and for the males, if the males' dosages are halved.
    by_sex: Option<[CarrierLimit; 2]>,
    /// The memory that the limits take, apart from what is stored elsewhere.
    pub memory_bytes: usize,
}

impl CarrierLimits {
    /// Prepares the limits for `design`, whose vectors must have consistent lengths. Any `stored` rows
    /// take the place of its site covariates.
    pub(crate) fn new(design: &Design, stored: Option<CovariateRows>) -> Self {
        let (analysed, covariates) = (&design.analysed, design.site_covariates());
        let own_bytes = if stored.is_some() { 0 } else { covariates.len() * size_of::<f64>() };
        let all = match stored {
            Some(rows) => CarrierLimit::over(analysed.clone(), rows, covariates.len()),
            None => CarrierLimit::new(analysed, covariates),
        };
        let by_sex = design.males.as_ref().map(|males| {
            [0.0, 1.0].map(|sex| all.among(males.indicator.iter().map(|&male| male == sex)))
        });
        Self { all, by_sex, memory_bytes: analysed.len() * (1 + own_bytes) }
    }

    fn of(&self, group: SampleGroup) -> &CarrierLimit {
        match (group, &self.by_sex) {
            (SampleGroup::Females, Some([females, _])) => females,
            (SampleGroup::Males, Some([_, males])) => males,
            _ => &self.all,
        }
    }
}

/// Sets the counted carriers in each reply that holds counts. Each task comes with its
/// chunk and its design's limits.
pub(crate) fn complete<'a>(
    replies: impl Iterator<Item = (&'a Chunk, &'a CarrierLimits, &'a Task, &'a mut Partials)>,
) -> Result<(), StoreError> {
    let mut rows = Vec::new();
    for (chunk, limits, task, reply) in replies {
        let (&Work::Count { group, enough }, Partials::Counts(all_counts)) = (task.work(), reply)
        else {
            continue;
        };
        for (&variant, counts) in task.variants().iter().zip(all_counts) {
            counts.counted_carriers = counts.carriers().min(enough);
            rows.push(((chunk, variant), limits.of(group), &mut counts.counted_carriers));
        }
    }
    rows.retain(|(_, _, carriers)| **carriers > 0);
    let record = |(chunk, variant): (&Chunk, VariantIndex)| (std::ptr::from_ref(chunk), variant);
    rows.sort_unstable_by_key(|row| record(row.0));
    for rows in rows.chunk_by_mut(|a, b| record(a.0) == record(b.0)) {
        let mut dosages = MinorDosages::of(rows[0].0.0, rows[0].0.1)?;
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
    if carriers == 0 { Ok(0) } else { MinorDosages::of(chunk, variant)?.limit(limit, carriers) }
}

/// The samples that differ from a variant's major homozygote, decoded only as far as they are read.
struct MinorDosages<'a> {
    chunk: &'a Chunk,
    variant: VariantIndex,
    source: Source<'a>,
    /// The number of samples that are decoded, or of listed ones if the record is sparse.
    decoded: usize,
    /// Each such sample's index, and its dosage less the homozygote's, or NaN.
    entries: Vec<(usize, f64)>,
}

enum Source<'a> {
    Codes(QuantisedDecoder<'a>),
    Floats(FloatDecoder<'a>),
    Listed { indices: Vec<u32>, codes: Vec<u16>, denominator: u16 },
}

impl<'a> MinorDosages<'a> {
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
                Source::Listed { indices, codes, denominator }
            }
        };
        Ok(Self { chunk, variant, source, decoded: 0, entries: Vec::new() })
    }

    /// Returns how many of `carriers` may be counted under `limit`.
    fn limit(&mut self, limit: &CarrierLimit, carriers: u32) -> Result<u32, StoreError> {
        let mut is_sound = true;
        let dosages = (0..).map_while(|number| {
            while number == self.entries.len() {
                let has_more = self.decode_more();
                is_sound &= has_more.is_some();
                has_more?.then_some(())?;
            }
            Some(self.entries[number])
        });
        let counted = limit.apply(carriers, dosages.fuse());
        if !is_sound {
            // This gives the store's own error.
            self.chunk.decode(self.variant, &mut Dosages::default())?;
        }
        Ok(counted)
    }

    /// Decodes the next block. Returns whether there was one, or `None` if the record is malformed.
    #[cold]
    fn decode_more(&mut self) -> Option<bool> {
        let base = f64::from(self.chunk.major_homozygote(self.variant));
        let dosage = |code: u16, denominator: u16| match code {
            MISSING => f64::NAN,
            _ => f64::from(code) / f64::from(denominator),
        };
        let length = match &self.source {
            Source::Listed { indices, .. } => indices.len(),
            _ => self.chunk.sample_count() as usize,
        };
        let block = self.decoded..length.min(self.decoded + BLOCK_SAMPLES);
        let mut add = |sample: usize, dosage: f64| {
            self.entries.extend((dosage != base).then_some((sample, dosage - base)));
        };
        match &mut self.source {
            Source::Codes(decoder) => {
                let codes = &mut [0; BLOCK_SAMPLES][..block.len()];
                decoder.next_codes(codes)?;
                block
                    .clone()
                    .zip(codes)
                    .for_each(|(i, code)| add(i, dosage(*code, decoder.denominator())));
            }
            Source::Floats(decoder) => {
                let dosages = &mut [0.0; BLOCK_SAMPLES][..block.len()];
                decoder.next_floats(dosages)?;
                block.clone().zip(dosages).for_each(|(i, dosage)| add(i, *dosage));
            }
            Source::Listed { indices, codes, denominator } => {
                block
                    .clone()
                    .for_each(|i| add(indices[i] as usize, dosage(codes[i], *denominator)));
            }
        }
        self.decoded = block.end;
        Some(!block.is_empty())
    }
}
