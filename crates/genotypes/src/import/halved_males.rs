//! Finds, in a file of any format, males whose single X is counted as one copy of two.
//!
//! Such a male is heterozygous wherever he has ALT, and never homozygous. Under Hardy-Weinberg
//! equilibrium, a female who carries an allele of frequency p has two copies with a chance of
//! p / (2 - p), and a male who is written correctly always has. Each person's *surprise* is minus the
//! logarithm of the chance of having been heterozygous every time, so at most a share exp(-s) of
//! sound people reach a surprise of s. That needs independent variants, so only those count that are
//! hardly correlated with the ones before them. A homozygous call clears a person at any variant.

use std::collections::VecDeque;

use super::matching::SourceRecord;
use crate::formats::OddRecord;
use crate::{Dosages, GenotypeFile, GenotypeFormat, InputError};

/// Males are halved if over a share of the people reach a surprise, for any of these pairs. Each share
/// is several times what chance gives. `journal/bugs/halved-males-published.md` has the trials.
const CONCLUSIVE: [(f64, f64); 3] = [(3.0, 0.25), (5.0, 0.05), (10.0, 0.01)];
/// The fewest people who count as a share. A few odd samples must not cost a site its chromosome.
const MIN_PEOPLE: usize = 5;
/// With too few variants for that, males are still halved if the people who are never homozygous
/// exceed those expected by this share of all, and by this many standard deviations.
const MIN_EXCESS: (f64, f64) = (0.15, 3.0);
/// Nor may over this share of the people be homozygous and never heterozygous, as sound males are.
const MAX_SOUND_MALES: f64 = 0.05;
/// The number of independent variants below which nothing is judged. A short stretch has a few
/// common haplotypes, and many females have two that share no ALT.
const MIN_INDEPENDENT_VARIANTS: usize = 15;
/// The squared correlation up to which two variants count as independent, beyond what chance gives.
const MAX_SQUARED_CORRELATION: f64 = 0.05;
/// The number of independent variants, counted back, with which the next one is compared.
const COMPARED_VARIANTS: usize = 100;
/// The number of people on whom correlations are computed.
const MAX_COMPARED_PEOPLE: usize = 2000;
/// A dosage above this is more than a halved male can have.
const MAX_HALVED_DOSAGE: f64 = 1.25;
/// The distance from a whole number within which a dosage counts as a call.
const MAX_CALL_DISTANCE: f64 = 0.1;
/// Halved males all have one REF, so if they are a share m of the people, an allele with a frequency
/// under m / 2 is ALT. Each of these limits gets a survey. The higher needs fewer variants.
const MAX_FREQUENCIES_OF_ALT: [f64; 2] = [0.2, 0.1];
/// A file may have the major allele first if at most the first share of its variants have a second
/// allele above the second frequency.
const MAX_MAJOR_SECOND: (f64, f64) = (0.01, 0.6);

/// Returns whether a sample of a file's records on X shows halved males.
pub(super) fn are_males_halved(
    file: &GenotypeFile,
    records: &[SourceRecord],
) -> Result<bool, InputError> {
    // The genome's REF may be the first allele of the file or of the list, so both are tried.
    let orders = 1 + usize::from(records.iter().any(|record| record.swapped));
    let mut surveys = Vec::from_iter((0..orders).map(|_| Survey::new(file.sample_ids().len())));
    // Where both have the major allele first, only the rarer alleles are known to be ALT.
    let mut of_rarer = MAX_FREQUENCIES_OF_ALT.map(|_| Survey::new(file.sample_ids().len()));
    let mut major_second = 0.0;
    let (mut reader, mut dosages, mut values) = (file.reader(), Dosages::default(), Vec::new());
    for record in records {
        if reader.read(record.at, &mut dosages)? != Some(OddRecord::NoGenotypes) {
            dosages.to_f64(&mut values);
            let called = values.iter().filter(|value| !value.is_nan());
            let frequency = called.clone().sum::<f64>() / (2 * called.count().max(1)) as f64;
            major_second += f64::from(frequency > MAX_MAJOR_SECOND.1);
            if frequency > 0.5 {
                values.iter_mut().for_each(|value| *value = 2.0 - *value);
            }
            for (survey, limit) in of_rarer.iter_mut().zip(MAX_FREQUENCIES_OF_ALT) {
                if frequency.min(1.0 - frequency) <= limit {
                    survey.add(&values);
                }
            }
            for survey in &mut surveys {
                dosages.to_f64(&mut values);
                survey.add(&values);
                if record.swapped {
                    dosages.swap_alleles();
                }
            }
        }
    }
    if file.format == GenotypeFormat::Bed
        || major_second <= MAX_MAJOR_SECOND.0 * records.len() as f64
    {
        surveys.extend(of_rarer);
    }
    Ok(surveys.iter().any(Survey::shows_halved_males))
}

