//! `cofit lookup`, which writes the published rows of some variants in every scan.

mod effect_alleles;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::{Analyst, Error, checked_rows, readable_rows};
use cofit_core::{Coding, names_by_line};
use cofit_protocol::ScanRows;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_report::{Results, SetAside, TableRow, VariantStatus, has_contents, write_turned_table};
use serde_json::json;

use self::effect_alleles::{Alignment, PublishedTable};
use self::names::{Named, in_each_freeze};
use crate::config::AnalystProfile;
use crate::last_copy::require_replaceable;
use crate::output::{Printer, print_notice};
use crate::scan::ListFile;
use crate::scan::export::check_table_name;

/// The most variants in a look-up. With 1,000 scans, their rows take 500 MB of memory.
const MAX_VARIANTS: usize = 10_000;

/// The options of `cofit lookup`.
#[derive(clap::Args)]
pub(crate) struct LookupArgs {
    /// A file of variants, by ID, as CHR:POS or as CHR:POS:REF:ALT. In a table with the columns ID and
    /// EFFECT_ALLELE, effects are turned to that allele
    variants: ListFile,
    /// The table to write, such as known.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Look only in this study's scans
    #[arg(long, value_name = "NAME")]
    study: Option<String>,
}

/// Keeps the scans in which rows can be looked up, and says why others that have rows are left out of `out`.
fn keep_readable(analyst: &Analyst, scans: &mut Vec<ScanStatus>, out: &Path) -> Result<()> {
    use ScanRows::{Doubted, DryRun, Fit, Growing, NeverRan, Reduced, Retired, Stopped, Whole};
    let mut doubts = Vec::new();
    scans.retain(|scan| match readable_rows(analyst, scan) {
        DryRun | Fit => false,
        Doubted => {
            doubts.extend(scan.why_doubted().filter(|_| scan.variants > 0));
            false
        }
        NeverRan | Retired | Growing | Stopped | Reduced | Whole => true,
    });
    ensure!(doubts.is_empty() || scans.iter().any(|scan| scan.published > 0), doubts.join("\n"));
    doubts
        .iter()
        .for_each(|why| print_notice(&format!("{} leaves out a scan: {why}", out.display())));
    crate::retirement::leave_out_retired(scans, out)
}

