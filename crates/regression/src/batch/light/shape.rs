//! How a [`Derivatives`] is pooled, and the step that the pooled shape calls for.
//!
//! A site's own intercept is one more whitened column, which only that site has. The step needs
//! only inner products of the vectors, so each site sends its intercept's share of those.

use crate::fixed::{Format, Width};
use crate::linalg::dot;
use crate::{Derivatives, SiteModel};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Round {
    /// At the null fit, where there is no pull, the tilt is known, and derivatives are cheap.
    Series,
    AtPoint,
}

/// Whether the numbers that only correct the step take half words or whole ones.
#[derive(Clone, Copy)]
pub(super) enum Grain {
    Coarse,
    Fine,
}

/// The numbers are scaled to be near 1. A site that has one beyond this sends this as its tail and
/// nothing else, which bounds every sum, and sends the variant on to full rounds.
const MOST: f64 = 32.0;

// The vectors, and the pairs of them whose inner products count.
pub(super) const PULL: usize = 0;
pub(super) const TILT: usize = 1;
pub(super) const BEND: usize = 2;
const PAIRS: [(usize, usize); 6] =
    [(BEND, BEND), (PULL, PULL), (TILT, TILT), (PULL, TILT), (PULL, BEND), (TILT, BEND)];

/// A round's numbers. First the score, the information and the intercept's products.
/// Then, at the round's grain, the tail, four more scalars and the vectors.
pub(super) struct Layout<'a> {
    model: &'a SiteModel,
    round: Round,
    own_pairs: &'static [(usize, usize)],
    pub format: Format,
    /// What rounding to half words puts into a total, at seven standard deviations.
    noise: f64,
}

/// A pooled shape. Scalars are divided by the approach's scale, and vectors by its square root.
pub(super) struct Pooled {
    pub round: Round,
    pub score: f64,
    pub information: [f64; 4],
    pub remainder_bound: f64,
    pub information_slope_bound: f64,
    pub information_change_bound: f64,
    pub noise: f64,
    /// In this site's whitened columns. Only `products` is the same at all sites.
    pub vectors: [Vec<f64>; 3],
    pub products: [[f64; 3]; 3],
}

impl<'a> Layout<'a> {
    pub fn new(model: &'a SiteModel, round: Round, grain: Grain, site_count: usize) -> Self {
        let (vectors, pairs) = if round == Round::Series { (1, 1) } else { (3, PAIRS.len()) };
        let own_pairs = &PAIRS[..pairs * model.null.own_columns()];
        let (wholes, halves) = (2 + own_pairs.len(), 5 + vectors * model.null.lengths.len());
        let format = Format::new(vec![MOST * site_count as f64; wholes + halves], Width::Narrow);
        let format = match grain {
            Grain::Coarse => format.with_halves(wholes..wholes + halves),
            Grain::Fine => format,
        };
        let noise = 4.0 * format.error(wholes, 1) * (site_count as f64).sqrt();
        Self { model, round, own_pairs, format, noise }
    }

    fn sent(&self) -> std::ops::Range<usize> {
        if self.round == Round::Series { BEND..3 } else { PULL..3 }
    }

    /// The three vectors' entries for this site's own intercept.
    fn own(&self, shape: &Derivatives, scale: f64) -> [f64; 3] {
        let factor = self.model.own_scale() / scale.sqrt();
        [&shape.covariate_score, &shape.cross_information, &shape.cross_information_slope]
            .map(|vector| factor * vector.first().unwrap_or(&0.0))
    }

