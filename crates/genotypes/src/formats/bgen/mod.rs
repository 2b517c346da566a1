//! Reads BGEN 1.2 and 1.3 (layout 2).
//!
//! The format is described in Band and Marchini, "BGEN: a binary file format for imputed genotype
//! and haplotype data" (2018). A record's first allele is listed as its REF, although the format
//! does not say which allele is the genome's.

mod probabilities;

use std::io::Read;

use super::{
    Cell, DosageReader, Locator, OddRecord, OpenedFile, SampleIds, VariantSource, VariantVisitor,
    plink_text, text,
};
use crate::error::ParseError;
use crate::input::{ByteCursor, Compression, InputFile, InputStream};
use crate::{Dosages, InputError, Variant};

/// The compression of a file's probability blocks.
#[derive(Clone, Copy)]
enum BlockCodec {
    None,
    Zlib,
    Zstd,
}

struct Bgen {
    input: InputFile,
    first_variant: u64,
    variants: u32,
    sample_count: usize,
    compression: BlockCodec,
}

/// Opens a BGEN file. The sample IDs come from the `.sample` file if there is one, and otherwise
/// from the BGEN itself. It fails if the two contradict each other.
pub(super) fn open(
    input: InputFile,
    sample_file: Option<&InputFile>,
) -> Result<OpenedFile, InputError> {
    let path = input.path.clone();
    let (file, ids_offset) = Bgen::read_header(input).map_err(|error| error.in_file(&path))?;
    let samples = match (sample_file, ids_offset) {
        (Some(sample_file), _) => {
            let samples = plink_text::read_sample(sample_file)?;
            // Anonymised files may repeat one placeholder, so ids that cannot be read are ignored.
            let own = match ids_offset.map(|offset| file.read_ids(offset)) {
                Some(Err(error)) if error.is_failed_read() => return Err(error.in_file(&path)),
                own => own.and_then(Result::ok),
            };
            let own = own.filter(|own| own.ids.len() == samples.ids.len());
            if let Some(contradiction) = own.and_then(|own| samples.contradiction_in(&own.ids)) {
                let problem = format!(
                    "{contradiction} {}; use the .sample file that was written with it, or remove \
                     that file. To correct some ids, export both files again",
                    sample_file.path.display()
                );
                return Err(InputError::new(&path, problem));
            }
            samples
        }
        (None, Some(offset)) => file.read_ids(offset).map_err(|error| error.in_file(&path))?,
        (None, None) => {
            let problem = format!(
                "names no samples; put its .sample file beside it, or a link to that, as {}",
                path.with_extension("sample").display()
            );
            return Err(InputError::new(&path, problem));
        }
    };
    if samples.ids.len() != file.sample_count {
        let problem = format!(
            "holds {} samples, but {} lists {}; use the files that were written together",
            file.sample_count,
            sample_file.map_or(&path, |sample_file| &sample_file.path).display(),
            samples.ids.len()
        );
        return Err(InputError::new(&path, problem));
    }
    Ok((samples, Box::new(file)))
}

impl Bgen {
    /// Reads the header. Also returns the offset of the sample IDs, if the file has them.
    fn read_header(input: InputFile) -> Result<(Self, Option<u64>), ParseError> {
        let mut bytes = Vec::new();
        input.read_at(0, 20, &mut bytes)?;
        let mut header = ByteCursor(&bytes);
        let first_variant = u64::from(header.u32()?) + 4;
        let length = u64::from(header.u32()?);
        let (variants, sample_count) = (header.u32()?, header.u32()? as usize);
        if !matches!(header.0, b"bgen" | [0, 0, 0, 0]) || length < 20 {
            return Err(ParseError::damaged("it does not start as a BGEN does"));
        }
        input.read_at(length, 4, &mut bytes)?;
        let flags = ByteCursor(&bytes).u32()?;
        let compression =
            match (flags >> 2 & 15, flags & 3) {
                (2, 0) => BlockCodec::None,
                (2, 1) => BlockCodec::Zlib,
                (2, 2) => BlockCodec::Zstd,
                _ => return Err(ParseError(
                    "is not BGEN 1.2 or 1.3; convert it with `plink2 --export bgen-1.3 ref-first`"
                        .into(),
                )),
            };
        let ids_offset = (flags >> 31 == 1).then_some(length + 8);
        Ok((Self { input, first_variant, variants, sample_count, compression }, ids_offset))
    }

    fn read_ids(&self, offset: u64) -> Result<SampleIds, ParseError> {
        let mut stream = InputStream::sequential(&self.input, Compression::Plain);
        stream.seek(offset)?;
        let mut samples = SampleIds::default();
        for place in 1..=stream.u32()? {
            samples.push(["", &short_text(&mut stream)?], "sample", place.into())?;
        }
        Ok(samples)
    }
}

