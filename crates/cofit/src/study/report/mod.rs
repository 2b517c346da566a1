//! `cofit study report`, which writes a paper's tables and figures, and a deposit for the GWAS Catalog.
//!
//! It holds one scan's rows at a time, and keeps only the text of the tables.

mod index;
mod table;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_client::{Analyst, Error, genome_build, require_whole_study, snapshot};
use cofit_genotypes::VariantList;
use cofit_protocol::StudyRow;
use cofit_protocol::analyst::ScanStatus;
use cofit_report::gene_tests::{GENE_WIDE_LOG10P, gene_tests, write_gene_table, write_mask_table};
use cofit_report::signals::{ColocPriors, Thresholds};
use cofit_report::{Genes, Report, Results, export_cells, export_columns, write_deposit};
use serde_json::json;

use self::table::Table;
use super::{StudyName, is_complete, require_more_than_dry_run, status, wait_for_all};
use crate::fit;
use crate::last_copy::require_replaceable;
use crate::output::Printer;
use crate::scan::export::MetadataArgs;
use crate::scan::loci::{self, LEAD_COLUMNS, Line, SIGNAL_COLUMNS};
use crate::scan::stepwise::{Locus, Source, obstacle, print_caveats};
use crate::scan::{coloc, thresholds::ThresholdArgs};

const INDEX: &str = "index.html";
const FIGURES: &str = "figures";
const DEPOSIT: &str = "catalog";
/// The GWAS Catalog takes no file with fewer rows.
const MIN_DEPOSIT_ROWS: u64 = 100_000;
const TRAIT_COLUMNS: [&str; 16] = [
    "NAME",
    "SCAN",
    "TRAIT",
    "MODEL",
    "STATE",
    "N",
    "N_CASES",
    "N_CONTROLS",
    "N_ESTIMATES",
    "N_WITHHELD",
    "SITES",
    "LAMBDA",
    "N_LOCI",
    "N_SIGNALS",
    "N_GENES",
    "NOTES",
];

/// The options of `cofit study report`.
#[derive(clap::Args)]
pub(crate) struct ReportArgs {
    #[command(flatten)]
    study: StudyName,
    /// The folder to write, which is new or has an earlier report of this study
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Genes on the genome build of the variants, as GENCODE and Ensembl publish them (.gtf or .gtf.gz)
    #[arg(long, value_name = "GTF")]
    genes: Option<PathBuf>,
    /// Also find each locus's independent signals and their credible sets, by conditional scans
    #[arg(long)]
    stepwise: bool,
    /// Also colocalise the signals of each pair of scans
    #[arg(long, requires = "stepwise")]
    coloc: bool,
    #[command(flatten)]
    metadata: MetadataArgs,
    #[command(flatten)]
    thresholds: ThresholdArgs,
}

#[derive(Default)]
struct Tables {
    traits: Table,
    loci: Table,
    signals: Table,
    coloc: Table,
    fits: Table,
}

/// A report that is being written.
struct Writer<'a> {
    args: &'a ReportArgs,
    thresholds: Thresholds,
    genes: Option<Genes>,
    /// Whether the folder had a report before.
    is_repeat: bool,
    tables: Tables,
    /// The name, the digest of the variant list and the signals of each scan so far, for `--coloc`.
    searched: Vec<(String, cofit_core::Digest, Vec<Locus>)>,
}

/// What the table of traits says of a scan beyond its status.
#[derive(Default)]
struct Findings {
    sites: Option<String>,
    lambda: Option<f64>,
    loci: Option<usize>,
    signals: Option<usize>,
    genes: Option<usize>,
    notes: Vec<String>,
}

