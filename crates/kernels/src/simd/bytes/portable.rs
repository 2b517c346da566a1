//! Implements the byte arithmetic with plain loops, which the compiler vectorises.

use std::array::from_fn;

use bytemuck::cast;

use super::{ByteKernel, ByteProduct, ByteSums, LINE_SAMPLES, MAX_COLUMNS, TILE_SAMPLES};
use crate::simd::portable::F32x4;

pub(super) struct Portable;

impl ByteKernel for Portable {
    type Singles = F32x4;
    const COLUMNS: usize = MAX_COLUMNS;

    #[inline(always)]
    fn round<const BYTES: usize>(lanes: [F32x4; 4], offset: i32) -> [F32x4; BYTES] {
        // Adding this leaves the nearest integer in the lowest bits.
        const ROUNDER: f32 = 1.5 * (1 << 23) as f32;
        let shift = offset - ROUNDER.to_bits() as i32;
        let whole = cast::<_, [f32; 16]>(lanes).map(|x| (x + ROUNDER).to_bits() as i32 + shift);
        from_fn(|place| cast(whole.map(|whole| (whole >> (8 * place)) as u8)))
    }

    fn multiply(product: ByteProduct, sums: &mut ByteSums) {
        // Baseline instruction sets multiply and add 16-bit numbers in one step, but not bytes.
        let samples = product.lines * LINE_SAMPLES;
        let (mut columns, mut row) = ([[0; TILE_SAMPLES]; MAX_COLUMNS], [0; TILE_SAMPLES]);
        for (wide, column) in columns.iter_mut().zip(product.columns) {
            wide.iter_mut().zip(&column.0[..samples]).for_each(|(w, &b)| *w = i16::from(b as i8));
        }
        for (at, bytes) in product.rows.as_flattened().iter().enumerate() {
            row.iter_mut().zip(&bytes.0[..samples]).for_each(|(w, &b)| *w = i16::from(b));
            for (sums, column) in sums.iter_mut().zip(&columns[..product.columns.len()]) {
                sums[at] = inner_product(&row[..samples], column);
            }
        }
    }
}

#[inline(never)]
fn inner_product(a: &[i16], b: &[i16]) -> i32 {
    // With a fixed length, the compiler multiplies whole vectors of pairs.
    let of_line = |(a, b): (&[i16; LINE_SAMPLES], &[i16; LINE_SAMPLES])| {
        (0..LINE_SAMPLES).fold(0i32, |sum, i| sum.wrapping_add(i32::from(a[i]) * i32::from(b[i])))
    };
    a.as_chunks().0.iter().zip(b.as_chunks().0).map(of_line).fold(0, i32::wrapping_add)
}
