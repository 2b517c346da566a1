//! Keeps the unfinished rows of one coordinator's batch jobs within a share of the gateway's memory.
//!
//! A row holds sums over the site's own columns between its rounds, and those can take megabytes. The
//! coordinator does not know the columns, and nobody knows in advance which rows need Newton-Raphson rounds.
//! So a job reserves the memory when it asks the workers for the sums.
//!
//! A job that finds no room says so, and the coordinator starts it again later or in smaller parts. It must
//! not wait for room, since two jobs could then wait for each other at different sites. It waits only for
//! [its turn](crate::first_read_turns).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cofit_protocol::room::RowRoom;
use cofit_protocol::site::Reply;
use cofit_regression::{GroupWorkers, Partials, Task, Work};
use cofit_transport::{Reservation, Sender};

use crate::first_read_turns::{FirstReadTurn, FirstReadTurns};
use crate::rounds::JobLink;
use crate::worker_pool::SharedModel;

/// The least budget. The rows of a usual batch should not be divided for less than an idle gateway takes.
const MIN_BUDGET_BYTES: usize = 64 << 20;
/// The most memory of one job. A larger one would keep the workers from other scans for minutes.
const MAX_JOB_BYTES: usize = 512 << 20;
/// The most memory that a coordinator is invited to fill. Its jobs then stay below [`MAX_JOB_BYTES`].
const MAX_OFFERED_BYTES: usize = 4 * MAX_JOB_BYTES;
/// A job gives back its memory, and its place in the coordinator's window, once one in this many rows is left.
pub(crate) const ROWS_PER_ROW_LEFT: usize = 8;
/// The memory that each row of a job reserves on its link, apart from its uploads. It covers the row's counts
/// and its expansion at a dozen columns, as far as the reservation for the uploads does not.
pub const ROW_STATE_BYTES: usize = 256;
/// What is left of that once few rows are unfinished. It covers their results.
const FINISHED_ROW_BYTES: usize = 96;

/// The memory for the rows of all jobs on one link.
pub struct RowBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    /// The order in which the jobs of a first pass take that memory.
    pub turns: FirstReadTurns,
}

impl RowBudget {
    /// Gives rows half of `peer_memory_bytes`. Models, messages and cached sums take the rest.
    pub fn new(peer_memory_bytes: usize) -> Self {
        let (used_bytes, turns) = Default::default();
        Self { max_bytes: MIN_BUDGET_BYTES.max(peer_memory_bytes / 2), used_bytes, turns }
    }

    /// Raises a job's reservation from `held` to `needed` bytes, and returns whether there was room.
    ///
    /// A job takes at most half of what the others leave, so that jobs which wait for a hung site cannot
    /// shut out smaller ones. One that is a single row may take more, since it cannot be divided.
    fn grow(&self, held: usize, needed: usize, is_one_row: bool) -> bool {
        let grown = |used: usize| {
            let free = self.max_bytes.saturating_sub(used - held);
            (needed <= MAX_JOB_BYTES.min(free / 2) || is_one_row && free > self.max_bytes / 2)
                .then_some(used - held + needed)
        };
        needed == held || self.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok()
    }
}

/// Says where some rows reserve their memory.
pub enum RowMemory {
    /// The rows are a batch job's.
    Batch(BatchMemory),
    /// They are part of a job that the coordinator cannot divide, so its link ends if they do not fit.
    Link(Sender, Option<Reservation>),
}

/// One batch job's reservation, which lasts until this is dropped.
pub struct BatchMemory {
    budget: Arc<RowBudget>,
    job: Arc<dyn JobLink>,
    members: Vec<MemberMemory>,
    reserved_bytes: usize,
    on_link: Option<Reservation>,
    has_few_rows_left: bool,
    turn: Option<FirstReadTurn>,
}

struct MemberMemory {
    rows: u64,
    /// The most that its rows have needed for any round.
    bytes: usize,
}

impl BatchMemory {
    /// Starts the reservations of a job whose members have these numbers of `rows`. Its first reads wait
    /// for its `turn`, if it has one.
    pub fn new(
        budget: Arc<RowBudget>,
        job: Arc<dyn JobLink>,
        rows: impl Iterator<Item = u64>,
        turn: Option<FirstReadTurn>,
    ) -> Self {
        let members = Vec::from_iter(rows.map(|rows| MemberMemory { rows, bytes: 0 }));
        let all: u64 = members.iter().map(|member| member.rows).sum();
        let on_link = Some(job.reserve(ROW_STATE_BYTES * all as usize));
        Self { budget, job, members, reserved_bytes: 0, on_link, has_few_rows_left: false, turn }
    }

