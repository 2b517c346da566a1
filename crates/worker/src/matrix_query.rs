//! Answers queries about the matrix of some variants' rounded dosages, which spans many chunks.

use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::{Dosages, MISSING};
use cofit_kernels::{DosageRows, SampleVectors};
use cofit_regression::linalg::vectorised;
use serde::{Deserialize, Serialize};

use super::chunk_source::ChunkSource;
use super::memory_needs::StoreSize;
use super::messages::PinnedChunk;
use crate::BoxError;

/// This many variants are decoded at once, and share each pass over the vectors.
const ROWS_AT_ONCE: usize = 16;

/// Asks a worker to do some work for the first part, and for each other part that is in its store.
///
/// A chunk has few of the variants, so a query for each chunk would mostly carry vectors about.
#[derive(Clone, Serialize, Deserialize)]
pub struct MatrixQuery {
    /// Whether each sample is in the matrix. The others' dosages count as zero.
    pub people: Arc<Vec<bool>>,
    /// What to compute.
    pub work: Arc<MatrixWork>,
    /// The variants, by chunk.
    pub parts: Vec<MatrixPart>,
}

/// The variants of a [`MatrixQuery`] in one chunk.
#[derive(Clone, Serialize, Deserialize)]
pub struct MatrixPart {
    /// The chunk that holds the variants.
    pub chunk: PinnedChunk,
    /// Their indices in the variant list.
    pub variants: Vec<VariantIndex>,
    /// Each variant's weight in each vector of [`MatrixWork::Combinations`], or its two of [`MatrixWork::Score`].
    pub weights: Vec<f64>,
}

/// What to compute from the dosages, which are in whole steps.
#[derive(Serialize, Deserialize)]
pub enum MatrixWork {
    /// Each variant's sum.
    Totals,
    /// Each variant's products with some vectors, which are given one after another.
    Products(#[serde(with = "cofit_regression::raw")] Vec<f64>),
    /// This many weighted sums of the variants.
    Combinations(usize),
    /// Each variant's dosages at these samples.
    Dosages(Vec<u32>),
    /// The sum of w (d − m) over the variants that each sample has a dosage d of, which is not rounded to steps.
    /// A variant's weights are w and m, and each term is rounded to a whole number.
    Score,
    /// Each variant's [`MOMENTS`] sums over the people, whose dosages are not rounded to steps.
    Moments,
}

/// The number of sums in [`MatrixWork::Moments`]: the calls, the dosages, their squares, the dosages of at
/// least 0.5, those of at most 1.5, and the carriers among all samples.
pub const MOMENTS: usize = 6;

/// The answer to a [`MatrixQuery`].
#[derive(Default, Serialize, Deserialize)]
pub struct MatrixAnswer {
    /// Whether the answer covers each part.
    pub covered: Vec<bool>,
    /// The sums of each covered variant in turn, or each combination in turn.
    #[serde(with = "cofit_regression::raw")]
    pub sums: Vec<f64>,
    /// The dosages of each covered variant in turn.
    #[serde(with = "serde_bytes")]
    pub dosages: Vec<u8>,
}

impl MatrixQuery {
    /// Returns whether `answer` covers the first part, and has the right size.
    pub fn accepts(&self, answer: &MatrixAnswer) -> bool {
        let covered = self.parts.iter().zip(&answer.covered).filter(|(_, is)| **is);
        let variants: usize = covered.map(|(part, _)| part.variants.len()).sum();
        let sizes = match &*self.work {
            MatrixWork::Totals => (variants, 0),
            MatrixWork::Moments => (variants * MOMENTS, 0),
            MatrixWork::Products(_) => (variants * self.vector_count(), 0),
            MatrixWork::Combinations(count) => (self.people.len() * count, 0),
            MatrixWork::Score => (self.people.len(), 0),
            MatrixWork::Dosages(samples) => (0, variants * samples.len()),
        };
        (answer.covered.len(), answer.covered.first()) == (self.parts.len(), Some(&true))
            && (answer.sums.len(), answer.dosages.len()) == sizes
            && answer.sums.iter().all(|sum| sum.is_finite())
    }

