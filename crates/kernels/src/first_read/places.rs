//! Spreads the analysed samples' values over blocks of all the store's samples.

use super::columns::BLOCK;

/// Where the analysed samples lie in one block.
pub(super) struct Places {
    /// The number of analysed samples in earlier blocks.
    first: usize,
    /// The number in this block.
    count: usize,
    places: [u8; BLOCK],
}

impl Places {
    /// Starts before the first block.
    pub(super) fn new() -> Self {
        Self { first: 0, count: 0, places: [0; BLOCK] }
    }

    /// Moves to the next block, whose samples have these flags.
    #[inline(always)]
    pub(super) fn advance(&mut self, analysed: &[bool]) {
        let mut count = 0;
        for (place, &is_analysed) in (0..=u8::MAX).zip(analysed) {
            self.places[count % BLOCK] = place;
            count += usize::from(is_analysed);
        }
        (self.first, self.count) = (self.first + self.count, count);
    }

    /// Writes this block of the analysed samples' `values`, with zeros for the other samples.
    #[inline(always)]
    pub(super) fn spread(&self, values: &[f64], block: &mut [f64; BLOCK]) {
        block.fill(0.0);
        for (&place, &value) in self.places[..self.count].iter().zip(&values[self.first..]) {
            block[usize::from(place)] = value;
        }
    }
}
