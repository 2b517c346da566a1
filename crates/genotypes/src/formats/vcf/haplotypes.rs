//! A VCF or BCF read as haplotypes, for imputation.

use std::path::Path;

use super::{Call, Vcf, binary, lines, read_header};
use crate::error::Problem;
use crate::formats::{Locator, next_number};
use crate::input::{Input, Stream};
use crate::{InputError, Variant};

/// The allele of a haplotype whose person has no whole call.
pub const NO_CALL: u8 = 2;

/// One ALT allele of one record.
pub struct PhasedVariant<'a> {
    pub variant: Variant<'a>,
    /// Two for each person: 1 for this ALT, 0 for any other allele, or [`NO_CALL`]. A haploid call is doubled.
    pub alleles: &'a [u8],
    /// The first person who is heterozygous with no phase.
    pub unphased: Option<usize>,
}

pub struct HaplotypeFile {
    vcf: Vcf,
    people: Vec<String>,
}

impl HaplotypeFile {
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let (vcf, people) = Vcf::open(Input::open(path)?)?;
        if people.is_empty() {
            return Err(InputError::new(path, "holds no people; export it with genotypes"));
        }
        Ok(Self { vcf, people })
    }

    pub fn sample_ids(&self) -> &[String] {
        &self.people
    }

    /// Visits every variant in the file's order, in one pass, until `visit` fails.
    pub fn for_each<E: From<InputError>>(
        &self,
        mut visit: impl FnMut(&PhasedVariant) -> Result<(), E>,
    ) -> Result<(), E> {
        let Vcf { input, packing, header } = &self.vcf;
        let mut stream = Stream::sequential(input, *packing);
        read_header(&mut stream).map_err(|problem| problem.in_file(&input.path))?;
        let mut number = if header.is_binary { 0 } else { header.lines };
        let (mut record, mut alleles) = (Vec::new(), vec![[0; 2]; header.people]);
        loop {
            let listed = self.next_record(&mut stream, &mut number, &mut record);
            let Some(variants) = listed.map_err(|problem| self.vcf.locate(problem, number))? else {
                return Ok(());
            };
            for ([chromosome, id, reference, alternate], position, at) in &variants {
                let mut calls = Calls { alleles: &mut alleles, unphased: None };
                let read = match header.is_binary {
                    true => binary::read_calls(&record, header, *at, &mut calls),
                    false => lines::read_calls(&record, *at, &mut calls),
                };
                read.map_err(|problem| self.vcf.locate(problem, number))?;
                let variant = Variant { chromosome, position: *position, id, reference, alternate };
                visit(&PhasedVariant {
                    variant,
                    unphased: calls.unphased,
                    alleles: alleles.as_flattened(),
                })?;
            }
        }
    }

    fn next_record(
        &self,
        stream: &mut Stream,
        number: &mut u32,
        record: &mut Vec<u8>,
    ) -> Result<Option<Vec<Listed>>, Problem> {
        next_number(number)?;
        if stream.at_end()? {
            return Ok(None);
        }
        let mut variants = Vec::new();
        let mut keep = |v: Variant, at| {
            variants.push((
                [v.chromosome, v.id, v.reference, v.alternate].map(String::from),
                v.position,
                at,
            ));
        };
        match self.vcf.header.is_binary {
            true => binary::list_record(stream, &self.vcf.header, *number, record, &mut keep)?,
            false => lines::list_record(stream, *number, record, &mut keep)?,
        }
        Ok(Some(variants))
    }
}

/// A variant's CHROM, ID, REF and ALT, its position, and which allele of the record it is.
type Listed = ([String; 4], u32, Locator);

pub(super) struct Calls<'a> {
    pub alleles: &'a mut [[u8; 2]],
    unphased: Option<usize>,
}

impl Calls<'_> {
    #[inline]
    pub fn set(&mut self, person: usize, call: &Call) -> Result<(), Problem> {
        let last = u8::from(call.ends_in_copy);
        self.alleles[person] = match call.dosage(None)? {
            dosage if dosage.is_nan() => [NO_CALL; 2],
            1.0 => {
                if !call.is_phased {
                    self.unphased.get_or_insert(person);
                }
                [1 - last, last]
            }
            _ => [last; 2],
        };
        Ok(())
    }
}

pub(super) fn no_calls() -> Problem {
    Problem("FORMAT has no GT; export the file with phased genotypes".into())
}
