//! `cofit qc`, which writes a site's report of quality control from its own files. It connects to
//! nothing.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cofit_core::SiteWarning;
use cofit_core::durable::require_earlier_output;
use cofit_genotypes::{Store, VariantList};
use cofit_phenotypes::{PhenotypeFiles, PhenotypeTable};
use cofit_qc::{QualityFindings, SexColumn, Survey, is_sex_column, surveyed_chunks};
use cofit_report::{Axis, Figure, Page, rounded};
use rayon::prelude::*;
use serde_json::json;

use crate::config::{GatewayConfig, Loaded};
use crate::output::Printer;

/// The most columns of the phenotype file that get a histogram.
const MAX_HISTOGRAMS: usize = 90;
/// The most variants that the report lists.
const MAX_LISTED_VARIANTS: usize = 25;

/// The options of `cofit qc`.
#[derive(clap::Args)]
pub(crate) struct QcArgs {
    /// The gateway's settings
    #[arg(long, visible_alias = "config", value_name = "FILE")]
    gateway: PathBuf,
    /// Where to write the report
    #[arg(long, value_name = "FILE", default_value = "qc.html")]
    out: PathBuf,
    /// Instead of the report, list the variants that the last freeze found to be reversed at this site, in the form of an `exclude` file
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    reversed: Option<PathBuf>,
    /// Instead of the report, declare that your data are right although the checks after this scan found an error in them
    #[arg(long, value_name = "SCAN_ID", conflicts_with_all = ["out", "reversed"])]
    confirm: Option<String>,
}

/// All that the report shows.
struct ReportContents {
    /// What earlier scans found, with a fresh survey if the store is on this machine.
    findings: QualityFindings,
    list: Option<VariantList>,
    table: PhenotypeTable,
    /// The genotyped samples, or none if only the workers have stores.
    samples: Vec<String>,
    sex_columns: Vec<SexColumn>,
    import_warnings: Vec<SiteWarning>,
}

/// Writes the report, and prints its warnings.
pub(crate) fn run(args: QcArgs, output: &Printer) -> Result<()> {
    let config = Loaded::read(&args.gateway)?;
    if let Some(out) = &args.reversed {
        return crate::reversed_variants::write(&config, out, output);
    }
    if let Some(scan) = &args.confirm {
        return confirm(&config, scan, output);
    }
    let data = ReportContents::read(&config)?;
    let warnings = data.warnings();
    let mut page = Page::new("Quality control of this site's data");
    page.note("This page describes your participants. Keep it within your site.");
    page.heading("Warnings");
    warnings.iter().for_each(|warning| page.warning(&format!("This site: {warning}")));
    if warnings.is_empty() {
        page.note("No check has failed.");
    }
    data.add_genotypes(&mut page);
    data.add_frequencies(&mut page);
    data.add_sex(&mut page);
    data.add_effects(&mut page);
    data.add_phenotypes(&mut page);
    require_earlier_output(&args.out, "a report of `cofit qc`", |old| page.has_same_title(old))
        .and_then(|()| page.write(&args.out))
        .with_context(|| format!("cannot write {}", args.out.display()))?;

    let lines: String = warnings.iter().map(|warning| format!("warning: {warning}\n")).collect();
    output.print(
        &format!("{lines}warnings: {}; see {}", warnings.len(), args.out.display()),
        &json!({ "out": args.out.to_string_lossy(), "warnings": warnings }),
    )
}

/// Confirms the data in which the checks after `scan` found errors.
fn confirm(config: &Loaded<GatewayConfig>, scan: &str, output: &Printer) -> Result<()> {
    let folder = config.path(&config.settings.history_dir);
    let found = cofit_qc::FailedChecks::new(&folder)
        .confirm(scan)
        .with_context(|| format!("cannot save the confirmation in {}", folder.display()))?;
    anyhow::ensure!(
        !found.is_empty(),
        "this gateway has no record of a check that failed after scan {scan}; give the whole id of a \
         scan whose notices name this site, or have that scan submitted again"
    );
    let lines: String = found.iter().map(|it| format!("confirmed: {it}\n")).collect();
    output.print(
        &format!("{lines}Later scans count as sound until those data change; have the scan submitted again"),
        &json!({ "confirmed": found }),
    )
}

