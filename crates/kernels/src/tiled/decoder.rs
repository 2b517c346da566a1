//! Decodes the dosages of a fused run's variants.
//!
//! Each variant is decoded once, however many scans ask about it. Dense variants are decoded one
//! block of samples at a time, so that the decoded dosages stay in the cache.

use std::ops::Range;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder};
use cofit_regression::NewtonPoint;

use super::analysed::AnalysedSamples;
use super::dosage_slice::{DosageSlice, DosageValues};
use super::products::MAX_TILE_SAMPLES;
use crate::simd::{MAX_LANES, Real};

/// The number of samples that are decoded at a time, which is a whole number of tiles at any vector
/// width.
///
/// With fewer, fused scans reload their accumulators more often. With more, a chunk's blocks crowd
/// the L2 cache. Tuned by timing ten scans together with 1,024, 2,048 and 4,096.
pub(super) const BLOCK_SAMPLES: usize = 4 * MAX_TILE_SAMPLES;

/// Identifies a variant within a [`SharedDecoder`].
#[derive(Clone, Copy)]
pub(super) struct VariantSlot(usize);

/// The buffer for one variant's decoded codes in one block of samples.
#[repr(align(64))]
pub(super) struct SampleBlock([u16; BLOCK_SAMPLES]);

impl SampleBlock {
    #[cold]
    fn zeros() -> Self {
        Self([0; BLOCK_SAMPLES])
    }
}

/// A number for some variants of a few chunks.
#[derive(Default)]
struct VariantMap(Vec<(*const Chunk, [Option<u32>; CHUNK_VARIANTS as usize])>);

impl VariantMap {
    /// Returns the place of a variant's number, unless the chunk lacks the variant.
    fn entry(&mut self, chunk: &Chunk, variant: VariantIndex) -> Option<&mut Option<u32>> {
        chunk.holds(variant).then_some(())?;
        let place = self.0.iter().rposition(|known| std::ptr::eq(known.0, chunk));
        let place = place.unwrap_or(self.0.len());
        if place == self.0.len() {
            self.0.push((chunk, [None; _]));
        }
        Some(&mut self.0[place].1[(variant % CHUNK_VARIANTS) as usize])
    }
}

/// The decoders of all variants in a fused run, which its scans share.
pub(super) struct SharedDecoder<'a> {
    samples: usize,
    slots: VariantMap,
    variants: Vec<VariantDecoder<'a>>,
    /// One buffer for each entry of `variants`.
    blocks: &'a mut Vec<SampleBlock>,
}

/// The progress of decoding one variant.
struct VariantDecoder<'a> {
    record: StoredDosages<'a>,
    /// The code for one allele copy, or `None` if the dosages are not quantised.
    denominator: Option<u16>,
    has_missing: bool,
    /// The end of the block of samples that is decoded now.
    end: usize,
    /// The decoded block, if the dosages are not quantised. It then replaces the [`SampleBlock`].
    reals: Vec<f64>,
}

/// A variant's stored dosages: a decoder for a dense record, or the list of a sparse one.
enum StoredDosages<'a> {
    Codes(QuantisedDecoder<'a>),
    Reals(FloatDecoder<'a>),
    Sparse(CarrierList),
}

/// A sparse variant: every sample has the dosage `base`, except those at `indices`.
pub(super) struct CarrierList {
    /// The major homozygote, or NaN if no sample has a dosage.
    base: f64,
    pub indices: Vec<u32>,
    /// The listed samples' dosages, padded with zeros so that a whole vector can be read at the
    /// end.
    dosages: CarrierDosages,
    pub has_missing: bool,
}

enum CarrierDosages {
    Codes { codes: Vec<u16>, denominator: u16 },
    Reals(Vec<f64>),
}

impl<'a> SharedDecoder<'a> {
    pub(super) fn new(samples: usize, blocks: &'a mut Vec<SampleBlock>) -> Self {
        Self { samples, slots: VariantMap::default(), variants: Vec::new(), blocks }
    }

    /// Returns the variant's slot, and starts a decoder if it has none yet. Returns `None` if the
    /// record does not decode.
    pub(crate) fn slot(&mut self, chunk: &'a Chunk, variant: VariantIndex) -> Option<VariantSlot> {
        let known = self.slots.entry(chunk, variant)?;
        if let Some(slot) = *known {
            return Some(VariantSlot(slot as usize));
        }
        let (slot, record) = (VariantSlot(self.variants.len()), StoredDosages::of(chunk, variant)?);
        let has_missing = match &record {
            StoredDosages::Sparse(list) => list.has_missing,
            _ => chunk.has_missing(variant),
        };
        let denominator = record.denominator();
        self.variants.push(VariantDecoder {
            record,
            denominator,
            has_missing,
            end: 0,
            reals: Vec::new(),
        });
        self.blocks.resize_with(self.blocks.len().max(slot.0 + 1), SampleBlock::zeros);
        *known = Some(slot.0 as u32);
        Some(slot)
    }

    /// Returns one variant's dosages for a tile's `samples`. Tiles must be requested in order. Returns
    /// `None` if the record holds too few.
    #[inline(always)]
    pub(crate) fn slice(
        &mut self,
        slot: VariantSlot,
        samples: Range<usize>,
    ) -> Option<DosageSlice<'_>> {
        let (variant, SampleBlock(codes)) = (&mut self.variants[slot.0], &mut self.blocks[slot.0]);
        while samples.start >= variant.end {
            variant.advance(self.samples.min(variant.end + BLOCK_SAMPLES), codes)?;
        }
        let within = samples.start % BLOCK_SAMPLES..samples.start % BLOCK_SAMPLES + samples.len();
        let values = match variant.denominator {
            Some(denominator) => DosageValues::Codes { codes: &codes[within], denominator },
            None => DosageValues::Reals(&variant.reals[within]),
        };
        Some(DosageSlice::new(values, variant.has_missing))
    }
}

