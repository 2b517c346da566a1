//! Keeps the scans on one batch in step, so that one order serves them all.
//!
//! Each scan has its own rounds, and they end a little apart. An idle worker would take the first
//! task that came, and decode the chunk again for the next. So tasks wait for their companions.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

/// A coordinator starts the scans' jobs on a batch within about this long.
pub const GATHERING: Duration = Duration::from_millis(25);
/// A companion that takes longer may be waiting for a lost site.
const PATIENCE: Duration = Duration::from_millis(400);

/// By batch.
pub struct Companies<T>(Mutex<BTreeMap<u32, Weak<Company<T>>>>);

struct Company<T> {
    /// From when it is taken that nobody else will join.
    complete: Instant,
    muster: Mutex<Muster<T>>,
    send_off: Box<dyn Fn(Vec<T>) + Send + Sync>,
}

struct Muster<T> {
    /// The companions that are busy with their sums, and will be back with more errands.
    expected: usize,
    held: Vec<T>,
    departures: u64,
}

/// One job's place in a company.
pub struct Companion<T> {
    company: Arc<Company<T>>,
    is_expected: bool,
}

impl<T> Default for Companies<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Companies<T> {
    /// A job without a `batch` goes alone. The first to join says how long the others have.
    pub fn join(
        &self,
        batch: Option<u32>,
        gathering: Duration,
        send_off: impl Fn(Vec<T>) + Send + Sync + 'static,
    ) -> Companion<T> {
        let mut companies = self.0.lock().expect("no holder panicked");
        companies.retain(|_, company| company.strong_count() > 0);
        let known = batch.and_then(|batch| companies.get(&batch)?.upgrade());
        let company = known.unwrap_or_else(|| {
            Arc::new(Company {
                complete: Instant::now() + gathering,
                muster: Mutex::new(Muster { expected: 0, held: Vec::new(), departures: 0 }),
                send_off: Box::new(send_off),
            })
        });
        companies.extend(batch.map(|batch| (batch, Arc::downgrade(&company))));
        company.muster().expected += 1;
        Companion { company, is_expected: true }
    }
}

impl<T> Company<T> {
    fn muster(&self) -> MutexGuard<'_, Muster<T>> {
        self.muster.lock().expect("no holder panicked")
    }

    fn depart_if(&self, is_time: impl FnOnce(&Muster<T>) -> bool) {
        let mut muster = self.muster();
        if !muster.held.is_empty() && is_time(&muster) {
            muster.departures += 1;
            (self.send_off)(std::mem::take(&mut muster.held));
        }
    }

    fn depart_if_all_here(&self) {
        self.depart_if(|muster| muster.expected == 0 && Instant::now() >= self.complete);
    }
}

impl<T> Companion<T> {
    /// Sends the `errands` off with the others', and waits for their `answers`.
    pub async fn go<A>(&mut self, errands: Vec<T>, answers: impl Future<Output = A>) -> A {
        let company = self.company.clone();
        let departures = {
            let mut muster = company.muster();
            muster.held.extend(errands);
            muster.expected -= usize::from(std::mem::take(&mut self.is_expected));
            muster.departures
        };
        let keeping_time = async {
            if Instant::now() < company.complete {
                sleep_until(company.complete).await;
            }
            company.depart_if_all_here();
            sleep(PATIENCE).await;
            company.depart_if(|muster| muster.departures == departures);
            pending().await
        };
        let answers = tokio::select! {
            biased;
            never = keeping_time => never,
            answers = answers => answers,
        };
        company.muster().expected += 1;
        self.is_expected = true;
        answers
    }
}

impl<T> Drop for Companion<T> {
    fn drop(&mut self) {
        self.company.muster().expected -= usize::from(self.is_expected);
        self.company.depart_if_all_here();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

    use super::*;

    type Departures = UnboundedReceiver<Vec<char>>;

    fn join<const N: usize>(batches: [Option<u32>; N]) -> ([Companion<char>; N], Departures) {
        let (companies, (sender, departures)) = (Companies::default(), unbounded_channel());
        let join = |batch| {
            let sender = sender.clone();
            companies.join(batch, GATHERING, move |errands| drop(sender.send(errands)))
        };
        (batches.map(join), departures)
    }

    fn hand_in(mut companion: Companion<char>, errand: char, after: Duration) {
        tokio::spawn(async move {
            sleep(after).await;
            companion.go(vec![errand], pending::<()>()).await;
        });
    }

    #[tokio::test(start_paused = true)]
    async fn errands_on_one_batch_leave_together_and_others_do_not_wait() {
        let ([a, b, c, d], mut departures) = join([Some(7), Some(7), Some(8), None]);
        hand_in(a, 'a', Duration::ZERO);
        hand_in(b, 'b', PATIENCE / 2);
        hand_in(c, 'c', PATIENCE / 8);
        hand_in(d, 'd', PATIENCE / 4);
        for expected in [&['c'][..], &['d'], &['a', 'b']] {
            assert_eq!(departures.recv().await.unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_companion_that_has_finished_is_not_waited_for() {
        let (([a, b], mut departures), start) = (join([Some(7); 2]), Instant::now());
        hand_in(a, 'a', Duration::ZERO);
        sleep(PATIENCE / 2).await;
        drop(b);
        assert_eq!((departures.recv().await.unwrap(), start.elapsed()), (vec!['a'], PATIENCE / 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_companion_that_is_stuck_only_delays() {
        let ([a, _stuck], mut departures) = join([Some(7); 2]);
        hand_in(a, 'a', Duration::ZERO);
        assert_eq!(departures.recv().await.unwrap(), ['a']);
    }
}
