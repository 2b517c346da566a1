use cofit_core::SecureSum;
use cofit_core::sum::LocalSum;

/// A seat at the sum that notes what a curious site would see, and can lose its link.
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
    fn seats(&self) -> usize {
        self.sum.seats()
    }

    fn seat(&self) -> usize {
        self.sum.seat()
    }

    async fn words(&mut self, mine: Vec<i64>) -> Vec<i64> {
        let total = self.sum.words(mine).await;
        self.end_round(8 * total.len()).await;
        total
    }

    async fn reals(&mut self, mine: Vec<f64>) -> Vec<f64> {
        let total = self.sum.reals(mine).await;
        self.reals.push(total.clone());
        self.end_round(64 * total.len()).await;
        total
    }
}
