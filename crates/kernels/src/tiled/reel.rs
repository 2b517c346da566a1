//! The dosages of a sitting's variants. Each is decoded once, however many scans ask about it,
//! and a slab of people at a time, so that no variant is ever whole in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder};

use super::span::{Span, Values};
use super::tile::MOST_PEOPLE;
use crate::simd::MOST_LANES;

/// A whole number of tiles, at any width. With fewer, scans that sit together fetch their sums
/// more often. With more, a chunk's slabs crowd the L2 cache.
pub(super) const SLAB: usize = 4 * MOST_PEOPLE;

/// A variant's place in a [`Feed`].
pub(super) type Slot = usize;

pub(super) enum Feed<'a, 'b> {
    Everyone(&'a mut Reel<'b>),
    /// People are places in the list.
    Carriers(&'a Carriers),
    Nobody,
}

impl Feed<'_, '_> {
    /// The dosages of a tile's `people`. Tiles come in order. `None` if the record holds too few.
    #[inline(always)]
    pub fn span(&mut self, slot: Slot, people: Range<usize>) -> Option<Span<'_>> {
        match self {
            Self::Everyone(reel) => reel.span(slot, people),
            Self::Carriers(carriers) => Some(carriers.span(slot, people)),
            Self::Nobody => None,
        }
    }
}

#[derive(Clone)]
#[repr(align(64))]
pub(crate) struct Slab([u16; SLAB]);

pub(super) struct Reel<'a> {
    people: usize,
    slots: BTreeMap<(*const Chunk, VariantIndex), Slot>,
    tracks: Vec<Track<'a>>,
    /// One for each track.
    slabs: &'a mut Vec<Slab>,
}

struct Track<'a> {
    record: Record<'a>,
    /// The denominator, if there is one.
    grid: Option<u16>,
    origin: f64,
    has_missing: bool,
    /// The people whose dosages are at hand end here.
    end: usize,
    /// In place of the slab, for dosages on no grid.
    reals: Vec<f64>,
}

enum Record<'a> {
    Codes(QuantisedDecoder<'a>),
    Reals(FloatDecoder<'a>),
    Listed(Carriers),
}

/// Everyone has the dosage `base`, but for the people `at`.
pub(super) struct Carriers {
    /// NaN if nobody has a dosage.
    pub base: f64,
    pub at: Vec<u32>,
    /// Followed by a vector of zeros.
    own: Own,
    has_missing: bool,
}

enum Own {
    Codes { codes: Vec<u16>, denominator: u16 },
    Reals(Vec<f64>),
}

impl<'a> Reel<'a> {
    pub fn new(people: usize, slabs: &'a mut Vec<Slab>) -> Self {
        Self { people, slots: BTreeMap::new(), tracks: Vec::new(), slabs }
    }

    /// `None` if the record does not decode.
    pub fn slot(&mut self, chunk: &'a Chunk, variant: VariantIndex) -> Option<Slot> {
        let key = (std::ptr::from_ref(chunk), variant);
        if let Some(&slot) = self.slots.get(&key) {
            return Some(slot);
        }
        let (slot, record) = (self.tracks.len(), Record::of(chunk, variant)?);
        let origin = chunk.major_homozygote(variant).into();
        let is_absent = matches!(&record, Record::Listed(carriers) if carriers.base.is_nan());
        let has_missing = is_absent || chunk.has_missing(variant);
        let grid = record.denominator();
        self.tracks.push(Track { record, grid, origin, has_missing, end: 0, reals: Vec::new() });
        self.slabs.resize(self.slabs.len().max(slot + 1), Slab([0; SLAB]));
        self.slots.insert(key, slot);
        Some(slot)
    }

    /// The variant's commoner homozygote.
    pub fn origin(&self, slot: Slot) -> f64 {
        self.tracks[slot].origin
    }

    /// The list, if at most one person in `rarity` departs from a homozygote.
    pub fn rare(&self, slot: Slot, rarity: usize) -> Option<&Carriers> {
        let Record::Listed(carriers) = &self.tracks[slot].record else { return None };
        (!carriers.base.is_nan() && carriers.at.len() * rarity <= self.people).then_some(carriers)
    }

    /// Whether nobody has a dosage.
    pub fn is_absent(&self, slot: Slot) -> bool {
        matches!(&self.tracks[slot].record, Record::Listed(carriers) if carriers.base.is_nan())
    }

    #[inline(always)]
    fn span(&mut self, slot: Slot, people: Range<usize>) -> Option<Span<'_>> {
        let (track, Slab(codes)) = (&mut self.tracks[slot], &mut self.slabs[slot]);
        if people.start >= track.end {
            track.advance(self.people.min(track.end + SLAB), codes)?;
        }
        let within = people.start % SLAB..people.start % SLAB + people.len();
        let values = match track.grid {
            Some(denominator) => Values::Codes { codes: &codes[within], denominator },
            None => Values::Reals(&track.reals[within]),
        };
        Some(Span::new(values, track.has_missing))
    }
}