struct Survey {
    /// Each person's surprise, or `None` once they have been homozygous.
    surprises: Vec<Option<f64>>,
    /// Whether each person has been heterozygous.
    was_heterozygous: Vec<bool>,
    /// The standardised dosages of some people at the independent variants so far.
    independent: VecDeque<Vec<f32>>,
    /// The chance that a female is homozygous at none of the independent variants at which each
    /// person has a dosage. Merged arrays give some people far fewer than others.
    chances_of_no_homozygote: Vec<f64>,
}

impl Survey {
    fn new(people: usize) -> Self {
        let (surprises, independent) = (vec![Some(0.0); people], Default::default());
        Self {
            surprises,
            was_heterozygous: vec![false; people],
            independent,
            chances_of_no_homozygote: vec![1.0; people],
        }
    }

    fn add(&mut self, values: &[f64]) {
        let (mut called, mut sum, mut squares, mut carriers, mut calls) = (0.0, 0.0, 0.0, 0, 0);
        for (&value, surprise) in values.iter().zip(&mut self.surprises) {
            if !value.is_nan() {
                (called, sum, squares) = (called + 1.0, sum + value, squares + value * value);
            }
            if value > MAX_CALL_DISTANCE {
                carriers += 1;
                calls += usize::from(is_near(value, 1.0) || is_near(value, 2.0));
            }
            if value > MAX_HALVED_DOSAGE {
                *surprise = None;
            }
        }
        for (&value, was) in values.iter().zip(&mut self.was_heterozygous) {
            *was |= is_near(value, 1.0);
        }
        let mean = sum / f64::max(called, 1.0);
        let (frequency, variance) = (mean / 2.0, squares / f64::max(called, 1.0) - mean * mean);
        // Poorly imputed variants, and those at which nearly everyone is heterozygous, lack
        // homozygotes for other reasons.
        let is_sound = 2 * calls > carriers && variance > 0.5 * frequency * (1.0 - frequency);
        if calls < MIN_PEOPLE || !is_sound || !self.keep_if_independent(values, mean) {
            return;
        }
        let chances = self.chances_of_no_homozygote.iter_mut().zip(values);
        for (chance, _) in chances.filter(|(_, value)| !value.is_nan()) {
            *chance *= 1.0 - frequency * frequency;
        }
        let more = -(1.0 - frequency / (2.0 - frequency)).ln();
        for (&value, surprise) in values.iter().zip(&mut self.surprises) {
            if let Some(surprise) = surprise.as_mut().filter(|_| is_near(value, 1.0)) {
                *surprise += more;
            }
        }
    }

    fn keep_if_independent(&mut self, values: &[f64], mean: f64) -> bool {
        let some = values.iter().step_by(values.len().div_ceil(MAX_COMPARED_PEOPLE));
        let centred = some.map(|value| if value.is_nan() { 0.0 } else { (value - mean) as f32 });
        let mut own: Vec<f32> = centred.collect();
        let dot =
            |one: &[f32], other: &[f32]| -> f32 { one.iter().zip(other).map(|(a, b)| a * b).sum() };
        let length = dot(&own, &own).sqrt();
        own.iter_mut().for_each(|value| *value /= length);
        // By chance, one pair in a thousand has a squared correlation above 11 / people.
        let limit = (MAX_SQUARED_CORRELATION + 11.0 / own.len() as f64).min(0.3) as f32;
        let is_apart = |other: &Vec<f32>| dot(&own, other).powi(2) <= limit;
        let is_independent = length > 0.0 && self.independent.iter().all(is_apart);
        if is_independent {
            self.independent.push_front(own);
            self.independent.truncate(COMPARED_VARIANTS);
        }
        is_independent
    }

    fn shows_halved_males(&self) -> bool {
        let people = self.surprises.len() as f64;
        let reaching =
            |limit: f64| self.surprises.iter().flatten().filter(|&&s| s >= limit).count();
        let is_reached = |&(limit, share): &(f64, f64)| {
            reaching(limit) >= MIN_PEOPLE && reaching(limit) as f64 > share * people
        };
        // People without any call of 1, such as those who have no dosages, show nothing.
        let never_homozygous = reaching(f64::MIN_POSITIVE) as f64;
        let expected: f64 = self.chances_of_no_homozygote.iter().filter(|&&c| c < 1.0).sum();
        let excess = f64::max(MIN_EXCESS.0 * people, MIN_EXCESS.1 * expected.sqrt());
        let sound_males = (self.surprises.iter().zip(&self.was_heterozygous))
            .filter(|(surprise, was_heterozygous)| surprise.is_none() && !**was_heterozygous);
        let is_likely = never_homozygous > expected + excess
            && sound_males.count() as f64 <= MAX_SOUND_MALES * people;
        self.independent.len() >= MIN_INDEPENDENT_VARIANTS
            && (is_likely || CONCLUSIVE.iter().any(is_reached))
    }
}

fn is_near(value: f64, copies: f64) -> bool {
    (value - copies).abs() <= MAX_CALL_DISTANCE
}
