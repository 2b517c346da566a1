//! Sums over a sparse record's carriers at the null fit, for all scans that share their ancestry's columns.
//!
//! Those columns and the dosages are gathered once. Each scan then gathers its own row once, and makes two
//! passes over the gathered columns: one for the [`Projection`], and one for the [`Powers`] of its residual
//! h. A scan's second pass shares a loop with the next scan's first, so that it hides the wait for memory. A
//! linear scan needs only the projection, which it takes in float64 straight from its rows.
//!
//! Unlike in a [`Tile`](crate::tiled::tile::Tile), no sample's columns are flipped.

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};
use cofit_genotypes::MISSING;
use cofit_regression::linalg::lanes::inlined;

use crate::simd::{Gather, HALF_LINE_WORDS, MAX_LANES, SimdVector, reals};
use crate::tiled::accumulators::Accumulators;
use crate::tiled::decoder::CarrierList;
use crate::tiled::design_rows::{DesignRows, LEVERAGE, NULL_FIT, OWN_SOURCES, sign_of};
use crate::tiled::dosage_slice::DosageValues;
use crate::tiled::expansion::null_derivatives;
use crate::tiled::products::{
    MAX_TILE_SAMPLES, TILE_VECTORS, TileColumn, add_each, add_products, combine,
};
use crate::tiled::row_matrix::RowMatrix;
use crate::tiled::visits::Genotype;

/// The number of lanes in a vector of float64.
const HALF: usize = MAX_LANES / 2;
/// The number of scalar sums in [`Powers`]. The products with the sources follow them.
pub(super) const POWER_SUMS: usize = 8;

/// The products of a [`Genotype`] g, for the null fit's weights w and residuals r.
pub(super) struct Projection<'a> {
    /// Σ w g².
    pub squares: f64,
    /// Σ r g.
    pub score: f64,
    /// Σ w g times each source.
    pub products: &'a [f64],
}

/// One variant's gathered columns, tile by tile.
pub(super) struct CarrierColumns<V> {
    shared: Vec<TileColumn<V>>,
    /// The latest scan's own rows. Its first pass replaces their last entry by the genotype's column.
    own: Vec<Vec<TileColumn<V>>>,
    /// The genotype's column before any halving, padded to whole tiles.
    values: Vec<f64>,
    /// The mean that fills the missing ones among the `values`.
    fill: f64,
    spare: Box<[TileColumn<V>; 2]>,
    sums: Accumulators<V>,
    /// The memory of [`Projection::products`].
    products: Vec<f64>,
    /// A linear scan's g, for each carrier.
    genotypes: Vec<f64>,
    /// The carriers whom a linear scan analyses, if it leaves many out.
    analysed: Vec<u32>,
}

/// The rows that the next tile will gather. They are prefetched a few at a time.
struct RowsAhead<'a>(&'a RowMatrix, std::slice::Iter<'a, [u32; 4]>);

impl<'a> RowsAhead<'a> {
    fn new(matrix: &'a RowMatrix, samples: &'a [u32]) -> Self {
        let (runs, rest) = samples[..samples.len().min(MAX_TILE_SAMPLES)].as_chunks();
        matrix.prefetch(rest);
        Self(matrix, runs.iter())
    }

    #[inline(always)]
    fn step(&mut self) {
        if let Some(run) = self.1.next() {
            self.0.prefetch(run);
        }
    }

    fn finish(self) {
        self.0.prefetch(self.1.as_slice().as_flattened());
    }
}

impl<V: SimdVector<Real = f32>> Default for CarrierColumns<V> {
    fn default() -> Self {
        let spare = Box::new([[V::zeroed(); TILE_VECTORS]; 2]);
        let (shared, own, values, products, genotypes, analysed) = Default::default();
        Self {
            shared,
            own,
            values,
            fill: 0.0,
            spare,
            sums: Accumulators::new(0),
            products,
            genotypes,
            analysed,
        }
    }
}

