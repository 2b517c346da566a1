//! The resolved model, and the columns that it selects from one site's phenotype table.

use std::collections::BTreeMap;

use cofit_core::{
    Analysis, ColumnValue, Columns, Covariate, Expression, Family, RiskSets, SiteCovariate,
    SiteName, SiteValues, site_pc_name,
};
use serde::{Deserialize, Serialize};

use crate::deciles::covariate_labels;
use crate::definitions::recorded_formula;
use crate::evaluate::{evaluate, level_if_constant, meets};
use crate::resolve::ANALYSES_NOBODY;
use crate::table::TableErrorKind;
use crate::{PhenotypeTable, TableError, offsets, residuals};

/// An analysis together with its family and categorical levels, as
/// [`resolve_model`](crate::resolve_model) decided them. It is the same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResolvedModel {
    pub(crate) analysis: Analysis,
    pub(crate) family: Family,
    pub(crate) levels: Vec<Vec<String>>,
    pub(crate) notices: Vec<String>,
}

impl ResolvedModel {
    /// Returns the analysis as it was requested.
    pub fn analysis(&self) -> &Analysis {
        &self.analysis
    }

    /// Returns the model that reads the offsets of `chromosomes`, and otherwise the same columns.
    pub fn reading_offsets_of(&self, chromosomes: impl Iterator<Item = u8>) -> Self {
        let segment =
            |chromosome| cofit_core::Segment { variants: 0..0, chromosome, hemizygous: false };
        let mut model = self.clone();
        model.analysis.segments = chromosomes.map(segment).collect();
        model
    }

    /// Returns the model with one intercept, whose columns keep the people of a site without cases.
    pub fn with_shared_intercept(&self) -> Self {
        let mut model = self.clone();
        model.analysis.site_intercepts = false;
        model
    }

    /// Returns whether the regression is linear or logistic.
    pub fn family(&self) -> Family {
        self.family
    }

    /// Returns the levels of each shared categorical covariate, with the reference level first.
    pub fn levels(&self) -> &[Vec<String>] {
        &self.levels
    }

    /// Returns roughly how many columns the model has, with one for each level but the reference.
    pub fn column_count(&self) -> usize {
        let further = self.levels.iter().map(|levels| levels.len().saturating_sub(2));
        self.analysis.column_count() + further.sum::<usize>()
    }

    /// Returns warnings for the analyst, such as which sites lack a column.
    pub fn notices(&self) -> &[String] {
        &self.notices
    }

    /// Returns whether `table` still has the formulas on which the sites agreed.
    pub fn has_formulas_of(&self, table: &PhenotypeTable) -> bool {
        let is_same = |name| {
            let present = table.formula(name).map(|formula| formula.text());
            recorded_formula(&self.notices, name) == present.as_deref()
        };
        self.analysis.columns().all(is_same)
    }

    /// Returns every column that the model reads, with the inputs of the formulas on which the sites
    /// agreed.
    pub fn columns_with_inputs(&self) -> impl Iterator<Item = &str> {
        self.analysis.columns().flat_map(|name| {
            let formula = recorded_formula(&self.notices, name).map(Expression::parse_formula);
            formula.into_iter().flatten().flat_map(|formula| formula.columns()).chain([name])
        })
    }

    /// Appends notices, which must be the same at every site.
    pub fn add_notices(&mut self, notices: Vec<String>) {
        self.notices.extend(notices);
    }

    /// Adds a notice for each of `sites`, which analyse nobody, unless a lacking column explains that.
    pub fn note_empty_sites<'a>(&mut self, sites: impl Iterator<Item = &'a SiteName>) {
        for site in sites {
            let lacks = format!("site {site} has no column ");
            if !self.notices.iter().any(|n| n.starts_with(&lacks) && n.ends_with(ANALYSES_NOBODY)) {
                self.notices.push(format!(
                    "site {site} analyses nobody, as when none of its people has every column and \
                     passes the filters"
                ));
            }
        }
    }

    /// Adds a notice for each of `sites`, none of whose people has weight in the fit. It does not say which
    /// cause applies, since that could give away a site's case count.
    pub fn note_weightless_sites<'a>(&mut self, sites: impl Iterator<Item = &'a SiteName>) {
        let example = match self.analysis.is_cox() {
            true => "none of its people has the event",
            false => "its people are all cases or all controls",
        };
        self.notices.extend(sites.map(|site| {
            format!(
                "site {site} has no weight in the fit, as when {example}. They still count in N \
                 and ALT_FREQ"
            )
        }));
    }
}

