//! BGEN 1.2 and 1.3 (layout 2), after "The BGEN format" by Band and Marchini.

mod probabilities;

use std::io::Read;

use super::{Locator, Opened, People, Reader, Source, Visitor, plink_text, text};
use crate::error::Problem;
use crate::input::{Cursor, Input, Packing, Stream};
use crate::{Dosages, InputError, Variant};

#[derive(Clone, Copy)]
enum Compression {
    None,
    Zlib,
    Zstd,
}

struct Bgen {
    input: Input,
    first_variant: u64,
    variants: u32,
    people: usize,
    compression: Compression,
}

/// A .sample file names the people if there is one. Otherwise the BGEN itself must.
pub(super) fn open(input: Input, sample: Option<&Input>) -> Result<Opened, InputError> {
    let path = input.path.clone();
    let (file, ids_offset) = Bgen::read_header(input).map_err(|problem| problem.in_file(&path))?;
    let ids = match (sample, ids_offset) {
        (Some(sample), _) => plink_text::read_sample(sample)?,
        (None, Some(offset)) => file.read_ids(offset).map_err(|problem| problem.in_file(&path))?,
        (None, None) => {
            return Err(InputError::new(&path, "names no people; put its .sample file beside it"));
        }
    };
    if ids.len() != file.people {
        let problem = format!(
            "holds {} people, but {} lists {}; use the files that were written together",
            file.people,
            sample.map_or(&path, |sample| &sample.path).display(),
            ids.len()
        );
        return Err(InputError::new(&path, problem));
    }
    Ok((ids, Box::new(file)))
}

impl Bgen {
    /// Also gives the offset of the people's ids, if the file has them.
    fn read_header(input: Input) -> Result<(Self, Option<u64>), Problem> {
        let mut bytes = Vec::new();
        input.read_at(0, 20, &mut bytes)?;
        let mut header = Cursor(&bytes);
        let first_variant = u64::from(header.u32()?) + 4;
        let length = u64::from(header.u32()?);
        let (variants, people) = (header.u32()?, header.u32()? as usize);
        if !matches!(header.0, b"bgen" | [0, 0, 0, 0]) || length < 20 {
            return Err(Problem::damaged("it does not start as a BGEN does"));
        }
        input.read_at(length, 4, &mut bytes)?;
        let flags = Cursor(&bytes).u32()?;
        let compression =
            match (flags >> 2 & 15, flags & 3) {
                (2, 0) => Compression::None,
                (2, 1) => Compression::Zlib,
                (2, 2) => Compression::Zstd,
                _ => return Err(Problem(
                    "is not BGEN 1.2 or 1.3; convert it with `plink2 --export bgen-1.3 ref-first`"
                        .into(),
                )),
            };
        let ids_offset = (flags >> 31 == 1).then_some(length + 8);
        Ok((Self { input, first_variant, variants, people, compression }, ids_offset))
    }

    fn read_ids(&self, offset: u64) -> Result<Vec<String>, Problem> {
        let mut stream = Stream::sequential(&self.input, Packing::Plain);
        stream.seek(offset)?;
        let mut people = People::default();
        for place in 1..=stream.u32()? {
            people.push(&short_text(&mut stream)?, "sample", place.into())?;
        }
        Ok(people.ids)
    }
}

fn short_text(stream: &mut Stream) -> Result<String, Problem> {
    let length = stream.u16()?;
    Ok(text(stream.bytes(length.into(), &mut Vec::new())?)?.into())
}

fn allele(stream: &mut Stream) -> Result<String, Problem> {
    const MAX_BYTES: u32 = 1 << 24;
    let length = stream.u32()?;
    if length > MAX_BYTES {
        return Err(Problem::damaged("an allele is too long"));
    }
    Ok(text(stream.bytes(length.into(), &mut Vec::new())?)?.into())
}

/// Visits one record's variants, and steps over its probabilities.
fn list_record(stream: &mut Stream, size: u64, number: u32, visit: Visitor) -> Result<(), Problem> {
    let (own_id, rsid, chromosome) =
        (short_text(stream)?, short_text(stream)?, short_text(stream)?);
    let id = if matches!(&*rsid, "" | ".") { &own_id } else { &rsid };
    let position = stream.u32()?;
    let alternates =
        stream.u16()?.checked_sub(1).ok_or_else(|| Problem::damaged("it has no alleles"))?;
    let reference = &allele(stream)?;
    let alleles = (0..alternates).map(|_| allele(stream)).collect::<Result<Vec<_>, _>>()?;
    let offset = stream.position();
    let end = offset + 4 + u64::from(stream.u32()?);
    if end > size {
        return Err(Problem::damaged("it ends too soon"));
    }
    for (allele, alternate) in (1..=alternates).zip(&alleles) {
        let variant = Variant { chromosome: &chromosome, position, id, reference, alternate };
        visit(variant, Locator { offset, number, allele, alternates });
    }
    Ok(stream.seek(end)?)
}

impl Source for Bgen {
    fn list(&self, visit: Visitor) -> Result<(), InputError> {
        let Input { path, size, .. } = &self.input;
        let mut stream = Stream::random(&self.input, Packing::Plain);
        stream.seek(self.first_variant).map_err(|error| Problem::from(error).in_file(path))?;
        for number in 1..=self.variants {
            list_record(&mut stream, *size, number, visit)
                .map_err(|p| p.at(path, "variant", number))?;
        }
        if stream.position() != *size {
            let problem =
                format!("it does not end after the {} variants that it announces", self.variants);
            return Err(Problem::damaged(problem).in_file(path));
        }
        Ok(())
    }

    fn reader(&self) -> Box<dyn Reader + '_> {
        Box::new(BgenReader { file: self, stored: Vec::new(), plain: Vec::new() })
    }
}

struct BgenReader<'a> {
    file: &'a Bgen,
    stored: Vec<u8>,
    plain: Vec<u8>,
}

impl Reader for BgenReader<'_> {
    fn read(&mut self, at: Locator, into: &mut Dosages) -> Result<(), InputError> {
        let file = self.file;
        self.load(at)
            .and_then(|block| probabilities::to_dosages(block, file.people, at, into))
            .map_err(|problem| problem.at(&file.input.path, "variant", at.number))
    }
}

impl BgenReader<'_> {
    fn load(&mut self, at: Locator) -> Result<&[u8], Problem> {
        let input = &self.file.input;
        input.read_at(at.offset, 4, &mut self.stored)?;
        let length = Cursor(&self.stored).u32()?;
        input.read_at(at.offset + 4, length.into(), &mut self.stored)?;
        let mut stored = Cursor(&self.stored);
        let (size, decoder): (u64, Box<dyn Read>) = match self.file.compression {
            Compression::None => return Ok(stored.0),
            Compression::Zlib => {
                (stored.u32()?.into(), Box::new(flate2::bufread::ZlibDecoder::new(stored.0)))
            }
            Compression::Zstd => {
                (stored.u32()?.into(), Box::new(zstd::Decoder::with_buffer(stored.0)?))
            }
        };
        self.plain.clear();
        let plausible = size <= probabilities::max_bytes(self.file.people, at.alternates);
        if !plausible || decoder.take(size + 1).read_to_end(&mut self.plain)? as u64 != size {
            return Err(Problem::damaged("its probabilities have the wrong size"));
        }
        Ok(&self.plain)
    }
}
