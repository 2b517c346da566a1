//! Reads PLINK 2's `.pgen`, of which PLINK 1's `.bed` is a special case.
//!
//! The code follows the "PLINK 2 File Format Specification", and uses its terms.

mod calls;
mod difflist;
mod header;
mod multiallelic;
mod tracks;

use header::{PgenHeader, RecordType};

use super::{
    DosageReader, Locator, OddRecord, OpenedFile, VariantSource, VariantVisitor, plink_text,
};
use crate::error::ParseError;
use crate::input::{ByteCursor, InputFile};
use crate::{Dosages, InputError};

/// The code of one copy of ALT, which is the denominator of PGEN's dosages.
const ONE_COPY: u16 = 1 << 14;

struct Pgen {
    genotypes: InputFile,
    variants: InputFile,
    header: PgenHeader,
}

pub(super) fn open(
    genotypes: InputFile,
    variants: InputFile,
    sample_file: &InputFile,
) -> Result<OpenedFile, InputError> {
    let samples = plink_text::read_psam(sample_file)?;
    if samples.ids.is_empty() {
        return Err(ParseError::damaged("it names no samples").in_file(&sample_file.path));
    }
    let header = PgenHeader::read(&genotypes, samples.ids.len(), &sample_file.path)
        .map_err(|error| error.in_file(&genotypes.path))?;
    let file = Pgen { genotypes, variants, header };
    let failed = |error: std::io::Error| ParseError::from(error).in_file(&file.genotypes.path);
    if file.has_calls_in_padding().map_err(failed)? {
        let problem = format!(
            "holds more samples than {} lists, so a line was deleted there and people would get each other's genotypes; put the line back, and remove people with `plink2 --remove` or the withdrawal list",
            sample_file.path.display()
        );
        return Err(InputError::new(&file.genotypes.path, problem));
    } else if file.ends_in_padding().map_err(failed)? {
        let problem = format!(
            "holds fewer samples than {} lists, so a line such as a header was added there and people would get each other's genotypes; use the .fam that was written with it",
            sample_file.path.display()
        );
        return Err(InputError::new(&file.genotypes.path, problem));
    }
    Ok((samples, Box::new(file)))
}

