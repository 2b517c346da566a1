//! Merges the sites' variant lists into the consortium's.

use std::collections::BTreeMap;
use std::ops::Range;

use super::builder::alleles_key;
use super::chromosome::{ChromosomeKey, chromosome_key};
use super::{Variant, VariantList};

/// The part of one chromosome of one site's list that has not been merged yet.
struct MergeCursor<'a> {
    list: &'a VariantList,
    rest: Range<u32>,
}

impl MergeCursor<'_> {
    fn position(&self) -> Option<u32> {
        (!self.rest.is_empty()).then(|| self.list.positions[self.rest.start as usize])
    }
}

impl VariantList {
    /// Returns a list of every variant that occurs in any of `lists`.
    ///
    /// Where the lists disagree on which allele is REF, on the ID, or on a chromosome's spelling,
    /// the majority decides, and in a tie the earliest list. Swapped alleles, such as A/AT and
    /// AT/A, count as one variant unless some list holds both.
    pub fn union(lists: &[VariantList]) -> VariantList {
        let mut chromosomes: BTreeMap<ChromosomeKey, Vec<(&str, MergeCursor)>> = BTreeMap::new();
        for list in lists {
            for (name, range) in &list.chromosomes {
                let cursor = MergeCursor { list, rest: range.clone() };
                chromosomes.entry(chromosome_key(name)).or_default().push((name, cursor));
            }
        }
        let mut union = VariantList::default();
        let mut locus = Vec::new();
        for mut sites in chromosomes.into_values() {
            let name = most_common(sites.iter().map(|(name, _)| *name)).unwrap_or_default();
            let start = union.len();
            while let Some(position) = sites.iter().filter_map(|(_, c)| c.position()).min() {
                locus.clear();
                for (site, (_, cursor)) in sites.iter_mut().enumerate() {
                    while cursor.position() == Some(position) {
                        locus.push((site, cursor.list.get(cursor.rest.start)));
                        cursor.rest.start += 1;
                    }
                }
                for variant in merge_locus(&locus) {
                    union.positions.push(position);
                    union.names.push(&variant);
                }
            }
            union.chromosomes.push((name.into(), start..union.len()));
        }
        union
    }
}

/// Merges all sites' variants at one position, in order of first appearance.
fn merge_locus<'a>(locus: &[(usize, Variant<'a>)]) -> Vec<Variant<'a>> {
    let first = locus[0].1;
    if locus.iter().all(|(_, variant)| variant.same_alleles(&first)) {
        return vec![with_majority_id(locus)];
    }
    let mut places = BTreeMap::new();
    let mut pairs: Vec<Vec<(usize, Variant)>> = Vec::new();
    for &(site, variant) in locus {
        let key = alleles_key(&variant).min(alleles_key(&variant.swapped()));
        let place = *places.entry(key).or_insert(pairs.len());
        pairs.resize_with(pairs.len().max(place + 1), Vec::new);
        pairs[place].push((site, variant));
    }
    let mut merged = Vec::new();
    for pair in pairs {
        let (forward, reverse): (Vec<_>, Vec<_>) =
            pair.iter().partition(|(_, variant)| variant.same_alleles(&pair[0].1));
        if pair.windows(2).any(|two| two[0].0 == two[1].0) {
            merged.extend([with_majority_id(&forward), with_majority_id(&reverse)]);
        } else {
            let alleles = if reverse.len() > forward.len() { reverse[0].1 } else { forward[0].1 };
            merged.push(Variant { id: with_majority_id(&pair).id, ..alleles });
        }
    }
    merged
}

/// Returns the first of the variants, with their most common ID.
fn with_majority_id<'a>(variants: &[(usize, Variant<'a>)]) -> Variant<'a> {
    let ids = variants.iter().map(|(_, variant)| variant.id).filter(|&id| id != ".");
    Variant { id: most_common(ids).unwrap_or("."), ..variants[0].1 }
}

/// Returns the most common name, or in a tie the one that came first.
fn most_common<'a>(names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut votes: Vec<(&str, usize)> = Vec::new();
    for name in names {
        match votes.iter_mut().find(|(other, _)| *other == name) {
            Some((_, count)) => *count += 1,
            None => votes.push((name, 1)),
        }
    }
    votes.into_iter().rev().max_by_key(|&(_, count)| count).map(|(name, _)| name)
}
