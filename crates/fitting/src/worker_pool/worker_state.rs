//! What the scheduler knows about one connected worker.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_protocol::room::Room;
use cofit_protocol::site::MAX_GROUP_MEMBERS;
use cofit_regression::{SampleGroup, Work};
use cofit_transport::Sender;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::SharedModel;
use super::loans::BorrowedChunks;
use super::queue::{Lane, TaskGroup};
use super::speed::{MIN_NORMAL_SPEED, SpeedMeter, WorkKind, relative_speeds};
use cofit_importer::StoreIdentity;
use cofit_importer::worker_link::{MAX_QUEUED_BYTES, WorkerId};
use cofit_worker::memory_needs::WorkerMemory;
use cofit_worker::messages::{
    self, PartId, PinnedChunk, RequestId, StoreShare, ToWorker, Urgency, WorkerHello,
    WorkerResponse,
};

/// The most bytes of a request with its reply. The first reads of a full scan group of usual models fit.
const MAX_REQUEST_BYTES: usize = 16 << 20;
/// A task is divided if it takes more than this with its reply. Every worker is taken to have room for one.
pub(super) const MAX_TASK_BYTES: usize = 4 << 20;

/// A model is sent ahead only while less than this waits on the link, since a look-up's request waits behind it.
const MAX_BYTES_AHEAD: usize = 4 << 20;
/// The number of the last chunk that a variant list can have.
const MAX_CHUNK_NUMBER: u32 = VariantIndex::MAX / CHUNK_VARIANTS;

/// A worker that leaves an overdue request unanswered for this long counts as absent. The value is a
/// choice: a mistake only makes other workers open the genotype files.
const MAX_OVERDUE_TIME: Duration = Duration::from_secs(20);
/// How long a worker is not asked to stand in after it has failed to.
const STAND_IN_RETRY_PAUSE: Duration = Duration::from_secs(60);

/// A worker's store, designs and unanswered requests.
pub(super) struct WorkerState {
    pub name: String,
    pub sender: Sender,
    pub threads: u32,
    pub room: Room,
    pub memory: WorkerMemory,
    /// A lane gets no further request while those in flight take this much with their replies.
    lane_bytes: usize,
    pub store: StoreIdentity,
    /// Has a bit for the number of each chunk in the store. Most questions are about other workers' chunks,
    /// and it answers those without a search.
    stored_numbers: Vec<u64>,
    /// Where the answer to each unanswered [`ToWorker::CheckStore`] goes.
    pub store_checks: BTreeMap<RequestId, oneshot::Sender<Result<(), String>>>,
    /// The parts of models that the worker has been sent, and has not been told to forget.
    pub parts: BTreeSet<PartId>,
    /// The models that it is to be sent as its link allows, before any task needs them.
    pub models_ahead: VecDeque<Weak<SharedModel>>,
    /// The designs whose variants the worker has been told to expect.
    pub expected: BTreeSet<PartId>,
    share: Option<StoreShare>,
    /// The chunks within which it has read its share ahead, as of its last response.
    read_ahead: Range<u32>,
    /// The chunk after the last of its own that it has counted.
    next_uncounted: u32,
    /// Whether it has ever read a chunk ahead.
    reads_ahead: bool,
    /// The chunks that it has lately been the last to count, each with the time. It has their first reads too.
    pub counted: BTreeMap<u32, Instant>,
    pub borrowed: BorrowedChunks,
    /// The chunks of absent workers that it reads from the genotype files.
    pub stands_in_for: BTreeSet<PinnedChunk>,
    /// The request with which it was last given such chunks, and those, until it says that it can read them.
    pub preparing_for: Option<(RequestId, BTreeSet<PinnedChunk>)>,
    /// The time from which it may be asked to stand in, if it has the files.
    stands_in_from: Option<Instant>,
    pub requests: BTreeMap<RequestId, InFlightRequest>,
    /// An exponential moving average of the time that the worker takes to answer a request for
    /// fits.
    pub mean_latency: Option<Duration>,
    /// How often in a row the worker has failed on each chunk.
    pub failures: BTreeMap<PinnedChunk, u32>,
    meter: SpeedMeter,
    /// Whether the worker was slow when the speeds were last compared.
    pub is_slow: bool,
}

/// A request that has been sent to a worker and not answered.
pub(super) struct InFlightRequest {
    pub group: TaskGroup,
    /// The fraction of one of the worker's slots that the request takes.
    pub slots: f64,
    /// The memory that it takes with its reply.
    pub bytes: usize,
    /// Whether its task may be what has ended earlier workers.
    pub is_suspect: bool,
    /// The number of scans that its tasks serve, where a scan counts once for each task, or that of
    /// the work that it may have to wait for.
    pub scans: usize,
    /// The kind of its first task and the rows of all, unless it is a query.
    pub work: Option<(WorkKind, usize)>,
    pub sent: Instant,
    /// When its tasks were queued again for another worker, if they have been.
    pub overdue_since: Option<Instant>,
}

