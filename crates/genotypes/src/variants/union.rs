//! Merges the sites' variant lists into the consortium's.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use super::annotation::Annotations;
use super::builds::{compare_alleles, on_another_build, shares_build};
use super::chromosome::{ChromosomeKey, HAPLOID_X, chromosome_key, is_pseudoautosomal};
use super::{Annotation, Variant, VariantList, VariantListBuilder};
use crate::{AlleleKind, Overlap};

/// A union of lists, with what it leaves out.
pub struct ListUnion {
    /// The variants.
    pub list: VariantList,
    /// Under a list's number, its chromosomes that seem to be on another genome build.
    pub left_out: BTreeMap<usize, Vec<ChromosomeKey>>,
}

/// One list's variant at the position that is being merged.
#[derive(Clone, Copy)]
struct UnionCandidate<'a> {
    site: usize,
    variant: Variant<'a>,
    /// Whether its list states which allele is REF.
    states_ref: bool,
}

/// The part of one chromosome of one site's list that has not been merged yet.
struct MergeCursor<'a> {
    /// The list's place among those that are merged.
    number: usize,
    list: &'a VariantList,
    rest: Range<u32>,
}

impl<'a> MergeCursor<'a> {
    /// Returns the name and the positions of each such region that the rest of the chromosome has.
    fn pseudoautosomal_regions(&self) -> Vec<(&'a str, RangeInclusive<u32>)> {
        let runs = self.list.chromosomes.iter();
        runs.filter(|(name, run)| is_pseudoautosomal(name) && self.rest.contains(&run.start))
            .flat_map(|(name, run)| {
                // A file of XY alone has both regions in one run, and may have probes between them.
                let between = self.list.partition_point(run, |at| at < *HAPLOID_X.start());
                let second = self.list.partition_point(run, |at| at <= *HAPLOID_X.end());
                [run.start..between, second..run.end].map(|part| (&name[..], part))
            })
            .filter(|(_, part)| !part.is_empty())
            .map(|(name, part)| {
                (name, self.list.position(part.start)..=self.list.position(part.end - 1))
            })
            .collect()
    }

    fn position(&self) -> Option<u32> {
        (!self.rest.is_empty()).then(|| self.list.positions[self.rest.start as usize])
    }
}

impl VariantList {
    /// Returns a list of every variant that occurs in any of `lists`, trimmed.
    ///
    /// Where the lists disagree on which allele is REF, on the ID, or on a chromosome's spelling,
    /// the majority decides, and in a tie the earliest list. A stated REF outranks any number of
    /// provisional ones. Mirrored indels, such as A/AT and AT/A, are two variants if one list holds
    /// both, or if each has a stated REF.
    ///
    /// What a minority of the lists has on another strand or genome build, or with codes such as I
    /// and D where the others have bases, is left out. The imports of those sites then stop or warn,
    /// where they would otherwise match their own mistakes.
    pub fn union(lists: &[VariantList]) -> VariantList {
        Self { annotations: Default::default(), ..Self::merge(lists, |_, _| false).list }
    }

    /// Does what [`Self::union`] does, and says which chromosomes it left out. It keeps the mark of each
    /// indel whose REF no list states, which anchoring needs.
    pub fn union_in_detail(lists: &[VariantList]) -> ListUnion {
        let ListUnion { list, left_out } = Self::merge(lists, |_, _| false);
        let mut annotations = Annotations::default();
        for (variant, index) in list.iter().zip(0..) {
            let is_ref_provisional =
                list.is_ref_provisional(index) && variant.kind() == AlleleKind::Indel;
            annotations.push(index, Annotation { is_ref_provisional, ..Annotation::default() });
        }
        ListUnion { list: Self { annotations, ..list }, left_out }
    }

    /// Does what [`Self::union`] does, but keeps a list that shares no position with the majority if
    /// it `is_addition` to them. That function is given the list's number, and the majority's.
    /// A variant's REF stays provisional if no list states it.
    pub(crate) fn merge(
        lists: &[VariantList],
        is_addition: impl Fn(usize, &[usize]) -> bool,
    ) -> ListUnion {
        let lists: Vec<_> = lists.iter().map(VariantList::normalised).collect();
        let lists: Vec<&VariantList> = lists.iter().map(AsRef::as_ref).collect();
        let mut chromosomes: BTreeMap<ChromosomeKey, Vec<(String, MergeCursor)>> = BTreeMap::new();
        for (number, list) in lists.iter().enumerate() {
            for (name, range) in list.chromosomes() {
                let cursor = MergeCursor { number, list, rest: range };
                chromosomes.entry(chromosome_key(&name)).or_default().push((name, cursor));
            }
        }
        let mut overlaps = vec![Overlap::default(); lists.len()];
        let majorities =
            Vec::from_iter(chromosomes.values().map(|it| majority_of(it, &mut overlaps)));
        let (mut union, mut left_out) = (VariantList::default(), BTreeMap::<_, Vec<_>>::new());
        let mut locus = Vec::new();
        for ((key, mut sites), majority) in chromosomes.into_iter().zip(majorities) {
            let is_kept = |number| {
                majority.contains(&number)
                    || shares_build(&overlaps[number])
                    || is_addition(number, &majority)
            };
            for (_, cursor) in sites.extract_if(.., |(_, cursor)| !is_kept(cursor.number)) {
                left_out.entry(cursor.number).or_default().push(key.clone());
            }
            let names = sites.iter().map(|(name, _)| &name[..]);
            let whole = most_common(names.clone().filter(|name| !is_pseudoautosomal(name)));
            let name = whole.or(most_common(names)).unwrap_or_default().to_owned();
            let regions: Vec<_> =
                sites.iter().flat_map(|(_, c)| c.pseudoautosomal_regions()).collect();
            while let Some(position) = sites.iter().filter_map(|(_, c)| c.position()).min() {
                locus.clear();
                for (site, (_, cursor)) in sites.iter_mut().enumerate() {
                    while cursor.position() == Some(position) {
                        let variant = cursor.list.get(cursor.rest.start);
                        let states_ref = !cursor.list.is_ref_provisional(cursor.rest.start);
                        locus.push(UnionCandidate { site, variant, states_ref });
                        cursor.rest.start += 1;
                    }
                }
                let region = regions.iter().find(|(_, span)| span.contains(&position));
                let chromosome = region.map_or(&name[..], |(region, _)| region);
                for variant in merge_locus(&locus) {
                    let is_ref_provisional =
                        !locus.iter().any(|it| it.states_ref && it.variant.same_alleles(&variant));
                    let annotation = Annotation { is_ref_provisional, ..Annotation::default() };
                    union.push_annotated(&Variant { chromosome, ..variant }, annotation);
                }
            }
        }
        ListUnion { list: union, left_out }
    }

