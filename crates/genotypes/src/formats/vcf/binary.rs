//! Parses BCF records, which have a part that all samples share and then one block for each FORMAT
//! key.

use std::io::Read;

use super::calls::{HaplotypeCalls, no_calls};
use super::fields::{DsField, ExpectedCopies, FORMAT_KEYS, FieldLayout, GtField, SampleFields};
use super::header::VcfHeader;
use super::of_sample;
use super::samples::{PairKey, SampleVisitor, has_keys};
use super::typed::{self, BcfType, Element};
use crate::error::ParseError;
use crate::formats::{DosageField, Locator, SWAPPED_KEY, VariantVisitor, text};
use crate::input::{ByteCursor, InputStream};
use crate::{Variant, symbolic};

/// Limits the memory that a malformed length can take.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// Reads the next record into `record`: the shared part's length, that part, and the FORMAT blocks.
pub(super) fn read_record(
    stream: &mut InputStream,
    record: &mut Vec<u8>,
) -> Result<(), ParseError> {
    let (shared, own) = (stream.u32()?, stream.u32()?);
    let length = u64::from(shared) + u64::from(own);
    if length > MAX_RECORD_BYTES {
        return Err(ParseError::damaged("the record is too long"));
    }
    record.clear();
    record.extend(shared.to_le_bytes());
    if (stream.take(length).read_to_end(record)? as u64) < length {
        return Err(ParseError::damaged("it ends too soon"));
    }
    Ok(())
}

struct BcfRecord<'a> {
    contig: u32,
    position: u32,
    alleles: u16,
    keys: u8,
    /// The bytes of ID, the alleles, FILTER and INFO.
    names: ByteCursor<'a>,
    blocks: ByteCursor<'a>,
}

impl<'a> BcfRecord<'a> {
    fn parse(bytes: &'a [u8], header: &VcfHeader) -> Result<Self, ParseError> {
        let mut blocks = ByteCursor(bytes);
        let length = blocks.u32()?;
        let mut shared = ByteCursor(blocks.bytes(length as usize)?);
        let (contig, position) = (shared.u32()?, shared.u32()?.cast_signed());
        let position = u32::try_from(i64::from(position) + 1).unwrap_or(0);
        shared.bytes(10)?; // The length on the reference, QUAL, and the number of INFO fields.
        let (alleles, sample_count, keys) = (shared.u16()?, shared.unsigned(3)?, shared.u8()?);
        if sample_count != header.sample_count as u64 || alleles == 0 {
            return Err(ParseError::damaged("the record does not match the header"));
        }
        Ok(Self { contig, position, alleles, keys, names: shared, blocks })
    }
}

pub(super) fn list_record(
    stream: &mut InputStream,
    header: &VcfHeader,
    number: u32,
    bytes: &mut Vec<u8>,
    visit: VariantVisitor,
) -> Result<(), ParseError> {
    let offset = stream.position();
    read_record(stream, bytes)?;
    let BcfRecord { contig, position, alleles, mut names, .. } = BcfRecord::parse(bytes, header)?;
    let chromosome = header
        .contigs
        .get(&contig)
        .ok_or_else(|| ParseError::damaged("the header lacks its contig"))?;
    let (id, reference) = (typed::string(&mut names)?, typed::string(&mut names)?);
    let alternates = (alleles - 1).max(1);
    let next = |_| if alleles == 1 { Ok(".") } else { typed::string(&mut names) };
    let spelt = (0..alternates).map(next).collect::<Result<Vec<_>, _>>()?;
    let [provisional, lengths, end, diploid, swapped] =
        find_info(names, header, ["PR", "SVLEN", "END", crate::DIPLOID_KEY, SWAPPED_KEY])?;
    let integer = |field: Option<InfoField>, place: usize| {
        let (BcfType::Integer(width), bytes) = field? else { return None };
        let element = bytes.chunks_exact(width).nth(place).or(bytes.get(..width))?;
        if let Element::Value(value) = typed::integer(element) { Some(value) } else { None }
    };
    let diploid_people = integer(diploid, 0).map_or(0, i32::unsigned_abs);
    for (allele, alternate) in (1..=alternates).zip(spelt) {
        let length = integer(lengths, usize::from(allele) - 1).map(i32::unsigned_abs);
        let length = length.or_else(|| integer(end, 0)?.unsigned_abs().checked_sub(position));
        let alternate =
            &length.map_or(alternate.into(), |it| symbolic::with_length(alternate, it.into()));
        visit(
            Variant { chromosome, position, id, reference, alternate },
            Locator {
                offset,
                number,
                allele,
                alternates,
                states_ref: provisional.is_none(),
                is_swapped_by_liftover: swapped.is_some(),
                diploid_people,
            },
        );
    }
    Ok(())
}

