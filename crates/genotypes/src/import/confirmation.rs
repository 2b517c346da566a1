//! Compares a store that an earlier release imported with what its files give now.

use std::collections::BTreeSet;

use cofit_core::SiteWarning;
use rayon::prelude::*;

use super::Import;
use super::encoder::ChunkEncoder;
use super::site_files::SiteFiles;
use crate::store::earlier;
use crate::{ImportError, InputError, Inventory, Store};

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
                |buffer, &(chunk, digest)| {
                    let encoded = encoder.encode(chunk, buffer)?;
                    if encoded.digest(chunk) == digest {
                        return Ok(BTreeSet::new());
                    }
                    let stored = store.export(chunk)?;
                    let variants = held.variants_of(chunk).zip(encoded.agreement_with(&stored));
                    let differing = variants.filter(|(_, agrees)| !agrees);
                    Ok(differing.map(|(variant, _)| self.list.get(variant).chromosome).collect())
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
