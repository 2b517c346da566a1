//! Decides when a scan treats a site as lost, and when the site may rejoin. This is a state machine
//! without I/O, which is given one [`Observation`] a tick.
//!
//! A site is lost when it has owed an answer that the scan needs for longer than the scan's site
//! timeout, and still does. That **lost time** starts again when the scan advances with the site, which
//! is when an admission, a plan or some rows reach the ledger. A site owes an answer:
//!
//! - while it is not ready, or during the pause after it has declined;
//! - while it is silent: a reply is awaited, and it sends neither that nor one that is ahead of it. A
//!   reply cancels the silence, so a slow site gathers no lost time. So does another site's setback,
//!   which discards the question, unless the answer is a [`LastingDebt`], and so does a long computation;
//! - between two of its own setbacks, which are disconnections and declines, since each discards its
//!   answers. That does not hold while the scan was waiting for a lasting debt anyway, and the
//!   site with that debt is lost first.
//!
//! `journal/site-timeout.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};

use super::observation::{Advances, LastingDebt, Observation, SiteActivity};
use super::waits::{SiteWait, WaitCause};
use crate::sites::{Receipt, TICK};

/// How long a site must stay ready to rejoin after its first loss. Each further loss multiplies the
/// delay by four, up to the seventh. This is also the shortest pause after a site declines.
const MIN_REJOIN_DELAY: Duration = Duration::from_millis(500);
/// The longest pause before a site that declined is asked again. The pause grows to this because
/// each retry makes every site build its model again.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);
/// How long a ready site may be silent before the scan's status says so.
const MAX_UNREPORTED_SILENCE: Duration = Duration::from_secs(10);
/// How long a ready site may be silent, or half of the timeout if that is less, however much lost
/// time it has from before. A site that has just returned needs this time to answer.
const MAX_EXCUSED_SILENCE: Duration = Duration::from_secs(300);
/// The work that one setback discards counts for at most the timeout divided by this. The scan may
/// have spent that time on another site, so a few restarts must not be enough.
const MIN_SETBACKS_PER_TIMEOUT: u32 = 4;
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
    account: Account,
    loss: Option<Loss>,
    losses: u32,
}

/// What a site has cost the scan since the scan last advanced.
#[derive(Default)]
struct Account {
    /// The lost time, apart from `silence`.
    lost_time: Duration,
    silence: Duration,
    /// Whether the site has been asked for a reply since it last took a job further.
    is_asked: bool,
    /// The sum of the long silences that other sites' setbacks have cut short.
    interrupted_silence: Duration,
    /// How long the scan has been able to work since the site's last setback, if it has had one.
    since_setback: Option<Duration>,
    /// Whether the site has disconnected after an earlier setback.
    is_flapping: bool,
    /// How long the site has been ready since it last disconnected, while the scan was held up.
    idle: Duration,
    /// The site's last decline.
    declined: Option<WaitCause>,
    /// What is left of the pause after that decline.
    pause: Duration,
}

/// Describes a site that has timed out and not yet rejoined.
struct Loss {
    cause: WaitCause,
    /// How long the site has been continuously ready since it was last away. A site that was lost
    /// while it looked ready has none, since looking ready then proves nothing.
    ready_for: Option<Duration>,
}

/// Whether the sites that a scan is running on could work during one tick.
#[derive(Clone, Copy, PartialEq)]
enum ScanActivity {
    Working,
    /// They could, but the scan waits behind other scans.
    Queued,
    /// They could, but one of them owes the scan a [`LastingDebt`].
    Stalled,
    /// One of them is not ready.
    Blocked,
    /// One of them has just disconnected, so the jobs will start again.
    Interrupted,
}

