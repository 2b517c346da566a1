//! Joins the genome, the samples and the traits into a consortium, as a function of its seed and
//! its dimensions.

use rayon::prelude::*;

use crate::dosages::{self, DosageSampler, ONE};
use crate::genome::{CarrierPattern, Genome, SyntheticVariant};
use crate::random::{RandomStream, StreamPurpose};
use crate::samples::{self, OutputColumn, SiteSamples};
use crate::site_errors::PlantedError;
use crate::traits::{self, TraitModel};

/// The parameters that all sites share. It holds no sample's data, so it is cheap to build.
pub(crate) struct SyntheticConsortium {
    pub seed: u64,
    pub genome: Genome,
    /// The number of samples at each site.
    pub sizes: Vec<u32>,
    pub traits: Vec<TraitModel>,
    pub errors: Vec<PlantedError>,
    /// Whether the sites have the columns of [`crate::strata`].
    pub has_strata: bool,
}

/// One site's cohort, from which its dosages and phenotypes are drawn on demand.
pub(crate) struct SyntheticSite<'a> {
    pub consortium: &'a SyntheticConsortium,
    /// The site's index, counting from zero.
    pub number: u32,
    pub name: String,
    pub samples: SiteSamples,
    /// Whether each sample is a case of the first trait.
    cases: Vec<bool>,
}

/// How a site's files list one of the consortium's variants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VariantListing {
    /// The files lack the variant.
    Absent,
    /// The files have the consortium's REF and ALT.
    Unchanged,
    /// The files have REF and ALT the other way round.
    Swapped,
}

impl SyntheticConsortium {
    pub(crate) fn new(
        seed: u64,
        sites: u32,
        samples: u32,
        variants: u32,
        preset: Option<crate::Preset>,
    ) -> Self {
        let genome = Genome::new(seed, variants, preset);
        let sizes = samples::site_sizes(sites, samples);
        let traits = traits::choose(seed, &genome, &sizes);
        Self { seed, genome, sizes, traits, errors: vec![], has_strata: false }
    }

    /// Turns every second block into a [gene](crate::genes), and chooses the traits' loci among the others.
    pub(crate) fn sequence_genes(&mut self) {
        self.genome.has_genes = true;
        self.traits = traits::choose(self.seed, &self.genome, &self.sizes);
    }

    /// Makes every trait [hard](TraitModel::harden).
    pub(crate) fn harden_traits(&mut self) {
        self.traits.iter_mut().for_each(|model| model.harden(self.seed, &self.genome));
    }

    /// Returns `site01`, `site02` and so on, padded so that they sort in order.
    pub(crate) fn site_names(&self) -> Vec<String> {
        let width = self.sizes.len().to_string().len().max(2);
        (1..=self.sizes.len()).map(|rank| format!("site{rank:0width$}")).collect()
    }

    /// Draws the samples of the site with index `number`.
    pub(crate) fn site(&self, number: u32) -> SyntheticSite<'_> {
        let samples = SiteSamples::draw(
            self.seed,
            number,
            self.sizes[number as usize],
            self.genome.is_diverse(),
        );
        let disease = self.traits[0].values(self.seed, &self.genome, number, &samples);
        let cases = disease.iter().map(|&value| value == 1.0).collect();
        let name = self.site_names().swap_remove(number as usize);
        SyntheticSite { consortium: self, number, name, samples, cases }
    }
}

