//! Finds two of a site's files of people that have their A/T and C/G SNPs on different strands.
//!
//! Two files *disagree* at a variant if each clearly has another allele as its commoner one. Ancestry,
//! chance and a choice of patients cause that too, but they take no notice of the alleles' letters. So
//! within any stretch, and at a given frequency, they cause it as often at the other variants as at the
//! A/T and C/G SNPs. The freeze compares whole sites in the same way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::{AlleleKind, InputError, Variant, VariantList};

/// At each variant, a file is compared with up to this many larger ones, which are its *anchors*.
const MAX_ANCHORS: usize = 3;
/// The fewest people in an anchor. The file that is compared with it may have any number.
const MIN_ANCHOR_PEOPLE: usize = 20;
/// About this many of a chromosome's variants of each kind are read for a pair of files.
const SAMPLED_VARIANTS: u32 = 1000;
/// The upper limits of the classes of the anchor's minor allele frequency. Above the last, neither
/// allele is clearly the commoner one.
const CLASSES: [f64; 3] = [0.1, 0.25, 0.4];
/// The shortest stretch that is tested has twice this many of the compared variants.
const STEP_VARIANTS: usize = 32;
/// By how much the share of disagreements must be higher at A/T and C/G SNPs than at other variants.
const MIN_EXCESS: f64 = 0.15;
/// The chance of a false alarm at which the threshold aims, over all of a site's pairs and stretches.
const FALSE_ALARM_CHANCE: f64 = 1e-6;

/// The numbers of agreements and of disagreements.
type Tally = [f64; 2];
/// For each class, the tallies of the other variants and of the A/T and C/G SNPs.
type Stretch = [[Tally; 2]; CLASSES.len()];

/// Returns the indices of two files whose A/T and C/G SNPs are on different strands, if any are found.
pub(super) fn files_on_different_strands(
    site: &SiteFiles,
    list: &VariantList,
) -> Result<Option<[u32; 2]>, InputError> {
    // Records of the same people are compared one by one when they are merged.
    if site.samples.in_some_files == 0 {
        return Ok(None);
    }
    let mut outcomes = BTreeMap::<[u32; 2], Vec<(usize, bool, bool)>>::new();
    for (_, variants) in list.chromosomes() {
        let pairs = sampled_pairs(site, list, within(&site.sources, &variants));
        let frequencies = frequencies(site, pairs.iter().flatten().copied())?;
        for pair in pairs {
            let [anchor, other] = pair.map(|record| frequencies[&(record.file, record.variant)]);
            if let (Some(anchor), Some(other)) = (anchor, other)
                && let (Some(class), Some(_)) = (class_of(anchor), class_of(other))
            {
                let kind = is_palindromic(list.get(pair[0].variant));
                let outcome = (class, kind, (anchor > 0.5) != (other > 0.5));
                outcomes.entry(pair.map(|record| record.file)).or_default().push(outcome);
            }
        }
    }
    let step = |outcomes: &[(usize, bool, bool)]| {
        let mut step = Stretch::default();
        for &(class, is_palindromic, disagrees) in outcomes {
            step[class][usize::from(is_palindromic)][usize::from(disagrees)] += 1.0;
        }
        step
    };
    let steps: usize = outcomes.values().map(|all| all.len().div_ceil(STEP_VARIANTS)).sum();
    let threshold = (2.0 * steps as f64 / FALSE_ALARM_CHANCE).ln();
    let evidence = outcomes.into_iter().map(|(files, all)| {
        (files, strongest_evidence(all.chunks(STEP_VARIANTS).map(step).collect()))
    });
    let strongest = evidence.max_by(|one, other| one.1.total_cmp(&other.1));
    Ok(strongest.filter(|&(_, evidence)| evidence > threshold).map(|(files, _)| files))
}

pub(super) fn is_palindromic(variant: Variant) -> bool {
    variant.trimmed().kind() == AlleleKind::PalindromicSnp
}

fn class_of(frequency: f64) -> Option<usize> {
    CLASSES.iter().position(|&limit| frequency.min(1.0 - frequency) < limit)
}

