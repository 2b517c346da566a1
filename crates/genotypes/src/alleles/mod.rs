//! Decides which variant of a list a record is. Imports, the union of the sites' lists and
//! imputation all use it.

mod list_index;
mod matcher;
mod reported;

pub use list_index::ListIndex;
pub(crate) use matcher::Neighbours;
pub use matcher::{AlleleMatcher, FileRecord, RefEvidence};
pub use reported::AlleleMatch;

use crate::{ChromosomeKey, Variant, chromosome_key};

/// The kinds of variant that are matched differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlleleKind {
    /// A SNP whose alleles show which strand they are on.
    Snp,
    /// An A/T or C/G SNP, which has the same alleles on both strands.
    PalindromicSnp,
    /// An insertion or deletion. With its alleles exchanged it is another variant, its *mirror*,
    /// and both can occur in one genome.
    Indel,
    /// Any other pair of alleles.
    Other,
}

impl Variant<'_> {
    /// Removes the bases that both alleles end with, and then those that both start with, and
    /// leaves each at least one. `AT>GT`, from a multiallelic record, so becomes `A>G` (Tan,
    /// Abecasis and Kang, "Unified representation of genetic variants", 2015).
    pub fn trimmed(mut self) -> Self {
        let spare = self.reference.len().min(self.alternate.len()).saturating_sub(1);
        if spare == 0 || !self.is_sequence() {
            return self;
        }
        let (one, other) = (self.reference.bytes(), self.alternate.bytes());
        let is_shared = |(a, b): &(u8, u8)| a.eq_ignore_ascii_case(b);
        let end = one.clone().rev().zip(other.clone().rev()).take(spare);
        let end = end.take_while(is_shared).count();
        let start = one.zip(other).take(spare - end).take_while(is_shared).count();
        self.reference = &self.reference[start..self.reference.len() - end];
        self.alternate = &self.alternate[start..self.alternate.len() - end];
        self.position = self.position.saturating_add(start as u32);
        self
    }

    /// Returns the kind of a [trimmed](Self::trimmed) variant.
    pub fn kind(&self) -> AlleleKind {
        match (self.reference.as_bytes(), self.alternate.as_bytes()) {
            _ if !self.is_sequence() => AlleleKind::Other,
            (&[a], &[b]) if complement(a) == b.to_ascii_uppercase() => AlleleKind::PalindromicSnp,
            ([_], [_]) => AlleleKind::Snp,
            (&[a], [b, ..]) | ([b, ..], &[a]) if a.eq_ignore_ascii_case(b) => AlleleKind::Indel,
            _ => AlleleKind::Other,
        }
    }

    /// Returns whether a [trimmed](Self::trimmed) variant is a SNP of either kind.
    pub(crate) fn is_snp(&self) -> bool {
        matches!(self.kind(), AlleleKind::Snp | AlleleKind::PalindromicSnp)
    }

    /// Returns whether the variant has a place in the genome. Tools write chromosome or position 0
    /// for all that have none, so those cannot be told apart.
    pub(crate) fn is_placed(&self) -> bool {
        self.position > 0
            && !(self.chromosome.ends_with('0')
                && chromosome_key(self.chromosome) == ChromosomeKey::Autosome(0))
    }

    /// Returns whether an allele is unknown, which PLINK 1 writes as `0` and VCF as `.` when nobody
    /// in the file has it.
    pub fn lacks_an_allele(&self) -> bool {
        is_unknown(self.reference) || is_unknown(self.alternate)
    }

    /// Returns whether an allele is one of the codes that arrays and PLINK files have for bases.
    pub(crate) fn has_coded_allele(&self) -> bool {
        let is_code = |allele: &&str| ["I", "D", "-", "B", "1", "2", "3", "4"].contains(allele);
        [self.reference, self.alternate].iter().any(is_code)
    }

    /// Returns whether the alleles are two different runs of bases, in which case means nothing.
    /// In codes such as `D` and `d` it tells the alleles apart.
    fn is_sequence(&self) -> bool {
        let is_base = |byte: u8| b"ACGTN".contains(&byte.to_ascii_uppercase());
        self.reference.bytes().chain(self.alternate.bytes()).all(is_base)
            && !self.reference.eq_ignore_ascii_case(self.alternate)
    }

    /// Returns REF and ALT in the form in which they are compared.
    pub(crate) fn alleles_key(&self) -> [String; 2] {
        let form = if self.is_sequence() { str::to_ascii_uppercase } else { str::to_owned };
        [self.reference, self.alternate].map(form)
    }

    pub(crate) fn same_alleles(&self, other: &Variant) -> bool {
        (self.reference == other.reference && self.alternate == other.alternate)
            || self.has_bases_of(other, |base| base.to_ascii_uppercase())
    }

    /// Returns whether `other` has the same alleles, in the same order, on the other strand.
    pub(crate) fn complements(&self, other: &Variant) -> bool {
        self.has_bases_of(other, complement)
    }

    fn has_bases_of(&self, other: &Variant, map: impl Fn(u8) -> u8) -> bool {
        let same = |ours: &str, theirs: &str| {
            ours.bytes().map(&map).eq(theirs.bytes().map(|base| base.to_ascii_uppercase()))
        };
        same(self.reference, other.reference)
            && same(self.alternate, other.alternate)
            && self.is_sequence()
    }

    pub(crate) fn swapped(self) -> Self {
        Self { reference: self.alternate, alternate: self.reference, ..self }
    }
}

pub(crate) fn is_unknown(allele: &str) -> bool {
    matches!(allele, "0" | "." | "")
}

pub(crate) fn complement(base: u8) -> u8 {
    match base.to_ascii_uppercase() {
        b'A' => b'T',
        b'C' => b'G',
        b'G' => b'C',
        b'T' => b'A',
        other => other,
    }
}
