//! Turns every second linkage block into a sequenced gene, and writes REGENIE's files for those genes.

use std::io::Write;
use std::path::Path;

use crate::SynthError;
use crate::consortium::SyntheticConsortium;
use crate::dosages::{DosageSampler, ONE};
use crate::genome::{CarrierPattern, Genome, SyntheticVariant};
use crate::random::{RandomStream, StreamPurpose};
use crate::samples::{OutputColumn, SiteSamples};
use crate::write::create;

/// The quantitative trait on which some genes have an effect.
pub(crate) const TRAIT: &str = "apob";
const CLASSES: [&str; 4] = ["lof", "missense", "missense", "synonymous"];
/// The effect of an allele of each of those classes in the first genes, in the trait's deviations.
const EFFECTS: [[f64; 4]; 3] = [[-0.8, 0.0, 0.0, 0.0], [0.3, 0.3, 0.3, 0.0], [0.0, 0.6, -0.6, 0.0]];
/// The number that keys this module's random streams.
const STREAM: u32 = 101;

/// Makes a variant of a gene rare, sequenced, and unlinked to its neighbours.
pub(crate) fn make_rare(variant: SyntheticVariant, random: &mut RandomStream) -> SyntheticVariant {
    SyntheticVariant {
        carriers: CarrierPattern::Anyone,
        frequency: [random.log_between(2e-5, 8e-3); _],
        alternate_is_major: false,
        // Variants of one block share haplotypes, so each gets a block of its own.
        block: variant.index,
        typed: random.chance(0.3),
        uncertainty: 0.0,
        is_wholly_fractional: false,
        is_poorly_imputed: false,
        ..variant
    }
}

fn class_of(index: u32) -> usize {
    index as usize % CLASSES.len()
}

fn name_of(variant: &SyntheticVariant) -> String {
    let at = &variant.locus;
    format!("{}:{}:{}:{}", at.chromosome, at.position, at.reference, at.alternate)
}

/// Returns the indices of each gene's variants.
fn genes(genome: &Genome) -> Vec<Vec<u32>> {
    let all = Vec::from_iter(
        (0..genome.variants()).filter_map(|index| Some((genome.gene_of(index)?, index))),
    );
    all.chunk_by(|a, b| a.0 == b.0).map(|gene| gene.iter().map(|it| it.1).collect()).collect()
}

/// Returns the trait at the site with index `site`.
pub(crate) fn column(
    consortium: &SyntheticConsortium,
    site: u32,
    samples: &SiteSamples,
) -> OutputColumn {
    let SyntheticConsortium { seed, genome, .. } = consortium;
    let mut random = RandomStream::new(*seed, StreamPurpose::SiteColumns, &[site, STREAM]);
    let (mut values, mut codes) =
        (Vec::from_iter((0..samples.count()).map(|_| random.normal())), Vec::new());
    for (gene, effects) in genes(genome).into_iter().zip(EFFECTS) {
        for index in gene {
            DosageSampler::new(*seed, site, &genome.variant(index))
                .without_errors()
                .fill(samples, &mut codes);
            let effect = effects[class_of(index)];
            values
                .iter_mut()
                .zip(&codes)
                .for_each(|(value, &code)| *value += effect * f64::from(code / ONE));
        }
    }
    OutputColumn { name: TRAIT.into(), decimals: 3, values }
}

/// Writes the four files into `folder`.
pub(crate) fn write_files(genome: &Genome, folder: &Path) -> Result<(), SynthError> {
    let named = |(gene, number): (Vec<u32>, u32)| {
        (
            format!("GENE{number}"),
            Vec::from_iter(gene.into_iter().map(|index| genome.variant(index))),
        )
    };
    let genes = Vec::from_iter(genes(genome).into_iter().zip(1..).map(named));
    let variants =
        || genes.iter().flat_map(|(gene, variants)| variants.iter().map(move |it| (gene, it)));
    create(&folder.join("annotations.txt"), |out| {
        variants().try_for_each(|(gene, it)| {
            writeln!(out, "{} {gene} {}", name_of(it), CLASSES[class_of(it.index)])
        })
    })?;
    create(&folder.join("frequencies.txt"), |out| {
        variants().try_for_each(|(_, it)| writeln!(out, "{} {:.3e}", name_of(it), it.frequency[0]))
    })?;
    create(&folder.join("sets.txt"), |out| {
        genes.iter().try_for_each(|(gene, variants)| {
            let (at, names) = (&variants[0].locus, Vec::from_iter(variants.iter().map(name_of)));
            writeln!(out, "{gene} {} {} {}", at.chromosome, at.position, names.join(","))
        })
    })?;
    create(&folder.join("masks.txt"), |out| writeln!(out, "M1 lof\nM2 lof,missense"))
}
