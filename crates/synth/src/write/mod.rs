//! Writes a site's files. Each format's writer follows the format's specification.

pub(crate) mod arrays;
mod bed;
mod bgen;
mod pgen;
mod store;
pub(crate) mod tables;
mod vcf;

pub(crate) use store::store;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use rayon::prelude::*;

use crate::consortium::{SyntheticSite, VariantListing};
use crate::genome::{self, VariantLocus};
use crate::{OutputFormat, SynthError, dosages};

/// The gzip level. Higher levels gain little on text that is mostly digits.
const GZIP_LEVEL: u32 = 2;

type FileWriter = BufWriter<File>;

/// The approximate number of dosages that one parallel task encodes.
const TASK_DOSAGES: usize = 1 << 20;

/// A site, and the variants that go into its files.
struct SiteVariants<'a> {
    site: &'a SyntheticSite<'a>,
    variants: Vec<u32>,
}

/// A variant as one site's files name it.
struct VariantLabel {
    id: String,
    locus: VariantLocus,
}

/// Writes the site's genotypes into `dir`, at those of the `chosen` variants that the site lists,
/// with the declarations that they need.
pub(crate) fn genotypes(
    site: &SyntheticSite,
    chosen: &[u32],
    format: OutputFormat,
    dir: &Path,
) -> Result<(), SynthError> {
    let variants =
        chosen.iter().copied().filter(|&v| site.listing(v) != VariantListing::Absent).collect();
    let source = SiteVariants { site, variants };
    create(&dir.join("declarations.toml"), |out| {
        let swaps = source.variants.iter().any(|&v| site.listing(v) == VariantListing::Swapped);
        if swaps || matches!(format, OutputFormat::Bed | OutputFormat::Bgen) {
            writeln!(out, "ref = \"listed\"")?;
        }
        if site.consortium.genome.has_genes {
            writeln!(out, "absent = \"ref\"\ntargets = \"genome\"")?;
        }
        writeln!(out, "strand = \"forward\"")
    })?;
    match format {
        OutputFormat::Pgen => pgen::write(&source, dir),
        OutputFormat::Bed => bed::write(&source, dir),
        OutputFormat::Bgen => bgen::write(&source, dir),
        OutputFormat::Vcf => vcf::write_text(&source, dir),
        OutputFormat::Bcf => vcf::write_binary(&source, dir),
        OutputFormat::Mixed => {
            let formats = [
                OutputFormat::Pgen,
                OutputFormat::Vcf,
                OutputFormat::Bgen,
                OutputFormat::Bed,
                OutputFormat::Bcf,
            ];
            genotypes(site, chosen, formats[site.number as usize % formats.len()], dir)
        }
    }
}

/// Creates a file and lets `fill` write it. Any error names the file.
pub(crate) fn create(
    path: &Path,
    fill: impl FnOnce(&mut FileWriter) -> io::Result<()>,
) -> Result<(), SynthError> {
    let written = File::create(path).and_then(|file| {
        let mut out = BufWriter::with_capacity(1 << 20, file);
        fill(&mut out)?;
        out.flush()
    });
    written.map_err(|source| SynthError::Write { path: path.into(), source })
}

impl SiteVariants<'_> {
    fn samples(&self) -> usize {
        self.site.samples.count()
    }

    fn labels(&self) -> impl Iterator<Item = VariantLabel> {
        self.variants.iter().map(|&index| self.label(index))
    }

    fn label(&self, index: u32) -> VariantLabel {
        let mut locus = self.site.consortium.genome.variant(index).locus;
        if self.site.listing(index) == VariantListing::Swapped {
            std::mem::swap(&mut locus.reference, &mut locus.alternate);
        }
        self.site.plant_in_locus(&mut locus);
        // Real sites use different variant ids, so half of ours use `chromosome:position`.
        let id = match self.site.number % 2 {
            0 => genome::variant_id(index),
            _ => format!("{}:{}", locus.chromosome, locus.position),
        };
        VariantLabel { id, locus }
    }

    /// Encodes runs of variants in parallel and hands them to `emit` in order, in bounded memory.
    /// `encode` adds one variant to a run, and `finish` completes the run.
    fn stream<Run: Default, Done: Send>(
        &self,
        encode: impl Fn(&VariantLabel, &[u16], &mut Run) -> io::Result<()> + Sync,
        finish: impl Fn(Run) -> io::Result<Done> + Sync,
        mut emit: impl FnMut(Done) -> io::Result<()>,
    ) -> io::Result<()> {
        let per_task = (TASK_DOSAGES / self.samples()).max(1);
        let task = |indices: &[u32]| {
            let (mut run, mut codes) = (Run::default(), vec![]);
            for &index in indices {
                self.site.dosages(&self.site.consortium.genome.variant(index), &mut codes);
                if self.site.listing(index) == VariantListing::Swapped {
                    dosages::flip(&mut codes);
                }
                encode(&self.label(index), &codes, &mut run)?;
            }
            finish(run)
        };
        for window in self.variants.chunks(per_task * 2 * rayon::current_num_threads()) {
            let runs: io::Result<Vec<Done>> = window.par_chunks(per_task).map(task).collect();
            runs?.into_iter().try_for_each(&mut emit)?;
        }
        Ok(())
    }
}

/// Appends two-bit values, four to a byte, the first in the lowest bits.
fn pack_pairs(values: &[u8], out: &mut Vec<u8>) {
    let (fours, rest) = values.as_chunks::<4>();
    out.extend(fours.iter().map(|[a, b, c, d]| a | b << 2 | c << 4 | d << 6));
    if !rest.is_empty() {
        out.push(rest.iter().rev().fold(0, |byte, value| byte << 2 | value));
    }
}

/// Requantises a dosage code to `steps` steps per allele copy, rounding to the nearest.
fn requantise(code: u16, steps: u32) -> u32 {
    let one = u64::from(dosages::ONE);
    ((u64::from(code) * u64::from(steps) + one / 2) / one) as u32
}
