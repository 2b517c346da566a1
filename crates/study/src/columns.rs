use crate::Family;

/// One site's part of a scan: who is analysed, their outcome and their covariates.
///
/// Every vector has one entry per person in the store's order, and is zero for people who are not
/// analysed. These are participant records, so the type is neither `Debug` nor `Serialize`.
#[derive(Clone)]
pub struct Columns {
    pub family: Family,
    pub site_intercepts: bool,
    pub analysed: Vec<bool>,
    pub outcome: Vec<f64>,
    /// On their raw scales, without the intercept, in the same order at every site.
    pub covariates: Vec<Covariate>,
}

#[derive(Clone)]
pub struct Covariate {
    pub name: String,
    pub values: Vec<f64>,
}

impl Columns {
    pub fn analysed_count(&self) -> usize {
        self.analysed.iter().filter(|&&analysed| analysed).count()
    }
}
