//! Turns a site's own frequencies and correlations, and the other sites' votes, into log odds.
//!
//! The measures and the constants were chosen in `journal/learning-the-vote.md`. The weights are learnt at each
//! site, so one of a distant ancestry needs no rule of its own.

use super::VotedVariant;
use super::frequency::FrequencyVotes;
use super::linkage::NEIGHBOURS;
use super::weights::{Agreement, Prior, Weights};

/// A haplotype that has drifted opposes all its variants at once. So a variant's frequency counts as one of this
/// many observations more for each unit of its [`Totals::redundancy`].
const OBSERVATIONS_PER_REDUNDANCY: f64 = 3.0;
/// What a frequency gives beyond these log odds counts in full, since this site's drift does not explain it.
const MAX_DRIFT_LOG_ODDS: f64 = 6.5;
/// Drift also reverses the weak correlations between two such groups at once, which are discounted likewise.
const CONTRADICTIONS_PER_REDUNDANCY: f64 = 6.0;
/// That discount falls with this power of the correlation's distance from one, since drift reverses no strong one.
const WEAKNESS_POWER: i32 = 4;
/// The priors of the three fits. Looser ones find more lone reversals, and raise more false alarms. That of
/// linkage is centred below what the most distant sites learn. That of frequencies decides only in a list
/// that has hardly any telling ones.
const FREQUENCY_PRIOR: Prior = Prior { means: [5.0, 10.0], precision: 0.03 };
const LINKAGE_PRIOR: Prior = Prior { means: [4.0, 3.0], precision: 2.0 };
const GROWTH_PRIOR: Prior = Prior { means: [0.0; 2], precision: 20.0 };
/// The first guess at the reversed share counts this many sound variants more, so that one does not decide it.
const PRIOR_AGREEMENTS: f64 = 50.0;
/// Derived: with these limits on the log odds, the products of the hidden Markov model stay within an `f64`.
const MAX_FREQUENCY_LOG_ODDS: f64 = 30.0;
const MAX_PAIR_LOG_ODDS: f64 = 10.0;

/// What a site knows of a variant and one before it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    /// Their linkage at this site.
    pub own: f64,
    /// The other sites' margin for a positive linkage, as a share of their number.
    pub others: f64,
}

/// Sums over all the pairs that a variant is in.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// The number that the other sites have voted on.
    voted: f64,
    /// The squared correlations that have the others' sign.
    redundancy: f64,
}

/// A variant whose linkage was asked about.
pub(super) struct Candidate {
    pub variant: VotedVariant,
    frequency: Agreement,
    /// The share of its frequency's evidence that counts.
    independence: f64,
    /// Its pairs with the candidates before it, nearest first, each with the share of it that counts.
    pairs: [(Agreement, f64); NEIGHBOURS],
}

impl Candidate {
    /// `totals` end with this variant's own.
    fn new(
        variant: VotedVariant,
        frequency: Agreement,
        pairs: &[Pair; NEIGHBOURS],
        totals: &[Totals],
    ) -> Self {
        let (here, before) = totals.split_last().expect("they include its own");
        let pair = |back: usize| {
            let (Pair { own, others }, there) = (pairs[back], before.iter().nth_back(back)?);
            // A variant's pairs are far from independent, so they count as the root of their number.
            let voted = f64::midpoint(here.voted, there.voted).max(1.0);
            let measures = [own / (back + 1) as f64, own.signum() * (own.abs() / voted).sqrt()];
            let weakness = (1.0 - own.abs()).powi(WEAKNESS_POWER) * f64::from(own * others < 0.0);
            let repeats =
                CONTRADICTIONS_PER_REDUNDANCY * weakness * here.redundancy.min(there.redundancy);
            Some((measures.map(|it| it * others), 1.0 / (1.0 + repeats)))
        };
        Self {
            variant,
            frequency,
            independence: 1.0 / (1.0 + OBSERVATIONS_PER_REDUNDANCY * here.redundancy),
            pairs: std::array::from_fn(|back| pair(back).unwrap_or_default()),
        }
    }
}

/// The votes on one block.
pub(super) struct Evidence {
    /// The agreement of every variant's frequency.
    pub frequencies: Vec<Agreement>,
    pub candidates: Vec<Candidate>,
}

