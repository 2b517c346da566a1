//! Provides the loops that the kernels run in: over everybody, or over each variant's carriers.
//!
//! Either way the loop over samples is outermost, so that a scan's rows are fetched once for all its
//! variants, and a variant is decoded once for all scans. A visit's tiles are always the same, so its
//! company does not change a bit of its sums.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::linalg::add_scaled;
use cofit_regression::{ExactCoding, GenotypeCoding};

use super::analysed::{AnalysedSamples, SelectedDosages};
use super::decoder::{BLOCK_SAMPLES, CarrierList, SampleBlock, SharedDecoder};
use super::design_rows::DesignRows;
use super::dosage_slice::{Centre, DosageSlice};
use super::prefetches::Prefetches;
use super::products::{TILE_VECTORS, TileColumn};
use super::tile::{Samples, Tile};
use crate::simd::{Doubles, SimdVector, reals_mut};

/// The number of tiles after which a visit to everybody may give way to more urgent work.
const TILES_PER_PAUSE: usize = 64;

/// One variant's dosages in one scan, as a column that is zero for most samples if the variant is rare.
///
/// A missing dosage is replaced by `mean`. A male's is then halved if the scan asks for that, and
/// `level` is subtracted.
#[derive(Clone, Copy)]
pub(super) struct Genotype<'a> {
    pub rows: &'a DesignRows,
    pub chunk: &'a Chunk,
    pub variant: VariantIndex,
    mean: f64,
    level: f64,
    /// The number of samples for which the column may not be zero, if they can be listed.
    pub carrier_count: Option<usize>,
}

impl<'a> Genotype<'a> {
    pub(super) fn new(
        rows: &'a DesignRows,
        chunk: &'a Chunk,
        variant: VariantIndex,
        mean: f64,
    ) -> Self {
        let (level, carrier_count) = match chunk.differing_count(variant) {
            None if is_absent(chunk, variant) => (mean, Some(0)),
            count => (chunk.major_homozygote(variant).into(), count),
        };
        // Halving would leave the non-carriers with two values.
        let is_level = rows.male_share.is_none() || level == 0.0;
        let (level, carrier_count) = if is_level { (level, carrier_count) } else { (0.0, None) };
        Self { rows, chunk, variant, mean, level, carrier_count }
    }

    /// Returns whether both are of one record, in scans that share the same sources.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        let key = |Self { rows, chunk, variant, .. }: &Self| {
            (std::ptr::from_ref(*chunk), *variant, rows.sources.shared.as_ref().map(Arc::as_ptr))
        };
        key(self) == key(other)
    }

    /// Returns what has been subtracted from the dosages.
    pub(super) fn level(&self) -> f64 {
        self.level
    }

    /// Returns the constant that must be added to the column to centre it on the pooled mean.
    pub(super) fn centring(&self) -> f64 {
        self.level - self.mean * (1.0 - 0.5 * self.rows.male_share.unwrap_or(0.0))
    }

    /// Returns the dosages' variance under Hardy-Weinberg equilibrium.
    pub(super) fn variance(&self) -> f64 {
        self.mean * (1.0 - 0.5 * self.mean)
    }

    /// Returns whether the column holds the dosages' distances from the major homozygote, so that a kernel
    /// can tell which are residues.
    pub(super) fn may_have_residues(&self) -> bool {
        self.level == f64::from(self.chunk.major_homozygote(self.variant))
            && self.rows.male_share.is_none()
            && (self.chunk.differing_count(self.variant).is_some()
                || !is_absent(self.chunk, self.variant))
    }

    /// Returns the same dosages for a visit to the samples with residues, in which a missing one is no residue.
    pub(super) fn for_residues(self) -> Self {
        Self { mean: self.level + 1.0, ..self }
    }

    /// Returns the same dosages for a visit to everybody, centred as far as that needs no constant.
    pub(super) fn centred(self) -> Self {
        let level = if self.rows.male_share.is_none() { self.mean } else { 0.0 };
        Self { level, carrier_count: None, ..self }
    }

    /// Returns the same dosages for a visit to everybody, and how to turn each tile of them into the column
    /// of `coding`.
    pub(super) fn for_everybody(self, coding: &'a GenotypeCoding) -> (Self, TileCoding<'a>) {
        let centred = self.centred();
        let Some(exact) = &coding.exact else { return (centred, TileCoding::of(centred, coding)) };
        // An exact coding centres the column itself.
        let mut tiles = TileCoding::of(Self { mean: 0.0, level: 0.0, ..centred }, coding);
        tiles.exact = Some((exact, &self.rows.conditioning));
        (Self { mean: ExactCoding::MISSING, level: 0.0, ..centred }, tiles)
    }

    /// Returns the coefficients of the design's columns that turn this column into that of `coding`.
    /// Zeros at the end are left out.
    pub(super) fn to_coding(self, coding: &GenotypeCoding) -> Vec<f64> {
        let mut coefficients = vec![0.0; self.rows.design_columns];
        coefficients[0] = self.centring() / self.rows.design_constant;
        add_scaled(&mut coefficients, -1.0, &coding.projection_coefficients);
        coefficients.truncate(
            coefficients.iter().rposition(|&part| part != 0.0).map_or(0, |last| last + 1),
        );
        coefficients
    }

    /// Returns the column's value for a dosage, before any halving.
    #[inline(always)]
    pub(super) fn value(&self, dosage: f64) -> f64 {
        (if dosage.is_nan() { self.mean } else { dosage }) - self.level
    }
}

