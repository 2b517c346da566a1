//! The messages between a gateway and its workers. They hold unmasked data, and never leave the
//! site.
//!
//! After the handshake a worker sends one [`WorkerHello`]. The gateway then sends [`ToWorker`]
//! messages, and the worker answers each request among them with a [`WorkerResponse`], in any
//! order.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::{CHUNK_VARIANTS, ChromosomeLayout, Digest, VariantIndex};
use cofit_genotypes::{ChunkPiece, Inventory, RoughFrequency, VariantSummary};
use cofit_protocol::Selection;
use cofit_qc::Survey;
use cofit_regression::{Partials, Task};
use serde::{Deserialize, Serialize};

pub use super::compressed::Numbers;
use super::matrix_query::{MatrixAnswer, MatrixQuery};
use super::memory_needs::WorkerMemory;
use super::model_inputs::{AncestryInputs, ModelInputs};

/// The number of samples at which a row counts in full towards a request's size. Derived: a lone scan's
/// first read of a chunk then takes about thirty times what the request itself costs.
const FULL_ROW_SAMPLES: usize = 40_000;
/// The most rows of a small store that count as one, since much of a row's cost is fixed.
const MAX_ROWS_PER_FULL_ROW: usize = 8;

/// Identifies a [`ModelPart`] by a digest of its contents, so that a gateway that has restarted gives it
/// the same id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId(pub Digest);

/// Identifies a request to a worker, so that the gateway can match the response to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A chunk's number with the digest that its contents must have, so that a worker with other
/// genotypes fails instead of answering.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinnedChunk {
    /// The chunk's index in the variant list.
    pub number: u32,
    /// The digest of the chunk's contents, as the store's inventory lists it.
    pub digest: Digest,
    /// Has a bit for each variant that must read as missing: see [`HiddenVariants`].
    pub hidden: u128,
}

/// The variants that a freeze has set aside at this site. They stay in the store, and read as missing.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HiddenVariants(BTreeMap<u32, u128>);

impl HiddenVariants {
    /// Makes a set of these `variants`.
    pub fn new(variants: &[VariantIndex]) -> Self {
        let mut of_chunks = BTreeMap::new();
        for variant in variants {
            *of_chunks.entry(variant / CHUNK_VARIANTS).or_default() |=
                1 << (variant % CHUNK_VARIANTS);
        }
        Self(of_chunks)
    }

    /// Returns `chunk` with these variants hidden.
    pub fn apply(&self, chunk: PinnedChunk) -> PinnedChunk {
        PinnedChunk { hidden: self.0.get(&chunk.number).copied().unwrap_or(0), ..chunk }
    }
}

impl PinnedChunk {
    /// Names a chunk as it is stored.
    pub fn whole(number: u32, digest: Digest) -> Self {
        Self { number, digest, hidden: 0 }
    }

    /// Returns whether `inventory`, whose chunks must be sorted, has this chunk with this digest.
    pub fn is_in(self, inventory: &Inventory) -> bool {
        inventory.chunks.binary_search(&(self.number, self.digest)).is_ok()
    }
}

/// The chunks that a worker reads ahead, where `count` workers have the same store.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StoreShare {
    /// The worker's index among those that share the store.
    pub index: usize,
    /// The number of those workers.
    pub count: usize,
}

impl StoreShare {
    /// The share of a worker that is alone.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Iterates over this share of the chunks in `store`, from chunk `number` on.
    pub fn chunks_from(self, store: &Inventory, number: u32) -> impl Iterator<Item = PinnedChunk> {
        let places = store.chunks.partition_point(|chunk| chunk.0 < number)..store.chunks.len();
        let own = places.filter(move |place| place.checked_rem(self.count) == Some(self.index));
        own.map(|place| store.chunks[place])
            .map(|(number, digest)| PinnedChunk::whole(number, digest))
    }
}

/// Something that a worker keeps in order to compute designs.
#[derive(Serialize, Deserialize)]
pub enum ModelPart {
    /// A covariate's value for each sample in the store.
    Covariate(Numbers),
    /// The people and columns of some planes, and the key that their ancestry must have. It follows the parts
    /// that it names.
    Ancestry(Box<AncestryInputs>, Digest),
    /// The rest of one scan's model, to which `Fit` requests refer. It follows the parts that it names.
    Inputs(Box<ModelInputs>),
}

