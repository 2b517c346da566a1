//! Matches the records of one file to a list, by the file's format and declarations alone.
//!
//! A record whose REF is stated or declared matches only as it stands. Any other matches in either
//! order, unless the order would decide which variant it is or which allele it counts. Alleles are
//! never complemented.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use super::{AlleleKind, ListIndex, is_unknown};
use crate::{
    Declarations, Omission, Overlap, RefAllele, Strand, Variant, alleles_clash, chromosome_key,
};

/// The share of a file's SNPs, in thousandths, that may be on the other strand. It is a judgement,
/// which allows for the stray probes of an array that has been put on the forward strand.
const MAX_OTHER_STRAND_THOUSANDTHS: u64 = 5;

/// One ALT allele of a file's record.
#[derive(Clone, Copy, Debug)]
pub struct FileRecord<'a> {
    /// The record, with that one ALT allele.
    pub variant: Variant<'a>,
    /// Whether the file states that REF is the reference genome's allele.
    pub states_ref: bool,
    /// Whether the record has other ALT alleles.
    pub is_multiallelic: bool,
}

/// Counts how a file's records other than indels compare with the list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RefEvidence {
    /// The number that have the list's REF as their REF.
    pub same: u64,
    /// The number that have it as their ALT.
    pub swapped: u64,
    /// The number of SNPs that match only on the other strand.
    pub other_strand: u64,
}

impl RefEvidence {
    /// Returns whether too many SNPs are on the other strand.
    pub fn shows_other_strand(&self) -> bool {
        1000 * self.other_strand > MAX_OTHER_STRAND_THOUSANDTHS * self.total()
    }

    /// Returns the number of records that were counted.
    pub fn total(&self) -> u64 {
        self.same + self.swapped + self.other_strand
    }
}

impl std::iter::Sum for RefEvidence {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            same: sum.same + part.same,
            swapped: sum.swapped + part.swapped,
            other_strand: sum.other_strand + part.other_strand,
        })
    }
}

/// The listed variants that share their position with a record of other alleles. Each comes with
/// whether such a record lacks the list's REF.
pub(crate) type Neighbours = BTreeMap<u32, bool>;

/// How a record has a listed variant's alleles.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Plain,
    /// The list also has the indel's mirror.
    BesideMirror,
    /// The indel is not left-aligned.
    Slid,
    /// The record names only one of the SNP's alleles.
    OneAllele,
    OtherStrand,
}

/// A record that may be a listed variant.
#[derive(Clone, Copy)]
struct Candidate<T> {
    tag: T,
    index: u32,
    kind: AlleleKind,
    form: Form,
    /// Whether the record's ALT is the list's REF.
    swapped: bool,
    states_ref: bool,
    is_multiallelic: bool,
}

/// Collects a file's records, and then says which listed variant each is. `T` identifies a record.
pub struct AlleleMatcher<'a, T> {
    index: &'a ListIndex<'a>,
    reference: Option<RefAllele>,
    strand: Option<Strand>,
    candidates: Vec<Candidate<T>>,
    neighbours: Neighbours,
    /// The name of the last record's chromosome, and the list's variants there.
    chromosome: (String, Range<u32>),
    /// The counts on each chromosome, under its first listed variant.
    tallies: BTreeMap<u32, (RefEvidence, Overlap)>,
}

impl<'a, T: Copy> AlleleMatcher<'a, T> {
    /// Starts on a file with these declarations, in which `first` means [`Variant::reference`].
    pub fn new(index: &'a ListIndex<'a>, declarations: &Declarations) -> Self {
        let (candidates, neighbours, chromosome, tallies) = Default::default();
        let Declarations { reference, strand, .. } = *declarations;
        Self { index, reference, strand, candidates, neighbours, chromosome, tallies }
    }

