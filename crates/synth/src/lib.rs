//! Generates synthetic consortia for tests, benchmarks and demonstrations.
//!
//! The data have the difficulties of real cohorts: uneven sites, population structure, missing
//! calls, swapped alleles and several file formats. Everything is a function of the seed and the
//! dimensions, so any site's dosages at any variant can be drawn without the others.
//!
//! The module `genome` places the variants, `samples` draws ancestry and covariates, `dosages`
//! draws genotypes from those two, and `traits` adds outcomes. `consortium` joins them, and `write`
//! turns a site into files or a store. `site_columns` adds the covariates that are a site's own, and
//! `site_errors` plants errors in one site's files.
//!
//! # Example
//!
//! ```
//! use cofit_synth::SynthArgs;
//!
//! let folder = tempfile::tempdir()?;
//! let defaults = SynthArgs::new(folder.path());
//! let args = SynthArgs { sites: Some(3), people: Some(300), variants: Some(50), ..defaults };
//! let summary = cofit_synth::run(args)?;
//! assert_eq!(summary.sites.len(), 3);
//! assert!(folder.path().join("sites/site01/genotypes.pgen").exists());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod args;
mod consortium;
mod dosages;
mod genes;
mod genome;
mod random;
mod samples;
mod site_columns;
mod site_errors;
mod strata;
mod traits;
mod write;

pub use args::{OutputFormat, Preset, SynthArgs};
pub use site_errors::{PlantedError, SiteError};
pub use traits::DISEASE;
pub use write::arrays::{ARRAY_COVARIATES, ARRAY_TRAITS};

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use cofit_genotypes::{Shard, StoreError};
use consortium::SyntheticConsortium;
use rayon::prelude::*;

/// The covariates of the usual model on these data. With the intercept they make twelve columns.
pub const COVARIATES: [&str; 11] =
    ["age", "sex", "PC1", "PC2", "PC3", "PC4", "PC5", "PC6", "PC7", "PC8", "PC9"];

/// The reason why a consortium could not be written.
#[derive(Debug, thiserror::Error)]
pub enum SynthError {
    /// There are fewer samples than sites, so some site would be empty.
    #[error("{people} people cannot fill {sites} sites: raise --people or lower --sites")]
    TooFewSamples {
        /// The requested number of samples.
        people: u32,
        /// The requested number of sites.
        sites: u32,
    },
    /// The output folder already holds files, which the generator never overwrites.
    #[error("{} is not empty: give --out a new or empty folder", .0.display())]
    NotEmpty(PathBuf),
    /// The store holds imported genotypes, of which it may be the only copy.
    #[error("{} holds imported genotypes: give --store another folder", .0.display())]
    ImportedStore(PathBuf),
    /// An option names no site, or a store was requested without choosing one of several sites.
    #[error("--site and --site-error must name one of {first} to {last}")]
    UnknownSite {
        /// The name of the first site.
        first: String,
        /// The name of the last site.
        last: String,
    },
    /// The genotype store could not be written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A file or folder could not be created or written.
    #[error("cannot write {}: {source}; check the path and the free space", path.display())]
    Write {
        /// The path on which the operation failed.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// The file given to `--only` could not be read.
    #[error("cannot read {}: {source}", path.display())]
    Read {
        /// The path on which the operation failed.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    #[error(
        "{} line {line}: `{id}` is not a variant of this consortium: list ids from its \
         variants.tsv, and give the same --variants as when it was made", path.display()
    )]
    /// The file given to `--only` lists an id that this consortium does not have.
    UnknownVariant {
        /// The file of variant ids.
        path: PathBuf,
        /// The line of the id, counting from 1.
        line: usize,
        /// The unknown id.
        id: String,
    },
}