impl SyntheticSite<'_> {
    /// Returns the sample ids, in the order of the genotypes.
    pub(crate) fn ids(&self) -> Vec<String> {
        (1..=self.samples.count()).map(|rank| format!("s{}p{rank}", self.number + 1)).collect()
    }

    /// Returns the columns of the phenotype file: the traits, then the covariates.
    pub(crate) fn columns(&self) -> Vec<OutputColumn> {
        let SyntheticConsortium { seed, genome, traits, .. } = self.consortium;
        let values = |t: &TraitModel| t.values(*seed, genome, self.number, &self.samples);
        let mut columns: Vec<_> = traits
            .par_iter()
            .map(|t| t.column(*seed, self.number, &self.samples, values(t)))
            .collect();
        if genome.is_diverse() {
            columns.push(traits::null_trait(*seed, self.number, &self.samples));
        }
        let trait_count = columns.len();
        columns.extend(self.samples.covariates.iter().cloned());
        self.plant_in_phenotypes(&mut columns, trait_count);
        if genome.has_genes {
            columns.push(crate::genes::column(self.consortium, self.number, &self.samples));
        }
        if self.consortium.has_strata {
            columns.extend(crate::strata::columns(self.consortium, self.number, &self.samples));
        }
        columns
    }

    /// Returns how this site's files list the variant at `index`.
    pub(crate) fn listing(&self, index: u32) -> VariantListing {
        if self.consortium.genome.has_genes {
            // A sequenced file has the variants that somebody in it carries.
            let mut codes = Vec::new();
            self.dosages(&self.consortium.genome.variant(index), &mut codes);
            let is_carried =
                index == 0 || codes.iter().any(|code| (1..=dosages::TWO).contains(code));
            return if is_carried { VariantListing::Unchanged } else { VariantListing::Absent };
        }
        let address = [self.number, index];
        let mut random =
            RandomStream::new(self.consortium.seed, StreamPurpose::VariantAtSite, &address);
        // One site in three lists every variant, and the others lack 0.1% or 1%. The first variant
        // is always listed, since an empty genotype file is not valid.
        let absent = [0.0, 0.001, 0.01][self.number as usize % 3];
        if random.chance(absent) && index > 0 {
            VariantListing::Absent
        } else if self.number % 3 == 1 && random.chance(0.3) {
            VariantListing::Swapped
        } else {
            VariantListing::Unchanged
        }
    }

    /// Replaces `codes` with each sample's dosage of the consortium's ALT allele.
    pub(crate) fn dosages(&self, variant: &SyntheticVariant, codes: &mut Vec<u16>) {
        let draw = DosageSampler::new(self.consortium.seed, self.number, variant);
        // Imputation errors are independent of the trait, so they would undo a planted separation.
        let separated =
            matches!(variant.carriers, CarrierPattern::Cases | CarrierPattern::Controls);
        if separated { draw.without_errors() } else { draw }.fill(&self.samples, codes);
        match variant.carriers {
            CarrierPattern::Anyone | CarrierPattern::Nobody => {}
            CarrierPattern::Singleton => {
                if variant.index as usize % self.consortium.sizes.len() == self.number as usize {
                    codes[usize::from(variant.arc_start) % self.samples.count()] = ONE;
                }
            }
            CarrierPattern::Cases | CarrierPattern::Controls => {
                for (code, &case) in codes.iter_mut().zip(&self.cases) {
                    if case != (variant.carriers == CarrierPattern::Cases) {
                        *code = 0;
                    }
                }
            }
        }
        if variant.alternate_is_major {
            dosages::flip(codes);
        }
        self.plant_in_dosages(variant, codes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dosages(site: &SyntheticSite, index: u32) -> Vec<u16> {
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
    fn borealis_has_uneven_sites_and_thirty_traits() {
        let borealis =
            SyntheticConsortium::new(0, 14, 620_000, 9_000_000, Some(crate::Preset::Borealis));
        assert_eq!(borealis.sizes.iter().sum::<u32>(), 620_000);
        assert!((200_000..220_000).contains(&borealis.sizes[0]) && borealis.sizes[13] < 6_200);
        assert_eq!(borealis.traits.len(), 30);
        assert_eq!(borealis.genome.variant(8_999_999).locus.chromosome, 22);
    }

    #[test]
    fn hard_traits_lack_many_samples_or_one_sex_and_have_many_effects() {
        let mut hard = SyntheticConsortium::new(3, 2, 6_000, 400, Some(crate::Preset::Borealis));
        hard.harden_traits();
        assert!(hard.traits.iter().all(|model| model.loci.len() > 50));
        let site = hard.site(0);
        let (columns, sex) = (site.columns(), &site.samples.covariates[1].values);
        let mut of_one_sex = 0;
        for column in &columns[..30] {
            let present = sex.iter().zip(&column.values).filter(|(_, value)| !value.is_nan());
            let present = Vec::from_iter(present.map(|(sex, _)| *sex));
            assert!((0.2..0.88).contains(&(present.len() as f64 / sex.len() as f64)));
            of_one_sex += usize::from(present.iter().all(|&code| code == present[0]));
        }
        assert_eq!(of_one_sex, 6);
    }

    #[test]
    fn every_third_endpoint_is_rare() {
        let mut register = SyntheticConsortium::new(3, 1, 20_000, 100, None);
        register.traits.extend(traits::endpoints(3, &register.genome, &register.sizes, 9));
        let columns = register.site(0).columns();
        let cases = |it: &OutputColumn| it.values.iter().filter(|&&value| value == 1.0).count();
        let rare = columns[3..12].iter().filter(|it| cases(it) <= 200).map(|it| it.name.as_str());
        assert_eq!(Vec::from_iter(rare), ["endpoint0003", "endpoint0006", "endpoint0009"]);
    }

    #[test]
    fn neighbours_are_linked_without_being_repeats() {
        let consortium = SyntheticConsortium::new(5, 1, 5_000, 100_000, None);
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
        let consortium = SyntheticConsortium::new(7, 3, 2_000, 1_000, None);
        let site = consortium.site(1);
        let codes = (0..1_000).flat_map(|index| dosages(&site, index));
        let bytes: Vec<u8> = codes.flat_map(u16::to_le_bytes).collect();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "1062c0bef1a94004");
    }
}