/// The type and the bytes of one of a record's INFO values.
type InfoField<'a> = (BcfType, &'a [u8]);

/// Finds the values of the `wanted` keys in a record's FILTER and INFO, which `bytes` hold.
fn find_info<'a, const N: usize>(
    mut bytes: ByteCursor<'a>,
    header: &VcfHeader,
    wanted: [&str; N],
) -> Result<[Option<InfoField<'a>>; N], ParseError> {
    let value = |bytes: &mut ByteCursor<'a>| {
        let (kind, length) = typed::descriptor(bytes)?;
        Ok::<_, ParseError>((kind, bytes.bytes(length * kind.bytes())?))
    };
    let (wanted, mut found) = (wanted.map(|name| header.keys.get(name)), [None; N]);
    value(&mut bytes)?;
    while !bytes.0.is_empty() {
        let (key, field) = (typed::natural(&mut bytes)?, value(&mut bytes)?);
        if let Some(place) = wanted.iter().position(|&wanted| wanted == Some(&key)) {
            found[place] = Some(field);
        }
    }
    Ok(found)
}

/// The values of one FORMAT key, as one vector of `stride` bytes for each sample.
#[derive(Clone, Copy)]
struct FormatBlock<'a> {
    kind: BcfType,
    stride: usize,
    bytes: &'a [u8],
}

impl FormatBlock<'_> {
    fn of(&self, sample: usize) -> &[u8] {
        &self.bytes[sample * self.stride..][..self.stride]
    }

    /// Returns whether the sample's one number is 0.
    fn is_zero(&self, sample: usize) -> bool {
        self.kind != BcfType::Text && self.of(sample).iter().all(|&byte| byte == 0)
    }

    #[inline(always)]
    fn call(&self, sample: usize, at: Locator) -> Result<GtField, ParseError> {
        let mut call = GtField::default();
        for element in self.of(sample).chunks_exact(self.kind.bytes()) {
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

    // Left to itself the compiler calls this and `call` for each sample, which slows an import by 75%.
    #[inline(always)]
    fn ds_dosage(&self, sample: usize, at: Locator) -> Result<Option<ExpectedCopies>, ParseError> {
        let mut ds_field = DsField::default();
        for &element in self.of(sample).as_chunks().0 {
            match typed::float(element) {
                Element::Value(value) => ds_field.push(Some(value.into()), at),
                Element::Missing => ds_field.push(None, at),
                Element::Padding => break,
            }
        }
        ds_field.dosage(at)
    }

    /// Replaces `numbers` with the sample's values, and returns them. A header that declares the
    /// wrong type leaves them as text or as integers.
    fn numbers<'a>(
        &self,
        sample: usize,
        numbers: &'a mut Vec<Option<f64>>,
    ) -> Result<&'a [Option<f64>], ParseError> {
        numbers.clear();
        let mut push = |element: Element<f64>| match element {
            Element::Value(value) => numbers.push(Some(value)),
            Element::Missing => numbers.push(None),
            Element::Padding => {}
        };
        let bytes = self.of(sample);
        match self.kind {
            BcfType::Float => {
                bytes.as_chunks().0.iter().for_each(|&one| push(typed::float(one).widened()));
            }
            BcfType::Integer(width) => {
                bytes.chunks_exact(width).for_each(|one| push(typed::integer(one).widened()));
            }
            BcfType::Text => {
                for one in text(bytes)?.trim_end_matches('\0').split(',') {
                    push(typed::number_in_text(one)?);
                }
            }
            BcfType::Empty => {}
        }
        Ok(numbers)
    }
}

/// A record's GT and DS, if each is absent or has its usual form: two bytes, and one float.
#[derive(Clone, Copy)]
struct KeyedBlocks<'a> {
    calls: &'a [[u8; 2]],
    dosages: &'a [[u8; 4]],
}

