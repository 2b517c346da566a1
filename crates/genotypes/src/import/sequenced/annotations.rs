//! Runs the test `annotations`. A record that the annotations miss is in no pool, so its carriers count as non-carriers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::batch::Batch;
use super::genes::GeneRecords;
use super::{MIN_EXPECTED, MIN_TELLING};
use crate::import::TestFailure;
use crate::import::matching::SourceRecord;
use crate::import::record_reader::RecordReader;
use crate::import::site_files::SiteFiles;
use crate::import::warnings::within;
use crate::{ChromosomeKey, ImportTest, InputError, chromosome_key};

/// Annotations on a file's build name more than one in this many of the records that they could. Most of a genome's
/// records in a gene are in its introns.
const MAX_POSSIBLE_PER_MATCH: usize = 500;
/// Chance leaves a gene without a variant only if it leaves others with up to this many.
const MAX_VARIANTS_IN_SPARSE_GENE: u32 = 2;
/// It then leaves up to this many genes without one for each of those. It is a choice, which allows for a few people.
const MAX_UNNAMED_PER_SPARSE_GENE: usize = 5;
/// About this many records are read to see how many carriers a batch's own variants have.
const SAMPLED_RECORDS: usize = 200;

/// Counts one batch's records on one chromosome.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// The number of unlisted positions in and near the genes.
    unlisted: usize,
    /// The number of records that are in a pool.
    pooled: usize,
    /// The number of those that no other batch has.
    private: usize,
}

/// Returns the failures of the annotations themselves, and of each batch that they do not fit.
pub(super) fn check(
    site: &SiteFiles,
    batches: &[Batch],
    genes: &GeneRecords,
) -> Result<Vec<TestFailure>, InputError> {
    let mut holders = vec![0_u8; genes.members.list.len() as usize];
    for member in genes.held.iter().flatten().map(|it| it.variant as usize) {
        holders[member] = holders[member].saturating_add(1);
    }
    let is_private = |record: &SourceRecord| holders[record.variant as usize] == 1;
    let tallies = tallies(site, batches, genes, &is_private);
    let private = |&batch: &usize| tallies[batch].values().map(|it| it.private).sum::<usize>();
    let best = (0..batches.len()).max_by_key(private).unwrap_or_default();
    let shares_people = shares_people(site, batches);
    let members = genes.members.list.chromosomes_by_key();
    let mut problems =
        Vec::from_iter(unnamed(site, genes).map(|problem| (batches[0].files[0], problem)));
    for (number, (batch, own)) in batches.iter().zip(&tallies).enumerate() {
        let misses = |(key, tally): &(&ChromosomeKey, &Tally)| {
            let possible = tally.unlisted.min(members.get(key).map_or(0, |it| it.len()));
            possible >= MIN_TELLING && MAX_POSSIBLE_PER_MATCH * tally.pooled < possible
        };
        let mut scale = batch.people as f64 / batches[best].people as f64;
        let targets = |batch: &Batch| &site.import.declared(batch.files[0] as usize).targets;
        // Under other targets, a batch has unannotated records anyway, so its own variants must decide alone.
        if scale < 1.0 && targets(batch) != targets(&batches[best]) {
            let private = Vec::from_iter(genes.held[best].iter().copied().filter(is_private));
            scale = private_scale(site, genes, &private, scale)?;
        }
        let problem = if let Some((key, _)) = own.iter().find(misses) {
            format!(
                "the annotations name hardly any of its records in the genes on {key}, so their carriers would \
                 count as non-carriers. Annotate this file's variants, on the list's genome build"
            )
        } else if !shares_people[number] && predate(own, &tallies[best], scale) {
            format!(
                "the annotations name far fewer of the variants that only its people carry than of those of {}, so \
                 their carriers would count as non-carriers. Annotate the variants of every batch",
                site.import.files[batches[best].files[0] as usize].display()
            )
        } else {
            continue;
        };
        problems.push((batch.files[0], problem));
    }
    let failure =
        |(file, problem)| site.import.failure(file as usize, ImportTest::Annotations, problem);
    Ok(problems.into_iter().filter_map(failure).collect())
}

/// Returns how many variants of its own a batch should have for each `private` record of another, if it has `scale`
/// times the people. A variant's k carriers are all in it `scale` to the power of k times as often as all in the other.
fn private_scale(
    site: &SiteFiles,
    genes: &GeneRecords,
    private: &[SourceRecord],
    scale: f64,
) -> Result<f64, InputError> {
    let (mut reader, mut values, mut ratios) = (RecordReader::new(site), Vec::new(), Vec::new());
    for &record in private.iter().step_by(private.len().div_ceil(SAMPLED_RECORDS).max(1)) {
        let variant = genes.members.pools[record.variant as usize];
        if let Ok(dosages) = reader.read(&SourceRecord { variant, ..record })? {
            dosages.to_f64(&mut values);
            let carriers = values.iter().filter(|&&it| it >= 0.5).count();
            ratios.push(scale.powi(carriers.max(1) as i32));
        }
    }
    Ok(ratios.iter().sum::<f64>() / ratios.len().max(1) as f64)
}

