//! Chromosomes are imputed in windows, each with flanks long enough that the cut does not show.
//!
//! The windows depend on the model alone, so a person's dosages do not depend on who else is imputed, nor on how
//! the work is shared. The kernel goes person by person and the output variant by variant, so a window's dosages
//! are turned round in a scratch file. Memory then holds one window's typed calls, and a fixed amount per thread.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use cofit_genotypes::Dosages;
use rayon::prelude::*;

use super::ArrayGenotypes;
use crate::Error;
use crate::hmm::{LANES, Lanes, Observed, Parameters, Sink, Stage, Workspace};
use crate::model::{Block, Locus, Manifest, Model};

/// Dosages are kept in thousandths, in the VCF and in the store alike.
pub const DENOMINATOR: u16 = 1000;
/// A haplotype's dosage is first rounded to this grid, on which the sums for R2 are exact in any order.
const FINE: u32 = 8 * DENOMINATOR as u32;

/// A window closes at this many variants or states. Each thread holds 128 bytes a variant and 64 a state.
const WINDOW_VARIANTS: u64 = 32_768;
const WINDOW_STATES: u64 = 1 << 20;
/// In cM plus 0.2 per Mb.
const FLANK: f64 = 2.5;

const GROUP_PEOPLE: usize = LANES / 2;
const TILE_GROUPS: usize = 8;
const TILE_PEOPLE: usize = TILE_GROUPS * GROUP_PEOPLE;

/// One variant's dosages for the people of one tile.
type TileRow = [[u16; GROUP_PEOPLE]; TILE_GROUPS];

/// Ranges of the model's chunks: those imputed, and those whose typed markers are used.
#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub core: Range<usize>,
    pub flanked: Range<usize>,
}

pub fn windows(manifest: &Manifest) -> Vec<Window> {
    windows_of(manifest, WINDOW_VARIANTS)
}

pub(crate) fn windows_of(manifest: &Manifest, most_variants: u64) -> Vec<Window> {
    let (mut windows, mut offset) = (Vec::new(), 0);
    for chunks in manifest.chunks.chunk_by(|a, b| a.chromosome == b.chromosome) {
        let (mut start, mut variants, mut states) = (0, 0, 0);
        for (last, chunk) in chunks.iter().enumerate() {
            variants += u64::from(chunk.variants);
            states += u64::from(chunk.states);
            if variants < most_variants && states < WINDOW_STATES && last + 1 < chunks.len() {
                continue;
            }
            let before = chunks[..start]
                .iter()
                .rev()
                .take_while(|c| chunks[start].place(0) - c.place(1) < FLANK);
            let after =
                chunks[last + 1..].iter().take_while(|c| c.place(0) - chunk.place(1) < FLANK);
            let core = offset + start..offset + last + 1;
            windows.push(Window {
                flanked: core.start - before.count()..core.end + after.count(),
                core,
            });
            (start, variants, states) = (last + 1, 0, 0);
        }
        offset += chunks.len();
    }
    windows
}

/// A window's dosages.
pub struct Imputed {
    people: usize,
    scratch: PathBuf,
    /// The model's numbers for the variants.
    pub variants: Range<u32>,
    pub loci: Vec<Locus>,
    /// By variant, the sum of the haplotypes' dosages and of their squares.
    moments: Vec<[AtomicU64; 2]>,
    /// A [`TileRow`] by tile and then by variant.
    tiles: File,
}

/// What the kernel needs of a window.
struct Prepared {
    stages: Vec<Stage>,
    haplotypes: u32,
    /// By typed marker and then by group.
    calls: Vec<Vec<Observed>>,
    /// By imputed variant, its place in `calls` if it is typed.
    markers: Vec<Option<usize>>,
}

