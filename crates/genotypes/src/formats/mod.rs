//! Readers for PGEN, BED, BGEN, VCF and BCF files.
//!
//! Each reader first lists the file's variants, with a [`Locator`] for each, and can then read any
//! of them on demand. The files therefore need not be in the order of the variant list, and chunks
//! can be imported in parallel.

mod bgen;
mod cells;
mod command_line;
mod origin;
mod paths;
mod pgen;
mod plink_text;
mod rivals;
mod sample_columns;
mod sample_ids;
mod sexes;
mod steps;
mod vcf;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

pub(crate) use cells::{Cell, DosageField, double_beside_haploid_calls};
pub use origin::{ArrayWarning, DIPLOID_KEY, ImputationOrigin, other_model_warning};
pub use paths::{
    GenotypeFormat, expand_pattern, find_genotype_files, has_genotype_files, matches_pattern,
    with_sidecar_files,
};
use sample_ids::SampleIds;
pub use sexes::{Sex, SexTable, sexes_in_sample_files};
use steps::{RecordedSteps, SWAPPED_KEY};
pub use vcf::{HaplotypeFile, NO_CALL, PhasedVariant};

use crate::error::ParseError;
use crate::input::InputFile;
use crate::{
    Declarations, Dosages, InputError, RefAllele, Variant, VariantList, VariantListBuilder,
    symbolic,
};

/// Says where a file holds the dosages of one ALT allele.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Locator {
    /// The record's position in the stream, in formats that have no index of their own.
    pub offset: u64,
    /// The line number, or the record's number in the file, counted from 1.
    pub number: u32,
    /// Which ALT allele is meant, from 1 to `alternates`.
    pub allele: u16,
    /// The number of ALT alleles in the record.
    pub alternates: u16,
    /// Whether the file states that the record's REF is the reference genome's allele.
    pub states_ref: bool,
    /// Whether a liftover flagged the record, as one whose alleles and calls it has exchanged.
    pub is_swapped_by_liftover: bool,
    /// The number of people whose dosages `cofit impute` wrote from 0 to 2 in this record of X, or 0.
    pub diploid_people: u32,
}

/// The reason why a well-formed record lacks some or all dosages. The import counts it and goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OddRecord {
    /// Some samples have more than two copies of the chromosome. Only their dosages are missing.
    Polyploid,
    /// FORMAT has none of DS, HDS, GP and GT.
    NoGenotypes,
}

/// What the calls say about two records with the same dosages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Twin {
    /// Some calls differ.
    OtherCalls,
    /// There are no calls, and somebody is a likely carrier.
    Uncalled,
}

type VariantVisitor<'a> = &'a mut dyn FnMut(Variant, Locator);

/// The operations that each file format implements.
trait VariantSource: Send + Sync {
    /// Visits every variant in the file's order, without decoding its dosages.
    fn list(&self, visit: VariantVisitor) -> Result<(), InputError>;

    /// Makes a reader for one thread.
    fn reader(&self) -> Box<dyn DosageReader + '_>;

    /// Returns whether it is a PGEN that has dosages besides its calls.
    fn has_dosage_track(&self) -> bool {
        false
    }

    /// Returns whether it is a PGEN whose header shows that PLINK may have set its REF alleles.
    fn shows_reset_ref(&self) -> bool {
        false
    }

    /// Prepares the file for random access, if that would otherwise be slow. It may write a
    /// temporary copy in the given folder.
    fn prepare_to_seek(&mut self, _scratch: &Path) -> Result<(), InputError> {
        Ok(())
    }
}

/// Reads dosages from a file, with buffers that belong to one thread.
pub(crate) trait DosageReader {
    /// Reads one variant as `Dense` or `Float` dosages between 0 and 2, in the file's order of
    /// samples. If the record is odd, it returns the reason. Without genotypes, `into` means nothing.
    /// A haploid dosage is doubled, unless it is a DS.
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<Option<OddRecord>, InputError>;

