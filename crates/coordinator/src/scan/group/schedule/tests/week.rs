//! Runs the schedule against a model of a week in virtual time: 30 scans, 80 ms round trips, and a slowest
//! site whose 37 workers each keep every 37th chunk. The other sites only add their links' time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;

const SCANS: u64 = 30;
const WORKERS: u32 = 37;
/// The requests that a worker of one thread holds. It runs them in order, and the gateway sends the oldest
/// job's first.
const WORKER_SLOTS: usize = 3;
/// The rows a second that the workers could give if none ever idled.
const CAPACITY: f64 = 233_000.0;
/// For each visit to the workers: its share of their time, the rounds after it, and those rounds' bytes a row.
const VISITS: [(f64, u32, f64); 4] =
    [(0.08, 8, 3.0), (0.60, 3, 12.0), (0.27, 4, 9.0), (0.03, 3, 1.0)];
/// The same for each Newton-Raphson step of the few hard rows.
const HARD_STEP: (f64, u32, f64) = (0.002, 3, 0.0);
const HARD_STEPS: usize = 10;
const ROUND_S: f64 = 0.085;
/// A round took this long at full size, at the highest rates.
const BUSY_ROUND_S: f64 = 0.39;
/// A gateway lets a job take its first reads once the older ones have fewer unfinished rows than this.
const MAX_OLDER_ROWS: f64 = 1.4e6;
/// What a byte of each site takes on that site's link and, there and back, on the coordinator's.
const BYTE_S: f64 = 8.0 / 100e6 + 2.0 * 14.0 * 8.0 / 1e9;
/// One variant in this many is deferred, in one scan in five.
const VARIANTS_PER_DEFERRED: u32 = 2000;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// A job has had its rounds, and takes its next step.
    Step(JobSerial),
    /// A worker has answered its oldest request.
    Answer(u32),
    Tick,
}

struct RunningJob {
    parts: Parts,
    is_first_pass: bool,
    rows_by_chunk: BTreeMap<u32, f64>,
    visits: usize,
    unanswered: usize,
}

#[derive(Default)]
struct Worker {
    queued: BTreeMap<(JobSerial, u32), f64>,
    sent: VecDeque<(JobSerial, f64)>,
}

struct Week {
    schedule: Schedule,
    start: Instant,
    now: Duration,
    events: BinaryHeap<Reverse<(Duration, Event)>>,
    jobs: BTreeMap<JobSerial, RunningJob>,
    workers: BTreeMap<u32, Worker>,
    /// The jobs that wait for their turn at the first reads.
    waiting_to_read: BTreeSet<JobSerial>,
    reports_few_rows_left: bool,
    round_s: f64,
    /// The time and the number of rows of each commit.
    commits: Vec<(Duration, u64)>,
    open_scans: u64,
}

impl RunningJob {
    fn visit(&self) -> (f64, u32, f64) {
        VISITS.get(self.visits).copied().unwrap_or(HARD_STEP)
    }
}

impl Week {
    fn new(batches: u32) -> Self {
        Self::of(SCANS, batches)
    }

    fn of(scans: u64, batches: u32) -> Self {
        let (mut schedule, start) = (Schedule::new(14, Duration::ZERO, None), Instant::now());
        schedule.set_capacity(WORKERS as usize, 0);
        for id in (0..scans).map(MemberId) {
            schedule.reserve(id, pass_key("analyst"));
            schedule.join(
                id,
                ScanWork { row_bytes: Box::new(|_| 40), ..whole_batches(0..batches) },
                start,
            );
        }
        Self {
            schedule,
            start,
            now: Duration::ZERO,
            events: [Reverse((Duration::ZERO, Event::Tick))].into(),
            jobs: BTreeMap::new(),
            workers: BTreeMap::new(),
            waiting_to_read: BTreeSet::new(),
            reports_few_rows_left: true,
            round_s: ROUND_S,
            commits: Vec::new(),
            open_scans: scans,
        }
    }