/// Turns the tiles of one visit's [`Genotype`] into those of a [`GenotypeCoding`].
pub(super) struct TileCoding<'a> {
    /// The combination of the design's columns that is added.
    combination: Vec<f64>,
    /// Any exact coding, with the conditioning variants. It needs a visit to everybody.
    exact: Option<(&'a ExactCoding, &'a [Vec<f64>])>,
    /// The first sample of that visit's next tile.
    next: usize,
}

impl TileCoding<'_> {
    /// `coding` must not be exact.
    pub(super) fn of(genotype: Genotype, coding: &GenotypeCoding) -> Self {
        Self { combination: genotype.to_coding(coding), exact: None, next: 0 }
    }

    pub(super) fn is_exact(&self) -> bool {
        self.exact.is_some()
    }

    /// Sets the tile's genotype column. Returns whether the coding is exact, in which case the first spare
    /// column holds the digits that it lost before the combination was added.
    pub(super) fn apply<V: Doubles>(
        &mut self,
        tile: &mut Tile<V>,
        work: &mut Workspace<V>,
    ) -> bool {
        if let Some((exact, conditioning)) = self.exact {
            let (column, rests) = (&mut work.genotype[..tile.steps], &mut work.spare[0]);
            let signs = &tile.derived().signs;
            V::enabled(
                #[inline(always)]
                || {
                    for (value, &sign) in column.iter_mut().zip(signs) {
                        *value = *value * sign;
                    }
                    exact.apply(conditioning, self.next, reals_mut(column), reals_mut(rests));
                    for ((value, rest), &sign) in column.iter_mut().zip(rests).zip(signs) {
                        (*value, *rest) = (*value * sign, *rest * sign);
                    }
                },
            );
            self.next += Tile::<V>::SAMPLES;
        }
        tile.set_genotype(&work.genotype, &self.combination);
        self.exact.is_some()
    }
}

/// Returns whether no sample has a dosage, given that the record does not list its carriers.
fn is_absent(chunk: &Chunk, variant: VariantIndex) -> bool {
    chunk.quantised_decoder(variant).is_none() && chunk.float_decoder(variant).is_none()
}

/// The lists of carriers that have been decoded, which all scans share.
#[derive(Default)]
pub(super) struct CarrierLists(BTreeMap<(*const Chunk, VariantIndex, bool), Rc<CarrierList>>);

impl CarrierLists {
    /// Returns the list of a genotype that has a carrier count, or `None` if it does not decode.
    pub(super) fn of(&mut self, genotype: &Genotype) -> Option<Rc<CarrierList>> {
        self.find_or_decode(genotype, false)
    }

    /// Returns the samples that have more than a residue, of a genotype that may have those.
    pub(super) fn beyond_residues(&mut self, genotype: &Genotype) -> Option<Rc<CarrierList>> {
        self.find_or_decode(genotype, true)
    }

    fn find_or_decode(
        &mut self,
        genotype: &Genotype,
        skips_residues: bool,
    ) -> Option<Rc<CarrierList>> {
        let key = (std::ptr::from_ref(genotype.chunk), genotype.variant, skips_residues);
        if let Some(list) = self.0.get(&key) {
            return Some(list.clone());
        }
        let decode = if skips_residues { CarrierList::beyond_residues } else { CarrierList::of };
        let list = Rc::new(decode(genotype.chunk, genotype.variant)?);
        self.0.insert(key, list.clone());
        Some(list)
    }
}

