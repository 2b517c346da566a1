//! Applies the check of [who is analysed](super::people) again, to the people who have calls.
//!
//! Two scans that differ in all women and one man differ on Y in that man alone. The same holds for the
//! variants that only one batch has. So the sites tell each other which variants have the same
//! [pattern of missing calls](crate::MissingCalls). Those that agree in that at every site are a *class*,
//! and the check is repeated for each, under either policy. So are those of [controls](crate::checks::controls)
//! and of [a trait's versions](crate::checks::versions_among_called) and [a covariate's levels](crate::checks::levels).
//!
//! Variants that only whole sites lack form a class only after X, where that is what cohorts of women do.
//! Elsewhere, one variant of a few small sites would hold most scans.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Read};
use std::sync::Arc;

use cofit_core::{SecureSum, VariantIndex, in_lockstep};
use serde_bytes::ByteBuf;

use super::people::{self, Comparison};
use super::{Distance, has_other_people};
use crate::checks::TestedVariants;
use crate::checks::column::Role;
use crate::checks::coverage::repeated_entries;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, pack};
use crate::checks::job::{CheckJob, Target};
use crate::checks::messages::gather;
use crate::checks::pair::Pairs;
use crate::counts::count_sites;
use crate::{MIN_SITES, MissingCalls};

/// Beyond this many of the largest classes, one is tested only if it has a pattern that no larger one has.
const MAX_FULLY_TESTED_CLASSES: usize = 64;

// A site's code for a variant is one of the first two, or `FIRST_PATTERN` plus the place of its pattern.
const ALL_CALLED: u8 = 0;
const NONE_CALLED: u8 = 1;
const FIRST_PATTERN: u8 = 2;

/// Variants that the same people lack.
pub(crate) struct Class {
    /// The variants, in ascending order.
    members: Vec<VariantIndex>,
    /// One bit for each of this site's people, which is set if they have calls.
    pub(crate) called: Arc<[u8]>,
}

impl Class {
    /// Returns whether a column of the job is scanned at any of the variants.
    pub(crate) fn has_rows(&self, job: &CheckJob, column: usize) -> bool {
        variants_of(job, column).is_none_or(|own| own.has_any(&self.members))
    }

    /// Returns the entries that this site knows to have been scanned at none of them.
    pub(crate) fn unrelated_entries(&self, job: &CheckJob) -> BTreeSet<usize> {
        let (entries, list) = (&job.view.entries, &job.scans[0].submission.variants);
        let had_none =
            |&at: &usize| entries[at].extent.is_some_and(|it| it.lacks(&self.members, list));
        (0..entries.len()).filter(had_none).collect()
    }
}

/// The classes of a job's variants.
#[derive(Default)]
pub(crate) struct Classes {
    pub(crate) all: Vec<Class>,
    /// The sets of people and the binary traits that have not passed at their variants before.
    pub(crate) new_columns: Vec<usize>,
    /// The traits of either kind that have not.
    pub(crate) new_traits: Vec<usize>,
}

impl Classes {
    /// Finds those that these `columns` need. It takes one round if no site has a pattern or lacks a variant.
    pub(crate) async fn find(
        job: &CheckJob<'_>,
        pairs: &Pairs,
        columns: &[usize],
        evaluator: &Evaluator<'_>,
        sum: &mut impl SecureSum,
    ) -> Result<Self, HistoryError> {
        let Some((missing, after_x)) = evaluator.missing_calls() else {
            return Ok(Self::default());
        };
        let mut new = Vec::from_iter(columns.iter().filter_map(|&at| {
            let (column, own) = (&job.columns[at], variants_of(job, at)?);
            let is_exempt = match column.spec.role {
                Role::Analysed => has_passed(job, pairs, at, own),
                Role::Covariate if column.spec.is_variant() => return None,
                // Only its levels are compared, so it counts as neither a set nor a binary column.
                Role::Covariate if column.spec.registered => {
                    let name = column.spec.categorical().unwrap_or(&column.spec.name);
                    let had_it = |it| {
                        job.definition_in(it).is_some_and(|it| evaluator.has_covariate(it, name))
                    };
                    let is_repeat = repeated_entries(job, pairs, job.people_of(at)).any(had_it);
                    return Some((at, own, [is_repeat, true]));
                }
                Role::Outcome | Role::Covariate => {
                    repeated_entries(job, pairs, at).next().is_some()
                }
                _ => return None,
            };
            Some((at, own, [is_exempt, column.summary.spread.has_three_values]))
        }));
        let has_gaps = missing.patterns().next().is_some() || !missing.absent.is_empty();
        let flags = [has_gaps].into_iter().chain(new.iter().flat_map(|it| it.2));
        let mut totals = count_sites(flags.collect(), sum).await.into_iter();
        let has_gaps = totals.next() > Some(0);
        let mut new_columns = Vec::new();
        new.retain(|it| {
            let [is_new, is_binary] = [(); 2].map(|()| totals.next() == Some(0));
            new_columns.extend((is_new && is_binary).then_some(it.0));
            has_gaps && is_new
        });
        if new.is_empty() {
            return Ok(Self::default());
        }
        let scans = Vec::from_iter(new.iter().map(|it| it.1));
        let found = find_classes(missing, after_x, &scans, sum).await?;
        let all = found.into_iter().map(|(codes, members)| {
            let code = codes[sum.site_index()];
            let place = code.checked_sub(FIRST_PATTERN);
            let pattern = place.and_then(|place| missing.patterns().nth(place.into()));
            let is_called = |person| pattern.map_or(code == ALL_CALLED, |it| it.is_called(person));
            Class { members, called: pack((0..evaluator.withdrawn().len()).map(is_called)).into() }
        });
        let is_trait = |&at: &usize| job.columns[at].spec.role == Role::Outcome;
        let new_traits = new.iter().map(|it| it.0).filter(is_trait).collect();
        Ok(Self { all: all.collect(), new_columns, new_traits })
    }

