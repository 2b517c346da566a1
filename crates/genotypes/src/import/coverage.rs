//! Checks what each file and each batch of people adds to each chromosome.
//!
//! A batch that adds nothing is hidden by the others when a site's files are judged together.
//! Batches may come from different arrays, so one that is evenly sparse is sound. The checks look
//! for matches that are chance, and for stretches without a variant.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cofit_core::SiteWarning;

use super::Import;
use super::matching::{FileMatches, SourceRecord};
use super::samples::SampleUnion;
use super::warnings::{ImportWarnings, MAX_ABSENT_SAMPLES_PERCENT, within};
use crate::{
    ChromosomeKey, GenotypeFile, HAPLOID_X, InputError, Omission, Overlap, VariantList,
    unlikely_gap,
};

/// The share of a chromosome's variants, in percent, that one gap may have without a warning. It is
/// a judgement: sound sites lack short runs of the list, such as poorly mapped regions.
pub const MAX_GAP_PERCENT: u32 = 1;
/// The share that may follow the end of a file without an end mark before the import stops.
const MAX_LOST_END_PERCENT: u32 = 10;
/// The number of a chromosome's largest batches that are searched for gaps, which bounds the time.
const MAX_JUDGED_BATCHES: usize = 64;
/// A file or a stretch is sparse if another has this many times its share of the listed variants. It is
/// a judgement: an imputed file has ten times an array's variants or more.
const MIN_DENSITY_RATIO: usize = 2;

/// Leaves out a file's matches on each chromosome where they are chance.
///
/// # Errors
///
/// Fails if that leaves a batch of people without a chromosome that the site's other people have.
pub(super) fn leave_out_chance_matches(
    list: &VariantList,
    files: &[GenotypeFile],
    samples: &SampleUnion,
    matches: &mut [FileMatches],
    warnings: &mut ImportWarnings,
) -> Result<(), InputError> {
    let is_on_build = on_the_lists_build(list, samples, matches);
    for (key, range) in list.chromosomes_by_key() {
        let overlaps: Vec<_> = matches.iter().map(|m| overlap(list, m, &key, &range)).collect();
        let is_by_chance = |file: usize| {
            overlaps[file].is_by_chance() && !(is_on_build[file] && overlaps[file].never_clashes())
        };
        let is_sound =
            |&file: &u32| overlaps[file as usize].matched > 0 && !is_by_chance(file as usize);
        let sound: Vec<_> = (0..files.len() as u32).filter(is_sound).collect();
        let supplied = samples.held_by(sound.iter().copied());
        for (file, overlap) in overlaps.iter().enumerate().filter(|&(file, _)| is_by_chance(file)) {
            let own = samples.held_by([file as u32].into_iter());
            let people = own.iter().filter(|&&is_own| is_own).count();
            let stranded = own.iter().zip(&supplied).filter(|&(&own, &has)| own && !has).count();
            let is_only_source = 2 * stranded > people;
            let Overlap { matched, records, .. } = overlap;
            let counts = format!("{matched} of its {records} variants on {key} are on the list");
            let may_be_sparse = is_on_build[file] && !overlap.has_many_clashes();
            if may_be_sparse && overlap.matched == 0 {
                // Nothing needs to be left out, and the checks for gaps say what its people lack.
                continue;
            } else if is_only_source && !sound.is_empty() && is_judged(&key) && !may_be_sparse {
                let problem = format!(
                    "seems to be on another genome build than the site's other files: only \
                     {counts}, so {stranded} people would have no dosages there. Lift it over to \
                     the list's build, or take it out of the site's files"
                );
                return Err(InputError::new(&files[file].paths[0], problem));
            } else if is_only_source || (overlap.matched > 0 && overlap.has_many_clashes()) {
                matches[file].leave_out(list, |it| {
                    range.contains(&it.variant).then_some(Omission::OtherBuild)
                });
                // Where no file is sound, the check of the whole site's coverage warns.
                if !sound.is_empty() {
                    let verdict = "one of its files seems to be on another genome build, and was \
                                   left out; the site should lift it over to the list's build, and \
                                   import again";
                    let detail = format!("in {}, {counts}", files[file].paths[0].display());
                    warnings.add(SiteWarning::new("file's build", verdict, detail), [&key]);
                }
            }
        }
    }
    Ok(())
}

