//! Finds, at the freeze, the variants at which a site counts the other allele.
//!
//! Such a file has the bytes of a sound one, so the sites vote: on each variant's commoner allele
//! ([`frequency`]), and on the sign of its correlation with its neighbours ([`linkage`]). A site that loses
//! over whole stretches stops the freeze ([`strand`]). Otherwise each site works out which single
//! variants it must set aside ([`reversals`]).
//!
//! Each site has one vote whatever its size, so a large site cannot make the others look wrong. It abstains
//! beyond a secret limit for each question, so that no vote turns on one person at a known point.

mod ballot;
mod chain;
mod frequency;
mod linkage;
mod reversals;
mod strand;
#[cfg(test)]
mod tests;

use cofit_core::{Digest, SecureSum, VariantIndex};
use cofit_genotypes::RoughFrequency;

use self::ballot::{SecretLimits, others_margins};
use self::frequency::FrequencyVotes;
pub use self::linkage::{Linkage, neighbour_pairs};
use self::reversals::LinkageVotes;
use self::strand::StrandTally;
pub use self::strand::StrandVerdict;

/// The most variants in one round.
const BLOCK_VARIANTS: usize = 1 << 16;
/// A site with fewer calls abstains, since its votes would be close to one person's genotypes.
pub const MIN_VOTE_CALLS: u32 = 20;
/// The other sites outvote one by this margin, and not by less.
const MIN_MARGIN: i32 = 2;
/// A site votes on a pair's sign if its linkage is above a secret limit in this range.
const LINKAGE_LIMITS: [f64; 2] = [0.25, 0.4];

/// What a site knows of one variant. All sites must give the same variants in the same order.
#[derive(Clone, Copy)]
pub struct VotedVariant {
    /// The variant's index in the consortium's list.
    pub index: VariantIndex,
    /// Whether it is an A/T or C/G SNP.
    pub is_palindromic: bool,
    /// Whether it is on a numbered chromosome.
    pub is_autosomal: bool,
    /// The number of sites that hold it.
    pub holders: usize,
    /// Its frequency at this site, or `None` to abstain.
    pub frequency: Option<RoughFrequency>,
}

/// Measures a site's linkage for [`compare_alleles`].
pub trait LinkageSource: Sync {
    /// Returns the linkage of each of the [`neighbour_pairs`] of these `variants`.
    fn measure(&self, variants: &[VariantIndex]) -> impl Future<Output = Vec<Linkage>> + Send;

    /// Returns whether enough sites hold both variants that a vote on them is not plainly one site's.
    /// All sites must give the same answer.
    fn is_held_widely(&self, pair: [VariantIndex; 2]) -> bool;
}

/// Compares the sites' alleles. Returns the verdict, and this site's reversed variants in ascending order.
///
/// `secret` must be known to this site alone, and change exactly when any site's genotypes do. A repeated
/// freeze then shows nothing new, and after a change all sites' votes near their limits change. So a
/// changed total marks neither a site's votes nor a person's variants.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_alleles(
    mut variants: impl Iterator<Item = VotedVariant> + Send,
    source: &impl LinkageSource,
    secret: Digest,
    sum: &mut impl SecureSum,
) -> (StrandVerdict, Vec<VariantIndex>) {
    let (limits, mut strands, mut reversed) =
        (SecretLimits(secret), StrandTally::new(), Vec::new());
    loop {
        let block = Vec::from_iter(variants.by_ref().take(BLOCK_VARIANTS));
        if block.is_empty() {
            return (strands.verdict(sum).await, reversed);
        }
        let votes = frequency::vote(&block, limits, sum).await;
        votes.iter().for_each(|it| strands.add(it));
        let linkage = vote_on_linkage(&votes, source, limits, sum).await;
        let places = reversals::find(&votes, &linkage, limits);
        reversed.extend(places.into_iter().map(|at| block[at].index));
    }
}

/// Takes the votes on the signs of a block's pairs.
async fn vote_on_linkage(
    block: &[FrequencyVotes<'_>],
    source: &impl LinkageSource,
    limits: SecretLimits,
    sum: &mut impl SecureSum,
) -> LinkageVotes {
    let places = Vec::from_iter((0..block.len()).filter(|&at| !block[at].is_settled()));
    let variants = Vec::from_iter(places.iter().map(|&at| block[at].variant.index));
    let measured = source.measure(&variants).await;
    let mut pairs = Vec::from_iter(neighbour_pairs(&variants).zip(measured));
    pairs.retain(|(pair, _)| source.is_held_widely(pair.map(|at| variants[at])));
    let votes = Vec::from_iter(pairs.iter().map(|(pair, linkage)| {
        let question = ("linkage", pair.map(|at| variants[at]));
        let abstains = limits.is_below(linkage.value().abs(), &question, LINKAGE_LIMITS);
        if abstains { 0 } else { linkage.value().signum() as i8 }
    }));
    let margins = others_margins(&votes, sum).await;
    let mut earlier = vec![[chain::Pair::default(); linkage::NEIGHBOURS]; places.len()];
    for (([first, second], linkage), margin) in pairs.into_iter().zip(margins) {
        let agrees =
            (margin.abs() >= MIN_MARGIN).then_some((linkage.value() > 0.0) == (margin > 0));
        let question = ("band of linkage", variants[first], variants[second]);
        let shift = agrees.map_or(0.0, |_| limits.draw(&question, chain::BAND_SHIFTS));
        earlier[second][second - first - 1] =
            chain::Pair { strength: linkage.value().abs(), shift, agrees };
    }
    LinkageVotes { places, pairs: earlier }
}
