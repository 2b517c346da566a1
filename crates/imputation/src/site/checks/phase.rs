//! Finds genotypes that are written with `|` but were never phased.
//!
//! Replacing `/` by `|` gives every heterozygote its alleles in the same order, whereas true phase
//! puts ALT on either haplotype about equally often.

use std::path::Path;

use cofit_genotypes::{ChromosomeKey, HAPLOID_X, chromosome_key};

use super::super::markers::{CallFile, ChromosomeMarkers, Marker};
use super::linkage::{CallBits, Linkage, people_in};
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
/// A female's heterozygous calls and her rarer homozygous ones are within this factor of each other.
/// A male has one of the two kinds only by error.
const MAX_GENOTYPE_RATIO: u32 = 10;

/// Fails if a chromosome is unphased, for everyone or for a batch of people. On X only females are
/// judged, because males who are written `0|1` have their own check.
pub(in crate::site) fn check_phase(
    chromosomes: &[ChromosomeMarkers],
    calls: &CallFile,
    path: &Path,
) -> Result<(), Error> {
    let has_one_order = |counts: [u32; 2], least| {
        counts[0].min(counts[1]) == 0 && counts[0].max(counts[1]) >= least
    };
    for ChromosomeMarkers { name, markers, .. } in chromosomes {
        let mut markers: Vec<_> = markers.iter().filter(|m| m.variant.is_some()).collect();
        let judged_people = match chromosome_key(name) {
            ChromosomeKey::Autosome(_) | ChromosomeKey::Contig(_) => everybody(calls),
            ChromosomeKey::X => {
                if markers.iter().any(|marker| HAPLOID_X.contains(&marker.position)) {
                    markers.retain(|marker| HAPLOID_X.contains(&marker.position));
                }
                with_two_copies(&markers, calls)?
            }
            _ => continue,
        };
        // Each person's calls with ALT only on the first haplotype, and only on the second.
        let mut people = vec![[0_u32; 2]; calls.people];
        let (mut judged, mut one_order, mut linkage) = (0, 0, Linkage::new(calls.people));
        for marker in &markers {
            let (mut here, row) = ([0_u32; 2], read(marker, calls, &judged_people)?);
            for (group, bits) in row.iter().enumerate() {
                for (order, side) in [bits.first, !bits.first].into_iter().enumerate() {
                    for person in people_in(group, bits.heterozygous & side) {
                        people[person][order] += 1;
                        here[order] += 1;
                    }
                }
            }
            linkage.add(row);
            judged += usize::from(here[0] + here[1] >= MIN_MARKER_HETEROZYGOTES);
            one_order += usize::from(has_one_order(here, MIN_MARKER_HETEROZYGOTES));
        }
        let span = markers.first().zip(markers.last()).map_or(0, |(a, b)| b.position - a.position);
        let unphased =
            people.iter().filter(|&&p| has_one_order(p, MIN_PERSON_HETEROZYGOTES)).count();
        let who =
            if judged >= MIN_JUDGED_MARKERS && 100 * one_order > MAX_ONE_ORDER_PERCENT * judged {
                "at nearly every marker all have their alleles in one order".to_owned()
            } else if unphased > 0 && span >= MIN_SPAN_BASES {
                format!("of {unphased} people all have their alleles in one order")
            } else if linkage.is_shuffled() {
                "at tightly linked markers have their alleles in a random order".to_owned()
            } else {
                continue;
            };
        let problem = format!(
            "the genotypes are written with `|` but seem to be unphased: on chromosome {name}, the \
             heterozygous calls {who}. First replace the \
             file by what `bcftools +setGT FILE -Oz -- -t a -n u` writes, in which they are marked \
             as unphased. {}",
            phasing_advice(path)
        );
        return Err(Error::input(path, problem));
    }
    Ok(())
}

/// Returns, for each group of haplotypes, the bits of all its people.
fn everybody(calls: &CallFile) -> Vec<u64> {
    bits_of(calls.people, |_| true)
}

fn bits_of(people: usize, is_wanted: impl Fn(usize) -> bool) -> Vec<u64> {
    let mut bits = vec![0; (2 * people).div_ceil(LANES)];
    for person in (0..people).filter(|&person| is_wanted(person)) {
        bits[2 * person / LANES] |= 1 << (2 * person % LANES);
    }
    bits
}

fn read(marker: &Marker, calls: &CallFile, people: &[u64]) -> Result<Vec<CallBits>, Error> {
    let groups = calls.read(marker.row, false)?.into_iter().zip(people);
    Ok(groups.map(|(g, &own)| CallBits::new(g.reference.into(), g.alternate.into(), own)).collect())
}

/// Returns the bits of the people who plainly have two copies of X, as they have all three genotypes.
fn with_two_copies(markers: &[&Marker], calls: &CallFile) -> Result<Vec<u64>, Error> {
    let (mut counts, all) = (vec![[0_u32; 3]; calls.people], everybody(calls));
    for marker in markers {
        for (group, bits) in read(marker, calls, &all)?.iter().enumerate() {
            let without = bits.called & !(bits.heterozygous | bits.homozygous);
            for (copies, set) in
                [without, bits.heterozygous, bits.homozygous].into_iter().enumerate()
            {
                people_in(group, set).for_each(|person| counts[person][copies] += 1);
            }
        }
    }
    Ok(bits_of(calls.people, |person| {
        let [none, one, two] = counts[person];
        let rarer = none.min(two);
        one.min(rarer) * MAX_GENOTYPE_RATIO > one.max(rarer)
    }))
}
