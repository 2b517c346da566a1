//! Finds halved males on X by comparing the sexes that a site's phenotypes record.
//!
//! Sound males and females have the same mean dosage. Males who are written `0/1` have half of it,
//! and are heterozygous where sound males never are. The test compares people's totals over the
//! variants, so it holds however tightly those are linked, and needs no knowledge of the sex's coding.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cofit_phenotypes::{PhenotypeTable, labels_in};

/// The words that the name of a column for sex may have. A trait such as `female_infertility` can
/// really depend on X.
const WORDS: &str = "sex gender male female is self reported genetic inferred submitted at birth \
    biological biologic bio assigned recorded registered registry legal natal chromosomal genotypic \
    genotyped imputed clinical participant patient subject sample of code coded num numeric binary mf";
/// The labels that stand for no sex. Such people may be women of another ancestry than the rest.
const NO_SEX: &str = "0 3 9 -1 -9 u unk unknown o other ambiguous undetermined unspecified missing";
/// The fewest people with a label, and with another, and the fewest calls of each at a variant.
const MIN_PEOPLE: usize = 10;
/// The standard deviations by which the males' total must fall short. Chance gives 3 in 10 million.
const MIN_SHORTFALL: f64 = 5.0;
/// The males' dosages may be at most this share of the others'. Halving gives 0.5.
const MAX_RATIO: f64 = 0.7;
/// The males' homozygous calls per heterozygous one, which wrong labels and imputation give.
const MAX_HOMOZYGOUS: f64 = 0.2;
/// Where a label may stand for no sex, women would have had at least this many homozygous calls
/// under Hardy-Weinberg equilibrium, and its people may have this share of them. Both are choices.
const MIN_LACK_OF_HOMOZYGOTES: (f64, f64) = (10.0, 0.1);

/// Compares the people of each sex with those of the other.
pub struct SexComparison(Vec<Group>);

struct Group {
    column: String,
    /// For each person, 1 with the label, 0 with that of the other sex, and NaN if unknown or withdrawn.
    has_label: Vec<f64>,
    /// Whether the label may be a non-answer, of women who have another ancestry than the rest.
    may_be_no_sex: bool,
    /// The halved allele may be the list's ALT, its REF, or whichever is rarer.
    by_allele: [Totals; 3],
}

#[derive(Clone, Default)]
struct Totals {
    /// Each person's sum of dosages less the variants' means.
    scores: Vec<f64>,
    /// The labelled people's sum of dosages, and what the others' means would give.
    observed: f64,
    expected: f64,
    /// The homozygous calls that the labelled people's frequencies would give in women.
    homozygous_if_female: f64,
    /// The heterozygous and homozygous calls of the others, and of the labelled people.
    calls: [[f64; 2]; 2],
}

impl SexComparison {
    /// Prepares the comparison for those of `columns` that record sex, or returns `None` if none
    /// has two sexes among the `samples` who have not `withdrawn`.
    pub fn new(
        columns: &[String],
        table: &PhenotypeTable,
        samples: &[String],
        withdrawn: &[bool],
    ) -> Option<Self> {
        let mut groups = Vec::new();
        for column in columns.iter().filter(|name| records_only_sex(name)) {
            let mut labels = labels_in(table, samples, column).unwrap_or_default();
            let gone = labels.iter_mut().zip(withdrawn).filter(|(_, is_gone)| **is_gone);
            gone.for_each(|(label, _)| *label = None);
            groups.extend(Group::of_sexes(column, &labels));
        }
        (!groups.is_empty()).then_some(Self(groups))
    }

    /// Returns a digest of whom this compares with whom.
    pub fn digest(&self) -> cofit_core::Digest {
        let labels =
            Vec::from_iter(self.0.iter().map(|group| (&group.has_label, group.may_be_no_sex)));
        cofit_core::Digest::of("cofit sexes", &labels)
    }

    /// Adds every sample's dosage of a variant on the haploid part of X, with NaN for a missing call.
    pub fn add(&mut self, dosages: &[f64]) {
        self.0.iter_mut().for_each(|group| group.add(dosages));
    }

    /// Returns a column by which the males are halved, if there is one.
    pub fn shows_halved_males(&self) -> Option<&str> {
        self.0.iter().find(|group| group.is_halved()).map(|group| &*group.column)
    }
}

