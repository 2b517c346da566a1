//! The records of a BCF: a part that all people share, and then one block per FORMAT key.

use std::io::Read;

use super::haplotypes::{Calls, no_calls};
use super::header::Header;
use super::typed::{self, Element, Type};
use super::{Call, Stated, no_genotypes, of_sample};
use crate::Variant;
use crate::error::Problem;
use crate::formats::{Locator, Visitor};
use crate::input::{Cursor, Stream};

const MAX_RECORD_BYTES: u64 = 1 << 30;

/// Replaces `record` with the length of the shared part, that part, and the people's.
pub(super) fn read_record(stream: &mut Stream, record: &mut Vec<u8>) -> Result<(), Problem> {
    let (shared, own) = (stream.u32()?, stream.u32()?);
    let length = u64::from(shared) + u64::from(own);
    if length > MAX_RECORD_BYTES {
        return Err(Problem::damaged("the record is too long"));
    }
    record.clear();
    record.extend(shared.to_le_bytes());
    if (stream.take(length).read_to_end(record)? as u64) < length {
        return Err(Problem::damaged("it ends too soon"));
    }
    Ok(())
}

struct Record<'a> {
    contig: u32,
    position: u32,
    alleles: u16,
    keys: u8,
    /// ID, the alleles, FILTER and INFO.
    names: Cursor<'a>,
    blocks: Cursor<'a>,
}

impl<'a> Record<'a> {
    fn parse(bytes: &'a [u8], header: &Header) -> Result<Self, Problem> {
        let mut blocks = Cursor(bytes);
        let length = blocks.u32()?;
        let mut shared = Cursor(blocks.bytes(length as usize)?);
        let (contig, position) = (shared.u32()?, shared.u32()?.wrapping_add(1));
        shared.bytes(10)?; // The length on the reference, QUAL, and the number of INFO fields.
        let (alleles, people, keys) = (shared.u16()?, shared.unsigned(3)?, shared.u8()?);
        if people != header.people as u64 || alleles == 0 {
            return Err(Problem::damaged("the record does not suit the header"));
        }
        Ok(Self { contig, position, alleles, keys, names: shared, blocks })
    }
}

pub(super) fn list_record(
    stream: &mut Stream,
    header: &Header,
    number: u32,
    bytes: &mut Vec<u8>,
    visit: Visitor,
) -> Result<(), Problem> {
    let offset = stream.position();
    read_record(stream, bytes)?;
    let Record { contig, position, alleles, mut names, .. } = Record::parse(bytes, header)?;
    let chromosome = header
        .contigs
        .get(&contig)
        .ok_or_else(|| Problem::damaged("the header lacks its contig"))?;
    let (id, reference) = (typed::string(&mut names)?, typed::string(&mut names)?);
    let alternates = (alleles - 1).max(1);
    for allele in 1..=alternates {
        let alternate = if alleles == 1 { "." } else { typed::string(&mut names)? };
        visit(
            Variant { chromosome, position, id, reference, alternate },
            Locator { offset, number, allele, alternates },
        );
    }
    Ok(())
}

/// One FORMAT key's vectors, one per person.
#[derive(Clone, Copy)]
struct Block<'a> {
    kind: Type,
    stride: usize,
    bytes: &'a [u8],
}

impl Block<'_> {
    fn of(&self, person: usize) -> &[u8] {
        &self.bytes[person * self.stride..][..self.stride]
    }

    #[inline]
    fn call(&self, person: usize, at: Locator) -> Result<Call, Problem> {
        let mut call = Call::default();
        for element in self.of(person).chunks_exact(self.kind.bytes()) {
            match typed::integer(element) {
                // The lowest bit is the phase, and the others count from 1, with 0 for `.`.
                Element::Value(value) => {
                    call.is_phased = value & 1 == 1;
                    call.push((value as u32 >> 1).checked_sub(1), at)?;
                }
                Element::Missing => call.push(None, at)?,
                Element::Padding => break,
            }
        }
        Ok(call)
    }

    #[inline]
    fn stated_dosage(&self, person: usize, at: Locator) -> Result<Option<f64>, Problem> {
        let mut stated = Stated::default();
        for &element in self.of(person).as_chunks().0 {
            match typed::float(element) {
                Element::Value(value) => stated.push(Some(value.into()), at),
                Element::Missing => stated.push(None, at),
                Element::Padding => break,
            }
        }
        stated.dosage(at)
    }
}

/// The record's GT and DS.
fn find_blocks<'a>(bytes: &'a [u8], header: &Header) -> Result<[Option<Block<'a>>; 2], Problem> {
    let Record { keys, mut blocks, .. } = Record::parse(bytes, header)?;
    let (mut gt, mut ds) = (None, None);
    for _ in 0..keys {
        let key = typed::natural(&mut blocks)?;
        let (kind, length) = typed::descriptor(&mut blocks)?;
        let stride = length * kind.bytes();
        let block = Some(Block { kind, stride, bytes: blocks.bytes(stride * header.people)? });
        let is = |name: &str| header.keys.get(name) == Some(&key);
        match kind {
            Type::Integer(_) if is("GT") => gt = block,
            Type::Float if is("DS") => ds = block,
            _ if stride > 0 && (is("GT") || is("DS")) => {
                return Err(Problem("GT or DS has the wrong type; declare DS as Type=Float and convert the file again".into()));
            }
            _ => {}
        }
    }
    Ok([gt, ds])
}

pub(super) fn read_calls(
    bytes: &[u8],
    header: &Header,
    at: Locator,
    calls: &mut Calls,
) -> Result<(), Problem> {
    let gt = find_blocks(bytes, header)?[0].ok_or_else(no_calls)?;
    (0..header.people).try_for_each(|person| {
        gt.call(person, at).and_then(|call| calls.set(person, &call)).map_err(of_sample(person))
    })
}

pub(super) fn read_dosages(
    bytes: &[u8],
    header: &Header,
    at: Locator,
    values: &mut [f64],
) -> Result<(), Problem> {
    let [gt, ds] = find_blocks(bytes, header)?;
    gt.or(ds).ok_or_else(no_genotypes)?;
    for (person, value) in values.iter_mut().enumerate() {
        let dosage = || {
            let call = gt.map_or(Ok(Call::default()), |block| block.call(person, at))?;
            call.dosage(ds.map_or(Ok(None), |block| block.stated_dosage(person, at))?)
        };
        *value = dosage().map_err(of_sample(person))?;
    }
    Ok(())
}
