//! Finds the third alleles that one pass over a file does not show: those in another file of the same
//! people, those elsewhere in a file that is not sorted, and those beside a record with one allele.
//!
//! The files concerned are listed again, and their records are judged as if they were neighbours.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::matching::{FileMatches, SourceRecord};
use super::report::Reason;
use super::samples::SampleUnion;
use super::third_alleles::{SplitAllele, ThirdAllele, third_alleles_at};
use super::warnings::within;
use crate::alleles::{ListMatcher, complement};
use crate::formats::Locator;
use crate::{
    AlleleKind, AlleleOrder, GenotypeFile, InputError, Variant, VariantList, chromosome_key,
};

/// A third allele in any of the site's files.
pub(super) struct Neighbour {
    pub file: u32,
    pub allele: ThirdAllele<Locator>,
    /// Whether the record was judged with its alleles exchanged, as its file has the other order.
    pub is_turned: bool,
    /// The record's alleles in alphabetical order, by which its copies in further files are known.
    pub key: [String; 2],
}

/// The neighbours of each listed variant, file and record that has any.
#[derive(Default)]
pub(super) struct Neighbours(BTreeMap<(u32, u32, u32), Vec<Neighbour>>);

/// One ALT allele of a file, after trimming.
#[derive(Clone)]
struct Record {
    at: Locator,
    position: u32,
    alleles: [String; 2],
    /// The number of its run of consecutive records with one position.
    run: u32,
}

/// A file's records at the positions of some listed variants.
type Records = BTreeMap<u32, Vec<Record>>;

impl Neighbours {
    pub(super) fn find(
        files: &[GenotypeFile],
        matches: &[FileMatches],
        samples: &SampleUnion,
        list: &VariantList,
        matcher: &ListMatcher,
    ) -> Result<Self, InputError> {
        let pairs = crowded_sources(files, matches, samples, list);
        let mut wanted = vec![BTreeSet::new(); files.len()];
        for &(source, other) in &pairs {
            for file in [source.file, other] {
                wanted[file as usize].insert(source.variant);
            }
        }
        let listed = files.par_iter().zip(&wanted).map(|(file, it)| records_at(file, it, matcher));
        let records = listed.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut found = Self::default();
        for (source, other) in pairs {
            let more = neighbours_in(other, source, files, matches, &records, list);
            if !more.is_empty() {
                found.0.entry(key(source)).or_default().extend(more);
            }
        }
        Ok(found)
    }

    pub(super) fn of(&self, source: &SourceRecord) -> &[Neighbour] {
        self.0.get(&key(source)).map_or(&[], Vec::as_slice)
    }

    /// Returns the records that are read in a file, with the variants that they are read for.
    pub(super) fn read_in(&self, file: u32) -> Vec<SourceRecord> {
        let all = self.0.iter().flat_map(|(key, found)| found.iter().map(|it| (key.0, it)));
        all.filter(|(_, it)| it.file == file)
            .map(|(variant, it)| SourceRecord { variant, file, at: it.allele.at, swapped: false })
            .collect()
    }
}

fn key(source: &SourceRecord) -> (u32, u32, u32) {
    (source.variant, source.file, source.at.number)
}

/// Returns each source with each file that may have such a third allele for it, its own file first.
fn crowded_sources<'a>(
    files: &[GenotypeFile],
    matches: &'a [FileMatches],
    samples: &SampleUnion,
    list: &VariantList,
) -> Vec<(&'a SourceRecord, u32)> {
    // A site can have a file for each batch and chromosome, so batches are compared only once.
    let batch_of = |file: &GenotypeFile| {
        let is_alike = |it: &GenotypeFile| {
            (it.sample_ids(), it.family_ids()) == (file.sample_ids(), file.family_ids())
        };
        files.iter().position(is_alike).unwrap_or_default() as u32
    };
    let batches = Vec::from_iter(files.iter().map(batch_of));
    let (mut pairs, mut shared) = (Vec::new(), BTreeMap::new());
    for (theirs, other) in matches.iter().zip(0..) {
        let off_build = theirs.left_out.get(Reason::OtherBuild).map(|found| &found.chromosomes);
        let is_on_build = |&&variant: &&u32| {
            off_build.is_none_or(|on| !on.contains(&chromosome_key(list.get(variant).chromosome)))
        };
        for (own, file) in matches.iter().zip(0..) {
            let (Some(first), Some(last)) = (own.sources.first(), own.sources.last()) else {
                continue;
            };
            let mut crowded =
                theirs.crowded.range(first.variant..=last.variant).filter(is_on_build).peekable();
            let [one, two] = [file, other].map(|it: u32| batches[it as usize]);
            if crowded.peek().is_none()
                || !*shared.entry((one, two)).or_insert_with(|| samples.share_people(one, two))
            {
                continue;
            }
            // A record with one allele has nothing to subtract from if the other is counted.
            let is_wanted = |variant: &&u32| {
                own.monomorphic.get(variant).copied().unwrap_or(file != other || own.is_unsorted)
            };
            let sources =
                crowded.filter(is_wanted).flat_map(|&it| within(&own.sources, &(it..it + 1)));
            pairs.extend(sources.map(|source| (source, other)));
        }
    }
    pairs.sort_by_key(|&(source, other)| other != source.file);
    pairs
}

