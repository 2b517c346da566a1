//! Gives the dosages that no single record has: a pool's, and those of a variant that a sequenced file lacks.
//!
//! A sequenced file has only the variants that somebody in it carries. If the others counted as missing, the
//! freeze would show which sites carry each one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cofit_core::VariantIndex;

use super::matching::{FileMatches, SourceRecord, match_files};
use super::record_reader::RecordReader;
use super::report::OmittedRecords;
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::variants::PoolMembers;
use crate::{
    Absent, Dosages, Import, ImportTest, InputError, ListIndex, MISSING, Omission, chromosome_key,
};

/// A variant with fewer carriers at a site must not be seen to have a record there. It is the disclosure rules'
/// least number of people.
const MIN_SHOWN_CARRIERS: usize = 10;

/// A genome has a record of at least one in this many of the variants that its people must carry. It is a
/// choice: an exome has a few in a hundred.
const MAX_VARIANTS_PER_RECORD: usize = 3;
/// Any site has a carrier of nearly each variant whose ALT has this frequency in the list.
const MIN_COMMON_FREQUENCY: f32 = 0.05;

/// So few variants on a chromosome tell nothing about what was sequenced.
const MIN_TELLING_VARIANTS: usize = 20;

const UNKNOWN_REACH: &str = "it declares `absent = \"ref\"`, but lacks two thirds of a chromosome's \
    listed variants outside genes. If it is an exome, its people would get made-up calls there, and \
    the list marks too few as common to tell that by. Have the organiser make the list with common \
    variants and `cofit variants anchor --frequencies`, before adding any pools, or `exclude` the \
    variants outside the file's targets";

/// Says why a file fails the test `absent`. An error may be read outside the site, so it names no variant.
pub(super) const SHOWS_CARRIERS: &str = "some listed variants that under ten people carry are excluded \
    or set aside. They would be missing here while absent ones are not, which tells everybody that \
    this site has a carrier. `cofit site check` lists them. Correct those records, or remove them \
    from the file and from `exclude`, so that their carriers count as homozygous REF";

/// What a site's files have beyond the records of listed variants.
#[derive(Default)]
pub(super) struct Sequenced {
    /// The records of unlisted variants, each under the index of its pool, in that order.
    pub pooled: Vec<SourceRecord>,
    /// The records of such variants that were set aside.
    pub left_out: OmittedRecords,
    /// For each chromosome's variants, the files in which an absent one is homozygous REF. They have records there.
    complete_files: Vec<(Range<VariantIndex>, BTreeMap<u32, Reach>)>,
    /// The genes' units, and the listed variants that the site's annotations name.
    coding: BTreeSet<VariantIndex>,
}

/// Where on a chromosome a sequenced file would have a record of each variant that its people carry.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Everywhere,
    Genes,
}

impl Reach {
    /// Takes a file for an exome if its people's sequenced files lack most of those `variants` that they must carry,
    /// which are the list's common ones and those that their other files have.
    ///
    /// If few of those are not `coding`, it is `None` if they lack most variants that are not. That could be an exome, or a
    /// genome under a list of rare variants, and a guess would make up calls or show which variants it carries.
    fn of(
        site: &SiteFiles,
        file: u32,
        variants: &Range<VariantIndex>,
        coding: &BTreeSet<VariantIndex>,
    ) -> Option<Self> {
        let (sources, list) = (within(&site.sources, variants), site.import.list);
        let mut files = BTreeSet::from_iter(sources.iter().map(|it| it.file));
        files.retain(|&other| other == file || site.samples.overlap(&[file, other].into()));
        let (sequenced, others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|&it| site.import.declared(it as usize).absent.is_some());
        let common =
            variants.clone().filter(|&it| list.alt_frequency(it) >= Some(MIN_COMMON_FREQUENCY));
        let expected = sources.iter().filter(|it| others.contains(&it.file)).map(|it| it.variant);
        let expected = Vec::from_iter(expected.chain(common));
        let has_record = |variant: &&u32| {
            sequenced.iter().any(|&it| site.matches[it as usize].has_record_of(**variant))
        };
        let lacks_most = |of: &[VariantIndex]| {
            MAX_VARIANTS_PER_RECORD * of.iter().filter(has_record).count() < of.len()
        };
        if lacks_most(&expected) {
            return Some(Self::Genes);
        }
        let is_telling = |it: &VariantIndex| !coding.contains(it) && !site.import.excludes(*it);
        let listed = Vec::from_iter(variants.clone().filter(is_telling));
        let is_genome = expected.iter().copied().filter(is_telling).count() >= MIN_TELLING_VARIANTS
            || listed.len() < MIN_TELLING_VARIANTS
            || !lacks_most(&listed);
        is_genome.then_some(Self::Everywhere)
    }
}

