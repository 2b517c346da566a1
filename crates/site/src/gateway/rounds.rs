//! Connects a job's [rounds](cofit_fitting::rounds) to the gateway's audit log and withdrawal list.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use cofit_core::defence::Defence;
use cofit_core::sum::Fields;
use cofit_core::{Digest, SecureSum};
use cofit_fitting::job_stage::JobStage;
pub(super) use cofit_fitting::rounds::PendingTotal;
use cofit_fitting::rounds::{JobLink, Rounds};
use cofit_protocol::site::{FromSite, Reply};
use cofit_transport::{Precedence, Reservation};
use futures::future::BoxFuture;

use super::audit::AuditedSender;
use super::decline::DeclineReason;
use super::failed_read::FailedRead;
use super::inputs::{self, last_withdrawal};
use super::ledger_withdrawals::LedgerWithdrawals;
use super::row_memory::RowBudget;

/// One job's [`SecureSum`], with the job's place in the gateway.
pub(super) struct RemoteSum {
    pub sender: AuditedSender,
    /// The link that the `rounds` use.
    pub link: Arc<AuditedJobLink>,
    pub rounds: Rounds,
    pub row_budget: Arc<RowBudget>,
    pub ledger_withdrawals: Arc<LedgerWithdrawals>,
}

/// A job's link to its coordinator, on which nothing is uploaded after a withdrawal or a failed read.
pub(super) struct AuditedJobLink {
    sender: AuditedSender,
    pub stage: JobStage,
    /// What the job's rounds depend on, apart from their totals and this site's state.
    subject: Digest,
    /// Whether the subject pins all that the job takes from the site's files.
    pins_its_inputs: bool,
    /// The withdrawal list's last edit when the job began, if the job is one that honours them.
    pub withdrawals: OnceLock<u32>,
    /// Whether the job's uploads give way to those of look-ups.
    pub gives_way: AtomicBool,
}

impl AuditedJobLink {
    pub(super) fn new(
        sender: AuditedSender,
        stage: JobStage,
        subject: Digest,
        pins_its_inputs: bool,
    ) -> Arc<Self> {
        let (withdrawals, gives_way) = Default::default();
        Arc::new(Self { sender, stage, subject, pins_its_inputs, withdrawals, gives_way })
    }

    /// Declines if the withdrawal list has become unreadable or has grown since the job began.
    ///
    /// The job may then hold sums over somebody who has withdrawn. The coordinator starts it again,
    /// and the new job finds out whether that is so.
    async fn check_withdrawals(&self) -> Result<(), DeclineReason> {
        match self.withdrawals.get() {
            Some(&at_start) if last_withdrawal(&self.sender.site).await? != at_start => {
                Err("its withdrawal list has just changed, so its work starts again".into())
            }
            _ => Ok(()),
        }
    }
}

impl JobLink for AuditedJobLink {
    fn coordinator(&self) -> &str {
        &self.sender.coordinator
    }

    fn reply(&self, reply: Reply) {
        let id = self.stage.note_reply(&reply);
        // The job's next upload waits for this one's total.
        let precedence = match reply {
            Reply::Upload { .. } if self.gives_way.load(Relaxed) => Precedence::GivesWay,
            Reply::Upload { .. } => Precedence::Urgent,
            _ => Precedence::InOrder,
        };
        self.sender.send_with(precedence, &FromSite::Reply(id.into(), reply));
    }

    fn reserve(&self, bytes: usize) -> Reservation {
        self.sender.link.reserve(bytes)
    }

    /// The history is left out, since a job shows its state to the other sites in a round of its own.
    fn origin(&self) -> BoxFuture<'_, Digest> {
        Box::pin(async {
            let site = &self.sender.site;
            let inputs = match self.pins_its_inputs || !Defence::UnchangedInputs.is_enabled() {
                true => None,
                false => Some(inputs::stamp(site).await),
            };
            let (program, charter) = (env!("CARGO_PKG_VERSION"), site.charter().fingerprint());
            let job = (self.subject, &site.name);
            Digest::of(
                "cofit saved rounds",
                &(site.history_secret(), program, charter, job, inputs),
            )
        })
    }

    fn check_inputs(&self) -> BoxFuture<'_, Result<(), DeclineReason>> {
        Box::pin(async { FailedRead::of_job().check().and(self.check_withdrawals().await) })
    }
}

/// Lets a job report on its waits while its [`RemoteSum`] is borrowed.
pub(super) struct JobHandle {
    pub sender: AuditedSender,
    pub pending_total: PendingTotal,
    pub is_replaying: Arc<AtomicBool>,
    pub link: Arc<AuditedJobLink>,
}

impl JobHandle {
    /// Sends a reply about the job.
    pub(super) fn reply(&self, reply: Reply) {
        self.link.reply(reply);
    }

    /// Asks the coordinator to start the job afresh, and never returns.
    pub(super) async fn cannot_resume<T>(&self) -> T {
        self.link.cannot_resume();
        std::future::pending().await
    }
}

impl RemoteSum {
    pub(super) fn handle(&self) -> JobHandle {
        JobHandle {
            sender: self.sender.clone(),
            pending_total: self.rounds.pending_total.clone(),
            is_replaying: self.rounds.is_replaying.clone(),
            link: self.link.clone(),
        }
    }

    /// Sends a reply about the job.
    pub(super) fn reply(&self, reply: Reply) {
        self.link.reply(reply);
    }

    /// Tells the coordinator why this site does not finish the job.
    pub(super) fn decline(&self, reason: DeclineReason) {
        self.link.decline(reason);
    }

    /// Waits until this gateway has the decisions of the site's other one, and the ledger has its own.
    pub(super) async fn agree_decisions(&self) -> Result<(), DeclineReason> {
        self.ledger_withdrawals.agree_decisions(&self.sender).await
    }

    /// Waits until the ledger has every withdrawal that this site has read, and returns the last edit.
    pub(super) async fn agree_withdrawals(&self) -> Result<u32, DeclineReason> {
        self.ledger_withdrawals.agree(&self.sender).await
    }
}

impl SecureSum for RemoteSum {
    fn site_count(&self) -> usize {
        self.rounds.site_count()
    }

    fn site_index(&self) -> usize {
        self.rounds.site_index()
    }

    fn sum_i64(&mut self, mine: Vec<i64>) -> impl Future<Output = Vec<i64>> + Send {
        self.rounds.sum_i64(mine)
    }

    fn sum_fields(&mut self, mine: Fields) -> impl Future<Output = Vec<i64>> + Send {
        self.rounds.sum_fields(mine)
    }

    fn sum_f64(&mut self, mine: Vec<f64>) -> impl Future<Output = Vec<f64>> + Send {
        self.rounds.sum_f64(mine)
    }
}
