//! Joins a column that both the phenotype file and the covariate file have.
//!
//! Either file may give a person's value. But two exports of the same data often differ only in how
//! they write a missing one, and a code such as -999 must not take the place of the other file's `NA`.

use std::collections::BTreeMap;

use super::missing_codes::{is_common_code, is_far_from_others, is_spike_only_in};
use super::{PhenotypeTable, TableError, TableErrorKind};

/// The fewest people with a value in both files, from whom the column's true values are known.
const MIN_SHARED_VALUES: usize = 10;
/// The chance under which true values that all look like codes are no coincidence.
const MAX_CHANCE: f64 = 0.01;
/// The fewest people with an unusual code. One or two may be the end of a long tail.
const MIN_UNUSUAL_CODES: usize = 3;
/// The lowest positive number that can be an unusual code. Lower ones often name a batch or a centre.
const MIN_UNUSUAL_CODE: f64 = 77.0;

/// A column's values in the order of the samples.
pub(super) struct Joined<T> {
    pub values: Vec<Option<T>>,
    /// Whether one file had a code where the other has a missing value, which was kept.
    pub has_unmatched_code: bool,
}

impl PhenotypeTable {
    /// Returns each sample's `value(file, column, line)` for the named column, as [`Self::gather`]
    /// does, but without the codes that stand opposite a missing value. `as_number` gives NaN for text.
    pub(super) fn join<T: Clone + PartialEq>(
        &self,
        name: &str,
        samples: &[String],
        value: impl Fn(usize, usize, usize) -> Option<T>,
        as_number: impl Fn(&T) -> f64,
    ) -> Result<Joined<T>, TableError> {
        let mut values = self.gather(name, samples, &value)?;
        let locations = self.locations(name)?;
        let [one, other] = locations[..] else {
            return Ok(Joined { values, has_unmatched_code: false });
        };
        let matches = self.matches(samples);
        let (mut shared, mut unmatched) = (Vec::new(), Vec::new());
        for sample in 0..samples.len() {
            let cell = |(file, column): (usize, usize)| {
                let line = matches.by_file[file].lines[sample]?;
                Some(value(file, column, line).map(|value| as_number(&value)))
            };
            match cell(one).zip(cell(other)) {
                Some((Some(number), Some(_))) => shared.push(number),
                Some((Some(number), None) | (None, Some(number))) => {
                    unmatched.push((sample, number))
                }
                _ => {}
            }
        }
        let numbers = Vec::from_iter(unmatched.iter().map(|&(_, number)| number));
        let mut codes = codes_among(&numbers, &shared);
        codes.retain(|&code| !self.means(name, code));
        let coded = unmatched.iter().filter(|(_, number)| codes.contains(number));
        coded.for_each(|&(sample, _)| values[sample] = None);
        Ok(Joined { values, has_unmatched_code: !codes.is_empty() })
    }

    /// Returns whether `recode.txt` gives `number` as the meaning of something in the named column.
    fn means(&self, name: &str, number: f64) -> bool {
        let replacements = self.recodings.columns.get(name);
        replacements.is_some_and(|all| all.values().flatten().any(|to| *to == number.to_string()))
    }

    /// Returns each sample's `value(file, column, line)` for the named column. Where both files have
    /// the column, either may give the value, and they must not disagree.
    pub(super) fn gather<T: Clone + PartialEq>(
        &self,
        name: &str,
        samples: &[String],
        value: impl Fn(usize, usize, usize) -> Option<T>,
    ) -> Result<Vec<Option<T>>, TableError> {
        let (mut values, matches) = (vec![None; samples.len()], self.matches(samples));
        for (file, column) in self.locations(name)? {
            for (known, line) in values.iter_mut().zip(&matches.by_file[file].lines) {
                let Some(line) = *line else { continue };
                let Some(value) = value(file, column, line) else { continue };
                let disagrees = known.as_ref().is_some_and(|known| *known != value);
                if disagrees && self.is_needed(file, line) {
                    return Err(self.files[file].error(TableErrorKind::Conflict(name.into())));
                }
                *known = (!disagrees).then_some(value);
            }
        }
        Ok(values)
    }
}

