//! Compares a store that an earlier release imported with what its files give now.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cofit_core::{Digest, SiteWarning};
use rayon::prelude::*;

use super::Import;
use super::encoder::ChunkEncoder;
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::store::earlier;
use crate::{Declarations, EncodedChunk, GenotypeFile, ImportError, InputError, Inventory, Store};

/// The importer of this revision differs from the next one only in the steps that it saw in a header, and in
/// comparing no batches' frequencies.
const REVISION_WITH_FEWER_STEPS: u32 = 8;
/// The importer of this revision differs from the present one only in sequenced files, pools, and the
/// excluded markers of an array.
const REVISION_WITHOUT_TARGETS: u32 = 9;

/// Marks the store in `folder` as checked if the `declarations` of its import show that its files would be read as
/// before, and returns whether they do. It needs none of the files.
///
/// # Errors
///
/// Fails if the store cannot be opened, or if the index cannot be written.
pub fn confirm_by_declarations(
    folder: &Path,
    declarations: &[Declarations],
) -> Result<bool, ImportError> {
    let store = Store::open(folder)?;
    let fills = |declared: &Declarations| declared.is_sequenced() || declared.annotations.is_some();
    if store.inventory().importer_version != REVISION_WITHOUT_TARGETS
        || declarations.iter().any(fills)
    {
        return Ok(false);
    }
    earlier::revise(folder, |held| (held == store.inventory()).then(|| held.warnings.clone()))?;
    Ok(true)
}

/// Marks the store in `folder` as checked if the headers of its `files` show that they would be read as
/// before, and returns whether they do. That saves reading or imputing all the genotypes again.
///
/// # Errors
///
/// Fails if the store or a file cannot be opened, or if the index cannot be written.
pub fn confirm_by_headers(folder: &Path, files: &[PathBuf]) -> Result<bool, ImportError> {
    let store = Store::open(folder)?;
    if store.inventory().importer_version != REVISION_WITH_FEWER_STEPS {
        return Ok(false);
    }
    for file in files {
        let file = GenotypeFile::open(file)?;
        let is_batch = file.sample_ids().len() < store.inventory().sample_ids.len();
        if file.records_steps() || is_batch {
            return Ok(false);
        }
    }
    earlier::revise(folder, |held| (held == store.inventory()).then(|| held.warnings.clone()))?;
    Ok(true)
}

impl Import<'_> {
    /// Reads the files again without changing the store. Returns the chromosomes on which any stored
    /// variant now comes out differently, and the warnings that an import would give.
    ///
    /// # Errors
    ///
    /// Fails if the store does not open, if it has another list or other people than the files, or
    /// if an import of these files would stop.
    pub fn differing_chromosomes(&self) -> Result<(Vec<String>, Vec<SiteWarning>), ImportError> {
        self.compare(&Store::open(self.store)?)
    }

    /// Notes in the store's index which chromosomes are [differing](Self::differing_chromosomes), so
    /// that scans may read the others.
    ///
    /// # Errors
    ///
    /// Fails as that method does, and if the index cannot be written. The store is then unchanged.
    pub fn confirm(&self) -> Result<(), ImportError> {
        let store = Store::open(self.store)?;
        let (differing, mut warnings) = self.compare(&store)?;
        if !differing.is_empty() {
            let listed = self.list.chromosomes().into_iter();
            let ranges = listed.filter(|(name, _)| differing.contains(name)).map(|it| it.1);
            let detail = format!("on chromosome {}", differing.join(", "));
            warnings.push(earlier::unconfirmed(detail).on_chromosomes(ranges));
        }
        // Another process may have replaced the store meanwhile.
        let decide = |held: &Inventory| (held == store.inventory()).then_some(warnings);
        Ok(earlier::revise(self.store, decide)?)
    }

    /// Returns whether these files, which may be only some of the store's, give its people and all that
    /// it has of their chromosomes.
    ///
    /// # Errors
    ///
    /// Fails if the store or a file cannot be read.
    pub fn gives_stored_chromosomes(&self) -> Result<bool, ImportError> {
        self.on_threads(|| {
            let (store, site) = (Store::open(self.store)?, SiteFiles::open(self)?);
            let (held, encoder) = (store.inventory(), ChunkEncoder::new(&site));
            let used = BTreeSet::from_iter(site.sources.iter().map(|source| source.file));
            let has_same_families =
                held.family_ids.is_empty() || held.family_ids == site.samples.family_ids;
            if used.len() < self.files.len()
                || held.sample_ids != site.samples.ids
                || !has_same_families
            {
                return Ok(false);
            }
            let mut chromosomes = Vec::from_iter(self.list.chromosomes_by_key().into_values());
            chromosomes.retain(|variants| !within(&site.sources, variants).is_empty());
            let is_compared = |variant| chromosomes.iter().any(|it| it.contains(&variant));
            let chunks = held.chunks.iter().filter(|it| held.variants_of(it.0).any(is_compared));
            let agreements = chunks.par_bridge().map_init(
                || encoder.buffer(),
                |buffer, &chunk| {
                    Ok(!differing_variants(&store, &encoder, chunk, buffer)?
                        .into_iter()
                        .any(is_compared))
                },
            );
            agreements.find_any(|it| !matches!(it, Ok(true))).unwrap_or(Ok(true))
        })
    }

    fn compare(&self, store: &Store) -> Result<(Vec<String>, Vec<SiteWarning>), ImportError> {
        self.on_threads(|| {
            let (site, held) = (SiteFiles::open(self)?, store.inventory());
            if held.list != self.list.digest() || held.sample_ids != site.samples.ids {
                let problem = "now gives other people, or another list, than the store has";
                return Err(InputError::new(&self.files[0], problem).into());
            }
            let encoder = ChunkEncoder::new(&site);
            let of_chunks = held.chunks.iter().par_bridge().map_init(
                || encoder.buffer(),
                |buffer, &chunk| {
                    let differing = differing_variants(store, &encoder, chunk, buffer)?.into_iter();
                    Ok(differing.map(|variant| self.list.get(variant).chromosome).collect())
                },
            );
            let differing: Vec<BTreeSet<&str>> = of_chunks.collect::<Result<_, ImportError>>()?;
            let check = self.conclude(&site, &encoder.finish())?;
            if !check.failures.is_empty() {
                return Err(ImportError::Tests(check.failures));
            }
            let names = self.list.chromosomes().into_iter().map(|(name, _)| name);
            let differs = |name: &String| differing.iter().any(|it| it.contains(&**name));
            Ok((names.filter(differs).collect(), check.warnings))
        })
    }
}

/// Returns the variants of a stored chunk that the files now give differently.
fn differing_variants(
    store: &Store,
    encoder: &ChunkEncoder,
    (chunk, digest): (u32, Digest),
    buffer: &mut EncodedChunk,
) -> Result<Vec<u32>, ImportError> {
    let encoded = encoder.encode(chunk, buffer)?;
    if encoded.digest(chunk) == digest {
        return Ok(Vec::new());
    }
    let stored = store.export(chunk)?;
    let variants = store.inventory().variants_of(chunk).zip(encoded.agreement_with(&stored));
    Ok(variants.filter(|(_, agrees)| !agrees).map(|(variant, _)| variant).collect())
}
