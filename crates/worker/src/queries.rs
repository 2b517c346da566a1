//! Answers the queries about a chunk's genotypes that need no design.

use cofit_core::{CHUNK_VARIANTS, Genotype, VariantIndex};
use cofit_disclosure::{MIN_PATTERN_PEOPLE, MissingCalls};
use cofit_genotypes::{Carriers, Dosages};
use cofit_kernels::limit_carriers;
use cofit_qc::{MIN_VOTE_CALLS, MeasuredLinkage, Survey};
use cofit_regression::CarrierLimit;

use super::chunk_source::ChunkSource;
use super::memory_needs::StoreSize;
use super::messages::{ChunkQuery, PinnedChunk, TaskOutput, VariantDescription};
use crate::BoxError;

/// The vectors with a number for each sample that a query has at once.
const QUERY_VECTORS: usize = 6;
/// The memory of a variant list while it is read.
const LIST_BYTES_PER_VARIANT: usize = 32;

impl ChunkQuery {
    /// Returns whether the query decodes a whole chunk, and so takes one of the worker's threads.
    pub(crate) fn computes(&self) -> bool {
        matches!(
            self,
            Self::Summary { .. }
                | Self::Survey(..)
                | Self::Matrix(_)
                | Self::MissingCalls
                | Self::Linkage(_)
        )
    }

    /// Returns the most that answering the query allocates, in a `store` for a list of so many `variants`.
    pub(crate) fn working_bytes(&self, store: StoreSize, variants: VariantIndex) -> usize {
        let (vector_bytes, all) = (store.samples * size_of::<f64>(), CHUNK_VARIANTS as usize);
        let own_bytes = match self {
            Self::Checksums => return 0,
            Self::List(..) => return LIST_BYTES_PER_VARIANT * variants as usize,
            Self::Copy(some) => 2 * store.read_bytes(some.len().min(all)),
            Self::Dosages(_) => store.read_bytes(1),
            Self::Linkage(some) | Self::Carriers(some) => 2 * store.read_bytes(some.len()),
            Self::Summary { .. } | Self::Survey(..) => store.read_bytes(all),
            Self::MissingCalls => store.read_bytes(all) + 2 * all * store.samples / 8,
            Self::Matrix(query) => query.working_bytes(store),
        };
        own_bytes + QUERY_VECTORS * vector_bytes
    }

    /// Answers the query. This blocks the thread.
    pub(crate) fn answer(
        self,
        source: &ChunkSource,
        chunk: PinnedChunk,
    ) -> Result<TaskOutput, BoxError> {
        Ok(match self {
            Self::Copy(variants) => {
                TaskOutput::Copy(source.store.export_piece(chunk.number, variants)?)
            }
            Self::Summary { enough, genotype } => {
                TaskOutput::Summary(summarise(source, chunk, enough, genotype)?)
            }
            Self::Checksums => TaskOutput::Checksums(source.read(chunk, &[])?.checksums()),
            Self::List(digest, query) => TaskOutput::List(
                source.importer.as_ref().and_then(|it| query.answer(&it.list().ok()?, digest)),
            ),
            Self::Survey(layout, among) => {
                let records = source.read(chunk, &source.variants_of(chunk))?;
                TaskOutput::Survey(Survey::of_chunk(&records, &layout, among.as_deref())?)
            }
            Self::Matrix(query) => TaskOutput::Matrix(query.answer(source)?),
            Self::MissingCalls => TaskOutput::MissingCalls(missing_calls(source, chunk)?.pack()),
            Self::Linkage(variants) => TaskOutput::Linkage(MeasuredLinkage::of_chunk(
                &source.read(chunk, &variants)?,
                &variants,
            )?),
            Self::Carriers(variants) => {
                let (records, mut decoded) = (source.read(chunk, &variants)?, Dosages::default());
                let list = |it| records.decode(it, &mut decoded).map(|()| Carriers::of(&decoded));
                TaskOutput::Carriers(variants.into_iter().map(list).collect::<Result<_, _>>()?)
            }
            Self::Dosages(variant) => {
                let (mut decoded, mut dosages) = (Dosages::default(), Vec::new());
                source.read(chunk, &[variant])?.decode(variant, &mut decoded)?;
                decoded.to_f64(&mut dosages);
                TaskOutput::Dosages(dosages)
            }
        })
    }
}

/// Answers [`ChunkQuery::MissingCalls`]. It reads only the records of variants that some people lack.
fn missing_calls(source: &ChunkSource, chunk: PinnedChunk) -> Result<MissingCalls, BoxError> {
    let (table, mut found, mut partial) =
        (source.read(chunk, &[])?, MissingCalls::default(), Vec::new());
    for (variant, summary) in source.variants_of(chunk).into_iter().zip(table.summary()) {
        if !summary.present || summary.missing == table.sample_count() {
            found.add_absent(variant);
        } else if summary.missing >= MIN_PATTERN_PEOPLE {
            partial.push(variant);
        }
    }
    let records = source.read(chunk, &partial)?;
    let mut decoded = Dosages::default();
    for variant in partial {
        records.decode(variant, &mut decoded)?;
        found.add_mask(variant, decoded.missing_mask(), records.sample_count());
    }
    Ok(found)
}

/// Answers [`ChunkQuery::Summary`]. A chunk's table does not say how much the dosages vary, so this
/// reads the records of the variants that have carriers.
fn summarise(
    source: &ChunkSource,
    chunk: PinnedChunk,
    enough: u32,
    genotype: Option<Genotype>,
) -> Result<Vec<VariantDescription>, BoxError> {
    let (mut summaries, variants) = (source.read(chunk, &[])?.summary(), source.variants_of(chunk));
    let carried = variants.iter().zip(&summaries).filter(|(_, one)| one.carriers > 0);
    let records = source.read(chunk, &Vec::from_iter(carried.map(|(&variant, _)| variant)))?;
    let limit = CarrierLimit::new(&vec![true; records.sample_count() as usize], &[]);
    let (mut decoded, mut dosages) = (Dosages::default(), Vec::new());
    for (variant, summary) in variants.into_iter().zip(&mut summaries) {
        if let Some(range) = genotype.filter(|_| summary.carriers > 0).map(Genotype::dosages) {
            records.decode(variant, &mut decoded)?;
            decoded.to_f64(&mut dosages);
            summary.carriers = dosages.iter().filter(|&it| range.contains(it)).count() as u32;
        }
        summary.carriers = limit_carriers(&limit, &records, variant, summary.carriers.min(enough))?;
    }
    let all = summaries.into_iter().zip(records.rough_frequencies(MIN_VOTE_CALLS));
    let describe = |((summary, frequency), checksum): (_, Option<u64>)| VariantDescription {
        summary,
        frequency,
        checksum: checksum.map(u64::to_le_bytes),
    };
    Ok(all.zip(records.checksums()).map(describe).collect())
}