    /// Waits until the job may take its first reads. The site is not to blame for that time.
    async fn wait_for_turn(&self) {
        if let Some(turn) = self.turn.as_ref().filter(|turn| !turn.is_due()) {
            self.job.reply(Reply::AwaitsOthers(true));
            turn.until_due().await;
            self.job.reply(Reply::AwaitsOthers(false));
        }
    }

    /// Reserves what some members need for their next round, by their index in the job. If there is no
    /// room, this tells the coordinator and never returns.
    async fn reserve(&mut self, needs: impl Iterator<Item = (usize, usize)>) {
        for (index, bytes) in needs {
            self.members[index].bytes = self.members[index].bytes.max(bytes);
        }
        let needed = self.members.iter().map(|member| member.bytes).sum();
        let rows: u64 = self.members.iter().map(|member| member.rows).sum();
        if self.budget.grow(self.reserved_bytes, needed, rows == 1) {
            return self.reserved_bytes = needed;
        }
        let offered = MAX_OFFERED_BYTES.min(self.budget.max_bytes) as u64;
        let room =
            |it: &MemberMemory| RowRoom::of(offered * it.rows.max(1) / it.bytes.max(1) as u64);
        let rooms = self.members.iter().map(room).collect();
        self.job.reply(Reply::NoRoom(rooms));
        std::future::pending().await
    }

    /// Frees most of the reservation, and tells the coordinator, when first only a few `rows` are left.
    fn note_rows_left(&mut self, rows: usize) {
        let all: u64 = self.members.iter().map(|member| member.rows).sum();
        if self.has_few_rows_left || (rows * ROWS_PER_ROW_LEFT) as u64 > all {
            return;
        }
        self.members.iter_mut().for_each(|member| member.bytes /= ROWS_PER_ROW_LEFT);
        let kept = self.members.iter().map(|member| member.bytes).sum();
        self.budget.used_bytes.fetch_sub(self.reserved_bytes - kept, Relaxed);
        (self.reserved_bytes, self.has_few_rows_left) = (kept, true);
        drop((self.on_link.take(), self.turn.take()));
        self.on_link = Some(self.job.reserve(FINISHED_ROW_BYTES * all as usize));
        self.job.reply(Reply::FewRowsLeft);
    }
}

impl Drop for BatchMemory {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.reserved_bytes, Relaxed);
    }
}

/// Workers that are asked for sums only once the gateway has room for them.
pub(crate) struct WorkersWithinMemory<'a, W> {
    pub workers: W,
    pub memory: &'a mut RowMemory,
    /// The model of each member that is being fitted.
    pub models: &'a [Arc<SharedModel>],
    /// The index of each such member in the job.
    pub indices: &'a [usize],
    /// The job's rows that have not been started.
    pub later_rows: usize,
}

impl<W: GroupWorkers> GroupWorkers for WorkersWithinMemory<'_, W> {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let mut bytes = vec![0; self.models.len()];
        for (member, task) in &tasks {
            bytes[*member] += task.fit_bytes(self.models[*member].model.shape());
        }
        match self.memory {
            RowMemory::Batch(job) => {
                if tasks.iter().any(|(_, task)| matches!(task.work(), Work::Expand(_))) {
                    job.wait_for_turn().await;
                }
                job.reserve(self.indices.iter().copied().zip(bytes)).await
            }
            RowMemory::Link(link, reservation) => {
                drop(reservation.take());
                *reservation = Some(link.reserve(bytes.iter().sum()));
            }
        }
        self.workers.run(tasks).await
    }

    fn note_rows_left(&mut self, rows: usize) {
        if let RowMemory::Batch(job) = self.memory {
            job.note_rows_left(rows + self.later_rows);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_jobs_leave_room_for_small_ones_and_one_row_always_gets_its_turn() {
        let (budget, megabytes) = (RowBudget::new(200 << 20), |count: usize| count << 20);
        let admitted = [60, 40, 40, 30, 30, 1].map(|size| budget.grow(0, megabytes(size), false));
        assert_eq!(admitted, [false, true, false, true, false, true]);
        assert!(!budget.grow(0, megabytes(150), true));
        assert!(RowBudget::new(0).grow(0, megabytes(150), true));
    }
}
