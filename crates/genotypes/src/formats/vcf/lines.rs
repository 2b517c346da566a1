//! Parses the records of a text VCF.

use super::calls::{HaplotypeCalls, no_calls};
use super::fields::{DsField, ExpectedCopies, FORMAT_KEYS, FieldLayout, GtField, SampleFields};
use super::header::VcfHeader;
use super::of_sample;
use super::samples::{PairKey, SampleVisitor, has_keys};
use crate::Variant;
use crate::error::ParseError;
use crate::formats::{DosageField, Locator, VariantVisitor, parse_position, text, visit_alleles};
use crate::input::{Compression, InputStream};

pub(super) fn list_record(
    stream: &mut InputStream,
    compression: Compression,
    number: u32,
    line: &mut Vec<u8>,
    visit: VariantVisitor,
) -> Result<(), ParseError> {
    let offset = stream.position();
    stream.line(line)?;
    if line.trim_ascii().is_empty() {
        return Ok(());
    } else if !line.ends_with(b"\n") && compression == Compression::Plain {
        // A compressed file has an end mark, which shows that it is whole.
        return Err(ParseError(
            "the last line has no line break, so its last value may be cut short; if the file is whole, add one".into(),
        ));
    }
    let [chromosome, position, id, reference, alternate, _, _, info, ..] = columns(line)?;
    let variant = Variant {
        chromosome: text(chromosome)?,
        position: parse_position(text(position)?)?,
        id: text(id)?,
        reference: text(reference)?,
        alternate: text(alternate)?,
    };
    visit_alleles(variant, info, offset, number, visit)
}

/// Splits a line into its nine fixed columns, and all the samples' columns as a tenth.
fn columns(line: &[u8]) -> Result<[&[u8]; 10], ParseError> {
    let columns: Vec<_> = line.trim_ascii_end().splitn(10, |&byte| byte == b'\t').collect();
    columns.try_into().map_err(|_| ParseError::damaged("too few tab-separated columns"))
}

/// Visits each sample's fields. Returns the field of the dosages, if FORMAT has one.
pub(super) fn read_fields(
    line: &[u8],
    header: &VcfHeader,
    at: Locator,
    visitor: &mut impl SampleVisitor,
) -> Result<Option<DosageField>, ParseError> {
    let [.., format, sample_columns] = columns(line)?;
    let layout = FieldLayout::new(FORMAT_KEYS.map(|key| position_in(format, key)));
    let roles = FieldRoles::new(&layout);
    if layout.field().is_some() {
        let has_keys = has_keys(at, layout.field(), layout.depth.is_some());
        for_each_sample(sample_columns, header.sample_count, |sample, scanner| {
            let keyed = if has_keys { scanner.key(&roles) } else { None };
            match keyed {
                Some((key, next)) if visitor.recall(sample, key) => scanner.next = next,
                _ => visitor.visit(sample, &scanner.sample(&roles, at)?, keyed.map(|it| it.0))?,
            }
            Ok(())
        })?;
    }
    Ok(layout.field())
}

fn position_in(format: &[u8], key: &str) -> Option<usize> {
    format.split(|&byte| byte == b':').position(|other| other == key.as_bytes())
}

pub(super) fn read_calls(
    line: &[u8],
    at: Locator,
    calls: &mut HaplotypeCalls,
) -> Result<(), ParseError> {
    let [.., format, sample_columns] = columns(line)?;
    if format == b"GT" && at.allele == 1 && read_plain_calls(sample_columns, calls.alleles) {
        return Ok(());
    }
    let gt = position_in(format, "GT").ok_or_else(no_calls)?;
    let roles = FieldRoles::new(&FieldLayout::new([Some(gt), None, None, None, None]));
    for_each_sample(sample_columns, calls.alleles.len(), |sample, scanner| {
        calls.set(sample, &scanner.sample(&roles, at)?.gt)
    })
}

/// The fast path for a reference panel's usual line, on which every call is `0|0`, `0|1`, `1|0` or
/// `1|1`. Returns `false` for any other line.
fn read_plain_calls(sample_columns: &[u8], alleles: &mut [[u8; 2]]) -> bool {
    let (whole, &[a, bar, b]) = sample_columns.as_chunks::<4>() else { return false };
    let (last, mut mismatches) = ([a, bar, b, b'\t'], 0);
    let mut read = |pair: &mut [u8; 2], call: &[u8; 4]| {
        let call = u32::from_le_bytes(*call) ^ u32::from_le_bytes(*b"0|0\t");
        mismatches |= call & !0x0001_0001;
        *pair = [call as u8, (call >> 16) as u8];
    };
    let Some((last_pair, pairs)) =
        alleles.split_last_mut().filter(|(_, pairs)| pairs.len() == whole.len())
    else {
        return false;
    };
    pairs.iter_mut().zip(whole).for_each(|(pair, call)| read(pair, call));
    read(last_pair, &last);
    mismatches == 0
}