impl<V: SimdVector<Real = f32>> CarrierColumns<V> {
    /// Gathers what the scans have in common with the one that has these `rows`.
    pub(super) fn gather_shared(&mut self, rows: &DesignRows, carriers: &[u32]) {
        let (tiles, width) = (carriers.len().div_ceil(MAX_TILE_SAMPLES), rows.shared_sources());
        self.own.resize(self.own.len().max(tiles), Vec::new());
        grow(&mut self.shared, tiles * width);
        let (own, Some(shared)) = rows.matrices::<f32>() else { return };
        for (tile, samples) in carriers.chunks(MAX_TILE_SAMPLES).enumerate() {
            let mut ahead = rows_after(tile, carriers, shared, Some(own));
            gather(shared, samples, &mut self.shared[tile * width..][..width], &mut ahead);
            ahead.finish();
        }
    }

    /// Sets the dosages of a new record.
    pub(super) fn set_values(&mut self, genotype: &Genotype, list: &CarrierList) {
        self.fill = genotype.value(f64::NAN);
        let values = &mut self.values;
        values.clear();
        V::enabled(
            #[inline(always)]
            || match list.slice(0..list.indices.len()).values {
                DosageValues::Reals(all) => values.extend(all.iter().map(|&it| genotype.value(it))),
                DosageValues::Codes { codes, denominator } => {
                    let unit = f64::from(denominator).recip();
                    let dosage =
                        |code| if code == MISSING { f64::NAN } else { unit * f64::from(code) };
                    values.extend(codes.iter().map(|&code| genotype.value(dosage(code))));
                }
            },
        );
        values.resize(values.len().next_multiple_of(MAX_LANES), 0.0);
    }

    /// Sets the same record's dosages for another scan. They differ only if some are missing.
    fn refill(&mut self, genotype: &Genotype, list: &CarrierList) {
        if list.has_missing && self.fill.to_bits() != genotype.value(f64::NAN).to_bits() {
            self.set_values(genotype, list);
        }
    }

