//! Compares a column that records sex with the sexes that the genotypes or the sample files give.
//!
//! Those show which sex each of the column's labels stands for at this site. No coding is right in itself,
//! so the sites vote on each label. The votes also show which label each sex usually has.

use cofit_core::SiteWarning;
use cofit_phenotypes::{PhenotypeTable, has_levels};
use serde::{Deserialize, Serialize};

use crate::{Survey, XCalls};

/// The labels that are examined.
const LABELS: [&str; 11] = ["0", "1", "2", "M", "F", "m", "f", "male", "female", "Male", "Female"];
/// The number of expected heterozygous calls below which a person's sex is unknown.
const MIN_EXPECTED_CALLS: f32 = 5.0;
/// A male has at most the first share of the expected heterozygous calls, and a female at least the
/// second. These are near the limits of PLINK's `--check-sex`.
const MAX_MALE_HETEROZYGOSITY: f32 = 0.2;
const MIN_FEMALE_HETEROZYGOSITY: f32 = 0.4;
/// The number of people of known sex that a label needs.
const MIN_PEOPLE: u32 = 30;
/// The share of them that must have one sex for the label to stand for it.
const MIN_AGREEMENT: f64 = 0.7;

const WORDS_FOR_SEX: [&str; 4] = ["sex", "gender", "male", "female"];
/// The words beside which a name still means sex.
const QUALIFIERS: &str =
    "is genetic biological imputed inferred self reported submitted at birth code numeric f";

/// Returns the words of a column's name, in lower case.
pub(crate) fn words(name: &str) -> impl Iterator<Item = String> {
    let words = name.split(|letter: char| !letter.is_alphabetic());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
}

/// Returns whether a column may record sex, so that the sites should agree on its coding.
pub fn mentions_sex(name: &str) -> bool {
    words(name).any(|word| WORDS_FOR_SEX.contains(&&*word))
}

/// Returns whether a column's name says that it records sex, and nothing else.
pub fn is_sex_column(name: &str) -> bool {
    let is_known = |word: String| QUALIFIERS.split(' ').chain(WORDS_FOR_SEX).any(|it| it == word);
    mentions_sex(name) && words(name).all(is_known)
}

impl XCalls {
    /// Returns the observed heterozygous calls as a share of the expected, if there are enough.
    pub fn heterozygosity(self) -> Option<f32> {
        (self.expected >= MIN_EXPECTED_CALLS).then(|| self.observed / self.expected)
    }

    fn is_male(self) -> Option<bool> {
        let share = self.heterozygosity()?;
        let is_male = share <= MAX_MALE_HETEROZYGOSITY;
        (is_male || share >= MIN_FEMALE_HETEROZYGOSITY).then_some(is_male)
    }
}

impl Survey {
    /// Returns whether each sample's X shows a male. It is empty if the site has no calls on X.
    pub fn males(&self) -> Vec<Option<bool>> {
        self.x_calls.iter().map(|calls| calls.is_male()).collect()
    }
}

/// How one column's labels go with the known sexes at this site.
pub struct SexColumn {
    /// The column's name.
    pub name: String,
    /// For each of [`LABELS`], the numbers of females and of males.
    counts: [[u32; 2]; LABELS.len()],
}

impl SexColumn {
    /// Counts the `samples` who have not `withdrawn`, given which are `males`.
    /// A column that cannot be read has nobody.
    pub fn count(
        name: &str,
        table: &PhenotypeTable,
        samples: &[String],
        withdrawn: &[bool],
        males: &[Option<bool>],
    ) -> Self {
        let count = |has_label: Vec<f64>| {
            let mut counts = [0; 2];
            for (sample, (has, is_male)) in has_label.into_iter().zip(males).enumerate() {
                let is_counted = has == 1.0 && withdrawn.get(sample) != Some(&true);
                if let Some(is_male) = is_male.filter(|_| is_counted) {
                    counts[usize::from(is_male)] += 1;
                }
            }
            counts
        };
        let have_labels = has_levels(table, samples, name, LABELS).unwrap_or_default();
        Self { name: name.into(), counts: have_labels.map(count) }
    }

    /// Returns each label that anybody has, with its numbers of people whose X is female and male.
    pub fn labels(&self) -> impl Iterator<Item = (&'static str, [u32; 2])> {
        LABELS.into_iter().zip(self.counts).filter(|&(_, counts)| counts != [0, 0])
    }

