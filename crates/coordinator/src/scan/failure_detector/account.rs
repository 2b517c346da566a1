//! Counts the time for which one site has owed one scan an answer that the scan needs.
//!
//! At each tick every site has a [`Debt`]. **The scan waits for the sites with the gravest one, and the
//! tick counts against them.** What then becomes of that time depends on how the debt ends:
//!
//! - No reply makes up for an absence or a decline, so their time stays until the scan advances.
//! - A reply cancels the silence before it, so a slow site gathers no time.
//! - A *setback*, which is a disconnection or a decline, discards the scan's unfinished work. The other
//!   sites then no longer owe their replies. If the site has had a setback before, it owes the work in between.

use std::time::Duration;

use crate::scan::observation::{LastingDebt, SiteActivity};
use crate::scan::waits::WaitCause;
use crate::sites::TICK;

/// The shortest pause before a site that declined is asked again.
pub(super) const MIN_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The longest such pause. It grows to this because each retry makes every site build its model again.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);
/// The longest that a reply or a restart usually takes. The value is a choice.
const MAX_USUAL_WAIT: Duration = Duration::from_secs(10);
/// How long a ready site may be silent, or half of the timeout if that is less, however much it owes
/// from before. A site that has just returned needs this time to answer.
const MAX_EXCUSED_SILENCE: Duration = Duration::from_secs(300);
/// The work that one setback discards counts for at most the timeout divided by this, or for the site's
/// own silence. The scan may have spent that time on another site, so a few restarts must not be enough.
const MIN_SETBACKS_PER_TIMEOUT: u32 = 4;

/// What a site owes a scan, from the lightest debt to the gravest. Paying one does not help the scan
/// while another site has a graver one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Debt {
    /// Its part in the scan's jobs.
    Work,
    /// Its return, as it has just left or declined.
    Return,
    /// The end of an unusually long absence, or of a [`LastingDebt`].
    Lasting,
}

/// What a site has cost the scan since the scan last advanced with it.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Account {
    /// The time that no reply cancels.
    pub lost_time: Duration,
    /// The time for which the present reply has been owed.
    silence: Duration,
    /// The time of the work since the site's last setback, if it has had one.
    since_setback: Option<Duration>,
    /// How long this driver has waited for the scan's plan.
    before_plan: Duration,
    /// How long it has since waited for the site's replies.
    after_plan: Duration,
    /// The length of the site's present absence.
    away_for: Duration,
    /// What is left of the pause after its last decline.
    pause: Duration,
    /// For how much longer it counts as having just rejoined.
    probation: Duration,
    /// Whether a reply was awaited throughout the last tick.
    is_awaited: bool,
    /// Whether the site has been asked for a reply since it last took a job further.
    is_asked: bool,

    // The other fields explain a wait to the analyst.
    pub declined: Option<WaitCause>,
    /// If the site has disconnected after an earlier setback, how long the scan has since waited for others.
    since_flapping: Option<Duration>,
    /// The sum of the long silences that other sites' setbacks have cut short.
    pub interrupted_silence: Duration,
}

fn is_unusual(wait: Duration, timeout: Duration) -> bool {
    wait > usual_wait(timeout)
}

fn usual_wait(timeout: Duration) -> Duration {
    MAX_USUAL_WAIT.min(timeout / 2)
}

impl Account {
    /// Continues a wait that an earlier driver or the queue has counted.
    pub(super) fn resume(&mut self, cause: &WaitCause, waited: Duration) {
        self.lost_time = self.lost_time.max(waited);
        self.since_setback = Some(Duration::ZERO);
        if *cause == WaitCause::Reconnecting {
            self.since_flapping = Some(Duration::ZERO);
        } else if cause.is_decline() {
            self.declined = Some(cause.clone());
        }
    }

    /// Takes the resumed wait for a silence that still goes on.
    pub(super) fn resume_silence(&mut self) {
        self.silence += std::mem::take(&mut self.lost_time);
    }

    /// Returns the account with which a lost site rejoins. It keeps its time, so that failing again costs
    /// no second timeout.
    pub(super) fn carried_over(&self, timeout: Duration) -> Self {
        Self { lost_time: self.owed(), probation: usual_wait(timeout), ..Self::default() }
    }

    /// Returns whether other scans' rows show that the site would serve this scan too. They say nothing about
    /// a decline, nor about a site that has only just rejoined, whose restarts may let only short jobs through.
    pub(super) fn is_cleared_by_others(&self) -> bool {
        self.declined.is_none() && self.probation.is_zero()
    }

    /// Clears the time that the site's absences, and the work that they discarded, have cost.
    pub(super) fn forgive_absences(&mut self) {
        (self.lost_time, self.since_setback) = (Duration::ZERO, None);
    }

    pub(super) fn owed(&self) -> Duration {
        self.lost_time + self.silence
    }

    /// Returns whether the site has a lasting debt to this scan. Its workers may also be stuck on others'
    /// tasks, before this scan has asked for anything.
    fn owes_lastingly(&self, site: &SiteActivity) -> bool {
        site.lasting_debt.is_some_and(|debt| debt == LastingDebt::Elsewhere || self.is_asked)
    }

