use super::*;
use crate::sites::Receipt;

/// This is 50 ticks.
const TIMEOUT: Duration = Duration::from_secs(5);

fn decline() -> WaitCause {
    WaitCause::Declined { reason: "its file changed".into(), published: 0 }
}

/// A detector of the sites `a` and `b`, which start ready and owe nothing.
struct Fixture {
    detector: FailureDetector,
    a: SiteActivity,
    b: SiteActivity,
    is_queued: bool,
}

impl Fixture {
    fn new(recorded: &[SiteWait]) -> Self {
        let ready = || SiteActivity { is_in_use: true, ..SiteActivity::default() };
        let detector = FailureDetector::new(&Self::sites(), TIMEOUT, recorded, 0);
        let mut fixture = Self { detector, a: ready(), b: ready(), is_queued: false };
        fixture.wait(1);
        fixture
    }

    fn sites() -> SiteSet {
        ["a", "b"].into_iter().map(SiteName::from).collect()
    }

    fn wait(&mut self, ticks: u32) {
        let sites = vec![self.a.clone(), self.b.clone()];
        let observation = Observation { sites, is_queued: self.is_queued };
        (0..ticks).for_each(|_| self.detector.tick(observation.clone()));
    }

    /// Has `a` owe a new reply, in place of any earlier one, which is abandoned.
    fn ask_a(&mut self) {
        self.a.debts = vec![Receipt::default()];
    }

    /// Disconnects `b` for this many ticks, which also ends the jobs.
    fn interrupt_b(&mut self, ticks: u32) {
        self.b.disconnections += 1;
        self.b.unready = Some(WaitCause::Unreachable);
        self.wait(ticks);
        self.b.unready = None;
    }

    fn advance(&mut self, own: usize, in_queue: usize) {
        let now = Advances { own, in_queue };
        self.detector.note_advances(&Self::sites(), &mut Advances::default(), now);
    }

    /// Has `a` decline, and waits for the pause. Returns whether it is asked again.
    fn decline_a(&mut self) -> bool {
        let pause = self.detector.decline(&"a".into(), decline());
        pause.inspect(|pause| self.wait(pause.div_duration_f64(TICK).ceil() as u32)).is_some()
    }

    fn losses(&self) -> Vec<u32> {
        self.detector.sites.values().map(|site| site.losses).collect()
    }
}

#[test]
fn the_site_that_keeps_restarting_is_lost_and_the_slow_one_is_not() {
    // With no ticks away, the gateway is back before the detector looks again.
    for ticks_away in [0, 1, 10] {
        let mut fixture = Fixture::new(&[]);
        while fixture.losses() == [0, 0] {
            fixture.ask_a();
            fixture.wait(14);
            fixture.interrupt_b(ticks_away);
            fixture.wait(1);
        }
        assert_eq!(fixture.losses(), [0, 1]);
        assert!(fixture.detector.describe().contains("site b keeps reconnecting"));
        assert!(!fixture.detector.describe().contains("site a"));
    }
}

#[test]
fn a_site_that_has_settled_is_not_blamed_while_the_scan_waits_for_another() {
    let mut fixture = Fixture::new(&[]);
    let is_b_blamed = |fixture: &Fixture| {
        fixture.detector.waits().iter().any(|wait| wait.site == SiteName::from("b"))
    };
    fixture.a.unready = Some(WaitCause::Unreachable);
    for restarts in [2, 1] {
        (0..restarts).for_each(|_| fixture.interrupt_b(1));
        fixture.wait(50);
        assert!(is_b_blamed(&fixture));
        fixture.wait(60);
        assert!(!is_b_blamed(&fixture));
    }

    let mut fixture = Fixture::new(&[]);
    fixture.detector.timeout *= 100;
    (0..2).for_each(|_| fixture.interrupt_b(1));
    assert!((0..20).all(|_| fixture.decline_a()));
    assert!(!is_b_blamed(&fixture));
}

#[test]
fn one_short_absence_during_a_slow_round_loses_nobody() {
    let mut fixture = Fixture::new(&[]);
    fixture.ask_a();
    fixture.wait(45);
    fixture.interrupt_b(45);
    fixture.ask_a();
    fixture.wait(45);
    assert_eq!(fixture.losses(), [0, 0]);
    fixture.wait(10);
    assert_eq!(fixture.losses(), [1, 0]);
}

