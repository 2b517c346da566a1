//! Decides which variants count the other allele at this site. Nothing here leaves the site but the outcome.
//!
//! A reversed variant has the opposite correlation with each neighbour, and the mirrored frequency. By expectation
//! maximisation, the site learns from its own votes what each is worth ([`evidence`](super::evidence)) and how
//! often it has reversals, and finds each variant's chance ([`chain`](super::chain)). It sets nothing aside unless the votes
//! clearly show that it has some. It then takes the likeliest, until it expects to have lost too many sound ones.
//!
//! The constants were tuned in `journal/learning-the-vote.md`.

use cofit_core::{CHUNK_VARIANTS, VariantIndex};

use super::ballot::SecretLimits;
use super::chain::{Chain, Chances, Step};
use super::evidence::{Candidate, Evidence, SiteWeights};

/// The weights and rates are estimated several times, each from the outcome of the last.
const MIN_PASSES: usize = 4;
const MAX_PASSES: usize = 12;
/// The passes end once the share of reversed variants has changed by less than this part of itself.
const TOLERANCE: f64 = 0.04;
/// The first pass takes at least this share of the variants to be reversed, and this share of those after one.
const MIN_FIRST_SHARE: f64 = 1e-3;
const FIRST_RATE_AFTER_REVERSED: f64 = 0.3;
/// Its weights allow for at least this share, or one reversed block could make frequencies seem worthless.
const MIN_FIRST_WRONG_LABELS: f64 = 0.05;
/// At one half, the labels would say nothing.
const MAX_SHARE: f64 = 0.45;
/// A rate counts this many reversals besides those that were seen.
const PRIOR_REVERSALS: f64 = 0.3;
/// A site has reversals if the log of its votes' likelihood ratio is above a secret limit in this range.
const MIN_EVIDENCE: [f64; 2] = [5.0, 5.5];
/// A variant is kept below this chance. So a wrong row is taken to cost as much as twenty that lack one site.
const MIN_CHANCE: f64 = 0.05;
/// A site expects to lose at most this share of a block's variants without need.
const MAX_LOST_SHARE: f64 = 0.0011;
/// It may lose this many for each reversed variant instead, which is more once over 2.4% are reversed.
const MAX_LOST_PER_REVERSAL: f64 = 0.05;
/// Drift makes many a short run look likely, so the part of a variant's chance that lies in runs is multiplied by this
/// power of the whole.
const RUN_POWER: i32 = 7;
/// A variant's odds are multiplied by a secret factor in this range, so that no outcome turns on one person at a
/// known point.
const ODDS_FACTORS: [f64; 2] = [0.8, 1.25];

/// The chances that a variant is reversed, before any evidence on it.
struct Rates {
    /// That after a sound variant is a separate one for A/T and C/G SNPs, since a wrong strand reverses only those.
    after_sound: [f64; 2],
    after_reversed: f64,
}

impl Rates {
    fn estimate(candidates: &[Candidate], chances: &[Chances]) -> Self {
        // Each tally has the expected numbers of reversals and of occasions.
        let (mut first, mut further, mut before) = ([[0.0; 2]; 2], [0.0; 2], 0.0);
        for (candidate, chance) in candidates.iter().zip(chances) {
            let tally = &mut first[usize::from(candidate.variant.is_palindromic)];
            *tally = [tally[0] + chance.after_sound, tally[1] + 1.0 - before];
            further = [further[0] + chance.after_reversed, further[1] + before];
            before = chance.total();
        }
        let overall = rate([0, 1].map(|at| first[0][at] + first[1][at]));
        // Either kind's rate is shrunk towards that, with the weight of one reversal.
        let after_sound = first.map(|[seen, occasions]| (seen + 1.0) / (occasions + 1.0 / overall));
        Self { after_sound, after_reversed: rate(further) }
    }

    fn of(&self, candidate: &Candidate) -> [f64; 2] {
        let after_sound = self.after_sound[usize::from(candidate.variant.is_palindromic)];
        [after_sound, self.after_reversed.max(after_sound)]
    }
}

