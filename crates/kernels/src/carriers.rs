//! Computes how many of a variant's carriers a site counts towards the minimum-carrier filter.
//!
//! [`CarrierLimit`] defines the count, and usually needs only the first few hundred samples. So this
//! decodes a record by itself, a block at a time, after a kernel has counted the carriers.

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, MISSING, StoreError};
use cofit_regression::{CarrierLimit, Design, DosageCounts, Partials, SampleGroup, Task, Work};

/// The number of samples that are decoded at a time.
const BLOCK_SAMPLES: usize = 256;

/// A design's [`CarrierLimit`] for each [`SampleGroup`].
pub(crate) struct CarrierLimits {
    all: CarrierLimit,
    /// The limits for the females and for the males, if the males' dosages are halved.
    by_sex: Option<[CarrierLimit; 2]>,
}

impl CarrierLimits {
    /// Prepares the limits for `design`, whose vectors must have consistent lengths.
    pub(crate) fn new(design: &Design) -> Self {
        let all = CarrierLimit::new(&design.analysed, design.site_covariates());
        let by_sex = design.males.as_ref().map(|males| {
            [0.0, 1.0].map(|sex| all.among(males.indicator.iter().map(|&male| male == sex)))
        });
        Self { all, by_sex }
    }

    /// Sets [`DosageCounts::counted_carriers`] in the reply to `task`, if it holds counts.
    pub(crate) fn complete(
        &self,
        chunk: &Chunk,
        task: &Task,
        reply: &mut Partials,
    ) -> Result<(), StoreError> {
        let (group, enough, all_counts): (_, _, Vec<&mut DosageCounts>) = match (task.work(), reply)
        {
            (&Work::Count { group, enough }, Partials::Counts(all)) => {
                (group, enough, all.iter_mut().collect())
            }
            (&Work::NullStats { enough }, Partials::NullStats(all)) => {
                (SampleGroup::All, enough, all.iter_mut().map(|one| &mut one.counts).collect())
            }
            _ => return Ok(()),
        };
        let limit = match (group, &self.by_sex) {
            (SampleGroup::Females, Some([females, _])) => females,
            (SampleGroup::Males, Some([_, males])) => males,
            _ => &self.all,
        };
        for (&variant, counts) in task.variants().iter().zip(all_counts) {
            let carriers = counts.carriers().min(enough);
            counts.counted_carriers = limit_carriers(limit, chunk, variant, carriers)?;
        }
        Ok(())
    }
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
    if carriers == 0 {
        return Ok(0);
    }
    // Dosages are measured from the major homozygote, so that most of a rare variant's are zero.
    let base = f64::from(chunk.major_homozygote(variant));
    let from_code = |code: u16, denominator: u16| match code {
        MISSING => f64::NAN,
        _ => f64::from(code) / f64::from(denominator) - base,
    };
    let samples = chunk.sample_count() as usize;
    let counted = if let Some(mut decoder) = chunk.quantised_decoder(variant) {
        let (denominator, mut codes) = (decoder.denominator(), [0; BLOCK_SAMPLES]);
        limit_by_blocks(limit, carriers, samples, |values| {
            decoder.next_codes(&mut codes[..values.len()])?;
            values.iter_mut().zip(codes).for_each(|(v, code)| *v = from_code(code, denominator));
            Some(())
        })
    } else if let Some(mut decoder) = chunk.float_decoder(variant) {
        limit_by_blocks(limit, carriers, samples, |values| {
            decoder.next_floats(values)?;
            values.iter_mut().for_each(|value| *value -= base);
            Some(())
        })
    } else {
        None
    };
    if let Some(counted) = counted {
        return Ok(counted);
    }
    // The record is sparse, or else it is damaged and decoding it gives the store's own error.
    let mut decoded = Dosages::default();
    chunk.decode(variant, &mut decoded)?;
    Ok(match decoded {
        Dosages::Sparse { base, indices, codes, denominator, .. } if base != MISSING => {
            let entry = |(&i, code): (&u32, u16)| (i as usize, from_code(code, denominator));
            limit.apply(carriers, indices.iter().zip(codes).map(entry))
        }
        _ => {
            let mut dosages = Vec::new();
            decoded.to_f64(&mut dosages);
            limit.apply(carriers, dosages.into_iter().enumerate())
        }
    })
}

/// Applies `limit` to the dosages that `next_block` writes. Returns `None` if that fails.
fn limit_by_blocks(
    limit: &CarrierLimit,
    carriers: u32,
    samples: usize,
    mut next_block: impl FnMut(&mut [f64]) -> Option<()>,
) -> Option<u32> {
    let (mut block, mut is_sound) = ([0.0; BLOCK_SAMPLES], true);
    let dosages = (0..samples).map(|sample| {
        if sample % BLOCK_SAMPLES == 0 && is_sound {
            is_sound = next_block(&mut block[..BLOCK_SAMPLES.min(samples - sample)]).is_some();
        }
        (sample, block[sample % BLOCK_SAMPLES])
    });
    let counted = limit.apply(carriers, dosages);
    is_sound.then_some(counted)
}
