//! Readers of the genotype formats.
//!
//! Each lists its variants in one pass, with a [`Locator`] for each, and then reads any of them on
//! demand. So the files' order need not be the consortium's, and chunks are imported in parallel.

mod bgen;
mod paths;
mod pgen;
mod plink_text;
mod vcf;

use std::collections::HashMap;
use std::path::{Path, PathBuf};

pub use paths::{GenotypeFormat, find_genotype_files, with_sidecar_files};
pub use vcf::{HaplotypeFile, NO_CALL, PhasedVariant};

use crate::error::Problem;
use crate::input::Input;
use crate::{Dosages, InputError, Variant, VariantList, VariantListBuilder};

/// Where a file has the dosages of one ALT allele.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Locator {
    /// The record's position in the stream, in formats that have no index of their own.
    pub offset: u64,
    /// The line, or the variant's number in the file, from 1.
    pub number: u32,
    /// From 1 to `alternates`.
    pub allele: u16,
    pub alternates: u16,
}

type Visitor<'a> = &'a mut dyn FnMut(Variant, Locator);

trait Source: Send + Sync {
    fn list(&self, visit: Visitor) -> Result<(), InputError>;

    fn reader(&self) -> Box<dyn Reader + '_>;

    /// Pays once for reading in any order, where that would otherwise be slow.
    fn prepare_to_seek(&mut self, _scratch: &Path) -> Result<(), InputError> {
        Ok(())
    }
}

/// One thread's buffers for reading a file.
pub(crate) trait Reader {
    /// Gives `Dense` or `Float` dosages in the file's order of people, all between 0 and 2.
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<(), InputError>;
}

/// An open genotype file, with the files that name its variants and people.
///
/// A multiallelic record counts as one variant per ALT allele. A haploid call is 0 or 2.
pub struct GenotypeFile {
    pub(crate) paths: Vec<PathBuf>,
    people: Vec<String>,
    source: Box<dyn Source>,
}

impl GenotypeFile {
    /// Takes the path of the .pgen, .bed, .bgen, .vcf, .vcf.gz or .bcf.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let format = GenotypeFormat::of(path)?;
        let main = Input::open(path)?;
        let beside =
            |suffixes| paths::companion(path, suffixes).as_deref().map(Input::open).transpose();
        Self::of_inputs(
            format,
            main,
            beside(format.variant_suffixes())?,
            beside(format.people_suffixes())?,
        )
    }

    /// Opens files that are in memory. `variants` is a .pvar or .bim, and `people` a .psam, .fam or
    /// .sample; they are empty where there is none.
    pub fn of_bytes(
        format: GenotypeFormat,
        genotypes: &[u8],
        variants: &[u8],
        people: &[u8],
    ) -> Result<Self, InputError> {
        let optional =
            |name, bytes: &[u8]| (!bytes.is_empty()).then(|| Input::of_bytes(name, bytes));
        let main = Input::of_bytes("genotypes", genotypes);
        Self::of_inputs(format, main, optional("variants", variants), optional("people", people))
    }

    fn of_inputs(
        format: GenotypeFormat,
        main: Input,
        variants: Option<Input>,
        people: Option<Input>,
    ) -> Result<Self, InputError> {
        let inputs = [Some(&main), variants.as_ref(), people.as_ref()];
        let paths: Vec<_> = inputs.into_iter().flatten().map(|input| input.path.clone()).collect();
        let lacking = |suffixes: &[&str]| {
            InputError::new(
                &paths[0],
                format!("needs its {} file; put that beside it", suffixes[0]),
            )
        };
        let (people, source) = match format {
            GenotypeFormat::Pgen | GenotypeFormat::Bed => {
                let variants = variants.ok_or_else(|| lacking(format.variant_suffixes()))?;
                let people = people.ok_or_else(|| lacking(format.people_suffixes()))?;
                pgen::open(main, variants, &people)?
            }
            GenotypeFormat::Bgen => bgen::open(main, people.as_ref())?,
            GenotypeFormat::Vcf | GenotypeFormat::Bcf => vcf::open(main)?,
        };
        if people.is_empty() {
            return Err(InputError::new(&paths[0], "holds no people; export it with genotypes"));
        }
        Ok(Self { paths, people, source })
    }

    /// The IIDs, in the order of the dosages.
    pub fn sample_ids(&self) -> &[String] {
        &self.people
    }

    /// Visits every variant with its dosages, in the file's order.
    pub fn for_each(&self, mut visit: impl FnMut(Variant, &Dosages)) -> Result<(), InputError> {
        let (mut reader, mut dosages, mut outcome) = (self.reader(), Dosages::default(), Ok(()));
        let listed = self.list(&mut |variant, at| {
            if outcome.is_ok() {
                outcome = reader.read(at, &mut dosages).map(|()| visit(variant, &dosages));
            }
        });
        outcome.and(listed)
    }

    pub(crate) fn list(&self, visit: Visitor) -> Result<(), InputError> {
        self.source.list(visit)
    }

    pub(crate) fn reader(&self) -> Box<dyn Reader + '_> {
        self.source.reader()
    }

    pub(crate) fn prepare_to_seek(&mut self, scratch: &Path) -> Result<(), InputError> {
        self.source.prepare_to_seek(scratch)
    }
}

impl VariantList {
    /// The variants of one site's genotype files.
    pub fn of_files(files: &[PathBuf]) -> Result<Self, InputError> {
        let mut builder = VariantListBuilder::default();
        for path in files {
            GenotypeFile::open(path)?.list(&mut |variant, _| builder.push(variant))?;
        }
        Ok(builder.finish())
    }
}

type Opened = (Vec<String>, Box<dyn Source>);

/// Visits a record once per ALT allele, of which `variant.alternate` is a comma-separated list.
fn visit_alleles(
    variant: Variant,
    offset: u64,
    number: u32,
    visit: Visitor,
) -> Result<(), Problem> {
    let alternates = u16::try_from(variant.alternate.split(',').count())
        .map_err(|_| Problem("there are too many ALT alleles; split the record".into()))?;
    for (allele, alternate) in (1..=alternates).zip(variant.alternate.split(',')) {
        visit(Variant { alternate, ..variant }, Locator { offset, number, allele, alternates });
    }
    Ok(())
}

/// A file's IIDs. Errors give places rather than the IIDs, since they may be read outside the site.
#[derive(Default)]
struct People {
    ids: Vec<String>,
    places: HashMap<String, u64>,
}

impl People {
    const MAX: usize = 1 << 26;

    /// `unit` and `place` say where the IID is: "line" 7.
    fn push(&mut self, id: &str, unit: &str, place: u64) -> Result<(), Problem> {
        if let Some(first) = self.places.insert(id.into(), place) {
            return Err(Problem(format!(
                "duplicate sample id at {unit} {first} and {unit} {place}; give each person their own IID"
            )));
        } else if self.ids.len() == Self::MAX {
            return Err(Problem::damaged("there are too many people"));
        }
        self.ids.push(id.into());
        Ok(())
    }
}

fn text(bytes: &[u8]) -> Result<&str, Problem> {
    str::from_utf8(bytes).map_err(|_| Problem::damaged("some text is not UTF-8"))
}

fn parse_position(field: &str) -> Result<u32, Problem> {
    field
        .parse()
        .map_err(|_| Problem(format!("POS is `{field:.20}`; make it a whole number from 0 up")))
}

fn next_number(number: &mut u32) -> Result<(), Problem> {
    *number = number
        .checked_add(1)
        .ok_or_else(|| Problem("there are too many; split the file".into()))?;
    Ok(())
}
