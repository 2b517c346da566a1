//! The doctor's checks of a site's phenotype files and withdrawal list.

use cofit_core::Digest;
use cofit_phenotypes::{GenotypedSamples, PhenotypeFiles};

use super::Findings;
use crate::config::{GatewayConfig, Loaded};

/// Checks that the files can be read, are whole, have the allowed columns, and name the genotyped
/// `samples`, if those are known. `families` is as in [`GenotypedSamples`].
pub(super) fn check(
    config: &Loaded<GatewayConfig>,
    samples: Option<&[String]>,
    families: &[String],
    findings: &mut Findings,
) {
    let settings = &config.settings;
    let path = config.path(&settings.phenotypes);
    let cohort = GenotypedSamples {
        digest: Digest::default(),
        samples: samples.unwrap_or_default(),
        families,
    };

    let list = crate::withdrawals::list_of(config);
    let withdrawn = findings.require("withdrawn", list.inspect(cohort), "scans wait until then");
    match withdrawn.as_ref().filter(|_| samples.is_some()).map(|all| (&all.warning, &all.flags)) {
        Some((Some(warning), _)) => {
            findings.site_warnings("withdrawn", std::slice::from_ref(warning))
        }
        Some((None, flags)) => {
            let count = flags.iter().filter(|&&has_withdrawn| has_withdrawn).count();
            findings.ok("withdrawn", format!("people to leave out: {count}"));
        }
        None => {}
    }
    let withdrawn = withdrawn.map_or_else(|| vec![false; cohort.samples.len()], |all| all.flags);

    let remedy = "it needs a header with an IID column, and one line for each person";
    let table = PhenotypeFiles::parse(&path, families);
    let Some(table) = findings.require("phenotypes", table, remedy) else { return };
    let is_whole = crate::phenotypes::files_of(config).inspect(cohort, &withdrawn);
    if findings.require("phenotypes", is_whole, "scans wait until then").is_some() {
        let (people, columns) = (table.sample_count(), table.names().len());
        findings.ok("phenotypes", format!("{people} people, {columns} columns"));
    }
    for problem in table.value_problems(cohort.samples) {
        findings.warn("codes", problem.for_operator(), "scans of that column fail until then");
    }
    if settings.allowed_columns.is_none() {
        let finding = "it is not set, so analysts may scan every column of the phenotype files";
        findings.warn(
            "allowed_columns",
            finding,
            "list the columns, or write [\"*\"] if all are meant",
        );
    }
    let allowed = settings.column_limit().into_iter().flatten();
    let lacking: Vec<_> = allowed.filter(|name| !table.has(name)).map(String::as_str).collect();
    if !lacking.is_empty() {
        let finding = format!("the phenotype file has no {}", lacking.join(", "));
        let remedy = "check the spelling, unless the site lacks these";
        findings.warn("allowed_columns", finding, remedy);
    }
    let Some(samples) = samples else { return };
    let (matched, warnings) = (table.matched_count(samples), table.warnings(samples, &withdrawn));
    let finding = format!("{matched} of {} genotyped people have a phenotype line", samples.len());
    if matched == 0 {
        findings.fail("people", finding, "IIDs must match: look for prefixes or other changes");
    } else if warnings.is_empty() {
        findings.ok("people", finding);
    } else {
        findings.site_warnings("people", &warnings);
    }
}
