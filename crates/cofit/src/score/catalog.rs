//! Reads a scoring file of the PGS Catalog, or a table with its columns, and finds its variants in a list.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cofit_core::VariantIndex;
use cofit_genotypes::{
    ChromosomeKey, EffectAllele, Header, OnOtherBuild, OutsideRow, RowMatch, RowOutcome,
    TableMatcher, TextLines, TextTable, VariantList, Weight, chromosome_key, usual_build_name,
};

use crate::output::print_notice;

/// The least share of a file's variants that the list must have, as in pgsc_calc.
const MIN_MATCHED_SHARE: f64 = 0.75;
/// The columns that mark a variant whose effect is not that of its dosage.
const NON_ADDITIVE_FLAGS: [&str; 5] =
    ["is_dominant", "is_recessive", "is_haplotype", "is_diplotype", "is_interaction"];
const GENOTYPE_WEIGHTS: [&str; 3] = ["dosage_0_weight", "dosage_1_weight", "dosage_2_weight"];

/// A public score, as far as a list has its variants.
pub(super) struct PublicScore {
    /// The file's `pgs_id`, if it has one.
    pub id: Option<String>,
    /// The number of the file's variants.
    pub variants: usize,
    /// The weight of the ALT allele of each listed autosomal variant.
    pub weights: BTreeMap<VariantIndex, f64>,
}

/// The places of a file's columns.
struct Columns {
    chromosome: usize,
    position: usize,
    is_harmonised: bool,
    id: Option<usize>,
    effect_allele: usize,
    /// The author's other allele, and the one that the Catalog has inferred.
    other_alleles: [Option<usize>; 2],
    weight: Option<usize>,
}

impl Columns {
    fn find(header: &Header) -> Option<Self> {
        let place = |[chromosome, position]: [&str; 2]| {
            header.find(&[chromosome]).zip(header.find(&[position]))
        };
        let harmonised = place(["hm_chr", "hm_pos"]);
        let (chromosome, position) = harmonised.or(place(["chr_name", "chr_position"]))?;
        Some(Self {
            chromosome,
            position,
            is_harmonised: harmonised.is_some(),
            id: header.find(&["hm_rsID", "rsID"]),
            effect_allele: header.find(&["effect_allele"])?,
            other_alleles: [&["other_allele", "reference_allele"][..], &["hm_inferOtherAllele"]]
                .map(|names| header.find(names)),
            weight: header.find(&["effect_weight"]),
        })
    }
}

