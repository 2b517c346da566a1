//! Encodes one variant's dosages as a record.

use super::bitmap::{Packable, count};
use super::simd::with_avx2;
use super::{
    MIN_SAMPLES_PER_SPARSE_ENTRY, RecordStats, fill_codes, fill_floats, form, gaps, literal_form,
};
use crate::{Dosages, MISSING};

const OUT_OF_RANGE: &str = "a dosage is not between 0 and 2";
const HEADER_BYTES: usize = 6;
/// A bitmap is written if at least one value in this many equals its fill value.
///
/// A bitmap costs one bit for every value, and saves 8 to 16 bits for each that it removes. The
/// value was derived from those sizes, and is part of the format.
const MAX_VALUES_PER_FILL: usize = 12;

/// Encodes records, and reuses its buffers from one variant to the next.
#[derive(Default)]
pub(crate) struct RecordEncoder {
    codes: Vec<u16>,
    indices: Vec<u32>,
    mask: Vec<u8>,
}

impl RecordEncoder {
    /// Appends a variant's record to `out`, or says why the dosages are invalid.
    pub(crate) fn encode(
        &mut self,
        dosages: &Dosages,
        out: &mut Vec<u8>,
    ) -> Result<RecordStats, &'static str> {
        match dosages {
            Dosages::Dense { codes, denominator } => {
                self.codes.clone_from(codes);
                self.encode_dense(*denominator, out)
            }
            Dosages::Sparse { sample_count, base, indices, codes, denominator } => {
                if indices.len() != codes.len()
                    || !indices.is_sorted_by(|a, b| a < b)
                    || indices.last() >= Some(sample_count)
                {
                    return Err("the samples of a sparse variant are not ascending, one per code");
                }
                self.encode_sparse(*sample_count as usize, *base, indices, codes, *denominator, out)
            }
            Dosages::Float(values) => match Dosages::quantise(values) {
                Some(quantised) => self.encode(&quantised, out),
                None => encode_floats(values, out),
            },
        }
    }

    fn encode_sparse(
        &mut self,
        sample_count: usize,
        base: u16,
        indices: &[u32],
        codes: &[u16],
        denominator: u16,
        out: &mut Vec<u8>,
    ) -> Result<RecordStats, &'static str> {
        check_range(codes, denominator)?;
        self.codes.clear();
        // So few listed samples cannot move the mean across 1, so `base` is the major homozygote.
        let few = sample_count > 0 && indices.len() * MIN_SAMPLES_PER_SPARSE_ENTRY <= sample_count;
        if few && (base == 0 || base == 2 * denominator) {
            self.indices.clear();
            for (&sample, &code) in indices.iter().zip(codes).filter(|&(_, &code)| code != base) {
                self.indices.push(sample);
                self.codes.push(code);
            }
            return Ok(self.write_codes(
                Some(sample_count),
                (base / denominator) as u8,
                denominator,
                out,
            ));
        }
        self.codes.resize(sample_count, base);
        for (&sample, &code) in indices.iter().zip(codes) {
            self.codes[sample as usize] = code;
        }
        self.encode_dense(denominator, out)
    }

    /// Encodes `self.codes`, which holds a code for every sample.
    fn encode_dense(
        &mut self,
        denominator: u16,
        out: &mut Vec<u8>,
    ) -> Result<RecordStats, &'static str> {
        check_range(&self.codes, denominator)?;
        let sample_count = self.codes.len();
        let homozygote = major_homozygote(&self.codes, denominator);
        let base = u16::from(homozygote) * denominator;
        if count(&self.codes, |code| code != base) * MIN_SAMPLES_PER_SPARSE_ENTRY > sample_count {
            return Ok(self.write_codes(None, homozygote, denominator, out));
        }
        self.mask.clear();
        self.mask.resize(sample_count.div_ceil(64) * 8, 0);
        let kept = u16::pack(&mut self.codes, base, &mut self.mask);
        self.codes.truncate(kept);
        self.indices.clear();
        for (first, &word) in (0..).step_by(64).zip(self.mask.as_chunks().0) {
            let mut bits = u64::from_le_bytes(word);
            while bits != 0 {
                self.indices.push(first + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        Ok(self.write_codes(Some(sample_count), homozygote, denominator, out))
    }

    /// Writes the record for `self.codes`.
    ///
    /// For a sparse record, `sparse_among` is the number of samples and the codes are those of
    /// `self.indices`. Otherwise there is a code for every sample.
    fn write_codes(
        &mut self,
        sparse_among: Option<usize>,
        homozygote: u8,
        denominator: u16,
        out: &mut Vec<u8>,
    ) -> RecordStats {
        let fills = fill_codes(homozygote, denominator);
        let (base, half) = (fills[0], denominator.div_ceil(2));
        let carriers = count(&self.codes, |code| (code != MISSING) & (code.abs_diff(base) >= half));
        let missing = count(&self.codes, |code| code == MISSING) as u32;
        let start = out.len();
        out.resize(start + HEADER_BYTES, 0);
        if let Some(sample_count) = sparse_among {
            gaps::write(&self.indices, sample_count, out);
        }
        let (bitmaps, uniform) = write_bitmaps(&mut self.codes, fills, out);
        let denominator = reduce(&mut self.codes, denominator);
        let literals = uniform.unwrap_or_else(|| {
            if 2 * denominator < u16::from(u8::MAX) {
                out.extend(self.codes.iter().map(|&code| code as u8));
                return literal_form::BYTES;
            }
            out.extend_from_slice(bytemuck::cast_slice(&self.codes));
            literal_form::WORDS
        });
        let form = if sparse_among.is_some() { form::SPARSE } else { form::DENSE };
        let [low, high] = denominator.to_le_bytes();
        out[start..][..HEADER_BYTES]
            .copy_from_slice(&[form, homozygote, bitmaps, literals, low, high]);
        RecordStats { carriers: carriers as u32, missing, major_homozygote: homozygote }
    }
}

fn check_range(codes: &[u16], denominator: u16) -> Result<(), &'static str> {
    if !(1..=Dosages::MAX_DENOMINATOR).contains(&denominator) {
        return Err("the denominator is not between 1 and 32,767");
    }
    // Adding one wraps MISSING round to zero, so that one comparison covers it too.
    let limit = 2 * denominator + 1;
    let excess = |code: u16| code.wrapping_add(1).saturating_sub(limit);
    let excess = with_avx2(|| codes.iter().fold(0, |any, &code| any | excess(code)));
    if excess == 0 { Ok(()) } else { Err(OUT_OF_RANGE) }
}

