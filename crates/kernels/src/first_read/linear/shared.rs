//! Multiplies the ancestry columns once for all linear scans that have them.
//!
//! A linear scan has no weights. So its product with such a column is that over all the ancestry's members,
//! less that over the few whom the scan leaves out. A scan does this even when it is alone, so that its sums
//! do not depend on its company.

use std::array::from_fn;
use std::sync::{Arc, Mutex, Weak};

use cofit_core::Digest;
use cofit_regression::{Ancestry, Design};

use super::MAX_DENOMINATOR;
use super::columns::{MAX_DIGITS, RoundedColumn};
use crate::first_read::columns::{BLOCK, Columns, Dither, Format, Precision};
use crate::first_read::product::{PlaneSlot, Planes};
use crate::simd::register::{Aligned, Register};

/// A scan shares only if it leaves out at most one member in this many. Derived: subtracting those then costs
/// at most a quarter of the columns' product.
const MIN_MEMBERS_PER_LEFT_OUT: usize = 8;
/// The number of columns whose sums over the people left out stay in registers together.
const WIDTH: usize = 4;

/// An ancestry's columns, rounded to the most digits that any scan needs.
pub(super) struct AncestryDigits {
    pub key: Digest,
    /// Each digit of all the columns.
    pub digits: [Columns; MAX_DIGITS],
    /// What each column is with one digit, with two, and so on.
    rounded: Vec<[RoundedColumn; MAX_DIGITS]>,
}

impl AncestryDigits {
    /// Rounds the columns, unless some design in this process already has.
    fn shared<V: Register>(ancestry: &Ancestry) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<AncestryDigits>>> = Mutex::new(Vec::new());
        crate::find_or_add(&IN_USE, |one| one.key == ancestry.key, || Self::new::<V>(ancestry))
    }

    fn new<V: Register>(Ancestry { key, members, columns, .. }: &Ancestry) -> Self {
        let formats = || columns.iter().map(|_| Format::Values(Precision::Word));
        let mut digits = from_fn(|_| Columns::zeros(formats(), members.len()));
        let mut rounded = vec![<[RoundedColumn; MAX_DIGITS]>::default(); columns.len()];
        let (dither, top) = (&mut Dither::new(key, "digits"), MAX_DENOMINATOR.into());
        for (number, (exact, rounded)) in columns.iter().zip(&mut rounded).enumerate() {
            for (block, exact) in exact.chunks(BLOCK).enumerate() {
                let (mut values, mut done) = ([0.0; BLOCK], [0.0; BLOCK]);
                values[..exact.len()].copy_from_slice(exact);
                V::enabled(
                    #[inline(always)]
                    || {
                        for (digit, rounded) in digits.iter_mut().zip(&mut *rounded) {
                            let place = (block, number);
                            let step = digit.set_digit(place, (&values, &mut done), top, dither);
                            rounded.add_block(&done, step);
                        }
                    },
                );
            }
        }
        Self { key: *key, digits, rounded }
    }
}

/// What one scan needs to take its sums from the shared ones.
pub(super) struct SharedColumns {
    pub all: Arc<AncestryDigits>,
    /// The number of digits that the scan uses.
    pub digits: usize,
    /// Each column, over the analysed samples.
    pub rounded: Vec<RoundedColumn>,
    /// The places in their blocks of the members who are left out.
    places: Vec<u8>,
    /// Where each block starts in `places`, and where the last one ends.
    starts: Vec<usize>,
    /// For each few columns, the rounded values of those members.
    values: Vec<Vec<[f64; WIDTH]>>,
}

impl SharedColumns {
    /// Returns `None` if the scan halves some dosages, or leaves out too many members.
    pub(super) fn new<V: Register>(design: &Design, digits: usize) -> Option<Self> {
        let (members, analysed) = (&design.ancestry.members, &design.analysed);
        let left_out = Vec::from_iter((0..members.len()).filter(|&i| members[i] && !analysed[i]));
        let member_count = left_out.len() + design.outcome.len();
        if design.males.is_some() || left_out.len() * MIN_MEMBERS_PER_LEFT_OUT > member_count {
            return None;
        }
        let all = AncestryDigits::shared::<V>(&design.ancestry);
        let mut rounded = Vec::from_iter(all.rounded.iter().map(|it| it[digits - 1].clone()));
        let mut values = vec![vec![[0.0; WIDTH]; left_out.len()]; rounded.len().div_ceil(WIDTH)];
        for (row, &sample) in left_out.iter().enumerate() {
            for (number, column) in rounded.iter_mut().enumerate() {
                let value = all.digits[..digits].iter().map(|it| it.word(number, sample)).sum();
                values[number / WIDTH][row][number % WIDTH] = value;
                column.add(-value, value.abs());
            }
        }
        let start = |block| left_out.partition_point(|&sample| sample < block * BLOCK);
        let starts = (0..=members.len().div_ceil(BLOCK)).map(start).collect();
        let places = left_out.iter().map(|sample| (sample % BLOCK) as u8).collect();
        Some(Self { all, digits, rounded, places, starts, values })
    }

    /// Returns zeros for [`add_left_out`](Self::add_left_out), for this many records and their padding.
    pub(super) fn zeros(&self, lanes: usize) -> Aligned {
        Aligned::zeros::<f64>(self.values.len() * WIDTH * lanes)
    }

    /// Adds one block's products of a plane of words with the members who are left out. The `sums` are by
    /// column and record.
    pub(super) fn add_left_out<V: Register>(
        &self,
        (plane, planes): (PlaneSlot, &Planes<V>),
        lanes: usize,
        sums: &mut Aligned,
    ) {
        let rows = self.starts[planes.block]..self.starts[planes.block + 1];
        let (sums, stride) = (sums.view_mut::<V>().as_chunks_mut::<2>().0, lanes / V::LANES);
        V::enabled(
            #[inline(always)]
            || {
                for (values, sums) in self.values.iter().zip(sums.chunks_mut(WIDTH * stride)) {
                    let (places, values) = (&self.places[rows.clone()], &values[rows.clone()]);
                    for (number, register) in planes.registers.clone().enumerate() {
                        let words = &planes.buffers[number * planes.stride + plane.offset..];
                        let (words, mut parts) = (&words[..BLOCK / 2], [[V::zeroed(); 2]; WIDTH]);
                        for (column, part) in parts.iter_mut().enumerate() {
                            *part = sums[column * stride + register];
                        }
                        for (&place, values) in places.iter().zip(values) {
                            let chosen = V::splat(1 << (16 * (place % 2)));
                            let word = V::zeroed().dot_words(words[usize::from(place / 2)], chosen);
                            let [low, high] = word.i32_to_f64();
                            for (part, &value) in parts.iter_mut().zip(values) {
                                let value = V::splat_f64(value);
                                *part = [low.fma_f64(value, part[0]), high.fma_f64(value, part[1])];
                            }
                        }
                        for (column, &part) in parts.iter().enumerate() {
                            sums[column * stride + register] = part;
                        }
                    }
                }
            },
        );
    }

    /// Returns the memory that the scan takes, with its share of the digits.
    pub(super) fn memory_bytes(&self) -> usize {
        let all = MAX_DIGITS * self.all.digits[0].blocks.len() / Arc::strong_count(&self.all);
        all + self.places.len() * (1 + self.values.len() * size_of::<[f64; WIDTH]>())
    }
}
