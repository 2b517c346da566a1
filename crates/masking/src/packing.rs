//! Packs fields of 0 to 64 bits into limbs, and adds packed fields without a carry between them.
//!
//! A carry out of a field would count the sites whose value is negative. Fields are stored in order of
//! width, so a [`Layout`] needs only their number for each width, and not a width for each field.

use serde::{Deserialize, Serialize};

use crate::vectorised;

/// The number of fields of each width from 1 to 64 that occurs, in ascending order of width. Each
/// width starts a new limb.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout(Vec<(u8, u32)>);

/// Returns `value` modulo 2^`width`.
#[inline]
pub(crate) fn low_bits(value: u64, width: u8) -> u64 {
    value & !u64::MAX.unbounded_shl(width.into())
}

fn limbs_of(&(width, count): &(u8, u32)) -> usize {
    (usize::from(width) * count as usize).div_ceil(64)
}

impl Layout {
    /// Returns the layout of fields with these widths.
    pub(crate) fn of(widths: &[u8]) -> Self {
        // Neighbours are often equal. They have separate tallies, so that none waits for the last.
        let mut tallies = [[0; 4]; 65];
        widths.iter().enumerate().for_each(|(at, &width)| tallies[usize::from(width)][at % 4] += 1);
        let counts = tallies.map(|tallies| tallies.iter().sum());
        Self((0..=64).zip(counts).filter(|&(width, count)| width > 0 && count > 0).collect())
    }

    /// Returns whether [`Self::of`] could have made this layout.
    pub(crate) fn is_valid(&self) -> bool {
        self.0.is_sorted_by(|a, b| a.0 < b.0)
            && self.0.iter().all(|&(width, count)| (1..=64).contains(&width) && count > 0)
    }

    /// Returns the number of limbs that the fields take.
    pub(crate) fn limbs(&self) -> usize {
        self.0.iter().map(limbs_of).sum()
    }

    /// Returns the limbs that [`Self::pack`] would give without the last `count` of the widest fields.
    pub(crate) fn without_last(&self, count: usize, mut limbs: Vec<u64>) -> Vec<u64> {
        let Some((&(width, all), narrower)) = self.0.split_last() else { return limbs };
        let start = narrower.iter().map(limbs_of).sum::<usize>();
        let bits = usize::from(width) * (all as usize - count);
        limbs.truncate(start + bits.div_ceil(64));
        if let Some(last) = limbs.get_mut(start + bits / 64) {
            *last = low_bits(*last, (bits % 64) as u8);
        }
        limbs
    }

    /// Returns a function that gives the place of each next field, in bits, from its width.
    fn places(&self) -> impl FnMut(u8) -> usize {
        let (mut next, mut limbs) = ([0; 65], 0);
        for run in &self.0 {
            next[usize::from(run.0)] = 64 * limbs;
            limbs += limbs_of(run);
        }
        move |width| {
            let place = next[usize::from(width)];
            next[usize::from(width)] += usize::from(width);
            place
        }
    }

    /// Packs the low bits of each value. The `widths` must be those of this layout.
    pub(crate) fn pack(&self, values: &[u64], widths: &[u8]) -> Vec<u64> {
        let (mut limbs, mut place_of) = (vec![0; self.limbs() + 2], self.places());
        for (&value, &width) in values.iter().zip(widths) {
            let place = place_of(width);
            let shifted = u128::from(low_bits(value, width)) << (place % 64);
            limbs[place / 64] |= shifted as u64;
            limbs[place / 64 + 1] |= (shifted >> 64) as u64;
        }
        limbs.truncate(self.limbs());
        limbs
    }

    /// Reverses [`Self::pack`].
    pub(crate) fn unpack(&self, limbs: &[u64], widths: &[u8]) -> Vec<u64> {
        let (limb, mut place_of) = (|at| u128::from(*limbs.get(at).unwrap_or(&0)), self.places());
        let take = |&width: &u8| {
            let place = place_of(width);
            let both = limb(place / 64) | limb(place / 64 + 1) << 64;
            low_bits((both >> (place % 64)) as u64, width)
        };
        widths.iter().map(take).collect()
    }