/// Returns the value of a column or an expression for each of `samples`, or NaN where it is missing.
/// Nobody is filtered out, so `rint` ranks everyone who has a value.
///
/// # Errors
///
/// Returns a [`TableError`] if the expression is malformed, or if a column does not hold numbers.
pub fn values(
    table: &PhenotypeTable,
    samples: &[String],
    expression: &str,
) -> Result<Vec<f64>, TableError> {
    evaluate(&parse(table, expression)?, table, samples, &vec![true; samples.len()])
}

/// Returns a number from one for each sample's label in `column`, or NaN where it has none.
///
/// # Errors
///
/// Returns a [`TableError`] if the column cannot be read.
pub fn levels(
    table: &PhenotypeTable,
    samples: &[String],
    column: &str,
) -> Result<Vec<f64>, TableError> {
    let labels = table.labels(column, samples)?;
    let SiteValues::Levels(numbers) = level_numbers(&labels) else {
        return Ok(vec![f64::NAN; labels.len()]);
    };
    let number =
        |(label, number): (&Option<_>, u32)| label.as_ref().map_or(f64::NAN, |_| number.into());
    Ok(labels.iter().zip(numbers).map(number).collect())
}

/// Returns one for each sample whose label in `column` is `level`, zero for another label, and NaN
/// for none.
///
/// # Errors
///
/// Returns a [`TableError`] if the column cannot be read.
pub fn has_level(
    table: &PhenotypeTable,
    samples: &[String],
    column: &str,
    level: &str,
) -> Result<Vec<f64>, TableError> {
    indicator(table, samples, &ColumnValue { column: column.into(), label: level.into() })
}

fn parse<'a>(table: &PhenotypeTable, text: &'a str) -> Result<Expression<'a>, TableError> {
    Expression::parse(text).map_err(|problem| table.error(TableErrorKind::Expression(problem)))
}

/// Builds this site's columns for `model`, with one dummy column for each shared level but the
/// reference.
///
/// `samples` are the ids in the store's order. `withdrawn` flags those who must be left out, and may
/// be empty.
///
/// # Errors
///
/// Returns a [`TableError`] if a needed column or the offsets cannot be read, or if a binary trait
/// is no longer coded 0/1. Whether it fails does not depend on whom the filters keep.
pub fn columns(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
    withdrawn: &[bool],
) -> Result<Columns, TableError> {
    columns_with_site_pcs(table, samples, model, withdrawn, &[])
}

/// Does what [`columns`] does, given the site's principal components. Any further ones that the model asks
/// for are absent.
///
/// # Errors
///
/// Fails as [`columns`] does.
pub fn columns_with_site_pcs(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
    withdrawn: &[bool],
    site_pcs: &[Covariate],
) -> Result<Columns, TableError> {
    Ok(build(table, samples, model, withdrawn, site_pcs)?.0)
}