    fn after(&mut self, seconds: f64, event: Event) {
        self.events.push(Reverse((self.now + Duration::from_secs_f64(seconds), event)));
    }

    /// Runs until the time `end_s`, or until every scan has ended.
    fn run_until(&mut self, end_s: u64) {
        while self.open_scans > 0 && self.now.as_secs() < end_s {
            let Reverse((now, event)) = self.events.pop().unwrap();
            self.now = now;
            match event {
                Event::Step(job) => self.step(job),
                Event::Answer(worker) => self.answer(worker),
                Event::Tick => self.after(0.5, Event::Tick),
            }
            while let Some(&job) = self.waiting_to_read.first().filter(|&&job| self.may_read(job)) {
                self.waiting_to_read.remove(&job);
                self.step(job);
            }
            while let Some(action) = self.schedule.poll(self.start + now) {
                self.act(action);
            }
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Attempt { job, budget, parts, .. } => {
                let mut rows_by_chunk = BTreeMap::new();
                for (_, variants) in &parts {
                    let chunks = Vec::from_iter(variants.iter().map(|it| it / CHUNK_VARIANTS));
                    for alike in chunks.chunk_by(|a, b| a == b) {
                        *rows_by_chunk.entry(alike[0]).or_default() += alike.len() as f64;
                    }
                }
                let is_first_pass = budget == IterationBudget::FirstPass;
                let running =
                    RunningJob { parts, is_first_pass, rows_by_chunk, visits: 0, unanswered: 0 };
                self.jobs.insert(job, running);
                self.step(job);
            }
            Action::End(..) => self.open_scans -= 1,
            Action::Forget(_) | Action::FreeSlot(_) => {}
        }
    }

    fn may_read(&self, serial: JobSerial) -> bool {
        let older = self.jobs.range(..serial).map(|(_, job)| job);
        let unfinished = older.filter(|job| job.is_first_pass && job.visits < VISITS.len());
        unfinished.flat_map(|job| job.rows_by_chunk.values()).sum::<f64>() < MAX_OLDER_ROWS
    }

    fn step(&mut self, serial: JobSerial) {
        let job = &self.jobs[&serial];
        if job.is_first_pass && job.visits == 1 && !self.may_read(serial) {
            self.waiting_to_read.insert(serial);
            return;
        }
        let job = self.jobs.get_mut(&serial).unwrap();
        if job.visits == VISITS.len() + HARD_STEPS {
            return self.commit(serial);
        } else if job.visits == VISITS.len() && self.reports_few_rows_left {
            self.schedule.note_few_rows_left(serial);
        }
        let row_s = job.visit().0 * f64::from(WORKERS) / CAPACITY;
        job.unanswered = job.rows_by_chunk.len();
        for (chunk, rows) in job.rows_by_chunk.clone() {
            // Chunks differ by up to a half in what they cost.
            let unevenness = 0.5 + (f64::from(chunk) * 0.618_034).fract();
            let worker = self.workers.entry(chunk % WORKERS).or_default();
            worker.queued.insert((serial, chunk), rows * row_s * unevenness);
            self.feed(chunk % WORKERS);
        }
    }

    fn feed(&mut self, id: u32) {
        let worker = self.workers.get_mut(&id).unwrap();
        if worker.sent.len() < WORKER_SLOTS
            && let Some(((job, _), seconds)) = worker.queued.pop_first()
        {
            worker.sent.push_back((job, seconds));
            if worker.sent.len() == 1 {
                self.after(seconds, Event::Answer(id));
            }
        }
    }

    fn answer(&mut self, id: u32) {
        let worker = self.workers.get_mut(&id).unwrap();
        let (serial, _) = worker.sent.pop_front().unwrap();
        if let Some(&(_, seconds)) = worker.sent.front() {
            self.after(seconds, Event::Answer(id));
        }
        self.feed(id);
        let job = self.jobs.get_mut(&serial).unwrap();
        job.unanswered -= 1;
        if job.unanswered == 0 {
            let ((_, rounds, row_bytes), rows) =
                (job.visit(), job.rows_by_chunk.values().sum::<f64>());
            job.visits += 1;
            self.after(
                f64::from(rounds) * self.round_s + rows * row_bytes * BYTE_S,
                Event::Step(serial),
            );
        }
    }