    /// Projects a linear scan's `genotype` in float64.
    pub(super) fn project_exactly(
        &mut self,
        genotype: &Genotype,
        list: &CarrierList,
    ) -> Projection<'_> {
        self.refill(genotype, list);
        let (rows, (own, shared)) = (genotype.rows, genotype.rows.matrices::<f64>());
        let (end, mut squares, mut sum) = (rows.end_of_sources(), 0.0, 0.0);
        let (mut carriers, products) = (&list.indices[..], &mut self.products);
        self.genotypes.clear();
        self.genotypes.extend_from_slice(&self.values[..carriers.len()]);
        if let Some(analysed) = &rows.analysed {
            self.analysed.resize(carriers.len(), 0);
            let mut kept = 0;
            for (&sample, &value) in carriers.iter().zip(&self.values) {
                (self.analysed[kept], self.genotypes[kept]) = (sample, value);
                kept += usize::from(analysed.contains(sample));
            }
            carriers = &self.analysed[..kept];
        }
        let genotypes = &mut self.genotypes[..carriers.len()];
        products.clear();
        V::enabled(
            #[inline(always)]
            || {
                products.extend(own.weighted_sum::<V::Wide>(
                    carriers,
                    0,
                    #[inline(always)]
                    |carrier, row| {
                        let is_analysed = f64::from(row[LEVERAGE] != 0.0);
                        let g =
                            genotypes[carrier] * rows.male_share.map_or(is_analysed, |_| row[end]);
                        (genotypes[carrier], squares, sum) = (g, squares + g * g, sum + g);
                        g
                    },
                ));
                let add = inlined(
                    #[inline(always)]
                    |matrix: &RowMatrix, first: usize, products: &mut Vec<f64>| {
                        let genotype = |carrier, _: &[f64]| genotypes[carrier];
                        products.extend(matrix.weighted_sum::<V::Wide>(carriers, first, genotype));
                    },
                );
                (HALF..end).step_by(HALF).for_each(
                    #[inline(always)]
                    |first| add(own, first, products),
                );
                products.truncate(end);
                for first in (0..rows.shared_sources()).step_by(HALF) {
                    add(shared.expect("there are shared sources"), first, products);
                }
            },
        );
        // The constant's product takes the place before the first source.
        products[OWN_SOURCES - 1] = sum;
        let (score, products) =
            (products[NULL_FIT], &products[OWN_SOURCES - 1..][..rows.columns()]);
        Projection { squares, score, products }
    }

    /// Makes the second pass of the `last` logistic scan, and the first pass of any `genotype`. The scan after
    /// that has the rows `next`.
    pub(super) fn sweep(
        &mut self,
        list: &CarrierList,
        mut last: Option<(&DesignRows, &mut Powers<V>)>,
        genotype: Option<&Genotype>,
        next: Option<&DesignRows>,
    ) -> Option<Projection<'_>> {
        let rows = genotype.map(|it| it.rows).or(last.as_ref().map(|it| it.0))?;
        let (matrix, width) = (rows.matrices::<f32>().0, rows.shared_sources());
        genotype.inspect(|genotype| self.refill(genotype, list));
        let (carriers, products) = (&list.indices[..], &mut self.sums);
        let wanted = if genotype.is_some() { carriers } else { &[] };
        products.restart(rows.columns() - 1);
        let mut scalars = [V::Wide::zeroed(); 3];
        for (tile, samples) in carriers.chunks(MAX_TILE_SAMPLES).enumerate() {
            let mut ahead = rows_after(tile, wanted, matrix, next.map(|it| it.matrices::<f32>().0));
            let (own, shared) = (&mut self.own[tile], &self.shared[tile * width..][..width]);
            let steps = samples.len().div_ceil(MAX_LANES);
            if let Some((rows, powers)) = &mut last {
                powers.add(rows, [own, shared], steps, &mut self.spare, &mut ahead);
            }
            if genotype.is_some() {
                grow(own, own_width(rows));
                gather(matrix, samples, &mut own[..own_width(rows)], &mut ahead);
                let values = &self.values[tile * MAX_TILE_SAMPLES..][..steps * MAX_LANES];
                weigh(rows, own, values, (&mut self.spare[0], &mut scalars), &mut ahead);
                let (first, later) = products.for_next_tile().split_at_mut(rows.sources.own);
                let sources = &own[OWN_SOURCES..rows.end_of_sources()];
                add_products(first, [&self.spare[0]], sources, steps);
                add_products(later, [&self.spare[0]], shared, steps);
            }
            ahead.finish();
        }
        genotype?;
        let [squares, score, sum] = scalars.map(|lanes| lanes.total());
        self.products.clear();
        self.products.push(sum);
        self.products.extend_from_slice(products.totals());
        Some(Projection { squares, score, products: &self.products })
    }
}

/// A logistic scan's sums of powers of h over the carriers, less what they would be for non-carriers.
pub(super) struct Powers<V> {
    /// The coefficient of each source in h.
    slope: Vec<[f32; 1]>,
    sums: Accumulators<V>,
    /// The greatest h² in each lane.
    largest: V,
}

impl<V: SimdVector<Real = f32>> Default for Powers<V> {
    fn default() -> Self {
        Self { slope: Vec::new(), sums: Accumulators::new(0), largest: V::zeroed() }
    }
}

impl<V: SimdVector<Real = f32>> Powers<V> {
    /// Starts a row, in whose h the sources have these coefficients.
    pub(super) fn start(&mut self, slope: &[f64]) {
        self.slope.clear();
        self.slope.extend(slope.iter().map(|&part| [part as f32]));
        self.sums.restart(POWER_SUMS + 2 * slope.len());
        self.largest = V::zeroed();
    }

