//! Multiplies functions of the variants' dosages by the members' columns, over all samples.
//!
//! Let a function p and a column c be rounded to P and C. The error of their product is
//! Σ p (C - c) + Σ (P - p) C. The two roundings have independent dithers, so the variances of those
//! two sums add, and each is a rounding's variance times the other factor's sum of squares.

use std::ops::Range;

use bytemuck::Zeroable;
use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;

use super::TiledGroup;
use super::columns::ByteColumns;
use super::direction::largest_magnitude;
use super::planes::{DosageTile, FLOAT_DENOMINATOR, Function, Plane, PlaneScale, ResidualTile};
use crate::Scratch;
use crate::simd::SimdVector;
use crate::simd::bytes::{
    ByteKernel, ByteProduct, ByteSums, LINE_SAMPLES, MAX_ROWS, ROW_STEP, TILE_SAMPLES, TileSingles,
    WithBytes, dispatch_bytes,
};
use crate::tiled::decoder::{BLOCK_SAMPLES, DosageSource, SharedDecoder, VariantSlot};

const _: () = assert!(TILE_SAMPLES == BLOCK_SAMPLES, "a tile is decoded in one step");

/// Identifies the product of one function with some columns.
#[derive(Clone, Copy)]
pub(super) struct Term {
    index: usize,
    /// The index of its first column's sum.
    first_sum: usize,
    columns: usize,
}

/// The products to compute, grouped by function.
#[derive(Default)]
pub(super) struct Terms<'a> {
    by_function: Vec<(Function, Vec<(&'a ByteColumns, Term)>)>,
    count: usize,
    sums: usize,
}

impl<'a> Terms<'a> {
    pub(super) fn add(&mut self, function: Function, columns: &'a ByteColumns) -> Term {
        let term = Term { index: self.count, first_sum: self.sums, columns: columns.count() };
        (self.count, self.sums) = (self.count + 1, self.sums + columns.count());
        match self.by_function.iter_mut().find(|known| known.0 == function) {
            Some((_, terms)) => terms.push((columns, term)),
            None => self.by_function.push((function, vec![(columns, term)])),
        }
        term
    }
}

/// One variant of a task.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    /// The variant's position in its task.
    pub position: usize,
    pub variant: VariantIndex,
    /// The coefficients of the direction columns, or none if no function needs h.
    pub coefficients: &'a [f64],
    /// The dosage that replaces a missing one in h.
    pub fill: f64,
}

/// A row with what its record's header says.
#[derive(Clone, Copy)]
pub(super) struct OpenRow<'a> {
    pub row: Row<'a>,
    slot: VariantSlot,
    /// The dosage of the major homozygote.
    pub base: f64,
    pub has_missing: bool,
    /// The code for one allele copy, or `None` for floats.
    denominator: Option<u16>,
}

impl OpenRow<'_> {
    /// Returns the code for one allele copy in [`Function::Distance`].
    pub(super) fn denominator(&self) -> f64 {
        self.denominator.unwrap_or(FLOAT_DENOMINATOR).into()
    }
}

/// The rows that are multiplied together, with their results. Those with missing dosages are first.
pub(super) struct RowBlock<'a> {
    pub rows: Vec<OpenRow<'a>>,
    /// The largest |h| of each row.
    pub ranges: [f32; MAX_ROWS],
    sums: Vec<[f64; MAX_ROWS]>,
    /// For each sum, the variance that the rounding of its column gives it.
    column_variances: Vec<[f64; MAX_ROWS]>,
    /// For each term, the variance that the rounding of its function gives it.
    plane_variances: Vec<[f64; MAX_ROWS]>,
}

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
        column_variances: vec![[0.0; MAX_ROWS]; terms.sums],
        plane_variances: vec![[0.0; MAX_ROWS]; terms.count],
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

impl RowBlock<'_> {
    /// Returns a term's sum for one of its columns and one row.
    pub(super) fn sum(&self, term: Term, column: usize, row: usize) -> f64 {
        self.sums[term.first_sum + column][row]
    }

    /// Returns the variance of a term's sums for one row, as `cofit_regression::series` defines it.
    pub(super) fn variance(&self, term: Term, row: usize) -> f64 {
        let columns = &self.column_variances[term.first_sum..][..term.columns];
        let largest = columns.iter().map(|variances| variances[row]).max_by(f64::total_cmp);
        largest.unwrap_or(0.0) + self.plane_variances[term.index][row]
    }

    /// Returns the number of leading rows, and the planes, outside which `function` is zero.
    fn extent(&self, function: Function) -> (usize, Range<usize>) {
        let rows = self.rows.partition_point(|row| row.has_missing || !function.needs_missing());
        let has = |test: fn(Option<u16>) -> bool| self.rows.iter().any(|row| test(row.denominator));
        let planes = match function {
            Function::Distance if has(|denominator| denominator.is_none()) => 0..4,
            Function::Distance if has(|denominator| denominator >= Some(128)) => 2..4,
            Function::Distance => 2..3,
            _ => 0..function.bytes(),
        };
        (rows, planes)
    }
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
        for ((function, terms), scales) in self.terms.by_function.iter().zip(&self.scales) {
            let planes = &self.buffers.planes[first_plane..][..function.bytes()];
            first_plane += planes.len();
            let (rows, places) = block.extent(*function);
            if rows == 0 {
                continue;
            }
            // The rows beyond `rows` hold stale bytes, which a unit of zero removes.
            let [mut units, mut variances, mut squares] = [[0.0; MAX_ROWS]; 3];
            for (at, scale) in scales[..rows].iter().enumerate() {
                (units[at], variances[at], squares[at]) =
                    (scale.unit, scale.variance, scale.squares);
            }
            digits.clear();
            targets.clear();
            for &(columns, term) in terms {
                let add = |sums: &mut [f64; MAX_ROWS], factor: f64, values: &[f64; MAX_ROWS]| {
                    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
                };
                add(
                    &mut block.plane_variances[term.index],
                    columns.squares(tile.index),
                    &variances,
                );
                let sums = block.column_variances[term.first_sum..].iter_mut();
                for (sums, &variance) in sums.zip(columns.variances(tile.index)) {
                    add(sums, variance, &squares);
                }
                for (column, bytes, scale) in columns.digits(tile.index) {
                    digits.push(bytes);
                    targets.push((term.first_sum + column, scale));
                }
            }
            for (step, columns) in digits.chunks(K::COLUMNS).enumerate() {
                let later = &digits[step * K::COLUMNS + columns.len()..];
                for place in places.clone() {
                    let product = ByteProduct {
                        rows: &planes[place].as_chunks().0[..rows.div_ceil(ROW_STEP)],
                        columns,
                        next_columns: &later[..later.len().min(K::COLUMNS)],
                        lines: tile.samples / LINE_SAMPLES,
                    };
                    K::multiply(product, &mut wholes);
                    let offset =
                        if function.is_signed() && place + 1 == planes.len() { 128 } else { 0 };
                    let targets = &targets[step * K::COLUMNS..][..columns.len()];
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
