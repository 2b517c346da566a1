//! Describes the statistical model that an analyst asks the sites to fit.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::VariantIndex;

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
    /// The column that holds the outcome.
    pub phenotype: String,
    /// The columns that hold numeric covariates.
    pub covariates: Vec<String>,
    /// The columns that hold categorical covariates, whose values are labels.
    pub categorical: Vec<String>,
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
    /// The name of the REGENIE step 1 run whose predictions the segments use as offsets.
    pub offsets: Option<String>,
    /// Selects the male samples, whose dosages are halved in hemizygous segments.
    pub males: Option<ColumnValue>,
    /// The stretches of the genome that have a null model of their own.
    pub segments: Vec<Segment>,
    /// Whether rows report an imputation quality (INFO) score.
    pub info: bool,
}

/// The kind of regression model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    /// Logistic regression, for a case-control outcome.
    #[default]
    Logistic,
    /// Linear regression, for a quantitative outcome.
    Linear,
}

/// Selects the variants that are fitted with Firth's penalised likelihood (Firth 1993).
///
/// A variant with no usable maximum likelihood estimate gets a Firth fit under every setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Firth {
    /// Only the variants with no usable maximum likelihood estimate.
    #[default]
    Fallback,
    /// Also the variants whose Wald p-value by maximum likelihood is below this threshold.
    Below(f64),
    /// Every variant.
    All,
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
    /// Returns the name of every phenotype column that the analysis reads.
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        let selectors =
            [&self.stratum, &self.males].into_iter().flatten().map(|selector| &selector.column);
        [&self.phenotype]
            .into_iter()
            .chain(&self.covariates)
            .chain(&self.categorical)
            .chain(selectors)
    }

    /// Checks that the analysis is of a reasonable size. Call this before storing or showing an
    /// analysis that came from a peer.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst if there are too many names, or if one is too long.
    pub fn check_size(&self) -> Result<(), String> {
        let selectors =
            [&self.stratum, &self.males].into_iter().flatten().map(|selector| &selector.label);
        let variants = self.conditioning.iter().map(|variant| &variant.name);
        let names = self.columns().chain(selectors).chain(variants).chain(&self.offsets);
        let (count, longest) =
            names.fold((0, 0), |(count, longest), name| (count + 1, name.len().max(longest)));
        if count + self.segments.len() > MAX_NAME_COUNT {
            return Err("the model has too many columns. Use fewer covariates or categories".into());
        } else if longest > MAX_NAME_BYTES {
            return Err(format!(
                "a name in the model has over {MAX_NAME_BYTES} bytes; use a shorter one"
            ));
        }
        Ok(())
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
    pub fn options(&self) -> Vec<(&'static str, String)> {
        let conditioning: Vec<&str> = self.conditioning.iter().map(|one| &one.name[..]).collect();
        let selector = |selector: &Option<ColumnValue>| {
            selector.as_ref().map(ColumnValue::to_string).unwrap_or_default()
        };
        let firth = match self.firth {
            Firth::Fallback => String::new(),
            Firth::Below(p) => format!("below p = {p}"),
            Firth::All => "all".to_owned(),
        };
        let options = [
            ("categorical_covariates", self.categorical.join(",")),
            ("stratum", selector(&self.stratum)),
            ("conditioned_on", conditioning.join(",")),
            ("firth", firth),
            ("offsets", self.offsets.clone().unwrap_or_default()),
            ("males_coded_0_1_on_x", selector(&self.males)),
        ];
        options.into_iter().filter(|(_, value)| !value.is_empty()).collect()
    }
}

/// Formats the analysis for a site's audit log, and therefore names every column that is used.
impl fmt::Display for Analysis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "trait {}", self.phenotype)?;
        let model = self.family.map(|family| format!("{family:?}").to_lowercase());
        let basics =
            [("covariates", self.covariates.join(",")), ("model", model.unwrap_or_default())];
        for (name, value) in basics.into_iter().filter(|(_, v)| !v.is_empty()).chain(self.options())
        {
            write!(f, "; {name} {value}")?;
        }
        let flags = [
            ("site_intercepts", self.site_intercepts),
            ("full_newton", self.full_newton),
            ("info", self.info),
        ];
        flags.iter().filter(|(_, is_set)| *is_set).try_for_each(|(name, _)| write!(f, "; {name}"))
    }
}

impl fmt::Display for ColumnValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.column, self.label)
    }
}
