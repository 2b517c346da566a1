//! One site's view of the null model.

use cofit_core::{Columns, Family};
use serde::{Deserialize, Serialize};

use crate::linalg::{add_scaled, dot, total};
use crate::logistic::LogisticTerms;
use crate::null::{Sample, centre};
use crate::{CrossProducts, NullModel};

/// What a worker needs to know of a scan. These are participant records.
#[derive(Clone, Serialize, Deserialize)]
pub struct Design {
    pub family: Family,
    pub site_intercepts: bool,
    /// One entry per person in the store. The vectors below have one per analysed person.
    pub analysed: Vec<bool>,
    /// Logistic: 0 or 1. Linear: the null fit's residual, scaled to a pooled sum of squares of 1.
    #[serde(with = "raw")]
    pub outcome: Vec<f64>,
    /// The null fit's linear predictor. All zeros for a linear trait.
    #[serde(with = "raw")]
    pub predictor: Vec<f64>,
    /// A constant, then the covariates, whitened so that the pooled null information is the
    /// identity. With site intercepts the constant is 1 and is left out of that, and the others
    /// have a null-weighted mean of zero at each site.
    #[serde(with = "raw::columns")]
    pub columns: Vec<Vec<f64>>,
    pub males: Option<Males>,
}

/// On X, the people whose dosages are halved, after the mean fill.
#[derive(Clone, Serialize, Deserialize)]
pub struct Males {
    /// One for a male.
    #[serde(with = "raw")]
    pub indicator: Vec<f64>,
    /// Their pooled share of the analysed people.
    pub share: f64,
}

impl Design {
    /// Whether the vectors' lengths agree, as they do unless the sender was faulty.
    pub fn is_whole(&self) -> bool {
        let people = self.analysed.iter().filter(|&&analysed| analysed).count();
        let mut vectors = self
            .columns
            .iter()
            .chain([&self.outcome, &self.predictor])
            .chain(self.males.iter().map(|males| &males.indicator));
        let is_constant = |column: &Vec<f64>| column.iter().all(|&value| value == column[0]);
        self.columns.first().is_some_and(is_constant)
            && vectors.all(|vector| vector.len() == people)
    }

    pub fn shape(&self) -> DesignShape {
        DesignShape {
            people: self.outcome.len(),
            columns: self.columns.len(),
            constant: self.constant(),
        }
    }

    /// The value of the first column.
    pub fn constant(&self) -> f64 {
        self.columns[0].first().copied().unwrap_or(1.0)
    }

    /// The square of the first column once it is whitened, given the total of the null weights.
    pub fn constant_leverage(&self, weight: f64) -> f64 {
        match self.site_intercepts {
            true if weight > 0.0 => 1.0 / weight,
            _ => self.constant() * self.constant(),
        }
    }

    fn products_of_ones(&self) -> CrossProducts {
        let terms = |(&predictor, &outcome): (&f64, &f64)| match self.family {
            Family::Logistic => {
                let terms = LogisticTerms::at(predictor, outcome);
                (terms.weight, terms.residual)
            }
            Family::Linear => (1.0, outcome),
        };
        let (weights, residuals): (Vec<f64>, Vec<f64>) =
            self.predictor.iter().zip(&self.outcome).map(terms).unzip();
        let with_columns = self.columns.iter().map(|column| dot(column, &weights)).collect();
        CrossProducts {
            with_columns,
            with_outcome: total(&residuals),
            with_itself: total(&weights),
        }
    }

    /// All ones for a linear trait.
    pub fn null_weights(&self) -> Vec<f64> {
        let weight = |(&predictor, &outcome): (&f64, &f64)| match self.family {
            Family::Logistic => LogisticTerms::at(predictor, outcome).weight,
            Family::Linear => 1.0,
        };
        self.predictor.iter().zip(&self.outcome).map(weight).collect()
    }
}

/// All that a gateway needs of a design once its workers can be sent it.
#[derive(Clone, Copy)]
pub struct DesignShape {
    /// Those who are analysed.
    pub people: usize,
    pub columns: usize,
    /// The value of the first column.
    pub constant: f64,
}