    /// Returns a result for each class of those `sets` of the job that are new.
    pub(super) async fn compare_sets(
        &self,
        job: &CheckJob<'_>,
        pairs: &Pairs,
        sets: &[usize],
        evaluator: &Evaluator<'_>,
        values: &Values<'_>,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<(usize, Distance)>, HistoryError> {
        let results = in_lockstep(Vec::from_iter(&self.all), sum, |class, mut sum| async move {
            let columns =
                Vec::from_iter(sets.iter().copied().filter(|&it| class.has_rows(job, it)));
            let tested =
                Vec::from_iter(self.new_columns.iter().copied().filter(|it| columns.contains(it)));
            let comparison = Comparison {
                among: Some(class.called.clone()),
                unrelated: class.unrelated_entries(job),
                ..Comparison::new(&columns, &tested)
            };
            let results = people::sum(job, pairs, comparison, evaluator, values, &mut sum).await?;
            Ok(tested.into_iter().zip(results))
        });
        let results: Result<Vec<_>, HistoryError> = results.await.into_iter().collect();
        Ok(results?.into_iter().flatten().collect())
    }
}

fn variants_of<'a>(job: &'a CheckJob, column: usize) -> Option<&'a TestedVariants> {
    job.scan_of(column).map(|scan| &scan.submission.variants)
}

/// Returns whether this site knows that a column's people have passed the check at all these `variants`.
/// The set of everyone needs no check, since all others are compared with it.
fn has_passed(job: &CheckJob, pairs: &Pairs, column: usize, variants: &TestedVariants) -> bool {
    pairs.notable_targets(column).any(|target| {
        let known = match target {
            _ if pairs.pair(column, target).differs > 0 => return false,
            Target::Zero => return true,
            Target::Column(at) => return job.scan_of(at).is_none(),
            Target::Entry(at) => &job.view.entries[at],
        };
        known.entry.spec.role == Role::Analysed
            && known.voters().is_some()
            && (known.scan().is_none() || known.extent.is_some_and(|it| it.includes(variants)))
            && !has_other_people(job, pairs, column, target)
    })
}

/// Returns the classes to test, among the variants of these `scans` that some people lack. Each is
/// given as the sites' codes and its variants.
async fn find_classes(
    missing: &MissingCalls,
    after_x: VariantIndex,
    scans: &[&TestedVariants],
    sum: &mut impl SecureSum,
) -> Result<Vec<(Vec<u8>, Vec<VariantIndex>)>, HistoryError> {
    let is_tested = TestedVariants::flags_of_union(scans);
    let mut mine = vec![ALL_CALLED; is_tested.len()];
    let lists = [&missing.absent].into_iter().chain(missing.patterns().map(|it| &it.variants));
    for (variants, code) in lists.zip(NONE_CALLED..) {
        let tested = variants.iter().filter(|&&it| is_tested.get(it as usize) == Some(&true));
        tested.for_each(|&variant| mine[variant as usize] = code);
    }
    let mine = zstd::encode_all(&mine[..], 1).expect("memory does not fail to be written");
    let all = gather(ByteBuf::from(mine), sum).await?;
    let classes =
        classify(&all, after_x, is_tested.len() as VariantIndex).ok_or(HistoryError::Peer)?;

    let (mut classes, mut seen, mut count) = (Vec::from_iter(classes), BTreeSet::new(), 0);
    classes.sort_by_key(|(_, members)| Reverse(members.len()));
    classes.retain(|(codes, _)| {
        let known = seen.len();
        seen.extend(codes.iter().copied().enumerate());
        count += 1;
        count <= MAX_FULLY_TESTED_CLASSES || seen.len() > known
    });
    Ok(classes)
}

/// Groups this many `variants` by the sites' `compressed` codes.
fn classify(
    compressed: &[ByteBuf],
    after_x: VariantIndex,
    variants: VariantIndex,
) -> Option<BTreeMap<Vec<u8>, Vec<VariantIndex>>> {
    let mut readers = Vec::new();
    for bytes in compressed {
        readers.push(BufReader::new(zstd::Decoder::new(&bytes[..]).ok()?).bytes());
    }
    let (mut classes, mut codes) = (BTreeMap::<_, Vec<_>>::new(), vec![0; readers.len()]);
    for variant in 0..variants {
        for (code, reader) in codes.iter_mut().zip(&mut readers) {
            *code = reader.next()?.ok()?;
        }
        let holders = codes.iter().filter(|&&code| code != NONE_CALLED).count();
        let least = if variant < after_x { FIRST_PATTERN } else { NONE_CALLED };
        if holders >= MIN_SITES && codes.iter().any(|&code| code >= least) {
            classes.entry(codes.clone()).or_default().push(variant);
        }
    }
    Some(classes)
}