/// Returns, for each file, whether the files of its people together are plainly on the list's build.
fn on_the_lists_build(
    list: &VariantList,
    samples: &SampleUnion,
    matches: &[FileMatches],
) -> Vec<bool> {
    let people_of = |file: usize| samples.held_by([file as u32].into_iter());
    let (chromosomes, mut totals) = (list.chromosomes_by_key(), BTreeMap::<_, Overlap>::new());
    for (file, found) in matches.iter().enumerate() {
        let total = totals.entry(people_of(file)).or_default();
        for (key, range) in chromosomes.iter().filter(|(key, _)| is_judged(key)) {
            let own = overlap(list, found, key, range);
            total.matched += own.matched;
            total.clashes += own.clashes;
        }
    }
    (0..matches.len()).map(|file| totals[&people_of(file)].shows_build()).collect()
}

fn overlap(
    list: &VariantList,
    matches: &FileMatches,
    key: &ChromosomeKey,
    range: &Range<u32>,
) -> Overlap {
    let sources = within(&matches.sources, range);
    let is_clash =
        |&&index: &&u32| within(sources, &list.at_position(range, list.position(index))).is_empty();
    Overlap {
        listed: range.len() as u64,
        records: matches.records.get(key).copied().unwrap_or(0),
        matched: sources.chunk_by(|a, b| a.variant == b.variant).count() as u64,
        clashes: matches.clashes.range(range.clone()).filter(is_clash).count() as u64,
    }
}

/// Arrays cover Y and the mitochondrion patchily or not at all, and females have no Y.
fn is_judged(key: &ChromosomeKey) -> bool {
    !matches!(key, ChromosomeKey::Y | ChromosomeKey::Mitochondrion)
}

/// Returns the part of a chromosome's variants in which gaps count, if any does. Many sound files
/// lack the pseudoautosomal regions.
pub fn judged_for_gaps(list: &VariantList, key: &ChromosomeKey, all: &Range<u32>) -> Range<u32> {
    let start = list.partition_point(all, |position| position < *HAPLOID_X.start());
    let haploid = start..list.partition_point(all, |position| position <= *HAPLOID_X.end());
    match key {
        ChromosomeKey::X if !haploid.is_empty() => haploid,
        _ if is_judged(key) => all.clone(),
        _ => 0..0,
    }
}

