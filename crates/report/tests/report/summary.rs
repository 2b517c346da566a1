//! Tests of loci, inflation, thinning and the HTML report.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::{CallStats, Estimate, Method, Outcome, Row};
use cofit_genotypes::Variant;
use cofit_report::summary::{self, Caveat, GENOME_WIDE_LOG10P, PlotPoint, StatusCounts};
use cofit_report::{Provenance, Report, Results};

use crate::synthetic;

/// Each row is a chromosome, a position and a -log10 p.
fn scan_of(id: &str, rows: &[(&str, u32, f64)]) -> Results {
    let variants = rows.iter().map(|&(chromosome, position, _)| Variant {
        chromosome,
        position,
        id,
        reference: "A",
        alternate: "C",
    });
    let mut results = Results::new(Arc::new(variants.collect()), Provenance::default());
    let site_set = results.add_site_set(Default::default(), 10, None);
    for (variant, &(_, _, log10p)) in (0..).zip(rows) {
        let estimate =
            Estimate { beta: 1.0, se: 1.0, chisq: 1.0, log10p, method: Method::LeastSquares };
        let outcome =
            Outcome::Fitted(CallStats { samples: 10, alt_frequency: 0.3, info: None }, estimate);
        results.insert(site_set, Row { variant, outcome }).unwrap();
    }
    results
}

#[test]
fn loci_chain_by_distance_within_a_chromosome() {
    let rows = [
        ("1", 100, 8.0),
        ("1", 500_100, 12.0),
        ("1", 900_000, 7.3),
        ("1", 1_000_101, 9.0),
        ("2", 1_000_102, 30.0),
    ];
    let loci = summary::loci(&scan_of(".", &rows), GENOME_WIDE_LOG10P);
    let found: Vec<_> = loci.iter().map(|l| (l.lead, l.start, l.significant)).collect();
    assert_eq!(found, [(4, 1_000_102, 1), (1, 100, 2), (3, 1_000_101, 1)]);
}

#[test]
fn inflation_is_the_median_chi_square_over_its_expectation() {
    // A chi-square of 1 has p = 0.3173105, and the null's median is 0.4549364.
    let rows = [("1", 1, 0.0), ("1", 2, -0.317_310_507_9f64.log10()), ("1", 3, 900.0)];
    let lambda = summary::inflation(&scan_of(".", &rows)).unwrap().lambda;
    assert!((lambda - 1.0 / 0.454_936_423).abs() < 1e-6, "{lambda}");
}

#[test]
fn a_null_scan_lies_in_its_band_and_the_planted_loci_are_found() {
    let results = synthetic::scan(200_000);
    assert!((summary::inflation(&results).unwrap().lambda - 1.0).abs() < 0.02);
    let quantiles = summary::quantiles(&results, 0.01);
    let bulk = quantiles.iter().filter(|point| point.expected < 1.0);
    assert!(bulk.clone().all(|point| (point.observed - point.expected).abs() < 0.02));
    assert!(quantiles.iter().all(|q| q.band[0] <= q.expected && q.expected <= q.band[1]));
    assert_eq!(summary::loci(&results, GENOME_WIDE_LOG10P).len(), synthetic::LOCI.len());

    let status_counts = StatusCounts::of(&results);
    assert_eq!(status_counts.fitted() + status_counts.withheld + status_counts.refused, 200_000);
    let regions = summary::caveat_regions(&results);
    let fewer = regions.iter().filter(|region| region.caveat == Caveat::FewerSites);
    assert_eq!(fewer.map(|region| region.variants).sum::<u64>(), results.site_sets()[1].rows);
}

#[test]
fn thinning_keeps_the_best_of_every_cell() {
    let results = synthetic::scan(200_000);
    let (_, variants) = results.list.chromosomes().swap_remove(0);
    let cell = |point: &PlotPoint| (point.position / 10_000_000, (point.log10p * 4.0) as u16);
    let mut best = BTreeMap::new();
    for point in summary::thin(&results, variants.clone(), |point| (point.variant, 0)) {
        let kept = best.entry(cell(&point)).or_insert(point);
        *kept = if point.log10p > kept.log10p { point } else { *kept };
    }
    let mut expected: Vec<PlotPoint> = best.into_values().collect();
    expected.sort_by_key(|point| point.variant);
    assert!(expected.len() * 10 < variants.len());
    assert_eq!(summary::thin(&results, variants, cell), expected);
}

#[test]
fn any_scan_can_be_reported_and_no_name_becomes_markup() {
    let folder = tempfile::tempdir().unwrap();
    let pending = Results::new(synthetic::scan(100).list, Provenance::default());
    let odd = [("<b>", 1, f64::INFINITY), ("<b>", 2, f64::NAN), ("<b>", u32::MAX, 0.0)];
    let mut hostile = scan_of("<script>", &odd);
    hostile.provenance.fields =
        ["phenotype", "notice"].map(|f| (f.into(), "<script>".into())).into();
    for results in [scan_of(".", &[]), scan_of(".", &[("1", 0, 9.0)]), pending, hostile] {
        let report = Report::new(&results);
        let html = report.html();
        assert!(!html.contains("<script") && !html.contains("NaN") && !html.contains(" src="));
        for figure in [report.manhattan, report.qq] {
            figure.write_png(&folder.path().join("figure.png")).unwrap();
        }
    }
}

#[test]
fn a_scan_of_one_region_counts_only_its_variants_and_is_drawn_by_position() {
    let mut results = Results::new(synthetic::scan(10_000).list, Provenance::default());
    results.limit_to(900..950);
    let site_set = results.add_site_set(Default::default(), 10, None);
    for variant in 900..949 {
        results
            .insert(
                site_set,
                Row {
                    variant,
                    outcome: Outcome::Withheld(cofit_core::WithholdingRule::FewCarriers),
                },
            )
            .unwrap();
    }
    let report = Report::new(&results);
    assert_eq!(
        report.status_counts,
        StatusCounts { withheld: 49, pending: 1, ..Default::default() }
    );
    assert!(report.manhattan.svg.contains("Position on chromosome 2"));
}

#[test]
fn an_unfinished_scan_has_no_gene_tests() {
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str, line: &str| {
        std::fs::write(folder.path().join(name), format!("{line}\n")).unwrap();
        folder.path().join(name)
    };
    let files = cofit_genotypes::GeneFiles {
        annotations: file("annotations", "1:100:A:C APOB lof"),
        sets: file("sets", "APOB 1 100 1:100:A:C"),
        masks: file("masks", "M1 lof"),
        frequencies: file("frequencies", "1:100:A:C 0.00001"),
    };
    let (list, _) = scan_of(".", &[("1", 50, 1.0)]).list.with_pools(&files, 1000).unwrap();
    let mut results = Results::new(Arc::new(list), Provenance::default());
    let site_set = results.add_site_set(Default::default(), 10, None);
    let estimate =
        Estimate { beta: 1.0, se: 1.0, chisq: 1.0, log10p: 9.0, method: Method::LeastSquares };
    let calls = CallStats { samples: 10, alt_frequency: 0.001, info: None };
    results
        .insert(site_set, Row { variant: 1, outcome: Outcome::Fitted(calls, estimate) })
        .unwrap();
    assert!(Report::new(&results).html().contains("<h2>Genes"));
    results.is_unfinished = true;
    assert!(!Report::new(&results).html().contains("<h2>Genes"));
}
