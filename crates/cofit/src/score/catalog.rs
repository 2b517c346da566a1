//! Reads a scoring file of the PGS Catalog, or a table with its columns, and finds its variants in a list.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cofit_core::VariantIndex;
use cofit_genotypes::{
    AlleleKind, AlleleMatch, ChromosomeKey, Header, ListIndex, TextLines, TextTable, Variant,
    VariantList, Weight, chromosome_key, usual_build_name,
};

/// The least share of a file's variants that the list must have, as in pgsc_calc.
const MIN_MATCHED_SHARE: f64 = 0.75;
/// If more of the other SNPs than this share are on the reverse strand, that of A/T and C/G is unknown.
const MAX_OTHER_STRAND_SHARE: f64 = 0.01;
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
        let (variants, matches) = match_rows(&mut table, &columns, list)?;
        if let Some(stated) = head.get("variants_number").and_then(|it| it.parse::<usize>().ok()) {
            ensure!(
                stated == variants,
                "{name} has {variants} variants, and its head says {stated}; download it again"
            );
        }
        let score = Self {
            id: head.get("pgs_id").cloned(),
            variants,
            weights: settle_strands(matches, list),
        };
        let matched = score.weights.len();
        ensure!(
            matched > 0 && matched as f64 >= MIN_MATCHED_SHARE * variants as f64,
            "the variant list's autosomes have only {matched} of the {variants} variants of {name}, and \
             a score needs 75%; check that both are on one genome build"
        );
        Ok(score)
    }
}

/// A row's match, its weight of the effect allele, and its line.
type Matched = (AlleleMatch, f64, u64);

/// Returns the number of rows, and those that mean one listed autosomal variant.
fn match_rows(
    table: &mut TextTable,
    columns: &Columns,
    list: &VariantList,
) -> Result<(usize, BTreeMap<VariantIndex, Matched>)> {
    let (index, mut rows, mut matches) = (ListIndex::new(list), 0, BTreeMap::new());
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
        let key @ ChromosomeKey::Autosome(1..=22) = chromosome_key(chromosome) else { continue };
        let others = columns.other_alleles.iter().flatten().find_map(|&it| table.text(it));
        let reported = Variant { chromosome, position, id: ".", reference: "", alternate: effect };
        let Some((variant, found)) = find(&index, &key, reported, others) else { continue };
        if let Some((.., first)) = matches.insert(variant, (found, weight, table.lines.number())) {
            bail!(table.lines.error(format!("it has the variant of line {first} again; keep one")));
        }
    }
    Ok((rows, matches))
}

/// Returns the one listed variant that a row means. Its effect allele is the ALT of `reported`, and `others` has
/// the possible other alleles with slashes between them, if the file gives any.
fn find(
    index: &ListIndex,
    chromosome: &ChromosomeKey,
    reported: Variant,
    others: Option<&str>,
) -> Option<(VariantIndex, AlleleMatch)> {
    let (on_chromosome, mut found) = (index.variants_on(chromosome), Vec::new());
    for other in others.unwrap_or("A/C/G/T").split('/') {
        let reported = Variant { reference: other, ..reported };
        let listed = index.at_place_of(&on_chromosome, &reported);
        found.extend(listed.filter_map(|(at, it)| Some((at, reported.match_alleles(&it)?))));
    }
    // One allele alone cannot show that the strands differ.
    let is_exact = others.is_some_and(|it| !it.contains('/'));
    let has_forward = found.iter().any(|it| !it.1.is_other_strand);
    found.retain(|it| !it.1.is_other_strand || is_exact && !has_forward);
    (found.len() == 1).then(|| found[0])
}

/// Returns the weights of the ALT alleles. A/T and C/G SNPs are taken as forward, unless the others are not.
fn settle_strands(
    mut matches: BTreeMap<VariantIndex, Matched>,
    list: &VariantList,
) -> BTreeMap<VariantIndex, f64> {
    let count_of = |kind| matches.keys().filter(|&&it| list.get(it).kind() == kind).count();
    let reversed = matches.values().filter(|it| it.0.is_other_strand).count();
    if reversed as f64 > MAX_OTHER_STRAND_SHARE * count_of(AlleleKind::Snp) as f64 {
        eprintln!(
            "notice: {reversed} SNPs are on the reverse strand, so those with the alleles A/T or C/G \
             are left out: {}",
            count_of(AlleleKind::PalindromicSnp)
        );
        matches.retain(|&it, _| list.get(it).kind() != AlleleKind::PalindromicSnp);
    }
    let of_alt = |(found, weight, _): Matched| if found.is_swapped { -weight } else { weight };
    matches.into_iter().map(|(variant, it)| (variant, of_alt(it) + 0.0)).collect()
}
