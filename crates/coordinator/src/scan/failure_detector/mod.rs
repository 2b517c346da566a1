//! Decides when a scan treats a site as lost, and when the site may rejoin. This is a state machine
//! without I/O, which is given one [`Observation`] a tick.
//!
//! A site is lost when it has owed an answer that the scan needs for longer than the scan's site
//! timeout, and still does. Its [`account`] counts that time, beginning with what it has cost the scan
//! [in the queue](crate::queued_scans). The account starts again when the scan advances with the site, which
//! is when an admission, a plan or some rows reach the ledger, or a plan comes further than ever before.
//!
//! `journal/site-timeout.md` has the reasons.

mod account;

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};

use self::account::{Account, Debt, MIN_RETRY_PAUSE};
use super::observation::{Advances, LastingDebt, Observation, SiteActivity};
use super::waits::{SiteWait, WaitCause};
use crate::sites::TICK;

/// How long a site must stay ready to rejoin after its first loss. Each further loss multiplies the
/// delay by four, up to the seventh, so that a site which keeps failing leaves the others time to work.
const MIN_REJOIN_DELAY: Duration = MIN_RETRY_PAUSE;
/// How much of its timeout a site has left after the scan's driver has restarted, however long it
/// had been away. It may have returned in the meantime, and needs this time to connect.
const RECONNECT_GRACE: Duration = Duration::from_secs(3);

/// Tracks which of one scan's sites are lost.
#[derive(Clone)]
pub(super) struct FailureDetector {
    timeout: Duration,
    sites: BTreeMap<SiteName, SiteLiveness>,
    has_observed: bool,
}

/// What the detector has observed of one site.
#[derive(Clone, Default)]
struct SiteLiveness {
    now: SiteActivity,
    /// Whether the site has been ready at any time since the driver started.
    has_been_ready: bool,
    account: Account,
    loss: Option<Loss>,
    losses: u32,
}

/// Describes a site that has timed out and not yet rejoined.
#[derive(Clone)]
struct Loss {
    cause: WaitCause,
    /// How long the site has been continuously ready since it was last away. A site that was lost
    /// while it looked ready has none, since looking ready then proves nothing. One that declined is quick
    /// to ask again, so its time runs from the scan's first advance without it, or at once after a further loss.
    ready_for: Option<Duration>,
}

impl FailureDetector {
    /// Creates a detector that continues the `earlier` waits of a scan that has now published this many
    /// variants.
    pub(super) fn new(
        sites: &SiteSet,
        timeout: Duration,
        earlier: &[SiteWait],
        published: u64,
    ) -> Self {
        let mut sites: BTreeMap<_, _> =
            sites.iter().map(|site| (site.clone(), SiteLiveness::default())).collect();
        let most = timeout - RECONNECT_GRACE.min(timeout / 2);
        for wait in earlier.iter().filter(|wait| !wait.cause.is_outdated(published)) {
            if let Some(site) = sites.get_mut(&wait.site) {
                site.account.resume(&wait.cause, wait.waited.min(most));
            }
        }
        Self { timeout, sites, has_observed: false }
    }

    /// Clears the accounts of the sites with which the scan has advanced since `before`, and
    /// updates `before`.
    pub(super) fn note_advances(
        &mut self,
        running: &SiteSet,
        before: &mut Advances,
        now: Advances,
    ) {
        if !self.has_observed || (now.own, now.in_queue) == (before.own, before.in_queue) {
            return;
        }
        let before = std::mem::replace(before, now);
        let losses = self.sites.values_mut().filter_map(|site| site.loss.as_mut());
        for loss in losses.filter(|loss| loss.cause.is_decline()) {
            loss.ready_for.get_or_insert_default();
        }
        for (name, site) in self.sites.iter_mut().filter(|(_, site)| site.loss.is_none()) {
            let is_ready = site.now.unready.is_none();
            let has_advanced = now.own != before.own || site.account.is_cleared_by_others();
            // An admission and a plan need no workers, so they show nothing about those.
            let still_owes =
                !site.has_been_ready || site.now.lasting_debt == Some(LastingDebt::Elsewhere);
            if has_advanced && !still_owes && (is_ready || running.contains(name)) {
                site.account = Account::default();
            }
        }
    }

    /// Notes that the scan's plan on `running` has come further than ever before. That makes up for the earlier absences
    /// of each site that is ready, but not for a decline or for the reply that the site now owes.
    pub(super) fn note_plan_progress(&mut self, running: &SiteSet) {
        for (_, site) in self.sites.iter_mut().filter(|(name, _)| running.contains(name)) {
            let is_sound = site.has_been_ready && site.now.unready.is_none() && site.loss.is_none();
            if is_sound && site.account.is_cleared_by_others() {
                site.account.forgive_absences();
            }
        }
    }

    /// Returns whether no site is owed or lost, and none has a past that could count against it.
    pub(super) fn is_clear(&self) -> bool {
        let is_clear = |site: &SiteLiveness| {
            site.loss.is_none() && site.has_been_ready && site.account == Account::default()
        };
        self.has_observed && self.sites.values().all(is_clear)
    }

