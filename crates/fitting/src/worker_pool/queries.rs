//! The pool's questions about a site's genotypes that need no model.

use cofit_core::{CHUNK_VARIANTS, ChromosomeLayout, Genotype, VariantIndex};
use cofit_disclosure::PackedMissingCalls;
use cofit_genotypes::Carriers;
use cofit_qc::{MeasuredLinkage, Survey, surveyed_chunks};
use cofit_worker::list_query::ListQuery;
use cofit_worker::messages::{ChunkQuery, PinnedChunk, TaskOutput, VariantDescription};
use futures::{Stream, StreamExt, stream};

use super::task::TaskKind;
use super::{SiteManifest, WorkerPool};

/// A pass over the store submits this many chunks at a time.
const CHUNKS_PER_SUBMISSION: usize = 64;
/// It goes on while the oldest of this many submissions is awaited, so that no worker waits for the slowest.
const MAX_OPEN_SUBMISSIONS: usize = 16;
/// The same for patterns of missing calls, of which a chunk can have two megabytes at a large site.
const MAX_OPEN_SUBMISSIONS_OF_PATTERNS: usize = 4;
/// The most variants whose carriers one task lists. At worst that is everybody, so they are few.
const CARRIER_LISTS_PER_TASK: usize = 4;
/// The most such tasks that one caller has open.
const MAX_OPEN_CARRIER_TASKS: usize = 32;

impl WorkerPool {
    /// Puts `query` to each of these `chunks`, and yields the outputs in order.
    fn ask_each(
        &self,
        chunks: &[PinnedChunk],
        query: ChunkQuery,
    ) -> impl Stream<Item = TaskOutput> {
        let priority = self.next_serial();
        let max_open = match query {
            ChunkQuery::MissingCalls => MAX_OPEN_SUBMISSIONS_OF_PATTERNS,
            _ => MAX_OPEN_SUBMISSIONS,
        };
        let submit = move |first: usize| {
            let part = chunks[first..].iter().take(CHUNKS_PER_SUBMISSION);
            self.submit(priority, part.map(|&it| (it, TaskKind::Describe(query.clone()))).collect())
        };
        let submissions =
            stream::iter((0..chunks.len()).step_by(CHUNKS_PER_SUBMISSION)).map(submit);
        submissions.buffered(max_open).flat_map(stream::iter)
    }

    /// Returns a description of every variant of these `chunks`, in order. Carriers, or the people with one
    /// `genotype`, are counted up to `enough`.
    pub async fn summaries(
        &self,
        chunks: &[PinnedChunk],
        enough: u32,
        genotype: Option<Genotype>,
    ) -> Vec<VariantDescription> {
        let mut outputs = self.ask_each(chunks, ChunkQuery::Summary { enough, genotype });
        let mut all = Vec::new();
        while let Some(output) = outputs.next().await {
            let TaskOutput::Summary(part) = output else {
                unreachable!("the scheduler checks every output against its task")
            };
            all.extend(part);
        }
        all
    }

    /// Yields a checksum of the dosages of every variant of these `chunks` in order, or `None` if the site lacks it.
    pub fn checksums(&self, chunks: &[PinnedChunk]) -> impl Stream<Item = Option<u64>> {
        self.ask_each(chunks, ChunkQuery::Checksums).flat_map(|output| match output {
            TaskOutput::Checksums(all) => stream::iter(all),
            _ => unreachable!("the scheduler checks every output against its task"),
        })
    }

    /// Starts to measure the linkage between neighbours among these ascending
    /// `variants`, and returns a future of the results.
    pub fn linkage(
        &self,
        manifest: &SiteManifest,
        variants: &[VariantIndex],
    ) -> impl Future<Output = MeasuredLinkage> + use<> {
        let of_chunks = variants.chunk_by(|a, b| a / CHUNK_VARIANTS == b / CHUNK_VARIANTS);
        let tasks = of_chunks.map(|part| {
            let query = ChunkQuery::Linkage(part.to_vec());
            (manifest.chunk(part[0] / CHUNK_VARIANTS), TaskKind::Describe(query))
        });
        let outputs = self.submit(self.next_serial(), tasks.collect());
        async {
            MeasuredLinkage::from_iter(outputs.await.into_iter().map(|output| match output {
                TaskOutput::Linkage(measured) => measured,
                _ => unreachable!("the scheduler checks every output against its task"),
            }))
        }
    }

