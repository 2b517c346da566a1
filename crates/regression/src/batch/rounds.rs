//! The two things that a stage can do: ask the site's workers, and add across the sites.

use std::borrow::Borrow;

use cofit_core::{CHUNK_VARIANTS, SecureSum, VariantIndex};

use crate::fixed::Format;
use crate::{Partials, SiteModel, Task, Work, Workers, stall};

pub(crate) struct Rounds<'a, S, W> {
    pub model: &'a SiteModel,
    pub sum: &'a mut S,
    pub workers: &'a mut W,
}

/// One for each chunk of the `requests`.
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

impl<S: SecureSum, W: Workers> Rounds<'_, S, W> {
    /// Returns the answers in the order of the `requests`.
    pub async fn ask<Request, Answer>(
        &mut self,
        requests: Vec<(VariantIndex, Request)>,
        work: fn(Vec<Request>) -> Work,
        answers: fn(Partials) -> Option<Vec<Answer>>,
    ) -> Vec<Answer> {
        self.run(tasks(requests, work), answers).await
    }

    /// Returns the answers in the order of the tasks' variants.
    pub async fn run<Answer>(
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

    /// One round, unless there is nothing to add. Returns each variant's totals.
    pub async fn add(
        &mut self,
        formats: &[impl Borrow<Format> + Sync],
        mine: Vec<Vec<f64>>,
    ) -> Vec<Vec<f64>> {
        let formats: Vec<&Format> = formats.iter().map(Borrow::borrow).collect();
        if !formats.iter().zip(&mine).all(|(format, numbers)| format.holds(numbers)) {
            return stall("a worker's sums are outside their proved range").await;
        }
        let mut words = Vec::with_capacity(formats.iter().map(|format| format.words()).sum());
        formats.iter().zip(mine).for_each(|(format, mine)| format.encode(&mine, &mut words));
        let totals = self.add_words(words).await;
        let mut rest = &totals[..];
        let decode = |format: &Format| {
            format.decode(rest.split_off(..format.words()).expect("the length was checked"))
        };
        formats.into_iter().map(decode).collect()
    }

    pub async fn add_words(&mut self, mine: Vec<i64>) -> Vec<i64> {
        let length = mine.len();
        let totals = if length == 0 { mine } else { self.sum.sum_i64(mine).await };
        if totals.len() == length { totals } else { stall("a total has the wrong length").await }
    }
}