/// Lists the records with two alleles that a file has at the positions of the `wanted` variants.
fn records_at(
    file: &GenotypeFile,
    wanted: &BTreeSet<u32>,
    matcher: &ListMatcher,
) -> Result<Records, InputError> {
    let mut records = Records::new();
    if wanted.is_empty() {
        return Ok(records);
    }
    let (mut current, mut position, mut run) = ((String::new(), 0..0), 0, 0);
    file.list(&mut |variant, at| {
        run += u32::from(current.0 != variant.chromosome || position != variant.position);
        position = variant.position;
        if current.0 != variant.chromosome {
            let chromosome = matcher.chromosome(&chromosome_key(variant.chromosome));
            current = (variant.chromosome.into(), chromosome);
        }
        let variant = variant.trimmed();
        for (index, listed) in matcher.at(&current.1, variant.position) {
            let position = listed.trimmed().position;
            if wanted.contains(&index) && position == variant.position && !variant.lacks_an_allele()
            {
                let record = Record { at, position, alleles: variant.alleles_key(), run };
                records.entry(index).or_default().push(record);
            }
        }
    })?;
    Ok(records)
}

/// Returns the third alleles that file number `other` has for `source`, and that are not yet known.
fn neighbours_in(
    other: u32,
    source: &SourceRecord,
    files: &[GenotypeFile],
    matches: &[FileMatches],
    records: &[Records],
    list: &VariantList,
) -> Vec<Neighbour> {
    let [own, theirs] = [source.file, other].map(|file| &matches[file as usize]);
    let of = |file: u32| records[file as usize].get(&source.variant).cloned().unwrap_or_default();
    let is = |record: &Record, source: &SourceRecord| {
        (record.at.number, record.at.allele) == (source.at.number, source.at.allele)
    };
    let (mut known, listed) = (of(source.file), list.get(source.variant).trimmed());
    if own.monomorphic.contains_key(&source.variant) {
        let alleles = if source.swapped { listed.swapped() } else { listed }.alleles_key();
        known.push(Record { at: source.at, position: listed.position, alleles, run: u32::MAX });
    }
    let Some(run) = known.iter().find(|record| is(record, source)).map(|record| record.run) else {
        return Vec::new();
    };
    let mut new = if other == source.file {
        known.extract_if(.., |record| record.run != run).collect()
    } else {
        of(other)
    };
    let twins = within(&theirs.sources, &(source.variant..source.variant + 1));
    new.retain(|record| !twins.iter().any(|twin| is(record, twin)));

    let mut orientation = own.orientation();
    let has_one_order = orientation.order != AlleleOrder::Mixed;
    // A file of third alleles alone has no order that the list could show.
    let is_alike = theirs.lacks_an_order()
        && theirs.order == AlleleOrder::Mixed
        && files[other as usize].format == files[source.file as usize].format;
    let their = if is_alike { orientation } else { theirs.orientation() };
    if their.order == AlleleOrder::Mixed {
        orientation.order = AlleleOrder::Mixed;
    }
    // A SNP's neighbours are found by their bases, in either order.
    let is_turned = listed.kind() == AlleleKind::Indel
        && orientation.order != AlleleOrder::Mixed
        && their.order != orientation.order;
    for record in &mut new {
        if is_turned {
            record.alleles.swap(0, 1);
        }
        if their.is_on_other_strand != orientation.is_on_other_strand && record.variant().is_snp() {
            let flip = |base: &String| char::from(complement(base.as_bytes()[0])).to_string();
            record.alleles = record.alleles.each_ref().map(flip);
        }
    }
    if other != source.file && orientation.order == AlleleOrder::Mixed {
        new.retain(|record| known.iter().all(|it| it.key() != record.key()));
    }

    // Each record is known by its place in `known` and `new`, and the files' numbers are kept apart.
    let numbers = Vec::from_iter(
        known
            .iter()
            .map(|it| (source.file, it.at.number))
            .chain(new.iter().map(|it| (other, it.at.number))),
    );
    let all = Vec::from_iter(known.iter().chain(&new).enumerate().map(|(place, record)| {
        let number = numbers.iter().position(|&it| it == numbers[place]).unwrap_or(place) as u32;
        (Locator { offset: place as u64, number, ..record.at }, record.variant())
    }));
    let place = known.iter().position(|record| is(record, source)).unwrap_or_default();
    let thirds = third_alleles_at(&all, all[place].0, source.swapped, orientation);
    let neighbour = |third: ThirdAllele<Locator>| {
        let record = &new[(third.at.offset as usize).checked_sub(known.len())?];
        // A SNP in a file without one order cannot dispute an indel in a file that has the list's.
        let is_idle = matches!(third.split, Some(SplitAllele::SnpWithoutOrder))
            && has_one_order
            && orientation.order == AlleleOrder::Mixed
            && !source.swapped;
        let allele = third.with_place(record.at);
        (!is_idle).then(|| Neighbour { file: other, allele, is_turned, key: record.key() })
    };
    thirds.into_iter().filter_map(neighbour).collect()
}

impl Record {
    fn variant(&self) -> Variant<'_> {
        let [reference, alternate] = &self.alleles;
        Variant { chromosome: "", position: self.position, id: "", reference, alternate }
    }

    fn key(&self) -> [String; 2] {
        let mut key = self.alleles.clone();
        key.sort();
        key
    }
}