    pub(super) fn debt(&self, site: &SiteActivity, timeout: Duration) -> Debt {
        match site.unready {
            Some(_) if is_unusual(self.away_for, timeout) => Debt::Lasting,
            None if self.owes_lastingly(site) => Debt::Lasting,
            None if self.pause.is_zero() => Debt::Work,
            _ => Debt::Return,
        }
    }

    /// Notes what the site has answered between two observations.
    pub(super) fn settle(&mut self, before: &SiteActivity, now: &SiteActivity) {
        let mut answers = before.debts.iter().filter(|reply| reply.is_answered()).peekable();
        let (has_replied, has_progressed) =
            (answers.peek().is_some(), answers.any(|reply| reply.is_progress));
        let has_paid = match before.lasting_debt {
            Some(LastingDebt::Elsewhere) => now.lasting_debt != before.lasting_debt,
            // A site whose workers hang can still exchange keys, and repeat its saved rounds.
            _ => has_progressed || (has_replied && now.lasting_debt.is_none()),
        } || now.is_computing;
        self.is_asked = (self.is_asked || !before.debts.is_empty()) && !has_progressed;
        self.is_awaited = (self.owes_lastingly(now) || !before.debts.is_empty()) && !has_paid;
        if !now.needs_workers {
            self.before_plan += TICK;
        } else if !now.debts.is_empty() {
            self.after_plan += TICK;
        }
        if has_paid {
            self.silence = Duration::ZERO;
        }
    }

    /// Lets one tick pass. It counts against the site if the scan `is_waiting` for it.
    pub(super) fn tick(&mut self, site: &SiteActivity, is_waiting: bool) {
        let is_away = site.unready.is_some();
        if is_waiting && (is_away || !self.pause.is_zero()) {
            self.lost_time += TICK;
        } else if is_waiting {
            self.silence += if self.is_awaited { TICK } else { Duration::ZERO };
            self.since_setback = self.since_setback.map(|time| time + TICK);
        } else if !is_away {
            self.since_flapping = self.since_flapping.map(|time| time + TICK);
        }
        self.away_for = if is_away { self.away_for + TICK } else { Duration::ZERO };
        self.pause = self.pause.saturating_sub(TICK);
        self.probation = self.probation.saturating_sub(TICK);
    }

    /// Returns whether the site has owed for longer than `timeout`, and still does.
    ///
    /// A silence from the queue may be about work that this scan does not need. So the site must also
    /// have had time to answer the scan itself.
    pub(super) fn is_overdue(&self, site: &SiteActivity, timeout: Duration) -> bool {
        let excused = MAX_EXCUSED_SILENCE.min(timeout / 2);
        let has_had_time = !site.is_silent_from_before
            || if site.needs_workers {
                is_unusual(self.after_plan, timeout)
            } else {
                self.before_plan > excused
            };
        self.owed() > timeout
            && (site.unready.is_some() || (self.silence > excused && has_had_time))
    }

    pub(super) fn note_disconnection(&mut self, timeout: Duration) {
        self.since_flapping = self.since_setback.and(Some(Duration::ZERO));
        self.away_for = Duration::ZERO;
        self.charge_setback(timeout);
    }

    /// Returns the pause before the site is asked again, or `None` if its time is up.
    pub(super) fn note_decline(&mut self, cause: WaitCause, timeout: Duration) -> Option<Duration> {
        self.charge_setback(timeout);
        self.declined = Some(cause);
        let left = Some(timeout.saturating_sub(self.owed())).filter(|left| !left.is_zero())?;
        let pause = (self.owed() / 4).clamp(MIN_RETRY_PAUSE, MAX_RETRY_PAUSE);
        self.pause = pause.min(left.saturating_add(TICK));
        Some(self.pause)
    }

    /// Charges the site for the work that it has just discarded. A first setback costs nothing, so
    /// that the time owed is never more than the time since the fault began.
    fn charge_setback(&mut self, timeout: Duration) {
        let silence = std::mem::take(&mut self.silence);
        if let Some(discarded) = self.since_setback.replace(Duration::ZERO) {
            self.lost_time += discarded.min(silence.max(timeout / MIN_SETBACKS_PER_TIMEOUT));
        }
    }

    /// Makes the site's next setback a first one.
    pub(super) fn excuse_setbacks(&mut self) {
        self.since_setback = None;
    }

    /// Notes that another site's setback has discarded the question that this one was asked.
    pub(super) fn withdraw_question(&mut self, site: &SiteActivity, timeout: Duration) {
        if !self.owes_lastingly(site) {
            let silence = std::mem::take(&mut self.silence);
            if is_unusual(silence, timeout) {
                self.interrupted_silence += silence;
            }
        }
    }

    /// Returns why the site keeps the scan waiting, if that is worth telling and is no decline.
    pub(super) fn cause(&self, site: &SiteActivity, timeout: Duration) -> Option<WaitCause> {
        let is_recent =
            |since: Duration| since.max(self.away_for).max(self.silence) <= MAX_USUAL_WAIT;
        match &site.unready {
            None | Some(WaitCause::Unreachable | WaitCause::NoWorkers)
                if self.since_flapping.is_some_and(is_recent) =>
            {
                Some(WaitCause::Reconnecting)
            }
            None if is_unusual(self.silence, timeout) => Some(site.silence_cause()),
            None if site.is_computing
                && (!site.debts.is_empty() || site.lasting_debt.is_some()) =>
            {
                Some(WaitCause::Computing)
            }
            cause => cause.clone(),
        }
    }
}
