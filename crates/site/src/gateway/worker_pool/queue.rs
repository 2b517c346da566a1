use std::collections::BTreeMap;

use tokio::time::Instant;

use crate::worker::messages::PinnedChunk;

pub type ErrandId = u64;

/// Errands that one reading of a chunk can serve.
#[derive(Clone)]
pub struct Lot {
    age: u64,
    pub chunk: PinnedChunk,
    pub is_query: bool,
    pub errands: Vec<ErrandId>,
}

impl Lot {
    pub fn new(age: u64, chunk: PinnedChunk, is_query: bool, errand: ErrandId) -> Self {
        Self { age, chunk, is_query, errands: vec![errand] }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.chunk == other.chunk && self.errands.iter().any(|id| other.errands.contains(id))
    }
}

/// Lots by the age of their oldest batch, so that batches under way finish before new ones begin.
#[derive(Default)]
pub struct Queue {
    lots: Lots,
    queries: Lots,
    /// The age under which a chunk's tasks are queued.
    fits: BTreeMap<PinnedChunk, u64>,
}

/// With the time from which each may be handed out.
type Lots = BTreeMap<(u64, PinnedChunk), (Lot, Instant)>;

impl Queue {
    pub fn push(&mut self, mut lot: Lot, mut ripe: Instant) {
        if lot.is_query {
            self.queries.insert((lot.age, lot.chunk), (lot, ripe));
            return;
        }
        let queued = self.fits.get(&lot.chunk).and_then(|&age| self.lots.remove(&(age, lot.chunk)));
        if let Some((queued, queued_ripe)) = queued {
            lot.errands.extend(queued.errands);
            lot.errands.sort_unstable();
            lot.errands.dedup();
            (lot.age, ripe) = (lot.age.min(queued.age), ripe.min(queued_ripe));
        }
        self.fits.insert(lot.chunk, lot.age);
        self.lots.insert((lot.age, lot.chunk), (lot, ripe));
    }

    pub fn pop(
        &mut self,
        now: Instant,
        is_query: bool,
        suits: impl Fn(&Lot) -> bool,
    ) -> Option<Lot> {
        let lots = if is_query { &mut self.queries } else { &mut self.lots };
        let (&key, _) = lots.iter().find(|(_, (lot, ripe))| *ripe <= now && suits(lot))?;
        let (lot, _) = lots.remove(&key)?;
        if !lot.is_query {
            self.fits.remove(&lot.chunk);
        }
        Some(lot)
    }

    pub fn next_ripe(&self, now: Instant) -> Option<Instant> {
        let all = self.lots.values().chain(self.queries.values());
        all.map(|&(_, ripe)| ripe).filter(|&ripe| ripe > now).min()
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&ErrandId) -> bool) {
        for lots in [&mut self.lots, &mut self.queries] {
            lots.retain(|_, (lot, _)| {
                lot.errands.retain(&is_wanted);
                !lot.errands.is_empty()
            });
        }
        self.fits.retain(|&chunk, &mut age| self.lots.contains_key(&(age, chunk)));
    }
}