/// Writes the rows, by scan and then in genome order.
pub(crate) async fn run(
    args: LookupArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, &[&args.variants.path])?;
    let (path, text) = (args.variants.path.display(), args.variants.text()?);
    let too_many = format!(
        "{path} names over {MAX_VARIANTS} variants; split it, or export the scans that you need"
    );
    let table = PublishedTable::parse(&args.variants.path, text)?;
    let lines =
        table.as_ref().map_or_else(|| names_by_line(text, |_| false).len(), PublishedTable::len);
    ensure!(lines > 0, "{path} names no variant; put one on each line");
    ensure!(lines <= MAX_VARIANTS + 1, too_many);

    let analyst = &mut profile.analyst()?;
    let mut scans = match &args.study {
        Some(study) => analyst.study(study).await?,
        None => analyst.list().await?,
    };
    keep_readable(analyst, &mut scans, &args.out)?;
    let mut by_freeze = BTreeMap::<_, Vec<_>>::new();
    for scan in scans.iter().filter(|scan| scan.published > 0) {
        by_freeze.entry(scan.freeze).or_default().push(scan.id.clone());
    }
    // An ID may be known only to the newest freeze, on which nothing has been scanned yet.
    let mut freezes = BTreeSet::from_iter(by_freeze.keys().copied());
    if !freezes.is_empty() {
        freezes.extend(analyst.last_freeze().await?);
    }
    let (mut named, unmatched, alignment) = match &table {
        Some(table) if !freezes.is_empty() => table.align(analyst, freezes).await?,
        _ => {
            let (named, unmatched) = in_each_freeze(analyst, freezes, text).await?;
            (named, unmatched, Alignment::default())
        }
    };
    let (mut found, mut verified, mut lost) = (BTreeMap::new(), 0, Vec::new());
    for (freeze, mut ids) in by_freeze {
        let Named { variants, absent } = named.remove(&freeze).expect("it was asked for");
        if let Some(example) = absent.first() {
            eprintln!(
                "notice: the variant list of {} scans, such as {}, lacks {} of the names, such as \
                 {example}. If it is of another genome build, add their positions on that build",
                ids.len(),
                ids[0],
                absent.len()
            );
        }
        let (list, indices) = (variants.by_place(), variants.indices());
        ensure!(indices.len() <= MAX_VARIANTS, too_many);
        let set_aside = SetAside(analyst.freeze_outline(freeze).await?.set_aside);
        let set_aside = set_aside.select(|index| variants.place_of(index));
        while !indices.is_empty() && !ids.is_empty() {
            match checked_rows(analyst, &ids, list.clone(), indices).await {
                Err(Error::LostRows(damaged)) => {
                    lost.extend(ids.extract_if(.., |id| damaged.contains(id)));
                }
                Err(refusal @ Error::Rejected(_)) => {
                    let left = crate::retirement::leave_out_newly_retired;
                    ensure!(left(analyst, &mut scans, &mut ids, &args.out).await?, refusal);
                }
                answer => {
                    let (mut results, checked) = answer?;
                    results.iter_mut().for_each(|it| it.set_aside.clone_from(&set_aside));
                    found.extend(ids.drain(..).zip(results));
                    verified += checked as u64;
                }
            }
        }
    }
    let loss = (!lost.is_empty()).then_some(Error::LostRows(lost));
    if let Some(loss) = &loss {
        let out = args.out.display();
        ensure!(
            !has_contents(&args.out),
            "{out} was left as it is, since it may be the last copy of some rows: {loss}"
        );
        ensure!(!found.is_empty(), "{loss}");
    }
    if let Some(example) = unmatched.first() {
        let notice =
            format!("{} names in {path} match no variant, such as {example}", unmatched.len());
        ensure!(!found.is_empty(), "{notice}; name them as in the results");
        print_notice(&notice);
    }
    let is_partial = |scan: &&ScanStatus| {
        scan.state != ScanState::Complete && (scan.published > 0 || args.study.is_some())
    };
    if let partial @ 1.. = scans.iter().filter(is_partial).count() {
        eprintln!("notice: {partial} scans are not complete, so they may lack rows");
    }

    let is_aligned = table.is_some();
    let with_rows = scans.iter().filter_map(|scan| Some((scan, found.get(&scan.id)?)));
    let rows = with_rows.flat_map(|(scan, results)| {
        let is_published = |&at: &u32| matches!(results.get(at), VariantStatus::Published(..));
        let before = vec![Some(&*scan.id.0), scan.name.as_deref(), Some(&*scan.phenotype)];
        let row = move |(variant, is_turned)| {
            // A dominant effect of ALT is, with the other sign, a recessive one of REF.
            let coding = match (&*scan.coding, is_turned) {
                ("dominant", Some(true)) => "recessive",
                ("recessive", Some(true)) => "dominant",
                (coding, _) => coding,
            };
            let after =
                if is_aligned { vec![None, None, Some(coding)] } else { vec![Some(coding)] };
            (TableRow { before: before.clone(), results, variant, after }, is_turned)
        };
        let alleles = |variant| match alignment.is_turned.get(&(scan.freeze, variant)) {
            Some(alleles) => alleles.iter().map(|&is_turned| (variant, Some(is_turned))).collect(),
            None => vec![(variant, None)],
        };
        (0..results.list.len()).filter(is_published).flat_map(alleles).map(row)
    });
    let all = Vec::from_iter(found.values());
    let is_coded = |scan: &ScanStatus| {
        found.contains_key(&scan.id) && scan.coding != Coding::Additive.to_string()
    };
    let coding = scans.iter().any(is_coded).then_some("CODING");
    if args.out.metadata().is_ok_and(|file| file.is_file() && file.len() > 0) {
        // Every scan's provenance names all of the ledger's accepted losses.
        let scan = scans.first().with_context(|| {
            format!("there is no scan to look in, so {} was left as it is", args.out.display())
        })?;
        let snapshot = cofit_client::snapshot(analyst, &scan.id).await?;
        let provenance = cofit_client::provenance(&analyst.charter, &snapshot);
        require_replaceable(analyst, &Results::new(Arc::default(), provenance), &args.out).await?;
    }
    let of_allele = ["EFFECT_ALLELE", "EFFECT_FREQ"].into_iter().filter(|_| is_aligned);
    let (after, mut written) = (Vec::from_iter(of_allele.chain(coding)), 0);
    let rows = rows.inspect(|_| written += 1);
    write_turned_table(&args.out, (&["SCAN", "NAME", "TRAIT"], &after), &all, rows)?;
    let counts = all.iter().map(|results| results.published()).filter(|&count| count > 0);
    let (scans, rows) = (counts.clone().count(), counts.sum::<u64>());
    if verified < rows {
        eprintln!(
            "notice: {verified} of the rows were checked against the sites' signatures: the strongest \
             associations, and others at random. A smaller look-up or an export checks them all"
        );
    }
    output.print(
        &format!("{written} rows of {scans} scans in {}", args.out.display()),
        &json!({ "out": args.out.to_string_lossy(), "rows": written, "scans": scans,
            "verified": verified, "unmatched": unmatched,
            "other_alleles": alignment.left_out }),
    )?;
    loss.map_or(Ok(()), |loss| {
        bail!("{} has only the other scans' rows, since {loss}", args.out.display())
    })
}
