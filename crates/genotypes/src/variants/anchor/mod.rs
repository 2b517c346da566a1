//! Anchors a variant list to the reference genome, so that the sites need no FASTA file.

mod frequencies;
mod normalise;

use std::ops::RangeInclusive;
use std::path::Path;

use serde::Serialize;

use super::annotation::{Anchor, Annotation};
use super::{ChromosomeKey, Variant, VariantList, VariantListBuilder, chromosome_key};
use crate::input::{Compression, InputFile, InputStream};
use crate::{AlleleKind, InputError};

/// The largest share of a list, or of a chromosome's SNPs, that may fit the genome in neither order.
/// On another build, about half of all SNPs do not fit. The value was not tuned.
const MAX_MISFIT_PERCENT: u64 = 10;
/// The number of such variants that is allowed however short the list is.
const MAX_MISFITS_IN_SHORT_LIST: u64 = 10;

/// A human genome build, which the lengths of its chromosomes identify.
struct Build {
    name: &'static str,
    /// The lengths of chromosomes 1 and X, in base pairs.
    lengths: [(ChromosomeKey, usize); 2],
    pseudoautosomal: [RangeInclusive<u32>; 2],
}

static BUILDS: [Build; 3] = [
    Build {
        name: "GRCh37",
        lengths: [(ChromosomeKey::Autosome(1), 249_250_621), (ChromosomeKey::X, 155_270_560)],
        pseudoautosomal: [60_001..=2_699_520, 154_931_044..=155_260_560],
    },
    Build {
        name: "GRCh38",
        lengths: [(ChromosomeKey::Autosome(1), 248_956_422), (ChromosomeKey::X, 156_040_895)],
        pseudoautosomal: [10_001..=2_781_479, 155_701_383..=156_030_895],
    },
    Build {
        name: "T2T-CHM13v2.0",
        lengths: [(ChromosomeKey::Autosome(1), 248_387_328), (ChromosomeKey::X, 154_259_566)],
        pseudoautosomal: [1..=2_394_410, 153_925_835..=154_259_566],
    },
];

/// What anchoring did to a list's variants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AnchorReport {
    /// The number of variants whose REF and ALT were exchanged.
    pub exchanged: u64,
    /// The number of indels that were moved to the left.
    pub left_aligned: u64,
    /// The number of variants that turned out to be another of the list's.
    pub merged: u64,
    /// The number of variants that were left out, because neither allele is the genome's.
    pub left_out: u64,
    /// The first of those.
    pub first_left_out: Option<String>,
    /// The number of indels whose mirror was added, because nothing says which of the two they are.
    pub listed_both_ways: u64,
}

impl VariantList {
    /// Returns the list with the genome's allele as REF and with left-aligned indels. An indel that
    /// fits the genome both ways keeps its order, and gains its mirror if its REF is provisional.
    /// The FASTA file may be compressed, and needs no index.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, lacks a listed chromosome, or fits too few of the variants.
    pub fn anchored_to(&self, fasta: &Path) -> Result<(Self, AnchorReport), InputError> {
        let input = InputFile::open(fasta)?;
        let stream = InputStream::sequential(&input, Compression::of(&input)?);
        let (mut anchoring, mut build, mut other_sequence) = (Anchoring::default(), None, None);
        let mut remaining = self.chromosomes_by_key();
        for record in noodles_fasta::io::Reader::new(stream).records() {
            let record = record.map_err(|error| {
                InputError::new(fasta, format!("cannot be read as FASTA ({error}); check the file"))
            })?;
            let key = chromosome_key(&String::from_utf8_lossy(record.name()));
            let sequence: &[u8] = record.sequence().as_ref();
            let indices = remaining.remove(&key).unwrap_or_default();
            for index in indices.clone() {
                anchoring.add(sequence, self.get(index));
                if self.is_ref_provisional(index) && self.mirror_of(index).is_none() {
                    anchoring.add_mirror(sequence, self.get(index).trimmed());
                }
            }
            let variants = indices.map(|index| self.get(index));
            other_sequence = other_sequence.or_else(|| misfit_problem(&key, sequence, variants));
            let length = (key, sequence.len());
            build = build.or(BUILDS.iter().find(|build| build.lengths.contains(&length)));
        }
        for (key, variants) in remaining {
            if !matches!(key, ChromosomeKey::Contig(_) | ChromosomeKey::Autosome(0)) {
                let problem = format!(
                    "has no {key}, which the list has; give a whole genome, with names such as 1 or chr1"
                );
                return Err(InputError::new(fasta, problem));
            }
            variants.for_each(|index| anchoring.add(&[], self.get(index)));
        }
        let Anchoring { builder, mut report } = anchoring;
        let (total, misfits) = (u64::from(self.len()), report.left_out);
        if misfits == total || are_too_many(misfits, total) {
            let problem = format!(
                "has neither allele of {misfits} of the list's {total} variants, such as {}; give the \
                 genome of the list's build, and put the list on the forward strand",
                report.first_left_out.unwrap_or_default()
            );
            return Err(InputError::new(fasta, problem));
        } else if let Some(problem) = other_sequence {
            return Err(InputError::new(fasta, problem));
        }
        let file_name = || fasta.file_name().unwrap_or_default().to_string_lossy();
        let anchor = Anchor {
            build: build
                .map_or_else(|| file_name().replace(char::is_whitespace, "_"), |it| it.name.into()),
            pseudoautosomal: build.map_or_else(Vec::new, |it| it.pseudoautosomal.to_vec()),
        };
        let list = Self { anchor: Some(anchor), is_reference_aligned: true, ..builder.finish() };
        report.merged = total + report.listed_both_ways - misfits - u64::from(list.len());
        Ok((list, report))
    }
}