/// Waits for the study, writes the report of its complete scans, and then fails if anything is lacking.
pub(super) async fn run(analyst: &mut Analyst, args: &ReportArgs, output: &Printer) -> Result<()> {
    let (study, folder) = (&args.study.name, &args.out);
    let thresholds = args.thresholds.resolve(args.stepwise)?;
    let genes = args.genes.as_deref().map(loci::read_genes).transpose()?;
    let is_repeat = has_earlier_report(args)?;
    let scans = wait_for_all(analyst, study).await?;
    require_whole_study(study, &scans)?;
    require_more_than_dry_run(study, &scans)?;
    for freeze in std::collections::BTreeSet::from_iter(scans.iter().map(|it| it.freeze)) {
        args.metadata.check(analyst, freeze).await?;
        if let Some(genes) = &genes {
            loci::check_build(analyst, genes, freeze).await?;
        }
    }
    if !is_repeat {
        make_folder(folder)?;
        let mut page = index::titled(study);
        page.warning("This report is unfinished. Repeat the command that began it.");
        page.write(&folder.join(INDEX))?;
    }
    let (tables, searched) = Default::default();
    let mut writer = Writer { args, thresholds, genes, is_repeat, tables, searched };
    let mut problems = Vec::new();
    for scan in &scans {
        let mut findings = Findings { notes: scan.notices.clone(), ..Findings::default() };
        if let Some(problem) = writer.add(analyst, scan, &mut findings).await? {
            problems.push(format!("{} {problem}", status::name(scan)));
            findings.notes.push(format!("it {problem}"));
        }
        writer.tables.traits.extend(&TRAIT_COLUMNS, [trait_cells(scan, findings)]);
    }
    problems.extend(scans.iter().find_map(ScanStatus::why_unconfirmed).cloned());
    writer.finish(&problems, output)?;
    ensure!(problems.is_empty(), "the report is not whole:\n{}", problems.join("\n"));
    Ok(())
}

/// Returns whether the folder has a report of the study. Fails if it has other files instead, or a table that
/// would then be taken for part of the new report.
fn has_earlier_report(args: &ReportArgs) -> Result<bool> {
    let (folder, name) = (&args.out, args.out.display());
    if !index::titled(&args.study.name).has_same_title(&folder.join(INDEX)) {
        let has_files = folder.read_dir().is_ok_and(|mut files| files.next().is_some());
        ensure!(!has_files, "{name} has files that are no report of this study; name a new folder");
        return Ok(false);
    }
    for (file, option, is_set) in
        [("signals.tsv", "--stepwise", args.stepwise), ("coloc.tsv", "--coloc", args.coloc)]
    {
        ensure!(
            is_set || !folder.join(file).exists(),
            "{name} has the {file} of an earlier report; pass {option} again, or name a new folder"
        );
    }
    Ok(true)
}

fn make_folder(folder: &Path) -> Result<()> {
    cofit_core::durable::follow_links(&folder.join(INDEX))
        .and_then(|_| std::fs::create_dir_all(folder))
        .with_context(|| format!("cannot make {}", folder.display()))
}

fn trait_cells(scan: &ScanStatus, found: Findings) -> Vec<Option<String>> {
    let state = scan.state.to_string();
    let names = [status::name(scan), &scan.id.0, &scan.phenotype, &scan.model, &state];
    let people = [scan.people, scan.cases, scan.controls].map(|it| it.map(u64::from));
    let rows = [scan.estimates, scan.withheld].map(|it| it.filter(|_| scan.variants > 0));
    (names.map(|it| Some(it.to_owned())).into_iter())
        .chain(people.into_iter().chain(rows).map(|it| it.map(|it| it.to_string())))
        .chain([found.sites, found.lambda.map(|it| format!("{it:.4}"))])
        .chain([found.loci, found.signals, found.genes].map(|it| it.map(|it| it.to_string())))
        .chain([(!found.notes.is_empty()).then(|| found.notes.join("; "))])
        .collect()
}