/// Reads the variant list that a gateway's settings name, if they name one.
pub(crate) fn variant_list(config: &Loaded<GatewayConfig>) -> Result<Option<VariantList>> {
    let imported = config.settings.genotypes.as_ref().map(|genotypes| &genotypes.variants);
    let list = imported.or(config.settings.imputation.as_ref().map(|table| &table.variants));
    Ok(list.map(|path| VariantList::read_tsv(&config.path(path))).transpose()?)
}

impl ReportContents {
    fn read(config: &Loaded<GatewayConfig>) -> Result<Self> {
        let settings = &config.settings;
        let kept = QualityFindings::load(&config.path(&settings.state_dir))
            .context("cannot read what earlier scans found; the next scan replaces it")?;
        let list = variant_list(config)?;
        let store = list.as_ref().map(|_| Store::open(&config.store())).transpose();
        let store = store.context("the site has no store yet; run `cofit import` first")?;
        let findings = kept.or_else(|| store.as_ref().map(|_| QualityFindings::default()));
        let mut findings = findings.context("only the workers have stores, so run a scan first")?;
        if let Some((store, list)) = store.as_ref().zip(list.as_ref()) {
            findings.survey = survey(store, list)?;
        }
        let inventory = store.as_ref().map(Store::inventory);
        let samples = inventory.map_or_else(Vec::new, |store| store.sample_ids.clone());
        let families = inventory.map_or(&[][..], |store| &store.family_ids);
        let table = PhenotypeFiles::parse(&config.path(&settings.phenotypes), families)?;
        let (nobody, males) = (vec![false; samples.len()], findings.survey.males());
        let sex_columns = table.names().iter().filter(|name| is_sex_column(name));
        let sex_columns =
            sex_columns.map(|name| SexColumn::count(name, &table, &samples, &nobody, &males));
        Ok(Self {
            sex_columns: sex_columns.collect(),
            import_warnings: inventory.map_or_else(Vec::new, |store| store.warnings.clone()),
            findings,
            list,
            table,
            samples,
        })
    }

    fn warnings(&self) -> Vec<SiteWarning> {
        let of_scans = self.findings.traits.values().flat_map(|found| found.warnings.clone());
        let all = [
            self.import_warnings.clone(),
            self.findings.genotype_warnings(),
            self.table.warnings(&self.samples, &vec![false; self.samples.len()]),
            self.table.code_warnings(&self.samples),
            self.sex_columns.iter().filter_map(SexColumn::mismatch).collect(),
            of_scans.collect(),
        ];
        let mut distinct = Vec::<SiteWarning>::new();
        for warning in all.concat() {
            if distinct.iter().all(|earlier| earlier.verdict != warning.verdict) {
                distinct.push(warning);
            }
        }
        distinct
    }

    fn add_genotypes(&self, page: &mut Page) {
        let variants = &self.findings.survey.variants;
        page.heading("Genotypes");
        page.note(&format!(
            "These are {} autosomal variants from evenly spaced stretches of the genome. Inbreeding is \
             near 0 in Hardy-Weinberg equilibrium, about 0.1 in a cohort of several ancestries, and \
             near 1 where heterozygotes are lost. It is shown for common variants with hard calls.",
            variants.len()
        ));
        let minor = variants.iter().map(|one| one.frequency.min(1.0 - one.frequency));
        let missing = variants.iter().map(|one| 100.0 * one.missing_share);
        let inbreeding = variants.iter().filter_map(|one| one.inbreeding());
        let most_missing = missing.clone().fold(10.0, f64::max);
        let histogram = |title, range, values: Vec<f64>| {
            Figure::histogram(&Axis { title, range }, "Variants", values)
        };
        page.figures([
            histogram("Minor allele frequency", 0.0..=0.5, minor.collect()),
            histogram("Missing calls, %", 0.0..=most_missing, missing.collect()),
            histogram("Inbreeding coefficient", -1.0..=1.0, inbreeding.collect()),
        ]);
    }

