//! What a site tells the others about the columns that an analysis names.
//!
//! The report is sent before the scan is admitted. It is therefore made from all the site's genotyped
//! people who have not withdrawn, whatever the filters. Otherwise an analyst could filter down to one person, and read that
//! person's values from the errors and notices.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::defence::Defence;
use cofit_core::{Analysis, Condition, Expression, Filter, expand_column_range};
use serde::{Deserialize, Serialize};

use crate::coding::TraitCoding;
use crate::deciles::{covariate_labels, fixed_levels};
use crate::definitions::{self, Definition};
use crate::dictionary_lines::{DictionaryLines, ShortDigest};
use crate::evaluate::{evaluate, meets};
use crate::limits::{MAX_LEVELS, MAX_SITE_LEVEL_VALUES, MAX_SITE_LEVELS, MIN_SAMPLES};
use crate::model::{has_values, indicator, values};
use crate::table::TableErrorKind;
use crate::{PhenotypeTable, RegisteredScore, TableError, offsets};

/// The share of a site's people with the trait who may lack one covariate without a notice.
const MAX_INCOMPLETE_SHARE: f64 = 0.2;
/// A column of whole numbers is taken for record numbers if it has more different values than this share
/// of its people. The value is a policy choice, and is not derived.
const MAX_DISTINCT_SHARE: f64 = 0.98;
/// Whole numbers below this size may be a measurement, such as age in days or weight in grams.
const MAX_MEASUREMENT: f64 = 50_000.0;
/// Such numbers are taken for record numbers only if chance would give this many times their repeats,
/// counting one more than there are. A measurement has that few at about one site in 1,000, at worst.
const MIN_SHORTFALL_OF_REPEATS: f64 = 10.0;

/// One site's report. It contains no count, and nothing about any one participant.
#[derive(Serialize, Deserialize)]
pub(crate) struct ColumnReport {
    /// The requested columns that the site lacks, each with similar names that it has.
    pub lacking: Vec<(String, Vec<String>)>,
    /// The formula and the unit of each column that has either.
    pub definitions: Vec<Definition>,
    /// A digest of the shared columns' lines in the dictionary, if the site has one.
    pub dictionary: Option<ShortDigest>,
    /// The columns that are registered scores in the site's edition of the charter.
    pub scores: Vec<RegisteredScore>,
    pub coding: TraitCoding,
    /// The levels of each shared categorical covariate that several of the site's people have. A
    /// column of ids, dates or notes therefore never leaves the site.
    pub levels: Vec<Vec<String>>,
    /// Warnings about the columns, each of which continues a sentence that starts with the site.
    pub notices: Vec<String>,
}

/// What a site keeps back from its report, and contributes only to a secure sum.
#[derive(Default)]
pub(crate) struct PrivateCounts {
    /// Every level of each shared categorical covariate.
    pub levels: Vec<BTreeSet<String>>,
    /// The number of samples with the label that marks males, capped at [`MIN_SAMPLES`].
    pub males: usize,
    /// For each of the [`excluded_labels`], whether anybody has it. A column of many values counts as
    /// having every label, since such a label could name a person.
    pub has_excluded: Vec<bool>,
}

