//! The likelihood of a site at which nobody carries the variant, without visiting anybody.
//!
//! A rare variant's fit moves the non-carriers' predictors only a little, and by a combination of
//! the design's columns. So their sums follow from a Taylor series about the null fit, whose
//! coefficients are the design's moments up to the fourth. Those are computed once per scan, and
//! never leave the worker.

use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{Derivatives, Evaluation, GenotypeCoding, NewtonPoint, ProfilePoint};

use super::products::{Column, Gram, STEPS, add_products, multiply};
use super::reel::Feed;
use super::table::{COVARIATES, RESIDUAL, Table, weight_of};
use super::tile::{People, Tile};
use super::walk::{Kernel, Walker, spare};
use crate::simd::Lanes;

/// The fourth moments take the square of the number of pairs of columns: 8 MB at this many.
const MOST_PAIRS: usize = 1000;

/// Sums over all the site's people. A pair is two columns, in the order of a packed triangle.
pub(super) struct Background {
    constant: f64,
    loss: f64,
    /// Σ r x.
    score: Vec<f64>,
    /// Σ w x x by pair, Σ w' x x x by column and pair, and Σ w'' x x x x by pair and pair.
    second: Vec<f64>,
    third: Vec<f64>,
    fourth: Vec<f64>,
    /// The longest row of covariates, and Σ w leverage².
    longest: f64,
    kurtosis: f64,
    /// The least of w'' / w, over everyone. It is positive if the trait is rare.
    flatness: f64,
}

impl Background {
    /// `None` if the site is so small that visiting everyone is cheaper, or if males are halved,
    /// since those who carry nothing then differ by sex.
    pub fn of<V: Lanes>(table: &Table) -> Option<&Self> {
        let pairs = table.columns * (table.columns + 1) / 2;
        (table.males.is_none() && pairs <= MOST_PAIRS && 20 * table.people() > pairs * pairs)
            .then(|| table.background.get_or_init(|| Self::new::<V::Wide>(table, pairs)))
    }

    fn new<V: Lanes>(table: &Table, pairs: usize) -> Self {
        let columns = table.columns;
        let kernel = Moments::<V> {
            columns,
            pairs: vec![[V::zeroed(); STEPS]; pairs],
            own: spare(),
            pair: spare(),
        };
        let mut walker = Walker::new(table, kernel);
        let sums =
            walker.walk(People::All, &mut [()], &mut Feed::Nobody).expect("no dosages are read");
        let (score, sums) = sums.split_at(columns);
        let (second, sums) = sums.split_at(pairs);
        let (third, gram) = sums.split_at(columns * pairs);
        let entry = |at: usize| (at / pairs, at % pairs);
        let fourth =
            (0..pairs * pairs).map(entry).map(|(i, j)| gram[Gram::place(i.max(j), i.min(j))]);
        let (mut longest, mut heaviest, mut kurtosis) = (0.0f64, 0.0f64, 0.0);
        for person in 0..table.people() {
            let residual = table.rows.get(person).nth(RESIDUAL).unwrap_or(0.0);
            let squares: f64 =
                table.rows.get(person).skip(COVARIATES).map(|value| value * value).sum();
            (longest, heaviest) = (longest.max(squares), heaviest.max(weight_of(residual)));
            kurtosis += weight_of(residual) * (squares + table.constant_leverage).powi(2);
        }
        Self {
            constant: table.constant,
            loss: table.null_loss,
            score: score.to_vec(),
            second: second.to_vec(),
            third: third.to_vec(),
            fourth: fourth.collect(),
            longest: longest.sqrt(),
            kurtosis,
            flatness: 1.0 - 6.0 * heaviest,
        }
    }

    /// The genotype column of people with the dosage `base`, as a combination of the design's.
    fn combination(&self, base: f64, genotype: &GenotypeCoding) -> Vec<f64> {
        let mut combination = vec![0.0; self.score.len()];
        combination[0] = (base - genotype.mean) / self.constant;
        add_scaled(&mut combination, -1.0, &genotype.projection_coefficients);
        combination
    }

