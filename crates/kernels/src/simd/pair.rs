//! Makes one vector out of two registers, for instruction sets whose registers hold 32 bytes.

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use super::{Doubles, HalfLine, SELECTED_CODES, SimdVector};

/// A vector with twice the lanes of `V`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Pair<V>([V; 2]);

/// Defines methods that apply the method of the same name to each half.
macro_rules! by_halves {
    ($($method:ident($($operand:ident),*))*) => {$(
        #[inline(always)]
        fn $method(self $(, $operand: Self)*) -> Self {
            Self([self.0[0].$method($($operand.0[0]),*), self.0[1].$method($($operand.0[1]),*)])
        }
    )*};
}

macro_rules! operators {
    ($($operator:ident $method:ident)*) => {$(
        impl<V: SimdVector> $operator for Pair<V> {
            type Output = Self;
            by_halves!($method(other));
        }
    )*};
}

operators!(Add add Sub sub Mul mul Div div);

impl<V: SimdVector> SimdVector for Pair<V> {
    type Real = V::Real;
    type Wide = Pair<V::Wide>;
    type Part = V;
    const COUNT: usize = 2 * V::COUNT;

    by_halves!(
        mul_add(factor, addend) min(other) max(other) and(other) or(other) shift_to_exponent() abs()
    );

    #[inline(always)]
    fn enabled<R>(body: impl FnOnce() -> R) -> R {
        V::enabled(body)
    }

    #[inline(always)]
    fn splat(value: V::Real) -> Self {
        Self([V::splat(value); 2])
    }

    #[inline(always)]
    fn from_codes(codes: &[u16]) -> Self {
        let codes = &codes[..Self::COUNT];
        Self([V::from_codes(codes), V::from_codes(&codes[V::COUNT..])])
    }

    #[inline(always)]
    fn select_codes(codes: [u16; SELECTED_CODES], mask: u8) -> [u16; SELECTED_CODES] {
        V::select_codes(codes, mask)
    }

    #[inline(always)]
    fn from_rows(row: impl Fn(usize) -> HalfLine) -> [Self; 8] {
        let halves = [
            V::from_rows(&row),
            V::from_rows(
                #[inline(always)]
                |lane| row(V::COUNT + lane),
            ),
        ];
        let mut columns = [Self::zeroed(); 8];
        for (place, column) in columns.iter_mut().enumerate() {
            *column = Self([halves[0][place], halves[1][place]]);
        }
        columns
    }
}

impl<V: Doubles> Doubles for Pair<V> {
    by_halves!(shift_from_exponent());
}