#[inline]
fn for_each_sample(
    sample_columns: &[u8],
    sample_count: usize,
    mut read: impl FnMut(usize, &mut SampleScanner) -> Result<(), ParseError>,
) -> Result<(), ParseError> {
    let mut scanner = SampleScanner { bytes: sample_columns, next: 0, numbers: Vec::new() };
    for sample in 0..sample_count {
        if scanner.next > sample_columns.len() {
            return Err(ParseError::damaged(format!(
                "it has {sample} samples, and the header {sample_count}"
            )));
        }
        read(sample, &mut scanner).map_err(of_sample(sample))?;
    }
    if scanner.next <= sample_columns.len() {
        return Err(ParseError::damaged(format!(
            "it has more samples than the header's {sample_count}"
        )));
    }
    Ok(())
}

/// What one of a sample's colon-separated fields is read for.
#[derive(Clone, Copy)]
enum FieldRole {
    Call,
    Dosage(DosageField),
    Unused(DosageField),
    Depth,
    Skipped,
}

/// The role of each of a record's fields, up to the last that has one.
struct FieldRoles {
    each: Vec<FieldRole>,
    /// The number of fields that are read even if the sample has a dosage.
    always_read: usize,
    /// Whether a sample without a dosage has more to read.
    has_more: bool,
}

impl FieldRoles {
    fn new(layout: &FieldLayout<usize>) -> Self {
        let used = [
            layout.gt.map(|position| (position, FieldRole::Call)),
            layout.dosage.map(|(field, position)| (position, FieldRole::Dosage(field))),
            layout.depth.map(|position| (position, FieldRole::Depth)),
        ];
        let unused = layout.unused.map(|it| it.map(|(field, at)| (at, FieldRole::Unused(field))));
        let mut roles = Vec::new();
        for (position, role) in used.into_iter().chain(unused).flatten() {
            roles.resize(roles.len().max(position + 1), FieldRole::Skipped);
            roles[position] = role;
        }
        let always_read = layout.gt.max(layout.dosage.map(|it| it.1)).map_or(0, |last| last + 1);
        Self {
            each: roles,
            always_read,
            has_more: layout.depth.is_some() || layout.unused[0].is_some(),
        }
    }
}

/// Parses the samples' columns of one line, byte by byte.
struct SampleScanner<'a> {
    bytes: &'a [u8],
    next: usize,
    /// The values of the last HDS or GP field.
    numbers: Vec<Option<f64>>,
}