    /// Returns how many vectors with a number for each sample the query or its answer has.
    pub fn vector_count(&self) -> usize {
        match &*self.work {
            MatrixWork::Products(values) => values.len() / self.people.len().max(1),
            MatrixWork::Combinations(count) => *count,
            MatrixWork::Score => 1,
            MatrixWork::Totals | MatrixWork::Moments | MatrixWork::Dosages(_) => 0,
        }
    }

    /// Returns roughly how much memory the query and its answer take together.
    pub fn exchange_bytes(&self) -> usize {
        let variants: usize = self.parts.iter().map(|part| part.variants.len()).sum();
        let dosages = if let MatrixWork::Dosages(at) = &*self.work { at.len() } else { 0 };
        let numbers = (self.people.len() + variants) * self.vector_count().max(1);
        numbers * size_of::<f64>() + variants * dosages
    }

    /// Returns the most that the records, the decoded rows and the vectors of an answer take.
    pub(crate) fn working_bytes(&self, store: StoreSize) -> usize {
        let most = self.parts.iter().map(|part| part.variants.len()).max().unwrap_or(0);
        let rows_bytes = 2 * ROWS_AT_ONCE * self.people.len() * size_of::<u16>();
        2 * store.read_bytes(most) + rows_bytes + 3 * self.exchange_bytes()
    }

    /// Answers the query. This blocks the thread.
    pub(crate) fn answer(&self, source: &ChunkSource) -> Result<MatrixAnswer, BoxError> {
        let (samples, count) = (self.people.len(), self.vector_count());
        let mut vectors = SampleVectors::zeros(samples, count);
        if let MatrixWork::Products(values) = &*self.work {
            let pairs = vectors.iter_mut().zip(values.chunks_exact(samples.max(1)));
            pairs.for_each(|(vector, values)| vector.copy_from_slice(&values[..samples]));
        }
        let (mut rows, mut weights) = (DosageRows::new(samples), Vec::new());
        let (mut answer, mut decoded) = (MatrixAnswer::default(), Dosages::default());
        let mut exact = Vec::new();
        for (index, part) in self.parts.iter().enumerate() {
            let read = || source.read(part.chunk, &part.variants);
            // A damaged chunk comes first in a later query, whose failure then has it repaired.
            let records = match index {
                0 => Some(read()?),
                _ => source.stores(part.chunk).then(read).and_then(Result::ok),
            };
            answer.covered.push(records.is_some());
            let Some(records) = records else { continue };
            if let MatrixWork::Score = *self.work {
                answer.sums.resize(samples, 0.0);
                for (&variant, pair) in part.variants.iter().zip(part.weights.as_chunks().0) {
                    records.decode(variant, &mut decoded)?;
                    decoded.to_f64(&mut exact);
                    vectorised(
                        #[inline(always)]
                        || add_score_terms(&mut answer.sums, &exact, *pair),
                    );
                }
                continue;
            }
            if let MatrixWork::Moments = *self.work {
                let summaries = records.summary();
                for &variant in &part.variants {
                    records.decode(variant, &mut decoded)?;
                    answer.sums.extend(vectorised(
                        #[inline(always)]
                        || moments(&decoded, &self.people, &mut exact),
                    ));
                    answer
                        .sums
                        .push(summaries[(variant % CHUNK_VARIANTS) as usize].carriers.into());
                }
                continue;
            }
            weights.extend(&part.weights);
            for &variant in &part.variants {
                records.decode(variant, &mut decoded)?;
                rows.push(&decoded, &self.people);
                if rows.count() == ROWS_AT_ONCE {
                    self.use_rows(&mut rows, &mut weights, &mut vectors, &mut answer)?;
                }
            }
        }
        self.use_rows(&mut rows, &mut weights, &mut vectors, &mut answer)?;
        if let MatrixWork::Combinations(_) = *self.work {
            vectors.iter_mut().for_each(|vector| answer.sums.extend_from_slice(vector));
        }
        Ok(answer)
    }

