//! Numbers by person, laid out so that float32 kernels read half the bytes and float64 ones lose
//! no bit.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::simd::{Lanes, MOST_LANES, Real, join, prefetch, split};

/// So many zeros of 32 bits. Carriers are fetched from all over, which huge pages make quicker.
fn zeros(words: usize) -> MmapMut {
    let pages = MmapMut::map_anon(4 * words).expect("there is memory for the design");
    #[cfg(target_os = "linux")]
    let _ = pages.advise(memmap2::Advice::HugePage);
    pages
}

pub(super) struct Rows {
    /// The last row is nobody's, and all zeros.
    people: usize,
    width: usize,
    /// Rows of singles are padded, so that with up to 14 covariates each is in one cache line.
    stride: usize,
    singles: MmapMut,
    rests: MmapMut,
}

impl Rows {
    pub fn zeros(people: usize, width: usize) -> Self {
        let stride = width.next_multiple_of(8);
        // A vector that starts in the last row may end beyond it.
        let singles = zeros((people + 1) * stride + MOST_LANES);
        Self { people, width, stride, singles, rests: zeros((people + 1) * width + MOST_LANES) }
    }

    pub fn people(&self) -> usize {
        self.people
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn set(&mut self, person: usize, row: &[f64]) {
        let singles = &mut cast_slice_mut(&mut self.singles)[person * self.stride..];
        let slots =
            singles.iter_mut().zip(&mut cast_slice_mut(&mut self.rests)[person * self.width..]);
        slots.zip(row).for_each(|((single, rest), &number)| (*single, *rest) = split(number));
    }

    pub fn get(&self, person: usize) -> impl Iterator<Item = f64> {
        let singles = &self.singles()[person * self.stride..][..self.width];
        singles
            .iter()
            .zip(&self.rests()[person * self.width..])
            .map(|(&single, &rest)| join(single, rest))
    }

    #[inline(always)]
    fn singles(&self) -> &[f32] {
        cast_slice(&self.singles)
    }

    #[inline(always)]
    fn rests(&self) -> &[i32] {
        cast_slice(&self.rests)
    }

    /// A person's numbers from place `from` on. Those beyond the row mean nothing.
    #[inline(always)]
    pub fn vector<V: Lanes>(&self, person: usize, from: usize) -> V {
        let rests =
            if V::Real::IS_SINGLE { &[] } else { &self.rests()[person * self.width + from..] };
        V::from_split(&self.singles()[person * self.stride + from..], rests)
    }

    /// The same for `V::COUNT` people in a row, who must all be in the table.
    #[inline(always)]
    pub fn vectors<V: Lanes>(&self, first: usize, from: usize, to: &mut [V; MOST_LANES]) {
        let (mut singles, mut rests) = (&self.singles()[first * self.stride + from..], &[][..]);
        if !V::Real::IS_SINGLE {
            rests = &self.rests()[first * self.width + from..];
        }
        for vector in &mut to[..V::COUNT] {
            *vector = V::from_split(singles, rests);
            singles = &singles[self.stride..];
            if !V::Real::IS_SINGLE {
                rests = &rests[self.width..];
            }
        }
    }

    /// Asks the memory for these people's rows.
    #[inline(always)]
    pub fn prefetch_all<V: Lanes>(&self, people: Range<usize>) {
        for word in (people.start * self.stride..people.end * self.stride).step_by(16) {
            prefetch(&self.singles, word);
        }
        if !V::Real::IS_SINGLE {
            for word in (people.start * self.width..people.end * self.width).step_by(16) {
                prefetch(&self.rests, word);
            }
        }
    }

    /// Asks the memory for what [`Self::vector`] will read of a person.
    #[inline(always)]
    pub fn prefetch<V: Lanes>(&self, person: usize) {
        let mut place = 0;
        while place < self.width {
            prefetch(&self.singles, person * self.stride + place);
            if !V::Real::IS_SINGLE {
                prefetch(&self.rests, person * self.width + place);
            }
            place += 16;
        }
        if !V::Real::IS_SINGLE {
            prefetch(&self.rests, (person + 1) * self.width - 1);
        }
    }
}
