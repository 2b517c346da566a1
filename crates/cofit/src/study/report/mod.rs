//! `cofit study report`, which writes a paper's tables and figures, and a deposit for the GWAS Catalog.
//!
//! It holds the rows of the scan that it is writing and of those whose [`searches`] are running. Of the others it
//! keeps only the text of the tables.

mod index;
mod searches;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use cofit_client::strata::complete_results;
use cofit_client::{Analyst, FrozenVariants, frozen, genome_build, require_whole_study, snapshot};
use cofit_protocol::StudyRow;
use cofit_protocol::analyst::ScanStatus;
use cofit_report::gene_tests::{GENE_WIDE_LOG10P, gene_tests, write_gene_table, write_mask_table};
use cofit_report::signals::{ColocPriors, Thresholds};
use cofit_report::{Genes, Report, Results, export_cells, export_columns, write_deposit};
use serde_json::json;

use self::searches::{Searched, Searches};
use self::table::Table;
use super::{StudyName, is_complete, require_more_than_dry_run, status, wait_for_all};
use crate::fit;
use crate::fuller_table::Contents;
use crate::last_copy::require_replaceable;
use crate::output::Printer;
use crate::scan::export::MetadataArgs;
use crate::scan::joined_by_site;
use crate::scan::loci::{self, LEAD_COLUMNS, Line, SIGNAL_COLUMNS};
use crate::scan::stepwise::{Locus, Source, obstacle, require_no_stops};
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
    caveats: Table,
    coloc: Table,
    fits: Table,
    /// The significant genes, which only the page has as one table.
    genes: Table,
}