fn records_only_sex(name: &str) -> bool {
    fn is_of_words(letters: &str) -> bool {
        letters.is_empty()
            || WORDS.split(' ').any(|word| letters.strip_prefix(word).is_some_and(is_of_words))
    }
    let letters = name.to_lowercase().replace(|c: char| !c.is_alphabetic(), "");
    ["sex", "gender", "male"].iter().any(|word| letters.contains(word)) && is_of_words(&letters)
}

/// Gives the usual spellings of a sex one form.
fn plain_label(label: &str) -> String {
    match &*label.to_lowercase() {
        "male" | "man" => "m".into(),
        "female" | "woman" => "f".into(),
        other => other.into(),
    }
}

impl Group {
    /// Returns a group for each label that may mean male, against the label of the other sex. The two
    /// commonest labels are always compared, whatever they say.
    fn of_sexes(column: &str, labels: &[Option<String>]) -> Vec<Self> {
        let labels = Vec::from_iter(labels.iter().map(|label| label.as_deref().map(plain_label)));
        let mut counts = BTreeMap::<&str, usize>::new();
        labels.iter().flatten().for_each(|label| *counts.entry(label).or_default() += 1);
        let count = |label| counts.get(label).copied().unwrap_or(0);
        let mut commonest = Vec::from_iter(counts.keys().copied());
        commonest.sort_by_key(|&label| Reverse(count(label)));
        let mut pairs = Vec::new();
        if count("1") >= MIN_PEOPLE {
            // PLINK's 0 is an unknown sex, so 0 is never compared with 2.
            pairs.push(["1", "2"]);
            pairs.extend((count("0") > count("2")).then_some(["0", "1"]));
            // Beside 0 or 2, -1 is an unknown sex.
            pairs.extend((count("0").max(count("2")) < MIN_PEOPLE).then_some(["-1", "1"]));
        } else {
            let mut sexes = commonest.clone();
            sexes.retain(|label| count(label) >= MIN_PEOPLE);
            sexes.retain(|label| !NO_SEX.split(' ').any(|unknown| unknown == *label));
            // The other sex is a letter too, in any language. A word beside women may be a non-answer.
            // Beside men it does no harm if it is one, since sound males are not heterozygous.
            let is_letter = |label: &&str| label.chars().count() == 1;
            let letters = sexes.iter().copied().filter(is_letter).count();
            if sexes.contains(&"f") || (sexes.contains(&"m") && letters > 1) {
                sexes.retain(is_letter);
            }
            pairs.extend(sexes.first_chunk::<2>());
        }
        let group = |[male, female]: [&str; 2]| {
            let side = |label: &Option<String>| match label.as_deref() {
                Some(label) if label == male || label == female => f64::from(label == male),
                _ => f64::NAN,
            };
            Self::new(column, labels.iter().map(side).collect())
        };
        let both_ways = |[a, b]: [_; 2]| [[a, b], [b, a]];
        let pairs = Vec::from_iter(pairs.into_iter().flat_map(both_ways));
        // Where the labels do not say which are the sexes, any of three may be a word for unknown.
        let are_named = count("1") >= MIN_PEOPLE || count("f") >= MIN_PEOPLE;
        let places = [[0, 1], [0, 2], [1, 2]].into_iter().take(if are_named { 1 } else { 3 });
        let others = places.filter_map(|[a, b]| Some([*commonest.get(a)?, *commonest.get(b)?]));
        let others = others.filter(|pair| !pairs.contains(pair));
        let others = others.flat_map(both_ways).filter_map(group);
        let others = others.map(|group| Self { may_be_no_sex: true, ..group });
        pairs.iter().copied().filter_map(group).chain(others).collect()
    }

    fn new(column: &str, has_label: Vec<f64>) -> Option<Self> {
        let count = |value| has_label.iter().filter(|&&has| has == value).count();
        (count(0.0).min(count(1.0)) >= MIN_PEOPLE).then(|| {
            let totals = Totals { scores: vec![0.0; has_label.len()], ..Totals::default() };
            let by_allele = std::array::from_fn(|_| totals.clone());
            Self { column: column.into(), has_label, may_be_no_sex: false, by_allele }
        })
    }

