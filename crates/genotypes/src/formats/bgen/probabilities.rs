//! Converts a BGEN probability block to dosages.
//!
//! Probabilities are stored as integers out of 2^bits - 1. The last of each set is left out, since
//! the set sums to 1.

use crate::error::ParseError;
use crate::formats::{Cell, Locator, OddRecord};
use crate::input::{ByteCursor, bit_field};
use crate::{Dosages, MISSING};

/// Returns an upper bound on the size of a block of diploid samples at 32 bits, capped at 1 GiB. It
/// defends against decompression bombs.
pub(super) fn max_bytes(sample_count: usize, alternates: u16) -> u64 {
    let alleles = u64::from(alternates) + 1;
    (10 + sample_count as u64 * (1 + 4 * alleles * alleles)).min(1 << 30)
}

/// Computes each sample's expected number of copies of `at.allele`, and their `cells` if any sample
/// is haploid.
///
/// Up to 15 bits, the dosages are exact codes. At more bits they are floats.
pub(super) fn to_dosages(
    block: &[u8],
    sample_count: usize,
    at: Locator,
    into: &mut Dosages,
    cells: &mut Vec<Cell>,
) -> Result<Option<OddRecord>, ParseError> {
    let block = ProbabilityBlock::parse(block, sample_count, at)?;
    match u16::try_from(block.denominator) {
        Ok(denominator) if denominator <= Dosages::MAX_DENOMINATOR => {
            let mut codes = into.take_codes();
            codes.resize(sample_count, 0);
            block.fill(&mut codes, MISSING, |copies| copies as u16)?;
            *into = Dosages::Dense { codes, denominator };
        }
        _ => {
            let mut values = into.take_values();
            values.resize(sample_count, 0.0);
            block.fill(&mut values, f64::NAN, |copies| copies as f64 / block.denominator as f64)?;
            *into = Dosages::Float(values);
        }
    }
    cells.clear();
    if block.ploidies.contains(&1) {
        let cell =
            |&ploidy| Cell { ploidy: if ploidy <= 2 { ploidy } else { 0 }, ..Cell::default() };
        cells.extend(block.ploidies.iter().map(cell));
    }
    let most_copies = block.ploidies.iter().fold(0, |most, &ploidy| most.max(ploidy & 0x7f));
    Ok((most_copies > 2).then_some(OddRecord::Polyploid))
}

struct ProbabilityBlock<'a> {
    /// Each sample's ploidy, with the high bit set if the sample is missing.
    ploidies: &'a [u8],
    phased: bool,
    /// Whether the block is unphased, with two alleles and only diploid samples, as nearly all are.
    is_plain: bool,
    bits: usize,
    /// The integer that stands for a probability of 1.
    denominator: u64,
    values: &'a [u8],
    allele: usize,
    alternates: usize,
}

impl<'a> ProbabilityBlock<'a> {
    fn parse(bytes: &'a [u8], sample_count: usize, at: Locator) -> Result<Self, ParseError> {
        let mut cursor = ByteCursor(bytes);
        let (stored_count, alleles, _ploidy_range) = (cursor.u32()?, cursor.u16()?, cursor.u16()?);
        let ploidies = cursor.bytes(sample_count)?;
        let (phased, bits) = (cursor.u8()?, usize::from(cursor.u8()?));
        let (allele, alternates) = (usize::from(at.allele), usize::from(at.alternates));
        if stored_count as usize != sample_count
            || usize::from(alleles) != alternates + 1
            || phased > 1
            || !(1..=32).contains(&bits)
        {
            return Err(ParseError::damaged("its probabilities have a wrong header"));
        }
        let other_ploidies = ploidies.iter().fold(0, |bits, ploidy| bits | ((ploidy & 0x7f) ^ 2));
        let block = Self {
            ploidies,
            is_plain: phased == 0 && alternates == 1 && other_ploidies == 0,
            phased: phased == 1,
            bits,
            denominator: (1 << bits) - 1,
            values: cursor.0,
            allele,
            alternates,
        };
        let stored = ploidies.iter().map(|&ploidy| block.stored_for(ploidy & 0x7f));
        let stored =
            if block.is_plain { 2 * sample_count } else { stored.fold(0, usize::saturating_add) };
        if stored.saturating_mul(bits).div_ceil(8) != block.values.len() {
            return Err(ParseError::damaged("its probabilities have the wrong size"));
        }
        Ok(block)
    }

