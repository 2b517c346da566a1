//! The two operations that every stage uses: asking this site's workers, and adding across the
//! sites.

use std::borrow::Borrow;

use cofit_core::{CHUNK_VARIANTS, SecureSum, VariantIndex};

use crate::fixed_point::FixedPointLayout;
use crate::{Partials, SiteModel, Task, Work, Workers, stall};

/// The model, the secure sum and the workers that the stages of one batch share.
pub(crate) struct BatchContext<'a, S, W> {
    pub model: &'a SiteModel,
    pub sum: &'a mut S,
    pub workers: &'a mut W,
}

/// Groups the `requests` into tasks, one for each run of variants in the same chunk.
pub(crate) fn tasks<Request>(
    requests: Vec<(VariantIndex, Request)>,
    work: fn(Vec<Request>) -> Work,
) -> Vec<Task> {
    let (variants, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    let mut requests = requests.into_iter();
    let task = |variants: &[VariantIndex]| Task {
        chunk: variants[0] / CHUNK_VARIANTS,
        variants: variants.into(),
        work: work(requests.by_ref().take(variants.len()).collect()).into(),
    };
    variants.chunk_by(|a, b| a / CHUNK_VARIANTS == b / CHUNK_VARIANTS).map(task).collect()
}

impl<S: SecureSum, W: Workers> BatchContext<'_, S, W> {
    /// Sends the `requests` to the workers, and returns the answers in the same order.
    pub(super) async fn ask<Request, Answer>(
        &mut self,
        requests: Vec<(VariantIndex, Request)>,
        work: fn(Vec<Request>) -> Work,
        answers: fn(Partials) -> Option<Vec<Answer>>,
    ) -> Vec<Answer> {
        self.run(tasks(requests, work), answers).await
    }

    /// Runs the tasks, checks the replies, and returns the answers in the order of the tasks'
    /// variants.
    pub(super) async fn run<Answer>(
        &mut self,
        tasks: Vec<Task>,
        answers: fn(Partials) -> Option<Vec<Answer>>,
    ) -> Vec<Answer> {
        if tasks.is_empty() {
            return Vec::new();
        }
        let replies = self.workers.run(tasks.clone()).await;
        let design = self.model.shape();
        let sound = |(reply, task): (&Partials, &Task)| reply.answers(task, design);
        if replies.len() != tasks.len() || !replies.iter().zip(&tasks).all(sound) {
            return stall("a worker's reply does not answer its task").await;
        }
        replies.into_iter().filter_map(answers).flatten().collect()
    }

    /// Adds each variant's numbers across the sites in one round, and returns each variant's
    /// totals.
    pub(super) async fn add(
        &mut self,
        layouts: &[impl Borrow<FixedPointLayout> + Sync],
        mine: Vec<Vec<f64>>,
    ) -> Vec<Vec<f64>> {
        let layouts: Vec<&FixedPointLayout> = layouts.iter().map(Borrow::borrow).collect();
        if !layouts.iter().zip(&mine).all(|(layout, numbers)| layout.holds(numbers)) {
            return stall("a worker's sums exceed the bounds that correct sums cannot exceed")
                .await;
        }
        let mut words = Vec::with_capacity(layouts.iter().map(|layout| layout.words()).sum());
        layouts.iter().zip(mine).for_each(|(layout, mine)| layout.encode(&mine, &mut words));
        let totals = self.add_words(words).await;
        let mut rest = &totals[..];
        let decode = |layout: &FixedPointLayout| {
            layout.decode(rest.split_off(..layout.words()).expect("the length was checked"))
        };
        layouts.into_iter().map(decode).collect()
    }

    /// Adds `mine` across the sites. It takes no round if `mine` is empty.
    pub(super) async fn add_words(&mut self, mine: Vec<i64>) -> Vec<i64> {
        let length = mine.len();
        let totals = if length == 0 { mine } else { self.sum.sum_i64(mine).await };
        if totals.len() == length { totals } else { stall("a total has the wrong length").await }
    }
}
