mod week;

use cofit_core::CHUNK_VARIANTS;
use cofit_protocol::Selection;

use super::*;

const A: MemberId = MemberId(0);
const B: MemberId = MemberId(1);
/// The number of rounds that a first pass allows in these tests.
const FIRST_PASS_ROUNDS: u32 = 6;
const ROUND: Duration = Duration::from_millis(100);

type Row = (MemberId, VariantIndex);

/// Plays the sites and the ledger. A job takes as long as its slowest row, up to its budget.
struct Sites {
    schedule: Schedule,
    /// The rounds that a row needs, or how any job that has it fails.
    fit: fn(Row) -> Result<u32, JobFailure>,
    /// The rows of scan `A` that a gateway can hold at once, if they are few.
    room_for_a: Option<usize>,
    start: Instant,
    round: u32,
    /// The jobs in an attempt, by the round in which it ends.
    running: BTreeMap<(u32, JobSerial), (u32, Parts)>,
    attempts: usize,
    /// The round in which each row was published.
    published: BTreeMap<Row, u32>,
    freed_slots: Vec<(MemberId, u32)>,
    ended: BTreeMap<MemberId, (u32, Ending)>,
}

fn rows(parts: &Parts) -> impl Iterator<Item = Row> {
    parts.iter().flat_map(|(id, variants)| variants.iter().map(|variant| (*id, variant)))
}

fn pass_key(analyst: &str) -> PassKey {
    PassKey { freeze: Digest::of("a freeze", &()), analyst: analyst.into() }
}

/// Returns the work of a scan that needs every variant of these `batches`.
pub(super) fn whole_batches(batches: std::ops::Range<u32>) -> ScanWork {
    ScanWork {
        batches: batches.collect(),
        variants_per_batch: BATCH_VARIANTS.into(),
        variants_of: Box::new(|at| (at * BATCH_VARIANTS..(at + 1) * BATCH_VARIANTS).collect()),
        row_bytes: Box::new(|_| 100),
        priority: 0,
        submitted: 0,
        is_on_trial: false,
    }
}

fn failed_check() -> JobFailure {
    JobFailure::CheckFailed("the masks do not cancel".into())
}

impl Sites {
    /// Submits scans `A` and `B`, each of this many batches.
    fn new(batches: u32, fit: fn(Row) -> Result<u32, JobFailure>) -> Self {
        let (mut schedule, start) = (Schedule::new(3, Duration::ZERO, None), Instant::now());
        for id in [A, B] {
            schedule.reserve(id, pass_key("analyst"));
            schedule.join(id, ScanWork { submitted: id.0, ..whole_batches(0..batches) }, start);
        }
        let (running, published, ended) = Default::default();
        let freed_slots = Vec::new();
        Self {
            schedule,
            fit,
            room_for_a: None,
            start,
            round: 0,
            running,
            attempts: 0,
            published,
            freed_slots,
            ended,
        }
    }

    fn now(&self) -> Instant {
        self.start + ROUND * self.round
    }

    fn act(&mut self) {
        while let Some(action) = self.schedule.poll(self.now()) {
            match action {
                Action::Attempt { job, budget, parts, confirms_failure } => {
                    assert!(confirms_failure || rows(&parts).count() > 1);
                    if let Some(failure) = self.lack_of_room(&parts) {
                        self.schedule.end_attempt(job, AttemptEnd::Failed(failure), self.now());
                        assert!(!self.schedule.jobs.contains_key(&job), "it would never fit");
                        continue;
                    }
                    let budget = match budget {
                        IterationBudget::FirstPass => FIRST_PASS_ROUNDS,
                        IterationBudget::NewtonRounds(max) => max,
                        IterationBudget::UntilConverged => u32::MAX,
                    };
                    let needed =
                        rows(&parts).map(|row| (self.fit)(row).unwrap_or(1)).max().unwrap();
                    self.running.insert((self.round + needed.min(budget), job), (budget, parts));
                    self.attempts += 1;
                }
                Action::Forget(job) => self.running.retain(|&(_, other), _| other != job),
                Action::FreeSlot(id) => self.freed_slots.push((id, self.round)),
                Action::End(id, ending) => {
                    assert!(self.ended.insert(id, (self.round, ending)).is_none());
                }
            }
        }
    }

    fn lack_of_room(&self, parts: &Parts) -> Option<JobFailure> {
        let (room, running) = (self.room_for_a?, self.running.values().map(|(_, parts)| parts));
        let needed = running.chain([parts]).flat_map(rows).filter(|&(id, _)| id == A).count();
        let room_of = |&(id, _): &_| RowRoom::of(if id == A { room as u64 } else { u64::MAX });
        (needed > room).then(|| JobFailure::NoRoom(parts.iter().map(room_of).collect()))
    }

    /// Runs until both scans have ended.
    fn run(mut self) -> Self {
        self.run_until_idle();
        assert!(self.ended.len() == 2 && self.schedule.jobs.is_empty());
        self
    }

