//! Rounds vectors to bytes, and multiplies rows of unsigned bytes by columns of signed bytes exactly.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytemuck::{Pod, Zeroable};
use cofit_genotypes::SimdLevel;

use super::SimdVector;

/// The number of samples in a tile of bytes. Their products cannot overflow an `i32`.
pub(crate) const TILE_SAMPLES: usize = 2048;
/// The number of samples in a cache line of bytes. Loops visit whole lines.
pub(crate) const LINE_SAMPLES: usize = 64;
/// The number of rows that are multiplied together.
pub(crate) const ROW_STEP: usize = 4;
/// The most rows in one product. Tuned, so that their planes mostly stay in the L2 cache.
pub(crate) const MAX_ROWS: usize = 32;
/// The most columns in one product, at any instruction set.
pub(crate) const MAX_COLUMNS: usize = 6;

/// The number of samples in a *run*, whose products AVX2 can add up in 16 bits.
pub(crate) const RUN_SAMPLES: usize = 8;
/// A column is *small* if, in each run, its positive bytes add up to at most this, and so do the
/// magnitudes of its negative ones. Derived: 255 times this fits in an `i16`.
pub(crate) const MAX_RUN_TOTAL: usize = 128;

/// Returns the samples of each run in a tile. They are one 16-bit lane of four vectors in a row.
#[inline(always)]
pub(crate) fn runs() -> impl Iterator<Item = [usize; RUN_SAMPLES]> {
    let starts = (0..TILE_SAMPLES / RUN_SAMPLES).map(|run| run / 16 * 128 + run % 16 * 2);
    starts.map(|i| [i, i + 1, i + 32, i + 33, i + 64, i + 65, i + 96, i + 97])
}

/// One byte for each sample of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct TileBytes(pub [u8; TILE_SAMPLES]);

/// One float32 for each sample of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct TileSingles(pub [f32; TILE_SAMPLES]);

/// The operands of one product.
#[derive(Clone, Copy)]
pub(crate) struct ByteProduct<'a> {
    /// The rows of unsigned bytes.
    pub rows: &'a [[TileBytes; ROW_STEP]],
    /// At most [`ByteKernel::COLUMNS`] columns of signed bytes.
    pub columns: &'a [&'a TileBytes],
    /// The columns of the next product, which this one prefetches.
    pub next_columns: &'a [&'a TileBytes],
    /// The number of cache lines to visit in each row and column.
    pub lines: usize,
    /// Whether all columns are [small](MAX_RUN_TOTAL), and zero after the visited lines.
    pub are_small: bool,
}

/// The result of a [`ByteProduct`], by column and then by row.
pub(crate) type ByteSums = [[i32; MAX_ROWS]; MAX_COLUMNS];

/// The byte arithmetic of one instruction set.
pub(crate) trait ByteKernel {
    type Singles: SimdVector<Real = f32>;
    /// The number of columns whose sums fit in the registers.
    const COLUMNS: usize;
    /// Whether [small](MAX_RUN_TOTAL) columns are multiplied faster than others.
    const PREFERS_SMALL: bool = false;

    /// Rounds each lane to the nearest integer and adds `offset`. The result must fit in `BYTES`
    /// bytes and in 22 bits. Each returned vector holds the bits of one byte of every lane, starting
    /// with the lowest byte.
    fn round<const BYTES: usize>(lanes: [Self::Singles; 4], offset: i32) -> [Self::Singles; BYTES];

    /// Writes the inner product of each column with each row.
    fn multiply(product: ByteProduct, sums: &mut ByteSums);
}

/// A computation that is generic in the byte arithmetic.
pub(crate) trait WithBytes {
    type Output;
    fn run<K: ByteKernel>(self) -> Self::Output;
}

