//! Chooses common, unlinked variants, and computes the principal components of their dosages.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{MAX_SITE_PCS, VariantIndex};
use cofit_regression::linalg::dot;

use super::lanczos::Lanczos;
use super::long_linkage::local_variants;
use crate::gateway::worker_pool::dosage_matrix::DosageMatrix;
use crate::gateway::worker_pool::{SiteManifest, WorkerPool};

/// The most variants whose frequencies are read.
const MAX_CANDIDATES: usize = 200_000;
/// A variant is used if its minor allele is commoner than this at the site.
const MIN_FREQUENCY: f64 = 0.05;
/// The most common variants that are pruned. A search holds about 200 numbers for each.
const MAX_VARIANTS: usize = 50_000;
/// A variant is pruned if its r² with one of the last [`WINDOW_VARIANTS`] that were kept is above this.
const MAX_SQUARED_CORRELATION: f64 = 0.1;
const WINDOW_VARIANTS: usize = 100;
/// The most people from whom r² is estimated. Derived: its standard error at the limit is then 0.013,
/// and the sums of products fit 32 bits.
const MAX_LINKAGE_PEOPLE: usize = 2048;
/// The variants whose dosages the pruning holds at once.
const VARIANTS_AT_ONCE: usize = 8192;
/// A search ends once its steps have covered this many dosages, within [`STEPS`]. Only components that
/// hardly stand out from the noise need more: see `journal/site-pcs.md`.
const MAX_SEARCH_DOSAGES: usize = 1 << 34;
const STEPS: Range<usize> = 14..200;
/// The most times that regions of long linkage are left out, and the search is repeated. It is a choice.
const MAX_REPEATS: usize = 3;

/// Returns up to [`MAX_SITE_PCS`] components of `people`, each with a variance of one among them. The
/// other samples' values mean nothing, and do not depend on their genotypes.
pub(super) async fn components(
    pool: &WorkerPool,
    manifest: &Arc<SiteManifest>,
    people: Vec<bool>,
    autosomes: Range<VariantIndex>,
) -> Vec<Vec<f64>> {
    let samples = Vec::from_iter((0..).zip(&people).filter(|it| *it.1).map(|it| it.0));
    let autosomes = autosomes.start..autosomes.end.min(manifest.variants);
    let candidates = evenly_spaced(autosomes.len(), MAX_CANDIDATES);
    let candidates = Vec::from_iter(candidates.map(|at| autosomes.start + at as VariantIndex));
    let mut matrix = DosageMatrix::new(pool, manifest, people, &candidates, MIN_FREQUENCY).await;
    matrix.variants = thinned(&matrix.variants, MAX_VARIANTS);
    prune(&mut matrix, &thinned(&samples, MAX_LINKAGE_PEOPLE)).await;

    let (mut components, mut steps) = decompose(&matrix, manifest.samples.len()).await;
    for _ in 0..if components.is_empty() { 0 } else { MAX_REPEATS } {
        let local = local_variants(&matrix.transposed_times(&components).await);
        if local.is_empty() {
            break;
        }
        tracing::info!(
            variants = local.len(),
            "leaves regions of long linkage out of its components"
        );
        let mut places = 0..;
        matrix.variants.retain(|_| places.next().is_some_and(|it| !local.contains(&it)));
        (components, steps) = decompose(&matrix, manifest.samples.len()).await;
    }
    for component in &mut components {
        let spread = (dot(component, component) / samples.len() as f64).sqrt();
        component.iter_mut().for_each(|value| *value /= spread);
    }
    tracing::info!(
        variants = matrix.variants.len(),
        steps,
        "has computed its principal components"
    );
    components
}

/// Returns the leading left singular vectors of `matrix`, which has so many `rows`, at any length, and the
/// number of steps that they took.
async fn decompose(matrix: &DosageMatrix, rows: usize) -> (Vec<Vec<f64>>, usize) {
    // ZZ' and Z'Z have the same eigenvalues, so the search takes the smaller.
    let columns = matrix.variants.len();
    let max_steps = (MAX_SEARCH_DOSAGES / (rows * columns).max(1)).clamp(STEPS.start, STEPS.end);
    let mut search = Lanczos::new(rows.min(columns), MAX_SITE_PCS.into(), max_steps);
    let mut steps = 0;
    while let Some(block) = search.block() {
        let products = match rows <= columns {
            true => matrix.times(0..columns, &matrix.transposed_times(block).await).await,
            false => matrix.transposed_times(&matrix.times(0..columns, block).await).await,
        };
        search.step(products);
        steps += 1;
    }
    let vectors = search.into_eigenvectors();
    (if rows > columns { matrix.times(0..columns, &vectors).await } else { vectors }, steps)
}

fn evenly_spaced(length: usize, max_count: usize) -> impl Iterator<Item = usize> {
    let count = length.min(max_count);
    (0..count).map(move |index| index * length / count)
}

fn thinned<T: Copy>(all: &[T], max_count: usize) -> Vec<T> {
    evenly_spaced(all.len(), max_count).map(|index| all[index]).collect()
}

/// Removes each variant that is linked to an earlier one among these `samples`.
async fn prune(matrix: &mut DosageMatrix, samples: &[u32]) {
    let (mut kept, mut window) = (Vec::new(), VecDeque::new());
    for start in (0..matrix.variants.len()).step_by(VARIANTS_AT_ONCE) {
        let columns = start..matrix.variants.len().min(start + VARIANTS_AT_ONCE);
        let rows = matrix.dosages(columns.clone(), samples).await;
        for (row, &variant) in rows.iter().map(SampledDosages::new).zip(&matrix.variants[columns]) {
            if !window.iter().any(|earlier| row.is_linked_to(earlier)) {
                kept.push(variant);
                window.push_front(row);
                window.truncate(WINDOW_VARIANTS);
            }
        }
    }
    matrix.variants = kept;
}

/// One variant's rounded dosages of the people from whom linkage is estimated.
struct SampledDosages {
    steps: Vec<i16>,
    total: f64,
    /// The variance, times the square of the number of people.
    variation: f64,
}

impl SampledDosages {
    fn new(row: &[u16]) -> Self {
        let total = row.iter().copied().map(f64::from).sum();
        let steps = row.iter().map(|steps| steps.cast_signed()).collect();
        let dosages = Self { steps, total, variation: 0.0 };
        Self { variation: dosages.covariation(&dosages), ..dosages }
    }

    fn covariation(&self, other: &Self) -> f64 {
        let pairs = self.steps.iter().zip(&other.steps);
        let products = pairs.map(|(&a, &b)| i32::from(a) * i32::from(b)).fold(0, i32::wrapping_add);
        f64::from(products) * self.steps.len() as f64 - self.total * other.total
    }

    fn is_linked_to(&self, other: &Self) -> bool {
        let covariation = self.covariation(other);
        covariation * covariation > MAX_SQUARED_CORRELATION * self.variation * other.variation
    }
}
