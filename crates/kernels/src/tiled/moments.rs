//! Computes the moments of a design that the non-carrier expansion needs, once per scan.

use super::decoder::DosageSource;
use super::design::{COVARIATES, RESIDUAL, RowMajorDesign, weight_of};
use super::non_carriers::NonCarrierExpansion;
use super::products::{TILE_VECTORS, TileColumn, WeightedGram, add_products, multiply};
use super::tile::{DesignTile, SampleSelection};
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use crate::simd::SimdVector;

/// The largest number of column pairs for which moments are computed. The fourth moments take the
/// square of this many numbers, which is 8 MB.
const MAX_COLUMN_PAIRS: usize = 1000;

impl NonCarrierExpansion {
    /// Returns the design's expansion, which is computed on first use.
    ///
    /// Returns `None` if the design has too many columns, if the site is so small that visiting
    /// every sample is cheaper, or if males' dosages are halved, since the non-carriers' column
    /// then differs by sex.
    pub(crate) fn of<V: SimdVector>(design: &RowMajorDesign) -> Option<&Self> {
        let pairs = design.columns * (design.columns + 1) / 2;
        (design.males.is_none()
            && pairs <= MAX_COLUMN_PAIRS
            && 20 * design.samples() > pairs * pairs)
            .then(|| design.non_carriers.get_or_init(|| Self::new::<V::Wide>(design, pairs)))
    }

    fn new<V: SimdVector>(design: &RowMajorDesign, pairs: usize) -> Self {
        let columns = design.columns;
        let kernel = MomentsKernel::<V> {
            columns,
            pairs: vec![[V::zeroed(); TILE_VECTORS]; pairs],
            own: zeroed_columns(),
            pair: zeroed_columns(),
        };
        let mut tile_loop = TileLoop::new(design, kernel);
        let sums = tile_loop
            .sum_over(SampleSelection::All, &mut [()], &mut DosageSource::Empty)
            .expect("no dosages are read");
        let (score, sums) = sums.split_at(columns);
        let (second, sums) = sums.split_at(pairs);
        let (third, gram) = sums.split_at(columns * pairs);
        let entry = |at: usize| (at / pairs, at % pairs);
        let fourth = (0..pairs * pairs)
            .map(entry)
            .map(|(i, j)| gram[WeightedGram::index(i.max(j), i.min(j))]);
        let (mut max_row_norm, mut max_weight, mut squared_leverages) = (0.0f64, 0.0f64, 0.0);
        for sample in 0..design.samples() {
            let residual = design.rows.get(sample).nth(RESIDUAL).unwrap_or(0.0);
            let squares: f64 =
                design.rows.get(sample).skip(COVARIATES).map(|value| value * value).sum();
            (max_row_norm, max_weight) =
                (max_row_norm.max(squares), max_weight.max(weight_of(residual)));
            squared_leverages += weight_of(residual) * (squares + design.constant_leverage).powi(2);
        }
        Self {
            constant: design.constant,
            loss: design.null_loss,
            score: score.to_vec(),
            second: second.to_vec(),
            third: third.to_vec(),
            fourth: fourth.collect(),
            max_row_norm: max_row_norm.sqrt(),
            squared_leverages,
            min_curvature_ratio: 1.0 - 6.0 * max_weight,
        }
    }
}

/// The kernel that sums the null score and the second to fourth moments. It reads no dosages.
struct MomentsKernel<V> {
    columns: usize,
    pairs: Vec<TileColumn<V>>,
    own: Box<[TileColumn<V>; 2]>,
    pair: Box<[TileColumn<V>; 2]>,
}

impl<V: SimdVector> Kernel<V> for MomentsKernel<V> {
    type Item = ();

    fn sums(&self) -> usize {
        let order = self.pairs.len();
        self.columns + (1 + self.columns) * order + WeightedGram { order }.sums()
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        (): &mut (),
        _: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        let (design, steps, pairs) = (tile.design(), tile.steps, self.pairs.len());
        let each_pair = (0..self.columns).flat_map(|i| (0..=i).map(move |j| (i, j)));
        for (product, (i, j)) in self.pairs.iter_mut().zip(each_pair) {
            multiply(product, &design[i], &design[j], steps);
        }
        let (score, sums) = sums.split_at_mut(self.columns);
        add_products(score, [tile.residual()], design, steps);
        let (second, sums) = sums.split_at_mut(pairs);
        add_products(second, [&tile.weight], &self.pairs, steps);
        let (third, fourth) = sums.split_at_mut(self.columns * pairs);
        let [weights, weighted] = &mut *self.own;
        tile.write_slopes(weights);
        for (sums, column) in third.chunks_mut(pairs).zip(design) {
            multiply(weighted, weights, column, steps);
            add_products(sums, [weighted], &self.pairs, steps);
        }
        V::enabled(
            #[inline(always)]
            || {
                for (second, &weight) in weights.iter_mut().zip(&*tile.weight) {
                    *second = weight * weight.mul_add(V::of(-6.0), V::of(1.0));
                }
            },
        );
        WeightedGram::add(fourth, &self.pairs, weights, &mut self.pair, steps);
        Some(())
    }
}
