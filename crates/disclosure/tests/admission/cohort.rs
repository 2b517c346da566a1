//! People with the columns that real cohorts have, and the scans that analysts make of them.

use std::collections::BTreeMap;

use cofit_core::{Columns, Covariate, Family};

pub struct Random(pub u64);

impl Random {
    pub fn uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((x ^ x >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, p: f64) -> bool {
        self.uniform() < p
    }

    pub fn normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.uniform()).ln()).sqrt() * (std::f64::consts::TAU * self.uniform()).cos()
    }
}

/// One site's phenotype file, with NaN for a missing value.
#[derive(Clone)]
pub struct Site {
    pub people: Vec<String>,
    pub columns: BTreeMap<String, Vec<f64>>,
}

pub struct Cohort {
    pub sites: Vec<Site>,
    pub random: Random,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Scan {
    pub outcome: String,
    pub covariates: Vec<String>,
    pub site_intercepts: bool,
    pub sex: Option<f64>,
}

impl Scan {
    /// With the usual twelve covariates.
    pub fn of(outcome: &str) -> Self {
        let components = (1..=10).map(|k| format!("PC{k}"));
        let covariates = ["age".into(), "sex".into()].into_iter().chain(components).collect();
        Self { outcome: outcome.into(), covariates, site_intercepts: true, sex: None }
    }

    pub fn and(mut self, covariate: &str) -> Self {
        self.covariates.push(covariate.into());
        self
    }

    pub fn of_sex(self, sex: f64) -> Self {
        Self { sex: Some(sex), ..self }
    }
}

impl Cohort {
    /// Has age, sex, ten components with heavy tails, and `bmi` and `smoker` with gaps.
    pub fn new(sizes: &[usize], seed: u64) -> Self {
        let site = |&size| Site {
            people: (0..size).map(|i| format!("person{i}")).collect(),
            columns: BTreeMap::new(),
        };
        let mut cohort = Self { sites: sizes.iter().map(site).collect(), random: Random(seed) };
        cohort.add("age", |r, site, _| (50.0 + site as f64 + 12.0 * r.normal()).round());
        cohort.add("sex", |r, _, _| r.chance(0.47).into());
        for k in 1..=10 {
            let means: Vec<f64> =
                sizes.iter().map(|_| cohort.random.normal() * 2.0 / k as f64).collect();
            cohort.add(&format!("PC{k}"), |r, site, _| {
                0.01 * (means[site] + r.normal() * if r.chance(0.02) { 3.0 } else { 1.0 })
            });
        }
        cohort.add("bmi", |r, _, _| (3.3 + 0.17 * r.normal()).exp());
        cohort.add("smoker", |r, _, _| r.chance(0.2).into());
        cohort.blank("bmi", |r, _, _| r.chance(0.05));
        cohort.blank("smoker", |r, _, _| r.chance(0.1));
        cohort
    }

    /// `value` is given the site and the person.
    pub fn add(&mut self, name: &str, mut value: impl FnMut(&mut Random, usize, usize) -> f64) {
        for (at, site) in self.sites.iter_mut().enumerate() {
            let values = (0..site.people.len()).map(|i| value(&mut self.random, at, i)).collect();
            site.columns.insert(name.into(), values);
        }
    }

    pub fn blank(&mut self, name: &str, mut when: impl FnMut(&mut Random, usize, usize) -> bool) {
        for (at, site) in self.sites.iter_mut().enumerate() {
            for (i, value) in site.columns.get_mut(name).unwrap().iter_mut().enumerate() {
                if when(&mut self.random, at, i) {
                    *value = f64::NAN;
                }
            }
        }
    }
}

impl Site {
    pub fn columns_of(&self, scan: &Scan) -> Columns {
        let outcome = &self.columns[&scan.outcome];
        let covariates: Vec<_> = scan.covariates.iter().map(|name| &self.columns[name]).collect();
        let sex = &self.columns["sex"];
        let in_stratum = |i: usize| scan.sex.is_none_or(|wanted| sex[i] == wanted);
        let is_eligible = |i: usize| in_stratum(i) && covariates.iter().all(|c| !c[i].is_nan());
        let eligible: Vec<bool> = (0..self.people.len()).map(is_eligible).collect();
        let mut analysed: Vec<bool> =
            eligible.iter().zip(outcome).map(|(&is, y)| is && !y.is_nan()).collect();
        let binary = outcome.iter().all(|y| y.is_nan() || *y == 0.0 || *y == 1.0);
        let has = |y: f64| outcome.iter().zip(&analysed).any(|(&o, &a)| a && o == y);
        if binary && scan.site_intercepts && !(has(0.0) && has(1.0)) {
            analysed.fill(false);
        }
        let kept = |all: &[f64]| {
            all.iter().zip(&analysed).map(|(&x, &a)| if a { x } else { 0.0 }).collect()
        };
        let covariate = |(name, values): (&String, &Vec<f64>)| Covariate {
            name: name.clone(),
            values: kept(values),
        };
        Columns {
            family: if binary { Family::Logistic } else { Family::Linear },
            site_intercepts: scan.site_intercepts,
            outcome: kept(outcome),
            covariates: scan
                .covariates
                .iter()
                .zip(covariates.iter().copied())
                .map(covariate)
                .collect(),
            analysed,
            eligible,
            ..Columns::default()
        }
    }
}
