//! Makes up one site: its people, its store, and any number of scans.

use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Digest, Family};
use cofit_genotypes::{Chunk, Dosages, MISSING, Shard, Store, StoreWriter};
use cofit_regression::{Ancestry, Design, MaleSamples, PooledSize};
use fastrand::Rng;

/// How a variant's dosages are stored.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Grid {
    /// As codes with this denominator. With 1, they are hard calls.
    Codes(u16),
    /// As floats that no codes can hold.
    Floats,
}

pub(crate) struct Site {
    /// Each person's share of one of two ancestries.
    origins: Vec<f64>,
    pub components: Vec<Vec<f64>>,
    pub others: [Vec<f64>; 2],
    males: Vec<bool>,
    /// Whether each person has the principal components.
    pub members: Vec<bool>,
    /// Each variant's dosages.
    pub variants: Vec<Dosages>,
}

/// What sets a scan apart.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ScanKind {
    /// The typical log odds of being a case, or `None` for a quantitative trait.
    pub log_odds: Option<f64>,
    /// The number of principal components in the model and in the planes.
    pub components: usize,
    pub has_other_covariates: bool,
    pub halves_males: bool,
}

pub(crate) fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}

impl Site {
    pub(crate) fn new(people: usize, components: usize, rng: &mut Rng) -> Self {
        let origins = Vec::from_iter((0..people).map(|_| rng.f64().powi(3)));
        let component = |number: usize| {
            origins
                .iter()
                .map(|origin| 0.03 * normal(rng) + f64::from(number == 0) * origin)
                .collect()
        };
        let components = (0..components).map(component).collect();
        let males = Vec::from_iter((0..people).map(|_| rng.bool()));
        let ages = (0..people).map(|_| 55.0 + 10.0 * normal(rng)).collect();
        let others = [ages, males.iter().map(|&male| male.into()).collect()];
        let members = (0..people).map(|_| rng.f64() > 0.02).collect();
        Self { origins, components, others, males, members, variants: Vec::new() }
    }

    /// Adds a variant whose frequency depends on ancestry, and lacks this share of its dosages.
    pub(crate) fn add_variant(&mut self, grid: Grid, frequency: f64, missing: f64, rng: &mut Rng) {
        let (other, is_flipped) = ((frequency * normal(rng).exp()).min(0.95), rng.u8(..4) == 0);
        let dosage = |origin: &f64| {
            let frequency = frequency + (other - frequency) * origin;
            let call = f64::from(rng.f64() < frequency) + f64::from(rng.f64() < frequency);
            let is_unsure = !matches!(grid, Grid::Codes(1)) && rng.f64() < frequency;
            let dosage = if is_unsure { call + (1.0 - call + 0.3) * 0.6 * rng.f64() } else { call };
            let dosage = if is_flipped { 2.0 - dosage } else { dosage };
            if rng.f64() < missing { f64::NAN } else { dosage }
        };
        let dosages = self.origins.iter().map(dosage);
        self.variants.push(match grid {
            Grid::Floats => Dosages::Float(dosages.collect()),
            Grid::Codes(denominator) => {
                let code = |dosage: f64| match dosage.is_nan() {
                    true => MISSING,
                    false => (dosage * f64::from(denominator)).round() as u16,
                };
                Dosages::Dense { codes: dosages.map(code).collect(), denominator }
            }
        });
    }

    /// Stores the variants, and reads all chunks back.
    pub(crate) fn chunks(&self) -> Vec<Chunk> {
        let (folder, count) = (tempfile::tempdir().unwrap(), self.variants.len() as u32);
        let ids = (0..self.origins.len()).map(|id| id.to_string()).collect();
        let writer =
            StoreWriter::create(folder.path(), Digest::default(), count, ids, Shard::WHOLE)
                .unwrap();
        for (chunk, variants) in (0..).zip(self.variants.chunks(CHUNK_VARIANTS as usize)) {
            writer.put_chunk(chunk, variants.iter().cloned().map(Some)).unwrap();
        }
        writer.finish().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let read = |chunk| {
            store.read(chunk, &Vec::from_iter(store.inventory().variants_of(chunk))).unwrap()
        };
        (0..count.div_ceil(CHUNK_VARIANTS)).map(read).collect()
    }

    /// Returns a scan of most of the members. Its null fit is the true model, which no kernel relies on
    /// being the best. With several components, it has enough members to share a linear scan's products.
    pub(crate) fn design(&self, kind: ScanKind, rng: &mut Rng) -> Design {
        let share = if kind.components > 1 { 0.93 } else { 0.8 };
        let analysed = Vec::from_iter(self.members.iter().map(|&is| is && rng.f64() < share));
        self.design_among(kind, analysed, rng)
    }

    /// Returns a scan of the `analysed` people, who must be members.
    pub(crate) fn design_among(
        &self,
        kind: ScanKind,
        analysed: Vec<bool>,
        rng: &mut Rng,
    ) -> Design {
        let among = |all: &Vec<f64>| {
            Vec::from_iter(
                all.iter().zip(&analysed).filter(|(_, is)| **is).map(|(&value, _)| value),
            )
        };
        let (origins, components) = (among(&self.origins), &self.components[..kind.components]);
        let others = self.others.iter().filter(|_| kind.has_other_covariates);
        let mut columns = vec![vec![1.0; origins.len()]];
        columns.extend(components.iter().chain(others).map(among));
        let risk = |origin: &f64| {
            kind.log_odds.map_or(0.0, |odds| odds + origin * f64::from(kind.components > 0))
        };
        let predictor = Vec::from_iter(origins.iter().map(risk));
        let outcome = |&eta: &f64| match kind.log_odds {
            Some(_) => f64::from(rng.f64() * (1.0 + (-eta).exp()) < 1.0),
            None => normal(rng) / (origins.len() as f64).sqrt(),
        };
        let halved = kind.halves_males.then(|| self.males.clone());
        // The site has a third of the scan's people.
        let samples = 3.0 * origins.len() as f64;
        let weight = kind.log_odds.map_or(1.0, |odds| 0.25 / (0.5 * odds).cosh().powi(2));
        Design {
            weightless: Vec::new(),
            options: Default::default(),
            cox: None,
            basis: None,
            family: if kind.log_odds.is_some() { Family::Logistic } else { Family::Linear },
            site_intercepts: true,
            outcome: predictor.iter().map(outcome).collect(),
            predictor,
            site_covariate_count: 0,
            conditioning: Vec::new(),
            males: kind
                .halves_males
                .then(|| MaleSamples { indicator: among(&self.others[1]), share: 0.48 }),
            basis_columns: columns.len(),
            pooled: PooledSize { samples, unit_se: 1.0 / (samples * weight).sqrt() },
            columns,
            ancestry: Arc::new(Ancestry::new(
                Digest::default(),
                self.members.clone(),
                components.to_vec(),
                halved,
            )),
            dither_key: Digest::of("a scan", &rng.u64(..)),
            analysed,
        }
    }
}
