//! Imports a site's genotype files into a store.
//!
//! The files are read once to match their variants to the list. The chunks are then read and
//! encoded in parallel.

mod matching;
mod report;
mod samples;

use std::path::{Path, PathBuf};

use cofit_core::{CHUNK_VARIANTS, Digest};
use rayon::prelude::*;

use matching::{SourceRecord, match_variants};
pub use report::ImportReport;
use samples::SampleUnion;

use crate::store::{EncodedChunk, StoreRepair};
use crate::{
    Dosages, GenotypeFile, ImportError, InputError, Shard, Store, StoreError, StoreWriter,
    VariantList,
};

/// The inputs and the destination of an import.
#[derive(Clone, Copy)]
pub struct Import<'a> {
    /// The genotype files, such as [`find_genotype_files`](crate::find_genotype_files) returns.
    pub files: &'a [PathBuf],
    /// The variant list that the store is aligned to.
    pub list: &'a VariantList,
    /// The store's folder.
    pub store: &'a Path,
    /// The chunks to import.
    pub shard: Shard,
    /// The number of threads, or 0 for one on each core.
    pub threads: usize,
}

impl Import<'_> {
    /// Writes the store, and atomically replaces any that is there.
    ///
    /// If a first import was interrupted, this one resumes from its last checkpoint.
    ///
    /// # Errors
    ///
    /// Fails if a file is unreadable, is malformed or changes during the import, if the files have
    /// no variant of the list, or if the store cannot be written.
    pub fn run(&self) -> Result<ImportReport, ImportError> {
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            let (list, variants, sample_ids) =
                (self.list.digest(), self.list.len(), site.samples.ids.clone());
            // A finished store is imported again only when it may be wrong, so none of it is
            // reused.
            let writer = match Store::open(self.store) {
                Ok(_) => StoreWriter::create(self.store, list, variants, sample_ids, self.shard)?,
                Err(_) => StoreWriter::resume(
                    self.store,
                    list,
                    variants,
                    sample_ids,
                    self.shard,
                    site.fingerprint,
                )?,
            };
            // `par_bridge` hands out the chunks in order, so the files are read from front to back.
            let chunks = writer.missing_chunks().into_iter().par_bridge();
            chunks.try_for_each_init(
                || site.buffer(),
                |buffer, chunk| {
                    Ok::<_, ImportError>(writer.put_encoded(chunk, site.encode(chunk, buffer)?)?)
                },
            )?;
            if fingerprint(&site.files)? != site.fingerprint {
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

    /// Imports a damaged chunk again, while other processes may be reading the store.
    ///
    /// If other chunks turn out to be damaged too, it repairs all of them. If the index is missing
    /// or damaged, it imports everything.
    ///
    /// # Errors
    ///
    /// Fails as [`run`](Self::run) does, and with [`ImportError::FilesChanged`] if the files no
    /// longer give the digest that the index records for a chunk.
    pub fn repair(&self, chunk: u32) -> Result<(), ImportError> {
        let repair = match StoreRepair::open(self.store) {
            Err(StoreError::Unfinished(_) | StoreError::CorruptIndex(_)) => {
                return self.run().map(drop);
            }
            repair => repair?,
        };
        if !repair.is_damaged(chunk)? {
            return Ok(());
        }
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            let repair_chunk = |chunk| {
                if repair.is_damaged(chunk)?
                    && !repair.restore(chunk, site.encode(chunk, &mut site.buffer())?)?
                {
                    return Err(ImportError::FilesChanged { store: self.store.into(), chunk });
                }
                Ok(())
            };
            let widespread = repair.damage_is_widespread(chunk)?;
            repair_chunk(chunk)?;
            if widespread {
                repair.chunks().par_bridge().try_for_each(repair_chunk)?;
            }
            Ok(repair.finish()?)
        })
    }

    fn on_threads<T: Send>(
        &self,
        work: impl FnOnce() -> Result<T, ImportError> + Send,
    ) -> Result<T, ImportError> {
        rayon::ThreadPoolBuilder::new().num_threads(self.threads).build()?.install(work)
    }
}

/// A site's open genotype files, with their variants matched to the list.
struct SiteFiles {
    files: Vec<GenotypeFile>,
    fingerprint: Digest,
    samples: SampleUnion,
    sources: Vec<Option<SourceRecord>>,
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
        let (fingerprint, samples) = (fingerprint(&files)?, SampleUnion::of(&files)?);
        files.par_iter_mut().try_for_each(|file| file.prepare_to_seek(import.store))?;
        let (sample_count, samples_in_some_files) =
            (samples.ids.len() as u32, samples.in_some_files);
        let mut report =
            ImportReport { sample_count, samples_in_some_files, ..ImportReport::default() };
        let sources = match_variants(&files, import.list, &mut report)?;
        if report.matched + report.swapped == 0 {
            let problem = format!(
                "has no variant of the list ({report}); check the genome build and the alleles"
            );
            return Err(InputError::new(first, problem));
        }
        Ok(Self { files, fingerprint, samples, sources, report })
    }

    fn buffer(&self) -> EncodedChunk {
        EncodedChunk::new(self.samples.ids.len())
    }

    fn encode<'a>(
        &self,
        chunk: u32,
        encoded: &'a mut EncodedChunk,
    ) -> Result<&'a EncodedChunk, InputError> {
        encoded.clear();
        let sources =
            self.sources.chunks(CHUNK_VARIANTS as usize).nth(chunk as usize).unwrap_or_default();
        let mut readers: Vec<_> = self.files.iter().map(|_| None).collect();
        let mut raw = Dosages::default();
        for source in sources {
            let Some(SourceRecord { at, file, swapped }) = *source else {
                encoded.push_absent();
                continue;
            };
            let genotypes = &self.files[file as usize];
            readers[file as usize].get_or_insert_with(|| genotypes.reader()).read(at, &mut raw)?;
            // Dosages are quantised before the alleles are swapped, because 2 - d is exact for
            // codes.
            let mut quantised =
                if let Dosages::Float(values) = &raw { Dosages::quantise(values) } else { None };
            let dosages = quantised.as_mut().unwrap_or(&mut raw);
            if swapped {
                dosages.swap_alleles();
            }
            self.samples.arrange(file as usize, dosages);
            let invalid =
                |why| InputError::new(&genotypes.paths[0], format!("record {}: {why}", at.number));
            encoded.push(dosages).map_err(invalid)?;
        }
        Ok(encoded)
    }
}

/// Returns a digest of the files' paths, sizes and modification times.
fn fingerprint(files: &[GenotypeFile]) -> Result<Digest, InputError> {
    let fingerprint_of = |path: &PathBuf| {
        let metadata = path.metadata().map_err(|error| InputError::unreadable(path, error))?;
        Ok(format!("{path:?} {} {:?}", metadata.len(), metadata.modified().ok()))
    };
    let fingerprints = files.iter().flat_map(|file| &file.paths).map(fingerprint_of);
    Ok(Digest::of("cofit genotype files", &fingerprints.collect::<Result<Vec<_>, InputError>>()?))
}