fn are_too_many(misfits: u64, total: u64) -> bool {
    misfits > MAX_MISFITS_IN_SHORT_LIST.max(total * MAX_MISFIT_PERCENT / 100)
}

/// Says why a chromosome's `variants` cannot be of this `sequence`, if too few of its SNPs fit.
/// Masked bases show nothing, and do not count.
fn misfit_problem<'a>(
    chromosome: &ChromosomeKey,
    sequence: &[u8],
    variants: impl Iterator<Item = Variant<'a>>,
) -> Option<String> {
    let (mut total, mut misfits) = (0, 0);
    for snp in variants.filter(|variant| variant.is_snp() && !variant.has_coded_allele()) {
        let fits = |allele| normalise::fits(sequence, snp.position, allele);
        if !fits("N") {
            total += 1;
            misfits += u64::from(!fits(snp.reference) && !fits(snp.alternate));
        }
    }
    let remedy = match chromosome {
        ChromosomeKey::Mitochondrion => {
            "UCSC's hg19 has another mitochondrial sequence than GRCh37 and GRCh38, so give the \
             genome that the sites used"
        }
        _ => "put them on this genome's build and forward strand",
    };
    are_too_many(misfits, total).then(|| {
        format!(
            "has neither allele of {misfits} of the list's {total} SNPs on {chromosome}; {remedy}, \
             or take that chromosome off the list"
        )
    })
}

/// An anchored list in the making.
#[derive(Default)]
struct Anchoring {
    builder: VariantListBuilder,
    report: AnchorReport,
}

impl Anchoring {
    /// Adds the mirror of `variant`, if that is an indel which fits the `sequence` both ways.
    fn add_mirror(&mut self, sequence: &[u8], variant: Variant) {
        let fits = |allele| normalise::fits(sequence, variant.position, allele);
        if variant.kind() == AlleleKind::Indel && fits(variant.reference) && fits(variant.alternate)
        {
            self.report.listed_both_ways += 1;
            self.add(sequence, variant.swapped());
        }
    }

    /// Adds the normalised form of `variant`, given the `sequence` of its chromosome.
    fn add(&mut self, sequence: &[u8], variant: Variant) {
        let mut variant = variant.trimmed();
        // Callers of structural variants often write N for the base before the event.
        let is_unstated = variant.reference == "N" && variant.alternate.starts_with('<');
        if !is_unstated && !normalise::fits(sequence, variant.position, variant.reference) {
            if !normalise::fits(sequence, variant.position, variant.alternate) {
                self.report.left_out += 1;
                self.report.first_left_out.get_or_insert_with(|| variant.to_string());
                return;
            }
            self.report.exchanged += 1;
            variant = variant.swapped();
        }
        let moved = normalise::left_aligned(sequence, &variant);
        if let Some((position, [reference, alternate])) = &moved {
            self.report.left_aligned += 1;
            variant = Variant { position: *position, reference, alternate, ..variant };
        }
        let shift = normalise::shift(sequence, &variant);
        self.builder.push_annotated(variant, Annotation { shift, ..Annotation::default() });
    }
}