impl FailureDetector {
    /// Creates a detector that continues the waits which an earlier driver recorded, for a scan
    /// that has now published this many variants.
    pub(super) fn new(
        sites: &SiteSet,
        timeout: Duration,
        recorded: &[SiteWait],
        published: u64,
    ) -> Self {
        let mut sites: BTreeMap<_, _> =
            sites.iter().map(|site| (site.clone(), SiteLiveness::default())).collect();
        let most = timeout - RECONNECT_GRACE.min(timeout / 2);
        for wait in recorded.iter().filter(|wait| !wait.cause.is_outdated(published)) {
            let Some(SiteLiveness { account, .. }) = sites.get_mut(&wait.site) else { continue };
            account.lost_time = account.lost_time.max(wait.waited.min(most));
            account.since_setback = Some(Duration::ZERO);
            account.is_flapping |= wait.cause == WaitCause::Reconnecting;
            if wait.cause.is_decline() {
                account.declined = Some(wait.cause.clone());
            }
        }
        Self { timeout, sites }
    }

    /// Clears the lost time of the sites with which the scan has advanced since `before`, and
    /// updates `before`.
    pub(super) fn note_advances(
        &mut self,
        running: &SiteSet,
        before: &mut Advances,
        now: Advances,
    ) {
        let before = std::mem::replace(before, now);
        if (now.own, now.in_queue) == (before.own, before.in_queue) {
            return;
        }
        for (name, site) in self.sites.iter_mut().filter(|(_, site)| site.loss.is_none()) {
            let is_ready = site.last.as_ref().is_some_and(|last| last.unready.is_none());
            // Other scans' rows show that the site works, but not that it accepts this scan.
            let has_advanced = now.own != before.own
                || (now.in_queue != before.in_queue && site.account.declined.is_none());
            if has_advanced && (is_ready || running.contains(name)) {
                site.account = Account::default();
            }
        }
    }

    /// Takes an observation, one [`TICK`] after the last.
    pub(super) fn tick(&mut self, Observation { sites, is_queued }: Observation) {
        let in_use = || self.sites.values().zip(&sites).filter(|(_, now)| now.is_in_use);
        let activity = if in_use().any(|(site, now)| site.has_disconnected(now)) {
            ScanActivity::Interrupted
        } else if in_use().any(|(_, now)| now.unready.is_some()) {
            ScanActivity::Blocked
        } else if in_use().any(|(site, now)| site.owes_lastingly(now)) {
            ScanActivity::Stalled
        } else if is_queued {
            ScanActivity::Queued
        } else {
            ScanActivity::Working
        };
        let is_another_hung =
            in_use().any(|(site, now)| site.owes_lastingly(now) && !site.account.is_flapping);
        let is_held_up = matches!(activity, ScanActivity::Blocked | ScanActivity::Stalled)
            || in_use().any(|(site, _)| !site.account.pause.is_zero());
        for (site, now) in self.sites.values_mut().zip(sites) {
            if site.has_disconnected(&now) || now.unready.is_some() {
                site.account.idle = Duration::ZERO;
            } else if is_held_up {
                site.account.idle += TICK;
            }
            let activity = if now.is_in_use { activity } else { ScanActivity::Blocked };
            site.tick(now, activity, is_another_hung, self.timeout);
        }
    }

    /// Keeps the disconnections so far from being paired with later ones. Call it when the charter
    /// gains an edition or an endorsement, since a gateway reconnects for each edition and new key.
    pub(super) fn excuse_disconnections(&mut self) {
        self.sites.values_mut().for_each(|site| site.account.since_setback = None);
    }

    /// Records that a site declined. Returns the pause before asking again, or `None` if it is now
    /// lost.
    pub(super) fn decline(&mut self, site: &SiteName, cause: WaitCause) -> Option<Duration> {
        // The decline has discarded the work that the other sites were doing.
        let others = self
            .sites
            .iter_mut()
            .filter(|(name, other)| *name != site && other.lasting_debt().is_none());
        others.for_each(|(_, other)| other.account.silence = Duration::ZERO);
        let Some(site) = self.sites.get_mut(site) else { return Some(MIN_REJOIN_DELAY) };
        let account = &mut site.account;
        account.charge_setback(self.timeout);
        account.declined = Some(cause.clone());
        let left = self.timeout.saturating_sub(account.lost_time);
        if left.is_zero() {
            site.lose(cause);
            return None;
        }
        let pause = (account.lost_time / 4).clamp(MIN_REJOIN_DELAY, MAX_RETRY_PAUSE);
        account.pause = pause.min(left.saturating_add(TICK));
        Some(account.pause)
    }

