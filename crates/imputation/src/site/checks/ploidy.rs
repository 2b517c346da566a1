//! The test `ploidy` of an array: X needs each person's sex, and a male has one copy of it.

use cofit_genotypes::{ChromosomeKey, HAPLOID_X, Sex, chromosome_key};

use super::super::markers::{CallFile, ChromosomeMarkers, Fault};
use super::{ArrayChecks, FlaggedMarkers};
use crate::Error;
use crate::hmm::LANES;

/// A male fails if he has at least this many heterozygous calls, which allows for stray errors.
const MIN_HETEROZYGOTES: u32 = 3;
/// Those must also be over this share of his calls with the panel's minor allele, in percent.
const MAX_HETEROZYGOUS_PERCENT: u32 = 25;
/// The share of people, in percent, who may fail or be of unknown sex before the site loses X.
const MAX_DOUBTFUL_PERCENT: usize = 1;

impl ArrayChecks<'_> {
    /// Leaves X out if many people are of unknown sex, or are males with heterozygous calls there.
    /// If only a few are, it returns them.
    pub(super) fn check_ploidy(&mut self, sexes: &[Option<Sex>]) -> Result<Vec<usize>, Error> {
        let Some(x) = self.chromosomes.iter().find(|it| is_x(it)) else { return Ok(Vec::new()) };
        let (mut found, mut copies) = (FlaggedMarkers::default(), vec![[0; 3]; sexes.len()]);
        for marker in x.markers.iter().filter(|marker| HAPLOID_X.contains(&marker.position)) {
            let Some(variant) = marker.variant else { continue };
            found.add(&x.name, marker.position);
            let row =
                self.calls.read(marker.row, variant.swapped != (variant.panel_frequency > 0.5))?;
            for (person, counts) in copies.iter_mut().enumerate() {
                let minor = row[2 * person / LANES].alternate >> (2 * person % LANES) & 3;
                counts[minor.count_ones() as usize] += 1;
            }
        }
        let is_doubtful = |&person: &usize| match (sexes[person], copies[person]) {
            (Some(Sex::Male), [_, one, two]) => {
                one >= MIN_HETEROZYGOTES && 100 * one > MAX_HETEROZYGOUS_PERCENT * (one + two)
            }
            (sex, _) => sex.is_none(),
        };
        let doubtful = Vec::from_iter((0..sexes.len()).filter(is_doubtful));
        if found.count == 0 || doubtful.is_empty() {
            return Ok(Vec::new());
        }
        found.count = doubtful.len();
        let (cause, remedy) = match doubtful.iter().all(|&person| sexes[person].is_none()) {
            true => (
                "people of unknown sex",
                "name a table of IID and SEX with `sex = \"FILE\"`, or with --sex",
            ),
            false => (
                "males with heterozygous calls on X, such as `0|1`",
                "correct their sex, or write them as haploid or homozygous",
            ),
        };
        let are_few = 100 * doubtful.len() <= MAX_DOUBTFUL_PERCENT * sexes.len();
        let effect =
            if are_few { "those few people have no dosages on X" } else { "X was not imputed" };
        let verdict = format!(
            "its array has {cause}, so {effect}; the site should {remedy}, and impute again"
        );
        self.warn("array ploidy", &verdict, "such people, at markers", found);
        if are_few {
            return Ok(doubtful);
        }
        let on_x = self.chromosomes.iter_mut().filter(|it| is_x(it)).flat_map(|x| &mut x.markers);
        on_x.for_each(|marker| _ = marker.leave_out(Fault::Ploidy));
        Ok(Vec::new())
    }
}

fn is_x(chromosome: &ChromosomeMarkers) -> bool {
    chromosome_key(&chromosome.name) == ChromosomeKey::X
}

/// Makes every call of these `people` on X missing.
pub(super) fn remove_calls_on_x(
    chromosomes: &mut [ChromosomeMarkers],
    calls: &mut CallFile,
    people: &[usize],
) -> Result<(), Error> {
    let on_x = chromosomes.iter_mut().filter(|it| is_x(it)).flat_map(|x| &mut x.markers);
    for marker in on_x.filter(|marker| !people.is_empty() && marker.variant.is_some()) {
        let groups = calls.read(marker.row, false)?.into_iter();
        let mut row: Vec<_> = groups.map(|group| [group.reference, group.alternate]).collect();
        for person in people {
            row[2 * person / LANES] =
                row[2 * person / LANES].map(|set| set & !(3 << (2 * person % LANES)));
        }
        marker.row = calls.push_groups(&row)?;
    }
    Ok(())
}
