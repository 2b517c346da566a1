//! Writes GWAS-SSF, the GWAS Catalog's format for summary statistics.

use std::io;
use std::path::Path;

use cofit_genotypes::{ChromosomeKey, Variant, chromosome_key};
use serde_json::{Value, json};

use super::layout::{Cell, Layout, ListedVariant};
use super::output::{METADATA_SUFFIX, OutputFiles};
use super::tabix;
use crate::summary::StatusCounts;
use crate::{Provenance, Results, SiteSetInfo, VariantStatus};

/// Writes a bgzipped GWAS-SSF file, and returns its number of rows.
///
/// Beside it go the tabix index `FILE.tbi` and the metadata `FILE-meta.yaml`. The
/// format cannot hold rows without an estimate, symbolic alleles or unplaced contigs, so those are
/// omitted. The provenance's fields `assembly` and `sex` name the genome build and the people's sex.
pub(super) fn write(results: &Results, files: &mut OutputFiles) -> io::Result<u64> {
    let written = match results.has_info() {
        true => tabix::write::<SsfInfoLayout>(results, files),
        false => tabix::write::<SsfLayout>(results, files),
    }?;
    let yaml = metadata(results, files.path(), &written.md5);
    files.write_companion(METADATA_SUFFIX, yaml.as_bytes())?;
    Ok(written.rows)
}

/// The columns of GWAS-SSF version 1.0.
pub(super) struct SsfLayout;

/// Returns whether GWAS-SSF can hold a variant's alleles and chromosome.
pub fn fits_ssf(variant: &Variant) -> bool {
    let is_sequence = |allele: &str| allele.bytes().all(|base| b"ACGTacgt".contains(&base));
    is_sequence(variant.reference)
        && is_sequence(variant.alternate)
        && chromosome_number(variant.chromosome).is_some()
}

impl Layout for SsfLayout {
    const COLUMNS: &[&str] = &[
        "chromosome",
        "base_pair_location",
        "effect_allele",
        "other_allele",
        "beta",
        "standard_error",
        "effect_allele_frequency",
        "p_value",
        "neg_log_10_p_value",
        "variant_id",
        "rsid",
        "ref_allele",
        "n",
    ];
    const ALLELES: [usize; 2] = [3, 2];
    const MISSING: &str = "#NA";
    const HAS_EXTRA_COLUMNS: bool = true;

    fn chromosome(name: &str) -> Cell<'_> {
        chromosome_number(name).into()
    }

    fn chromosome_key(cell: &str) -> ChromosomeKey {
        // PLINK gives that number to the pseudoautosomal regions instead.
        if cell == "25" { ChromosomeKey::Mitochondrion } else { chromosome_key(cell) }
    }

    fn includes(variant: &Variant, status: &VariantStatus) -> bool {
        status.estimate().is_some() && fits_ssf(variant)
    }

    fn cells<'a>(listed: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        let Variant { chromosome, position, id, reference, alternate } = listed.variant;
        let (chromosome, estimate) = (chromosome_number(chromosome), status.estimate());
        let is_rsid = id.strip_prefix("rs").is_some_and(|digits| {
            !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit())
        });
        let name = format!("{}_{position}_{reference}_{alternate}", chromosome.unwrap_or(0));
        row.extend([
            chromosome.into(),
            position.into(),
            alternate.into(),
            reference.into(),
            estimate.map(|estimate| estimate.beta).into(),
            estimate.map(|estimate| estimate.se).into(),
            status.calls().map(|calls| calls.alt_frequency).into(),
            estimate.map(|estimate| Cell::p_value(estimate.log10p)).into(),
            estimate.map(|estimate| estimate.log10p).into(),
            Cell::Text(name.into()),
            is_rsid.then_some(id).into(),
            listed.is_reference_aligned.then_some("OA").into(),
            status.calls().map(|calls| calls.samples).into(),
        ]);
    }
}

/// [`SsfLayout`] followed by the format's optional column for the imputation quality.
pub(super) struct SsfInfoLayout;

impl Layout for SsfInfoLayout {
    const COLUMNS: &[&str] = &{
        let mut columns = ["info"; SsfLayout::COLUMNS.len() + 1];
        columns.split_at_mut(SsfLayout::COLUMNS.len()).0.copy_from_slice(SsfLayout::COLUMNS);
        columns
    };
    const ALLELES: [usize; 2] = SsfLayout::ALLELES;
    const MISSING: &str = SsfLayout::MISSING;
    const HAS_EXTRA_COLUMNS: bool = true;

    fn chromosome(name: &str) -> Cell<'_> {
        SsfLayout::chromosome(name)
    }

    fn chromosome_key(cell: &str) -> ChromosomeKey {
        SsfLayout::chromosome_key(cell)
    }

    fn includes(variant: &Variant, status: &VariantStatus) -> bool {
        SsfLayout::includes(variant, status)
    }

    fn cells<'a>(listed: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        SsfLayout::cells(listed, status, row);
        // The format allows no more than one, which a ratio of variances can exceed.
        row.push(status.calls().and_then(|calls| calls.info).map(|it| it.clamp(0.0, 1.0)).into());
    }
}

