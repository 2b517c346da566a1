//! Finds the line of each genotyped sample in a phenotype file.
//!
//! A sample's id is its IID, or its FID, a tab and its IID where that IID repeats at the site.

use std::collections::HashMap;

use cofit_core::SiteWarning;

/// The share of the genotyped samples that may lack a line without a warning.
const MAX_UNLISTED_SHARE: f64 = 0.05;
/// The same share, where as many lines name nobody. That points to ids that do not match.
const MAX_MISMATCHED_SHARE: f64 = 0.01;

/// The result of matching a list of samples to a file's lines.
pub(crate) struct Matches {
    /// Each sample's index among the file's lines.
    pub lines: Vec<Option<usize>>,
    /// The number of lines in the file.
    line_count: usize,
    /// The number of samples that match only as numbers, such as `0600` and `600`.
    renumbered: usize,
}

/// Splits a sample's id into its FID and IID. `family` is its FID if the id has none.
pub(crate) fn split_id<'a>(id: &'a str, family: Option<&'a String>) -> (&'a str, &'a str) {
    id.split_once('\t').unwrap_or((family.map_or("", String::as_str), id))
}

/// Returns a numeric id as a spreadsheet would save it, or `None` for any other id.
pub(crate) fn as_number(id: &str) -> Option<&str> {
    let digits = id.strip_suffix(".0").unwrap_or(id);
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.trim_start_matches('0'))
}

impl Matches {
    /// Matches `samples` to the lines that have these FIDs and IIDs.
    ///
    /// Each rule pairs those that the earlier rules left, and only where one sample and one line
    /// have the same key. `families` has each sample's FID, or is empty.
    pub(crate) fn new(ids: &[(&str, &str)], samples: &[String], families: &[String]) -> Self {
        let sample = |index: usize| split_id(&samples[index], families.get(index));
        let joined = |(family, id)| Some(format!("{family}_{id}"));
        let name = |index: usize| Some(sample(index).1.to_owned());
        let is_unique = |index: &usize| !samples[*index].contains('\t');
        let unique_id = |index| Some(index).filter(is_unique).map(|index| sample(index).1);

        let (lines, line_count) = (vec![None; samples.len()], ids.len());
        let mut matches = Self { lines, line_count, renumbered: 0 };
        matches.pair(unique_id, |line| Some(ids[line].1));
        matches.pair(|index| Some(sample(index)), |line| Some(ids[line]));
        // PLINK names the samples of a VCF `FID_IID`, where the FID is often the IID or zero.
        matches.pair(name, |line| joined(ids[line]));
        matches.pair(name, |line| joined((ids[line].1, ids[line].1)));
        matches.pair(name, |line| joined(("0", ids[line].1)));
        matches.renumbered =
            matches.pair(|index| as_number(unique_id(index)?), |line| as_number(ids[line].1));
        matches
    }

    /// Applies one rule, and returns how many samples it matched.
    fn pair<K: Eq + std::hash::Hash>(
        &mut self,
        sample_key: impl Fn(usize) -> Option<K>,
        line_key: impl Fn(usize) -> Option<K>,
    ) -> usize {
        let mut is_free = vec![true; self.line_count];
        self.lines.iter().flatten().for_each(|&line| is_free[line] = false);
        let unmatched = (0..self.lines.len()).filter(|&sample| self.lines[sample].is_none());
        let samples = by_unique_key(unmatched, sample_key);
        let lines = by_unique_key((0..self.line_count).filter(|&line| is_free[line]), line_key);
        let pairs = samples.iter().filter_map(|(key, &sample)| sample.zip(*lines.get(key)?));
        pairs.map(|(sample, line)| self.lines[sample] = Some(line)).count()
    }

    /// Returns the warnings about the file, which `role` names, such as "phenotype file". Samples
    /// that are flagged in `withdrawn` need no line.
    pub(crate) fn warnings(&self, role: &str, withdrawn: &[bool]) -> Vec<SiteWarning> {
        let needed = self.lines.iter().zip(withdrawn).filter(|(_, has_withdrawn)| !**has_withdrawn);
        let unlisted = needed.filter(|(line, _)| line.is_none()).count();
        let unused = self.line_count - self.lines.iter().flatten().count();
        let (samples, renumbered) = (self.lines.len(), self.renumbered);
        let is_over = |count: usize, share: f64| count as f64 > share * samples as f64;
        let detail = format!(
            "{unlisted} of {samples} genotyped people have no line, and {unused} lines name nobody"
        );
        let mut warnings = Vec::new();
        if is_over(unlisted.min(unused), MAX_MISMATCHED_SHARE) {
            let verdict = format!(
                "sample ids in its {role} do not match its genotypes, so people are left out; make \
                 them equal, and look for prefixes, lost leading zeros, FID_IID names, or repeated \
                 IIDs without an FID column"
            );
            warnings.push(SiteWarning::new(&format!("ids in the {role}"), verdict, detail));
        } else if is_over(unlisted, MAX_UNLISTED_SHARE) {
            let verdict = format!(
                "its {role} has no line for many of its genotyped people, who are left out; check \
                 that the file is whole, and give those without data a line of NA"
            );
            warnings.push(SiteWarning::new(&format!("lines of the {role}"), verdict, detail));
        }
        if renumbered > 0 {
            let verdict = format!(
                "sample ids in its {role} match its genotypes only as numbers, as when a \
                 spreadsheet drops leading zeros; they were matched so, but save them as text"
            );
            let detail = format!("{renumbered} ids");
            warnings.push(SiteWarning::new(&format!("numeric ids in the {role}"), verdict, detail));
        }
        warnings
    }
}

/// Maps each key to the one index that has it, or to `None` if several do.
fn by_unique_key<K: Eq + std::hash::Hash>(
    indices: impl Iterator<Item = usize>,
    key: impl Fn(usize) -> Option<K>,
) -> HashMap<K, Option<usize>> {
    let mut map = HashMap::new();
    for (key, index) in indices.filter_map(|index| Some((key(index)?, index))) {
        map.entry(key).and_modify(|only| *only = None).or_insert(Some(index));
    }
    map
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(ids: &[(&str, &str)], samples: &[&str], families: &[&str]) -> Vec<Option<usize>> {
        let owned = |texts: &[&str]| texts.iter().map(|&text| text.into()).collect::<Vec<_>>();
        Matches::new(ids, &owned(samples), &owned(families)).lines
    }

    #[test]
    fn families_decide_only_where_an_iid_repeats() {
        let ids = [("f", "1"), ("g", "1"), ("other", "2"), ("f", "3"), ("g", "3")];
        let found = lines(&ids, &["g\t1", "f\t1", "2", "3"], &["g", "f", "f", "g"]);
        assert_eq!(found, [Some(1), Some(0), Some(2), Some(4)]);
        assert_eq!(lines(&ids, &["3"], &[]), [None]);
        assert_eq!(lines(&[("", "1")], &["f\t1", "g\t1"], &[]), [None, None]);
    }

    #[test]
    fn joined_names_and_numbers_match_only_what_is_left_and_unambiguous() {
        let ids = [("f", "a"), ("f", "b"), ("", "600"), ("", "7"), ("", "8")];
        let found = lines(&ids, &["f_a", "b_b", "0600", "07", "7", "08", "008"], &[]);
        assert_eq!(found, [Some(0), Some(1), Some(2), None, Some(3), None, None]);
    }
}
