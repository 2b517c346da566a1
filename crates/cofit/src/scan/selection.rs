//! The options of `cofit scan submit` that choose which variants a scan covers.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use cofit_client::Analyst;
use cofit_core::{Digest, names_by_line};
use cofit_genotypes::{
    ChromosomeKey, GenomePosition, Variant, VariantList, VariantNames, VariantQuery,
    chromosome_covers, chromosome_key, is_pseudoautosomal,
};
use cofit_protocol::analyst::FreezeSummary;
use cofit_protocol::{SelectedBy, Selection};

use super::list_file::ListFile;

/// The names of a larger `--extract` file are looked for in the whole list, and not sent to a coordinator.
const MAX_QUERIED_BYTES: usize = 256 << 10;

/// The options that choose a scan's variants. If both are given, a variant must satisfy both.
#[derive(clap::Args, Default)]
#[command(next_help_heading = "Variants (all, by default)")]
pub(crate) struct SelectionArgs {
    /// Only these chromosomes or regions, ends included, such as 1-5,X,6:25000000-35000000
    #[arg(long, value_delimiter = ',', value_parser = parse_region, value_name = "CHR[:FROM-TO]")]
    #[arg(alias = "chr")]
    region: Vec<Region>,
    /// Only the variants that this file lists, by ID or as CHR:POS:REF:ALT
    #[arg(long, value_name = "FILE")]
    extract: Option<ListFile>,
    /// None at all: fit only the covariates, whose table `cofit fit --scan` or `--study` writes
    #[arg(long, conflicts_with_all = ["region", "extract"])]
    pub(super) no_variants: bool,
}

/// One value of `--region`.
#[derive(Clone)]
struct Region {
    /// The value as it was written.
    text: String,
    chromosomes: RangeInclusive<ChromosomeKey>,
    /// The name that was given, if it stands for only the pseudoautosomal regions of X.
    pseudoautosomal: Option<String>,
    positions: RangeInclusive<u32>,
}

impl Region {
    /// Returns whether the region has this variant, which is on one of its chromosomes.
    fn has(&self, variant: &Variant) -> bool {
        let is_covered = |name| chromosome_covers(name, variant.chromosome, variant.position);
        self.positions.contains(&variant.position)
            && self.pseudoautosomal.as_deref().is_none_or(is_covered)
    }

    /// Returns the first and the last place that the region can include.
    fn span(&self) -> (GenomePosition, GenomePosition) {
        let Self { chromosomes, positions, .. } = self;
        let first = (chromosomes.start().clone(), *positions.start());
        (first, (chromosomes.end().clone(), *positions.end()))
    }
}

fn parse_region(text: &str) -> Result<Region, String> {
    let (name, positions) = match text.rsplit_once(':') {
        None => (text, 0..=u32::MAX),
        Some((name, span)) => {
            let (from, to) = span.split_once('-').unwrap_or((span, span));
            match (from.parse(), to.parse()) {
                (Ok(from), Ok(to)) if from <= to => (name, from..=to),
                _ => {
                    return Err(
                        "write a region as 6:25000000-35000000, without commas in the numbers"
                            .into(),
                    );
                }
            }
        }
    };
    let pseudoautosomal = is_pseudoautosomal(name).then(|| name.into());
    Ok(Region { text: text.into(), chromosomes: chromosomes(name)?, pseudoautosomal, positions })
}

/// Parses one chromosome's name, or a range such as `1-22`, `1-23` or `1-X`.
fn chromosomes(text: &str) -> Result<RangeInclusive<ChromosomeKey>, String> {
    let is_number = |name| !matches!(chromosome_key(name), ChromosomeKey::Contig(_));
    let ends = text.split_once('-').filter(|&(first, last)| is_number(first) && is_number(last));
    let Some((first, last)) = ends else { return Ok(chromosome_key(text)..=chromosome_key(text)) };
    // PLINK's 25 is a part of X, but in a range it comes after Y.
    let end = if last == "25" { ChromosomeKey::Y } else { chromosome_key(last) };
    let skips_x =
        chromosome_key(first) == ChromosomeKey::Y && end >= ChromosomeKey::Y && first != last;
    if is_pseudoautosomal(first) || (is_pseudoautosomal(last) && last != "25") || skips_x {
        return Err(
            "name the chromosomes after X, and its pseudoautosomal regions, one by one".into()
        );
    }
    Ok(chromosome_key(first)..=end)
}

/// Returns a query for every variant that the names in a file's `text` can mean.
pub(crate) fn query_for_names(text: &str) -> VariantQuery {
    VariantNames::from_iter(possible_names(text)).query()
}

/// Returns the names in a file's `text`. An ID with a comma is known as one only from the list, so the
/// result has both readings.
pub(crate) fn possible_names(text: &str) -> Vec<&str> {
    [true, false].map(|is_id| names_by_line(text, |_| is_id)).concat().concat()
}

