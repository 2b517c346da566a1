//! Finds, at the freeze, a site whose A/T and C/G SNPs are on the other strand.
//!
//! For each variant, each site votes for the allele that is clearly its commoner one. Ancestry, chance
//! and a choice of patients put a site in the minority too, but they take no notice of the alleles'
//! letters. So within any stretch of the list they do it as often at the other variants as at the A/T
//! and C/G SNPs, however closely those are linked. Only a wrong strand tells the two kinds apart.
//!
//! Each site has one vote whatever its size, so a large site cannot make the others look wrong.
//!
//! A site abstains above a secret limit for each variant, so that no vote turns on one person at a
//! known point. The limits come from its key and its genotypes. A repeated freeze therefore opens
//! the same counts, and after a change of genotypes the votes that change do not mark one person's
//! variants. Outside the autosomes the limit applies to the share of carriers, which is at least
//! the frequency whatever the share of males.

use cofit_core::{Digest, SecureSum, VariantIndex};
use cofit_genotypes::RoughFrequency;

/// The most variants in one round.
const BLOCK_VARIANTS: usize = 1 << 16;
/// A site with fewer calls abstains, since its votes would be close to one person's genotypes.
pub const MIN_STRAND_CALLS: u32 = 20;
/// A site votes if its minor allele's frequency is below a secret limit in this range.
const LIMITS: [f64; 2] = [0.35, 0.45];
/// The shortest stretch that is tested has twice this many of the variants on which a site voted.
const STEP_VARIANTS: u32 = 32;
/// By how much the share of lost votes must be higher at A/T and C/G SNPs than at other variants.
const MIN_EXCESS: f64 = 0.15;
/// The chance of a false alarm at which the threshold aims, over all of a site's stretches.
const FALSE_ALARM_CHANCE: f64 = 1e-6;

/// What a site knows of one variant. All sites must give the same variants in the same order.
#[derive(Clone, Copy)]
pub struct StrandVariant {
    /// The variant's index in the consortium's list.
    pub variant: VariantIndex,
    /// Whether it is an A/T or C/G SNP.
    pub is_palindromic: bool,
    /// Its frequency at this site, or `None` to abstain.
    pub frequency: Option<RoughFrequency>,
}

/// The result of [`compare_strands`], which is the same at every site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StrandVerdict {
    /// No site was found to differ.
    Agreed,
    /// The sites with these indices are on another strand than most.
    Outvoted(Vec<usize>),
    /// The sites are on different strands, and neither has a majority.
    Divided,
}

/// A site's votes at one kind of variant in one stretch.
#[derive(Clone, Copy, Default)]
struct Tally {
    votes: u32,
    lost: u32,
    lost_or_tied: u32,
}

/// The tallies of the other variants, and of the A/T and C/G SNPs.
type Stretch = [Tally; 2];

/// Compares the sites' strands. `secret` must be known to this site alone, and change exactly when its
/// genotypes do: a repeated freeze then shows nothing new, and a changed vote need not mean a changed
/// genotype.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_strands(
    mut variants: impl Iterator<Item = StrandVariant> + Send,
    secret: Digest,
    sum: &mut impl SecureSum,
) -> StrandVerdict {
    let mut steps = vec![Stretch::default()];
    loop {
        let block = Vec::from_iter(variants.by_ref().take(BLOCK_VARIANTS));
        if block.is_empty() {
            break;
        }
        let votes = Vec::from_iter(block.iter().map(|one| one.vote(&secret)));
        let totals = count_votes(&votes, sum).await;
        for ((one, vote), totals) in block.iter().zip(votes).zip(totals) {
            let Some(vote) = vote else { continue };
            let (with, against) = (totals[usize::from(vote)], totals[usize::from(!vote)]);
            if with + against < 2 {
                continue;
            }
            // A vote at another variant counts as lost if it could have been, had some allies lacked
            // the variant. Sites may have left out their A/T and C/G SNPs.
            let with = if one.is_palindromic { with } else { 1 };
            let step = steps.last_mut().expect("there is always a step");
            let tally = &mut step[usize::from(one.is_palindromic)];
            tally.votes += 1;
            tally.lost += u32::from(against > with);
            tally.lost_or_tied += u32::from(against >= with);
            if step[0].votes + step[1].votes == STEP_VARIANTS {
                steps.push(Stretch::default());
            }
        }
    }
    let mut mine = vec![0; sum.site_count() + 1];
    mine[sum.site_index()] = excess_tenths(&steps, |tally| tally.lost);
    mine[sum.site_count()] = excess_tenths(&steps, |tally| tally.lost_or_tied).min(1);
    let mut excesses = sum.sum_i64(mine).await;
    let is_divided = excesses.pop() != Some(0);
    // A flipped site sides with a distant one where that has drifted, and so costs a sound site some
    // votes. Only the sites that are nearly as far out as the worst are named.
    let worst = excesses.iter().copied().max().unwrap_or(0);
    let named = Vec::from_iter((0..excesses.len()).filter(|&site| excesses[site] > worst / 2));
    match (named.is_empty(), is_divided) {
        (false, _) => StrandVerdict::Outvoted(named),
        (true, true) => StrandVerdict::Divided,
        (true, false) => StrandVerdict::Agreed,
    }
}

