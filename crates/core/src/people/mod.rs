//! Finds the line of each genotyped sample in any file about people: phenotypes, sexes or offsets.
//!
//! A sample's id is its IID, or its FID, a tab and its IID where that IID repeats at the site.

pub mod ids;

use std::borrow::Cow;
use std::collections::HashMap;

use self::ids::{PersonId, plain_number, split_id};
use crate::SiteWarning;

/// The share of the genotyped samples that may lack a line without a warning.
const MAX_UNLISTED_SHARE: f64 = 0.05;
/// The same share, where as many lines name nobody. That points to ids that do not match.
const MAX_MISMATCHED_SHARE: f64 = 0.01;

/// The result of matching a list of samples to a file's lines.
pub struct Matches {
    /// Each sample's index among the file's lines.
    pub lines: Vec<Option<usize>>,
    /// Whether each sample was denied a line with its IID, because that names another family.
    pub has_other_family: Vec<bool>,
    /// The number of lines in the file.
    line_count: usize,
    /// The number of samples that match only as numbers, such as `0600` and `600`.
    renumbered: usize,
    /// The number of lines that name nobody, and whose id seems to have been rounded.
    rounded: usize,
}

/// A person's FID and IID, in the spelling in which they are compared.
type SpeltId<'a> = (Cow<'a, str>, Cow<'a, str>);

fn as_written<'a>((family, id): PersonId<'a>) -> SpeltId<'a> {
    (family.into(), id.into())
}

impl Matches {
    /// Matches `samples` to the lines that have these FIDs and IIDs.
    ///
    /// Each rule pairs those that the earlier rules left, and only where one sample and one line
    /// have the same key. `families` has each sample's FID, or is empty.
    pub fn new(lines: &[PersonId], samples: &[String], families: &[String]) -> Self {
        let people = (0..samples.len()).map(|index| split_id(&samples[index], families.get(index)));
        let people: Vec<_> = people.collect();
        let is_unique = |index: usize| !samples[index].contains('\t');
        let mut matches = Self {
            lines: vec![None; samples.len()],
            has_other_family: vec![false; samples.len()],
            line_count: lines.len(),
            renumbered: 0,
            rounded: 0,
        };

        let (own, listed) = (ids::families(&people), ids::families(lines));
        let families_of =
            |sample: usize, line: usize| Some([own[sample].as_deref()?, listed[line].as_deref()?]);
        let mut by_iid = Vec::new();
        let do_families_decide = own.iter().any(Option::is_some) && {
            let pairs =
                matches.candidates(|sample| Some(people[sample].1), |line| Some(lines[line].1));
            by_iid.extend(pairs.into_iter().filter_map(|(sample, line)| families_of(sample, line)));
            let repeated = ids::repeated_count(&people).max(ids::repeated_count(lines));
            ids::do_families_decide(by_iid.iter().map(|[one, other]| one == other), repeated)
        };
        let batches = ids::Batches::find(&by_iid);
        let differ = |sample, line| {
            do_families_decide && families_of(sample, line).is_some_and(|two| batches.differ(two))
        };

        matches.apply_rules(
            |at| as_written(people[at]),
            |at| as_written(lines[at]),
            is_unique,
            differ,
        );
        // Where some ids were rounded, one that looks round may have been rounded too.
        let has_rounded_id =
            |&(family, id): &PersonId| ids::is_rounded(family) || ids::is_rounded(id);
        let is_exact = !lines.iter().chain(&people).any(has_rounded_id);
        let as_numbers =
            |(family, id)| (plain_number(family, is_exact), plain_number(id, is_exact));
        matches.renumbered = matches.apply_rules(
            |at| as_numbers(people[at]),
            |at| as_numbers(lines[at]),
            is_unique,
            differ,
        );
        matches.rounded = matches.free_lines().filter(|&line| has_rounded_id(&lines[line])).count();
        for (has_other_family, line) in matches.has_other_family.iter_mut().zip(&matches.lines) {
            *has_other_family &= line.is_none();
        }
        matches
    }