fn major_homozygote(codes: &[u16], denominator: u16) -> u8 {
    let block_sum =
        |block: &[u16]| block.iter().fold(0u32, |sum, &code| sum.wrapping_add(code.into()));
    let sum: u64 =
        codes.chunks(1 << 15).map(|block| u64::from(with_avx2(|| block_sum(block)))).sum();
    let missing = count(codes, |code| code == MISSING) as u64;
    let called = codes.len() as u64 - missing;
    if sum - missing * u64::from(MISSING) <= called * u64::from(denominator) { 0 } else { 2 }
}

/// Writes each bitmap that saves space, and leaves the literals in `values`.
///
/// Returns the header's `bitmaps` byte. If all the literals equal one fill value, it also returns
/// that value's number, and empties `values`.
fn write_bitmaps<T: Packable>(
    values: &mut Vec<T>,
    fills: [T; 4],
    out: &mut Vec<u8>,
) -> (u8, Option<u8>) {
    let mut bitmaps = 0;
    for (bitmap, fill) in (0..).zip(fills) {
        let taken = count(values, |value| value == fill);
        if taken == values.len() {
            values.clear();
            return (bitmaps, Some(bitmap));
        } else if taken * MAX_VALUES_PER_FILL >= values.len() {
            out.extend(((values.len() - taken) as u32).to_le_bytes());
            let start = out.len();
            out.resize(start + values.len().div_ceil(8), 0);
            let kept = T::pack(values, fill, &mut out[start..]);
            values.truncate(kept);
            bitmaps |= 1 << bitmap;
        }
    }
    (bitmaps, None)
}