/// Chooses pairs of an anchor's record and another file's record of the same variant, in the list's
/// order, among one chromosome's `sources`. The choice is the same in every shard.
fn sampled_pairs<'a>(
    site: &SiteFiles,
    list: &VariantList,
    sources: &'a [SourceRecord],
) -> Vec<[&'a SourceRecord; 2]> {
    let people = |record: &SourceRecord| site.files[record.file as usize].sample_ids().len();
    let kind_of = |record: &SourceRecord| is_palindromic(list.get(record.variant));
    let shared = || sources.chunk_by(|a, b| a.variant == b.variant).filter(|all| all.len() > 1);
    let palindromic = shared().filter(|records| kind_of(&records[0])).flatten();
    let files = BTreeSet::from_iter(palindromic.map(|record| record.file));
    let for_each_pair = |visit: &mut dyn FnMut([&'a SourceRecord; 2], bool)| {
        for records in shared() {
            let kind = kind_of(&records[0]);
            let mut records = Vec::from_iter(records.iter().filter(|it| files.contains(&it.file)));
            records.sort_by_key(|record| (Reverse(people(record)), record.file));
            records.dedup_by_key(|record| record.file);
            let anchors = records.iter().take_while(|record| people(record) >= MIN_ANCHOR_PEOPLE);
            for (rank, &anchor) in anchors.take(MAX_ANCHORS).enumerate() {
                records[rank + 1..].iter().for_each(|&other| visit([anchor, other], kind));
            }
        }
    };
    let (mut counts, mut pairs) = (BTreeMap::<_, u64>::new(), Vec::new());
    for_each_pair(&mut |[a, b], kind| *counts.entry((a.file, b.file, kind)).or_default() += 1);
    for_each_pair(&mut |[a, b], kind| {
        // Fibonacci hashing spreads the sample evenly, and lets the pairs share their records.
        let place = u64::from(a.variant.wrapping_mul(0x9e37_79b9));
        if (place * counts[&(a.file, b.file, kind)]) >> u32::BITS < u64::from(SAMPLED_VARIANTS) {
            pairs.push([a, b]);
        }
    });
    pairs
}

/// Returns the frequency of ALT in a record's dosages, given the number of `people` in its file. It has none if
/// most of its calls are missing, since it then describes other people than the file's other records.
pub(super) fn frequency(values: &[f64], people: usize) -> Option<f64> {
    let called = values.iter().filter(|value| !value.is_nan());
    let (calls, sum) = called.fold((0, 0.0), |(calls, sum), value| (calls + 1, sum + value));
    (2 * calls > people).then(|| sum / (2 * calls) as f64)
}

/// Returns the [`frequency`] of the list's ALT in each record, by file and variant.
pub(super) fn frequencies<'a>(
    site: &SiteFiles,
    records: impl Iterator<Item = &'a SourceRecord>,
) -> Result<BTreeMap<(u32, u32), Option<f64>>, InputError> {
    let records =
        BTreeMap::from_iter(records.map(|record| ((record.file, record.variant), record)));
    let records = Vec::from_iter(records.into_values());
    let read = |records: &[&SourceRecord]| {
        let (mut reader, mut values) = (RecordReader::new(site), Vec::new());
        let people = site.files[records[0].file as usize].sample_ids().len();
        let describe = |record: &&SourceRecord| {
            values.clear();
            if let Ok(dosages) = reader.read(record)? {
                dosages.to_f64(&mut values);
            }
            Ok(((record.file, record.variant), frequency(&values, people)))
        };
        records.iter().map(describe).collect::<Result<Vec<_>, InputError>>()
    };
    let by_file: Vec<_> = records.par_chunk_by(|a, b| a.file == b.file).map(read).collect();
    Ok(by_file.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

/// Tests overlapping stretches of every length, and returns the highest [`evidence`].
fn strongest_evidence(mut parts: Vec<Stretch>) -> f64 {
    let join = |parts: &[Stretch]| {
        let mut whole = Stretch::default();
        for part in parts {
            let sums = whole.iter_mut().flatten().flatten();
            sums.zip(part.iter().flatten().flatten()).for_each(|(sum, count)| *sum += count);
        }
        whole
    };
    // An array may have chosen commoner A/T and C/G SNPs than other variants, which the classes make up
    // for only in part. So they may disagree twice as often as the commonest others, up to a coin's toss.
    let [agreed, disagreed] = join(&parts)[CLASSES.len() - 1][0];
    let allowed = (2.0 * disagreed / (agreed + disagreed).max(1.0)).min(0.5);
    let mut strongest = 0.0;
    loop {
        let stretches = parts.windows(parts.len().min(2)).map(join);
        strongest = stretches.map(|stretch| evidence(stretch, allowed)).fold(strongest, f64::max);
        if parts.len() <= 2 {
            return strongest;
        }
        parts = parts.chunks(2).map(join).collect();
    }
}

/// Returns the log likelihood ratio for more disagreements at the A/T and C/G SNPs than at the other
/// variants of their classes, or that for more than the `allowed` share if it is lower. Returns zero if
/// the excess is small.
fn evidence(stretch: Stretch, allowed: f64) -> f64 {
    let total = |tally: Tally| tally[0] + tally[1];
    let add = |one: Tally, other: Tally| [one[0] + other[0], one[1] + other[1]];
    let log_likelihood_at = |tally: Tally, share: f64| -> f64 {
        let counts = tally.into_iter().zip([1.0 - share, share]).filter(|&(n, _)| n > 0.0);
        counts.map(|(n, chance)| n * chance.ln()).sum()
    };
    let log_likelihood = |tally: Tally| log_likelihood_at(tally, tally[1] / total(tally));
    let (mut evidence, mut excess, mut snps) = (0.0, 0.0, Tally::default());
    for [others, own] in stretch.into_iter().filter(|[others, _]| total(*others) > 0.0) {
        let more = own[1] - total(own) * others[1] / total(others);
        (excess, snps) = (excess + more, add(snps, own));
        if more > 0.0 {
            evidence +=
                log_likelihood(own) + log_likelihood(others) - log_likelihood(add(own, others));
        }
    }
    if excess < MIN_EXCESS * total(snps) || snps[1] <= allowed * total(snps) {
        return 0.0;
    }
    evidence.min(log_likelihood(snps) - log_likelihood_at(snps, allowed))
}
