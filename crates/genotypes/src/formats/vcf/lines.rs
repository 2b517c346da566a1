//! The records of a text VCF.

use super::haplotypes::{Calls, no_calls};
use super::{Call, Stated, no_genotypes, of_sample};
use crate::Variant;
use crate::error::Problem;
use crate::formats::{Locator, Visitor, parse_position, text, visit_alleles};
use crate::input::Stream;

pub(super) fn list_record(
    stream: &mut Stream,
    number: u32,
    line: &mut Vec<u8>,
    visit: Visitor,
) -> Result<(), Problem> {
    let offset = stream.position();
    stream.line(line)?;
    if line.trim_ascii().is_empty() {
        return Ok(());
    } else if !line.ends_with(b"\n") {
        return Err(Problem::damaged("the last line has no line break"));
    }
    let [chromosome, position, id, reference, alternate, ..] = columns(line)?;
    let variant = Variant {
        chromosome: text(chromosome)?,
        position: parse_position(text(position)?)?,
        id: text(id)?,
        reference: text(reference)?,
        alternate: text(alternate)?,
    };
    visit_alleles(variant, offset, number, visit)
}

/// The nine fixed columns, and then all the people's as one.
fn columns(line: &[u8]) -> Result<[&[u8]; 10], Problem> {
    let columns: Vec<_> = line.trim_ascii_end().splitn(10, |&byte| byte == b'\t').collect();
    columns.try_into().map_err(|_| Problem::damaged("too few tab-separated columns"))
}

pub(super) fn read_dosages(line: &[u8], at: Locator, values: &mut [f64]) -> Result<(), Problem> {
    let [.., format, samples] = columns(line)?;
    let place_of = |key: &[u8]| format.split(|&byte| byte == b':').position(|other| other == key);
    let (gt, ds) = (place_of(b"GT"), place_of(b"DS"));
    let places = Places { gt, ds, last: gt.max(ds).ok_or_else(no_genotypes)? };
    for_each_sample(samples, values.len(), |person, scanner| {
        let (call, stated) = scanner.sample(&places, at)?;
        values[person] = call.dosage(stated)?;
        Ok(())
    })
}

pub(super) fn read_calls(line: &[u8], at: Locator, calls: &mut Calls) -> Result<(), Problem> {
    let [.., format, samples] = columns(line)?;
    if format == b"GT" && at.allele == 1 && read_plain_calls(samples, calls.alleles) {
        return Ok(());
    }
    let gt =
        format.split(|&byte| byte == b':').position(|key| key == b"GT").ok_or_else(no_calls)?;
    let places = Places { gt: Some(gt), ds: None, last: gt };
    for_each_sample(samples, calls.alleles.len(), |person, scanner| {
        calls.set(person, &scanner.sample(&places, at)?.0)
    })
}

/// The usual line of a panel, on which every call is 0|0, 0|1, 1|0 or 1|1. Gives `false` for any other.
fn read_plain_calls(samples: &[u8], alleles: &mut [[u8; 2]]) -> bool {
    let (whole, &[a, bar, b]) = samples.as_chunks::<4>() else { return false };
    let (last, mut strays) = ([a, bar, b, b'\t'], 0);
    let mut read = |pair: &mut [u8; 2], call: &[u8; 4]| {
        let call = u32::from_le_bytes(*call) ^ u32::from_le_bytes(*b"0|0\t");
        strays |= call & !0x0001_0001;
        *pair = [call as u8, (call >> 16) as u8];
    };
    let Some((last_pair, pairs)) =
        alleles.split_last_mut().filter(|(_, pairs)| pairs.len() == whole.len())
    else {
        return false;
    };
    pairs.iter_mut().zip(whole).for_each(|(pair, call)| read(pair, call));
    read(last_pair, &last);
    strays == 0
}

#[inline]
fn for_each_sample(
    samples: &[u8],
    people: usize,
    mut read: impl FnMut(usize, &mut Scanner) -> Result<(), Problem>,
) -> Result<(), Problem> {
    let mut scanner = Scanner { bytes: samples, next: 0 };
    for person in 0..people {
        if scanner.next > samples.len() {
            return Err(Problem::damaged(format!(
                "it has {person} samples, and the header {people}"
            )));
        }
        read(person, &mut scanner).map_err(of_sample(person))?;
    }
    if scanner.next <= samples.len() {
        return Err(Problem::damaged(format!("it has more samples than the header's {people}")));
    }
    Ok(())
}

/// Which of a person's colon-separated fields we need.
struct Places {
    gt: Option<usize>,
    ds: Option<usize>,
    last: usize,
}

struct Scanner<'a> {
    bytes: &'a [u8],
    next: usize,
}

impl Scanner<'_> {
    /// The end of the line reads as one more tab.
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

    /// Appends digits to `value`, and gives their count. More than 19 overflow.
    fn digits(&mut self, value: &mut u64) -> usize {
        let start = self.next;
        while self.peek().is_ascii_digit() {
            *value = value.wrapping_mul(10).wrapping_add(u64::from(self.peek() - b'0'));
            self.next += 1;
        }
        self.next - start
    }

    /// Reads one person's column and the tab after it. Trailing fields may be left out.
    #[inline]
    fn sample(&mut self, places: &Places, at: Locator) -> Result<(Call, Option<f64>), Problem> {
        let (mut call, mut stated) = (Call::default(), None);
        for place in 0..=places.last {
            if Some(place) == places.gt {
                call = self.call(at)?;
            } else if Some(place) == places.ds {
                stated = self.stated_dosage(at)?;
            } else {
                self.skip_to(|byte| byte == b':');
            }
            if !self.accept(b':') {
                break;
            }
        }
        self.skip_to(|_| false);
        self.next += 1;
        Ok((call, stated))
    }

    fn call(&mut self, at: Locator) -> Result<Call, Problem> {
        let malformed = || Problem("GT is not a genotype such as 0/1; mend it".into());
        let mut call = Call::default();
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

    fn stated_dosage(&mut self, at: Locator) -> Result<Option<f64>, Problem> {
        let mut stated = Stated::default();
        loop {
            stated.push(self.number()?, at);
            if !self.accept(b',') {
                return stated.dosage(at);
            }
        }
    }

    #[inline]
    fn number(&mut self) -> Result<Option<f64>, Problem> {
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
        let value =
            value.map_err(|_| Problem("DS is not a number; mend it, or write `.`".into()))?;
        Ok(Some(value).filter(|value| !value.is_nan()))
    }
}
