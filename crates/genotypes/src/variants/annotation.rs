//! What a variant list's file says beyond the variants themselves.
//!
//! None of it is in the list's digest, and a freeze records only the build's name. Each site reads the
//! rest from its own copy of the file when it imports.

use std::ops::RangeInclusive;

use cofit_core::{Digest, VariantIndex};

use super::{ChromosomeKey, HAPLOID_X, Variant, VariantList, chromosome_key};
use crate::AlleleKind;

/// The reference genome to which a list was anchored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Anchor {
    /// The build's name, such as `GRCh38`, or the FASTA file's name if the build is not a usual one.
    pub build: String,
    /// The pseudoautosomal regions of X. It is empty if they are not known for the build.
    pub pseudoautosomal: Vec<RangeInclusive<u32>>,
}

/// The shift of an indel that joined a list after its anchoring.
pub(super) const UNKNOWN_SHIFT: u32 = u32::MAX;

/// The optional columns of one variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize)]
pub(super) struct Annotation {
    pub shift: u32,
    pub alt_frequency: Option<f32>,
    pub is_ref_provisional: bool,
}

/// The annotations of a sequence of variants. It takes no memory if no variant has any.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Annotations(Vec<Annotation>);

impl Annotations {
    pub(super) fn get(&self, index: u32) -> Annotation {
        self.0.get(index as usize).copied().unwrap_or_default()
    }

    /// Sets the annotation of the variant at `index`, which follows all that were set before.
    pub(super) fn push(&mut self, index: u32, annotation: Annotation) {
        if annotation != Annotation::default() {
            self.0.resize(index as usize, Annotation::default());
            self.0.push(annotation);
        }
    }

    pub(super) fn any(&self, holds: impl Fn(&Annotation) -> bool) -> bool {
        self.0.iter().any(holds)
    }
}

impl VariantList {
    /// Returns the genome that the list was anchored to, if it was. Its REF alleles are then the
    /// genome's, and its indels are left-aligned.
    pub fn anchor(&self) -> Option<&Anchor> {
        self.anchor.as_ref()
    }

    /// Returns whether the list has an [`anchor`](Self::anchor).
    pub fn is_anchored(&self) -> bool {
        self.anchor.is_some()
    }

    /// Returns whether `other` has the same variants, and also the same anchor and optional columns.
    pub fn is_identical_to(&self, other: &Self) -> bool {
        self == other && self.anchor == other.anchor && self.annotations == other.annotations
    }

    /// Returns a digest that two lists share only if they [are identical](Self::is_identical_to).
    pub fn annotated_digest(&self) -> Digest {
        let anchor = self.anchor().map(|anchor| (&anchor.build, &anchor.pseudoautosomal));
        Digest::of("cofit annotated list", &(self.digest(), anchor, &self.annotations.0))
    }

    /// Returns by how many bases the indel at `index` can slide right and still give the same
    /// sequence. It is 0 for other variants, and `None` if the list was not anchored with it.
    pub fn shift(&self, index: VariantIndex) -> Option<u32> {
        self.is_anchored()
            .then(|| self.annotations.get(index).shift)
            .filter(|&it| it != UNKNOWN_SHIFT)
    }

    /// Returns the frequency of ALT in a reference panel, if the list has it for this variant.
    pub fn alt_frequency(&self, index: VariantIndex) -> Option<f32> {
        self.annotations.get(index).alt_frequency
    }

    /// Returns whether the variant at `index` comes from a record that does not state its REF.
    pub fn is_ref_provisional(&self, index: VariantIndex) -> bool {
        self.annotations.get(index).is_ref_provisional
    }

    /// Returns whether both alleles of the variant at `index` fit the genome, so that with its
    /// alleles exchanged it is another possible variant. That holds for every deletion, and for an
    /// insertion of the bases that follow it. It is `None` if its shift is not known.
    pub fn fits_both_ways(&self, index: VariantIndex) -> Option<bool> {
        let (shift, variant) = (self.shift(index)? as usize, self.get(index));
        let is_deletion = variant.reference.len() > variant.alternate.len();
        Some(
            variant.kind() == AlleleKind::Indel
                && (is_deletion || shift + 1 >= variant.alternate.len()),
        )
    }

    /// Returns the index of the mirror of the indel at `index`, if the list has that too.
    pub(crate) fn mirror_of(&self, index: VariantIndex) -> Option<VariantIndex> {
        let is_here = |&other: &u32| self.position(other) == self.position(index);
        let is_mirror = |&other: &u32| {
            let (own, other) = (self.get(index), self.get(other));
            own.kind() == AlleleKind::Indel
                && own.chromosome == other.chromosome
                && other.same_alleles(&own.swapped())
        };
        let after = (index + 1..self.len()).take_while(is_here);
        (0..index).rev().take_while(is_here).chain(after).find(is_mirror)
    }

    /// Returns whether `record` is the indel at `index` of an anchored list, written further to the
    /// right. The record must be of the same chromosome, and is compared in the order that it has.
    pub fn is_slid_form(&self, index: VariantIndex, record: &Variant) -> bool {
        let (listed, record) = (self.get(index), record.trimmed());
        let distance = record.position.saturating_sub(listed.position);
        let shape = |v: &Variant| (v.kind(), v.reference.len(), v.alternate.len());
        if !(1..=self.shift(index).unwrap_or(0)).contains(&distance)
            || listed.kind() != AlleleKind::Indel
            || shape(&listed) != shape(&record)
        {
            return false;
        }
        // Each step to the right rotates the inserted or deleted bases by one.
        let bases = &longer_allele(&listed)[1..];
        let rotated = bases.iter().cycle().skip((distance as usize - 1) % bases.len());
        longer_allele(&record).iter().zip(rotated).all(|(a, b)| a.eq_ignore_ascii_case(b))
    }

    /// Returns whether the variant at `index` lies in a pseudoautosomal region of X. It is `None`
    /// near the ends of X if the list does not give its build's regions. A name such as XY says nothing,
    /// since arrays also give it to probes elsewhere.
    pub fn is_pseudoautosomal_at(&self, index: VariantIndex) -> Option<bool> {
        let Variant { chromosome, position, .. } = self.get(index);
        let regions = self.anchor().map_or(&[][..], |anchor| &anchor.pseudoautosomal);
        if chromosome_key(chromosome) != ChromosomeKey::X {
            Some(false)
        } else if !regions.is_empty() {
            Some(regions.iter().any(|region| region.contains(&position)))
        } else {
            HAPLOID_X.contains(&position).then_some(false)
        }
    }
}

/// Returns an indel's first base, followed by the bases that it inserts or deletes.
pub(super) fn longer_allele<'a>(indel: &Variant<'a>) -> &'a [u8] {
    std::cmp::max_by_key(indel.reference, indel.alternate, |allele| allele.len()).as_bytes()
}