/// Divides the codes and the denominator by their greatest common divisor, and returns the new
/// denominator.
fn reduce(codes: &mut [u16], denominator: u16) -> u16 {
    let mut divisor = denominator;
    for block in codes.chunks(256) {
        let by = Divisor::new(divisor);
        if count(block, |code| (code != MISSING) & (by.divide(code) * divisor != code)) > 0 {
            divisor = block
                .iter()
                .filter(|&&code| code != MISSING)
                .fold(divisor, |d, &code| gcd(d, code));
        }
        if divisor == 1 {
            return denominator;
        }
    }
    let by = Divisor::new(divisor);
    codes
        .iter_mut()
        .for_each(|code| *code = if *code == MISSING { MISSING } else { by.divide(*code) });
    denominator / divisor
}

/// Divides by multiplying with a 32-bit reciprocal, which is exact for 16-bit numbers (Lemire,
/// Kaser and Kurz, "Faster remainder by direct computation", 2019).
struct Divisor(u64);

impl Divisor {
    fn new(divisor: u16) -> Self {
        Self((1u64 << 32).div_ceil(divisor.into()))
    }

    fn divide(&self, code: u16) -> u16 {
        ((u64::from(code) * self.0) >> 32) as u16
    }
}

fn gcd(a: u16, b: u16) -> u16 {
    if b == 0 || a == 1 { a } else { gcd(b, a % b) }
}

fn encode_floats(values: &[f64], out: &mut Vec<u8>) -> Result<RecordStats, &'static str> {
    if count(values, |value| !value.is_nan() && !(0.0..=2.0).contains(&value)) > 0 {
        return Err(OUT_OF_RANGE);
    }
    let excess: f64 =
        values.iter().map(|value| if value.is_nan() { 0.0 } else { value - 1.0 }).sum();
    let homozygote = if excess <= 0.0 { 0 } else { 2 };
    let carriers = count(values, |value| (value - f64::from(homozygote)).abs() >= 0.5);
    // All NaNs become one NaN, and -0 becomes 0, so that equal dosages have equal bits.
    let canonical = |&value: &f64| if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits();
    let mut bits: Vec<u64> = values.iter().map(canonical).collect();
    let start = out.len();
    out.resize(start + HEADER_BYTES, 0);
    let (bitmaps, uniform) = write_bitmaps(&mut bits, fill_floats(homozygote), out);
    let literals =
        uniform.unwrap_or_else(|| write_float_literals(bytemuck::cast_slice(&bits), out));
    out[start..][..HEADER_BYTES].copy_from_slice(&[
        form::FLOAT,
        homozygote,
        bitmaps,
        literals,
        1,
        0,
    ]);
    let missing = count(values, f64::is_nan) as u32;
    Ok(RecordStats { carriers: carriers as u32, missing, major_homozygote: homozygote })
}

/// Writes the literals in the narrowest form that loses nothing, and returns that form.
fn write_float_literals(values: &[f64], out: &mut Vec<u8>) -> u8 {
    let is_lossless =
        |round_trip: fn(f64) -> f64| values.iter().all(|&v| v.is_nan() || round_trip(v) == v);
    let single = |value: f64| if value.is_nan() { f32::NAN } else { value as f32 }.to_le_bytes();
    if is_lossless(|value| f64::from(value as f32)) {
        out.extend(values.iter().flat_map(|&value| single(value)));
        literal_form::SINGLES
    } else if is_lossless(|value| 2.0 - f64::from((2.0 - value) as f32)) {
        out.extend(values.iter().flat_map(|&value| single(2.0 - value)));
        literal_form::SWAPPED_SINGLES
    } else {
        out.extend_from_slice(bytemuck::cast_slice(values));
        literal_form::DOUBLES
    }
}