    fn run_until_idle(&mut self) {
        self.act();
        while let Some(((round, job), (budget, parts))) = self.running.pop_first() {
            self.round = round;
            match rows(&parts).find_map(|row| (self.fit)(row).err()) {
                Some(error) => {
                    self.schedule.end_attempt(job, AttemptEnd::Failed(error), self.now())
                }
                None => self.publish(job, budget, &parts),
            }
            self.act();
        }
    }

    fn publish(&mut self, job: JobSerial, budget: u32, parts: &Parts) {
        let mut deferred = Vec::new();
        for (id, variants) in parts {
            let is_deferred = |&variant: &_| (self.fit)((*id, variant)).unwrap() > budget;
            let (later, done): (Vec<_>, Vec<_>) = variants.iter().partition(is_deferred);
            for row in done.into_iter().map(|variant| (*id, variant)) {
                assert!(self.published.insert(row, self.round).is_none(), "{row:?} came twice");
            }
            deferred.push((*id, later));
        }
        self.schedule.end_attempt(job, AttemptEnd::Fitted, self.now());
        self.schedule.end_commit(job, deferred, &[], self.now());
    }

    fn unpublished(&self, batches: u32) -> Vec<Row> {
        let all = vec![
            (A, Selection::all(batches * BATCH_VARIANTS)),
            (B, Selection::all(batches * BATCH_VARIANTS)),
        ];
        rows(&all).filter(|row| !self.published.contains_key(row)).collect()
    }
}

#[test]
fn a_row_waits_for_slower_ones_only_within_its_own_budget() {
    let sites = Sites::new(2, |row| match row {
        (A, 1) => Ok(20),
        (A, 2) => Ok(300),
        (A, 3) => Ok(40_000),
        _ => Ok(3),
    });
    let sites = sites.run();
    let published = [0, 1, 2].map(|variant| sites.published[&(A, variant)]);
    assert_eq!(published, [6, 6 + 64, 6 + 64 + 1024]);
    assert!(matches!(sites.ended[&A], (40_000.., Ending::Finished)));
    assert_eq!(sites.unpublished(2), []);
}

#[test]
fn a_scan_ends_without_waiting_for_the_hard_rows_of_another() {
    let end_of_b = |fit| Sites::new(200, fit).run().ended[&B].0;
    let beside_easy_rows = end_of_b(|row| Ok(if row == (B, 7) { 10 } else { 6 }));
    // Scan A has far more jobs of hard rows than the window takes.
    let beside_hard_rows = end_of_b(|row| match row {
        (A, _) => Ok(1000),
        (B, 7) => Ok(10),
        _ => Ok(6),
    });
    assert_eq!(beside_hard_rows, beside_easy_rows);
}

#[test]
fn a_scan_frees_its_slot_once_it_has_only_deferred_variants_left() {
    let sites = Sites::new(3, |row| Ok(if row == (A, 5) { 5000 } else { 3 })).run();
    assert_eq!(sites.freed_slots, [(A, FIRST_PASS_ROUNDS)]);
}

#[test]
fn only_the_rows_that_fail_alone_are_refused() {
    let sites = Sites::new(3, |row| match row {
        (A, 0 | 700) => Err(failed_check()),
        (A, 701) => Err(JobFailure::Miscomputed("a".into(), "not finite".into())),
        (_, variant) => Ok(if variant % 9 == 0 { 100 } else { 3 }),
    });
    let sites = sites.run();
    assert_eq!(sites.unpublished(3), [(A, 0), (A, 700), (A, 701)]);
    assert!(matches!(sites.ended[&A].1, Ending::WithRefusals(_)));
    assert!(matches!(sites.ended[&B].1, Ending::Finished));
}

#[test]
fn any_number_of_faulty_variants_among_sound_ones_leave_those_their_rows() {
    let fit =
        |(id, variant)| if id == A && variant % 100 == 0 { Err(failed_check()) } else { Ok(3) };
    let faulty = (0..40 * BATCH_VARIANTS).step_by(100).map(|variant| (A, variant));
    assert_eq!(Sites::new(40, fit).run().unpublished(40), Vec::from_iter(faulty));
}

#[test]
fn a_scan_whose_every_variant_fails_stops_soon_and_alone() {
    let sites = Sites::new(100, |(id, _)| if id == A { Err(failed_check()) } else { Ok(3) }).run();
    assert!(matches!(sites.ended[&A].1, Ending::Failed(JobFailure::CheckFailed(_))));
    assert!(matches!(sites.ended[&B].1, Ending::Finished));
    assert!(sites.attempts < 500, "{} attempts", sites.attempts);
}

#[test]
fn a_site_that_miscomputes_every_variant_counts_as_declining() {
    let sites = Sites::new(9, |_| Err(JobFailure::Miscomputed("a".into(), "not finite".into())));
    for (_, ending) in sites.run().ended.values() {
        assert!(matches!(ending, Ending::Failed(JobFailure::Declined(..))), "{ending:?}");
    }
}