    fn add(
        &mut self,
        rows: &DesignRows,
        [own, shared]: [&[TileColumn<V>]; 2],
        steps: usize,
        [second, third]: &mut [TileColumn<V>; 2],
        ahead: &mut RowsAhead,
    ) {
        let sources = &own[OWN_SOURCES..rows.end_of_sources()];
        let (of_own, of_shared) = self.slope[1..].split_at(sources.len());
        combine::<V, 1, false>(std::array::from_mut(second), of_shared, shared, steps);
        combine::<V, 1, true>(std::array::from_mut(second), of_own, sources, steps);
        let (sums, genotype) = (self.sums.for_next_tile(), &own[own_width(rows) - 1]);
        let (null_fits, leverages) = (&own[NULL_FIT], &own[LEVERAGE]);
        V::enabled(
            #[inline(always)]
            || {
                let (constant, mut largest) = (V::splat(self.slope[0][0]), self.largest);
                let mut parts = [V::zeroed(); POWER_SUMS + 2];
                for step in 0..steps.min(TILE_VECTORS) {
                    ahead.step();
                    let (sign, leverage) = (sign_of(leverages[step]), leverages[step].abs());
                    let [w, c2, c3, c4] = null_derivatives(null_fits[step].abs());
                    let (g, fitted) = (genotype[step], (second[step] + constant) * sign.abs());
                    let (h, c2, c4) = (g + fitted, c2 * sign, c4 * sign);
                    // These are hʲ less fittedʲ, in forms that do not cancel.
                    let (square, fitted_square) = (h * h, fitted * fitted);
                    let (d2, mixed) = (g * (h + fitted), g * fitted_square);
                    let (d3, d4) = (h.mul_add(d2, mixed), d2 * (square + fitted_square));
                    let d5 = h.mul_add(d4, mixed * fitted_square);
                    (second[step], third[step]) = (c2 * d2, c3 * d3);
                    let (weighted, by_leverage) = (w * square * square, w * leverage);
                    largest = largest.max(square);
                    parts = [
                        w.mul_add(d2, parts[0]),
                        c2.mul_add(d3, parts[1]),
                        c3.mul_add(d4, parts[2]),
                        c4.mul_add(d5, parts[3]),
                        weighted + parts[4],
                        weighted.mul_add(square, parts[5]),
                        by_leverage.mul_add(square, parts[6]),
                        by_leverage.mul_add(h.abs(), parts[7]),
                        second[step] + parts[8],
                        third[step] + parts[9],
                    ];
                }
                self.largest = largest;
                add_each(sums, parts);
            },
        );
        let (first, later) = sums[POWER_SUMS + 2..].split_at_mut(2 * sources.len());
        add_products(first, [second, third], sources, steps);
        add_products(later, [second, third], shared, steps);
    }

    /// Returns the greatest |h|, and the sums. The first four are those of φ, from its second coefficient on, and the
    /// next four are bounds. Then come the sums of Γ's last two coefficients, for each source in turn.
    pub(super) fn finish(&mut self) -> (f64, &[f64]) {
        let largest = reals(&[self.largest]).iter().copied().fold(0.0, f32::max);
        (f64::from(largest).sqrt(), self.sums.totals())
    }
}

fn own_width(rows: &DesignRows) -> usize {
    rows.end_of_sources() + usize::from(rows.male_share.is_some()) + 1
}

fn grow<V: SimdVector>(columns: &mut Vec<TileColumn<V>>, count: usize) {
    columns.resize_with(columns.len().max(count), Zeroable::zeroed);
}

/// Returns the rows of the tile after this one, which is the `next` matrix's first if this is the last.
fn rows_after<'a>(
    tile: usize,
    carriers: &'a [u32],
    matrix: &'a RowMatrix,
    next: Option<&'a RowMatrix>,
) -> RowsAhead<'a> {
    match (carriers.get((tile + 1) * MAX_TILE_SAMPLES..).unwrap_or_default(), next) {
        ([], Some(next)) => RowsAhead::new(next, carriers),
        (later, _) => RowsAhead::new(matrix, later),
    }
}

