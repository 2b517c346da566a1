//! VCF and its binary form BCF, after the VCF 4.3 specification.
//!
//! A person's dosage is their DS if they have one, else their GT. A haploid person's is doubled.

mod binary;
mod haplotypes;
mod header;
mod lines;
mod typed;

use std::io::BufRead;
use std::path::Path;

pub use haplotypes::{HaplotypeFile, NO_CALL, PhasedVariant};
use header::Header;

use super::{Locator, Opened, Reader, Source, Visitor, next_number};
use crate::error::Problem;
use crate::input::{Input, Packing, Stream};
use crate::{Dosages, InputError};

struct Vcf {
    input: Input,
    packing: Packing,
    header: Header,
}

pub(super) fn open(input: Input) -> Result<Opened, InputError> {
    let (vcf, ids) = Vcf::open(input)?;
    Ok((ids, Box::new(vcf)))
}

fn read_header(stream: &mut Stream) -> Result<(Header, Vec<String>), Problem> {
    if stream.fill_buf()?.starts_with(b"B") {
        Header::read_binary(stream)
    } else {
        Header::read_text(stream)
    }
}

impl Vcf {
    fn open(input: Input) -> Result<(Self, Vec<String>), InputError> {
        let packing = Packing::of(&input)?;
        let (header, ids) = read_header(&mut Stream::random(&input, packing))
            .map_err(|p| p.in_file(&input.path))?;
        Ok((Self { input, packing, header }, ids))
    }

    fn locate(&self, problem: Problem, number: u32) -> InputError {
        problem.at(&self.input.path, if self.header.is_binary { "record" } else { "line" }, number)
    }

    fn list_from(
        &self,
        stream: &mut Stream,
        number: &mut u32,
        visit: Visitor,
    ) -> Result<(), Problem> {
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

impl Source for Vcf {
    fn list(&self, visit: Visitor) -> Result<(), InputError> {
        let mut stream = Stream::sequential(&self.input, self.packing);
        read_header(&mut stream).map_err(|problem| problem.in_file(&self.input.path))?;
        let mut number = if self.header.is_binary { 0 } else { self.header.lines };
        self.list_from(&mut stream, &mut number, visit)
            .map_err(|problem| self.locate(problem, number))
    }

    fn reader(&self) -> Box<dyn Reader + '_> {
        Box::new(VcfReader {
            file: self,
            stream: Stream::random(&self.input, self.packing),
            record: Vec::new(),
            offset: None,
        })
    }

    fn prepare_to_seek(&mut self, scratch: &Path) -> Result<(), InputError> {
        if !self.packing.seeks_quickly() {
            self.input = self.input.copy_as_bgzf(self.packing, scratch)?;
            self.packing = Packing::Bgzf;
        }
        Ok(())
    }
}

struct VcfReader<'a> {
    file: &'a Vcf,
    stream: Stream<'a>,
    /// Kept, since a multiallelic record is read once per allele.
    record: Vec<u8>,
    offset: Option<u64>,
}

impl Reader for VcfReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<(), InputError> {
        let mut values = into.take_values();
        values.resize(self.file.header.people, 0.0);
        self.read_values(at, &mut values)
            .map_err(|problem| self.file.locate(problem, at.number))?;
        *into = Dosages::Float(values);
        Ok(())
    }
}

impl VcfReader<'_> {
    fn read_values(&mut self, at: Locator, values: &mut [f64]) -> Result<(), Problem> {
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

/// One person's GT.
#[derive(Default)]
struct Call {
    ploidy: u32,
    copies: u32,
    has_gap: bool,
    is_phased: bool,
    ends_in_copy: bool,
}

impl Call {
    fn push(&mut self, allele: Option<u32>, at: Locator) -> Result<(), Problem> {
        if allele > Some(at.alternates.into()) {
            return Err(Problem("GT names an allele that ALT lacks; mend the record".into()));
        }
        self.ploidy += 1;
        self.ends_in_copy = allele == Some(at.allele.into());
        self.copies += u32::from(self.ends_in_copy);
        self.has_gap |= allele.is_none();
        Ok(())
    }

    /// The person's dosage, given their DS if they have one.
    #[inline]
    fn dosage(&self, stated: Option<f64>) -> Result<f64, Problem> {
        let scale = if self.ploidy == 1 && !self.has_gap { 2.0 } else { 1.0 };
        match stated {
            _ if self.ploidy > 2 => {
                Err(Problem("GT has more than two alleles; leave the record out".into()))
            }
            // Adding zero turns -0 into 0.
            Some(value) if (0.0..=2.0).contains(&(scale * value)) => Ok(scale * value + 0.0),
            Some(_) => {
                Err(Problem("DS is not between 0 and 2 (or 1, if GT is haploid); mend it".into()))
            }
            None if self.ploidy == 0 || self.has_gap => Ok(f64::NAN),
            None => Ok(scale * f64::from(self.copies)),
        }
    }
}

/// One person's DS, which has a value for each ALT allele.
#[derive(Default)]
struct Stated {
    wanted: Option<f64>,
    count: usize,
    has_value: bool,
}

impl Stated {
    #[inline]
    fn push(&mut self, value: Option<f64>, at: Locator) {
        self.count += 1;
        self.has_value |= value.is_some();
        if self.count == usize::from(at.allele) {
            self.wanted = value;
        }
    }

    #[inline]
    fn dosage(self, at: Locator) -> Result<Option<f64>, Problem> {
        if self.has_value && self.count != usize::from(at.alternates) {
            return Err(Problem(
                "DS does not have one value per ALT allele; mend or split the record".into(),
            ));
        }
        Ok(self.wanted)
    }
}

fn no_genotypes() -> Problem {
    Problem("FORMAT has neither DS nor GT; export the file with one of them".into())
}

fn of_sample(person: usize) -> impl Fn(Problem) -> Problem {
    move |problem| Problem(format!("sample {}: {}", person + 1, problem.0))
}
