//! Imports a site's genotype files into a store.
//!
//! The files are read once to match their variants to the list. The chunks are then read and
//! encoded in parallel.

mod batch_frequencies;
mod batch_strands;
mod calls;
mod confirmation;
mod coverage;
mod draft;
mod duplicates;
mod encoder;
mod exclusions;
mod failures;
mod filled_calls;
mod haploid;
mod indels;
mod matching;
mod missing_stretches;
mod on_request;
mod record_reader;
mod report;
mod samples;
mod sequenced;
mod site_files;
mod warnings;

use std::path::{Path, PathBuf};

use cofit_core::{CHUNK_VARIANTS, SiteWarning};
use rayon::prelude::*;

pub use confirmation::{confirm_by_declarations, confirm_by_headers};
pub use coverage::{MAX_GAP_PERCENT, judged_for_gaps};
pub use draft::{DraftLine, FileEvidence, draft_declarations};
use encoder::{ChunkEncoder, ChunkFindings};
pub use exclusions::Exclusions;
pub use failures::{FILLED_CALLS, TestFailure};
pub use on_request::ChunkRequest;

pub use report::ImportReport;
use site_files::{SiteFiles, fingerprint};

use warnings::ImportWarnings;

use crate::store::StoreRepair;
use crate::{
    Declarations, ImportError, ImportTest, InputError, Shard, Store, StoreError, StoreWriter,
    VariantList,
};

/// The inputs and the destination of an import.
#[derive(Clone, Copy)]
pub struct Import<'a> {
    /// The genotype files, such as [`find_genotype_files`](crate::find_genotype_files) returns.
    pub files: &'a [PathBuf],
    /// The declarations for each of `files`. A file beyond their end has none.
    pub declarations: &'a [Declarations],
    /// The variant list that the store is aligned to.
    pub list: &'a VariantList,
    /// The store's folder.
    pub store: &'a Path,
    /// The variants that the site leaves out by choice.
    pub exclusions: &'a Exclusions,
    /// The chunks to import.
    pub shard: Shard,
    /// The number of threads, or 0 for one on each core.
    pub threads: usize,
}

/// What an import of a site's files would find.
pub struct ImportCheck {
    /// The counts of what would be imported and set aside.
    pub report: ImportReport,
    /// The samples' ids, as in [`Inventory::sample_ids`](crate::Inventory::sample_ids).
    pub sample_ids: Vec<String>,
    /// Their FIDs, as in [`Inventory::family_ids`](crate::Inventory::family_ids).
    pub family_ids: Vec<String>,
    /// The warnings that the store would keep.
    pub warnings: Vec<SiteWarning>,
    /// The failed tests, any of which would stop the import.
    pub failures: Vec<TestFailure>,
    /// Whether a test of ploidy or scale would cost a file its X, Y and MT.
    pub has_haploid_failure: bool,
    /// What each file shows about the declarations that it needs.
    pub evidence: Vec<FileEvidence>,
}

impl<'a> Import<'a> {
    /// Describes an import of every chunk, with no declarations or exclusions, on all cores.
    pub fn new(files: &'a [PathBuf], list: &'a VariantList, store: &'a Path) -> Self {
        Self {
            files,
            declarations: &[],
            list,
            store,
            exclusions: Exclusions::NONE,
            shard: Shard::WHOLE,
            threads: 0,
        }
    }