fn short_text(stream: &mut InputStream) -> Result<String, ParseError> {
    let length = stream.u16()?;
    Ok(text(stream.bytes(length.into(), &mut Vec::new())?)?.into())
}

fn allele(stream: &mut InputStream) -> Result<String, ParseError> {
    const MAX_BYTES: u32 = 1 << 24;
    let length = stream.u32()?;
    if length > MAX_BYTES {
        return Err(ParseError::damaged("an allele is too long"));
    }
    Ok(text(stream.bytes(length.into(), &mut Vec::new())?)?.into())
}

/// Visits one record's variants, and steps over its probabilities.
fn list_record(
    stream: &mut InputStream,
    size: u64,
    number: u32,
    visit: VariantVisitor,
) -> Result<(), ParseError> {
    let (own_id, rsid, chromosome) =
        (short_text(stream)?, short_text(stream)?, short_text(stream)?);
    let id = if matches!(&*rsid, "" | ".") { &own_id } else { &rsid };
    let position = stream.u32()?.cast_signed().max(0).cast_unsigned();
    let alternates =
        stream.u16()?.checked_sub(1).ok_or_else(|| ParseError::damaged("it has no alleles"))?;
    let reference = &allele(stream)?;
    let alleles = (0..alternates).map(|_| allele(stream)).collect::<Result<Vec<_>, _>>()?;
    let offset = stream.position();
    let end = offset + 4 + u64::from(stream.u32()?);
    if end > size {
        return Err(ParseError::damaged("it ends too soon"));
    }
    for (allele, alternate) in (1..=alternates).zip(&alleles) {
        let variant = Variant { chromosome: &chromosome, position, id, reference, alternate };
        visit(
            variant,
            Locator {
                offset,
                number,
                allele,
                alternates,
                states_ref: false,
                is_swapped_by_liftover: false,
                diploid_people: 0,
            },
        );
    }
    Ok(stream.seek(end)?)
}

impl VariantSource for Bgen {
    fn list(&self, visit: VariantVisitor) -> Result<(), InputError> {
        let InputFile { path, size, .. } = &self.input;
        let mut stream = InputStream::random(&self.input, Compression::Plain);
        stream.seek(self.first_variant).map_err(|error| ParseError::from(error).in_file(path))?;
        for number in 1..=self.variants {
            list_record(&mut stream, *size, number, visit)
                .map_err(|error| error.at(path, "variant", number))?;
        }
        if stream.position() != *size {
            let problem =
                format!("it does not end after the {} variants that it announces", self.variants);
            return Err(ParseError::damaged(problem).in_file(path));
        }
        Ok(())
    }

    fn reader(&self) -> Box<dyn DosageReader + '_> {
        Box::new(BgenReader {
            file: self,
            stored: Vec::new(),
            decompressed: Vec::new(),
            cells: Vec::new(),
        })
    }
}

struct BgenReader<'a> {
    file: &'a Bgen,
    stored: Vec<u8>,
    decompressed: Vec<u8>,
    cells: Vec<Cell>,
}

impl DosageReader for BgenReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<Option<OddRecord>, InputError> {
        let (file, mut cells) = (self.file, std::mem::take(&mut self.cells));
        let odd = self.load(at).and_then(|block| {
            probabilities::to_dosages(block, file.sample_count, at, into, &mut cells)
        });
        self.cells = cells;
        odd.map_err(|error| error.at(&file.input.path, "variant", at.number))
    }

    fn cells(&mut self) -> &mut [Cell] {
        &mut self.cells
    }
}

impl BgenReader<'_> {
    /// Reads and decompresses one record's probability block.
    fn load(&mut self, at: Locator) -> Result<&[u8], ParseError> {
        let input = &self.file.input;
        input.read_at(at.offset, 4, &mut self.stored)?;
        let length = ByteCursor(&self.stored).u32()?;
        input.read_at(at.offset + 4, length.into(), &mut self.stored)?;
        let mut stored = ByteCursor(&self.stored);
        let (size, decoder): (u64, Box<dyn Read>) = match self.file.compression {
            BlockCodec::None => return Ok(stored.0),
            BlockCodec::Zlib => {
                (stored.u32()?.into(), Box::new(flate2::bufread::ZlibDecoder::new(stored.0)))
            }
            BlockCodec::Zstd => {
                (stored.u32()?.into(), Box::new(zstd::Decoder::with_buffer(stored.0)?))
            }
        };
        self.decompressed.clear();
        let plausible = size <= probabilities::max_bytes(self.file.sample_count, at.alternates);
        if !plausible || decoder.take(size + 1).read_to_end(&mut self.decompressed)? as u64 != size
        {
            return Err(ParseError::damaged("its probabilities have the wrong size"));
        }
        Ok(&self.decompressed)
    }
}