    fn add_frequencies(&self, page: &mut Page) {
        let pairs = &self.findings.frequencies;
        page.heading("Allele frequencies, against the other sites'");
        if pairs.is_empty() {
            return page.note("The first scan of all autosomes will make this comparison.");
        }
        page.note(
            "This is as of the last scan of all autosomes. A distant ancestry widens the rising \
             diagonal. A falling diagonal means that the wrong allele is counted. The orange variants \
             are uncommon elsewhere and usual here, or the reverse.",
        );
        let points: Vec<_> =
            pairs.iter().map(|it| ((it.others, it.own), it.is_reversed())).collect();
        let axis = |title| Axis { title, range: 0.0..=1.0 };
        let (others, own) = (axis("Frequency of ALT at the other sites"), axis("Frequency here"));
        page.figures([Figure::scatter(&others, &own, &points)]);
        let Some(list) = self.list.as_ref().filter(|_| self.findings.frequency_warning.is_some())
        else {
            return;
        };
        let reversed = pairs.iter().filter(|pair| pair.is_reversed() && pair.variant < list.len());
        let rows = reversed.take(MAX_LISTED_VARIANTS).map(|pair| {
            let variant = list.get(pair.variant);
            let place = format!("{}:{}", variant.chromosome, variant.position);
            let alleles = format!("{}/{}", variant.reference, variant.alternate);
            [variant.id.into(), place, alleles, rounded(pair.own), rounded(pair.others)]
        });
        page.note("These are the first of them. If most are A/T or C/G, the strand is the cause.");
        page.table(["Variant", "Position", "REF/ALT", "#Here", "#Other sites"], rows);
    }

    fn add_sex(&self, page: &mut Page) {
        let x_calls = &self.findings.survey.x_calls;
        page.heading("Sex");
        if x_calls.is_empty() {
            return page.note("The genotypes have no usable calls on X, so sex cannot be checked.");
        }
        page.note("Males are near 0, and females near 1.");
        let axis = Axis { title: "Heterozygosity on X, over that expected", range: 0.0..=2.0 };
        let shares = x_calls.iter().filter_map(|calls| calls.heterozygosity()).map(f64::from);
        page.figures([Figure::histogram(&axis, "People", shares)]);
        let rows = self.sex_columns.iter().flat_map(|column| {
            column.labels().map(|(label, [female, male])| {
                [column.name.clone(), label.into(), female.to_string(), male.to_string()]
            })
        });
        page.table(["Column", "Value", "#Female by X", "#Male by X"], rows);
    }

    fn add_effects(&self, page: &mut Page) {
        page.heading("Effects at the strongest hits");
        page.note(
            "The slope is 1 if your people have the published effects, 0 if they have none, and \
             negative if they have the opposite. Only a scan of all autosomes that has hits gives one.",
        );
        let rows = self.findings.traits.iter().filter_map(|(name, found)| {
            let effect = found.effect?;
            Some([name.clone(), found.scan.clone(), rounded(effect.slope), rounded(effect.se)])
        });
        page.table(["Trait", "Last scan", "#Slope", "#Standard error"], rows);
    }

    fn add_phenotypes(&self, page: &mut Page) {
        let (mut rows, mut figures) = (Vec::new(), Vec::new());
        for name in self.table.names() {
            let mut values =
                cofit_phenotypes::values(&self.table, &self.samples, name).unwrap_or_default();
            values.retain(|value| value.is_finite());
            values.sort_unstable_by(f64::total_cmp);
            let (Some(&least), Some(&most)) = (values.first(), values.last()) else { continue };
            let (count, median) = (values.len(), values[values.len() / 2]);
            let mean = values.iter().sum::<f64>() / count as f64;
            let [mean, least_text, median, most_text] = [mean, least, median, most].map(rounded);
            let missing = (self.samples.len() - count).to_string();
            rows.push([
                name.clone(),
                count.to_string(),
                missing,
                mean,
                least_text,
                median,
                most_text,
            ]);
            let has_third_value = values.iter().any(|&value| least < value && value < most);
            if has_third_value && figures.len() < MAX_HISTOGRAMS {
                let axis = Axis { title: name, range: least..=most };
                figures.push(Figure::histogram(&axis, "People", values));
            }
        }
        page.heading("Phenotypes");
        page.note(
            "These are the numeric columns, for the people in this machine's genotype store.",
        );
        page.table(
            ["Column", "#People", "#Missing", "#Mean", "#Least", "#Median", "#Greatest"],
            rows,
        );
        page.figures(figures);
    }
}

fn survey(store: &Store, list: &VariantList) -> Result<Survey> {
    let layout = list.layout();
    let chunks = surveyed_chunks(&layout).into_par_iter();
    let read = |chunk| store.read(chunk, &Vec::from_iter(store.inventory().variants_of(chunk)));
    let parts: Result<Vec<_>, _> =
        chunks.map(|chunk| Survey::of_chunk(&read(chunk)?, &layout, None)).collect();
    let mut whole = Survey::default();
    parts?.into_iter().for_each(|part| whole.add(part));
    Ok(whole)
}
