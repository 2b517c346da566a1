use IterationBudget::FirstPass;

use super::super::tests::whole_batches as work;
use super::*;

const ONE_PLACE: JobSize = JobSize { places: 1, bytes: usize::MAX };

fn pass_of(scans: impl IntoIterator<Item = ScanWork>) -> Pass {
    pass_of_analysts(scans.into_iter().map(|work| ("analyst".into(), work)))
}

fn pass_of_analysts(scans: impl IntoIterator<Item = (String, ScanWork)>) -> Pass {
    let mut pass = Pass::default();
    for (id, (analyst, work)) in (0..).zip(scans) {
        pass.join(MemberId(id), &analyst, ScanWork { submitted: id, ..work }, Instant::now());
    }
    pass
}

fn next_job(pass: &mut Pass, size: JobSize) -> Option<JobWork> {
    let work = pass.next_batches(size, Duration::ZERO, Instant::now())?;
    pass.add_job(&work, weight_of_part(&work));
    Some(work)
}

fn batches_of(work: &JobWork) -> Vec<u32> {
    work.parts.iter().map(|part| part.1.iter().next().unwrap() / BATCH_VARIANTS).collect()
}

/// Takes up to `count` jobs, and returns the first batch and the members of each.
fn take(pass: &mut Pass, count: usize) -> Vec<(u32, Vec<u64>)> {
    let describe = |work: JobWork| (batches_of(&work)[0], work.members().map(|id| id.0).collect());
    std::iter::from_fn(|| next_job(pass, ONE_PLACE)).take(count).map(describe).collect()
}

#[test]
fn a_late_scan_starts_at_the_cursor_and_wraps_around() {
    let mut pass = pass_of([work(0..4)]);
    assert_eq!(take(&mut pass, 2), [(0, vec![0]), (1, vec![0])]);
    pass.join(MemberId(1), "analyst", ScanWork { submitted: 1, ..work(0..4) }, Instant::now());
    assert_eq!(take(&mut pass, 9), [(2, vec![0, 1]), (3, vec![0, 1]), (0, vec![1]), (1, vec![1])]);
}

#[test]
fn scans_share_the_batches_that_they_have_in_common_and_a_higher_priority_goes_first() {
    let mut pass = pass_of([work(0..2), work(1..3), ScanWork { priority: 1, ..work(7..8) }]);
    assert_eq!(take(&mut pass, 9), [(7, vec![2]), (0, vec![0]), (1, vec![0, 1]), (2, vec![1])]);
}

#[test]
fn scans_beyond_one_job_follow_the_first_ones_without_a_gap() {
    let jobs = take(&mut pass_of((0..70).map(|_| work(0..2))), 9);
    let (first, later) = (Vec::from_iter(0..64), Vec::from_iter(64..70));
    assert_eq!(jobs, [(0, first.clone()), (1, first), (0, later.clone()), (1, later)]);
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
    pass.note_published(MemberId(1), Stage::FIRST_PASS, &[], Instant::now());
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
    let mut jobs = vec![pass.next_batches(ONE_PLACE, Duration::ZERO, Instant::now()).unwrap()];
    jobs.extend(std::iter::from_fn(|| pass.next_deferred(DeferredRoom::Usual, Instant::now())));
    let variants = jobs.into_iter().map(|mut work| work.parts.remove(0).1);
    let expected = [0..200, 200..400, 400..512].map(Selection::from_iter);
    assert_eq!(Vec::from_iter(variants), expected);
}

#[test]
fn a_weeks_jobs_grow_as_far_as_the_window_allows_until_they_near_their_end() {
    let mut pass = pass_of((0..30).map(|_| work(0..150)));
    let places = |pass: &mut Pass, bytes| {
        let work = next_job(pass, JobSize { places: 4, bytes }).unwrap();
        assert_eq!(work.parts.len(), 30 * work.places);
        work.places
    };
    assert_eq!(places(&mut pass, 2 << 20), 1);
    assert_eq!(places(&mut pass, 4 << 20), 2);
    assert_eq!([(); 6].map(|()| places(&mut pass, usize::MAX)), [4, 4, 4, 4, 4, 1]);
}

#[test]
fn a_job_that_wraps_around_lists_each_scans_batches_in_ascending_order() {
    let mut pass = Pass { cursors: [198; 2], ..pass_of([work(0..200), work(0..200)]) };
    let job = next_job(&mut pass, ONE_PLACE).unwrap();
    assert_eq!(batches_of(&job), [0, 1, 198, 199, 0, 1, 198, 199]);
}

#[test]
fn twenty_analysts_with_a_scan_each_get_the_jobs_of_one_with_twenty() {
    let mut of_many = pass_of_analysts((0..20).map(|id| (format!("analyst {id}"), work(0..200))));
    assert_eq!(take(&mut of_many, 999), take(&mut pass_of((0..20).map(|_| work(0..200))), 999));
}

#[test]
fn a_lone_scan_goes_ahead_of_another_analysts_week_with_half_of_the_window() {
    let analyst = |id| if id == 30 { "lone" } else { "week" }.into();
    let jobs = take(&mut pass_of_analysts((0..=30).map(|id| (analyst(id), work(0..9000)))), 100);
    let (lone, week): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| job.1.contains(&30));
    assert!(lone.iter().all(|job| job.1 == [30; 8]) && week.iter().all(|job| job.1.len() == 30));
    assert!((50..=60).contains(&lone.len()), "{} jobs", lone.len());
    assert!(week.iter().map(|job| job.0).eq(0..week.len() as u32));
}

#[test]
fn a_scan_of_one_region_does_not_wait_until_another_analysts_pass_gets_there() {
    let mut pass = pass_of_analysts([("a".into(), work(0..100)), ("b".into(), work(90..92))]);
    let expected = [(0, vec![0]), (90, vec![0, 1]), (91, vec![0, 1]), (92, vec![0])];
    assert_eq!(take(&mut pass, 4), expected);
}

#[test]
fn a_few_deferred_variants_get_a_job_long_before_their_scan_ends() {
    let (mut pass, start) = (pass_of([work(0..9000)]), Instant::now());
    pass.note_published(MemberId(0), Stage::FIRST_PASS, &[5], start);
    let mut rows = |room, seconds| {
        pass.next_deferred(room, start + Duration::from_secs(seconds)).map(|work| work.rows())
    };
    assert_eq!([rows(DeferredRoom::Ample, 9), rows(DeferredRoom::Usual, 10)], [None; 2]);
    assert_eq!([rows(DeferredRoom::Ample, 10), rows(DeferredRoom::Ample, 30)], [Some(1), None]);
}
