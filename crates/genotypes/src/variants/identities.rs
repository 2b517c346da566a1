//! Commits to every variant's name and alleles with a Merkle tree (Merkle 1987).
//!
//! The list's digest can be checked only against the whole list. With the tree's root, a reader can
//! check the variants of one region, and learns nothing about the others.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::{Digest, VariantIndex};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Variant, VariantList};

/// Shows that some variants are at certain indices of a list with known
/// [`identities`](VariantList::identities).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdentityProof {
    /// The number of variants in the whole list.
    pub(super) variants: u32,
    /// The hash of each largest subtree that has none of the variants, from left to right.
    others: Vec<Digest>,
}

/// The hashes of a list's larger subtrees, by their first and last index plus one. With them, an
/// excerpt's proof takes no pass over the list.
#[derive(Default)]
pub(super) struct SubtreeHashes(BTreeMap<(u32, u32), Digest>);

/// The largest subtrees with fewer variants are the list's *blocks*. What lies within one is hashed again
/// when it is needed, which takes under a millisecond. Stored hashes of blocks depend on this value.
const BLOCK_LIMIT_VARIANTS: usize = 1024;
/// A smaller tree is hashed on one thread, which takes under a tenth of a second.
const MIN_PARALLEL_VARIANTS: usize = 1 << 16;

impl SubtreeHashes {
    /// Hashes all of `list`, and returns its tree with its identities.
    pub(super) fn of(list: &VariantList) -> (Self, Digest) {
        if (list.len() as usize) < MIN_PARALLEL_VARIANTS {
            return Self::build(list, |block| list.subtree(block));
        }
        let (outline, _) = Self::build(list, |_| Digest::default());
        let blocks = Vec::from_iter(outline.blocks().map(|(range, _)| range));
        let hashes: Vec<_> = blocks.into_par_iter().map(|block| list.subtree(block)).collect();
        let mut hashes = hashes.into_iter();
        Self::build(list, |_| hashes.next().expect("the tree has the same blocks"))
    }

    /// Builds the tree of `list` from the hash of each block, in order, and returns it with the list's
    /// identities.
    pub(super) fn build(
        list: &VariantList,
        mut block_hash: impl FnMut(Range<u32>) -> Digest,
    ) -> (Self, Digest) {
        let mut hashes = Self::default();
        let tree = hashes.add(0..list.len(), &mut block_hash);
        (hashes, list.root(list.len(), tree))
    }

    fn add(
        &mut self,
        range: Range<u32>,
        block_hash: &mut impl FnMut(Range<u32>) -> Digest,
    ) -> Digest {
        let hash = if range.len() < BLOCK_LIMIT_VARIANTS {
            block_hash(range.clone())
        } else {
            let [left, right] = halves(&range).map(|half| self.add(half, block_hash));
            node(left, right)
        };
        *self.0.entry((range.start, range.end)).or_insert(hash)
    }

    /// Iterates over the blocks and their hashes, in order.
    pub(super) fn blocks(&self) -> impl Iterator<Item = (Range<u32>, Digest)> {
        let all = self.0.iter().map(|(&(start, end), &hash)| (start..end, hash));
        all.filter(|(range, _)| range.len() < BLOCK_LIMIT_VARIANTS)
    }
}

impl VariantList {
    /// Returns the digest that fixes the chromosome, position, ID and alleles at every index.
    pub fn identities(&self) -> Digest {
        self.root(self.len(), self.subtree(0..self.len()))
    }

    /// Returns the list of the variants at `indices`, which must ascend, and the proof that they
    /// are there.
    ///
    /// # Panics
    ///
    /// Panics if an index is beyond the end of the list.
    pub fn excerpt(&self, indices: &[VariantIndex]) -> (Self, IdentityProof) {
        self.excerpt_with(&SubtreeHashes::default(), indices)
    }

    /// Returns what [`excerpt`](Self::excerpt) does, but with the list as [bytes](Self::to_bytes). It
    /// makes no copy of the variants.
    ///
    /// # Panics
    ///
    /// Panics if an index is beyond the end of the list.
    pub fn encoded_excerpt(
        &self,
        indices: impl Iterator<Item = VariantIndex>,
    ) -> (Vec<u8>, IdentityProof) {
        let runs = runs_of(indices);
        (self.encode_runs(&runs), self.proof(&SubtreeHashes::default(), &runs))
    }

    fn proof(&self, known: &SubtreeHashes, runs: &[Range<u32>]) -> IdentityProof {
        let mut others = Vec::new();
        self.prove(known, 0..self.len(), runs, &mut others);
        IdentityProof { variants: self.len(), others }
    }

    pub(super) fn excerpt_with(
        &self,
        known: &SubtreeHashes,
        indices: &[VariantIndex],
    ) -> (Self, IdentityProof) {
        let mut excerpt =
            Self { is_reference_aligned: self.is_reference_aligned, ..Self::default() };
        indices.iter().for_each(|&index| excerpt.push(&self.get(index)));
        (excerpt, self.proof(known, &runs_of(indices.iter().copied())))
    }

    /// Returns the [`identities`](Self::identities) of the list from which this excerpt claims to
    /// come, or `None` if the indices or the proof do not fit it.
    pub fn proven_identities(
        &self,
        indices: &[VariantIndex],
        proof: &IdentityProof,
    ) -> Option<Digest> {
        let fits = indices.len() == self.positions.len()
            && indices.is_sorted_by(|a, b| a < b)
            && indices.last().is_none_or(|&last| last < proof.variants);
        let mut others = proof.others.iter().copied();
        let tree = fits.then(|| self.rebuild(0..proof.variants, indices, 0, &mut others))??;
        others.next().is_none().then(|| self.root(proof.variants, tree))
    }

