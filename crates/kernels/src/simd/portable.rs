//! Implements the vector traits with plain arrays, which the compiler maps to the target's baseline
//! vector instructions. An x86 processor without FMA emulates it, which is slow but exact.

use std::array::from_fn;
use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use super::{Doubles, HalfLine, Real, SimdVector};

macro_rules! lanes {
    ($name:ident, $real:ident, $count:literal) => {
        #[derive(Clone, Copy, Pod, Zeroable)]
        #[repr(C, align(64))]
        pub(super) struct $name([$real; $count]);

        impl $name {
            #[inline(always)]
            fn zip(self, other: Self, each: impl Fn($real, $real) -> $real) -> Self {
                Self(from_fn(|lane| each(self.0[lane], other.0[lane])))
            }
        }

        lanes!(@operator $name, Add, add);
        lanes!(@operator $name, Sub, sub);
        lanes!(@operator $name, Mul, mul);
        lanes!(@operator $name, Div, div);

        impl SimdVector for $name {
            type Real = $real;
            type Wide = F64x8;
            type Part = Self;
            const COUNT: usize = $count;

            #[inline(never)]
            fn enabled<R>(body: impl FnOnce() -> R) -> R {
                body()
            }
            #[inline(always)]
            fn splat(value: $real) -> Self {
                Self([value; $count])
            }
            #[inline(always)]
            fn from_codes(codes: &[u16]) -> Self {
                Self(from_fn(|lane| codes[..$count][lane].into()))
            }
            #[inline(always)]
            fn from_rows(row: impl Fn(usize) -> HalfLine) -> [Self; 8] {
                let rows: [[$real; $count / 2]; $count] = from_fn(|lane| bytemuck::cast(row(lane)));
                from_fn(|place| Self(rows.map(|row| row[place % row.len()])))
            }
            #[inline(always)]
            fn mul_add(self, factor: Self, addend: Self) -> Self {
                Self(from_fn(|lane| self.0[lane].mul_add(factor.0[lane], addend.0[lane])))
            }
            #[inline(always)]
            fn min(self, other: Self) -> Self {
                self.zip(other, |a, b| if a < b { a } else { b })
            }
            #[inline(always)]
            fn max(self, other: Self) -> Self {
                self.zip(other, |a, b| if a > b { a } else { b })
            }
            #[inline(always)]
            fn and(self, other: Self) -> Self {
                self.zip(other, |a, b| $real::from_bits(a.to_bits() & b.to_bits()))
            }
            #[inline(always)]
            fn or(self, other: Self) -> Self {
                self.zip(other, |a, b| $real::from_bits(a.to_bits() | b.to_bits()))
            }
            #[inline(always)]
            fn shift_to_exponent(self) -> Self {
                Self(self.0.map(|a| $real::from_bits(a.to_bits() << <$real>::FRACTION_BITS)))
            }
            #[inline(always)]
            fn abs(self) -> Self {
                Self(self.0.map($real::abs))
            }
        }
    };
    (@operator $name:ident, $operator:ident, $method:ident) => {
        impl $operator for $name {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                self.zip(other, $operator::$method)
            }
        }
    };
}

lanes!(F32x16, f32, 16);
lanes!(F64x8, f64, 8);

impl Doubles for F64x8 {
    #[inline(always)]
    fn shift_from_exponent(self) -> Self {
        Self(self.0.map(|a| f64::from_bits(a.to_bits() >> 52)))
    }
}
