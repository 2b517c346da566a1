//! One site's design matrix, outcome and null fit, in the form that is sent to its workers.

use std::sync::Arc;

use cofit_core::{Digest, Family, WeightlessSample};
use serde::{Deserialize, Serialize};

use crate::logistic::LogisticTerms;
use crate::{Ancestry, BasisOutline, CoxDesign, ScanOptions};

/// Everything about a scan that a worker needs besides the genotypes.
///
/// It holds participant records, so it must not leave the site.
#[derive(Clone, Serialize, Deserialize)]
pub struct Design {
    /// Whether the regression is linear or logistic.
    pub family: Family,
    /// Whether each site has its own intercept.
    pub site_intercepts: bool,
    /// Says for each sample in the store whether it is analysed. The other vectors have one entry
    /// per analysed sample.
    pub analysed: Vec<bool>,
    /// The samples that are not analysed, but count in `N` and `ALT_FREQ`.
    pub weightless: Vec<WeightlessSample>,
    /// The outcome. For a binary trait it is 0 or 1. For a quantitative trait it is the null fit's
    /// residual, scaled to a pooled sum of squares of 1.
    #[serde(with = "raw")]
    pub outcome: Vec<f64>,
    /// The null fit's linear predictor. It is all zeros for a quantitative trait.
    #[serde(with = "raw")]
    pub predictor: Vec<f64>,
    /// A constant column and then the covariates, whitened so that the pooled information matrix of
    /// the null fit is the identity.
    ///
    /// With site intercepts, the site's own columns come first: the constant, which is 1 and takes
    /// no part in the whitening, and then the site covariates. Under the null weights, each of them
    /// is orthogonal to all other columns within the site.
    #[serde(with = "raw::columns")]
    pub columns: Vec<Vec<f64>>,
    /// The number of columns after the constant that are this site's own covariates.
    pub site_covariate_count: usize,
    /// The [columns of the conditioning variants](crate::conditioning_column), for all samples in the store. They
    /// are among the covariates too, and are repeated here to measure what they leave of a variant at this site.
    #[serde(with = "raw::columns")]
    pub conditioning: Vec<Vec<f64>>,
    /// The males, if this design is for a region where they are hemizygous.
    pub males: Option<MaleSamples>,
    /// The number of columns of the design's [`SiteBasis`](crate::SiteBasis), or zero if the shared
    /// pass does not use one.
    pub basis_columns: usize,
    /// The size of the whole scan, from which a site chooses how finely to round its columns.
    pub pooled: PooledSize,
    /// The planes that the scan reads. They include every analysed sample, and their columns lie in
    /// the design's span.
    pub ancestry: Arc<Ancestry>,
    /// The site's secret for this null model, from which the dithers of the scan's columns and
    /// uploads derive. It is the same in every group, batch and attempt.
    pub dither_key: Digest,
    /// What the scan computes beyond an additive fit.
    pub options: ScanOptions,
    /// Is set for a Cox model. The other fields are then those of the event's logistic model.
    #[serde(skip)]
    pub cox: Option<CoxDesign>,
    /// What the gateway has found out about this very design's [`SiteBasis`](crate::SiteBasis), if it has said.
    pub basis: Option<BasisOutline>,
}

/// How much a scan knows, over all its sites. These numbers are public, and affect only the speed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PooledSize {
    /// The number of analysed samples.
    pub samples: f64,
    /// The SE of a variant whose dosages have a variance of 1, in the trait's unit.
    pub unit_se: f64,
}

/// The samples whose dosages are halved on the X chromosome, after mean imputation.
#[derive(Clone, Serialize, Deserialize)]
pub struct MaleSamples {
    /// Is 1 for each analysed male and 0 for the other analysed samples.
    #[serde(with = "raw")]
    pub indicator: Vec<f64>,
    /// The pooled share of males among the analysed samples.
    pub share: f64,
}

impl Design {
    /// Returns whether the vectors' lengths agree and the first column is constant. A worker checks
    /// this before it uses a design that it has received.
    pub fn is_whole(&self) -> bool {
        let samples = self.analysed.iter().filter(|&&analysed| analysed).count();
        let mut vectors = self
            .columns
            .iter()
            .chain([&self.outcome, &self.predictor])
            .chain(self.males.iter().map(|males| &males.indicator));
        let is_constant = |column: &Vec<f64>| column.iter().all(|&value| value == column[0]);
        self.columns.first().is_some_and(is_constant)
            && self.site_covariate_count < self.columns.len()
            && vectors.all(|vector| vector.len() == samples)
            && self.conditioning.iter().all(|column| column.len() == self.analysed.len())
            && self.weightless.iter().all(|it| self.analysed.get(it.index as usize) == Some(&false))
            && self.agrees_with_ancestry()
    }

