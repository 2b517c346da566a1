//! Finds and mends damage to a store while no scan reads it.
//!
//! A site may remove its genotype files at any time, and damage that has lain unnoticed is then a loss.

use std::path::Path;
use std::sync::Arc;

use cofit_core::CHUNK_VARIANTS;
use cofit_genotypes::{Store, StoreError};

use super::{ImporterError, StoreImporter, failed};
use crate::store_source::{StoreSource, write_record};
use crate::{CHECK_INTERVAL, imported_files};
use cofit_transport::blocking::run_blocking;

/// How many dosages are verified in each [`CHECK_INTERVAL`], on average. Derived: at up to two bytes each,
/// they take about as much as a check of the site's copy of the ledger reads at the most.
const CHECKED_DOSAGES: usize = 4 << 20;

const DAMAGE_NOTE: &str = "unrepaired-chunk";

/// Returns the chunk of the store in `folder` that a node last failed to repair. It may be sound again.
pub fn last_unrepaired_chunk(folder: &Path) -> Option<u32> {
    std::fs::read_to_string(folder.join(DAMAGE_NOTE)).ok()?.parse().ok()
}

/// Notes a chunk for [`last_unrepaired_chunk`].
pub(super) fn note_damage(folder: &Path, chunk: u32) {
    if let Err(error) = write_record(&folder.join(DAMAGE_NOTE), chunk.to_string().as_bytes()) {
        tracing::warn!("`cofit doctor` may miss the damage to the store: {error}");
    }
}

/// What one step of the scrub leaves for the next.
#[derive(Default)]
pub(super) struct Scrub {
    /// The place in the store's list of the next chunk to verify.
    next: usize,
    /// How many dosages the steps so far have left unused.
    allowance: usize,
    /// The store's source, as it was last read.
    source: Option<StoreSource>,
}

impl StoreImporter {
    /// Keeps verifying and mending the store. It never returns, and does not block.
    pub async fn keep_scrubbing(self: Arc<Self>) {
        let (mut scrub, mut last_error) = (Scrub::default(), String::new());
        loop {
            let importer = self.clone();
            let outcome;
            (outcome, scrub) = run_blocking(move || (importer.scrub(&mut scrub), scrub)).await;
            if let Err(ImporterError(error)) = outcome
                && error != last_error
            {
                tracing::warn!("cannot mend the store: {error}");
                last_error = error;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Verifies the whole store, and returns whether any of it is damaged or lost.
    pub(super) fn has_damaged_chunk(&self) -> Result<bool, ImporterError> {
        let Some(store) = self.open()? else { return Ok(true) };
        match store.inventory().chunks.iter().try_for_each(|&(chunk, _)| store.check(chunk)) {
            Err(error) if !error.is_corrupt() => Err(failed(error)),
            checked => Ok(checked.is_err()),
        }
    }

    /// Mends the store's index and records, and the next few chunks.
    pub(super) fn scrub(&self, scrub: &mut Scrub) -> Result<(), ImporterError> {
        let store = match Store::open(&self.settings.store) {
            Ok(store) => store,
            Err(StoreError::CorruptIndex(_)) if self.missing_input().is_none() => {
                return self.import_if_lost().map(drop);
            }
            // Its disk may be away, or another process may be importing.
            Err(_) => return Ok(()),
        };
        self.mend_records(&store, &mut scrub.source)?;
        let (chunks, samples) = (&store.inventory().chunks, store.inventory().sample_ids.len());
        let dosages = samples.max(1) * CHUNK_VARIANTS as usize;
        let allowance = scrub.allowance + CHECKED_DOSAGES;
        scrub.allowance = allowance % dosages;
        for _ in 0..chunks.len().min(allowance / dosages) {
            let (chunk, _) = chunks[scrub.next % chunks.len()];
            scrub.next += 1;
            if store.check(chunk).is_err() {
                self.repair(chunk)?;
            }
        }
        Ok(())
    }

    fn mend_records(
        &self,
        store: &Store,
        known: &mut Option<StoreSource>,
    ) -> Result<(), ImporterError> {
        let (_guard, folder, held) = (self.lock(), &self.settings.store, store.inventory());
        let stored = StoreSource::read(folder, held);
        *known = stored.clone().or(known.take()).filter(|source| source.describes(held));
        let Some(source) = known else { return Ok(()) };
        // An operator deletes this record to give up an absent file.
        let record = std::fs::read(imported_files::path(folder)).ok();
        let copy = source.inputs().map(|inputs| &inputs.imported_files);
        let copy = copy.filter(|copy| record.is_some_and(|record| record != copy.as_bytes()));
        // The records may have changed with the store.
        if (stored.is_some() && copy.is_none()) || self.inventory().as_ref() != Some(held) {
            return Ok(());
        }
        source.write(folder).map_err(failed)?;
        copy.map_or(Ok(()), |text| imported_files::write_text(folder, text)).map_err(failed)
    }
}
