//! Applies the pooled null model to one site's samples, which gives that site's design.

use std::sync::Arc;

use cofit_core::{Columns, Digest, Family, Firth};
use serde::{Deserialize, Serialize};

use super::leverage::{curvature_margin, longest};
use super::mixture::Mixture;
use super::null_columns::NullColumns;
use super::sharing::votes_for_partly_shared;
use super::{AnalysedData, NullModel};
use crate::batch::{CalledPeople, RoundedMean, WeightlessRule};
use crate::design::{Design, DesignShape};
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, squared_lengths};
use crate::logistic::LogisticTerms;
use crate::{
    Ancestry, BasisOutline, BasisSummary, CoxNull, ModelFit, PartRules, PrivacyGroups, ScanOptions,
    ShareRule, SiteBasis, WeightlessPeople,
};

/// The pooled [`NullModel`] together with the [`Design`] that it gives at this site.
pub struct SiteModel {
    pub(crate) null: NullModel,
    design: Design,
    mixture: Option<Mixture>,
    outline: BasisOutline,
    shape: DesignShape,
    /// The number of shared covariates that were requested, of which the last are the conditioning variants.
    covariate_count: usize,
    /// The value of the design's first column. It scales the shared intercept, so it comes from the
    /// pooled model and is the same at a site that analyses nobody.
    pub(crate) constant: f64,
    /// The elimination of the site's own columns from an unweighted regression on the design.
    pub(crate) unweighted: Elimination,
    /// The greatest length of any of this site's rows of the design, without the constant.
    pub(crate) longest_row: f64,
    /// This site's [`curvature_margin`], if it has samples and the scan may need Firth's fit.
    pub(crate) curvature_margin: Option<PackedTriangle>,
    /// This site's vote for each shared column for which only some sites vote.
    pub(crate) votes: Vec<bool>,
    /// The privacy groups whose carrying sites are counted, if there are several.
    pub(crate) groups: Option<PrivacyGroups>,
    /// Is set if a variant is withheld when its row would be nearly one or two sites' own.
    pub(crate) share_rule: Option<ShareRule>,
    /// Is set if a variant is withheld when its row would rest on a few of the people who have calls.
    pub(crate) called_people: Option<CalledPeople>,
    /// The sums of the site's basis, which the shared pass needs.
    pub(crate) basis: BasisSummary,
    /// The rules for the parts of a variant that the scan's options reveal.
    pub(crate) part_rules: PartRules,
    /// The number of cases at this site, if the scan gives their frequencies.
    pub(crate) own_cases: u32,
    /// Is set if any site has people who count in `N` without weight in the fit.
    pub(crate) weightless: Option<WeightlessRule>,
    /// The means that fill the conditioning variants.
    pub(crate) conditioning_means: Vec<RoundedMean>,
    /// The model that fits the variants.
    pub(crate) fit: ModelFit,
    /// Whether its columns may take the shared pass, which assumes dosages up to 2.
    pub(crate) takes_shared_pass: bool,
}