impl WorkerState {
    pub(super) fn new(sender: Sender, mut hello: WorkerHello, now: Instant) -> Self {
        hello.store.inventory.chunks.sort_unstable();
        let mut stored_numbers = Vec::new();
        for &(number, _) in &hello.store.inventory.chunks {
            let word = number.min(MAX_CHUNK_NUMBER) as usize / 64;
            stored_numbers.resize(word + 1, 0);
            stored_numbers[word] |= 1 << (number % 64);
        }
        Self {
            stored_numbers,
            name: hello.name,
            sender,
            threads: hello.threads.clamp(1, 4096),
            room: hello.room,
            memory: hello.memory,
            lane_bytes: hello.lane_bytes.max(MAX_TASK_BYTES),
            store: hello.store,
            store_checks: BTreeMap::new(),
            parts: BTreeSet::new(),
            models_ahead: VecDeque::new(),
            expected: BTreeSet::new(),
            share: None,
            read_ahead: 0..0,
            next_uncounted: 0,
            reads_ahead: false,
            counted: BTreeMap::new(),
            requests: BTreeMap::new(),
            mean_latency: None,
            failures: BTreeMap::new(),
            borrowed: BorrowedChunks::default(),
            stands_in_for: BTreeSet::new(),
            preparing_for: None,
            stands_in_from: hello.has_files.then_some(now),
            meter: SpeedMeter::default(),
            is_slow: false,
        }
    }

    /// Returns whether the worker may be sent another request in `lane`.
    ///
    /// A worker with an overdue request is limited to one request a thread, over all lanes. It can
    /// still be asked for copies, which are how it gets rid of work. No request follows one that is
    /// suspected of ending workers, unless that hangs instead.
    pub(super) fn has_free_slot(&self, lane: Lane, now: Instant) -> bool {
        let in_lane =
            self.requests.values().filter(|it| it.group.lane.of_memory() == lane.of_memory());
        let has_suspect = self.requests.values().any(|request| request.is_suspect);
        if in_lane.map(|request| request.bytes).sum::<usize>() >= self.lane_bytes
            || self.sender.backlog_bytes() >= MAX_QUEUED_BYTES
            || has_suspect && lane != Lane::Copies && !self.is_hung(now)
        {
            return false;
        }
        if self.is_stuck() && lane != Lane::Copies {
            return self.requests.len() < self.threads as usize;
        }
        // Whatever waits at a slow worker cannot be taken by another.
        let slots = if self.is_slow && lane.is_for_fits() {
            self.threads as usize + 1
        } else {
            messages::slots(self.threads)
        };
        self.slots_taken(|other| other == lane) < slots as f64
    }

    /// Returns the most bytes that a request of several tasks may take with its reply.
    pub(super) fn max_request_bytes(&self) -> usize {
        (self.lane_bytes / self.threads as usize).clamp(MAX_TASK_BYTES, MAX_REQUEST_BYTES)
    }

    /// Returns whether the worker has nothing to follow what its threads are computing, although it
    /// expects this many borrowed chunks.
    pub(super) fn needs_work(&self, expected: usize) -> bool {
        let work = self.slots_taken(Lane::is_for_fits) + expected as f64;
        !self.is_stuck() && !self.is_slow && work <= f64::from(self.threads)
    }

    /// Returns whether the worker has probably taken the counts and first reads of `chunk` already, and
    /// can be expected to hand them over.
    pub(super) fn has_read_ahead(&self, chunk: PinnedChunk) -> bool {
        let first =
            |share: StoreShare| share.chunks_from(&self.store.inventory, chunk.number).next();
        self.read_ahead.contains(&chunk.number)
            && self.stores(chunk)
            && self.share.and_then(first) == Some(chunk)
            && self.is_sound_for(chunk)
    }

    /// Returns how many chunks it has read ahead as of its last response, or `None` if it never reads ahead.
    pub(super) fn stock(&self) -> Option<usize> {
        let place = |number| self.store.inventory.chunks.partition_point(|chunk| chunk.0 < number);
        let (start, end) = (self.read_ahead.start.max(self.next_uncounted), self.read_ahead.end);
        let sharers = self.share.map_or(1, |share| share.count);
        self.reads_ahead.then(|| place(end).saturating_sub(place(start)) / sharers)
    }

    /// Returns whether the worker has taken the first reads of `chunk` with its counts, and can be expected to
    /// hand them over.
    pub(super) fn has_counted(&self, chunk: PinnedChunk) -> bool {
        self.counted.contains_key(&chunk.number) && self.can_fit(chunk) && self.is_sound_for(chunk)
    }

