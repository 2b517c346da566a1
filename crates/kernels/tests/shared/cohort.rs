//! Generates one site's members and genotypes, with the features that break byte kernels.

use cofit_core::sum::local_sums;
use cofit_core::{Columns, Covariate, Digest, Family, SiteCovariate, SiteValues};
use cofit_genotypes::{Chunk, Dosages, MISSING, Shard, Store, StoreWriter};
use cofit_regression::{Design, SiteModel, fit_null};
use fastrand::Rng;
use futures::executor::block_on;

pub(crate) fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}

/// The covariates of a site's samples. A few samples are far out.
pub(crate) struct Site {
    pub samples: usize,
    covariates: Vec<Vec<f64>>,
}

/// What distinguishes a member.
#[derive(Clone, Copy)]
pub(crate) struct Trait {
    /// The share of cases, or `None` for a quantitative trait.
    pub case_rate: Option<f64>,
    /// The share of samples that are analysed.
    pub analysed: f64,
    pub covariates: usize,
    /// How many of those are site covariates.
    pub site_covariates: usize,
    /// The number of batches, if there is a categorical site covariate.
    pub batches: Option<u32>,
}

impl Site {
    pub(crate) fn new(samples: usize, covariates: usize, rng: &mut Rng) -> Self {
        let mut value = |sample| normal(rng) * if sample % 1500 == 7 { 30.0 } else { 1.0 };
        let covariates = (0..covariates).map(|_| (0..samples).map(&mut value).collect()).collect();
        Self { samples, covariates }
    }

    pub(crate) fn design(&self, member: Trait, rng: &mut Rng) -> Design {
        let analysed = Vec::from_iter((0..self.samples).map(|_| rng.f64() < member.analysed));
        let masked =
            |all: &[f64]| all.iter().zip(&analysed).map(|(x, &a)| x * f64::from(a)).collect();
        let outcome = Vec::from_iter(self.covariates[0].iter().map(|x| match member.case_rate {
            Some(rate) => f64::from(rng.f64() < rate * (1.0 + 0.8 * x.tanh())),
            None => 0.3 * x + normal(rng),
        }));
        let mut covariates = Vec::from_iter(
            (0..member.covariates)
                .map(|j| Covariate { name: format!("x{j}"), values: masked(&self.covariates[j]) }),
        );
        let own = covariates.split_off(member.covariates - member.site_covariates).into_iter();
        let own =
            own.map(|x| SiteCovariate { name: x.name, values: SiteValues::Numbers(x.values) });
        let batches = member.batches.map(|count| SiteCovariate {
            name: "batch".into(),
            values: SiteValues::Levels((0..self.samples as u32).map(|i| i % count).collect()),
        });
        let columns = Columns {
            family: if member.case_rate.is_some() { Family::Logistic } else { Family::Linear },
            site_intercepts: true,
            outcome: masked(&outcome),
            analysed,
            covariates,
            site_covariates: own.chain(batches).collect(),
            ..Columns::default()
        };
        let null = block_on(fit_null(&columns, &mut local_sums(1).remove(0))).unwrap();
        let key = Digest(std::array::from_fn(|_| rng.u8(..)));
        SiteModel::new(&null, &columns).with_dither_key(key).design().clone()
    }

    /// Draws a variant whose frequency depends on the first covariate. A share `fractional` of its
    /// dosages is imputed. Without a denominator they are floats.
    pub(crate) fn variant(
        &self,
        frequency: f64,
        [fractional, missing]: [f64; 2],
        denominator: Option<u16>,
        rng: &mut Rng,
    ) -> Dosages {
        let values = self.covariates[0].iter().map(|x| {
            let frequency = frequency + 0.5 * frequency.min(1.0 - frequency) * x.tanh();
            let call = f64::from(rng.f64() < frequency) + f64::from(rng.f64() < frequency);
            let doubt = if rng.f64() < fractional { rng.f64().powi(3) } else { 0.0 };
            if rng.f64() < missing { f64::NAN } else { call + doubt * (2.0 * frequency - call) }
        });
        let Some(denominator) = denominator else { return Dosages::Float(values.collect()) };
        let code =
            |g: f64| if g.is_nan() { MISSING } else { (g * f64::from(denominator)).round() as u16 };
        Dosages::Dense { codes: values.map(code).collect(), denominator }
    }

    /// Stores at most one chunk of variants, and reads them back.
    pub(crate) fn chunk(&self, variants: &[Option<Dosages>]) -> Chunk {
        let (folder, count) = (tempfile::tempdir().unwrap(), variants.len() as u32);
        let ids = (0..self.samples).map(|sample| sample.to_string()).collect();
        let writer =
            StoreWriter::create(folder.path(), Digest::default(), count, ids, Shard::WHOLE)
                .unwrap();
        writer.put_chunk(0, variants.iter().cloned()).unwrap();
        writer.finish().unwrap();
        Store::open(folder.path()).unwrap().read(0, &Vec::from_iter(0..count)).unwrap()
    }
}
