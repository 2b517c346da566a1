//! Finds each person's sex, and runs the tests `ploidy`, `scale` and `haploid-gp`.
//!
//! They read evenly spaced records of X, Y and MT, which are the same in every shard.
//! `journal/input-contract.md` says what the thresholds were tried on.

use cofit_core::SiteWarning;
use rayon::prelude::*;

use super::tally::{PersonTally, REGIONS, Tallies, tally_file};
use super::{HaploidReading, Region, Regions};
use crate::formats::{Sex, SexTable};
use crate::import::matching::FileMatches;
use crate::import::samples::SampleUnion;
use crate::{
    Declarations, GenotypeFile, GenotypeFormat, HaploidScale, Import, ImportTest, InputError,
    Omission, SexSource,
};

/// A person seems halved with this many values near 1, and none higher.
const MIN_VALUES_OF_PERSON: u16 = 3;
/// The share of the haploid people, in percent, who may seem halved. Those few are missing.
const MAX_HALVED_PERCENT: usize = 1;
/// A whole file seems halved with this many values near 1, if they outnumber the higher ones.
const MIN_VALUES_OF_FILE: u64 = 10;

/// Counts the values of the haploid people whose DS has no known range.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::import) struct ScaleEvidence {
    pub near_one: u64,
    pub high: u64,
}

/// The outcome of one file's survey.
pub(in crate::import) struct HaploidSurvey {
    pub reading: HaploidReading,
    /// Why each of [`REGIONS`] is set aside, if it is.
    omissions: [Option<Omission>; 3],
    /// The faults that fail a test, each with its warning.
    pub failures: Vec<(HaploidFault, SiteWarning)>,
    /// The number of people who lose their dosages on X or Y because their sex is not known.
    pub people_without_sex: usize,
    /// Whether a few people lose their dosages in a region because those seem halved.
    pub has_halved_people: bool,
    pub scale: ScaleEvidence,
}

/// Surveys each of a site's files. A person whose file gives no sex has the one in another file.
pub(in crate::import) fn survey_files(
    import: &Import,
    files: &[GenotypeFile],
    samples: &SampleUnion,
    matches: &[FileMatches],
    regions: &Regions,
) -> Result<Vec<HaploidSurvey>, InputError> {
    let read = |(number, (file, matches)): (usize, (&GenotypeFile, &FileMatches))| {
        let tallies = tally_file(file, import.declared(number), &matches.sources, regions)?;
        Ok((own_sexes(file, import.declared(number), &tallies[0])?, tallies))
    };
    let read: Vec<_> = files.par_iter().zip(matches).enumerate().map(read).collect();
    let read = read.into_iter().collect::<Result<Vec<_>, InputError>>()?;
    let mut known = vec![None; samples.ids.len()];
    for (file, (sexes, _)) in read.iter().enumerate() {
        for (place, &sex) in samples.places_of(file).zip(sexes) {
            known[place] = known[place].or(sex);
        }
    }
    let judge = |(file, (own, tallies)): (usize, (Vec<Option<Sex>>, Tallies))| {
        let own = |person: usize| own.get(person).copied().flatten();
        let sexes = samples.places_of(file).enumerate().map(|(at, place)| own(at).or(known[place]));
        HaploidSurvey::judge(&files[file], import.declared(file), sexes.collect(), &tallies)
    };
    Ok(read.into_iter().enumerate().map(judge).collect())
}