/// Fills `columns` with the first entries of one tile of rows. Unused lanes are zero.
fn gather<V: SimdVector<Real = f32>>(
    matrix: &RowMatrix,
    samples: &[u32],
    columns: &mut [TileColumn<V>],
    ahead: &mut RowsAhead,
) {
    V::enabled(
        #[inline(always)]
        || {
            let (steps, stride) = (samples.len().div_ceil(MAX_LANES), matrix.stride as u32);
            let starts = &mut [matrix.samples * stride; MAX_TILE_SAMPLES][..steps * MAX_LANES];
            starts.iter_mut().zip(samples).for_each(|(start, sample)| *start = sample * stride);
            for (part, columns) in columns.chunks_mut(HALF_LINE_WORDS).enumerate() {
                let gather = Gather::new(&matrix.words()[part * HALF_LINE_WORDS..], starts);
                for step in 0..steps.min(TILE_VECTORS) {
                    ahead.step();
                    let vectors = gather.columns::<V>(step);
                    for (place, &vector) in vectors.iter().enumerate() {
                        if let Some(column) = columns.get_mut(place) {
                            column[step] = vector;
                        }
                    }
                }
            }
        },
    );
}

/// Writes g as the last of the `own` columns and w g to `weighted`, given the `values` before any halving.
/// Adds to Σ w g², Σ r g and Σ w g in float64.
fn weigh<V: SimdVector<Real = f32>>(
    rows: &DesignRows,
    own: &mut [TileColumn<V>],
    values: &[f64],
    (weighted, sums): (&mut TileColumn<V>, &mut [V::Wide; 3]),
    ahead: &mut RowsAhead,
) {
    let (last, own) = own[..own_width(rows)].split_last_mut().expect("a row is not empty");
    let halving = own.get(rows.end_of_sources());
    let (null_fits, leverages) = (&own[NULL_FIT], &own[LEVERAGE]);
    V::enabled(
        #[inline(always)]
        || {
            let (one, [mut squares, mut score, mut sum]) = (V::Wide::of(1.0), *sums);
            for (step, values) in (0..TILE_VECTORS).zip(values.as_chunks::<MAX_LANES>().0) {
                let (sign, rest) = (sign_of(leverages[step]), last[step]);
                let factor = if let Some(factors) = halving { factors[step] } else { sign.abs() };
                for half in 0..2 {
                    ahead.step();
                    let null_fit = widen(null_fits[step], half) + widen(rest, half);
                    let g = widen(factor, half) * cast(values.as_chunks::<HALF>().0[half]);
                    let (p, outcome) = (null_fit.abs(), null_fit.sign().max(V::Wide::zeroed()));
                    let (residual, product) =
                        ((outcome - p) * widen(sign, half), p * (one - p) * g);
                    (squares, score) = (product.mul_add(g, squares), residual.mul_add(g, score));
                    sum = sum + product;
                    narrow::<V>(g, last, 2 * step + half);
                    narrow::<V>(product, weighted, 2 * step + half);
                }
            }
            *sums = [squares, score, sum];
        },
    );
}

/// Returns one half of a vector in float64.
#[inline(always)]
fn widen<V: SimdVector<Real = f32>>(vector: V, half: usize) -> V::Wide {
    cast(cast_slice::<_, [f32; HALF]>(&[vector])[half].map(f64::from))
}

/// Sets one half of a vector, counted from the column's start.
#[inline(always)]
fn narrow<V: SimdVector<Real = f32>>(values: V::Wide, column: &mut TileColumn<V>, half: usize) {
    cast_slice_mut::<_, [f32; HALF]>(column)[half] =
        cast::<_, [f64; HALF]>(values).map(|it| it as f32);
}