fn rate([seen, occasions]: [f64; 2]) -> f64 {
    (seen + PRIOR_REVERSALS) / (occasions + 1.0)
}

/// Returns a block's reversed variants. It loses at most this `allowance` of the sound ones that a site may.
pub(super) fn find(evidence: &Evidence, allowance: f64, limits: SecretLimits) -> Vec<VariantIndex> {
    let (candidates, variants) = (&evidence.candidates, evidence.frequencies.len() as f64);
    let Some(first) = candidates.first() else { return Vec::new() };
    let (chances, log_ratio) = weigh(evidence);
    if limits.is_below(log_ratio, &("reversals", first.variant.index), MIN_EVIDENCE) {
        return Vec::new();
    }
    let chance = |at: usize| {
        let next = chances.get(at + 1).map_or(0.0, |it| it.after_reversed);
        let (index, in_run) = (candidates[at].variant.index, chances[at].after_reversed.max(next));
        let total = chances[at].total();
        let chance = (total - in_run * (1.0 - total.powi(RUN_POWER))).clamp(0.0, 1.0);
        let shifted = chance * limits.draw(&("reversed", index), ODDS_FACTORS);
        (shifted / (shifted + 1.0 - chance), index)
    };
    let reversed: f64 = chances.iter().map(Chances::total).sum();
    // A variant needs some evidence of its own, however many others are reversed.
    let least = (2.0 * reversed / variants).clamp(MIN_CHANCE, 0.5);
    let mut likely = Vec::from_iter((0..chances.len()).map(chance).filter(|it| it.0 > least));
    likely.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut lost, max_lost) =
        (0.0, (MAX_LOST_SHARE * variants).max(MAX_LOST_PER_REVERSAL * reversed));
    let taken = likely.into_iter().map_while(|(chance, index)| {
        lost += 1.0 - chance;
        (lost <= allowance * max_lost).then_some(index)
    });
    taken.collect()
}

/// Returns each candidate's chances, and the log of how much likelier the votes are than if all were sound.
fn weigh(evidence: &Evidence) -> (Vec<Chances>, f64) {
    let (candidates, variants) = (&evidence.candidates, evidence.frequencies.len() as f64);
    let (mut weights, mut share) =
        (SiteWeights::new(), evidence.opposed_share().clamp(MIN_FIRST_SHARE, MAX_SHARE));
    let mut rates = Rates { after_sound: [share; 2], after_reversed: FIRST_RATE_AFTER_REVERSED };
    share = share.max(MIN_FIRST_WRONG_LABELS);
    let (mut chances, mut totals, mut log_ratio) = (Vec::new(), vec![0.0; candidates.len()], 0.0);
    let mut chain = Chain::default();
    for pass in 1..=MAX_PASSES {
        weights.learn(evidence, share, &totals);
        let step = |candidate: &Candidate| {
            let (log_odds, couplings) = weights.log_odds(candidate);
            Step { log_odds, couplings, rates: rates.of(candidate) }
        };
        let chunk = |it: &Candidate| it.variant.index / CHUNK_VARIANTS;
        chances.clear();
        log_ratio = (candidates.chunk_by(|a, b| chunk(a) == chunk(b)))
            .map(|stretch| chain.weigh(&Vec::from_iter(stretch.iter().map(step)), &mut chances))
            .sum();
        rates = Rates::estimate(candidates, &chances);
        totals = chances.iter().map(Chances::total).collect();
        let before =
            std::mem::replace(&mut share, rate([totals.iter().sum(), variants]).min(MAX_SHARE));
        // A sound site ends at once, since a lower rate would find nothing either.
        let is_sound = log_ratio < 0.0 && totals.iter().all(|&chance| chance < 0.5);
        if is_sound || pass >= MIN_PASSES && (share - before).abs() < TOLERANCE * share {
            break;
        }
    }
    (chances, log_ratio)
}