/// The null model together with this site's people.
pub struct SiteModel {
    pub(crate) null: NullModel,
    design: Design,
    outline: DesignShape,
    /// The unweighted means of the design's columns at this site.
    pub(crate) column_means: Vec<f64>,
    /// The products of a column of ones, weighted as a survey's are.
    pub(crate) everyone: CrossProducts,
}

impl SiteModel {
    /// `columns` must be those that `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns) -> Self {
        let sample = Sample::of(columns, null.offset);
        let people = sample.outcome.len();
        let mut shared = null.basis.columns(&sample);
        let (outcome, predictor) = match null.family {
            Family::Logistic => {
                let predictor = sample.logistic_predictor(&shared, &null.coefficients, &mut 0.0);
                if null.site_intercepts {
                    let terms = predictor.iter().zip(&sample.outcome);
                    let weights: Vec<f64> =
                        terms.map(|(&p, &y)| LogisticTerms::at(p, y).weight).collect();
                    for column in &mut shared {
                        let mean = dot(column, &weights) / total(&weights);
                        column.iter_mut().for_each(|value| *value -= mean);
                    }
                }
                (sample.outcome, predictor)
            }
            Family::Linear => {
                let mut residual = null.outcome_scale.apply(&sample.outcome);
                if null.site_intercepts {
                    centre(&mut residual);
                }
                for (column, coefficient) in shared.iter().zip(&null.coefficients) {
                    add_scaled(&mut residual, -coefficient, column);
                }
                residual.iter_mut().for_each(|value| *value /= null.loss.sqrt());
                (residual, vec![0.0; people])
            }
        };
        if null.site_intercepts {
            shared.insert(0, vec![1.0; people]);
        }
        let column_means = shared.iter().map(|c| total(c) / people.max(1) as f64).collect();
        let analysed = columns.analysed.clone();
        let males = columns.male.as_ref().zip(null.male_share);
        let males =
            males.map(|(male, share)| Males { indicator: columns.of_analysed(male), share });
        let (family, site_intercepts) = (null.family, null.site_intercepts);
        let design = Design {
            family,
            site_intercepts,
            analysed,
            outcome,
            predictor,
            columns: shared,
            males,
        };
        let (outline, everyone) = (design.shape(), design.products_of_ones());
        Self { null: null.clone(), design, outline, column_means, everyone }
    }

    /// The factor that whitens this site's own intercept, or zero if it has none.
    pub(crate) fn own_scale(&self) -> f64 {
        let weight = self.everyone.with_itself;
        if self.null.site_intercepts && weight > 0.0 { 1.0 / weight.sqrt() } else { 0.0 }
    }

    pub fn design(&self) -> &Design {
        &self.design
    }

    pub fn shape(&self) -> DesignShape {
        self.outline
    }

    /// Frees the design's numbers, which fitting a batch does not read.
    pub fn drop_design_values(&mut self) {
        let Design { outcome, predictor, columns, .. } = &mut self.design;
        (*outcome, *predictor, *columns) = Default::default();
    }

    /// The people analysed at this site.
    pub(crate) fn people(&self) -> usize {
        self.outline.people
    }
}

/// Long vectors of numbers as little-endian bytes.
mod raw {
    use serde::{Deserialize, Deserializer, Serializer};
    use serde_bytes::ByteBuf;

    fn to_bytes(numbers: &[f64]) -> ByteBuf {
        ByteBuf::from(numbers.iter().flat_map(|number| number.to_le_bytes()).collect::<Vec<u8>>())
    }

    fn from_bytes(bytes: ByteBuf) -> Vec<f64> {
        bytes.as_chunks().0.iter().map(|&word| f64::from_le_bytes(word)).collect()
    }

    pub fn serialize<S: Serializer>(numbers: &[f64], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&to_bytes(numbers))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
        ByteBuf::deserialize(from).map(from_bytes)
    }

    pub mod columns {
        use super::*;

        pub fn serialize<S: Serializer>(columns: &[Vec<f64>], to: S) -> Result<S::Ok, S::Error> {
            to.collect_seq(columns.iter().map(|column| to_bytes(column)))
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Vec<f64>>, D::Error> {
            Ok(Vec::<ByteBuf>::deserialize(from)?.into_iter().map(from_bytes).collect())
        }
    }
}
