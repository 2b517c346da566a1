//! Reads VCF and its binary form BCF, following the VCF 4.3 specification.
//!
//! A sample's dosage comes from its DS field if that has a value, else from HDS, else from GP,
//! else from GT. A haploid sample's dosage is doubled.

mod binary;
mod calls;
mod fields;
mod haplotypes;
mod header;
mod lines;
mod ploidy;
mod record_ploidy;
mod stale;
mod typed;

use std::io::BufRead;
use std::path::Path;

pub use calls::NO_CALL;
use fields::SampleFields;
pub use haplotypes::{HaplotypeFile, PhasedVariant};
use header::VcfHeader;
use ploidy::PloidySurvey;
use record_ploidy::{RecordPloidy, SamplePloidy};
use stale::CallAgreement;

use super::{
    DosageReader, Locator, OddRecord, OpenedFile, PloidyDoubt, SampleIds, VariantSource,
    VariantVisitor, next_number,
};
use crate::error::ParseError;
use crate::input::{Compression, InputFile, InputStream};
use crate::{Dosages, InputError};

struct Vcf {
    input: InputFile,
    compression: Compression,
    header: VcfHeader,
    /// The samples' ploidy on X, on Y and on the mitochondrion, once that has been inferred.
    ploidies: Vec<ChromosomePloidy>,
}