impl VariantDecoder<'_> {
    /// Decodes the next block, which ends at sample `end`, and pads it with zeros.
    #[inline(never)]
    fn advance(&mut self, end: usize, codes: &mut [u16; BLOCK_SAMPLES]) -> Option<()> {
        let samples = std::mem::replace(&mut self.end, end)..end;
        let count = samples.len();
        if self.denominator.is_none() {
            self.reals.resize(BLOCK_SAMPLES, 0.0);
            self.reals[count..].fill(0.0);
        } else if count < BLOCK_SAMPLES {
            codes[count..].fill(0);
        }
        match &mut self.record {
            StoredDosages::Codes(decoder) => decoder.next_codes(&mut codes[..count])?,
            StoredDosages::Reals(decoder) => decoder.next_floats(&mut self.reals[..count])?,
            StoredDosages::Sparse(CarrierList {
                base,
                indices,
                dosages: CarrierDosages::Codes { codes: dosages, denominator },
                ..
            }) => {
                let base = if base.is_nan() { MISSING } else { *base as u16 * *denominator };
                scatter(base, indices, dosages, samples, codes);
            }
            // Floats are always stored densely.
            StoredDosages::Sparse(_) => return None,
        }
        Some(())
    }
}

/// Expands the part of a sparse list that falls in `samples` into dense values.
fn scatter(base: u16, indices: &[u32], dosages: &[u16], samples: Range<usize>, to: &mut [u16]) {
    to[..samples.len()].fill(base);
    let first = indices.partition_point(|&sample| (sample as usize) < samples.start);
    let listed = indices[first..].iter().map(|&sample| sample as usize).zip(&dosages[first..]);
    for (sample, &value) in listed.take_while(|(sample, _)| *sample < samples.end) {
        to[sample - samples.start] = value;
    }
}

/// Returns whether a dosage that is this far from the major homozygote is only a residue.
///
/// The limit is a little beyond [`NewtonPoint::MAX_RESIDUE`], where no code's dosage is near it. Lists and
/// kernels in either precision therefore agree on every sample.
#[inline(always)]
pub(super) fn is_residue<R: Real>(distance: R) -> bool {
    (distance.wide() as f32).abs() < (NewtonPoint::MAX_RESIDUE * (1.0 + 4e-6)) as f32
}

/// Appends the few of a block's `values` that are wanted, and their indices. The block starts at `first`.
fn select<T: Copy>(
    (first, values): (usize, &[T]),
    is_wanted: impl Fn(T) -> bool,
    (indices, wanted): (&mut Vec<u32>, &mut Vec<T>),
) {
    for (first, run) in (first..).step_by(64).zip(values.chunks(64)) {
        let mut flags = [0; 64];
        flags.iter_mut().zip(run).for_each(|(flag, &value)| *flag = u8::from(is_wanted(value)));
        // The product gathers the lowest bits of eight bytes in the highest one.
        let bits =
            |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        let mut mask =
            flags.as_chunks().0.iter().rev().fold(0, |mask, eight| mask << 8 | bits(eight));
        while mask != 0 {
            indices.push(first as u32 + mask.trailing_zeros());
            wanted.push(run[mask.trailing_zeros() as usize]);
            mask &= mask - 1;
        }
    }
}

impl<'a> StoredDosages<'a> {
    fn of(chunk: &'a Chunk, variant: VariantIndex) -> Option<Self> {
        let dense = chunk.quantised_decoder(variant).map(Self::Codes);
        let dense = dense.or_else(|| chunk.float_decoder(variant).map(Self::Reals));
        dense.or_else(|| CarrierList::of(chunk, variant).map(Self::Sparse))
    }

    /// Returns the code for one allele copy, or `None` if the dosages are not quantised.
    fn denominator(&self) -> Option<u16> {
        match self {
            Self::Codes(decoder) => Some(decoder.denominator()),
            Self::Sparse(CarrierList {
                dosages: CarrierDosages::Codes { denominator, .. },
                ..
            }) => Some(*denominator),
            _ => None,
        }
    }
}

