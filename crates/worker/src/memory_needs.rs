//! Bounds the memory that a worker's steps allocate, so that it can be reserved first.
//!
//! A gateway uses the same bounds to refuse a model that some worker could not fit even alone. The constants
//! were tuned against the allocator's count: see `journal/worker-memory.md`.

use cofit_core::{CHUNK_VARIANTS, Coding, Columns, SiteValues};
use cofit_genotypes::{Chunk, Store};
use cofit_protocol::room::{Room, USUAL_MODEL_COLUMNS};
use cofit_regression::{Task, Work};
use serde::{Deserialize, Serialize};

const NUMBER_BYTES: usize = size_of::<f64>();
/// The memory that the allocator does not count: code, stacks and its own tables. An idle worker takes 32 MB.
const PROGRAM_BYTES: usize = 40 << 20;
/// One part in this many of a worker's memory is left for messages that arrive unasked, and for freed memory
/// that the allocator has yet to use again.
const SLACK_PARTS: usize = 8;
/// Borrowed chunks take at most one part in this many of a shard's worker's memory.
const LOAN_PARTS: usize = 8;
/// What a usual model takes for each sample, with its inputs. `journal/largest-sites-memory.md` has the measurements.
const MODEL_BYTES_PER_SAMPLE: usize = 160;
/// What it takes whatever the site's size: the moments of its columns, and its early reads.
const MODEL_FIXED_BYTES: usize = 1 << 20;

/// The inputs of one model, with its ancestry and its compressed covariates.
const INPUT_BYTES_PER_SAMPLE: usize = 256;
/// Preparing a design takes this many copies of its columns at once, the result included.
const PREPARATION_COPIES: usize = 5;
/// The result takes this many.
const PREPARED_COPIES: usize = 3;
/// A model's other vectors, such as its outcome and weights, count as this many columns.
const FURTHER_COLUMNS: usize = 10;
/// The matrices over its columns that a design has at once. They matter only with hundreds of columns.
const SQUARE_MATRICES: usize = 24;

/// The buffers of a run, whatever its size.
const RUN_FIXED_BYTES: usize = 4 << 20;
/// The vectors with a number for each sample that a run has at once.
const RUN_VECTORS: usize = 8;
/// A row's running sums and its reply, for each column.
const ROW_BYTES_PER_COLUMN: usize = 256;
/// The size of a running sum, which has a lane for each of several samples.
const SUM_BYTES: usize = 64;
/// The kernels' limit on the running sums of Newton-Raphson rows that are visited together.
const MAX_NEWTON_SUM_BYTES: usize = 16 << 20;
/// A first read lists the missing calls and a rare variant's large dosages of this many samples at a time.
const ASIDE_STRETCH: usize = 1 << 14;
/// Each takes this much.
const ASIDE_BYTES: usize = 36;
/// The kernels list a variant's carriers only if there is at most one in this many samples.
const MIN_SAMPLES_PER_CARRIER: usize = 3;

/// What decides the memory that a model needs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ModelSize {
    /// The samples in the store.
    samples: usize,
    columns: usize,
    is_cox: bool,
    /// Whether its tasks read a recoded copy of their records.
    is_recoded: bool,
}

impl ModelSize {
    /// Returns the size of a model of these `columns`, and so many `more_columns`.
    pub fn of(columns: &Columns, more_columns: usize, coding: Coding) -> Self {
        let own = columns.site_covariates.iter().map(|covariate| match &covariate.values {
            SiteValues::Absent => 0,
            SiteValues::Numbers(_) => 1,
            SiteValues::Levels(levels) => levels.iter().max().map_or(0, |&last| last as usize),
        });
        Self {
            samples: columns.analysed.len(),
            columns: 1 + columns.covariates.len() + own.sum::<usize>() + more_columns,
            is_cox: columns.has_times(),
            is_recoded: coding != Coding::Additive,
        }
    }

    fn usual(samples: usize) -> Self {
        Self { samples, columns: USUAL_MODEL_COLUMNS, is_cox: false, is_recoded: false }
    }

    fn design_bytes(self, copies: usize) -> usize {
        let copies = copies + 2 * usize::from(self.is_cox);
        let numbers = copies * self.samples * (self.columns + FURTHER_COLUMNS);
        (numbers + SQUARE_MATRICES * self.columns.pow(2)) * NUMBER_BYTES
    }

