//! Matches the records of a site's genotype files to the variants of the list.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hasher};
use std::ops::RangeInclusive;

use rayon::prelude::*;

use super::indels::left_aligned_form;
use super::report::OmittedRecords;
use crate::alleles::{Neighbours, is_unknown};
use crate::formats::Locator;
use crate::overlap::alleles_clash;
use crate::{
    AlleleMatcher, ChromosomeKey, Declarations, FileRecord, GenotypeFile, GenotypeFormat, Import,
    InputError, ListIndex, Omission, RefEvidence, Strand, Variant, VariantList, chromosome_key,
};

/// A record of a site's files that has one variant of the list.
#[derive(Clone, Copy)]
pub(super) struct SourceRecord {
    /// The variant's index in the list.
    pub variant: u32,
    /// The index of the file.
    pub file: u32,
    pub at: Locator,
    /// Whether the record has REF and ALT the other way round from the list.
    pub swapped: bool,
    /// Whether the record states that all its dosages run from 0 to 2, and no declaration overrides that.
    pub is_diploid: bool,
    /// Whether the record is used only if its frequency shows that it is not its listed mirror.
    pub may_be_mirror: bool,
    /// The dosage that everybody must have, if the record names only one allele.
    pub sole_dosage: Option<u8>,
    /// Why the record will be set aside. It still counts in the checks of coverage and build.
    pub omission: Option<Omission>,
}

/// A biallelic record of a VCF or BCF, which may have been split from one with several ALT alleles.
#[derive(Clone, Copy)]
pub(super) struct RunRecord {
    pub at: Locator,
    pub is_snp: bool,
    /// A hash of its two alleles, in either order.
    alleles: u64,
}

impl RunRecord {
    fn new(variant: Variant, at: Locator) -> Self {
        let hash = |allele: &str| {
            let mut hasher = DefaultHasher::new();
            allele.bytes().for_each(|base| hasher.write_u8(base.to_ascii_uppercase()));
            hasher.finish()
        };
        let variant = variant.trimmed();
        Self {
            at,
            is_snp: variant.is_snp(),
            alleles: hash(variant.reference) ^ hash(variant.alternate),
        }
    }

    /// Returns whether no haplotype can have the ALT of both records. One can have a SNP and an indel.
    pub(super) fn excludes(&self, other: &Self) -> bool {
        self.is_snp == other.is_snp && self.alleles != other.alleles
    }
}

/// The outcome of matching one file.
#[derive(Default)]
pub(super) struct FileMatches {
    /// The records that have a listed variant, in the list's order.
    pub sources: Vec<SourceRecord>,
    pub left_out: OmittedRecords,
    /// Each record that may be a listed variant, in the list's order, even if it is set aside. It is empty
    /// unless the site has sequenced files.
    named: Vec<NamedRecord>,
    /// The number and the allele of each such record, in ascending order. It is empty unless the list has pools.
    pub listed_records: Vec<(u32, u16)>,
    pub evidence: RefEvidence,
    /// Why the file fails the test `ref`, if it does.
    pub ref_failure: Option<String>,
    /// Whether any record states its REF.
    pub states_ref: bool,
    /// The runs of two or more biallelic records at one position of a VCF or BCF, in the file's order.
    pub runs: Vec<Vec<RunRecord>>,
    /// The number of the file's records on each chromosome, with each ALT allele counted.
    pub records: BTreeMap<ChromosomeKey, u64>,
    /// The positions of a sequenced file's records on each chromosome, in ascending order.
    positions: BTreeMap<ChromosomeKey, Vec<u32>>,
    /// The chromosome and position of the file's last record.
    pub last: Option<(ChromosomeKey, u32)>,
    /// The first listed variant of each position at which a record's alleles clash with the list's.
    pub clashes: BTreeSet<u32>,
    /// The listed indels of unknown `SHIFT` that the file seems to have further to the right.
    pub shifted: BTreeSet<u32>,
    /// The lines of the exclusions that name one of the file's records.
    pub excluding_lines: BTreeSet<usize>,
}

/// A record that may be a listed variant.
pub(super) struct NamedRecord {
    variant: u32,
    pub at: Locator,
    /// Whether it is known to have REF and ALT the other way round from the list.
    pub swapped: bool,
}

/// What is kept of a record until all of the site's records have been seen.
#[derive(Clone, Copy)]
struct RecordTag {
    at: Locator,
    sole_dosage: Option<u8>,
    is_excluded: bool,
}

