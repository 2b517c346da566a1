//! Writes the tab-separated files: the variant list, the true loci and each site's phenotypes.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

use rayon::prelude::*;

use super::create;
use crate::SynthError;
use crate::consortium::{SyntheticConsortium, SyntheticSite};
use crate::genome::{Genome, variant_id};

/// Writes the consortium's list of the `chosen` variants.
pub(crate) fn variants(genome: &Genome, chosen: &[u32], path: &Path) -> Result<(), SynthError> {
    create(path, |out| {
        writeln!(out, "CHROM\tPOS\tID\tREF\tALT")?;
        lines(out, chosen, |line, &index| {
            let (id, locus) = (variant_id(index), genome.variant(index).locus);
            write!(line, "{}\t{}\t{id}\t", locus.chromosome, locus.position)?;
            writeln!(line, "{}\t{}", locus.reference, locus.alternate)
        })
    })
}

/// Writes a GTF file with a gene at some of the `chosen` variants, and no more genes than people have.
pub(crate) fn genes(genome: &Genome, chosen: &[u32], path: &Path) -> Result<(), SynthError> {
    const MAX_GENES: usize = 20_000;
    const MIN_VARIANTS_PER_GENE: usize = 10;
    const GENE_BASES: u32 = 30_000;
    let step = chosen.len().div_ceil(MAX_GENES).max(MIN_VARIANTS_PER_GENE);
    create(path, |out| {
        (1..).zip(chosen.iter().step_by(step)).try_for_each(|(number, &index)| {
            let locus = genome.variant(index).locus;
            let (chromosome, start, end) =
                (locus.chromosome, locus.position, locus.position + GENE_BASES);
            writeln!(
                out,
                "{chromosome}\tsynth\tgene\t{start}\t{end}\t.\t+\t.\tgene_name \"GENE{number}\";"
            )
        })
    })
}

/// Writes the causal variants, which a scan should find. Each effect is that of the ALT allele, and
/// for a binary trait it is a log odds ratio.
pub(crate) fn true_loci(consortium: &SyntheticConsortium, path: &Path) -> Result<(), SynthError> {
    create(path, |out| {
        writeln!(out, "TRAIT\tID\tEFFECT")?;
        for t in &consortium.traits {
            for &(index, effect) in &t.loci {
                let flipped = consortium.genome.variant(index).alternate_is_major;
                let effect = t.unit() * if flipped { -effect } else { effect };
                writeln!(out, "{}\t{}\t{effect:.4}", t.name, variant_id(index))?;
            }
        }
        Ok(())
    })
}

/// Writes the file `TRAIT.txt` in `folder` for each trait. It has the causal variants with their true effects, in
/// the PGS Catalog's format.
pub(crate) fn scores(consortium: &SyntheticConsortium, folder: &Path) -> Result<(), SynthError> {
    consortium.traits.iter().try_for_each(|t| {
        create(&folder.join(format!("{}.txt", t.name)), |out| {
            // Like a real score, it also has small weights on variants without an effect.
            let count = consortium.genome.variants();
            let others = (0..count).step_by(count.div_ceil(40) as usize).map(|it| (it, 0.002));
            let effects = BTreeMap::from_iter(others.chain(t.loci.iter().copied()));
            writeln!(
                out,
                "###PGS CATALOG SCORING FILE\n#format_version=2.0\n#pgs_id=SYN_{}",
                t.name
            )?;
            writeln!(out, "#genome_build=NR\n#variants_number={}", effects.len())?;
            writeln!(
                out,
                "rsID\tchr_name\tchr_position\teffect_allele\tother_allele\teffect_weight"
            )?;
            effects.into_iter().try_for_each(|(index, effect)| {
                let variant = consortium.genome.variant(index);
                let (locus, id) = (variant.locus, variant_id(index));
                let mut alleles = [locus.alternate, locus.reference];
                alleles.rotate_left(variant.alternate_is_major.into());
                let (place, alleles) =
                    (format!("{}\t{}", locus.chromosome, locus.position), alleles.join("\t"));
                writeln!(out, "{id}\t{place}\t{alleles}\t{:.4}", t.unit() * effect)
            })
        })
    })
}

/// Writes the consortium's dictionary, from the columns that `site` and all others have.
pub(crate) fn dictionary(site: &SyntheticSite, path: &Path) -> Result<(), SynthError> {
    create(path, |out| {
        writeln!(out, "NAME\tTYPE\tMIN\tMAX\tLEVELS\tUNIT")?;
        for column in site.columns() {
            let entry = match &column.name[..] {
                "age" => "quantitative\t0\t130\tNA\tyears",
                "bmi" => "quantitative\t0\t200\tNA\tkg/m2",
                crate::strata::SMOKING => "quantitative\t0\t2\tNA\tNA",
                "batch" => "categorical\tNA\tNA\tNA\tNA",
                _ if column.decimals == 0 => "binary\tNA\tNA\tNA\tNA",
                _ => "quantitative\tNA\tNA\tNA\tNA",
            };
            writeln!(out, "{}\t{entry}", column.name)?;
        }
        Ok(())
    })
}

/// Writes one site's traits and covariates.
pub(crate) fn phenotypes(site: &SyntheticSite, path: &Path) -> Result<(), SynthError> {
    let (ids, columns) = (site.ids(), site.columns());
    let mut order: Vec<usize> = (0..ids.len()).collect();
    // Half of the sites keep their phenotypes in another order than their genotypes.
    if site.number % 2 == 1 {
        order.sort_by_key(|&sample| &ids[sample]);
    }
    create(path, |out| {
        write!(out, "IID")?;
        columns.iter().try_for_each(|column| write!(out, "\t{}", column.name))?;
        writeln!(out)?;
        lines(out, &order, |line, &sample| {
            line.extend(ids[sample].bytes());
            for column in &columns {
                match column.values[sample] {
                    value if value.is_nan() => line.extend(b"\tNA"),
                    value if column.decimals == 0 => write!(line, "\t{}", value as i64)?,
                    value => write!(line, "\t{value:.*}", column.decimals)?,
                }
            }
            writeln!(line)
        })
    })
}

/// Formats one line for each item, in parallel.
pub(crate) fn lines<T: Sync>(
    out: &mut impl Write,
    items: &[T],
    line: impl Fn(&mut Vec<u8>, &T) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let format = |items: &[T]| {
        let mut text = vec![];
        items.iter().try_for_each(|item| line(&mut text, item)).map(|()| text)
    };
    for window in items.chunks(1 << 16) {
        let pieces: io::Result<Vec<_>> = window.par_chunks(1 << 10).map(format).collect();
        pieces?.iter().try_for_each(|piece| out.write_all(piece))?;
    }
    Ok(())
}
