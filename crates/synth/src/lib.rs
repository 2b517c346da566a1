//! Synthetic consortia, as awkward as real ones.
//!
//! Everything is a function of the seed and the dimensions, and any site's dosages at any variant
//! can be drawn without the others. [`genome`] places the variants, [`people`] gives ancestry and
//! covariates, [`dosages`] draws genotypes from the two, and [`traits`] adds outcomes.
//! [`consortium`] joins them, and [`mod@write`] turns a site into files or a store.

mod args;
mod consortium;
mod dosages;
mod genome;
mod people;
mod random;
mod traits;
mod write;

pub use args::{OutputFormat, Preset, SynthArgs};
pub use traits::DISEASE;
pub use write::arrays::{ARRAY_COVARIATES, ARRAY_TRAITS};

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use cofit_genotypes::{Shard, StoreError};
use consortium::Consortium;
use rayon::prelude::*;

/// The usual model's covariates: twelve columns with the intercept.
pub const COVARIATES: [&str; 11] =
    ["age", "sex", "PC1", "PC2", "PC3", "PC4", "PC5", "PC6", "PC7", "PC8", "PC9"];

#[derive(Debug, thiserror::Error)]
pub enum SynthError {
    #[error("{people} people cannot fill {sites} sites: raise --people or lower --sites")]
    TooFewPeople { people: u32, sites: u32 },
    #[error("{} is not empty: give --out a new or empty folder", .0.display())]
    NotEmpty(PathBuf),
    #[error("--site must name one of {first} to {last}")]
    UnknownSite { first: String, last: String },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot write {}: {source}; check the path and the free space", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error(
        "{} line {line}: `{id}` is not a variant of this consortium: list ids from its \
         variants.tsv, and give the same --variants as when it was made", path.display()
    )]
    UnknownVariant { path: PathBuf, line: usize, id: String },
}

/// What was written.
#[derive(Debug, serde::Serialize)]
pub struct SynthSummary {
    pub out: PathBuf,
    pub seed: u64,
    pub people: u32,
    pub variants: u32,
    pub sites: Vec<SiteSummary>,
    pub traits: Vec<String>,
    pub covariates: Vec<String>,
}

#[derive(Debug, serde::Serialize)]
pub struct SiteSummary {
    pub name: String,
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
pub fn run(args: SynthArgs) -> Result<SynthSummary, SynthError> {
    let (sites, people, variants) = args.dimensions();
    if people < sites {
        return Err(SynthError::TooFewPeople { people, sites });
    }
    let consortium = Consortium::new(args.seed, sites, people, variants, args.preset);
    let names = consortium.site_names();
    if args.arrays {
        return write_arrays(&consortium, variants, args.out.unwrap_or_default());
    }
    let wanted = |&number: &u32| args.site.as_ref().is_none_or(|s| *s == names[number as usize]);
    let numbers: Vec<u32> = (0..sites).filter(wanted).collect();
    if numbers.is_empty() || (args.store.is_some() && numbers.len() > 1) {
        let (first, last) = (names[0].clone(), names[names.len() - 1].clone());
        return Err(SynthError::UnknownSite { first, last });
    }
    let chosen = match &args.only {
        Some(path) => read_choice(path, variants)?,
        None => (0..variants).collect(),
    };
    if let Some(out) = &args.out {
        let format = (!args.no_genotypes && args.store.is_none()).then_some(args.format);
        write_folder(&consortium, &numbers, &chosen, format, out)?;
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
        traits: consortium.traits.iter().map(|t| t.name.clone()).collect(),
        covariates: COVARIATES.map(String::from).to_vec(),
    })
}

fn write_arrays(
    consortium: &Consortium,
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

fn write_folder(
    consortium: &Consortium,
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
        format.map_or(Ok(()), |format| write::genotypes(&site, variants, format, &dir))
    })?;
    write::tables::variants(&consortium.genome, variants, &out.join("variants.tsv"))?;
    write::tables::true_loci(consortium, &out.join("true_loci.tsv"))
}

fn make_dir(path: &Path) -> Result<(), SynthError> {
    fs::create_dir_all(path).map_err(|source| SynthError::Write { path: path.into(), source })
}

/// The variants that a file lists, in genome order.
fn read_choice(path: &Path, variants: u32) -> Result<Vec<u32>, SynthError> {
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