/// Matches each of a site's files. A record can put those of other files in doubt.
pub(super) fn match_files(
    files: &[GenotypeFile],
    import: &Import,
    index: &ListIndex,
) -> Result<Vec<FileMatches>, InputError> {
    let numbered = files.par_iter().enumerate();
    let listed = numbered.map(|(file, it)| list_file(it, import.declared(file), import, index));
    let listed = listed.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>, _>>()?;
    let mut neighbours = Neighbours::new();
    for (&variant, &lacks_ref) in listed.iter().flat_map(|(_, matcher)| matcher.neighbours()) {
        *neighbours.entry(variant).or_default() |= lacks_ref;
    }
    let resolve = |((mut matches, matcher), file): ((FileMatches, AlleleMatcher<_>), u32)| {
        for (tag, variant, outcome) in matcher.matches_beside(&neighbours) {
            let RecordTag { at, sole_dosage, is_excluded } = tag;
            // An indel's mirror is known to be another variant.
            if outcome != Err(Omission::MirrorListed) {
                let named = NamedRecord { variant, at, swapped: outcome == Ok(true) };
                matches.named.extend(import.has_sequenced_files().then_some(named));
                matches.listed_records.extend(import.list.genes().map(|_| (at.number, at.allele)));
            }
            if let Err(
                reason @ (Omission::OtherStrand | Omission::MirrorListed | Omission::Monomorphic),
            ) = outcome
            {
                matches.left_out.add(reason, import.list.get(variant));
                continue;
            }
            let is_excluded = is_excluded || import.excludes(variant);
            let omission = if is_excluded { Some(Omission::Excluded) } else { outcome.err() };
            let swapped = outcome == Ok(true);
            matches.sources.push(SourceRecord {
                variant,
                file,
                at,
                swapped,
                may_be_mirror: false,
                is_diploid: files[file as usize].states_diploid(at)
                    && import.declared(file as usize).haploid_ds.is_none(),
                sole_dosage,
                omission,
            });
        }
        matches.sources.sort_by_key(|source| source.variant);
        matches.named.sort_by_key(|record| record.variant);
        matches.listed_records.sort_unstable();
        // A sequenced file has only what its people carry, so the lack of a mirror is no evidence.
        let Declarations { reference, absent, .. } = import.declared(file as usize);
        if reference.is_none() && *absent != Some(crate::Absent::Ref) {
            matches.doubt_lone_indels(import.list);
        }
        FileMatches { evidence: matcher.evidence(), ref_failure: matcher.ref_failure(), ..matches }
    };
    Ok(listed.into_par_iter().zip(0..files.len() as u32).map(resolve).collect())
}

