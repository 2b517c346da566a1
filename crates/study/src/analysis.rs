use serde::{Deserialize, Serialize};

/// The model that an analyst asks for, in the names of the sites' phenotype columns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Analysis {
    pub phenotype: String,
    pub covariates: Vec<String>,
    /// Left out, the trait's values decide.
    pub family: Option<Family>,
    pub site_intercepts: bool,
    /// Full Newton rounds for every variant, with none of the shortcuts.
    pub plain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    Logistic,
    Linear,
}