    fn add(&mut self, dosages: &[f64]) {
        let known = (self.has_label.iter().zip(dosages).enumerate())
            .filter(|(_, (has, dosage))| !has.is_nan() && !dosage.is_nan())
            .map(|(person, (&has, &dosage))| (person, usize::from(has == 1.0), dosage));
        let (mut counts, mut sums) = ([0.0_f64; 2], [0.0; 2]);
        for (_, side, dosage) in known.clone() {
            counts[side] += 1.0;
            sums[side] += dosage;
        }
        if counts[0].min(counts[1]) < MIN_PEOPLE as f64 {
            return;
        }
        let mean = (sums[0] + sums[1]) / (counts[0] + counts[1]);
        for (totals, is_swapped) in self.by_allele.iter_mut().zip([false, true, mean > 1.0]) {
            let copies = |dosage: f64| if is_swapped { 2.0 - dosage } else { dosage };
            totals.observed += counts[1] * copies(sums[1] / counts[1]);
            totals.expected += counts[1] * copies(sums[0] / counts[0]);
            totals.homozygous_if_female += counts[1] * (copies(sums[1] / counts[1]) / 2.0).powi(2);
            for (person, side, dosage) in known.clone() {
                totals.scores[person] += copies(dosage) - copies(mean);
                totals.calls[side][0] += f64::from((dosage - 1.0).abs() <= 0.1);
                totals.calls[side][1] += f64::from(copies(dosage) > 1.25);
            }
        }
    }