    /// Returns the list as [`of_files`](Self::of_files) would have made it.
    fn normalised(&self) -> Cow<'_, Self> {
        if self.iter().all(|v| v.is_placed() && !v.lacks_an_allele() && v.trimmed() == v) {
            return Cow::Borrowed(self);
        }
        let mut builder = VariantListBuilder::default();
        for (variant, index) in self.iter().zip(0..) {
            builder.push_trimmed(variant, self.annotations.get(index));
        }
        Cow::Owned(builder.finish())
    }
}

/// Returns the numbers of the lists that have the usual positions on one chromosome. The alleles of
/// each other list are compared with theirs, and counted in its entry of `overlaps`.
fn majority_of(sites: &[(String, MergeCursor)], overlaps: &mut [Overlap]) -> Vec<usize> {
    let parts = Vec::from_iter(sites.iter().map(|(_, it)| (it.list, it.rest.clone())));
    let is_apart = on_another_build(&parts);
    let (apart, usual): (Vec<_>, Vec<_>) = (0..sites.len()).partition(|&site| is_apart[site]);
    let others = Vec::from_iter(usual.iter().map(|&site| &parts[site]));
    for site in apart {
        compare_alleles(&parts[site], &others, &mut overlaps[sites[site].1.number]);
    }
    usual.into_iter().map(|site| sites[site].1.number).collect()
}

/// Merges all sites' variants at one position, in order of first appearance.
fn merge_locus<'a>(locus: &[UnionCandidate<'a>]) -> Vec<Variant<'a>> {
    if locus.iter().all(|entry| entry.variant.same_alleles(&locus[0].variant)) {
        return vec![with_majority_id(locus)];
    }
    let mut places = BTreeMap::new();
    let mut pairs: Vec<Vec<UnionCandidate>> = Vec::new();
    for &entry in locus {
        let key = entry.variant.alleles_key().min(entry.variant.swapped().alleles_key());
        let place = *places.entry(key).or_insert(pairs.len());
        pairs.resize_with(pairs.len().max(place + 1), Vec::new);
        pairs[place].push(entry);
    }
    let mut merged = Vec::new();
    for (place, pair) in pairs.iter().enumerate() {
        let first = pair[0].variant;
        let outvotes = |(other_place, other): (usize, &Vec<UnionCandidate>)| {
            let theirs = other[0].variant;
            (first.complements(&theirs) || first.swapped().complements(&theirs))
                && (other.len(), Reverse(other_place)) > (pair.len(), Reverse(place))
        };
        // No position has two variants with complementary alleles, as they would share no REF.
        if first.kind() != AlleleKind::Other && pairs.iter().enumerate().any(outvotes) {
            continue;
        }
        let has_as_many_with_bases = |other: &Vec<UnionCandidate>| {
            !other[0].variant.has_coded_allele() && other.len() >= pair.len()
        };
        if first.has_coded_allele() && pairs.iter().any(has_as_many_with_bases) {
            continue;
        }
        let (forward, reverse): (Vec<UnionCandidate>, Vec<UnionCandidate>) =
            pair.iter().partition(|entry| entry.variant.same_alleles(&first));
        let [ours, theirs] = [&forward, &reverse]
            .map(|entries| (entries.iter().filter(|e| e.states_ref).count(), entries.len()));
        let is_mirrored = first.kind() == AlleleKind::Indel && ours.0 > 0 && theirs.0 > 0;
        // A substitution in both orders, as from two probes, is still one variant.
        let is_substitution =
            first.reference.len() == first.alternate.len() && first.kind() != AlleleKind::Other;
        let has_both = pair.windows(2).any(|two| two[0].site == two[1].site);
        if is_mirrored || (has_both && !is_substitution) {
            merged.extend([with_majority_id(&forward), with_majority_id(&reverse)]);
        } else {
            let alleles = if theirs > ours { reverse[0].variant } else { first };
            merged.push(Variant { id: with_majority_id(pair).id, ..alleles });
        }
    }
    merged
}

/// Returns the first of the variants, with their most common ID.
fn with_majority_id<'a>(entries: &[UnionCandidate<'a>]) -> Variant<'a> {
    let ids = entries.iter().map(|entry| entry.variant.id).filter(|&id| id != ".");
    // An ID such as 5:101098771 says nothing that the other columns do not, so any name outranks it.
    let is_positional = |id: &str| {
        let position = id.split([':', '_', '-']).nth(1);
        position.is_some_and(|it| it.parse() == Ok(entries[0].variant.position))
    };
    let name = most_common(ids.clone().filter(|id| !is_positional(id)));
    Variant { id: name.or_else(|| most_common(ids)).unwrap_or("."), ..entries[0].variant }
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