    /// Returns the cells of the last record. A PGEN or BED has none, nor has a BGEN's record without
    /// a haploid sample.
    fn cells(&mut self) -> &mut [Cell] {
        &mut []
    }

    /// Returns the index of each of the `others` that has all of a record's dosages, unless equal calls
    /// explain that.
    fn twins(
        &mut self,
        _at: Locator,
        _others: &[Locator],
    ) -> Result<Vec<(usize, Twin)>, InputError> {
        Ok(Vec::new())
    }
}

/// An open genotype file, with the sidecar files that list its variants and samples.
///
/// A multiallelic record counts as one variant for each ALT allele. A haploid call has a dosage of
/// 0 or 2.
pub struct GenotypeFile {
    pub(crate) paths: Vec<PathBuf>,
    pub(crate) format: GenotypeFormat,
    pub(crate) origin: ImputationOrigin,
    steps: RecordedSteps,
    /// Whether it is a PGEN, VCF or BCF that has more than calls.
    has_dosages: bool,
    /// Whether the format shows that the file is whole. An uncompressed VCF or BCF does not.
    pub(crate) has_end_mark: bool,
    /// Whether its variants are in a `.bim`, which has the allele that is listed as REF last.
    has_bim: bool,
    /// The sexes in its `.psam`, `.fam` or `.sample`. It is empty if there is no such file.
    pub(crate) sexes: Vec<Option<Sex>>,
    sample_ids: Vec<String>,
    family_ids: Vec<String>,
    source: Box<dyn VariantSource>,
}

