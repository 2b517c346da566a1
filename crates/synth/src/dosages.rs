//! Draws one site's dosages at one variant. Nearly all of the generator's time is spent here.
//!
//! A sample's dosage is a branch-free function of seven random 16-bit words, so the loop
//! vectorises. It uses only integer arithmetic, so it gives the same answer at every vector width.

pub(crate) use cofit_genotypes::MISSING;

use crate::genome::{ANCESTRIES, SyntheticVariant, is_rare_everywhere, mean_frequency};
use crate::random::{CounterHash, RandomStream, StreamPurpose};
use crate::samples::SiteSamples;

/// The code for one copy of the allele. Dosages are quantised in the same steps as in PGEN.
pub(crate) const ONE: u16 = 16_384;
/// The code for two copies of the allele.
pub(crate) const TWO: u16 = 2 * ONE;

/// The number of random 16-bit words that one dosage uses.
const STREAMS: usize = 7;
/// The number of samples whose random words are generated together.
const TILE_SAMPLES: usize = 512;

/// The parameters for drawing one variant at one site. Probabilities are out of 65,536 unless
/// stated otherwise.
#[derive(Clone, Copy)]
pub(crate) struct DosageSampler {
    /// The random streams. The first two give the haplotypes, which the variants of a linkage block
    /// share, and the others belong to this variant.
    streams: [CounterHash; STREAMS],
    /// The allele frequency in each ancestry, in twelve bits so that a sum over sixteen ancestors
    /// fits a word. Rare alleles keep four more bits, which `frequency_shift` takes off that sum.
    frequency: [u16; ANCESTRIES],
    frequency_shift: u16,
    arc_start: u16,
    /// The probability, out of 256, that a haplotype is drawn independently of its block.
    recombined: u16,
    /// The probability that a carrier's dosage has an imputation error.
    carrier_error_rate: u16,
    /// The probability that a non-carrier's dosage has an imputation error.
    non_carrier_error_rate: u16,
    missing: u16,
    /// The distance from a whole number of a dosage without an imputation error: the least, and a
    /// mask for the random bits that are added to it.
    residue: (u16, u16),
}

impl DosageSampler {
    pub(crate) fn new(seed: u64, site: u32, variant: &SyntheticVariant) -> Self {
        let mut random = RandomStream::new(seed, StreamPurpose::Genotypes, &[site, variant.index]);
        let chance = |probability: f64| (probability * 65_536.0).round() as u16;
        // Good imputation is seldom uncertain about the non-carriers of a rare allele.
        let (uncertainty, others) = match variant.is_poorly_imputed {
            true => (1.0, 40.0 * mean_frequency(&variant.frequency)),
            false => (variant.uncertainty, 3.0 * variant.frequency[0]),
        };
        let error_rate = (uncertainty * random.between(0.6, 1.4)).min(0.95);
        let missing = random.log_between(0.0005, 0.05);
        let (error_rate, missing) = if variant.typed { (0.0, missing) } else { (error_rate, 0.0) };
        let frequency_shift = if is_rare_everywhere(&variant.frequency) { 4 } else { 0 };
        let mut block = RandomStream::new(seed, StreamPurpose::BlockAtSite, &[site, variant.block]);
        let residue = match variant.is_wholly_fractional && !variant.typed {
            false => (0, 0),
            true if frequency_shift > 0 => (9, 15),
            true => (9, 511),
        };
        Self {
            residue,
            streams: std::array::from_fn(
                |k| if k < 2 { block.counter() } else { random.counter() },
            ),
            frequency: variant.frequency.map(|f| chance(f) >> (4 - frequency_shift)),
            frequency_shift,
            arc_start: variant.arc_start,
            recombined: chance(variant.recombined) >> 8,
            carrier_error_rate: chance(error_rate),
            non_carrier_error_rate: chance(error_rate * others.min(0.3)),
            missing: chance(missing),
        }
    }

    /// Returns a sampler of the same true genotypes, with no imputation errors or missing calls.
    pub(crate) fn without_errors(self) -> Self {
        Self {
            carrier_error_rate: 0,
            non_carrier_error_rate: 0,
            missing: 0,
            residue: (0, 0),
            ..self
        }
    }

    /// Replaces `codes` with each sample's dosage of the minor allele.
    pub(crate) fn fill(self, samples: &SiteSamples, codes: &mut Vec<u16>) {
        codes.resize(samples.count(), 0);
        pulp::Arch::new().dispatch(FillDosages { draw: self, samples, codes });
    }