impl SiteModel {
    /// Builds this site's design. `columns` must be the ones that `null` was fitted to.
    ///
    /// # Panics
    ///
    /// May panic if `columns` has fewer covariates than `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns) -> Self {
        Self::with_ancestry(null, columns, ancestry_without_columns(null, columns))
    }

    /// Is like [`Self::new`], with planes that other scans can share. If a column of `ancestry` is not
    /// in the scan's span, the scan gets planes without any column.
    ///
    /// # Panics
    ///
    /// Also panics if `ancestry` leaves out an analysed sample.
    pub fn with_ancestry(null: &NullModel, columns: &Columns, ancestry: Arc<Ancestry>) -> Self {
        let mut samples = ancestry.members.iter().zip(&columns.analysed);
        assert!(samples.all(|(&is_member, &is)| is_member || !is), "the planes lack a sample");
        let data = AnalysedData::of(columns, null.offset);
        let (exact, votes) = (NullColumns::new(null, &data), votes_for_partly_shared(null, &data));
        drop(data);
        let (mixture, mixed) = Mixture::find(null, columns, &exact).unzip();
        let at_null = mixed.unwrap_or(exact);
        let samples = at_null.outcome.len();
        let curvature_margin =
            (null.firth != Firth::Off && samples > 0).then(|| curvature_margin(&at_null));
        let (own, all) = (at_null.own, &at_null.columns);
        let gram = if own > 0 {
            PackedTriangle::gram(all, &vec![1.0; samples])
        } else {
            PackedTriangle::zeros(all.len())
        };
        let longest_row = longest(&squared_lengths(&all[1..], samples));
        let mut design = at_null.into_design(null, columns, ancestry);
        let mut basis = SiteBasis::new(&design);
        design.basis_columns = basis.columns.len();
        if !basis.ancestry.serve {
            design.ancestry = design.ancestry.without_columns().into();
            basis.ancestry = design.ancestry.coordinates(&design.analysed, &basis.weights, &[]);
        }
        let (shape, unweighted) = (design.shape(), Elimination::new(gram, own));
        Self {
            null: null.clone(),
            design,
            mixture,
            outline: basis.outline(),
            shape,
            constant: null.basis.constant(),
            unweighted,
            longest_row,
            curvature_margin,
            votes,
            groups: None,
            share_rule: None,
            called_people: None,
            basis: basis.summary,
            part_rules: PartRules::default(),
            own_cases: 0,
            weightless: None,
            conditioning_means: Vec::new(),
            covariate_count: columns.covariates.len(),
            fit: ModelFit::of_plan(null.family, None),
            takes_shared_pass: true,
        }
    }

    /// Sets the secret with which the site rounds its uploads. A gateway must do that before it fits
    /// a batch.
    pub fn with_dither_key(mut self, key: Digest) -> Self {
        self.design.dither_key = key;
        self
    }

    /// Sets what the scan computes beyond an additive fit. Call it before [`Self::drop_design_values`].
    pub fn with_options(mut self, options: ScanOptions, part_rules: PartRules) -> Self {
        if options.case_frequencies {
            self.own_cases = self.design.outcome.iter().filter(|&&it| it == 1.0).count() as u32;
        }
        self.design.options = options;
        Self { part_rules, ..self }
    }

    /// Makes the rows count all sites' people without weight, if the plan has any. Call it before
    /// [`Self::drop_design_values`].
    pub fn with_weightless(self, pooled: Option<WeightlessPeople>) -> Self {
        Self { weightless: pooled.map(|it| WeightlessRule::new(it, &self.design)), ..self }
    }

    /// Makes the model's batches fit a Cox model, if there is one. Workers must then get their design from
    /// [`Self::design_choices`].
    pub fn with_cox(mut self, cox: Option<CoxNull>) -> Self {
        if cox.is_some() {
            self.design.basis_columns = 0;
        }
        Self { fit: ModelFit::of_plan(self.null.family, cox), ..self }
    }

    /// Makes the model's batches withhold a variant that a group's analysed people carry at only one
    /// or two sites, if another scan could fit it without that group.
    pub fn with_privacy_groups(self, groups: Option<PrivacyGroups>) -> Self {
        Self { groups, ..self }
    }

    /// Makes the model's batches withhold a variant whose row would rest on a few of the people who have calls.
    pub fn with_called_people(self, called_people: Option<CalledPeople>) -> Self {
        Self { called_people, ..self }
    }

    /// Says whether the model's batches withhold a variant that one or two sites dominate. Call it after
    /// [`Self::with_cox`], and before [`Self::drop_design_values`].
    pub fn with_share_rule(self, share_rule: Option<ShareRule>) -> Self {
        let Design { family, outcome, predictor, .. } = &self.design;
        let share_rule = share_rule.map(|rule| match family {
            _ if self.fit.cox().is_some() => rule,
            Family::Linear => rule.with_residuals(&self.null, outcome),
            Family::Logistic => {
                rule.with_residuals(&self.null, &LogisticTerms::of_all(predictor, outcome).1)
            }
        });
        Self { share_rule, ..self }
    }

    /// Says that the last covariates of the model's `columns` are conditioning variants, one for each flag that
    /// says whether the males' dosages are `halved`. Each is the
    /// [`conditioning_column`](crate::conditioning_column) for its entry in `pooled_means`, if it has one.
    pub fn with_conditioning(
        mut self,
        columns: &Columns,
        halved: &[bool],
        pooled_means: &[f64],
    ) -> Self {
        self.design.conditioning = last_covariates(columns, halved.len());
        let rounded = |(at, values): (usize, &Vec<f64>)| {
            let values = columns.of_analysed(values);
            let male = columns.male.as_ref().filter(|_| halved[at]);
            let factors = male.map_or_else(
                || vec![1.0; values.len()],
                |male| columns.of_analysed(male).iter().map(|male| 1.0 - 0.5 * male).collect(),
            );
            // The share only centres the column, which matters where the scanned variants are halved too.
            let male_share = male.map_or(0.0, |_| self.null.male_share.unwrap_or(0.5));
            RoundedMean::of_conditioning(
                &values,
                (&factors, male_share),
                pooled_means.get(at).copied(),
            )
        };
        self.conditioning_means =
            self.design.conditioning.iter().enumerate().map(rounded).collect();
        self
    }

    /// Returns the multiple of each conditioning variant in a `combination` of the design's columns.
    pub(crate) fn conditioning_factors(&self, combination: &[f64]) -> Vec<f64> {
        let shared = &combination[self.own_columns()..];
        let mut factors = self.null.basis.on_raw_scales(shared, self.covariate_count);
        factors.split_off(factors.len() - self.conditioning_means.len())
    }

    /// Returns how many of the design's first columns belong to this site alone: its intercept and
    /// its site covariates. Without site intercepts there are none.
    pub(crate) fn own_columns(&self) -> usize {
        self.unweighted.own()
    }

    /// Returns the design. Its vectors of numbers are empty after [`Self::drop_design_values`].
    pub fn design(&self) -> &Design {
        &self.design
    }

    /// Returns what lets a worker compute the design without the rest of the model.
    pub fn design_choices(&self) -> DesignChoices {
        let Design { basis_columns, ancestry, dither_key, .. } = &self.design;
        DesignChoices {
            basis_columns: *basis_columns,
            ancestry_key: ancestry.key,
            dither_key: *dither_key,
            options: self.design.options.clone(),
            cox: self.fit.cox().cloned(),
            conditioning: self.design.conditioning.len(),
            mixture: self.mixture.clone(),
            outline: self.outline.clone(),
        }
    }

    /// Returns the design's shape, which stays valid after [`Self::drop_design_values`].
    pub fn shape(&self) -> DesignShape {
        self.shape
    }

    /// Frees the design's outcome, predictor and columns. Only workers read them, so a gateway
    /// calls this once it has serialised the design.
    pub fn drop_design_values(&mut self) {
        let Design { outcome, predictor, columns, conditioning, .. } = &mut self.design;
        (*outcome, *predictor, *columns) = Default::default();
        conditioning.fill_with(Vec::new);
    }

    /// Returns the number of analysed samples at this site.
    pub(crate) fn sample_count(&self) -> usize {
        self.shape.samples
    }
}