impl ColumnReport {
    /// Reads every column that `analysis` names, and reports on them.
    pub(crate) fn new(
        table: &PhenotypeTable,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<(Self, PrivateCounts), TableError> {
        for (text, expression) in analysis.expressions() {
            if table.has(text) && expression != Expression::Column(text) {
                return Err(table.error(TableErrorKind::NamedLikeExpression(text.clone())));
            }
        }
        if let Some(name) = table.names().iter().find(|name| is_expanded_in(analysis, name)) {
            return Err(table.error(TableErrorKind::NamedLikeRange(name.clone())));
        }
        if let Some(name) = table.selecting_score(analysis) {
            let problem = format!(
                "a bound or a label of a score could name one person. Give it as a trait, as a \
                 covariate, or as --cat-covar 'decile({name})'"
            );
            return Err(table.error(TableErrorKind::Score { name: name.into(), problem }));
        }
        if let Some(problem) = table.value_problem(samples, analysis) {
            return Err(problem.to_error());
        }
        table.parse_numbers(&analysis.numeric_columns())?;
        let outcome = values(table, samples, &analysis.phenotype)?;
        let offsets = offsets::read(table, samples, analysis, has_values(&outcome))?;
        if offsets.oppose(&outcome) {
            return Err(table.error(TableErrorKind::OpposedOffsets(analysis.phenotype.clone())));
        }
        let mut notices = offsets.notices_for(&outcome);
        for filter in &analysis.filters {
            meets(filter, table, samples)?;
            if could_name_people(filter, table, samples)? && Defence::BroadStrata.is_enabled() {
                return Err(table.error(TableErrorKind::Identifying(filter.column.clone())));
            }
        }
        for selector in analysis.stratum.iter().chain(&analysis.males) {
            let distinct = label_counts(table, samples, &selector.column)?.len();
            if distinct > MAX_LEVELS && Defence::BroadStrata.is_enabled() {
                return Err(table.error(TableErrorKind::Identifying(selector.column.clone())));
            }
        }
        let mut site_levels = 0;
        for name in &analysis.site_categorical {
            site_levels += label_counts(table, samples, name)?.len();
            if site_levels > MAX_SITE_LEVELS || site_levels * samples.len() > MAX_SITE_LEVEL_VALUES
            {
                return Err(table.error(TableErrorKind::ManySiteLevels(name.clone())));
            }
        }
        let mut private = PrivateCounts::default();
        if let Some(males) = &analysis.males {
            let males = indicator(table, samples, males)?.into_iter().filter(|&is| is == 1.0);
            private.males = males.take(MIN_SAMPLES).count();
        }
        let mut levels = Vec::new();
        for name in &analysis.categorical {
            if let Some(fixed) = fixed_levels(name) {
                private.levels.push(fixed.iter().cloned().collect());
                levels.push(fixed);
                continue;
            }
            let counts = label_counts(table, samples, name)?;
            let is_named =
                |&(_, &count): &(_, &usize)| count >= MIN_SAMPLES && counts.len() <= MAX_LEVELS;
            levels.push(counts.iter().filter(is_named).map(|(label, _)| label.clone()).collect());
            private.levels.push(counts.into_keys().collect());
        }
        if let Some(males) = analysis
            .males
            .as_ref()
            .filter(|males| private.males < MIN_SAMPLES && table.has(&males.column))
        {
            notices.push(format!(
                "has fewer than {MIN_SAMPLES} people with {males}, and counts no others as male"
            ));
        }
        for (column, label) in excluded_labels(analysis) {
            let counts = label_counts(table, samples, column)?;
            let count =
                table.requested_label(column, label).and_then(|label| counts.get(&label).copied());
            let is_broad = counts.len() <= MAX_LEVELS;
            private.has_excluded.push(count.is_some() || !is_broad);
            if is_broad && !counts.is_empty() && count.unwrap_or(0) < MIN_SAMPLES {
                notices.push(format!(
                    "has fewer than {MIN_SAMPLES} people with {column}={label}, so {column}!={label} \
                     leaves out few or none there. Check how the site writes that label"
                ));
            }
        }
        if let (Some(time), Some(entry)) = (&analysis.options.time, &analysis.options.entry) {
            let pairs =
                values(table, samples, time)?.into_iter().zip(values(table, samples, entry)?);
            if pairs.filter(|(time, entry)| time <= entry).count() >= MIN_SAMPLES {
                notices.push(format!(
                    "has people whose {time} is not after {entry}, and leaves them out"
                ));
            }
        }
        let covariates = analysis.covariates.iter().chain(&analysis.site_covariates);
        for name in covariates.chain(analysis.time_columns()) {
            let is_missing = values(table, samples, name)?.into_iter().map(f64::is_nan);
            notices.extend(notice_of_gaps(name, is_missing.collect(), &outcome));
        }
        for name in analysis.categorical.iter().chain(&analysis.site_categorical) {
            let labels = covariate_labels(table, name, samples, &[])?;
            let is_missing = labels.into_iter().map(|label| label.is_none());
            notices.extend(notice_of_gaps(name, is_missing.collect(), &outcome));
        }
        let derived =
            BTreeSet::from_iter(analysis.columns()).into_iter().filter(|it| table.has(it));
        let formulas = derived.filter_map(|name| Some((name, table.formula(name)?.expression())));
        let expressions = analysis.expressions().map(|(text, parsed)| (text.as_str(), parsed));
        for (text, expression) in expressions.chain(formulas) {
            if is_undefined_for_somebody(&expression.with_coarse_exponents(), table, samples)? {
                notices.push(format!(
                    "has values for which {text} is undefined, such as a logarithm at or below \
                     zero, and treats them as missing"
                ));
            }
        }
        let coding = table.coding(&analysis.phenotype, &outcome);
        let lacking = lacking(table, analysis);
        let definitions = definitions::of(table, analysis);
        let dictionary =
            table.has_dictionary().then(|| DictionaryLines::of(table, analysis).digest());
        let scores = BTreeSet::from_iter(analysis.columns()).into_iter();
        let scores = scores.filter_map(|name| table.score(name)).collect();
        Ok((Self { lacking, definitions, dictionary, scores, coding, levels, notices }, private))
    }
}

/// Returns whether a column's `name` looks like a range that is among the covariates of `analysis`. The
/// analyst's program expands a range unless it has learnt of such a column in time.
fn is_expanded_in(analysis: &Analysis, name: &str) -> bool {
    let Analysis { covariates, categorical, site_covariates, site_categorical, .. } = analysis;
    expand_column_range(name).is_some_and(|range| {
        let lists = [covariates, categorical, site_covariates, site_categorical];
        lists.iter().any(|names| names.windows(range.len()).any(|some| some == range))
    })
}

/// Returns the column and the label of each filter that leaves out one label.
pub(crate) fn excluded_labels(analysis: &Analysis) -> impl Iterator<Item = (&String, &String)> {
    analysis.filters.iter().filter_map(|filter| match &filter.condition {
        Condition::NotEqual(label) => Some((&filter.column, label)),
        _ => None,
    })
}

/// Returns whether a filter could pick one person. Whether a scan with that filter is held would then
/// show whether the person passes its other filters.
///
/// A label can do so in any column with many values. A bound can in one of record numbers, which are
/// whole and which hardly any two people share.
fn could_name_people(
    filter: &Filter,
    table: &PhenotypeTable,
    samples: &[String],
) -> Result<bool, TableError> {
    if filter.condition == Condition::Present {
        return Ok(false);
    } else if matches!(filter.condition, Condition::Equal(_) | Condition::NotEqual(_)) {
        return Ok(label_counts(table, samples, &filter.column)?.len() > MAX_LEVELS);
    }
    let mut numbers = table.numbers(&[&filter.column], samples)?.remove(0);
    numbers.retain(|number| !number.is_nan());
    Ok(are_record_numbers(numbers))
}

/// Returns whether `numbers` seem to have been given out, one to each person.
///
/// At a small site a measurement hardly repeats either. Numbers of a measurement's size must
/// therefore repeat far less than chance would have them, which shows in how closely they lie.
fn are_record_numbers(mut numbers: Vec<f64>) -> bool {
    if numbers.iter().any(|number| number.fract() != 0.0) {
        return false;
    }
    numbers.sort_unstable_by(f64::total_cmp);
    let distinct = numbers.chunk_by(|a, b| a == b).count();
    let (count, people) = (numbers.len(), numbers.len() as f64);
    if distinct <= MAX_LEVELS || distinct as f64 <= MAX_DISTINCT_SHARE * people {
        return false;
    }
    // The quartiles ignore stray codes. Evenly spread values have twice their range.
    let (lower, upper) = (numbers[count / 4], numbers[3 * count / 4]);
    let chance_repeats = people * people / (4.0 * (upper - lower));
    lower.abs().max(upper.abs()) >= MAX_MEASUREMENT
        || chance_repeats >= MIN_SHORTFALL_OF_REPEATS * (count - distinct + 1) as f64
}

/// Returns a notice if the site has the covariate `name`, but not for many who have the outcome.
fn notice_of_gaps(name: &str, is_missing: Vec<bool>, outcome: &[f64]) -> Option<String> {
    let with_outcome = || is_missing.iter().zip(outcome).filter(|(_, y)| !y.is_nan());
    let missing = with_outcome().filter(|(is_missing, _)| **is_missing).count();
    let is_many = missing >= MIN_SAMPLES
        && missing as f64 > MAX_INCOMPLETE_SHARE * with_outcome().count() as f64;
    (is_many && is_missing.contains(&false)).then(|| {
        format!(
            "lacks the covariate {name} for many of its people who have the trait, and leaves them \
             out. To include them, drop that covariate or ask the site to fill it in"
        )
    })
}

/// Returns how many of `samples` have each label.
///
/// # Errors
///
/// Fails if the column cannot be read.
pub fn label_counts(
    table: &PhenotypeTable,
    samples: &[String],
    name: &str,
) -> Result<BTreeMap<String, usize>, TableError> {
    let mut counts = BTreeMap::new();
    for label in table.labels(name, samples)?.into_iter().flatten() {
        *counts.entry(label).or_default() += 1;
    }
    Ok(counts)
}

/// Returns whether somebody has all the inputs of `expression`, but no value for it.
fn is_undefined_for_somebody(
    expression: &Expression,
    table: &PhenotypeTable,
    samples: &[String],
) -> Result<bool, TableError> {
    if matches!(expression, Expression::Column(_)) {
        return Ok(false);
    }
    let inputs = table.numbers(&expression.columns(), samples)?;
    let has_inputs = |sample: usize| inputs.iter().all(|input| !input[sample].is_nan());
    let values = evaluate(expression, table, samples, &[])?;
    Ok(values.iter().enumerate().any(|(sample, value)| value.is_nan() && has_inputs(sample)))
}

/// Returns the analysis's columns that the table lacks, each with up to five similar names.
fn lacking(table: &PhenotypeTable, analysis: &Analysis) -> Vec<(String, Vec<String>)> {
    let near = |name: &str| {
        let is_near = |known: &&String| {
            strsim::damerau_levenshtein(&known.to_lowercase(), &name.to_lowercase())
                <= name.len() / 3
        };
        table.names().iter().filter(is_near).take(5).cloned().collect()
    };
    let absent: BTreeSet<&str> = analysis.columns().filter(|name| !table.has(name)).collect();
    absent.into_iter().map(|name| (name.to_owned(), near(name))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `count` whole numbers from `start..start + span` that repeat as if by chance.
    fn drawn(count: u32, start: u32, span: u32) -> Vec<f64> {
        let draw = |person: u32| {
            let [a, b, c, d, ..] = cofit_core::Digest::of("a test's draw", &(count, person)).0;
            f64::from(start + u32::from_le_bytes([a, b, c, d]) % span)
        };
        (0..count).map(draw).collect()
    }

    #[test]
    fn age_in_days_is_not_taken_for_record_numbers_at_a_site_of_any_size() {
        for people in (50..2000).step_by(50) {
            assert!(!are_record_numbers(drawn(people, 20 * 365, 60 * 365)), "{people} people");
        }
    }

    #[test]
    fn record_numbers_are_recognised_if_they_are_close_together_or_long() {
        let every = |step: u32, count: u32| (0..count).map(move |index| f64::from(index * step));
        assert!(are_record_numbers(every(1, 101).collect()));
        assert!(are_record_numbers(every(5, 150).collect()));
        assert!(are_record_numbers(every(30, 1500).collect()));
        assert!(are_record_numbers(every(1, 150).chain([7.0, 49_999.0]).collect()));
        assert!(are_record_numbers(drawn(150, 0, 1_000_000)));
    }
}
