//! Tests of the votes on the strand, and on single variants.

use cofit_core::sum::local_sums;
use cofit_genotypes::Dosages;
use futures::executor::block_on;
use futures::future::join_all;

use super::StrandVerdict::{Agreed, Divided, Outvoted, Reversed};
use super::linkage::{Linkages, PackedCalls};
use super::*;

struct Unlinked;

impl LinkageSource for Unlinked {
    async fn measure(&self, _: VariantIndex, variants: Vec<VariantIndex>) -> BlockFindings {
        let pairs = Linkages(vec![0; neighbour_pairs(&variants).count()]);
        MeasuredLinkage { pairs, slices: Vec::new() }.into()
    }

    fn is_held_widely(&self, _: [VariantIndex; 2]) -> bool {
        false
    }
}

/// A site's number of people, its drift in log odds, and what it does to A/T and C/G SNP `v`.
#[derive(Clone, Copy)]
struct Site(f64, f64, fn(u32, f64) -> Option<f64>);

const SOUND: Site = Site(500.0, 0.1, |_, p| Some(p));
const DISTANT: Site = Site(500.0, 2.0, SOUND.2);
const SMALL: Site = Site(20.0, 0.5, SOUND.2);
const EXCLUDING: Site = Site(500.0, 0.1, |_, _| None);
const FLIPPED: Site = Site(1e6, 0.1, |_, p| Some(1.0 - p));

/// Each seventh variant, at random, is palindromic. Runs of `linked` variants share a frequency.
fn verdict(sites: &[Site], variants: u32, linked: u32, seed: u32) -> StrandVerdict {
    let uniform = move |what: (usize, u32, u8)| {
        let bytes = Digest::of("test", &(seed, what)).0;
        (f64::from(u16::from_le_bytes([bytes[0], bytes[1]])) + 0.5) / 65536.0
    };
    let noise = move |what| libm::log(1.0 / uniform(what) - 1.0) / 1.8;
    let run = |(index, (mut sum, &Site(people, drift, edit)))| async move {
        let describe = |variant: u32| {
            let run = variant / linked;
            let odds = libm::exp(1.8 * noise((0, run, 0)) + drift * noise((index, run, 1)));
            let p = odds / (1.0 + odds);
            let p = p + noise((index, run, 2)) * (p * (1.0 - p) / (2.0 * people)).sqrt();
            let is_palindromic = uniform((0, variant, 3)) < 1.0 / 7.0;
            let p = if is_palindromic { edit(variant, p) } else { Some(p) };
            let frequency = p.map(|p| RoughFrequency::new(p.min(1.0 - p), p > 0.5));
            VotedVariant {
                index: variant,
                is_palindromic,
                is_autosomal: true,
                holders: sites.len(),
                frequency,
            }
        };
        compare_alleles(
            (0..variants).map(describe),
            &Unlinked,
            Digest::of("test", &index),
            &mut sum,
        )
        .await
        .0
    };
    let sites = local_sums(sites.len()).into_iter().zip(sites).enumerate();
    let verdicts = block_on(join_all(sites.map(run)));
    assert!(verdicts.iter().all(|verdict| *verdict == verdicts[0]));
    verdicts[0].clone()
}

#[test]
fn sound_sites_raise_no_alarm() {
    let consortia: [&[Site]; 4] = [
        &[SOUND, SOUND, DISTANT],
        &[DISTANT; 4],
        &[SOUND, SOUND, SMALL, SMALL, DISTANT],
        &[EXCLUDING, EXCLUDING, SOUND, DISTANT, DISTANT],
    ];
    for (seed, sites) in (0..25).flat_map(|seed| consortia.map(|sites| (seed, sites))) {
        for (variants, linked) in [(30, 1), (300, 100), (3000, 1), (3000, 100)] {
            assert_eq!(verdict(sites, variants, linked, seed), Agreed);
        }
    }
}

#[test]
fn only_the_flipped_sites_are_named() {
    let half = Site(500.0, 0.1, |v, p| Some(if v % 2 == 0 { p } else { 1.0 - p }));
    let stretch = Site(500.0, 0.1, |v, p| Some(if v / 300 == 4 { 1.0 - p } else { p }));
    for seed in 0..25 {
        for wrong in [FLIPPED, half, stretch, Site(20.0, 0.5, FLIPPED.2)] {
            assert_eq!(verdict(&[SOUND, wrong, SOUND], 3000, 1, seed), Outvoted(vec![1]));
        }
        assert_eq!(verdict(&[FLIPPED, SOUND, DISTANT], 3000, 1, seed), Outvoted(vec![0]));
        let distant = Site(500.0, 2.0, FLIPPED.2);
        assert_eq!(verdict(&[distant, SOUND, SOUND], 3000, 1, seed), Outvoted(vec![0]));
        let two = [FLIPPED, FLIPPED, SOUND, SOUND, DISTANT];
        assert_eq!(verdict(&two, 3000, 1, seed), Outvoted(vec![0, 1]));
        assert_eq!(verdict(&two[..4], 3000, 1, seed), Divided);
    }
}

