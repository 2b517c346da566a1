//! Multiplies the ancestry columns once for all linear scans that have them.
//!
//! A linear scan has no weights. So its product with such a column is a sum over a [`Subset`] of the members.

use std::array::from_fn;
use std::sync::{Arc, Mutex, Weak};

use cofit_core::Digest;
use cofit_regression::{Ancestry, Design};

use super::columns::{MAX_DIGITS, RoundedColumn};
use crate::first_read::columns::{BLOCK, Columns, Dither, Precision};
use crate::first_read::members::{Members, Subset};
use crate::first_read::records::{MAX_DENOMINATOR, SPAN};
use crate::first_read::sample_list::LIST_COLUMNS;
use crate::simd::register::Register;

/// An ancestry's columns, rounded to the most digits that any scan needs. It must halve no dosage.
pub(super) struct AncestryDigits {
    pub key: Digest,
    /// Their columns are the first digit, so that a scan's counts can take their sums from its read.
    members: Arc<Members>,
    later_digits: [Columns; MAX_DIGITS - 1],
    /// What each column is with one digit, with two, and so on.
    rounded: Vec<[RoundedColumn; MAX_DIGITS]>,
}

impl AncestryDigits {
    /// Rounds the columns, unless some design in this process already has.
    fn shared<V: Register>(ancestry: &Ancestry) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<AncestryDigits>>> = Mutex::new(Vec::new());
        crate::find_or_add(&IN_USE, |one| one.key == ancestry.key, || Self::new::<V>(ancestry))
    }

    /// Yields the first so many digits of all the columns.
    pub(super) fn digits(&self, count: usize) -> impl Iterator<Item = &Columns> {
        [&self.members.columns].into_iter().chain(&self.later_digits).take(count)
    }

    fn new<V: Register>(ancestry @ Ancestry { key, columns, .. }: &Ancestry) -> Self {
        let members = Members::shared(ancestry);
        let precisions = || columns.iter().map(|_| Precision::Word);
        let mut later_digits = from_fn(|_| Columns::zeros(precisions(), members.flags.len()));
        let mut rounded = vec![<[RoundedColumn; MAX_DIGITS]>::default(); columns.len()];
        let (dither, top) = (&mut Dither::new(key, "digits"), MAX_DENOMINATOR.into());
        for (number, (exact, rounded)) in columns.iter().zip(&mut rounded).enumerate() {
            for (first, exact) in (0..).step_by(SPAN / BLOCK).zip(exact.chunks(SPAN)) {
                let [mut done, mut rest] = [[[0.0; BLOCK]; SPAN / BLOCK]; 2];
                let blocks = exact.len().div_ceil(BLOCK);
                V::enabled(
                    #[inline(always)]
                    || {
                        for (block, done) in (first..).zip(&mut done[..blocks]) {
                            let (words, step) = members.columns.words((block, number));
                            done.iter_mut()
                                .zip(words)
                                .for_each(|(to, &it)| *to = f64::from(it) * step);
                            rounded[0].add_block(done, step);
                        }
                        for (digit, rounded) in later_digits.iter_mut().zip(&mut rounded[1..]) {
                            let parts = exact.iter().zip(done.as_flattened());
                            for (rest, (exact, done)) in
                                rest.as_flattened_mut().iter_mut().zip(parts)
                            {
                                *rest = exact - done;
                            }
                            let step =
                                digit.set_span((first, number), &mut rest[..blocks], top, dither);
                            for (done, more) in done.iter_mut().zip(&rest).take(blocks) {
                                done.iter_mut().zip(more).for_each(|(done, more)| *done += more);
                                rounded.add_block(done, step);
                            }
                        }
                    },
                );
            }
        }
        Self { key: *key, members, later_digits, rounded }
    }
}

/// What one scan needs to take its sums from the shared ones.
pub(super) struct SharedColumns {
    pub all: Arc<AncestryDigits>,
    /// The number of digits that the scan uses.
    pub digits: usize,
    /// Each column, over the analysed samples.
    pub rounded: Vec<RoundedColumn>,
}

impl SharedColumns {
    /// Returns the columns of a scan that halves no dosage, and its analysed samples with their digits.
    pub(super) fn new<V: Register>(design: &Design, digits: usize) -> (Self, Arc<Subset>) {
        let all = AncestryDigits::shared::<V>(&design.ancestry);
        let analysed = Subset::new(all.members.clone(), &design.analysed, all.digits(digits));
        let of_column = |(column, of_members): (usize, &[RoundedColumn; MAX_DIGITS])| {
            let (of_members, mut listed) = (&of_members[digits - 1], RoundedColumn::default());
            let width = all.rounded.len().next_multiple_of(LIST_COLUMNS);
            for block in 0..design.analysed.len().div_ceil(BLOCK) {
                let of_digit = |digit: usize| analysed.list.totals(block, digit * width + column);
                let add = |sums: [f64; 2], more: [f64; 2]| [sums[0] + more[0], sums[1] + more[1]];
                let [sum, size] = (0..digits).rev().map(of_digit).fold([0.0; 2], add);
                listed.add(sum, size);
            }
            RoundedColumn {
                total: analysed.sum(listed.total, || of_members.total),
                slack: listed.slack + if analysed.subtracts { of_members.slack } else { 0.0 },
                ..of_members.clone()
            }
        };
        let rounded = all.rounded.iter().enumerate().map(of_column).collect();
        (Self { all, digits, rounded }, analysed)
    }
}