impl Sequenced {
    /// Finds the pools' records among those that no listed variant has.
    pub(super) fn find(site: &SiteFiles, index: &ListIndex) -> Result<Self, InputError> {
        let (import, mut found) = (site.import, Self::default());
        let declared = (0..site.files.len()).map(|file| import.declared(file));
        let annotations =
            declared.filter_map(|it| Some((it.annotations.as_deref()?, it.sets.as_deref())));
        let annotations = BTreeSet::from_iter(annotations);
        if let Some(table) = import.list.genes().filter(|_| !annotations.is_empty()) {
            let members = PoolMembers::read((import.list, index), table, &annotations)?;
            let of_members = Import { list: &members.list, ..*import };
            let matches = match_files(&site.files, &of_members, &ListIndex::new(&members.list))?;
            matches.into_iter().for_each(|matches| found.add(site, &members, matches));
            found.pooled.sort_by_key(|record| record.variant);
            found.coding = members.listed;
            found
                .coding
                .extend(table.genes.iter().flat_map(|gene| &gene.units).map(|it| it.variant));
        } else if import.list.genes().is_some() && import.has_sequenced_files() {
            let problem = "the variant list has pools, which a site that declares `absent = \"ref\"` must fill; \
                           declare `annotations = \"FILE\"`, with the classes of its own variants";
            return Err(InputError::new(&import.files[0], problem));
        }
        for (name, variants) in import.list.chromosomes() {
            let is_complete = |&file: &u32| {
                import.declared(file as usize).absent == Some(Absent::Ref)
                    && site.matches[file as usize].records.contains_key(&chromosome_key(&name))
            };
            let files = (0..site.files.len() as u32).filter(is_complete);
            let with_reach = |file: u32| match Reach::of(site, file, &variants, &found.coding) {
                Some(reach) => Ok((file, reach)),
                None => Err(InputError::new(&import.files[file as usize], UNKNOWN_REACH)),
            };
            let files = files.map(with_reach).collect::<Result<_, _>>()?;
            found.complete_files.push((variants, files));
        }
        Ok(found)
    }

    /// Adds one file's records of `members`. No record counts twice, whatever names the annotations give it.
    fn add(&mut self, site: &SiteFiles, members: &PoolMembers, matches: FileMatches) {
        let mut taken = BTreeSet::new();
        for source in matches.sources {
            let (file, at) = (source.file as usize, (source.at.number, source.at.allele));
            let record = SourceRecord { variant: members.pools[source.variant as usize], ..source };
            let is_listed = site.matches[file].listed_records.binary_search(&at).is_ok();
            if is_listed || source.sole_dosage.is_some() || !taken.insert(at) {
                continue;
            }
            let is_halved =
                site.files[file].origin.has_halved_males() && site.regions.is_on_x(record.variant);
            let omission = source.omission.or(is_halved.then_some(Omission::DoubtfulPloidy));
            match omission.or(site.surveys[file].omission(site.regions.of(&record))) {
                Some(reason) => self.left_out.add(reason, members.list.get(source.variant)),
                None if site.import.excludes(record.variant) => {}
                None => self.pooled.push(record),
            }
        }
    }

    /// Returns the files whose people would be homozygous REF at `variant` if they had no record of it.
    fn files_reaching(&self, site: &SiteFiles, variant: VariantIndex) -> impl Iterator<Item = u32> {
        let chromosome = self.complete_files.partition_point(|it| it.0.end <= variant);
        let reaches = move |&(&file, &reach): &(&u32, &Reach)| {
            (reach == Reach::Everywhere || self.coding.contains(&variant))
                && site.surveys[file as usize].omission(site.regions.at(variant)).is_none()
        };
        self.complete_files[chromosome].1.iter().filter(reaches).map(|it| *it.0)
    }