impl CarrierList {
    /// Lists the samples that differ from the major homozygote, which the record must count. For a
    /// variant that has no dosage at all, the list is empty.
    pub(crate) fn of(chunk: &Chunk, variant: VariantIndex) -> Option<Self> {
        crate::pause::pause_point();
        if chunk.differing_count(variant).is_none() {
            let mut decoded = Dosages::default();
            chunk.decode(variant, &mut decoded).ok()?;
            let dosages = CarrierDosages::Codes { codes: Vec::new(), denominator: 1 };
            return matches!(decoded, Dosages::Sparse { base: MISSING, .. }).then_some(Self {
                base: f64::NAN,
                indices: Vec::new(),
                dosages,
                has_missing: true,
            });
        }
        let (indices, dosages) = chunk.differing(variant)?;
        let dosages = match dosages {
            Dosages::Dense { mut codes, denominator } => {
                codes.extend([0; MAX_LANES]);
                CarrierDosages::Codes { codes, denominator }
            }
            Dosages::Float(mut values) => {
                values.extend([0.0; MAX_LANES]);
                CarrierDosages::Reals(values)
            }
            Dosages::Sparse { .. } => return None,
        };
        let base = chunk.major_homozygote(variant).into();
        Some(Self { base, indices, dosages, has_missing: chunk.has_missing(variant) })
    }

    /// Lists the samples whose dosage is missing, or is more than [a residue](is_residue) from the major
    /// homozygote. The site must have the variant.
    pub(crate) fn beyond_residues(chunk: &Chunk, variant: VariantIndex) -> Option<Self> {
        let (base, samples) =
            (f64::from(chunk.major_homozygote(variant)), chunk.sample_count() as usize);
        let (mut blocks, mut indices) = (Vec::new(), Vec::new());
        let (mut decoder, mut codes, mut reals) =
            (SharedDecoder::new(samples, &mut blocks), Vec::new(), Vec::new());
        let slot = decoder.slot(chunk, variant)?;
        for first in (0..samples).step_by(BLOCK_SAMPLES) {
            match decoder.slice(slot, first..samples.min(first + BLOCK_SAMPLES))?.values {
                DosageValues::Codes { codes: block, denominator } => {
                    let level = base as u16 * denominator;
                    let most = (NewtonPoint::MAX_RESIDUE * f64::from(denominator)) as u16;
                    let is_wanted = |code: u16| (code.abs_diff(level) > most) | (code == MISSING);
                    select((first, block), is_wanted, (&mut indices, &mut codes));
                }
                DosageValues::Reals(block) => {
                    select((first, block), |it| !is_residue(it - base), (&mut indices, &mut reals))
                }
            }
        }
        codes.extend([0; MAX_LANES]);
        reals.extend([0.0; MAX_LANES]);
        let dosages = match decoder.variants[slot.0].denominator {
            Some(denominator) => CarrierDosages::Codes { codes, denominator },
            None => CarrierDosages::Reals(reals),
        };
        Some(Self { base, indices, dosages, has_missing: chunk.has_missing(variant) })
    }

    /// Returns the part of the list that a scan analyses.
    pub(crate) fn among(&self, analysed: &AnalysedSamples) -> Self {
        fn filter<T: Copy + Default>(
            indices: &[u32],
            values: &[T],
            analysed: &AnalysedSamples,
        ) -> (Vec<u32>, Vec<T>) {
            let (mut kept, mut count) =
                ((vec![0; indices.len()], vec![T::default(); values.len()]), 0);
            for (&sample, &value) in indices.iter().zip(values) {
                (kept.0[count], kept.1[count]) = (sample, value);
                count += usize::from(analysed.contains(sample));
            }
            kept.0.truncate(count);
            kept.1.truncate(count);
            kept.1.extend([T::default(); MAX_LANES]);
            kept
        }
        let (indices, dosages) = match &self.dosages {
            &CarrierDosages::Codes { ref codes, denominator } => {
                let (indices, codes) = filter(&self.indices, codes, analysed);
                (indices, CarrierDosages::Codes { codes, denominator })
            }
            CarrierDosages::Reals(values) => {
                let (indices, values) = filter(&self.indices, values, analysed);
                (indices, CarrierDosages::Reals(values))
            }
        };
        Self { indices, dosages, ..*self }
    }

    /// Returns the dosages at these places in the list.
    #[inline(always)]
    pub(crate) fn slice(&self, samples: Range<usize>) -> DosageSlice<'_> {
        let values = match &self.dosages {
            &CarrierDosages::Codes { ref codes, denominator } => {
                DosageValues::Codes { codes: &codes[samples], denominator }
            }
            CarrierDosages::Reals(values) => DosageValues::Reals(&values[samples]),
        };
        DosageSlice::new(values, self.has_missing)
    }
}
