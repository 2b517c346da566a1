//! Keeps the Cholesky factor of the history's columns up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::factor::{Factor, Reader};
use super::values::Values;
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Known, View};

/// The distinct columns of the history and then of a job, with their factor.
pub(crate) struct Span {
    pub(super) digests: Vec<ColumnDigest>,
    pub(super) positions: BTreeMap<ColumnDigest, usize>,
    /// How many of the columns are from the history.
    pub(super) history_length: usize,
    pub(super) factor: Arc<Factor>,
}

impl Span {
    pub(super) fn reader(&self, values: &Values) -> impl Reader {
        |position| values.read(self.digests[position])
    }
}

/// Factorises the history followed by `new` columns, and deletes all other stored values.
///
/// Lost values are recomputed. If
/// the site's files no longer yield them, the standard policy goes on without them. Under the strict
/// policy the result is then `None`, and the site cannot vote until a rebuild.
pub(crate) fn update_span(
    view: &View,
    new: &[ColumnDigest],
    evaluator: &Evaluator,
    values: &Values,
) -> Result<Option<Span>, HistoryError> {
    let mut lost: Vec<&Known> =
        view.entries.iter().filter(|k| evaluator.stores(k.entry.spec.role)).collect();
    let mut history: Vec<ColumnDigest> = lost.iter().filter_map(|known| known.current).collect();
    let is_lost = |known: &&Known| known.current.is_some_and(|digest| !values.has(digest));
    lost.retain(is_lost);
    if !evaluator.is_strict() {
        // No scan waits for these, so trying again in every job would only slow each one down.
        lost.retain(|known| known.current.is_some_and(|digest| !values.is_given_up(digest)));
    }
    for with_pending in [false, true] {
        evaluator.recompute(&lost, with_pending);
        lost.retain(is_lost);
    }
    values.check_writes()?;
    if !evaluator.is_strict() {
        lost.drain(..).filter_map(|known| known.current).for_each(|digest| values.give_up(digest));
        history.retain(|&digest| values.has(digest));
    }

    let (mut digests, mut positions) = (Vec::new(), BTreeMap::new());
    let [history_length, _] = [&history[..], new].map(|columns| {
        for &digest in columns {
            positions.entry(digest).or_insert_with(|| {
                digests.push(digest);
                digests.len() - 1
            });
        }
        digests.len()
    });
    values.retain(|digest| positions.contains_key(digest))?;
    if let Some(known) = lost.first() {
        tracing::warn!(
            "the stored values of {} are lost and the files have changed, so this site cannot vote \
             in the distance check; consent to a `cofit history rebuild`",
            known.entry.spec.name
        );
        values.erase_factor()?;
        return Ok(None);
    }

    let factor = values.factor(&digests)?;
    Ok(Some(Span { digests, positions, history_length, factor }))
}
