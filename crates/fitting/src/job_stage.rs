//! Lets a job's task outlast its epoch, so that a site repeats no work because another site has restarted.
//!
//! When an epoch ends, the coordinator suspends its jobs. A suspended task goes on computing as far as its next
//! round, drops its keys, and waits there. The next attempt gives it a new id and new keys. It then makes the
//! checks of a [replay](super::saved_rounds), and sends exactly what a replay would have sent.

use std::sync::Arc;
use std::time::Duration;

use cofit_masking::MaskingSession;
use cofit_protocol::site::{JobId, Reply};
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a task waits for the next attempt, before it frees its memory and leaves that attempt to replay. It is
/// chosen to outlast the restart of a gateway.
const MAX_SUSPENSION: Duration = Duration::from_secs(120);

/// The stage of one job, which its session and its task share.
#[derive(Clone)]
pub struct JobStage(Arc<watch::Sender<State>>);

struct State {
    stage: Stage,
    /// The id of the attempt whose keys the task has, or had last.
    masked_id: JobId,
    /// The id of the coordinator's newest attempt.
    newest_id: JobId,
    has_signed: bool,
}

enum Stage {
    Running,
    Suspended,
    /// The task has yet to take up this attempt.
    Resumed(Box<NextAttempt>),
    /// The task has declined or been abandoned, and no attempt can go on with it.
    Over,
}

/// What a task needs to go on in another epoch.
pub struct NextAttempt {
    /// The new keys.
    pub masking: MaskingSession,
    /// The number of the first round that the attempt uploads.
    pub first_live_round: u32,
}

impl JobStage {
    /// Returns the stage of a job that has just started under `id`.
    pub fn new(id: JobId) -> Self {
        let state =
            State { stage: Stage::Running, masked_id: id, newest_id: id, has_signed: false };
        Self(watch::Sender::new(state).into())
    }

    /// Notes that the job's epoch has ended.
    pub fn suspend(&self) {
        self.0.send_modify(|state| {
            if !matches!(state.stage, Stage::Over) {
                state.stage = Stage::Suspended;
            }
        });
    }

    /// Gives a suspended task its next attempt.
    ///
    /// # Errors
    ///
    /// Gives the attempt back if the job is not suspended.
    pub fn resume(&self, id: JobId, next: Box<NextAttempt>) -> Result<(), Box<NextAttempt>> {
        let mut outcome = Ok(());
        self.0.send_modify(|state| match state.stage {
            Stage::Suspended => (state.stage, state.newest_id) = (Stage::Resumed(next), id),
            _ => outcome = Err(next),
        });
        outcome
    }

    /// Ends the task if it is suspended, so that it lets go of what another job needs.
    pub fn abandon_if_suspended(&self) {
        self.0.send_if_modified(|state| {
            let is_suspended = matches!(state.stage, Stage::Suspended);
            if is_suspended {
                state.stage = Stage::Over;
            }
            is_suspended
        });
    }

    /// Returns once no attempt can go on with the task.
    pub async fn until_over(&self) {
        let mut state = self.0.subscribe();
        loop {
            let is_suspended = match state.borrow_and_update().stage {
                Stage::Over => return,
                Stage::Suspended => true,
                Stage::Running | Stage::Resumed(_) => false,
            };
            if !is_suspended {
                state.changed().await.ok();
            } else if timeout(MAX_SUSPENSION, state.changed()).await.is_err() {
                self.abandon_if_suspended();
            }
        }
    }

    /// Returns once the attempt whose keys the task has is over.
    pub async fn until_interrupted(&self) {
        self.0.subscribe().wait_for(|state| !matches!(state.stage, Stage::Running)).await.ok();
    }

    /// Returns whether the task's keys are those of the present attempt.
    pub(crate) fn is_running(&self) -> bool {
        matches!(self.0.borrow().stage, Stage::Running)
    }

    /// Waits for the next attempt, and takes it up.
    pub(crate) async fn next_attempt(&self) -> Box<NextAttempt> {
        let (mut changes, mut next) = (self.0.subscribe(), None);
        loop {
            self.0.send_if_modified(|state| {
                match std::mem::replace(&mut state.stage, Stage::Running) {
                    Stage::Resumed(it) => (next, state.masked_id) = (Some(it), state.newest_id),
                    other => state.stage = other,
                }
                false
            });
            match next.take() {
                Some(next) => return next,
                None => changes.changed().await.ok(),
            };
        }
    }

    /// Returns the id of the attempt to which the task's uploads and signature belong.
    pub fn id(&self) -> JobId {
        self.0.borrow().masked_id
    }

    /// Returns whether the task has signed its record, and so holds little else.
    pub fn has_signed(&self) -> bool {
        self.0.borrow().has_signed
    }

    /// Notes that the task sends `reply`, and returns the id under which it must.
    ///
    /// A reply that ends the job goes to the newest attempt. If none is running, the next one replays and finds
    /// the reason again.
    pub fn note_reply(&self, reply: &Reply) -> JobId {
        let mut id = self.id();
        self.0.send_if_modified(|state| {
            match reply {
                Reply::Upload { .. } => {}
                Reply::Finished(_) => state.has_signed = true,
                Reply::AwaitsOthers(_) | Reply::FewRowsLeft | Reply::Steps(_) => {
                    id = state.newest_id
                }
                _ => (id, state.stage) = (state.newest_id, Stage::Over),
            }
            matches!(state.stage, Stage::Over)
        });
        id
    }
}