#[test]
fn restarts_between_advances_lose_nobody() {
    for (own, in_queue) in [(1, 0), (0, 1)] {
        let mut fixture = Fixture::new(&[]);
        for _ in 0..20 {
            fixture.ask_a();
            fixture.wait(40);
            fixture.advance(own, in_queue);
            fixture.interrupt_b(20);
        }
        assert_eq!(fixture.losses(), [0, 0]);
    }
}

#[test]
fn absences_add_up_only_while_the_plan_comes_no_further() {
    for (has_progress, losses) in [(true, [0, 0]), (false, [0, 1])] {
        let mut fixture = Fixture::new(&[]);
        for _ in 0..if has_progress { 20 } else { 2 } {
            fixture.interrupt_b(30);
            fixture.wait(3);
            if has_progress {
                fixture.detector.note_plan_progress(&Fixture::sites());
            }
        }
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn other_scans_rows_clear_a_rejoined_site_only_once_it_has_stayed() {
    for (ticks_back, losses) in [(10, [0, 2]), (40, [0, 1])] {
        let mut fixture = Fixture::new(&[]);
        fixture.interrupt_b(60);
        fixture.wait(ticks_back);
        assert!(!fixture.detector.has_losses());
        fixture.advance(0, 1);
        fixture.interrupt_b(1);
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn a_hung_site_is_lost_or_named_although_another_restarts() {
    for (restarts, losses) in [(3, [1, 0]), (5, [0, 1])] {
        let mut fixture = Fixture::new(&[]);
        for _ in 0..restarts {
            fixture.ask_a();
            fixture.wait(30);
            fixture.interrupt_b(1);
        }
        if restarts == 3 {
            fixture.ask_a();
            fixture.wait(52);
        }
        assert_eq!(fixture.losses(), losses);
        assert!(fixture.detector.describe().contains("site a is connected, but has not answered"));
    }
}

#[test]
fn silent_workers_lose_their_site_however_often_another_restarts() {
    // The first task is overdue after 20 ticks. A slow site's workers then answer, and a hung one's do not.
    for (is_hung, losses) in [(true, [1, 0]), (false, [0, 1])] {
        let mut fixture = Fixture::new(&[]);
        for restarts in 0..100 {
            let is_silent = restarts >= 2 && (is_hung || restarts % 3 != 0);
            fixture.a.lasting_debt = is_silent.then_some(LastingDebt::Workers);
            fixture.ask_a();
            fixture.wait(2);
            fixture.a.debts.iter().for_each(Receipt::mark_answered);
            fixture.ask_a();
            fixture.wait(8);
            fixture.interrupt_b(2);
            if fixture.detector.has_losses() {
                break;
            }
        }
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn a_hung_site_is_lost_first_although_the_other_is_nearly_always_away() {
    let mut fixture = Fixture::new(&[]);
    fixture.ask_a();
    fixture.wait(2);
    fixture.a.debts.clear();
    for restarts in 0..20 {
        fixture.a.lasting_debt = (restarts >= 3).then_some(LastingDebt::Workers);
        fixture.interrupt_b(9);
        fixture.wait(1);
        if fixture.detector.has_losses() {
            break;
        }
    }
    assert_eq!(fixture.losses(), [1, 0]);
}

#[test]
fn a_dead_site_is_lost_in_time_although_another_hangs() {
    let mut fixture = Fixture::new(&[]);
    fixture.ask_a();
    fixture.interrupt_b(30);
    fixture.a.lasting_debt = Some(LastingDebt::Workers);
    fixture.b.unready = Some(WaitCause::Unreachable);
    fixture.wait(21);
    assert_eq!(fixture.losses(), [0, 1]);
}

#[test]
fn a_site_whose_workers_hang_is_lost_although_its_gateway_keeps_being_restarted() {
    let mut fixture = Fixture::new(&[]);
    for _ in 0..3 {
        fixture.ask_a();
        fixture.a.lasting_debt = None;
        fixture.wait(2);
        fixture.a.lasting_debt = Some(LastingDebt::Workers);
        fixture.wait(38);
        fixture.a.disconnections += 1;
    }
    assert_eq!(fixture.losses(), [1, 0]);
}

#[test]
fn a_silence_is_passed_on_after_the_silent_workers_have_been_dropped() {
    let mut fixture = Fixture::new(&[]);
    fixture.ask_a();
    fixture.wait(31);
    fixture.a.unready = Some(WaitCause::NoWorkers);
    fixture.wait(10);
    assert_eq!(fixture.detector.waits()[0].waited, 40 * TICK);
}

#[test]
fn a_site_that_stays_away_after_a_restart_is_not_said_to_keep_reconnecting() {
    let mut fixture = Fixture::new(&[]);
    fixture.detector.timeout *= 100;
    fixture.interrupt_b(1);
    fixture.interrupt_b(200);
    assert_eq!(fixture.detector.waits()[0].cause, WaitCause::Unreachable);
}

#[test]
fn only_progress_pays_while_the_workers_are_silent() {
    for (is_progress, losses) in [(true, [0, 0]), (false, [1, 0])] {
        let mut fixture = Fixture::new(&[]);
        for _ in 0..4 {
            fixture.ask_a();
            fixture.a.debts[0].is_progress = is_progress;
            // The workers answer other scans' tasks now and then.
            fixture.a.lasting_debt = None;
            fixture.wait(20);
            fixture.a.lasting_debt = Some(LastingDebt::Workers);
            fixture.wait(20);
            fixture.a.debts[0].mark_answered();
            fixture.wait(1);
            fixture.ask_a();
            fixture.wait(1);
        }
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn silent_workers_cost_nothing_until_the_scan_asks_their_site() {
    let mut fixture = Fixture::new(&[]);
    fixture.a.lasting_debt = Some(LastingDebt::Workers);
    fixture.wait(500);
    assert_eq!(fixture.losses(), [0, 0]);
}

#[test]
fn a_silence_in_another_coordinators_admission_counts_until_it_ends() {
    let mut fixture = Fixture::new(&[]);
    for (ticks, losses) in [(45, [0, 0]), (45, [0, 0]), (55, [1, 0])] {
        fixture.a.lasting_debt = Some(LastingDebt::Elsewhere);
        fixture.wait(ticks);
        assert_eq!(fixture.losses(), losses);
        assert_eq!(fixture.detector.waits()[0].cause, WaitCause::NoReplyElsewhere);
        fixture.a.lasting_debt = None;
        fixture.wait(1);
    }
}

#[test]
fn a_long_computation_is_named_and_costs_no_time_until_it_stalls() {
    let mut fixture = Fixture::new(&[]);
    (fixture.a.is_computing, fixture.b.is_computing) = (true, true);
    fixture.ask_a();
    fixture.wait(500);
    let wait = SiteWait { site: "a".into(), cause: WaitCause::Computing, waited: Duration::ZERO };
    assert_eq!((fixture.detector.waits(), fixture.losses()), (vec![wait], vec![0, 0]));
    fixture.a.is_computing = false;
    fixture.wait(55);
    assert_eq!(fixture.losses(), [1, 0]);
}

#[test]
fn only_a_reply_ends_a_silence() {
    for (answers, losses) in [(false, [1, 0]), (true, [0, 0])] {
        let mut fixture = Fixture::new(&[]);
        for _ in 0..7 {
            fixture.a.debts.iter().filter(|_| answers).for_each(Receipt::mark_answered);
            fixture.ask_a();
            fixture.wait(8);
        }
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn a_hung_site_rejoins_only_after_a_restart_and_gets_no_new_timeout() {
    let (mut fixture, a) = (Fixture::new(&[]), SiteName::from("a"));
    fixture.ask_a();
    fixture.wait(5000);
    assert!(fixture.detector.is_lost(&a) && fixture.losses() == [1, 0]);
    fixture.a.disconnections += 1;
    fixture.wait(6);
    assert!(!fixture.detector.is_lost(&a));
    fixture.wait(26);
    assert_eq!(fixture.losses(), [2, 0]);
}

#[test]
fn reconnecting_for_an_edition_and_then_for_a_new_key_costs_no_work() {
    for (is_excused, losses) in [(true, [0, 0]), (false, [0, 1])] {
        let mut fixture = Fixture::new(&[]);
        fixture.interrupt_b(20);
        if is_excused {
            fixture.detector.excuse_disconnections();
        }
        fixture.wait(60);
        fixture.interrupt_b(20);
        assert_eq!(fixture.losses(), losses);
    }
}

#[test]
fn a_new_driver_continues_the_timeout() {
    let mut first = Fixture::new(&[]);
    first.interrupt_b(20);
    let mut second = Fixture::new(&first.detector.waits());
    second.interrupt_b(28);
    assert_eq!(second.losses(), [0, 0]);
    second.interrupt_b(3);
    assert_eq!(second.losses(), [0, 1]);
}

#[test]
fn a_crash_loop_times_out_although_the_driver_keeps_restarting() {
    let mut fixture = Fixture::new(&[]);
    let is_lost = (0..4).any(|_| {
        fixture = Fixture::new(&fixture.detector.waits());
        for _ in 0..3 {
            fixture.wait(10);
            fixture.interrupt_b(1);
        }
        fixture.losses() == [0, 1]
    });
    assert!(is_lost);
}

#[test]
fn a_declining_site_is_lost_after_the_timeout_whatever_other_scans_do() {
    let (mut fixture, mut declines) = (Fixture::new(&[]), 0);
    while fixture.decline_a() {
        fixture.advance(0, 1);
        declines += 1;
        assert!(declines < 12);
    }
    assert!(declines > 6);
    fixture.wait(5000);
    assert!(fixture.detector.is_lost(&"a".into()));
}

#[test]
fn short_declines_far_apart_lose_nobody() {
    for (is_queued, own_advances, declines) in [(true, 0, 6), (false, 0, 3), (false, 1, 50)] {
        let mut fixture = Fixture::new(&[]);
        fixture.is_queued = is_queued;
        for _ in 0..declines {
            assert!(fixture.decline_a());
            fixture.wait(500);
            fixture.advance(own_advances, 0);
        }
    }
}

#[test]
fn the_longest_timeout_overflows_nothing() {
    let mut detector = FailureDetector::new(&Fixture::sites(), Duration::MAX, &[], 0);
    assert_eq!(detector.decline(&"a".into(), decline()), Some(MIN_REJOIN_DELAY));
}

#[test]
fn a_site_that_was_lost_for_declining_is_asked_again_ever_more_rarely() {
    let (mut fixture, a) = (Fixture::new(&[]), SiteName::from("a"));
    while fixture.decline_a() {}
    for delay in [5, 20, 80] {
        fixture.advance(1, 0);
        fixture.wait(delay - 1);
        assert!(fixture.detector.is_lost(&a));
        fixture.wait(1);
        assert!(!fixture.detector.is_lost(&a));
        assert!(!fixture.decline_a(), "it got a second timeout");
    }
}

#[test]
fn a_site_that_declines_again_is_asked_again_although_the_others_are_stalled() {
    let mut fixture = Fixture::new(&[]);
    while fixture.decline_a() {}
    fixture.advance(1, 0);
    fixture.wait(5);
    assert!(!fixture.decline_a());
    fixture.wait(20);
    assert!(!fixture.detector.has_losses());
}

/// This is an open bug: see `journal/bugs/queued-scan-gives-up-untried.md`.
#[test]
#[should_panic(expected = "lost while it starts the scan")]
fn a_queued_scan_waits_for_workers_that_are_slow_to_start_it() {
    let hour = Duration::from_secs(3600);
    let inherited = SiteWait { site: "a".into(), cause: WaitCause::NoReply, waited: hour };
    let mut fixture = Fixture::new(&[]);
    fixture.detector = FailureDetector::new(&Fixture::sites(), hour, &[inherited], 0);
    (fixture.a.is_silent_from_before, fixture.a.needs_workers) = (true, true);
    fixture.a.lasting_debt = Some(LastingDebt::Elsewhere);
    fixture.ask_a();
    fixture.wait(90);
    assert_eq!(fixture.losses(), [0, 0]);
    fixture.wait(160);
    assert_eq!(fixture.losses(), [0, 0], "the site is lost while it starts the scan");
}
