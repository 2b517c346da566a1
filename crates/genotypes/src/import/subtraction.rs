//! Decides from the dosages whether a record includes its third alleles, and subtracts them.

use super::encoder::{MAX_DISCORDANT_PERCENT, ThirdCopies, records_contradict};
use super::report::Reason;
use super::third_alleles::SplitAllele;
use crate::Dosages;

/// A third allele is counted as having at least this many carriers, so that one wrong call among its
/// few carriers does not cost a common SNP. The value was not tuned.
const MIN_THIRD_CARRIERS: usize = 20;
/// One reading of split indels is taken if this many times more people contradict the others, and
/// they are at least one in this many of those whose dosages depend on it. The value was not tuned.
const MIN_INDEL_EVIDENCE: usize = 10;
/// Up to this many people who contradict a reading may be wrong calls.
const MAX_WRONG_INDEL_CALLS: usize = 4;
/// So may one in this many people, at a larger site. The value was not tuned.
const PEOPLE_PER_WRONG_INDEL_CALL: usize = 200;
/// A reading that more people contradict, in percent, does not put the list in doubt for that alone.
const MAX_WRONG_CALL_PERCENT: usize = 1;

/// Says who claims to have the genome's REF first.
#[derive(Clone, Copy)]
pub(super) struct StatesRef {
    pub list: bool,
    pub file: bool,
}

/// Subtracts the copies of other alleles from `dosages`, where the files give them. The error
/// says why the records cannot be taken for parts of one.
///
/// `bcftools norm --atomize` gives each record a `*` that also covers the other records' alleles.
/// Only what every `*` has is therefore a further allele.
pub(super) fn without_alleles(
    dosages: &Dosages,
    swapped: bool,
    states_ref: StatesRef,
    alleles: &[ThirdCopies],
) -> Result<Dosages, Reason> {
    let mut rest = Vec::new();
    dosages.to_f64(&mut rest);
    let whole = rest.clone();
    let mut overlapping = vec![f64::NAN; rest.len()];
    let mut is_side_taken = [false; 2];
    let subtract = |rest: &mut [f64], copies: &[f64]| {
        for (rest, copies) in rest.iter_mut().zip(copies).filter(|pair| *pair.1 > 0.0) {
            // Rounded dosages can add up to a little more than 2. A missing one stays missing.
            *rest = (*rest - copies).clamp(0.0, 2.0);
        }
    };
    for (place, (allele, copies)) in alleles.iter().enumerate() {
        let agrees = |earlier: &ThirdCopies| !records_contradict(&earlier.1, copies);
        if allele.is_repeat && alleles[..place].iter().any(agrees) {
            continue;
        }
        let mut copies = copies.clone();
        match allele.split {
            // The counted allele is not REF, and so includes no other, unless the list is plainly wrong.
            Some(split) if states_ref.list => {
                let is_refuted = match split {
                    SplitAllele::Snp => true,
                    SplitAllele::SnpWithoutOrder => false,
                    SplitAllele::Indel { has_same_order, .. } => {
                        refutes_list(&whole, &copies, has_same_order)
                            || (!has_same_order
                                && refutes_list(&whole, &other_allele(&copies), false))
                    }
                    SplitAllele::IndelBesideSecond { has_same_order } => {
                        refutes_list(&whole, &other_allele(&copies), has_same_order)
                            || (!states_ref.file && refutes_list(&whole, &copies, false))
                    }
                };
                if is_refuted {
                    return Err(Reason::DoubtfulThirdAllele);
                }
                continue;
            }
            Some(SplitAllele::Indel { has_same_order: true, .. }) => {
                let found = includes_indel(&whole, &copies, true, states_ref.file);
                if !found.ok_or(Reason::DoubtfulThirdAllele)? {
                    continue;
                }
            }
            Some(SplitAllele::Indel { has_same_first_allele, .. }) => {
                let found =
                    included_allele(&whole, copies, has_same_first_allele, states_ref.file)?;
                let Some((side, included)) = found else { continue };
                // Mirrored indels that are written alike have REF on opposite sides. Two probes do not.
                if std::mem::replace(&mut is_side_taken[side], true) && allele.is_repeat {
                    return Err(Reason::DoubtfulThirdAllele);
                }
                copies = included;
            }
            Some(SplitAllele::IndelBesideSecond { has_same_order }) => {
                // Both records may have REF last. Only this one may, if the major allele is first.
                if disputes_list(&whole, &other_allele(&copies), has_same_order)
                    || (!states_ref.file && disputes_list(&whole, &copies, false))
                {
                    return Err(Reason::DoubtfulThirdAllele);
                }
                continue;
            }
            Some(SplitAllele::SnpWithoutOrder) if may_include_snp(&whole, &copies) => {
                return Err(Reason::DoubtfulThirdAllele);
            }
            Some(SplitAllele::SnpWithoutOrder) => continue,
            Some(SplitAllele::Snp) => match shares_haplotypes(&whole, &copies) {
                Some(true) => {
                    let pairs = copies.iter_mut().zip(&whole);
                    pairs.for_each(|(snp, counted)| *snp -= 2.0 - counted);
                }
                Some(false) => {}
                None => return Err(Reason::DoubtfulThirdAllele),
            },
            // Another record shares a base with the SNP, which need not be REF.
            None if !allele.is_joined && !allele.is_overlap => {
                let [outside, inside] = snp_evidence(&whole, &copies);
                let is_outside = outside > MIN_INDEL_EVIDENCE * inside;
                if states_ref.list && is_outside {
                    continue;
                } else if is_outside
                    && outside > max_wrong_calls(&whole, &copies)
                    && can_subtract(&rest, &copies, swapped && !allele.is_first)
                {
                    return Err(Reason::DoubtfulThirdAllele);
                }
            }
            None => {}
        }
        if allele.is_overlap {
            overlapping.iter_mut().zip(&copies).for_each(|(least, &own)| *least = least.min(own));
        } else if can_subtract(&rest, &copies, swapped && !allele.is_first) {
            subtract(&mut rest, &copies);
        } else if allele.split.is_some() || !rest.iter().any(|&counted| counted < 1.5) {
            return Err(Reason::DoubtfulThirdAllele);
        } else {
            return Err(Reason::Conflicting);
        }
    }
    subtract(&mut rest, &overlapping);
    Ok(Dosages::quantise(&rest).unwrap_or(Dosages::Float(rest)))
}

