//! Lists the columns that the sites can scan, with rounded counts.

use std::collections::BTreeMap;

use cofit_core::decode::decode_within;
use cofit_core::{SecureSum, SiteName};
use serde::{Deserialize, Serialize};

use crate::coding::TraitCoding;
use crate::column_report::label_counts;
use crate::limits::{MAX_LEVELS, MAX_MESSAGE_BYTES};
use crate::table::Entry;
use crate::{ModelError, PhenotypeTable};

/// The fewest sites that must have a column for their exact counts to be summed. With fewer, the
/// total would show a site's own count, so each site rounds first.
const MIN_SITES_FOR_EXACT_SUM: usize = 3;

/// A column that some sites have values for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraitSummary {
    /// The column's name.
    pub name: String,
    /// What its values are like.
    pub kind: TraitKind,
    /// The sites that have values for it, and allow it.
    pub sites: Vec<SiteName>,
    /// The genotyped people who have a value, rounded to tens.
    pub people: u64,
    /// The cases among them, rounded to tens, if the column is binary.
    pub cases: Option<u64>,
}

/// The kind of a column. Where sites differ, the column has the last of their kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TraitKind {
    /// Every value is 0 or 1.
    Binary,
    /// The values are labels, or a few numeric codes such as 1 and 2.
    Categorical,
    /// The values are other numbers.
    Quantitative,
}

/// The kind and the exact counts of each of one site's columns. It must not leave the site.
pub struct OwnTraits(BTreeMap<String, (TraitKind, [i64; 2])>);

impl OwnTraits {
    /// Counts all of `samples` in the columns that `is_allowed`, as their inputs must be. A wide file takes minutes.
    pub fn of(
        table: &PhenotypeTable,
        samples: &[String],
        is_allowed: impl Fn(&str) -> bool,
    ) -> Self {
        let mut own = BTreeMap::new();
        table.for_each_column(samples, |name, values| {
            let is_allowed = table.with_inputs(name).all(&is_allowed);
            let summary = is_allowed.then(|| summarise(table, samples, name, values)).flatten();
            own.extend(
                summary.filter(|(_, [people, _])| *people > 0).map(|one| (name.to_owned(), one)),
            );
        });
        Self(own)
    }
}

/// Lists the sites' columns in the order of their names. Every site calls this at once, and gets the
/// same result.
///
/// # Errors
///
/// Fails if a site's list of columns cannot be decoded.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn list_traits(
    OwnTraits(own): OwnTraits,
    site: &SiteName,
    sum: &mut impl SecureSum,
) -> Result<Vec<TraitSummary>, ModelError> {
    let kinds: Vec<_> = own.iter().map(|(name, (kind, _))| (name, kind)).collect();
    let mine = postcard::to_stdvec(&(site, kinds)).expect("our own types serialise");
    let mut all = BTreeMap::<String, (TraitKind, Vec<SiteName>)>::new();
    for bytes in sum.all_gather(mine).await {
        let (site, kinds): (SiteName, Vec<(String, TraitKind)>) =
            decode_within(&bytes, MAX_MESSAGE_BYTES).ok_or(ModelError::UndecodableMessage)?;
        for (name, kind) in kinds {
            let (pooled, sites) = all.entry(name).or_insert((kind, Vec::new()));
            *pooled = kind.max(*pooled);
            sites.push(site.clone());
        }
    }
    let counts = all.iter().flat_map(|(name, (kind, sites))| {
        let [people, cases] = own.get(name).map_or([0, 0], |(_, counts)| *counts);
        let counts = [people, if *kind == TraitKind::Binary { cases } else { 0 }];
        if sites.len() < MIN_SITES_FOR_EXACT_SUM { counts.map(to_tens) } else { counts }
    });
    let totals = sum.sum_i64(counts.collect()).await;
    let summary = |((name, (kind, sites)), counts): (_, &[i64; 2])| {
        let [people, cases] = counts.map(|count| to_tens(count).unsigned_abs());
        TraitSummary {
            name,
            kind,
            sites,
            people,
            cases: (kind == TraitKind::Binary).then_some(cases),
        }
    };
    Ok(all.into_iter().zip(totals.as_chunks().0).map(summary).collect())
}

/// Returns a column's kind, and how many people have a value and how many have 1. Returns `None` for
/// text that no scan could use, such as dates.
fn summarise(
    table: &PhenotypeTable,
    samples: &[String],
    name: &str,
    values: Option<&[f64]>,
) -> Option<(TraitKind, [i64; 2])> {
    let Some(values) = values else {
        let counts = label_counts(table, samples, name).ok()?;
        let people = counts.values().sum::<usize>();
        let is_usable = counts.len() <= MAX_LEVELS.max(people / 10);
        return is_usable.then_some((TraitKind::Categorical, [people as i64, 0]));
    };
    let entry = table.entry(name);
    let kind = match table.coding(name, values) {
        _ if matches!(entry, Some(Entry::Categorical(_))) => TraitKind::Categorical,
        TraitCoding::Empty | TraitCoding::Binary => TraitKind::Binary,
        TraitCoding::OneTwo | TraitCoding::Levels => TraitKind::Categorical,
        TraitCoding::Quantitative => TraitKind::Quantitative,
    };
    let count = |is: fn(f64) -> bool| values.iter().filter(|&&value| is(value)).count() as i64;
    Some((kind, [count(f64::is_finite), count(|value| value == 1.0)]))
}

fn to_tens(count: i64) -> i64 {
    count.saturating_add(5) / 10 * 10
}
