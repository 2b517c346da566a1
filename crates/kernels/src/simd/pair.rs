//! Makes one vector out of two registers, for instruction sets whose registers hold 32 bytes.

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use super::{Doubles, MAX_LANES, Real, SimdVector};

/// A vector with twice the lanes of `V`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Pair<V>([V; 2]);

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
    fn from_split(singles: &[f32], corrections: &[i32]) -> Self {
        let singles = &singles[..Self::COUNT];
        let later = if V::Real::IS_SINGLE { &[] } else { &corrections[V::COUNT..Self::COUNT] };
        Self([V::from_split(singles, corrections), V::from_split(&singles[V::COUNT..], later)])
    }

    /// Transposes each quarter of the square, and swaps the two that are off the diagonal.
    #[inline(always)]
    fn transpose(rows: &mut [Self; MAX_LANES]) {
        let before = *rows;
        for down in 0..2 {
            for across in 0..2 {
                let mut quarter = [V::zeroed(); MAX_LANES];
                for row in 0..V::COUNT {
                    quarter[row] = before[down * V::COUNT + row].0[across];
                }
                V::transpose(&mut quarter);
                for row in 0..V::COUNT {
                    rows[across * V::COUNT + row].0[down] = quarter[row];
                }
            }
        }
    }
}

impl<V: Doubles> Doubles for Pair<V> {
    by_halves!(shift_from_exponent());
}
