//! Tests of the TSV export's exact text, and of its verification cell by cell.

use std::fs;
use std::sync::Arc;

use cofit_core::{CallStats, Estimate, Method, Outcome, Row};
use cofit_genotypes::Variant;
use cofit_report::{
    Checked, DuplicateRow, Format, Provenance, Results, compare, read_provenance, write_export,
};

const EXPECTED: &str = "\
CHROM POS ID REF ALT N N_CASES N_CALLED ALT_FREQ BETA SE Z CHISQ P LOG10P METHOD STATUS SITES
1 10 rs1 A G 100 30 99 0.25 0.30000000000000004 0.5 0.6000000000000001 5678.25 3.162277660e-1235 1234.5 ML OK a,b,c
1 10 rs2 A T 100 30 NA NA NA NA NA NA NA NA NA WITHHELD a,b,c
1 30 rs3 C CT 60 20 99 0.25 NA NA NA NA NA NA NA COLLINEAR a,b
2 5 rs4 G A NA NA NA NA NA NA NA NA NA NA NA REFUSED NA
X 7 rs6 T C 100 30 99 0.25 -1e-9 0.5 -2e-9 5678.25 3.162277660e-1235 1234.5 FIRTH OK a,b,c
X 8 rs7 T C 100 30 99 0.25 NA NA NA NA NA NA NA NO_CONVERGENCE a,b,c
";

fn results() -> Results {
    let variants = [
        ("1", 10, "rs1", "A", "G"),
        ("1", 10, "rs2", "A", "T"),
        ("1", 30, "rs3", "C", "CT"),
        ("2", 5, "rs4", "G", "A"),
        ("2", 6, "rs5", "G", "A"),
        ("X", 7, "rs6", "T", "C"),
        ("X", 8, "rs7", "T", "C"),
    ];
    let list = variants.map(|(chromosome, position, id, reference, alternate)| Variant {
        chromosome,
        position,
        id,
        reference,
        alternate,
    });
    let provenance = Provenance { scan: "s1".into(), ..Default::default() };
    let mut results = Results::new(Arc::new(list.into_iter().collect()), provenance);
    let full =
        results.add_site_set(["a", "b", "c"].map(Into::into).into_iter().collect(), 100, Some(30));
    let reduced =
        results.add_site_set(["a", "b"].map(Into::into).into_iter().collect(), 60, Some(20));
    let calls = CallStats { samples: 99, alt_frequency: 0.25, info: None };
    let fitted = |beta, method| {
        Outcome::Fitted(calls, Estimate { beta, se: 0.5, chisq: 5678.25, log10p: 1234.5, method })
    };
    results.mark_refused(3);
    results.mark_refused(5);
    for (site_set, variant, outcome) in [
        (full, 5, fitted(-1e-9, Method::Firth)),
        (full, 0, fitted(0.1 + 0.2, Method::MaximumLikelihood)),
        (full, 1, Outcome::Withheld(cofit_core::WithholdingRule::FewCarriers)),
        (reduced, 2, Outcome::Collinear(calls)),
        (full, 6, Outcome::NoConvergence(calls)),
    ] {
        results.insert(site_set, Row { variant, outcome }).unwrap();
        assert_eq!(results.insert(site_set, Row { variant, outcome }), Err(DuplicateRow(variant)));
    }
    results
}

fn check(lines: &[&str]) -> Result<Checked, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, lines.join("\n").replace(' ', "\t") + "\n").unwrap();
    compare(&results(), file.path()).map_err(|mismatch| mismatch.problem)
}

#[test]
fn every_status_has_its_documented_row() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("out.tsv");
    write_export(&results(), Format::Tsv, &path, |_| Vec::new()).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), EXPECTED.replace(' ', "\t"));
    assert_eq!(read_provenance(&path), Some(results().provenance));
    let checked = compare(&results(), &path).unwrap();
    assert_eq!(
        checked,
        Checked { rows: 5, refused: 1, superseded: 0, lacking: 0, has_every_status: true }
    );
}

#[test]
fn a_change_to_any_cell_is_caught() {
    let lines: Vec<&str> = EXPECTED.lines().collect();
    for (number, line) in lines.iter().enumerate() {
        let cells: Vec<&str> = line.split(' ').collect();
        for (column, cell) in cells.iter().enumerate() {
            let next_real = cell.parse().map_or("0".into(), |x: f64| x.next_up().to_string());
            for wrong in [next_real.as_str(), "NA", "REFUSED", "", "1 1"] {
                let mut cells = cells.clone();
                cells[column] = wrong;
                let (altered, mut lines) = (cells.join(" "), lines.clone());
                lines[number] = &altered;
                let is_same = wrong == *cell || (wrong, *cell) == ("", "NA");
                assert_eq!(check(&lines).is_ok(), is_same, "{altered}");
            }
        }
    }
}

