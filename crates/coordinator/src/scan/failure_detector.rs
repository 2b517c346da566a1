//! Decides when a scan treats a site as lost, and when the site may rejoin.
//!
//! A site is lost once it has used up the scan's site timeout in one of three ways:
//!
//! - **It is absent.** This counts the time for which it is not ready, and the time between its
//!   disconnections, because each disconnection discards all unfinished work. Only an upload that
//!   takes a job further than ever before resets this count.
//! - **It does not reply,** although every site is ready. Any reply resets this count, and so does
//!   another site's disconnection. A site is therefore never charged for work that another site
//!   made it repeat.
//! - **It declines,** and the scan publishes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};

use super::waits::{SiteWait, WaitCause};
use crate::sites::SiteActivity;

/// The interval between observations. Time is counted in ticks instead of read from a clock, so
/// that a coordinator that was itself paused does not count the pause against the sites.
pub(super) const TICK: Duration = Duration::from_millis(100);
/// How long a site must stay ready to rejoin after its first loss. Each further loss multiplies the
/// delay by four, up to the seventh. This is also the shortest pause after a site declines.
const MIN_REJOIN_DELAY: Duration = Duration::from_millis(500);
/// The longest pause before a site that declined is asked again. The pause grows to this because
/// each retry makes every site build its model again.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);
/// How long a ready site may leave a round unanswered before the scan's status says so.
const MAX_UNREPORTED_WAIT: Duration = Duration::from_secs(10);
/// How much of its timeout a site has left after the scan's driver has restarted, however long it
/// had been away. It may have returned in the meantime, and needs this time to connect.
const RECONNECT_GRACE: Duration = Duration::from_secs(3);

/// Tracks which of one scan's sites are lost.
pub(super) struct FailureDetector {
    timeout: Duration,
    sites: BTreeMap<SiteName, SiteLiveness>,
}

/// What the detector has observed of one site.
#[derive(Default)]
struct SiteLiveness {
    /// The previous observation.
    last: Option<SiteActivity>,
    /// How long the site has been absent since its last useful upload.
    absent: Duration,
    /// How long all sites have been ready since this one last disconnected, unless it has made a
    /// useful upload since. Its next disconnection adds this to `absent`.
    since_disconnection: Option<Duration>,
    /// Whether it has disconnected more than once since its last useful upload.
    is_flapping: bool,
    /// How long it has left a round unanswered while all sites were ready.
    unanswered: Duration,
    lost: Option<Loss>,
    losses: u32,
    declined: Option<DeclineTimer>,
}

/// Describes a site that has timed out and not yet rejoined.
struct Loss {
    cause: WaitCause,
    /// How long the site has been continuously ready again.
    ready_for: Duration,
}

/// Measures how long a site has been declining. The site's uploads for other scans do not reset it.
struct DeclineTimer {
    /// The last decline, with the time that had been waited by then.
    last: SiteWait,
    waited: Duration,
    /// Whether the site declined again after the timeout. It is then lost until the scan is
    /// resumed.
    is_final: bool,
}

impl FailureDetector {
    /// Creates a detector that continues the waits which an earlier driver recorded.
    pub(super) fn new(sites: &SiteSet, timeout: Duration, recorded: &[SiteWait]) -> Self {
        let mut sites: BTreeMap<_, _> =
            sites.iter().map(|site| (site.clone(), SiteLiveness::default())).collect();
        let most = timeout - RECONNECT_GRACE.min(timeout / 2);
        for wait in recorded {
            let Some(site) = sites.get_mut(&wait.site) else { continue };
            let waited = wait.waited.min(most);
            match wait.cause {
                WaitCause::Declined { .. } => {
                    site.declined =
                        Some(DeclineTimer { last: wait.clone(), waited, is_final: false });
                }
                WaitCause::NoReply => site.unanswered = waited,
                _ => site.absent = waited,
            }
        }
        Self { timeout, sites }
    }

    /// Observes every site, one [`TICK`] after the last call. The scan is running on `running`.
    pub(super) fn tick(&mut self, running: &SiteSet, observe: impl Fn(&SiteName) -> SiteActivity) {
        let observed: Vec<_> = self.sites.keys().map(observe).collect();
        let in_use =
            || self.sites.iter().zip(&observed).filter(|((name, _), _)| running.contains(*name));
        let epoch = if in_use().any(|((_, site), now)| site.has_disconnected(now)) {
            EpochState::Broken
        } else if in_use().all(|(_, now)| now.health.is_ready()) {
            EpochState::Running
        } else {
            EpochState::Blocked
        };
        for (site, now) in self.sites.values_mut().zip(observed) {
            site.tick(now, epoch, self.timeout);
        }
    }

    /// Keeps the disconnections so far from being paired with later ones. Call it when the charter
    /// gains an edition or an endorsement, since a gateway reconnects for each edition and new key.
    pub(super) fn excuse_disconnections(&mut self) {
        self.sites.values_mut().for_each(|site| site.since_disconnection = None);
    }