/// The columns that a kernel gets for each tile.
pub(super) struct Workspace<V> {
    /// The [`Genotype`]'s column, in the samples' flipped form.
    pub genotype: TileColumn<V>,
    /// Temporary columns.
    pub spare: [TileColumn<V>; 5],
    pub prefetches: Prefetches,
}

/// The arithmetic of one visit.
pub(super) trait Sums<V> {
    /// Whether the tile must hold the design's columns, and not the sources.
    const NEEDS_DESIGN: bool = false;

    /// Returns whether the tiles must hold every sample of the store in turn, analysed or not.
    fn needs_whole_store(&self) -> bool {
        false
    }

    /// Adds one tile's terms.
    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>);
}

impl<V, S: Sums<V>> Sums<V> for &mut S {
    const NEEDS_DESIGN: bool = S::NEEDS_DESIGN;

    fn needs_whole_store(&self) -> bool {
        S::needs_whole_store(self)
    }

    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>) {
        S::add(self, tile, work);
    }
}

/// One variant's sums in one scan.
pub(super) struct Visit<'a, S> {
    pub genotype: Genotype<'a>,
    /// The samples to visit, unless they are everybody.
    pub carriers: Option<Rc<CarrierList>>,
    pub sums: S,
}

impl<'a, S> Visit<'a, S> {
    /// Returns a key that visits to everybody share if they have the same tiles.
    fn tiles<V>(&self) -> (*const DesignRows, bool)
    where
        S: Sums<V>,
    {
        (std::ptr::from_ref(self.genotype.rows), self.sums.needs_whole_store())
    }

