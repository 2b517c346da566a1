//! Reads VCF and its binary form BCF, following the VCF 4.3 specification.
//!
//! A record's dosages come from the first of DS, HDS, GP and GT that it has. A sample without a
//! value in that field has the dosage of its call, unless its DP is 0.

mod binary;
mod calls;
mod fields;
mod haplotypes;
mod header;
mod lines;
mod samples;
mod twins;
mod typed;

use std::io::BufRead;
use std::path::Path;

pub use calls::NO_CALL;
use fields::SampleFields;
pub use haplotypes::{HaplotypeFile, PhasedVariant};
use header::VcfHeader;
use samples::{SampleValues, SampleVisitor};

use super::{
    Cell, DosageField, DosageReader, Locator, OddRecord, OpenedFile, SampleIds, VariantSource,
    VariantVisitor, next_number,
};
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

fn read_header(stream: &mut InputStream) -> Result<(VcfHeader, SampleIds), ParseError> {
    if stream.fill_buf()?.starts_with(b"B") {
        VcfHeader::read_binary(stream)
    } else {
        VcfHeader::read_text(stream)
    }
}

impl Vcf {
    fn open(input: InputFile) -> Result<(Self, SampleIds), InputError> {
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
                lines::list_record(stream, self.compression, *number, &mut bytes, visit)?;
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
        Box::new(VcfReader::new(self))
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
    samples: SampleValues,
}

impl DosageReader for VcfReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<Option<OddRecord>, InputError> {
        let mut samples = std::mem::take(&mut self.samples);
        samples.start(into.take_values(), self.file.header.sample_count);
        let field = self.visit_samples(at, &mut samples)?;
        *into = Dosages::Float(std::mem::take(&mut samples.values));
        self.samples = samples;
        Ok(match field {
            Some(_) => self.samples.is_polyploid.then_some(OddRecord::Polyploid),
            None => Some(OddRecord::NoGenotypes),
        })
    }

    fn cells(&mut self) -> &mut [Cell] {
        &mut self.samples.cells
    }

    fn twins(
        &mut self,
        at: Locator,
        others: &[Locator],
    ) -> Result<Vec<(usize, super::Twin)>, InputError> {
        self.find_twins(at, others)
    }
}

impl<'a> VcfReader<'a> {
    fn new(file: &'a Vcf) -> Self {
        let stream = InputStream::random(&file.input, file.compression);
        Self { file, stream, record: Vec::new(), offset: None, samples: SampleValues::default() }
    }

    /// Visits each sample's fields in a record. Returns the field of its dosages, if it has one.
    fn for_each_sample(
        &mut self,
        at: Locator,
        mut visit: impl FnMut(usize, &SampleFields) -> Result<(), ParseError>,
    ) -> Result<Option<DosageField>, InputError> {
        self.visit_samples(at, &mut visit)
    }

    /// Does the same with any visitor.
    fn visit_samples(
        &mut self,
        at: Locator,
        visit: &mut impl SampleVisitor,
    ) -> Result<Option<DosageField>, InputError> {
        let Vcf { header, .. } = self.file;
        let visited = self.load(at).and_then(|()| match header.is_binary {
            true => binary::read_fields(&self.record, header, at, visit),
            false => lines::read_fields(&self.record, header, at, visit),
        });
        visited.map_err(|problem| self.file.locate(problem, at.number))
    }

    fn load(&mut self, at: Locator) -> Result<(), ParseError> {
        if self.offset.take() != Some(at.offset) {
            self.stream.seek(at.offset)?;
            if self.file.header.is_binary {
                binary::read_record(&mut self.stream, &mut self.record)?;
            } else {
                self.stream.line(&mut self.record)?;
            }
        }
        self.offset = Some(at.offset);
        Ok(())
    }
}

/// Returns a function that adds a sample's number, counted from 1, to an error.
fn of_sample(sample: usize) -> impl Fn(ParseError) -> ParseError {
    move |problem| ParseError(format!("sample {}: {}", sample + 1, problem.0))
}
