//! A whole synthetic consortium, as a function of its seed and its dimensions.

use rayon::prelude::*;

use crate::dosages::{self, Draw, ONE};
use crate::genome::{Carriers, Genome, Variant};
use crate::people::{self, Column, People};
use crate::random::{Purpose, Random};
use crate::traits::{self, Trait};

pub struct Consortium {
    pub seed: u64,
    pub genome: Genome,
    pub sizes: Vec<u32>,
    pub traits: Vec<Trait>,
}

/// One site's cohort.
pub struct Site<'a> {
    pub consortium: &'a Consortium,
    pub number: u32,
    pub name: String,
    pub people: People,
    /// Who is a case of the first trait.
    cases: Vec<bool>,
}

/// How a site's files hold a variant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    Absent,
    Straight,
    /// REF and ALT the other way round.
    Swapped,
}

impl Consortium {
    pub fn new(
        seed: u64,
        sites: u32,
        people: u32,
        variants: u32,
        preset: Option<crate::Preset>,
    ) -> Self {
        let (mut genome, sizes) = (Genome::new(seed, variants), people::site_sizes(sites, people));
        genome.is_mostly_rare = matches!(preset, Some(crate::Preset::Growth));
        let traits = traits::choose(seed, &genome, &sizes, preset.is_some());
        Self { seed, genome, sizes, traits }
    }

    pub fn site_names(&self) -> Vec<String> {
        let width = self.sizes.len().to_string().len().max(2);
        (1..=self.sizes.len()).map(|rank| format!("site{rank:0width$}")).collect()
    }

    pub fn site(&self, number: u32) -> Site<'_> {
        let people = People::draw(self.seed, number, self.sizes[number as usize]);
        let disease = self.traits[0].values(self.seed, &self.genome, number, &people);
        let cases = disease.iter().map(|&value| value == 1.0).collect();
        let name = self.site_names().swap_remove(number as usize);
        Site { consortium: self, number, name, people, cases }
    }
}

impl Site<'_> {
    /// The people's ids, in the order of the genotypes.
    pub fn ids(&self) -> Vec<String> {
        (1..=self.people.count()).map(|rank| format!("s{}p{rank}", self.number + 1)).collect()
    }

    pub fn trait_columns(&self) -> Vec<Column> {
        let Consortium { seed, genome, traits, .. } = self.consortium;
        let values = |t: &Trait| t.values(*seed, genome, self.number, &self.people);
        traits.par_iter().map(|t| t.column(*seed, self.number, values(t))).collect()
    }

    pub fn listing(&self, index: u32) -> Listing {
        let address = [self.number, index];
        let mut random = Random::new(self.consortium.seed, Purpose::VariantAtSite, &address);
        // The first site lists everything; every third used a smaller panel. A site keeps the
        // first variant whatever happens, since an empty genotype file is not valid.
        let absent = [0.0, 0.001, 0.01][self.number as usize % 3];
        if random.chance(absent) && index > 0 {
            Listing::Absent
        } else if self.number % 3 == 1 && random.chance(0.3) {
            Listing::Swapped
        } else {
            Listing::Straight
        }
    }

    /// Each person's dosage of the consortium's ALT allele.
    pub fn dosages(&self, variant: &Variant, codes: &mut Vec<u16>) {
        let draw = Draw::new(self.consortium.seed, self.number, variant);
        // Errors of imputation know nothing of the trait, so they would undo a separation.
        let separated = matches!(variant.carriers, Carriers::Cases | Carriers::Controls);
        if separated { draw.without_errors() } else { draw }.fill(&self.people, codes);
        match variant.carriers {
            Carriers::Anyone | Carriers::Nobody => {}
            Carriers::Singleton => {
                if variant.index as usize % self.consortium.sizes.len() == self.number as usize {
                    codes[usize::from(variant.arc_start) % self.people.count()] = ONE;
                }
            }
            Carriers::Cases | Carriers::Controls => {
                for (code, &case) in codes.iter_mut().zip(&self.cases) {
                    if case != (variant.carriers == Carriers::Cases) {
                        *code = 0;
                    }
                }
            }
        }
        if variant.alternate_is_major {
            dosages::flip(codes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dosages(site: &Site, index: u32) -> Vec<u16> {
        let mut codes = vec![];
        site.dosages(&site.consortium.genome.variant(index), &mut codes);
        codes
    }

    fn squared_correlation(a: &[u16], b: &[u16]) -> f64 {
        let mean = |x: &[u16], y: &[u16]| {
            x.iter().zip(y).map(|(&x, &y)| f64::from(x) * f64::from(y)).sum::<f64>()
                / a.len() as f64
        };
        let ones = vec![1; a.len()];
        let covariance = |x, y| mean(x, y) - mean(x, &ones) * mean(y, &ones);
        covariance(a, b).powi(2) / (covariance(a, a) * covariance(b, b))
    }

    #[test]
    fn borealis_has_uneven_sites_and_a_week_of_traits() {
        let borealis = Consortium::new(0, 14, 620_000, 9_000_000, Some(crate::Preset::Borealis));
        assert_eq!(borealis.sizes.iter().sum::<u32>(), 620_000);
        assert!((200_000..220_000).contains(&borealis.sizes[0]) && borealis.sizes[13] < 6_200);
        assert_eq!(borealis.traits.len(), 30);
        assert_eq!(borealis.genome.variant(8_999_999).locus.chromosome, 22);
    }

    #[test]
    fn neighbours_are_linked_without_being_repeats() {
        let consortium = Consortium::new(5, 1, 5_000, 100_000, None);
        let site = consortium.site(0);
        let variants: Vec<_> = (0..480).map(|index| dosages(&site, index)).collect();
        let above = |lag: usize, bound: f64| {
            let pairs = variants.iter().zip(&variants[lag..]);
            pairs.filter(|(a, b)| squared_correlation(a, b) > bound).count()
        };
        assert!(above(1, 0.3) > 20);
        assert_eq!(above(1, 0.99), 0);
        assert_eq!(above(24, 0.3), 0);
    }

    /// Shards that were drawn on different machines, or by different builds, must fit together.
    #[test]
    fn every_machine_draws_the_same_dosages() {
        let consortium = Consortium::new(7, 3, 2_000, 1_000, None);
        let site = consortium.site(1);
        let codes = (0..1_000).flat_map(|index| dosages(&site, index));
        let bytes: Vec<u8> = codes.flat_map(u16::to_le_bytes).collect();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "1062c0bef1a94004");
    }
}
