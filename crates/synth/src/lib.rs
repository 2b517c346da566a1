//! Synthetic consortia, as awkward as real ones.
//!
//! Everything is a function of the seed and the dimensions, and any site's dosages at any variant
//! can be drawn without the others. [`genome`] places the variants, [`people`] gives ancestry and
//! covariates, [`dosages`] draws genotypes from the two, and [`traits`] adds outcomes.
//! [`consortium`] joins them, and [`write`] turns a site into files.

mod args;
mod consortium;
mod dosages;
mod genome;
mod people;
mod random;
mod traits;
mod write;

pub use args::{Args, Format, Preset};
pub use traits::DISEASE;

use consortium::Consortium;
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

/// The usual model's covariates: twelve columns with the intercept.
pub const COVARIATES: [&str; 11] =
    ["age", "sex", "PC1", "PC2", "PC3", "PC4", "PC5", "PC6", "PC7", "PC8", "PC9"];

#[derive(Debug, thiserror::Error)]
pub enum SynthError {
    #[error("{people} people cannot fill {sites} sites: raise --people or lower --sites")]
    TooFewPeople { people: u32, sites: u32 },
    #[error("{} is not empty: give --out a new or empty folder", .0.display())]
    NotEmpty(PathBuf),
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
pub struct Summary {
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

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { people, variants, .. } = self;
        let (sites, out) = (self.sites.len(), self.out.display());
        writeln!(f, "Wrote {people} people at {sites} sites and {variants} variants to {out}")?;
        writeln!(f, "Traits: {}", self.traits.join(", "))?;
        write!(f, "Covariates: {}", self.covariates.join(","))
    }
}

/// Writes a consortium's data, as `cofit local up` reads them.
pub fn run(args: Args) -> Result<Summary, SynthError> {
    let (sites, people, variants) = args.dimensions();
    if people < sites {
        return Err(SynthError::TooFewPeople { people, sites });
    }
    let consortium = Consortium::new(args.seed, sites, people, variants, args.preset.is_some());
    let chosen = match &args.only {
        Some(path) => read_choice(path, variants)?,
        None => (0..variants).collect(),
    };
    if fs::read_dir(&args.out).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(SynthError::NotEmpty(args.out));
    }
    (0..sites).into_par_iter().try_for_each(|number| {
        let site = consortium.site(number);
        let dir = args.out.join("sites").join(&site.name);
        make_dir(&dir)?;
        write::tables::phenotypes(&site, &dir.join("phenotypes.tsv"))?;
        write::genotypes(&site, &chosen, args.format, &dir)
    })?;
    write::tables::variants(&consortium.genome, &chosen, &args.out.join("variants.tsv"))?;
    write::tables::true_loci(&consortium, &args.out.join("true_loci.tsv"))?;

    let sites = consortium.site_names().into_iter().zip(&consortium.sizes);
    Ok(Summary {
        out: args.out,
        seed: args.seed,
        people,
        variants: chosen.len() as u32,
        sites: sites.map(|(name, &people)| SiteSummary { name, people }).collect(),
        traits: consortium.traits.iter().map(|t| t.name.clone()).collect(),
        covariates: COVARIATES.map(String::from).to_vec(),
    })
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
