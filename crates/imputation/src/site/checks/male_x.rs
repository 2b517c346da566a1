//! Finds males whose X chromosome is written as a diploid with REF on the other copy, as in `0|1`.

use cofit_genotypes::{ChromosomeKey, HAPLOID_X, chromosome_key};

use super::super::markers::{CallFile, ChromosomeMarkers, Fault};
use super::{ArrayChecks, FlaggedMarkers};
use crate::Error;
use crate::hmm::LANES;

/// Nobody who really has two copies has this many heterozygous calls and no homozygous ALT.
const CONCLUSIVE_HETEROZYGOTES: u32 = 200;
/// With this many, it is a sign if they all have ALT on the same copy.
const SUGGESTIVE_HETEROZYGOTES: u32 = 10;
/// The share of people, in percent, who may show that sign by chance on a short stretch.
const MAX_SUGGESTIVE_PERCENT: usize = 10;
/// With fewer markers, only the file's ALT is counted. A short stretch has few haplotypes, so each
/// further order of the alleles makes more women look like halved males.
const MIN_MARKERS_FOR_PANELS_ALT: usize = 200;
/// The fewest people, and the share in percent, from which the whole site loses X, as in an import.
const MANY_PEOPLE: (usize, usize) = (5, 1);

impl ArrayChecks<'_> {
    /// Leaves X out if many people are often heterozygous there, and never homozygous for ALT.
    ///
    /// If only a few people are, it returns them.
    pub(super) fn check_males_on_x(&mut self) -> Result<Vec<usize>, Error> {
        let on_x = self.chromosomes.iter().find(|c| chromosome_key(&c.name) == ChromosomeKey::X);
        let Some(x) = on_x else { return Ok(Vec::new()) };
        let mut markers: Vec<_> = x.markers.iter().filter(|m| m.variant.is_some()).collect();
        if markers.iter().any(|marker| HAPLOID_X.contains(&marker.position)) {
            markers.retain(|marker| HAPLOID_X.contains(&marker.position));
        }
        // Each person's numbers of calls without ALT, with it on either copy, and with it on both.
        // The genome's REF may be the file's or the panel's, as in a file with the major allele first.
        let mut counts = vec![[[0_u32; 4]; 2]; self.calls.people];
        for marker in &markers {
            let is_swapped = marker.variant.is_some_and(|variant| variant.swapped);
            for (people, group) in
                counts.chunks_mut(LANES / 2).zip(self.calls.read(marker.row, false)?)
            {
                let of_panel = if is_swapped { group.reference } else { group.alternate };
                for (lane, person) in people.iter_mut().enumerate() {
                    for (calls, with_alt) in person.iter_mut().zip([group.alternate, of_panel]) {
                        calls[usize::from(with_alt >> (2 * lane) & 3)] += 1;
                    }
                }
            }
        }
        let (mut is_conclusive, mut suggestive, mut suspects) = (false, 0, Vec::new());
        let orders = 1 + usize::from(markers.len() >= MIN_MARKERS_FOR_PANELS_ALT);
        for (person, by_order) in counts.into_iter().enumerate() {
            let (mut is_suspect, mut has_one_copy) = (false, false);
            for [_, first, second, both] in by_order.into_iter().take(orders) {
                if both == 0 && first + second >= SUGGESTIVE_HETEROZYGOTES {
                    is_conclusive |= first + second >= CONCLUSIVE_HETEROZYGOTES;
                    has_one_copy |= first.min(second) == 0;
                    is_suspect = true;
                }
            }
            suggestive += usize::from(has_one_copy);
            suspects.extend(is_suspect.then_some(person));
        }
        let is_suggested =
            suggestive >= 3 && 100 * suggestive > MAX_SUGGESTIVE_PERCENT * self.calls.people;
        if !is_conclusive && !is_suggested {
            return Ok(Vec::new());
        }
        let mut found = FlaggedMarkers::default();
        found.add(&x.name, markers[0].position);
        found.count = if is_conclusive { suspects.len() } else { suggestive };
        if is_suggested
            || (found.count >= MANY_PEOPLE.0
                && 100 * found.count > MANY_PEOPLE.1 * self.calls.people)
        {
            let verdict = "its males' dosages on chromosome X seem to be halved, because its array \
                           gives them a second copy that always has REF, as in `0|1`, so X was \
                           not imputed; the site should write males as haploid or homozygous, and \
                           impute again";
            self.warn("array ploidy", verdict, "people have such calls", found);
            let on_x =
                self.chromosomes.iter_mut().filter(|c| chromosome_key(&c.name) == ChromosomeKey::X);
            on_x.flat_map(|x| &mut x.markers).for_each(|m| _ = m.leave_out(Fault::HalvedMales));
            return Ok(Vec::new());
        }
        let verdict = "a few of its people seem to be males whose second copy of chromosome X always \
                       has REF, as in `0|1`, so their calls there were treated as missing; the site \
                       should write males as haploid or homozygous, and impute again";
        self.warn("array calls on X", verdict, "people have such calls", found);
        Ok(suspects)
    }
}

/// Makes every call of these `people` on X missing.
pub(super) fn remove_calls_on_x(
    chromosomes: &mut [ChromosomeMarkers],
    calls: &mut CallFile,
    people: &[usize],
) -> Result<(), Error> {
    let on_x = chromosomes.iter_mut().filter(|c| chromosome_key(&c.name) == ChromosomeKey::X);
    for marker in
        on_x.flat_map(|x| &mut x.markers).filter(|m| !people.is_empty() && m.variant.is_some())
    {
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