    fn is_halved(&self) -> bool {
        self.by_allele.iter().any(|totals| {
            let scores = self.has_label.iter().zip(&totals.scores).filter(|(has, _)| !has.is_nan());
            let (mut people, mut labelled, mut total, mut squares) = (0.0, 0.0, 0.0, 0.0);
            for (has, score) in scores {
                (people, labelled) = (people + 1.0, labelled + has);
                (total, squares) = (total + has * score, squares + score * score);
            }
            // The variance of the total if the labels were shuffled.
            let variance = squares * labelled * (people - labelled) / (people * (people - 1.0));
            let [others, [heterozygous, homozygous]] = totals.calls;
            // Sound males are not heterozygous, so sound data fail on one side or the other, even
            // if the sexes come from different populations.
            let are_both_diploid = others[0] >= f64::max(MIN_PEOPLE as f64, 0.5 * others[1])
                && heterozygous >= f64::max(MIN_PEOPLE as f64, 0.5 * totals.observed);
            let (least, share) = MIN_LACK_OF_HOMOZYGOTES;
            let cannot_be_women = totals.homozygous_if_female >= least
                && homozygous <= share * totals.homozygous_if_female;
            are_both_diploid
                && (cannot_be_women || !self.may_be_no_sex)
                && homozygous <= MAX_HOMOZYGOUS * heterozygous
                && totals.observed <= MAX_RATIO * totals.expected
                && -total >= MIN_SHORTFALL * f64::sqrt(variance)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges 600 people, of whom every `step`th is male and has `scale` times his one copy. Each
    /// variant is repeated, as if in perfect linkage, and every second may count the other allele.
    fn is_flagged(seed: u64, step: usize, scale: f64, shape: (usize, f64), swaps: bool) -> bool {
        let mut state = seed;
        let mut allele = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            f64::from(((state >> 33) as f64) < shape.1 * 2_f64.powi(31))
        };
        let group =
            |sex| Group::new("sex", (0..600).map(|p| f64::from((p % step == 0) == sex)).collect());
        let mut comparison = SexComparison([true, false].into_iter().filter_map(group).collect());
        for variant in 0..shape.0 {
            let draw = |p| if p % step == 0 { scale * allele() } else { allele() + allele() };
            let count = |d| if swaps && variant % 2 == 0 { 2.0 - d } else { d };
            let dosages: Vec<_> = (0..600).map(draw).map(count).collect();
            (0..2).for_each(|_| comparison.add(&dosages));
        }
        comparison.shows_halved_males().is_some()
    }

    #[test]
    fn few_or_rare_variants_show_halved_males_and_never_sound_ones() {
        for seed in 0..5 {
            for (step, shape) in [(2, (4, 0.3)), (2, (60, 0.01)), (10, (20, 0.2))] {
                for swaps in [false, true] {
                    assert!(is_flagged(seed, step, 1.0, shape, swaps), "{seed} {step} {shape:?}");
                    assert!(!is_flagged(seed, step, 2.0, shape, swaps), "{seed} {step} {shape:?}");
                }
            }
        }
    }

    /// Judges 600 people on 20 variants. `person` gives a label, and a dosage from a uniform number.
    fn is_flagged_with(person: impl Fn(usize, f64) -> (&'static str, f64)) -> bool {
        let labels = Vec::from_iter((0..600).map(|p| Some(person(p, 0.0).0.to_owned())));
        let mut comparison = SexComparison(Group::of_sexes("sex", &labels));
        for variant in 0..20 {
            let uniform = |p: usize| ((p / 2 * 37 + variant * 11) % 100) as f64 / 100.0;
            comparison.add(&Vec::from_iter((0..600).map(|p| person(p, uniform(p)).1)));
        }
        comparison.shows_halved_males().is_some()
    }

    fn female(uniform: f64) -> f64 {
        f64::from(uniform < 0.51) + f64::from(uniform < 0.09)
    }

    #[test]
    fn any_two_labels_show_halved_males() {
        let numbers = [["1", "2"], ["1", "0"], ["0", "1"], ["1", "-1"], ["-1", "1"]];
        let words = [["MALE", "FEMALE"], ["Homme", "Femme"], ["H", "F"], ["M", "W"]];
        let mixed = [["Man", "Kvinna"], ["man", "vrouw"], ["M", "Kvinna"], ["Homme", "F"]];
        let like_unknown = [["Mann", "female"], ["U", "D"], ["0", "2"]];
        for labels in numbers.into_iter().chain(words).chain(mixed).chain(like_unknown) {
            for (copies, is_halved) in [(1.0, true), (2.0, false)] {
                let dosages = |u| [copies * f64::from(u < 0.3), female(u)];
                let is_flagged = is_flagged_with(|p, u| (labels[p % 2], dosages(u)[p % 2]));
                assert_eq!(is_flagged, is_halved, "{labels:?}");
            }
        }
    }

    #[test]
    fn a_common_word_for_unknown_does_not_hide_halved_males() {
        for (copies, is_halved) in [(1.0, true), (2.0, false)] {
            let label = |p: usize| if p < 360 { ["Man", "Kvinna"][p % 2] } else { "Okänd" };
            let dosages = |u| [copies * f64::from(u < 0.3), female(u)];
            assert_eq!(is_flagged_with(|p, u| (label(p), dosages(u)[p % 2])), is_halved);
        }
    }

    #[test]
    fn women_of_unknown_sex_and_another_ancestry_are_not_taken_for_males() {
        for labels in [
            ["1", "2", "0"],
            ["M", "F", "unknown"],
            ["2", "2", "0"],
            ["F", "f", "U"],
            ["female", "F", "declined"],
            ["1", "2", "-1"],
        ] {
            let has_males = plain_label(labels[0]) != plain_label(labels[1]);
            assert!(!is_flagged_with(|p, u| match p % 2 {
                0 if has_males => (labels[0], 2.0 * f64::from(u < 0.3)),
                1 if p < 200 => (labels[2], f64::from(u < 0.1)),
                sex => (labels[sex], female(u)),
            }));
        }
    }

    #[test]
    fn many_women_who_gave_no_answer_are_cleared_by_their_homozygotes() {
        let of_other_ancestry = |u| f64::from(u < 0.28) + f64::from(u < 0.02);
        assert!(!is_flagged_with(|p, u| match p % 2 {
            0 => ("declined", of_other_ancestry(u)),
            _ => ("female", female(u)),
        }));
    }

    #[test]
    fn halved_males_are_found_although_imputation_made_some_homozygous() {
        let dosages = |u| [f64::from(u < 0.3) + f64::from(u < 0.04), female(u)];
        for labels in [["1", "2"], ["0", "1"], ["-1", "1"], ["Man", "Kvinna"]] {
            assert!(is_flagged_with(|p, u| (labels[p % 2], dosages(u)[p % 2])), "{labels:?}");
        }
    }

    #[test]
    fn a_trait_of_one_sex_is_no_column_for_sex() {
        let names = ["Sex", "is_male", "genetic.sex", "biological_sex", "SexAtBirth"];
        assert!(names.into_iter().all(records_only_sex));
        assert!(!["female_infertility", "reported"].into_iter().any(records_only_sex));
    }
}