/// One site's calls, with a row for each variant.
#[derive(Clone)]
struct Calls(Vec<Vec<f64>>);

impl Calls {
    /// Draws 400 people. Each run of ten variants shares a frequency and nine in ten of its haplotypes.
    fn new(site: usize) -> Self {
        let uniform =
            |what: (usize, u32, u32, u8)| f64::from(Digest::of("test", &what).0[0]) / 256.0;
        let row = |variant: u32| {
            let frequency = 0.03 + 0.47 * uniform((0, variant / 10, 0, 0));
            let allele = |haplotype| {
                let is_linked = uniform((site, variant, haplotype, 1)) < 0.9;
                let source = if is_linked { variant / 10 } else { 1000 + variant };
                f64::from(uniform((site, source, haplotype, 2)) < frequency)
            };
            (0..400).map(|person| allele(2 * person) + allele(2 * person + 1)).collect()
        };
        Self((0..400).map(row).collect())
    }

    fn reversing(mut self, variants: impl IntoIterator<Item = VariantIndex>) -> Self {
        for variant in variants {
            self.0[variant as usize].iter_mut().for_each(|call| *call = 2.0 - *call);
        }
        self
    }

    fn describe(&self, index: VariantIndex) -> VotedVariant {
        let alt = self.0[index as usize].iter().sum::<f64>() / 800.0;
        let frequency = Some(RoughFrequency::new(alt.min(1.0 - alt), alt > 0.5));
        VotedVariant { index, is_palindromic: false, is_autosomal: true, holders: 5, frequency }
    }
}

impl LinkageSource for Calls {
    async fn measure(&self, _: VariantIndex, variants: Vec<VariantIndex>) -> BlockFindings {
        let packed = |&at: &VariantIndex| PackedCalls::new(self.0[at as usize].iter().copied());
        MeasuredLinkage::of_calls(&Vec::from_iter(variants.iter().map(packed)), &variants).into()
    }

    fn is_held_widely(&self, _: [VariantIndex; 2]) -> bool {
        true
    }
}

fn outcomes(sites: &[Calls]) -> (Vec<StrandVerdict>, Vec<Vec<VariantIndex>>) {
    let run = async |(mut sum, calls): (cofit_core::sum::LocalSum, &Calls)| {
        let (variants, secret) =
            ((0..400).map(|it| calls.describe(it)), Digest::of("test", &sum.site_index()));
        compare_alleles(variants, calls, secret, &mut sum).await
    };
    block_on(join_all(local_sums(sites.len()).into_iter().zip(sites).map(run))).into_iter().unzip()
}

#[test]
fn only_the_reversed_variants_are_set_aside_and_only_where_they_are_reversed() {
    let mut sites = Vec::from_iter((0..5).map(Calls::new));
    assert_eq!(outcomes(&sites), (vec![Agreed; 5], vec![Vec::new(); 5]));
    // These have every frequency, and include neighbours and both ends of a chunk.
    let reversed =
        Vec::from_iter((0..400).filter(|it| it % 13 == 0 || [127, 128, 131].contains(it)));
    sites[1] = sites[1].clone().reversing(reversed.clone());
    sites[3] = sites[3].clone().reversing([26, 55]);
    let expected = vec![vec![], reversed, vec![], vec![26, 55], vec![]];
    assert_eq!(outcomes(&sites), (vec![Agreed; 5], expected));
}

#[test]
fn linked_variants_that_are_reversed_together_do_not_vouch_for_each_other() {
    let mut sites = Vec::from_iter((0..5).map(Calls::new));
    let is_below = |run: u32, limit| sites[0].describe(10 * run).frequency.unwrap().minor() < limit;
    // A whole run has no linkage with any sound variant, so only a rare allele can show it.
    let rare = (0..12).chain(13..25).chain(26..38).find(|&run| is_below(run, 0.06)).unwrap();
    let parts = (0..40).filter(|&run| run != rare && run % 3 == 0 && is_below(run, 0.3));
    let mut reversed = Vec::from_iter(parts.flat_map(|run| 10 * run + 1..10 * run + 7));
    assert!(reversed.len() >= 18);
    reversed.extend(10 * rare..10 * rare + 10);
    reversed.sort_unstable();
    sites[1] = sites[1].clone().reversing(reversed.clone());
    assert_eq!(outcomes(&sites).1, [vec![], reversed, vec![], vec![], vec![]]);
}

#[test]
fn a_variant_that_one_batch_reverses_is_set_aside() {
    let reversed = Vec::from_iter((5..400).step_by(37));
    for batch in [0..200, 100..260, 300..400] {
        let mut sites = Vec::from_iter((0..5).map(Calls::new));
        for &variant in &reversed {
            sites[2].0[variant as usize][batch.clone()].iter_mut().for_each(|it| *it = 2.0 - *it);
        }
        assert_eq!(outcomes(&sites).1, [vec![], vec![], reversed.clone(), vec![], vec![]]);
    }
}