    /// Yields the carriers of each of these ascending `variants`, in order.
    pub fn carriers(
        &self,
        manifest: &SiteManifest,
        variants: &[VariantIndex],
    ) -> impl Stream<Item = Carriers> + Unpin + use<> {
        let of_chunks = variants.chunk_by(|a, b| a / CHUNK_VARIANTS == b / CHUNK_VARIANTS);
        let tasks = of_chunks.flat_map(|it| it.chunks(CARRIER_LISTS_PER_TASK)).map(|part| {
            let query = ChunkQuery::Carriers(part.to_vec());
            (manifest.chunk(part[0] / CHUNK_VARIANTS), TaskKind::Describe(query))
        });
        let (pool, priority) = (self.clone(), self.next_serial());
        let outputs =
            stream::iter(Vec::from_iter(tasks)).map(move |it| pool.submit(priority, vec![it]));
        outputs.buffered(MAX_OPEN_CARRIER_TASKS).flat_map(|mut outputs| match outputs.pop() {
            Some(TaskOutput::Carriers(all)) => stream::iter(all),
            _ => unreachable!("the scheduler checks every output against its task"),
        })
    }

    /// Yields the patterns of missing calls in each of these `chunks`, in order.
    pub fn missing_calls(&self, chunks: &[PinnedChunk]) -> impl Stream<Item = PackedMissingCalls> {
        self.ask_each(chunks, ChunkQuery::MissingCalls).map(|output| match output {
            TaskOutput::MissingCalls(found) => found,
            _ => unreachable!("the scheduler checks every output against its task"),
        })
    }

    /// Asks one worker about the variant list, once the future is polled: see [`TaskOutput::List`].
    pub fn ask_about_list(
        &self,
        manifest: &SiteManifest,
        query: ListQuery,
    ) -> impl Future<Output = Option<Vec<u8>>> + use<> {
        let (pool, chunk) = (self.clone(), manifest.chunks().first().copied());
        let kind = TaskKind::Describe(ChunkQuery::List(manifest.list, query));
        async move {
            match pool.submit(pool.next_serial(), vec![(chunk?, kind)]).await.pop() {
                Some(TaskOutput::List(answer)) => answer,
                _ => unreachable!("the scheduler checks every output against its task"),
            }
        }
    }

    /// Returns the counts of the genotypes that quality control examines, in everybody or `among` some.
    pub async fn survey(
        &self,
        manifest: &SiteManifest,
        layout: &ChromosomeLayout,
        among: Option<&[bool]>,
    ) -> Survey {
        let chunks = surveyed_chunks(layout).into_iter();
        let chunks = chunks.filter_map(|number| manifest.chunks().get(number as usize));
        let query = ChunkQuery::Survey(layout.clone(), among.map(Vec::from));
        let tasks = chunks.map(|&chunk| (chunk, TaskKind::Describe(query.clone())));
        let mut survey = Survey::default();
        for output in self.submit(self.next_serial(), tasks.collect()).await {
            if let TaskOutput::Survey(part) = output {
                survey.add(part);
            }
        }
        survey
    }

    /// Returns every sample's dosage of `variant`, with NaN for a missing call.
    pub async fn dosages(&self, manifest: &SiteManifest, variant: VariantIndex) -> Vec<f64> {
        let tasks = (
            manifest.chunk(variant / CHUNK_VARIANTS),
            TaskKind::Describe(ChunkQuery::Dosages(variant)),
        );
        match self.submit(self.next_serial(), vec![tasks]).await.pop() {
            Some(TaskOutput::Dosages(dosages)) => dosages,
            _ => unreachable!("the scheduler checks every output against its task"),
        }
    }
}