impl Pgen {
    /// Returns whether the unused bits at the end of a `.bed`'s records differ between records.
    ///
    /// A `.bed` does not state its number of samples, so this is the only sign that its `.fam` has
    /// lost a line. Writers pad with a constant, which is not always zero.
    fn has_calls_in_padding(&self) -> std::io::Result<bool> {
        /// The number of records that are checked, enough to find a call in rare variants too.
        const MAX_CHECKED_RECORDS: u32 = 2000;
        let PgenHeader { variants, sample_count, is_bed, .. } = self.header;
        let (mut byte, mut first) = (Vec::new(), None);
        if is_bed && !sample_count.is_multiple_of(4) {
            let step = variants.div_ceil(MAX_CHECKED_RECORDS).max(1);
            for index in (0..variants).step_by(step as usize) {
                self.genotypes.read_at(self.header.span(index).end - 1, 1, &mut byte)?;
                let padding = byte[0] >> (2 * (sample_count % 4));
                if *first.get_or_insert(padding) != padding {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the last sample of a `.bed` is only padding, because its `.fam` has gained a
    /// line. PLINK pads with zeros, which read as homozygous for the first allele. No real person is
    /// that in every record, including many in which few others are.
    fn ends_in_padding(&self) -> std::io::Result<bool> {
        const MAX_CHECKED_RECORDS: u32 = 2000;
        /// The number of records, with under a quarter of such homozygotes, that are evidence enough.
        const MIN_TELLING_RECORDS: u32 = 30;
        /// The number of other people who are compared.
        const MAX_COMPARED_PEOPLE: usize = 1000;
        let PgenHeader { variants, sample_count, is_bed, .. } = self.header;
        if !is_bed || sample_count % 4 == 1 {
            return Ok(false);
        }
        let skipped = sample_count.saturating_sub(MAX_COMPARED_PEOPLE) / 4;
        let (people, mut bytes, mut telling) = (sample_count - 4 * skipped, Vec::new(), 0);
        let mut is_always_zero = vec![true; people];
        for index in (0..variants).step_by(variants.div_ceil(MAX_CHECKED_RECORDS).max(1) as usize) {
            let start = self.header.span(index).start + skipped as u64;
            self.genotypes.read_at(start, people.div_ceil(4) as u64, &mut bytes)?;
            let is_zero = |person: usize| bytes[person / 4] >> (2 * (person % 4)) & 3 == 0;
            if !is_zero(people - 1) {
                return Ok(false);
            }
            is_always_zero.iter_mut().enumerate().for_each(|(k, always)| *always &= is_zero(k));
            telling += u32::from(4 * (0..people).filter(|&k| is_zero(k)).count() < people);
        }
        // In a short stretch of linked variants, others have the same calls. Padding is in the last byte.
        let others = &is_always_zero[..(people - 1) / 4 * 4];
        Ok(telling >= MIN_TELLING_RECORDS && !others.contains(&true))
    }
}

impl VariantSource for Pgen {
    fn list(&self, visit: VariantVisitor) -> Result<(), InputError> {
        let stored_count = self.header.variants;
        let listed = plink_text::list_pvar(&self.variants, &mut |variant, at| {
            if at.number <= stored_count {
                let states_ref = at.states_ref && !self.header.is_provisional(at.number - 1);
                visit(variant, Locator { states_ref, ..at });
            }
        })?;
        if listed != stored_count {
            let problem = format!(
                "holds {stored_count} variants, but {} lists {listed}; one of them is cut short or from another export, so copy them again",
                self.variants.path.display()
            );
            return Err(InputError::new(&self.genotypes.path, problem));
        }
        Ok(())
    }

    fn has_dosage_track(&self) -> bool {
        let track = |index| self.header.record_type(index).dosage_track();
        (0..self.header.variants).any(|index| track(index) != header::DosageTrack::Absent)
    }

    fn shows_reset_ref(&self) -> bool {
        self.header.has_ref_flags()
    }

    fn reader(&self) -> Box<dyn DosageReader + '_> {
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
    /// The calls of the base variant, which the LD-compressed records after it refer to.
    base: Vec<u8>,
    base_index: Option<u32>,
}

impl DosageReader for PgenReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<Option<OddRecord>, InputError> {
        let mut codes = into.take_codes();
        self.read_codes(at, &mut codes)
            .map_err(|error| error.at(&self.file.genotypes.path, "variant", at.number))?;
        *into = Dosages::Dense { codes, denominator: ONE_COPY };
        Ok(None)
    }
}

impl PgenReader<'_> {
    fn read_codes(&mut self, at: Locator, codes: &mut Vec<u16>) -> Result<(), ParseError> {
        let (header, index) = (&self.file.header, at.number - 1);
        let (kind, sample_count) = (header.record_type(index), header.sample_count);
        if kind.is_ld_compressed() {
            self.load_base(header.ld_base(index)?)?;
            self.calls.clone_from(&self.base);
        }
        self.load_record(index)?;
        let mut record = ByteCursor(&self.record);
        if header.is_bed {
            calls::unpack_bed(record.0, sample_count, codes);
            return Ok(());
        }
        calls::read(&mut record, kind, sample_count, &mut self.calls)?;
        if !kind.is_ld_compressed() {
            self.base.clone_from(&self.calls);
            self.base_index = Some(index);
        }
        calls::unpack(&self.calls, sample_count, codes);
        if at.alternates > 1 || kind.has_multiallelic_calls() {
            return multiallelic::count_allele(&mut record, kind, at, codes);
        }
        tracks::apply(&mut record, kind, codes)
    }

    fn load_base(&mut self, index: u32) -> Result<(), ParseError> {
        if self.base_index != Some(index) {
            self.base_index = None;
            self.load_record(index)?;
            let header = &self.file.header;
            let kind: RecordType = header.record_type(index);
            calls::read(&mut ByteCursor(&self.record), kind, header.sample_count, &mut self.base)?;
            self.base_index = Some(index);
        }
        Ok(())
    }

    fn load_record(&mut self, index: u32) -> Result<(), ParseError> {
        let span = self.file.header.span(index);
        Ok(self.file.genotypes.read_at(span.start, span.end - span.start, &mut self.record)?)
    }
}
