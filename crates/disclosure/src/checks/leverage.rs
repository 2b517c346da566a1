//! The part of the outlier check that takes a site's own principal components together.
//!
//! Scans with different numbers of components differ by a sum over a combination of those. The largest
//! share that a person has of any combination's variance is their leverage: their entry on the diagonal
//! of the hat matrix. Twins and duplicates have one genome, so they count together.

use cofit_core::gram_schmidt::{dot, orthogonal_part};
use cofit_core::{MAX_SITE_PCS, site_pc_name};

use super::column::{Column, Role};
use super::outlier::MAX_VARIANCE_SHARE;

/// Each component after the first raises the limit by this many times its mean share for one person. A
/// small site's leverages would otherwise exceed it by chance. See `journal/closing-leaks.md`.
const ALLOWED_MEAN_SHARES: f64 = 2.5;
/// Two people are taken for twins if their squared distance in the components is below this share of
/// their leverage. It leaves room for errors of genotyping.
const MAX_DISTANCE_OF_TWINS: f64 = 0.01;

/// Returns the places of those site PCs among a scan's `columns` that, together with the ones before
/// them, give somebody too much leverage.
pub(crate) fn marking_components(columns: &[Column]) -> Vec<usize> {
    let place_of =
        |name| columns.iter().position(|it| it.role == Role::SiteCovariate && it.name == name);
    let mut places = Vec::from_iter((0..MAX_SITE_PCS).map(site_pc_name).map_while(place_of));
    if places.is_empty() {
        return places;
    }
    // Who is analysed serves as the intercept, since every column is zero for the others.
    let analysed = &columns[0].values;
    let step = ALLOWED_MEAN_SHARES / dot(analysed, analysed);
    let (mut basis, mut leverages) = (vec![analysed.clone()], vec![0.0; analysed.len()]);
    let (mut limit, mut is_exceeded) = (MAX_VARIANCE_SHARE, false);
    places.retain(|&place| {
        if let Some(mut part) = orthogonal_part(columns[place].values.clone(), &basis) {
            let length = dot(&part, &part).sqrt();
            part.iter_mut().for_each(|value| *value /= length);
            leverages.iter_mut().zip(&part).for_each(|(sum, value)| *sum += value * value);
            basis.push(part);
            is_exceeded |= leverages.iter().enumerate().any(|(person, &leverage)| {
                leverage > limit
                    || 2.0 * leverage > limit && has_twin(person, &leverages, &basis[1..])
            });
            limit += step;
        }
        is_exceeded
    });
    places
}

/// Returns whether somebody else has nearly the values of `person` in the orthonormal `components`.
fn has_twin(person: usize, leverages: &[f64], components: &[Vec<f64>]) -> bool {
    (0..leverages.len()).filter(|&other| other != person).any(|other| {
        let distance: f64 = components.iter().map(|it| (it[person] - it[other]).powi(2)).sum();
        distance < MAX_DISTANCE_OF_TWINS * leverages[person]
    })
}
