//! `cofit variants`, which makes the consortium's variant list.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use cofit_core::durable::{require_earlier_output, require_not_input};
use cofit_genotypes::{
    AnchorReport, Declarations, GeneFiles, PoolReport, RefAllele, VariantList, expand_pattern,
};
use serde_json::{Value, json};

use crate::output::{Printer, print_notice};

/// The subcommands of `cofit variants`.
#[derive(Subcommand)]
pub(crate) enum VariantsCommand {
    /// List the variants in a site's genotype files
    List(ListArgs),
    /// Merge the sites' lists into the consortium's
    Union(UnionArgs),
    /// Make a list's REF the reference genome's allele, and left-align its indels
    Anchor(AnchorArgs),
    /// Add genes and their pools of rare variants to a finished list, from REGENIE's files
    Pools(PoolsArgs),
}

/// The options of `cofit variants list`.
#[derive(clap::Args)]
pub(crate) struct ListArgs {
    /// The site's genotype files
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Where to write the variant list
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    declared: RefOption,
}

/// The option that declares which allele is REF.
#[derive(clap::Args)]
pub(crate) struct RefOption {
    /// Which allele is the reference genome's: first, last or unknown. A .bim has it last if it is
    /// in the sixth column [default: as the files state]
    #[arg(long = "ref", value_name = "PLACE")]
    reference: Option<RefAllele>,
}

impl From<RefOption> for Declarations {
    fn from(RefOption { reference }: RefOption) -> Self {
        Self { reference, ..Self::default() }
    }
}

