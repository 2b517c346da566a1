//! Produces dosages as chunks of a site's store, in the order of the consortium's variant list.

use std::collections::BTreeSet;
use std::path::Path;

use cofit_core::{CHUNK_VARIANTS, SiteWarning};
use cofit_genotypes::{Dosages, Omission, VariantList};
use rayon::prelude::*;

use super::ArrayGenotypes;
use super::list_matching::match_list;
use super::window::{ImputationWindow, ImputedWindow, dosages, windows};
use crate::Error;
use crate::model::Model;

/// Where a variant of the consortium's list is found among the imputed windows.
#[derive(Clone, Copy)]
struct WindowPosition {
    window: u32,
    /// The variant's index within the window.
    variant: u32,
    swapped: bool,
}

/// Imputes chunks of a store on demand, with bit-identical results each time.
///
/// It caches only the most recent window, so chunks should be requested in ascending order.
pub struct Imputer {
    model: Model,
    array: ArrayGenotypes,
    windows: Vec<ImputationWindow>,
    /// One entry for each variant of the list, which is `None` if it cannot be imputed.
    positions: Vec<Option<WindowPosition>>,
    mirrored_indels: usize,
    /// What the comparison of the model with the list found.
    warnings: Vec<SiteWarning>,
    current: Option<(u32, ImputedWindow)>,
}

impl Imputer {
    /// Matches the variants of `list` to the model's. Nothing is imputed yet.
    ///
    /// # Errors
    ///
    /// Fails if a chunk of the model cannot be read or is damaged.
    pub fn new(model: Model, array: ArrayGenotypes, list: &VariantList) -> Result<Self, Error> {
        let windows = windows(model.manifest());
        Self::with_windows(model, array, list, windows)
    }

    pub(crate) fn with_windows(
        model: Model,
        array: ArrayGenotypes,
        list: &VariantList,
        windows: Vec<ImputationWindow>,
    ) -> Result<Self, Error> {
        let cores: Vec<_> =
            windows.iter().map(|window| model.variants_of(window.core.clone())).collect();
        let (matches, warnings) = match_list(&model, &array, list)?;
        let position = |(number, swapped): (u32, bool)| {
            let window = cores.partition_point(|core| core.end <= number);
            WindowPosition { window: window as u32, variant: number - cores[window].start, swapped }
        };
        let positions = matches.iter().map(|found| found.ok().map(position)).collect();
        let mirrors = matches
            .iter()
            .filter(|it| matches!(it, Err(Omission::MirrorListed | Omission::MirroredPair)));
        let mirrored_indels = mirrors.count();
        Ok(Self { model, array, windows, positions, mirrored_indels, warnings, current: None })
    }

    /// Returns the warnings that the store keeps: those about the array, and those about the part
    /// of `list` that cannot be imputed. `path` is the array's, for the message.
    ///
    /// # Errors
    ///
    /// Fails if no variant of the list can be imputed.
    pub fn store_warnings(
        &self,
        list: &VariantList,
        path: &Path,
    ) -> Result<Vec<SiteWarning>, Error> {
        if self.positions.iter().all(Option::is_none) {
            let problem = "no variant of the list can be imputed from it, because the panel's model \
                           has none on its chromosomes. Check that the panel, the array and the \
                           variant list are on one genome build, and lift over those that are not";
            return Err(Error::input(path, problem));
        }
        Ok([self.array.store_warnings(list), self.warnings.clone()].concat())
    }

    /// Leaves out the list's variants with these indices, so that the site lacks them. Those that are typed also
    /// leave the array, since a faulty marker would spoil its neighbours. A chromosome that loses all its markers
    /// is not imputed.
    pub fn exclude(&mut self, variants: &[u32]) {
        let model = &self.model;
        for position in
            variants.iter().filter_map(|&it| self.positions.get_mut(it as usize)?.take())
        {
            let core = model.variants_of(self.windows[position.window as usize].core.clone());
            self.array.remove_marker(core.start + position.variant);
        }
        let chunks = &model.manifest().chunks;
        let chromosome_of =
            |window: &ImputationWindow| chunks[window.core.start].chromosome.as_str();
        let is_typed = |window: &&ImputationWindow| {
            self.array.typed(model.variants_of(window.core.clone())).next().is_some()
        };
        let typed = BTreeSet::from_iter(self.windows.iter().filter(is_typed).map(chromosome_of));
        for position in &mut self.positions {
            let chromosome = position.map(|it| chromosome_of(&self.windows[it.window as usize]));
            if let Some(untyped) = chromosome.filter(|it| !typed.contains(it)) {
                *position = None;
                self.array.remove_chromosome(untyped);
            }
        }
        self.current = None;
    }

    /// Returns the array genotypes from which the dosages are imputed.
    pub fn array(&self) -> &ArrayGenotypes {
        &self.array
    }

    /// Returns the number of the list's indels that are not imputed because the model has only
    /// their mirrors, or does not show which is which.
    pub fn mirrored_indels(&self) -> usize {
        self.mirrored_indels
    }

    /// Imputes the given chunks, calls `put` on each, and returns its results in the same order.
    ///
    /// `put` is called from several threads. It gets `None` for each variant that cannot be
    /// imputed.
    ///
    /// # Errors
    ///
    /// Fails if the model is damaged, if a scratch file cannot be used, or if `put` fails.
    pub fn chunks<T: Send>(
        &mut self,
        mut chunks: &[u32],
        put: impl Fn(u32, Vec<Option<Dosages>>) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let mut outcomes = Vec::with_capacity(chunks.len());
        while let Some((&chunk, rest)) = chunks.split_first() {
            // This chunk may need new windows. Those after it that need only the last of them go in parallel.
            let mut variants = vec![None; self.positions_of(chunk).len()];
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
                let mut variants = vec![None; self.positions_of(chunk).len()];
                self.copy_out(chunk, &mut variants)?;
                put(chunk, variants)
            });
            outcomes.extend(parallel.collect::<Result<Vec<T>, Error>>()?);
            chunks = &rest[ready..];
        }
        Ok(outcomes)
    }

    fn positions_of(&self, chunk: u32) -> &[Option<WindowPosition>] {
        self.positions.chunks(CHUNK_VARIANTS as usize).nth(chunk as usize).unwrap_or_default()
    }

    fn windows_of(&self, chunk: u32) -> impl Iterator<Item = u32> {
        self.positions_of(chunk).iter().flatten().map(|position| position.window)
    }

    fn move_to(&mut self, window: u32) -> Result<(), Error> {
        if self.current.as_ref().is_none_or(|(current, _)| *current != window) {
            // Drop the old scratch file before the new one is filled, to halve the peak disk use.
            self.current = None;
            self.current =
                Some((window, self.windows[window as usize].impute(&self.model, &self.array)?));
        }
        Ok(())
    }

    /// Fills in those of a chunk's variants that the current window has.
    fn copy_out(&self, chunk: u32, variants: &mut [Option<Dosages>]) -> Result<(), Error> {
        let Some((window, imputed)) = &self.current else { return Ok(()) };
        let positions = self.positions_of(chunk).iter().enumerate();
        let here: Vec<(usize, WindowPosition)> = positions
            .filter_map(|(slot, position)| Some((slot, position.filter(|o| o.window == *window)?)))
            .collect();
        for run in here.chunk_by(|(_, a), (_, b)| a.variant + 1 == b.variant) {
            let first = run[0].1.variant as usize;
            for (&(slot, position), codes) in
                run.iter().zip(imputed.codes(first..first + run.len())?)
            {
                variants[slot] = Some(dosages(codes, position.swapped));
            }
        }
        Ok(())
    }
}
