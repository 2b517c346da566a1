//! Computes products in one pass over the samples: for each tile it cuts the planes of a block of
//! rows, and multiplies them by every column.

use std::ops::Range;

use bytemuck::Zeroable;
use cofit_genotypes::Chunk;

use super::TiledGroup;
use super::direction::largest_magnitude;
use super::planes::{DosageTile, Function, Plane, PlaneScale, ResidualTile};
use super::product::{OpenRow, Row, RowBlock, Terms};
use crate::Scratch;
use crate::simd::bytes::{
    ByteKernel, ByteProduct, ByteSums, LINE_SAMPLES, MAX_ROWS, ROW_STEP, TILE_SAMPLES, TileSingles,
    WithBytes, dispatch_bytes,
};
use crate::simd::{SimdVector, prefetch};
use crate::tiled::decoder::{BLOCK_SAMPLES, DosageSource, SharedDecoder};

const _: () = assert!(TILE_SAMPLES == BLOCK_SAMPLES, "a tile is decoded in one step");

/// One thread's buffers for the planes of a tile.
#[derive(Default)]
pub(crate) struct PlaneBuffers {
    planes: Vec<Plane>,
    residuals: Vec<TileSingles>,
}

/// Computes all `terms` over the first `samples`, for all `rows`, which it regroups. Returns `None` if
/// a record does not decode.
pub(super) fn multiply<'a>(
    group: &TiledGroup,
    samples: usize,
    chunk: &Chunk,
    rows: impl Iterator<Item = Row<'a>>,
    terms: &Terms,
    scratch: &mut Scratch,
) -> Option<Vec<RowBlock<'a>>> {
    let mut decoder = SharedDecoder::new(samples, &mut scratch.blocks);
    let open = |row: Row<'a>| {
        let slot = decoder.slot(chunk, row.variant)?;
        let (base, has_missing) = (decoder.major_homozygote(slot), decoder.has_missing(slot));
        Some(OpenRow { row, slot, base, has_missing, denominator: decoder.denominator(slot) })
    };
    let mut rows: Vec<OpenRow> = rows.map(open).collect::<Option<_>>()?;
    rows.sort_by_key(|row| (!row.has_missing, row.denominator));
    let block = |rows: &[OpenRow<'a>]| RowBlock {
        rows: rows.to_vec(),
        ranges: [0.0; MAX_ROWS],
        sums: vec![[0.0; MAX_ROWS]; terms.sums],
        variances: vec![[0.0; MAX_ROWS]; terms.count],
        noise: vec![Vec::new(); terms.by_function.len()],
    };
    let mut blocks: Vec<_> = rows.chunks(MAX_ROWS).map(block).collect();

    let buffers = &mut scratch.planes;
    let planes = terms.by_function.iter().map(|(function, _)| function.bytes()).sum();
    buffers.planes.resize(buffers.planes.len().max(planes), Plane::zeroed());
    buffers.residuals.resize(2 * ROW_STEP, TileSingles::zeroed());
    let scales = vec![[PlaneScale::default(); MAX_ROWS]; terms.by_function.len()];
    let pass = Pass { group, samples, terms, decoder, buffers, scales };
    dispatch_bytes(group.level, (pass, &mut blocks[..]))?;
    Some(blocks)
}

/// One pass over the samples.
struct Pass<'a> {
    group: &'a TiledGroup,
    samples: usize,
    terms: &'a Terms<'a>,
    decoder: SharedDecoder<'a>,
    buffers: &'a mut PlaneBuffers,
    /// The scales of each function's planes in the current tile.
    scales: Vec<[PlaneScale; MAX_ROWS]>,
}

impl WithBytes for (Pass<'_>, &mut [RowBlock<'_>]) {
    type Output = Option<()>;

    fn run<K: ByteKernel>(self) -> Option<()> {
        let (mut pass, blocks) = self;
        for (index, start) in (0..pass.samples).step_by(TILE_SAMPLES).enumerate() {
            let samples = TILE_SAMPLES.min((pass.samples - start).next_multiple_of(LINE_SAMPLES));
            let tile = Tile { index, samples };
            for block in blocks.iter_mut() {
                for first in (0..block.rows.len()).step_by(ROW_STEP) {
                    let rows = first..block.rows.len().min(first + ROW_STEP);
                    K::Singles::enabled(
                        #[inline(always)]
                        || pass.cut::<K>(tile, block, rows),
                    )?;
                }
                K::Singles::enabled(
                    #[inline(always)]
                    || pass.add_products::<K>(tile, block),
                );
            }
        }
        for block in blocks {
            K::Singles::enabled(
                #[inline(always)]
                || block.find_variances::<<K::Singles as SimdVector>::Wide>(pass.terms),
            );
        }
        Some(())
    }
}

#[derive(Clone, Copy)]
struct Tile {
    index: usize,
    /// The number of samples, rounded up to whole cache lines. The columns are zero for the rest.
    samples: usize,
}

