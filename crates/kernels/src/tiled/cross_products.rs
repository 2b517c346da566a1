//! Computes a genotype column's unweighted cross products X'g, y'g and g'g in float64. They are
//! needed for the few variants for which the first pass is not precise enough.
//!
//! The last two are compensated sums. A plain sum would round the non-carriers' equal terms all the
//! same way, which costs a trait in large units its last digits.

use std::ops::{Add, Sub};

use cofit_core::Family;
use cofit_regression::{CrossProducts, GenotypeCoding};

use super::accumulators::Accumulators;
use super::products::add_products;
use super::tile::Tile;
use super::visits::{Genotype, Sums, TileCoding, Visit, Visitor, Workspace};
use crate::simd::{Doubles, reals};

/// The most variants that are visited together, which limits their accumulators to a few megabytes.
const MAX_VISITS: usize = 1024;

/// Answers the requests in order. Rare variants get no special treatment.
pub(super) fn compute<V: Doubles>(
    visitor: &mut Visitor<V>,
    requests: &[(Genotype, &GenotypeCoding)],
) -> Option<Vec<CrossProducts>> {
    let mut all = Vec::with_capacity(requests.len());
    for requests in requests.chunks(MAX_VISITS) {
        let mut visits = Vec::from_iter(requests.iter().map(|&(genotype, coding)| {
            let (genotype, coding) = genotype.for_everybody(coding);
            let zero = CompensatedSum { rounded: V::zeroed(), lost: V::zeroed() };
            let sums = ProductSums {
                family: genotype.rows.family,
                coding,
                with_columns: Accumulators::new(genotype.rows.design_columns),
                with_itself: zero,
                with_outcome: zero,
            };
            Visit { genotype, carriers: None, sums }
        }));
        visitor.run(&mut visits)?;
        all.extend(visits.into_iter().map(|Visit { mut sums, .. }| CrossProducts {
            with_columns: sums.with_columns.totals().to_vec(),
            with_itself: sums.with_itself.total(),
            with_outcome: sums.with_outcome.total(),
        }));
    }
    Some(all)
}

/// A sum in each lane, with what rounding has left out of it (Knuth's two-sum).
#[derive(Clone, Copy)]
struct CompensatedSum<T> {
    rounded: T,
    lost: T,
}

impl<T: Copy + Add<Output = T> + Sub<Output = T>> CompensatedSum<T> {
    #[inline(always)]
    fn add(&mut self, term: T) {
        let sum = self.rounded + term;
        let added = sum - self.rounded;
        self.lost = self.lost + ((self.rounded - (sum - added)) + (term - added));
        self.rounded = sum;
    }
}

impl<V: Doubles> CompensatedSum<V> {
    fn total(self) -> f64 {
        let mut sum = CompensatedSum { rounded: 0.0, lost: 0.0 };
        reals(&[self.rounded, self.lost]).iter().for_each(|&lane| sum.add(lane));
        sum.rounded + sum.lost
    }
}

/// One variant's running sums.
struct ProductSums<'a, V> {
    family: Family,
    coding: TileCoding<'a>,
    with_columns: Accumulators<V>,
    with_itself: CompensatedSum<V>,
    with_outcome: CompensatedSum<V>,
}

impl<V: Doubles> Sums<V> for ProductSums<'_, V> {
    const NEEDS_DESIGN: bool = true;

    fn needs_whole_store(&self) -> bool {
        self.coding.is_exact()
    }

    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>) {
        let is_exact = self.coding.apply(tile, work);
        let Some((genotype, design)) = tile.with_genotype().split_last() else { return };
        add_products(self.with_columns.for_next_tile(), [genotype], design, tile.steps);
        V::enabled(
            #[inline(always)]
            || {
                let samples = tile.null_fits().iter().zip(&tile.derived().signs);
                for (&genotype, (&null_fit, &sign)) in genotype[..tile.steps].iter().zip(samples) {
                    work.prefetches.step();
                    // A case's column is unflipped, and a control's is left out.
                    let outcome = match self.family {
                        Family::Logistic => (null_fit.sign() + sign) * V::of(0.5),
                        Family::Linear => null_fit,
                    };
                    self.with_itself.add(genotype * genotype);
                    self.with_outcome.add(genotype * outcome);
                }
                if is_exact && self.family.is_quantitative() {
                    for (&rest, &outcome) in
                        work.spare[0][..tile.steps].iter().zip(tile.null_fits())
                    {
                        self.with_outcome.lost = rest.mul_add(outcome, self.with_outcome.lost);
                    }
                }
            },
        );
    }
}