    /// A bound on the size of a combination of the design's columns, for anybody.
    fn largest(&self, combination: &[f64]) -> f64 {
        let (constant, rest) = (combination[0] * self.constant, &combination[1..]);
        constant.abs() + dot(rest, rest).sqrt() * self.longest
    }

    /// `None` if the series would leave out more than the probe's slack.
    pub fn probe<V: Lanes>(&self, base: f64, probe: &ProfilePoint) -> Option<Derivatives> {
        let along = self.combination(base, &probe.genotype);
        let mut departure: Vec<f64> = along.iter().map(|part| part * probe.beta).collect();
        add_scaled(&mut departure, 1.0, &probe.covariate_change);
        let squares = |vector: &[f64]| dot(vector, &times(&self.second, vector)).max(0.0);
        let (reach, along_squares) = (self.largest(&departure), squares(&along));
        let growth = reach.exp();
        if reach > 0.1 {
            return None;
        }
        let fourth_along = contract::<V>(&self.fourth, &outer(&along));
        let by_reach = growth * reach.powi(3) / 6.0 * along_squares <= probe.series_tolerance;
        // Few people come near the reach. If weights are small, the fourth moments bound Σ w δ² h².
        let by_moments = || {
            let both = dot(&departure, &times(&fourth_along, &departure)).abs() / self.flatness;
            let in_score = reach * reach / 24.0 * (both * squares(&departure)).sqrt();
            growth * reach / 6.0 * both <= probe.series_tolerance
                && growth * in_score <= probe.series_tolerance * probe.beta.abs()
        };
        if !(by_reach || (self.flatness > 0.01 && by_moments())) {
            return None;
        }
        let series = self.series::<V>(&departure);
        let pull = series.score(self, &departure);
        let tilt = times(&series.terms(self, [1.0, 1.0, 0.5]), &along);
        let mut bend = times(&contract::<V>(&self.third, &along), &along);
        add_scaled(&mut bend, 1.0, &times(&fourth_along, &departure));
        let fourth = dot(&along, &times(&fourth_along, &along));
        Some(Derivatives {
            score: dot(&along, &pull),
            information: [dot(&along, &tilt), dot(&along, &bend), fourth, 0.0],
            // By Cauchy and Schwarz.
            remainder_bound: growth * self.largest(&along).powi(3) * along_squares,
            information_slope_bound: growth * (along_squares * self.kurtosis).sqrt(),
            information_change_bound: growth * (squares(&departure) * self.kurtosis).sqrt(),
            covariate_score: pull,
            cross_information: tilt,
            cross_information_slope: bend,
        })
    }

    /// `None` if somebody is beyond the point's reach.
    ///
    /// The hat values of non-carriers are left out of the information, where they only steer.
    pub fn evaluate<V: Lanes>(&self, base: f64, point: &NewtonPoint) -> Option<Evaluation> {
        let columns = self.score.len();
        let genotype = self.combination(base, &point.genotype);
        let without_genotype = |coefficients: &[f64]| {
            let mut folded = coefficients.to_vec();
            folded.resize(columns + 1, 0.0);
            let beta = folded.pop().unwrap_or(0.0);
            add_scaled(&mut folded, beta, &genotype);
            folded
        };
        let departure = without_genotype(&point.coefficients);
        if self.largest(&departure) > point.series_radius {
            return None;
        }
        let series = self.series::<V>(&departure);
        let curve = series.terms(self, [1.0 / 2.0, 1.0 / 6.0, 1.0 / 24.0]);
        let loss =
            self.loss + dot(&departure, &times(&curve, &departure)) - dot(&departure, &self.score);
        let mut score = series.score(self, &departure);
        if let Some(root) = &point.hat_root {
            // Σ h (1/2 - p) x is half of Σ w' |Ax|² x.
            let mut form = vec![0.0; self.second.len()];
            for row in 0..root.dimension() {
                add_scaled(&mut form, 0.5, &outer(&without_genotype(root.row(row))));
            }
            let at_null = self.third.chunks(form.len()).map(|moments| dot(moments, &form));
            add_scaled(&mut score, 1.0, &at_null.collect::<Vec<f64>>());
            add_scaled(&mut score, 1.0, &times(&contract::<V>(&self.fourth, &form), &departure));
        }
        score.push(dot(&genotype, &score));
        let mut packed = series.terms(self, [1.0, 1.0, 0.5]);
        let with_genotype = times(&packed, &genotype);
        packed.extend(&with_genotype);
        packed.push(dot(&genotype, &with_genotype));
        Some(Evaluation { loss, score, information: PackedTriangle::try_from(packed).ok()? })
    }