impl GenotypeFile {
    /// Opens a `.pgen`, `.bed`, `.bgen`, `.vcf`, `.vcf.gz` or `.bcf` file, and reads its sample
    /// IDs.
    ///
    /// # Errors
    ///
    /// Fails if the file or a sidecar file that it needs is missing or malformed, or if there are
    /// no samples or duplicate IDs, or if two sidecar files of one kind disagree.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let format = GenotypeFormat::of(path)?;
        let main = InputFile::open(path)?;
        rivals::check(path, format)?;
        let open_sidecar = |suffixes| {
            paths::sidecar_files(path, suffixes)
                .first()
                .map(|path| InputFile::open(path))
                .transpose()
        };
        Self::of_inputs(
            format,
            main,
            open_sidecar(format.variant_suffixes())?,
            open_sidecar(format.sample_suffixes())?,
        )
    }

    /// Opens files that are held in memory, for tests and fuzzing.
    ///
    /// `variants` is a `.pvar` or `.bim`, and `samples` is a `.psam`, `.fam` or `.sample`. An empty
    /// slice stands for no file.
    ///
    /// # Errors
    ///
    /// Fails as [`open`](Self::open) does.
    pub fn of_bytes(
        format: GenotypeFormat,
        genotypes: &[u8],
        variants: &[u8],
        samples: &[u8],
    ) -> Result<Self, InputError> {
        let optional =
            |name, bytes: &[u8]| (!bytes.is_empty()).then(|| InputFile::of_bytes(name, bytes));
        let main = InputFile::of_bytes("genotypes", genotypes);
        Self::of_inputs(format, main, optional("variants", variants), optional("samples", samples))
    }

    fn of_inputs(
        format: GenotypeFormat,
        main: InputFile,
        variants: Option<InputFile>,
        sample_file: Option<InputFile>,
    ) -> Result<Self, InputError> {
        let inputs = [Some(&main), variants.as_ref(), sample_file.as_ref()];
        let paths: Vec<_> = inputs.into_iter().flatten().map(|input| input.path.clone()).collect();
        let lacking = |suffixes: &[&str]| {
            InputError::new(
                &paths[0],
                format!("needs its {} file; put that beside it", suffixes[0]),
            )
        };
        let (origin, steps) = match format {
            GenotypeFormat::Bgen => Default::default(),
            _ => ImputationOrigin::read(variants.as_ref().unwrap_or(&main))?,
        };
        let has_end_mark = !matches!(format, GenotypeFormat::Vcf | GenotypeFormat::Bcf)
            || crate::input::Compression::of(&main)? != crate::input::Compression::Plain;
        let has_bim = variants.as_ref().is_some_and(|input| {
            let name = input.path.to_string_lossy();
            GenotypeFormat::Bed.variant_suffixes().iter().any(|suffix| name.ends_with(suffix))
        });
        let (SampleIds { ids: sample_ids, family_ids, sexes, .. }, source) = match format {
            GenotypeFormat::Pgen | GenotypeFormat::Bed => {
                let variants = variants.ok_or_else(|| lacking(format.variant_suffixes()))?;
                let sample_file = sample_file.ok_or_else(|| lacking(format.sample_suffixes()))?;
                pgen::open(main, variants, &sample_file)?
            }
            GenotypeFormat::Bgen => bgen::open(main, sample_file.as_ref())?,
            GenotypeFormat::Vcf | GenotypeFormat::Bcf => vcf::open(main)?,
        };
        if sample_ids.is_empty() {
            return Err(InputError::new(&paths[0], "holds no samples; export it with genotypes"));
        }
        Ok(Self {
            paths,
            format,
            origin,
            steps,
            has_dosages: match format {
                GenotypeFormat::Vcf | GenotypeFormat::Bcf => steps.declares_dosages,
                _ => source.has_dosage_track(),
            },
            has_end_mark,
            has_bim,
            sexes,
            sample_ids,
            family_ids,
            source,
        })
    }

    /// Returns the samples' IIDs, in the order of the dosages.
    pub fn sample_ids(&self) -> &[String] {
        &self.sample_ids
    }

    /// Returns the samples' FIDs, which are empty where the file gives none.
    pub fn family_ids(&self) -> &[String] {
        &self.family_ids
    }

    /// Visits every variant with its dosages, in the file's order. It skips records that are
    /// polyploid or hold no genotypes. Unlike an import it takes no declarations and runs no tests,
    /// so a DS is doubled only beside a haploid call.
    ///
    /// # Errors
    ///
    /// Fails if a record cannot be read or is malformed. No later variant is visited.
    pub fn for_each(&self, mut visit: impl FnMut(Variant, &Dosages)) -> Result<(), InputError> {
        let (mut reader, mut dosages, mut outcome) = (self.reader(), Dosages::default(), Ok(()));
        let listed = self.list(&mut |variant, at| {
            if outcome.is_ok() {
                outcome = reader.read(at, &mut dosages).and_then(|odd| {
                    if let Dosages::Float(values) = &mut dosages {
                        double_beside_haploid_calls(values, reader.cells())
                            .map_err(|problem| self.error_at(at, problem))?;
                    }
                    if odd.is_none() {
                        visit(variant, &dosages);
                    }
                    Ok(())
                });
            }
        });
        outcome.and(listed)
    }

    pub(crate) fn list(&self, visit: VariantVisitor) -> Result<(), InputError> {
        self.source.list(&mut |variant, at| {
            visit(
                variant,
                Locator { states_ref: at.states_ref && !self.steps.has_forced_ref, ..at },
            );
        })
    }

    /// Returns whether PLINK may have forced REF, which then shows no strand. `--ref-from-fa` and
    /// `--ref-allele` leave a trace only in a PGEN, and later steps can erase it. So this also holds for
    /// any file from PLINK that has nothing of an imputation or a variant caller.
    pub(crate) fn may_have_ref_from_plink(&self) -> bool {
        self.source.shows_reset_ref()
            || self.is_from_plink() && !(self.has_dosages || self.steps.has_original_info)
    }

    /// Returns whether the header records a step that exchanges alleles and calls, but no dosages.
    pub(crate) fn has_forced_ref(&self) -> bool {
        self.steps.has_forced_ref
    }

    /// Returns whether the header records a step that can leave a record's dosages stale, in a way that
    /// its `cells` would not show. PLINK makes its calls from the dosages, so they may be stale too.
    ///
    /// Once PLINK has erased the dosages, only a missing call shows that it read them and not GT. It
    /// leaves uncertain dosages uncalled, whereas an imputation calls everybody on the autosomes.
    pub(crate) fn hides_stale_dosages(
        &self,
        cells: &[Cell],
        lacks_autosomal_call: impl FnOnce() -> bool,
    ) -> bool {
        let is_converted = self.is_from_plink();
        let lacks_calls = || is_converted || cells.iter().all(|cell| cell.call.is_none());
        let may_be_stale = self.steps.may_have_copied_dosages(is_converted)
            || self.steps.has_forced_ref && lacks_calls();
        may_be_stale
            && match is_converted {
                true => self.has_dosages || self.steps.had_every_call() && lacks_autosomal_call(),
                false => cells.iter().any(|cell| cell.field != DosageField::Other),
            }
    }

    /// Returns whether the header records a step that made up calls, and a record with these `cells` may
    /// take a value from one. PLINK does not say which of its values were calls.
    pub(crate) fn may_use_filled_calls(&self, cells: &[Cell]) -> bool {
        let is_call = |cell: &Cell| cell.field == DosageField::Other && cell.call.is_some();
        self.steps.has_filled_calls && (self.is_from_plink() || cells.iter().any(is_call))
    }

    /// Returns whether a record may count the other allele, since a liftover exchanged its alleles and
    /// left its dosages. `calls_confirm` says whether its calls rule that out, which PLINK's cannot.
    pub(crate) fn has_unswapped_dosages(
        &self,
        at: Locator,
        cells: &[Cell],
        calls_confirm: impl FnOnce() -> bool,
    ) -> bool {
        at.is_swapped_by_liftover
            && match self.is_from_plink() {
                true => self.has_dosages || self.steps.is_imputed,
                false => cells.iter().any(|it| it.field != DosageField::Other) && !calls_confirm(),
            }
    }

    /// Returns whether the header records a step that can stop an import, or set a record aside.
    pub(crate) fn records_steps(&self) -> bool {
        self.steps.affects_records()
    }

    fn is_from_plink(&self) -> bool {
        self.format == GenotypeFormat::Pgen || self.steps.is_from_plink
    }

    /// Converts between the place of an allele as the file writes it, and as [`Self::list`] gives it.
    pub(crate) fn as_listed(&self, place: RefAllele) -> RefAllele {
        if self.has_bim { place.reversed() } else { place }
    }

    /// Returns whether a record states that all its dosages run from 0 to 2, whatever a person's sex.
    /// That no longer holds once a merge has added people, or plink2 has read the men as haploid.
    pub(crate) fn states_diploid(&self, at: Locator) -> bool {
        self.sample_ids.len() <= at.diploid_people as usize
            && !self.steps.is_merged
            && self.sexes.iter().all(Option::is_none)
    }

    pub(crate) fn error_at(&self, at: Locator, problem: impl ToString) -> InputError {
        let unit = if self.format == GenotypeFormat::Vcf { "line" } else { "record" };
        ParseError(problem.to_string()).at(&self.paths[0], unit, at.number)
    }

    pub(crate) fn reader(&self) -> Box<dyn DosageReader + '_> {
        self.source.reader()
    }

    pub(crate) fn prepare_to_seek(&mut self, scratch: &Path) -> Result<(), InputError> {
        self.source.prepare_to_seek(scratch)
    }
}

