//! The variant list, which gives every variant the same index at all sites.

mod anchor;
mod annotation;
mod build_names;
mod builder;
mod builds;
mod chromosome;
mod excerpt;
mod genes;
mod identities;
mod list_excerpt;
mod loci;
mod moves;
mod names;
pub mod symbolic;
mod tsv;
mod union;
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};

pub use anchor::AnchorReport;
pub use annotation::Anchor;
use annotation::{Annotation, Annotations};
pub use build_names::usual_build_name;
pub use builder::VariantListBuilder;
pub use chromosome::{
    ChromosomeKey, HAPLOID_X, chromosome_covers, chromosome_key, is_pseudoautosomal,
};
pub use excerpt::{
    Excerpt, ExcerptSource, GenomePosition, MAX_EXCERPT_VARIANTS, OfferedExcerpt, VariantQuery,
};
pub(crate) use genes::PoolMembers;
pub use genes::{FREQUENCY_BINS, GeneFiles, GeneTable, GeneUnits, Mask, PoolReport, Unit};
pub use identities::IdentityProof;
pub use list_excerpt::ListExcerpt;
pub use loci::{GENOME_WIDE_LOG10P, Locus, MAX_LOCUS_GAP_BASES};
pub use moves::VariantMoves;
pub use names::VariantNames;
pub use union::ListUnion;

/// A biallelic variant, with the fields of a VCF record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Variant<'a> {
    /// The chromosome's name, as its source spells it.
    pub chromosome: &'a str,
    /// The base-pair position, counted from 1.
    pub position: u32,
    /// The variant's ID, such as an rsID, or `.` if it has none.
    pub id: &'a str,
    /// The REF allele.
    pub reference: &'a str,
    /// The ALT allele, which dosages count and effects refer to.
    pub alternate: &'a str,
}

impl std::fmt::Display for Variant<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { chromosome, position, reference, alternate, .. } = self;
        write!(f, "{chromosome}:{position}:{reference:.20}:{alternate:.20}")
    }
}

/// A list of distinct variants in genome order.
///
/// Variants at the same position keep the order in which they were given.
#[derive(Clone, Default)]
pub struct VariantList {
    /// Each run of variants that share a chromosome's name. X has several runs if its
    /// pseudoautosomal regions have names of their own.
    chromosomes: Vec<(String, Range<u32>)>,
    positions: Vec<u32>,
    names: NameTable,
    is_reference_aligned: bool,
    anchor: Option<Anchor>,
    annotations: Annotations,
    genes: Option<std::sync::Arc<GeneTable>>,
    digest: OnceLock<Digest>,
}

impl Variant<'_> {
    /// Formats the variant as `CHR:POS:REF:ALT`.
    pub fn positional_id(&self) -> String {
        format!("{}:{}:{}:{}", self.chromosome, self.position, self.reference, self.alternate)
    }

    /// Returns the ID, or [`Self::positional_id`] if the ID is missing or would be ambiguous in a list.
    pub fn id_or_position(&self) -> String {
        let has_id = !matches!(self.id, "" | ".") && !self.id.contains(',');
        if has_id { self.id.into() } else { self.positional_id() }
    }
}

impl VariantList {
    /// Returns the number of variants.
    pub fn len(&self) -> u32 {
        self.positions.len() as u32
    }

    /// Returns whether the list has no variants.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Returns whether REF is known to be the reference genome's allele, because the list's file
    /// has a `##reference` line. No genotype file proves that: many tools put another allele there.
    pub fn is_reference_aligned(&self) -> bool {
        self.is_reference_aligned
    }

    /// Returns the number of chunks that the list is divided into. The last may be short.
    pub fn chunks(&self) -> u32 {
        self.len().div_ceil(CHUNK_VARIANTS)
    }