    /// Returns the share of males among each label's people, if there are enough of them.
    fn male_shares(&self) -> [Option<f64>; LABELS.len()] {
        self.counts.map(|[female, male]| {
            (female + male >= MIN_PEOPLE).then(|| f64::from(male) / f64::from(female + male))
        })
    }

    /// Returns whether each label stands for males. The site abstains unless the labels go with the sexes. Two
    /// labels that both look female mean that X shows nothing, as when males' dosages are halved.
    pub(crate) fn coding(&self) -> SexCoding {
        let shares = self.male_shares();
        let sexes = shares.map(|share| share.and_then(usual_sex));
        let is_blind = sexes.iter().flatten().count() > 1 && !sexes.contains(&Some(true));
        SexCoding {
            is_male: sexes.map(|sex| sex.filter(|_| !is_blind)),
            is_used: shares.map(|share| share.is_some()),
        }
    }

    /// Returns a warning if the column has little to do with the X chromosomes.
    ///
    /// It reports an error only if the people of every label include many females. A female is homozygous by
    /// chance in a short or linked stretch of X, and then looks male, but a male never looks female.
    pub fn mismatch(&self) -> Option<SiteWarning> {
        // Beside 1 and 2, PLINK's 0 means that the sex is unknown.
        let shares = self.male_shares();
        let known = shares.iter().skip(usize::from(shares[2].is_some())).flatten();
        let sexes = Vec::from_iter(known.map(|&share| usual_sex(share)));
        sexes.contains(&None).then(|| {
            let cause = match sexes.len() > 1 && !sexes.contains(&Some(true)) {
                true => format!("so {}", cofit_core::DataError::ShuffledPeople.phrase()),
                false => "unless too few variants on X make its women look male".into(),
            };
            let verdict = format!(
                "its column {} disagrees with the X chromosomes of many people, {cause}; the site \
                 should check its sample ids and their order",
                self.name
            );
            SiteWarning::new("sex mismatch", verdict, self.describe())
        })
    }

    fn describe(&self) -> String {
        let describe = |(label, [female, male]): (_, [u32; 2])| {
            format!("{label} is {male} males and {female} females")
        };
        format!("by X, {}", self.labels().map(describe).collect::<Vec<_>>().join(", and "))
    }
}

/// Returns whether people with this share of males are mostly male, or `None` if they are mixed.
fn usual_sex(male_share: f64) -> Option<bool> {
    (male_share.max(1.0 - male_share) >= MIN_AGREEMENT).then_some(male_share > 0.5)
}

/// A site's vote on each of [`LABELS`] in one column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SexCoding {
    /// Whether the label stands for males, if it stands for one sex.
    is_male: [Option<bool>; LABELS.len()],
    /// Whether enough people of known sex have it.
    is_used: [bool; LABELS.len()],
}

/// For each of [`LABELS`], the numbers of sites at which it stands for females and for males.
pub(crate) type SexVotes = [[usize; 2]; LABELS.len()];

/// The way in which a site's coding of sex is outvoted.
pub(crate) struct OtherCoding {
    /// Whether a label stands for the other sex, and is not merely a rarer one.
    pub is_exchanged: bool,
}

impl SexCoding {
    /// Returns whether any label is known to stand for one sex.
    pub(crate) fn names_a_sex(&self) -> bool {
        self.is_male.iter().any(Option::is_some)
    }

    fn has_both_sexes(&self) -> bool {
        self.is_male.contains(&Some(false)) && self.is_male.contains(&Some(true))
    }

