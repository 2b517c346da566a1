//! Fits one site's leave-one-chromosome-out offsets.
//!
//! The offsets are a function of the site's columns, its genotypes and the plan's [`SourceScan`], with
//! the same bits on any processors. The fit takes no round.
//!
//! 1. The sites scan up to 300,000 evenly spaced autosomal variants without offsets. The signed
//!    plan keeps the rounded scores of this source scan. A site uses the M with a frequency over
//!    1%, both pooled and its own.
//! 2. Z is a site's dosages, rounded to 1/127, less their fit on the covariates, over √(2p(1 − p)).
//!    The penalty λ is M(1 − h²)/h², where h² is 0.25, or the share of cases or controls if less.
//! 3. The *own* predictor is ridge regression of the null residuals on Z, out of five folds.
//! 4. The *borrowed* predictor is Zb. In each block of 1,000 variants, b = (cZ'Z + λI)⁻¹u, with up
//!    to 8,192 rows of Z. Here u is the other sites' score, and c their number of people over that
//!    of the rows.
//! 5. Non-negative least squares weighs the two, with a penalty of 16 residual variances times
//!    (weight − 1)². A binary trait's offsets are divided by the site's mean weight, and all are
//!    limited to 7.5 median deviations.

mod checkpoint;
mod conjugate_gradients;
mod predictors;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{Columns, Covariate, Digest, VariantIndex};
use cofit_protocol::{PooledScore, ScanId, SourceScan};
use cofit_regression::linalg::{add_scaled, dot};
use cofit_regression::{NullModel, SiteResiduals};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub(super) use self::checkpoint::Checkpoint;
use self::predictors::Cohort;
use super::GatewayState;
use super::context_cache::VerifiedScan;
use super::worker_pool::dosage_matrix::{DosageMatrix, thinned_variants};
use super::worker_pool::{SiteManifest, WorkerPool};

/// The most variants of a source scan. About this many tag the common variation in Europeans.
const MAX_SOURCE_VARIANTS: usize = 300_000;
/// A variant is used if its minor allele is commoner than this, both pooled and at the site.
pub(super) const MIN_FREQUENCY: f64 = 0.01;
/// The heritability that sets the penalty, unless the share of cases is less. Tuned on simulated families.
const HERITABILITY: f64 = 0.25;
/// The predictors' weights are drawn towards 1 by this many residual variances. Tuned likewise.
const WEIGHT_PRIOR: f64 = 16.0;
/// The least mean weight by which a binary trait's predictor is divided.
const MIN_MEAN_WEIGHT: f64 = 1e-3;
/// No offset lies more than this many median absolute deviations from its site's median, which is five
/// standard deviations of a normal distribution.
const MAX_MEDIAN_DEVIATIONS: f64 = 7.5;
/// A site that analyses fewer people has no offsets. Derived: half of this many lie a median deviation
/// away or more, so that nobody supplies a quarter of the squares, as admission asks of other columns.
pub(super) const MIN_PEOPLE: usize = 400;
/// The most fits that compute at once. The second uses the workers while the first takes a step.
const MAX_RUNNING_FITS: usize = 2;
/// The most fits that are remembered. One takes up to 700 bytes for each sample.
const MAX_REMEMBERED_FITS: usize = 4;
/// The least time between two reports of a fit's progress, each of which is a line in the audit log.
const MIN_REPORT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);

