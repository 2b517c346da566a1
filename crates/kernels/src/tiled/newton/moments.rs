//! Computes the moments of a design that the non-carrier expansion needs, once per scan.

use cofit_regression::linalg::total;
use cofit_regression::logistic::LogisticTerms;

use super::non_carriers::NonCarrierExpansion;
use crate::simd::{Doubles, reals};
use crate::tiled::accumulators::Accumulators;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::expansion::null_derivatives;
use crate::tiled::products::{TILE_VECTORS, WeightedGram, add_products, multiply};
use crate::tiled::tile::{Samples, Tile};

/// The largest number of column pairs for which moments are computed. The fourth moments take the
/// square of this many numbers, which is 8 MB.
const MAX_COLUMN_PAIRS: usize = 1000;

impl NonCarrierExpansion {
    /// Returns the design's expansion, which is computed on first use.
    ///
    /// Returns `None` if the design has too many columns, if the site is so small that visiting
    /// every sample is cheaper, or if males' dosages are halved, since the non-carriers' column
    /// then differs by sex.
    pub(super) fn of<V: Doubles>(rows: &DesignRows) -> Option<&Self> {
        let pairs = rows.design_columns * (rows.design_columns + 1) / 2;
        (rows.male_share.is_none()
            && pairs <= MAX_COLUMN_PAIRS
            && 20 * rows.samples > pairs * pairs)
            .then(|| rows.non_carriers.get_or_init(|| Self::new::<V>(rows, pairs)))
    }

    fn new<V: Doubles>(rows: &DesignRows, pairs: usize) -> Self {
        let (columns, zeros) = (rows.design_columns, [V::zeroed(); TILE_VECTORS]);
        let mut sums = Accumulators::new(
            columns + (1 + columns) * pairs + WeightedGram { order: pairs }.sums(),
        );
        let (mut tile, mut products) = (Tile::<V>::new(), vec![zeros; pairs]);
        let [weights, slopes, curvatures, spare] = &mut *Box::new([zeros; 4]);
        let (mut losses, mut longest) = (Vec::new(), V::zeroed());
        for first in (0..rows.samples).step_by(Tile::<V>::SAMPLES) {
            tile.load(rows, Samples::From(first));
            tile.mix_design(rows);
            let (design, steps) = (tile.columns(), tile.steps);
            let each_pair = (0..columns).flat_map(|i| (0..=i).map(move |j| (i, j)));
            for (product, (i, j)) in products.iter_mut().zip(each_pair) {
                multiply(product, &design[i], &design[j], steps);
            }
            V::enabled(
                #[inline(always)]
                || {
                    for step in 0..steps {
                        [weights[step], slopes[step], curvatures[step], _] =
                            null_derivatives(tile.derived().probabilities[step]);
                        let mut squares = V::zeroed();
                        for column in &design[1..] {
                            squares = column[step].mul_add(column[step], squares);
                        }
                        longest = longest.max(squares);
                    }
                },
            );
            let samples =
                reals(&tile.null_fits()[..steps]).iter().zip(reals(&tile.derived().signs));
            let analysed = samples.filter(|(_, sign)| **sign != 0.0);
            losses.extend(analysed.map(|(&against, _)| LogisticTerms::at(against, 0.0).loss()));

            let (score, sums) = sums.for_next_tile().split_at_mut(columns);
            add_products(score, [&tile.derived().residuals], design, steps);
            let (second, sums) = sums.split_at_mut(pairs);
            add_products(second, [weights], &products, steps);
            let (third, fourth) = sums.split_at_mut(columns * pairs);
            for (sums, column) in third.chunks_mut(pairs).zip(design) {
                multiply(spare, slopes, column, steps);
                add_products(sums, [spare], &products, steps);
            }
            WeightedGram::add(fourth, &products, curvatures, steps);
        }

        let (score, sums) = sums.totals().split_at(columns);
        let (second, sums) = sums.split_at(pairs);
        let (third, gram) = sums.split_at(columns * pairs);
        let entries = (0..pairs * pairs).map(|at| (at / pairs, at % pairs));
        Self {
            constant: rows.design_constant,
            loss: total(&losses),
            score: score.to_vec(),
            second: second.to_vec(),
            third: third.to_vec(),
            fourth: entries
                .map(|(i, j)| gram[WeightedGram { order: pairs }.index(i.max(j), i.min(j))])
                .collect(),
            max_row_norm: reals(&[longest]).iter().copied().fold(0.0, f64::max).sqrt(),
        }
    }
}
