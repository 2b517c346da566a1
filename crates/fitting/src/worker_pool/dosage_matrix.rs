//! Multiplies a site's standardised dosages with blocks of vectors, at its workers.
//!
//! The dosages and the vectors are rounded to whole numbers, whose sums are exact. So a product has the
//! same bits with any processors, threads and shards, and after any retry.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::Weight;
use cofit_kernels::{DosageRows, STEPS_PER_ALLELE};
use cofit_protocol::Freeze;
use tokio::sync::watch;

use super::task::TaskKind;
use super::{SiteManifest, WorkerPool};
use cofit_worker::matrix_query::{MOMENTS, MatrixAnswer, MatrixPart, MatrixQuery, MatrixWork};
use cofit_worker::messages::{ChunkQuery, TaskOutput};

/// The most dosages in a query without vectors. A thread takes under a second for them.
const MAX_QUERY_DOSAGES: usize = 1 << 29;
/// Multiplying a dosage with this many vectors costs about as much as decoding it.
const VECTORS_PER_DECODING: usize = 8;
/// The most bytes of vectors in the queries that one product has in flight.
const MAX_BYTES_IN_FLIGHT: usize = 256 << 20;

/// Returns up to `max_count` evenly spaced autosomal variants, of those that three sites carry. They
/// depend only on the freeze, so every site has the same and nobody chooses them.
pub fn thinned_variants(freeze: &Freeze, max_count: usize) -> Vec<VariantIndex> {
    freeze.eligibility.evenly_spaced(freeze.request.layout.autosomes.clone(), max_count)
}

/// One column of a [`DosageMatrix`].
#[derive(Clone, Copy)]
pub struct MatrixVariant {
    /// Its index in the variant list.
    pub index: VariantIndex,
    /// The people's mean dosage, which is 2p.
    pub mean: f64,
}

impl MatrixVariant {
    /// Returns √(2p(1 − p)).
    pub fn spread(self) -> f64 {
        (self.mean * (1.0 - self.mean / 2.0)).sqrt()
    }
}

/// The matrix Z, with a row for each sample in the store and a column for each of `variants`.
///
/// An entry is (d − 2p) / √(2p(1 − p)) for the chosen people, and zero for other samples, on whose
/// genotypes nothing depends. The dosage d is as [`DosageRows::push`] rounds and fills it.
pub struct DosageMatrix {
    pool: WorkerPool,
    manifest: Arc<SiteManifest>,
    people: Arc<Vec<bool>>,
    /// The columns, in ascending order. Any of them may be removed.
    pub variants: Vec<MatrixVariant>,
    /// Counts the products and other passes that have been finished.
    pub passes: watch::Sender<u32>,
}

impl DosageMatrix {
    /// Reads the ascending `candidates` once, and keeps those whose minor allele has a frequency above
    /// `min_frequency` among `people`.
    pub async fn new(
        pool: &WorkerPool,
        manifest: &Arc<SiteManifest>,
        people: Vec<bool>,
        candidates: &[VariantIndex],
        min_frequency: f64,
    ) -> Self {
        let steps = f64::from(STEPS_PER_ALLELE) * people.iter().filter(|&&is| is).count() as f64;
        let variants = candidates.iter().map(|&index| MatrixVariant { index, mean: 0.0 }).collect();
        let (pool, manifest) = (pool.clone(), manifest.clone());
        let mut matrix =
            Self { pool, manifest, people: people.into(), variants, passes: Default::default() };
        let totals = matrix.sums_by_variant(MatrixWork::Totals, 1).await;
        matrix.variants.iter_mut().zip(totals).for_each(|(it, total)| it.mean = total / steps);
        matrix.variants.retain(|it| it.mean.min(2.0 - it.mean) > 2.0 * min_frequency);
        matrix
    }

    /// Returns Z'v for each of `vectors`, which have an entry for each sample. A vector is first rounded,
    /// to 25 bits or more for up to a million samples. Multiples of five vectors are fastest.
    pub async fn transposed_times(&self, vectors: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let (mut values, mut scales) = (Vec::new(), Vec::new());
        for vector in vectors {
            let of_people = vector.iter().zip(&*self.people);
            let (whole, unit) = to_whole(of_people.map(|(&it, &is)| if is { it } else { 0.0 }));
            scales.push((unit, whole.iter().sum::<f64>()));
            values.extend(whole);
        }
        let sums = self.sums_by_variant(MatrixWork::Products(values), vectors.len()).await;
        let product = |(column, (unit, total)): (usize, (f64, f64))| {
            let sums = sums.iter().skip(column).step_by(vectors.len());
            Vec::from_iter(self.variants.iter().zip(sums).map(|(variant, sum)| {
                (sum / f64::from(STEPS_PER_ALLELE) - variant.mean * total) * unit / variant.spread()
            }))
        };
        scales.into_iter().enumerate().map(product).collect()
    }

