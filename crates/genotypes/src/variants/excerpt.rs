//! Lets a reader fetch a few variants of a long list from a server that it does not trust.
//!
//! The Merkle proof shows that each variant is at its index. The list is sorted, so the variants
//! just outside a span show that none inside it was left out.

use cofit_core::{Digest, VariantIndex};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

use super::identities::SubtreeHashes;
use super::{ChromosomeKey, IdentityProof, VariantList, chromosome_key};

/// A larger excerpt is not made, and the reader fetches the whole list instead.
pub const MAX_EXCERPT_VARIANTS: usize = 100_000;
/// The limit on a query's spans and IDs together. It allows the 10,000 names of a `cofit lookup` as both.
const MAX_SEARCHES: usize = 25_000;
/// How often the spans may cover the largest excerpt. It bounds the memory of an answer.
const MAX_OVERLAP: usize = 64;

/// A chromosome and a base-pair position.
pub type GenomePosition = (ChromosomeKey, u32);

/// The variants that a reader wants: all that match any of the fields.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VariantQuery {
    /// Stretches of the genome, with both ends included.
    pub spans: Vec<(GenomePosition, GenomePosition)>,
    /// Variant IDs. No proof can show that the answer has all variants with an ID.
    pub ids: Vec<String>,
    /// Indices in the list.
    pub indices: Vec<VariantIndex>,
}

/// The answer to a [`VariantQuery`] as it travels, before it is verified.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedExcerpt {
    indices: Vec<VariantIndex>,
    #[serde(with = "serde_bytes")]
    variants: Vec<u8>,
    proof: IdentityProof,
}

/// Some variants of a list, among which are all that a query asked for.
pub struct Excerpt {
    /// The variants.
    pub list: VariantList,
    /// The index of each in the whole list, in ascending order.
    pub indices: Vec<VariantIndex>,
    /// Shows that they are at those indices.
    pub proof: IdentityProof,
}

/// A whole list that is ready to answer queries.
pub struct ExcerptSource {
    list: VariantList,
    hashes: SubtreeHashes,
    identities: Digest,
}

impl ExcerptSource {
    /// Hashes the whole list.
    pub fn new(list: VariantList) -> Self {
        let (hashes, identities) = SubtreeHashes::of(&list);
        Self { list, hashes, identities }
    }

    /// Takes the [`block_hashes`](Self::block_hashes) of a list that has these `identities`, which is
    /// twenty times quicker than hashing it. If they do not give those, it hashes the list after all.
    pub fn with_block_hashes(list: VariantList, stored: &[u8], identities: Digest) -> Self {
        let mut stored = stored.as_chunks().0.iter().copied().map(Digest);
        match SubtreeHashes::build(&list, |_| stored.next().unwrap_or_default()) {
            (hashes, found) if found == identities => Self { list, hashes, identities },
            _ => Self::new(list),
        }
    }

    /// Returns the hashes of the list's blocks of several hundred variants, one after the other.
    pub fn block_hashes(&self) -> Vec<u8> {
        self.hashes.blocks().flat_map(|(_, hash)| hash.0).collect()
    }

    /// Returns the list's [`identities`](VariantList::identities), without hashing it again.
    pub fn identities(&self) -> Digest {
        self.identities
    }

    /// Returns the whole list.
    pub fn list(&self) -> &VariantList {
        &self.list
    }

    /// Answers `query`, unless it asks for too much or for an index beyond the list.
    pub fn answer(&self, query: &VariantQuery) -> Option<OfferedExcerpt> {
        let list = &self.list;
        (query.spans.len() + query.ids.len() <= MAX_SEARCHES).then_some(())?;
        let mut indices = query.indices.clone();
        for (first, last) in &query.spans {
            let start = list.count_while(|place| place < first).saturating_sub(1);
            let end = list.len().min(list.count_while(|place| place <= last) + 1);
            indices.extend((start..end).take(MAX_EXCERPT_VARIANTS + 1));
            (indices.len() <= MAX_OVERLAP * MAX_EXCERPT_VARIANTS).then_some(())?;
        }
        if !query.ids.is_empty() {
            indices.extend(list.with_ids(&query.ids).take(MAX_EXCERPT_VARIANTS + 1));
        }
        indices.sort_unstable();
        indices.dedup();
        if indices.len() > MAX_EXCERPT_VARIANTS || indices.last() >= Some(&list.len()) {
            return None;
        }
        let (variants, proof) = list.excerpt_with(&self.hashes, &indices);
        Some(OfferedExcerpt { indices, variants: variants.to_bytes(), proof })
    }
}