#[test]
fn the_only_rare_allele_is_set_aside_where_it_is_the_common_one() {
    for variants in [40, 400] {
        let run = async |mut sum: cofit_core::sum::LocalSum| {
            let site = sum.site_index();
            let variants = (0..variants).map(|index| {
                let minor = if index == 7 { 0.03 } else { 0.48 };
                let frequency = Some(RoughFrequency::new(minor, site == 0 && index == 7));
                VotedVariant {
                    index,
                    is_palindromic: false,
                    is_autosomal: true,
                    holders: 6,
                    frequency,
                }
            });
            compare_alleles(variants, &Unlinked, Digest::of("test", &site), &mut sum).await.1
        };
        assert_eq!(block_on(join_all(local_sums(6).into_iter().map(run))).concat(), [7]);
    }
}

#[test]
fn a_long_stretch_of_reversed_dosages_names_its_site() {
    let verdict_if_reversed = |is_reversed: fn(u32) -> bool| {
        let run = async |mut sum: cofit_core::sum::LocalSum| {
            let is_odd = sum.site_index() == 2;
            let variants = (0..5000).map(|index| {
                let frequency = Some(RoughFrequency::new(0.04, is_odd && is_reversed(index)));
                VotedVariant {
                    index,
                    is_palindromic: false,
                    is_autosomal: true,
                    holders: 5,
                    frequency,
                }
            });
            compare_alleles(variants, &Unlinked, Digest::default(), &mut sum).await.0
        };
        block_on(join_all(local_sums(5).into_iter().map(run))).remove(0)
    };
    assert_eq!(verdict_if_reversed(|it| (1000..2100).contains(&it)), Reversed(vec![2]));
    assert_eq!(verdict_if_reversed(|it| (1500..2000).contains(&it)), Agreed);
    assert_eq!(verdict_if_reversed(|it| it % 2 == 0), Reversed(vec![2]));
    assert_eq!(verdict_if_reversed(|it| it % 5 == 0), Agreed);
}

fn linkage_of(calls: [&[f64]; 2]) -> f64 {
    let rows = calls.map(|it| PackedCalls::new(it.iter().copied()));
    MeasuredLinkage::of_calls(&rows, &[0, 1]).pairs.value(0)
}

#[test]
fn no_vote_on_linkage_rests_on_a_few_people_or_turns_on_one() {
    let of_carriers = |carriers: usize| {
        let calls = Vec::from_iter((0..2000).map(|person| f64::from(person < carriers)));
        linkage_of([&calls, &calls])
    };
    assert!((0..=6).all(|carriers| of_carriers(carriers) < LINKAGE_LIMITS[0]));
    let [low, high] = LINKAGE_LIMITS;
    let chance = |carriers| ((of_carriers(carriers) - low) / (high - low)).clamp(0.0, 1.0);
    assert!((0..100).all(|it| chance(it + 1) - chance(it) < 0.5) && chance(100) == 1.0);
}

#[test]
fn linkage_is_the_correlation_among_those_who_have_both_calls() {
    let (one, other) = ([0.0, 1.0, 2.0, 0.1, f64::NAN, 2.0], [2.0, 1.0, 1.0, 1.9, 0.0, f64::NAN]);
    // The rounded pairs are (0, 2), (1, 1), (2, 1) and (0, 2).
    let expected = -1.5 / 2.75_f64.sqrt();
    assert!((linkage_of([&one.repeat(500), &other.repeat(500)]) - expected).abs() < 0.015);
}

#[test]
fn codes_are_rounded_as_their_dosages_are() {
    for denominator in [1, 2, 127, 255, 1000, 16_384, 32_767] {
        let codes = Vec::from_iter((0..=2 * denominator).chain([Dosages::MISSING, 0]));
        let sample = Vec::from_iter(0..codes.len());
        let dosages = Dosages::Dense { codes, denominator };
        let expected = PackedCalls::new(sample.iter().map(|&it| dosages.get(it)));
        assert_eq!(PackedCalls::of_sample(&dosages, &sample), expected);
    }
}

#[test]
fn every_block_of_a_long_list_is_judged() {
    const VARIANTS: u32 = ((MEASURING_ROUNDS + MAX_SEARCHES) * BLOCK_VARIANTS) as u32 + 9000;
    let is_reversed = |index: &u32| index.is_multiple_of(4001);
    let run = async |mut sum: cofit_core::sum::LocalSum| {
        let is_odd = sum.site_index() == 2;
        let variants = (0..VARIANTS).map(|index| VotedVariant {
            index,
            is_palindromic: false,
            is_autosomal: true,
            holders: 4,
            frequency: Some(RoughFrequency::new(0.04, is_odd && is_reversed(&index))),
        });
        compare_alleles(variants, &Unlinked, Digest::default(), &mut sum).await.1
    };
    let expected = [vec![], vec![], (0..VARIANTS).filter(is_reversed).collect(), vec![]];
    assert_eq!(block_on(join_all(local_sums(4).into_iter().map(run))), expected);
}
