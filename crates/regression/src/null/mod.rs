//! The fit without any variant, once per scan. It fixes the basis and the ranges of all later sums.

mod basis;
mod case_rates;
mod leverage;
mod newton;
mod segments;

use cofit_core::{Analysis, Columns, Family, Firth, SecureSum};
use serde::{Deserialize, Serialize};

use self::basis::{Basis, Scale};
use self::leverage::Leverage;
use self::segments::Offset;
use crate::linalg::{PackedTriangle, add_scaled, dot, total};
use crate::logistic::solve_intercept;
use crate::{SiteModel, stall};

/// Pooled quantities only, with the same bits at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NullModel {
    pub(crate) family: Family,
    pub(crate) site_intercepts: bool,
    people: u32,
    /// One, or the number of sites that analyse anybody.
    intercepts: u32,
    dropped: Vec<String>,
    pub(crate) basis: Basis,
    /// Turns the shared columns into ones that are orthonormal without weights.
    pub(crate) to_orthonormal: PackedTriangle,
    /// Of the shared columns. Sites' own intercepts are never pooled.
    pub(crate) coefficients: Vec<f64>,
    /// Standardises a linear trait.
    pub(crate) outcome_scale: Scale,
    /// Minus the log likelihood, or the standardised trait's residual sum of squares.
    pub(crate) loss: f64,
    /// The pooled, unweighted length of each shared column.
    pub(crate) lengths: Vec<f64>,
    pub(crate) leverage: Leverage,
    /// Whether variants are fitted by light rounds and expansions where their errors allow.
    pub(crate) shortcuts: bool,
    pub(crate) firth: Firth,
    pub(crate) info: bool,
    pub(crate) offset: Option<Offset>,
    /// The share of males, where their dosages are halved.
    pub(crate) male_share: Option<f64>,
    case_rates_differ: bool,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum NullFitError {
    #[error(
        "nobody can be analysed: check that the phenotype files' IIDs match the genotype files', \
         that some people have the trait and every covariate, and, with --site-intercepts, that \
         some site has both cases and controls"
    )]
    NoPeople,
    #[error("the trait is constant among the analysed people: check the column given to --pheno")]
    ConstantTrait,
    #[error("{people} people are too few to fit {terms} terms: use fewer covariates")]
    TooFewPeople { people: u32, terms: u32 },
    #[error(
        "the covariates and intercepts explain the trait exactly, so nothing is left to test: \
         remove the trait, or what it was computed from, from --covar"
    )]
    TraitExplained,
    #[error(
        "separation by the covariate {}: some of its values occur only in cases or only in \
         controls, so the model has no fit. Remove it from --covar, or merge its rare levels",
        .covariates.join(", ")
    )]
    Separation { covariates: Vec<String> },
}

impl NullModel {
    pub fn people(&self) -> u32 {
        self.people
    }

    /// The reference: every variant takes full Newton rounds from the null fit.
    pub fn without_shortcuts(self) -> Self {
        Self { shortcuts: false, ..self }
    }

    /// NullStats, and series for those who carry nothing, work from each site's commoner homozygote.
    /// Halved males do not share it.
    pub(crate) fn leans_on_homozygotes(&self) -> bool {
        self.shortcuts && self.male_share.is_none()
    }

    /// Roughly Σ w' / Σ w, from the case rate and how far the people's risks spread about it.
    pub(crate) fn weight_growth(&self) -> f64 {
        let rate = self.outcome_scale.centre;
        let evenness = self.leverage.weight / (f64::from(self.people) * rate * (1.0 - rate));
        ((1.0 - 2.0 * rate) * evenness * evenness).clamp(-1.0, 1.0)
    }

    /// Takes on the options that bear on the variants' fits only.
    pub fn with_options(self, analysis: &Analysis) -> Self {
        Self {
            shortcuts: !analysis.full_newton,
            firth: analysis.firth,
            info: analysis.info,
            ..self
        }
    }

    pub fn notices(&self) -> Vec<String> {
        let intercept = if self.site_intercepts { "the site intercepts" } else { "the intercept" };
        let notice = |name| {
            format!(
                "covariate {name} was dropped: it is collinear with {intercept} and the covariates before it"
            )
        };
        let confounded = "the sites differ in their case rates, so any variant whose frequency differs \
                          between them may look associated: pass --site-intercepts";
        self.dropped
            .iter()
            .map(notice)
            .chain(self.case_rates_differ.then(|| confounded.into()))
            .collect()
    }

    /// The columns of a variant's fit, with the genotype and every intercept.
    pub(crate) fn rank(&self) -> u32 {
        self.intercepts.saturating_add(self.basis.covariates().count() as u32 + 1)
    }

    /// How many of the design's first columns belong to each site alone.
    pub(crate) fn own_columns(&self) -> usize {
        usize::from(self.site_intercepts)
    }
}

