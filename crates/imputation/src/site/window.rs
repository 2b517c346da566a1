//! Imputes a chromosome in overlapping windows, with flanks long enough that the boundaries hardly
//! affect the dosages.
//!
//! The windows depend on the model alone, so a person's dosages depend neither on who else is
//! imputed nor on how the work is shared. The kernel works person by person and the output goes
//! variant by variant, so each window's dosages are transposed through a scratch file. Memory then
//! holds one window's typed calls, and a fixed amount for each thread.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use cofit_genotypes::{Dosages, MISSING};
use rayon::prelude::*;

use super::ArrayGenotypes;
use crate::Error;
use crate::hmm::{
    DosageSink, HmmParameters, HmmWorkspace, LANES, Lanes, ObservedAlleles, PreparedBlock,
};
use crate::model::{Block, Manifest, Model, ModelLocus};

/// Dosages are stored as multiples of one over this number, in both the VCF and the store.
pub(crate) const DOSAGE_DENOMINATOR: u16 = 1000;
/// A haplotype's dosage is first quantised with this denominator, so that the sums for R2 are
/// integers and exact in any order.
const HAPLOTYPE_DOSAGE_DENOMINATOR: u32 = 8 * DOSAGE_DENOMINATOR as u32;

/// A window ends with the chunk that brings it to this many variants. Each thread holds 128 bytes
/// for each.
const TARGET_WINDOW_VARIANTS: u64 = 32_768;
/// A window also ends at this many states. Each thread holds 64 bytes for each.
const TARGET_WINDOW_STATES: u64 = 1 << 20;
/// The length of a window's flanks, in cM plus 0.2 for each Mb.
///
/// Tuned, not derived: a test holds windowed dosages within 0.002 of those from the whole
/// chromosome.
const FLANK_CM: f64 = 2.5;

const PEOPLE_PER_GROUP: usize = LANES / 2;
const GROUPS_PER_TILE: usize = 8;
const PEOPLE_PER_TILE: usize = GROUPS_PER_TILE * PEOPLE_PER_GROUP;

/// One variant's dosages for the people of one tile.
type TileRow = [[u16; PEOPLE_PER_GROUP]; GROUPS_PER_TILE];

/// A part of a chromosome that is imputed independently, as ranges of the model's chunks.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ImputationWindow {
    /// The chunks whose variants are imputed.
    pub core: Range<usize>,
    /// The chunks whose typed markers are used, which include `core`.
    pub flanked: Range<usize>,
}

/// Divides a model into windows, in order.
pub(crate) fn windows(manifest: &Manifest) -> Vec<ImputationWindow> {
    windows_of(manifest, TARGET_WINDOW_VARIANTS)
}

pub(crate) fn windows_of(manifest: &Manifest, target_variants: u64) -> Vec<ImputationWindow> {
    let (mut windows, mut offset) = (Vec::new(), 0);
    for chunks in manifest.chunks.chunk_by(|a, b| a.chromosome == b.chromosome) {
        let (mut start, mut variants, mut states) = (0, 0, 0);
        for (last, chunk) in chunks.iter().enumerate() {
            variants += u64::from(chunk.variants);
            states += u64::from(chunk.states);
            if variants < target_variants
                && states < TARGET_WINDOW_STATES
                && last + 1 < chunks.len()
            {
                continue;
            }
            let before = chunks[..start]
                .iter()
                .rev()
                .take_while(|c| chunks[start].blended_cm(0) - c.blended_cm(1) < FLANK_CM);
            let after = chunks[last + 1..]
                .iter()
                .take_while(|c| c.blended_cm(0) - chunk.blended_cm(1) < FLANK_CM);
            let core = offset + start..offset + last + 1;
            windows.push(ImputationWindow {
                flanked: core.start - before.count()..core.end + after.count(),
                core,
            });
            (start, variants, states) = (last + 1, 0, 0);
        }
        offset += chunks.len();
    }
    windows
}

/// A window's dosages for all people, held in a scratch file.
pub(crate) struct ImputedWindow {
    people: usize,
    /// The people who have no dosages in this window.
    missing: Vec<usize>,
    scratch: PathBuf,
    /// The model's indices of the window's variants.
    pub variants: Range<u32>,
    pub loci: Vec<ModelLocus>,
    /// For each variant, the sum of the haplotypes' dosages and the sum of their squares.
    moments: Vec<[AtomicU64; 2]>,
    /// The scratch file, with a [`TileRow`] by tile and then by variant.
    tiles: File,
}

/// The kernel's inputs for one window, which all threads share.
struct PreparedWindow {
    prepared_blocks: Vec<PreparedBlock>,
    haplotypes: u32,
    /// The array's calls, by typed marker and then by group of haplotypes.
    calls: Vec<Vec<ObservedAlleles>>,
    /// For each variant to impute, its index in `calls` if it is typed.
    markers: Vec<Option<usize>>,
}