/// A message from a gateway to a worker.
#[derive(Serialize, Deserialize)]
pub enum ToWorker {
    /// Tells the worker to keep a part of a model.
    Keep(PartId, ModelPart),
    /// Tells the worker that no scan uses a part any more.
    Forget(PartId),
    /// Requests the partial sums of several scans' tasks on one chunk, so that the chunk is read
    /// once for all of them.
    Fit(RequestId, PinnedChunk, Urgency, Vec<FitTask>),
    /// Requests the answer to a query about one chunk.
    Describe(RequestId, PinnedChunk, ChunkQuery),
    /// Answers the [`WorkerHello`].
    StoreChecked {
        /// Whether the worker's store is not this site's. The gateway then closes the link.
        is_foreign: bool,
        /// Describes each of the site's workers that is much slower than the others.
        slow_workers: Vec<String>,
    },
    /// Gives the worker a piece of another shard's chunk. Once it has them all, it can answer `Fit` requests.
    Lend(PinnedChunk, ChunkPiece),
    /// Tells the worker to drop a chunk that it was lent, or its pieces.
    Release(PinnedChunk),
    /// Names the variants that a long scan fits with a design, so that the worker can read ahead.
    Expect(PartId, Selection, HiddenVariants),
    /// Tells the worker which of its chunks it may read ahead.
    Share(StoreShare),
    /// Gives a digest of the withdrawal list and of whether it is in doubt. When that changes, the worker drops
    /// all that it keeps only in case it is needed.
    Withdrawals(Digest),
    /// Asks, before a freeze, whether the worker's store is that of its present inputs. The response has
    /// no outputs, or says what is wrong. A worker whose store has been replaced closes the link instead.
    CheckStore(RequestId),
    /// Names the chunks for which the worker is to stand in. It deletes any others that it has rebuilt, and
    /// responds without outputs once it can read these at once.
    StandIn(RequestId, Vec<PinnedChunk>),
}

/// Says what is waiting for a task's result. Each kind has its own queue at the gateway. Look-ups and tasks for
/// few rows have their own threads, for which the others stand still.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// The task belongs to a scan of a few variants.
    LookUp,
    /// The task belongs to a long scan.
    Bulk,
    /// The task is for a long scan's deferred variants. They take many rounds, and in one queue with
    /// younger batches would always be served first.
    Deferred,
    /// The task is for a small part of a long scan's job, such as its hard rows. They take a dozen visits, and
    /// none of the job's rows is published before the last.
    FewRows,
}

/// One scan's task, with its design, which is represented by a `D`.
#[derive(Clone, Serialize, Deserialize)]
pub struct FitTask<D = PartId> {
    /// The design of the scan.
    pub design: D,
    /// The variants, and the sums to compute for them.
    pub task: Task,
}

impl<D> FitTask<D> {
    /// Returns the variants that the task reads.
    pub fn variants(&self) -> &[VariantIndex] {
        self.task.variants()
    }

    /// Returns a copy with another representation of the design.
    pub fn map<E>(&self, convert: impl Fn(&D) -> E) -> FitTask<E> {
        FitTask { design: convert(&self.design), task: self.task.clone() }
    }
}

/// Explains why a gateway has turned a worker away.
pub const FOREIGN_STORE: &str = "the worker's store has other samples or another variant list \
                                 than its site's; check the worker's `store` setting, or after a change of \
                                 the files restart all the site's nodes";

/// A question about a chunk's genotypes that needs no design.
#[derive(Clone, Serialize, Deserialize)]
pub enum ChunkQuery {
    /// Asks for the counts of carriers and missing calls of every variant in the chunk, and its frequency. The carriers
    /// are counted as the minimum-carrier filter counts them, over all samples.
    Summary {
        /// Carriers are counted only up to this number.
        enough: u32,
        /// Asks for the samples with this genotype, in place of the carriers.
        genotype: Option<cofit_core::Genotype>,
    },
    /// Asks for every sample's dosage of this variant.
    Dosages(VariantIndex),
    /// Asks for the counts that quality control examines, in everybody or among the flagged people.
    Survey(ChromosomeLayout, Option<Vec<bool>>),
    /// Asks for the records of these variants, so that the chunk can be lent to another worker.
    Copy(Range<VariantIndex>),
    /// Asks a question about the whole list with this digest.
    List(Digest, crate::list_query::ListQuery),
    /// Asks about the dosages of some variants in this chunk and in others.
    Matrix(MatrixQuery),
    /// Asks for the patterns of missing calls in the chunk.
    MissingCalls,
    /// Asks for the linkage between neighbours among these variants of the chunk.
    Linkage(Vec<VariantIndex>),
    /// Asks for the carriers of a few rare variants of the chunk.
    Carriers(Vec<VariantIndex>),
    /// Asks for a checksum of the dosages of every variant in the chunk.
    Checksums,
}

