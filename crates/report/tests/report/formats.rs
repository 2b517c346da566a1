//! Tests that every export format verifies, and that altered or damaged files do not.

use std::fs;
use std::path::Path;
use std::process::Command;

use cofit_core::{Outcome, Row};
use cofit_report::{Format, Results, compare, read_provenance, safe_destination, write_export};

use crate::synthetic;

type Write = fn(&Results, &Path);

const WRITERS: [Write; 3] = [
    |results, path| _ = write_export(results, Format::Tsv, path, |_| Vec::new()).unwrap(),
    |results, path| _ = write_export(results, Format::Ssf, path, |_| Vec::new()).unwrap(),
    |results, path| _ = write_export(results, Format::Parquet, path, |_| Vec::new()).unwrap(),
];

/// The same results, with one variant's row changed or left out.
fn with(results: &Results, changed: u32, change: impl Fn(Outcome) -> Option<Outcome>) -> Results {
    let mut copy = Results::new(results.list.clone(), results.provenance.clone());
    copy.has_had_refusals = results.has_had_refusals;
    for variant in 0..results.list.len() {
        if let cofit_report::VariantStatus::Published(site_set, outcome) = results.get(variant)
            && let Some(outcome) = if variant == changed { change(outcome) } else { Some(outcome) }
        {
            let site_set =
                copy.add_site_set(site_set.sites.clone(), site_set.people, site_set.cases);
            copy.insert(site_set, Row { variant, outcome }).unwrap();
        }
    }
    copy
}

#[test]
fn each_format_verifies_and_a_one_bit_change_fails() {
    let (results, folder) = (synthetic::scan(300_000), tempfile::tempdir().unwrap());
    let late = (290_000..).find(|&variant| results.estimate(variant).is_some()).unwrap();
    let without = with(&results, late, |_| None);
    let altered = with(&results, late, |outcome| {
        let Outcome::Fitted(calls, mut estimate) = outcome else { return None };
        estimate.se = estimate.se.next_up();
        Some(Outcome::Fitted(calls, estimate))
    });
    for (number, write) in WRITERS.iter().enumerate() {
        let path = folder.path().join(number.to_string());
        write(&results, &path);
        assert_eq!(read_provenance(&path).as_ref(), Some(&results.provenance));
        assert_eq!(compare(&results, &path).unwrap().lacking, 0);
        assert!(compare(&altered, &path).unwrap_err().problem.contains("but the sites signed"));
        assert!(compare(&without, &path).unwrap_err().problem.contains("no such result"));
        write(&without, &path);
        assert_eq!(compare(&results, &path).unwrap().lacking, 1);
    }
}

#[test]
fn an_export_with_more_rows_of_the_scan_is_not_replaced() {
    let (results, folder) = (synthetic::scan(200), tempfile::tempdir().unwrap());
    let fewer = with(&results, (0..).find(|&v| results.estimate(v).is_some()).unwrap(), |_| None);
    let (path, beside) = (folder.path().join("export"), folder.path().join("partial-1-export"));
    assert_eq!(safe_destination(&fewer, &path, true), path);
    let link = folder.path().join("latest");
    std::os::unix::fs::symlink(&path, &link).unwrap();
    for write in WRITERS {
        write(&results, &path);
        assert_ne!(safe_destination(&fewer, &link, false), link);
        assert_eq!(safe_destination(&results, &path, false), path);
        assert_eq!(safe_destination(&fewer, &path, false), beside);
        write(&fewer, &path);
        assert_eq!(safe_destination(&results, &path, false), path);
    }
}

#[test]
fn after_a_loss_only_an_export_that_the_ledger_can_give_again_is_replaced() {
    let (before, folder) = (synthetic::scan(200), tempfile::tempdir().unwrap());
    let after_loss = |scan: &str| {
        let mut results = synthetic::scan(200);
        results.provenance.scan = scan.into();
        let fields = [("state", "complete"), ("ledger_loss", "a fire")];
        results.provenance.fields.splice(..0, fields.map(|(name, it)| (name.into(), it.into())));
        results
    };
    let (same, other) = (after_loss(&before.provenance.scan), after_loss("another"));
    let path = folder.path().join("export");
    for write in WRITERS {
        write(&before, &path);
        assert_ne!(safe_destination(&other, &path, false), path);
        assert_eq!(safe_destination(&same, &path, false), path);
        write(&same, &path);
        assert_eq!(safe_destination(&other, &path, false), path);
    }
}