    fn commit(&mut self, serial: JobSerial) {
        let (job, now) = (self.jobs.remove(&serial).unwrap(), self.start + self.now);
        let deferred = Vec::from_iter(job.parts.iter().map(|(id, variants)| {
            let hard = variants.iter().take_while(|_| job.is_first_pass && id.0 % 5 == 0);
            (*id, Vec::from_iter(hard.filter(|variant| variant % VARIANTS_PER_DEFERRED == 0)))
        }));
        let rows = job.rows_by_chunk.values().sum::<f64>() as usize;
        let published = rows - deferred.iter().map(|it| it.1.len()).sum::<usize>();
        self.commits.push((self.now, published as u64));
        self.schedule.end_attempt(serial, AttemptEnd::Fitted, now);
        self.schedule.end_commit(serial, deferred, &[rows * 12; 2], now);
    }

    fn rows_within(&self, seconds: std::ops::Range<u64>) -> u64 {
        self.commits.iter().filter(|(at, _)| seconds.contains(&at.as_secs())).map(|it| it.1).sum()
    }
}

const BATCHES: u32 = 4000;
const ROWS: u64 = SCANS * (BATCHES * BATCH_VARIANTS) as u64;

#[test]
fn the_window_carries_215_000_rows_a_second_only_if_finishing_jobs_give_back_their_share() {
    let [with, without] = [true, false].map(|reports_few_rows_left| {
        let mut week = Week { reports_few_rows_left, ..Week::new(BATCHES) };
        week.run_until(200);
        week.rows_within(50..200) / 150
    });
    println!("{with} rows a second, and {without} without giving back");
    assert!(with > 215_000 && without < 215_000, "{with}, {without}");
}

#[test]
fn the_window_carries_180_000_rows_a_second_over_busy_links() {
    let mut week = Week { round_s: BUSY_ROUND_S, ..Week::new(BATCHES) };
    week.run_until(200);
    let rate = week.rows_within(80..200) / 120;
    println!("{rate} rows a second");
    assert!(rate > 180_000, "{rate}");
}

#[test]
fn a_week_ends_within_seconds_of_its_workers() {
    let mut week = Week::new(BATCHES);
    week.run_until(u64::MAX);
    assert_eq!(week.rows_within(0..u64::MAX), ROWS);
    let steady_s = 150.0 * ROWS as f64 / week.rows_within(50..200) as f64;
    let lost_s = week.now.as_secs_f64() - steady_s;
    println!("the start and the tail lose {lost_s:.1} s");
    assert!(lost_s < 20.0, "{lost_s} s");
}

#[test]
fn hundreds_of_scans_keep_the_workers_as_busy_as_a_week_does() {
    for scans in [64, 200, 1000] {
        let mut study = Week::of(scans, 400);
        study.run_until(200);
        let end = study.now.as_secs().min(200) - 10;
        let rate = study.rows_within(20..end) / (end - 20);
        println!("{scans} scans: {rate} rows a second");
        assert!(rate > 195_000, "{scans} scans: {rate}");
    }
}

#[test]
fn the_other_workers_go_on_while_one_is_absent() {
    let mut week = Week::new(BATCHES);
    week.run_until(50);
    week.schedule.set_missing_chunks((0..4 * BATCHES).step_by(WORKERS as usize).collect());
    week.run_until(200);
    println!("{} rows a second", week.rows_within(70..200) / 130);
    assert!(week.rows_within(70..200) / 130 > 195_000);
    week.schedule.set_missing_chunks(BTreeSet::new());
    week.run_until(u64::MAX);
    assert_eq!(week.rows_within(0..u64::MAX), ROWS);
}
