//! Matches the records of one genotype file to the variants of the list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::indels::left_aligned_form;
use super::report::{OmittedRecords, Reason};
use crate::alleles::{ListMatcher, is_unknown};
use crate::formats::Locator;
use crate::overlap::alleles_clash;
use crate::{
    AlleleKind, AlleleMatch, AlleleMismatch, AlleleOrder, ChromosomeKey, Counterpart, GenotypeFile,
    GenotypeFormat, InputError, Orientation, OrientationVotes, Variant, VariantList,
    chromosome_key,
};

/// The number of a `.bed`'s SNPs that must go against the list's order before the file is taken to
/// be ordered by frequency, and not to have a few mistakes. The value was not tuned.
const MIN_DISSENT_OF_FREQUENCY_ORDER: u64 = 10;

/// A record of a site's files that supplies dosages for one variant of the list.
#[derive(Clone, Copy)]
pub(super) struct SourceRecord {
    /// The variant's index in the list.
    pub variant: u32,
    /// The index of the file.
    pub file: u32,
    pub at: Locator,
    /// Whether the record has REF and ALT the other way round from the list.
    pub swapped: bool,
}

/// The outcome of matching one file.
#[derive(Default)]
pub(super) struct FileMatches {
    /// The records that supply a variant, in the list's order.
    pub sources: Vec<SourceRecord>,
    pub votes: OrientationVotes,
    pub left_out: OmittedRecords,
    /// The number of the file's records on each chromosome, with each ALT allele counted.
    pub records: BTreeMap<ChromosomeKey, u64>,
    /// The chromosome and position of the file's last record.
    pub last: Option<(ChromosomeKey, u32)>,
    /// The first listed variant of each position at which a record's alleles clash with the list's.
    pub clashes: BTreeSet<u32>,
    /// The listed indels that the file seems to have further to the right.
    pub shifted: BTreeSet<u32>,
}

/// The records that know only one of their alleles, by chromosome, position and that allele. Each
/// comes with whether the allele is its ALT.
type Monomorphic = BTreeMap<(u32, u32, u32, String), Vec<(Locator, bool)>>;

/// Reads the variants of file number `file`, finds its orientation, and matches them.
pub(super) fn match_file(
    (genotypes, file): (&GenotypeFile, u32),
    list: &VariantList,
    matcher: &ListMatcher,
) -> Result<FileMatches, InputError> {
    let (mut matches, mut candidates) = (FileMatches::default(), Vec::new());
    let mut monomorphic = Monomorphic::new();
    let mut current = (None::<String>, ChromosomeKey::X, 0..0);
    genotypes.list(&mut |variant, at| {
        if current.0.as_deref() != Some(variant.chromosome) {
            let key = chromosome_key(variant.chromosome);
            current = (Some(variant.chromosome.into()), key.clone(), matcher.chromosome(&key));
        }
        let (_, key, chromosome) = &current;
        *matches.records.entry(key.clone()).or_default() += 1;
        matches.last = Some((key.clone(), variant.position));
        matches.shifted.extend(left_aligned_form(variant, list, chromosome));
        let here = list.at_position(chromosome, variant.position);
        if alleles_clash(variant, here.clone().map(|index| list.get(index))) {
            matches.clashes.insert(here.start);
        }
        if !variant.is_placed() {
            return matches.left_out.add(Reason::Unplaced, variant);
        } else if variant.lacks_an_allele() && at.alternates == 1 {
            if matcher.at(chromosome, variant.position).next().is_none() {
                return matches.left_out.add(Reason::Monomorphic, variant);
            }
            let is_alternate = is_unknown(variant.reference);
            let known = if is_alternate { variant.alternate } else { variant.reference };
            let place = (chromosome.start, chromosome.end, variant.position, known.into());
            return monomorphic.entry(place).or_default().push((at, is_alternate));
        }
        let found = AlleleMatch::find(variant, matcher.at(chromosome, variant.trimmed().position));
        matches.votes.add(&found);
        match found.any() {
            Some(example) => candidates.push((found, at, example)),
            None if variant.has_coded_allele() => {
                matches.left_out.add(Reason::CodedAlleles, variant)
            }
            None => matches.left_out.add(Reason::NotListed, variant),
        }
    })?;

    let mut orientation = matches.votes.orientation();
    // PLINK 1 puts the major allele first, and so agrees with a list from other such files except
    // near a frequency of one half. Its SNPs then dissent more often than its indels do.
    let mirrors =
        candidates.iter().filter(|c| c.0.resolve(orientation) == Err(AlleleMismatch::MirrorListed));
    if genotypes.format == GenotypeFormat::Bed
        && matches.votes.dissent() >= MIN_DISSENT_OF_FREQUENCY_ORDER.max(mirrors.count() as u64)
    {
        orientation.order = AlleleOrder::Mixed;
    }
    for (found, at, example) in candidates {
        let reason = match found.resolve(orientation) {
            // A BGEN that has REF last has some ALT first, and so pairs its alleles wrongly.
            Ok(Counterpart { swapped: true, .. })
                if at.alternates > 1 && genotypes.format == GenotypeFormat::Bgen =>
            {
                Reason::ReversedMultiallelic
            }
            Ok(Counterpart { index: variant, swapped }) => {
                matches.sources.push(SourceRecord { variant, file, at, swapped });
                continue;
            }
            Err(AlleleMismatch::NotListed) => Reason::NotListed,
            Err(AlleleMismatch::MirrorListed) => Reason::MirrorListed,
            Err(AlleleMismatch::MirroredPair) => Reason::MirroredPair,
            Err(AlleleMismatch::OtherStrand) => Reason::OtherStrand,
        };
        matches.left_out.add(reason, list.get(example));
    }
    matches.sources.sort_by_key(|source| source.variant);
    matches.keep_one_order(list, orientation);
    matches.add_monomorphic(monomorphic, file, list, matcher);
    Ok(matches)
}