/// Returns the variants of `list` in the recorded `regions`, or all if there are none. A region that names positions
/// needs each of its chromosomes to pass `check_positions`.
pub(crate) fn select_regions(
    list: &VariantList,
    regions: &[String],
    mut check_positions: impl FnMut(&ChromosomeKey) -> Result<()>,
) -> Result<Selection> {
    let region = regions.iter().map(|it| parse_region(it).map_err(anyhow::Error::msg));
    let args = SelectionArgs { region: region.collect::<Result<_>>()?, ..Default::default() };
    for region in args.region.iter().filter(|it| it.positions != (0..=u32::MAX)) {
        let keys = list.chromosomes().into_iter().map(|it| chromosome_key(&it.0));
        keys.filter(|it| region.chromosomes.contains(it))
            .try_for_each(|it| check_positions(&it))?;
    }
    Ok(args.in_regions(list)?.into_iter().collect())
}

impl SelectionArgs {
    /// Returns the options as a request records them.
    pub(super) fn recorded(&self) -> SelectedBy {
        let regions = self.region.iter().map(|region| region.text.clone()).collect();
        SelectedBy { regions, has_extract: self.extract.is_some() }
    }

    /// Returns a digest of what the options ask for on any freeze, whatever the order of their values.
    pub(crate) fn digest(&self) -> Result<Digest> {
        let regions = self.region.iter().map(|region| (region.span(), &region.pseudoautosomal));
        let text = self.extract.as_ref().map(ListFile::text).transpose()?;
        let names = text.as_ref().map(|text| BTreeSet::from_iter(text.split_whitespace()));
        Ok(Digest::of("cofit variant options", &(BTreeSet::from_iter(regions), names)))
    }

    /// Returns the selected variants of the freeze. It fails if there are none.
    pub(crate) async fn resolve(
        &self,
        analyst: &mut Analyst,
        freeze: FreezeSummary,
    ) -> Result<Selection> {
        if self.no_variants {
            return Ok(Selection::default());
        } else if self.region.is_empty() && self.extract.is_none() {
            return Ok(Selection::all(freeze.variants));
        }
        let spans = Vec::from_iter(self.region.iter().map(Region::span));
        let query = (!spans.is_empty()).then(|| VariantQuery { spans, ..VariantQuery::default() });
        let query = match (query, self.extract.as_ref().map(ListFile::text).transpose()?) {
            (None, Some(text)) if text.len() <= MAX_QUERIED_BYTES => Some(query_for_names(text)),
            (query, _) => query,
        };
        let found = analyst.find_variants(freeze.digest, query).await?;
        let list = found.by_place();
        let mut chosen = self.in_regions(list)?;
        if let Some(file) = &self.extract {
            let (path, text) = (&file.path, file.text()?);
            let ids = LazyCell::new(|| BTreeSet::from_iter(list.iter().map(|variant| variant.id)));
            let names = names_by_line(text, |word| ids.contains(word));
            let (names, mut matched) = (VariantNames::from_iter(names.concat()), BTreeSet::new());
            chosen.retain(|&index| {
                names.naming(&list.get(index)).inspect(|&name| _ = matched.insert(name)).count() > 0
            });
            let unmatched = Vec::from_iter(names.iter().filter(|(_, it)| !matched.contains(it)));
            if let Some((example, _)) = unmatched.first() {
                eprintln!(
                    "notice: {} names in {} match no variant, such as {example}",
                    unmatched.len(),
                    path.display()
                );
            }
        }
        ensure!(!chosen.is_empty(), "--region and --extract leave none of the freeze's variants");
        Ok(chosen.into_iter().map(|place| found.indices()[place as usize]).collect())
    }

    /// Returns the indices of the variants in any region, or of all variants if none was given.
    /// It fails if a region has no variant, since that is more often a mistake than not.
    fn in_regions(&self, list: &VariantList) -> Result<Vec<u32>> {
        for region @ Region { text, chromosomes, .. } in &self.region {
            let has_variant = |(name, variants): &(String, std::ops::Range<u32>)| {
                chromosomes.contains(&chromosome_key(name))
                    && variants.clone().any(|index| region.has(&list.get(index)))
            };
            // PLINK's `1-23,25` asks for all of X, also where the list has no other name for it.
            let has_all_of_x = |other: &Region| {
                other.pseudoautosomal.is_none()
                    && other.chromosomes.contains(&ChromosomeKey::X)
                    && other.positions == (0..=u32::MAX)
            };
            let is_redundant =
                region.pseudoautosomal.is_some() && self.region.iter().any(has_all_of_x);
            ensure!(
                is_redundant || list.chromosomes().iter().any(has_variant),
                "the region {text} has none of the freeze's variants; correct it or leave it out"
            );
        }
        let mut chosen = Vec::new();
        for (chromosome, variants) in list.chromosomes() {
            let is_here =
                |region: &&Region| region.chromosomes.contains(&chromosome_key(&chromosome));
            let regions: Vec<_> = self.region.iter().filter(is_here).collect();
            let is_inside = |&index: &u32| regions.iter().any(|r| r.has(&list.get(index)));
            chosen.extend(variants.filter(|index| self.region.is_empty() || is_inside(index)));
        }
        Ok(chosen)
    }
}