impl<'a> KeyedBlocks<'a> {
    fn of(layout: &FieldLayout<FormatBlock<'a>>, at: Locator) -> Option<Self> {
        let bytes = |block: Option<FormatBlock<'a>>, kind, stride| match block {
            Some(block) => ((block.kind, block.stride) == (kind, stride)).then_some(block.bytes),
            None => Some(&[][..]),
        };
        let calls = bytes(layout.gt, BcfType::Integer(1), 2)?.as_chunks().0;
        let dosages = bytes(layout.dosage.map(|it| it.1), BcfType::Float, 4)?.as_chunks().0;
        has_keys(at, layout.field(), layout.depth.is_some()).then_some(Self { calls, dosages })
    }

    #[inline(always)]
    fn key(self, sample: usize) -> PairKey {
        const PRESENT: u64 = 1 << 32;
        [
            self.calls.get(sample).map_or(0, |&it| PRESENT | u64::from(u16::from_le_bytes(it))),
            self.dosages.get(sample).map_or(0, |&it| PRESENT | u64::from(u32::from_le_bytes(it))),
        ]
    }
}

/// Finds the blocks that give the record's dosages.
fn find_blocks<'a>(
    bytes: &'a [u8],
    header: &VcfHeader,
) -> Result<FieldLayout<FormatBlock<'a>>, ParseError> {
    let BcfRecord { keys, mut blocks, .. } = BcfRecord::parse(bytes, header)?;
    let mut found = [None; FORMAT_KEYS.len()];
    let wanted = FORMAT_KEYS.map(|name| header.keys.get(name));
    for _ in 0..keys {
        let key = typed::natural(&mut blocks)?;
        let (kind, length) = typed::descriptor(&mut blocks)?;
        let stride = length * kind.bytes();
        let block =
            Some(FormatBlock { kind, stride, bytes: blocks.bytes(stride * header.sample_count)? });
        match (wanted.iter().position(|&wanted| wanted == Some(&key)), kind) {
            (Some(place @ 0), BcfType::Integer(_)) | (Some(place @ 1..), BcfType::Float) => {
                found[place] = block;
            }
            (Some(place @ 2..), _) if stride > 0 => found[place] = block,
            (Some(0 | 1), _) if stride > 0 => {
                return Err(ParseError("GT or DS has the wrong type; declare DS as Type=Float and convert the file again".into()));
            }
            _ => {}
        }
    }
    Ok(FieldLayout::new(found))
}

pub(super) fn read_calls(
    bytes: &[u8],
    header: &VcfHeader,
    at: Locator,
    calls: &mut HaplotypeCalls,
) -> Result<(), ParseError> {
    let gt = find_blocks(bytes, header)?.gt.ok_or_else(no_calls)?;
    (0..header.sample_count).try_for_each(|sample| {
        gt.call(sample, at).and_then(|call| calls.set(sample, &call)).map_err(of_sample(sample))
    })
}

/// Visits each sample's fields. Returns the field of the dosages, if the record has one.
pub(super) fn read_fields(
    bytes: &[u8],
    header: &VcfHeader,
    at: Locator,
    visitor: &mut impl SampleVisitor,
) -> Result<Option<DosageField>, ParseError> {
    let (layout, mut numbers) = (find_blocks(bytes, header)?, Vec::new());
    let keyed = KeyedBlocks::of(&layout, at);
    let mut read = |sample, visitor: &mut _, key| {
        let mut fields = SampleFields {
            gt: layout.gt.map_or(Ok(GtField::default()), |block| block.call(sample, at))?,
            dosage: match layout.dosage {
                Some((DosageField::Ds, block)) => block.ds_dosage(sample, at)?,
                Some((field, block)) => {
                    ExpectedCopies::of(field, block.numbers(sample, &mut numbers)?, at)?
                }
                None => None,
            },
            ..SampleFields::default()
        };
        if fields.dosage.is_none() {
            for (field, block) in layout.unused.iter().flatten() {
                let values = block.numbers(sample, &mut numbers)?;
                fields.has_other_field |= ExpectedCopies::is_given(*field, values, at);
            }
            fields.has_no_reads = layout.depth.is_some_and(|block| block.is_zero(sample));
        }
        SampleVisitor::visit(visitor, sample, &fields, key)
    };
    for sample in 0..header.sample_count {
        let key = keyed.map(|blocks| blocks.key(sample));
        if !key.is_some_and(|key| visitor.recall(sample, key)) {
            read(sample, visitor, key).map_err(of_sample(sample))?;
        }
    }
    Ok(layout.field())
}
