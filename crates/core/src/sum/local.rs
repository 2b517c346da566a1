//! Implements [`SecureSum`] within one process, without masks or a network.

use std::sync::{Arc, Mutex};

use futures::channel::oneshot;

use super::{Fields, Forecast, SecureSum};

/// Returns one connected [`LocalSum`] for each of `site_count` sites, in site order.
pub fn local_sums(site_count: usize) -> Vec<LocalSum> {
    let words = Arc::new(Mutex::new(Vec::new()));
    let reals = Arc::new(Mutex::new(Vec::new()));
    let fields = Arc::new(Mutex::new(Vec::new()));
    let for_site = |site_index| LocalSum {
        site_index,
        site_count,
        words: words.clone(),
        fields: fields.clone(),
        reals: reals.clone(),
    };
    (0..site_count).map(for_site).collect()
}

/// One site's handle on an unmasked, in-process sum, for testing the statistics.
///
/// A round completes once every site has contributed, so the sites must run concurrently. It panics
/// if the sites' vectors differ in length or in their forecasts, or an integer total leaves its proved
/// range. Unlike the real sum, it adds floating-point numbers with ordinary rounding.
pub struct LocalSum {
    site_index: usize,
    site_count: usize,
    words: Arc<Mutex<Vec<PendingVector<i64>>>>,
    fields: Arc<Mutex<Vec<PendingVector<Field>>>>,
    reals: Arc<Mutex<Vec<PendingVector<f64>>>>,
}

/// An integer, and the forecast of its total.
type Field = (i64, Forecast);

/// One site's contribution to a round that is still waiting for other sites.
struct PendingVector<T> {
    site_index: usize,
    values: Vec<T>,
    reply: oneshot::Sender<Vec<T>>,
}

impl LocalSum {
    async fn add<T: Copy>(
        &self,
        round: &Mutex<Vec<PendingVector<T>>>,
        values: Vec<T>,
        add: fn(T, T) -> T,
    ) -> Vec<T> {
        let (reply, total) = oneshot::channel();
        {
            let mut round = round.lock().expect("no site panicked");
            round.push(PendingVector { site_index: self.site_index, values, reply });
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

    async fn sum_fields(&mut self, mine: Fields) -> Vec<i64> {
        let mine = mine.iter().collect();
        let add = |(a, forecast): Field, (b, theirs): Field| {
            // A spread may be NaN, which does not equal itself.
            let is_same = forecast == theirs || format!("{forecast:?}") == format!("{theirs:?}");
            assert!(is_same, "sites disagree on a forecast: {forecast:?} and {theirs:?}");
            (a.checked_add(b).expect("the range was proved"), forecast)
        };
        let checked = |(total, forecast): Field| {
            let is_beyond = matches!(forecast, Forecast::AtMost(limit) if total as u64 > limit);
            assert!(!is_beyond, "a total of {total} is not {forecast:?}");
            total
        };
        self.add(&self.fields, mine, add).await.into_iter().map(checked).collect()
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.add(&self.reals, mine, |a, b| a + b).await
    }
}
