use std::sync::{Arc, Mutex};

use futures::channel::oneshot;

use super::SecureSum;

/// Seats at a sum with no masks and no network, for trying the statistics in one process.
pub fn local_sums(site_count: usize) -> Vec<LocalSum> {
    let words = Arc::new(Mutex::new(Vec::new()));
    let reals = Arc::new(Mutex::new(Vec::new()));
    let site_index = |site_index| LocalSum {
        site_index,
        site_count,
        words: words.clone(),
        reals: reals.clone(),
    };
    (0..site_count).map(site_index).collect()
}

pub struct LocalSum {
    site_index: usize,
    site_count: usize,
    words: Arc<Mutex<Vec<Waiting<i64>>>>,
    reals: Arc<Mutex<Vec<Waiting<f64>>>>,
}

struct Waiting<T> {
    site_index: usize,
    values: Vec<T>,
    reply: oneshot::Sender<Vec<T>>,
}

impl LocalSum {
    async fn add<T: Copy>(
        &self,
        round: &Mutex<Vec<Waiting<T>>>,
        values: Vec<T>,
        add: fn(T, T) -> T,
    ) -> Vec<T> {
        let (reply, total) = oneshot::channel();
        {
            let mut round = round.lock().expect("no site panicked");
            round.push(Waiting { site_index: self.site_index, values, reply });
            if round.len() == self.site_count {
                round.sort_by_key(|site| site.site_index);
                let mut total = round[0].values.clone();
                for site in &round[1..] {
                    assert_eq!(site.values.len(), total.len(), "sites disagree on a round's shape");
                    total.iter_mut().zip(&site.values).for_each(|(t, &v)| *t = add(*t, v));
                }
                round.drain(..).for_each(|site| drop(site.reply.send(total.clone())));
            }
        }
        total.await.expect("every site takes part in every round")
    }
}

impl SecureSum for LocalSum {
    fn site_count(&self) -> usize {
        self.site_count
    }

    fn site_index(&self) -> usize {
        self.site_index
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.add(&self.words, mine, |a, b| a.checked_add(b).expect("the range was proved")).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.add(&self.reals, mine, |a, b| a + b).await
    }
}