impl Evidence {
    /// `frequencies` are those of the whole `block`. `places` are the candidates' in it, and `pairs` has theirs.
    pub(super) fn new(
        block: &[FrequencyVotes],
        frequencies: Vec<Agreement>,
        places: &[usize],
        pairs: &[[Pair; NEIGHBOURS]],
    ) -> Self {
        let mut totals = vec![Totals::default(); pairs.len()];
        for (both, Pair { own, others }) in each_pair(pairs.iter()) {
            for at in both {
                totals[at].voted += others.abs();
                totals[at].redundancy += own.abs() * (own * others).max(0.0);
            }
        }
        let candidate = |at: usize| {
            Candidate::new(
                block[places[at]].variant,
                frequencies[places[at]],
                &pairs[at],
                &totals[..=at],
            )
        };
        Self { candidates: (0..places.len()).map(candidate).collect(), frequencies }
    }

    /// Returns the share of the variants whose frequency opposes the other sites', weighted towards the most
    /// telling ones. It is a first guess at the share that is reversed.
    pub(super) fn opposed_share(&self) -> f64 {
        let agreements = || self.frequencies.iter().map(|it| it[0] + it[1]);
        let weight = |agreement: f64| agreement.powi(8).min(1.0);
        let opposed: f64 = agreements().filter(|&it| it < 0.0).map(weight).sum();
        opposed / (PRIOR_AGREEMENTS + agreements().map(weight).sum::<f64>())
    }
}

/// What frequencies and pairs are worth at this site.
pub(super) struct SiteWeights {
    /// Each kind is first fitted by itself. Where one decides every example, it would leave the other's weights
    /// at zero.
    frequency: Weights,
    linkage: Weights,
    /// The shares by which the two kinds' log odds grow when they are taken together.
    growth: Weights,
}

impl SiteWeights {
    pub(super) fn new() -> Self {
        let [frequency, linkage, growth] =
            [FREQUENCY_PRIOR, LINKAGE_PRIOR, GROWTH_PRIOR].map(Weights::new);
        Self { frequency, linkage, growth }
    }

    /// Improves the weights, given the share of all variants that are `reversed`, and each candidate's chance.
    pub(super) fn learn(&mut self, evidence: &Evidence, reversed: f64, chances: &[f64]) {
        let Evidence { frequencies, candidates } = evidence;
        let mut linkages = vec![[0.0; 2]; candidates.len()];
        for ([at, before], (pair, _)) in each_pair(candidates.iter().map(|it| &it.pairs)) {
            for (own, other) in [(at, before), (before, at)] {
                let side = 1.0 - 2.0 * chances[other];
                linkages[own] = [0, 1].map(|kind| linkages[own][kind] + side * pair[kind]);
            }
        }
        self.frequency.fit(frequencies.iter().map(|&it| (it, 0.0)), reversed);
        self.linkage.fit(linkages.iter().map(|&it| (it, 0.0)), reversed);
        let both = candidates.iter().zip(linkages).map(|(candidate, pairs)| {
            let odds = [self.frequency.log_odds(candidate.frequency), self.linkage.log_odds(pairs)];
            (odds, odds[0] + odds[1])
        });
        self.growth.fit(both, reversed);
    }

    /// Returns the log odds that a candidate is sound, and those that it is like each one before it.
    pub(super) fn log_odds(&self, candidate: &Candidate) -> (f64, [f64; NEIGHBOURS]) {
        let within = |limit: f64, odds: f64| odds.clamp(-limit, limit);
        let alone = self.frequency.log_odds(candidate.frequency);
        let beyond_drift = alone - within(MAX_DRIFT_LOG_ODDS, alone);
        let shared = alone - beyond_drift + self.growth.log_odds([alone, 0.0]);
        let of_pair = |(pair, share): (Agreement, f64)| {
            let alone = self.linkage.log_odds(pair);
            share * within(MAX_PAIR_LOG_ODDS, alone + self.growth.log_odds([0.0, alone]))
        };
        let of_frequency = beyond_drift + candidate.independence * shared;
        (within(MAX_FREQUENCY_LOG_ODDS, of_frequency), candidate.pairs.map(of_pair))
    }
}

/// Lists each pair with the places of its later and its earlier variant.
fn each_pair<'a, T: Copy + 'a>(
    pairs: impl Iterator<Item = &'a [T; NEIGHBOURS]>,
) -> impl Iterator<Item = ([usize; 2], T)> {
    pairs.enumerate().flat_map(|(at, pairs)| {
        (0..at).rev().zip(pairs).map(move |(before, &pair)| ([at, before], pair))
    })
}