struct ChromosomePloidy {
    /// Each sample's ploidy on the chromosome.
    samples: Vec<SamplePloidy>,
    /// The numbers of its records that may be pseudoautosomal, in ascending order.
    maybe_diploid: Vec<u32>,
    /// The numbers of the chromosome's records, in ascending order.
    records: Vec<u32>,
    /// Whether a haploid call with probabilities shows that those are in the right order.
    shows_gp_order: bool,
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
        Ok((Self { input, compression, header, ploidies: Vec::new() }, ids))
    }

    /// Adds the file and the line or record number to an error.
    fn locate(&self, problem: ParseError, number: u32) -> InputError {
        problem.at(&self.input.path, if self.header.is_binary { "record" } else { "line" }, number)
    }

    /// Collects what `records` show about ploidy, from DS alone unless it `uses_calls`.
    fn survey(
        &self,
        records: &[Locator],
        is_x: bool,
        uses_calls: bool,
    ) -> Result<PloidySurvey, InputError> {
        let people = if records.is_empty() { 0 } else { self.header.sample_count };
        let mut survey = PloidySurvey::new(people, is_x, &self.header);
        let mut reader = VcfReader::new(self);
        for &at in records {
            reader.for_each_sample(at, |sample, fields| {
                let bare = SampleFields { ds: fields.ds, ..SampleFields::default() };
                survey.add(sample, if uses_calls { fields } else { &bare });
                Ok(())
            })?;
            survey.end_record();
        }
        Ok(survey)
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
    fn states_ref(&self) -> bool {
        !self.header.has_provisional_ref
    }

    fn provisional(&self, records: &[Locator]) -> Result<Vec<Locator>, InputError> {
        let (mut reader, mut found) = (VcfReader::new(self), Vec::new());
        for &at in records {
            let is_provisional = reader.load(at).and_then(|()| match self.header.is_binary {
                true => binary::is_provisional(&reader.record, &self.header),
                false => lines::is_provisional(&reader.record),
            });
            found.extend(is_provisional.map_err(|why| self.locate(why, at.number))?.then_some(at));
        }
        Ok(found)
    }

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

    fn find_stray_hds(&mut self, surveyed: &[Locator]) -> Result<(), InputError> {
        if self.header.is_from_plink2 || self.header.defines_dosages != [true; 2] {
            return Ok(());
        }
        let mut has_ds = vec![false; self.header.sample_count];
        let mut may_stray = self.header.names_plink2;
        // A merge can hide that plink2 wrote a batch, so every HDS is then compared with its DS.
        self.header.compares_hds = self.header.is_merged();
        // A stray value can be out of range, and must not stop the survey.
        self.header.has_stray_hds = vec![true; has_ds.len()];
        let mut reader = VcfReader::new(self);
        for &at in surveyed {
            reader.for_each_sample(at, |sample, fields| {
                has_ds[sample] |= fields.ds.is_some();
                may_stray |= fields.has_wrong_hds;
                Ok(())
            })?;
        }
        drop(reader);
        self.header.compares_hds = false;
        // Somebody who never has a DS is from a batch that has only HDS, which plink2 did not write.
        self.header.has_stray_hds = if may_stray { has_ds } else { Vec::new() };
        Ok(())
    }

    fn infer_ploidy(
        &mut self,
        surveyed: &[Locator],
        affected: Vec<u32>,
        maybe_diploid: Vec<u32>,
        is_x: bool,
    ) -> Result<Option<PloidyDoubt>, InputError> {
        let survey = self.survey(surveyed, is_x, true)?;
        if survey.has_reversed_probabilities() {
            let problem = "the GP of its haploid samples contradicts their GT, as in a BCF from plink2 \
                           with `vcf-dosage=GP`, which reverses the two values; export a VCF instead";
            return Err(InputError::new(&self.input.path, problem));
        }
        let shows_gp_order = survey.shows_order_of_probabilities();
        let has_void_calls = survey.has_void_calls();
        let (samples, mut doubt) = survey.finish();
        if has_void_calls {
            // DS is read on the diploid scale, which the file must then show as if it had no calls.
            let (bare, sign) = self.survey(surveyed, is_x, false)?.finish();
            if sign.is_some() || bare.iter().any(|&ploidy| ploidy != SamplePloidy::Diploid) {
                doubt = Some(PloidyDoubt::OverwrittenCalls);
            }
        }
        self.ploidies.push(ChromosomePloidy {
            samples,
            maybe_diploid,
            records: affected,
            shows_gp_order,
        });
        Ok(doubt)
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
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<Option<OddRecord>, InputError> {
        let Vcf { header, ploidies, .. } = self.file;
        let mut values = into.take_values();
        values.resize(header.sample_count, 0.0);
        let known = ploidies.iter().find(|known| known.records.binary_search(&at.number).is_ok());
        let is_autosome = known.is_none() && !ploidies.is_empty();
        let (mut ploidy, mut is_polyploid) = (RecordPloidy::default(), false);
        // Frequencies may be read before the survey, when no call has yet been seen.
        let gp_may_be_reversed = !ploidies.is_empty()
            && header.may_be_from_bcf_of_plink2()
            && !ploidies.iter().any(|it| it.shows_gp_order);
        let mut agreement = CallAgreement::default();
        let has_genotypes = self.for_each_sample(at, |sample, fields| {
            if gp_may_be_reversed && fields.has_unconfirmed_gp() {
                return Err(ParseError(
                    "a haploid GP may be reversed, as in a BCF from plink2 with `vcf-dosage=GP`, \
                     and no call shows its order; have plink2 export a VCF, and import that"
                        .into(),
                ));
            }
            if fields.ploidy() > Some(2) {
                (is_polyploid, values[sample]) = (true, f64::NAN);
                return Ok(());
            } else if let Some(known) = known
                && known.samples[sample] != SamplePloidy::Diploid
            {
                ploidy.add(sample, known.samples[sample], fields);
            }
            fields.check_gp_length(is_autosome)?;
            values[sample] = fields.dosage()?;
            agreement.add(fields, values[sample]);
            Ok(())
        })?;
        if let Some(known) = known {
            ploidy.rescale(&mut values, known.maybe_diploid.binary_search(&at.number).is_ok());
        }
        *into = Dosages::Float(values);
        Ok(match has_genotypes {
            true if agreement.is_turned_round(at) || agreement.has_false_zeros(header) => {
                Some(OddRecord::StaleDosages)
            }
            true => is_polyploid.then_some(OddRecord::Polyploid),
            false => Some(OddRecord::NoGenotypes),
        })
    }

    fn has_copied_dosages(&mut self, at: Locator, others: &[Locator]) -> Result<bool, InputError> {
        self.has_twin(at, others)
    }
}

impl<'a> VcfReader<'a> {
    fn new(file: &'a Vcf) -> Self {
        let stream = InputStream::random(&file.input, file.compression);
        Self { file, stream, record: Vec::new(), offset: None }
    }

    /// Visits each sample's fields in a record. Returns `false` if the record has no genotypes.
    fn for_each_sample(
        &mut self,
        at: Locator,
        visit: impl FnMut(usize, &SampleFields) -> Result<(), ParseError>,
    ) -> Result<bool, InputError> {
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
