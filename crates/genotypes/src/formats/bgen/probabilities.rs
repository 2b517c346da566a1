//! A block of probabilities: integers out of 2^bits - 1, with the last of each set left out.

use crate::error::Problem;
use crate::formats::Locator;
use crate::input::{Cursor, packed};
use crate::{Dosages, MISSING};

/// The size of a block of diploid people at 32 bits, within reason.
pub(super) fn max_bytes(people: usize, alternates: u16) -> u64 {
    let alleles = u64::from(alternates) + 1;
    (10 + people as u64 * (1 + 4 * alleles * alleles)).min(1 << 30)
}

/// The expected copies of `at.allele`, as an exact fraction.
pub(super) fn to_dosages(
    block: &[u8],
    people: usize,
    at: Locator,
    into: &mut Dosages,
) -> Result<(), Problem> {
    let block = Block::parse(block, people, at)?;
    match u16::try_from(block.certain) {
        Ok(denominator) if denominator <= Dosages::MAX_DENOMINATOR => {
            let mut codes = into.take_codes();
            codes.resize(people, 0);
            block.fill(&mut codes, MISSING, |copies| copies as u16)?;
            *into = Dosages::Dense { codes, denominator };
        }
        _ => {
            let mut values = into.take_values();
            values.resize(people, 0.0);
            block.fill(&mut values, f64::NAN, |copies| copies as f64 / block.certain as f64)?;
            *into = Dosages::Float(values);
        }
    }
    Ok(())
}

struct Block<'a> {
    /// The high bit is set for a person who is missing.
    ploidies: &'a [u8],
    phased: bool,
    bits: usize,
    /// Probability 1.
    certain: u64,
    values: &'a [u8],
    allele: usize,
    alternates: usize,
}

impl<'a> Block<'a> {
    fn parse(bytes: &'a [u8], people: usize, at: Locator) -> Result<Self, Problem> {
        let mut cursor = Cursor(bytes);
        let (held, alleles, _ploidy_range) = (cursor.u32()?, cursor.u16()?, cursor.u16()?);
        let ploidies = cursor.bytes(people)?;
        let (phased, bits) = (cursor.u8()?, usize::from(cursor.u8()?));
        let (allele, alternates) = (usize::from(at.allele), usize::from(at.alternates));
        if held as usize != people
            || usize::from(alleles) != alternates + 1
            || phased > 1
            || !(1..=32).contains(&bits)
        {
            return Err(Problem::damaged("its probabilities have a wrong header"));
        }
        if ploidies.iter().fold(0, |most, &ploidy| most.max(ploidy & 0x7f)) > 2 {
            return Err(Problem(
                "someone has more than two copies of the chromosome; leave the variant out".into(),
            ));
        }
        let block = Self {
            ploidies,
            phased: phased == 1,
            bits,
            certain: (1 << bits) - 1,
            values: cursor.0,
            allele,
            alternates,
        };
        let stored = [0, 1, 2].map(|ploidy| block.stored_for(ploidy));
        let count: usize = ploidies.iter().map(|&ploidy| stored[usize::from(ploidy & 0x7f)]).sum();
        if (count * bits).div_ceil(8) != block.values.len() {
            return Err(Problem::damaged("its probabilities have the wrong size"));
        }
        Ok(block)
    }

    fn stored_for(&self, ploidy: u8) -> usize {
        match ploidy {
            2 if !self.phased => self.alternates * (self.alternates + 3) / 2,
            _ => usize::from(ploidy) * self.alternates,
        }
    }

    fn fill<T: Copy>(
        &self,
        dosages: &mut [T],
        missing: T,
        convert: impl Fn(u64) -> T,
    ) -> Result<(), Problem> {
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

    fn value(&self, index: usize) -> u64 {
        packed(self.values, self.bits, index)
    }

    /// The probability that is left out, given the sum of the others.
    fn rest(&self, sum: u64) -> Result<u64, Problem> {
        self.certain
            .checked_sub(sum)
            .ok_or_else(|| Problem::damaged("probabilities add up to more than 1"))
    }

    /// A haplotype has one probability per allele.
    #[inline]
    fn haplotype(&self, first: usize) -> Result<u64, Problem> {
        let last =
            self.rest((first..first + self.alternates).map(|index| self.value(index)).sum())?;
        Ok(if self.allele == self.alternates { last } else { self.value(first + self.allele) })
    }

    /// Genotypes come in the order 00, 01, 11, 02, 12, 22, ...
    #[inline]
    fn genotype(&self, first: usize) -> Result<u64, Problem> {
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