    pub(super) fn has_losses(&self) -> bool {
        self.sites.values().any(|site| site.loss.is_some())
    }

    pub(super) fn is_lost(&self, site: &SiteName) -> bool {
        self.sites.get(site).is_some_and(|site| site.loss.is_some())
    }

    /// Returns the sites that keep the scan waiting, and those that are lost.
    pub(super) fn waits(&self) -> Vec<SiteWait> {
        let mut waits = Vec::new();
        for (name, site @ SiteLiveness { account, .. }) in &self.sites {
            let is_silent = account.silence > unreported_silence(self.timeout);
            let (cause, waited) = match (&site.loss, site.absence_cause()) {
                (Some(loss), _) => (Some(loss.cause.clone()), self.timeout),
                (None, None) if is_silent => {
                    (Some(site.silence_cause()), account.lost_time + account.silence)
                }
                (None, None) if site.owes_a_computation() => {
                    (Some(WaitCause::Computing), account.lost_time)
                }
                (None, cause) => (cause, account.lost_time),
            };
            // The scan cannot advance to show that the site has settled, while it waits for another.
            let has_settled = site.loss.is_none() && account.idle > MAX_UNREPORTED_SILENCE;
            let cause = cause.filter(|cause| !(has_settled && *cause == WaitCause::Reconnecting));
            let declined = account.declined.clone().filter(|last| Some(last) != cause.as_ref());
            let wait = |cause| SiteWait { site: name.clone(), cause, waited };
            waits.extend(cause.into_iter().chain(declined).map(wait));
        }
        waits
    }

    /// Explains to the analyst why each lost site is lost, and names any site that may be hung too.
    pub(super) fn describe(&self) -> String {
        let lost = self.waits().into_iter().filter(|wait| self.is_lost(&wait.site));
        let describe = |wait: SiteWait| match wait.cause.is_decline() {
            true => wait.to_string(),
            false => {
                format!("site {} did not respond for over {:?} ({wait})", wait.site, self.timeout)
            }
        };
        let suspects = self.sites.iter().filter_map(|(name, site)| {
            let (waited, cause) = (site.account.interrupted_silence, WaitCause::NoReply);
            (site.loss.is_none() && waited > self.timeout)
                .then(|| SiteWait { site: name.clone(), cause, waited }.to_string())
        });
        lost.map(describe).chain(suspects).collect::<Vec<_>>().join("; ")
    }
}

fn unreported_silence(timeout: Duration) -> Duration {
    MAX_UNREPORTED_SILENCE.min(timeout / 2)
}

impl Account {
    /// Charges the site for the work that it has just discarded. A first setback costs nothing, so
    /// that the lost time is never more than the time since the fault began.
    fn charge_setback(&mut self, timeout: Duration) {
        let silence = std::mem::take(&mut self.silence);
        if let Some(discarded) = self.since_setback.replace(Duration::ZERO) {
            self.lost_time += discarded.min(silence.max(timeout / MIN_SETBACKS_PER_TIMEOUT));
        }
    }
}

impl SiteLiveness {
    fn has_disconnected(&self, now: &SiteActivity) -> bool {
        self.last.as_ref().is_some_and(|last| last.disconnections != now.disconnections)
    }

    fn lasting_debt(&self) -> Option<LastingDebt> {
        self.last.as_ref()?.lasting_debt
    }

    /// Returns whether the site has a lasting debt that the scan waits for. Its workers may also be
    /// stuck on others' tasks, before this scan has asked for anything.
    fn owes_lastingly(&self, now: &SiteActivity) -> bool {
        now.lasting_debt.is_some_and(|debt| match debt {
            LastingDebt::Workers => self.account.is_asked,
            LastingDebt::Admission => true,
        })
    }

    fn owes_a_computation(&self) -> bool {
        let last = self.last.as_ref().filter(|last| last.is_computing);
        last.is_some_and(|last| !last.debts.is_empty() || last.lasting_debt.is_some())
    }

    fn silence_cause(&self) -> WaitCause {
        match self.lasting_debt() {
            Some(LastingDebt::Admission) => WaitCause::NoReplyElsewhere,
            Some(LastingDebt::Workers) | None => WaitCause::NoReply,
        }
    }

