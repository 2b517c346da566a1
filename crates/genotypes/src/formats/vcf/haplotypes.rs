//! Reads a VCF or BCF as haplotypes, for imputation.

use std::path::Path;

use super::calls::HaplotypeCalls;
use super::{Vcf, binary, lines, read_header};
use crate::error::ParseError;
use crate::formats::{Locator, Sex, SexTable, next_number};
use crate::input::{InputFile, InputStream};
use crate::{InputError, Variant};

/// The haplotypes' alleles for one ALT allele of one record.
pub struct PhasedVariant<'a> {
    /// The variant, with that one ALT allele.
    pub variant: Variant<'a>,
    /// Two values for each sample: 1 for this ALT allele, 0 for any other allele, or
    /// [`NO_CALL`](crate::NO_CALL). A haploid call appears twice.
    pub alleles: &'a [u8],
    /// The index of the first sample that is heterozygous and has no phase, if there is one.
    pub unphased: Option<usize>,
    /// The indices of the samples that have a haploid call.
    pub haploid: &'a [usize],
    /// Whether the record lacks PLINK's flag for a provisional REF.
    pub states_ref: bool,
    /// Whether the record has other ALT alleles.
    pub is_multiallelic: bool,
}

/// An open VCF or BCF whose GT fields are read as pairs of haplotypes.
pub struct HaplotypeFile {
    vcf: Vcf,
    sample_ids: Vec<String>,
}

impl HaplotypeFile {
    /// Opens the file and reads its header.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, its header is malformed, or it has no samples.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let (vcf, samples) = Vcf::open(InputFile::open(path)?)?;
        let sample_ids = samples.ids;
        if sample_ids.is_empty() {
            return Err(InputError::new(path, "holds no samples; export it with genotypes"));
        }
        Ok(Self { vcf, sample_ids })
    }

    /// Returns the sample IDs, in the order of the alleles.
    pub fn sample_ids(&self) -> &[String] {
        &self.sample_ids
    }

    /// Returns whether the header records a step that made up calls, such as `bcftools merge -0`.
    pub fn has_filled_calls(&self) -> bool {
        self.vcf.header.steps.has_filled_calls
    }

    /// Returns each sample's sex, according to the `table` with the columns `IID` and `SEX`.
    ///
    /// # Errors
    ///
    /// Fails if the table cannot be read, or lacks one of those columns.
    pub fn sexes_in(&self, table: &Path) -> Result<Vec<Option<Sex>>, InputError> {
        Ok(SexTable::read(table)?.sexes_of(&self.sample_ids, &[]))
    }

    /// Visits every variant in the file's order.
    ///
    /// # Errors
    ///
    /// Stops at the first record that is malformed or lacks GT, or at the first error from `visit`.
    pub fn for_each<E: From<InputError>>(
        &self,
        mut visit: impl FnMut(&PhasedVariant) -> Result<(), E>,
    ) -> Result<(), E> {
        let Vcf { input, compression, header, .. } = &self.vcf;
        let mut stream = InputStream::sequential(input, *compression);
        read_header(&mut stream).map_err(|error| error.in_file(&input.path))?;
        let mut number = if header.is_binary { 0 } else { header.lines };
        let (mut record, mut alleles) = (Vec::new(), vec![[0; 2]; header.sample_count]);
        loop {
            let listed = self.next_record(&mut stream, &mut number, &mut record);
            let Some(variants) = listed.map_err(|problem| self.vcf.locate(problem, number))? else {
                return Ok(());
            };
            for ([chromosome, id, reference, alternate], position, at) in &variants {
                let mut calls =
                    HaplotypeCalls { alleles: &mut alleles, unphased: None, haploid: Vec::new() };
                let read = match header.is_binary {
                    true => binary::read_calls(&record, header, *at, &mut calls),
                    false => lines::read_calls(&record, *at, &mut calls),
                };
                read.map_err(|problem| self.vcf.locate(problem, number))?;
                let variant = Variant { chromosome, position: *position, id, reference, alternate };
                visit(&PhasedVariant {
                    variant,
                    unphased: calls.unphased,
                    haploid: &calls.haploid,
                    states_ref: at.states_ref
                        && !header.steps.has_forced_ref
                        && (!header.steps.is_from_plink || header.steps.has_original_info),
                    is_multiallelic: at.alternates > 1,
                    alleles: calls.alleles.as_flattened(),
                })?;
            }
        }
    }

    fn next_record(
        &self,
        stream: &mut InputStream,
        number: &mut u32,
        record: &mut Vec<u8>,
    ) -> Result<Option<Vec<RecordAllele>>, ParseError> {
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
            false => lines::list_record(stream, self.vcf.compression, *number, record, &mut keep)?,
        }
        Ok(Some(variants))
    }
}

/// A variant's CHROM, ID, REF and ALT, its position, and which allele of the record it is.
type RecordAllele = ([String; 4], u32, Locator);