/// A description of what [`run`] wrote, which `cofit synth` prints as text or JSON.
#[derive(Debug, serde::Serialize)]
pub struct SynthSummary {
    /// The folder of the store if one was written, and otherwise the data folder.
    pub out: PathBuf,
    /// The seed from which the data were drawn.
    pub seed: u64,
    /// The number of samples, over the sites that were written.
    pub people: u32,
    /// The number of variants that were written.
    pub variants: u32,
    /// The sites that were written, largest first.
    pub sites: Vec<SiteSummary>,
    /// The names of the traits in the phenotype files.
    pub traits: Vec<String>,
    /// The names of the covariates that a scan of these data would usually include.
    pub covariates: Vec<String>,
}

/// One site in a [`SynthSummary`].
#[derive(Debug, serde::Serialize)]
pub struct SiteSummary {
    /// The site's name, which is also the name of its folder.
    pub name: String,
    /// The number of samples at the site.
    pub people: u32,
}

impl fmt::Display for SynthSummary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { people, variants, .. } = self;
        let (sites, out) = (self.sites.len(), self.out.display());
        writeln!(f, "Wrote {people} people at {sites} sites and {variants} variants to {out}")?;
        writeln!(f, "Traits: {}", self.traits.join(", "))?;
        write!(f, "Covariates: {}", self.covariates.join(","))
    }
}

/// Writes a consortium's data as `cofit local up` reads them, or one worker's store, or both.
///
/// # Errors
///
/// Fails if the dimensions, the site or the variant ids are invalid, if the output folder is not
/// empty, or if a file cannot be read or written.
///
/// # Panics
///
/// May panic if `args` is outside the ranges that the command line enforces, such as zero sites.
pub fn run(args: SynthArgs) -> Result<SynthSummary, SynthError> {
    let (sites, people, variants) = args.dimensions();
    if people < sites {
        return Err(SynthError::TooFewSamples { people, sites });
    }
    let mut consortium = SyntheticConsortium::new(args.seed, sites, people, variants, args.preset);
    consortium.errors = args.site_error;
    consortium.genome.has_exact_zeros = args.exact_zeros;
    if args.genes {
        consortium.sequence_genes();
    }
    consortium.has_strata = args.strata;
    if args.biomarker {
        consortium.traits.push(traits::biomarker(&consortium.traits, &consortium.genome));
    }
    if args.hard_traits {
        consortium.harden_traits();
    }
    let (genome, sizes) = (&consortium.genome, &consortium.sizes);
    consortium.traits.extend(traits::endpoints(args.seed, genome, sizes, args.endpoints));
    let names = consortium.site_names();
    if args.arrays {
        return write_arrays(&consortium, variants, args.out.unwrap_or_default());
    }
    let wanted = |&number: &u32| args.site.as_ref().is_none_or(|s| *s == names[number as usize]);
    let numbers: Vec<u32> = (0..sites).filter(wanted).collect();
    let is_misplaced = consortium.errors.iter().any(|error| !names.contains(&error.site));
    if numbers.is_empty() || is_misplaced || (args.store.is_some() && numbers.len() > 1) {
        let (first, last) = (names[0].clone(), names[names.len() - 1].clone());
        return Err(SynthError::UnknownSite { first, last });
    }
    if let Some(store) = args.store.as_ref().filter(|store| store.join("imported-from").exists()) {
        return Err(SynthError::ImportedStore(store.clone()));
    }
    let chosen = match &args.only {
        Some(path) => read_variant_ids(path, variants)?,
        None => (0..variants).collect(),
    };
    if let Some(out) = &args.out {
        let format = (!args.no_genotypes && args.store.is_none()).then_some(args.format);
        write_folder(&consortium, &numbers, &chosen, format, out)?;
        if args.biomarker {
            make_dir(&out.join("scores"))?;
            write::tables::scores(&consortium, &out.join("scores"))?;
        }
    }
    if let Some(store) = &args.store {
        write::store(&consortium.site(numbers[0]), args.shard.unwrap_or(Shard::WHOLE), store)?;
    }

    let site = |n: usize| SiteSummary { name: names[n].clone(), people: consortium.sizes[n] };
    let sites: Vec<_> = numbers.iter().map(|&number| site(number as usize)).collect();
    Ok(SynthSummary {
        out: args.store.or(args.out).unwrap_or_default(),
        seed: args.seed,
        people: sites.iter().map(|site| site.people).sum(),
        variants: chosen.len() as u32,
        sites,
        traits: (consortium.traits.iter().map(|t| t.name.clone()))
            .chain(args.strata.then(|| strata::TRAIT.into()))
            .chain(args.genes.then(|| genes::TRAIT.into()))
            .collect(),
        covariates: COVARIATES.map(String::from).to_vec(),
    })
}