    /// Adds a record. Unlisted records must be added too, since they can put others in doubt.
    ///
    /// # Errors
    ///
    /// Says why the record can be no listed variant. [`Self::matches`] does not return it then.
    pub fn add(&mut self, record: FileRecord, tag: T) -> Result<(), Omission> {
        let FileRecord { variant: untrimmed, states_ref, is_multiallelic } = record;
        if !untrimmed.is_placed() {
            return Err(Omission::Unplaced);
        } else if self.chromosome.0 != untrimmed.chromosome {
            let listed = self.index.chromosome(&chromosome_key(untrimmed.chromosome));
            self.chromosome = (untrimmed.chromosome.into(), listed);
        }
        let (chromosome, variant) = (self.chromosome.1.clone(), untrimmed.trimmed());
        if chromosome.is_empty() {
            return Err(Omission::NotListed);
        }
        let candidate = |index, kind, form, swapped| Candidate {
            tag,
            index,
            kind,
            form,
            swapped,
            states_ref,
            is_multiallelic,
        };
        let index = self.index;
        let listed = || index.trimmed_at(&chromosome, variant.position);
        if variant.lacks_an_allele() {
            let before = self.candidates.len();
            self.candidates.extend(listed().filter_map(|(index, snp)| {
                let swapped = order_of_sole_allele(variant, snp).filter(|_| !is_multiallelic)?;
                Some(candidate(index, snp.kind(), Form::OneAllele, swapped))
            }));
            return if self.candidates.len() > before {
                Ok(())
            } else {
                Err(Omission::Monomorphic)
            };
        }

        let (kind, mut found, mut flipped, mut clashes) = (variant.kind(), [None; 2], None, false);
        let orders = [variant, variant.swapped()];
        for (index, other) in listed() {
            if let Some(order) = orders.iter().position(|it| it.same_alleles(&other)) {
                found[order].get_or_insert(index);
                continue;
            } else if kind == AlleleKind::Snp && orders.iter().any(|it| it.complements(&other)) {
                flipped = Some(index);
            }
            let lacks_ref = alleles_clash(variant, [other].into_iter());
            *self.neighbours.entry(index).or_default() |= lacks_ref;
            clashes |= lacks_ref;
        }
        let is_ref_last = self.reference == Some(RefAllele::Last);
        let form = if found.contains(&None) { Form::Plain } else { Form::BesideMirror };
        let in_order = |form, find: &dyn Fn(usize) -> Option<u32>| {
            let with = |swapped: bool| Some(candidate(find(swapped.into())?, kind, form, swapped));
            with(is_ref_last).or_else(|| with(!is_ref_last))
        };
        let slid = || in_order(Form::Slid, &|order| index.left_aligned(&chromosome, orders[order]));
        let chosen = match in_order(form, &|order| found[order]) {
            Some(exact) if exact.swapped == is_ref_last => Some(exact),
            Some(mirror) => slid().filter(|it| it.swapped == is_ref_last).or(Some(mirror)),
            None => slid().or(flipped.map(|it| candidate(it, kind, Form::OtherStrand, false))),
        };

        let (evidence, overlap) = self.tallies.entry(chromosome.start).or_default();
        overlap.listed = chromosome.len() as u64;
        overlap.records += 1;
        overlap.clashes += u64::from(clashes);
        let unlisted = || {
            if variant.has_coded_allele() { Omission::CodedAlleles } else { Omission::NotListed }
        };
        let chosen = chosen.ok_or_else(unlisted)?;
        overlap.matched += 1;
        match chosen {
            Candidate { kind: AlleleKind::Indel, .. } => {}
            Candidate { form: Form::OtherStrand, .. } => evidence.other_strand += 1,
            Candidate { swapped: true, .. } => evidence.swapped += 1,
            Candidate { swapped: false, .. } => evidence.same += 1,
        }
        self.candidates.push(chosen);
        Ok(())
    }

    /// Returns how the records compare with the list. Chromosomes on which they match only by
    /// chance do not count, since the fault there is the genome build.
    pub fn evidence(&self) -> RefEvidence {
        self.tallies.values().filter(|(_, overlap)| !overlap.is_by_chance()).map(|it| it.0).sum()
    }

    /// Runs the test `ref`, and returns the cause and the remedy if it fails.
    pub fn ref_failure(&self) -> Option<String> {
        let evidence = self.evidence();
        let (total, flipped) = (evidence.total(), evidence.other_strand);
        let against = match self.reference {
            Some(RefAllele::First) => evidence.swapped,
            Some(RefAllele::Last) => evidence.same,
            _ => 0,
        };
        if evidence.shows_other_strand() {
            return Some(format!(
                "{flipped} of its {total} listed SNPs are on the other strand. Put the file on the \
                 forward strand"
            ));
        }
        (against > 0).then(|| {
            format!(
                "{against} of its {total} listed SNPs do not have the list's REF where `ref` \
                 declares it. Correct that line, which `cofit site check` drafts, or have the list \
                 corrected with `cofit variants anchor`"
            )
        })
    }

