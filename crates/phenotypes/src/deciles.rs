//! Computes the labels of a categorical covariate, which may be `decile(COLUMN)`.

use cofit_core::{are_tied, decile_argument};

use crate::{PhenotypeTable, TableError};

/// The number of a decile covariate's levels, whose labels start at 1.
const DECILES: usize = 10;

/// Returns the levels that the named covariate has whatever the data, if it has any.
pub(crate) fn fixed_levels(name: &str) -> Option<Vec<String>> {
    decile_argument(name).map(|_| (1..=DECILES).map(|it| it.to_string()).collect())
}

/// Returns each sample's label of a shared categorical covariate.
///
/// Deciles are those of the samples that are flagged in `ranked`, among whom ties share their average rank. The
/// others who have a value get the first, so who has a label does not depend on `ranked`.
pub(crate) fn covariate_labels(
    table: &PhenotypeTable,
    name: &str,
    samples: &[String],
    ranked: &[bool],
) -> Result<Vec<Option<String>>, TableError> {
    let Some(column) = decile_argument(name) else { return table.labels(name, samples) };
    let values = table.numbers(&[column], samples)?.remove(0);
    let is_ranked = |&sample: &usize| ranked[sample] && !values[sample].is_nan();
    let mut order = Vec::from_iter((0..ranked.len()).filter(is_ranked));
    order.sort_by(|&a, &b| values[a].total_cmp(&values[b]));
    let mut labels = Vec::from_iter(values.iter().map(|it| (!it.is_nan()).then(|| "1".to_owned())));
    let mut below = 0;
    for ties in order.chunk_by(|&a, &b| are_tied(values[a], values[b])) {
        let decile = 1 + DECILES * (2 * below + ties.len()) / (2 * order.len());
        ties.iter().for_each(|&sample| labels[sample] = Some(decile.to_string()));
        below += ties.len();
    }
    Ok(labels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deciles_are_of_the_ranked_and_ties_stay_together() {
        let table =
            PhenotypeTable::parse("p", b"IID x\na 5\nb 1\nc 1\nd NA\ne 9\nf 7\ng 99").unwrap();
        let samples = ["a", "b", "c", "d", "e", "f", "g"].map(String::from);
        let ranked = [true, true, true, true, true, true, false];
        let labels = covariate_labels(&table, "decile(x)", &samples, &ranked).unwrap();
        let labels = Vec::from_iter(labels.iter().map(|it| it.as_deref().unwrap_or("NA")));
        assert_eq!(labels, ["6", "3", "3", "NA", "10", "8", "1"]);
    }
}
