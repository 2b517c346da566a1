//! Stores rows of words in as few bits as their differences need (frame-of-reference bit packing).
//!
//! A word is a sign in its highest bit and a magnitude, as a float is. This step loses nothing.

use std::hint::black_box;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::words::BOUND_BITS;
use crate::linalg::lanes::{LANES, from_fn};
use crate::linalg::vectorised;

/// The highest bit of a word.
pub(super) const SIGN: u64 = 1 << 63;
/// The number of low bits that are zero in a bound.
const SHORT_SHIFT: u32 = 52 - BOUND_BITS;
/// Any smaller magnitude is that of an integer, and not of a float.
const MAX_INTEGER: u64 = 1 << 52;
/// The zeros after the last row, which let every row be read and written in whole words.
const PADDING_BYTES: usize = 8;

/// One place of the words of several rows.
pub(super) type Words = [u64; LANES];

/// Says how the rows hold their word at one place. A place at which all are zero has no field.
#[derive(Clone, Copy)]
struct Field {
    place: u32,
    /// The bits that each row has for it. They hold what its magnitude has beyond `least`, and then any sign.
    bits: u8,
    /// The number of low bits that are zero in all magnitudes, and so are left out. It is zero or [`SHORT_SHIFT`].
    shift: u8,
    is_signed: bool,
    least: u64,
}

/// Some rows with the same fields. Clones share their bytes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Section {
    #[serde(with = "tags")]
    fields: Arc<[Field]>,
    pub rows: usize,
    row_bytes: usize,
    bytes: Arc<ByteBuf>,
}

impl Field {
    /// Fits a field to the words at one `place`, unless all are zero.
    #[inline(always)]
    fn of<'a>(place: usize, all: impl Iterator<Item = &'a Words> + Clone) -> Option<Self> {
        let (first, mut changes) = (all.clone().next()?[0], [0; LANES]);
        for words in all.clone() {
            changes = from_fn(|lane| changes[lane] | words[lane] ^ first);
        }
        // Without this barrier the compiler merges the reduction into the loop, and uses no vectors.
        let changes = black_box(changes).into_iter().fold(0, |all, bits| all | bits);
        let used = Some(changes | first).filter(|&used| used != 0)?;
        let shift = if used.trailing_zeros() >= SHORT_SHIFT { SHORT_SHIFT } else { 0 };
        let (is_signed, magnitude) = (used >= SIGN, |word: u64| (word & !SIGN) >> shift);
        let (least, range) = if changes == 0 {
            (magnitude(first), 0)
        } else if changes >= SIGN && used & !SIGN < MAX_INTEGER {
            // Some integers of either sign are near zero.
            (0, magnitude(used))
        } else {
            let (mut least, mut most) = ([i64::MAX; LANES], [0; LANES]);
            for words in all {
                least = from_fn(|lane| least[lane].min((words[lane] & !SIGN) as i64));
                most = from_fn(|lane| most[lane].max((words[lane] & !SIGN) as i64));
            }
            let (least, most) = black_box((least, most));
            let least = magnitude(least.into_iter().fold(i64::MAX, i64::min) as u64);
            (least, magnitude(most.into_iter().fold(0, i64::max) as u64) - least)
        };
        let bits = 64 - range.leading_zeros() + u32::from(is_signed);
        Some(Self { place: place as u32, bits: bits as u8, shift: shift as u8, is_signed, least })
    }

    #[inline(always)]
    fn encode(self, word: u64) -> u64 {
        (((word & !SIGN) >> self.shift) - self.least) << u32::from(self.is_signed) | word >> 63
    }

    /// Ignores what `bits` has above the field.
    #[inline(always)]
    fn decode(self, bits: u64) -> u64 {
        let (value, sign) = (bits & !u64::MAX.unbounded_shl(self.bits.into()), self.is_signed);
        let magnitude = (value >> u32::from(sign)).wrapping_add(self.least) << (self.shift % 64);
        magnitude | (value & u64::from(sign)) << 63
    }
}

/// Serialises each field as a tag and its least value. The tag takes one byte if the field follows the last
/// and has its shift.
mod tags {
    use serde::{Deserializer, Serializer};

    use super::*;

    /// The number of widths that a field can have.
    const WIDTHS: u64 = 65;