type Offsets = BTreeMap<u8, Covariate>;
/// A fit, and the number of its finished passes over the genotypes.
type SharedFit = (Shared<BoxFuture<'static, Offsets>>, watch::Receiver<u32>);

/// The latest fits, finished or not. A job starts again whenever any site reconnects, and its fit then goes
/// on from where it was.
pub(super) struct PolygenicFits {
    latest: Mutex<VecDeque<(ScanId, Digest, SharedFit)>>,
    permits: Semaphore,
}

impl Default for PolygenicFits {
    fn default() -> Self {
        Self { latest: Mutex::default(), permits: Semaphore::new(MAX_RUNNING_FITS) }
    }
}

impl PolygenicFits {
    /// Forgets the fits of the scans that have `ended`.
    pub(super) fn discard(&self, ended: &BTreeSet<ScanId>) {
        self.latest.lock().retain(|(scan, ..)| !ended.contains(scan));
    }

    fn find_or_start(&self, scan: ScanId, inputs: Digest, fit: impl FnOnce() -> Fit) -> SharedFit {
        let known = self.latest.lock().iter().find(|it| it.1 == inputs).map(|it| it.2.clone());
        known.unwrap_or_else(|| {
            let (fit, mut latest) = (fit(), self.latest.lock());
            let passes = fit.passes.subscribe();
            let fit = (fit.run().boxed().shared(), passes);
            latest.push_front((scan, inputs, fit.clone()));
            latest.truncate(MAX_REMEMBERED_FITS);
            fit
        })
    }
}

/// Returns the variants of the source scan of `scan`.
pub(super) fn source_variants(scan: &VerifiedScan) -> Vec<VariantIndex> {
    thinned_variants(&scan.freeze.record, MAX_SOURCE_VARIANTS)
}

/// Returns this site's offsets for the `columns` to which `null` was fitted. Meanwhile it shows
/// `report` how many passes over the genotypes the fit has finished.
pub(super) async fn offsets(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &Arc<SiteManifest>,
    (null, columns): (&NullModel, &Columns),
    source: &SourceScan,
    report: impl Fn(u32),
) -> Offsets {
    let _computation = site.computing.begin();
    let _permit = site.polygenic_fits.permits.acquire().await;
    let scores = source_variants(scan).into_iter().zip(source.scores());
    let scores = BTreeMap::from_iter(scores.filter_map(|(variant, score)| Some((variant, score?))));
    let inputs = Digest::of("cofit polygenic fit", &(scan.digest, null, columns, &scores));
    let fit = || Fit {
        pool: site.pool.clone(),
        manifest: manifest.clone(),
        chromosomes: scan.request.chromosomes(),
        scores,
        passes: Default::default(),
        null: null.clone(),
        analysed: columns.analysed.clone(),
        residuals: (columns.analysed_count() >= MIN_PEOPLE).then(|| null.site_residuals(columns)),
    };
    let (fit, mut passes) = site.polygenic_fits.find_or_start(scan.request.id(), inputs, fit);
    let keep_reporting = async {
        while passes.changed().await.is_ok() {
            report(*passes.borrow_and_update());
            tokio::time::sleep(MIN_REPORT_INTERVAL).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        offsets = fit => offsets,
        offsets = keep_reporting => offsets,
    }
}

/// All that one site's offsets are computed from.
struct Fit {
    pool: WorkerPool,
    manifest: Arc<SiteManifest>,
    chromosomes: Vec<(u8, Range<VariantIndex>)>,
    scores: BTreeMap<VariantIndex, PooledScore>,
    passes: watch::Sender<u32>,
    null: NullModel,
    analysed: Vec<bool>,
    /// This is `None` if the site is too small to have offsets.
    residuals: Option<SiteResiduals>,
}

impl Fit {
    async fn run(mut self) -> Offsets {
        let offsets = match self.residuals.take() {
            Some(residuals) => self.of_each_chromosome(residuals).await,
            None => vec![vec![0.0; self.analysed.len()]; self.chromosomes.len()],
        };
        let named = |((number, _), values)| {
            (number, Covariate { name: format!("polygenic offset on chromosome {number}"), values })
        };
        self.chromosomes.into_iter().zip(offsets).map(named).collect()
    }

    async fn of_each_chromosome(&self, at_null: SiteResiduals) -> Vec<Vec<f64>> {
        let SiteResiduals { residuals, covariates, mean_weight } = at_null;
        let (people, candidates) =
            (self.analysed.clone(), Vec::from_iter(self.scores.keys().copied()));
        let matrix =
            DosageMatrix::new(&self.pool, &self.manifest, people, &candidates, MIN_FREQUENCY);
        let mut matrix = matrix.await;
        matrix.passes = self.passes.clone();
        let cohort = Cohort::new(matrix, &self.manifest.samples, &self.analysed, covariates);
        let variants = &cohort.matrix.variants;
        let everybody = f64::from(self.null.sample_count());
        let cases = self.null.case_count().map_or(0.5, |cases| f64::from(cases) / everybody);
        let heritability = HERITABILITY.min(cases).min(1.0 - cases);
        let penalty = variants.len().max(1) as f64 * (1.0 - heritability) / heritability;

        let scores = self.others_scores(&cohort, &residuals).await;
        let (others, residuals) = (everybody - residuals.len() as f64, cohort.adjusted(residuals));
        let (own, mut terms) = (cohort.own_effects(&residuals, penalty).await, Vec::new());
        for (_, range) in &self.chromosomes {
            let place = |variant| variants.partition_point(|it| it.index < variant);
            let columns = place(range.start)..place(range.end);
            let borrowed = cohort.borrowed_effects(columns.clone(), &scores, others, penalty).await;
            terms.push(cohort.predict(columns, &own, borrowed).await);
        }

        let mut wholes = [vec![0.0; residuals.len()], vec![0.0; residuals.len()]];
        for terms in &terms {
            wholes.iter_mut().zip(terms).for_each(|(whole, term)| add_scaled(whole, 1.0, term));
        }
        let weights = stacking_weights(&wholes, &residuals);
        let leave_out = |terms: [Vec<f64>; 2]| {
            let mut offset = vec![0.0; residuals.len()];
            for ((mut others, term), weight) in wholes.iter().cloned().zip(terms).zip(weights) {
                add_scaled(&mut others, -1.0, &term);
                add_scaled(&mut offset, weight / mean_weight.max(MIN_MEAN_WEIGHT), &others);
            }
            cohort.by_sample(&winsorised(offset))
        };
        terms.into_iter().map(leave_out).collect()
    }

    /// Subtracts this site's part from each variant's pooled score, and standardises the rest.
    async fn others_scores(&self, cohort: &Cohort, residuals: &[f64]) -> Vec<f64> {
        let own = cohort.matrix.transposed_times(&[cohort.by_sample(residuals)]).await;
        Vec::from_iter(cohort.matrix.variants.iter().zip(&own[0]).map(|(variant, own)| {
            let PooledScore { score, spread } = self.scores[&variant.index];
            score * self.null.score_spread() - own * variant.spread() / spread
        }))
    }
}

/// Regresses `residuals` on the `predictors` by non-negative least squares, with [`WEIGHT_PRIOR`].
fn stacking_weights(predictors: &[Vec<f64>; 2], residuals: &[f64]) -> [f64; 2] {
    let prior = WEIGHT_PRIOR * dot(residuals, residuals) / residuals.len() as f64;
    let [a, c] = predictors.each_ref().map(|it| dot(it, it) + prior);
    let [p, q] = predictors.each_ref().map(|it| dot(it, residuals) + prior);
    let b = dot(&predictors[0], &predictors[1]);
    let both = [c * p - b * q, a * q - b * p].map(|weight| weight / (a * c - b * b));
    let allowed =
        [both, [p / a, 0.0], [0.0, q / c]].into_iter().filter(|w| w[0] >= 0.0 && w[1] >= 0.0);
    let gain = |weights: &[f64; 2]| p * weights[0] + q * weights[1];
    allowed.max_by(|x, y| gain(x).total_cmp(&gain(y))).unwrap_or_default()
}

/// Limits `values` to [`MAX_MEDIAN_DEVIATIONS`]. A scan without offsets less one with them is the sum of
/// the offsets times the dosages, in which an outlier's genotypes would show.
fn winsorised(mut values: Vec<f64>) -> Vec<f64> {
    let middle = values.len() / 2;
    let median = |mut values: Vec<f64>| *values.select_nth_unstable_by(middle, f64::total_cmp).1;
    let centre = median(values.clone());
    let limit =
        MAX_MEDIAN_DEVIATIONS * median(values.iter().map(|it| (it - centre).abs()).collect());
    values
        .iter_mut()
        .for_each(|value| *value = value.max(centre - limit).min(centre + limit) + 0.0);
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_predictor_that_points_the_wrong_way_gets_no_weight() {
        let residuals = [1.0, -1.0].repeat(32);
        let times = |factor: f64| Vec::from_iter(residuals.iter().map(|it| factor * it));
        assert_eq!(stacking_weights(&[times(-1.0), times(-2.0)], &residuals), [0.0, 0.0]);
        assert_eq!(stacking_weights(&[times(-1.0), times(0.0)], &residuals), [0.0, 1.0]);
        assert_eq!(stacking_weights(&[times(0.5), times(0.0)], &residuals), [1.5, 1.0]);
    }
}