/// A report that is being written.
struct Writer<'a> {
    args: &'a ReportArgs,
    thresholds: Thresholds,
    genes: Option<Genes>,
    /// Whether the folder had a report before.
    is_repeat: bool,
    tables: Tables,
    fits: fit::StudyFits,
    /// The variants of the last scan's freeze, which the next probably has too.
    frozen: Option<FrozenVariants>,
    searches: Searches,
    /// The number of deposits that the GWAS Catalog would not take, for each reason.
    unfit_deposits: BTreeMap<String, usize>,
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
    /// What the report lacks of it, in a phrase that follows its name.
    problem: Option<String>,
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
    for freeze in BTreeSet::from_iter(scans.iter().map(|it| it.freeze)) {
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
    let (tables, frozen, searches, unfit_deposits, searched) = Default::default();
    let mut writer = Writer {
        args,
        thresholds,
        genes,
        fits: fit::StudyFits::default(),
        is_repeat,
        tables,
        frozen,
        searches,
        unfit_deposits,
        searched,
    };
    let mut findings = Vec::<Findings>::new();
    for (place, scan) in scans.iter().enumerate() {
        let name = status::name(scan);
        let is_new = scans[..place].iter().all(|it| status::name(it) != name);
        ensure!(is_new, "two scans of the study have the name {name}");
        let mut found = Findings { notes: joined_by_site(&scan.notices), ..Findings::default() };
        if let Some(source) = writer.add(analyst, scan, &mut found).await? {
            writer.searches.start(analyst, place, source).await?;
        }
        findings.push(found);
        let is_last = place + 1 == scans.len();
        while let Some(searched) = writer.searches.make_room(analyst, is_last).await? {
            let place = searched.place;
            writer.add_signals(status::name(&scans[place]), searched, &mut findings[place]);
        }
    }
    let (mut problems, mut whole) = (Vec::new(), BTreeSet::new());
    for (scan, mut found) in scans.iter().zip(findings) {
        let lacks_search = args.stepwise && found.loci.is_some() && found.signals.is_none();
        if found.problem.is_none() && !lacks_search {
            whole.insert(status::name(scan));
        }
        if let Some(problem) = &found.problem {
            problems.push(format!("{} {problem}", status::name(scan)));
            found.notes.push(format!("it {problem}"));
        }
        writer.tables.traits.extend(&TRAIT_COLUMNS, [trait_cells(scan, found)]);
    }
    problems.extend(scans.iter().find_map(ScanStatus::why_unconfirmed).cloned());
    writer.require_no_loss(&whole).map_err(|loss| match problems.is_empty() {
        true => loss,
        false => anyhow!("{loss:#}\nThe report is not whole:\n{}", problems.join("\n")),
    })?;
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
    let state = crate::scan::marked_state(scan);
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
    /// Adds a scan to the tables, and writes its own files. Returns it if its signals are to be sought.
    async fn add(
        &mut self,
        analyst: &mut Analyst,
        scan: &ScanStatus,
        found: &mut Findings,
    ) -> Result<Option<Arc<Source>>> {
        let name = status::name(scan);
        StudyRow::check_name(name).map_err(anyhow::Error::msg)?;
        if scan.variants == 0 || !is_complete(scan) {
            let columns = [&fit::table::NAME_COLUMNS[..], &fit::table::COLUMNS].concat();
            let rows = self.fits.rows(analyst, scan).await?;
            found.problem = rows.map(|rows| self.tables.fits.extend(&columns, rows)).err();
            return Ok(None);
        }
        let snapshot = snapshot(analyst, &scan.id).await?;
        let variants = match self.frozen.take().filter(|it| it.digest == scan.freeze) {
            Some(known) => known,
            None => frozen(analyst, scan.freeze).await?,
        };
        let variants = self.frozen.insert(variants);
        let mut results = match complete_results(analyst, snapshot.clone(), variants).await {
            Err(cofit_client::Error::Doubted(why)) => {
                found.problem = Some(format!("is left out: {why}"));
                return Ok(None);
            }
            results => results?,
        };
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
        Source::open(analyst, &scan.id, results, self.thresholds).await.map(Some)
    }

    /// Adds the outcome of a scan's search to the tables.
    fn add_signals(&mut self, name: &str, searched: Searched, found: &mut Findings) {
        let results = &searched.source.results;
        let loci = match searched.loci {
            Ok(loci) => loci,
            Err(error) => return found.problem = Some(format!("lacks its signals: {error:#}")),
        };
        found.problem =
            require_no_stops(&loci).err().map(|it| format!("has unfinished loci: {it}"));
        let lines = loci::signal_lines(results, &loci, self.genes.as_ref());
        found.signals = Some(lines.len());
        let after = [&LEAD_COLUMNS[..], &SIGNAL_COLUMNS].concat();
        add_lines(&mut self.tables.signals, name, results, &after, lines);
        let caveats = loci.iter().flat_map(|Locus { number, caveats, .. }| {
            caveats.iter().map(move |it| [name.into(), number.to_string(), format!("it {it}")])
        });
        self.tables
            .caveats
            .extend(&["NAME", "LOCUS", "CAVEAT"], caveats.map(|it| it.map(Some).into()));
        if self.args.coloc {
            found.notes.extend(self.colocalise(name, results, loci));
        }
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
    fn write_genes(
        &mut self,
        name: &str,
        results: &Results,
        has_masks: bool,
    ) -> Result<Option<usize>> {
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
        let significant = tests.iter().filter(|it| it.log10p >= Some(GENE_WIDE_LOG10P));
        let rows = significant.clone().map(|test| {
            let names = [name.into(), test.gene.clone(), test.units.to_string()].map(Some);
            let mask = test.best_mask.as_ref().map(|it| it.0.clone());
            [&names[..], &[mask, test.log10p.map(cofit_report::real_text)]].concat()
        });
        self.tables.genes.extend(&["NAME", "GENE", "N_UNITS", "BEST_MASK", "LOG10P_GENE"], rows);
        Ok(Some(significant.count()))
    }

    /// Writes a scan's files for the GWAS Catalog, and says why that would not take them, if it would not.
    fn write_deposit(&mut self, name: &str, results: &Results) -> Result<Option<String>> {
        let folder = self.args.out.join(DEPOSIT);
        make_folder(&folder)?;
        let rows = write_deposit(results, &folder.join(format!("{name}.tsv.gz")))?;
        let note = if rows < MIN_DEPOSIT_ROWS {
            format!("the GWAS Catalog wants {MIN_DEPOSIT_ROWS} rows, and the deposit has fewer")
        } else if results.provenance.field("assembly").is_none() {
            "the GWAS Catalog wants the genome build, which no freeze records; pass --assembly"
                .into()
        } else {
            return Ok(None);
        };
        *self.unfit_deposits.entry(note.clone()).or_default() += 1;
        Ok(Some(note))
    }

    /// Tests a scan's signals against those of each earlier scan, and says if it had to skip some.
    fn colocalise(&mut self, name: &str, results: &Results, loci: Vec<Locus>) -> Option<String> {
        let (list, digest, mut note) = (&results.list, results.list.digest(), None);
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

    /// Fails if an earlier table has more of some scan than the new one, unless the new report has that scan `whole`.
    fn require_no_loss(&self, whole: &BTreeSet<&str>) -> Result<()> {
        let Tables { loci, signals, coloc, fits, traits: _, caveats: _, genes: _ } = &self.tables;
        for (name, table) in
            [("loci", loci), ("signals", signals), ("coloc", coloc), ("fits", fits)]
        {
            let mut contents = Contents::default();
            table
                .rows
                .iter()
                .for_each(|row| contents.add(|column| row.get(column).map(String::as_str)));
            let path = self.args.out.join(format!("{name}.tsv"));
            contents.require_no_less_than(&path, whole).context("no table was renewed")?;
        }
        Ok(())
    }

    /// Writes the tables and then the index, and says what they hold.
    fn finish(&self, problems: &[String], output: &Printer) -> Result<()> {
        let (Tables { traits, loci, signals, caveats, coloc, fits, genes: _ }, folder) =
            (&self.tables, &self.args.out);
        let all = [
            ("traits", traits),
            ("loci", loci),
            ("signals", signals),
            ("caveats", caveats),
            ("coloc", coloc),
            ("fits", fits),
        ];
        for (note, count) in &self.unfit_deposits {
            eprintln!("notice: for {count} of the scans, {note}");
        }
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