    pub(super) fn serialize<S: Serializer>(fields: &[Field], to: S) -> Result<S::Ok, S::Error> {
        let (mut next, mut last_shift) = (0, 0);
        to.collect_seq(fields.iter().map(|&Field { place, bits, shift, is_signed, least }| {
            let change = u64::from(place.wrapping_sub(next)) << 1 | u64::from(shift != last_shift);
            (next, last_shift) = (place.wrapping_add(1), shift);
            ((change * WIDTHS + u64::from(bits)) << 1 | u64::from(is_signed), least)
        }))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Arc<[Field]>, D::Error> {
        let (mut next, mut shift) = (0u32, 0);
        let field = |(tag, least): (u64, u64)| {
            let (change, bits) = ((tag >> 1) / WIDTHS, ((tag >> 1) % WIDTHS) as u8);
            let place = next.wrapping_add((change >> 1) as u32);
            (next, shift) =
                (place.wrapping_add(1), shift ^ ((change & 1) as u8 * SHORT_SHIFT as u8));
            Field { place, bits, shift, is_signed: tag & 1 == 1, least }
        };
        Ok(Vec::deserialize(from)?.into_iter().map(field).collect())
    }
}

/// Any rows of a few words, packed as one [`Section`].
#[derive(Serialize, Deserialize)]
pub(in crate::task) struct Table(Section);

impl Table {
    /// Packs the `words` of each of the `rows`.
    pub(in crate::task) fn new<T, const N: usize>(
        rows: &[T],
        words: impl Fn(&T) -> [u64; N],
    ) -> Self {
        let mut blocks = vec![[[0; LANES]; N]; rows.len().div_ceil(LANES)];
        for (block, rows) in blocks.iter_mut().zip(rows.chunks(LANES)) {
            for lane in 0..LANES {
                let row = words(&rows[lane.min(rows.len() - 1)]);
                block.iter_mut().zip(row).for_each(|(place, word)| place[lane] = word);
            }
        }
        let is_kept = Vec::from_iter(rows.chunks(LANES).map(|rows| from_fn(|it| it < rows.len())));
        Self(vectorised(
            #[inline(always)]
            || Section::new(blocks.as_flattened(), N, &is_kept),
        ))
    }

    /// Makes a `row` of each row's words. Returns `None` if the table is malformed, or has over `most` rows.
    pub(in crate::task) fn rows<T, const N: usize>(
        &self,
        most: usize,
        row: impl Fn([u64; N]) -> T,
    ) -> Option<Vec<T>> {
        let count = (self.0.is_sound(N) && self.0.rows <= most).then_some(self.0.rows)?;
        let (mut all, mut joined) = (Vec::with_capacity(count), Vec::new());
        for first in (0..count).step_by(LANES) {
            let (mut block, rows) = ([[0.0; LANES]; N], from_fn(|lane| first + lane));
            vectorised(
                #[inline(always)]
                || {
                    let rows = rows.map(|row| (row < count).then_some(row));
                    self.0.read(rows, &[true; N], (&mut block, &mut joined));
                },
            );
            let lanes = 0..LANES.min(count - first);
            all.extend(lanes.map(|lane| row(from_fn(|place| block[place][lane].to_bits()))));
        }
        Some(all)
    }
}

fn row_bytes(fields: &[Field]) -> usize {
    fields.iter().map(|field| usize::from(field.bits)).sum::<usize>().div_ceil(8)
}

impl Section {
    /// Packs blocks of rows, each of which has `places` entries in `words`. `is_kept` says which lanes of
    /// each block are rows. The others must repeat one of those.
    #[inline(always)]
    pub(super) fn new(words: &[Words], places: usize, is_kept: &[[bool; LANES]]) -> Self {
        let mut fields = Vec::with_capacity(places);
        for place in 0..places {
            if let Some(field) = Field::of(place, words.chunks_exact(places).map(|it| &it[place])) {
                fields.push(field);
            }
        }
        let rows = is_kept.as_flattened().iter().filter(|&&is| is).count();
        let row_bytes = row_bytes(&fields);
        let (mut bytes, mut end) = (vec![0; rows * row_bytes + PADDING_BYTES], 0);
        let mut joined = vec![[0; LANES]; row_bytes / 8 + 1];
        for (block, is_kept) in words.chunks_exact(places).zip(is_kept) {
            let (mut open, mut offset): (Words, _) = ([0; LANES], 0);
            for field in &fields {
                let (words, filled) = (block[field.place as usize], offset % 64);
                let values: Words = from_fn(|lane| field.encode(words[lane]));
                open = from_fn(|lane| open[lane] | values[lane] << filled);
                if filled + usize::from(field.bits) >= 64 {
                    joined[offset / 64] = open;
                    open = from_fn(|lane| values[lane] >> 1 >> (63 - filled));
                }
                offset += usize::from(field.bits);
            }
            joined[offset / 64] = open;
            for lane in (0..LANES).filter(|&lane| is_kept[lane]) {
                let row = bytes[end..][..row_bytes.next_multiple_of(8)].as_chunks_mut().0;
                for (to, words) in row.iter_mut().zip(&joined) {
                    *to = u64::to_le_bytes(words[lane]);
                }
                end += row_bytes;
            }
        }
        Self { fields: fields.into(), rows, row_bytes, bytes: Arc::new(bytes.into()) }
    }

