//! Reads the public frequencies that decide which annotated variants get a row of their own.
//!
//! A variant without a frequency is taken to be rare. So frequencies that miss the annotations, as on another genome
//! build, would put common variants in the pools.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::files::{GeneFiles, for_each_annotation, for_each_frequency, key};
use crate::{ChromosomeKey, InputError, Variant, chromosome_key};

/// Chance does not explain that none of this many variants matches.
const MIN_TELLING_VARIANTS: u64 = 20;

/// Compares the two files on one chromosome.
#[derive(Default)]
struct Tally {
    /// The first base of REF at each annotated position.
    bases: HashMap<u32, u8>,
    annotated: u64,
    frequencies: u64,
    matched: u64,
    /// The number of frequencies at an annotated position that have another base as REF.
    clashes: u64,
}

fn first_base(variant: &Variant) -> u8 {
    variant.reference.bytes().next().unwrap_or_default().to_ascii_uppercase()
}

/// Returns the [`key`] of each annotated variant whose frequency is at least `min_frequency`.
///
/// # Errors
///
/// Fails if a file is malformed, or if the frequencies do not fit the annotations on some chromosome.
pub(super) fn read_frequent(
    files: &GeneFiles,
    min_frequency: f64,
) -> Result<HashSet<u64>, InputError> {
    let (mut tallies, mut annotated) = (BTreeMap::<ChromosomeKey, Tally>::new(), HashSet::new());
    for_each_annotation(&files.annotations, |variant, _, _| {
        let tally = tallies.entry(chromosome_key(variant.chromosome)).or_default();
        tally.bases.insert(variant.position, first_base(&variant));
        tally.annotated += u64::from(annotated.insert(key(&variant)));
    })?;
    let mut frequent = HashSet::new();
    for_each_frequency(&files.frequencies, |variant, frequency| {
        let Some(tally) = tallies.get_mut(&chromosome_key(variant.chromosome)) else { return };
        let (key, base) = (key(&variant), tally.bases.get(&variant.position));
        tally.frequencies += 1;
        if annotated.contains(&key) {
            tally.matched += 1;
            frequent.extend((frequency >= min_frequency).then_some(key));
        } else {
            tally.clashes += u64::from(base.is_some_and(|&it| it != first_base(&variant)));
        }
    })?;
    let all_matched: u64 = tallies.values().map(|it| it.matched).sum();
    let misfits = |tally: &Tally| {
        let expected = match all_matched {
            0 => tally.annotated,
            _ => tally.annotated * all_matched / annotated.len() as u64,
        };
        let possible = expected.max(tally.annotated.min(tally.frequencies));
        tally.matched == 0 && possible >= MIN_TELLING_VARIANTS
            || tally.clashes >= tally.matched.max(MIN_TELLING_VARIANTS)
    };
    let Some((chromosome, tally)) = tallies.iter().find(|it| misfits(it.1)) else {
        return Ok(frequent);
    };
    let problem = format!(
        "it has a frequency for {} of the {} variants that {} has on {chromosome}, and another REF at {} of their \
         positions, so common variants would be pooled; give frequencies for every chromosome, on the list's genome \
         build",
        tally.matched,
        tally.annotated,
        files.annotations.display(),
        tally.clashes,
    );
    Err(InputError::new(&files.frequencies, problem))
}