impl Pass<'_> {
    /// Writes all functions' planes for at most [`ROW_STEP`] rows.
    #[inline(always)]
    fn cut<K: ByteKernel>(
        &mut self,
        tile: Tile,
        block: &mut RowBlock,
        rows: Range<usize>,
    ) -> Option<()> {
        let PlaneBuffers { planes, residuals } = &mut *self.buffers;
        let [residuals, where_missing] = residuals.as_chunks_mut::<ROW_STEP>().0 else {
            return None;
        };
        let (dither, start) = (&self.group.dither[tile.index], tile.index * TILE_SAMPLES);
        let mut source = DosageSource::AllSamples(&mut self.decoder);
        let mut terms = vec![[0.0; ROW_STEP]; block.rows[0].row.coefficients.len()];
        for (lane, at) in rows.clone().enumerate() {
            let OpenRow { row, slot, base, has_missing, .. } = block.rows[at];
            let values = source.slice(slot, start..start + tile.samples)?.values;
            let dosages = DosageTile { values, base };
            let mut rest = &mut planes[..];
            for (&(function, _), scales) in self.terms.by_function.iter().zip(&mut self.scales) {
                let planes = rest.split_off_mut(..function.bytes())?;
                let is_power =
                    matches!(function, Function::Power { .. } | Function::MissingPower { .. });
                if !is_power && (has_missing || !function.needs_missing()) {
                    scales[at] = dosages.cut(function, dither, planes, at);
                }
                if function == Function::Distance
                    && block.rows[at].denominator.is_some()
                    && block.extent(function).1.start == 0
                {
                    planes[..2].iter_mut().for_each(|plane| plane[at].0.fill(0));
                }
            }
            if !terms.is_empty() {
                dosages.write_filled(row.fill, &mut residuals[lane]);
                terms.iter_mut().zip(row.coefficients).for_each(|(to, &c)| to[lane] = -c as f32);
                terms[0][lane] = (base - row.coefficients[0]) as f32;
                if has_missing {
                    dosages.write_missing(&mut where_missing[lane]);
                }
            }
        }
        if terms.is_empty() {
            return Some(());
        }
        let summaries = self.group.direction.residualise::<K::Singles>(
            tile.index,
            tile.samples,
            &terms,
            residuals,
        );
        for (lane, at) in rows.enumerate() {
            let (open, summary) = (&block.rows[at], summaries[lane]);
            block.ranges[at] = block.ranges[at].max(summary.range);
            let all = ResidualTile {
                values: &residuals[lane].0[..tile.samples],
                range: summary.range,
                dither,
            };
            let missing = open.has_missing.then(
                #[inline(always)]
                || {
                    let values = &mut where_missing[lane].0[..tile.samples];
                    values.iter_mut().zip(all.values).for_each(|(value, h)| *value *= h);
                    ResidualTile { range: largest_magnitude(values), values, dither }
                },
            );
            let mut rest = &mut planes[..];
            for (&(function, _), scales) in self.terms.by_function.iter().zip(&mut self.scales) {
                let planes = rest.split_off_mut(..function.bytes())?;
                match (function, missing) {
                    (Function::Power { exponent, .. }, _) => {
                        scales[at] = all.cut::<K>(exponent, planes, at)
                    }
                    (Function::MissingPower { exponent, .. }, Some(missing)) => {
                        scales[at] = missing.cut::<K>(exponent, planes, at)
                    }
                    (Function::Distance, _) => {
                        scales[at].squares = summary.dosage_squares * open.denominator().powi(2)
                    }
                    _ => {}
                }
            }
        }
        Some(())
    }

    /// Multiplies the planes by one tile of the columns, and adds the results to `block`.
    #[inline(always)]
    fn add_products<K: ByteKernel>(&self, tile: Tile, block: &mut RowBlock) {
        let (mut first_plane, mut wholes) = (0, ByteSums::zeroed());
        let (mut digits, mut targets) = (Vec::new(), Vec::new());
        for (index, (function, terms)) in self.terms.by_function.iter().enumerate() {
            let planes = &self.buffers.planes[first_plane..][..function.bytes()];
            first_plane += planes.len();
            let (rows, places) = block.extent(*function);
            if rows == 0 {
                continue;
            }
            // The rows beyond `rows` hold stale bytes, which a unit of zero removes.
            let [mut units, mut variances, mut squares] = [[0.0; MAX_ROWS]; 3];
            for (at, scale) in self.scales[index][..rows].iter().enumerate() {
                (units[at], variances[at], squares[at]) =
                    (scale.unit, scale.variance, scale.squares);
            }
            block.noise[index].push([variances, squares]);
            digits.clear();
            targets.clear();
            for &(columns, term) in terms {
                for (column, bytes, scale) in columns.digits(tile.index) {
                    digits.push(bytes);
                    targets.push((term.first_sum + column, scale));
                }
            }
            for (step, columns) in digits.chunks(K::COLUMNS).enumerate() {
                let later = &digits[step * K::COLUMNS + columns.len()..];
                let targets = &targets[step * K::COLUMNS..][..columns.len()];
                for &(sum, _) in targets {
                    (0..2 * MAX_ROWS).step_by(16).for_each(|word| prefetch(&block.sums[sum], word));
                }
                for place in places.clone() {
                    let product = ByteProduct {
                        rows: &planes[place].as_chunks().0[..rows.div_ceil(ROW_STEP)],
                        columns,
                        next_columns: &later[..later.len().min(K::COLUMNS)],
                        are_small: targets.iter().all(|(_, scale)| scale.is_small),
                        lines: tile.samples / LINE_SAMPLES,
                    };
                    K::multiply(product, &mut wholes);
                    let offset =
                        if function.is_signed() && place + 1 == planes.len() { 128 } else { 0 };
                    for (wholes, &(sum, scale)) in wholes.iter().zip(targets) {
                        let (unit, excess) =
                            (scale.unit * f64::from(1 << (8 * place)), offset * scale.total);
                        let sums = &mut block.sums[sum];
                        for at in 0..MAX_ROWS {
                            sums[at] +=
                                f64::from(wholes[at].wrapping_sub(excess)) * unit * units[at];
                        }
                    }
                }
            }
        }
    }
}
