//! Defines the options of `cofit synth`.

use std::path::PathBuf;

use clap::ValueEnum;
use cofit_genotypes::Shard;

use crate::site_errors::{self, PlantedError};

/// The options of `cofit synth`, which say what to generate and where to write it.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct SynthArgs {
    /// The folder to write: new or empty
    #[arg(long, value_name = "DATA", required_unless_present = "store")]
    pub out: Option<PathBuf>,
    /// Take the dimensions and traits of a known consortium
    #[arg(long)]
    pub preset: Option<Preset>,
    /// Make the preset's traits highly polygenic, and missing for 20-60% of the people or for one sex
    #[arg(long, requires = "preset")]
    pub hard_traits: bool,
    /// Give the non-carriers of rare alleles a dosage of exactly zero, as Minimac4 does. Only diverse lacks that
    #[arg(long, requires = "preset")]
    pub exact_zeros: bool,
    /// Add a trait ldl whose effects depend on sex, age and smoking, and an outside cohort's results for it
    #[arg(long, conflicts_with = "arrays")]
    pub strata: bool,
    /// Add the trait `biomarker`, which shares half of the causal variants of `disease`, and write a
    /// scoring file for each trait in the PGS Catalog's format
    #[arg(long, conflicts_with = "arrays")]
    pub biomarker: bool,
    /// Make half of the variants rare ones of sequenced genes, with REGENIE's files for those, and add a trait apob
    #[arg(long, conflicts_with_all = ["arrays", "store", "hard_traits"])]
    pub genes: bool,
    /// How many sites [default: 14]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub sites: Option<u32>,
    /// How many people, over all sites [default: 20000; borealis and diverse: 620000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=16_000_000))]
    pub people: Option<u32>,
    /// How many variants [default: 5000; borealis: 20000 of its 9000000, about 5 GB]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=500_000_000))]
    pub variants: Option<u32>,
    /// Add this many binary traits, from endpoint0001 on, of which every third has under 1% of cases
    #[arg(long, value_name = "N", default_value_t, conflicts_with = "arrays")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=9_999), hide_default_value = true)]
    pub endpoints: u32,
    /// The same seed and dimensions give the same cohorts on any machine
    #[arg(long, value_name = "S", default_value_t)]
    pub seed: u64,
    /// The format of the genotypes
    #[arg(long, value_name = "F", value_enum, default_value_t)]
    pub format: OutputFormat,
    /// Plant an error in one site's files, such as site02:strand; may be repeated
    #[arg(long, value_name = "SITE:ERROR", conflicts_with_all = ["arrays", "store"])]
    #[arg(long_help = format!("Plant an error in one site's files. {}", site_errors::describe_all()))]
    pub site_error: Vec<PlantedError>,
    /// Give the sites phased array genotypes only, and write a reference panel to impute from
    #[arg(long, conflicts_with_all = ["preset", "format", "only", "site", "no_genotypes"])]
    pub arrays: bool,
    /// Write only the variants whose ids this file lists, one to a line, as the whole has them
    #[arg(long, value_name = "FILE")]
    pub only: Option<PathBuf>,
    /// Write only this site
    #[arg(long, value_name = "NAME")]
    pub site: Option<String>,
    /// Write the variant list and the phenotypes, but no genotype files
    #[arg(long, conflicts_with = "format")]
    pub no_genotypes: bool,
    /// Write the site's dosages straight into a worker's store; run it again to resume
    #[arg(long, value_name = "DIR", requires = "site", conflicts_with_all = ["only", "format"])]
    pub store: Option<PathBuf>,
    /// Write only the store's shard I of N, counting from 0
    #[arg(long, value_name = "I/N", requires = "store", value_parser = parse_shard)]
    pub shard: Option<Shard>,
}

/// A named set of dimensions and traits, used by the benchmarks.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preset {
    /// 14 sites, 620,000 people, and the 30 traits of a week's scans
    Borealis,
    /// The same sizes and traits, with distant and admixed ancestries, each site's own principal
    /// components and batches, polygenic traits, many rare and poorly imputed variants, rare traits
    /// that depend on ancestry or that some sites lack, and no imputed dosage that is a whole number
    Diverse,
    /// 100 sites, 5,000,000 people, the same traits, and most variants rare
    Growth,
}

/// The file format in which the sites' genotypes are written.
#[derive(ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OutputFormat {
    /// PLINK 2 files with dosages
    #[default]
    Pgen,
    /// PLINK 1 files with hard calls only
    Bed,
    /// BGEN 1.2 or 1.3, alternating by site
    Bgen,
    /// Compressed VCF with GT and DS fields
    Vcf,
    /// BCF with GT and DS fields
    Bcf,
    /// A different format at each site, in the order pgen, vcf, bgen, bed, bcf
    Mixed,
}

impl SynthArgs {
    /// Returns the default options, which write a consortium small enough for a demonstration to
    /// `out`.
    pub fn new(out: impl Into<PathBuf>) -> Self {
        Self { out: Some(out.into()), ..Self::default() }
    }

    /// Returns the numbers of sites, samples and variants, taking those not given from the preset.
    pub(crate) fn dimensions(&self) -> (u32, u32, u32) {
        let (sites, people, variants) = match self.preset {
            None => (14, 20_000, 5_000),
            Some(Preset::Borealis | Preset::Diverse) => (14, 620_000, 20_000),
            Some(Preset::Growth) => (100, 5_000_000, 2_000),
        };
        (
            self.sites.unwrap_or(sites),
            self.people.unwrap_or(people),
            self.variants.unwrap_or(variants),
        )
    }
}

fn parse_shard(text: &str) -> Result<Shard, &'static str> {
    let numbers = text.split_once('/').and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
    match numbers {
        Some((index, count)) if index < count => Ok(Shard { index, count }),
        _ => Err("write it as 0/4, with the first number below the second"),
    }
}