impl Track<'_> {
    #[inline(never)]
    fn advance(&mut self, end: usize, codes: &mut [u16; SLAB]) -> Option<()> {
        let people = std::mem::replace(&mut self.end, end)..end;
        let count = people.len();
        if self.grid.is_none() {
            self.reals.resize(SLAB, 0.0);
            self.reals[count..].fill(0.0);
        } else if count < SLAB {
            codes[count..].fill(0);
        }
        match &mut self.record {
            Record::Codes(walk) => walk.next_codes(&mut codes[..count])?,
            Record::Reals(walk) => walk.next_floats(&mut self.reals[..count])?,
            Record::Listed(Carriers { base, at, own: Own::Reals(own), .. }) => {
                scatter(*base, at, own, people, &mut self.reals);
            }
            Record::Listed(Carriers {
                base,
                at,
                own: Own::Codes { codes: own, denominator },
                ..
            }) => {
                let base = if base.is_nan() { MISSING } else { *base as u16 * *denominator };
                scatter(base, at, own, people, codes);
            }
        }
        Some(())
    }
}

fn scatter<T: Copy>(base: T, at: &[u32], own: &[T], people: Range<usize>, to: &mut [T]) {
    to[..people.len()].fill(base);
    let first = at.partition_point(|&person| (person as usize) < people.start);
    let listed = at[first..].iter().map(|&person| person as usize).zip(&own[first..]);
    for (person, &value) in listed.take_while(|(person, _)| *person < people.end) {
        to[person - people.start] = value;
    }
}

impl<'a> Record<'a> {
    fn of(chunk: &'a Chunk, variant: VariantIndex) -> Option<Self> {
        let has_missing = chunk.has_missing(variant);
        if let Some(walk) = chunk.quantised_decoder(variant) {
            return Some(Self::Codes(walk));
        } else if let Some((at, mut own)) = chunk.sparse_floats(variant) {
            own.extend([0.0; MOST_LANES]);
            let base = chunk.major_homozygote(variant).into();
            return Some(Self::Listed(Carriers { base, at, own: Own::Reals(own), has_missing }));
        } else if let Some(walk) = chunk.float_decoder(variant) {
            return Some(Self::Reals(walk));
        }
        let mut decoded = Dosages::default();
        chunk.decode(variant, &mut decoded).ok()?;
        let Dosages::Sparse { base, indices: at, mut codes, denominator, .. } = decoded else {
            return None;
        };
        codes.extend([0; MOST_LANES]);
        let base = if base == MISSING { f64::NAN } else { f64::from(base / denominator) };
        Some(Self::Listed(Carriers {
            base,
            at,
            own: Own::Codes { codes, denominator },
            has_missing,
        }))
    }

    /// `None` for dosages on no grid.
    fn denominator(&self) -> Option<u16> {
        match self {
            Self::Codes(walk) => Some(walk.denominator()),
            Self::Listed(Carriers { own: Own::Codes { denominator, .. }, .. }) => {
                Some(*denominator)
            }
            _ => None,
        }
    }
}

impl Carriers {
    /// The slot of the carriers' own dosages, and that of the base in their place.
    pub const OWN: Slot = 0;
    pub const BASE: Slot = 1;

    #[inline(always)]
    fn span(&self, slot: Slot, people: Range<usize>) -> Span<'_> {
        static HOMOZYGOTES: [[u16; MOST_PEOPLE]; 2] = [[0; MOST_PEOPLE], [2; MOST_PEOPLE]];
        let values = match &self.own {
            _ if slot == Self::BASE => {
                let codes = &HOMOZYGOTES[usize::from(self.base > 1.0)][..people.len()];
                Values::Codes { codes, denominator: 1 }
            }
            &Own::Codes { ref codes, denominator } => {
                Values::Codes { codes: &codes[people], denominator }
            }
            Own::Reals(values) => Values::Reals(&values[people]),
        };
        Span::new(values, self.has_missing)
    }
}