fn chromosome_number(name: &str) -> Option<u32> {
    if let Ok(autosome @ 1..=22) = name.trim_start_matches("chr").parse() {
        return Some(autosome);
    }
    match chromosome_key(name) {
        ChromosomeKey::Autosome(autosome @ 1..=22) => Some(autosome),
        ChromosomeKey::X => Some(23),
        ChromosomeKey::Y => Some(24),
        ChromosomeKey::Mitochondrion => Some(25),
        _ => None,
    }
}

/// Returns the `(mantissa, exponent)` for which p is `mantissa * 10^-exponent`.
pub(crate) fn p_value(log10p: f64) -> (f64, u64) {
    let log10p = log10p.min(1e15);
    (libm::exp10(log10p.ceil() - log10p), log10p.ceil() as u64)
}

/// Renders the metadata file. Values are written as JSON, which is valid YAML, so none needs
/// escaping by hand.
fn metadata(results: &Results, path: &Path, md5: &str) -> String {
    let provenance = &results.provenance;
    let covariates = adjusted_covariates(provenance);
    let full = results.full_site_set();
    let mut sample = json!({
        "sample_size": full.map(|site_set| site_set.people),
        "case_control_study": full.map(|site_set| site_set.cases.is_some()),
    });
    if let Some((cases, controls)) = full.and_then(|full| full.cases.zip(full.controls())) {
        (sample["case_count"], sample["control_count"]) = (json!(cases), json!(controls));
    }
    let notes = results.site_sets().iter().filter(|site_set| site_set.rows > 0);
    let notes = notes.map(|site_set @ SiteSetInfo { rows, people, label, .. }| {
        let reduced =
            if results.is_reduced(site_set) { ", after other sites were lost" } else { "" };
        format!(" {rows} variants were scanned in {people} people at sites {label}{reduced}.")
    });
    let notes = notes.chain([" n counts the people who have a dosage.".into()]);
    let is_cox = provenance.field("model") == Some("cox");
    let notes =
        notes.chain(is_cox.then(|| " beta is a log hazard ratio, and cases are events.".into()));
    let StatusCounts { log_f, firth, .. } = StatusCounts::of(results);
    let penalties = [(log_f, "the log-F(1,1)"), (firth, "Firth's")];
    let penalties = penalties.into_iter().filter(|&(rows, _)| rows > 0);
    let notes = notes.chain(
        penalties.map(|(rows, name)| format!(" Variants fitted with {name} penalty: {rows}.")),
    );
    // The format has no key for the rest of the model, or for a scan that lacks rows.
    let is_noted = |name: &str| !["analyst", "consortium", "freeze", "version"].contains(&name);
    let fields = provenance.public_fields().into_iter();
    let fields = fields.filter(|(name, value)| is_noted(name) && !value.is_empty());
    let notes = notes.chain(fields.map(|(name, value)| format!(" {name}: {value}.")));
    let freeze = provenance.field("freeze").unwrap_or("unknown");
    let notes = format!("Scan {}, freeze {freeze}.{}", provenance.scan, notes.collect::<String>());
    let entries = [
        ("author_notes", json!(notes)),
        ("trait_description", json!(provenance.field("phenotype").map(|name| [name]))),
        ("genome_assembly", json!(provenance.field("assembly").unwrap_or("NR"))),
        ("coordinate_system", json!("1-based")),
        ("samples", json!([sample])),
        ("sex", json!(provenance.field("sex"))),
        ("data_file_name", json!(path.file_name().map(|name| name.to_string_lossy()))),
        ("file_type", json!("GWAS-SSF v1.0")),
        ("data_file_md5sum", json!(md5)),
        ("analysis_software", json!(crate::provenance::PROGRAM)),
        ("adjusted_covariates", json!((!covariates.is_empty()).then_some(covariates))),
        ("is_harmonised", json!(false)),
        ("is_sorted", json!(true)),
    ];
    let known = entries.into_iter().filter(|(_, value)| *value != Value::Null);
    let lines: String = known.map(|(key, value)| format!("{key}: {value}\n")).collect();
    format!("date_metadata_last_modified: {}\n{lines}", today())
}

/// Returns the name of everything that the model adjusts for.
fn adjusted_covariates(provenance: &Provenance) -> Vec<String> {
    let kinds = [
        ("covariates", ""),
        ("categorical_covariates", ""),
        ("site_covariates", " (within each site)"),
        ("site_categorical_covariates", " (within each site)"),
        ("conditioned_on", ""),
    ];
    let named = kinds.into_iter().flat_map(|(field, remark)| {
        let names = provenance.field(field).unwrap_or_default().split(',');
        names.filter(|name| !name.is_empty()).map(move |name| format!("{name}{remark}"))
    });
    let site_pcs = provenance.field("site_pcs").and_then(|count| count.parse().ok()).unwrap_or(0u8);
    let named = named.chain((1..=site_pcs).map(|number| format!("PC{number} (of each site)")));
    let site = (provenance.field("site_intercepts") == Some("true")).then(|| "site".into());
    named.chain(site).collect()
}

fn today() -> String {
    jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::now()).date().to_string()
}
