//! Describes the statistical model that an analyst asks the sites to fit.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Coding, Condition, Expression, Filter, ModelOptions, VariantIndex, decile_argument};

/// The most names and segments that an analysis may hold, which is far above any real model.
///
/// Sites log every name and search their columns for similar ones, so a peer must not be able to
/// send unlimited names.
const MAX_NAME_COUNT: usize = 4096;
/// The longest name that an analysis may hold.
const MAX_NAME_BYTES: usize = 1024;

/// The model that an analyst asks for, in terms of the sites' phenotype columns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Analysis {
    /// The outcome, as a column's name or an [`Expression`].
    pub phenotype: String,
    /// The numeric covariates, each a column's name or an [`Expression`].
    pub covariates: Vec<String>,
    /// The columns that hold categorical covariates, whose values are labels.
    pub categorical: Vec<String>,
    /// The numeric covariates that have a coefficient at each site, written like `covariates`.
    pub site_covariates: Vec<String>,
    /// The categorical covariates whose levels are each site's own.
    pub site_categorical: Vec<String>,
    /// The conditions that a sample must all meet to be analysed.
    pub filters: Vec<Filter>,
    /// The kind of regression. If it is `None`, the outcome's values decide.
    pub family: Option<Family>,
    /// Whether each site has an intercept of its own, instead of one shared by all.
    pub site_intercepts: bool,
    /// Whether every variant is fitted by Newton-Raphson rounds, with no approximations.
    pub full_newton: bool,
    /// Restricts the analysis to the samples that have this value.
    pub stratum: Option<ColumnValue>,
    /// The variants whose dosages are added as covariates, for a conditional analysis.
    pub conditioning: Vec<NamedVariant>,
    /// Which variants are fitted with Firth's penalised likelihood.
    pub firth: Firth,
    /// The test that gives a logistic model's p-values.
    pub test: Test,
    /// The name of the REGENIE step 1 run whose predictions the segments use as offsets.
    pub offsets: Option<String>,
    /// Selects the male samples, whose dosages are halved in hemizygous segments.
    pub males: Option<ColumnValue>,
    /// The stretches of the genome that have a null model of their own.
    pub segments: Vec<Segment>,
    /// All further options. The fields above are stored by position, so add new ones here.
    pub options: ModelOptions,
}

/// The kind of a trait, named after the regression that fits its null model. [`ModelKind`](crate::ModelKind) says
/// which regression gives the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    /// A binary trait: case-control status, or the event of a Cox model.
    #[default]
    Logistic,
    /// A quantitative trait.
    Linear,
}

/// Selects the variants that are fitted with Firth's penalised likelihood (Firth 1993).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Firth {
    /// Only the variants with no usable maximum likelihood estimate.
    Fallback,
    /// Also the variants whose Wald p-value by maximum likelihood is below this threshold.
    Below(f64),
    /// Every variant.
    All,
    /// No variant. Those with no usable maximum likelihood estimate get the log-F(1,1) penalty.
    #[default]
    Off,
}

/// The test of a variant's effect in a logistic model. Least squares always uses Student's t.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    /// Twice the gain in log-likelihood over the null model. For Firth's fit, both are penalised.
    #[default]
    LikelihoodRatio,
    /// The square of β / SE. Its p-values are far too small when both cases and carriers are rare.
    Wald,
}

/// Selects the samples that have one value in one phenotype column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnValue {
    /// The column's name.
    pub column: String,
    /// The value that a selected sample has.
    pub label: String,
}

/// A variant together with its name, for use in messages and exports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedVariant {
    /// The variant's index in the consortium's list.
    pub variant: VariantIndex,
    /// The name that is shown for the variant.
    pub name: String,
}

/// A stretch of the genome whose variants share one offset and one coding of male dosages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// The variants in the segment.
    pub variants: Range<VariantIndex>,
    /// The chromosome's number, where X is 23.
    pub chromosome: u8,
    /// Whether males have one copy here, so that their dosages run from 0 to 1.
    pub hemizygous: bool,
}

impl Analysis {
    /// Returns the name of every phenotype column that the analysis reads, including the inputs of
    /// its expressions.
    pub fn columns(&self) -> impl Iterator<Item = &str> {
        let own = self.site_covariates.iter().flat_map(|text| inputs(text));
        self.required_columns().chain(own).chain(self.site_categorical.iter().map(String::as_str))
    }

    /// Returns the columns without which a site analyses nobody: all but the site covariates.
    pub fn required_columns(&self) -> impl Iterator<Item = &str> {
        // An option that names a column must be listed, since sites check these against what they allow.
        let ModelOptions {
            info: _,
            rint_residuals: _,
            case_frequencies: _,
            coding: _,
            heterogeneity: _,
            masks: _,
            polygenic: _,
            site_pcs: _,
            autosomes: _,
            time: _,
            entry: _,
        } = self.options;
        let categorical = self.categorical.iter().map(|it| decile_argument(it).unwrap_or(it));
        let labels = categorical.chain(self.selecting_columns().map(String::as_str));
        self.shared_terms().flat_map(|text| inputs(text)).chain(labels)
    }