    /// Returns limbs in which each field's top bit is set. The unused bits of a width's last limb
    /// count as one more field.
    pub(crate) fn top_bits(&self) -> Vec<u64> {
        let mut all = Vec::with_capacity(self.limbs());
        for run in &self.0 {
            let (width, start) = (usize::from(run.0), all.len());
            // The pattern repeats after 64 fields, which take `width` limbs.
            let mut pattern = [0u64; 64];
            (1..=64).map(|n| n * width - 1).for_each(|bit| pattern[bit / 64] |= 1 << (bit % 64));
            all.extend(pattern[..width].iter().take(limbs_of(run)));
            while all.len() - start < limbs_of(run) {
                let done = all.len() - start;
                all.extend_from_within(start..start + done.min(limbs_of(run) - done));
            }
            let used = (width * run.1 as usize - 1) % 64 + 1;
            let last = all.last_mut().expect("a width has at least one field");
            *last = low_bits(*last, used as u8) | 1 << 63;
        }
        all
    }
}

/// Adds `terms` to `totals`, each field modulo its own width. `carry` goes from one limb to the next,
/// within a field, and is returned for the limbs that follow.
pub(crate) fn add(totals: &mut [u64], terms: &[u64], top_bits: &[u64], carry: bool) -> bool {
    const TILE_LIMBS: usize = 128;
    let mut carries = [u64::from(carry); TILE_LIMBS + 1];
    let others = terms.chunks(TILE_LIMBS).zip(top_bits.chunks(TILE_LIMBS));
    vectorised(
        #[inline(always)]
        || {
            for (totals, (terms, tops)) in totals.chunks_mut(TILE_LIMBS).zip(others) {
                // Every limb has a top bit, which stops the carry that comes in. So the carries that go out
                // can all be computed first, and no limb waits for another.
                let count = totals.len().min(terms.len()).min(tops.len());
                for at in 0..count {
                    let [total, term] = [totals[at] & !tops[at], terms[at] & !tops[at]];
                    carries[at + 1] = u64::from(total > !term);
                }
                for at in 0..count {
                    let (total, term, top) = (totals[at], terms[at], tops[at]);
                    let sum = (total & !top).wrapping_add(term & !top).wrapping_add(carries[at]);
                    totals[at] = sum ^ ((total ^ term) & top);
                }
                carries[0] = carries[count];
            }
        },
    );
    carries[0] == 1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_field_adds_modulo_its_own_width(
            fields in prop::collection::vec((0..=64u8, any::<[u64; 2]>(), 1..200usize), 0..8)
        ) {
            let repeated = |&(width, [a, b], count): &(u8, [u64; 2], usize)| {
                (0..count as u64).map(move |i| (width, (a.wrapping_mul(i) | i & 1, !b.wrapping_mul(i))))
            };
            let (widths, (a, b)): (Vec<u8>, (Vec<u64>, Vec<u64>)) =
                fields.iter().flat_map(repeated).unzip();
            let layout = Layout::of(&widths);
            let mut total = layout.pack(&a, &widths);
            add(&mut total, &layout.pack(&b, &widths), &layout.top_bits(), false);
            let sums = Vec::from_iter(a.iter().zip(&b).map(|(a, b)| a.wrapping_add(*b)));
            prop_assert_eq!(&total, &layout.pack(&sums, &widths));
            let expected = sums.iter().zip(&widths).map(|(&sum, &width)| low_bits(sum, width));
            prop_assert!(layout.unpack(&total, &widths).into_iter().eq(expected));

            let all_widths = [&widths[..], &[widths.iter().copied().fold(1, u8::max); 3]].concat();
            let longer = Layout::of(&all_widths);
            let limbs = longer.pack(&[&sums[..], &[u64::MAX; 3]].concat(), &all_widths);
            prop_assert_eq!(longer.without_last(3, limbs), total);
        }
    }
}
