//! Finds the sets of people that another contains, or that several strata contain together.
//!
//! A count in the young plus one in the old, less one in the women, is a count in the men. Sets that are
//! nearly disjoint form a *family*, and one set alone is a family too. A family *covers* a set if fewer than
//! [`MIN_DIFFERING_PEOPLE`] of that set are outside it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::column_difference::count_people;
use super::distance::{MIN_DIFFERING_PEOPLE, common_people};
use super::job::Target;
use super::versions::Pair;
use crate::counts::{Counts, count_sites};

/// Two sets *overlap* if, at some site, they share enough people and over one in this many of the smaller's.
/// Strata that share a boundary, such as a year of age, do not.
const OVERLAP_PARTS: u32 = 4;
/// Only the latest of the distinct sets that are disjoint from another form larger families, which bounds the work.
const MAX_STRATA: usize = 48;

/// A set, and a family that may cover it.
type Cover = (Target, BTreeSet<Target>);

/// How the sets are related at all sites. Each couple has the earlier set first.
#[derive(Default)]
struct Relations {
    equal: BTreeSet<(Target, Target)>,
    disjoint: BTreeSet<(Target, Target)>,
}

/// Returns those of the sorted `pairs` in which one set helps to cover the other, unless some site has the new
/// one among its `repeats`. It takes up to two rounds. A site that cannot `read` a set counts nobody.
pub(super) async fn nested(
    pairs: Vec<Pair>,
    repeats: &BTreeSet<usize>,
    read: impl Fn(Target) -> Option<Arc<[u8]>>,
    sum: &mut impl SecureSum,
) -> Vec<Pair> {
    let sets = BTreeSet::from_iter(pairs.iter().flat_map(|it| [Target::Column(it.0), it.1]));
    let with_size = |set: Arc<[u8]>| (common_people(&set, &set), set);
    let bits =
        BTreeMap::from_iter(sets.iter().filter_map(|&set| Some((set, with_size(read(set)?)))));
    let couples = Vec::from_iter(sets.iter().flat_map(|&b| sets.range(..b).map(move |&a| (a, b))));
    let relate = |(a, b): &_| {
        bits.get(a).zip(bits.get(b)).map_or([false; 2], |(a, b)| [a != b, overlap(a, b)])
    };
    let mut by_column = Vec::from_iter(pairs.chunk_by(|a, b| a.0 == b.0));
    let mut flags = Vec::from_iter(by_column.iter().map(|it| repeats.contains(&it[0].0)));
    flags.par_extend(couples.par_iter().flat_map_iter(relate));
    let mut totals = count_sites(flags, sum).await.into_iter();
    by_column.retain(|_| totals.next() == Some(0));
    let mut relations = Relations::default();
    for couple in couples {
        relations.equal.extend((totals.next() == Some(0)).then_some(couple));
        relations.disjoint.extend((totals.next() == Some(0)).then_some(couple));
    }

    let covers =
        Vec::from_iter(by_column.iter().map(|it| (it[0].0, possible_covers(it, &relations))));
    let without = |column, (set, mut family): Cover| {
        family.remove(&Target::Column(column));
        (set, family)
    };
    let mut asked = BTreeSet::new();
    for (column, covers) in &covers {
        asked.extend(covers.iter().flat_map(|it| [it.clone(), without(*column, it.clone())]));
    }
    asked.retain(|it| !it.1.is_empty());
    let outside = |(set, family): &Cover| {
        let family = family.iter().map(|it| bits.get(it)).collect::<Option<Vec<_>>>()?;
        let bytes = bits.get(set)?.1.iter().enumerate();
        Some(count_people(
            bytes.map(|(at, &all)| family.iter().fold(all, |left, it| left & !it.1[at])),
        ))
    };
    let mut counts = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
    asked.iter().for_each(|cover| counts.push(outside(cover).unwrap_or(0)));
    let totals = counts.sum(sum).await;
    let covered = asked.iter().zip(0..).filter(|it| totals.get(it.1) < MIN_DIFFERING_PEOPLE);
    let covered = BTreeSet::from_iter(covered.map(|it| it.0));

    let mut found = Vec::new();
    for (column, covers) in covers {
        for cover in covers.into_iter().filter(|it| covered.contains(it)) {
            if cover.0 == Target::Column(column) {
                found.extend(cover.1.into_iter().map(|set| (column, set)));
            } else if !covered.contains(&without(column, cover.clone())) {
                found.push((column, cover.0));
            }
        }
    }
    found
}

/// Lists the covers in which the one new set of these `pairs` may have a part.
///
/// There can be exponentially many families. So each two disjoint sets start one, which the latest sets complete.
fn possible_covers(pairs: &[Pair], Relations { equal, disjoint }: &Relations) -> Vec<Cover> {
    let own = Target::Column(pairs[0].0);
    let sets = BTreeSet::from_iter(pairs.iter().map(|it| it.1).chain([own]));
    let members =
        |&(a, b): &(Target, Target)| (sets.contains(&a) && sets.contains(&b)).then_some([a, b]);
    // A set of the job may yet be held, so only one of the history stands for its repeats.
    let repeated = equal.iter().filter_map(members).filter(|it| matches!(it[0], Target::Entry(_)));
    let repeated = BTreeSet::from_iter(repeated.map(|it| it[1]));
    let strata = BTreeSet::from_iter(disjoint.iter().filter_map(members).flatten());
    let strata = Vec::from_iter((&strata - &repeated).into_iter().rev().take(MAX_STRATA));

    let are_disjoint = |a: Target, b: Target| disjoint.contains(&(a.min(b), a.max(b)));
    let mut families = BTreeSet::new();
    for &a in &strata {
        for &b in strata.iter().filter(|&&b| a < b && are_disjoint(a, b)) {
            let mut family = BTreeSet::from([a, b]);
            for &set in &strata {
                if family.iter().all(|&it| are_disjoint(it, set)) {
                    family.insert(set);
                }
            }
            families.insert(family);
        }
    }
    let mut covers =
        Vec::from_iter(pairs.iter().flat_map(|it| [(own, [it.1].into()), (it.1, [own].into())]));
    for family in families {
        let others = sets
            .difference(&repeated)
            .filter(|&set| !family.contains(set) && (*set == own || family.contains(&own)));
        covers.extend(others.map(|&set| (set, family.clone())));
    }
    covers
}

/// Returns whether two sets overlap here. Each is given with its size.
fn overlap(one: &(u32, Arc<[u8]>), other: &(u32, Arc<[u8]>)) -> bool {
    let shared = common_people(&one.1, &other.1);
    shared as usize >= MIN_DIFFERING_PEOPLE && shared > one.0.min(other.0) / OVERLAP_PARTS
}
