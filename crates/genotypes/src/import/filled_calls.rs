//! Finds calls that a tool made up for a whole batch of people, where no header records that step.
//!
//! A batch's people are next to each other in a merged file. If the variants that it lacked were filled with one
//! allele, it has no copy at all of some alleles that are common in other people. Ancestry does that too, but it
//! makes still more alleles merely scarce. The limits were tried in `journal/slices-of-people.md`.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::TestFailure;
use super::haploid::Region;
use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::site_files::SiteFiles;
use crate::{ImportTest, InputError};

/// About this many of the site's records are read.
const SAMPLED_RECORDS: usize = 1000;
/// A file's people are cut into up to this many slices.
const MAX_SLICES: usize = 32;
/// A slice needs this many people with calls, so that chance hardly ever loses a common allele.
const MIN_SLICE_PEOPLE: usize = 100;
/// An allele is common in a slice from this frequency. It is scarce in another below this share of that.
const MIN_COMMON_FREQUENCY: f64 = 0.15;
const MAX_SCARCE_RATIO: f64 = 1.0 / 3.0;
/// An allele counts only if it is common in this share of the slices, which a pedigree's private ones are not.
const MIN_COMMON_SHARE: f64 = 0.25;
/// One slice must lack at least this many of another's common alleles.
const MIN_ABSENT: u32 = 5;
/// It must also lack this many for each that is scarce.
const MIN_ABSENT_PER_SCARCE: u32 = 10;

/// What became, in one slice, of the alleles that are common in another.
#[derive(Default)]
struct Tally<'a> {
    scarce: u32,
    absent: u32,
    example: Option<&'a SourceRecord>,
}

/// Runs the test `filled-calls` on the dosages of a sample of records, which is the same in every shard.
pub(super) fn check(site: &SiteFiles) -> Result<Option<TestFailure>, InputError> {
    let people = |record: &SourceRecord| site.files[record.file as usize].sample_ids();
    let is_examined = |it: &&SourceRecord| {
        site.regions.of(it) == Region::Autosomes
            && people(it).len() >= 2 * MIN_SLICE_PEOPLE
            && !site.import.declared(it.file as usize).accepts(ImportTest::FilledCalls)
    };
    let step = site.sources.len().div_ceil(SAMPLED_RECORDS).max(1);
    let mut sampled = Vec::from_iter(site.sources.iter().step_by(step).filter(is_examined));
    sampled.sort_by_key(|record| record.file);
    let of_files = sampled.par_chunk_by(|a, b| a.file == b.file);
    let of_files: Vec<_> = of_files.map(|records| frequencies(site, records)).collect();
    let frequencies = of_files.into_iter().collect::<Result<Vec<_>, _>>()?.concat();

    // The files of one batch's chromosomes have the same people, and so the same slices.
    let mut tallies = BTreeMap::<_, Vec<Tally>>::new();
    for (record, slices) in sampled.into_iter().zip(frequencies) {
        let batch = (people(record).len(), &people(record)[0]);
        let tallies = tallies.entry(batch).or_default();
        tallies.resize_with(MAX_SLICES * MAX_SLICES, Tally::default);
        let of_reference = slices.iter().map(|it| 1.0 - it).collect();
        for slices in [slices, of_reference] {
            let common = || slices.iter().enumerate().filter(|it| *it.1 >= MIN_COMMON_FREQUENCY);
            if (common().count() as f64) < MIN_COMMON_SHARE * slices.len() as f64 {
                continue;
            }
            for (at, &common) in common() {
                for (&other, tally) in slices.iter().zip(&mut tallies[at * MAX_SLICES..]) {
                    if other == 0.0 {
                        tally.absent += 1;
                        tally.example.get_or_insert(record);
                    } else if other < MAX_SCARCE_RATIO * common {
                        tally.scarce += 1;
                    }
                }
            }
        }
    }
    let is_made_up = |it: &&Tally| it.absent >= MIN_ABSENT.max(MIN_ABSENT_PER_SCARCE * it.scarce);
    let example = tallies.values().flatten().find(is_made_up).and_then(|it| it.example);
    Ok(example.and_then(|record| {
        let problem = format!(
            "calls seem to be made up. A run of its people has no copy of some alleles that are common in the \
             others, such as one of {}, although their frequencies otherwise agree. That happens when batches \
             are merged and the variants that one lacks are filled in, as by `bcftools merge -0` or PLINK's \
             `--fill-missing-a2`, and it gives false hits. Use the files as they were before that step",
            site.import.list.get(record.variant)
        );
        site.import.failure(record.file as usize, ImportTest::FilledCalls, problem)
    }))
}

/// Returns each slice's frequency of ALT in each of one file's `records`. It is NaN where too few have calls.
fn frequencies(site: &SiteFiles, records: &[&SourceRecord]) -> Result<Vec<Vec<f64>>, InputError> {
    let places = Vec::from_iter(site.samples.places_of(records[0].file as usize));
    let count = (places.len() / MIN_SLICE_PEOPLE).min(MAX_SLICES);
    let (mut reader, mut values) = (RecordReader::new(site), Vec::new());
    let describe = |record: &&SourceRecord| {
        let Ok(dosages) = reader.read(record)? else { return Ok(Vec::new()) };
        dosages.to_f64(&mut values);
        let frequency = |at: usize| {
            let slice = &places[at * places.len() / count..(at + 1) * places.len() / count];
            let called = slice.iter().map(|&place| values[place]).filter(|it| !it.is_nan());
            let (calls, sum) = called.fold((0, 0.0), |(calls, sum), it| (calls + 1, sum + it));
            // A few missing calls must not cost a slice of the least size.
            if 10 * calls >= 9 * MIN_SLICE_PEOPLE { sum / (2 * calls) as f64 } else { f64::NAN }
        };
        Ok((0..count).map(frequency).collect())
    };
    records.iter().map(describe).collect()
}