    fn is_sound_for(&self, chunk: PinnedChunk) -> bool {
        !self.is_stuck() && !self.failures.contains_key(&chunk)
    }

    /// Returns how many scans' work on a chunk a request in `lane` may have to wait for, however small
    /// it is itself. Look-ups have threads of their own.
    pub(super) fn scans_ahead_of(&self, lane: Lane) -> usize {
        match lane {
            Lane::Fits(Urgency::LookUp) => 0,
            _ => self.expected.len().min(MAX_GROUP_MEMBERS),
        }
    }

    /// Names the variants of a long scan to a worker that has its model.
    pub(super) fn announce(&mut self, model: &SharedModel) {
        if self.expected.insert(model.id) {
            self.sender.send_frame(&model.expected);
        }
    }

    /// Asks the worker to compare its store with its inputs, and returns a receiver of the answer.
    pub(super) fn check_store(&mut self, id: RequestId) -> oneshot::Receiver<Result<(), String>> {
        let (reply, answer) = oneshot::channel();
        self.store_checks.insert(id, reply);
        self.sender.send(&ToWorker::CheckStore(id));
        answer
    }

    /// Returns whether the worker can do the group's tasks. Only a stored chunk can be copied.
    pub(super) fn suits(&self, group: &TaskGroup) -> bool {
        match group.lane {
            Lane::Fits(_) => self.can_fit(group.chunk),
            Lane::Copies => self.stores(group.chunk),
            Lane::Queries => self.can_read(group.chunk),
        }
    }

    /// Returns whether the worker's store has `chunk`.
    pub(super) fn stores(&self, chunk: PinnedChunk) -> bool {
        let word = self.stored_numbers.get(chunk.number as usize / 64);
        word.is_some_and(|word| word >> (chunk.number % 64) & 1 == 1)
            && chunk.is_in(&self.store.inventory)
    }

    /// Returns whether the worker can run fits on `chunk`.
    pub(super) fn can_fit(&self, chunk: PinnedChunk) -> bool {
        self.can_read(chunk) || self.borrowed.contains(chunk)
    }

    /// Returns whether the worker stores `chunk`, or stands in for it.
    pub(super) fn can_read(&self, chunk: PinnedChunk) -> bool {
        self.stores(chunk) || self.stands_in_for.contains(&PinnedChunk { hidden: 0, ..chunk })
    }

    /// Returns whether the worker has the genotype files, and has not lately failed to read them.
    pub(super) fn can_stand_in(&self, now: Instant) -> bool {
        self.stands_in_from.is_some_and(|from| from <= now)
    }

    /// Returns whether the worker stands in for any chunk, or is preparing to.
    pub(super) fn is_stand_in(&self) -> bool {
        !self.stands_in_for.is_empty() || self.preparing_for.is_some()
    }

    /// Gives the worker these chunks to stand in for, in place of any others. The new ones count only once it has
    /// answered `request`. No fit waits while it opens the files, since the coordinator can put those off.
    pub(super) fn ask_to_stand_in(&mut self, request: RequestId, chunks: BTreeSet<PinnedChunk>) {
        self.stands_in_for.retain(|chunk| chunks.contains(chunk));
        self.sender.send(&ToWorker::StandIn(request, chunks.iter().copied().collect()));
        self.preparing_for = (chunks != self.stands_in_for).then_some((request, chunks));
    }

    /// Notes that the worker has failed to read a chunk from the genotype files.
    pub(super) fn pause_standing_in(&mut self, now: Instant) {
        self.stands_in_from = Some(now + STAND_IN_RETRY_PAUSE);
    }

    /// Returns whether the worker is connected but has stopped answering, as when its disk hangs.
    pub(super) fn is_hung(&self, now: Instant) -> bool {
        let mut overdue = self.requests.values().filter_map(|request| request.overdue_since);
        overdue.any(|since| now - since > MAX_OVERDUE_TIME)
    }

    /// Returns whether the worker has an overdue request.
    pub(super) fn is_stuck(&self) -> bool {
        self.requests.values().any(|request| request.overdue_since.is_some())
    }

    fn slots_taken(&self, counts: impl Fn(Lane) -> bool) -> f64 {
        let in_lanes = self.requests.values().filter(|request| counts(request.group.lane));
        in_lanes.map(|request| request.slots).sum()
    }

