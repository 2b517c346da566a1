use cofit_core::SecureSum;
use cofit_core::sum::LocalSum;

/// A site index at the sum that notes what a curious site would see, and can lose its link.
pub struct Watched {
    sum: LocalSum,
    pub rounds: usize,
    pub bytes: usize,
    pub reals: Vec<Vec<f64>>,
    /// The round whose total never arrives, and where to say that it has come to that.
    pub cut: Option<(usize, futures::channel::oneshot::Sender<()>)>,
}

impl Watched {
    pub fn new(sum: LocalSum) -> Self {
        Self { sum, rounds: 0, bytes: 0, reals: Vec::new(), cut: None }
    }

    async fn end_round(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.rounds += 1;
        if let Some((_, cut)) = self.cut.take_if(|(round, _)| *round == self.rounds) {
            cut.send(()).unwrap();
            std::future::pending().await
        }
    }
}

impl SecureSum for Watched {
    fn site_count(&self) -> usize {
        self.sum.site_count()
    }

    fn site_index(&self) -> usize {
        self.sum.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        let total = self.sum.sum_i64(mine).await;
        self.end_round(8 * total.len()).await;
        total
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        let total = self.sum.sum_f64(mine).await;
        self.reals.push(total.clone());
        self.end_round(64 * total.len()).await;
        total
    }
}
