//! Turns one variant's sums into its [`Expansion`].
//!
//! The kernels use the column of a [`Genotype`], which differs from the expansion's centred column by a
//! constant. So their coefficients of z, `shift` and `slope`, differ from `base` and `tangent` in the
//! first entry.

use cofit_regression::linalg::{ShortVector, add_scaled, dot};
use cofit_regression::{Expansion, ExpansionVectors, GammaEstimate, SeriesPoint};

use super::non_carriers::{NonCarriers, Slack};
use super::point::Sizes;
use super::projection::Projection;
use super::{FLOAT32_ALLOWANCE, Taylor};
use crate::tiled::visits::Genotype;

/// One expansion that is being computed.
pub(super) struct Row<'a> {
    pub genotype: Genotype<'a>,
    /// The index of the row's task, and its place there.
    pub place: (usize, usize),
    pub beta: f64,
    pub shift: ShortVector,
    pub slope: ShortVector,
    /// The first entries of the base and the tangent that a later read was asked for.
    asked: Option<[f64; 2]>,
    /// `shift` and `slope` as coefficients of the sources. Only a logistic row needs them.
    pub source_line: [ShortVector; 2],
    /// The kernels' Σ r g, and the standard deviation of its error.
    pub score: (f64, f64),
    /// Whether the sums must be in float64.
    pub is_exact: bool,
    /// The limits for the slack of φ₀, φ₁ and φ₂. A row at the null fit has none.
    pub max_slack: Option<[f64; 3]>,
    /// Γ, if a logistic row need not sum it.
    pub estimate: Option<GammaEstimate<'a>>,
    /// The degree of the non-carriers' series, if a logistic row visits only the carriers.
    pub degree: Option<usize>,
}

impl<'a> Row<'a> {
    /// Returns a row at the null fit, which still needs [`Self::project`].
    pub(super) fn at_null(genotype: Genotype<'a>, place: (usize, usize), is_exact: bool) -> Self {
        let shift = ShortVector::from_elem(0.0, genotype.rows.columns());
        let (slope, score) = (ShortVector::new(), (0.0, 0.0));
        let source_line = Default::default();
        Self {
            genotype,
            place,
            beta: 0.0,
            shift,
            slope,
            asked: None,
            source_line,
            score,
            is_exact,
            max_slack: None,
            estimate: None,
            degree: None,
        }
    }

    pub(super) fn at_point(
        genotype: Genotype<'a>,
        place: (usize, usize),
        (point, base, tangent): (&SeriesPoint, &[f64], &[f64]),
        estimate: Option<GammaEstimate<'a>>,
    ) -> Self {
        let (mut shift, mut slope, centring) =
            (ShortVector::from_slice(base), ShortVector::from_slice(tangent), centring(&genotype));
        shift[0] += point.beta * centring;
        slope[0] += centring;
        let score = (point.score - centring * genotype.rows.summary.null_score[0], point.score_sd);
        let (beta, is_exact, max_slack) = (point.beta, point.exact, Some(point.max_slack));
        let sources = &genotype.rows.sources;
        let source_line = [sources.coefficients(&shift), sources.coefficients(&slope)];
        Self {
            genotype,
            place,
            beta,
            shift,
            slope,
            asked: Some([base[0], tangent[0]]),
            source_line,
            score,
            is_exact,
            max_slack,
            estimate,
            degree: None,
        }
    }

    /// Takes the exact score from `sums`. At the null fit, h becomes the residual on the basis.
    pub(super) fn project(&mut self, sums: &Projection) {
        self.score = (sums.score, 0.0);
        if self.max_slack.is_none() {
            self.slope = sums.coordinates.iter().map(|part| -part).collect();
            if self.genotype.rows.family.is_binary() {
                let slope = self.genotype.rows.sources.coefficients(&self.slope);
                self.source_line = [self.shift.clone(), slope];
            }
        }
    }

    pub(super) fn line(&self) -> [&[f64]; 2] {
        [&self.shift, &self.slope]
    }

    /// Returns a linear model's loss, which is exactly quadratic.
    pub(super) fn linear_loss(&self, sums: &Projection) -> Taylor {
        let mut gradient = [self.shift.to_vec(), self.slope.to_vec(), Vec::new(), Vec::new()];
        add_scaled(&mut gradient[0], self.beta, &sums.coordinates);
        add_scaled(&mut gradient[1], 1.0, &sums.coordinates);
        let ([here, slope, ..], beta) = (&gradient, self.beta);
        let unexplained = sums.squares - dot(&sums.coordinates, &sums.coordinates);
        let loss = [
            0.5 * (beta * beta * unexplained + dot(here, here)),
            beta * unexplained + dot(here, slope),
            0.5 * (unexplained + dot(slope, slope)),
            0.0,
            0.0,
            0.0,
        ];
        Taylor { loss, gradient }
    }

    /// Replaces all of the gradient but the intercept's entry by any estimate.
    pub(super) fn take_estimate(&self, taylor: &mut Taylor) {
        let Some(estimate) = self.estimate else { return };
        for (power, gradient) in taylor.gradient[..3].iter_mut().enumerate() {
            gradient.truncate(1);
            gradient.extend(estimate.terms[power].iter().map(|term| -term));
        }
        add_scaled(&mut taylor.gradient[0][1..], 1.0, &self.genotype.rows.summary.null_score[1..]);
    }