    /// Records that a site declined. Returns the pause before asking again, or `None` if it is now
    /// lost.
    pub(super) fn decline(
        &mut self,
        site: &SiteName,
        reason: String,
        published: u64,
    ) -> Option<Duration> {
        self.note_published(published);
        let declined = &mut self.sites.entry(site.clone()).or_default().declined;
        let waited = declined.take().map_or(Duration::ZERO, |earlier| earlier.waited);
        let left = self.timeout.saturating_sub(waited);
        let cause = WaitCause::Declined { reason, published };
        let last = SiteWait { site: site.clone(), cause, waited };
        *declined = Some(DeclineTimer { last, waited, is_final: left.is_zero() });
        let pause = (waited / 4).clamp(MIN_REJOIN_DELAY, MAX_RETRY_PAUSE);
        (!left.is_zero()).then_some(pause.min(left + TICK))
    }

    /// Forgets the declines that the scan has got past, now that it has published this many
    /// variants.
    pub(super) fn note_published(&mut self, published: u64) {
        for site in self.sites.values_mut() {
            site.declined
                .take_if(|timer| !timer.is_final && timer.last.cause.is_outdated(published));
        }
    }

    pub(super) fn is_lost(&self, site: &SiteName) -> bool {
        self.sites.get(site).is_some_and(|site| {
            site.lost.is_some() || site.declined.as_ref().is_some_and(|timer| timer.is_final)
        })
    }

    /// Returns the sites that keep the scan waiting, and those that are lost.
    pub(super) fn waits(&self) -> Vec<SiteWait> {
        let mut waits = Vec::new();
        for (name, site) in &self.sites {
            let wait = |cause, waited| SiteWait { site: name.clone(), cause, waited };
            waits.extend(match (&site.lost, site.absence_cause()) {
                (Some(loss), _) => Some(wait(loss.cause.clone(), self.timeout)),
                (None, Some(cause)) => Some(wait(cause, site.absent)),
                (None, None) => (site.unanswered > MAX_UNREPORTED_WAIT.min(self.timeout / 2))
                    .then(|| wait(WaitCause::NoReply, site.unanswered)),
            });
            waits.extend(site.declined.as_ref().map(|timer| timer.last.clone()));
        }
        waits
    }

    /// Explains to the analyst why each lost site is lost.
    pub(super) fn describe(&self) -> String {
        let lost = self.waits().into_iter().filter(|wait| self.is_lost(&wait.site));
        let describe = |wait: SiteWait| match wait.cause.is_decline() {
            true => wait.to_string(),
            false => {
                format!("site {} did not respond for over {:?} ({wait})", wait.site, self.timeout)
            }
        };
        lost.map(describe).collect::<Vec<_>>().join("; ")
    }
}

/// Whether the sites that a scan is running on could work during one tick.
#[derive(Clone, Copy, PartialEq)]
enum EpochState {
    Running,
    /// One of them is not ready.
    Blocked,
    /// One of them has just disconnected, so the jobs will start again.
    Broken,
}

impl SiteLiveness {
    fn has_disconnected(&self, now: &SiteActivity) -> bool {
        self.last.as_ref().is_some_and(|last| last.disconnections != now.disconnections)
    }

    fn absence_cause(&self) -> Option<WaitCause> {
        let unready = self.last.as_ref().and_then(|last| WaitCause::of_unready(&last.health));
        match unready {
            None | Some(WaitCause::Unreachable | WaitCause::NoWorkers) if self.is_flapping => {
                Some(WaitCause::Reconnecting)
            }
            cause => cause,
        }
    }

    fn tick(&mut self, now: SiteActivity, epoch: EpochState, timeout: Duration) {
        if let Some(timer) = &mut self.declined {
            timer.waited += TICK;
        }
        let (has_disconnected, is_ready) = (self.has_disconnected(&now), now.health.is_ready());
        let last = self.last.replace(now.clone()).unwrap_or_else(|| now.clone());
        if let Some(loss) = &mut self.lost {
            let is_steady = is_ready && !has_disconnected;
            loss.ready_for = if is_steady { loss.ready_for + TICK } else { Duration::ZERO };
            // The delay grows exponentially. Otherwise a site that looks ready but does no work
            // would rejoin and stall the scan for ever.
            if loss.ready_for >= MIN_REJOIN_DELAY * 4_u32.pow(self.losses.min(7) - 1) {
                let (last, declined) = (self.last.take(), self.declined.take());
                *self = Self { last, declined, losses: self.losses, ..Self::default() };
            }
            return;
        }

        if now.health.useful_uploads != last.health.useful_uploads {
            (self.absent, self.since_disconnection) = (Duration::ZERO, None);
            self.is_flapping = false;
        }
        if has_disconnected {
            let discarded = self.since_disconnection.replace(Duration::ZERO);
            self.is_flapping = discarded.is_some();
            self.absent += discarded.unwrap_or_default();
        }
        if !is_ready {
            self.absent += TICK;
        }
        if epoch == EpochState::Broken || now.replies != last.replies {
            self.unanswered = Duration::ZERO;
        }
        if epoch == EpochState::Running {
            self.since_disconnection = self.since_disconnection.map(|time| time + TICK);
            if now.health.pending_rounds > 0 {
                self.unanswered += TICK;
            }
        }

        let cause = match self.absence_cause() {
            Some(cause) if self.absent > timeout => cause,
            _ if self.unanswered > timeout => WaitCause::NoReply,
            _ => return,
        };
        self.lost = Some(Loss { cause, ready_for: Duration::ZERO });
        self.losses += 1;
    }
}