    /// Returns the variant at `index`.
    ///
    /// # Panics
    ///
    /// Panics if `index` is beyond the end of the list.
    pub fn get(&self, index: VariantIndex) -> Variant<'_> {
        let chromosome = self.chromosomes.partition_point(|(_, range)| range.end <= index);
        let position = self.positions[index as usize];
        self.names.variant(index as usize, &self.chromosomes[chromosome].0, position)
    }

    /// Returns the base-pair position of the variant at `index`, faster than [`get`](Self::get).
    ///
    /// # Panics
    ///
    /// Panics if `index` is beyond the end of the list.
    pub fn position(&self, index: VariantIndex) -> u32 {
        self.positions[index as usize]
    }

    /// Returns the variants in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Variant<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Returns each chromosome's name and the range of its variants, in genome order. X includes
    /// its pseudoautosomal regions.
    pub fn chromosomes(&self) -> Vec<(String, Range<u32>)> {
        let same = self.chromosomes.chunk_by(|a, b| chromosome_key(&a.0) == chromosome_key(&b.0));
        let merge = |runs: &[(String, Range<u32>)]| {
            let named = runs.iter().find(|(name, _)| !is_pseudoautosomal(name)).unwrap_or(&runs[0]);
            (named.0.clone(), runs[0].1.start..runs[runs.len() - 1].1.end)
        };
        same.map(merge).collect()
    }

    /// Returns where the autosomes and X lie in the list.
    pub fn layout(&self) -> cofit_core::ChromosomeLayout {
        let chromosomes = self.chromosomes_by_key();
        let last_autosome = chromosomes.range(..ChromosomeKey::X).next_back();
        cofit_core::ChromosomeLayout {
            autosomes: 0..last_autosome.map_or(0, |(_, variants)| variants.end),
            x: chromosomes.get(&ChromosomeKey::X).cloned().unwrap_or_default(),
        }
    }

    /// Appends a variant that comes after all the others in genome order.
    fn push(&mut self, variant: &Variant) {
        let index = self.len();
        match self.chromosomes.last_mut() {
            Some((name, run)) if name == variant.chromosome => run.end += 1,
            _ => self.chromosomes.push((variant.chromosome.into(), index..index + 1)),
        }
        self.positions.push(variant.position);
        self.names.push(variant);
    }

    fn push_annotated(&mut self, variant: &Variant, annotation: Annotation) {
        self.annotations.push(self.len(), annotation);
        self.push(variant);
    }

    /// Returns the range of each chromosome's variants, under a key that ignores its spelling.
    pub(crate) fn chromosomes_by_key(&self) -> BTreeMap<ChromosomeKey, Range<u32>> {
        self.chromosomes().into_iter().map(|(name, range)| (chromosome_key(&name), range)).collect()
    }

    /// Finds by binary search the first variant in `chromosome` whose position fails `is_before`,
    /// or else the end of that range.
    ///
    /// # Panics
    ///
    /// Panics if the range extends beyond the list.
    pub fn partition_point(
        &self,
        chromosome: &Range<VariantIndex>,
        is_before: impl Fn(u32) -> bool,
    ) -> VariantIndex {
        let positions = &self.positions[chromosome.start as usize..chromosome.end as usize];
        chromosome.start + positions.partition_point(|&position| is_before(position)) as u32
    }

    /// Returns the variants at one base-pair position, given the range of the chromosome's
    /// variants.
    ///
    /// # Panics
    ///
    /// Panics if the range extends beyond the list.
    pub fn at_position(&self, chromosome: &Range<VariantIndex>, position: u32) -> Range<u32> {
        let start = self.partition_point(chromosome, |other| other < position);
        let here = (start..chromosome.end).take_while(|&index| self.position(index) == position);
        start..start + here.count() as u32
    }
}

impl PartialEq for VariantList {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl std::fmt::Debug for VariantList {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "VariantList({} variants)", self.len())
    }
}

impl<'a> FromIterator<Variant<'a>> for VariantList {
    fn from_iter<I: IntoIterator<Item = Variant<'a>>>(variants: I) -> Self {
        let mut builder = VariantListBuilder::default();
        variants.into_iter().for_each(|variant| builder.push(variant));
        builder.finish()
    }
}

/// Holds every variant's `ID<tab>REF<tab>ALT<newline>` in one string, which saves three allocations
/// for each variant.
#[derive(Clone, Default)]
struct NameTable {
    text: String,
    /// Where every [`LINES_PER_OFFSET`]th line starts.
    offsets: Vec<usize>,
    lines: usize,
}

/// An offset for every line would be a quarter of a list's memory. Skipping a few lines is quick.
const LINES_PER_OFFSET: usize = 8;

impl NameTable {
    /// Takes the text of whole lines, unless one does not have three fields.
    fn from_text(text: String) -> Option<Self> {
        let (mut offsets, mut lines, mut start) = (Vec::new(), 0_usize, 0);
        for line in text.split_inclusive('\n') {
            if !line.ends_with('\n') || line.bytes().filter(|&byte| byte == b'\t').count() != 2 {
                return None;
            }
            offsets.extend(lines.is_multiple_of(LINES_PER_OFFSET).then_some(start));
            (lines, start) = (lines + 1, start + line.len());
        }
        Some(Self { text, offsets, lines })
    }

    /// Returns where each line starts, and then where the last ends.
    fn line_starts(&self) -> impl Iterator<Item = usize> {
        self.line_starts_from(0)
    }

    fn line_starts_from(&self, first: usize) -> impl Iterator<Item = usize> {
        let known = self.offsets.get(first / LINES_PER_OFFSET).copied().unwrap_or(self.text.len());
        let ends = memchr::memchr_iter(b'\n', &self.text.as_bytes()[known..]);
        std::iter::once(known)
            .chain(ends.map(move |at| known + at + 1))
            .skip(first % LINES_PER_OFFSET)
    }

    /// Returns the lines of these variants.
    fn text_of(&self, variants: &Range<VariantIndex>) -> &str {
        let start =
            |index: u32| self.line_starts_from(index as usize).next().expect("it is in the list");
        &self.text[start(variants.start)..start(variants.end)]
    }

    fn push(&mut self, variant: &Variant) {
        self.offsets.extend(self.lines.is_multiple_of(LINES_PER_OFFSET).then_some(self.text.len()));
        self.lines += 1;
        let fields = [(variant.id, '\t'), (variant.reference, '\t'), (variant.alternate, '\n')];
        for (field, separator) in fields {
            if field.is_empty() {
                self.text.push('.');
            } else if field.bytes().any(|byte| byte.is_ascii_control()) {
                self.text.push_str(&field.replace(|c: char| c.is_ascii_control(), "_"));
            } else {
                self.text.push_str(field);
            }
            self.text.push(separator);
        }
    }

    fn variant<'a>(&'a self, index: usize, chromosome: &'a str, position: u32) -> Variant<'a> {
        let mut starts = self.line_starts_from(index);
        let mut start = || starts.next().expect("the variant is in the list");
        let line = &self.text[start()..start() - 1];
        let mut tabs = line.bytes().enumerate().filter(|&(_, byte)| byte == b'\t');
        let mut tab = || tabs.next().expect("every entry has three fields").0;
        let (first, second) = (tab(), tab());
        let (id, reference, alternate) =
            (&line[..first], &line[first + 1..second], &line[second + 1..]);
        Variant { chromosome, position, id, reference, alternate }
    }
}
