//! Fetches the rows of some variants from many scans, without the rest of their batches.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use cofit_core::{Outcome, Row, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::Request;
use cofit_protocol::lookup::{CopiedRows, MAX_LOOKUP_ROWS, MAX_SIGNED_BATCHES};
use cofit_protocol::{Batch, Certified, ScanId};
use cofit_report::{Provenance, Results};
use rayon::prelude::*;

use crate::{CoordinatorApi, Error, ask, untrusted};

/// Returns each scan's published rows of the variants in `list`, which have these ascending
/// `indices` in the scans' freeze. **The rows are not verified:** see [`CopiedRows`].
///
/// # Errors
///
/// Returns [`Error::Rejected`] for more than [`MAX_LOOKUP_ROWS`] variants, and [`Error::LostRows`] if
/// the ledger has lost any of the rows.
pub async fn copied_rows(
    source: &mut impl CoordinatorApi,
    scans: &[ScanId],
    list: Arc<VariantList>,
    indices: &[VariantIndex],
) -> Result<Vec<Results>, Error> {
    to_results(fetch(source, scans, indices).await?, &list, indices)
}

/// Does what [`copied_rows`] does, and checks the rows against the batches that the sites signed.
/// Also returns how many rows it has checked.
///
/// That is all of them if they come from at most [`MAX_SIGNED_BATCHES`]. Otherwise half of that many are
/// those with the smallest p-values. The others are drawn at random after the coordinator has answered.
///
/// # Errors
///
/// Also returns [`Error::Untrusted`] if a row is not what the sites signed.
pub async fn checked_rows(
    source: &mut impl CoordinatorApi,
    scans: &[ScanId],
    list: Arc<VariantList>,
    indices: &[VariantIndex],
) -> Result<(Vec<Results>, usize), Error> {
    let found = fetch(source, scans, indices).await?;
    let copies = scans.iter().zip(&found).flat_map(|(id, all)| all.iter().map(move |it| (id, it)));
    let chosen = choose(copies.filter(|(_, copy)| !copy.rows.is_empty()).collect());
    let rows = chosen.iter().map(|(id, copy)| ((*id).clone(), copy.rows[0].variant));
    let request = Request::BatchesOfRows(rows.collect());
    let signed = ask!(source, request, Batches);
    if signed.len() != chosen.len() {
        return Err(untrusted("it sent the batches of other rows"));
    }
    source.update_charter().await?;
    let charter = source.charter();
    let checks = chosen.into_par_iter().zip(signed).map(|((id, copy), (_, bytes))| {
        let certified = Certified::<Batch>::from_bytes(&bytes)?;
        certified.verify_outline(charter)?;
        let forged = || untrusted(format!("a row of scan {id} is not what the sites signed"));
        let mut batch = certified.stated_rows(indices).ok_or_else(forged)?;
        if batch.may_repeat {
            let of_scan = scans.iter().zip(&found).filter(|it| it.0 == id).flat_map(|it| it.1);
            let earlier = of_scan.take_while(|&other| !std::ptr::eq(other, copy));
            let given = BTreeSet::from_iter(earlier.flat_map(|it| &it.rows).map(|it| it.variant));
            batch.rows.retain(|row| !given.contains(&row.variant));
        }
        match batch.header {
            _ if batch.rows != copy.rows || batch.extra_cells != copy.extra_cells.0 => {
                Err(forged())
            }
            // A batch of release 0.1.0 does not name its scan.
            None => Ok(0),
            Some(it) if ScanId::of(it.scan) == *id && it.cohort == copy.cohort => {
                Ok(copy.rows.len())
            }
            Some(_) => Err(forged()),
        }
    });
    let checked = checks.sum::<Result<usize, Error>>()?;
    Ok((to_results(found, &list, indices)?, checked))
}

/// Chooses the copies to check.
fn choose<T>(mut copies: Vec<(T, &CopiedRows)>) -> Vec<(T, &CopiedRows)> {
    let log10p = |row: &Row| match row.outcome {
        Outcome::Fitted(_, estimate) => estimate.log10p,
        _ => 0.0,
    };
    let strongest = |copy: &CopiedRows| copy.rows.iter().map(log10p).fold(0.0, f64::max);
    copies.sort_by(|a, b| strongest(b.1).total_cmp(&strongest(a.1)));
    if let Some(others) = copies.get_mut(MAX_SIGNED_BATCHES / 2..) {
        let (secret, mut places) = (RandomState::new(), 0_usize..);
        others.sort_by_cached_key(|_| secret.hash_one(places.next()));
    }
    copies.truncate(MAX_SIGNED_BATCHES);
    copies
}

async fn fetch(
    source: &mut impl CoordinatorApi,
    scans: &[ScanId],
    indices: &[VariantIndex],
) -> Result<Vec<Vec<CopiedRows>>, Error> {
    let mut all = Vec::new();
    for scans in scans.chunks((MAX_LOOKUP_ROWS / indices.len().max(1)).max(1)) {
        let request = Request::Rows { scans: scans.to_vec(), variants: indices.to_vec() };
        let found = ask!(source, request, Rows);
        if found.len() != scans.len() {
            return Err(untrusted("it answered for other scans"));
        }
        all.extend(found);
    }
    let lost = scans.iter().zip(&all).filter(|(_, rows)| rows.is_none());
    let lost = Vec::from_iter(lost.map(|(id, _)| id.clone()));
    Option::from_iter(all).ok_or(Error::LostRows(lost))
}

fn to_results(
    found: Vec<Vec<CopiedRows>>,
    list: &Arc<VariantList>,
    indices: &[VariantIndex],
) -> Result<Vec<Results>, Error> {
    let mut all = Vec::new();
    for batches in found {
        let mut results = Results::new(list.clone(), Provenance::default());
        let has_info = |row: &Row| match row.outcome {
            Outcome::Fitted(calls, _)
            | Outcome::Collinear(calls)
            | Outcome::NoConvergence(calls) => calls.info.is_some(),
            Outcome::Withheld(_) => false,
        };
        if batches.iter().flat_map(|batch| &batch.rows).any(has_info) {
            results.keep_info();
        }
        for CopiedRows { cohort, mut rows, extra_cells } in batches {
            for Row { variant, .. } in &mut rows {
                *variant = indices.binary_search(variant).map_or(u32::MAX, |at| at as u32);
            }
            let sites = results.add_site_set(cohort.contributing, cohort.people, cohort.cases);
            results.insert_all(sites, &rows, &extra_cells.0).map_err(untrusted)?;
        }
        all.push(results);
    }
    Ok(all)
}