impl Window {
    pub fn impute(&self, model: &Model, array: &ArrayGenotypes) -> Result<Imputed, Error> {
        let variants = model.variants_of(self.core.clone());
        let (prepared, loci) = self.prepare(model, array)?;
        let imputed = Imputed {
            people: array.people().len(),
            scratch: array.scratch().into(),
            loci,
            moments: variants.clone().map(|_| Default::default()).collect(),
            variants,
            tiles: tempfile::tempfile_in(array.scratch()).map_err(Error::io(array.scratch()))?,
        };
        // One task for each thread, so that its buffers serve all its tiles.
        let next = AtomicU64::new(0);
        let tiles = || {
            Some(next.fetch_add(1, Ordering::Relaxed) as usize)
                .filter(|&tile| tile < imputed.tile_count())
        };
        rayon::broadcast(|_| imputed.fill(&prepared, std::iter::from_fn(tiles)))
            .into_iter()
            .collect::<Result<(), _>>()?;
        Ok(imputed)
    }

    fn prepare(
        &self,
        model: &Model,
        array: &ArrayGenotypes,
    ) -> Result<(Prepared, Vec<Locus>), Error> {
        let chunks = self.flanked.clone().into_par_iter().map(|chunk| model.blocks(chunk));
        let blocks: Vec<Block> =
            chunks.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect();
        let (core, flanked) =
            (model.variants_of(self.core.clone()), model.variants_of(self.flanked.clone()));
        let mut firsts = vec![flanked.start];
        blocks
            .iter()
            .for_each(|block| firsts.push(firsts[firsts.len() - 1] + block.variants.len() as u32));

        let manifest = model.manifest();
        let parameters =
            Parameters { haplotypes: manifest.haplotypes(), min_pool: manifest.min_pool };
        let stages = blocks.par_iter().enumerate().map(|(index, block)| {
            let first = firsts[index];
            let typed: Vec<usize> =
                array.typed(first..firsts[index + 1]).map(|v| (v - first) as usize).collect();
            let wanted = if core.contains(&first) { 0..block.variants.len() } else { 0..0 };
            Stage::new(
                index.checked_sub(1).map(|before| &blocks[before]),
                block,
                &typed,
                wanted,
                parameters,
            )
        });
        let typed: Vec<u32> = array.typed(flanked.clone()).collect();
        let prepared = Prepared {
            stages: stages.collect::<Result<_, _>>().map_err(|problem| model.damaged(problem))?,
            haplotypes: parameters.haplotypes,
            calls: typed.iter().map(|&variant| array.calls(variant)).collect::<Result<_, _>>()?,
            markers: core.clone().map(|variant| typed.binary_search(&variant).ok()).collect(),
        };
        let loci = blocks.into_iter().flat_map(|block| block.variants).map(|variant| variant.locus);
        Ok((prepared, loci.skip((core.start - flanked.start) as usize).take(core.len()).collect()))
    }
}

impl Imputed {
    fn tile_count(&self) -> usize {
        self.people.div_ceil(TILE_PEOPLE)
    }

    fn offset(&self, tile: usize, variant: usize) -> u64 {
        ((tile * self.loci.len() + variant) * size_of::<TileRow>()) as u64
    }