/// Adds a scan's `lines` to a table. Their own cells are in the columns `after` the usual ones.
fn add_lines(
    table: &mut Table,
    name: &str,
    results: &Results,
    after: &[&'static str],
    lines: Vec<Line>,
) {
    let mut usual = export_columns(results);
    let columns = [&["NAME", "LOCUS", "SIGNAL"], &usual[..], after].concat();
    // The columns of heterogeneity are among both, and belong where `scan loci` has them.
    usual.retain(|it| !after.contains(it));
    table.extend(&[&columns[..3], &usual, after].concat(), []);
    table.extend(
        &columns,
        lines.into_iter().map(|Line { numbers, lead, cells }| {
            let start = [name.to_owned()].into_iter().chain(numbers).map(Some);
            start.chain(export_cells(results, lead)).chain(cells).collect()
        }),
    );
}

impl Writer<'_> {
    /// Adds a scan to the tables, and writes its own files. Says what it lacks, in a phrase that follows its name.
    async fn add(
        &mut self,
        analyst: &mut Analyst,
        scan: &ScanStatus,
        found: &mut Findings,
    ) -> Result<Option<String>> {
        let name = status::name(scan);
        StudyRow::check_name(name).map_err(anyhow::Error::msg)?;
        let is_new = self.tables.traits.rows.iter().all(|it| it["NAME"] != name);
        ensure!(is_new, "two scans of the study have the name {name}");
        if scan.variants == 0 || !is_complete(scan) {
            let columns = [&fit::table::NAME_COLUMNS[..], &fit::table::COLUMNS].concat();
            let fit = fit::read(analyst, scan).await?;
            let add = |fit| self.tables.fits.extend(&columns, fit::table::named_rows(scan, &fit));
            return Ok(fit.map(add).err());
        }
        let snapshot = snapshot(analyst, &scan.id).await?;
        let (mut results, _, missing) = analyst.results_as_of(snapshot.clone()).await?;
        ensure!(missing.is_none(), Error::MissingRows);
        if self.is_repeat {
            require_replaceable(analyst, &results, &self.args.out.join(INDEX)).await?;
        }
        found.notes.extend(results.counts().notices());
        found.notes.extend(results.scope());
        found.sites = results.full_site_set().map(|it| it.label.clone());
        found.lambda = self.write_figures(name, &results)?;
        let leads = loci::lead_lines(&results, self.thresholds, self.genes.as_ref());
        found.loci = Some(leads.len());
        add_lines(&mut self.tables.loci, name, &results, &LEAD_COLUMNS, leads);

        found.genes = self.write_genes(name, &results, snapshot.request.body.fits_masks())?;

        let build = genome_build(analyst, scan.freeze).await?;
        self.args.metadata.add_to(&mut results, &snapshot.request.body.analysis, build);
        found.notes.extend(self.write_deposit(name, &results)?);
        if !self.args.stepwise {
            return Ok(None);
        } else if let Some(why) = obstacle(analyst.charter.rules.policy, &snapshot, &results) {
            eprintln!("notice: the search for signals in {name} {why}");
            found.notes.push(format!("the search for signals {why}"));
            return Ok(None);
        }
        let source = Source::open(analyst, &scan.id, &results, self.thresholds).await?;
        let loci = match source.signals(analyst, |_| true).await {
            Ok(loci) => loci,
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) => {
                return Err(error);
            }
            Err(error) => return Ok(Some(format!("lacks its signals: {error:#}"))),
        };
        print_caveats(&loci, &format!(" of {name}"));
        let lines = loci::signal_lines(&results, &loci, self.genes.as_ref());
        found.signals = Some(lines.len());
        let after = [&LEAD_COLUMNS[..], &SIGNAL_COLUMNS].concat();
        add_lines(&mut self.tables.signals, name, &results, &after, lines);
        if self.args.coloc {
            found.notes.extend(self.colocalise(name, &results.list, loci));
        }
        Ok(None)
    }

    /// Writes a scan's report and plots, and returns its genomic inflation.
    fn write_figures(&self, name: &str, results: &Results) -> Result<Option<f64>> {
        let (report, folder) = (Report::new(results), self.args.out.join(FIGURES));
        make_folder(&folder)?;
        report.write_html(&folder.join(format!("{name}.html")))?;
        for (kind, figure) in [("manhattan", &report.manhattan), ("qq", &report.qq)] {
            figure.write_png(&folder.join(format!("{name}-{kind}.png")))?;
            figure.write_svg(&folder.join(format!("{name}-{kind}.svg")))?;
        }
        Ok(report.inflation.map(|it| it.lambda))
    }

    /// Writes a scan's tests of genes if it has any, and returns how many are significant.
    fn write_genes(&self, name: &str, results: &Results, has_masks: bool) -> Result<Option<usize>> {
        let tests = if results.list.genes().is_some() { gene_tests(results) } else { Vec::new() };
        if tests.is_empty() {
            return Ok(None);
        }
        let file_in = |folder: &str| {
            let folder = self.args.out.join(folder);
            make_folder(&folder).map(|()| folder.join(format!("{name}.tsv")))
        };
        write_gene_table(&file_in("genes")?, results, &tests)?;
        if has_masks {
            write_mask_table(&file_in("masks")?, results, &tests)?;
        }
        Ok(Some(tests.iter().filter(|it| it.log10p >= Some(GENE_WIDE_LOG10P)).count()))
    }

    /// Writes a scan's files for the GWAS Catalog, and says why that would not take them, if it would not.
    fn write_deposit(&self, name: &str, results: &Results) -> Result<Option<String>> {
        let folder = self.args.out.join(DEPOSIT);
        make_folder(&folder)?;
        let rows = write_deposit(results, &folder.join(format!("{name}.tsv.gz")))?;
        let note = if rows < MIN_DEPOSIT_ROWS {
            format!("the GWAS Catalog wants {MIN_DEPOSIT_ROWS} rows, and its deposit has {rows}")
        } else if results.provenance.field("assembly").is_none() {
            "the GWAS Catalog wants the genome build, which no freeze records; pass --assembly"
                .into()
        } else {
            return Ok(None);
        };
        eprintln!("notice: {name}: {note}");
        Ok(Some(note))
    }

    /// Tests a scan's signals against those of each earlier scan, and says if it had to skip some.
    fn colocalise(&mut self, name: &str, list: &VariantList, loci: Vec<Locus>) -> Option<String> {
        let (digest, mut note) = (list.digest(), None);
        let columns = [&["NAME_1", "NAME_2"], &coloc::COLUMNS[..]].concat();
        self.tables.coloc.extend(&columns, []);
        for (earlier, their_list, theirs) in &self.searched {
            if *their_list != digest {
                note = Some(format!(
                    "it has another variant list than {earlier}, and no pairs with it"
                ));
                continue;
            }
            let names = [Some(earlier.clone()), Some(name.to_owned())];
            let pairs = coloc::pairs(theirs, &loci, ColocPriors::default());
            let rows = pairs.iter().map(|pair| [&names[..], &pair.cells(list)].concat());
            self.tables.coloc.extend(&columns, rows);
        }
        self.searched.push((name.into(), digest, loci));
        note
    }

    /// Writes the tables and then the index, and says what they hold.
    fn finish(&self, problems: &[String], output: &Printer) -> Result<()> {
        let (Tables { traits, loci, signals, coloc, fits }, folder) =
            (&self.tables, &self.args.out);
        let all = [
            ("traits", traits),
            ("loci", loci),
            ("signals", signals),
            ("coloc", coloc),
            ("fits", fits),
        ];
        let (mut counts, mut files) = (Vec::new(), serde_json::Map::new());
        for (name, table) in all.into_iter().filter(|it| !it.1.is_unused()) {
            let path = folder.join(format!("{name}.tsv"));
            table.write(&path)?;
            counts.push(format!("{name}: {}", table.rows.len()));
            files.insert(
                name.into(),
                json!({ "out": path.to_string_lossy(), "rows": table.rows.len() }),
            );
        }
        let Thresholds { locus_log10p, signal_log10p, coverage, .. } = self.thresholds;
        let [locus, signal] = [locus_log10p, signal_log10p].map(|it| libm::exp10(-it));
        let mut sought = format!("A locus has p ≤ {locus:.1e}.");
        if self.args.stepwise {
            sought += &format!(
                " A further signal has p < {signal:.1e}, and a set's coverage is {coverage}."
            );
        }
        let path = folder.join(INDEX);
        index::page(&self.args.study.name, &self.tables, &sought, problems).write(&path)?;
        output.print(
            &format!("{}; see {}", counts.join("; "), path.display()),
            &json!({ "out": path.to_string_lossy(), "tables": files }),
        )
    }
}
