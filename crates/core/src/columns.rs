//! Holds one site's phenotype data for one scan, in the form that the statistics use.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Family;

/// One site's data for a scan: which samples are analysed, their outcome and their covariates.
///
/// Every vector has one entry for each sample, in the genotype store's order, and the numbers of a
/// sample that is not analysed are zero. These are participant records, so the type does not
/// implement `Debug`, and is serialised only to the site's own disk.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Columns {
    /// The kind of regression.
    pub family: Family,
    /// Whether each site has an intercept of its own.
    pub site_intercepts: bool,
    /// Whether each sample is analysed.
    pub analysed: Vec<bool>,
    /// Each sample's outcome, which is 0 or 1 in a logistic model.
    pub outcome: Vec<f64>,
    /// The covariates on their raw scales, without the intercept, in the same order at every site.
    pub covariates: Vec<Covariate>,
    /// The covariates that have a coefficient at each site: the numeric ones and then the
    /// categorical ones, in the order of the request.
    pub site_covariates: Vec<SiteCovariate>,
    /// Whether samples lost their weight because the site covariates predict their outcome exactly.
    pub has_separated_people: bool,
    /// The samples that count in `N` and `ALT_FREQ` although they are not `analysed`, in the store's order.
    pub weightless: Vec<WeightlessSample>,
    /// The offset for each chromosome that has one, by chromosome number. A Cox model has no offsets,
    /// and [keeps its times](Self::set_follow_up) here.
    pub offsets: BTreeMap<u8, Covariate>,
    /// One for a male and zero otherwise. It is present if the scan halves male dosages anywhere.
    pub male: Option<Vec<f64>>,
}

/// A sample that has no weight in the fit, because its site's own columns predict its outcome exactly.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WeightlessSample {
    /// The sample's position in the store.
    pub index: u32,
    /// Whether it is a case.
    pub is_case: bool,
}

/// A named numeric column.
#[derive(Clone, Serialize, Deserialize)]
pub struct Covariate {
    /// The name by which messages refer to the column.
    pub name: String,
    /// One value for each sample.
    pub values: Vec<f64>,
}

/// One site's part of a covariate that has a coefficient at each site.
#[derive(Clone, Serialize, Deserialize)]
pub struct SiteCovariate {
    /// The covariate as the request wrote it.
    pub name: String,
    /// What this site has for it.
    pub values: SiteValues,
}

/// A site covariate's values at one site.
#[derive(Clone, Serialize, Deserialize)]
pub enum SiteValues {
    /// The site has no value for anybody, and does not use the covariate.
    Absent,
    /// One number for each sample.
    Numbers(Vec<f64>),
    /// One level for each sample, or zero if it is not analysed. Levels are numbered from one in the
    /// order in which analysed samples first have them, so the labels do not matter.
    Levels(Vec<u32>),
}

impl Columns {
    /// Returns the number of analysed samples.
    pub fn analysed_count(&self) -> usize {
        self.analysed.iter().filter(|&&analysed| analysed).count()
    }

    /// Returns whether each sample counts in `N`, with or without weight.
    pub fn counted(&self) -> Vec<bool> {
        let mut counted = self.analysed.clone();
        self.weightless.iter().for_each(|it| counted[it.index as usize] = true);
        counted
    }

    /// Takes these `samples` out of the fit, but keeps them in `N`. The caller must then [restore the
    /// invariants](Self::restore_invariants).
    pub fn remove_weight(&mut self, samples: impl IntoIterator<Item = usize>) {
        for sample in samples {
            self.analysed[sample] = false;
            let is_case = self.outcome[sample] == 1.0;
            self.weightless.push(WeightlessSample { index: sample as u32, is_case });
        }
        self.weightless.sort_unstable();
    }

    /// Returns the positions of the analysed samples.
    pub fn analysed_samples(&self) -> Vec<usize> {
        (0..self.analysed.len()).filter(|&sample| self.analysed[sample]).collect()
    }

    /// Returns the analysed samples' entries of `values`, which has one entry for every sample.
    pub fn of_analysed(&self, values: &[f64]) -> Vec<f64> {
        chosen_values(values, &self.analysed)
    }

    /// Returns every numeric vector but the site covariates: the outcome, the shared covariates, the
    /// offsets and the male indicator.
    pub fn numbers(&self) -> impl Iterator<Item = &Vec<f64>> {
        let named = self.covariates.iter().chain(self.offsets.values());
        [&self.outcome].into_iter().chain(named.map(|column| &column.values)).chain(&self.male)
    }

    /// Returns roughly how much memory the vectors take.
    pub fn size_bytes(&self) -> usize {
        let vectors = self.numbers().count() + self.site_covariates.len();
        (vectors * size_of::<f64>() + 1) * self.analysed.len() + size_of_val(&self.weightless[..])
    }

    /// Restores the type's invariants after samples were removed from `analysed`.
    ///
    /// This zeroes the removed samples' numbers. In a logistic model with site intercepts, it also
    /// takes all samples' weight if the site is left without cases or without controls. A Cox model needs no controls.
    pub fn restore_invariants(&mut self) {
        let outcomes = || self.outcome.iter().zip(&self.analysed).filter(|it| *it.1);
        // A site's own intercept has no estimate without both a case and a control.
        let has_both = || {
            outcomes().any(|it| *it.0 > 0.0)
                && (self.has_times() || outcomes().any(|it| *it.0 < 1.0))
        };
        if self.site_intercepts && self.family.is_binary() && !has_both() {
            self.remove_weight(self.analysed_samples());
        }
        self.clear_unanalysed();
    }

    fn clear_unanalysed(&mut self) {
        let named = self.covariates.iter_mut().chain(self.offsets.values_mut());
        let named = named.map(|column| &mut column.values);
        let mut own = Vec::new();
        for covariate in &mut self.site_covariates {
            match &mut covariate.values {
                SiteValues::Absent => {}
                SiteValues::Numbers(values) => own.push(values),
                SiteValues::Levels(levels) => renumber(levels, &self.analysed),
            }
        }
        let others = Vec::from_iter((0..self.analysed.len()).filter(|&it| !self.analysed[it]));
        for values in named.chain(own).chain([&mut self.outcome]).chain(&mut self.male) {
            let length = values.len();
            others.iter().take_while(|&&it| it < length).for_each(|&it| values[it] = 0.0);
        }
    }
}

/// Returns the `values` whose flags are set.
pub fn chosen_values(values: &[f64], flags: &[bool]) -> Vec<f64> {
    const RUN: usize = 64;
    let mut chosen = Vec::with_capacity(values.len());
    for (values, flags) in values.chunks(RUN).zip(flags.chunks(RUN)) {
        // A branch for each value would often be mispredicted.
        let (mut run, mut count) = ([0.0; RUN], 0);
        for (&value, &is_chosen) in values.iter().zip(flags) {
            run[count % RUN] = value;
            count += usize::from(is_chosen);
        }
        chosen.extend_from_slice(&run[..count]);
    }
    chosen
}

/// Numbers the analysed samples' levels as [`SiteValues::Levels`] describes.
fn renumber(levels: &mut [u32], analysed: &[bool]) {
    let mut numbers = BTreeMap::new();
    for (level, &is_analysed) in levels.iter_mut().zip(analysed) {
        let next = numbers.len() as u32 + 1;
        *level = if is_analysed { *numbers.entry(*level).or_insert(next) } else { 0 };
    }
}