    /// Returns the most time that any site owes.
    pub(super) fn longest_owed(&self) -> Duration {
        self.sites.values().map(|site| site.account.owed()).max().unwrap_or_default()
    }

    /// Takes the accounts and the losses of the `other` detector, which has watched the same sites since this
    /// one was [clear](Self::is_clear).
    pub(super) fn continue_from(&mut self, other: &Self) {
        for (site, other) in self.sites.values_mut().zip(other.sites.values()) {
            (site.now, site.account) = (other.now.clone(), other.account.clone());
            other.loss.iter().for_each(|loss| site.lose(loss.clone()));
        }
    }

    /// Takes an observation, one [`TICK`] after the last.
    pub(super) fn tick(&mut self, Observation { sites, is_queued }: Observation) {
        let (timeout, mut is_interrupted) = (self.timeout, false);
        let is_first = !std::mem::replace(&mut self.has_observed, true);
        for (site, now) in self.sites.values_mut().zip(sites) {
            is_interrupted |= site.observe(now, is_first, timeout) && site.now.is_in_use;
        }
        if is_interrupted {
            self.withdraw_questions();
        }
        let debt = |site: &SiteLiveness| site.account.debt(&site.now, timeout);
        let gravest = self.sites.values().filter(|site| site.now.is_in_use).map(debt).max();
        for site in self.sites.values_mut() {
            // A queued scan is not asking the site whether it still declines.
            let has_work = site.now.is_in_use && !(is_queued && site.account.declined.is_some());
            let debt = Some(debt(site)).filter(|&debt| debt > Debt::Work || has_work);
            site.tick(debt >= gravest, timeout);
        }
    }

    fn withdraw_questions(&mut self) {
        for site in self.sites.values_mut().filter(|site| site.loss.is_none()) {
            site.account.withdraw_question(&site.now, self.timeout);
        }
    }

    /// Keeps the disconnections so far from being paired with later ones. Call it when the charter
    /// gains an edition or an endorsement, since a gateway reconnects for each edition and new key.
    pub(super) fn excuse_disconnections(&mut self) {
        self.sites.values_mut().for_each(|site| site.account.excuse_setbacks());
    }

    /// Records that a site declined. Returns the pause before asking again, or `None` if it is now
    /// lost.
    pub(super) fn decline(&mut self, site: &SiteName, cause: WaitCause) -> Option<Duration> {
        let Some(site) = self.sites.get_mut(site) else { return Some(MIN_RETRY_PAUSE) };
        let pause = site.account.note_decline(cause.clone(), self.timeout);
        if pause.is_none() {
            site.lose(Loss { cause, ready_for: (site.losses > 0).then_some(Duration::ZERO) });
        }
        self.withdraw_questions();
        pause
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
        for (name, SiteLiveness { account, now, loss, .. }) in &self.sites {
            let (cause, waited) = match (loss, account.cause(now, self.timeout)) {
                (Some(loss), _) => (Some(loss.cause.clone()), self.timeout),
                (None, Some(cause)) if cause.is_silence() || now.unready.is_some() => {
                    (Some(cause), account.owed())
                }
                (None, cause) => (cause, account.lost_time),
            };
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

impl SiteLiveness {
    /// Takes an observation. Returns whether the site has disconnected since the last one, in which case
    /// it counts as away for this tick.
    fn observe(&mut self, now: SiteActivity, is_first: bool, timeout: Duration) -> bool {
        let before = std::mem::replace(&mut self.now, now);
        self.has_been_ready |= self.now.unready.is_none();
        if is_first && self.now.lasting_debt == Some(LastingDebt::Elsewhere) {
            self.account.resume_silence();
        }
        let has_disconnected = !is_first && before.disconnections != self.now.disconnections;
        if has_disconnected {
            self.now.unready.get_or_insert(WaitCause::Unreachable);
        }
        if self.loss.is_none() {
            if has_disconnected {
                self.account.note_disconnection(timeout);
            }
            self.account.settle(&before, &self.now);
        }
        has_disconnected
    }

    fn lose(&mut self, loss: Loss) {
        self.loss = Some(loss);
        self.losses += 1;
    }

    fn tick(&mut self, is_waited_for: bool, timeout: Duration) {
        let away = self.now.unready.as_ref().map(|_| Duration::ZERO);
        if let Some(Loss { ready_for, .. }) = &mut self.loss {
            *ready_for = away.or(ready_for.map(|time| time + TICK));
            if *ready_for >= Some(MIN_REJOIN_DELAY * 4_u32.pow(self.losses.min(7) - 1)) {
                (self.loss, self.account) = (None, self.account.carried_over(timeout));
            }
            return;
        }
        self.account.tick(&self.now, is_waited_for);
        if self.account.is_overdue(&self.now, timeout) {
            let absence = away.and(self.account.cause(&self.now, timeout));
            self.lose(Loss { cause: absence.unwrap_or(self.now.silence_cause()), ready_for: away });
        }
    }
}

#[cfg(test)]
mod tests;
