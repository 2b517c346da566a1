//! The likelihood's derivatives along a genotype at the null fit, where no exponential is needed.

use cofit_regression::{Genotype, Shape};

use super::Request;
use super::products::{Column, GROUP, STEPS, add_combinations, add_each, add_products};
use super::stream::Stream;
use super::table::Table;
use super::tile::{People, Tile};
use super::walk::{Kernel, Walker, spare};
use crate::simd::{Lanes, Real};

/// The score, four derivatives and the tail. A group has these for each variant in turn, and then
/// for each column of the design the variants' bends.
const SCALARS: usize = 6;

pub(super) fn run<V: Lanes>(table: &Table, requests: &[Request<&Genotype>]) -> Option<Vec<Shape>> {
    let mut groups: Vec<_> = requests.chunks(GROUP).map(|all| Group::of(table, all)).collect();
    let kernel = Expander::<V> { table, factors: spare(), genotypes: spare() };
    let totals = Walker::new(table, kernel).walk(People::All, &mut groups)?;
    let shape = |place: usize| {
        let (scalars, bends) = totals[place / GROUP].split_at(GROUP * SCALARS);
        let sums = &scalars[place % GROUP * SCALARS..];
        Shape {
            score: sums[0],
            information: [sums[1], sums[2], sums[3], sums[4]],
            tail: sums[5],
            bend: bends[place % GROUP..].iter().step_by(GROUP).copied().collect(),
            ..Shape::default()
        }
    };
    Some((0..requests.len()).map(shape).collect())
}

struct Group<'a, V: Lanes> {
    /// Each variant's dosages and their mean.
    variants: Vec<(Stream<'a>, f64)>,
    less_explained: Vec<[V::Real; GROUP]>,
}

impl<'a, V: Lanes> Group<'a, V> {
    fn of(table: &Table, requests: &[Request<'a, &Genotype>]) -> Self {
        let mut less_explained = vec![[Real::of(0.0); GROUP]; table.columns];
        for (place, (_, genotype)) in requests.iter().enumerate() {
            for (factors, part) in less_explained.iter_mut().zip(&genotype.explained) {
                factors[place] = Real::of(-part);
            }
        }
        let variants = requests.iter().map(|(stream, genotype)| (stream.clone(), genotype.mean));
        Self { variants: variants.collect(), less_explained }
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
    let (mut sums, mut rest_of_score) = ([V::zeroed(); SCALARS], V::zeroed());
    for step in 0..tile.steps.min(STEPS) {
        let (h, square) = (genotype[step], genotype[step] * genotype[step]);
        let (weighted, fourth, bent) =
            (weight[step] * square, square * square, first[step] * square);
        genotype[step] = bent;
        rest_of_score = smaller[step].mul_add(h, rest_of_score);
        sums = [
            larger[step].mul_add(h, sums[0]),
            weighted + sums[1],
            bent.mul_add(h, sums[2]),
            second[step].mul_add(fourth, sums[3]),
            third[step].mul_add(fourth * h, sums[4]),
            weighted.mul_add(fourth, sums[5]),
        ];
    }
    sums[0] = sums[0] + rest_of_score;
    sums
}

impl<'a, V: Lanes> Kernel<V> for Expander<'a, V> {
    type Item = Group<'a, V>;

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

    fn add(&mut self, tile: &mut Tile<V>, group: &mut Group<V>, sums: &mut [V]) -> Option<()> {
        for ((stream, mean), genotype) in group.variants.iter_mut().zip(&mut *self.genotypes) {
            stream.next::<V>(tile.people, tile.genotype_mut().2)?.centre(*mean, genotype);
        }
        add_combinations(&mut self.genotypes, &group.less_explained, tile.design(), tile.steps);
        let (scalars, bends) = sums.split_at_mut(GROUP * SCALARS);
        V::enabled(
            #[inline(always)]
            || {
                let used = &mut self.genotypes[..group.variants.len()];
                for (genotype, sums) in used.iter_mut().zip(scalars.chunks_mut(SCALARS)) {
                    add_each(sums, powers(tile, &self.factors, genotype));
                }
            },
        );
        add_products(bends, self.genotypes.each_ref(), tile.design(), tile.steps);
        Some(())
    }
}
