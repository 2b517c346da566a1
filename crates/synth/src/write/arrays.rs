//! Writes a consortium that has only array genotypes, and a reference panel to impute them from.
//!
//! Imputation needs shared haplotypes, so this module has its own model of linkage. Each ancestral
//! haplotype copies segments of those before it, as in Li and Stephens (2003), and every sample
//! copies segments of the ancestors. That suits a demonstration. It makes imputation look too
//! accurate, so accuracy is measured on coalescent simulations instead.

use std::fmt::Write as _;
use std::io::Write;
use std::path::Path;

use cofit_genotypes::bgzf;
use rayon::prelude::*;

use super::{GZIP_LEVEL, create};
use crate::random::{RandomStream, StreamPurpose};
use crate::{DISEASE, SiteSummary, SynthError, make_dir};

/// The names of the traits that `--arrays` writes: one binary and one quantitative.
pub const ARRAY_TRAITS: [&str; 2] = [DISEASE, "height"];
/// The names of the covariates that `--arrays` writes.
pub const ARRAY_COVARIATES: [&str; 2] = ["age", "sex"];

const ANCESTORS: u32 = 400;
const PANEL_SAMPLES: u32 = 1000;
/// The distance between neighbouring variants. The genetic map has 1 cM per Mb.
const SPACING_BASES: u32 = 500;
const CHROMOSOMES: u32 = 2;
/// The mean length of a segment that a sample copies from one ancestor.
const MEAN_SEGMENT_VARIANTS: f64 = 600.0;
/// The share of common variants that are on the array.
const TYPED_SHARE: f64 = 0.25;
/// The effect of each copy of the causal variant's ALT allele on the two traits: a log odds ratio,
/// and centimetres.
const EFFECTS: [f64; 2] = [0.4, 1.5];

/// The ancestors' alleles at one variant.
struct AncestralVariant {
    alleles: Vec<u8>,
    frequency: f64,
    is_typed: bool,
}

/// The state of one haplotype's copying process: which ancestor it copies, and up to which variant.
struct HaplotypeCopier {
    random: RandomStream,
    source: usize,
    until: u32,
}

impl HaplotypeCopier {
    fn new(seed: u64, address: &[u32]) -> Self {
        Self {
            random: RandomStream::new(seed, StreamPurpose::Genotypes, address),
            source: 0,
            until: 0,
        }
    }

    /// Returns which of the first `sources` ancestors is copied at `variant`. `variant` must not
    /// decrease from one call to the next.
    fn source(&mut self, variant: u32, sources: u32) -> usize {
        if variant >= self.until {
            let mean = MEAN_SEGMENT_VARIANTS * f64::from(sources + 20) / f64::from(ANCESTORS);
            self.source = self.random.below(sources) as usize;
            self.until = variant + 1 + (-mean * libm::log(self.random.unit())) as u32;
        }
        self.source
    }
}

/// Draws the ancestral haplotypes. Each variant arises in one ancestor and spreads by copying.
fn ancestors(seed: u64, variants: u32) -> Vec<AncestralVariant> {
    let mut copiers: Vec<HaplotypeCopier> =
        (0..ANCESTORS).map(|ancestor| HaplotypeCopier::new(seed, &[ancestor])).collect();
    let draw = |variant: u32| {
        let mut random = RandomStream::new(seed, StreamPurpose::Variant, &[variant]);
        let mutant = random.log_between(1.0, ANCESTORS.into()) as usize;
        let mut alleles = vec![0];
        for (ancestor, copier) in copiers.iter_mut().enumerate().skip(1) {
            let copied = alleles[copier.source(variant, ancestor as u32)];
            alleles.push(copied | u8::from(ancestor == mutant));
        }
        let frequency =
            alleles.iter().map(|&allele| f64::from(allele)).sum::<f64>() / f64::from(ANCESTORS);
        AncestralVariant {
            alleles,
            frequency,
            is_typed: (0.05..0.95).contains(&frequency) && random.chance(TYPED_SHARE),
        }
    };
    (0..variants).map(draw).collect()
}

struct ArrayPopulation {
    seed: u64,
    ancestral: Vec<AncestralVariant>,
    /// The index of the causal variant. It is common and not on the array, so only imputation
    /// recovers it.
    causal: usize,
}