pub async fn fit_null(
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<NullModel, NullFitError> {
    fit_with(columns, None, sum).await
}

async fn fit_with(
    columns: &Columns,
    offset: Option<Offset>,
    sum: &mut impl SecureSum,
) -> Result<NullModel, NullFitError> {
    let sample = Sample::of(columns, offset);
    let mine = sample.outcome.len() as f64;
    let counts = add(sum, vec![mine, mine.min(1.0)]).await;
    let people = counts[0];
    if people < 1.0 {
        return Err(NullFitError::NoPeople);
    }
    let raw: Vec<&[f64]> =
        [&sample.outcome].into_iter().chain(&sample.covariates).map(Vec::as_slice).collect();
    let scales = Scale::pooled(&raw, people, sum).await;
    let outcome_scale = scales[0].ok_or(NullFitError::ConstantTrait)?;
    let (basis, shared) = Basis::orthonormal(&sample, &scales[1..], people, sum).await;
    // Only a lying site's totals can leave even the intercept with no length.
    if shared.is_empty() && !columns.site_intercepts {
        return Err(NullFitError::NoPeople);
    }

    let names = columns.covariates.iter().map(|covariate| covariate.name.clone()).enumerate();
    let dropped = names.filter(|(place, _)| !basis.covariates().any(|kept| kept == *place));
    let mut null = NullModel {
        family: columns.family,
        site_intercepts: columns.site_intercepts,
        people: people as u32,
        intercepts: if columns.site_intercepts { counts[1] as u32 } else { 1 },
        dropped: dropped.map(|(_, name)| name).collect(),
        basis,
        to_orthonormal: PackedTriangle::identity(shared.len()),
        coefficients: vec![0.0; shared.len()],
        outcome_scale,
        loss: 0.0,
        lengths: vec![1.0; shared.len()],
        leverage: Leverage::default(),
        shortcuts: true,
        firth: Firth::Fallback,
        info: false,
        offset,
        male_share: None,
        case_rates_differ: false,
    };
    if null.people <= null.rank() {
        return Err(NullFitError::TooFewPeople { people: null.people, terms: null.rank() });
    }
    match columns.family {
        Family::Linear => fit_linear(&mut null, &sample, sum).await?,
        Family::Logistic => {
            let name = |place: usize| columns.covariates[place].name.clone();
            newton::fit_logistic(&mut null, &sample, shared, sum).await.map_err(|places| {
                NullFitError::Separation { covariates: places.into_iter().map(name).collect() }
            })?;
            let model = SiteModel::new(&null, columns);
            let shared = &model.design().columns[null.own_columns()..];
            let squares = add(sum, shared.iter().map(|column| dot(column, column)).collect()).await;
            null.lengths = squares.into_iter().map(f64::sqrt).collect();
            null.leverage = Leverage::pooled(&model, sum).await;
            null.case_rates_differ = !null.site_intercepts
                && case_rates::differ(&sample.outcome, outcome_scale.centre, counts[1], sum).await;
        }
    }
    Ok(null)
}

async fn fit_linear(
    null: &mut NullModel,
    sample: &Sample,
    sum: &mut impl SecureSum,
) -> Result<(), NullFitError> {
    // The residual must be orthogonal to the columns that the variants will meet, to the last bit.
    let shared = null.basis.columns(sample);
    let mut residual = null.outcome_scale.apply(&sample.outcome);
    if null.site_intercepts {
        centre(&mut residual);
    }
    // The second projection removes what rounding left of the first.
    for _ in 0..2 {
        let step = add(sum, shared.iter().map(|column| dot(column, &residual)).collect()).await;
        shared.iter().zip(&step).for_each(|(column, s)| add_scaled(&mut residual, -s, column));
        add_scaled(&mut null.coefficients, 1.0, &step);
    }
    null.loss = add(sum, vec![dot(&residual, &residual)]).await[0];
    if null.loss > 1e-20 * f64::from(null.people) {
        Ok(())
    } else {
        Err(NullFitError::TraitExplained)
    }
}

/// A site's analysed people, on their raw scales.
pub(crate) struct Sample {
    pub outcome: Vec<f64>,
    covariates: Vec<Vec<f64>>,
    /// For a linear trait it is taken off the outcome instead.
    offset: Vec<f64>,
    site_intercepts: bool,
}

impl Sample {
    pub fn of(columns: &Columns, offset: Option<Offset>) -> Self {
        let mut outcome = columns.of_analysed(&columns.outcome);
        let mut logits = vec![0.0; outcome.len()];
        if let Some(Offset { chromosome, unit }) = offset
            && let Some(column) = columns.offsets.get(&chromosome)
        {
            let values = columns.of_analysed(&column.values);
            match columns.family {
                Family::Logistic => add_scaled(&mut logits, unit, &values),
                Family::Linear => add_scaled(&mut outcome, -unit, &values),
            }
        }
        Self {
            outcome,
            covariates: columns.covariates.iter().map(|c| columns.of_analysed(&c.values)).collect(),
            offset: logits,
            site_intercepts: columns.site_intercepts,
        }
    }

    /// With site intercepts, the site's own is solved for, from and into `intercept`.
    pub fn logistic_predictor(
        &self,
        shared: &[Vec<f64>],
        coefficients: &[f64],
        intercept: &mut f64,
    ) -> Vec<f64> {
        let mut predictor = self.offset.clone();
        shared.iter().zip(coefficients).for_each(|(c, &b)| add_scaled(&mut predictor, b, c));
        if self.site_intercepts {
            *intercept = solve_intercept(&predictor, &self.outcome, *intercept);
            predictor.iter_mut().for_each(|value| *value += *intercept);
        }
        predictor
    }
}

pub(crate) fn centre(values: &mut [f64]) {
    // Twice, since the first mean is only as exact as the values are large.
    for _ in 0..2 {
        let mean = total(values) / values.len() as f64;
        values.iter_mut().for_each(|value| *value -= mean);
    }
}

pub(crate) async fn add(sum: &mut impl SecureSum, mine: Vec<f64>) -> Vec<f64> {
    let length = mine.len();
    let totals = sum.sum_f64(mine).await;
    if totals.len() == length { totals } else { stall("a total has the wrong length").await }
}

async fn add_matrices(sum: &mut impl SecureSum, mine: PackedTriangle) -> PackedTriangle {
    PackedTriangle::try_from(add(sum, mine.into()).await)
        .expect("the length is that of our own triangle")
}