/// Writes array genotypes and a reference panel, for `--arrays`.
fn write_arrays(
    consortium: &SyntheticConsortium,
    variants: u32,
    out: PathBuf,
) -> Result<SynthSummary, SynthError> {
    check_empty(&out)?;
    let (seed, sites) =
        (consortium.seed, consortium.site_names().into_iter().zip(&consortium.sizes));
    let sites: Vec<_> = sites.map(|(name, &people)| SiteSummary { name, people }).collect();
    write::arrays::write(seed, &sites, variants, &out)?;
    let [traits, covariates] =
        [ARRAY_TRAITS, ARRAY_COVARIATES].map(|names| names.map(String::from).to_vec());
    Ok(SynthSummary {
        out,
        seed,
        people: consortium.sizes.iter().sum(),
        variants,
        sites,
        traits,
        covariates,
    })
}

fn check_empty(out: &Path) -> Result<(), SynthError> {
    match fs::read_dir(out).is_ok_and(|mut entries| entries.next().is_some()) {
        true => Err(SynthError::NotEmpty(out.into())),
        false => Ok(()),
    }
}

/// Writes the data folder for the given sites and variants. A `format` of `None` leaves out the
/// genotypes.
fn write_folder(
    consortium: &SyntheticConsortium,
    sites: &[u32],
    variants: &[u32],
    format: Option<OutputFormat>,
    out: &Path,
) -> Result<(), SynthError> {
    check_empty(out)?;
    sites.par_iter().try_for_each(|&number| {
        let site = consortium.site(number);
        let dir = out.join("sites").join(&site.name);
        make_dir(&dir)?;
        write::tables::phenotypes(&site, &dir.join("phenotypes.tsv"))?;
        if number == sites[0] {
            write::tables::dictionary(&site, &out.join("dictionary.tsv"))?;
        }
        format.map_or(Ok(()), |format| write::genotypes(&site, variants, format, &dir))
    })?;
    if consortium.has_strata {
        make_dir(&out.join("outside"))?;
        strata::write_outside_cohort(consortium, variants, &out.join("outside"))?;
    }
    if consortium.genome.has_genes {
        make_dir(&out.join("genes"))?;
        genes::write_files(&consortium.genome, &out.join("genes"))?;
    }
    let listed = Vec::from_iter(
        variants.iter().copied().filter(|&it| consortium.genome.gene_of(it).is_none()),
    );
    write::tables::variants(&consortium.genome, &listed, &out.join("variants.tsv"))?;
    write::tables::genes(&consortium.genome, variants, &out.join("genes.gtf"))?;
    write::tables::true_loci(consortium, &out.join("true_loci.tsv"))
}

fn make_dir(path: &Path) -> Result<(), SynthError> {
    cofit_core::durable::follow_links(&path.join("variants.tsv"))
        .and_then(|_| fs::create_dir_all(path))
        .map_err(|source| SynthError::Write { path: path.into(), source })
}

/// Reads a file of variant ids, and returns their indices in genome order without duplicates.
fn read_variant_ids(path: &Path, variants: u32) -> Result<Vec<u32>, SynthError> {
    let text = fs::read_to_string(path)
        .map_err(|source| SynthError::Read { path: path.into(), source })?;
    let mut chosen = vec![];
    for (id, line) in text.lines().map(str::trim).zip(1..).filter(|(id, _)| !id.is_empty()) {
        let unknown = || SynthError::UnknownVariant { path: path.into(), line, id: id.into() };
        chosen.push(genome::index_of_id(id).filter(|&i| i < variants).ok_or_else(unknown)?);
    }
    chosen.sort_unstable();
    chosen.dedup();
    Ok(chosen)
}