    fn fill(&self, prepared: &Prepared, tiles: impl Iterator<Item = usize>) -> Result<(), Error> {
        let (mut workspace, mut rows, mut moments) = (Workspace::default(), Vec::new(), Vec::new());
        let people = self.people;
        for tile in tiles {
            rows.resize(self.loci.len(), TileRow::default());
            moments.resize(self.loci.len(), [0; 2]);
            for group in (tile * TILE_GROUPS..people.div_ceil(GROUP_PEOPLE)).take(TILE_GROUPS) {
                let observed: Vec<Observed> =
                    prepared.calls.iter().map(|calls| calls[group]).collect();
                let mut sink = GroupSink {
                    variant: 0,
                    column: group % TILE_GROUPS,
                    live: std::array::from_fn(|lane| {
                        if group * LANES + lane < 2 * people { 0xffff } else { 0 }
                    }),
                    markers: &prepared.markers,
                    observed: &observed,
                    rows: &mut rows,
                    moments: &mut moments,
                };
                workspace.run(&prepared.stages, prepared.haplotypes, &observed, &mut sink);
            }
            let written =
                self.tiles.write_all_at(bytemuck::cast_slice(&rows), self.offset(tile, 0));
            written.map_err(Error::io(&self.scratch))?;
        }
        for (total, part) in self.moments.iter().flatten().zip(moments.iter().flatten()) {
            total.fetch_add(*part, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Everyone's dosage codes at some of the window's variants, counted from its first.
    pub fn codes(&self, variants: Range<usize>) -> Result<Vec<Vec<u16>>, Error> {
        let people = self.people;
        let mut codes: Vec<Vec<u16>> =
            variants.clone().map(|_| Vec::with_capacity(people + TILE_PEOPLE)).collect();
        let mut rows = vec![TileRow::default(); variants.len()];
        for tile in 0..self.tile_count() {
            let read = self.tiles.read_exact_at(
                bytemuck::cast_slice_mut(&mut rows),
                self.offset(tile, variants.start),
            );
            read.map_err(Error::io(&self.scratch))?;
            codes
                .iter_mut()
                .zip(&rows)
                .for_each(|(codes, row)| codes.extend_from_slice(row.as_flattened()));
        }
        codes.iter_mut().for_each(|codes| codes.truncate(people));
        Ok(codes)
    }

    /// The frequency of ALT, and R2: the variance of the haplotypes' dosages over that of certain alleles.
    pub fn frequency_and_r2(&self, variant: usize) -> (f64, f64) {
        let haplotypes = 2.0 * self.people as f64;
        let [sum, squares] =
            self.moments[variant].each_ref().map(|moment| moment.load(Ordering::Relaxed) as f64);
        let mean = sum / f64::from(FINE) / haplotypes;
        let variance = squares / f64::from(FINE * FINE) / haplotypes - mean * mean;
        let certain = mean * (1.0 - mean);
        (mean, if certain > 0.0 { (variance / certain).clamp(0.0, 1.0) } else { 0.0 })
    }
}

pub fn dosages(mut codes: Vec<u16>, swapped: bool) -> Dosages {
    if swapped {
        codes.iter_mut().for_each(|code| *code = 2 * DENOMINATOR - *code);
    }
    Dosages::Dense { codes, denominator: DENOMINATOR }
}

/// Rounds one group's dosages into its column of a tile.
struct GroupSink<'a> {
    variant: usize,
    column: usize,
    /// A mask that is zero in the lanes past the last person.
    live: [u32; LANES],
    markers: &'a [Option<usize>],
    observed: &'a [Observed],
    rows: &'a mut [TileRow],
    moments: &'a mut [[u64; 2]],
}

impl Sink for GroupSink<'_> {
    #[inline(always)]
    fn take(&mut self, mut alt: Lanes) {
        // Adding 2^23 leaves the rounded value in the low bits. Unlike a cast, it vectorises.
        const ROUND: f32 = (1 << 23) as f32;
        if let Some(marker) = self.markers[self.variant] {
            alt = self.observed[marker].choose(0.0, 1.0, alt);
        }
        let mut fine = self.live;
        for (fine, alt) in fine.iter_mut().zip(alt.0) {
            let alt = if alt > 0.0 { alt } else { 0.0 };
            *fine &= (if alt < 1.0 { alt } else { 1.0 } * FINE as f32 + ROUND).to_bits();
        }
        let (sum, squares) = fine.iter().fold((0_u32, 0_u32), |(sum, squares), &dosage| {
            (sum.wrapping_add(dosage), squares.wrapping_add(dosage.wrapping_mul(dosage)))
        });
        self.moments[self.variant][0] += u64::from(sum);
        self.moments[self.variant][1] += u64::from(squares);
        for (code, pair) in
            self.rows[self.variant][self.column].iter_mut().zip(fine.chunks_exact(2))
        {
            *code = ((pair[0] + pair[1] + 4) / 8) as u16;
        }
        self.variant += 1;
    }
}
