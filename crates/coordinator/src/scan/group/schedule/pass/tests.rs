use std::ops::Range;

use IterationBudget::FirstPass;

use super::*;

const PATIENCE: Duration = Duration::from_secs(20);

fn work(batches: Range<u32>) -> ScanWork {
    ScanWork {
        batches: batches.collect(),
        variants_of: Box::new(|batch| (batch * BATCH_VARIANTS..).take(512).collect()),
        row_bytes: Box::new(|_| 100),
        priority: 0,
        submitted: 0,
        is_on_trial: false,
    }
}

fn pass_of(scans: impl IntoIterator<Item = ScanWork>) -> Pass {
    let mut pass = Pass::default();
    (0..).zip(scans).for_each(|(id, work)| pass.join(MemberId(id), work, Instant::now()));
    pass
}

/// Takes up to `count` jobs, and returns the batch and the members of each.
fn take(pass: &mut Pass, count: usize) -> Vec<(u32, Vec<u64>)> {
    let next = || {
        let work = pass.next_batch(Instant::now())?;
        pass.add_job(Lane::Batches, &work);
        let batch = work.parts[0].1.iter().next().unwrap() / BATCH_VARIANTS;
        Some((batch, work.members().map(|id| id.0).collect()))
    };
    std::iter::from_fn(next).take(count).collect()
}

#[test]
fn a_late_scan_starts_at_the_cursor_and_wraps_around() {
    let mut pass = pass_of([work(0..4)]);
    assert_eq!(take(&mut pass, 2), [(0, vec![0]), (1, vec![0])]);
    pass.join(MemberId(1), work(0..4), Instant::now());
    assert_eq!(take(&mut pass, 9), [(2, vec![0, 1]), (3, vec![0, 1]), (0, vec![1]), (1, vec![1])]);
}

#[test]
fn scans_share_the_batches_that_they_have_in_common_and_a_higher_priority_goes_first() {
    let mut pass = pass_of([work(0..2), work(1..3), ScanWork { priority: 1, ..work(7..8) }]);
    assert_eq!(take(&mut pass, 9), [(7, vec![2]), (0, vec![0]), (1, vec![0, 1]), (2, vec![1])]);
}

#[test]
fn a_job_takes_several_batches_of_a_few_long_scans_until_they_near_their_end() {
    let sizes = |scans: u32, batches: u32| {
        let jobs = take(&mut pass_of((0..scans).map(|_| work(0..batches))), 999);
        Vec::from_iter(jobs.into_iter().map(|(batch, parts)| (batch, parts.len())))
    };
    assert_eq!(sizes(1, 140)[..3], [(0, 8), (8, 5), (13, 1)]);
    assert_eq!(sizes(1, 140).iter().map(|job| job.1).sum::<usize>(), 140);
    assert_eq!(sizes(3, 140)[..2], [(0, 6), (2, 6)]);
    assert_eq!(sizes(5, 140)[..2], [(0, 5), (1, 5)]);
}

#[test]
fn a_scan_on_trial_shares_no_job_until_one_of_its_own_has_finished() {
    let mut pass = pass_of([work(0..9), ScanWork { is_on_trial: true, ..work(0..9) }]);
    assert_eq!(take(&mut pass, 3), [(0, vec![1]), (0, vec![0]), (1, vec![0])]);
    pass.note_published(MemberId(1), Stage::FIRST_PASS, &[]);
    assert_eq!(take(&mut pass, 1), [(2, vec![0, 1])]);
}

#[test]
fn a_batch_that_is_too_large_for_one_job_is_divided_by_scans() {
    for (usual, worst) in
        [(MAX_JOB_BYTES / 1024, MAX_JOB_BYTES / 1024), (100, MAX_ROUND_BYTES / 1024)]
    {
        let row_bytes = move |budget| if budget == FirstPass { usual } else { worst };
        let heavy = || ScanWork { row_bytes: Box::new(row_bytes), ..work(0..2) };
        let mut pass = pass_of([heavy(), heavy(), heavy()]);
        assert_eq!(take(&mut pass, 3), [(0, vec![0, 1]), (0, vec![2]), (1, vec![0, 1])]);
    }
}

#[test]
fn a_batch_whose_round_would_not_fit_in_a_message_is_divided_by_variants() {
    let row_bytes = Box::new(|_| MAX_ROUND_BYTES / 200);
    let mut pass = pass_of([ScanWork { row_bytes, ..work(0..1) }]);
    let mut jobs = vec![pass.next_batch(Instant::now()).unwrap()];
    jobs.extend(std::iter::from_fn(|| pass.next_deferred(true)));
    let variants = jobs.into_iter().map(|mut work| work.parts.remove(0).1);
    let expected = [0..200, 200..400, 400..512].map(Selection::from_iter);
    assert_eq!(Vec::from_iter(variants), expected);
}

#[test]
fn only_a_new_pass_waits_for_an_admission_and_not_for_ever() {
    let (mut pass, start) = (Pass::default(), Instant::now());
    pass.join(MemberId(0), work(0..9), start);
    pass.reserve(MemberId(1));
    let later = start + PATIENCE;
    assert!(pass.awaits_admission(PATIENCE, start) && !pass.awaits_admission(PATIENCE, later));

    pass.next_batch(later).unwrap();
    pass.join(MemberId(2), work(0..9), later);
    assert!(pass.awaits_admission(PATIENCE, later));
    assert!(!pass.awaits_admission(PATIENCE, later + MAX_PAUSE_AGE));
}
