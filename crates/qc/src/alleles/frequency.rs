//! The votes on which allele is clearly the commoner one, and on whether the other is rare.

use cofit_core::SecureSum;
use cofit_core::sum::side_by_side;
use cofit_genotypes::RoughFrequency;

use super::VotedVariant;
use super::ballot::{SecretLimits, count, others_margins, share_of_others};
use super::weights::Agreement;

/// The other sites have a clear majority from this margin.
const MIN_MARGIN: i32 = 2;
/// A site votes for its commoner allele if the other's frequency is below a secret limit in this range.
const CLEAR_LIMITS: [f64; 2] = [0.35, 0.45];
/// It also calls the other allele rare below a limit in this range.
const RARE_LIMITS: [f64; 2] = [0.05, 0.2];

/// What one site knows of the votes on a variant.
pub(super) struct FrequencyVotes {
    pub variant: VotedVariant,
    /// Whether it has voted for ALT, unless it abstained.
    pub own: Option<bool>,
    /// How many sites voted for REF, and how many for ALT.
    pub totals: [i32; 2],
    /// By how many the sites that call REF rare exceed those that call ALT rare.
    rare_margin: i32,
    /// The same for the other sites.
    others_rare_margin: i32,
}

/// What a majority of the other sites says of a variant's frequency.
#[derive(Clone, Copy)]
pub(super) struct OthersFrequency {
    /// Whether they have the same commoner allele as this site.
    pub agree: bool,
    /// Whether they call their other allele rare.
    pub is_rare: bool,
}

impl FrequencyVotes {
    /// Returns what the other sites say, if they have a clear majority and this site has a frequency.
    pub(super) fn others(&self) -> Option<OthersFrequency> {
        let margin = self.others_margin();
        let agree = self.variant.frequency?.is_alt_major == (margin > 0);
        // Among many sites, a few vote either way by chance.
        let least = MIN_MARGIN.max(self.variant.holders.saturating_sub(1) as i32 / 2);
        let is_rare = self.others_rare_margin * margin.signum() >= least;
        (margin.abs() >= least).then_some(OthersFrequency { agree, is_rare })
    }

    /// Returns how well a frequency with this [`lean`] agrees with the others' votes on the commoner and on the rare allele.
    pub(super) fn agreement(&self, lean: f64) -> Agreement {
        let margins = [self.others_margin(), self.others_rare_margin];
        margins.map(|it| lean * share_of_others(it, self.variant.holders))
    }

    fn others_margin(&self) -> i32 {
        self.totals[1] - self.totals[0] - self.own.map_or(0, |vote| if vote { 1 } else { -1 })
    }

    /// Returns whether all the sites that hold the variant call the same allele rare. It is then not
    /// reversed at any, and nothing is asked about its linkage. All sites give the same answer.
    pub(super) fn is_settled(&self) -> bool {
        self.rare_margin.unsigned_abs() as usize >= self.variant.holders
    }
}

/// Returns the frequency of ALT less that of REF, or zero if it is unknown.
pub(super) fn lean(frequency: Option<RoughFrequency>) -> f64 {
    frequency.map_or(0.0, |it| {
        (1.0 - 2.0 * it.minor()).max(0.0) * if it.is_alt_major { 1.0 } else { -1.0 }
    })
}

/// Takes the votes on these `variants`, in one round.
pub(super) async fn vote(
    variants: &[VotedVariant],
    limits: SecretLimits,
    sum: &mut impl SecureSum,
) -> Vec<FrequencyVotes> {
    let cast = |question: &str, range| {
        Vec::from_iter(variants.iter().map(|one| {
            let frequency = one.frequency?;
            // Outside the autosomes the limit applies to the share of carriers, which is at least the
            // frequency whatever the share of males.
            let minor = if one.is_autosomal { frequency } else { frequency.if_haploid() }.minor();
            limits.is_below(minor, &(question, one.index), range).then_some(frequency.is_alt_major)
        }))
    };
    let (clear, rare) = (cast("clear", CLEAR_LIMITS), cast("rare", RARE_LIMITS));
    let sides = clear.iter().flat_map(|&it| [it == Some(false), it == Some(true)].map(u8::from));
    let sides = &Vec::from_iter(sides);
    let rare = &Vec::from_iter(rare.iter().map(|it| it.map_or(0, |alt| 2 * i8::from(alt) - 1)));
    let (totals, margins) = side_by_side(
        sum,
        |mut sum| async move { count(sides, 1, &mut sum).await },
        |mut sum| async move { others_margins(rare, &mut sum).await },
    )
    .await;
    Vec::from_iter(variants.iter().enumerate().map(|(at, &variant)| FrequencyVotes {
        variant,
        own: clear[at],
        totals: [totals[2 * at], totals[2 * at + 1]],
        rare_margin: margins[at] + i32::from(rare[at]),
        others_rare_margin: margins[at],
    }))
}