/// Says which of the list's classes or genes the annotations seem to spell differently or to leave out, if any.
fn unnamed(site: &SiteFiles, GeneRecords { members, .. }: &GeneRecords) -> Option<String> {
    if let Some((path, class)) = &members.misspelt_class {
        return Some(format!(
            "the annotations in {} have classes that the list lacks, and seem not to spell the class {class} as it \
             does, so its carriers would count as non-carriers. Spell the classes as the pools' IDs do. If your \
             people have no such variant, add the consortium's annotations to yours",
            path.display()
        ));
    }
    let genes =
        || site.import.list.genes().into_iter().flat_map(|it| &it.genes).zip(&members.genes);
    let is_sequenced = |place| {
        let key = chromosome_key(site.import.list.get(place).chromosome);
        let mut files = site.matches.iter().zip(site.import.declarations);
        files.any(|(it, declared)| declared.is_sequenced() && it.records.contains_key(&key))
    };
    let unnamed =
        Vec::from_iter(genes().filter(|(gene, it)| it.lines == 0 && is_sequenced(gene.place())));
    let sparse =
        genes().filter(|it| (1..=MAX_VARIANTS_IN_SPARSE_GENE).contains(&it.1.lines)).count();
    (unnamed.len() > MAX_UNNAMED_PER_SPARSE_GENE * sparse).then(|| {
        format!(
            "the annotations name no variant of {} genes, such as {}, so nothing shows that its people have none \
             there. Spell the genes as the pools' IDs do, and add the consortium's annotations to yours",
            unnamed.len(),
            unnamed[0].0.name
        )
    })
}

/// Returns whether the annotations seem to have been made without a batch that has the tallies `own`. It should have
/// `scale` times as many variants of its own as the batch that has `best`.
///
/// It then has too few annotated variants of its own, and has records without annotation in their place. Ancestry
/// alone can cause the first, and a genome beside an exome the second.
fn predate(
    own: &BTreeMap<ChromosomeKey, Tally>,
    best: &BTreeMap<ChromosomeKey, Tally>,
    scale: f64,
) -> bool {
    let pairs = Vec::from_iter(own.iter().filter_map(|(key, own)| Some([own, best.get(key)?])));
    let sum = |count: fn(&Tally) -> usize| {
        [0, 1].map(|side| pairs.iter().map(|it| count(it[side])).sum::<usize>() as f64)
    };
    let ([unlisted, best_unlisted], [pooled, best_pooled]) =
        (sum(|it| it.unlisted), sum(|it| it.pooled));
    let [private, best_private] = sum(|it| it.private);
    let (expected, unannotated) =
        (scale * best_private, unlisted * best_pooled / best_unlisted.max(1.0) - pooled);
    expected >= MIN_EXPECTED && 2.0 * private < expected && 2.0 * unannotated >= expected - private
}

/// Returns, for each batch, whether another has some of its people on the same chromosome.
fn shares_people(site: &SiteFiles, batches: &[Batch]) -> Vec<bool> {
    let mut shares = vec![false; batches.len()];
    for variants in site.import.list.chromosomes_by_key().into_values() {
        let mut holders = vec![None; site.samples.ids.len()];
        for (number, batch) in batches.iter().enumerate() {
            let file = batch.files_at(variants.start).first();
            for person in file.into_iter().flat_map(|&it| site.samples.places_of(it as usize)) {
                if let Some(other) = holders[person].replace(number) {
                    (shares[number], shares[other]) = (true, true);
                }
            }
        }
    }
    shares
}

/// Counts each batch's records on each of its chromosomes.
fn tallies(
    site: &SiteFiles,
    batches: &[Batch],
    genes: &GeneRecords,
    is_private: &dyn Fn(&SourceRecord) -> bool,
) -> Vec<BTreeMap<ChromosomeKey, Tally>> {
    let (list, members) = (site.import.list, genes.members.list.chromosomes_by_key());
    let mut spans = BTreeMap::<_, Vec<RangeInclusive<u32>>>::new();
    for (gene, named) in list.genes().into_iter().flat_map(|it| &it.genes).zip(&genes.members.genes)
    {
        // On another build, the span reaches from the gene's place in either direction.
        let (start, end) = named.span.clone().into_inner();
        let widened = start.saturating_sub(end - start)..=end.saturating_add(end - start);
        spans.entry(chromosome_key(list.get(gene.place()).chromosome)).or_default().push(widened);
    }
    let of_batch = |(batch, held): (&Batch, &Vec<SourceRecord>)| {
        let mut tallies = BTreeMap::new();
        for chromosome in &batch.chromosomes {
            let range = members.get(&chromosome.key).cloned().unwrap_or_default();
            let held = within(held, &range);
            let is_unlisted = |&position: &u32| {
                list.at_position(&chromosome.variants, position).all(|it| list.get(it).is_pool())
            };
            let mut positions = Vec::new();
            for span in spans.get(&chromosome.key).into_iter().flatten() {
                let files = chromosome.files.iter().map(|&it| &site.matches[it as usize]);
                positions.extend(
                    files
                        .flat_map(|it| it.positions_in(&chromosome.key, span))
                        .copied()
                        .filter(is_unlisted),
                );
            }
            positions.sort_unstable();
            positions.dedup();
            let private = held.iter().filter(|it| is_private(it)).count();
            tallies.insert(
                chromosome.key.clone(),
                Tally { unlisted: positions.len(), pooled: held.len(), private },
            );
        }
        tallies
    };
    batches.iter().zip(&genes.held).map(of_batch).collect()
}
