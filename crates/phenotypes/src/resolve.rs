//! Resolves an analysis into a model at all sites together, or rejects it everywhere for the same
//! reason.

use std::collections::BTreeSet;

use cofit_core::decode::decode_within;
use cofit_core::{Analysis, DisclosureThresholds, Family, Firth, SecureSum, SiteName};
use serde::{Deserialize, Serialize};

use crate::levels::resolve_levels;
use crate::limits::{MAX_COLUMNS, MAX_MESSAGE_BYTES, MAX_SEGMENTS};
use crate::offsets::is_plain_name;
use crate::records::SampleRecords;
use crate::sample_counts::SampleCounts;
use crate::{ModelError, PhenotypeTable, ResolvedModel, TableError};

/// What a site tells the others about its file. It contains nothing about any participant.
#[derive(Serialize, Deserialize)]
struct ColumnReport {
    site: SiteName,
    /// The requested columns that the file lacks, each with similar names that it has. The error is
    /// the text of the site's [`TableError`].
    lacking: Result<Vec<(String, Vec<String>)>, String>,
}

/// Decides the family and the categorical levels of `analysis`. Every site calls this at once, and
/// gets the same result.
///
/// `samples` are the IIDs in the store's order. A site that could not read its `table` still takes
/// part, so that the others learn why.
///
/// # Errors
///
/// Returns a [`ModelError`] if any site's files are unusable, or if the analysis does not suit the
/// pooled data.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn resolve_model(
    table: Result<&PhenotypeTable, &TableError>,
    site: &SiteName,
    samples: &[String],
    analysis: &Analysis,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Result<ResolvedModel, ModelError> {
    check(analysis).map_err(ModelError::Unsupported)?;
    let names: Vec<&str> = analysis.columns().map(String::as_str).collect();
    let read = |table| Ok((table, SampleRecords::read(table, samples, analysis)?));
    let read = table.map_err(Clone::clone).and_then(read);
    let no_records = SampleRecords::default();
    let records = read.as_ref().map_or(&no_records, |(_, records)| records);
    let sample_counts = SampleCounts::pooled(records, analysis, thresholds, sum).await;
    // Only a site that analyses some sample reads offsets, so an error about them would reveal that
    // it does. They are therefore not read if the scan is too small.
    let with_offsets = |(table, records): (_, SampleRecords)| match sample_counts.is_too_small {
        true => Ok((table, records)),
        false => Ok((table, records.with_offsets(table, samples, analysis)?)),
    };
    let (lacking, records) = match read.and_then(with_offsets) {
        Ok((table, records)) => (Ok(lacking(table, &names)), records),
        Err(error) => (Err(error.to_string()), SampleRecords::default()),
    };
    let mine = postcard::to_stdvec(&ColumnReport { site: site.clone(), lacking });
    let mut lacking = Vec::new();
    for bytes in sum.all_gather(mine.expect("our own types serialise")).await {
        let ColumnReport { site, lacking: columns } =
            decode_within(&bytes, MAX_MESSAGE_BYTES).ok_or(ModelError::UndecodableMessage)?;
        let columns = columns.map_err(|error| ModelError::Table { site: site.clone(), error })?;
        lacking.extend(columns.into_iter().map(|(name, near)| (site.clone(), name, near)));
    }

    let mut notices = Vec::new();
    for name in names.into_iter().collect::<BTreeSet<_>>() {
        let lacking_sites: Vec<_> =
            lacking.iter().filter(|(_, lacked, _)| lacked == name).collect();
        if lacking_sites.len() >= sum.site_count() {
            let near = lacking_sites.into_iter().flat_map(|(.., near)| near.clone()).collect();
            return Err(ModelError::UnknownColumn { name: name.to_owned(), near });
        }
        for (site, ..) in lacking_sites {
            notices.push(format!("site {site} has no column {name}, so it analyses nobody"));
        }
    }
    let family = sample_counts.family(analysis)?;
    if sample_counts.has_few_males {
        return Err(ModelError::FewMales);
    } else if sample_counts.is_too_small {
        return Err(ModelError::FewSamples);
    }
    if family == Family::Linear && analysis.firth != Firth::Fallback {
        return Err(ModelError::Unsupported("--firth is for binary traits: leave it out"));
    }
    let levels = resolve_levels(&analysis.categorical, &records, sum).await?;
    if levels.iter().map(Vec::len).sum::<usize>() > MAX_COLUMNS {
        return Err(ModelError::Unsupported(TOO_LARGE));
    }
    Ok(ResolvedModel { analysis: analysis.clone(), family, levels, notices })
}

const TOO_LARGE: &str = "the model has too many columns. Use fewer covariates or categories";

/// Checks the parts of `analysis` that do not depend on any site's data.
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

/// Returns the `names` that the table lacks, each with up to five similar names that it has.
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
