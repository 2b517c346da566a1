//! Dosages as chunks of a site's store, which follow the consortium's variant list and not the model's.

use cofit_core::CHUNK_VARIANTS;
use cofit_genotypes::{Dosages, VariantList};
use rayon::prelude::*;

use super::ArrayGenotypes;
use super::array::Finder;
use super::matching::Orientation;
use super::window::{Imputed, Window, dosages, windows};
use crate::Error;
use crate::model::Model;

/// Where a variant of the list is imputed.
#[derive(Clone, Copy)]
struct Origin {
    window: u32,
    /// Counted from the window's first variant.
    variant: u32,
    swapped: bool,
}

/// Imputes any of a store's chunks, always to the same bits. It keeps the last window, so ask in ascending order.
pub struct Imputer {
    model: Model,
    array: ArrayGenotypes,
    windows: Vec<Window>,
    /// By variant of the list.
    origins: Vec<Option<Origin>>,
    current: Option<(u32, Imputed)>,
}

impl Imputer {
    pub fn new(model: Model, array: ArrayGenotypes, list: &VariantList) -> Result<Self, Error> {
        let windows = windows(model.manifest());
        Self::with_windows(model, array, list, windows)
    }

    pub(crate) fn with_windows(
        model: Model,
        array: ArrayGenotypes,
        list: &VariantList,
        windows: Vec<Window>,
    ) -> Result<Self, Error> {
        let cores: Vec<_> =
            windows.iter().map(|window| model.variants_of(window.core.clone())).collect();
        let mut finder = Finder::new(&model);
        let mut origins = Vec::with_capacity(list.len() as usize);
        for variant in list.iter() {
            let within = array.covers(variant.chromosome) && finder.seek(&variant)?;
            let found = within.then(|| finder.find(&variant)).flatten();
            origins.push(found.filter(|&(_, way)| way != Orientation::OtherStrand).map(
                |(index, way)| {
                    let number = finder.first + index as u32;
                    let window = cores.partition_point(|core| core.end <= number);
                    Origin {
                        window: window as u32,
                        variant: number - cores[window].start,
                        swapped: way == Orientation::Swapped,
                    }
                },
            ));
        }
        Ok(Self { model, array, windows, origins, current: None })
    }

    pub fn array(&self) -> &ArrayGenotypes {
        &self.array
    }

    /// Hands each chunk's variants to `put`, from several threads, with `None` for those that cannot be imputed.
    pub fn chunks<T: Send>(
        &mut self,
        mut chunks: &[u32],
        put: impl Fn(u32, Vec<Option<Dosages>>) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let mut outcomes = Vec::with_capacity(chunks.len());
        while let Some((&chunk, rest)) = chunks.split_first() {
            // This chunk may need new windows. Those after it that need only the last of them go in parallel.
            let mut variants = vec![None; self.origins_of(chunk).len()];
            let mut needed: Vec<u32> = self.windows_of(chunk).collect();
            needed.sort_unstable();
            needed.dedup();
            for window in needed {
                self.move_to(window)?;
                self.copy_out(chunk, &mut variants)?;
            }
            outcomes.push(put(chunk, variants)?);

            let current = self.current.as_ref().map(|(window, _)| *window);
            let ready = rest
                .iter()
                .take_while(|&&chunk| self.windows_of(chunk).all(|w| Some(w) == current))
                .count();
            let parallel = rest[..ready].par_iter().map(|&chunk| {
                let mut variants = vec![None; self.origins_of(chunk).len()];
                self.copy_out(chunk, &mut variants)?;
                put(chunk, variants)
            });
            outcomes.extend(parallel.collect::<Result<Vec<T>, Error>>()?);
            chunks = &rest[ready..];
        }
        Ok(outcomes)
    }

    fn origins_of(&self, chunk: u32) -> &[Option<Origin>] {
        self.origins.chunks(CHUNK_VARIANTS as usize).nth(chunk as usize).unwrap_or_default()
    }

    fn windows_of(&self, chunk: u32) -> impl Iterator<Item = u32> {
        self.origins_of(chunk).iter().flatten().map(|origin| origin.window)
    }

    fn move_to(&mut self, window: u32) -> Result<(), Error> {
        if self.current.as_ref().is_none_or(|(current, _)| *current != window) {
            // The old scratch file goes before the new one is filled.
            self.current = None;
            self.current =
                Some((window, self.windows[window as usize].impute(&self.model, &self.array)?));
        }
        Ok(())
    }

    /// Fills in those of a chunk's variants that the current window has.
    fn copy_out(&self, chunk: u32, variants: &mut [Option<Dosages>]) -> Result<(), Error> {
        let Some((window, imputed)) = &self.current else { return Ok(()) };
        let origins = self.origins_of(chunk).iter().enumerate();
        let here: Vec<(usize, Origin)> = origins
            .filter_map(|(slot, origin)| Some((slot, origin.filter(|o| o.window == *window)?)))
            .collect();
        for run in here.chunk_by(|(_, a), (_, b)| a.variant + 1 == b.variant) {
            let first = run[0].1.variant as usize;
            for (&(slot, origin), codes) in run.iter().zip(imputed.codes(first..first + run.len())?)
            {
                variants[slot] = Some(dosages(codes, origin.swapped));
            }
        }
        Ok(())
    }
}
