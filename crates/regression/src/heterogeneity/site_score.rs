//! Rao's score test of whether one site's own people have a variant's published effect.

use cofit_core::gram_schmidt::{orthogonal_part, project_out};
use cofit_core::{Columns, Family};

use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots};
use crate::logistic::LogisticTerms;
use crate::{Design, DosageCounts, NullModel};

/// The number of carriers of its minor allele below which a site abstains.
const MIN_CARRIERS: u32 = 20;
/// The number of those carriers that the refit must expect among cases, and among controls. With
/// fewer, the statistic is not chi-square, and one person's status can decide it.
const MIN_EXPECTED_CARRIERS: f64 = 10.0;
/// The sum of squares that the covariates must leave of the dosages. It is that of [`MIN_CARRIERS`]
/// with the least dosage that counts.
const MIN_DOSAGE_SQUARES: f64 = 5.0;
/// The largest logistic weight, p(1 - p).
const MAX_WEIGHT: f64 = 0.25;
/// A whitened column with a smaller sum of squares at this site is only rounding error.
const MIN_COLUMN_SQUARES: f64 = 1e-18;
/// The refit ends once a step would gain less than this in deviance.
const MAX_NEWTON_DECREMENT: f64 = 1e-10;
/// A refit in which a covariate separates the site's cases takes about 30 steps.
const MAX_STEPS: usize = 100;

/// What a variant's row says.
#[derive(Clone, Copy, serde::Serialize)]
pub struct PublishedEffect {
    /// The effect of one copy of ALT.
    pub beta: f64,
    /// The pooled mean dosage, which replaces missing ones unless the scan has site intercepts.
    pub mean_dosage: f64,
}

/// One site's people under one null model.
pub struct SiteScoreTest {
    /// Its columns are an orthogonal basis of the covariates at this site, and a quantitative trait's
    /// residuals are in the trait's own unit.
    design: Design,
}

impl SiteScoreTest {
    /// Prepares the test. `columns` must be the ones that `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns) -> Self {
        let mut design = null.plain_design(columns);
        for column in std::mem::take(&mut design.columns) {
            if dot(&column, &column) > MIN_COLUMN_SQUARES {
                design.columns.extend(orthogonal_part(column, &design.columns));
            }
        }
        if design.family.is_quantitative() {
            design.outcome.iter_mut().for_each(|residual| *residual *= null.residual_length());
            design.columns.iter().for_each(|column| project_out(&mut design.outcome, column));
        } else {
            // The site's own null fit is a nearer start for every variant.
            let mut predictor = design.predictor.clone();
            if refit(&design, design.columns.len(), &mut predictor).is_some() {
                design.predictor = predictor;
            }
        }
        Self { design }
    }

    /// Holds the variant's coefficient at `effect`, refits all covariates, and returns the variant's
    /// U²/V. `dosages` has one for each sample of the store, or NaN. `None` means that the site abstains.
    pub fn statistic(&mut self, dosages: &[f64], effect: PublishedEffect) -> Option<f64> {
        let design = &self.design;
        let analysed = dosages.iter().zip(&design.analysed).filter(|(_, is)| **is);
        let dosages = Vec::from_iter(analysed.map(|(dosage, _)| *dosage));
        let counts = DosageCounts::of(&mut dosages.clone());
        if counts.carriers() < MIN_CARRIERS || dosages.len() != design.outcome.len() {
            return None;
        }
        let fill = if design.site_intercepts { counts.mean() } else { effect.mean_dosage };
        let filled = |&dosage: &f64| if dosage.is_nan() { fill } else { dosage };
        let mut genotype = Vec::from_iter(dosages.iter().map(filled));
        if let Some(males) = &design.males {
            genotype.iter_mut().zip(&males.indicator).for_each(|(g, male)| *g *= 1.0 - 0.5 * male);
        }
        // By the Frisch-Waugh-Lovell theorem this changes nothing, but the refit starts near its end.
        design.columns.iter().for_each(|column| project_out(&mut genotype, column));
        let statistic = match design.family {
            Family::Linear => self.linear(&genotype, effect.beta),
            Family::Logistic => {
                let major = if counts.dosage <= f64::from(counts.called) { 0.0 } else { 2.0 };
                let carriers = dosages.iter().map(|dosage| (dosage - major).abs() >= 0.5);
                self.design.columns.push(genotype);
                let statistic = self.logistic(effect.beta, carriers);
                self.design.columns.pop();
                statistic
            }
        };
        statistic.filter(|statistic| statistic.is_finite())
    }

    /// Uses the site's own residual variance, so that a wider spread is not taken for another effect.
    fn linear(&self, genotype: &[f64], beta: f64) -> Option<f64> {
        let mut residuals = self.design.outcome.clone();
        add_scaled(&mut residuals, -beta, genotype);
        let freedom = residuals.len().checked_sub(self.design.columns.len())?;
        let variance = dot(&residuals, &residuals) / freedom as f64;
        let (score, squares) = (dot(genotype, &residuals), dot(genotype, genotype));
        (squares >= MIN_DOSAGE_SQUARES).then(|| score * score / (squares * variance))
    }

    /// The genotype must be the design's last column.
    fn logistic(&self, beta: f64, carriers: impl Iterator<Item = bool>) -> Option<f64> {
        let Design { columns, outcome, .. } = &self.design;
        let mut predictor = self.design.predictor.clone();
        add_scaled(&mut predictor, beta, columns.last()?);
        let Refit { residuals, score, system } =
            refit(&self.design, columns.len() - 1, &mut predictor)?;
        let information = system.schur_complement()[(0, 0)];
        let (mut cases, mut controls) = (0.0, 0.0);
        for ((y, residual), _) in outcome.iter().zip(&residuals).zip(carriers).filter(|it| it.1) {
            cases += y - residual;
            controls += 1.0 - (y - residual);
        }
        let is_informative = f64::min(cases, controls) >= MIN_EXPECTED_CARRIERS
            && information >= MAX_WEIGHT * MIN_DOSAGE_SQUARES;
        is_informative.then(|| score[0] * score[0] / information)
    }
}

/// A logistic fit in which the coefficients of the last columns were held.
struct Refit {
    residuals: Vec<f64>,
    /// The score of the held columns.
    score: Vec<f64>,
    /// The information, with the free columns eliminated.
    system: Elimination,
}

/// Moves `predictor` to the maximum over the first `free` columns, by Newton-Raphson with step halving.
fn refit(design: &Design, free: usize, predictor: &mut [f64]) -> Option<Refit> {
    let Design { columns, outcome, .. } = design;
    let (mut least_loss, mut step) = (f64::INFINITY, Vec::new());
    for _ in 0..MAX_STEPS {
        let (loss, residuals, weights) = LogisticTerms::of_all(predictor, outcome);
        if loss > least_loss * (1.0 + 1e-9) {
            step.iter_mut().for_each(|change: &mut f64| *change *= 0.5);
            let back = Vec::from_iter(step.iter().map(|change| -change));
            add_combination(predictor, &back, columns);
            continue;
        }
        least_loss = loss;
        let system = Elimination::new(PackedTriangle::gram(columns, &weights), free);
        let (whitened, score) = system.split(&dots(columns, &residuals));
        if dot(&whitened, &whitened) < MAX_NEWTON_DECREMENT {
            return Some(Refit { residuals, score, system });
        }
        step = system.solve(&whitened, &[]);
        add_combination(predictor, &step, columns);
    }
    None
}