impl NullModel {
    /// Returns this site's design without planes or options, which costs less than a [`SiteModel`].
    /// `columns` must be the ones that the model was fitted to.
    pub fn plain_design(&self, columns: &Columns) -> Design {
        let at_null = NullColumns::new(self, &AnalysedData::of(columns, self.offset));
        at_null.into_design(self, columns, ancestry_without_columns(self, columns))
    }
}

fn ancestry_without_columns(null: &NullModel, columns: &Columns) -> Arc<Ancestry> {
    let males = columns.male.as_ref().filter(|_| null.male_share.is_some());
    let halved = males.map(|male| male.iter().map(|&is| is == 1.0).collect());
    Ancestry::new(Digest::default(), columns.analysed.clone(), [], halved).into()
}

/// What a [`SiteModel`] has found out about its design. Finding it again would cost more than the design.
#[derive(Clone, Serialize, Deserialize)]
pub struct DesignChoices {
    basis_columns: usize,
    /// The key of the ancestry that the scan uses, which has no columns if the site's do not serve it.
    ancestry_key: Digest,
    dither_key: Digest,
    options: ScanOptions,
    cox: Option<CoxNull>,
    /// The number of conditioning variants.
    conditioning: usize,
    mixture: Option<Mixture>,
    outline: BasisOutline,
}

impl DesignChoices {
    /// Returns the model's design, given the arguments of its [`SiteModel::with_ancestry`].
    ///
    /// # Panics
    ///
    /// May panic if `columns` has fewer covariates than `null` was fitted to.
    pub fn design(&self, null: &NullModel, columns: &Columns, ancestry: Arc<Ancestry>) -> Design {
        let Self { basis_columns, ancestry_key, dither_key, conditioning, .. } = *self;
        let Self { options, cox, mixture, outline, .. } = self.clone();
        let serves = ancestry.key == ancestry_key;
        let ancestry = if serves { ancestry } else { ancestry.without_columns().into() };
        let at_null = match mixture {
            Some(mixture) => mixture.apply(null, columns),
            None => NullColumns::new(null, &AnalysedData::of(columns, null.offset)),
        };
        Design {
            basis: Some(outline),
            cox: cox.map(|fit| fit.design(columns, &at_null.columns)),
            basis_columns,
            dither_key,
            options,
            conditioning: last_covariates(columns, conditioning),
            ..at_null.into_design(null, columns, ancestry)
        }
    }
}

fn last_covariates(columns: &Columns, count: usize) -> Vec<Vec<f64>> {
    let first = columns.covariates.len().saturating_sub(count);
    columns.covariates[first..].iter().map(|covariate| covariate.values.clone()).collect()
}