impl FileMatches {
    /// Leaves out the records whose variants, given by their indices in the list, pass `test`.
    pub(super) fn leave_out(
        &mut self,
        list: &VariantList,
        reason: Reason,
        test: impl Fn(u32) -> bool,
    ) {
        for source in self.sources.extract_if(.., |source| test(source.variant)) {
            self.left_out.add(reason, list.get(source.variant));
        }
    }

    /// Where the file has a variant's alleles in both orders, keeps the records that follow the
    /// file's orientation. For an indel those are a mirrored pair that nothing tells apart.
    fn keep_one_order(&mut self, list: &VariantList, orientation: Orientation) {
        let expected = orientation.order == AlleleOrder::Reversed;
        let all = std::mem::take(&mut self.sources);
        for records in all.chunk_by(|a, b| a.variant == b.variant) {
            let has_both_orders = records.iter().any(|record| record.swapped != records[0].swapped);
            for &record in records {
                let variant = || list.get(record.variant);
                if has_both_orders && variant().trimmed().kind() == AlleleKind::Indel {
                    self.left_out.add(Reason::MirroredPair, variant());
                } else if has_both_orders && record.swapped != expected {
                    self.left_out.add(Reason::Duplicate, variant());
                } else {
                    self.sources.push(record);
                }
            }
        }
    }

    /// Matches records that know one allele to the variants at their position that have it and
    /// that the file does not otherwise supply. With several of those, it must not matter which
    /// record is which.
    fn add_monomorphic(
        &mut self,
        monomorphic: Monomorphic,
        file: u32,
        list: &VariantList,
        matcher: &ListMatcher,
    ) {
        let is_on_other_strand = self.votes.orientation().is_on_other_strand;
        let mut added = Vec::new();
        for ((start, end, position, known), records) in monomorphic {
            let chromosome: Range<u32> = start..end;
            let is_free = |index| self.sources.binary_search_by_key(&index, |s| s.variant).is_err();
            let is_listed_alternate = |(index, listed): (u32, Variant)| {
                let alleles = [listed.reference, listed.alternate];
                let place = alleles.iter().position(|&allele| allele == known);
                let place =
                    place.or(alleles.iter().position(|a| a.eq_ignore_ascii_case(&known)))?;
                (is_free(index) && !is_on_other_strand).then_some((index, place == 1))
            };
            let wanted: Vec<_> =
                matcher.at(&chromosome, position).filter_map(is_listed_alternate).collect();
            let is_clear =
                wanted.len() <= records.len() && wanted.iter().all(|one| one.1 == wanted[0].1);
            let mut wanted = wanted.into_iter().filter(|_| is_clear);
            for (at, is_alternate) in records {
                if let Some((variant, is_listed_alternate)) = wanted.next() {
                    let swapped = is_alternate != is_listed_alternate;
                    added.push(SourceRecord { variant, file, at, swapped });
                } else if let Some((neighbour, _)) = matcher.at(&chromosome, position).next() {
                    self.left_out.add(Reason::Monomorphic, list.get(neighbour));
                }
            }
        }
        self.sources.extend(added);
        self.sources.sort_by_key(|source| source.variant);
    }
}