    /// Returns the most that is allocated while the design is prepared, and then runs tasks of `run_bytes`.
    pub(crate) fn preparation_bytes(self, run_bytes: usize) -> usize {
        self.design_bytes(PREPARATION_COPIES).max(self.design_bytes(PREPARED_COPIES) + run_bytes)
    }

    /// Returns what a run takes once, however many rows of this model it has.
    fn run_bytes(self, has_matrices: bool) -> usize {
        let vectors = RUN_VECTORS + usize::from(self.is_cox) * (2 * self.columns + 2 * RUN_VECTORS);
        // The first rare variant of a narrow model has the fourth moments of its columns computed.
        let pairs = self.columns * (self.columns + 1) / 2;
        let moments = SUM_BYTES * pairs.pow(2).min(20 * self.samples).min(1 << 20);
        let matrices = MAX_NEWTON_SUM_BYTES + self.matrix_bytes() + moments;
        RUN_FIXED_BYTES
            + vectors * self.samples * NUMBER_BYTES
            + usize::from(has_matrices) * matrices
    }

    fn row_bytes(self) -> usize {
        ROW_BYTES_PER_COLUMN * (self.columns + FURTHER_COLUMNS)
    }

    /// Returns the size of one row's running sums of its information matrix.
    fn matrix_bytes(self) -> usize {
        SUM_BYTES * (self.columns + 2).pow(2)
    }
}

/// What decides the memory that a store's records need.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoreSize {
    pub(crate) samples: usize,
    chunk_bytes: usize,
}

impl StoreSize {
    pub(crate) fn of(store: &Store) -> Self {
        let samples = store.inventory().sample_ids.len();
        Self { samples, chunk_bytes: store.largest_chunk_bytes().map_or(usize::MAX, |it| it as _) }
    }

    /// Returns the most that a read of so many `variants` allocates. A buffer has a quarter to spare.
    pub(crate) fn read_bytes(self, variants: usize) -> usize {
        self.chunk_bytes.min(variants * self.samples * (NUMBER_BYTES + 1)) / 4 * 5
    }
}

/// Some tasks on the same records, which may be still to read.
pub(crate) struct RequestNeeds<'a, Tasks> {
    pub records: Option<&'a Chunk>,
    pub tasks: Tasks,
}

/// Returns the most that one call of the kernels allocates for these `requests`, with the reading of their records.
pub(crate) fn run_bytes<'a, Tasks: Iterator<Item = (ModelSize, &'a Task)>>(
    store: StoreSize,
    requests: impl IntoIterator<Item = RequestNeeds<'a, Tasks>>,
) -> usize {
    let (mut once, mut sum, mut aside) = (0, 0, 0);
    for RequestNeeds { records, tasks } in requests {
        // These have a bit for each variant of the chunk that is read for the first time, and that is read again.
        let (mut first, mut later, mut copies, mut start) = (0_u128, 0_u128, 0, 0);
        for (model, task) in tasks {
            let has_matrices = matches!(task.work(), Work::Evaluate(_) | Work::EvaluateCox(_));
            let reply_bytes = usize::from(has_matrices) * model.matrix_bytes() / 4;
            once = once.max(model.run_bytes(has_matrices));
            sum += task.variants().len() * (model.row_bytes() + reply_bytes);
            copies += usize::from(model.is_recoded);
            let is_first = matches!(task.work(), Work::Count { .. } | Work::Expand(_));
            for variant in task.variants() {
                *(if is_first { &mut first } else { &mut later }) |=
                    1 << (variant % CHUNK_VARIANTS);
                start = variant - variant % CHUNK_VARIANTS;
            }
        }
        let slots = |bits: u128| (0..CHUNK_VARIANTS).filter(move |slot| bits >> slot & 1 == 1);
        let missing = |slot| records.map_or(store.samples, |it| it.missing(start + slot) as usize);
        aside += slots(first).map(|slot| aside_bytes(store.samples, missing(slot))).sum::<usize>();
        for slot in slots(first | later) {
            let listed = records.and_then(|it| it.differing_count(start + slot));
            let few = listed.filter(|count| count * MIN_SAMPLES_PER_CARRIER <= store.samples);
            // A later read may list a dense record's large dosages.
            let most = (later >> slot & 1) as usize * store.samples / MIN_SAMPLES_PER_CARRIER;
            let is_float = records.is_some_and(|it| it.denominator(start + slot).is_none());
            sum += list_bytes(few.unwrap_or(most), is_float);
        }
        let read_bytes = store.read_bytes((first | later).count_ones() as usize);
        // Scans share a copy if they have the same coding and the same major allele.
        sum += 2 * copies.min(4) * records.map_or(read_bytes, Chunk::memory_bytes);
        sum += records.map_or(read_bytes, |_| 0);
    }
    once + sum + aside.min(CHUNK_VARIANTS as usize * aside_bytes(store.samples, store.samples))
}