impl StrandVariant {
    /// Returns whether ALT is the commoner allele, if one clearly is.
    fn vote(&self, secret: &Digest) -> Option<bool> {
        let frequency = self.frequency?;
        let limit = || {
            let random = Digest::of("cofit strand limit", &(secret, self.variant)).0[0];
            LIMITS[0] + (LIMITS[1] - LIMITS[0]) * f64::from(random) / 255.0
        };
        let minor = frequency.minor();
        (minor < LIMITS[0] || minor < limit()).then_some(frequency.is_alt_major)
    }
}

/// Returns for each variant how many sites voted for REF and for ALT. Several counts share a word.
async fn count_votes(votes: &[Option<bool>], sum: &mut impl SecureSum) -> Vec<[i64; 2]> {
    let bits = sum.site_count().ilog2() as usize + 1;
    let per_word = 63 / (2 * bits);
    let shift = |index: usize, side: usize| (2 * (index % per_word) + side) * bits;
    let mut words = vec![0; votes.len().div_ceil(per_word)];
    for (index, vote) in votes.iter().enumerate() {
        words[index / per_word] |= vote.map_or(0, |vote| 1 << shift(index, vote.into()));
    }
    let words = sum.sum_i64(words).await;
    let count = |index, side| (words[index / per_word] >> shift(index, side)) & ((1 << bits) - 1);
    (0..votes.len()).map(|index| [count(index, 0), count(index, 1)]).collect()
}

/// Tests overlapping stretches of every length. Returns the excess share of A/T and C/G SNPs that
/// `fail`, in tenths, in the stretch with the strongest evidence, or zero if none has enough.
fn excess_tenths(steps: &[Stretch], fail: impl Fn(&Tally) -> u32) -> i64 {
    let counts = |step: &Stretch| step.map(|tally| [fail(&tally), tally.votes].map(f64::from));
    let join = |parts: &[[[f64; 2]; 2]]| {
        [0, 1]
            .map(|kind| [0, 1].map(|count| parts.iter().map(|part| part[kind][count]).sum::<f64>()))
    };
    let log_likelihood = |failed: f64, all: f64| -> f64 {
        [failed, all - failed].iter().filter(|&&n| n > 0.0).map(|n| n * libm::log(n / all)).sum()
    };
    let mut strongest = (libm::log(2.0 * steps.len() as f64 / FALSE_ALARM_CHANCE), 0.0);
    let mut parts = Vec::from_iter(steps.iter().map(counts));
    loop {
        for [[other_failed, others], [failed, all]] in parts.windows(parts.len().min(2)).map(join) {
            let excess = failed / all.max(1.0) - other_failed / others.max(1.0);
            let evidence = log_likelihood(failed, all) + log_likelihood(other_failed, others)
                - log_likelihood(failed + other_failed, all + others);
            if excess >= MIN_EXCESS && evidence > strongest.0 {
                strongest = (evidence, excess);
            }
        }
        if parts.len() <= 2 {
            return (10.0 * strongest.1) as i64;
        }
        parts = parts.chunks(2).map(join).collect();
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::StrandVerdict::{Agreed, Divided, Outvoted};
    use super::*;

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
                StrandVariant { variant, is_palindromic, frequency }
            };
            compare_strands((0..variants).map(describe), Digest::of("test", &index), &mut sum).await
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
}
