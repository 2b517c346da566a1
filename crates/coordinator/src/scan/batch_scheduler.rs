//! The pass over the genome that a site set's scans share.
//!
//! An analyst's scans go round together, so that each chunk is read once for all of them. A scan
//! that comes later joins wherever they are, and wraps round. Analysts get equal shares.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use cofit_core::SiteSet;
use tokio::sync::{mpsc, watch};

use super::window::Window;
use crate::lock;

const MAX_JOBS: usize = 1024;

/// One pass for each site set, so that one that waits for a site holds up no other.
#[derive(Default)]
pub struct BatchSchedulers(Mutex<BTreeMap<SiteSet, Weak<BatchScheduler>>>);

#[derive(Default)]
pub struct BatchScheduler {
    state: Mutex<State>,
    /// The newest position that is within the window.
    frontier: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    lanes: BTreeMap<String, AnalystQueue>,
    serial: u64,
    positions: BTreeSet<u64>,
    window: Window,
}

/// One analyst's scans.
#[derive(Default)]
struct AnalystQueue {
    /// `None` while the scan is being admitted.
    members: BTreeMap<u64, Option<Member>>,
    cursor: u32,
    positions: usize,
    jobs: usize,
}

struct Member {
    priority: i32,
    batches: BTreeSet<u32>,
    turns: mpsc::UnboundedSender<BatchPermit>,
}

/// A scan's place in a pass.
pub struct Registration {
    pass: Arc<BatchScheduler>,
    analyst: String,
    id: u64,
}

/// Leave to run one batch. Its room in the window is free when every scan has dropped its turn.
pub struct BatchPermit {
    /// `None` for a batch of hard variants.
    pub batch: Option<u32>,
    position: Arc<WindowSlot>,
}

struct WindowSlot {
    pass: Arc<BatchScheduler>,
    analyst: String,
    serial: u64,
    jobs: usize,
}

impl BatchSchedulers {
    pub fn over(&self, sites: &SiteSet) -> Arc<BatchScheduler> {
        let mut passes = lock(&self.0);
        passes.retain(|_, pass| pass.strong_count() > 0);
        let pass = passes.get(sites).and_then(Weak::upgrade).unwrap_or_default();
        passes.insert(sites.clone(), Arc::downgrade(&pass));
        pass
    }
}

impl BatchScheduler {
    /// An analyst's pass does not set out while a place in it is only reserved, so that scans that
    /// were submitted together stay together.
    pub fn reserve(self: &Arc<Self>, analyst: &str) -> Registration {
        let mut state = lock(&self.state);
        state.serial += 1;
        let id = state.serial;
        state.lanes.entry(analyst.to_owned()).or_default().members.insert(id, None);
        Registration { pass: self.clone(), analyst: analyst.to_owned(), id }
    }

    /// Changes an analyst's lane, and then hands out the turns that there is room for.
    fn update(self: &Arc<Self>, analyst: &str, change: impl FnOnce(&mut State, &str)) {
        let mut grants = Vec::new();
        {
            let mut state = lock(&self.state);
            change(&mut state, analyst);
            let window = state.window.size();
            while state.positions.len() < window
                && let Some((analyst, batch, takers)) = state.next_position()
            {
                grants.push((self.position(&mut state, analyst, takers.len()), batch, takers));
            }
            let frontier = state.positions.iter().nth(window - 1).copied().unwrap_or(state.serial);
            self.frontier.send_if_modified(|old| std::mem::replace(old, frontier) < frontier);
        }
        // Outside the lock, since a turn that cannot be delivered is dropped, and comes back here.
        for (position, batch, takers) in grants {
            let turn = || BatchPermit { batch: Some(batch), position: position.clone() };
            takers.iter().for_each(|taker| drop(taker.send(turn())));
        }
    }

    fn position(
        self: &Arc<Self>,
        state: &mut State,
        analyst: String,
        jobs: usize,
    ) -> Arc<WindowSlot> {
        state.serial += 1;
        state.positions.insert(state.serial);
        let lane = state.lane(&analyst);
        lane.positions += 1;
        lane.jobs += jobs;
        Arc::new(WindowSlot { pass: self.clone(), analyst, serial: state.serial, jobs })
    }
}

impl BatchPermit {
    /// Waits until the turn is within the window, so that after a break the oldest go first.
    pub async fn come_up(&self) {
        let mut frontier = self.position.pass.frontier.subscribe();
        drop(frontier.wait_for(|&frontier| self.position.serial <= frontier).await);
    }

    pub fn count_break(&self) {
        self.position.pass.update(&self.position.analyst, |state, _| state.window.count_break());
    }
}

impl State {
    fn lane(&mut self, analyst: &str) -> &mut AnalystQueue {
        self.lanes.get_mut(analyst).expect("lanes are never removed")
    }

    fn next_position(&mut self) -> Option<(String, u32, Vec<mpsc::UnboundedSender<BatchPermit>>)> {
        if self.lanes.values().map(|lane| lane.jobs).sum::<usize>() >= MAX_JOBS {
            return None;
        }
        let lanes = self.lanes.iter_mut().filter(|(_, lane)| lane.wants_a_turn(&self.window));
        let (analyst, lane) = lanes.min_by_key(|(_, lane)| lane.jobs)?;
        let (batch, takers) = lane.advance()?;
        Some((analyst.clone(), batch, takers))
    }
}

