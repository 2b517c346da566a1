use super::layers::{Value, count};
use super::simd::widely;
use super::{SPARSE_ONE_IN, Tally, form, gaps, layer_codes, layer_reals, tail};
use crate::{Dosages, MISSING};

const OUT_OF_RANGE: &str = "a dosage is not between 0 and 2";
const HEADER_BYTES: usize = 6;
/// A layer costs a bit for every value, and saves 8 to 16 for each that it takes.
const PEEL_ONE_IN: usize = 12;

/// Buffers that are reused from one variant to the next.
#[derive(Default)]
pub(crate) struct Encoder {
    codes: Vec<u16>,
    at: Vec<u32>,
    mask: Vec<u8>,
}

impl Encoder {
    /// Appends the record to `out`.
    pub fn encode(&mut self, dosages: &Dosages, out: &mut Vec<u8>) -> Result<Tally, &'static str> {
        match dosages {
            Dosages::Dense { codes, denominator } => {
                self.codes.clone_from(codes);
                self.encode_dense(*denominator, out)
            }
            Dosages::Sparse { sample_count: people, base, indices: at, codes, denominator } => {
                if at.len() != codes.len()
                    || !at.is_sorted_by(|a, b| a < b)
                    || at.last() >= Some(people)
                {
                    return Err("the people of a sparse variant are not ascending, one per code");
                }
                self.encode_sparse(*people as usize, *base, at, codes, *denominator, out)
            }
            Dosages::Float(values) => match Dosages::on_grid(values) {
                Some(gridded) => self.encode(&gridded, out),
                None => encode_real(values, out),
            },
        }
    }

    fn encode_sparse(
        &mut self,
        people: usize,
        base: u16,
        at: &[u32],
        codes: &[u16],
        denominator: u16,
        out: &mut Vec<u8>,
    ) -> Result<Tally, &'static str> {
        check_range(codes, denominator)?;
        self.codes.clear();
        // So few others cannot move the mean across 1.
        let few = people > 0 && at.len() * SPARSE_ONE_IN <= people;
        if few && (base == 0 || base == 2 * denominator) {
            self.at.clear();
            for (&person, &code) in at.iter().zip(codes).filter(|&(_, &code)| code != base) {
                self.at.push(person);
                self.codes.push(code);
            }
            return Ok(self.write_codes(
                Some(people),
                (base / denominator) as u8,
                denominator,
                out,
            ));
        }
        self.codes.resize(people, base);
        for (&person, &code) in at.iter().zip(codes) {
            self.codes[person as usize] = code;
        }
        self.encode_dense(denominator, out)
    }

    /// Takes everyone's codes from `self.codes`.
    fn encode_dense(&mut self, denominator: u16, out: &mut Vec<u8>) -> Result<Tally, &'static str> {
        check_range(&self.codes, denominator)?;
        let people = self.codes.len();
        let homozygote = major_homozygote(&self.codes, denominator);
        let base = u16::from(homozygote) * denominator;
        if count(&self.codes, |code| code != base) * SPARSE_ONE_IN > people {
            return Ok(self.write_codes(None, homozygote, denominator, out));
        }
        self.mask.clear();
        self.mask.resize(people.div_ceil(64) * 8, 0);
        let kept = u16::peel(&mut self.codes, base, &mut self.mask);
        self.codes.truncate(kept);
        self.at.clear();
        for (first, &word) in (0..).step_by(64).zip(self.mask.as_chunks().0) {
            let mut bits = u64::from_le_bytes(word);
            while bits != 0 {
                self.at.push(first + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        Ok(self.write_codes(Some(people), homozygote, denominator, out))
    }

    /// With `sparse_among` so many people, `self.codes` are those of `self.at`, else everyone's.
    fn write_codes(
        &mut self,
        sparse_among: Option<usize>,
        homozygote: u8,
        denominator: u16,
        out: &mut Vec<u8>,
    ) -> Tally {
        let fills = layer_codes(homozygote, denominator);
        let (base, half) = (fills[0], denominator.div_ceil(2));
        let carriers = count(&self.codes, |code| (code != MISSING) & (code.abs_diff(base) >= half));
        let missing = count(&self.codes, |code| code == MISSING) as u32;
        let start = out.len();
        out.resize(start + HEADER_BYTES, 0);
        if let Some(people) = sparse_among {
            gaps::write(&self.at, people, out);
        }
        let (layers, uniform) = write_layers(&mut self.codes, fills, out);
        let denominator = reduce(&mut self.codes, denominator);
        let tail = uniform.unwrap_or_else(|| {
            if 2 * denominator < u16::from(u8::MAX) {
                out.extend(self.codes.iter().map(|&code| code as u8));
                return tail::BYTES;
            }
            out.extend_from_slice(bytemuck::cast_slice(&self.codes));
            tail::WORDS
        });
        let form = if sparse_among.is_some() { form::SPARSE } else { form::DENSE };
        let [low, high] = denominator.to_le_bytes();
        out[start..][..HEADER_BYTES].copy_from_slice(&[form, homozygote, layers, tail, low, high]);
        Tally { carriers: carriers as u32, missing, major_homozygote: homozygote }
    }
}

fn check_range(codes: &[u16], denominator: u16) -> Result<(), &'static str> {
    if !(1..=Dosages::MAX_DENOMINATOR).contains(&denominator) {
        return Err("the denominator is not between 1 and 32,767");
    }
    // Adding one takes MISSING to zero.
    let limit = 2 * denominator + 1;
    let excess = |code: u16| code.wrapping_add(1).saturating_sub(limit);
    let excess = widely(|| codes.iter().fold(0, |any, &code| any | excess(code)));
    if excess == 0 { Ok(()) } else { Err(OUT_OF_RANGE) }
}

