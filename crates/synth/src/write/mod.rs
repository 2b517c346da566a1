//! A site's files, each format written from its specification.

pub mod arrays;
mod bed;
mod bgen;
mod pgen;
mod store;
pub mod tables;
mod vcf;

pub use store::store;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use rayon::prelude::*;

use crate::consortium::{Listing, Site};
use crate::genome::{self, Locus};
use crate::{OutputFormat, SynthError, dosages};

/// Digits gain little from more effort.
const GZIP_LEVEL: u32 = 2;

type Out = BufWriter<File>;

/// About how many dosages one task encodes.
const TASK_DOSAGES: usize = 1 << 20;

/// A site, and the variants that go into its files.
struct Source<'a> {
    site: &'a Site<'a>,
    variants: Vec<u32>,
}

/// A variant as one site's files name it.
struct Label {
    id: String,
    locus: Locus,
}

pub fn genotypes(
    site: &Site,
    chosen: &[u32],
    format: OutputFormat,
    dir: &Path,
) -> Result<(), SynthError> {
    let variants = chosen.iter().copied().filter(|&v| site.listing(v) != Listing::Absent).collect();
    let source = Source { site, variants };
    match format {
        OutputFormat::Pgen => pgen::write(&source, dir),
        OutputFormat::Bed => bed::write(&source, dir),
        OutputFormat::Bgen => bgen::write(&source, dir),
        OutputFormat::Vcf => vcf::write_text(&source, dir),
        OutputFormat::Bcf => vcf::write_binary(&source, dir),
        OutputFormat::Mixed => {
            let turns = [
                OutputFormat::Pgen,
                OutputFormat::Vcf,
                OutputFormat::Bgen,
                OutputFormat::Bed,
                OutputFormat::Bcf,
            ];
            genotypes(site, chosen, turns[site.number as usize % turns.len()], dir)
        }
    }
}

/// Creates a file, and names it in any error.
fn create(path: &Path, fill: impl FnOnce(&mut Out) -> io::Result<()>) -> Result<(), SynthError> {
    let written = File::create(path).and_then(|file| {
        let mut out = BufWriter::with_capacity(1 << 20, file);
        fill(&mut out)?;
        out.flush()
    });
    written.map_err(|source| SynthError::Write { path: path.into(), source })
}

impl Source<'_> {
    fn people(&self) -> usize {
        self.site.people.count()
    }

    fn labels(&self) -> impl Iterator<Item = Label> {
        self.variants.iter().map(|&index| self.label(index))
    }

    fn label(&self, index: u32) -> Label {
        let mut locus = self.site.consortium.genome.variant(index).locus;
        if self.site.listing(index) == Listing::Swapped {
            std::mem::swap(&mut locus.reference, &mut locus.alternate);
        }
        // Sites do not agree on ids.
        let id = match self.site.number % 2 {
            0 => genome::variant_id(index),
            _ => format!("{}:{}", locus.chromosome, locus.position),
        };
        Label { id, locus }
    }

    /// Encodes runs of variants in parallel and hands them to `emit` in order, in bounded memory.
    /// `encode` adds one variant to a run, and `finish` completes the run.
    fn stream<Run: Default, Done: Send>(
        &self,
        encode: impl Fn(&Label, &[u16], &mut Run) -> io::Result<()> + Sync,
        finish: impl Fn(Run) -> io::Result<Done> + Sync,
        mut emit: impl FnMut(Done) -> io::Result<()>,
    ) -> io::Result<()> {
        let per_task = (TASK_DOSAGES / self.people()).max(1);
        let task = |indices: &[u32]| {
            let (mut run, mut codes) = (Run::default(), vec![]);
            for &index in indices {
                self.site.dosages(&self.site.consortium.genome.variant(index), &mut codes);
                if self.site.listing(index) == Listing::Swapped {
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

/// A dosage on another grid, of `steps` to one copy.
fn regrid(code: u16, steps: u32) -> u32 {
    let one = u64::from(dosages::ONE);
    ((u64::from(code) * u64::from(steps) + one / 2) / one) as u32
}