impl VariantList {
    /// Lists the variants of one site's genotype files, split and trimmed.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or is malformed.
    pub fn of_files(files: &[PathBuf]) -> Result<Self, InputError> {
        Self::of_declared_files(files, Declarations::NONE)
    }

    /// Does what [`Self::of_files`] does, with REF where `declarations` put it.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or is malformed.
    pub fn of_declared_files(
        files: &[PathBuf],
        declarations: &Declarations,
    ) -> Result<Self, InputError> {
        let (mut lists, mut people) = (Vec::new(), Vec::new());
        for path in files {
            let (mut builder, file) = (VariantListBuilder::default(), GenotypeFile::open(path)?);
            let declared = declarations.reference.map(|place| file.as_listed(place));
            file.list(&mut |variant, at| match (declared, at.states_ref) {
                (Some(RefAllele::First), _) | (None, true) => builder.push_record(variant),
                (Some(RefAllele::Last), _) => builder.push_record(variant.swapped()),
                (Some(RefAllele::Unknown | RefAllele::Listed), _) | (None, false) => {
                    builder.push_provisional(variant)
                }
            })?;
            lists.push(builder.finish());
            people.push(BTreeSet::from_iter(file.sample_ids().iter().cloned()));
        }
        // A file of other positions adds variants if most of its people have the usual ones in other files.
        // Otherwise it is a batch on another build.
        let is_addition = |file: usize, others: &[usize]| {
            let is_in_others =
                |id: &&String| others.iter().any(|&other| people[other].contains(*id));
            2 * people[file].iter().filter(is_in_others).count() > people[file].len()
        };
        Ok(if lists.len() == 1 {
            lists.remove(0).with_each_snp_once()
        } else {
            Self::merge(&lists, is_addition).list
        })
    }
}

