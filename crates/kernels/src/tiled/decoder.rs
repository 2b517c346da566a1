//! Decodes the dosages of a fused run's variants.
//!
//! Each variant is decoded once, however many scans ask about it. Dense variants are decoded one
//! block of samples at a time, so that the decoded dosages stay in the cache.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder};

use super::dosage_slice::{DosageSlice, DosageValues};
use super::products::MAX_TILE_SAMPLES;
use crate::simd::MAX_LANES;

/// The number of samples that are decoded at a time, which is a whole number of tiles at any vector
/// width.
///
/// With fewer, fused scans reload their accumulators more often. With more, a chunk's blocks crowd
/// the L2 cache. Tuned by timing ten scans together with 1,024, 2,048 and 4,096.
pub(super) const BLOCK_SAMPLES: usize = 4 * MAX_TILE_SAMPLES;

/// Identifies a variant within a [`DosageSource`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct VariantSlot(usize);

/// Where a kernel gets its dosages.
pub(super) enum DosageSource<'a, 'b> {
    /// The dosages of all samples in the store.
    AllSamples(&'a mut SharedDecoder<'b>),
    /// The dosages of one variant's carriers. Sample ranges then index the list of carriers.
    OnlyCarriers(&'a CarrierList),
    /// No dosages, for a kernel that reads only the design.
    Empty,
}

impl DosageSource<'_, '_> {
    /// Returns one variant's dosages for a tile's `samples`. Tiles must be requested in order.
    /// Returns `None` if the record holds too few.
    #[inline(always)]
    pub(crate) fn slice(
        &mut self,
        slot: VariantSlot,
        samples: Range<usize>,
    ) -> Option<DosageSlice<'_>> {
        match self {
            Self::AllSamples(decoder) => decoder.slice(slot, samples),
            Self::OnlyCarriers(carriers) => Some(carriers.slice(slot, samples)),
            Self::Empty => None,
        }
    }
}

/// The buffer for one variant's decoded codes in one block of samples.
#[derive(Clone)]
#[repr(align(64))]
pub(crate) struct SampleBlock([u16; BLOCK_SAMPLES]);

/// The decoders of all variants in a fused run, which its scans share.
pub(super) struct SharedDecoder<'a> {
    samples: usize,
    slots: BTreeMap<(*const Chunk, VariantIndex), VariantSlot>,
    variants: Vec<VariantDecoder<'a>>,
    /// One buffer for each entry of `variants`.
    blocks: &'a mut Vec<SampleBlock>,
}

/// The progress of decoding one variant.
struct VariantDecoder<'a> {
    record: StoredDosages<'a>,
    /// The code for one allele copy, or `None` if the dosages are not quantised.
    denominator: Option<u16>,
    major_homozygote: f64,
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
    pub base: f64,
    pub indices: Vec<u32>,
    /// The listed samples' dosages, padded with zeros so that a whole vector can be read at the
    /// end.
    dosages: CarrierDosages,
    has_missing: bool,
}

enum CarrierDosages {
    Codes { codes: Vec<u16>, denominator: u16 },
    Reals(Vec<f64>),
}

impl<'a> SharedDecoder<'a> {
    pub(crate) fn new(samples: usize, blocks: &'a mut Vec<SampleBlock>) -> Self {
        Self { samples, slots: BTreeMap::new(), variants: Vec::new(), blocks }
    }

    /// Returns the variant's slot, and starts a decoder if it has none yet. Returns `None` if the
    /// record does not decode.
    pub(crate) fn slot(&mut self, chunk: &'a Chunk, variant: VariantIndex) -> Option<VariantSlot> {
        let key = (std::ptr::from_ref(chunk), variant);
        if let Some(&slot) = self.slots.get(&key) {
            return Some(slot);
        }
        let (slot, record) = (VariantSlot(self.variants.len()), StoredDosages::of(chunk, variant)?);
        let major_homozygote = chunk.major_homozygote(variant).into();
        let is_absent =
            matches!(&record, StoredDosages::Sparse(carriers) if carriers.base.is_nan());
        let has_missing = is_absent || chunk.has_missing(variant);
        let denominator = record.denominator();
        self.variants.push(VariantDecoder {
            record,
            denominator,
            major_homozygote,
            has_missing,
            end: 0,
            reals: Vec::new(),
        });
        self.blocks.resize(self.blocks.len().max(slot.0 + 1), SampleBlock([0; BLOCK_SAMPLES]));
        self.slots.insert(key, slot);
        Some(slot)
    }

    /// Returns the dosage of the variant's major homozygote at this site.
    pub(crate) fn major_homozygote(&self, slot: VariantSlot) -> f64 {
        self.variants[slot.0].major_homozygote
    }