/// Runs `work` with the fastest byte arithmetic that `level` allows and the CPU has.
///
/// A limit of [`SimdLevel::Avx2`] also rules out AVX-VNNI, so that it selects the code which the
/// older CPUs run.
pub(crate) fn dispatch_bytes<W: WithBytes>(level: SimdLevel, work: W) -> W::Output {
    #[cfg(target_arch = "x86_64")]
    if level == SimdLevel::Avx512 && x86::has_avx512_vnni() {
        return work.run::<x86::Avx512Vnni>();
    } else if level == SimdLevel::Avx512 && x86::has_avx_vnni() {
        return work.run::<x86::AvxVnni>();
    } else if level >= SimdLevel::Avx2 && super::x86::has_avx2() {
        return work.run::<x86::Avx2>();
    }
    let _ = level;
    work.run::<portable::Portable>()
}

#[cfg(test)]
mod tests {
    use bytemuck::{bytes_of, bytes_of_mut, cast_slice_mut};

    use super::*;

    fn check_products<K: ByteKernel>(are_small: bool) {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut tiles = [TileBytes::zeroed(); 8 + MAX_COLUMNS];
        rng.fill(bytes_of_mut(&mut tiles));
        // The extremes would show an instruction that saturates.
        tiles[0].0.fill(255);
        tiles[8].0.fill(i8::MIN as u8);
        for column in tiles[8..].iter_mut().filter(|_| are_small) {
            for mut run in runs() {
                let (part, sign) = (rng.i8(1..), [-1, 1][rng.usize(..2)]);
                rng.shuffle(&mut run);
                run.iter().for_each(|&sample| column.0[sample] = 0);
                column.0[run[0]] = (sign * part) as u8;
                column.0[run[1]] = (sign * (127 - part + 1)) as u8;
            }
        }
        let (rows, columns) = (tiles[..8].as_chunks().0, Vec::from_iter(&tiles[8..]));
        for (count, lines) in (1..=K::COLUMNS).flat_map(|count| [(count, 2), (count, 32)]) {
            let (columns, next_columns) = columns.split_at(count);
            let mut sums = ByteSums::zeroed();
            K::multiply(ByteProduct { rows, columns, next_columns, lines, are_small }, &mut sums);
            for (column, sums) in columns.iter().zip(sums) {
                for (row, sum) in rows.as_flattened().iter().zip(sums) {
                    let term = |i: usize| i32::from(row.0[i]) * i32::from(column.0[i] as i8);
                    assert_eq!(sum, (0..lines * LINE_SAMPLES).map(term).sum());
                }
            }
        }
    }

    fn check_rounding<K: ByteKernel, const BYTES: usize>(range: i32, offset: i32) {
        let mut rng = fastrand::Rng::with_seed(2);
        let wanted = Vec::from_iter((0..4 * K::Singles::COUNT).map(|_| rng.i32(0..range)));
        let mut lanes = [K::Singles::zeroed(); 4];
        for (lane, whole) in cast_slice_mut::<_, f32>(&mut lanes).iter_mut().zip(&wanted) {
            *lane = (whole - offset) as f32 + 0.5 * rng.f32() - 0.25;
        }
        for (place, bytes) in K::round::<BYTES>(lanes, offset).iter().enumerate() {
            let wanted = Vec::from_iter(wanted.iter().map(|whole| whole.to_le_bytes()[place]));
            assert_eq!(bytes_of(bytes), wanted);
        }
    }

    fn check<K: ByteKernel>() {
        check_products::<K>(false);
        check_products::<K>(true);
        check_rounding::<K, 1>(1 << 8, 1 << 7);
        check_rounding::<K, 2>(1 << 16, 1 << 15);
        check_rounding::<K, 3>(1 << 22, 0);
    }

    #[test]
    fn every_instruction_set_is_exact() {
        check::<portable::Portable>();
        #[cfg(target_arch = "x86_64")]
        {
            crate::simd::x86::has_avx2().then(check::<x86::Avx2>);
            x86::has_avx_vnni().then(check::<x86::AvxVnni>);
            x86::has_avx512_vnni().then(check::<x86::Avx512Vnni>);
        }
    }
}