    /// Returns, in the file's order, each record that may be a listed variant, with that variant's
    /// index and either whether its alleles are swapped or why it is set aside. A record that names
    /// one allele comes once for each listed SNP that has it, and is sound only if everybody has
    /// that allele.
    pub fn matches(&self) -> impl Iterator<Item = (T, u32, Result<bool, Omission>)> {
        self.matches_beside(&self.neighbours)
    }

    pub(crate) fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    /// Does what [`Self::matches`] does, given the `neighbours` in all of a site's files.
    pub(crate) fn matches_beside(
        &self,
        neighbours: &Neighbours,
    ) -> impl Iterator<Item = (T, u32, Result<bool, Omission>)> {
        let (evidence, list) = (self.evidence(), self.index.list());
        let is_as_listed = self.reference == Some(RefAllele::Listed);
        let indels =
            self.candidates.iter().filter(|it| is_as_listed && it.kind == AlleleKind::Indel);
        let indel_orders: HashSet<_> = indels.map(|it| (it.index, it.swapped)).collect();
        let sole = self.candidates.iter().filter(|it| it.form == Form::OneAllele);
        let mut records_of: BTreeMap<u32, u32> = sole.map(|it| (it.index, 0)).collect();
        for candidate in &self.candidates {
            records_of.entry(candidate.index).and_modify(|count| *count += 1);
        }
        let resolve = move |record: &Candidate<T>| {
            let Candidate { index, kind, form, swapped, is_multiallelic, .. } = *record;
            let is_ref_known = match self.reference {
                Some(declared) => declared.is_fixed(),
                None => record.states_ref && evidence.swapped == 0,
            };
            let is_against_ref =
                is_ref_known && swapped != (self.reference == Some(RefAllele::Last));
            let is_alone = || records_of[&index] == 1 && !self.neighbours.contains_key(&index);
            // Only the genome or the site can say that an indel is not its mirror.
            let may_be_mirror = || match is_as_listed {
                true => indel_orders.contains(&(index, !swapped)),
                false => list.fits_both_ways(index) != Some(false),
            };
            let reads_both_ways = || form != Form::Plain || is_multiallelic || may_be_mirror();
            // The genome's allele in a split record includes its neighbours' alleles.
            let may_count_genomes_allele =
                || swapped && !list.is_anchored() && !list.is_reference_aligned();
            let may_include_neighbour = || {
                let lacks_ref = neighbours.get(&index);
                lacks_ref.is_some_and(|&lacks_ref| lacks_ref || may_count_genomes_allele())
            };
            let is_forward = self.strand.map_or(is_ref_known, |strand| strand == Strand::Forward);
            Err(match (form, kind) {
                (Form::OtherStrand, _) => Omission::OtherStrand,
                (Form::OneAllele, _) if is_against_ref || !is_alone() => Omission::Monomorphic,
                (_, AlleleKind::Indel) if is_against_ref => Omission::MirrorListed,
                _ if is_against_ref => Omission::ContradictedRef,
                _ if swapped && is_multiallelic => Omission::ReversedMultiallelic,
                (_, AlleleKind::Indel) if !is_ref_known && reads_both_ways() => {
                    Omission::MirroredPair
                }
                _ if !is_ref_known && may_include_neighbour() => Omission::DoubtfulThirdAllele,
                (_, AlleleKind::PalindromicSnp) if evidence.shows_other_strand() => {
                    Omission::DoubtfulStrand
                }
                (_, AlleleKind::PalindromicSnp) if !is_forward => Omission::UndeclaredStrand,
                _ => return Ok(swapped),
            })
        };
        self.candidates.iter().map(move |record| (record.tag, record.index, resolve(record)))
    }
}

/// Returns whether a `record` that names one allele has it in the other place than the listed `snp`,
/// or `None` if that is no SNP with this allele.
fn order_of_sole_allele(record: Variant, snp: Variant) -> Option<bool> {
    let is_alternate = is_unknown(record.reference);
    let known = if is_alternate { record.alternate } else { record.reference };
    let place = [snp.reference, snp.alternate].iter().position(|it| it.eq_ignore_ascii_case(known));
    place.filter(|_| snp.is_snp()).map(|place| (place == 1) != is_alternate)
}