#[test]
fn outages_divide_no_job_and_refuse_no_row() {
    let mut sites = Sites::new(1, |_| Ok(3));
    for _ in 0..100 {
        sites.act();
        let ((_, job), _) = sites.running.pop_first().unwrap();
        sites.schedule.end_attempt(job, AttemptEnd::Interrupted, sites.now());
    }
    let sites = sites.run();
    assert_eq!((sites.attempts, sites.unpublished(1)), (101, vec![]));
}

#[test]
fn a_job_runs_again_without_the_scan_that_a_site_declines() {
    let sites = Sites::new(2, |(id, _)| match id {
        A => Err(JobFailure::OfMembers(vec![(0, JobFailure::Declined("a".into(), "no".into()))])),
        _ => Ok(3),
    });
    let sites = sites.run();
    assert!(matches!(sites.ended[&A].1, Ending::Failed(JobFailure::Declined(..))));
    assert!(sites.unpublished(2).iter().all(|&(id, _)| id == A));
}

#[test]
fn a_scan_for_which_a_gateway_has_little_room_ends_without_holding_up_another() {
    let sites = Sites { room_for_a: Some(256), ..Sites::new(40, |_| Ok(3)) }.run();
    assert_eq!(sites.unpublished(40), []);
    assert!(sites.ended.values().all(|(_, ending)| matches!(ending, Ending::Finished)));
    assert!(10 * sites.ended[&B].0 < sites.ended[&A].0);
}

#[test]
fn a_run_of_faulty_variants_leaves_the_sound_ones_among_them_their_rows() {
    let fit = |(id, variant)| if id == A && variant != 500 { Err(failed_check()) } else { Ok(3) };
    assert!(Sites::new(1, fit).run().published.contains_key(&(A, 500)));
}

#[test]
fn a_faulty_region_costs_a_long_scan_no_other_row() {
    fn is_faulty((id, variant): Row) -> bool {
        id == A && (1100..4000).contains(&variant) && variant != 2500
    }
    let sites = Sites::new(40, |row| if is_faulty(row) { Err(failed_check()) } else { Ok(3) });
    assert!(sites.run().unpublished(40).into_iter().all(is_faulty));
}

/// This is an open bug: see `journal/bugs/run-of-refusals-stops-scan.md`.
#[test]
#[should_panic(expected = "sound variants were refused")]
fn a_sound_variant_among_ten_thousand_faulty_ones_gets_its_row() {
    let fit = |(id, variant)| if id == A && variant != 5000 { Err(failed_check()) } else { Ok(3) };
    let sites = Sites::new(20, fit).run();
    assert!(sites.published.contains_key(&(A, 5000)), "sound variants were refused");
}

#[test]
fn a_scan_has_not_finished_if_only_a_later_part_of_its_last_job_defers_a_variant() {
    let mut sites = Sites::new(140, |row| Ok(if row == (A, 600) { 20 } else { 3 }));
    sites.act();
    let ((_, first), job) = sites.running.pop_last().unwrap();
    assert!(rows(&job.1).any(|row| row == (A, 600)));
    sites.running.insert((1000, first), job);
    assert_eq!(sites.run().unpublished(140), []);
}

#[test]
fn a_job_with_few_rows_left_makes_room_until_it_has_to_start_again() {
    let mut sites = Sites::new(100, |_| Ok(3));
    sites.act();
    let first = Vec::from_iter(sites.running.keys().map(|&(_, job)| job));
    first.iter().for_each(|&job| sites.schedule.note_few_rows_left(job));
    sites.act();
    assert_eq!((first.len(), sites.running.len()), (16, 30));
    for (_, job) in std::mem::take(&mut sites.running).into_keys() {
        sites.schedule.end_attempt(job, AttemptEnd::Interrupted, sites.now());
    }
    sites.act();
    assert_eq!(Vec::from_iter(sites.running.keys().map(|&(_, job)| job)), first);
    assert_eq!(sites.run().unpublished(100), []);
}

#[test]
fn only_the_variants_of_an_absent_worker_wait_for_it() {
    let of_worker = |worker| BTreeSet::from_iter((worker..1200).step_by(3));
    let mut sites = Sites::new(300, |(_, variant)| Ok(if variant % 97 == 0 { 20 } else { 3 }));
    sites.act();
    sites.schedule.set_missing_chunks(&of_worker(0) | &of_worker(1));
    for (_, job) in std::mem::take(&mut sites.running).into_keys() {
        sites.schedule.end_attempt(job, AttemptEnd::Returned, sites.now());
    }
    for absent in [2, 1] {
        sites.run_until_idle();
        // The last deferred variants wait a while for those that the parked jobs may defer.
        sites.round += 100;
        sites.run_until_idle();
        let waiting = sites.unpublished(300);
        assert!(waiting.iter().all(|(_, variant)| variant / CHUNK_VARIANTS % 3 < absent));
        assert_eq!(waiting.len() as u32, 2 * 400 * CHUNK_VARIANTS * absent);
        assert!(sites.ended.is_empty());
        sites.schedule.set_missing_chunks(if absent == 2 { of_worker(0) } else { BTreeSet::new() });
    }
    assert_eq!(sites.run().unpublished(300), []);
}