    fn absence_cause(&self) -> Option<WaitCause> {
        let unready = self.last.as_ref().and_then(|last| last.unready.clone());
        let is_reconnecting = self.account.is_flapping
            && self.account.silence <= MAX_UNREPORTED_SILENCE
            && matches!(unready, None | Some(WaitCause::Unreachable | WaitCause::NoWorkers));
        if is_reconnecting { Some(WaitCause::Reconnecting) } else { unready }
    }

    fn lose(&mut self, cause: WaitCause) {
        let looks_ready = cause.is_decline() || cause == self.silence_cause();
        self.account.lost_time += std::mem::take(&mut self.account.silence);
        self.loss = Some(Loss { cause, ready_for: (!looks_ready).then_some(Duration::ZERO) });
        self.losses += 1;
    }

    fn tick(
        &mut self,
        now: SiteActivity,
        activity: ScanActivity,
        is_another_hung: bool,
        timeout: Duration,
    ) {
        let (has_disconnected, is_ready) = (self.has_disconnected(&now), now.unready.is_none());
        let is_away = has_disconnected || !is_ready;
        let (lasting_debt, owes_lastingly) = (now.lasting_debt, self.owes_lastingly(&now));
        let is_computing = now.is_computing;
        let last = self.last.replace(now).unwrap_or_default();
        // A site whose workers hang can still exchange keys, and repeat its saved rounds.
        let pays = |reply: &&Receipt| reply.is_progress || lasting_debt.is_none();
        let has_answered = last.debts.iter().filter(pays).any(Receipt::is_answered)
            || (last.lasting_debt == Some(LastingDebt::Admission) && lasting_debt.is_none());
        if let Some(Loss { ready_for, .. }) = &mut self.loss {
            *ready_for = if is_away { Some(Duration::ZERO) } else { ready_for.map(|t| t + TICK) };
            // The delay grows exponentially, so that a site which keeps failing leaves the others
            // time to work. The site keeps its lost time until the scan has advanced with it.
            if *ready_for >= Some(MIN_REJOIN_DELAY * 4_u32.pow(self.losses.min(7) - 1)) {
                self.loss = None;
                self.account = Account { lost_time: self.account.lost_time, ..Account::default() };
            }
            return;
        }

        let account = &mut self.account;
        account.is_asked = (account.is_asked || !last.debts.is_empty())
            && !last.debts.iter().any(|reply| reply.is_progress && reply.is_answered());
        if has_disconnected {
            account.is_flapping = account.since_setback.is_some();
            account.charge_setback(timeout);
        }
        if (activity == ScanActivity::Interrupted && !owes_lastingly) || has_answered {
            let silence = std::mem::take(&mut account.silence);
            if activity == ScanActivity::Interrupted && silence > unreported_silence(timeout) {
                account.interrupted_silence += silence;
            }
        }
        if !is_ready || !account.pause.is_zero() {
            account.lost_time += TICK;
            account.pause = account.pause.saturating_sub(TICK);
        } else {
            let is_awaited = !last.debts.is_empty()
                && !matches!(activity, ScanActivity::Blocked | ScanActivity::Interrupted);
            if is_computing {
                account.silence = Duration::ZERO;
            } else if owes_lastingly || (is_awaited && !has_answered) {
                account.silence += TICK;
            }
            // A queued scan is not asking the site whether it still declines.
            let is_queued = activity == ScanActivity::Queued && account.declined.is_none();
            if activity == ScanActivity::Working || is_queued {
                account.since_setback = account.since_setback.map(|time| time + TICK);
            }
        }

        let Account { lost_time, silence, is_flapping, .. } = *account;
        // A site that keeps coming back might have given its answers, if the hung one had.
        let may_be_lost = !(is_flapping && is_another_hung);
        if is_away && lost_time > timeout && may_be_lost {
            self.lose(self.absence_cause().unwrap_or(WaitCause::Unreachable));
        } else if silence > MAX_EXCUSED_SILENCE.min(timeout / 2) && lost_time + silence > timeout {
            self.lose(self.silence_cause());
        }
    }
}

#[cfg(test)]
mod tests;
