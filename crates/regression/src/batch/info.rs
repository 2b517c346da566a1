//! Computes the imputation quality (INFO) of variants, if an analysis asks for it.

use cofit_core::SecureSum;

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::{GenotypeCoding, Partials, Work, Workers};

/// Sets each variant's INFO: the variance of its dosages divided by 2p(1 - p), the variance of true
/// genotypes in Hardy-Weinberg equilibrium.
pub(super) async fn add_info(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: &mut [GenotypeColumn],
) -> Result<(), BatchError> {
    let requests = columns.iter().map(|c| (c.variant, GenotypeCoding::centred(c.mean))).collect();
    let unpack = |reply| if let Partials::CrossProducts(all) = reply { Some(all) } else { None };
    let products = context.ask(requests, Work::CrossProducts, unpack).await?;
    let layout = |column: &GenotypeColumn| {
        FixedPointLayout::new([column.length * column.length], WordCount::One)
    };
    let layouts: Vec<FixedPointLayout> = columns.iter().map(layout).collect();
    let mine = products.iter().zip(&*columns);
    let mine = mine.map(|(own, it)| vec![own.with_itself + it.weightless.squares_about(it.mean)]);
    let squares = context.add(&layouts, mine.collect()).await?;
    for (GenotypeColumn { calls, counted_calls, .. }, squares) in columns.iter_mut().zip(squares) {
        let expected = 2.0 * calls.alt_frequency * (1.0 - calls.alt_frequency);
        calls.info =
            Some(squares[0] / (f64::from(*counted_calls) * expected)).filter(|i| i.is_finite());
    }
    Ok(())
}