    /// Returns Zu for each of `weights`, which have an entry for each of these `columns` of Z. They are
    /// rounded as the vectors of [`Self::transposed_times`] are.
    pub async fn times(&self, columns: Range<usize>, weights: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let (variants, samples) = (&self.variants[columns.clone()], self.people.len());
        let standardised = weights.iter().map(|weights| {
            to_whole(weights.iter().zip(variants).map(|(weight, it)| weight / it.spread()))
        });
        let (whole, units): (Vec<_>, Vec<_>) = standardised.unzip();
        let mut products = vec![vec![0.0; samples]; weights.len()];
        let add = |_: &[usize], answer: MatrixAnswer| {
            for (product, part) in products.iter_mut().zip(answer.sums.chunks(samples.max(1))) {
                product.iter_mut().zip(part).for_each(|(sum, part)| *sum += part);
            }
        };
        self.ask(columns, MatrixWork::Combinations(weights.len()), &whole, add).await;
        for ((product, whole), unit) in products.iter_mut().zip(&whole).zip(units) {
            let mean: f64 = whole.iter().zip(variants).map(|(weight, it)| weight * it.mean).sum();
            for (sum, &is_among) in product.iter_mut().zip(&*self.people) {
                let centred = *sum / f64::from(STEPS_PER_ALLELE) - mean;
                *sum = if is_among { centred * unit } else { 0.0 };
            }
        }
        products
    }

    /// Returns each sample's polygenic score from the unrounded dosages. Each term is rounded to a multiple of
    /// 2⁻⁴⁹ of the sum of the weights' sizes, so that the total is exact in any order.
    pub async fn score(
        pool: &WorkerPool,
        manifest: &Arc<SiteManifest>,
        weights: &[Weight],
    ) -> Vec<f64> {
        let variant = |it: &Weight| MatrixVariant { index: it.variant, mean: 2.0 * it.frequency };
        let (variants, people) =
            (weights.iter().map(variant).collect(), vec![true; manifest.samples.len()]);
        let matrix = Self {
            pool: pool.clone(),
            manifest: manifest.clone(),
            people: people.into(),
            variants,
            passes: Default::default(),
        };
        let total: f64 = weights.iter().map(|it| it.weight.abs()).sum();
        let unit = (total / (1u64 << 49) as f64).max(f64::MIN_POSITIVE);
        let pairs = [
            weights.iter().map(|it| it.weight / unit).collect(),
            matrix.variants.iter().map(|it| it.mean).collect(),
        ];
        let mut sums = vec![0.0; manifest.samples.len()];
        let add = |_: &[usize], answer: MatrixAnswer| {
            sums.iter_mut().zip(answer.sums).for_each(|(sum, part)| *sum += part);
        };
        matrix.ask(0..weights.len(), MatrixWork::Score, &pairs, add).await;
        sums.into_iter().map(|sum| sum * unit).collect()
    }

    /// Returns the [`MOMENTS`] of each of the ascending `variants` among `people`.
    pub async fn moments(
        pool: &WorkerPool,
        manifest: &Arc<SiteManifest>,
        people: &[bool],
        variants: &[VariantIndex],
    ) -> Vec<[f64; MOMENTS]> {
        let variants = variants.iter().map(|&index| MatrixVariant { index, mean: 0.0 }).collect();
        let (pool, manifest, people) = (pool.clone(), manifest.clone(), people.to_vec().into());
        let matrix = Self { pool, manifest, people, variants, passes: Default::default() };
        matrix.sums_by_variant(MatrixWork::Moments, MOMENTS).await.as_chunks().0.to_vec()
    }

