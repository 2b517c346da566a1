//! Compares the sites' lists with each other before they are merged, on samples of their variants.

use std::ops::Range;

use super::{VariantList, chromosome_key};
use crate::alleles::MIN_VOTES;
use crate::{AlleleMatch, AlleleOrder, OrientationVotes};

/// The number of a list's variants on which it is compared with another. The value was not tuned.
const MAX_ORDER_SAMPLES: usize = 200_000;
/// The number of those that may disagree about REF in two lists that both follow the genome. Lists
/// that put the major allele first agree nearly as well, so "nearly all" would not tell them apart.
const MAX_DISSENTING_SNPS: u64 = 2;
/// The same for the positions of one chromosome, which are looked up in every other list.
const MAX_POSITION_SAMPLES: usize = 100;
/// The number of shared positions below which no list is judged to be on another build.
const MIN_SHARED_POSITIONS: usize = 10;

fn evenly_spaced(range: Range<u32>, most: usize) -> impl Iterator<Item = u32> {
    let step = range.len().div_ceil(most).max(1);
    range.step_by(step)
}

/// Returns each list's order of alleles, compared with the order that the union will have.
///
/// Lists that agree on every SNP's REF, or disagree on every one, form a class. That is no chance,
/// so the largest class is taken to follow the genome, and the majority in it decides the order.
/// All other lists are mixed, as is every list if no two agree.
pub(super) fn allele_orders(lists: &[&VariantList]) -> Vec<AlleleOrder> {
    // Each class has its members' numbers, and their orders compared with its first member.
    let mut classes: Vec<Vec<(usize, AlleleOrder)>> = Vec::new();
    for (number, list) in lists.iter().enumerate() {
        let orders = classes.iter().map(|class| order_against(list, lists[class[0].0]));
        match orders.enumerate().find(|&(_, order)| order != AlleleOrder::Mixed) {
            Some((class, order)) => classes[class].push((number, order)),
            None => classes.push(vec![(number, AlleleOrder::Aligned)]),
        }
    }
    let mut orders = vec![AlleleOrder::Mixed; lists.len()];
    let largest = classes.iter().rev().max_by_key(|class| class.len());
    if let Some(class) = largest.filter(|class| class.len() > 1) {
        let reversed = class.iter().filter(|member| member.1 == AlleleOrder::Reversed).count();
        let is_majority_reversed = 2 * reversed > class.len();
        for &(number, order) in class {
            let agrees = (order == AlleleOrder::Reversed) == is_majority_reversed;
            orders[number] = if agrees { AlleleOrder::Aligned } else { AlleleOrder::Reversed };
        }
    }
    orders
}

fn order_against(list: &VariantList, other: &VariantList) -> AlleleOrder {
    let (chromosomes, mut votes) = (other.chromosomes_by_key(), OrientationVotes::default());
    for variant in evenly_spaced(0..list.len(), MAX_ORDER_SAMPLES).map(|index| list.get(index)) {
        if let Some(chromosome) = chromosomes.get(&chromosome_key(variant.chromosome)) {
            let here = other.at_position(chromosome, variant.position);
            votes.add(&AlleleMatch::find(variant, here.map(|index| (index, other.get(index)))));
        }
        if votes.dissent() > MAX_DISSENTING_SNPS {
            return AlleleOrder::Mixed;
        }
    }
    let orientation = votes.orientation();
    if orientation.is_on_other_strand || votes.total() < MIN_VOTES {
        AlleleOrder::Mixed
    } else {
        orientation.order
    }
}

/// Says of each list whether its part of one chromosome is on another genome build than the rest.
///
/// That is so if it has under a tenth of the positions that most lists share, and those are under
/// a tenth of its own. A sparse array fails only the first test, and sequencing only the second.
pub(super) fn on_another_build(parts: &[(&VariantList, Range<u32>)]) -> Vec<bool> {
    let (mut shared, mut held, mut own) = (0, vec![0; parts.len()], Vec::new());
    for (list, range) in parts {
        let (before, mut sampled) = (shared, 0);
        for index in evenly_spaced(range.clone(), MAX_POSITION_SAMPLES) {
            let holds = |&number: &usize| {
                let (other, range) = &parts[number];
                !other.at_position(range, list.position(index)).is_empty()
            };
            let holders: Vec<usize> = (0..parts.len()).filter(holds).collect();
            if 2 * holders.len() > parts.len() {
                shared += 1;
                holders.into_iter().for_each(|number| held[number] += 1);
            }
            sampled += 1;
        }
        own.push((shared - before, sampled));
    }
    let is_apart = |(held, (own_shared, sampled)): (usize, (usize, usize))| {
        shared >= MIN_SHARED_POSITIONS && 10 * held < shared && 10 * own_shared < sampled
    };
    held.into_iter().zip(own).map(is_apart).collect()
}
