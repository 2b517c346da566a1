//! Finds the people who have no dosages in a long stretch of a file that has them.
//!
//! A merge fills a batch's lost chunk or chromosome with missing calls, so the records show no gap. This
//! check reads evenly spaced records, which are the same in every shard.

use std::collections::BTreeSet;

use cofit_core::SiteWarning;
use rayon::prelude::*;

use super::coverage::{MAX_GAP_PERCENT, judged_for_gaps};
use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::site_files::SiteFiles;
use super::warnings::{ImportWarnings, MAX_ABSENT_SAMPLES_PERCENT, within};
use crate::{ChromosomeKey, InputError, unlikely_gap};

/// The number of a chromosome's variants that are read. It shows a stretch of about 1.5% of them.
const MAX_READ_VARIANTS: usize = 2000;
/// The number of variants from which it counts that somebody has none of them.
const MIN_LOST_VARIANTS: usize = 20;
/// The number of people in one word of a set.
const WORD_BITS: usize = u64::BITS as usize;

/// Warns about each chromosome on which many people lack a stretch.
pub(super) fn check(site: &SiteFiles, warnings: &mut ImportWarnings) -> Result<(), InputError> {
    let (list, people) = (site.import.list, site.samples.ids.len());
    for (key, all) in list.chromosomes_by_key() {
        // People of unknown sex have their own warning.
        if key == ChromosomeKey::X
            && site
                .surveys
                .iter()
                .any(|it| 100 * it.people_without_sex > MAX_ABSENT_SAMPLES_PERCENT * people)
        {
            continue;
        }
        let sources = within(&site.sources, &judged_for_gaps(list, &key, &all));
        let variants = Vec::from_iter(sources.chunk_by(|a, b| a.variant == b.variant));
        let count = variants.len().min(MAX_READ_VARIANTS);
        let missing = (0..count).into_par_iter().map_init(
            || RecordReader::new(site),
            |reader, step| missing_people(site, reader, variants[step * variants.len() / count]),
        );
        let missing: Vec<_> = missing.filter_map(Result::transpose).collect::<Result<_, _>>()?;
        let words = (0..people.div_ceil(WORD_BITS)).into_par_iter();
        let lacking: usize = words
            .map(|word| count_lacking(&Vec::from_iter(missing.iter().map(|set| set[word]))))
            .sum();
        if 100 * lacking > MAX_ABSENT_SAMPLES_PERCENT * people {
            let verdict = "many of its people have only missing calls in a long stretch of one or \
                           more chromosomes, as when a merged batch lacked it; the site should check \
                           that each batch was whole, and import again";
            let detail = format!("{lacking} of {people} on {key}");
            warnings.add(SiteWarning::new("missing stretch", verdict, detail), [&key]);
        }
    }
    Ok(())
}

/// Returns the set of people who are in the files of one variant's `records`, and have a dosage in none
/// of them. There is no set if all the records are set aside.
fn missing_people(
    site: &SiteFiles,
    reader: &mut RecordReader,
    records: &[SourceRecord],
) -> Result<Option<Vec<u64>>, InputError> {
    let mut missing = vec![u64::MAX; site.samples.ids.len().div_ceil(WORD_BITS)];
    let mut files = BTreeSet::new();
    for record in records {
        let Ok(dosages) = reader.read(record)? else { continue };
        missing.iter_mut().zip(dosages.missing_mask()).for_each(|(all, word)| *all &= word);
        files.insert(record.file);
    }
    let mut set = vec![0; missing.len()];
    if missing.iter().any(|&word| word != 0) {
        for person in files.iter().flat_map(|&file| site.samples.places_of(file as usize)) {
            set[person / WORD_BITS] |= missing[person / WORD_BITS] & 1 << (person % WORD_BITS);
        }
    }
    Ok((!files.is_empty()).then_some(set))
}

/// Counts those of a word's people who lack a stretch, given who is `missing` at each variant.
fn count_lacking(missing: &[u64]) -> usize {
    let ever = missing.iter().fold(0, |all, set| all | set);
    let lacks_stretch = |&bit: &usize| {
        let called = (0..).zip(missing).filter(|(_, set)| *set >> bit & 1 == 0).map(|it| it.0);
        match called.clone().next() {
            Some(_) => unlikely_gap(missing.len() as u32, called, MAX_GAP_PERCENT).is_some(),
            None => missing.len() >= MIN_LOST_VARIANTS,
        }
    };
    (0..WORD_BITS).filter(|bit| ever >> bit & 1 == 1).filter(lacks_stretch).count()
}
