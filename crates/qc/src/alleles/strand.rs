//! Finds a site whose A/T and C/G SNPs are on the other strand, or whose dosages count the other allele
//! over a whole stretch.
//!
//! Ancestry, chance and a choice of patients put a site in the minority on the commoner allele, but they
//! take no notice of the alleles' letters. So within any stretch of the list they do it as often at the
//! other variants as at the A/T and C/G SNPs, however closely those are linked. Only a wrong strand tells
//! the two kinds apart.
//!
//! Where every variant is reversed, the two kinds agree and so does the linkage. But no ancestry turns
//! most of a stretch's rare alleles into common ones.

use cofit_core::SecureSum;

use super::frequency::FrequencyVotes;

/// The shortest stretch that is tested has twice this many of the variants on which a site voted.
const STEP_VARIANTS: u32 = 32;
/// By how much the share of lost votes must be higher at A/T and C/G SNPs than at other variants.
const MIN_EXCESS: f64 = 0.15;
/// The chance of a false alarm at which the threshold aims, over all of a site's stretches.
const FALSE_ALARM_CHANCE: f64 = 1e-6;
/// A site's dosages are reversed if it loses three quarters of this many consecutive votes on rare alleles.
/// The value is a judgement: a selective sweep can take a hundred.
const RARE_VOTES_PER_STRETCH: u32 = 1024;
/// A last stretch may have only this many.
const MIN_RARE_VOTES: u32 = 256;
/// They are also reversed if it loses this share of all such votes. Near one half, the search for single variants
/// could not tell which half is the sound one.
const MAX_LOST_RARE_SHARE: f64 = 0.3;
/// That takes this many votes, since fewer may be those of a few haplotypes.
const MIN_ALL_RARE_VOTES: u32 = 4096;

/// Whether a freeze may go on. It is the same at every site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StrandVerdict {
    /// No site was found to differ.
    Agreed,
    /// The sites with these indices are on another strand than most.
    Outvoted(Vec<usize>),
    /// The sites are on different strands, and neither has a majority.
    Divided,
    /// The sites with these indices count the other allele at most variants of some stretch, or at many of all.
    Reversed(Vec<usize>),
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

/// How a site's votes have fared along the list.
pub(super) struct StrandTally {
    steps: Vec<Stretch>,
    /// Its latest votes on rare alleles.
    rare: Tally,
    /// All of those, except at the A/T and C/G SNPs, whose errors have another remedy.
    all_rare: Tally,
    has_reversed_stretch: bool,
}

impl StrandTally {
    pub(super) fn new() -> Self {
        Self {
            steps: vec![Stretch::default()],
            rare: Tally::default(),
            all_rare: Tally::default(),
            has_reversed_stretch: false,
        }
    }

    /// Counts the next variant.
    pub(super) fn add(&mut self, votes: &FrequencyVotes) {
        let (variant, Some(vote)) = (votes.variant, votes.own) else { return };
        let (with, against) = (votes.totals[usize::from(vote)], votes.totals[usize::from(!vote)]);
        if with + against < 2 {
            return;
        }
        // A vote at another variant counts as lost if it could have been, had some allies lacked
        // the variant. Sites may have left out their A/T and C/G SNPs.
        let with = if variant.is_palindromic { with } else { 1 };
        let step = self.steps.last_mut().expect("there is always a step");
        let tally = &mut step[usize::from(variant.is_palindromic)];
        tally.votes += 1;
        tally.lost += u32::from(against > with);
        tally.lost_or_tied += u32::from(against >= with);
        if step[0].votes + step[1].votes == STEP_VARIANTS {
            self.steps.push(Stretch::default());
        }
        // All of Y or MT is linked, so one haplogroup's share can turn a stretch of it.
        if let Some(others) = votes.others().filter(|it| it.is_rare && variant.is_autosomal) {
            self.all_rare.votes += u32::from(!variant.is_palindromic);
            self.all_rare.lost += u32::from(!variant.is_palindromic && !others.agree);
            self.rare.votes += 1;
            self.rare.lost += u32::from(!others.agree);
            if self.rare.votes == RARE_VOTES_PER_STRETCH {
                self.end_rare_stretch();
            }
        }
    }

    fn end_rare_stretch(&mut self) {
        let Tally { votes, lost, .. } = std::mem::take(&mut self.rare);
        self.has_reversed_stretch |= votes >= MIN_RARE_VOTES && 4 * lost >= 3 * votes;
    }

    /// Combines the sites' findings in one round.
    pub(super) async fn verdict(mut self, sum: &mut impl SecureSum) -> StrandVerdict {
        self.end_rare_stretch();
        let Tally { votes, lost, .. } = self.all_rare;
        let has_many =
            votes >= MIN_ALL_RARE_VOTES && f64::from(lost) > MAX_LOST_RARE_SHARE * f64::from(votes);
        let (sites, me) = (sum.site_count(), sum.site_index());
        let mut mine = vec![0; 2 * sites + 1];
        mine[me] = excess_tenths(&self.steps, |tally| tally.lost);
        mine[sites + me] = (self.has_reversed_stretch || has_many).into();
        mine[2 * sites] = excess_tenths(&self.steps, |tally| tally.lost_or_tied).min(1);
        let totals = sum.sum_i64(mine).await;
        // A flipped site sides with a distant one where that has drifted, and so costs a sound site some
        // votes. Only the sites that are nearly as far out as the worst are named.
        let worst = totals[..sites].iter().copied().max().unwrap_or(0);
        let outvoted = Vec::from_iter((0..sites).filter(|&site| totals[site] > worst / 2));
        let reversed = Vec::from_iter((0..sites).filter(|&site| totals[sites + site] != 0));
        if !reversed.is_empty() {
            StrandVerdict::Reversed(reversed)
        } else if !outvoted.is_empty() {
            StrandVerdict::Outvoted(outvoted)
        } else if totals[2 * sites] != 0 {
            StrandVerdict::Divided
        } else {
            StrandVerdict::Agreed
        }
    }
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