    /// Returns the number of probabilities that are stored for a sample of this ploidy.
    fn stored_for(&self, ploidy: u8) -> usize {
        match ploidy {
            2 if !self.phased => self.alternates * (self.alternates + 3) / 2,
            // The number of genotypes is a binomial coefficient. No block can reach the cap.
            3.. if !self.phased => {
                let next =
                    |count: usize, k: usize| (count * (self.alternates + k) / k).min(1 << 40);
                (1..=usize::from(ploidy)).fold(1, next) - 1
            }
            _ => usize::from(ploidy) * self.alternates,
        }
    }

    fn fill<T: Copy>(
        &self,
        dosages: &mut [T],
        missing: T,
        convert: impl Fn(u64) -> T,
    ) -> Result<(), ParseError> {
        match self.bits {
            8 if self.is_plain => return self.fill_plain::<1, T>(dosages, missing, convert),
            16 if self.is_plain => return self.fill_plain::<2, T>(dosages, missing, convert),
            _ => {}
        }
        let mut first = 0;
        for (dosage, &ploidy) in dosages.iter_mut().zip(self.ploidies) {
            let copies = match ploidy {
                1 => Some(2 * self.haplotype(first)?),
                2 if self.phased => {
                    Some(self.haplotype(first)? + self.haplotype(first + self.alternates)?)
                }
                2 => Some(self.genotype(first)?),
                _ => None,
            };
            *dosage = copies.map_or(missing, &convert);
            first += self.stored_for(ploidy & 0x7f);
        }
        Ok(())
    }

    /// Does what [`Self::fill`] does for a plain block of whole `BYTES`, in a loop that is vectorised.
    fn fill_plain<const BYTES: usize, T: Copy>(
        &self,
        dosages: &mut [T],
        missing: T,
        convert: impl Fn(u64) -> T,
    ) -> Result<(), ParseError> {
        let (one, mut largest_sum) = (self.denominator as u32, 0);
        let number =
            |bytes: [u8; BYTES]| bytes.iter().rfold(0, |high, &low| high << 8 | u32::from(low));
        let pairs = self.values.as_chunks::<BYTES>().0.as_chunks::<2>().0;
        for ((dosage, &ploidy), pair) in dosages.iter_mut().zip(self.ploidies).zip(pairs) {
            let [homozygous, heterozygous] = pair.map(number);
            let sum = if ploidy == 2 { homozygous + heterozygous } else { 0 };
            largest_sum = largest_sum.max(sum);
            let copies = heterozygous + 2 * one.saturating_sub(sum);
            *dosage = if ploidy == 2 { convert(copies.into()) } else { missing };
        }
        self.rest(largest_sum.into()).map(drop)
    }

    fn value(&self, index: usize) -> u64 {
        bit_field(self.values, self.bits, index)
    }

    /// Returns the probability that is left out, given the sum of the others.
    fn rest(&self, sum: u64) -> Result<u64, ParseError> {
        self.denominator
            .checked_sub(sum)
            .ok_or_else(|| ParseError::damaged("probabilities add up to more than 1"))
    }

    /// Returns the probability that a haplotype carries the allele. Its values start at `first`.
    #[inline]
    fn haplotype(&self, first: usize) -> Result<u64, ParseError> {
        let last =
            self.rest((first..first + self.alternates).map(|index| self.value(index)).sum())?;
        Ok(if self.allele == self.alternates { last } else { self.value(first + self.allele) })
    }

    /// Returns an unphased diploid sample's expected copies of the allele. Its values start at
    /// `first`, in the order of the genotypes 00, 01, 11, 02, 12, 22 and so on.
    #[inline]
    fn genotype(&self, first: usize) -> Result<u64, ParseError> {
        if self.alternates == 1 {
            let heterozygous = self.value(first + 1);
            return Ok(heterozygous + 2 * self.rest(self.value(first) + heterozygous)?);
        }
        let genotypes =
            (0..=self.alternates).flat_map(|high| (0..=high).map(move |low| [low, high]));
        let (mut sum, mut copies) = (0, 0);
        for (rank, genotype) in genotypes.enumerate() {
            let is_last = genotype[0] == self.alternates;
            let probability = if is_last { self.rest(sum)? } else { self.value(first + rank) };
            sum += probability;
            copies += probability
                * genotype.iter().filter(|&&allele| allele == self.allele).count() as u64;
        }
        Ok(copies)
    }
}
