//! The people and the principal components on which a site regresses each variant's dosages.
//!
//! The residuals of that regression give the planes of the first read. They depend on no trait, so
//! all scans with the same [`Ancestry`] share them.

use cofit_core::{Digest, chosen_values};
use serde::{Deserialize, Serialize};

use crate::design::raw;
use crate::linalg::{add_combinations, add_scaled, cross_products, dot, total};

/// A column is dropped if those before it leave less than this share of its variance. It is far above
/// the model's own limit, so that what remains has nearly all of its digits.
const MIN_KEPT_SHARE: f64 = 1e-4;
/// A column lies in a scan's span if the scan's columns leave at most this share of its weighted sum
/// of squares. Derived: the rest then changes no dosage by more than float32's rounding does.
const MAX_SHARE_OUTSIDE_SPAN: f64 = 1e-15;
/// The coefficients on a basis are exact if they leave at most this share of a column's plain sum of squares.
/// Derived: that is the design's own rounding, which is up to 4e-29 after a whitening over sites of several ancestries.
const MAX_SHARE_OF_ROUNDING: f64 = 1e-27;

/// All that a site's planes depend on, besides the genotypes.
///
/// Every vector has one entry for each sample in the store. These are participant records, so they must
/// not leave the site.
#[derive(Serialize, Deserialize)]
pub struct Ancestry {
    /// A secret digest of the other fields. It keys the planes' dither, and designs with the same key
    /// share their planes.
    pub key: Digest,
    /// Whether each sample takes part in the planes. All whom a scan analyses must do so.
    pub members: Vec<bool>,
    /// Columns that are orthonormal and sum to zero over the members, and are zero for the others.
    /// There may be none.
    #[serde(with = "raw::columns")]
    pub columns: Vec<Vec<f64>>,
    /// Whether each sample's dosage is halved, if the planes are for a region where males are
    /// hemizygous.
    pub halved: Option<Vec<bool>>,
}

impl Ancestry {
    /// Makes the members' values in `columns` orthonormal, by Gram-Schmidt, and drops the columns that
    /// are constant or nearly collinear. The key is made from `secret` and the result.
    pub fn new(
        secret: Digest,
        members: Vec<bool>,
        columns: impl IntoIterator<Item = Vec<f64>>,
        halved: Option<Vec<bool>>,
    ) -> Self {
        let ones = Vec::from_iter(members.iter().map(|&is| f64::from(is)));
        let (count, first) = (total(&ones), members.iter().position(|&is| is));
        let mut kept: Vec<Vec<f64>> = Vec::new();
        for mut column in columns {
            let origin = first.map_or(0.0, |first| column[first]);
            for (value, &is_member) in column.iter_mut().zip(&members) {
                *value = if is_member { *value - origin } else { 0.0 };
            }
            let centre = |column: &mut [f64]| {
                let mean = total(column) / count;
                add_scaled(column, -mean, &ones);
            };
            centre(&mut column);
            let variation = dot(&column, &column);
            // The second pass removes the rounding error of the first.
            for _ in 0..2 {
                for unit in &kept {
                    let part = dot(&column, unit);
                    add_scaled(&mut column, -part, unit);
                }
                centre(&mut column);
            }
            let left = dot(&column, &column);
            if left.is_normal() && left > MIN_KEPT_SHARE * variation {
                let length = left.sqrt();
                column.iter_mut().for_each(|value| *value /= length);
                kept.push(column);
            }
        }
        let mut ancestry = Self { key: secret, members, columns: kept, halved };
        ancestry.key = Digest::of("cofit planes", &ancestry);
        ancestry
    }

    /// Returns the ancestry of the same people without any column. Its planes hold each dosage less
    /// the site's mean, and so suit every scan of those people.
    pub fn without_columns(&self) -> Self {
        Self::new(self.key, self.members.clone(), [], self.halved.clone())
    }