/// Warns about a stretch of a chromosome that the site lacks, or that a batch of its people does.
///
/// # Errors
///
/// Fails if a long stretch is all that follows the last record of a file that has no end mark.
pub(super) fn check_gaps(
    Import { list, exclusions, .. }: &Import,
    files: &[GenotypeFile],
    samples: &SampleUnion,
    matches: &[FileMatches],
    all_sources: &[SourceRecord],
    warnings: &mut ImportWarnings,
) -> Result<(), InputError> {
    for (key, all) in list.chromosomes_by_key() {
        let range = judged_for_gaps(list, &key, &all);
        let sources = within(all_sources, &range);
        let is_pool = |v: u32| list.genes().is_some() && list.get(v).is_pool();
        let is_wanted =
            |&v: &u32| !is_pool(v) && (exclusions.is_empty() || !exclusions.contains(list.get(v)));
        let wanted: Vec<u32> = range.clone().filter(is_wanted).collect();
        let mut held: Vec<u32> = sources.iter().map(|s| s.variant).filter(is_wanted).collect();
        held.dedup();
        let span = |[first, last]: [u32; 2]| {
            format!("{key}:{}-{}", list.position(first), list.position(last))
        };
        // Returns the gap that `variants` leave among `expected`, as its first and last variant.
        let find_gap = |expected: &[u32], variants: &mut dyn Iterator<Item = u32>, percent| {
            let ranks = variants.filter_map(|v| Some(expected.binary_search(&v).ok()? as u32));
            let gap = unlikely_gap(expected.len() as u32, ranks, percent)?;
            Some([gap.start, gap.end - 1].map(|rank| expected[rank as usize]))
        };
        let check_end = |expected: &[u32], own: &[SourceRecord]| {
            let gap = find_gap(expected, &mut own.iter().map(|s| s.variant), MAX_LOST_END_PERCENT);
            let (Some(gap), Some(last)) = (gap, own.last()) else { return Ok(()) };
            let (file, end) = (&files[last.file as usize], &matches[last.file as usize].last);
            let ends_there = end.as_ref().is_some_and(|(chromosome, position)| {
                *chromosome == key && *position < list.position(gap[0] + (gap[1] - gap[0]) / 10)
            });
            if file.has_end_mark || !ends_there || gap[0] < last.variant {
                return Ok(());
            }
            let problem = format!(
                "seems to have been cut short: it ends before the listed variants of {}, and an \
                 uncompressed file has no end mark. Copy it again, or add the file that has the \
                 rest. If it is whole, compress it with `bgzip` and import that file",
                span(gap)
            );
            Err(InputError::new(&file.paths[0], problem))
        };

        check_end(&wanted, sources)?;
        // An array beside an imputed file does not make up for a stretch that the latter lacks.
        let gap_of = |expected: &[u32], own: &[SourceRecord]| {
            let sparse = sparse_files(own);
            let dense = || own.iter().filter(|it| !sparse.contains(&it.file));
            let is_thin = |&[first, last]: &[u32; 2]| {
                let (inside, length) =
                    (within(own, &(first..last + 1)).len(), (last - first + 1) as usize);
                MIN_DENSITY_RATIO * inside * (range.len() - length) < (own.len() - inside) * length
            };
            find_gap(expected, &mut own.iter().map(|it| it.variant), MAX_GAP_PERCENT).or_else(
                || {
                    find_gap(expected, &mut dense().map(|it| it.variant), MAX_GAP_PERCENT)
                        .filter(is_thin)
                },
            )
        };
        if let Some(gap) = gap_of(&wanted, sources)
            && !warnings.lacks_much_of(&all)
        {
            let verdict = "its files lack a long stretch of one or more chromosomes, so the site \
                           adds nothing there; it should check that its files are whole and that it \
                           has named them all, or `exclude` that stretch, and import again";
            let detail = format!("it has no variant of {}", span(gap));
            warnings.add(SiteWarning::new("gap", verdict, detail), [&key]);
        }

        let (mut lacking, mut example) = (0, None);
        for (batch, people) in batches(samples, within(all_sources, &all)) {
            let own: Vec<_> = sources.iter().filter(|s| batch.contains(&s.file)).copied().collect();
            check_end(&held, &own)?;
            let gap = match (&own[..], &held[..]) {
                ([], &[first, .., last]) => Some([first, last]),
                _ => gap_of(&held, &own),
            };
            lacking += gap.map_or(0, |_| people);
            example = example.or(gap);
        }
        if let Some(gap) = example
            && 100 * lacking > MAX_ABSENT_SAMPLES_PERCENT * samples.ids.len()
        {
            let verdict = "many of its people are in no file that covers a long stretch of one or \
                           more chromosomes, and have no dosages there; the site should check that \
                           each batch's files are whole and that it has named them all, and import \
                           again";
            let detail = format!("{lacking} of {}, such as at {}", samples.ids.len(), span(gap));
            warnings.add(SiteWarning::new("batch gap", verdict, detail), [&key]);
        }
    }
    Ok(())
}

/// Returns the files that are sparse within their own span, beside the one with the most `sources`.
fn sparse_files(sources: &[SourceRecord]) -> BTreeSet<u32> {
    let mut files = BTreeMap::<u32, (usize, Range<u32>)>::new();
    for &SourceRecord { file, variant, .. } in sources {
        let (count, span) = files.entry(file).or_insert((0, variant..variant));
        (*count, span.end) = (*count + 1, variant + 1);
    }
    let (most, its_span) = files.values().max_by_key(|it| it.0).cloned().unwrap_or_default();
    files
        .retain(|_, (count, span)| MIN_DENSITY_RATIO * *count * its_span.len() < most * span.len());
    files.into_keys().collect()
}

/// Groups the samples by the files of `sources` that have them. Returns the largest groups that are
/// in some but not all of those files, each as its files and its number of samples.
fn batches(samples: &SampleUnion, sources: &[SourceRecord]) -> Vec<(BTreeSet<u32>, usize)> {
    let files: BTreeSet<u32> = sources.iter().map(|source| source.file).collect();
    if files.iter().all(|&file| samples.is_whole_in(file)) {
        return Vec::new();
    }
    let mut files_of = vec![Vec::new(); samples.ids.len()];
    for &file in &files {
        let held = files_of.iter_mut().zip(samples.held_by([file].into_iter()));
        held.filter(|(_, is_held)| *is_held).for_each(|(own, _)| own.push(file));
    }
    let mut sizes = BTreeMap::new();
    for own in files_of.into_iter().filter(|own| (1..files.len()).contains(&own.len())) {
        *sizes.entry(own).or_default() += 1;
    }
    let mut batches: Vec<_> = sizes.into_iter().map(|(f, n)| (BTreeSet::from_iter(f), n)).collect();
    batches.sort_by_key(|&(_, people)| std::cmp::Reverse(people));
    batches.truncate(MAX_JUDGED_BATCHES);
    batches
}