    /// Applies every rule to one spelling of the ids, and returns how many samples that matched. It
    /// pairs no sample and line whose families `differ`.
    fn apply_rules<'a>(
        &mut self,
        sample: impl Fn(usize) -> SpeltId<'a>,
        line: impl Fn(usize) -> SpeltId<'a>,
        is_unique: impl Fn(usize) -> bool,
        differ: impl Fn(usize, usize) -> bool,
    ) -> usize {
        let (name, iid) = (|at| Some(sample(at).1), |at| line(at).1);
        let joined = |family: &str, id: &str| Some(Cow::from(format!("{family}_{id}")));
        let by_iid = self.candidates(|at| name(at).filter(|_| is_unique(at)), |at| Some(iid(at)));
        let mut count = self.pair(by_iid, &differ);
        count += self.pair(self.candidates(|at| Some(sample(at)), |at| Some(line(at))), &differ);
        // PLINK names the samples of a VCF `FID_IID`, where the FID is often the IID or zero.
        count += self.pair(self.candidates(name, |at| joined(&line(at).0, &iid(at))), |_, _| false);
        count += self.pair(self.candidates(name, |at| joined(&iid(at), &iid(at))), &differ);
        count + self.pair(self.candidates(name, |at| joined("0", &iid(at))), &differ)
    }

    fn free_lines(&self) -> impl Iterator<Item = usize> {
        let mut is_free = vec![true; self.line_count];
        self.lines.iter().flatten().for_each(|&line| is_free[line] = false);
        (0..self.line_count).filter(move |&line| is_free[line])
    }

    /// Returns the unmatched samples and lines that are alone in having one key.
    fn candidates<K: Eq + std::hash::Hash>(
        &self,
        sample_key: impl Fn(usize) -> Option<K>,
        line_key: impl Fn(usize) -> Option<K>,
    ) -> Vec<(usize, usize)> {
        let unmatched = (0..self.lines.len()).filter(|&sample| self.lines[sample].is_none());
        let samples = by_unique_key(unmatched, sample_key);
        if samples.is_empty() {
            return Vec::new();
        }
        let lines = by_unique_key(self.free_lines(), line_key);
        samples.iter().filter_map(|(key, &sample)| sample.zip(*lines.get(key)?)).collect()
    }

    /// Matches the `candidates` whose families do not `differ`, and returns their number.
    fn pair(
        &mut self,
        candidates: Vec<(usize, usize)>,
        differ: impl Fn(usize, usize) -> bool,
    ) -> usize {
        let (denied, pairs): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|&(sample, line)| differ(sample, line));
        denied.iter().for_each(|&(sample, _)| self.has_other_family[sample] = true);
        pairs.iter().for_each(|&(sample, line)| self.lines[sample] = Some(line));
        pairs.len()
    }

    /// Returns the warnings about the file, which `role` names, such as "phenotype file". Samples
    /// that are flagged in `withdrawn` need no line.
    pub fn warnings(&self, role: &str, withdrawn: &[bool]) -> Vec<SiteWarning> {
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
                 them equal, and look for prefixes, lost leading zeros, FID_IID names, repeated \
                 IIDs without an FID column, or a BGEN without its .sample file"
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
                 spreadsheet drops leading zeros or R writes 1e+05; they were matched so, but save \
                 them as text"
            );
            let detail = format!("{renumbered} ids");
            warnings.push(SiteWarning::new(&format!("numeric ids in the {role}"), verdict, detail));
        }
        let denied = self.has_other_family.iter().zip(withdrawn);
        let denied =
            denied.filter(|&(&is_denied, &has_withdrawn)| is_denied && !has_withdrawn).count();
        if denied > 0 {
            let verdict = format!(
                "its {role} has a genotyped person's IID under another FID, and that line was not \
                 used; correct the FID if it is the same person, and otherwise give the genotyped \
                 person a line of NA"
            );
            let detail = format!("{denied} people");
            warnings.push(SiteWarning::new(&format!("families in the {role}"), verdict, detail));
        }
        if self.rounded > 0 && unlisted > 0 {
            let verdict = format!(
                "sample ids in its {role} were rounded, as when a spreadsheet writes 1.23457E+11, \
                 so people are left out; write the file again with the ids as text"
            );
            let detail = format!("{} ids", self.rounded);
            warnings.push(SiteWarning::new(&format!("rounded ids in the {role}"), verdict, detail));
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
    fn families_tell_people_with_one_iid_apart() {
        let ids = [("f", "1"), ("g", "1"), ("other", "2"), ("f", "3"), ("g", "3")];
        let found = lines(&ids, &["g\t1", "f\t1", "2", "3"], &["g", "f", "f", "g"]);
        assert_eq!(found, [Some(1), Some(0), None, Some(4)]);
        assert_eq!(lines(&ids, &["3"], &[]), [None]);
        assert_eq!(lines(&[("", "1")], &["f\t1", "g\t1"], &[]), [None, None]);
    }

    #[test]
    fn an_iid_decides_alone_where_the_fids_name_no_families() {
        let (ids, all) = ([("f", "a"), ("f", "b"), ("07", "c")], [Some(0), Some(1), Some(2)]);
        for families in [["f", "f", "7"], ["f", "0", "c"], ["a", "b", "c"], ["plate"; 3]] {
            assert_eq!(lines(&ids, &["a", "b", "c"], &families), all, "{families:?}");
        }
        assert_eq!(lines(&ids, &["a", "b", "c"], &["f", "f", "g"]), [Some(0), Some(1), None]);
        // Family 3 is a family, although one of its members has that number too.
        let ids = [("3", "1"), ("2", "3")];
        assert_eq!(lines(&ids, &["1", "3"], &["3", "3"]), [Some(0), None]);
    }

    #[test]
    fn a_batch_with_one_fid_keeps_its_lines_beside_one_with_families() {
        let samples = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
        let named = ["1", "1", "2", "2", "3", "4", "5", "6", "7"];
        let mixed = ["1", "1", "2", "2", "3", "batch", "batch", "batch", "8"];
        let expected = Vec::from_iter((0..8).map(Some).chain([None]));
        for (listed, own) in [(named, mixed), (mixed, named)] {
            assert_eq!(
                lines(&Vec::from_iter(listed.into_iter().zip(samples)), &samples, &own),
                expected
            );
        }
    }

    #[test]
    fn scientific_notation_matches_unless_ids_were_rounded() {
        let ids =
            [("", "1e+05"), ("2e+05", "2e+05"), ("3e+05", "1"), ("", "12000000"), ("", "4e5")];
        let samples = ["100000", "200000_200000", "300000\t1", "1.2e+07", "400000"];
        assert_eq!(lines(&ids, &samples, &[]), [Some(0), Some(1), Some(2), Some(3), None]);
        let ids = [("", "1.23457E+11"), ("", "1.2E+11")];
        assert_eq!(lines(&ids, &["123457000000", "120000000000"], &[]), [None, None]);
    }

    #[test]
    fn joined_names_and_numbers_match_only_what_is_left_and_unambiguous() {
        let ids = [("f", "a"), ("f", "b"), ("", "600"), ("", "7"), ("", "8")];
        let found = lines(&ids, &["f_a", "b_b", "0600", "07", "7", "08", "008"], &[]);
        assert_eq!(found, [Some(0), Some(1), Some(2), None, Some(3), None, None]);
    }
}