    pub fn numbers(&self, shape: &Derivatives, scale: f64) -> Vec<f64> {
        let (own, rank) = (self.own(shape, scale), f64::from(self.model.null.rank()));
        let [information, second, third, fourth] = shape.information.map(|sum| sum / scale);
        let mut numbers = Vec::with_capacity(self.format.numbers());
        numbers.extend([shape.score / scale, information]);
        numbers.extend(self.own_pairs.iter().map(|&(a, b)| own[a] * own[b]));
        let tail_at = numbers.len();
        numbers.extend([shape.remainder_bound / scale, second, third]);
        numbers.extend(match self.round {
            Round::Series => [fourth, 0.0],
            Round::AtPoint => {
                [shape.information_slope_bound / rank, shape.information_change_bound / rank]
            }
        });
        let factor = 1.0 / scale.sqrt();
        for vector in
            &[&shape.covariate_score, &shape.cross_information, &shape.cross_information_slope]
                [self.sent()]
        {
            numbers
                .extend(vector[self.model.null.own_columns()..].iter().map(|part| factor * part));
        }
        if !numbers.iter().all(|number| number.abs() < MOST) {
            numbers.fill(0.0);
            numbers[tail_at] = MOST;
        }
        numbers
    }

    /// `mine` is this site's shape. A series is not asked for its tilt, which is `known`.
    /// `None` if some site's shape was out of range.
    pub fn open(
        &self,
        totals: &[f64],
        mine: &Derivatives,
        scale: f64,
        known: &[f64],
    ) -> Option<Pooled> {
        let (wholes, halves) = totals.split_at(2 + self.own_pairs.len());
        let (&[remainder_bound, second, third, a, b], shared) = halves.split_first_chunk()?;
        let (null, own) = (&self.model.null, self.own(mine, scale));
        let (length, first) = (null.lengths.len(), null.own_columns());
        let mut vectors = own.map(|own| {
            let mut vector = vec![0.0; first + length];
            vector[..first].fill(own);
            vector
        });
        for (place, vector) in vectors[self.sent()].iter_mut().enumerate() {
            vector[first..].copy_from_slice(&shared[place * length..][..length]);
        }
        if self.round == Round::Series {
            vectors[TILT].copy_from_slice(known);
        }
        let mut products = [[0.0; 3]; 3];
        for (place, (a, b)) in PAIRS.into_iter().enumerate() {
            let of_intercepts = wholes.get(2 + place).unwrap_or(&0.0);
            products[a][b] = dot(&vectors[a][first..], &vectors[b][first..]) + of_intercepts;
            products[b][a] = products[a][b];
        }
        let rounded_up = |sum: f64| f64::from(null.rank()) * (sum + self.noise);
        let is_series = self.round == Round::Series;
        (remainder_bound < 0.99 * MOST).then(|| Pooled {
            round: self.round,
            score: wholes[0],
            information: [wholes[1], second, third, if is_series { a } else { 0.0 }],
            remainder_bound: remainder_bound + self.noise,
            information_slope_bound: if is_series {
                (scale * wholes[1] * null.leverage.kurtosis).sqrt()
            } else {
                rounded_up(a)
            },
            information_change_bound: if is_series { 0.0 } else { rounded_up(b) },
            noise: self.noise,
            vectors,
            products,
        })
    }
}

impl Pooled {
    /// The other coefficients' step that goes with a step `t` of BETA, as factors of the vectors.
    pub fn follow(t: f64) -> [f64; 3] {
        [1.0, -t, -0.5 * t * t]
    }

    /// The tilt after that step.
    pub fn lean(t: f64) -> [f64; 3] {
        [0.0, 1.0, t]
    }

    fn product(&self, left: [f64; 3], right: [f64; 3]) -> f64 {
        let row = |row: &[f64; 3]| row[0] * right[0] + row[1] * right[1] + row[2] * right[2];
        self.products.iter().zip(left).map(|(products, left)| left * row(products)).sum()
    }

    pub fn length(&self, factors: [f64; 3]) -> f64 {
        self.product(factors, factors).max(0.0).sqrt()
    }

    /// The profile likelihood's slope and information after a step `t`.
    pub fn profile(&self, t: f64) -> (f64, f64) {
        let ([a, b, c, d], follow, lean) = (self.information, Self::follow(t), Self::lean(t));
        let slope = self.score - t * (a + t * (b / 2.0 + t * (c / 6.0 + t * d / 24.0)));
        let information = a + t * (b + t * (c / 2.0 + t * d / 6.0));
        let coupling = self.product([0.0, 0.0, 1.0], follow) - self.product(lean, lean);
        (slope - self.product(lean, follow), information + coupling)
    }
}
