//! Reads VCF and its binary form BCF, following the VCF 4.3 specification.
//!
//! A sample's dosage comes from its DS field if that has a value, and otherwise from GT. A haploid
//! sample's dosage is doubled.

mod binary;
mod calls;
mod haplotypes;
mod header;
mod lines;
mod typed;

use std::io::BufRead;
use std::path::Path;

pub use calls::NO_CALL;
pub use haplotypes::{HaplotypeFile, PhasedVariant};
use header::VcfHeader;

use super::{DosageReader, Locator, OpenedFile, VariantSource, VariantVisitor, next_number};
use crate::error::ParseError;
use crate::input::{Compression, InputFile, InputStream};
use crate::{Dosages, InputError};

struct Vcf {
    input: InputFile,
    compression: Compression,
    header: VcfHeader,
}

pub(super) fn open(input: InputFile) -> Result<OpenedFile, InputError> {
    let (vcf, ids) = Vcf::open(input)?;
    Ok((ids, Box::new(vcf)))
}

fn read_header(stream: &mut InputStream) -> Result<(VcfHeader, Vec<String>), ParseError> {
    if stream.fill_buf()?.starts_with(b"B") {
        VcfHeader::read_binary(stream)
    } else {
        VcfHeader::read_text(stream)
    }
}

impl Vcf {
    fn open(input: InputFile) -> Result<(Self, Vec<String>), InputError> {
        let compression = Compression::of(&input)?;
        let (header, ids) = read_header(&mut InputStream::random(&input, compression))
            .map_err(|error| error.in_file(&input.path))?;
        Ok((Self { input, compression, header }, ids))
    }

    /// Adds the file and the line or record number to an error.
    fn locate(&self, problem: ParseError, number: u32) -> InputError {
        problem.at(&self.input.path, if self.header.is_binary { "record" } else { "line" }, number)
    }

    fn list_from(
        &self,
        stream: &mut InputStream,
        number: &mut u32,
        visit: VariantVisitor,
    ) -> Result<(), ParseError> {
        let mut bytes = Vec::new();
        loop {
            next_number(number)?;
            if stream.at_end()? {
                return Ok(());
            } else if self.header.is_binary {
                binary::list_record(stream, &self.header, *number, &mut bytes, visit)?;
            } else {
                lines::list_record(stream, *number, &mut bytes, visit)?;
            }
        }
    }
}

impl VariantSource for Vcf {
    fn list(&self, visit: VariantVisitor) -> Result<(), InputError> {
        let mut stream = InputStream::sequential(&self.input, self.compression);
        read_header(&mut stream).map_err(|error| error.in_file(&self.input.path))?;
        let mut number = if self.header.is_binary { 0 } else { self.header.lines };
        self.list_from(&mut stream, &mut number, visit)
            .map_err(|problem| self.locate(problem, number))
    }

    fn reader(&self) -> Box<dyn DosageReader + '_> {
        Box::new(VcfReader {
            file: self,
            stream: InputStream::random(&self.input, self.compression),
            record: Vec::new(),
            offset: None,
        })
    }

    fn prepare_to_seek(&mut self, scratch: &Path) -> Result<(), InputError> {
        if !self.compression.seeks_quickly() {
            self.input = self.input.copy_as_bgzf(self.compression, scratch)?;
            self.compression = Compression::Bgzf;
        }
        Ok(())
    }
}

struct VcfReader<'a> {
    file: &'a Vcf,
    stream: InputStream<'a>,
    /// The last record, which is kept because a multiallelic one is read once for each allele.
    record: Vec<u8>,
    offset: Option<u64>,
}

impl DosageReader for VcfReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<(), InputError> {
        let mut values = into.take_values();
        values.resize(self.file.header.sample_count, 0.0);
        self.read_values(at, &mut values)
            .map_err(|problem| self.file.locate(problem, at.number))?;
        *into = Dosages::Float(values);
        Ok(())
    }
}

impl VcfReader<'_> {
    fn read_values(&mut self, at: Locator, values: &mut [f64]) -> Result<(), ParseError> {
        let header = &self.file.header;
        if self.offset.take() != Some(at.offset) {
            self.stream.seek(at.offset)?;
            if header.is_binary {
                binary::read_record(&mut self.stream, &mut self.record)?;
            } else {
                self.stream.line(&mut self.record)?;
            }
        }
        self.offset = Some(at.offset);
        if header.is_binary {
            binary::read_dosages(&self.record, header, at, values)
        } else {
            lines::read_dosages(&self.record, at, values)
        }
    }
}

/// A summary of one sample's GT field with respect to one ALT allele.
#[derive(Default)]
struct GtField {
    ploidy: u32,
    /// The number of the call's alleles that are that ALT allele.
    copies: u32,
    has_missing_allele: bool,
    is_phased: bool,
    /// Whether the call's last allele is that ALT allele.
    ends_in_copy: bool,
}

impl GtField {
    fn push(&mut self, allele: Option<u32>, at: Locator) -> Result<(), ParseError> {
        if allele > Some(at.alternates.into()) {
            return Err(ParseError("GT names an allele that ALT lacks; fix the record".into()));
        }
        self.ploidy += 1;
        self.ends_in_copy = allele == Some(at.allele.into());
        self.copies += u32::from(self.ends_in_copy);
        self.has_missing_allele |= allele.is_none();
        Ok(())
    }

    /// Returns the sample's dosage, given its DS value if it has one.
    #[inline]
    fn dosage(&self, ds: Option<f64>) -> Result<f64, ParseError> {
        let scale = if self.ploidy == 1 && !self.has_missing_allele { 2.0 } else { 1.0 };
        match ds {
            _ if self.ploidy > 2 => {
                Err(ParseError("GT has more than two alleles; leave the record out".into()))
            }
            // Adding zero turns -0 into 0.
            Some(value) if (0.0..=2.0).contains(&(scale * value)) => Ok(scale * value + 0.0),
            Some(_) => {
                Err(ParseError("DS is not between 0 and 2 (or 1, if GT is haploid); fix it".into()))
            }
            None if self.ploidy == 0 || self.has_missing_allele => Ok(f64::NAN),
            None => Ok(scale * f64::from(self.copies)),
        }
    }
}

/// Collects one sample's DS field, which has a value for each ALT allele.
#[derive(Default)]
struct DsField {
    wanted: Option<f64>,
    count: usize,
    has_value: bool,
}

impl DsField {
    #[inline]
    fn push(&mut self, value: Option<f64>, at: Locator) {
        self.count += 1;
        self.has_value |= value.is_some();
        if self.count == usize::from(at.allele) {
            self.wanted = value;
        }
    }

    #[inline]
    fn dosage(self, at: Locator) -> Result<Option<f64>, ParseError> {
        if self.has_value && self.count != usize::from(at.alternates) {
            return Err(ParseError(
                "DS does not have one value per ALT allele; fix or split the record".into(),
            ));
        }
        Ok(self.wanted)
    }
}

fn no_genotypes() -> ParseError {
    ParseError("FORMAT has neither DS nor GT; export the file with one of them".into())
}

/// Returns a function that adds a sample's number, counted from 1, to an error.
fn of_sample(sample: usize) -> impl Fn(ParseError) -> ParseError {
    move |problem| ParseError(format!("sample {}: {}", sample + 1, problem.0))
}
