//! Computes each registered polygenic score once from the site's genotypes, and keeps it for all scans.
//!
//! A score is a function of the store and of the weights that the charter names, with the same bits on any
//! processors. So a file that is lost or damaged only costs time.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{Analysis, Digest, VariantIndex};
use cofit_genotypes::{ScoreWeights, WEIGHTS_EXTENSION};
use cofit_phenotypes::{RegisteredScore, ScoreSource, find_beside};
use cofit_transport::{AbortOnDrop, spawn};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::worker_pool::SiteManifest;
use super::worker_pool::dosage_matrix::DosageMatrix;
use super::{GatewayState, cache_file};
use crate::blocking::block_in_place_future;

/// The size of a [`ScoreOutline::sample`]. Derived: a share of a tenth then has a standard error of at most 0.02.
const SAMPLED_VARIANTS: usize = 256;
/// The scores that are being computed take at most one part in this many of `peer_memory_mb`, unless there is one.
const BUDGET_PARTS: usize = 4;
/// A computation takes this many times the size of its file of weights. A line has 30 bytes or more, and its
/// weight is held in four forms.
const BYTES_PER_FILE_BYTE: u64 = 4;
/// It also has this many vectors with a number for each sample, most of them workers' answers.
const SCORE_VECTORS: usize = 16;

/// A score of every sample, or why the site cannot compute it.
type Outcome = Result<Arc<[f64]>, String>;

/// The scores that the site has or is computing, by the names of their files.
pub(super) struct ScoreCache {
    folder: PathBuf,
    entries: Mutex<BTreeMap<String, CacheEntry>>,
    outlines: Mutex<BTreeMap<String, Arc<ScoreOutline>>>,
    /// Has a permit for each kilobyte of `max_kilobytes` that no computation takes.
    memory: Arc<Semaphore>,
    max_kilobytes: u32,
    /// The counts of the scores' variants among the people of recent scans.
    pub counts: super::jobs::CountCache,
}

/// One computation. It belongs to no job, since jobs start again whenever any site reconnects.
struct CacheEntry {
    /// The digest of the dosages, which lack the variants that the freeze sets aside.
    dosages: Digest,
    outcome: watch::Receiver<Option<Outcome>>,
    _task: Option<AbortOnDrop<()>>,
}

/// The scores of one charter and one store, as a table of phenotypes reads them.
struct Scores {
    cache: Arc<ScoreCache>,
    registered: Vec<RegisteredScore>,
    genotypes: Digest,
}

impl ScoreCache {
    pub(super) fn new(state_dir: &Path, peer_memory_bytes: usize) -> Arc<Self> {
        let (entries, outlines, counts) = Default::default();
        let max_kilobytes = (peer_memory_bytes / BUDGET_PARTS / 1000).clamp(1, 1 << 28) as u32;
        let (folder, memory) =
            (state_dir.join("scores"), Semaphore::new(max_kilobytes as usize).into());
        Arc::new(Self { folder, entries, outlines, memory, max_kilobytes, counts })
    }

    /// Ends the computations, and deletes the scores, of other genotypes. This blocks the thread.
    pub(super) fn delete_outdated(&self, manifest: &SiteManifest) {
        let present = manifest.digest.to_string();
        self.entries.lock().retain(|name, _| name.contains(&present));
        self.outlines.lock().retain(|name, _| name.contains(&present));
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if !file.file_name().to_string_lossy().contains(&present) {
                fs::remove_file(file.path()).ok();
            }
        }
    }

    /// Returns what the last computation under this `name` had and gave, if there has been one. This blocks the thread.
    fn find(&self, name: &str) -> Option<(Digest, watch::Receiver<Option<Outcome>>)> {
        let mut entries = self.entries.lock();
        if !entries.contains_key(name) {
            let (dosages, values): (Digest, Vec<f64>) = cache_file::read(&self.folder.join(name))?;
            let outcome = watch::channel(Some(Ok(values.into()))).1;
            entries.insert(name.into(), CacheEntry { dosages, outcome, _task: None });
        }
        entries.get(name).map(|it| (it.dosages, it.outcome.clone()))
    }
}

fn file_name(genotypes: Digest, score: &RegisteredScore) -> String {
    format!("{genotypes}-{}", score.digest)
}

impl ScoreSource for Scores {
    fn entry(&self, name: &str) -> Option<&RegisteredScore> {
        self.registered.iter().find(|score| score.name == name)
    }

    fn values(&self, score: &RegisteredScore) -> Outcome {
        let found = self.cache.find(&file_name(self.genotypes, score));
        let outcome = found.and_then(|it| it.1.borrow().clone());
        outcome.unwrap_or(Err("it has yet to be computed. Submit the scan again".into()))
    }
}

/// Returns the scores for a table of the people in `manifest`. It has the values of those that [`compute`] has.
pub(super) fn source(site: &GatewayState, manifest: &SiteManifest) -> Arc<dyn ScoreSource> {
    let (cache, registered) = (site.scores.clone(), site.charter().scores.clone());
    Arc::new(Scores { cache, registered, genotypes: manifest.digest })
}

/// Returns the registered scores that `analysis` reads.
pub(super) fn used_by(site: &GatewayState, analysis: &Analysis) -> Vec<RegisteredScore> {
    let is_used = |score: &&RegisteredScore| analysis.columns().any(|it| it == score.name);
    site.charter().scores.iter().filter(is_used).cloned().collect()
}

