use std::collections::BTreeMap;

use crate::Family;

/// One site's part of a scan: who is analysed, their outcome and their covariates.
///
/// Every vector has one entry per person in the store's order, and numbers are zero for those not
/// analysed. These are participant records, so the type is neither `Debug` nor `Serialize`.
#[derive(Clone, Default)]
pub struct Columns {
    pub family: Family,
    pub site_intercepts: bool,
    pub analysed: Vec<bool>,
    /// Who would be analysed if nobody lacked the outcome, or empty. Only admission reads it.
    pub eligible: Vec<bool>,
    pub outcome: Vec<f64>,
    /// On their raw scales, without the intercept, in the same order at every site.
    pub covariates: Vec<Covariate>,
    /// By chromosome.
    pub offsets: BTreeMap<u8, Covariate>,
    /// One for a male, if the scan halves their dosages anywhere.
    pub male: Option<Vec<f64>>,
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

    /// The analysed people's entries of a vector that has everybody's.
    pub fn of_analysed(&self, values: &[f64]) -> Vec<f64> {
        let mut kept = values.to_vec();
        let mut analysed = self.analysed.iter();
        kept.retain(|_| analysed.next() == Some(&true));
        kept
    }

    /// Every vector of numbers.
    pub fn numbers(&self) -> impl Iterator<Item = &Vec<f64>> {
        let named = self.covariates.iter().chain(self.offsets.values());
        [&self.outcome].into_iter().chain(named.map(|column| &column.values)).chain(&self.male)
    }

    pub fn size_bytes(&self) -> usize {
        self.numbers().map(|values| size_of_val(&values[..])).sum::<usize>() + self.analysed.len()
    }

    /// Restores the invariants after people were taken out of `analysed`.
    pub fn restore_invariants(&mut self) {
        let has = |y: f64| self.outcome.iter().zip(&self.analysed).any(|(&o, &is)| is && o == y);
        // A site's own intercept has no estimate without both a case and a control.
        if self.site_intercepts && self.family == Family::Logistic && !(has(0.0) && has(1.0)) {
            self.analysed.fill(false);
        }
        self.clear_unanalysed();
    }

    /// The columns that the scan's sums weigh genotypes by, for the disclosure rules to examine.
    /// Offsets shape the weights just as covariates do.
    pub fn as_weights(&self) -> Self {
        let mut weights = Self { male: None, ..self.clone() };
        weights.covariates.extend(std::mem::take(&mut weights.offsets).into_values());
        weights
    }

    /// The two codings of X differ by the sums over the males alone, which these weigh by.
    pub fn as_males_weights(&self) -> Option<Self> {
        let (male, mut weights) = (self.male.as_ref()?, self.as_weights());
        weights.analysed = male.iter().map(|&male| male == 1.0).collect();
        weights.eligible.clear();
        weights.clear_unanalysed();
        Some(weights)
    }

    fn clear_unanalysed(&mut self) {
        let named = self.covariates.iter_mut().chain(self.offsets.values_mut());
        let named = named.map(|column| &mut column.values);
        for values in named.chain([&mut self.outcome]).chain(&mut self.male) {
            values
                .iter_mut()
                .zip(&self.analysed)
                .for_each(|(x, &is)| *x = if is { *x } else { 0.0 });
        }
    }
}