#[cfg(test)]
mod tests {
    use cofit_protocol::analyst::SiteHealth;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    /// A detector of the sites `a` and `b`, which start ready and idle.
    struct Fixture {
        detector: FailureDetector,
        a: SiteActivity,
        b: SiteActivity,
    }

    impl Fixture {
        fn new(recorded: &[SiteWait]) -> Self {
            let ready = |name: &str| SiteActivity {
                health: SiteHealth {
                    name: name.into(),
                    reachable: true,
                    has_disk_error: false,
                    has_duplicate_gateway: false,
                    worker_threads: 1,
                    pending_rounds: 0,
                    useful_uploads: 0,
                    bytes_up: 0,
                },
                replies: 0,
                disconnections: 0,
            };
            let detector = FailureDetector::new(&Self::sites(), TIMEOUT, recorded);
            Self { detector, a: ready("a"), b: ready("b") }
        }

        fn sites() -> SiteSet {
            ["a", "b"].into_iter().map(SiteName::from).collect()
        }

        fn advance(&mut self, ticks: u32) {
            let observe =
                |site: &SiteName| if site.as_str() == "a" { &self.a } else { &self.b }.clone();
            (0..ticks).for_each(|_| self.detector.tick(&Self::sites(), observe));
        }

        /// Disconnects `b` for this many ticks.
        fn interrupt_b(&mut self, ticks: u32) {
            self.b.disconnections += 1;
            self.b.health.reachable = false;
            self.advance(ticks);
            self.b.health.reachable = true;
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
            fixture.a.health.pending_rounds = 9;
            while fixture.losses() == [0, 0] {
                fixture.advance(14);
                fixture.interrupt_b(ticks_away);
                fixture.advance(1);
            }
            assert_eq!(fixture.losses(), [0, 1]);
            assert!(fixture.detector.describe().contains("site b keeps reconnecting"));
        }
    }

    #[test]
    fn one_short_absence_during_a_slow_round_loses_nobody() {
        let mut fixture = Fixture::new(&[]);
        fixture.a.health.pending_rounds = 1;
        fixture.advance(45);
        fixture.interrupt_b(45);
        fixture.advance(45);
        assert_eq!(fixture.losses(), [0, 0]);
        fixture.advance(10);
        assert_eq!(fixture.losses(), [1, 0]);
    }

    #[test]
    fn restarts_between_useful_uploads_lose_nobody() {
        let mut fixture = Fixture::new(&[]);
        fixture.a.health.pending_rounds = 9;
        for _ in 0..20 {
            fixture.advance(40);
            fixture.a.replies += 1;
            fixture.b.health.useful_uploads += 1;
            fixture.interrupt_b(20);
        }
        assert_eq!(fixture.losses(), [0, 0]);
    }

    #[test]
    fn reconnecting_for_an_edition_and_then_for_a_new_key_loses_nobody() {
        for (is_excused, losses) in [(true, [0, 0]), (false, [0, 1])] {
            let mut fixture = Fixture::new(&[]);
            fixture.advance(1);
            fixture.interrupt_b(1);
            if is_excused {
                fixture.detector.excuse_disconnections();
            }
            fixture.advance(60);
            fixture.interrupt_b(1);
            assert_eq!(fixture.losses(), losses);
        }
    }

    #[test]
    fn a_new_driver_continues_the_timeout() {
        let mut first = Fixture::new(&[]);
        first.interrupt_b(20);
        let mut second = Fixture::new(&first.detector.waits());
        second.interrupt_b(29);
        assert_eq!(second.losses(), [0, 0]);
        second.interrupt_b(2);
        assert_eq!(second.losses(), [0, 1]);
    }

    #[test]
    fn a_declining_site_is_lost_only_if_nothing_is_published_for_the_timeout() {
        let (mut fixture, site) = (Fixture::new(&[]), SiteName::from("a"));
        for (published, is_lost) in [(0, false), (0, false), (9, false), (9, false), (9, true)] {
            let pause = fixture.detector.decline(&site, "its file changed".into(), published);
            assert_eq!((pause.is_none(), fixture.detector.is_lost(&site)), (is_lost, is_lost));
            fixture.a.health.useful_uploads += 1;
            fixture.advance(30);
        }
    }
}