impl SampleScanner<'_> {
    /// Returns the next byte. The end of the line reads as a tab.
    fn peek(&self) -> u8 {
        self.bytes.get(self.next).copied().unwrap_or(b'\t')
    }

    fn accept(&mut self, byte: u8) -> bool {
        let found = self.peek() == byte;
        self.next += usize::from(found);
        found
    }

    fn at_any(&self, stops: &[u8]) -> bool {
        stops.contains(&self.peek())
    }

    fn skip_to(&mut self, is_stop: impl Fn(u8) -> bool) {
        while self.peek() != b'\t' && !is_stop(self.peek()) {
            self.next += 1;
        }
    }

    /// Appends decimal digits to `value`, and returns their number. More than 19 can wrap round.
    fn digits(&mut self, value: &mut u64) -> usize {
        let start = self.next;
        while self.peek().is_ascii_digit() {
            *value = value.wrapping_mul(10).wrapping_add(u64::from(self.peek() - b'0'));
            self.next += 1;
        }
        self.next - start
    }

    /// Returns the eight bytes from `place` on, lowest first. There are none near the end of the line.
    #[inline(always)]
    fn word(&self, place: usize) -> Option<u64> {
        Some(u64::from_le_bytes(*self.bytes.get(place..)?.first_chunk()?))
    }

    /// Returns the place of the first of these `stops` from `place` on, unless it is near the end of the line.
    #[inline(always)]
    fn find<const N: usize>(&self, mut place: usize, stops: [u8; N]) -> Option<usize> {
        const ONES: u64 = u64::MAX / 255;
        loop {
            let (word, mut found) = (self.word(place)?, 0);
            for stop in stops {
                // The lowest byte that is zero gets its top bit set, and no lower one does (Mycroft's trick).
                let differences = word ^ (ONES * u64::from(stop));
                found |= differences.wrapping_sub(ONES) & !differences & ONES << 7;
            }
            if found != 0 {
                return Some(place + found.trailing_zeros() as usize / 8);
            }
            place += 8;
        }
    }

    /// Returns the key of the next sample, and the start of the one after. Each part of the key is a field with
    /// the byte that ends it. There is no key if a field is long or left out.
    #[inline(always)]
    fn key(&self, roles: &FieldRoles) -> Option<(PairKey, usize)> {
        let (mut key, mut start, mut has_ended) = ([0; 2], self.next, false);
        for role in &roles.each[..roles.always_read] {
            let end = self.find(start, *b":\t").filter(|_| !has_ended)?;
            let part =
                || Some(self.word(start)? & u64::MAX >> (8 * 7_usize.checked_sub(end - start)?));
            match role {
                FieldRole::Call => key[0] = part()?,
                FieldRole::Dosage(_) => key[1] = part()?,
                _ => {}
            }
            (start, has_ended) = (end + 1, self.bytes[end] == b'\t');
        }
        Some((key, if has_ended { start } else { self.find(start, *b"\t")? + 1 }))
    }

    /// Reads one sample's column and the tab after it. Trailing fields may be left out.
    #[inline]
    fn sample(&mut self, roles: &FieldRoles, at: Locator) -> Result<SampleFields, ParseError> {
        let (mut fields, start) = (SampleFields::default(), self.next);
        for &role in &roles.each[..roles.always_read] {
            match role {
                FieldRole::Call => fields.gt = self.call(at)?,
                FieldRole::Dosage(DosageField::Ds) => fields.dosage = self.ds_dosage(at)?,
                FieldRole::Dosage(field) => {
                    fields.dosage = ExpectedCopies::of(field, self.numbers()?, at)?;
                }
                _ => self.skip_to(|byte| byte == b':'),
            }
            if !self.accept(b':') {
                break;
            }
        }
        if roles.has_more && fields.dosage.is_none() {
            self.next = start;
            self.read_other_fields(roles, at, &mut fields)?;
        }
        self.skip_to(|_| false);
        self.next += 1;
        Ok(fields)
    }

    /// Reads the DP and the unused dosage fields of a sample that has no dosage.
    fn read_other_fields(
        &mut self,
        roles: &FieldRoles,
        at: Locator,
        fields: &mut SampleFields,
    ) -> Result<(), ParseError> {
        for &role in &roles.each {
            match role {
                FieldRole::Unused(field) => {
                    fields.has_other_field |= ExpectedCopies::is_given(field, self.numbers()?, at);
                }
                FieldRole::Depth => fields.has_no_reads = self.accept(b'0') && self.at_any(b":\t"),
                _ => {}
            }
            self.skip_to(|byte| byte == b':');
            if !self.accept(b':') {
                break;
            }
        }
        Ok(())
    }

    /// Parses the comma-separated numbers of one field.
    fn numbers(&mut self) -> Result<&[Option<f64>], ParseError> {
        self.numbers.clear();
        loop {
            let number = self.number()?;
            self.numbers.push(number);
            if !self.accept(b',') {
                return Ok(&self.numbers);
            }
        }
    }

    fn call(&mut self, at: Locator) -> Result<GtField, ParseError> {
        let malformed = || ParseError("GT is not a genotype such as 0/1; fix it".into());
        let mut call = GtField::default();
        // Since VCF 4.4 the first allele may have a phase mark too.
        let _ = self.accept(b'|') || self.accept(b'/');
        loop {
            let mut allele = 0;
            match self.digits(&mut allele) {
                0 if self.accept(b'.') => call.push(None, at)?,
                1..=9 => call.push(Some(allele as u32), at)?,
                _ => return Err(malformed()),
            }
            if !matches!(self.peek(), b'|' | b'/') {
                return if self.at_any(b":\t") { Ok(call) } else { Err(malformed()) };
            }
            call.is_phased = self.peek() == b'|';
            self.next += 1;
        }
    }

    fn ds_dosage(&mut self, at: Locator) -> Result<Option<ExpectedCopies>, ParseError> {
        let mut ds_field = DsField::default();
        loop {
            ds_field.push(self.number()?, at);
            if !self.accept(b',') {
                return ds_field.dosage(at);
            }
        }
    }

    /// Parses a number, or returns `None` for a missing value. Short decimals take a fast path
    /// (Clinger, "How to read floating point numbers accurately", 1990).
    #[inline]
    fn number(&mut self) -> Result<Option<f64>, ParseError> {
        const POWERS_OF_TEN: [f64; 8] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];
        let (start, mut digits) = (self.next, 0);
        let whole = self.digits(&mut digits);
        let decimals = if self.accept(b'.') { self.digits(&mut digits) } else { 0 };
        if whole + decimals < POWERS_OF_TEN.len() && matches!(self.peek(), b':' | b',' | b'\t') {
            // Both are exact, so the quotient is the double nearest to the decimal.
            return Ok((whole + decimals > 0).then(|| digits as f64 / POWERS_OF_TEN[decimals]));
        }
        self.skip_to(|byte| byte == b':' || byte == b',');
        let value = text(&self.bytes[start..self.next])?.parse::<f64>();
        let value = value.map_err(|_| {
            ParseError("a dosage or probability is not a number; fix it, or write `.`".into())
        })?;
        Ok(Some(value).filter(|value| !value.is_nan()))
    }
}