impl OfferedExcerpt {
    /// Returns the excerpt if it is of the list with these [`identities`](VariantList::identities),
    /// and has every variant in the query's spans and at its indices.
    pub fn verify(self, query: &VariantQuery, identities: Digest) -> Option<Excerpt> {
        let Self { indices, variants, proof } = self;
        let list = VariantList::from_bytes(&variants).ok()?;
        (list.proven_identities(&indices, &proof)? == identities).then_some(())?;
        // Variants are missing before `place`, unless its index follows that of its predecessor.
        let hides_wanted = |place: u32| {
            let before = place.checked_sub(1);
            let expected = before.map_or(0, |before| indices[before as usize] + 1);
            let start = before.map(|before| list.genome_position(before));
            let end = (place < list.len()).then(|| list.genome_position(place));
            let is_in_gap = |(first, last): &(GenomePosition, GenomePosition)| {
                start.as_ref().is_none_or(|it| it <= last)
                    && end.as_ref().is_none_or(|it| first <= it)
            };
            *indices.get(place as usize).unwrap_or(&proof.variants) != expected
                && query.spans.iter().any(is_in_gap)
        };
        let is_complete = !(0..=list.len()).any(hides_wanted)
            && query.indices.iter().all(|index| indices.binary_search(index).is_ok());
        is_complete.then_some(Excerpt { list, indices, proof })
    }
}

impl VariantList {
    fn genome_position(&self, index: VariantIndex) -> GenomePosition {
        let variant = self.get(index);
        (chromosome_key(variant.chromosome), variant.position)
    }

    /// Counts the first variants whose position satisfies `is_before`, by binary search.
    fn count_while(&self, is_before: impl Fn(&GenomePosition) -> bool) -> u32 {
        let count = |(name, run): &(String, _)| {
            let key = chromosome_key(name);
            self.partition_point(run, |position| is_before(&(key.clone(), position))) - run.start
        };
        self.chromosomes.iter().map(count).sum()
    }

    fn with_ids(&self, ids: &[String]) -> impl Iterator<Item = VariantIndex> {
        let wanted: HashSet<_> = ids.iter().map(String::as_bytes).collect();
        let lines = (0..self.len()).zip(self.names.line_starts());
        let text = self.names.text.as_bytes();
        lines
            .filter(move |&(_, at)| {
                text[at..].split(|&byte| byte == b'\t').next().is_some_and(|id| wanted.contains(id))
            })
            .map(|(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Variant;

    /// Returns a list with two variants at each of 600 positions on each of two chromosomes.
    fn source() -> ExcerptSource {
        let variant = |index: u32| Variant {
            chromosome: if index < 1200 { "1" } else { "2" },
            position: 1 + index % 1200 / 2,
            id: if index == 7 { "rs7" } else { "rs77" },
            reference: "A",
            alternate: if index.is_multiple_of(2) { "C" } else { "G" },
        };
        ExcerptSource::new((0..2400).map(variant).collect())
    }

    fn span(chromosome: &str, first: u32, last: u32) -> VariantQuery {
        let at = |position| (chromosome_key(chromosome), position);
        VariantQuery { spans: vec![(at(first), at(last))], ..VariantQuery::default() }
    }

    #[test]
    fn a_span_verifies_only_with_all_of_its_variants() {
        let source = source();
        let identities = source.list.identities();
        let cases = [("1", 1, 3, 0..7), ("1", 599, 900, 1195..1201), ("2", 600, 600, 2397..2400)];
        for (chromosome, first, last, expected) in cases {
            let query = span(chromosome, first, last);
            let whole = source.answer(&query).unwrap().verify(&query, identities).unwrap();
            assert_eq!(whole.indices, Vec::from_iter(expected));
            for left_out in &whole.indices {
                let indices = whole.indices.iter().copied().filter(|at| at != left_out).collect();
                let offer = source.answer(&VariantQuery { indices, ..VariantQuery::default() });
                assert!(offer.unwrap().verify(&query, identities).is_none(), "{left_out}");
            }
            assert!(source.answer(&query).unwrap().verify(&query, Digest::default()).is_none());
        }
    }

    #[test]
    fn stored_hashes_are_used_only_if_they_give_the_identities() {
        let (first, query) = (source(), span("2", 7, 9));
        let (sound, identities) = (first.block_hashes(), first.list.identities());
        assert_eq!((sound.len(), first.identities()), (4 * 32, identities));
        for stored in [&sound[..], &sound[32..], &[7; 128], &[]] {
            let again = ExcerptSource::with_block_hashes(first.list.clone(), stored, identities);
            assert!(again.answer(&query).unwrap().verify(&query, identities).is_some());
        }
        // Another list of that length shows that sound hashes are not computed again.
        let other = first.list.iter().map(|variant| Variant { id: ".", ..variant }).collect();
        assert_eq!(
            ExcerptSource::with_block_hashes(other, &sound, identities).block_hashes(),
            sound
        );
    }

    #[test]
    fn an_id_matches_only_as_a_whole() {
        let query = VariantQuery { ids: vec!["rs7".into()], ..VariantQuery::default() };
        assert_eq!(source().answer(&query).unwrap().indices, [7]);
    }
}