/// A reason for leaving samples out, and their number.
type LeftOut = (&'static str, usize);

/// Returns how many samples [`columns`] leaves out for each reason, for the site's own log. A sample
/// counts under the first reason that applies.
///
/// # Errors
///
/// Fails as [`columns`] does.
pub fn count_left_out(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
    withdrawn: &[bool],
) -> Result<Vec<LeftOut>, TableError> {
    Ok(build(table, samples, model, withdrawn, &[])?.1)
}

fn build(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
    withdrawn: &[bool],
    site_pcs: &[Covariate],
) -> Result<(Columns, Vec<LeftOut>), TableError> {
    let ResolvedModel { analysis, family, levels, .. } = model;
    table.parse_numbers(&analysis.numeric_columns())?;
    // With the table's own copy of the list, each column need not compare the two again.
    let matches = table.matches(samples);
    let samples = &matches.samples[..];
    let numbers = |text: &String| evaluate(&parse(table, text)?, table, samples, &[]);
    let labels = |name: &String| table.labels(name, samples);

    let outcome = numbers(&analysis.phenotype)?;
    let is_not_binary = |(sample, &y): (usize, &f64)| {
        !y.is_nan() && y != 0.0 && y != 1.0 && withdrawn.get(sample) != Some(&true)
    };
    if family.is_binary() && outcome.iter().enumerate().any(is_not_binary) {
        return Err(table.error(TableErrorKind::NotBinary(analysis.phenotype.clone())));
    }
    let offsets = offsets::read(table, samples, analysis, has_values(&outcome))?.by_chromosome;
    let shared = analysis.covariates.iter().map(numbers).collect::<Result<Vec<_>, _>>()?;
    let own = analysis.site_covariates.iter().map(numbers).collect::<Result<Vec<_>, _>>()?;
    let unranked = analysis.categorical.iter().map(|it| covariate_labels(table, it, samples, &[]));
    let mut shared_labels = unranked.collect::<Result<Vec<_>, _>>()?;
    let own_labels = analysis.site_categorical.iter().map(labels).collect::<Result<Vec<_>, _>>()?;
    let male = analysis.males.as_ref().map(|males| indicator(table, samples, males)).transpose()?;

    let mut analysed = vec![true; samples.len()];
    let (mut left_out, mut remaining) = (Vec::new(), samples.len());
    let mut count = |reason, analysed: &[bool]| {
        let before = std::mem::replace(&mut remaining, analysed.iter().filter(|&&is| is).count());
        left_out.push((reason, before - remaining));
    };
    keep(&mut analysed, withdrawn.iter().map(|&has_withdrawn| !has_withdrawn));
    count("withdrawn", &analysed);
    let files = &matches.by_file;
    let has_line = |sample: usize| files.iter().any(|file| file.lines[sample].is_some());
    keep(&mut analysed, (0..samples.len()).map(has_line));
    count("without a line", &analysed);
    if let Some(stratum) = &analysis.stratum {
        keep(&mut analysed, indicator(table, samples, stratum)?.into_iter().map(|is| is == 1.0));
    }
    for filter in &analysis.filters {
        keep(&mut analysed, meets(filter, table, samples)?);
    }
    count("filtered out", &analysed);
    for values in shared.iter().chain(&male).chain(own.iter().filter(|own| has_values(own))) {
        keep(&mut analysed, values.iter().map(|value| !value.is_nan()));
    }
    for labels in shared_labels.iter().chain(own_labels.iter().filter(|own| has_labels(own))) {
        keep(&mut analysed, labels.iter().map(Option::is_some));
    }
    count("without a covariate", &analysed);
    for values in offsets.values().chain([&outcome]) {
        keep(&mut analysed, values.iter().map(|value| !value.is_nan()));
    }
    count("without the trait or an offset", &analysed);
    let named = |name: &String| Ok(Covariate { name: name.clone(), values: numbers(name)? });
    let times = analysis.time_columns().map(named).collect::<Result<Vec<_>, TableError>>()?;
    if let Some((time, entry)) = times.split_first() {
        RiskSets::keep_those_at_risk(&mut analysed, &outcome, time, entry.first());
        count("without a time, or at risk at no event's time", &analysed);
    }

    // Ranks can only be taken now that it is known who is analysed.
    let finish = |text: &String, unranked: Vec<f64>| match parse(table, text)? {
        expression if expression.has_rint() => evaluate(&expression, table, samples, &analysed),
        _ => Ok(level_if_constant(unranked, &analysed)),
    };
    for (name, labels) in analysis.categorical.iter().zip(&mut shared_labels) {
        if cofit_core::decile_argument(name).is_some() {
            *labels = covariate_labels(table, name, samples, &analysed)?;
        }
    }
    let outcome = finish(&analysis.phenotype, outcome)?;
    let mut covariates = Vec::new();
    for (name, values) in analysis.covariates.iter().zip(shared) {
        covariates.push(Covariate { name: name.clone(), values: finish(name, values)? });
    }
    for ((name, labels), levels) in analysis.categorical.iter().zip(&shared_labels).zip(levels) {
        // Earlier releases stored levels such as TRUE, which are now spelt otherwise.
        let respelt = |level| table.requested_label(name, level).filter(|it| !levels.contains(it));
        let levels =
            levels.iter().skip(1).map(|level| (level, respelt(level).or(Some(level.clone()))));
        covariates.extend(levels.map(|(level, wanted)| Covariate {
            name: format!("{name}={level}"),
            values:
                labels.iter().map(|label| f64::from(label.is_some() && *label == wanted)).collect(),
        }));
    }
    let mut site_covariates = Vec::new();
    for (name, values) in analysis.site_covariates.iter().zip(own) {
        let values = match has_values(&values) {
            true => SiteValues::Numbers(finish(name, values)?),
            false => SiteValues::Absent,
        };
        site_covariates.push(SiteCovariate { name: name.clone(), values });
    }
    for index in 0..analysis.options.site_pcs {
        let component = site_pcs.get(usize::from(index));
        let values =
            component.map_or(SiteValues::Absent, |it| SiteValues::Numbers(it.values.clone()));
        site_covariates.push(SiteCovariate { name: site_pc_name(index), values });
    }
    for (name, labels) in analysis.site_categorical.iter().zip(&own_labels) {
        site_covariates.push(SiteCovariate { name: name.clone(), values: level_numbers(labels) });
    }
    let offset = |(chromosome, values)| {
        let name = format!("offset of {} on chromosome {chromosome}", analysis.phenotype);
        (chromosome, Covariate { name, values })
    };
    let mut columns = Columns {
        family: *family,
        site_intercepts: analysis.site_intercepts,
        has_separated_people: false,
        weightless: Vec::new(),
        analysed,
        outcome,
        covariates,
        site_covariates,
        offsets: offsets.into_iter().map(offset).collect(),
        male,
    };
    columns.set_follow_up(times);
    columns.restore_invariants();
    count("without weight, at a site that lacks cases or controls", &columns.analysed);
    if analysis.options.rint_residuals {
        let levels = Vec::from_iter(shared_labels.iter().map(|labels| level_numbers(labels)));
        columns.outcome = residuals::ranks(&columns, analysis.covariates.len(), &levels);
    }
    Ok((columns, left_out))
}

/// Returns one for each sample that has the label, zero for another label, and NaN for none.
pub(crate) fn indicator(
    table: &PhenotypeTable,
    samples: &[String],
    level: &ColumnValue,
) -> Result<Vec<f64>, TableError> {
    let [has] = has_levels(table, samples, &level.column, [&level.label])?;
    Ok(has)
}

/// Does what [`has_level`] does for each of the `levels`, and reads the column only once.
///
/// # Errors
///
/// Returns a [`TableError`] if the column cannot be read.
pub fn has_levels<const N: usize>(
    table: &PhenotypeTable,
    samples: &[String],
    column: &str,
    levels: [&str; N],
) -> Result<[Vec<f64>; N], TableError> {
    let labels = table.labels(column, samples)?;
    Ok(levels.map(|level| {
        let wanted = table.requested_label(column, level);
        let is = |label: &Option<String>| match label {
            Some(_) => f64::from(*label == wanted),
            None => f64::NAN,
        };
        labels.iter().map(is).collect()
    }))
}

fn keep(analysed: &mut [bool], conditions: impl IntoIterator<Item = bool>) {
    analysed.iter_mut().zip(conditions).for_each(|(is, holds)| *is &= holds);
}

pub(crate) fn has_values(values: &[f64]) -> bool {
    values.iter().any(|value| !value.is_nan())
}

fn has_labels(labels: &[Option<String>]) -> bool {
    labels.iter().any(Option::is_some)
}

fn level_numbers(labels: &[Option<String>]) -> SiteValues {
    if !has_labels(labels) {
        return SiteValues::Absent;
    }
    let mut numbers = BTreeMap::new();
    let number = |label| {
        let next = numbers.len() as u32 + 1;
        *numbers.entry(label).or_insert(next)
    };
    SiteValues::Levels(labels.iter().map(number).collect())
}