impl PublicScore {
    /// Reads the file at `path`, and matches it to `list`, whose genome `build` may be known.
    pub(super) fn read(path: &Path, list: &VariantList, build: Option<&str>) -> Result<Self> {
        let (name, head) = (path.display(), std::cell::RefCell::new(BTreeMap::new()));
        let is_header = |header: &Header| {
            let note = header.names().first().and_then(|it| it.strip_prefix('#')?.split_once('='));
            head.borrow_mut()
                .extend(note.map(|(key, value)| (key.to_lowercase(), value.to_owned())));
            header.find(&["effect_allele"]).is_some()
        };
        let table = TextTable::find(TextLines::open(path)?, is_header)?;
        let mut table = table.with_context(|| {
            format!("{name} has no column effect_allele; give a scoring file of the PGS Catalog")
        })?;
        let (head, columns) = (head.into_inner(), Columns::find(&table.header));
        let columns = columns.ok_or_else(|| {
            table.lines.error(
                "it has neither hm_chr and hm_pos, nor chr_name and chr_position; download the \
                 harmonised file, whose name has hmPOS",
            )
        })?;
        let stated = head.get(if columns.is_harmonised { "hmpos_build" } else { "genome_build" });
        if let Some((stated, build)) = stated.and_then(|it| usual_build_name(it)).zip(build) {
            ensure!(
                stated == build,
                "{name} has positions on {stated}, and the variant list on {build}; download the \
                 file that is harmonised to {build}"
            );
        }
        let (mut weights, mut matched) = (BTreeMap::new(), 0);
        // Two rsIDs that have since been merged give two rows, and the published score counts both.
        let mut add = |outcome: RowOutcome, weight: f64| {
            if let Ok(RowMatch { variant, is_turned }) = outcome
                && is_autosome(list.get(variant).chromosome)
            {
                *weights.entry(variant).or_insert(0.0) += if is_turned { -weight } else { weight };
                matched += 1;
            }
        };
        let mut matcher = TableMatcher::new(list, None, OnOtherBuild::Refuse);
        let variants = read_rows(&mut table, &columns, |row, weight| {
            matcher.add(row, weight).into_iter().for_each(|(outcome, weight)| add(outcome, weight));
        })?;
        if let Some(stated) = head.get("variants_number").and_then(|it| it.parse::<usize>().ok()) {
            ensure!(
                stated == variants,
                "{name} has {variants} variants, and its head says {stated}; download it again"
            );
        }
        let findings = matcher
            .finish(EffectAllele::Named, add)
            .map_err(|problem| anyhow!("{name}: {problem}"))?;
        let repeats = matched - weights.len();
        let repeats = (repeats > 0)
            .then(|| format!("{repeats} rows repeat a variant, whose weights are added up"));
        for notice in findings.notices().into_iter().chain(repeats) {
            print_notice(&format!("{name}: {notice}"));
        }
        ensure!(weights.values().all(|&it| Weight::is_usable(it)), "{name} has too large a weight");
        ensure!(
            matched > 0 && matched as f64 >= MIN_MATCHED_SHARE * variants as f64,
            "the variant list's autosomes have only {matched} of the {variants} variants of {name}, and \
             a score needs 75%; check that both are on one genome build and strand"
        );
        Ok(Self { id: head.get("pgs_id").cloned(), variants, weights })
    }
}

/// Gives `sink` each autosomal row with the weight of its effect allele, and returns the number of all rows.
fn read_rows(
    table: &mut TextTable,
    columns: &Columns,
    mut sink: impl FnMut(&OutsideRow, f64),
) -> Result<usize> {
    let mut rows = 0;
    let flags = Vec::from_iter(NON_ADDITIVE_FLAGS.iter().filter_map(|it| table.header.find(&[it])));
    let by_genotype =
        Vec::from_iter(GENOTYPE_WEIGHTS.iter().filter_map(|it| table.header.find(&[it])));
    while table.advance()? {
        rows += 1;
        let is_set = |&&column: &&usize| {
            table
                .text(column)
                .is_some_and(|it| !["false", "0", "no"].contains(&&*it.to_lowercase()))
        };
        let mut marks = flags
            .iter()
            .filter(is_set)
            .chain(by_genotype.iter().filter(|&&it| table.text(it).is_some()));
        if let Some(&column) = marks.next() {
            let column = table.header.name(column);
            bail!(
                table.lines.error(format!("{column} is set, and only additive scores can be used"))
            );
        }
        let no_weights = || table.lines.error("the header has no column effect_weight");
        let column = columns.weight.ok_or_else(no_weights)?;
        let weight = table.number(column)?.filter(|&it| Weight::is_usable(it));
        let weight = weight.ok_or_else(|| table.bad_cell(column, "a number such as -0.05"))?;
        let effect = table.text(columns.effect_allele);
        let effect = effect.ok_or_else(|| table.bad_cell(columns.effect_allele, "an allele"))?;
        let place = table.text(columns.chromosome).zip(table.position(columns.position)?);
        let Some((chromosome, position)) = place else { continue };
        // pandas writes that if a chromosome is missing.
        let chromosome = chromosome.trim_end_matches(".0");
        if is_autosome(chromosome) {
            let other_allele =
                columns.other_alleles.iter().flatten().find_map(|&it| table.text(it));
            let (id, place) =
                (columns.id.and_then(|it| table.text(it)), Some((chromosome, position)));
            let row = OutsideRow { id, place, other_allele, ..OutsideRow::of_allele(effect) };
            sink(&row, weight);
        }
    }
    Ok(rows)
}

fn is_autosome(chromosome: &str) -> bool {
    matches!(chromosome_key(chromosome), ChromosomeKey::Autosome(1..=22))
}
