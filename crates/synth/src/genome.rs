//! Places the variants on the autosomes, and gives each an allele frequency in every ancestry.

use crate::Preset;
use crate::random::{RandomStream, StreamPurpose};

/// The number of ancestral populations.
pub(crate) const ANCESTRIES: usize = 4;

/// The number of variants in a linkage block. There is no linkage disequilibrium between blocks.
const BLOCK_VARIANTS: u32 = 24;

/// The standard deviation of each ancestry's log odds of an allele, around the shared value.
const DRIFT_SD: [f64; ANCESTRIES] = [0.15, 0.9, 0.7, 0.45];

/// The same for the diverse preset, in which pairs of ancestries have an Fst of about 0.1 to 0.2.
const DIVERSE_DRIFT_SD: [f64; ANCESTRIES] = [0.9, 1.5, 1.2, 1.0];

/// In the diverse preset, half of the variants with a mean frequency below this are poorly imputed.
const MAX_POORLY_IMPUTED_FREQUENCY: f64 = 0.01;

const AUTOSOME_MEGABASES: [u32; 22] = [
    248, 242, 198, 190, 181, 170, 159, 145, 138, 133, 135, 133, 114, 107, 101, 90, 83, 80, 58, 64,
    46, 50,
];

/// Which samples may carry a variant's minor allele. All but `Anyone` plant an edge case.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum CarrierPattern {
    /// Any sample may, according to its ancestry.
    Anyone,
    /// The variant is monomorphic.
    Nobody,
    /// One sample in the whole consortium does.
    Singleton,
    /// Only cases of the first trait may, which causes separation in a logistic fit.
    Cases,
    /// Only controls of the first trait may.
    Controls,
}

/// A variant's position and alleles.
pub(crate) struct VariantLocus {
    pub chromosome: u8,
    pub position: u32,
    pub reference: &'static str,
    pub alternate: &'static str,
}

impl VariantLocus {
    pub(crate) fn is_indel(&self) -> bool {
        self.reference.len() != self.alternate.len()
    }
}

/// The parameters of one variant, which are the same at every site.
pub(crate) struct SyntheticVariant {
    pub index: u32,
    /// The index of the first variant of its linkage block.
    pub block: u32,
    pub locus: VariantLocus,
    pub carriers: CarrierPattern,
    /// The minor allele's frequency in each ancestry.
    pub frequency: [f64; ANCESTRIES],
    pub alternate_is_major: bool,
    /// The start of the minor allele's arc. A haplotype is a random point on a circle, one circle
    /// for each block, and carries the allele if it lies on an arc as long as the allele's
    /// frequency. Variants whose arcs overlap are in linkage disequilibrium.
    pub arc_start: u16,
    /// The share of haplotypes that are drawn independently of the block, which weakens linkage.
    pub recombined: f64,
    /// Whether the variant is on the array, and so has hard calls with some missing. Other variants
    /// are imputed.
    pub typed: bool,
    /// The share of heterozygotes whose imputed dosage is fractional, at an average site.
    pub uncertainty: f64,
    /// Whether even the dosages without an imputation error are slightly off a whole number.
    pub is_wholly_fractional: bool,
    /// Whether nearly every carrier has an imputation error, and so have twenty times as many
    /// non-carriers. The dosages then have an r² of about a half with the genotypes.
    pub is_poorly_imputed: bool,
}

/// The layout of the variants, from which any one can be drawn by its index.
pub(crate) struct Genome {
    seed: u64,
    /// The index of each autosome's first variant, followed by the number of variants.
    starts: [u32; 23],
    pub preset: Option<Preset>,
    /// Whether every second block is a [gene](crate::genes).
    pub has_genes: bool,
    /// Whether rare variants are never [wholly fractional](SyntheticVariant::is_wholly_fractional).
    pub has_exact_zeros: bool,
}

impl Genome {
    /// Spreads the variants over the autosomes in proportion to their lengths.
    pub(crate) fn new(seed: u64, variants: u32, preset: Option<Preset>) -> Self {
        let total: u32 = AUTOSOME_MEGABASES.iter().sum();
        let mut starts = [0; 23];
        let mut so_far = 0;
        for (end, length) in starts[1..].iter_mut().zip(AUTOSOME_MEGABASES) {
            so_far += length;
            *end = (u64::from(variants) * u64::from(so_far) / u64::from(total)) as u32;
        }
        Self { seed, starts, preset, has_genes: false, has_exact_zeros: false }
    }

    pub(crate) fn is_diverse(&self) -> bool {
        self.preset == Some(Preset::Diverse)
    }

    pub(crate) fn variants(&self) -> u32 {
        self.starts[22]
    }

    /// Returns the first variant of the gene that has the one at `index`, if any does.
    pub(crate) fn gene_of(&self, index: u32) -> Option<u32> {
        let offset =
            || index - self.starts[self.starts.partition_point(|&start| start <= index) - 1];
        (self.has_genes && offset() / BLOCK_VARIANTS % 2 == 1)
            .then(|| index - offset() % BLOCK_VARIANTS)
    }