/// What the rules for a score need of its weights.
pub(super) struct ScoreOutline {
    /// Its variants, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// See [`ScoreWeights::largest_share`].
    pub largest_share: f64,
    /// See [`ScoreWeights::sample_by_variance`].
    pub sample: Vec<VariantIndex>,
}

impl ScoreOutline {
    /// Returns whether the score has a variant in `range`.
    pub(super) fn overlaps(&self, range: &Range<VariantIndex>) -> bool {
        let first = self.variants.partition_point(|&variant| variant < range.start);
        self.variants.get(first).is_some_and(|variant| range.contains(variant))
    }
}

/// Returns a score's outline, or why the site cannot read its weights. This blocks the thread.
pub(super) fn outline(
    site: &GatewayState,
    manifest: &SiteManifest,
    score: &RegisteredScore,
) -> Result<Arc<ScoreOutline>, String> {
    let (name, outlines) = (file_name(manifest.digest, score), &site.scores.outlines);
    if let Some(known) = outlines.lock().get(&name) {
        return Ok(known.clone());
    }
    let weights = read_weights(&site.settings.phenotypes, score, manifest)?;
    let variants = weights.weights.iter().map(|it| it.variant).collect();
    let (largest_share, sample) =
        (weights.largest_share(), weights.sample_by_variance(SAMPLED_VARIANTS));
    let outline = Arc::new(ScoreOutline { variants, largest_share, sample });
    outlines.lock().insert(name, outline.clone());
    Ok(outline)
}

/// Computes the scores that `analysis` reads, unless the site has them. A failure is reported when the score's
/// column is read, and so fails no other scan.
///
/// # Cancel safety
///
/// The computations go on if the future is dropped.
pub(super) async fn compute(
    site: &GatewayState,
    manifest: &Arc<SiteManifest>,
    analysis: &Analysis,
) {
    let used = used_by(site, analysis);
    for mut outcome in Vec::from_iter(used.iter().map(|score| find_or_start(site, manifest, score)))
    {
        outcome.wait_for(Option::is_some).await.ok();
    }
}

fn find_or_start(
    site: &GatewayState,
    manifest: &Arc<SiteManifest>,
    score: &RegisteredScore,
) -> watch::Receiver<Option<Outcome>> {
    let (cache, dosages) = (&site.scores, manifest.dosage_digest());
    let name = file_name(manifest.digest, score);
    cache.find(&name);
    let mut entries = cache.entries.lock();
    let is_usable =
        |it: &&CacheEntry| it.dosages == dosages && !matches!(*it.outcome.borrow(), Some(Err(_)));
    if let Some(entry) = entries.get(&name).filter(is_usable) {
        return entry.outcome.clone();
    }
    let (sender, outcome) = watch::channel(None);
    let (pool, computing, manifest) = (site.pool.clone(), site.computing.clone(), manifest.clone());
    let (score, path) = (score.clone(), cache.folder.join(&name));
    let phenotypes = site.settings.phenotypes.clone();
    let file = find_beside(&phenotypes, &weights_name(&score)).and_then(|it| it.metadata().ok());
    let bytes = BYTES_PER_FILE_BYTE * file.map_or(0, |it| it.len())
        + (SCORE_VECTORS * size_of::<f64>() * manifest.samples.len()) as u64;
    let (memory, kilobytes) =
        (cache.memory.clone(), bytes.div_ceil(1000).min(cache.max_kilobytes.into()));
    let task = async move {
        let _memory = memory.acquire_many(kilobytes as u32).await;
        let result = async {
            let weights = read_weights(&phenotypes, &score, &manifest)?;
            tracing::info!("begins to compute the score {}", score.name);
            let _computation = computing.begin();
            let values = DosageMatrix::score(&pool, &manifest, &weights.weights).await;
            if let Err(error) = cache_file::write(&path, &(dosages, &values)) {
                tracing::warn!(
                    "cannot keep the score {}, so a restart loses it: {error}",
                    score.name
                );
            }
            Ok(values.into())
        };
        sender.send_replace(Some(result.await));
    };
    let _task = Some(spawn(Box::pin(block_in_place_future(task))));
    entries.insert(name, CacheEntry { dosages, outcome: outcome.clone(), _task });
    outcome
}

fn weights_name(score: &RegisteredScore) -> String {
    format!("scores/{}.{WEIGHTS_EXTENSION}", score.name)
}

/// Reads a score's file from the folder `scores` beside the phenotype file, and checks it.
fn read_weights(
    phenotypes: &Path,
    score: &RegisteredScore,
    manifest: &SiteManifest,
) -> Result<ScoreWeights, String> {
    let name = weights_name(score);
    let path = find_beside(phenotypes, &name);
    let path = path.ok_or_else(|| format!("the site lacks {name}. Put it beside this file"))?;
    let weights = ScoreWeights::read(&path).map_err(|error| {
        tracing::warn!("cannot read a score: {error}");
        format!("the site cannot read {name}. Copy it again")
    })?;
    let is_listed = weights.weights.last().is_some_and(|it| it.variant < manifest.variants);
    if weights.digest() != score.digest {
        Err(format!("the site's {name} is not the one that the charter names. Copy it again"))
    } else if weights.list != manifest.list.to_string() || !is_listed {
        Err("it was prepared for another variant list. Prepare and register it again".into())
    } else {
        Ok(weights)
    }
}