#[test]
fn damaged_files_fail_without_a_panic() {
    let (results, folder) = (synthetic::scan(200), tempfile::tempdir().unwrap());
    let path = folder.path().join("export");
    for write in WRITERS {
        write(&results, &path);
        let (bytes, whole) = (fs::read(&path).unwrap(), compare(&results, &path).unwrap());
        fs::write(&path, &bytes[..bytes.len() * 2 / 3]).unwrap();
        assert!(compare(&results, &path).is_err());
        for at in (0..bytes.len()).step_by(23) {
            let mut bytes = bytes.clone();
            bytes[at] ^= 0x55;
            fs::write(&path, bytes).unwrap();
            // Some bytes, such as a time stamp, are no part of any row.
            assert!(compare(&results, &path).ok().is_none_or(|found| found.rows <= whole.rows));
        }
    }
}

#[test]
fn tabix_finds_exactly_the_rows_of_a_region() {
    let (results, folder) = (synthetic::scan(100_000), tempfile::tempdir().unwrap());
    let path = folder.path().join("scan.tsv.gz");
    write_export(&results, Format::Ssf, &path, |_| Vec::new()).unwrap();
    let run = |program, arguments: &[&str]| {
        let output = Command::new(program).arg(&path).args(arguments).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let text = run("zcat", &[]);
    let rows: Vec<Vec<&str>> =
        text.lines().skip(1).map(|line| line.split('\t').collect()).collect();
    let ends =
        [(0, 0), (5, 900), (15_900, 18_000), (50_000, 50_000), (rows.len() - 9, rows.len() - 1)];
    for (first, last) in ends {
        assert_eq!(rows[first][0], rows[last][0]);
        let region = format!("{}:{}-{}", rows[first][0], rows[first][1], rows[last][1]);
        let expected: String = rows[first..=last].iter().map(|row| row.join("\t") + "\n").collect();
        assert_eq!(run("tabix", &[&region]), expected, "{region}");
    }
    assert_eq!(rows[rows.len() - 1][0], "23");
    assert!(rows.iter().any(|row| row[7].ends_with("e-442")), "p underflows at z = 45");
}

#[test]
fn extra_columns_are_exported_and_verified() {
    let with_cell = |value| {
        let list = synthetic::scan(200).list;
        let mut results = Results::new(list, Default::default());
        let site_set = results.add_site_set(Default::default(), 9, Some(4));
        let calls = cofit_core::CallStats { samples: 9, alt_frequency: 0.5, info: None };
        let rows = [3, 4].map(|variant| Row { variant, outcome: Outcome::Collinear(calls) });
        let cells = vec![(cofit_core::ExtraColumn::AltFrequencyInCases, vec![Some(value), None])];
        results.insert_all(site_set, &rows, &cells).unwrap();
        results
    };
    let (results, folder) = (with_cell(0.25), tempfile::tempdir().unwrap());
    let path = folder.path().join("export");
    for write in [WRITERS[2], WRITERS[0]] {
        write(&results, &path);
        assert_eq!(compare(&results, &path).unwrap().rows, 2);
        let problem = compare(&with_cell(0.26), &path).unwrap_err().problem;
        assert!(problem.contains("ALT_FREQ_CASES of"), "{problem}");
    }
    let text = fs::read_to_string(&path).unwrap();
    let last_cells = Vec::from_iter(text.lines().filter_map(|line| line.rsplit('\t').next()));
    assert_eq!(last_cells, ["ALT_FREQ_CASES", "0.25", "NA"]);
}

#[test]
fn only_the_sidecar_has_an_approvers_name_or_reason() {
    let (mut results, folder) = (synthetic::scan(200), tempfile::tempdir().unwrap());
    let fields = [("approved_by", "Quentin: minute 12"), ("ledger_loss", "Quentin: minute 13")];
    results.provenance.fields.extend(fields.map(|(name, value)| (name.into(), value.into())));
    results.notices.push("the scan was approved by Quentin: minute 12".into());
    for (number, write) in WRITERS.iter().enumerate() {
        let path = folder.path().join(number.to_string());
        write(&results, &path);
        assert!(read_provenance(&path).unwrap().field("ledger_loss").is_some());
    }
    for file in fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()) {
        let text = String::from_utf8_lossy(&fs::read(&file).unwrap()).into_owned();
        let is_sidecar = file.to_string_lossy().ends_with(".provenance.json");
        assert_eq!(text.contains("Quentin") || text.contains("minute"), is_sidecar, "{file:?}");
    }
}