    /// Returns whether the planes cover every analysed sample, and halve the same dosages as the design.
    fn agrees_with_ancestry(&self) -> bool {
        let Ancestry { members, columns, halved, .. } = &*self.ancestry;
        let mut lengths = columns.iter().map(Vec::len).chain(halved.iter().map(Vec::len));
        let analysed = (0..self.analysed.len()).filter(|&sample| self.analysed[sample]);
        let agrees = |(index, sample): (usize, usize)| {
            let is_male = self.males.as_ref().is_some_and(|males| males.indicator[index] == 1.0);
            members[sample] && is_male == halved.as_ref().is_some_and(|halved| halved[sample])
        };
        members.len() == self.analysed.len()
            && lengths.all(|length| length == members.len())
            && analysed.enumerate().all(agrees)
    }

    /// Returns whether each sample in the store counts in `N`, with or without weight.
    pub fn counted(&self) -> std::borrow::Cow<'_, [bool]> {
        let mut counted = std::borrow::Cow::from(&self.analysed[..]);
        self.weightless.iter().for_each(|it| counted.to_mut()[it.index as usize] = true);
        counted
    }

    /// Returns the columns of the site's own covariates, without the intercept.
    ///
    /// # Panics
    ///
    /// Panics if there are too few columns, which [`Self::is_whole`] rules out.
    pub fn site_covariates(&self) -> &[Vec<f64>] {
        &self.columns[1..=self.site_covariate_count]
    }

    /// Returns how many of the first columns belong to this site alone.
    pub fn own_columns(&self) -> usize {
        if self.site_intercepts { 1 + self.site_covariate_count } else { 0 }
    }

    /// Returns the design's dimensions.
    pub fn shape(&self) -> DesignShape {
        DesignShape {
            samples: self.outcome.len(),
            columns: self.columns.len(),
            basis_columns: self.basis_columns,
        }
    }

    /// Returns the value of the first column, or 1 if there are no samples.
    ///
    /// # Panics
    ///
    /// Panics if there are no columns, which [`Self::is_whole`] rules out.
    pub fn constant(&self) -> f64 {
        self.columns[0].first().copied().unwrap_or(1.0)
    }

    /// Returns the intercept's part of every sample's leverage, which is the square of the whitened
    /// first column. `weight` is the sum of this site's null weights.
    pub fn constant_leverage(&self, weight: f64) -> f64 {
        match self.site_intercepts {
            true if weight > 0.0 => 1.0 / weight,
            _ => self.constant() * self.constant(),
        }
    }

    /// Returns each sample's weight p(1 - p) at the null fit, or all ones for a quantitative trait.
    pub fn null_weights(&self) -> Vec<f64> {
        let weight = |(&predictor, &outcome): (&f64, &f64)| match self.family {
            Family::Logistic => LogisticTerms::at(predictor, outcome).weight,
            Family::Linear => 1.0,
        };
        self.predictor.iter().zip(&self.outcome).map(weight).collect()
    }
}

/// The dimensions of a [`Design`], which are all that a gateway needs of it to fit a batch.
#[derive(Clone, Copy)]
pub struct DesignShape {
    /// The number of analysed samples at this site.
    pub samples: usize,
    /// The number of columns, including the constant.
    pub columns: usize,
    /// The number of columns in the site's basis.
    pub basis_columns: usize,
}

/// Serialises long vectors of numbers as little-endian bytes, which is faster than one by one.
pub mod raw {
    use serde::{Deserialize, Deserializer, Serializer};
    use serde_bytes::ByteBuf;

    fn to_bytes(numbers: &[f64]) -> ByteBuf {
        ByteBuf::from(Vec::from_iter(numbers.iter().map(|x| x.to_le_bytes())).into_flattened())
    }

    fn from_bytes(bytes: ByteBuf) -> Vec<f64> {
        bytes.as_chunks().0.iter().map(|&word| f64::from_le_bytes(word)).collect()
    }

    /// Writes `numbers` as one string of bytes.
    pub fn serialize<S: Serializer>(numbers: &[f64], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&to_bytes(numbers))
    }

    /// Reads what [`serialize`] wrote.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
        ByteBuf::deserialize(from).map(from_bytes)
    }

    pub(crate) mod columns {
        use super::*;

        pub(crate) fn serialize<S: Serializer>(
            columns: &[Vec<f64>],
            to: S,
        ) -> Result<S::Ok, S::Error> {
            to.collect_seq(columns.iter().map(|column| to_bytes(column)))
        }

        pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
            from: D,
        ) -> Result<Vec<Vec<f64>>, D::Error> {
            Ok(Vec::<ByteBuf>::deserialize(from)?.into_iter().map(from_bytes).collect())
        }
    }
}