    /// Returns the columns that are read as numbers rather than as labels.
    pub fn numeric_columns(&self) -> Vec<&str> {
        let compared = self.filters.iter().filter(|filter| {
            !matches!(filter.condition, Condition::Equal(_) | Condition::NotEqual(_))
        });
        let inputs = self.expressions().flat_map(|(_, expression)| expression.columns());
        let inputs = inputs.chain(self.categorical.iter().filter_map(|it| decile_argument(it)));
        inputs.chain(compared.map(|filter| filter.column.as_str())).collect()
    }

    /// Returns the outcome and each numeric covariate, as text and parsed. It skips those that
    /// [`Self::check_expressions`] rejects.
    pub fn expressions(&self) -> impl Iterator<Item = (&String, Expression<'_>)> {
        let texts = self.shared_terms().chain(&self.site_covariates);
        texts.filter_map(|text| Some((text, Expression::parse(text).ok()?)))
    }

    /// Checks that the outcome and the numeric covariates are well formed.
    ///
    /// # Errors
    ///
    /// Returns the message of [`Expression::parse`] for the first that is not.
    pub fn check_expressions(&self) -> Result<(), String> {
        let mut texts = self.shared_terms().chain(&self.site_covariates);
        texts.try_for_each(|text| Expression::parse(text).map(drop))
    }

    /// Returns a numeric covariate that is computed from the same single column as the trait, as `bmi`
    /// is beside `rint(bmi)`.
    pub fn covariate_of_the_trait(&self) -> Option<&String> {
        let only_input = |text| {
            let inputs = inputs(text);
            inputs.first().copied().filter(|first| inputs.iter().all(|other| other == first))
        };
        let column = only_input(&self.phenotype)?;
        let mut covariates = self.covariates.iter().chain(&self.site_covariates);
        covariates.find(|text| only_input(text) == Some(column))
    }

    /// Returns whether the model makes sense only with site intercepts, because it has site
    /// covariates or ranks people within each site.
    pub fn needs_site_intercepts(&self) -> bool {
        !(self.site_covariates.is_empty() && self.site_categorical.is_empty())
            || self.options.site_pcs > 0
            || self.expressions().any(|(_, expression)| expression.has_rint())
            || self.categorical.iter().any(|it| decile_argument(it).is_some())
            || self.options.rint_residuals
            || self.options.polygenic
            || self.is_cox()
    }

    fn shared_terms(&self) -> impl Iterator<Item = &String> {
        [&self.phenotype].into_iter().chain(&self.covariates).chain(self.time_columns())
    }

    /// Returns the columns that choose the people or the males.
    pub fn selecting_columns(&self) -> impl Iterator<Item = &String> {
        let selectors = self.stratum.iter().chain(&self.males).map(|selector| &selector.column);
        selectors.chain(self.filters.iter().map(|filter| &filter.column))
    }

    /// Checks that the analysis is of a reasonable size. Call this before storing or showing an
    /// analysis that came from a peer.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst if there are too many names, or if one is too long or has a
    /// control character.
    pub fn check_size(&self) -> Result<(), String> {
        // An option that holds a name must be counted.
        let ModelOptions {
            info: _,
            rint_residuals: _,
            case_frequencies: _,
            coding: _,
            heterogeneity: _,
            masks: _,
            polygenic: _,
            site_pcs: _,
            autosomes: _,
            time: _,
            entry: _,
        } = self.options;
        let selectors =
            [&self.stratum, &self.males].into_iter().flatten().map(|selector| &selector.label);
        let variants = self.conditioning.iter().map(|variant| &variant.name);
        let filters: Vec<_> = self.filters.iter().map(Filter::to_string).collect();
        let others = selectors.chain(variants).chain(&self.offsets).chain(&filters);
        let terms = self.shared_terms().chain(&self.site_covariates).chain(&self.site_categorical);
        let names = terms.chain(self.selecting_columns()).chain(&self.categorical).chain(others);
        let names = Vec::from_iter(names);
        if names.iter().any(|name| name.contains(char::is_control)) {
            return Err(
                "a name in the model has a line break or another control character; remove it"
                    .into(),
            );
        }
        let (count, longest) = names
            .iter()
            .fold((0, 0), |(count, longest), name| (count + 1, name.len().max(longest)));
        if count + self.segments.len() > MAX_NAME_COUNT {
            return Err("the model has too many columns. Use fewer covariates or categories".into());
        } else if longest > MAX_NAME_BYTES {
            return Err(format!(
                "a name in the model has over {MAX_NAME_BYTES} bytes; use a shorter one"
            ));
        }
        Ok(())
    }

    /// Returns roughly how many columns the model has, counting who is analysed and the outcome. A
    /// categorical covariate counts as one, since only the sites know its levels.
    pub fn column_count(&self) -> usize {
        let own = self.site_covariates.len()
            + self.site_categorical.len()
            + usize::from(self.options.site_pcs);
        let offsets = if self.has_offsets() { self.segments.len() } else { 0 };
        2 + self.covariates.len() + self.categorical.len() + self.conditioning.len() + own + offsets
    }