    /// Returns the rounded dosages of these `columns` at some `samples`. They are not standardised.
    pub async fn dosages(&self, columns: Range<usize>, samples: &[u32]) -> DosageRows {
        let mut found = vec![Vec::new(); columns.len()];
        let keep = |places: &[usize], answer: MatrixAnswer| {
            let rows = places.iter().zip(answer.dosages.chunks(samples.len().max(1)));
            rows.for_each(|(&place, row)| found[place] = row.to_vec());
        };
        self.ask(columns, MatrixWork::Dosages(samples.to_vec()), &[], keep).await;
        let mut rows = DosageRows::new(samples.len());
        for row in found {
            rows.push_row().iter_mut().zip(row).for_each(|(steps, byte)| *steps = byte.into());
        }
        rows
    }

    /// Returns the `count` sums of each variant in turn.
    async fn sums_by_variant(&self, work: MatrixWork, count: usize) -> Vec<f64> {
        let mut all = vec![0.0; self.variants.len() * count];
        let keep = |places: &[usize], answer: MatrixAnswer| {
            for (place, sums) in places.iter().zip(answer.sums.chunks(count.max(1))) {
                all[place * count..][..count].copy_from_slice(sums);
            }
        };
        self.ask(0..self.variants.len(), work, &[], keep).await;
        all
    }

    /// Has the workers cover each of `columns` once. It passes each answer to `take`, with the places
    /// among `columns` of the variants that it covers.
    async fn ask(
        &self,
        columns: Range<usize>,
        work: MatrixWork,
        weights: &[Vec<f64>],
        mut take: impl FnMut(&[usize], MatrixAnswer),
    ) {
        let (variants, samples) = (&self.variants[columns], self.people.len().max(1));
        let place = |index: &VariantIndex| variants.partition_point(|it| it.index < *index);
        let part = |of_chunk: &[MatrixVariant]| {
            let variants = Vec::from_iter(of_chunk.iter().map(|it| it.index));
            let places = variants.iter().map(place);
            let weights = places.flat_map(|at| weights.iter().map(move |all| all[at])).collect();
            let chunk = self.manifest.chunk(variants[0] / CHUNK_VARIANTS);
            MatrixPart { chunk, variants, weights }
        };
        let work = Arc::new(work);
        let query = |parts| MatrixQuery { people: self.people.clone(), work: work.clone(), parts };
        let vectors = query(Vec::new()).vector_count();
        let per_query = MAX_QUERY_DOSAGES / samples / (1 + vectors.div_ceil(VECTORS_PER_DECODING));
        let same_chunk = |a: &MatrixVariant, b: &MatrixVariant| {
            a.index / CHUNK_VARIANTS == b.index / CHUNK_VARIANTS
        };
        let mut waiting: VecDeque<Vec<MatrixPart>> = (variants.chunks(per_query.max(1)))
            .map(|variants| variants.chunk_by(same_chunk).map(part).collect())
            .collect();
        while !waiting.is_empty() {
            let room = MAX_BYTES_IN_FLIGHT / (samples * vectors.max(1) * size_of::<f64>());
            let count = room.min(2 * *self.pool.capacity.borrow() as usize).clamp(1, waiting.len());
            let sent = Vec::from_iter(waiting.drain(..count));
            let tasks = sent.iter().map(|parts| {
                (parts[0].chunk, TaskKind::Describe(ChunkQuery::Matrix(query(parts.clone()))))
            });
            let outputs = self.pool.submit(self.pool.next_serial(), tasks.collect()).await;
            for (mut parts, output) in sent.into_iter().zip(outputs) {
                let TaskOutput::Matrix(answer) = output else {
                    unreachable!("the scheduler checks every output against its task")
                };
                let mut is_covered = answer.covered.iter();
                let covered = parts.extract_if(.., |_| is_covered.next() == Some(&true));
                let places =
                    Vec::from_iter(covered.flat_map(|it| it.variants).map(|it| place(&it)));
                take(&places, answer);
                waiting.extend((!parts.is_empty()).then_some(parts));
            }
        }
        self.passes.send_modify(|passes| *passes += 1);
    }
}

/// Returns `values` as whole multiples of a unit, and that unit. The sum of their products with any
/// rounded dosages is below 2⁵³.
fn to_whole(values: impl Iterator<Item = f64>) -> (Vec<f64>, f64) {
    let mut values = Vec::from_iter(values);
    let total: f64 = values.iter().map(|value| value.abs()).sum();
    let unit = (total / (1u64 << 45) as f64).max(f64::MIN_POSITIVE);
    values.iter_mut().for_each(|value| *value = (*value / unit).round() + 0.0);
    (values, unit)
}
