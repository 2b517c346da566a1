//! The variants: where they lie, and how common they are in each ancestry.

use crate::random::{Purpose, Random};

pub const ANCESTRIES: usize = 4;

/// Variants are in linkage only with others of their block.
const BLOCK_VARIANTS: u32 = 24;

/// The standard deviation of each ancestry's log odds of an allele, around the shared value.
const DRIFT: [f64; ANCESTRIES] = [0.15, 0.9, 0.7, 0.45];

const AUTOSOME_MEGABASES: [u32; 22] = [
    248, 242, 198, 190, 181, 170, 159, 145, 138, 133, 135, 133, 114, 107, 101, 90, 83, 80, 58, 64,
    46, 50,
];

/// Who may carry the minor allele.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Carriers {
    Anyone,
    Nobody,
    /// One person in the whole consortium.
    Singleton,
    /// Only cases of the first trait, so that maximum likelihood is separated.
    Cases,
    /// Only its controls.
    Controls,
}

/// Where a variant lies, and its alleles.
pub struct Locus {
    pub chromosome: u8,
    pub position: u32,
    pub reference: &'static str,
    pub alternate: &'static str,
}

pub struct Variant {
    pub index: u32,
    pub block: u32,
    pub locus: Locus,
    pub carriers: Carriers,
    /// The minor allele's frequency in each ancestry.
    pub frequency: [f64; ANCESTRIES],
    pub alternate_is_major: bool,
    /// A haplotype is a point on its block's circle; the minor allele is on an arc from here.
    pub arc_start: u16,
    /// The share of haplotypes that are drawn afresh, which is what weakens linkage.
    pub recombined: f64,
    /// On the array: whole calls, some missing. The others are imputed.
    pub typed: bool,
    /// The share of heterozygotes whose imputed dosage is fractional, at an average site.
    pub uncertainty: f64,
}

pub struct Genome {
    seed: u64,
    /// Each autosome's first variant, then the number of variants.
    starts: [u32; 23],
    /// As in sequenced cohorts. In imputed ones most variants are common.
    pub is_mostly_rare: bool,
}

impl Genome {
    pub fn new(seed: u64, variants: u32) -> Self {
        let total: u32 = AUTOSOME_MEGABASES.iter().sum();
        let mut starts = [0; 23];
        let mut so_far = 0;
        for (end, length) in starts[1..].iter_mut().zip(AUTOSOME_MEGABASES) {
            so_far += length;
            *end = (u64::from(variants) * u64::from(so_far) / u64::from(total)) as u32;
        }
        Self { seed, starts, is_mostly_rare: false }
    }

    pub fn variants(&self) -> u32 {
        self.starts[22]
    }

    pub fn variant(&self, index: u32) -> Variant {
        let mut random = Random::new(self.seed, Purpose::Variant, &[index]);
        let autosome = self.starts.partition_point(|&start| start <= index) - 1;
        let offset = index - self.starts[autosome];
        let count = self.starts[autosome + 1] - self.starts[autosome];
        let spacing = AUTOSOME_MEGABASES[autosome] * 1_000_000 / count;
        let position = 1 + offset * spacing + random.below(spacing);
        let (reference, alternate) = alleles(&mut random);

        // A block has three clades, and half of its variants nearly tag one of them.
        let block = index - offset % BLOCK_VARIANTS;
        let mut clade = Random::new(self.seed, Purpose::Block, &[block, random.below(3)]);
        let source = if random.chance(0.5) { &mut clade } else { &mut random };
        let (frequency, arc_start) =
            (frequencies(source, self.is_mostly_rare), source.bits() as u16);
        let scale = random.between(0.9, 1.1);

        let carriers = match random.below(2000) {
            0..6 => Carriers::Nobody,
            6..12 => Carriers::Singleton,
            12 => Carriers::Cases,
            13 => Carriers::Controls,
            _ => Carriers::Anyone,
        };
        let frequency = match carriers {
            Carriers::Anyone => frequency.map(|f| (f * scale).min(0.99)),
            Carriers::Nobody | Carriers::Singleton => [0.0; ANCESTRIES],
            Carriers::Cases => [random.log_between(0.01, 0.05); ANCESTRIES],
            Carriers::Controls => [random.log_between(0.001, 0.01); ANCESTRIES],
        };
        Variant {
            index,
            block,
            locus: Locus { chromosome: autosome as u8 + 1, position, reference, alternate },
            carriers,
            frequency,
            alternate_is_major: random.chance(0.15),
            arc_start,
            recombined: random.log_between(0.02, 0.5),
            typed: random.chance(0.07),
            uncertainty: random.log_between(0.06, 0.63),
        }
    }
}

/// The consortium's name for a variant, from which it can be drawn again.
pub fn variant_id(index: u32) -> String {
    format!("syn{index}")
}

pub fn index_of_id(id: &str) -> Option<u32> {
    id.strip_prefix("syn")?.parse().ok()
}

fn frequencies(random: &mut Random, is_mostly_rare: bool) -> [f64; ANCESTRIES] {
    let (common, uncommon) = if is_mostly_rare { (15, 60) } else { (68, 94) };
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
    DRIFT.map(|drift| {
        let odds = shared / (1.0 - shared) * libm::exp(drift * random.normal());
        odds / (1.0 + odds)
    })
}

fn alleles(random: &mut Random) -> (&'static str, &'static str) {
    const BASES: [&str; 4] = ["A", "C", "G", "T"];
    const INDELS: [(&str, &str); 4] = [("A", "AT"), ("CAG", "C"), ("G", "GTTTA"), ("TC", "T")];
    let first = random.below(4) as usize;
    if random.chance(0.07) {
        return INDELS[first];
    }
    (BASES[first], BASES[(first + 1 + random.below(3) as usize) % 4])
}
