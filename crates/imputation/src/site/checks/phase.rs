//! Finds genotypes that are written with `|` but were never phased.
//!
//! Replacing `/` by `|` gives every heterozygote its alleles in the same order, whereas true phase
//! puts ALT on either haplotype about equally often.

use std::path::Path;

use cofit_genotypes::{ChromosomeKey, chromosome_key};

use super::super::markers::{CallFile, ChromosomeMarkers};
use crate::Error;
use crate::hmm::LANES;
use crate::phasing::phasing_advice;

/// The number of heterozygotes from which a marker's order is judged. With true phase, one such
/// marker in 128 has a single order.
const MIN_MARKER_HETEROZYGOTES: u32 = 8;
/// The number of judged markers from which a chromosome can be refused. Phasing programs give each
/// person's first heterozygote one order, and a few tightly linked markers then follow it.
const MIN_JUDGED_MARKERS: usize = 20;
/// The share of judged markers, in percent, that may have a single order.
const MAX_ONE_ORDER_PERCENT: usize = 80;
/// A person is unphased if this many heterozygous calls have one order, over [`MIN_SPAN_BASES`].
const MIN_PERSON_HETEROZYGOTES: u32 = 100;
/// No real haplotype has the reference genome's allele at every marker over this distance.
const MIN_SPAN_BASES: u32 = 5_000_000;

/// Fails if a chromosome is unphased, for everyone or for a batch of people. X is passed over,
/// because males who are written `0|1` have their own check.
pub(in crate::site) fn check_phase(
    chromosomes: &[ChromosomeMarkers],
    calls: &CallFile,
    path: &Path,
) -> Result<(), Error> {
    let has_one_order = |counts: [u32; 2], least| {
        counts[0].min(counts[1]) == 0 && counts[0].max(counts[1]) >= least
    };
    for ChromosomeMarkers { name, markers, .. } in chromosomes {
        if !matches!(chromosome_key(name), ChromosomeKey::Autosome(_) | ChromosomeKey::Contig(_)) {
            continue;
        }
        // Each person's calls with ALT only on the first haplotype, and only on the second.
        let mut people = vec![[0_u32; 2]; calls.people];
        let (mut judged, mut one_order) = (0, 0);
        let markers: Vec<_> = markers.iter().filter(|marker| marker.variant.is_some()).collect();
        for marker in &markers {
            let mut here = [0_u32; 2];
            for (people, group) in people.chunks_mut(LANES / 2).zip(calls.read(marker.row, false)?)
            {
                for (lane, person) in people.iter_mut().enumerate() {
                    if let order @ (1 | 2) = usize::from(group.alternate >> (2 * lane) & 3) {
                        person[order - 1] += 1;
                        here[order - 1] += 1;
                    }
                }
            }
            judged += usize::from(here[0] + here[1] >= MIN_MARKER_HETEROZYGOTES);
            one_order += usize::from(has_one_order(here, MIN_MARKER_HETEROZYGOTES));
        }
        let span = markers.first().zip(markers.last()).map_or(0, |(a, b)| b.position - a.position);
        let unphased =
            people.iter().filter(|&&p| has_one_order(p, MIN_PERSON_HETEROZYGOTES)).count();
        let who =
            if judged >= MIN_JUDGED_MARKERS && 100 * one_order > MAX_ONE_ORDER_PERCENT * judged {
                "at nearly every marker".to_owned()
            } else if unphased > 0 && span >= MIN_SPAN_BASES {
                format!("of {unphased} people")
            } else {
                continue;
            };
        let problem = format!(
            "the genotypes are written with `|` but seem to be unphased: on chromosome {name}, the \
             heterozygous calls {who} all have their alleles in one order. First replace the \
             file by what `bcftools +setGT FILE -Oz -- -t a -n u` writes, in which they are marked \
             as unphased. {}",
            phasing_advice(path)
        );
        return Err(Error::input(path, problem));
    }
    Ok(())
}
