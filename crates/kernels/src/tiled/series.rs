//! The likelihood's derivatives along a genotype at the null fit, where no exponential is needed.

use cofit_regression::{Derivatives, GenotypeCoding};

use super::directions::Directions;
use super::products::{Column, GROUP, STEPS, add_each, add_products};
use super::reel::Feed;
use super::table::Table;
use super::tile::Tile;
use super::walk::{Kernel, Walker, spare};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::Lanes;

/// The score in two parts, four derivatives and the tail. A group has these for each variant in
/// turn, and then for each column of the design the variants' bends.
///
/// The parts stay apart until they are in float64. Added up, a tile's would be a multiple of one
/// term again, which the running sum can round the same way in every tile.
const SCALARS: usize = 7;

pub(super) fn plan<'a, V: Lanes>(
    table: &'a Table,
    mut requests: Vec<Request<'a, GenotypeCoding>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    // A group goes through as many columns as any of its directions has.
    requests
        .sort_by_key(|one| one.asked.projection_coefficients.iter().rposition(|&part| part != 0.0));
    let groups = requests.chunks(GROUP).map(|all| Directions::new(all, |one| one)).collect();
    let kernel = Expander::<V> { table, factors: spare(), genotypes: spare() };
    sitting.tours.extend(Walker::new(table, kernel).tour(groups, answer));
    Some(())
}

fn answer<V: Lanes>(group: &Directions<V, GROUP>, totals: &[f64], answers: &mut Answers) {
    let (scalars, bends) = totals.split_at(GROUP * SCALARS);
    for (place, (id, sums)) in group.ids().zip(scalars.chunks(SCALARS)).enumerate() {
        answers[id] = Some(Answer::Derivatives(Derivatives {
            score: sums[0] + sums[1],
            information: [sums[2], sums[3], sums[4], sums[5]],
            remainder_bound: sums[6],
            cross_information_slope: bends[place..].iter().step_by(GROUP).copied().collect(),
            ..Derivatives::default()
        }));
    }
}

struct Expander<'a, V> {
    table: &'a Table,
    /// The null weights' first three derivatives, and the residuals in two parts.
    factors: Box<[Column<V>; 5]>,
    genotypes: Box<[Column<V>; GROUP]>,
}

/// Returns the scalars, and leaves w' h² in the place of h.
#[inline(always)]
fn powers<V: Lanes>(
    tile: &Tile<V>,
    factors: &[Column<V>; 5],
    genotype: &mut Column<V>,
) -> [V; SCALARS] {
    let ([first, second, third, larger, smaller], weight) = (factors, &*tile.weight);
    let mut sums = [V::zeroed(); SCALARS];
    for step in 0..tile.steps.min(STEPS) {
        let (h, square) = (genotype[step], genotype[step] * genotype[step]);
        let (weighted, fourth, bent) =
            (weight[step] * square, square * square, first[step] * square);
        genotype[step] = bent;
        sums = [
            larger[step].mul_add(h, sums[0]),
            smaller[step].mul_add(h, sums[1]),
            weighted + sums[2],
            bent.mul_add(h, sums[3]),
            second[step].mul_add(fourth, sums[4]),
            third[step].mul_add(fourth * h, sums[5]),
            weighted.mul_add(fourth, sums[6]),
        ];
    }
    sums
}

impl<V: Lanes> Kernel<V> for Expander<'_, V> {
    type Item = Directions<V, GROUP>;

    fn sums(&self) -> usize {
        GROUP * (SCALARS + self.table.columns)
    }

    fn begin(&mut self, tile: &Tile<V>) {
        let [first, second, third, larger, smaller] = &mut *self.factors;
        tile.split_residuals([larger, smaller]);
        tile.write_slopes(first);
        V::enabled(
            #[inline(always)]
            move || {
                for (step, &weight) in tile.weight.iter().enumerate() {
                    second[step] = weight * weight.mul_add(V::of(-6.0), V::of(1.0));
                    third[step] = first[step] * weight.mul_add(V::of(-12.0), V::of(1.0));
                }
            },
        );
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        group: &mut Self::Item,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()> {
        group.write(tile.parts(), feed, &mut self.genotypes)?;
        let (scalars, bends) = sums.split_at_mut(GROUP * SCALARS);
        V::enabled(
            #[inline(always)]
            || {
                let used = &mut self.genotypes[..group.ids().len()];
                for (genotype, sums) in used.iter_mut().zip(scalars.chunks_mut(SCALARS)) {
                    add_each(sums, powers(tile, &self.factors, genotype));
                }
            },
        );
        add_products(bends, self.genotypes.each_ref(), tile.design(), tile.steps);
        Some(())
    }
}