/// Returns the copies of the allele that `counted` includes, of an indel that may have either first.
/// `second` is the copies of its second allele. They come with 0 if it is that one, and else with 1.
fn included_allele(
    counted: &[f64],
    second: Vec<f64>,
    has_same_first_allele: bool,
    states_ref: bool,
) -> Result<Option<(usize, Vec<f64>)>, Reason> {
    let first = other_allele(&second);
    let readings = [second, first];
    let found = readings.each_ref().map(|it| includes_indel(counted, it, false, states_ref));
    let against = readings.each_ref().map(|it| indel_evidence(counted, it, false)[0]);
    if found[0].is_none() && has_same_first_allele {
        return Err(Reason::DoubtfulThirdAllele);
    } else if !found.contains(&Some(true)) {
        let is_doubtful = found[0].is_none() || disputes_list(counted, &readings[1], false);
        return if is_doubtful { Err(Reason::DoubtfulThirdAllele) } else { Ok(None) };
    }
    // Only carriers of the allele that is not counted tell the two readings apart.
    let best = usize::from(against[1] < against[0] || found[0] != Some(true));
    let is_clear = against[1 - best] > 2 * against[best] + 1;
    if found[best] == Some(true) && (is_clear || (states_ref && against[best] <= against[1 - best]))
    {
        Ok(readings.into_iter().enumerate().nth(best))
    } else {
        Err(Reason::DoubtfulThirdAllele)
    }
}

/// Returns whether `counted`, the copies of an indel's first allele, includes `third`, the copies of
/// the second allele of another indel at that position. Returns `None` if the dosages leave it open.
///
/// Nobody has more than two alleles, so each place of the genome's REF rules out some pairs of dosages.
/// It can be first in both records, last in both, or in a file without one order, last in only the
/// counted one.
///
/// The list says that the counted allele is not REF. Unless the file `states_ref`, nothing but the
/// dosages can dispute that, and it stands until they do.
fn includes_indel(
    counted: &[f64],
    third: &[f64],
    has_same_order: bool,
    states_ref: bool,
) -> Option<bool> {
    let [against_first, against_last, at_stake] = indel_evidence(counted, third, has_same_order);
    if outweighs(against_last, against_first, at_stake)
        && (states_ref || against_last > max_wrong_calls(counted, third))
    {
        Some(true)
    } else if !states_ref {
        (!disputes_list(counted, third, has_same_order)).then_some(false)
    } else if at_stake == 0
        || outweighs(against_first, against_last, at_stake)
        // The records were never one, as with mirrored indels that were called separately.
        || (against_first > MAX_WRONG_INDEL_CALLS.max(against_last) && outweighs(against_first, 0, at_stake))
    {
        Some(false)
    } else {
        None
    }
}

/// Counts the people who rule out that `counted` includes `third`, those who rule out that the counted
/// allele is not REF, and those who have both alleles.
fn indel_evidence(counted: &[f64], third: &[f64], has_same_order: bool) -> [usize; 3] {
    let pairs = counted.iter().zip(third).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let mut against_list = count(|counted, third| counted - third > 0.5);
    if !has_same_order {
        against_list = against_list.min(count(|counted, third| counted + third > 2.5));
    }
    let at_stake = count(|counted, third| counted.min(third) > 0.5);
    [count(|counted, third| third - counted > 0.5), against_list, at_stake]
}

/// Returns the number of people whose dosages may contradict a reading only because they are wrong.
fn max_wrong_calls(counted: &[f64], third: &[f64]) -> usize {
    MAX_WRONG_INDEL_CALLS.max(called(counted, third) / PEOPLE_PER_WRONG_INDEL_CALL)
}