/// Returns the size of a first read's list for one variant. At most one sample in eight has a rare variant's large dosage.
fn aside_bytes(samples: usize, missing: usize) -> usize {
    ASIDE_BYTES * (missing + samples / 8).min(samples).min(ASIDE_STRETCH).next_power_of_two()
}

/// Returns the size of a list of `carriers`, and of the part of it that one scan analyses.
fn list_bytes(carriers: usize, is_float: bool) -> usize {
    2 * carriers * (size_of::<u32>() + if is_float { NUMBER_BYTES } else { size_of::<u16>() })
}

/// The memory that a worker has for its models.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WorkerMemory {
    free_bytes: usize,
    /// The part of it that borrowed chunks may take.
    pub loan_bytes: usize,
    store: StoreSize,
}

impl WorkerMemory {
    /// The memory of a worker that has no limit.
    pub const UNLIMITED: Self = Self {
        free_bytes: usize::MAX,
        loan_bytes: usize::MAX / 2,
        store: StoreSize { samples: 0, chunk_bytes: 0 },
    };

    /// Returns the part of a worker's `memory_bytes` that it may allocate and reserve.
    pub(crate) fn budget_bytes(memory_bytes: usize) -> usize {
        (memory_bytes - memory_bytes / SLACK_PARTS).saturating_sub(PROGRAM_BYTES)
    }

    /// Returns what a budget leaves beside the two copies of the `store`'s description.
    pub(crate) fn new(budget_bytes: usize, store: &Store) -> Self {
        let inventory = store.inventory();
        let ids = inventory.sample_ids.iter().chain(&inventory.family_ids);
        let id_bytes: usize =
            ids.map(|id| size_of::<String>() + id.len().next_multiple_of(16)).sum();
        let description_bytes = id_bytes + size_of_val(&inventory.chunks[..]);
        let free_bytes = budget_bytes.saturating_sub(2 * description_bytes);
        let is_shard =
            inventory.chunks.len() < inventory.variants.div_ceil(CHUNK_VARIANTS) as usize;
        let loan_bytes = if is_shard { free_bytes / LOAN_PARTS } else { 0 };
        Self { free_bytes, loan_bytes, store: StoreSize::of(store) }
    }

    /// Returns whether so many borrowed `chunks` fit, if they are as large as the worker's own.
    pub fn can_borrow(self, chunks: usize) -> bool {
        chunks * self.store.read_bytes(CHUNK_VARIANTS as usize) <= self.loan_bytes
    }

    /// Returns whether the worker can fit a `model`, at least while it does nothing else.
    pub fn holds(self, model: ModelSize) -> bool {
        let inputs_bytes = model.samples * INPUT_BYTES_PER_SAMPLE;
        let need = model.preparation_bytes(self.task_bytes(model));
        inputs_bytes + self.loan_bytes + self.store.read_bytes(CHUNK_VARIANTS as usize) + need
            <= self.free_bytes
    }

    /// Returns how many usual models fit beside the work of these `threads`.
    pub(crate) fn room(self, threads: usize) -> Room {
        let (samples, chunk_bytes) =
            (self.store.samples, self.store.read_bytes(CHUNK_VARIANTS as usize));
        let thread_bytes = 3 * chunk_bytes + self.task_bytes(ModelSize::usual(samples));
        // Threads that lack memory wait for each other, which costs less than running few scans at once.
        let working_bytes = threads.saturating_mul(thread_bytes).min(self.free_bytes / 4);
        Room::of(
            self.free_bytes - working_bytes,
            MODEL_FIXED_BYTES + MODEL_BYTES_PER_SAMPLE * samples,
        )
    }

    /// Returns the most that the run of one task takes, if the task is of the most that a gateway sends.
    fn task_bytes(self, model: ModelSize) -> usize {
        let (samples, variants) = (self.store.samples, CHUNK_VARIANTS as usize);
        let lists = variants * list_bytes(samples / MIN_SAMPLES_PER_CARRIER, false);
        let first_read = model.run_bytes(false) + variants * aside_bytes(samples, samples);
        first_read.max(model.run_bytes(true) + model.matrix_bytes())
            + lists
            + variants * model.row_bytes()
            + 2 * usize::from(model.is_recoded) * self.store.read_bytes(variants)
    }
}
