//! PLINK 2's .pgen, of which PLINK 1's .bed is a special case.
//!
//! Follows the "PLINK 2 File Format Specification".

mod calls;
mod difflist;
mod header;
mod multiallelic;
mod tracks;

use header::{Header, RecordType};

use super::{Locator, Opened, Reader, Source, Visitor, plink_text};
use crate::error::Problem;
use crate::input::{Cursor, Input};
use crate::{Dosages, InputError};

/// The code of one copy of ALT.
const ONE: u16 = 1 << 14;

struct Pgen {
    genotypes: Input,
    variants: Input,
    header: Header,
}

pub(super) fn open(
    genotypes: Input,
    variants: Input,
    people: &Input,
) -> Result<Opened, InputError> {
    let ids = plink_text::read_psam(people)?;
    if ids.is_empty() {
        return Err(Problem::damaged("it names no people").in_file(&people.path));
    }
    let header = Header::read(&genotypes, ids.len(), &people.path)
        .map_err(|p| p.in_file(&genotypes.path))?;
    Ok((ids, Box::new(Pgen { genotypes, variants, header })))
}

impl Source for Pgen {
    fn list(&self, visit: Visitor) -> Result<(), InputError> {
        let held = self.header.variants;
        let listed = plink_text::list_pvar(&self.variants, &mut |variant, at| {
            if at.number <= held {
                visit(variant, at);
            }
        })?;
        if listed != held {
            let problem = format!(
                "holds {held} variants, but {} lists {listed}; one of them is cut short or from another export, so copy them again",
                self.variants.path.display()
            );
            return Err(InputError::new(&self.genotypes.path, problem));
        }
        Ok(())
    }

    fn reader(&self) -> Box<dyn Reader + '_> {
        Box::new(PgenReader {
            file: self,
            record: Vec::new(),
            calls: Vec::new(),
            base: Vec::new(),
            base_index: None,
        })
    }
}

struct PgenReader<'a> {
    file: &'a Pgen,
    record: Vec<u8>,
    calls: Vec<u8>,
    /// The calls of the variant that LD-compressed records after it refer to.
    base: Vec<u8>,
    base_index: Option<u32>,
}

impl Reader for PgenReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<(), InputError> {
        let mut codes = into.take_codes();
        self.read_codes(at, &mut codes)
            .map_err(|p| p.at(&self.file.genotypes.path, "variant", at.number))?;
        *into = Dosages::Dense { codes, denominator: ONE };
        Ok(())
    }
}

impl PgenReader<'_> {
    fn read_codes(&mut self, at: Locator, codes: &mut Vec<u16>) -> Result<(), Problem> {
        let (header, index) = (&self.file.header, at.number - 1);
        let (kind, people) = (header.record_type(index), header.people);
        if kind.is_ld_compressed() {
            self.load_base(header.ld_base(index)?)?;
            self.calls.clone_from(&self.base);
        }
        self.load_record(index)?;
        let mut record = Cursor(&self.record);
        if header.is_bed {
            calls::unpack_bed(record.0, people, codes);
            return Ok(());
        }
        calls::read(&mut record, kind, people, &mut self.calls)?;
        if !kind.is_ld_compressed() {
            self.base.clone_from(&self.calls);
            self.base_index = Some(index);
        }
        calls::unpack(&self.calls, people, codes);
        if at.alternates > 1 || kind.has_multiallelic_calls() {
            return multiallelic::count_allele(&mut record, kind, at, codes);
        }
        tracks::apply(&mut record, kind, codes)
    }

    fn load_base(&mut self, index: u32) -> Result<(), Problem> {
        if self.base_index != Some(index) {
            self.base_index = None;
            self.load_record(index)?;
            let header = &self.file.header;
            let kind: RecordType = header.record_type(index);
            calls::read(&mut Cursor(&self.record), kind, header.people, &mut self.base)?;
            self.base_index = Some(index);
        }
        Ok(())
    }

    fn load_record(&mut self, index: u32) -> Result<(), Problem> {
        let span = self.file.header.span(index);
        Ok(self.file.genotypes.read_at(span.start, span.end - span.start, &mut self.record)?)
    }
}
