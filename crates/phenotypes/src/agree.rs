//! The sites settle what an analysis means, or all turn it down for the same reason.

use std::collections::BTreeSet;

use cofit_core::decode::decode_within;
use cofit_core::{Analysis, DisclosureThresholds, Family, Firth, SecureSum, SiteName};
use serde::{Deserialize, Serialize};

use crate::headcount::Headcount;
use crate::levels::{MAX_LEVELS, MIN_PEOPLE, agree_levels};
use crate::offsets::is_plain_name;
use crate::records::Records;
use crate::{PhenotypeTable, ResolvedModel, TableError};

/// More than any analysis has, which bounds what a request can make a site allocate.
const MAX_COLUMNS: usize = 500;
const MAX_SEGMENTS: usize = 32;
/// Once decoded, of what one site says about its columns.
pub(crate) const MAX_STATEMENT_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ModelError {
    #[error("at site {site}, {error}")]
    Table { site: SiteName, error: String },
    #[error("unknown column {name}: no site's phenotype file has it. {}", suggest(.near))]
    UnknownColumn { name: String, near: BTreeSet<String> },
    #[error(
        "the trait {0} has values among 0, 1, 2 and -9, which looks like PLINK's 1/2 coding. Code \
         controls 0, cases 1 and missing values NA, or pass --model linear if it is a quantity"
    )]
    PlinkCoding(String),
    #[error(
        "the trait {0} has values other than 0 and 1. Code controls 0, cases 1 and missing values \
         NA, or pass --model linear"
    )]
    NotBinary(String),
    #[error(
        "the categorical covariate {0} has a level that fewer than {MIN_PEOPLE} analysed people \
         have at every site. Merge its rare levels, or set them to NA"
    )]
    RareLevel(String),
    #[error(
        "the categorical covariate {0} has over {MAX_LEVELS} levels. Merge some, or pass it to \
         --covar if it is a quantity"
    )]
    ManyLevels(String),
    #[error(
        "nobody can be analysed, or fewer than {MIN_PEOPLE} people: check that the phenotype \
         files' IIDs match the genotype files', that some people have the trait and every \
         covariate, and the label given to --stratum"
    )]
    FewPeople,
    #[error("fewer than {MIN_PEOPLE} people have the label given to --males: check that label")]
    FewMales,
    #[error("{0}")]
    Unsupported(&'static str),
    #[error("a site's statement could not be read: run the same version of cofit at every site")]
    Garbled,
}

fn suggest(near: &BTreeSet<String>) -> String {
    if near.is_empty() {
        return "Check its spelling against the files' first lines".to_owned();
    }
    format!("Did you mean {}?", near.iter().take(5).cloned().collect::<Vec<_>>().join(" or "))
}

/// What a site tells the others: facts about its file, and none about its people.
#[derive(Serialize, Deserialize)]
struct Signable {
    site: SiteName,
    /// The columns that it lacks, each with the names that it has instead.
    lacking: Result<Vec<(String, Vec<String>)>, String>,
}

/// Returns the same at every site. `people` are the IIDs in the store's order.
pub async fn resolve_model(
    table: Result<&PhenotypeTable, &TableError>,
    site: &SiteName,
    people: &[String],
    analysis: &Analysis,
    rules: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Result<ResolvedModel, ModelError> {
    check(analysis).map_err(ModelError::Unsupported)?;
    let names: Vec<&str> = analysis.columns().map(String::as_str).collect();
    let read = |table| Ok((table, Records::read(table, people, analysis)?));
    let read = table.map_err(Clone::clone).and_then(read);
    let nobody = Records::default();
    let records = read.as_ref().map_or(&nobody, |(_, records)| records);
    let headcount = Headcount::take(records, analysis, rules, sum).await;
    // Only a site that analyses somebody looks for offsets, so their errors could tell as well.
    let with_offsets = |(table, records): (_, Records)| match headcount.is_too_small {
        true => Ok((table, records)),
        false => Ok((table, records.with_offsets(table, people, analysis)?)),
    };
    let (lacking, records) = match read.and_then(with_offsets) {
        Ok((table, records)) => (Ok(lacking(table, &names)), records),
        Err(error) => (Err(error.to_string()), Records::default()),
    };
    let mine = postcard::to_stdvec(&Signable { site: site.clone(), lacking });
    let mut lacking = Vec::new();
    for bytes in sum.all_gather(mine.expect("our own types serialise")).await {
        let Signable { site, lacking: columns } =
            decode_within(&bytes, MAX_STATEMENT_BYTES).ok_or(ModelError::Garbled)?;
        let columns = columns.map_err(|error| ModelError::Table { site: site.clone(), error })?;
        lacking.extend(columns.into_iter().map(|(name, near)| (site.clone(), name, near)));
    }

    let mut notices = Vec::new();
    for name in names.into_iter().collect::<BTreeSet<_>>() {
        let lackers: Vec<_> = lacking.iter().filter(|(_, lacked, _)| lacked == name).collect();
        if lackers.len() >= sum.site_count() {
            let near = lackers.into_iter().flat_map(|(.., near)| near.clone()).collect();
            return Err(ModelError::UnknownColumn { name: name.to_owned(), near });
        }
        for (site, ..) in lackers {
            notices.push(format!("site {site} has no column {name}, so it analyses nobody"));
        }
    }
    let family = headcount.family(analysis)?;
    if headcount.has_few_males {
        return Err(ModelError::FewMales);
    } else if headcount.is_too_small {
        return Err(ModelError::FewPeople);
    }
    if family == Family::Linear && analysis.firth != Firth::Fallback {
        return Err(ModelError::Unsupported("--firth is for binary traits: leave it out"));
    }
    let levels = agree_levels(&analysis.categorical, &records, sum).await?;
    if levels.iter().map(Vec::len).sum::<usize>() > MAX_COLUMNS {
        return Err(ModelError::Unsupported(TOO_LARGE));
    }
    Ok(ResolvedModel { analysis: analysis.clone(), family, levels, notices })
}

const TOO_LARGE: &str = "the model has too many columns. Use fewer covariates or categories";

fn check(analysis: &Analysis) -> Result<(), &'static str> {
    let columns = analysis.columns().count() + analysis.conditioning.len();
    if columns > MAX_COLUMNS || analysis.segments.len() > MAX_SEGMENTS {
        return Err(TOO_LARGE);
    }
    if analysis.columns().any(|name| name == "IID" || name == "FID") {
        return Err("IID and FID name people, so they cannot be in a model: choose another column");
    }
    if !analysis.offsets.as_deref().is_none_or(is_plain_name) {
        return Err("--offsets takes a name of letters, digits, '_', '-' and '.', and no path");
    }
    Ok(())
}

fn lacking(table: &PhenotypeTable, names: &[&str]) -> Vec<(String, Vec<String>)> {
    let near = |name: &str| {
        let is_near = |known: &&String| {
            strsim::damerau_levenshtein(&known.to_lowercase(), &name.to_lowercase())
                <= name.len() / 3
        };
        table.names().iter().filter(is_near).take(5).cloned().collect()
    };
    let absent: BTreeSet<&str> = names.iter().copied().filter(|name| !table.has(name)).collect();
    absent.into_iter().map(|name| (name.to_owned(), near(name))).collect()
}
