//! The pooled data of some scans, and each site's part of them.

use std::ops::Range;

use cofit_core::{Columns, Covariate, Family, Firth, SiteCovariate, SiteValues};
use cofit_genotypes::{Dosages, MISSING};
use fastrand::Rng;

/// The chromosome of every variant.
pub(crate) const CHROMOSOME: u8 = 23;

pub(crate) struct Cohort {
    /// Each site's people.
    pub sites: Vec<Range<usize>>,
    pub variants: Vec<Variant>,
    pub scans: Vec<Scan>,
}

/// A scan's model and data. Every vector of numbers has one for each person of the cohort.
#[derive(Clone, Default)]
pub(crate) struct Scan {
    pub name: String,
    pub family: Family,
    pub firth: Firth,
    pub site_intercepts: bool,
    pub analysed: Vec<bool>,
    pub outcome: Vec<f64>,
    pub covariates: Vec<Vec<f64>>,
    pub site_covariates: Vec<Vec<f64>>,
    /// Columns with the same span, if the oracle must use them as they are to keep their exact zeros.
    pub plain_site_covariates: Option<Vec<Vec<f64>>>,
    /// The levels of a categorical site covariate.
    pub batches: Option<Vec<u32>>,
    pub offset: Option<Vec<f64>>,
    /// The indicator of males, if their dosages are halved.
    pub male: Option<Vec<f64>>,
    /// The columns from which a site makes its planes, over all of its people.
    pub ancestry: Vec<Vec<f64>>,
}

/// One variant's dosages for the whole cohort.
pub(crate) enum Variant {
    /// Each dosage is a code divided by the second number.
    Codes(Vec<u16>, u16),
    Floats(Vec<f64>),
}

impl Variant {
    /// Rounds `dosages` to multiples of one divided by `steps`, if that is given. NaN is missing.
    pub(crate) fn new(dosages: Vec<f64>, steps: Option<u16>) -> Self {
        let Some(steps) = steps else { return Self::Floats(dosages) };
        let code = |g: f64| if g.is_nan() { MISSING } else { (g * f64::from(steps) + 0.5) as u16 };
        Self::Codes(dosages.into_iter().map(code).collect(), steps)
    }

    /// Returns a person's dosage as a numerator, which is NaN if it is missing.
    pub(crate) fn numerator(&self, person: usize) -> f64 {
        match self {
            Self::Codes(codes, _) if codes[person] == MISSING => f64::NAN,
            Self::Codes(codes, _) => codes[person].into(),
            Self::Floats(values) => values[person],
        }
    }

    pub(crate) fn denominator(&self) -> f64 {
        if let Self::Codes(_, steps) = self { f64::from(*steps) } else { 1.0 }
    }

    /// Returns the record of the site with these people, unless it lacks the variant.
    pub(crate) fn record(&self, people: Range<usize>) -> Option<Dosages> {
        let has_any = people.clone().any(|person| !self.numerator(person).is_nan());
        has_any.then(|| match self {
            Self::Codes(codes, steps) => {
                Dosages::Dense { codes: codes[people].to_vec(), denominator: *steps }
            }
            Self::Floats(values) => Dosages::Float(values[people].to_vec()),
        })
    }
}

impl Scan {
    /// Returns the columns of the site with these people, before anybody is left out as separated.
    pub(crate) fn columns(&self, people: Range<usize>) -> Columns {
        let mine = |all: &Vec<f64>| all[people.clone()].to_vec();
        let named = |(place, all)| Covariate { name: format!("x{place}"), values: mine(all) };
        let numbers = self.site_covariates.iter().map(|all| SiteValues::Numbers(mine(all)));
        let levels = self.batches.iter().map(|all| SiteValues::Levels(all[people.clone()].into()));
        let own = |(place, values)| SiteCovariate { name: format!("own{place}"), values };
        Columns {
            family: self.family,
            site_intercepts: self.site_intercepts,
            analysed: self.analysed[people.clone()].to_vec(),
            outcome: mine(&self.outcome),
            covariates: self.covariates.iter().enumerate().map(named).collect(),
            site_covariates: numbers.chain(levels).enumerate().map(own).collect(),
            offsets: self.offset.iter().map(|all| (CHROMOSOME, named((0, all)))).collect(),
            male: self.male.as_ref().map(mine),
            ..Columns::default()
        }
    }
}

/// Divides `people` into consecutive sites with these shares, and also returns each person's site.
pub(crate) fn divide(people: usize, shares: &[f64]) -> (Vec<Range<usize>>, Vec<usize>) {
    let (mut sites, mut site_of) = (Vec::new(), Vec::new());
    for (site, share) in shares.iter().enumerate() {
        let start = site_of.len();
        site_of.resize(start + (share * people as f64).ceil() as usize, site);
        sites.push(start..site_of.len());
    }
    (sites, site_of)
}

/// Draws from the distributions that the cohorts need.
pub(crate) trait Draw {
    fn uniform(&mut self, from: f64, to: f64) -> f64;

    fn chance(&mut self, probability: f64) -> bool {
        self.uniform(0.0, 1.0) < probability
    }

    fn normal(&mut self, sd: f64) -> f64 {
        let radius = (-2.0 * self.uniform(1.0, 0.0).ln()).sqrt();
        sd * radius * self.uniform(0.0, std::f64::consts::TAU).cos()
    }

    fn power_of_ten(&mut self, from: f64, to: f64) -> f64 {
        10f64.powf(self.uniform(from, to))
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.uniform(0.0, choices.len() as f64) as usize]
    }

    fn genotype(&mut self, frequency: f64) -> f64 {
        f64::from(self.chance(frequency)) + f64::from(self.chance(frequency))
    }

    fn status(&mut self, log_odds: f64) -> f64 {
        f64::from(self.chance(1.0 / (1.0 + (-log_odds).exp())))
    }
}

impl Draw for Rng {
    fn uniform(&mut self, from: f64, to: f64) -> f64 {
        from + (to - from) * self.f64()
    }
}
