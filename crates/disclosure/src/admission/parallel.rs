//! Work on many cases at once. No answer depends on how many threads there are.

use rayon::prelude::*;

use super::inquiry::{Case, Inquiry};
use crate::geometry::Span;

/// So short a list is not worth waking other threads for.
const FEW: usize = 48;
/// The cases that one thread takes together.
const BATCH: usize = 8;
/// Bounds the columns that are in memory, and the time until the future can be dropped.
const AT_ONCE: usize = 16 * BATCH;

pub(super) fn map<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
    match items.len() {
        ..=FEW => items.iter().map(work).collect(),
        _ => items.par_iter().with_min_len(BATCH / 2).map(work).collect(),
    }
}

/// Gives `work` a few items at a time, with the spans of their cases.
pub(super) async fn map_spans<T: Sync, U: Send>(
    inquiry: &mut Inquiry<'_>,
    items: &[T],
    case_of: impl Fn(&T) -> &Case + Sync,
    work: impl Fn(&[T], &[Span]) -> Vec<U> + Sync,
) -> Vec<U> {
    let mut answers = Vec::new();
    for items in items.chunks(AT_ONCE) {
        let if_intact = |batch: &[T]| {
            let spans = batch.iter().map(|item| inquiry.span_if_intact(case_of(item)));
            Some(work(batch, &spans.collect::<Option<Vec<_>>>()?))
        };
        let found: Vec<_> = match items.len() {
            ..=FEW => items.chunks(BATCH).map(if_intact).collect(),
            _ => items.par_chunks(BATCH).map(if_intact).collect(),
        };
        for (batch, found) in items.chunks(BATCH).zip(found) {
            // Only this thread may mend the archive.
            answers.extend(found.unwrap_or_else(|| {
                let spans: Vec<_> = batch.iter().map(|item| inquiry.span(case_of(item))).collect();
                work(batch, &spans)
            }));
        }
        tokio::task::yield_now().await;
    }
    answers
}