    /// Adds an allowance for what cancels in sums of float32. `second` is Σ w h², and `gradient` the
    /// squared length of Σ w h z.
    pub(super) fn allow_for_singles(&self, [second, gradient]: [f64; 2], slack: &mut Slack) {
        let explained = self.genotype.rows.sources.squared_terms(&self.slope, &self.source_line[1]);
        let cancelled = 0.5 * (explained * second).sqrt()
            + f64::from(self.degree.is_some()) * explained
            + gradient;
        slack.phi[1] += FLOAT32_ALLOWANCE * cancelled * self.beta.abs();
        slack.phi[2] += FLOAT32_ALLOWANCE * cancelled * 0.5;
    }

    /// Returns whether `slack` is below this share of the row's limits. The ratio of the two limits is
    /// SE, and the later terms count as they would after a step of that size.
    pub(super) fn permits(&self, slack: &Slack, share: f64) -> bool {
        self.max_slack.is_none_or(|[value, first, second]| {
            let se = first / second;
            slack.phi[0] <= share * value
                && slack.phi[1] < share * first
                && slack.phi[2] + se * (slack.phi[3] + se * slack.phi[4]) < share * second
        })
    }

    /// Writes all but a logistic model's bounds to an expansion of zeros.
    pub(super) fn write(
        &self,
        Taylor { loss, gradient }: &Taylor,
        slack: &Slack,
        (expansion, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    ) {
        let summary = &self.genotype.rows.summary;
        // A first read is written for a mean of zero.
        let centring = match self.max_slack {
            None => self.genotype.level() * summary.weight.sqrt(),
            Some(_) => centring(&self.genotype),
        };
        let null_score = &summary.null_score;
        let (score, score_sd) = self.score;
        (expansion.beta, expansion.score) = (self.beta, score + centring * null_score[0]);
        (expansion.phi_degree, expansion.gamma_degree) = (4, [2; 2]);
        expansion.phi[0] = self.beta * score + dot(&self.shift, null_score);
        expansion.phi[1] = score + dot(&self.slope, null_score);
        add_scaled(&mut expansion.phi, -1.0, loss);
        expansion.phi_sd[1] = score_sd;
        add_scaled(&mut expansion.phi_slack, 1.0, &slack.phi);
        add_scaled(&mut expansion.gamma_slack, 1.0, &slack.gamma);

        let ExpansionVectors { mut gamma, base, tangent } = vectors;
        gamma[0].copy_from_slice(null_score);
        gamma.iter_mut().zip(gradient).for_each(|(gamma, term)| add_scaled(gamma, -1.0, term));
        base.copy_from_slice(&self.shift);
        tangent.copy_from_slice(&self.slope);
        [base[0], tangent[0]] =
            self.asked.unwrap_or([base[0] - self.beta * centring, tangent[0] - centring]);
    }

    /// Writes a logistic model's bounds, from the visited samples' `sizes` and those of any `others`.
    pub(super) fn write_bounds(
        &self,
        taylor: &Taylor,
        mut sizes: Sizes,
        others: Option<&NonCarriers>,
        expansion: &mut Expansion,
    ) {
        others.inspect(|others| others.add_to(&mut sizes));
        let Sizes { second, fourth, largest, drift, .. } = sizes;
        let (weight, growth) = (self.genotype.rows.summary.weight, libm::expm1(drift.min(300.0)));
        let estimate_slack = self.estimate.map_or([0.0; 3], |estimate| estimate.slack);
        let slack = |power: usize| expansion.gamma_slack[power] + estimate_slack[power];
        let change = sizes.weight_change.min(growth);
        // No weight has changed by more than its probability, and Σ Δp δ bounds those changes' squares.
        let along_delta = self.beta * (taylor.loss[1] - dot(&self.slope, &taylor.gradient[0]))
            + dot(&self.shift, &taylor.gradient[0]);
        let [shift, slope] = self.line().map(|all| dot(all, all).sqrt());
        let left_out = (shift + self.beta.abs() * slope) * slack(0);
        let intercept_change = ((1.0 + growth) * (along_delta.abs() + left_out) / weight).sqrt();
        let weighted_h = [
            (second / weight).sqrt(),
            sizes.second_by_leverage.sqrt().min(largest * (1.0 + change).sqrt()),
        ];
        let first_row = |power: usize, size: f64| {
            let gradient = &taylor.gradient[power];
            let plain = dot(gradient, gradient).sqrt() + slack(power);
            self.genotype.rows.summary.intercept_row(plain, size, growth)
        };
        let slope = first_row(1, weighted_h[0] * (1.0 + growth).sqrt());
        let intercept_change = intercept_change.min(first_row(0, intercept_change));
        expansion.weight_slope = [
            (weighted_h[0] * (1.0 + change).sqrt()).min(slope),
            sizes.first_by_leverage.min(largest * (1.0 + change)),
        ];
        (expansion.estimate_slack, expansion.phi_tail) = (estimate_slack, largest * fourth);
        expansion.gamma_tail = weighted_h.map(|root| root * fourth.sqrt());
        expansion.weight_change = [change.min(intercept_change), change];
        (expansion.weighted_h, expansion.drift, expansion.largest) = (weighted_h, drift, largest);
    }
}

/// Returns the coefficient of the basis's first column that centres the genotype's column.
fn centring(genotype: &Genotype) -> f64 {
    genotype.centring() / genotype.rows.constant
}