/// A file's sample IDs, and access to its variants.
type OpenedFile = (SampleIds, Box<dyn VariantSource>);

/// Visits a record once for each ALT allele in the comma-separated list `variant.alternate`.
///
/// Its `info` column has the lengths of symbolic alleles, and PLINK's flag for a provisional REF.
fn visit_alleles(
    variant: Variant,
    info: &[u8],
    offset: u64,
    number: u32,
    visit: VariantVisitor,
) -> Result<(), ParseError> {
    let alternates = u16::try_from(variant.alternate.split(',').count())
        .map_err(|_| ParseError("there are too many ALT alleles; split the record".into()))?;
    let has_flag = |flag: &str| info.split(|&byte| byte == b';').any(|it| it == flag.as_bytes());
    let (states_ref, is_swapped_by_liftover) = (!has_flag("PR"), has_flag(SWAPPED_KEY));
    let mut fields = info.split(|&byte| byte == b';');
    let stated = fields.find_map(|it| it.strip_prefix(DIPLOID_KEY.as_bytes())?.strip_prefix(b"="));
    let diploid_people = stated.and_then(|count| text(count).ok()?.parse().ok()).unwrap_or(0);
    let info = if variant.alternate.contains('<') { text(info)? } else { "" };
    for (allele, alternate) in (1..=alternates).zip(variant.alternate.split(',')) {
        let alternate = &symbolic::sized_by_info(alternate, allele.into(), variant.position, info);
        let at = Locator {
            offset,
            number,
            allele,
            alternates,
            states_ref,
            is_swapped_by_liftover,
            diploid_people,
        };
        visit(Variant { alternate, ..variant }, at);
    }
    Ok(())
}

fn text(bytes: &[u8]) -> Result<&str, ParseError> {
    str::from_utf8(bytes).map_err(|_| ParseError::damaged("some text is not UTF-8"))
}

/// Removes the byte-order mark that some editors put before a file's first line.
fn without_byte_order_mark(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)
}

/// Parses POS. A negative one, by which PLINK marks a variant to ignore, becomes 0 for "unplaced".
fn parse_position(field: &str) -> Result<u32, ParseError> {
    field
        .parse()
        .or_else(|_| field.parse::<i32>().map(|_| 0))
        .map_err(|_| ParseError(format!("POS is `{field:.20}`; make it a whole number from 0 up")))
}

/// Increments a line or record number, and fails if it would overflow.
fn next_number(number: &mut u32) -> Result<(), ParseError> {
    *number = number
        .checked_add(1)
        .ok_or_else(|| ParseError("there are too many records; split the file".into()))?;
    Ok(())
}