impl ImputationWindow {
    /// Imputes the window for all people, on every thread of the current pool.
    pub(crate) fn impute(
        &self,
        model: &Model,
        array: &ArrayGenotypes,
    ) -> Result<ImputedWindow, Error> {
        let variants = model.variants_of(self.core.clone());
        let (prepared, loci) = self.prepare(model, array)?;
        let imputed = ImputedWindow {
            people: array.people().len(),
            missing: array.missing_on(&model.manifest().chunks[self.core.start].chromosome).into(),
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
    ) -> Result<(PreparedWindow, Vec<ModelLocus>), Error> {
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
        let parameters = HmmParameters {
            haplotypes: manifest.haplotypes(),
            min_pool: manifest.min_pool,
            has_jumps: array.has_jumps,
        };
        let prepared_blocks = blocks.par_iter().enumerate().map(|(index, block)| {
            let first = firsts[index];
            let typed: Vec<usize> =
                array.typed(first..firsts[index + 1]).map(|v| (v - first) as usize).collect();
            let wanted = if core.contains(&first) { 0..block.variants.len() } else { 0..0 };
            PreparedBlock::new(
                index.checked_sub(1).map(|before| &blocks[before]),
                block,
                &typed,
                wanted,
                parameters,
            )
        });
        let typed: Vec<u32> = array.typed(flanked.clone()).collect();
        let prepared = PreparedWindow {
            prepared_blocks: prepared_blocks
                .collect::<Result<_, _>>()
                .map_err(|problem| model.damaged(problem))?,
            haplotypes: parameters.haplotypes,
            calls: typed.iter().map(|&variant| array.calls(variant)).collect::<Result<_, _>>()?,
            markers: core.clone().map(|variant| typed.binary_search(&variant).ok()).collect(),
        };
        let loci = blocks.into_iter().flat_map(|block| block.variants).map(|variant| variant.locus);
        Ok((prepared, loci.skip((core.start - flanked.start) as usize).take(core.len()).collect()))
    }
}

impl ImputedWindow {
    fn tile_count(&self) -> usize {
        self.people.div_ceil(PEOPLE_PER_TILE)
    }

    fn offset(&self, tile: usize, variant: usize) -> u64 {
        ((tile * self.loci.len() + variant) * size_of::<TileRow>()) as u64
    }

    fn fill(
        &self,
        prepared: &PreparedWindow,
        tiles: impl Iterator<Item = usize>,
    ) -> Result<(), Error> {
        let (mut workspace, mut rows, mut moments) =
            (HmmWorkspace::default(), Vec::new(), Vec::new());
        let people = self.people;
        for tile in tiles {
            rows.resize(self.loci.len(), TileRow::default());
            moments.resize(self.loci.len(), [0; 2]);
            for group in
                (tile * GROUPS_PER_TILE..people.div_ceil(PEOPLE_PER_GROUP)).take(GROUPS_PER_TILE)
            {
                let observed: Vec<ObservedAlleles> =
                    prepared.calls.iter().map(|calls| calls[group]).collect();
                let mut sink = GroupSink {
                    variant: 0,
                    column: group % GROUPS_PER_TILE,
                    live: std::array::from_fn(|lane| {
                        if group * LANES + lane < 2 * people { 0xffff } else { 0 }
                    }),
                    markers: &prepared.markers,
                    observed: &observed,
                    rows: &mut rows,
                    moments: &mut moments,
                };
                workspace.run(&prepared.prepared_blocks, prepared.haplotypes, &observed, &mut sink);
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

    /// Reads all people's dosage codes for a range of variants, indexed from the start of the
    /// window.
    pub(crate) fn codes(&self, variants: Range<usize>) -> Result<Vec<Vec<u16>>, Error> {
        let people = self.people;
        let mut codes: Vec<Vec<u16>> =
            variants.clone().map(|_| Vec::with_capacity(people + PEOPLE_PER_TILE)).collect();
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
        for codes in &mut codes {
            codes.truncate(people);
            self.missing.iter().for_each(|&person| codes[person] = MISSING);
        }
        Ok(codes)
    }

    /// Returns the frequency p of ALT, and minimac's R2: the variance of the haplotypes' dosages
    /// divided by p(1 - p).
    pub(crate) fn frequency_and_r2(&self, variant: usize) -> (f64, f64) {
        let haplotypes = 2.0 * self.people as f64;
        let [sum, squares] =
            self.moments[variant].each_ref().map(|moment| moment.load(Ordering::Relaxed) as f64);
        let mean = sum / f64::from(HAPLOTYPE_DOSAGE_DENOMINATOR) / haplotypes;
        let variance = squares
            / f64::from(HAPLOTYPE_DOSAGE_DENOMINATOR * HAPLOTYPE_DOSAGE_DENOMINATOR)
            / haplotypes
            - mean * mean;
        let certain = mean * (1.0 - mean);
        (mean, if certain > 0.0 { (variance / certain).clamp(0.0, 1.0) } else { 0.0 })
    }
}

/// Converts dosage codes to the store's type. If `swapped`, they are recoded to count the other
/// allele.
pub(crate) fn dosages(mut codes: Vec<u16>, swapped: bool) -> Dosages {
    if swapped {
        codes
            .iter_mut()
            .filter(|code| **code != MISSING)
            .for_each(|code| *code = 2 * DOSAGE_DENOMINATOR - *code);
    }
    Dosages::Dense { codes, denominator: DOSAGE_DENOMINATOR }
}

/// Quantises one group's dosages, and writes them into its column of a tile.
struct GroupSink<'a> {
    variant: usize,
    column: usize,
    /// A mask that is zero in the lanes past the last person.
    live: [u32; LANES],
    markers: &'a [Option<usize>],
    observed: &'a [ObservedAlleles],
    rows: &'a mut [TileRow],
    moments: &'a mut [[u64; 2]],
}

impl DosageSink for GroupSink<'_> {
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
            *fine &= (if alt < 1.0 { alt } else { 1.0 } * HAPLOTYPE_DOSAGE_DENOMINATOR as f32
                + ROUND)
                .to_bits();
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
