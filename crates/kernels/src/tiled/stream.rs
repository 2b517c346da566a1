//! One variant's dosages, a tile at a time.

use cofit_genotypes::{CodeWalk, Dosages, MISSING};

use super::products::{Column, STEPS};
use super::tile::MOST_PEOPLE;
use crate::simd::{Lanes, Real, reals_mut};

/// What is still to be read.
#[derive(Clone)]
pub(super) enum Stream<'a> {
    /// Straight from the store's record.
    Packed(CodeWalk<'a>),
    Codes {
        codes: &'a [u16],
        denominator: u16,
    },
    Listed {
        listed: Listed<'a>,
        next_person: u32,
    },
    Real(&'a [f64]),
}

/// Everyone has the code `base`, but for the people `at`.
#[derive(Clone, Copy)]
pub(super) struct Listed<'a> {
    pub base: u16,
    pub at: &'a [u32],
    pub codes: &'a [u16],
    pub denominator: u16,
}

impl<'a> Listed<'a> {
    pub fn base_dosage(&self) -> f64 {
        f64::from(self.base) / f64::from(self.denominator)
    }

    /// The dosages of the people `at`.
    pub fn own_dosages(&self) -> Stream<'a> {
        Stream::Codes { codes: self.codes, denominator: self.denominator }
    }

    /// The base, for anybody.
    pub fn base_dosages(&self) -> Stream<'a> {
        Stream::Listed { listed: Self { at: &[], codes: &[], ..*self }, next_person: 0 }
    }
}

/// Room for one tile's codes.
#[repr(align(64))]
pub(super) struct Codes([u16; MOST_PEOPLE]);

impl Codes {
    pub fn new() -> Box<Self> {
        Box::new(Self([0; MOST_PEOPLE]))
    }
}

/// One tile's dosages.
pub(super) enum Span<'a> {
    /// They fill whole vectors. Those beyond the tile's people mean nothing.
    Codes {
        codes: &'a [u16],
        denominator: u16,
    },
    Real(&'a [f64]),
}

impl<'a> Stream<'a> {
    pub fn of(dosages: &'a Dosages) -> Self {
        match *dosages {
            Dosages::Dense { ref codes, denominator } => Self::Codes { codes, denominator },
            Dosages::Sparse { base, ref at, ref codes, denominator, .. } => {
                Self::Listed { listed: Listed { base, at, codes, denominator }, next_person: 0 }
            }
            Dosages::Real(ref values) => Self::Real(values),
        }
    }

    /// The list, if at most one in `rarity` of the `people` departs from a homozygote.
    pub fn rare(&self, people: usize, rarity: usize) -> Option<Listed<'a>> {
        let Self::Listed { listed, .. } = *self else { return None };
        (listed.base != MISSING && listed.at.len() * rarity <= people).then_some(listed)
    }

    /// Whether nobody has a dosage.
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Listed { listed, .. } if listed.base == MISSING && listed.at.is_empty())
    }

    /// `None` if the record holds too few.
    pub fn next<'b, V: Lanes>(&mut self, people: usize, buffer: &'b mut Codes) -> Option<Span<'b>>
    where
        'a: 'b,
    {
        let buffer = &mut buffer.0[..people.next_multiple_of(V::COUNT)];
        Some(match self {
            Self::Packed(walk) => {
                walk.next_codes(&mut buffer[..people])?;
                if people < buffer.len() {
                    buffer[people..].fill(0);
                }
                Span::Codes { codes: buffer, denominator: walk.denominator() }
            }
            Self::Real(values) => Span::Real(values.split_off(..people).unwrap_or_default()),
            &mut Self::Codes { ref mut codes, denominator } => {
                let codes = codes.split_off(..people).unwrap_or_default();
                if codes.len() == buffer.len() {
                    return Some(Span::Codes { codes, denominator });
                }
                buffer[..codes.len()].copy_from_slice(codes);
                buffer[codes.len()..].fill(0);
                Span::Codes { codes: buffer, denominator }
            }
            Self::Listed { listed, next_person } => {
                V::enabled(
                    #[inline(always)]
                    || buffer.fill(listed.base),
                );
                let mut taken = 0;
                for (&person, &code) in listed.at.iter().zip(listed.codes) {
                    let place = person.wrapping_sub(*next_person) as usize;
                    let Some(slot) = buffer.get_mut(place) else { break };
                    (*slot, taken) = (code, taken + 1);
                }
                (listed.at, listed.codes) = (&listed.at[taken..], &listed.codes[taken..]);
                *next_person += people as u32;
                Span::Codes { codes: buffer, denominator: listed.denominator }
            }
        })
    }
}

impl Span<'_> {
    /// Writes `dosage - centre`, and zero where the dosage is missing. Says whether any is.
    pub fn centre<V: Lanes>(&self, centre: f64, to: &mut Column<V>) -> bool {
        match *self {
            Self::Codes { codes, denominator } => V::enabled(
                #[inline(always)]
                move || centre_codes(codes, denominator, centre, to),
            ),
            Self::Real(values) => {
                *to = [V::zeroed(); STEPS];
                for (slot, &value) in reals_mut(to).iter_mut().zip(values) {
                    *slot = Real::of(if value.is_nan() { 0.0 } else { value - centre });
                }
                values.iter().any(|value| value.is_nan())
            }
        }
    }

    /// Writes one where the dosage is missing, and zero elsewhere.
    pub fn mark_missing<V: Lanes>(&self, to: &mut Column<V>) {
        match *self {
            Self::Codes { codes, .. } => V::enabled(
                #[inline(always)]
                move || {
                    for (slot, codes) in to.iter_mut().zip(codes.chunks_exact(V::COUNT)) {
                        *slot = is_missing(V::from_codes(codes));
                    }
                },
            ),
            Self::Real(values) => {
                for (slot, value) in reals_mut(to).iter_mut().zip(values) {
                    *slot = Real::of(f64::from(value.is_nan()));
                }
            }
        }
    }
}

#[inline(always)]
fn is_missing<V: Lanes>(codes: V) -> V {
    (codes - V::of(f64::from(MISSING - 1))).max(V::of(0.0))
}

#[inline(always)]
fn centre_codes<V: Lanes>(
    codes: &[u16],
    denominator: u16,
    centre: f64,
    to: &mut Column<V>,
) -> bool {
    // The nearest code is taken off exactly. A centre near 2 rounded to float32 would shift this
    // site's column by 1e-7, which is much beside a rare allele's frequency.
    let (denominator, nearest) =
        (f64::from(denominator), (centre * f64::from(denominator) + 0.5).floor());
    let (scale, shift) = (V::of(1.0 / denominator), V::of(nearest / denominator - centre));
    let any_missing = codes.iter().fold(0, |most, &code| code.max(most)) == MISSING;
    for (slot, codes) in to.iter_mut().zip(codes.chunks_exact(V::COUNT)) {
        let codes = V::from_codes(codes);
        *slot = (codes - V::of(nearest)).mul_add(scale, shift);
        if any_missing {
            *slot = *slot * (V::of(1.0) - is_missing(codes));
        }
    }
    any_missing
}