    /// Returns whether the section can be read into rows with this many places.
    pub(super) fn is_sound(&self, places: usize) -> bool {
        let length = self.rows.checked_mul(self.row_bytes);
        self.fields.len() <= places
            && self.fields.iter().all(|field| field.bits <= 64 && (field.place as usize) < places)
            && self.row_bytes == row_bytes(&self.fields)
            && length.is_some_and(|it| Some(it) == self.bytes.len().checked_sub(PADDING_BYTES))
    }

    /// Returns a section with only these of the rows, which must be in ascending order.
    pub(super) fn select(&self, rows: &[usize]) -> Self {
        if rows.len() == self.rows {
            return self.clone();
        }
        let mut bytes = Vec::with_capacity(rows.len() * self.row_bytes + PADDING_BYTES);
        for row in rows {
            bytes.extend_from_slice(&self.bytes[row * self.row_bytes..][..self.row_bytes]);
        }
        bytes.extend([0; PADDING_BYTES]);
        Self { rows: rows.len(), bytes: Arc::new(bytes.into()), ..self.clone() }
    }

    /// Returns a row's bytes, as whole words.
    #[inline(always)]
    pub(super) fn row(&self, row: usize) -> &[[u8; 8]] {
        self.bytes[row * self.row_bytes..][..self.row_bytes.next_multiple_of(8)].as_chunks().0
    }

    /// Sets the `wanted` places of those lanes that have one of the `rows`, which must be zero so far. The
    /// words are stored as the bits of floats, and `joined` is working memory.
    #[inline(always)]
    pub(super) fn read<const N: usize>(
        &self,
        rows: [Option<usize>; N],
        wanted: &[bool],
        (to, joined): (&mut [[f64; N]], &mut Vec<[u64; N]>),
    ) {
        joined.resize(joined.len().max(self.row_bytes / 8 + 2), [0; N]);
        for (lane, row) in rows.into_iter().enumerate() {
            for (words, bytes) in joined.iter_mut().zip(row.map_or(&[][..], |it| self.row(it))) {
                words[lane] = u64::from_le_bytes(*bytes);
            }
        }
        let masks: [u64; N] = from_fn(|lane| if rows[lane].is_some() { u64::MAX } else { 0 });
        let mut offset = 0;
        for field in &self.fields[..] {
            if wanted[field.place as usize] {
                let (low, high, skip) = (joined[offset / 64], joined[offset / 64 + 1], offset % 64);
                let to = &mut to[field.place as usize];
                *to = from_fn(|lane| {
                    let word = field.decode(low[lane] >> skip | high[lane] << 1 << (63 - skip));
                    f64::from_bits(to[lane].to_bits() | word & masks[lane])
                });
            }
            offset += usize::from(field.bits);
        }
    }

    /// Returns the memory that the section takes.
    pub(super) fn size_bytes(&self) -> usize {
        size_of_val(&self.fields[..]) + self.bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_of_every_width_come_back_and_constant_ones_take_no_bits() {
        const PLACES: usize = 200;
        let mut rng = fastrand::Rng::with_seed(1);
        let mut word = |place: usize| {
            let magnitude = rng.u64(..).unbounded_shr(place as u32 % 65) << (place / 65 * 7);
            [magnitude & !SIGN, magnitude | rng.u64(..) & SIGN][place % 2]
        };
        let words = Vec::from_iter((0..3 * PLACES).map(|at| from_fn(|_| word(at % PLACES))));
        let section = Section::new(&words, PLACES, &[[true; LANES]; 3]);
        assert!(section.is_sound(PLACES) && !section.is_sound(PLACES - 1));
        for (slot, row) in [2, 9, 23].into_iter().enumerate() {
            let mut found = [[0.0]; PLACES];
            let chosen = section.select(&[2, 9, 23]);
            chosen.read([Some(slot)], &[true; PLACES], (&mut found, &mut Vec::new()));
            let given = words[row / LANES * PLACES..].iter().map(|words| words[row % LANES]);
            assert!(found.iter().zip(given).all(|(found, word)| found[0].to_bits() == word));
        }
        let constant = Section::new(&[[0; LANES], [12_345; LANES]], 2, &[[true; LANES]]);
        assert_eq!((constant.fields.len(), constant.row_bytes), (1, 0));
    }
}