impl AnalystQueue {
    fn wants_a_turn(&self, window: &Window) -> bool {
        let is_gathering = self.positions == 0 && self.members.values().any(Option::is_none);
        let scans = self.next_to_go().count();
        !is_gathering && scans > 0 && self.positions < window.room_for(scans)
    }

    /// The most urgent of the scans that have batches left.
    fn next_to_go(&self) -> impl Iterator<Item = &Member> {
        let left = self.members.values().flatten().filter(|member| !member.batches.is_empty());
        let priority = left.clone().map(|member| member.priority).max();
        left.filter(move |member| Some(member.priority) == priority)
    }

    fn advance(&mut self) -> Option<(u32, Vec<mpsc::UnboundedSender<BatchPermit>>)> {
        let priority = self.next_to_go().next()?.priority;
        let next_from = |from: u32| {
            self.next_to_go().filter_map(|m| m.batches.range(from..).next()).min().copied()
        };
        let batch = next_from(self.cursor).or_else(|| next_from(0))?;
        let takes =
            |member: &mut Member| member.batches.remove(&batch).then(|| member.turns.clone());
        let members = self.members.values_mut().flatten().filter(|m| m.priority == priority);
        let takers: Vec<_> = members.filter_map(takes).collect();
        self.cursor = batch + 1;
        Some((batch, takers))
    }
}

impl Registration {
    /// Each of `batches` comes up once.
    pub fn join(
        &self,
        batches: BTreeSet<u32>,
        priority: i32,
    ) -> mpsc::UnboundedReceiver<BatchPermit> {
        let (turns, receiver) = mpsc::unbounded_channel();
        self.pass.update(&self.analyst, |state, analyst| {
            state.lane(analyst).members.insert(self.id, Some(Member { priority, batches, turns }));
        });
        receiver
    }

    /// A turn outside the pass's order, behind those already given.
    pub fn extra_turn(&self) -> BatchPermit {
        let mut position = None;
        self.pass.update(&self.analyst, |state, analyst| {
            position = Some(self.pass.position(state, analyst.to_owned(), 1));
        });
        BatchPermit { batch: None, position: position.expect("it was just made") }
    }

    pub fn adjust(&self, priority: i32, worker_threads: u32) {
        self.pass.update(&self.analyst, |state, analyst| {
            state.window.worker_threads = worker_threads as usize;
            if let Some(Some(member)) = state.lane(analyst).members.get_mut(&self.id) {
                member.priority = priority;
            }
        });
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut member = None;
        self.pass.update(&self.analyst, |state, analyst| {
            member = state.lane(analyst).members.remove(&self.id)
        });
    }
}

impl Drop for WindowSlot {
    fn drop(&mut self) {
        self.pass.update(&self.analyst, |state, analyst| {
            state.window.count_finished();
            state.positions.remove(&self.serial);
            let lane = state.lane(analyst);
            lane.positions -= 1;
            lane.jobs -= self.jobs;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(turns: &mut mpsc::UnboundedReceiver<BatchPermit>) -> Vec<BatchPermit> {
        std::iter::from_fn(|| turns.try_recv().ok()).collect()
    }

    fn batches(turns: &[BatchPermit]) -> Vec<u32> {
        turns.iter().filter_map(|turn| turn.batch).collect()
    }

    #[tokio::test]
    async fn a_late_scan_joins_the_pass_and_wraps_round() {
        let pass = Arc::new(BatchScheduler::default());
        let (early, all) = (pass.reserve("ana"), (0..20).collect::<BTreeSet<u32>>());
        let mut early_turns = early.join(all.clone(), 0);
        let under_way = take(&mut early_turns);
        let late = pass.reserve("ana");
        let mut late_turns = late.join(all, 0);
        drop(under_way);
        assert_eq!(batches(&take(&mut early_turns)), [16, 17, 18, 19]);
        assert_eq!(batches(&take(&mut late_turns))[..6], [16, 17, 18, 19, 0, 1]);
    }

    #[tokio::test]
    async fn scans_that_go_together_have_few_batches_under_way() {
        let pass = Arc::new(BatchScheduler::default());
        let places: Vec<_> = (0..10).map(|_| pass.reserve("ana")).collect();
        let mut turns: Vec<_> =
            places.iter().map(|place| place.join((0..99).collect(), 0)).collect();
        assert_eq!(batches(&take(&mut turns[0])), [0, 1, 2, 3]);
    }

    #[tokio::test]
    async fn many_scans_of_one_analyst_do_not_starve_anothers() {
        let pass = Arc::new(BatchScheduler::default());
        let crowd: Vec<_> = (0..16).map(|_| pass.reserve("ana")).collect();
        let mut crowd_turns: Vec<_> =
            crowd.iter().map(|place| place.join((0..999).collect(), 0)).collect();
        let under_way: Vec<_> = crowd_turns.iter_mut().map(take).collect();
        let lone = pass.reserve("ben");
        let mut lone_turns = lone.join((0..999).collect(), 0);
        drop(under_way);
        assert!(take(&mut lone_turns).len() >= 14);
    }
}
