use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::VariantIndex;

/// Far above any model that the sites would fit. Names are logged, and searched for near misses.
const MAX_NAMES: usize = 4096;
const MAX_NAME_BYTES: usize = 1024;

/// The model that an analyst asks for, in the names of the sites' phenotype columns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Analysis {
    pub phenotype: String,
    pub covariates: Vec<String>,
    /// Covariates that hold labels.
    pub categorical: Vec<String>,
    /// Left out, the trait's values decide.
    pub family: Option<Family>,
    pub site_intercepts: bool,
    /// Full Newton rounds for every variant, with none of the shortcuts.
    pub full_newton: bool,
    /// Only these people are analysed.
    pub stratum: Option<ColumnValue>,
    /// Variants whose dosages are covariates.
    pub conditioning: Vec<NamedVariant>,
    pub firth: Firth,
    /// The name of the REGENIE step 1 run whose predictions the segments take as offsets.
    pub offsets: Option<String>,
    /// Whose dosages the hemizygous segments halve.
    pub males: Option<ColumnValue>,
    /// The stretches of the genome that have a model of their own.
    pub segments: Vec<Segment>,
    /// Whether rows carry an imputation quality.
    pub info: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    #[default]
    Logistic,
    Linear,
}

/// Which variants get Firth's fit, besides those that have no usable maximum likelihood.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Firth {
    #[default]
    Fallback,
    /// Those whose Wald p-value by maximum likelihood is below this.
    Below(f64),
    All,
}

/// The people who have `label` in `column`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnValue {
    pub column: String,
    pub label: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedVariant {
    pub variant: VariantIndex,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub variants: Range<VariantIndex>,
    /// X is 23.
    pub chromosome: u8,
    /// Males have one copy here, and their dosages run from 0 to 1.
    pub hemizygous: bool,
}

impl Analysis {
    /// Every column of the phenotype files that is read.
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        let levels = [&self.stratum, &self.males].into_iter().flatten().map(|level| &level.column);
        [&self.phenotype].into_iter().chain(&self.covariates).chain(&self.categorical).chain(levels)
    }

    /// A peer's analysis must pass this before it is kept or shown.
    pub fn check_size(&self) -> Result<(), String> {
        let levels = [&self.stratum, &self.males].into_iter().flatten().map(|level| &level.label);
        let variants = self.conditioning.iter().map(|variant| &variant.name);
        let names = self.columns().chain(levels).chain(variants).chain(&self.offsets);
        let (count, longest) =
            names.fold((0, 0), |(count, longest), name| (count + 1, name.len().max(longest)));
        if count + self.segments.len() > MAX_NAMES {
            return Err("the model has too many columns. Use fewer covariates or categories".into());
        } else if longest > MAX_NAME_BYTES {
            return Err(format!(
                "a name in the model has over {MAX_NAME_BYTES} bytes; use a shorter one"
            ));
        }
        Ok(())
    }

    /// The place of the segment that holds `variant`.
    pub fn segment_of(&self, variant: VariantIndex) -> Option<usize> {
        self.segments.iter().position(|segment| segment.variants.contains(&variant))
    }

    pub fn is_hemizygous(&self, variant: VariantIndex) -> bool {
        self.segment_of(variant).is_some_and(|place| self.segments[place].hemizygous)
    }

    /// The options that differ from their defaults, for an export's provenance.
    pub fn options(&self) -> Vec<(&'static str, String)> {
        let conditioning: Vec<&str> = self.conditioning.iter().map(|one| &one.name[..]).collect();
        let level = |level: &Option<ColumnValue>| {
            level.as_ref().map(ColumnValue::to_string).unwrap_or_default()
        };
        let firth = match self.firth {
            Firth::Fallback => String::new(),
            Firth::Below(p) => format!("below p = {p}"),
            Firth::All => "all".to_owned(),
        };
        let options = [
            ("categorical_covariates", self.categorical.join(",")),
            ("stratum", level(&self.stratum)),
            ("conditioned_on", conditioning.join(",")),
            ("firth", firth),
            ("offsets", self.offsets.clone().unwrap_or_default()),
            ("males_coded_0_1_on_x", level(&self.males)),
        ];
        options.into_iter().filter(|(_, value)| !value.is_empty()).collect()
    }
}

/// For a site's audit log, so it names every column that is used.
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
            ("plain", self.full_newton),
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
