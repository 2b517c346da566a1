//! One site's dosages at one variant. Nearly all of the generator's time is spent here.
//!
//! A person's dosage is a branch-free function of seven random 16-bit words, so the loop
//! vectorises, and being integer arithmetic it gives the same answer at every vector width.

pub use cofit_genotypes::MISSING;

use crate::genome::{ANCESTRIES, Variant};
use crate::people::People;
use crate::random::{Counter, Purpose, Random};

/// The code of one copy of the allele: dosages lie on PGEN's grid.
pub const ONE: u16 = 16_384;
pub const TWO: u16 = 2 * ONE;

const STREAMS: usize = 7;
const TILE: usize = 512;

/// How one variant is drawn at one site. Chances are out of 65,536, unless they say otherwise.
#[derive(Clone, Copy)]
pub struct Draw {
    /// The first two are the block's haplotypes, and the others the variant's own.
    streams: [Counter; STREAMS],
    /// Twelve bits, so that a sum over sixteen forebears fits a word. Rare alleles keep four more
    /// bits of precision, which the shift takes off that sum.
    frequency: [u16; ANCESTRIES],
    frequency_shift: u16,
    arc_start: u16,
    /// Out of 256.
    recombined: u16,
    blurred_carrier: u16,
    blurred_other: u16,
    missing: u16,
}

impl Draw {
    pub fn new(seed: u64, site: u32, variant: &Variant) -> Self {
        let mut random = Random::new(seed, Purpose::Genotypes, &[site, variant.index]);
        let chance = |probability: f64| (probability * 65_536.0).round() as u16;
        let blurred = (variant.uncertainty * random.between(0.6, 1.4)).min(0.95);
        let missing = random.log_between(0.0005, 0.05);
        let (blurred, missing) = if variant.typed { (0.0, missing) } else { (blurred, 0.0) };
        // Imputation is seldom in doubt about the many who lack a rare allele.
        let others = (3.0 * variant.frequency[0]).min(0.3);
        let frequency_shift = if variant.frequency.iter().all(|&f| f < 0.06) { 4 } else { 0 };
        let mut block = Random::new(seed, Purpose::BlockAtSite, &[site, variant.block]);
        Self {
            streams: std::array::from_fn(
                |k| if k < 2 { block.counter() } else { random.counter() },
            ),
            frequency: variant.frequency.map(|f| chance(f) >> (4 - frequency_shift)),
            frequency_shift,
            arc_start: variant.arc_start,
            recombined: chance(variant.recombined) >> 8,
            blurred_carrier: chance(blurred),
            blurred_other: chance(blurred * others),
            missing: chance(missing),
        }
    }

    /// The same people's true genotypes, before imputation or calling spoils them.
    pub fn without_errors(self) -> Self {
        Self { blurred_carrier: 0, blurred_other: 0, missing: 0, ..self }
    }

    /// Each person's dosage of the minor allele.
    pub fn fill(self, people: &People, codes: &mut Vec<u16>) {
        codes.resize(people.count(), 0);
        pulp::Arch::new().dispatch(Fill { draw: self, people, codes });
    }

    #[inline(always)]
    fn code(&self, luck: [u16; STREAMS], ancestry: [u16; ANCESTRIES]) -> u16 {
        let [linked, other_linked, fresh, other_fresh, crossovers, fate, size] = luck;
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
        let blurred = if copies == 0 { self.blurred_other } else { self.blurred_carrier };
        let error = if fate < blurred { error } else { 0 };
        let upwards = (copies == 0) | ((copies == 1) & (size & 7 < 3));
        let code = if upwards { copies * ONE + error } else { copies * ONE - error };
        if fate < self.missing { MISSING } else { code }
    }
}

struct Fill<'a> {
    draw: Draw,
    people: &'a People,
    codes: &'a mut [u16],
}

impl pulp::WithSimd for Fill<'_> {
    type Output = ();

    /// Hashing is in 32-bit lanes and the rest in 16-bit ones. In one loop the compiler would use
    /// the narrower vectors for both, so each tile of people takes two.
    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let mut words = [[0u32; TILE / 2]; STREAMS];
        for (tile, codes) in self.codes.chunks_mut(TILE).enumerate() {
            let first = tile * TILE;
            for (words, stream) in words.iter_mut().zip(self.draw.streams) {
                stream.fill((first / 2) as u32, words);
            }
            let luck: &[[u16; TILE]; STREAMS] = bytemuck::cast_ref(&words);
            let [a, b, c, d] = self.people.ancestry.each_ref().map(|all| &all[first..]);
            // A bounds check in this loop would leave the end of every tile to scalar code.
            for (((((i, code), &a), &b), &c), &d) in
                (0..TILE).zip(codes).zip(a).zip(b).zip(c).zip(d)
            {
                let luck = std::array::from_fn(|stream| u16::from_le(luck[stream][i]));
                *code = self.draw.code(luck, [a, b, c, d]);
            }
        }
    }
}

/// Turns dosages of one allele into dosages of the other.
pub fn flip(codes: &mut [u16]) {
    for code in codes {
        *code = if *code == MISSING { MISSING } else { TWO - *code };
    }
}

/// The nearest whole number of copies, if the dosage is within `tolerance` of it.
pub fn call(code: u16, tolerance: u16) -> Option<u8> {
    let copies = (u32::from(code) + u32::from(ONE / 2)) / u32::from(ONE);
    (copies <= 2 && code.abs_diff(copies as u16 * ONE) <= tolerance).then_some(copies as u8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genome::Genome;

    #[test]
    fn vector_code_draws_what_scalar_code_draws() {
        let (people, genome) = (People::draw(3, 0, 1003), Genome::new(3, 200));
        for index in 0..200 {
            let draw = Draw::new(3, 0, &genome.variant(index));
            let (mut vector, mut scalar) = (vec![], vec![0; 1003]);
            draw.fill(&people, &mut vector);
            pulp::Arch::Scalar.dispatch(Fill { draw, people: &people, codes: &mut scalar });
            assert_eq!(vector, scalar);
            assert!(vector.iter().all(|&code| code <= TWO || code == MISSING));
        }
    }
}
