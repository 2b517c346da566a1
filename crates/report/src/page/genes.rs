//! The report's section on gene tests.

use super::Report;
use super::html::{grouped, note, rounded, scientific_p, table};
use crate::gene_tests::{GENE_WIDE_LOG10P, GeneTest, gene_tests, strongest_genes};
use crate::plot::escape;

/// The fewest and the most genes that are listed. Between them, all significant ones are.
const LISTED_GENES: (usize, usize) = (10, 500);

impl Report<'_> {
    /// Renders the strongest genes, or nothing if the scan has none.
    pub(super) fn genes(&self) -> String {
        let all = gene_tests(self.results);
        let (count, mut tested) = (all.len(), strongest_genes(all, usize::MAX));
        if count == 0 {
            return String::new();
        }
        let significant = tested.iter().filter(|it| it.log10p >= Some(GENE_WIDE_LOG10P)).count();
        let summary = format!(
            "{} of {} genes have a rare unit with an estimate, and {} reach <i>P</i> = 2.5 × 10<sup>−6</sup>. \
             A unit is a listed variant or a pool of rarer ones.",
            grouped(tested.len() as u64),
            grouped(count as u64),
            grouped(significant as u64)
        );
        tested.truncate(significant.clamp(LISTED_GENES.0, LISTED_GENES.1));
        let effect = |name: &str, it: &cofit_core::Estimate| {
            format!("{}: {} ({})", escape(name), rounded(it.beta), rounded(it.se))
        };
        let row = |test: GeneTest| {
            let unit = test
                .best_unit
                .map(|(unit, it)| effect(&self.results.list.get(unit).id_or_position(), &it));
            let mask = test.best_mask.map(|(name, it)| effect(&name, &it));
            let [unit, mask] = [unit, mask].map(|it| it.unwrap_or("NA".into()));
            let p = test.log10p.map(scientific_p).unwrap_or_default();
            [escape(&test.gene), test.units.to_string(), test.withheld.to_string(), unit, mask, p]
        };
        let headings = [
            "Gene",
            "#Units",
            "#Withheld",
            "Best unit: effect (SE)",
            "Best mask: effect (SE)",
            "#<i>P</i>",
        ];
        format!(
            "<h2>Genes</h2>\n{}{}",
            note(&summary),
            table(headings, tested.into_iter().map(row))
        )
    }
}
