//! The last part of the shared-covariate test, which `null/sharing.rs` describes.
//!
//! If a shared column varies at only some sites, a variant's total with it is a sum over those sites
//! alone. So enough of them must carry the variant.

use cofit_core::{Outcome, Row, SecureSum, VariantIndex};

use super::context::{BatchContext, BatchError};
use crate::Workers;
use crate::null::MIN_VOTERS;

/// The bits that hold one count of sites. Four counts share a word.
const COUNT_BITS: usize = 15;

/// Returns the variants for which enough of each column's voters count in the gate, and gives the
/// others a withheld row. `counts_here` says whether this site counts for a variant.
///
/// It takes no round if the gate has already ensured that.
pub(super) async fn filter<Counts>(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut passed: Vec<(VariantIndex, Counts)>,
    counts_here: impl Fn(&Counts) -> bool,
    rows: &mut Vec<Row>,
) -> Result<Vec<(VariantIndex, Counts)>, BatchError> {
    let votes = &context.model.votes;
    let pack = |four: &[bool]| four.iter().rfold(0, |word, &v| word << COUNT_BITS | i64::from(v));
    let packed: Vec<i64> = votes.chunks(4).map(pack).collect();
    let mine = passed.iter().flat_map(|(_, counts)| {
        let counts_here = i64::from(counts_here(counts));
        packed.iter().map(move |word| counts_here * word)
    });
    let totals = context.add_words(mine.collect()).await?;
    let mut totals = totals.chunks(packed.len().max(1));
    passed.retain(|&(variant, _)| {
        let words = totals.next().unwrap_or_default();
        let voters = |i: usize| (words[i / 4] >> (i % 4 * COUNT_BITS)) & ((1 << COUNT_BITS) - 1);
        let has_enough = (0..votes.len()).all(|column| voters(column) >= MIN_VOTERS.into());
        rows.extend((!has_enough).then_some(Row { variant, outcome: Outcome::Withheld }));
        has_enough
    });
    Ok(passed)
}