    /// Draws the variant at `index`, which must be below the number of variants.
    pub(crate) fn variant(&self, index: u32) -> SyntheticVariant {
        let variant = self.common_variant(index);
        match self.gene_of(index) {
            Some(_) => crate::genes::make_rare(
                variant,
                &mut RandomStream::new(self.seed, StreamPurpose::Variant, &[index, 1]),
            ),
            None => variant,
        }
    }

    fn common_variant(&self, index: u32) -> SyntheticVariant {
        let mut random = RandomStream::new(self.seed, StreamPurpose::Variant, &[index]);
        let autosome = self.starts.partition_point(|&start| start <= index) - 1;
        let offset = index - self.starts[autosome];
        let count = self.starts[autosome + 1] - self.starts[autosome];
        let spacing = AUTOSOME_MEGABASES[autosome] * 1_000_000 / count;
        let position = 1 + offset * spacing + random.below(spacing);
        let (reference, alternate) = alleles(&mut random);

        // A block has three clades, and half of its variants nearly tag one of them.
        let block = index - offset % BLOCK_VARIANTS;
        let mut clade =
            RandomStream::new(self.seed, StreamPurpose::Block, &[block, random.below(3)]);
        let source = if random.chance(0.5) { &mut clade } else { &mut random };
        let (frequency, arc_start) = (frequencies(source, self.preset), source.bits() as u16);
        let scale = random.between(0.9, 1.1);

        let carriers = match random.below(2000) {
            0..6 => CarrierPattern::Nobody,
            6..12 => CarrierPattern::Singleton,
            12 => CarrierPattern::Cases,
            13 => CarrierPattern::Controls,
            _ => CarrierPattern::Anyone,
        };
        let frequency = match carriers {
            CarrierPattern::Anyone => frequency.map(|f| (f * scale).min(0.99)),
            CarrierPattern::Nobody | CarrierPattern::Singleton => [0.0; ANCESTRIES],
            CarrierPattern::Cases => [random.log_between(0.01, 0.05); ANCESTRIES],
            CarrierPattern::Controls => [random.log_between(0.001, 0.01); ANCESTRIES],
        };
        SyntheticVariant {
            index,
            block,
            locus: VariantLocus { chromosome: autosome as u8 + 1, position, reference, alternate },
            carriers,
            frequency,
            alternate_is_major: random.chance(0.15),
            arc_start,
            recombined: random.log_between(0.02, 0.5),
            typed: random.chance(0.07),
            uncertainty: random.log_between(0.06, 0.63),
            is_wholly_fractional: self.is_diverse()
                && !(self.has_exact_zeros && is_rare_everywhere(&frequency)),
            is_poorly_imputed: self.is_diverse()
                && mean_frequency(&frequency) < MAX_POORLY_IMPUTED_FREQUENCY
                && random.chance(0.5),
        }
    }
}

/// Returns whether an allele with these frequencies is rare in every ancestry.
pub(crate) fn is_rare_everywhere(frequency: &[f64; ANCESTRIES]) -> bool {
    frequency.iter().all(|&it| it < 0.06)
}

/// Returns the consortium's id for a variant. It contains the index, so that the variant can be
/// drawn again.
pub(crate) fn variant_id(index: u32) -> String {
    format!("syn{index}")
}

/// Inverts [`variant_id`].
pub(crate) fn index_of_id(id: &str) -> Option<u32> {
    id.strip_prefix("syn")?.parse().ok()
}

/// Returns the unweighted mean of an allele's frequencies in the ancestries.
pub(crate) fn mean_frequency(frequency: &[f64; ANCESTRIES]) -> f64 {
    frequency.iter().sum::<f64>() / ANCESTRIES as f64
}

/// Draws a variant's allele frequency in each ancestry. Some rare alleles are private to one.
fn frequencies(random: &mut RandomStream, preset: Option<Preset>) -> [f64; ANCESTRIES] {
    // Most variants are rare in sequenced cohorts, and common in imputed ones.
    let (common, uncommon) = match preset {
        Some(Preset::Growth) => (15, 60),
        Some(Preset::Diverse) => (50, 80),
        Some(Preset::Borealis) | None => (68, 94),
    };
    let shared = match random.below(100) {
        percent if percent < common => random.between(0.055, 0.5),
        percent if percent < uncommon => random.log_between(0.002, 0.05),
        _ => random.log_between(0.00003, 0.002),
    };
    if shared < 0.05 && random.chance(0.2) {
        let mut private = [0.0; ANCESTRIES];
        private[random.below(ANCESTRIES as u32) as usize] = 3.0 * shared;
        return private;
    }
    let drift = if preset == Some(Preset::Diverse) { DIVERSE_DRIFT_SD } else { DRIFT_SD };
    drift.map(|drift| {
        let odds = shared / (1.0 - shared) * libm::exp(drift * random.normal());
        odds / (1.0 + odds)
    })
}

fn alleles(random: &mut RandomStream) -> (&'static str, &'static str) {
    const BASES: [&str; 4] = ["A", "C", "G", "T"];
    const INDELS: [(&str, &str); 4] = [("A", "AT"), ("CAG", "C"), ("G", "GTTTA"), ("TC", "T")];
    let first = random.below(4) as usize;
    if random.chance(0.07) {
        return INDELS[first];
    }
    (BASES[first], BASES[(first + 1 + random.below(3) as usize) % 4])
}