    /// Returns whether a column's labels part the sexes at half of the sites that use several. Otherwise it records
    /// something else, whose usual label goes with each cohort's usual sex.
    pub(crate) fn part_the_sexes<'a>(codings: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let parting = codings.clone().filter(|it| it.has_both_sexes()).count();
        let has_several = |it: &&Self| it.is_used.iter().filter(|&&is_used| is_used).count() > 1;
        parting > 0 && 2 * parting >= codings.filter(has_several).count()
    }

    pub(crate) fn tally<'a>(codings: impl Iterator<Item = &'a Self>) -> SexVotes {
        let mut totals = SexVotes::default();
        for (label, sex) in codings.flat_map(Self::votes) {
            totals[label][sex] += 1;
        }
        totals
    }

    /// Iterates over each label that stands for one sex, with 0 for females and 1 for males.
    fn votes(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..LABELS.len()).filter_map(|at| Some((at, usize::from(self.is_male[at]?))))
    }

    /// Returns whether some label stands for one sex here and for the other there.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        self.votes().any(|(label, sex)| other.is_male[label] == Some(sex == 0))
    }

    /// Says how this coding differs from one that at least as many sites have, if it does. `is_sex` says that
    /// the column records sex, and does not only mention it.
    pub(crate) fn difference(&self, totals: &SexVotes, is_sex: bool) -> Option<OtherCoding> {
        let Self { is_male, is_used } = self;
        // Where most people have one sex, any common label goes with it, as PLINK's 0 for an unknown sex does.
        let has_both_sexes = self.has_both_sexes();
        let loses_ties = |label| has_both_sexes && (label != 0 || !is_used[2]);
        let is_outvoted = |(label, sex): (usize, usize)| {
            totals[label][1 - sex] + usize::from(loses_ties(label)) > totals[label][sex]
        };
        if self.votes().any(is_outvoted) {
            return Some(OtherCoding { is_exchanged: true });
        }
        // In a column that only mentions sex, chance may decide which of its labels go with one.
        let is_rival = |&label: &usize| !is_used[label] || is_male[label].is_none() && is_sex;
        let has_rarer_label = |sex: usize| {
            let support = self.votes().filter(|it| it.1 == sex).map(|it| totals[it.0][sex]).max();
            let mut rivals = (0..LABELS.len()).filter(is_rival);
            support.is_some_and(|support| rivals.any(|label| totals[label][sex] >= support))
        };
        ((has_both_sexes || is_sex) && (0..2).any(has_rarer_label))
            .then_some(OtherCoding { is_exchanged: false })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which sites are named. Each has a hundred people with each of its labels, of whom so
    /// many are male.
    fn named(name: &str, sites: &[&[(usize, u32)]]) -> Vec<usize> {
        let columns = Vec::from_iter(sites.iter().map(|labels| {
            let mut column = SexColumn { name: name.into(), counts: Default::default() };
            labels.iter().for_each(|&(label, males)| column.counts[label] = [100 - males, males]);
            column.coding()
        }));
        let totals = SexCoding::tally(columns.iter());
        let is_named = |&at: &usize| columns[at].difference(&totals, is_sex_column(name)).is_some();
        (0..sites.len()).filter(is_named).collect()
    }

    #[test]
    fn women_who_look_male_are_no_proof_of_shuffled_people() {
        let is_error = |males: [u32; 2]| {
            let mut column = SexColumn { name: "sex".into(), counts: Default::default() };
            column.counts[1..3].copy_from_slice(&males.map(|males| [100 - males, males]));
            column.mismatch().map(|it| cofit_core::DataError::reported_by(&it.verdict).is_some())
        };
        assert_eq!([[100, 0], [100, 40], [50, 50]].map(is_error), [None, Some(false), Some(true)]);
    }

    #[test]
    fn a_site_is_named_unless_its_coding_is_the_commonest() {
        let (plink, biobank) = (&[(1, 100), (2, 0)][..], &[(0, 0), (1, 100)][..]);
        let reversed = &[(1, 0), (2, 100)][..];
        for odd in [biobank, reversed] {
            assert_eq!(named("sex", &[plink, odd, plink]), [1]);
            assert_eq!(named("sex", &[plink, odd, plink, odd]), [0, 1, 2, 3]);
        }
        assert_eq!(named("sex", &[biobank, &[(0, 50), (1, 100), (2, 0)], biobank]), [1]);
    }

    #[test]
    fn a_cohort_of_mostly_women_and_one_of_mostly_men_are_not_named() {
        let (nurses, veterans) =
            (&[(0, 15), (1, 100), (2, 0)][..], &[(0, 90), (1, 100), (2, 0)][..]);
        assert!(named("sex", &[nurses, veterans, &[(1, 100), (2, 0)]]).is_empty());
        let others = &[(0, 50), (1, 75)][..];
        assert!(named("same_sex", &[&[(0, 15)], &[(0, 90)], others, others]).is_empty());
    }

    #[test]
    fn unknown_sexes_single_sexes_and_other_columns_name_nobody() {
        let (plink, with_unknown) = (&[(1, 100), (2, 0)][..], &[(0, 20), (1, 100), (2, 0)][..]);
        assert!(named("sex", &[plink, with_unknown, with_unknown, &[(2, 0)]]).is_empty());
        assert!(named("sex_partners", &[&[(0, 29), (1, 35)], &[(0, 35), (1, 29)]]).is_empty());
    }
}