    /// Returns the value of `--model` that describes the analysis, given its trait's `family`.
    pub fn model_name(&self, family: Family) -> &'static str {
        self.model_kind(family).name()
    }

    /// Returns whether each chromosome has an offset, from a file or from the sites' own fits.
    pub fn has_offsets(&self) -> bool {
        self.offsets.is_some() || self.options.polygenic
    }

    /// Returns how many times the disclosure checks list each column: once more for the males, if
    /// their dosages are halved.
    pub fn checked_copies(&self) -> usize {
        1 + usize::from(self.males.is_some())
    }

    /// Returns the index in `segments` of the segment that holds `variant`, if any does.
    pub fn segment_of(&self, variant: VariantIndex) -> Option<usize> {
        self.segments.iter().position(|segment| segment.variants.contains(&variant))
    }

    /// Returns whether male dosages are halved at `variant`.
    pub fn is_hemizygous(&self, variant: VariantIndex) -> bool {
        self.segment_of(variant).is_some_and(|index| self.segments[index].hemizygous)
    }

    /// Returns the name and value of each optional model term that is set, for an export's
    /// provenance.
    pub fn described_options(&self) -> Vec<(&'static str, String)> {
        let conditioning: Vec<&str> = self.conditioning.iter().map(|one| &one.name[..]).collect();
        let selector = |selector: &Option<ColumnValue>| {
            selector.as_ref().map(ColumnValue::to_string).unwrap_or_default()
        };
        let filters: Vec<_> = self.filters.iter().map(Filter::to_string).collect();
        let firth = match self.firth {
            Firth::Off => String::new(),
            Firth::Fallback => "fallback".to_owned(),
            Firth::Below(p) => format!("below p = {p}"),
            Firth::All => "all".to_owned(),
        };
        let coding = Some(self.options.coding).filter(|&coding| coding != Coding::Additive);
        let site_pcs = Some(self.options.site_pcs).filter(|&count| count > 0);
        let options = [
            ("time", self.options.time.clone().unwrap_or_default()),
            ("entry", self.options.entry.clone().unwrap_or_default()),
            ("coding", coding.map(|coding| coding.to_string()).unwrap_or_default()),
            ("case_freq", if self.options.case_frequencies { "yes" } else { "" }.to_owned()),
            ("rint_residuals", if self.options.rint_residuals { "yes" } else { "" }.to_owned()),
            ("categorical_covariates", self.categorical.join(",")),
            ("site_covariates", self.site_covariates.join(",")),
            ("site_pcs", site_pcs.map(|count| count.to_string()).unwrap_or_default()),
            ("site_categorical_covariates", self.site_categorical.join(",")),
            ("keep_if", filters.join(" and ")),
            ("stratum", selector(&self.stratum)),
            ("conditioned_on", conditioning.join(",")),
            ("firth", firth),
            ("test", if self.test == Test::Wald { "wald" } else { "" }.to_owned()),
            ("offsets", self.offsets.clone().unwrap_or_default()),
            ("polygenic", if self.options.polygenic { "yes" } else { "" }.to_owned()),
            ("males_coded_0_1_on_x", selector(&self.males)),
            ("masks", if self.options.masks { "yes" } else { "" }.to_owned()),
            ("heterogeneity", if self.options.heterogeneity { "yes" } else { "" }.to_owned()),
        ];
        options.into_iter().filter(|(_, value)| !value.is_empty()).collect()
    }
}

/// Returns the columns that an expression reads. A malformed one counts as a column's name.
fn inputs(text: &str) -> Vec<&str> {
    Expression::parse(text).map_or_else(|_| vec![text], |expression| expression.columns())
}

/// Formats the analysis for a site's audit log, and therefore names every column that is used.
impl fmt::Display for Analysis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "trait {}", self.phenotype)?;
        let model = self.family.map(|family| self.model_name(family).to_owned());
        let basics =
            [("covariates", self.covariates.join(",")), ("model", model.unwrap_or_default())];
        for (name, value) in
            basics.into_iter().filter(|(_, v)| !v.is_empty()).chain(self.described_options())
        {
            write!(f, "; {name} {value}")?;
        }
        // A new option must be named, here or in `described_options`.
        let ModelOptions {
            info,
            rint_residuals: _,
            case_frequencies: _,
            coding: _,
            heterogeneity: _,
            masks: _,
            polygenic: _,
            site_pcs: _,
            autosomes: _,
            time: _,
            entry: _,
        } = self.options;
        let flags = [
            ("site_intercepts", self.site_intercepts),
            ("full_newton", self.full_newton),
            ("info", info),
        ];
        flags.iter().filter(|(_, is_set)| *is_set).try_for_each(|(name, _)| write!(f, "; {name}"))
    }
}

impl fmt::Display for ColumnValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.column, self.label)
    }
}
