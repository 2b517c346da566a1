//! Writes the HTML report of a comparison or a meta-analysis.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cofit_core::{CallStats, Estimate, Method, Outcome, Row, SiteSet, WithholdingRule};
use cofit_genotypes::VariantList;

use super::InputRow;
use super::rows::SideBySide;
use crate::summary::Locus;
use crate::{Page, Provenance, Report, Results, rounded};

/// The number of loci that are listed for each test.
const MAX_LISTED_LOCI: usize = 200;

/// A test that has a section of the page.
pub(super) struct Test<'a> {
    pub title: &'a str,
    pub meaning: &'a str,
    pub log10p: &'a dyn Fn(&[InputRow]) -> Option<f64>,
}

/// Writes the page.
pub(super) fn write_page(
    path: &Path,
    (title, notices): (&str, &[String]),
    (list, all): (&Arc<VariantList>, &SideBySide),
    tests: &[Test],
) -> io::Result<()> {
    let mut page = Page::new(title);
    page.note("These tests combine separate fits. They are no pooled fit, and the sites have not signed them.");
    notices.iter().for_each(|notice| page.warning(notice));
    let inputs = all.inputs.iter().map(|input| {
        let people = input.people.map_or("unknown".into(), |people| people.to_string());
        [input.label.clone(), people, input.estimates.to_string()]
    });
    page.table(["Input", "#People", "#Estimates"], inputs);
    for test in tests {
        page.heading(test.title);
        let results = plotted(list, all, test)?;
        let Report { manhattan, qq, loci, inflation, .. } = Report::new(&results);
        let Some(inflation) = inflation else {
            page.note("No variant has the estimates that this test needs.");
            continue;
        };
        page.note(&format!(
            "{} Variants tested: {}. Genomic inflation: {:.3}. Significant loci: {}.",
            test.meaning,
            inflation.variants,
            inflation.lambda,
            loci.len()
        ));
        page.wide_figure(manhattan);
        page.figures([qq]);
        let leads = loci.iter().take(MAX_LISTED_LOCI).map(|locus| lead_cells(all, locus));
        let leads = leads.collect::<io::Result<Vec<_>>>()?;
        if !leads.is_empty() {
            page.table(["Lead", "Variant", "#−log₁₀ p", "Effect of ALT (SE) in each input"], leads);
        }
    }
    page.write(path)
}

/// Returns a test's p-values in the form that the plots take. Their rows hold nothing else.
fn plotted(list: &Arc<VariantList>, all: &SideBySide, test: &Test) -> io::Result<Results> {
    let mut results = Results::paged(list.clone(), Provenance::default());
    let site_set = results.add_site_set(SiteSet::default(), 0, None);
    for block in all.blocks() {
        all.for_each(&block, |variant, rows| {
            let fitted = |log10p| {
                let (calls, unknown) =
                    (CallStats { samples: 0, alt_frequency: 0.5, info: None }, f64::NAN);
                let method = Method::LeastSquares;
                let estimate = Estimate { beta: unknown, se: unknown, chisq: 0.0, log10p, method };
                Row { variant, outcome: Outcome::Fitted(calls, estimate) }
            };
            let untested = Row::withheld(variant, WithholdingRule::FewCarriers);
            let row = (test.log10p)(rows).map_or(untested, fitted);
            results.insert(site_set, row).expect("each variant comes once");
        })?;
    }
    results.limit_to([]);
    Ok(results)
}

fn lead_cells(all: &SideBySide, locus: &Locus) -> io::Result<[String; 4]> {
    let mut effects = Vec::new();
    for input in all.inputs {
        let effect = input.row(locus.lead)?.effect();
        let text =
            effect.map_or("NA".into(), |it| format!("{} ({})", rounded(it.beta), rounded(it.se)));
        effects.push(format!("{}: {text}", input.label));
    }
    let lead = all.list.get(locus.lead);
    Ok([format!("{:.30}", lead.id), lead.to_string(), rounded(locus.log10p), effects.join("; ")])
}