    /// Computes one sample's dosage from its random words and its ancestors in each ancestry.
    #[inline(always)]
    fn code(&self, random_words: [u16; STREAMS], ancestry: [u16; ANCESTRIES]) -> u16 {
        let [linked, other_linked, fresh, other_fresh, crossovers, error_draw, size] = random_words;
        let part = |k: usize| ancestry[k] * self.frequency[k];
        let arc = (part(0) + part(1) + part(2) + part(3)) >> self.frequency_shift;
        let allele = |linked: u16, fresh: u16, crossover: u16| {
            let point = if crossover < self.recombined { fresh } else { linked };
            u16::from(point.wrapping_sub(self.arc_start) < arc)
        };
        let copies = allele(linked, fresh, crossovers & 0xff)
            + allele(other_linked, other_fresh, crossovers >> 8);

        // Errors are mostly small, and about one in thirty is beyond half a copy.
        let root = size >> 8;
        let error = 16 + ((((root * root) >> 8) * root) >> 6) * 9 + ((size >> 3) & 31);
        let error_rate =
            if copies == 0 { self.non_carrier_error_rate } else { self.carrier_error_rate };
        let residue = self.residue.0 + ((size >> 3) & self.residue.1);
        let error = if error_draw < error_rate { error } else { residue };
        let upwards = (copies == 0) | ((copies == 1) & (size & 7 < 3));
        let code = if upwards { copies * ONE + error } else { copies * ONE - error };
        if error_draw < self.missing { MISSING } else { code }
    }
}

/// The loop over samples, in the form that `pulp` compiles for each instruction set.
struct FillDosages<'a> {
    draw: DosageSampler,
    samples: &'a SiteSamples,
    codes: &'a mut [u16],
}

impl pulp::WithSimd for FillDosages<'_> {
    type Output = ();

    /// Hashing uses 32-bit lanes and the rest uses 16-bit lanes. In a single loop the compiler
    /// would use the smaller lane count for both, so each tile of samples takes two loops.
    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let mut words = [[0u32; TILE_SAMPLES / 2]; STREAMS];
        for (tile, codes) in self.codes.chunks_mut(TILE_SAMPLES).enumerate() {
            let first = tile * TILE_SAMPLES;
            for (words, stream) in words.iter_mut().zip(self.draw.streams) {
                stream.fill((first / 2) as u32, words);
            }
            let random_words: &[[u16; TILE_SAMPLES]; STREAMS] = bytemuck::cast_ref(&words);
            let [a, b, c, d] = self.samples.ancestry.each_ref().map(|all| &all[first..]);
            // A bounds check in this loop would leave the end of every tile to scalar code.
            for (((((i, code), &a), &b), &c), &d) in
                (0..TILE_SAMPLES).zip(codes).zip(a).zip(b).zip(c).zip(d)
            {
                let random_words =
                    std::array::from_fn(|stream| u16::from_le(random_words[stream][i]));
                *code = self.draw.code(random_words, [a, b, c, d]);
            }
        }
    }
}

/// Turns dosages of one allele into dosages of the other.
pub(crate) fn flip(codes: &mut [u16]) {
    for code in codes {
        *code = if *code == MISSING { MISSING } else { TWO - *code };
    }
}

/// Returns the hard call: the nearest whole number of copies, if the dosage is within `tolerance`
/// of it.
pub(crate) fn call(code: u16, tolerance: u16) -> Option<u8> {
    let copies = (u32::from(code) + u32::from(ONE / 2)) / u32::from(ONE);
    (copies <= 2 && code.abs_diff(copies as u16 * ONE) <= tolerance).then_some(copies as u8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genome::Genome;

    #[test]
    fn vector_code_draws_what_scalar_code_draws() {
        let (samples, genome) = (SiteSamples::draw(3, 0, 1003, false), Genome::new(3, 200, None));
        for index in 0..200 {
            let draw = DosageSampler::new(3, 0, &genome.variant(index));
            let (mut vector, mut scalar) = (vec![], vec![0; 1003]);
            draw.fill(&samples, &mut vector);
            pulp::Arch::Scalar.dispatch(FillDosages {
                draw,
                samples: &samples,
                codes: &mut scalar,
            });
            assert_eq!(vector, scalar);
            assert!(vector.iter().all(|&code| code <= TWO || code == MISSING));
        }
    }
}