/// Counts the people who have a dosage in both records.
fn called(counted: &[f64], third: &[f64]) -> usize {
    counted.iter().zip(third).filter(|(a, b)| !a.is_nan() && !b.is_nan()).count()
}

/// Returns whether more than one wrong call says that the counted allele is REF and includes the indel
/// `third`, and those who say otherwise are far fewer, or are fewer and may be wrong calls.
fn disputes_list(counted: &[f64], third: &[f64], has_same_order: bool) -> bool {
    let [against_ref, against_list, at_stake] = indel_evidence(counted, third, has_same_order);
    // At a small site, a few people are all that two indels on the same haplotypes give.
    let may_be_wrong_calls = against_ref <= max_wrong_calls(counted, third)
        && 100 * against_ref <= MAX_WRONG_CALL_PERCENT * called(counted, third);
    let least =
        if may_be_wrong_calls { 2 * against_ref + 1 } else { MIN_INDEL_EVIDENCE * against_ref };
    at_stake > 0 && against_list > least
}

/// Returns whether more people than wrong calls explain say so.
fn refutes_list(counted: &[f64], third: &[f64], has_same_order: bool) -> bool {
    includes_indel(counted, third, has_same_order, false) == Some(true)
        && disputes_list(counted, third, has_same_order)
}

/// Counts the people who rule out that `counted` includes the allele `snp`, and those who would have
/// more than two alleles if it did not.
fn snp_evidence(counted: &[f64], snp: &[f64]) -> [usize; 2] {
    let pairs = counted.iter().zip(snp);
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    [count(|counted, snp| snp - counted > 0.5), count(|counted, snp| counted + snp > 2.5)]
}

fn other_allele(copies: &[f64]) -> Vec<f64> {
    copies.iter().map(|copies| 2.0 - copies).collect()
}

/// Returns whether a SNP can be on haplotypes that are `counted` for an indel. If it is only on the
/// others, the dosages are the same whichever allele is REF.
fn may_include_snp(counted: &[f64], snp: &[f64]) -> bool {
    let pairs = counted.iter().zip(snp).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let [outside, inside] = snp_evidence(counted, snp);
    let at_stake = count(|counted, snp| counted.min(snp) > 0.5);
    // If the SNP were on counted haplotypes, this many carriers would show it by having a second one.
    let frequency = pairs.clone().map(|pair| pair.0).sum::<f64>() / (2 * pairs.count()) as f64;
    let expected = frequency * at_stake as f64;
    let is_outside = outweighs(outside, inside, at_stake)
        || (inside == 0 && expected > MAX_WRONG_INDEL_CALLS as f64);
    at_stake > 0 && !is_outside
}

/// Returns whether the people who speak for one reading decide against those who speak for the
/// `other`, when the dosages of `at_stake` people depend on it.
fn outweighs(one: usize, other: usize, at_stake: usize) -> bool {
    one > MIN_INDEL_EVIDENCE * other && MIN_INDEL_EVIDENCE * one >= at_stake
}

/// Returns whether the rarer of an indel and a SNP at its first base is on haplotypes of the other.
/// If not, they exclude each other, as two alleles of one record do. `counted` is the copies of the
/// indel's REF. Returns `None` if the dosages leave it open and it matters, as it does for anyone who
/// has one copy of each.
fn shares_haplotypes(counted: &[f64], snp: &[f64]) -> Option<bool> {
    let pairs = counted.iter().zip(snp).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count =
        |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(a, &b)| test(2.0 - a, b)).count();
    let against_apart = count(|indel, snp| indel + snp > 2.5);
    let against_shared =
        count(|indel, snp| snp - indel > 0.5).min(count(|indel, snp| indel - snp > 0.5));
    let at_stake = count(|indel, snp| (indel - 1.0).abs().max((snp - 1.0).abs()) < 0.5);
    if outweighs(against_shared, against_apart, at_stake) {
        Some(false)
    } else if at_stake == 0 || outweighs(against_apart, against_shared, at_stake) {
        Some(true)
    } else {
        None
    }
}

/// Returns whether `third` can be the copies of an allele that `counted` includes.
///
/// It cannot if many people would have more than two alleles, as with a second probe that is on the
/// other strand. If nobody has the record's other allele, the counts cannot show that. Most of the
/// copies are then subtracted only if both records have the shared base first.
fn can_subtract(counted: &[f64], third: &[f64], is_in_order: bool) -> bool {
    let pairs = counted.iter().zip(third).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let other_carriers = count(|counted, _| counted < 1.5);
    if other_carriers == 0 {
        return is_in_order || count(|_, third| third > 1.5) <= count(|_, third| third < 0.5);
    }
    let carriers = other_carriers.min(count(|_, third| third > 0.5).max(MIN_THIRD_CARRIERS));
    100 * count(|counted, third| third - counted > 0.5) <= MAX_DISCORDANT_PERCENT * carriers
}
