//! Keeps the products between a mask's units from being one or two sites' own.
//!
//! A mask's sum of squares, less its units', is the sum of those products, and only a site that carries both units of
//! a pair adds to one. Subtracting masks can part two pairs only if some mask has one and not the other. So the pairs
//! that are in the same masks count together, and must be carried at no site or at three.

use std::collections::BTreeMap;

use cofit_core::{SecureSum, VariantIndex};

use crate::batch::{BatchError, count_sites};
use crate::null::MIN_VOTERS;

/// The pairs of units of some masks, which share no unit with any other mask of their scan.
pub struct UnitPairs {
    masks: usize,
    /// For the places of the masks that have some pair, whether this site carries both units of any such pair.
    is_carried: BTreeMap<Vec<usize>, bool>,
}

impl UnitPairs {
    /// Takes the units of each of the `masks`, and whether this site has a carrier of a unit.
    pub fn new(masks: &[Vec<VariantIndex>], has_carrier: impl Fn(VariantIndex) -> bool) -> Self {
        let mut masks_of = BTreeMap::<_, Vec<_>>::new();
        for (place, units) in masks.iter().enumerate() {
            units.iter().for_each(|&unit| masks_of.entry(unit).or_default().push(place));
        }
        let mut carried = BTreeMap::<_, usize>::new();
        for (unit, places) in masks_of {
            *carried.entry(places).or_default() += usize::from(has_carrier(unit));
        }
        let mut is_carried = BTreeMap::new();
        for (first, &of_first) in &carried {
            for (second, &of_second) in carried.range(first.clone()..) {
                let shared = Vec::from_iter(first.iter().copied().filter(|it| second.contains(it)));
                if !shared.is_empty() {
                    *is_carried.entry(shared).or_default() |=
                        of_first > 0 && of_second > usize::from(first == second);
                }
            }
        }
        Self { masks: masks.len(), is_carried }
    }

    /// Returns whether each mask of `all` may be fitted, in order. It takes one round.
    ///
    /// # Errors
    ///
    /// Fails if the total is malformed.
    pub async fn allow(all: &[Self], sum: &mut impl SecureSum) -> Result<Vec<bool>, BatchError> {
        let mine = Vec::from_iter(all.iter().flat_map(|it| it.is_carried.values().copied()));
        let (mut sites, mut allowed) = (count_sites(mine, sum).await?.into_iter(), Vec::new());
        for Self { masks, is_carried } in all {
            let first = allowed.len();
            allowed.resize(first + masks, true);
            let too_few = is_carried
                .keys()
                .zip(&mut sites)
                .filter(|it| (1..MIN_VOTERS.into()).contains(&it.1));
            too_few.flat_map(|it| it.0).for_each(|place| allowed[first + place] = false);
        }
        Ok(allowed)
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Each unit is a digit, and each site carries the units that it names.
    fn allowed(masks: &[&str], sites: [&str; 6]) -> Vec<bool> {
        let digits = |text: &str| Vec::from_iter(text.chars().filter_map(|it| it.to_digit(10)));
        let masks = &Vec::from_iter(masks.iter().map(|it| digits(it)));
        let job = async |(carried, mut sum)| {
            let pairs = UnitPairs::new(masks, |unit| digits(carried).contains(&unit));
            UnitPairs::allow(&[pairs], &mut sum).await.unwrap()
        };
        block_on(join_all(sites.into_iter().zip(local_sums(6)).map(job))).swap_remove(0)
    }

    #[test]
    fn no_sum_or_difference_of_masks_has_products_from_one_or_two_sites() {
        assert_eq!(allowed(&["12"], ["1", "1", "12", "2", "2", ""]), [false]);
        assert_eq!(allowed(&["12"], ["1", "1", "1", "2", "2", "2"]), [true]);
        assert_eq!(allowed(&["12"], ["12", "12", "12", "2", "2", "2"]), [true]);
        // The larger mask less the smaller has only the third site's products.
        let sites = ["12", "12", "123", "3", "3", ""];
        assert_eq!(allowed(&["12", "123"], sites), [true, false]);
        assert_eq!(allowed(&["123"], sites), [true]);
        let sites = ["12", "12", "1234", "34", "34", ""];
        assert_eq!(allowed(&["12", "34", "1234"], sites), [true, true, false]);
    }
}