    /// Does the work for `rows`, and removes them and their `weights`.
    fn use_rows(
        &self,
        rows: &mut DosageRows,
        weights: &mut Vec<f64>,
        vectors: &mut SampleVectors,
        answer: &mut MatrixAnswer,
    ) -> Result<(), BoxError> {
        const MALFORMED: &str = "the gateway sent a malformed query";
        match &*self.work {
            MatrixWork::Totals => {
                let add = |total: u64, &steps: &u16| total.wrapping_add(steps.into());
                answer.sums.extend(rows.iter().map(|row| row.iter().fold(0, add) as f64));
            }
            MatrixWork::Products(_) => answer.sums.extend(rows.products(vectors)),
            MatrixWork::Combinations(count) => {
                let used = weights.get(..rows.count() * count).ok_or(MALFORMED)?.to_vec();
                weights.drain(..used.len());
                rows.add_to(vectors, used);
            }
            MatrixWork::Score | MatrixWork::Moments => {}
            MatrixWork::Dosages(samples) => {
                for row in rows.iter() {
                    for &sample in samples {
                        answer.dosages.push(*row.get(sample as usize).ok_or(MALFORMED)? as u8);
                    }
                }
            }
        }
        rows.clear();
        Ok(())
    }
}

/// Adds one variant's terms of a [`MatrixWork::Score`], each of which must be below 2⁵¹ in size.
#[inline(always)]
fn add_score_terms(sums: &mut [f64], dosages: &[f64], [weight, mean]: [f64; 2]) {
    // Adding this leaves no fraction. Unlike `round`, that vectorises on every processor.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    for (sum, dosage) in sums.iter_mut().zip(dosages) {
        let term = (weight * (dosage - mean) + ROUNDER) - ROUNDER;
        *sum += if term.is_nan() { 0.0 } else { term };
    }
}

/// Returns the first five [`MOMENTS`] of one variant. `values` is working memory.
#[inline(always)]
fn moments(dosages: &Dosages, people: &[bool], values: &mut Vec<f64>) -> [f64; 5] {
    let mut sums = [0.0; 5];
    if let Dosages::Dense { codes, denominator } = dosages {
        // Whole codes add up in vectors, and a block's sums fit their words.
        let (one, half) = (f64::from(*denominator), denominator.div_ceil(2));
        for (codes, people) in codes.chunks(1 << 15).zip(people.chunks(1 << 15)) {
            let (mut counts, mut total, mut squares) = ([0_u16; 3], 0_u32, 0_u64);
            for (&code, &is_among) in codes.iter().zip(people) {
                let is_called = is_among & (code != MISSING);
                let code = if is_called { code } else { 0 };
                counts[0] = counts[0].wrapping_add(is_called.into());
                counts[1] = counts[1].wrapping_add((code >= half).into());
                counts[2] =
                    counts[2].wrapping_add((is_called & (code <= 2 * denominator - half)).into());
                total = total.wrapping_add(code.into());
                squares = squares.wrapping_add(u32::from(code).wrapping_mul(code.into()).into());
            }
            let [called, above, below] = counts.map(f64::from);
            let block =
                [called, f64::from(total) / one, squares as f64 / (one * one), above, below];
            sums.iter_mut().zip(block).for_each(|(sum, part)| *sum += part);
        }
        return sums;
    }
    dosages.to_f64(values);
    for (&dosage, _) in values.iter().zip(people).filter(|it| *it.1 && !it.0.is_nan()) {
        let terms =
            [1.0, dosage, dosage * dosage, f64::from(dosage >= 0.5), f64::from(dosage <= 1.5)];
        sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_and_floats_have_the_same_moments() {
        let codes = Vec::from_iter((0..70_000).map(|at| [0, 1, 2, 6, 7, 8, MISSING][at % 7]));
        let people = Vec::from_iter((0..codes.len()).map(|at| at % 5 > 0));
        let (dense, mut values) = (Dosages::Dense { codes, denominator: 4 }, Vec::new());
        dense.to_f64(&mut values);
        let of_codes = moments(&dense, &people, &mut Vec::new());
        assert_eq!(of_codes, moments(&Dosages::Float(values), &people, &mut Vec::new()));
        assert_eq!(of_codes, [48_000.0, 48_000.0, 77_000.0, 32_000.0, 32_000.0]);
    }
}