fn major_homozygote(codes: &[u16], denominator: u16) -> u8 {
    let block_sum =
        |block: &[u16]| block.iter().fold(0u32, |sum, &code| sum.wrapping_add(code.into()));
    let sum: u64 = codes.chunks(1 << 15).map(|block| u64::from(widely(|| block_sum(block)))).sum();
    let missing = count(codes, |code| code == MISSING) as u64;
    let called = codes.len() as u64 - missing;
    if sum - missing * u64::from(MISSING) <= called * u64::from(denominator) { 0 } else { 2 }
}

/// Writes the layers that pay, and leaves the tail in `values`. Gives a bit for each layer written,
/// and the layer whose value the whole tail has, if there is one; `values` is then empty.
fn write_layers<T: Value>(
    values: &mut Vec<T>,
    fills: [T; 4],
    out: &mut Vec<u8>,
) -> (u8, Option<u8>) {
    let mut layers = 0;
    for (layer, fill) in (0..).zip(fills) {
        let taken = count(values, |value| value == fill);
        if taken == values.len() {
            values.clear();
            return (layers, Some(layer));
        } else if taken * PEEL_ONE_IN >= values.len() {
            out.extend(((values.len() - taken) as u32).to_le_bytes());
            let start = out.len();
            out.resize(start + values.len().div_ceil(8), 0);
            let kept = T::peel(values, fill, &mut out[start..]);
            values.truncate(kept);
            layers |= 1 << layer;
        }
    }
    (layers, None)
}

/// Brings the codes to their lowest terms, and gives the new denominator.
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

/// Division by multiplication, which is exact for 16-bit numbers with a 32-bit reciprocal.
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

fn encode_real(values: &[f64], out: &mut Vec<u8>) -> Result<Tally, &'static str> {
    if count(values, |value| !value.is_nan() && !(0.0..=2.0).contains(&value)) > 0 {
        return Err(OUT_OF_RANGE);
    }
    let excess: f64 =
        values.iter().map(|value| if value.is_nan() { 0.0 } else { value - 1.0 }).sum();
    let homozygote = if excess <= 0.0 { 0 } else { 2 };
    let carriers = count(values, |value| (value - f64::from(homozygote)).abs() >= 0.5);
    // One NaN and one zero, so that equal dosages have equal bits.
    let canonical = |&value: &f64| if value.is_nan() { f64::NAN } else { value + 0.0 }.to_bits();
    let mut bits: Vec<u64> = values.iter().map(canonical).collect();
    let start = out.len();
    out.resize(start + HEADER_BYTES, 0);
    let (layers, uniform) = write_layers(&mut bits, layer_reals(homozygote), out);
    let tail = uniform.unwrap_or_else(|| write_real_tail(bytemuck::cast_slice(&bits), out));
    out[start..][..HEADER_BYTES].copy_from_slice(&[form::REAL, homozygote, layers, tail, 1, 0]);
    let missing = count(values, f64::is_nan) as u32;
    Ok(Tally { carriers: carriers as u32, missing, major_homozygote: homozygote })
}

fn write_real_tail(values: &[f64], out: &mut Vec<u8>) -> u8 {
    let survives = |there_and_back: fn(f64) -> f64| {
        values.iter().all(|&v| v.is_nan() || there_and_back(v) == v)
    };
    let single = |value: f64| if value.is_nan() { f32::NAN } else { value as f32 }.to_le_bytes();
    if survives(|value| f64::from(value as f32)) {
        out.extend(values.iter().flat_map(|&value| single(value)));
        tail::SINGLES
    } else if survives(|value| 2.0 - f64::from((2.0 - value) as f32)) {
        out.extend(values.iter().flat_map(|&value| single(2.0 - value)));
        tail::SWAPPED_SINGLES
    } else {
        out.extend_from_slice(bytemuck::cast_slice(values));
        tail::DOUBLES
    }
}
