//! Describes a scan and its rows in the JSON that the page expects.

use cofit_core::{ExtraColumn, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_report::VariantStatus;
use cofit_report::gene_tests::{GeneTest, gene_tests, strongest_genes};
use cofit_report::signals::region_spans;
use cofit_report::summary::Locus;
use serde_json::{Value, json};

use crate::replica::ReplicaContents;

/// The number of loci that the page lists.
const MAX_LOCI: usize = 100;
/// The number of genes that it lists.
const MAX_GENES: usize = 50;

impl ReplicaContents {
    /// Returns all that the scan's own page needs, except the dots.
    pub(crate) fn description(&self) -> Value {
        let Self { results, genome, plot_index, summary, is_complete, .. } = self;
        let locus = |locus: &Locus| {
            let mut lead = self.row(locus.lead);
            if let Some(p) = results.heterogeneity_p(locus.lead) {
                lead["heterogeneity_log10p"] = p.log10().abs().into();
            }
            json!({ "lead": lead, "significant": locus.significant })
        };
        let genes = if *is_complete { gene_tests(results) } else { Vec::new() };
        let gene = |test: GeneTest| json!({ "unit": test.best_unit.map(|it| self.row(it.0)), "test": test });
        json!({
            "gene_tests": Vec::from_iter(strongest_genes(genes, MAX_GENES).into_iter().map(gene)),
            "loaded": results.published(),
            "is_whole": is_complete,
            "provenance": results.provenance.fields,
            "withheld_reason": results.counts().withheld_reasons(),
            "scope": summary.scope,
            "genome": genome,
            "bands": plot_index.bands(),
            "tally": summary.status_counts,
            "inflation": summary.inflation,
            "locus_count": summary.loci.len(),
            "regions": region_spans(&results.list, summary.loci.clone()),
            "loci": Vec::from_iter(summary.loci.iter().take(MAX_LOCI).map(locus)),
        })
    }

    /// Returns the scan's cells in the table of traits.
    pub(crate) fn headline(&self) -> Value {
        let Self { results, plot_index, summary, .. } = self;
        let with_rows = results.site_sets().iter().filter(|it| it.rows > 0);
        json!({
            "fewest_people": with_rows.map(|it| it.people).min(),
            "inflation": summary.inflation,
            "locus_count": summary.loci.len(),
            "top": plot_index.strongest().map(|variant| self.row(variant)),
        })
    }

    pub(crate) fn row(&self, number: VariantIndex) -> Value {
        let results = &self.results;
        let cells = results.extra_columns().zip(results.extra_cells(number));
        with_extra_cells(row(&results.list, number, results.get(number)), cells)
    }
}

/// Adds to a [`row`] the cells that only some scans have, under their names in exports.
pub(crate) fn with_extra_cells(
    mut row: Value,
    cells: impl Iterator<Item = (ExtraColumn, Option<f64>)>,
) -> Value {
    cells.for_each(|(column, cell)| row[column.name()] = json!(cell));
    row
}

/// Returns a variant with its result in one scan.
pub(crate) fn row(list: &VariantList, number: VariantIndex, status: VariantStatus) -> Value {
    let variant = list.get(number);
    json!({
        "number": number,
        "chromosome": variant.chromosome,
        "position": variant.position,
        "id": variant.id,
        "reference": variant.reference,
        "alternate": variant.alternate,
        "status": status.label(),
        "sites": status.site_set().map(|site_set| &site_set.sites),
        "calls": status.calls(),
        "estimate": status.estimate(),
    })
}