/// Returns the codes among the `unmatched` values, for which the other file has a missing value.
/// `shared` has the values on which the files agree. NaN stands for text.
fn codes_among(unmatched: &[f64], shared: &[f64]) -> Vec<f64> {
    if shared.len() < MIN_SHARED_VALUES {
        return Vec::new();
    }
    let mut counts = BTreeMap::<u64, usize>::new();
    let numbers = unmatched.iter().filter(|number| !number.is_nan());
    numbers.for_each(|number| *counts.entry(number.to_bits()).or_default() += 1);
    let codes = counts.into_iter().map(|(bits, count)| (f64::from_bits(bits), count));
    let codes = codes.filter(|&(number, count)| {
        is_common_code(number)
            || (count >= MIN_UNUSUAL_CODES && !(0.0..MIN_UNUSUAL_CODE).contains(&number))
    });
    let mut codes = Vec::from_iter(codes.map(|(number, _)| number));
    // A file that adds nothing but common codes knows no more than the other.
    let as_often = shared.iter().filter(|number| codes.contains(number)).count();
    let chance = ((as_often + 1) as f64 / (shared.len() + 1) as f64).powf(unmatched.len() as f64);
    // Batch 9 follows batch 8.
    let is_code =
        |&number: &f64| is_common_code(number) && (number != 9.0 || !shared.contains(&8.0));
    if chance < MAX_CHANCE && unmatched.iter().all(is_code) {
        return codes;
    }
    // A code among the true values shows only by its frequency. Small ones are often a scale's or a batch's.
    let mut spikes = codes.clone();
    spikes.retain(|&code| {
        is_common_code(code)
            && code.abs() >= MIN_UNUSUAL_CODE
            && is_spike_only_in(code, unmatched, shared)
    });
    codes.retain(|code| !shared.contains(code));
    let mut others = [shared, unmatched].concat();
    // Codes for "refused" and "not asked" lie beside that for "unknown", and must not hide it.
    let is_companion = |number: f64| {
        number == MIN_UNUSUAL_CODE
            || [1.0, 2.0].iter().any(|step| is_common_code(number.abs() + step))
    };
    let mut companions = codes.clone();
    companions.retain(|&code| is_companion(code) && is_far_from_others(code, shared));
    others.retain(|&number| !companions.contains(&number));
    let is_text = shared.iter().all(|number| number.is_nan());
    codes.retain(
        |&code| if is_text { is_common_code(code) } else { is_far_from_others(code, &others) },
    );
    [codes, spikes].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 200 people who have `usual` values in both files, and then those with these pairs of
    /// cells. Returns the labels of the latter, and the notices.
    fn read(usual: fn(i32) -> String, pairs: &[[&str; 2]], recode: &str) -> (String, String) {
        let samples = Vec::from_iter((0..200 + pairs.len()).map(|person| format!("p{person}")));
        let file = |side: usize| {
            let cells = (0..200).map(usual).chain(pairs.iter().map(|pair| pair[side].into()));
            let lines = samples.iter().zip(cells).map(|(id, cell)| format!("{id} {cell}\n"));
            ("file".into(), format!("IID x\n{}", String::from_iter(lines)).into_bytes())
        };
        let recode = Some(("recode.txt".into(), recode.into()));
        let table = PhenotypeTable::new(vec![file(0), file(1)], recode, Vec::new()).unwrap();
        let (labels, mut codes) = table.labels_and_codes("x", &samples).unwrap();
        if let Ok(numbers) = table.numbers(&["x"], &samples) {
            let missing = numbers[0].iter().map(|number| number.is_nan());
            assert!(missing.eq(labels.iter().map(Option::is_none)), "{pairs:?}");
            codes = table.missing_codes("x", &samples).unwrap();
            assert_eq!(table.code_warnings(&samples).len(), codes.notices("x").count());
        }
        let labels = labels[200..].iter().map(|label| label.as_deref().unwrap_or("NA"));
        (Vec::from_iter(labels).join(" "), codes.notices("x").collect())
    }

    fn age(person: i32) -> String {
        (40 + person % 59).to_string()
    }

    fn change(person: i32) -> String {
        (person % 41 - 20).to_string()
    }

    fn centre(person: i32) -> String {
        format!("centre{}", person % 3)
    }

    #[test]
    fn a_code_does_not_replace_the_other_files_missing_value() {
        for (usual, pairs, expected) in [
            (age as fn(i32) -> String, &[["NA", "-999"]][..], "NA"),
            (age, &[["-999", "NA"], ["NA", "50"]], "NA 50"),
            (age, &[["NA", "99"]; 2], "NA NA"),
            (age, &[["NA", "7777777"]; 3], "NA NA NA"),
            (age, &[["NA", "999.9"]; 3], "NA NA NA"),
            (age, &[["NA", "997"], ["NA", "998"]].repeat(3), "NA NA NA NA NA NA"),
            (age, &[["NA", "-9"], ["NA", "50"]], "NA 50"),
            (|p| (p % 2).to_string(), &[["NA", "77"], ["NA", "99"]].repeat(3), "NA NA NA NA NA NA"),
            (change, &[["NA", "-9"]; 2], "NA NA"),
            (centre, &[["NA", "-999"], ["NA", "centre1"]], "NA centre1"),
        ] {
            let (labels, notices) = read(usual, pairs, "");
            assert_eq!(labels, expected, "{pairs:?}");
            assert!(notices.contains("missing") && !notices.contains("as a value"), "{notices}");
        }
    }

    #[test]
    fn either_file_may_still_give_a_true_value() {
        let batch = |person: i32| (person % 8 + 1).to_string();
        let plate = |person: i32| (person % 4 + 101).to_string();
        let later = [["NA", "105"], ["NA", "106"], ["NA", "107"]].repeat(3);
        let next = [["NA", "97"], ["NA", "98"], ["NA", "100"]].repeat(3);
        let sign = |person: i32| (person % 2 * 2 - 1).to_string();
        for (usual, pairs, recode, expected) in [
            (age as fn(i32) -> String, &[["NA", "99"], ["NA", "50"]][..], "", "99 50"),
            (age, &[["NA", "500"]], "", "500"),
            (age, &[["NA", "50"]; 3], "", "50 50 50"),
            (age, &[["NA", "-999"]], "x -999=-999", "-999"),
            (change, &[["NA", "-9"], ["NA", "4"]], "", "-9 4"),
            (batch, &[["NA", "9"]; 3], "", "9 9 9"),
            (batch, &[["NA", "20"]; 3], "", "20 20 20"),
            (plate, &later, "", "105 106 107 105 106 107 105 106 107"),
            (|p| (p % 4 + 93).to_string(), &next, "", "97 98 100 97 98 100 97 98 100"),
            (sign, &[["NA", "-1"]; 3], "", "-1 -1 -1"),
            (sign, &[["NA", "-1"]; 8], "x -1=-1", "-1 -1 -1 -1 -1 -1 -1 -1"),
        ] {
            assert_eq!(read(usual, pairs, recode), (expected.into(), String::new()));
        }
    }

    #[test]
    fn a_frequent_code_among_the_true_values_does_not_fill_a_missing_value() {
        let old = |person: i32| (60 + person % 50).to_string();
        let pairs = [&[["NA", "99"]; 10][..], &[["NA", "71"], ["NA", "100"]]].concat();
        let (labels, notices) = read(old, &pairs, "");
        assert_eq!(labels, "NA ".repeat(10) + "71 100");
        assert!(notices.contains("in two files"), "{notices}");
        assert_eq!(read(old, &pairs, "x 99=99").0, "99 ".repeat(10) + "71 100");

        // Ages that end at 99 pile up there, and a plate is no larger than the next.
        let capped = |person: i32| (60 + person % 50).min(99).to_string();
        let plates = [["NA", "99"], ["NA", "103"]].repeat(20);
        for (usual, pairs) in [(capped as fn(i32) -> String, &pairs), (old, &plates)] {
            assert!(!read(usual, pairs, "").0.contains("NA"));
        }
    }
}