    /// Writes the store with its warnings, and atomically replaces any that is there.
    ///
    /// If a first import was interrupted, this one resumes from its last checkpoint.
    ///
    /// # Errors
    ///
    /// Fails if a file is unreadable, is malformed or changes during the import, if the files have
    /// no variant of the list, if a file is cut short, on another build than the others or not
    /// left-aligned, if a test fails, or if the store cannot be written.
    pub fn run(&self) -> Result<ImportReport, ImportError> {
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            if site.sources.is_empty()
                && site.sequenced.pooled.is_empty()
                && site.failures.is_empty()
            {
                return Err(self.nothing_to_import(&site).into());
            }
            let (writer, findings) = self.write_chunks(&site)?;
            if fingerprint(self, &site.files)? != site.fingerprint {
                return Err(InputError::new(
                    &self.files[0],
                    "changed while it was read; import it again",
                )
                .into());
            }
            let check = self.conclude(&site, &findings)?;
            if !check.failures.is_empty() {
                return Err(ImportError::Tests(check.failures));
            }
            check.warnings.into_iter().for_each(|warning| writer.warn(warning));
            writer.finish()?;
            Ok(check.report)
        })
    }

    /// Reads the files and runs every test, as [`run`](Self::run) does, but leaves the store as it is.
    ///
    /// # Errors
    ///
    /// Fails if a file is unreadable, malformed, cut short, on another build than the others or not
    /// left-aligned. A failed test is no error.
    pub fn check(&self) -> Result<ImportCheck, ImportError> {
        self.on_threads(|| {
            let site = SiteFiles::open(self)?;
            let encoder = ChunkEncoder::new(&site);
            self.shard.chunks(self.list.len()).par_bridge().try_for_each_init(
                || encoder.buffer(),
                |buffer, chunk| encoder.encode(chunk, buffer).map(drop),
            )?;
            Ok(self.conclude(&site, &encoder.finish())?)
        })
    }

    /// Adds what the reading of the chunks found to what was known before.
    fn conclude(
        &self,
        site: &SiteFiles,
        findings: &ChunkFindings,
    ) -> Result<ImportCheck, InputError> {
        let ChunkFindings { left_out, empty_variants, faults, showing_carriers, doubts, .. } =
            findings;
        let variants = site.sources.chunk_by(|a, b| a.variant == b.variant);
        let variants_read =
            variants.filter(|v| self.shard.holds(v[0].variant / CHUNK_VARIANTS)).count() as u64;
        if *empty_variants > 0 && *empty_variants == variants_read {
            let problem = "FORMAT has none of DS, HDS, GP and GT; export the file with one";
            return Err(InputError::new(&self.files[0], problem));
        }
        let (mut report, mut warnings) = (site.report.clone(), ImportWarnings::new(self.list));
        report.note_left_out(left_out);
        warnings.warnings.clone_from(&site.warnings);
        warnings.check_left_out(left_out.iter(), variants_read, "of the variants");
        missing_stretches::check(site, &mut warnings)?;
        doubts.warning(self.list).into_iter().for_each(|it| warnings.add(it, []));
        report.doubted_absences =
            doubts.undecided().map(|it| self.list.get(it).to_string()).collect();
        report.showing_carriers =
            showing_carriers.keys().map(|&it| self.list.get(it).to_string()).collect();
        let failing = std::collections::BTreeSet::from_iter(showing_carriers.values());
        let of_absent = failing.into_iter().filter_map(|&file| {
            self.failure(file, ImportTest::Absent, sequenced::SHOWS_CARRIERS.into())
        });
        Ok(ImportCheck {
            report,
            sample_ids: site.samples.ids.clone(),
            family_ids: site.samples.family_ids.clone(),
            warnings: warnings.warnings,
            failures: site
                .failures
                .iter()
                .cloned()
                .chain(faults.failures(self))
                .chain(of_absent)
                .chain(doubts.failures(self))
                .collect(),
            has_haploid_failure: site.surveys.iter().any(|survey| !survey.failures.is_empty()),
            evidence: (0..site.files.len()).map(|file| FileEvidence::of(site, file)).collect(),
        })
    }

    /// Says why no record supplies a variant.
    fn nothing_to_import(&self, site: &SiteFiles) -> InputError {
        let verdicts = site.warnings.iter().map(|warning| format!("\n{}", warning.verdict));
        let problem = format!(
            "has no variant of the list that can be used ({}); check the genome build and the \
             alleles, and run `cofit site check`{}",
            site.report,
            String::from_iter(verdicts)
        );
        InputError::new(&self.files[0], problem)
    }

    fn declared(&self, file: usize) -> &'a Declarations {
        self.declarations.get(file).unwrap_or(Declarations::NONE)
    }

    /// Returns whether any file is declared to lack only the variants that nobody in it carries.
    fn has_sequenced_files(&self) -> bool {
        self.declarations.iter().any(Declarations::is_sequenced)
    }

    fn excludes(&self, variant: u32) -> bool {
        !self.exclusions.is_empty() && self.exclusions.contains(self.list.get(variant))
    }

    /// Returns the failure of a test, unless the site has waived it for this file.
    fn failure(&self, file: usize, test: ImportTest, problem: String) -> Option<TestFailure> {
        let failure = TestFailure { file: self.files[file].clone(), test, problem };
        (!self.declared(file).accepts(test)).then_some(failure)
    }

    /// Writes the chunks that no checkpoint has, and returns the unfinished writer.
    fn write_chunks(&self, site: &SiteFiles) -> Result<(StoreWriter, ChunkFindings), ImportError> {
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
        let writer = writer.with_family_ids(site.samples.family_ids.clone());
        let models = site.files.iter().flat_map(|file| file.origin.models.iter().cloned());
        let writer = writer.with_panel_models(models.collect());
        let encoder = ChunkEncoder::new(site);
        // `par_bridge` hands out the chunks in order, so the files are read from front to back.
        let chunks = writer.missing_chunks().into_iter().par_bridge();
        chunks.try_for_each_init(
            || encoder.buffer(),
            |buffer, chunk| {
                let encoded = encoder.encode(chunk, buffer)?;
                // A checkpoint has no counts, so a resumed import must find them again.
                if encoder.has_findings(chunk) {
                    writer.keep_out_of_checkpoints(chunk);
                }
                Ok::<_, ImportError>(writer.put_encoded(chunk, encoded)?)
            },
        )?;
        Ok((writer, encoder.finish()))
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
            let encoder = ChunkEncoder::new(&site);
            let repair_chunk = |chunk| {
                if repair.is_damaged(chunk)?
                    && !repair.restore(chunk, encoder.encode(chunk, &mut encoder.buffer())?)?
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumed_import_reports_what_an_uninterrupted_one_does() {
        let folder = tempfile::tempdir().unwrap();
        let record = |position, dosages| format!("1 {position} . A G . . . DS {dosages}\n");
        let sound = (1..=300).map(|position| record(position, "0 1 2"));
        let contradictory = (1..=9).map(|position| record(position, "2 0 1"));
        let polyploid = (301..=309).map(|at| record(at, "0/0/1 0/1 1/1").replace("DS", "GT"));
        let vcf = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT a b c\n".to_owned()
            + &sound.chain(contradictory).chain(polyploid).collect::<String>();
        let files = [folder.path().join("genotypes.vcf")];
        std::fs::write(&files[0], vcf.replace(' ', "\t")).unwrap();
        let list = VariantList::of_files(&files).unwrap();
        let [whole, resumed] = ["whole", "resumed"].map(|name| folder.path().join(name));

        let import = Import::new(&files, &list, &resumed);
        let (writer, _) = import.write_chunks(&SiteFiles::open(&import).unwrap()).unwrap();
        writer.checkpoint().unwrap();
        drop(writer);
        let reports = [&whole, &resumed].map(|store| Import { store, ..import }.run().unwrap());
        let [whole, resumed] = [whole, resumed].map(|store| Store::open(&store).unwrap());
        assert_eq!(whole.inventory().warnings.len(), 1);
        assert_eq!((whole.inventory(), &reports[0]), (resumed.inventory(), &reports[1]));
    }
}