#[test]
fn repeated_reordered_and_invented_rows_are_caught() {
    let lines: Vec<&str> = EXPECTED.lines().collect();
    for (rows, problem) in [
        ([lines[1], lines[1]], "line 3: 1:10:A:G is repeated"),
        ([lines[2], lines[1]], "line 3: 1:10:A:G is repeated, or out of genome order"),
        ([lines[1], &lines[5].replace("X 7", "X 9")], "not in the scan's freeze"),
        ([lines[1], &lines[5].replace("X 7 rs6 T C", "2 6 rs5 G A")], "signed no such result"),
        ([lines[1], &lines[5].replace("-1e-9", "1e-9")], "BETA of X:7:T:C is 1e-9, but"),
    ] {
        let found = check(&[lines[0], rows[0], rows[1]]).unwrap_err();
        assert!(found.contains(problem), "{found}");
    }
}

#[test]
fn an_earlier_export_passes_and_says_what_it_lacks() {
    let lines: Vec<&str> = EXPECTED.lines().collect();
    let refused_then = "X 7 rs6 T C NA NA NA NA NA NA NA NA NA NA NA REFUSED NA";
    let checked = check(&[lines[0], lines[3], refused_then]);
    assert_eq!(
        checked,
        Ok(Checked { rows: 1, refused: 1, superseded: 1, lacking: 4, has_every_status: true })
    );
}

#[test]
fn a_refusal_is_forged_if_the_scan_never_refused() {
    let (mut results, folder) = (results(), tempfile::tempdir().unwrap());
    let path = folder.path().join("out.tsv");
    write_export(&results, Format::Tsv, &path, |_| Vec::new()).unwrap();
    results.has_had_refusals = false;
    assert!(compare(&results, &path).unwrap_err().problem.starts_with("line 5"));
}

#[test]
fn the_report_and_the_metadata_describe_the_rows_that_there_are() {
    let alternate = "ATTTTTTTTTTTT";
    let variant = Variant { chromosome: "1", position: 10, id: "rs1", reference: "A", alternate };
    let mut results =
        Results::new(Arc::new([variant].into_iter().collect()), Provenance::default());
    results.add_site_set(["a", "b", "c"].map(Into::into).into_iter().collect(), 977, None);
    let reduced = results.add_site_set(["a", "b"].map(Into::into).into_iter().collect(), 644, None);
    let calls = CallStats { samples: 644, alt_frequency: 0.25, info: None };
    let method = Method::LeastSquares;
    let estimate = Estimate { beta: 1.0, se: 0.1, chisq: 100.0, log10p: 22.8, method };
    results.insert(reduced, Row { variant: 0, outcome: Outcome::Fitted(calls, estimate) }).unwrap();

    let html = cofit_report::Report::new(&results).html();
    assert!(html.contains("<b>644</b>people") && html.contains("A/ATTTTTTTTT… (13)"));
    let folder = tempfile::tempdir().unwrap();
    write_export(&results, Format::Ssf, &folder.path().join("a.tsv"), |_| Vec::new()).unwrap();
    let metadata = fs::read_to_string(folder.path().join("a.tsv-meta.yaml")).unwrap();
    assert!(metadata.contains("after other sites were lost") && !metadata.contains("977"));
}

#[test]
fn ssf_metadata_count_the_penalised_rows() {
    let metadata = |method| {
        let variant =
            Variant { chromosome: "1", position: 10, id: "rs1", reference: "A", alternate: "G" };
        let mut results =
            Results::new(Arc::new([variant].into_iter().collect()), Provenance::default());
        let sites = ["a", "b", "c"].map(Into::into).into_iter().collect();
        let sites = results.add_site_set(sites, 977, Some(50));
        let calls = CallStats { samples: 977, alt_frequency: 0.02, info: None };
        let estimate = Estimate { beta: -2.0, se: 2.0, chisq: 1.0, log10p: 0.5, method };
        let outcome = Outcome::Fitted(calls, estimate);
        results.insert(sites, Row { variant: 0, outcome }).unwrap();
        let folder = tempfile::tempdir().unwrap();
        write_export(&results, Format::Ssf, &folder.path().join("a.tsv"), |_| Vec::new()).unwrap();
        fs::read_to_string(folder.path().join("a.tsv-meta.yaml")).unwrap()
    };
    assert!(metadata(Method::LogF).contains("fitted with the log-F(1,1) penalty: 1."));
    assert!(metadata(Method::Firth).contains("fitted with Firth's penalty: 1."));
    assert!(!metadata(Method::MaximumLikelihood).contains("penalty"));
}
