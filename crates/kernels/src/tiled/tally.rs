//! A variant's counts, as they are taken tile by tile.

use cofit_genotypes::MISSING;
use cofit_regression::DosageCounts;

use super::reel::{Feed, Slot};
use super::span::{Span, Values};
use super::table::Table;
use super::tile::{MOST_PEOPLE, Tile};
use super::walk::{Kernel, Walker};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::{Lanes, Real, reals};

/// DosageCounts alone, of everyone who is analysed or of the `MALES` among them.
pub(super) fn plan<'a, V: Lanes, const MALES: bool>(
    table: &'a Table,
    requests: Vec<Request<'a, ()>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    let variants = requests.iter().map(|one| (one.id, one.slot, Tally::new(u32::MAX))).collect();
    let answer = |(id, _, tally): &(usize, Slot, Tally), _: &[f64], answers: &mut Answers| {
        answers[*id] = Some(Answer::DosageCounts(tally.finish()));
    };
    let kernel = Counter::<MALES>(Box::new(Roll::new()));
    sitting.tours.extend(Walker::<V, _>::new(table, kernel).tour(variants, answer));
    Some(())
}

struct Counter<const MALES: bool>(Box<Roll>);

impl<V: Lanes, const MALES: bool> Kernel<V> for Counter<MALES> {
    type Item = (usize, Slot, Tally);

    /// None is used, but an item must have one.
    fn sums(&self) -> usize {
        1
    }

    fn begin(&mut self, tile: &Tile<V>) {
        match tile.parts().males {
            Some((males, _)) if MALES => {
                self.0.call::<V>(reals(&males[..tile.steps]).iter().map(|male| male.wide() == 1.0));
            }
            _ => self.0.call::<V>(tile.analysed()),
        }
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        (_, slot, tally): &mut Self::Item,
        feed: &mut Feed,
        _: &mut [V],
    ) -> Option<()> {
        tally.add(tile.parts().span(feed, *slot)?, &self.0);
        Some(())
    }
}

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

    pub fn call<V: Lanes>(&mut self, who: impl Iterator<Item = bool>) {
        V::enabled(
            #[inline(always)]
            move || {
                let mut analysed = 0;
                for (mask, is_analysed) in self.masks.iter_mut().zip(who) {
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
    counts: DosageCounts,
    /// Codes are added as integers, and divided once.
    codes: u64,
    denominator: u16,
}

impl Tally {
    pub fn new(enough: u32) -> Self {
        Self { enough, ..Self::default() }
    }

    pub fn finish(&self) -> DosageCounts {
        let on_grid = self.codes as f64 / f64::from(self.denominator.max(1));
        DosageCounts { dosage: self.counts.dosage + on_grid, ..self.counts }
    }

    #[inline(always)]
    pub fn add(&mut self, span: Span, roll: &Roll) {
        self.visited += roll.analysed;
        match span.values {
            Values::Codes { codes, denominator } => {
                self.denominator = denominator;
                self.add_codes(codes, roll, span.any_missing);
            }
            Values::Reals(values) => self.add_reals(values, roll, span.any_missing),
        }
    }

    #[inline(always)]
    fn add_reals(&mut self, values: &[f64], roll: &Roll, any_missing: bool) {
        const WAYS: usize = 16;
        let kept = |value: f64, mask: u16| if (mask != 0) & !value.is_nan() { value } else { 0.0 };
        let (mut totals, (whole, rest)) = ([0.0; WAYS], values.as_chunks::<WAYS>());
        for (values, masks) in whole.iter().zip(roll.masks.as_chunks::<WAYS>().0) {
            for way in 0..WAYS {
                totals[way] += kept(values[way], masks[way]);
            }
        }
        for (&value, &mask) in rest.iter().zip(&roll.masks[WAYS * whole.len()..]) {
            totals[0] += kept(value, mask);
        }
        self.counts.dosage += totals.iter().sum::<f64>();
        let missing = if any_missing { count(values, roll, f64::is_nan) } else { 0 };
        self.counts.called += roll.analysed - missing;
        if self.counts.away_from_zero < self.enough {
            self.counts.away_from_zero += count(values, roll, |value| value >= 0.5);
        }
        if self.counts.away_from_two < self.enough {
            self.counts.away_from_two += count(values, roll, |value| value <= 1.5);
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
fn count<T: Copy>(codes: &[T], roll: &Roll, test: impl Fn(T) -> bool) -> u32 {
    let mut count = 0u16;
    for (&code, &mask) in codes.iter().zip(&roll.masks) {
        count = count.wrapping_add(u16::from(test(code)) & mask);
    }
    count.into()
}
