//! Fills a store from a site's files: one pass matches their variants to the list, and then the
//! chunks are read and encoded in parallel.

mod matching;
mod people;
mod report;

use std::path::{Path, PathBuf};

use cofit_core::{CHUNK_VARIANTS, Digest};
use rayon::prelude::*;

use matching::{Origin, match_variants};
use people::Roster;
pub use report::ImportReport;

use crate::store::{EncodedChunk, StoreRepair};
use crate::{
    Dosages, GenotypeFile, ImportError, InputError, Shard, Store, StoreError, StoreWriter,
    VariantList,
};

#[derive(Clone, Copy)]
pub struct Import<'a> {
    /// As [`find_genotype_files`](crate::find_genotype_files) gives them.
    pub files: &'a [PathBuf],
    pub list: &'a VariantList,
    pub store: &'a Path,
    pub shard: Shard,
    /// 0 is one per core.
    pub threads: usize,
}

impl Import<'_> {
    /// Writes the store, or replaces it in one step. A first import that was cut off carries on
    /// from its last checkpoint.
    pub fn run(&self) -> Result<ImportReport, ImportError> {
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            let (list, variants, people) =
                (self.list.digest(), self.list.len(), site.roster.ids.clone());
            // A finished store is imported again because it is in doubt, so none of it is kept.
            let writer = match Store::open(self.store) {
                Ok(_) => StoreWriter::create(self.store, list, variants, people, self.shard)?,
                Err(_) => {
                    StoreWriter::resume(self.store, list, variants, people, self.shard, site.stamp)?
                }
            };
            // The bridge hands out chunks in order, so the files are read from front to back.
            let chunks = writer.missing_chunks().into_iter().par_bridge();
            chunks.try_for_each_init(
                || site.buffer(),
                |buffer, chunk| {
                    Ok::<_, ImportError>(writer.put_encoded(chunk, site.encode(chunk, buffer)?)?)
                },
            )?;
            if stamp(&site.files)? != site.stamp {
                return Err(InputError::new(
                    &self.files[0],
                    "changed while it was read; import it again",
                )
                .into());
            }
            writer.finish()?;
            Ok(site.report)
        })
    }

    /// Imports a damaged chunk again, while other processes read the store. If the damage proves
    /// to be wider, it mends the rest too. What it writes has the digest that the index pins.
    pub fn repair(&self, chunk: u32) -> Result<(), ImportError> {
        let mender = match StoreRepair::open(self.store) {
            Err(StoreError::Unfinished(_) | StoreError::CorruptIndex(_)) => {
                return self.run().map(drop);
            }
            mender => mender?,
        };
        if !mender.is_damaged(chunk)? {
            return Ok(());
        }
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            let mend = |chunk| {
                if mender.is_damaged(chunk)?
                    && !mender.restore(chunk, site.encode(chunk, &mut site.buffer())?)?
                {
                    return Err(ImportError::FilesChanged { store: self.store.into(), chunk });
                }
                Ok(())
            };
            let widespread = mender.damage_is_widespread(chunk)?;
            mend(chunk)?;
            if widespread {
                mender.chunks().par_bridge().try_for_each(mend)?;
            }
            Ok(mender.finish()?)
        })
    }

    fn on_threads<T: Send>(
        &self,
        work: impl FnOnce() -> Result<T, ImportError> + Send,
    ) -> Result<T, ImportError> {
        rayon::ThreadPoolBuilder::new().num_threads(self.threads).build()?.install(work)
    }
}

/// A site's files, matched to the list.
struct SiteFiles {
    files: Vec<GenotypeFile>,
    stamp: Digest,
    roster: Roster,
    origins: Vec<Option<Origin>>,
    report: ImportReport,
}

impl SiteFiles {
    fn open(import: &Import) -> Result<Self, InputError> {
        let none = || {
            InputError::new(
                import.store,
                "there is nothing to import; name the site's genotype files",
            )
        };
        let first = import.files.first().ok_or_else(none)?;
        let files = import.files.iter().map(|path| GenotypeFile::open(path));
        let mut files = files.collect::<Result<Vec<_>, _>>()?;
        let (stamp, roster) = (stamp(&files)?, Roster::of(&files)?);
        files.par_iter_mut().try_for_each(|file| file.prepare_to_seek(import.store))?;
        let (people, people_in_some_files) = (roster.ids.len() as u32, roster.in_some_files);
        let mut report = ImportReport { people, people_in_some_files, ..ImportReport::default() };
        let origins = match_variants(&files, import.list, &mut report)?;
        if report.matched + report.swapped == 0 {
            let problem = format!(
                "has no variant of the list ({report}); check the genome build and the alleles"
            );
            return Err(InputError::new(first, problem));
        }
        Ok(Self { files, stamp, roster, origins, report })
    }

    fn buffer(&self) -> EncodedChunk {
        EncodedChunk::new(self.roster.ids.len())
    }

    fn encode<'a>(
        &self,
        chunk: u32,
        encoded: &'a mut EncodedChunk,
    ) -> Result<&'a EncodedChunk, InputError> {
        encoded.clear();
        let origins =
            self.origins.chunks(CHUNK_VARIANTS as usize).nth(chunk as usize).unwrap_or_default();
        let mut readers: Vec<_> = self.files.iter().map(|_| None).collect();
        let mut raw = Dosages::default();
        for origin in origins {
            let Some(Origin { at, file, swapped }) = *origin else {
                encoded.push_absent();
                continue;
            };
            let genotypes = &self.files[file as usize];
            readers[file as usize].get_or_insert_with(|| genotypes.reader()).read(at, &mut raw)?;
            // Onto the grid first, where 2 - d is exact.
            let mut gridded =
                if let Dosages::Float(values) = &raw { Dosages::on_grid(values) } else { None };
            let dosages = gridded.as_mut().unwrap_or(&mut raw);
            if swapped {
                dosages.swap_alleles();
            }
            self.roster.arrange(file as usize, dosages);
            let invalid =
                |why| InputError::new(&genotypes.paths[0], format!("record {}: {why}", at.number));
            encoded.push(dosages).map_err(invalid)?;
        }
        Ok(encoded)
    }
}

/// Changes when any of the files does.
fn stamp(files: &[GenotypeFile]) -> Result<Digest, InputError> {
    let stamp_of = |path: &PathBuf| {
        let metadata = path.metadata().map_err(|error| InputError::unreadable(path, error))?;
        Ok(format!("{path:?} {} {:?}", metadata.len(), metadata.modified().ok()))
    };
    let stamps = files.iter().flat_map(|file| &file.paths).map(stamp_of);
    Ok(Digest::of("cofit genotype files", &stamps.collect::<Result<Vec<_>, InputError>>()?))
}