/// The options of `cofit variants union`.
#[derive(clap::Args)]
pub(crate) struct UnionArgs {
    /// The sites' variant lists
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Where to write the variant list
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// The options of `cofit variants anchor`.
#[derive(clap::Args)]
pub(crate) struct AnchorArgs {
    /// The consortium's variant list
    list: PathBuf,
    /// The reference genome, which may be compressed
    #[arg(long, value_name = "FILE")]
    fasta: PathBuf,
    /// A reference panel, against whose frequencies imports check A/T and C/G SNPs. It may be a
    /// pattern, or be given several times
    #[arg(long, value_name = "VCF")]
    frequencies: Vec<PathBuf>,
    /// Where to write the anchored list
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// The options of `cofit variants pools`.
#[derive(clap::Args)]
pub(crate) struct PoolsArgs {
    /// The consortium's variant list
    list: PathBuf,
    /// Lines of a variant as CHR:POS:REF:ALT, its gene and its class
    #[arg(long, value_name = "FILE")]
    anno_file: PathBuf,
    /// Lines of a gene, its chromosome, its position and its variants
    #[arg(long, value_name = "FILE")]
    set_list: PathBuf,
    /// Lines of a variant and its frequency in a public database
    #[arg(long, value_name = "FILE")]
    aaf_file: PathBuf,
    /// Lines of a mask and its classes. A class is more severe the earlier it is first named
    #[arg(long, value_name = "FILE")]
    mask_def: PathBuf,
    /// The number of people at all sites, from which a frequency predicts a variant's alleles
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    people: u32,
    /// Where to write the list with its pools
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Runs a subcommand of `cofit variants`.
pub(crate) fn run(command: VariantsCommand, output: &Printer) -> Result<()> {
    match command {
        VariantsCommand::List(ListArgs { files, out, declared }) => {
            let files: Vec<_> = files.iter().flat_map(|file| expand_pattern(file)).collect();
            protect(&files, &out)?;
            write(
                &VariantList::of_declared_files(&files, &declared.into())?,
                &out,
                "",
                json!({}),
                output,
            )
        }
        VariantsCommand::Union(UnionArgs { files, out }) => {
            let lists =
                files.iter().map(|file| read_list(file, &out)).collect::<Result<Vec<_>>>()?;
            if lists.iter().any(VariantList::is_anchored) {
                eprintln!("warning: a union is not anchored; run `cofit variants anchor` on it");
            }
            let union = VariantList::union_in_detail(&lists);
            for (&number, chromosomes) in &union.left_out {
                eprintln!(
                    "warning: {} seems to be on another genome build than most lists, so its \
                     variants were left out on {}; have that site lift its files over, and list \
                     them again",
                    files[number].display(),
                    Vec::from_iter(chromosomes.iter().map(ToString::to_string)).join(", ")
                );
            }
            write(&union.list, &out, "", json!({}), output)
        }
        VariantsCommand::Anchor(args) => anchor(&args, output),
        VariantsCommand::Pools(args) => pools(args, output),
    }
}

fn pools(args: PoolsArgs, output: &Printer) -> Result<()> {
    let PoolsArgs { list, anno_file, set_list, aaf_file, mask_def, people, out } = args;
    let paths = [anno_file, set_list, mask_def, aaf_file];
    protect(&paths, &out)?;
    let [annotations, sets, masks, frequencies] = paths;
    let files = GeneFiles { annotations, sets, masks, frequencies };
    let (list, report) = read_any_list(&list, &out)?.with_pools(&files, people.into())?;
    print_pool_notices(&report, &files);
    let PoolReport { genes, pools, added, pooled, .. } = &report;
    let details = format!(
        ", with {pools} pools of {genes} genes\n{added} variants were added for their frequency, and {pooled} \
         annotations are left to the pools"
    );
    write(&list, &out, &details, serde_json::to_value(&report)?, output)
}

/// Says where the genes' files do not fit each other.
pub(crate) fn print_pool_notices(report: &PoolReport, files: &GeneFiles) {
    let (annotations, sets) = (files.annotations.display(), files.sets.display());
    if let count @ 1.. = report.outside_sets {
        print_notice(&format!(
            "{count} lines of {annotations} are left out, since {sets} lacks their variant in that gene"
        ));
    }
    if !report.unused_classes.is_empty() {
        let (masks, classes) = (files.masks.display(), report.unused_classes.join(", "));
        print_notice(&format!("{masks} names classes that {annotations} does not use: {classes}"));
    }
}

fn anchor(args: &AnchorArgs, output: &Printer) -> Result<()> {
    let panels: Vec<_> = args.frequencies.iter().flat_map(|file| expand_pattern(file)).collect();
    protect(&panels, &args.out)?;
    protect(std::slice::from_ref(&args.fasta), &args.out)?;
    let (mut list, report) = read_list(&args.list, &args.out)?.anchored_to(&args.fasta)?;
    let mut frequencies = 0;
    for panel in &panels {
        frequencies += list.add_frequencies(panel)?;
    }
    ensure!(
        frequencies > 0 || panels.is_empty(),
        "--frequencies gives a frequency for no listed variant; give a VCF on the list's build, \
         with AF in its INFO or with genotypes"
    );
    let build = list.anchor().map_or("", |anchor| &anchor.build);
    let AnchorReport {
        exchanged,
        left_aligned,
        merged,
        left_out,
        first_left_out,
        listed_both_ways,
    } = &report;
    let mut details = format!(
        ", anchored to {build}\n{exchanged} had REF and ALT exchanged, {left_aligned} were \
         left-aligned, and {merged} repeated another"
    );
    if let Some(first) = first_left_out {
        details += &format!(
            "\n{left_out} were left out because neither allele is the genome's, such as {first}"
        );
    }
    if *listed_both_ways > 0 {
        details += &format!(
            "\n{listed_both_ways} indels of unknown REF fit the genome both ways, and are listed \
             both ways; to avoid their empty rows, have the sites list their files with --ref"
        );
    }
    if frequencies > 0 {
        details += &format!("\n{frequencies} have a frequency from the panel");
    }
    let mut fields = serde_json::to_value(&report)?;
    fields["build"] = build.into();
    fields["frequencies"] = frequencies.into();
    write(&list, &args.out, &details, fields, output)
}

/// Reads a list that is an input for `out`. A list may be replaced in place, but a VCF or a `.pvar`
/// that serves as one may not.
fn read_any_list(path: &PathBuf, out: &Path) -> Result<VariantList> {
    if out.extension().is_none_or(|extension| extension != "tsv" && extension != "txt") {
        protect(std::slice::from_ref(path), out)?;
    }
    Ok(VariantList::read_tsv(path)?)
}

/// Does what [`read_any_list`] does, for a step that would lose a list's genes.
fn read_list(path: &PathBuf, out: &Path) -> Result<VariantList> {
    let list = read_any_list(path, out)?;
    ensure!(
        list.genes().is_none(),
        "{} has pools; give the list from before `cofit variants pools`, and run that last",
        path.display()
    );
    Ok(list)
}

fn protect(inputs: &[PathBuf], out: &Path) -> Result<()> {
    require_not_input(out, inputs).with_context(|| format!("cannot write {}", out.display()))
}

/// Returns whether a file is a variant list, and neither results nor a part of anybody's genotypes.
fn is_list(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let extension = name.rsplit('.').find(|part| !["gz", "bgz", "zst"].contains(part));
    let first_line = || BufReader::new(File::open(path).ok()?).lines().next()?.ok();
    !matches!(extension, Some("pvar" | "bim" | "vcf" | "bcf"))
        && VariantList::read_tsv(path).is_ok()
        && first_line().is_none_or(|header| !header.contains("\tLOG10P\t"))
}

/// Writes `list`, and prints its size followed by the `details`, or with the JSON `fields`.
fn write(
    list: &VariantList,
    out: &Path,
    details: &str,
    mut fields: Value,
    output: &Printer,
) -> Result<()> {
    output.keep_out_of(out);
    require_earlier_output(out, "a variant list", is_list)
        .and_then(|()| list.write_tsv(out))
        .with_context(|| format!("cannot write {}", out.display()))?;
    fields["variants"] = list.len().into();
    output.print(&format!("{} variants in {}{details}", list.len(), out.display()), &fields)
}