    /// Sends the parts of a model that the worker lacks, if its link has room and it can fit the model. Returns whether the
    /// worker will have the model.
    pub(super) fn provide(&mut self, model: &SharedModel) -> bool {
        if self.parts.contains(&model.id) {
            return true;
        } else if !self.memory.holds(model.size) {
            return false;
        }
        for part in &model.parts {
            if self.sender.backlog_bytes() >= MAX_QUEUED_BYTES {
                return false;
            } else if self.parts.insert(part.id) {
                let bytes = part.frame.size_bytes() as u64;
                metrics::counter!("cofit_design_bytes_sent_total").increment(bytes);
                self.sender.send_frame(&part.frame);
            }
        }
        metrics::counter!("cofit_designs_sent_total").increment(1);
        true
    }

    /// Sends the models ahead for which the link has room, and returns whether none is left.
    pub(super) fn send_models_ahead(&mut self) -> bool {
        while let Some(next) = self.models_ahead.front() {
            if let Some(model) = next.upgrade().filter(|it| self.memory.holds(it.size)) {
                if self.sender.backlog_bytes() >= MAX_BYTES_AHEAD || !self.provide(&model) {
                    return false;
                }
                self.announce(&model);
            }
            self.models_ahead.pop_front();
        }
        true
    }

    /// Notes a request that has just been sent.
    pub(super) fn start(&mut self, id: RequestId, request: InFlightRequest) {
        self.advance_meter(request.sent);
        self.borrowed.touch(request.group.chunk, request.sent);
        self.requests.insert(id, request);
    }

    /// Notes the time that a request took, and returns its tasks. Returns `None` for an unknown id.
    pub(super) fn finish(&mut self, response: &WorkerResponse, now: Instant) -> Option<TaskGroup> {
        self.advance_meter(now);
        let InFlightRequest { group, work, sent, .. } = self.requests.remove(&response.request)?;
        if group.lane == Lane::Fits(Urgency::Bulk) {
            self.read_ahead = response.read_ahead.clone().unwrap_or_default();
            self.reads_ahead |= response.read_ahead.is_some();
            let count = discriminant(&Work::Count { group: SampleGroup::All, enough: 0 });
            if work.is_some_and(|(kind, _)| kind == count) && self.stores(group.chunk) {
                self.next_uncounted = group.chunk.number + 1;
            }
        }
        // A request for few rows interrupts another, which is charged with the time of both.
        if let Some((kind, rows)) = work.filter(|_| group.lane != Lane::Fits(Urgency::FewRows)) {
            let took = now - sent;
            self.mean_latency = Some(self.mean_latency.map_or(took, |mean| (7 * mean + took) / 8));
            match response.shows_speed {
                true => self.meter.record(kind, rows, self.threads),
                false => self.meter.discard(),
            }
        }
        Some(group)
    }

    fn advance_meter(&mut self, now: Instant) {
        let fits = self.requests.values().filter(|request| request.work.is_some()).count();
        self.meter.advance(fits.min(self.threads as usize), now);
    }

    /// Publishes the worker's relative speed, which is NaN if it is not known.
    pub(super) fn publish_speed(&self, speed: f64) {
        metrics::gauge!("cofit_worker_relative_speed", "worker" => self.name.clone()).set(speed);
    }
}

/// Divides the reading ahead among the workers that have the same chunks.
pub(super) fn share_stores(workers: &mut BTreeMap<WorkerId, WorkerState>) {
    let mut by_store = BTreeMap::<_, Vec<_>>::new();
    for state in workers.values_mut() {
        let chunks = &state.store.inventory.chunks;
        by_store.entry((chunks.first().copied(), chunks.len())).or_default().push(state);
    }
    for mut alike in by_store.into_values() {
        // After a restart of the gateway, they join in any order but must keep their shares.
        alike.sort_by(|a, b| a.name.cmp(&b.name));
        let count = alike.len();
        for (index, state) in alike.into_iter().enumerate() {
            let share = StoreShare { index, count };
            if state.share.replace(share) != Some(share) {
                state.read_ahead = 0..0;
                state.sender.send(&ToWorker::Share(share));
            }
        }
    }
}

/// Compares the workers' speeds and publishes them. Returns a description of each slow worker.
pub(super) fn compare_speeds(workers: &mut BTreeMap<WorkerId, WorkerState>) -> Vec<String> {
    let meters = Vec::from_iter(workers.iter().map(|(&id, state)| (id, &state.meter)));
    let speeds = relative_speeds(&meters);
    let mut descriptions = Vec::new();
    for (id, state) in workers {
        let speed = speeds.get(id).copied().unwrap_or(f64::NAN);
        state.publish_speed(speed);
        let was_slow = std::mem::replace(&mut state.is_slow, speed < MIN_NORMAL_SPEED);
        if state.is_slow {
            let (name, percent) = (&state.name, 100.0 * speed);
            let text = format!("worker {name} runs at {percent:.0}% of the other workers' speed");
            if !was_slow {
                tracing::warn!("{text}");
            }
            descriptions.push(text);
        }
    }
    descriptions
}