    /// Returns the files whose people are homozygous REF at `variant`, unless another of their files has it. A file
    /// whose record of it was set aside, or would be, is not among them.
    pub(super) fn files_without(&self, site: &SiteFiles, variant: VariantIndex) -> Vec<u32> {
        let lacks_it = |&file: &u32| {
            !site.matches[file as usize].has_record_of(variant) && !site.import.excludes(variant)
        };
        self.files_reaching(site, variant).filter(lacks_it).collect()
    }
}

/// Runs the test `absent` on a listed variant at which nobody has a dosage, and returns a file that fails it.
pub(super) fn file_that_shows_carriers(
    site: &SiteFiles,
    reader: &mut RecordReader,
    variant: VariantIndex,
) -> Result<Option<usize>, InputError> {
    let (import, mut carriers, mut failing) = (site.import, 0, None);
    let files = site.sequenced.files_reaching(site, variant).map(|it| it as usize);
    for file in files.filter(|&it| !import.declared(it).accepts(ImportTest::Absent)) {
        for record in site.matches[file].records_of(variant) {
            carriers += reader.count_carriers(file, record)?;
            failing = failing.or(Some(file));
        }
    }
    let is_few = (1..MIN_SHOWN_CARRIERS).contains(&carriers);
    Ok(failing.filter(|_| is_few && !import.exclusions.contains_by_rule(import.list.get(variant))))
}

/// Returns zero for the people of these `files` who can have a dosage at `variant`, and NaN for everybody else.
fn reference_dosages(
    site: &SiteFiles,
    variant: VariantIndex,
    files: impl Iterator<Item = u32>,
) -> Vec<f64> {
    let mut values = vec![f64::NAN; site.samples.ids.len()];
    for file in files.map(|file| file as usize) {
        let codes = vec![0; site.files[file].sample_ids().len()];
        let mut own = Dosages::Dense { codes, denominator: 1 };
        let is_sound =
            site.surveys[file].reading.apply(site.regions.at(variant), &mut own, &mut []).is_ok();
        if let (true, Dosages::Dense { codes, .. }) = (is_sound, own) {
            let called = site.samples.places_of(file).zip(codes).filter(|it| it.1 != MISSING);
            called.for_each(|(place, _)| values[place] = 0.0);
        }
    }
    values
}

fn stored_form(values: Vec<f64>) -> Dosages {
    Dosages::quantise(&values).unwrap_or(Dosages::Float(values))
}

/// Returns a listed variant's dosages: any that its records gave, and zero for the people who are only in the `complete`
/// files that lack it.
pub(super) fn with_reference(
    site: &SiteFiles,
    variant: VariantIndex,
    complete: &[u32],
    read: Option<&Dosages>,
) -> Dosages {
    let mut values = reference_dosages(site, variant, complete.iter().copied());
    let files =
        (0..site.files.len() as u32).filter(|&it| site.matches[it as usize].has_record_of(variant));
    for (person, _) in site.samples.held_by(files).into_iter().enumerate().filter(|it| it.1) {
        values[person] = read.map_or(f64::NAN, |dosages| dosages.get(person));
    }
    stored_form(values)
}

/// Returns a pool's dosages, which are each person's largest among its records, with a missing call as zero. It
/// is `None` if no file has such a record or is `complete`.
pub(super) fn pool_dosages(
    site: &SiteFiles,
    reader: &mut RecordReader,
    pool: VariantIndex,
    complete: &[u32],
) -> Result<Option<Dosages>, InputError> {
    let records = within(&site.sequenced.pooled, &(pool..pool + 1));
    let files = BTreeSet::from_iter(
        records.iter().map(|record| record.file).chain(complete.iter().copied()),
    );
    if files.is_empty() {
        return Ok(None);
    }
    let (mut largest, mut values) = (reference_dosages(site, pool, files.into_iter()), Vec::new());
    for record in records {
        match reader.read(record)? {
            Ok(dosages) => dosages.to_f64(&mut values),
            Err(reason) => {
                reader.partial_losses.insert(reason);
                continue;
            }
        }
        // The maximum of a number and NaN is the number.
        largest.iter_mut().zip(&values).for_each(|(largest, value)| *largest = largest.max(*value));
    }
    Ok(Some(stored_form(largest)))
}