/// Returns the sexes that a file states or its site declares, which may be none.
///
/// Ploidy gives them only if the site says so, because tools write some men as diploid beside others.
fn own_sexes(
    file: &GenotypeFile,
    declared: &Declarations,
    on_x: &[PersonTally],
) -> Result<Vec<Option<Sex>>, InputError> {
    let has_ploidy = !matches!(file.format, GenotypeFormat::Pgen | GenotypeFormat::Bed);
    let has_haploid = on_x.iter().any(|person| person.has_ploidy[1]);
    let by_ploidy = |person: &PersonTally| match person.has_ploidy {
        [_, true, _] => Some(Sex::Male),
        // plink2 also calls men `0/1`, so that says nothing about a DS beside a lone `.`.
        _ if has_haploid && person.has_lone_dot && !person.has_homozygous_call => None,
        [_, _, is_diploid] => is_diploid.then_some(Sex::Female),
    };
    Ok(match &declared.sex {
        Some(SexSource::File(path)) => {
            let sexes = SexTable::read(path)?.sexes_of(file.sample_ids(), file.family_ids());
            if sexes.iter().all(Option::is_none) {
                let problem = format!(
                    "gives the sex of nobody in {}; use that file's ids, and write 1 or M for a man \
                     and 2 or F for a woman",
                    file.paths[0].display()
                );
                return Err(InputError::new(path, problem));
            }
            sexes
        }
        Some(SexSource::Ploidy) if has_ploidy => on_x.iter().map(by_ploidy).collect(),
        _ => file.sexes.clone(),
    })
}

/// A finding that fails a test of ploidy or scale.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::import) enum HaploidFault {
    HaploidWoman,
    BothPloidies,
    HaploidGp,
    Halved,
    AboveOne,
}

impl HaploidFault {
    fn test(self) -> ImportTest {
        match self {
            Self::HaploidWoman | Self::BothPloidies => ImportTest::Ploidy,
            Self::HaploidGp => ImportTest::HaploidGp,
            Self::Halved | Self::AboveOne => ImportTest::Scale,
        }
    }

    fn warning(self, file: &GenotypeFile) -> SiteWarning {
        let finding = match self {
            Self::HaploidWoman => {
                "a woman has haploid calls on X; the site should correct the sexes"
            }
            Self::BothPloidies => {
                "haploid people's dosages have calls of both ploidies, as in merged batches or \
                 plink2's VCF of uncertain dosages; the site should use each batch's own file or the \
                 PGEN, or for plink2's unchanged VCF declare `haploid_ds = \"0-1\"` and `accept = \
                 [\"ploidy\"]`"
            }
            Self::HaploidGp => {
                "haploid dosages come from GP, whose two values plink2 reverses in a BCF; the site \
                 should export DS, or declare `accept = [\"haploid-gp\"]` if the file never was such \
                 a BCF"
            }
            Self::Halved => {
                "haploid people seem to be halved, with dosages of 1 where carriers should have 2; \
                 the site should check their sexes, write their calls as 1 or 1/1 and not 0/1, or \
                 declare `haploid_ds = \"0-1\"`, or `accept = [\"scale\"]` if the values are right"
            }
            Self::AboveOne => {
                "haploid people have a DS above 1; the site should check their sexes, or declare \
                 `haploid_ds = \"0-2\"` if every carrier has 2"
            }
        };
        let test = self.test();
        let verdict = format!(
            "X, Y and MT of a file were left out by the test `{test}`: {finding}, and import again"
        );
        SiteWarning::new(&test.to_string(), verdict, format!("in {}", file.paths[0].display()))
    }
}