    /// Regresses the columns on the `basis` of a scan of the `analysed` samples.
    ///
    /// The basis is orthonormal under `weights`. Both have one entry for each analysed sample.
    pub fn coordinates(
        &self,
        analysed: &[bool],
        weights: &[f64],
        basis: &[Vec<f64>],
    ) -> AncestryCoordinates {
        let mut rests = Vec::from_iter(self.columns.iter().map(|it| chosen_values(it, analysed)));
        let squares = |values: &Vec<f64>| {
            let weighted = std::slice::from_ref(values);
            [cross_products(weighted, weighted, weights)[0][0], dot(values, values)]
        };
        let before = Vec::from_iter(rests.iter().map(squares));
        let on_basis = cross_products(&rests, basis, weights);
        let negated = |all: &Vec<f64>| Vec::from_iter(all.iter().map(|part| -part));
        add_combinations(&mut rests, &Vec::from_iter(on_basis.iter().map(negated)), basis);
        let after = Vec::from_iter(rests.iter().map(squares));
        let leave_at_most = |kind: usize, share: f64| {
            after.iter().zip(&before).all(|(after, before)| after[kind] <= share * before[kind])
        };
        AncestryCoordinates {
            on_basis,
            serve: self.members.len() == analysed.len()
                && self.members.iter().zip(analysed).all(|(&is_member, &is)| is_member || !is)
                && leave_at_most(0, MAX_SHARE_OUTSIDE_SPAN),
            are_exact: leave_at_most(1, MAX_SHARE_OF_ROUNDING),
        }
    }
}

/// The regression of an ancestry's columns on one scan's basis.
#[derive(Clone, Serialize, Deserialize)]
pub struct AncestryCoordinates {
    /// Each column's coefficients.
    pub on_basis: Vec<Vec<f64>>,
    /// Whether the scan may use the planes: its samples are members, and each column is a combination of its own.
    pub serve: bool,
    /// Whether the coefficients give every column to its last bits.
    pub are_exact: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [bool; 5] = [true, true, false, true, true];

    fn ancestry(columns: &[[f64; 5]]) -> Ancestry {
        Ancestry::new(Digest::default(), MEMBERS.into(), columns.iter().map(Vec::from), None)
    }

    #[test]
    fn columns_are_orthonormal_over_the_members_and_useless_ones_are_dropped() {
        let far = [1e9 + 1.0, 1e9 + 2.0, f64::NAN, 1e9 + 3.0, 1e9 + 5.0];
        let columns = [far, [7.0; 5], [2.0, 4.0, 0.0, 6.0, 10.0], [1.0, 0.0, 9.0, 0.0, 1.0]];
        let [a, b] = &ancestry(&columns).columns[..] else { panic!("two columns should remain") };
        for error in [total(a), total(b), dot(a, b), dot(a, a) - 1.0, dot(b, b) - 1.0, a[2], b[2]] {
            assert!(error.abs() < 1e-15, "{error}");
        }
    }

    #[test]
    fn the_key_depends_on_the_members_values_and_on_nobody_elses() {
        let key = |values| ancestry(&[values]).key;
        assert_eq!(key([1.0, 2.0, 3.0, 4.0, 6.0]), key([1.0, 2.0, f64::NAN, 4.0, 6.0]));
        assert_ne!(key([1.0, 2.0, 3.0, 4.0, 6.0]), key([1.0, 2.0, 3.0, 4.0, 7.0]));
    }

    #[test]
    fn a_scan_is_served_only_if_it_has_the_columns_and_no_other_people() {
        let planes = ancestry(&[[1.0, 3.0, 0.0, 1.0, 8.0]]);
        let (constant, contrast) = (vec![1.0, 1.0], vec![1.0, -1.0]);
        let serves = |planes: &Ancestry, analysed: [u8; 5], basis: &[Vec<f64>]| {
            planes.coordinates(&analysed.map(|is| is == 1), &[0.5, 0.5], basis).serve
        };
        let (both, alone) = ([constant.clone(), contrast], [constant]);
        assert!(serves(&planes, [1, 1, 0, 0, 0], &both));
        assert!(!serves(&planes, [1, 0, 1, 0, 0], &both));
        assert!(!serves(&planes, [1, 1, 0, 0, 0], &alone));
        assert!(serves(&planes.without_columns(), [1, 1, 0, 0, 0], &alone));
    }
}
