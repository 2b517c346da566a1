//! A variant's counts, as they are taken tile by tile.

use cofit_genotypes::MISSING;
use cofit_regression::Counts;

use super::stream::Span;
use super::tile::{MOST_PEOPLE, Tile};
use crate::simd::Lanes;

/// Who counts in a tile.
#[repr(C, align(64))]
pub(super) struct Roll {
    /// All ones for who is analysed.
    masks: [u16; MOST_PEOPLE],
    pub analysed: u32,
}

impl Roll {
    pub fn new() -> Self {
        Self { masks: [0; MOST_PEOPLE], analysed: 0 }
    }

    pub fn call<V: Lanes>(&mut self, tile: &Tile<V>) {
        V::enabled(
            #[inline(always)]
            move || {
                let mut analysed = 0;
                for (mask, is_analysed) in self.masks.iter_mut().zip(tile.analysed()) {
                    *mask = if is_analysed { u16::MAX } else { 0 };
                    analysed += u32::from(is_analysed);
                }
                self.analysed = analysed;
            },
        );
    }
}

#[derive(Default)]
pub(super) struct Tally {
    /// Carriers need not be counted beyond this.
    enough: u32,
    /// The analysed people so far, with a dosage or without.
    pub visited: u32,
    counts: Counts,
    /// Codes are added as integers, and divided once.
    codes: u64,
    denominator: u16,
}

impl Tally {
    pub fn new(enough: u32) -> Self {
        Self { enough, ..Self::default() }
    }

    pub fn finish(&self) -> Counts {
        let on_grid = self.codes as f64 / f64::from(self.denominator.max(1));
        Counts { dosage: self.counts.dosage + on_grid, ..self.counts }
    }

    pub fn add<V: Lanes>(&mut self, span: &Span, roll: &Roll, any_missing: bool) {
        self.visited += roll.analysed;
        match *span {
            Span::Codes { codes, denominator } => {
                self.denominator = denominator;
                V::enabled(
                    #[inline(always)]
                    move || self.add_codes(codes, roll, any_missing),
                );
            }
            Span::Real(values) => {
                let analysed = values.iter().zip(&roll.masks).filter(|(_, mask)| **mask != 0);
                let mut total = 0.0;
                for (&value, _) in analysed.filter(|(value, _)| !value.is_nan()) {
                    self.counts.called += 1;
                    self.counts.away_from_zero += u32::from(value >= 0.5);
                    self.counts.away_from_two += u32::from(value <= 1.5);
                    total += value;
                }
                self.counts.dosage += total;
            }
        }
    }

    #[inline(always)]
    fn add_codes(&mut self, codes: &[u16], roll: &Roll, any_missing: bool) {
        let (half, one_and_a_half) =
            (self.denominator.div_ceil(2), self.denominator + self.denominator / 2);
        let missing = if any_missing { count(codes, roll, |code| code == MISSING) } else { 0 };
        let total = codes.iter().zip(&roll.masks).map(|(code, mask)| u32::from(code & mask));
        self.codes += u64::from(total.fold(0, u32::wrapping_add) - missing * u32::from(MISSING));
        self.counts.called += roll.analysed - missing;
        if self.counts.away_from_zero < self.enough {
            self.counts.away_from_zero += count(codes, roll, |code| code >= half) - missing;
        }
        if self.counts.away_from_two < self.enough {
            self.counts.away_from_two += count(codes, roll, |code| code <= one_and_a_half);
        }
    }
}

#[inline(always)]
fn count(codes: &[u16], roll: &Roll, test: impl Fn(u16) -> bool) -> u32 {
    let mut count = 0u16;
    for (&code, &mask) in codes.iter().zip(&roll.masks) {
        count = count.wrapping_add(u16::from(test(code)) & mask);
    }
    count.into()
}