/// Writes the panel, the genetic map, each site's files and the true loci into `out`.
pub(crate) fn write(
    seed: u64,
    sites: &[SiteSummary],
    variants: u32,
    out: &Path,
) -> Result<(), SynthError> {
    let ancestral = ancestors(seed, variants);
    let suits = |&index: &usize| {
        !ancestral[index].is_typed && (0.2..0.6).contains(&ancestral[index].frequency)
    };
    let causal = (ancestral.len() / 4..ancestral.len()).find(suits).unwrap_or(0);
    let population = ArrayPopulation { seed, ancestral, causal };

    let panel = out.join("panel");
    make_dir(&panel)?;
    population.write_vcf(0, PANEL_SAMPLES, |_| true, &panel.join("haplotypes.vcf.gz"))?;
    create(&panel.join("genetic.map"), |out| {
        writeln!(out, "pos\tchr\tcM")?;
        (1..=CHROMOSOMES).try_for_each(|chromosome| {
            writeln!(out, "1\t{chromosome}\t0\n250000001\t{chromosome}\t250")
        })
    })?;
    sites.par_iter().enumerate().try_for_each(|(index, site)| {
        let (cohort, folder) = (index as u32 + 1, out.join("sites").join(&site.name));
        make_dir(&folder)?;
        let array = folder.join("array.vcf.gz");
        let genotypes =
            population.write_vcf(cohort, site.people, |variant| variant.is_typed, &array)?;
        population.write_phenotypes(cohort, &genotypes, &folder.join("phenotypes.tsv"))
    })?;
    create(&out.join("true_loci.tsv"), |out| {
        writeln!(out, "TRAIT\tID\tEFFECT")?;
        ARRAY_TRAITS
            .iter()
            .zip(EFFECTS)
            .try_for_each(|(name, effect)| writeln!(out, "{name}\tsyn{causal}\t{effect}"))
    })
}

impl ArrayPopulation {
    /// Writes one cohort's phased genotypes at the `listed` variants, and returns each sample's
    /// genotype at the causal variant. Cohort 0 is the reference panel.
    fn write_vcf(
        &self,
        cohort: u32,
        samples: u32,
        listed: fn(&AncestralVariant) -> bool,
        path: &Path,
    ) -> Result<Vec<u8>, SynthError> {
        let mut copiers: Vec<HaplotypeCopier> =
            (0..2 * samples).map(|h| HaplotypeCopier::new(self.seed, &[cohort, h])).collect();
        let mut text = "##fileformat=VCFv4.2\n".to_owned();
        (1..=CHROMOSOMES).for_each(|chromosome| text += &format!("##contig=<ID={chromosome}>\n"));
        text += "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n";
        text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
        (1..=samples)
            .for_each(|rank| write!(text, "\ts{cohort}p{rank}").expect("a string takes any text"));
        let (mut text, mut causal) = ((text + "\n").into_bytes(), Vec::new());
        let per_chromosome = (self.ancestral.len() as u32).div_ceil(CHROMOSOMES);
        create(path, |out| {
            for (index, variant) in (0..).zip(&self.ancestral) {
                let is_causal = index as usize == self.causal;
                if !listed(variant) && !is_causal {
                    continue;
                }
                let alleles: Vec<u8> = copiers
                    .iter_mut()
                    .map(|c| variant.alleles[c.source(index, ANCESTORS)])
                    .collect();
                if is_causal {
                    causal = alleles.chunks(2).map(|pair| pair[0] + pair[1]).collect();
                }
                if listed(variant) {
                    let (chromosome, position) = (
                        1 + index / per_chromosome,
                        1_000_000 + index % per_chromosome * SPACING_BASES,
                    );
                    let names = ["A\tG", "C\tT", "G\tA", "T\tG"][index as usize % 4];
                    write!(text, "{chromosome}\t{position}\tsyn{index}\t{names}\t.\tPASS\t.\tGT")?;
                    text.extend(
                        alleles
                            .chunks(2)
                            .flat_map(|pair| [b'\t', b'0' + pair[0], b'|', b'0' + pair[1]]),
                    );
                    text.push(b'\n');
                }
                if text.len() > 1 << 20 {
                    out.write_all(&bgzf::compress(&std::mem::take(&mut text), GZIP_LEVEL)?)?;
                }
            }
            out.write_all(&bgzf::compress(&text, GZIP_LEVEL)?)?;
            out.write_all(bgzf::END)
        })?;
        Ok(causal)
    }

    fn write_phenotypes(
        &self,
        cohort: u32,
        genotypes: &[u8],
        path: &Path,
    ) -> Result<(), SynthError> {
        let mut random = RandomStream::new(self.seed, StreamPurpose::TraitAtSite, &[cohort]);
        let baseline = random.between(-2.4, -1.8);
        create(path, |out| {
            writeln!(out, "IID\t{}\t{}", ARRAY_TRAITS.join("\t"), ARRAY_COVARIATES.join("\t"))?;
            (1..).zip(genotypes).try_for_each(|(rank, &genotype)| {
                let (age, sex) = (random.between(40.0, 70.0), random.below(2));
                let [risk, growth] = EFFECTS.map(|effect| effect * f64::from(genotype));
                let disease =
                    u8::from(baseline + 0.03 * (age - 55.0) + risk + random.logistic() > 0.0);
                let height = 163.0 + 13.0 * f64::from(sex) + growth + 6.5 * random.normal();
                writeln!(out, "s{cohort}p{rank}\t{disease}\t{height:.1}\t{age:.1}\t{sex}")
            })
        })
    }
}
