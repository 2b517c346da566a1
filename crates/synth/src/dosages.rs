//! One site's dosages at one variant. Nearly all of the generator's time is spent here.
//!
//! A person's dosage is a branch-free function of four hashes of their number, so the loop
//! vectorises, and being integer arithmetic it gives the same answer at every vector width.

use crate::genome::{ANCESTRIES, Variant};
use crate::people::People;
use crate::random::{PerPerson, Purpose, Random};

/// The code of one copy of the allele: dosages lie on PGEN's grid.
pub const ONE: u16 = 16_384;
pub const TWO: u16 = 2 * ONE;
pub const MISSING: u16 = u16::MAX;

/// How one variant is drawn at one site. Chances are out of 65,536, unless they say otherwise.
#[derive(Clone, Copy)]
pub struct Draw {
    haplotypes: PerPerson,
    fresh_haplotypes: PerPerson,
    events: PerPerson,
    errors: PerPerson,
    frequency: [u16; ANCESTRIES],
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
        Self {
            haplotypes: Random::new(seed, Purpose::BlockAtSite, &[site, variant.block])
                .per_person(),
            fresh_haplotypes: random.per_person(),
            events: random.per_person(),
            errors: random.per_person(),
            frequency: variant.frequency.map(chance),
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
    fn code(&self, person: u32, ancestry: [u16; ANCESTRIES]) -> u16 {
        let halves = |hash: PerPerson| {
            let bits = hash.draw(person);
            (bits as u16, (bits >> 16) as u16)
        };
        let part = |k: usize| u32::from(ancestry[k]) * u32::from(self.frequency[k]);
        let arc = ((part(0) + part(1) + part(2) + part(3) + 0x8000) >> 16) as u16;
        let (linked, fresh) = (halves(self.haplotypes), halves(self.fresh_haplotypes));
        let (crossover, fate) = halves(self.events);
        let (size, side) = halves(self.errors);

        let allele = |linked: u16, fresh: u16, crossover: u16| {
            let point = if crossover < self.recombined { fresh } else { linked };
            u16::from(point.wrapping_sub(self.arc_start) < arc)
        };
        let copies =
            allele(linked.0, fresh.0, crossover & 0xff) + allele(linked.1, fresh.1, crossover >> 8);

        // Errors are mostly small, and about one in twenty is beyond half a copy.
        let error = 16 + scale(scale(scale(size, size), size), 9_600);
        let blurred = if copies == 0 { self.blurred_other } else { self.blurred_carrier };
        let error = if fate < blurred { error } else { 0 };
        let upwards = (copies == 0) | ((copies == 1) & (side < 0x6000));
        let code = if upwards { copies * ONE + error } else { copies * ONE - error };
        if fate < self.missing { MISSING } else { code }
    }
}

#[inline(always)]
fn scale(value: u16, by: u16) -> u16 {
    ((u32::from(value) * u32::from(by)) >> 16) as u16
}

struct Fill<'a> {
    draw: Draw,
    people: &'a People,
    codes: &'a mut [u16],
}

impl pulp::WithSimd for Fill<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let count = self.codes.len();
        let [a, b, c, d] = &self.people.ancestry;
        let (a, b, c, d) = (&a[..count], &b[..count], &c[..count], &d[..count]);
        for i in 0..count {
            self.codes[i] = self.draw.code(i as u32, [a[i], b[i], c[i], d[i]]);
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
