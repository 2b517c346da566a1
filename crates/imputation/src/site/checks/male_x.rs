//! Finds males whose X chromosome is written as a diploid with REF on the other copy, as in `0|1`.

use cofit_genotypes::{ChromosomeKey, HAPLOID_X, chromosome_key};

use super::super::markers::Fault;
use super::{ArrayChecks, FlaggedMarkers};
use crate::Error;
use crate::hmm::LANES;

/// Nobody who really has two copies has this many heterozygous calls and no homozygous ALT.
const CONCLUSIVE_HETEROZYGOTES: u32 = 200;
/// With this many, it is a sign if they all have ALT on the same copy.
const SUGGESTIVE_HETEROZYGOTES: u32 = 10;
/// The share of people, in percent, who may show that sign by chance on a short stretch.
const MAX_SUGGESTIVE_PERCENT: usize = 10;

impl ArrayChecks<'_> {
    /// Leaves X out if many people are often heterozygous there, and never homozygous for ALT.
    pub(super) fn check_males_on_x(&mut self) -> Result<(), Error> {
        let on_x = self.chromosomes.iter().find(|c| chromosome_key(&c.name) == ChromosomeKey::X);
        let Some(x) = on_x else { return Ok(()) };
        let mut markers: Vec<_> = x.markers.iter().filter(|m| m.variant.is_some()).collect();
        if markers.iter().any(|marker| HAPLOID_X.contains(&marker.position)) {
            markers.retain(|marker| HAPLOID_X.contains(&marker.position));
        }
        // Each person's numbers of calls without ALT, with it on either copy, and with it on both.
        let mut counts = vec![[0_u32; 4]; self.calls.people];
        for marker in &markers {
            for (people, group) in
                counts.chunks_mut(LANES / 2).zip(self.calls.read(marker.row, false)?)
            {
                for (lane, person) in people.iter_mut().enumerate() {
                    person[usize::from(group.alternate >> (2 * lane) & 3)] += 1;
                }
            }
        }
        let (mut conclusive, mut suggestive) = (0, 0);
        for [_, first, second, _] in counts.into_iter().filter(|counts| counts[3] == 0) {
            conclusive += usize::from(first + second >= CONCLUSIVE_HETEROZYGOTES);
            suggestive +=
                usize::from(first + second >= SUGGESTIVE_HETEROZYGOTES && first.min(second) == 0);
        }
        if conclusive > 0
            || (suggestive >= 3 && 100 * suggestive > MAX_SUGGESTIVE_PERCENT * self.calls.people)
        {
            let verdict = "its males' dosages on chromosome X seem to be halved, because its array \
                           gives them a second copy that always has REF, as in `0|1`, so X was \
                           not imputed; the site should write males as haploid or homozygous, and \
                           impute again";
            let mut found = FlaggedMarkers::default();
            found.add(&x.name, markers[0].position);
            let found = FlaggedMarkers { count: suggestive.max(conclusive), ..found };
            self.warn("array ploidy", verdict, "people have such calls", found);
            let on_x =
                self.chromosomes.iter_mut().filter(|c| chromosome_key(&c.name) == ChromosomeKey::X);
            on_x.flat_map(|x| &mut x.markers).for_each(|m| _ = m.leave_out(Fault::HalvedMales));
        }
        Ok(())
    }
}