    /// Returns the variant's carriers, if it is stored as a list and has at most one in
    /// `samples_per_carrier` samples.
    pub(crate) fn rare(
        &self,
        slot: VariantSlot,
        samples_per_carrier: usize,
    ) -> Option<&CarrierList> {
        let StoredDosages::Sparse(carriers) = &self.variants[slot.0].record else { return None };
        (!carriers.base.is_nan() && carriers.indices.len() * samples_per_carrier <= self.samples)
            .then_some(carriers)
    }

    /// Returns whether no sample has a dosage for the variant.
    pub(crate) fn is_absent(&self, slot: VariantSlot) -> bool {
        matches!(&self.variants[slot.0].record, StoredDosages::Sparse(carriers) if carriers.base.is_nan())
    }

    #[inline(always)]
    pub(crate) fn slice(
        &mut self,
        slot: VariantSlot,
        samples: Range<usize>,
    ) -> Option<DosageSlice<'_>> {
        let (variant, SampleBlock(codes)) = (&mut self.variants[slot.0], &mut self.blocks[slot.0]);
        if samples.start >= variant.end {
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
                dosages: CarrierDosages::Reals(dosages),
                ..
            }) => {
                scatter(*base, indices, dosages, samples, &mut self.reals);
            }
            StoredDosages::Sparse(CarrierList {
                base,
                indices,
                dosages: CarrierDosages::Codes { codes: dosages, denominator },
                ..
            }) => {
                let base = if base.is_nan() { MISSING } else { *base as u16 * *denominator };
                scatter(base, indices, dosages, samples, codes);
            }
        }
        Some(())
    }
}

/// Expands the part of a sparse list that falls in `samples` into dense values.
fn scatter<T: Copy>(base: T, indices: &[u32], dosages: &[T], samples: Range<usize>, to: &mut [T]) {
    to[..samples.len()].fill(base);
    let first = indices.partition_point(|&sample| (sample as usize) < samples.start);
    let listed = indices[first..].iter().map(|&sample| sample as usize).zip(&dosages[first..]);
    for (sample, &value) in listed.take_while(|(sample, _)| *sample < samples.end) {
        to[sample - samples.start] = value;
    }
}

impl<'a> StoredDosages<'a> {
    fn of(chunk: &'a Chunk, variant: VariantIndex) -> Option<Self> {
        let has_missing = chunk.has_missing(variant);
        if let Some(decoder) = chunk.quantised_decoder(variant) {
            return Some(Self::Codes(decoder));
        } else if let Some((indices, mut dosages)) = chunk.sparse_floats(variant) {
            dosages.extend([0.0; MAX_LANES]);
            let base = chunk.major_homozygote(variant).into();
            return Some(Self::Sparse(CarrierList {
                base,
                indices,
                dosages: CarrierDosages::Reals(dosages),
                has_missing,
            }));
        } else if let Some(decoder) = chunk.float_decoder(variant) {
            return Some(Self::Reals(decoder));
        }
        let mut decoded = Dosages::default();
        chunk.decode(variant, &mut decoded).ok()?;
        let Dosages::Sparse { base, indices, mut codes, denominator, .. } = decoded else {
            return None;
        };
        codes.extend([0; MAX_LANES]);
        let base = if base == MISSING { f64::NAN } else { f64::from(base / denominator) };
        Some(Self::Sparse(CarrierList {
            base,
            indices,
            dosages: CarrierDosages::Codes { codes, denominator },
            has_missing,
        }))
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
        if chunk.differing_count(variant).is_none() {
            let StoredDosages::Sparse(list) = StoredDosages::of(chunk, variant)? else {
                return None;
            };
            return Some(list);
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

    /// The slot that gives the carriers' own dosages.
    pub(crate) const OWN: VariantSlot = VariantSlot(0);
    /// The slot that gives the major homozygote in place of each carrier's dosage.
    pub(crate) const BASE: VariantSlot = VariantSlot(1);

    #[inline(always)]
    pub(crate) fn slice(&self, slot: VariantSlot, samples: Range<usize>) -> DosageSlice<'_> {
        static HOMOZYGOTES: [[u16; MAX_TILE_SAMPLES]; 2] =
            [[0; MAX_TILE_SAMPLES], [2; MAX_TILE_SAMPLES]];
        let values = match &self.dosages {
            _ if slot == Self::BASE => {
                let codes = &HOMOZYGOTES[usize::from(self.base > 1.0)][..samples.len()];
                DosageValues::Codes { codes, denominator: 1 }
            }
            &CarrierDosages::Codes { ref codes, denominator } => {
                DosageValues::Codes { codes: &codes[samples], denominator }
            }
            CarrierDosages::Reals(values) => DosageValues::Reals(&values[samples]),
        };
        DosageSlice::new(values, self.has_missing)
    }
}