impl HaploidSurvey {
    fn judge(
        file: &GenotypeFile,
        declared: &Declarations,
        sexes: Vec<Option<Sex>>,
        tallies: &Tallies,
    ) -> Self {
        let has_haploid_calls = tallies.iter().flatten().any(|person| person.is_haploid_beside_ds);
        let (mut faults, mut omissions, mut scale) =
            (Vec::new(), [None; 3], ScaleEvidence::default());
        let (mut people_without_sex, mut halved) = (0, Vec::new());
        for ((region, people), omission) in REGIONS.into_iter().zip(tallies).zip(&mut omissions) {
            let people = || people.iter().zip(&sexes);
            let with_ploidy = |ploidy| {
                people().filter(move |it| region.ploidy_of(*it.1) == ploidy).map(|it| it.0)
            };
            if region != Region::Mitochondrion {
                if sexes.iter().all(|&sex| region.ploidy_of(sex) == 0) {
                    *omission = people()
                        .any(|it| it.0.has_ploidy.contains(&true))
                        .then_some(Omission::UndeclaredSex);
                    continue;
                }
                let lost =
                    people().filter(|(it, sex)| sex.is_none() && it.has_ploidy.contains(&true));
                people_without_sex = lost.count().max(people_without_sex);
            }
            let any_haploid = |holds: &dyn Fn(&PersonTally) -> bool| with_ploidy(1).any(holds);
            let lacks_scale = declared.haploid_ds.is_none()
                && any_haploid(&|it| it.has_ds[0] || it.has_ds[2] && !has_haploid_calls);
            let is_doubled = !lacks_scale && declared.haploid_ds != Some(HaploidScale::ZeroToTwo);
            let exceeds_one = |it: &PersonTally| {
                it.has_ds_above_one[1] || it.has_ds_above_one[0] && !has_haploid_calls
            };
            let may_be_halved = |it: &&PersonTally| !it.has_ploidy[1] || !is_doubled;
            let are_halved = |order| seem_halved(with_ploidy(1).filter(may_be_halved), order);
            let found = [
                (HaploidFault::HaploidWoman, with_ploidy(2).any(|woman| woman.has_ploidy[1])),
                (HaploidFault::BothPloidies, has_haploid_calls && any_haploid(&|it| it.has_ds[2])),
                (HaploidFault::HaploidGp, any_haploid(&|it| it.has_haploid_gp)),
                (HaploidFault::AboveOne, is_doubled && any_haploid(&exceeds_one)),
                (HaploidFault::Halved, !lacks_scale && (0..2).any(are_halved)),
            ];
            faults.extend(found.into_iter().filter(|it| it.1).map(|it| it.0));
            if !lacks_scale && !declared.accepts(ImportTest::Scale) {
                let haploid = people().enumerate().filter(|(_, it)| region.ploidy_of(*it.1) == 1);
                let few = haploid.filter(|(_, (it, _))| {
                    may_be_halved(it) && (0..2).any(|order| seems_halved(it, order))
                });
                halved.extend(few.map(|(person, _)| (region, person)));
            }
            if lacks_scale {
                *omission = Some(Omission::UndeclaredScale);
                scale.near_one += with_ploidy(1).map(|it| u64::from(it.near_one)).sum::<u64>();
                scale.high += with_ploidy(1).map(|it| u64::from(it.high[0])).sum::<u64>();
            }
        }
        // A dosage above 2 is impossible, so that fault cannot be waived.
        faults.retain(|&fault| fault == HaploidFault::AboveOne || !declared.accepts(fault.test()));
        faults.sort_by_key(|fault| fault.test());
        faults.dedup_by_key(|fault| fault.test());
        let is_stopped = !faults.is_empty();
        Self {
            has_halved_people: !is_stopped && !halved.is_empty(),
            reading: HaploidReading {
                halved,
                has_haploid_calls,
                is_stopped,
                ..HaploidReading::new(declared, sexes)
            },
            omissions: if is_stopped { [Some(Omission::DoubtfulPloidy); 3] } else { omissions },
            failures: faults.into_iter().map(|fault| (fault, fault.warning(file))).collect(),
            people_without_sex,
            scale,
        }
    }

    /// Returns why the file's records in a `region` are set aside, if they are.
    pub(in crate::import) fn omission(&self, region: Region) -> Option<Omission> {
        let region = if region == Region::EndsOfX { Region::X } else { region };
        self.omissions[REGIONS.iter().position(|&surveyed| surveyed == region)?]
    }
}

fn seems_halved(person: &PersonTally, order: usize) -> bool {
    person.near_one >= MIN_VALUES_OF_PERSON && person.high[order] == 0
}

/// Runs the test `scale` on `haploid` people whose dosages are taken as they are.
fn seem_halved<'a>(haploid: impl Iterator<Item = &'a PersonTally>, order: usize) -> bool {
    let (mut people, mut halved, mut near_one, mut above_one) = (0, 0, 0, 0);
    for person in haploid {
        people += 1;
        halved += usize::from(seems_halved(person, order));
        near_one += u64::from(person.near_one);
        above_one += u64::from(person.above_one[order]);
    }
    100 * halved > MAX_HALVED_PERCENT * people || near_one >= MIN_VALUES_OF_FILE.max(above_one + 1)
}
