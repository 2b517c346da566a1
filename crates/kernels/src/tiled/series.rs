//! The likelihood's derivatives along a genotype at the null fit, where no exponential is needed.

use cofit_regression::{Genotype, Shape};

use super::Request;
use super::products::{Column, STEPS, add_each, add_products};
use super::stream::Span;
use super::table::Table;
use super::tile::{People, Tile};
use super::walk::{Kernel, Recipe, Walker, spare};
use crate::simd::Lanes;

/// The score, four derivatives and the tail. The bend follows.
const SCALARS: usize = 6;

pub(super) fn run<V: Lanes>(table: &Table, requests: &[Request<&Genotype>]) -> Option<Vec<Shape>> {
    let mut variants = Vec::with_capacity(requests.len());
    for (stream, genotype) in requests {
        variants.push((stream.clone(), Recipe::of(genotype)));
    }
    let kernel = Expander::<V> { sums: SCALARS + table.columns, columns: spare() };
    let shape = |sums: Vec<f64>| Shape {
        score: sums[0],
        information: [sums[1], sums[2], sums[3], sums[4]],
        tail: sums[5],
        bend: sums[SCALARS..].to_vec(),
        ..Shape::default()
    };
    let totals = Walker::new(table, kernel).walk(People::All, &mut variants)?;
    Some(totals.into_iter().map(shape).collect())
}

struct Expander<V> {
    sums: usize,
    /// The null weights' first three derivatives, and the first times the squared genotype.
    columns: Box<[Column<V>; 4]>,
}

impl<V: Lanes> Kernel<V> for Expander<V> {
    type Variant = Recipe<V>;

    fn sums(&self) -> usize {
        self.sums
    }

    fn begin(&mut self, tile: &Tile<V>) {
        let [first, second, third, _] = &mut *self.columns;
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

    fn add(&mut self, tile: &mut Tile<V>, recipe: &mut Recipe<V>, span: Span, sums: &mut [V]) {
        recipe.write(&span, tile);
        let [first, second, third, bent] = &mut *self.columns;
        V::enabled(
            #[inline(always)]
            || {
                let (genotype, residual, weight) =
                    (tile.genotype(), tile.residual(), &*tile.weight);
                let mut fresh = [V::zeroed(); SCALARS];
                for step in 0..tile.steps.min(STEPS) {
                    let (h, square) = (genotype[step], genotype[step] * genotype[step]);
                    let (weighted, fourth) = (weight[step] * square, square * square);
                    bent[step] = first[step] * square;
                    fresh = [
                        residual[step].mul_add(h, fresh[0]),
                        weighted + fresh[1],
                        bent[step].mul_add(h, fresh[2]),
                        second[step].mul_add(fourth, fresh[3]),
                        third[step].mul_add(fourth * h, fresh[4]),
                        weighted.mul_add(fourth, fresh[5]),
                    ];
                }
                add_each(sums, fresh);
            },
        );
        add_products(&mut sums[SCALARS..], [bent], tile.design(), tile.steps);
    }
}
