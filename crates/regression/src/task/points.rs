//! The points at which a gateway asks for [`Expansion`](crate::Expansion)s.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::wire::{ScaledVectors, ShortFloat};

/// Asks for a variant's expansion at the null fit, where β and `base` are zero. The worker chooses
/// the tangent, from the site's frozen data and the scan alone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NullPoint {
    /// The column's [`fill`](crate::GenotypeCoding::fill).
    pub mean: f64,
    /// Whether the sums must be computed in float64, without rounded planes.
    pub exact: bool,
}

/// The scalar part of a point at which a variant is read again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SeriesPoint {
    /// The column's [`fill`](crate::GenotypeCoding::fill).
    pub mean: f64,
    /// The value of β.
    pub beta: f64,
    /// Whether the sums must be computed in float64.
    pub exact: bool,
    /// The earlier expansion's [`score`](crate::Expansion::score). A read in float32 takes it over, because it
    /// would lose too much of it.
    pub score: f64,
    /// The standard deviation of the rounding error in `score`.
    pub score_sd: f64,
    /// The limits for the first entries of [`phi_slack`](crate::Expansion::phi_slack). The worker takes its cheapest
    /// method that stays below all, or else reads everybody in float64.
    pub max_slack: [f64; 3],
}

/// Γ at a point, as far as an earlier expansion knows it. A read that may take this over needs no products
/// with the covariates, which are a third of its work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GammaEstimate<'a> {
    /// The first three coefficients, with an entry for each column but the intercept.
    pub terms: [&'a [f64]; 3],
    /// A bound on the length of each coefficient's error.
    pub slack: [f64; 3],
}

/// The points at which several variants are read again, in flat buffers.
#[derive(Clone, Debug, PartialEq)]
pub struct SeriesPoints {
    columns: usize,
    scalars: Vec<SeriesPoint>,
    vectors: Vec<f64>,
    /// The slack of any estimate at each point, and the start of its terms in `terms`.
    estimates: Vec<Option<([f64; 3], usize)>>,
    terms: Vec<f64>,
}

impl SeriesPoints {
    /// Returns an empty list, for a basis with this many columns.
    pub fn new(columns: usize) -> Self {
        let (scalars, vectors, estimates, terms) = Default::default();
        Self { columns, scalars, vectors, estimates, terms }
    }

    pub(crate) fn reserve(&mut self, rows: usize) {
        self.scalars.reserve_exact(rows);
        self.estimates.reserve_exact(rows);
        self.vectors.reserve_exact(2 * rows * self.columns);
    }

    /// Adds a point.
    ///
    /// # Panics
    ///
    /// Panics unless `base` and `tangent` have one entry for each column.
    pub fn push(&mut self, point: SeriesPoint, base: &[f64], tangent: &[f64]) {
        assert_eq!([base.len(), tangent.len()], [self.columns; 2]);
        self.scalars.push(point);
        self.vectors.extend_from_slice(base);
        self.vectors.extend_from_slice(tangent);
        self.estimates.push(None);
    }

    /// Lets the read at the last point take over an estimate of Γ.
    ///
    /// # Panics
    ///
    /// Panics unless each term has one entry fewer than there are columns.
    pub fn offer(&mut self, GammaEstimate { terms, slack }: GammaEstimate) {
        assert_eq!(terms.map(|term| term.len() + 1), [self.columns; 3]);
        if let Some(last) = self.estimates.last_mut() {
            *last = Some((slack, self.terms.len()));
            terms.iter().for_each(|term| self.terms.extend_from_slice(term));
        }
    }

    /// Returns the estimate that was offered for one point, if any was.
    pub fn estimate(&self, row: usize) -> Option<GammaEstimate<'_>> {
        let ((slack, start), length) = ((*self.estimates.get(row)?)?, self.columns - 1);
        let terms = [0, 1, 2].map(|power| &self.terms[start + power * length..][..length]);
        Some(GammaEstimate { terms, slack })
    }

    /// Returns the number of points.
    pub fn rows(&self) -> usize {
        self.scalars.len()
    }

    /// Returns one point, with the `base` and the `tangent` that its expansion must have.
    ///
    /// # Panics
    ///
    /// Panics if there is no such row.
    #[inline]
    pub fn row(&self, row: usize) -> (&SeriesPoint, &[f64], &[f64]) {
        let (base, tangent) = self.line(row).split_at(self.columns);
        (&self.scalars[row], base, tangent)
    }

    /// Returns one point's base, followed by its tangent.
    #[inline]
    pub(super) fn line(&self, row: usize) -> &[f64] {
        &self.vectors[2 * row * self.columns..][..2 * self.columns]
    }

    pub(crate) fn has_shape(&self, rows: usize, columns: usize) -> bool {
        (self.rows(), self.columns) == (rows, columns)
    }
}

/// The form in which [`SeriesPoints`] travel. It is short if the vectors are multiples of a coarse unit.
#[derive(Serialize, Deserialize)]
struct SentPoints {
    columns: u16,
    points: Vec<SentPoint>,
    /// Each point's base and tangent, and then the terms of any estimate.
    vectors: ScaledVectors,
}

#[derive(Serialize, Deserialize)]
struct SentPoint {
    mean: f64,
    beta: f64,
    exact: bool,
    score: f64,
    score_sd: ShortFloat,
    max_slack: [ShortFloat; 3],
    estimate_slack: Option<[ShortFloat; 3]>,
}

impl Serialize for SeriesPoints {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut vectors = ScaledVectors::default();
        let point = |row: usize| {
            let ((point, base, tangent), estimate) = (self.row(row), self.estimate(row));
            let all =
                [base, tangent].into_iter().chain(estimate.into_iter().flat_map(|it| it.terms));
            all.for_each(|vector| vectors.push(vector));
            let SeriesPoint { mean, beta, exact, score, score_sd, max_slack } = *point;
            let (score_sd, max_slack) = (score_sd.into(), max_slack.map(ShortFloat::from));
            let estimate_slack = estimate.map(|it| it.slack.map(ShortFloat::from));
            SentPoint { mean, beta, exact, score, score_sd, max_slack, estimate_slack }
        };
        let points = (0..self.rows()).map(point).collect();
        let columns = self.columns.try_into().map_err(serde::ser::Error::custom)?;
        SentPoints { columns, points, vectors }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for SeriesPoints {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let points = SentPoints::deserialize(from)?.restore();
        points.ok_or_else(|| serde::de::Error::custom("some points lack their vectors"))
    }
}

impl SentPoints {
    fn restore(&self) -> Option<SeriesPoints> {
        let (columns, mut next) = (usize::from(self.columns), self.vectors.reader());
        let of_terms = self.vectors.entries().checked_sub(2 * self.points.len() * columns)?;
        let mut all = SeriesPoints::new(columns);
        all.reserve(self.points.len());
        all.terms.reserve_exact(of_terms);
        for point in &self.points {
            let SentPoint { mean, beta, exact, score, score_sd, max_slack, estimate_slack } =
                *point;
            let (score_sd, max_slack) = (score_sd.into(), max_slack.map(f64::from));
            all.scalars.push(SeriesPoint { mean, beta, exact, score, score_sd, max_slack });
            all.estimates.push(estimate_slack.map(|it| (it.map(f64::from), all.terms.len())));
            for _ in 0..2 {
                all.vectors.extend(next(columns)?.entries());
            }
            for _ in estimate_slack.iter().flatten() {
                all.terms.extend(next(columns.checked_sub(1)?)?.entries());
            }
        }
        Some(all)
    }
}