    fn root(&self, variants: u32, tree: Digest) -> Digest {
        Digest::of("cofit variant identities", &(variants, self.is_reference_aligned, tree))
    }

    pub(super) fn subtree(&self, range: Range<VariantIndex>) -> Digest {
        match range.len() {
            0 => Digest::default(),
            1 => leaf(&self.get(range.start)),
            MIN_PARALLEL_VARIANTS.. => {
                let [left, right] = halves(&range);
                let (left, right) = rayon::join(|| self.subtree(left), || self.subtree(right));
                node(left, right)
            }
            _ => {
                let [left, right] = halves(&range).map(|half| self.subtree(half));
                node(left, right)
            }
        }
    }

    fn prove(
        &self,
        known: &SubtreeHashes,
        range: Range<u32>,
        runs: &[Range<u32>],
        others: &mut Vec<Digest>,
    ) {
        match overlapping(runs, &range) {
            [] => {
                let kept = known.0.get(&(range.start, range.end)).copied();
                others.push(kept.unwrap_or_else(|| self.subtree(range)));
            }
            [run] if run.start <= range.start && range.end <= run.end => {}
            runs => {
                halves(&range).into_iter().for_each(|half| self.prove(known, half, runs, others))
            }
        }
    }

    /// Returns the hash of `range` in the whole list. Its `indices` start at `first` in this
    /// excerpt.
    fn rebuild(
        &self,
        range: Range<u32>,
        indices: &[VariantIndex],
        first: u32,
        others: &mut impl Iterator<Item = Digest>,
    ) -> Option<Digest> {
        if indices.is_empty() {
            return others.next();
        } else if indices.len() == range.len() {
            return Some(self.subtree(first..first + indices.len() as u32));
        }
        let [left, right] = halves(&range);
        let (before, after) = indices.split_at(indices.partition_point(|&at| at < left.end));
        let left = self.rebuild(left, before, first, others)?;
        Some(node(left, self.rebuild(right, after, first + before.len() as u32, others)?))
    }
}

/// Joins ascending indices into runs.
fn runs_of(indices: impl Iterator<Item = VariantIndex>) -> Vec<Range<u32>> {
    let mut runs: Vec<Range<u32>> = Vec::new();
    for index in indices {
        match runs.last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    runs
}

/// Returns those of the ascending `runs` that overlap `range`.
pub(super) fn overlapping<'a>(runs: &'a [Range<u32>], range: &Range<u32>) -> &'a [Range<u32>] {
    let later = &runs[runs.partition_point(|run| run.end <= range.start)..];
    &later[..later.partition_point(|run| run.start < range.end)]
}

fn halves(range: &Range<u32>) -> [Range<u32>; 2] {
    let middle = range.start + (range.end - range.start) / 2;
    [range.start..middle, middle..range.end]
}

/// Hashes a variant. Its text starts with a byte that no inner node's input starts with.
fn leaf(variant: &Variant) -> Digest {
    let Variant { chromosome, position, id, reference, alternate } = variant;
    let text = format!("\0{chromosome}\t{position}\t{id}\t{reference}\t{alternate}");
    Digest(blake3::hash(text.as_bytes()).into())
}

fn node(left: Digest, right: Digest) -> Digest {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Digest(blake3::hash(&bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(alternate: &str) -> VariantList {
        let variant =
            |position| Variant { chromosome: "1", position, id: ".", reference: "A", alternate };
        (1..=11).map(variant).collect()
    }

    #[test]
    fn an_encoded_excerpt_is_the_encoding_of_the_excerpt() {
        let chromosomes = ["1", "1", "1", "2", "X", "X", "PAR1", "X", "X", "Y"];
        let variant = |(position, chromosome)| Variant {
            chromosome,
            position,
            id: chromosome,
            reference: "A",
            alternate: "G",
        };
        let whole: VariantList = (200..).zip(chromosomes).map(variant).collect();
        for subset in 0..1 << whole.len() {
            let indices: Vec<u32> = (0..whole.len()).filter(|at| subset >> at & 1 == 1).collect();
            let (bytes, proof) = whole.encoded_excerpt(indices.iter().copied());
            assert_eq!(bytes, whole.excerpt(&indices).0.to_bytes());
            let decoded = VariantList::from_bytes(&bytes).unwrap();
            assert_eq!(decoded.proven_identities(&indices, &proof), Some(whole.identities()));
        }
    }

    #[test]
    fn an_excerpt_is_proven_only_with_its_own_variants_at_their_own_indices() {
        let (whole, forged) = (list("G"), list("T"));
        let identities = Some(whole.identities());
        for subset in 0..1 << whole.len() {
            let indices: Vec<u32> = (0..whole.len()).filter(|at| subset >> at & 1 == 1).collect();
            let (excerpt, proof) = whole.excerpt(&indices);
            assert_eq!(excerpt.proven_identities(&indices, &proof), identities);
            if !indices.is_empty() {
                let shifted: Vec<u32> = indices.iter().map(|index| index + 1).collect();
                assert_ne!(excerpt.proven_identities(&shifted, &proof), identities);
                assert_ne!(
                    forged.excerpt(&indices).0.proven_identities(&indices, &proof),
                    identities
                );
            }
        }
    }
}