    /// Calls `take` with one block's tiles of a visit to everybody.
    fn for_each_tile<V: SimdVector>(&self, block: Range<usize>, take: impl FnMut(Samples<'a>))
    where
        S: Sums<V>,
    {
        match self.genotype.rows.analysed.as_ref().filter(|_| !self.sums.needs_whole_store()) {
            Some(analysed) => {
                analysed.among(block).chunks(Tile::<V>::SAMPLES).map(Samples::Listed).for_each(take)
            }
            None => block.step_by(Tile::<V>::SAMPLES).map(Samples::From).for_each(take),
        }
    }
}

/// Carries out visits, and keeps the buffers for them.
pub(super) struct Visitor<V> {
    pub tile: Tile<V>,
    pub work: Box<Workspace<V>>,
    blocks: Vec<SampleBlock>,
    selected: Box<SelectedDosages>,
}

impl<V: SimdVector> Default for Visitor<V> {
    fn default() -> Self {
        let zeros = [V::zeroed(); TILE_VECTORS];
        let work =
            Workspace { genotype: zeros, spare: [zeros; 5], prefetches: Prefetches::default() };
        Self {
            tile: Tile::new(),
            work: Box::new(work),
            blocks: Vec::new(),
            selected: SelectedDosages::new(),
        }
    }
}

impl<V: SimdVector> Visitor<V> {
    /// Completes the visits. Returns `None` if a record does not decode.
    pub(super) fn run<S: Sums<V>>(&mut self, visits: &mut [Visit<S>]) -> Option<()> {
        let mut visits = Vec::from_iter(visits);
        visits.sort_by_key(|visit| visit.tiles());
        let (mut listed, whole): (Vec<_>, Vec<_>) =
            visits.into_iter().partition(|visit| visit.carriers.is_some());
        for scan in listed.chunk_by_mut(|a, b| std::ptr::eq(a.genotype.rows, b.genotype.rows)) {
            self.visit_carriers(scan);
        }
        if whole.is_empty() { Some(()) } else { self.visit_everybody(whole) }
    }

    /// Completes visits of one scan.
    fn visit_carriers<S: Sums<V>>(&mut self, visits: &mut [&mut Visit<S>]) {
        let mut lists = Vec::with_capacity(visits.len());
        lists.extend(visits.iter().filter_map(|visit| {
            let (genotype, list) = (visit.genotype, visit.carriers.clone()?);
            let analysed = genotype.rows.analysed.as_ref().filter(|_| !list.indices.is_empty());
            Some((genotype, analysed.map(|it| Rc::new(list.among(it))).unwrap_or(list)))
        }));
        // The tiles are taken in the order of their last samples, so that their rows are still cached.
        let mut tiles = Vec::with_capacity(lists.len());
        for (number, (_, list)) in lists.iter().enumerate() {
            let starts =
                (0..).step_by(Tile::<V>::SAMPLES).zip(list.indices.chunks(Tile::<V>::SAMPLES));
            tiles.extend(starts.map(|(start, tile)| (tile[tile.len() - 1], number, start)));
        }
        tiles.sort_unstable();
        let rows_of = |&(_, number, start): &(_, usize, usize)| {
            (lists[number].0.rows, Samples::Listed(&lists[number].1.indices[start..]))
        };
        let mut visits = Vec::from_iter(
            visits.iter_mut().map(|visit| (Centre::at(visit.genotype.level), visit)),
        );
        for (place, tile @ &(_, number, start)) in tiles.iter().enumerate() {
            load::<V, S>(
                (&mut self.tile, &mut self.work),
                rows_of(tile),
                tiles.get(place + 1).map(rows_of),
            );
            let ((genotype, list), (centre, visit)) = (&lists[number], &mut visits[number]);
            let lanes = start..start + self.tile.steps * V::COUNT;
            V::enabled(
                #[inline(always)]
                || write((&self.tile, &mut self.work), genotype, centre, list.slice(lanes)),
            );
            visit.sums.add(&mut self.tile, &mut self.work);
        }
    }

    fn visit_everybody<S: Sums<V>>(&mut self, visits: Vec<&mut Visit<S>>) -> Option<()> {
        let samples = visits[0].genotype.rows.samples;
        let Self { tile: loaded, work, blocks, selected } = self;
        let mut decoder = SharedDecoder::new(samples, blocks);
        let mut started = Vec::with_capacity(visits.len());
        for visit in visits {
            let Genotype { chunk, variant, level, .. } = visit.genotype;
            started.push((decoder.slot(chunk, variant)?, Centre::at(level), visit));
        }
        let mut scans = Vec::from_iter(started.chunk_by_mut(|a, b| a.2.tiles() == b.2.tiles()));
        let mut tiles = Vec::new();
        for block in (0..samples).step_by(BLOCK_SAMPLES) {
            for (number, scan) in scans.iter().enumerate() {
                let (visit, block) = (&scan[0].2, block..samples.min(block + BLOCK_SAMPLES));
                let rows = visit.genotype.rows;
                visit.for_each_tile(block, |tile| tiles.push((number, (rows, tile))));
            }
        }
        for (place, &(number, (rows, tile))) in tiles.iter().enumerate() {
            if place % TILES_PER_PAUSE == 0 {
                crate::pause::pause_point();
            }
            load::<V, S>((loaded, work), (rows, tile), tiles.get(place + 1).map(|next| next.1));
            let (span, listed) = match tile {
                Samples::From(first) => (first..first + loaded.steps * V::COUNT, None),
                Samples::Listed(list) => (AnalysedSamples::span(list), Some(list)),
            };
            for (slot, centre, visit) in &mut *scans[number] {
                V::enabled(
                    #[inline(always)]
                    || {
                        let mut dosages = decoder.slice(*slot, span.clone())?;
                        if let Some((analysed, list)) = rows.analysed.as_ref().zip(listed) {
                            dosages = analysed.select::<V>(list, dosages, selected);
                        }
                        write((loaded, work), &visit.genotype, centre, dosages);
                        Some(())
                    },
                )?;
                visit.sums.add(loaded, work);
            }
        }
        Some(())
    }
}

/// Loads a tile, and lists the rows of the `next` to be prefetched.
fn load<V: SimdVector, S: Sums<V>>(
    (tile, work): (&mut Tile<V>, &mut Workspace<V>),
    (rows, samples): (&DesignRows, Samples),
    next: Option<(&DesignRows, Samples)>,
) {
    work.prefetches.list::<V>(next);
    tile.load(rows, samples);
    if S::NEEDS_DESIGN {
        tile.mix_design(rows);
    }
}

/// Writes the tile's genotype column.
#[inline(always)]
fn write<V: SimdVector>(
    (tile, work): (&Tile<V>, &mut Workspace<V>),
    genotype: &Genotype,
    level: &mut Centre<V::Real>,
    dosages: DosageSlice,
) {
    let factors = &tile.derived().dosage_factors[..tile.steps.min(TILE_VECTORS)];
    dosages.write((level, genotype.value(f64::NAN)), factors, &mut work.genotype);
}