/// Reads the variants of one file, without their dosages.
fn list_file<'a>(
    file: &GenotypeFile,
    declared: &Declarations,
    &Import { list, exclusions, .. }: &Import,
    index: &'a ListIndex,
) -> Result<(FileMatches, AlleleMatcher<'a, RecordTag>), InputError> {
    let reference = declared.reference.map(|place| file.as_listed(place));
    let hides_strand = reference.is_none() && file.may_have_ref_from_plink();
    let strand = declared.strand.or(hides_strand.then_some(Strand::Unknown));
    let mut matcher =
        AlleleMatcher::new(index, &Declarations { reference, strand, ..declared.clone() });
    let (mut matches, mut run) = (FileMatches::default(), Vec::new());
    let mut current = (None::<String>, ChromosomeKey::X, 0..0);
    let is_vcf = matches!(file.format, GenotypeFormat::Vcf | GenotypeFormat::Bcf);
    file.list(&mut |variant, at| {
        if current.0.as_deref() != Some(variant.chromosome) {
            let key = chromosome_key(variant.chromosome);
            current = (Some(variant.chromosome.into()), key.clone(), index.chromosome(&key));
        }
        let (_, key, chromosome) = &current;
        *matches.records.entry(key.clone()).or_default() += 1;
        matches.states_ref |= at.states_ref;
        if declared.is_sequenced() {
            matches.positions.entry(key.clone()).or_default().push(variant.position);
        }
        let place = Some((key.clone(), variant.position));
        if std::mem::replace(&mut matches.last, place) != matches.last {
            matches.runs.extend((run.len() > 1).then(|| run.clone()));
            run.clear();
        }
        run.extend(
            (is_vcf && at.alternates == 1 && variant.is_placed())
                .then(|| RunRecord::new(variant, at)),
        );
        if !list.is_anchored() {
            matches.shifted.extend(left_aligned_form(variant, list, chromosome));
        }
        let here = list.at_position(chromosome, variant.position);
        if alleles_clash(variant, here.clone().map(|index| list.get(index))) {
            matches.clashes.insert(here.start);
        }
        let names = exclusions.naming(variant);
        let is_excluded =
            names.inspect(|&name| _ = matches.excluding_lines.insert(name)).count() > 0;
        let sole_dosage =
            variant.lacks_an_allele().then(|| 2 * u8::from(is_unknown(variant.reference)));
        let tag = RecordTag { at, sole_dosage, is_excluded };
        let record =
            FileRecord { variant, states_ref: at.states_ref, is_multiallelic: at.alternates > 1 };
        if let Err(reason) = matcher.add(record, tag) {
            // Lists that release 0.5.0 gave pools have a `SHIFT` of 0 where it is not known.
            if list.is_anchored() && list.genes().is_some() {
                let listed = left_aligned_form(variant, list, chromosome);
                matches.shifted.extend(listed.filter(|&it| list.shift(it).unwrap_or(0) == 0));
            }
            matches.left_out.add(reason, variant);
        }
    })?;
    matches.runs.extend((run.len() > 1).then_some(run));
    matches.positions.values_mut().for_each(|positions| positions.sort_unstable());
    let is_unnamed = |key| ["", "NA", ".", "0"].map(chromosome_key).contains(key);
    if !matches.records.is_empty() && matches.records.keys().all(is_unnamed) {
        let problem = "its records have no chromosome; give them one, as with `plink2 --bgen FILE \
                       ref-first --oxford-single-chr N --make-pgen`, and import that file";
        return Err(InputError::new(&file.paths[0], problem));
    }
    Ok((matches, matcher))
}

impl FileMatches {
    /// Returns whether a record may be this listed variant, at a site that has sequenced files.
    pub(super) fn has_record_of(&self, variant: u32) -> bool {
        self.records_of(variant).next().is_some()
    }

    /// Returns those records.
    pub(super) fn records_of(&self, variant: u32) -> impl Iterator<Item = &NamedRecord> {
        let later = &self.named[self.named.partition_point(|it| it.variant < variant)..];
        later.iter().take_while(move |it| it.variant == variant)
    }

    /// Returns the positions of a sequenced file's records within a `span` of one chromosome.
    pub(super) fn positions_in(&self, key: &ChromosomeKey, span: &RangeInclusive<u32>) -> &[u32] {
        let all = self.positions.get(key).map_or(&[][..], Vec::as_slice);
        &all[all.partition_point(|it| it < span.start())
            ..all.partition_point(|it| it <= span.end())]
    }

    /// Returns whether a sequenced file has a record at the position of `variant`.
    pub(super) fn has_position_of(&self, Variant { chromosome, position, .. }: Variant) -> bool {
        !self.positions_in(&chromosome_key(chromosome), &(position..=position)).is_empty()
    }

    /// Puts each indel in doubt whose mirror the list has and the file lacks.
    ///
    /// PLINK 1 turns an indel into its mirror if ALT is the major allele. The genome fits both, so
    /// later tools restore only the SNPs' REF, and state the indel's as a fact.
    fn doubt_lone_indels(&mut self, list: &VariantList) {
        for place in 0..self.sources.len() {
            let variant = self.sources[place].variant;
            let Some(mirror) = list.mirror_of(variant) else { continue };
            if self.sources.binary_search_by_key(&mirror, |source| source.variant).is_err() {
                let source = &mut self.sources[place];
                source.may_be_mirror = true;
                if list.alt_frequency(variant).and(list.alt_frequency(mirror)).is_none() {
                    source.omission.get_or_insert(Omission::UnconfirmedIndel);
                }
            }
        }
    }

    /// Sets aside each record for which `reason` gives one.
    pub(super) fn leave_out(
        &mut self,
        list: &VariantList,
        reason: impl Fn(&SourceRecord) -> Option<Omission>,
    ) {
        self.sources.retain(|source| {
            let reason = reason(source);
            reason.inspect(|&reason| self.left_out.add(reason, list.get(source.variant))).is_none()
        });
    }
}