/// A worker's first message, which says what it can do.
#[derive(Serialize, Deserialize)]
pub struct WorkerHello {
    /// The name by which the site's operator can find the worker.
    pub name: String,
    /// The number of threads on which the worker computes, or zero to only have the store checked.
    pub threads: u32,
    /// The number of scans that its memory holds.
    pub room: cofit_protocol::room::Room,
    /// Says which models it can fit at all.
    pub memory: WorkerMemory,
    /// The memory that it has for the unanswered requests of one kind, with their replies.
    pub lane_bytes: usize,
    /// What the worker's store holds, and what it was imported from.
    pub store: cofit_importer::StoreIdentity,
    /// Whether it still has the genotype files, and so can stand in for another shard.
    pub has_files: bool,
}

/// A worker's answer to one request.
#[derive(Serialize, Deserialize)]
pub struct WorkerResponse {
    /// The request that this answers.
    pub request: RequestId,
    /// One output for each task of the request, in order, or the reason why the request failed.
    pub outputs: Result<Vec<TaskOutput>, String>,
    /// The chunks within which the worker has read its share ahead, for the request's first scan.
    pub read_ahead: Option<Range<u32>>,
    /// Whether the time since the last response shows the worker's speed, which reading ahead prevents.
    pub shows_speed: bool,
}

impl WorkerResponse {
    /// Answers a request that only succeeds or fails.
    pub fn without_outputs(request: RequestId, outcome: Result<(), String>) -> Self {
        Self {
            request,
            outputs: outcome.map(|()| Vec::new()),
            read_ahead: None,
            shows_speed: false,
        }
    }
}

/// What a [`ChunkQuery::Summary`] finds of one variant.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct VariantDescription {
    /// Its counts.
    pub summary: VariantSummary,
    /// Its frequency, unless it has too few calls.
    pub frequency: Option<RoughFrequency>,
    /// The checksum of its dosages, unless the site lacks it.
    pub checksum: Option<[u8; 8]>,
}

/// The result of one task or query.
#[derive(Serialize, Deserialize)]
pub enum TaskOutput {
    /// The partial sums of a [`FitTask`].
    Partials(Partials),
    /// The answer to [`ChunkQuery::Summary`], with one entry for each variant.
    Summary(Vec<VariantDescription>),
    /// The answer to [`ChunkQuery::Checksums`], with `None` for a variant that the site lacks.
    Checksums(Vec<Option<u64>>),
    /// The answer to [`ChunkQuery::Dosages`], with NaN for a missing call.
    Dosages(Vec<f64>),
    /// The answer to [`ChunkQuery::Survey`].
    Survey(Survey),
    /// The answer to [`ChunkQuery::Copy`].
    Copy(ChunkPiece),
    /// The answer to [`ChunkQuery::List`], if the worker can read the file of that list.
    List(Option<Vec<u8>>),
    /// The answer to [`ChunkQuery::Matrix`].
    Matrix(MatrixAnswer),
    /// The answer to [`ChunkQuery::MissingCalls`].
    MissingCalls(cofit_disclosure::PackedMissingCalls),
    /// The answer to [`ChunkQuery::Linkage`].
    Linkage(cofit_qc::MeasuredLinkage),
    /// The answer to [`ChunkQuery::Carriers`], with one entry for each variant.
    Carriers(Vec<cofit_genotypes::Carriers>),
}

/// Returns how many full-sized requests a worker may have in flight: for each thread one to compute
/// and one to read ahead, and one to spare.
pub fn slots(threads: u32) -> usize {
    2 * threads as usize + 1
}

/// Returns the fraction of a slot that a request for this many rows takes, in a store of `samples`.
///
/// Small requests share a slot, so that enough of them wait at the worker to be fused into one run.
pub fn share_of_slot(rows: usize, samples: usize) -> f64 {
    weighted_rows(rows, samples).clamp(4, 64) as f64 / 64.0
}

/// Returns the size of a request for this many rows. A small store's rows count less, because waking
/// threads and sending packets for each chunk would cost as much as a lone scan's arithmetic.
pub fn weighted_rows(rows: usize, samples: usize) -> usize {
    rows.div_ceil((FULL_ROW_SAMPLES / samples.max(1)).clamp(1, MAX_ROWS_PER_FULL_ROW))
}