    fn series<V: Lanes>(&self, departure: &[f64]) -> Series {
        Series {
            third: contract::<V>(&self.third, departure),
            fourth: contract::<V>(&self.fourth, &outer(departure)),
        }
    }
}

/// Σ w' δ x x and Σ w'' δ² x x by pair, for a departure δ.
struct Series {
    third: Vec<f64>,
    fourth: Vec<f64>,
}

impl Series {
    /// A combination of the second moments and these two.
    fn terms(&self, background: &Background, [a, b, c]: [f64; 3]) -> Vec<f64> {
        let terms = background.second.iter().zip(&self.third).zip(&self.fourth);
        terms.map(|((second, third), fourth)| a * second + b * third + c * fourth).collect()
    }

    fn score(&self, background: &Background, departure: &[f64]) -> Vec<f64> {
        let mut score = background.score.clone();
        let mean_information = self.terms(background, [1.0, 1.0 / 2.0, 1.0 / 6.0]);
        add_scaled(&mut score, -1.0, &times(&mean_information, departure));
        score
    }
}

/// The factors that turn a sum over pairs into the square of a combination.
fn outer(vector: &[f64]) -> Vec<f64> {
    let factor = |i: usize, j: usize| if i == j { 1.0 } else { 2.0 } * vector[i] * vector[j];
    PackedTriangle::from_fn(vector.len(), factor).into()
}

/// A symmetric matrix, by pair, times a vector.
fn times(mut packed: &[f64], vector: &[f64]) -> Vec<f64> {
    let mut product = vec![0.0; vector.len()];
    for (i, &part) in vector.iter().enumerate() {
        let row;
        (row, packed) = packed.split_at(i + 1);
        product[i] = row.iter().zip(vector).map(|(a, b)| a * b).sum();
        add_scaled(&mut product[..i], part, row);
    }
    product
}

/// `Σ factors[i] rows[i]`.
fn contract<V: Lanes>(rows: &[f64], factors: &[f64]) -> Vec<f64> {
    let mut sums = vec![0.0; rows.len() / factors.len()];
    V::enabled(
        #[inline(always)]
        || {
            for (row, &factor) in rows.chunks_exact(sums.len()).zip(factors) {
                for (sum, moment) in sums.iter_mut().zip(row) {
                    *sum += factor * moment;
                }
            }
        },
    );
    sums
}

struct Moments<V> {
    columns: usize,
    pairs: Vec<Column<V>>,
    own: Box<[Column<V>; 2]>,
    pair: Box<[Column<V>; 2]>,
}

impl<V: Lanes> Kernel<V> for Moments<V> {
    type Item = ();

    fn sums(&self) -> usize {
        let order = self.pairs.len();
        self.columns + (1 + self.columns) * order + Gram { order }.sums()
    }

    #[inline(always)]
    fn add(&mut self, tile: &mut Tile<V>, (): &mut (), _: &mut Feed, sums: &mut [V]) -> Option<()> {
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
        Gram::add(fourth, &self.pairs, weights, &mut self.pair, steps);
        Some(())
    }
}
