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

use std::collections::VecDeque;

use cofit_core::sum::{SharedSum, side_by_side};
use cofit_core::{Digest, SecureSum, VariantIndex};
use cofit_genotypes::RoughFrequency;

use self::ballot::{SecretLimits, others_margins};
use self::frequency::FrequencyVotes;
pub use self::linkage::{Linkage, neighbour_pairs};
use self::reversals::LinkageVotes;
use self::strand::StrandTally;
pub use self::strand::StrandVerdict;

/// The most variants that are judged together. A site learns its weights anew for each such block.
const BLOCK_VARIANTS: usize = 1 << 16;
/// The vote on a block's linkage comes this many rounds after that on its frequencies, so that the workers
/// measure it meanwhile.
const MEASURING_ROUNDS: usize = 3;
/// The most blocks that are being searched for reversals, each on a thread of its own.
const MAX_SEARCHES: usize = 4;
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
    /// Returns the linkage of each of the [`neighbour_pairs`] of these `variants`. The work should begin at
    /// once, since the future is polled only some rounds later.
    fn measure(&self, variants: Vec<VariantIndex>) -> impl Future<Output = Vec<Linkage>> + Send;

    /// Runs `work`, which takes a fraction of a second. It too should begin at once, on another thread.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send {
        std::future::ready(work())
    }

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
    let (mut measuring, mut searching) = (VecDeque::new(), VecDeque::new());
    loop {
        let block = &Vec::from_iter(variants.by_ref().take(BLOCK_VARIANTS));
        let is_due = block.is_empty() || measuring.len() == MEASURING_ROUNDS;
        let ballot = match if is_due { measuring.pop_front() } else { None } {
            Some((votes, measured)) => Some(LinkageBallot::new(
                votes,
                IntoFuture::into_future(measured).await,
                source,
                limits,
            )),
            None if block.is_empty() => break,
            None => None,
        };
        let signs = ballot.as_ref().map_or(&[][..], |it| &it.signs);
        let (votes, margins) = side_by_side(
            sum,
            |mut sum: SharedSum| async move { frequency::vote(block, limits, &mut sum).await },
            |mut sum: SharedSum| async move { others_margins(signs, &mut sum).await },
        )
        .await;
        if !votes.is_empty() {
            votes.iter().for_each(|it| strands.add(it));
            let measured = source.measure(unsettled(&votes).1);
            measuring.push_back((votes, measured));
        }
        searching.extend(ballot.map(|it| source.compute(move || it.reversed(margins, limits))));
        while searching.len() >= MAX_SEARCHES
            && let Some(search) = searching.pop_front()
        {
            reversed.extend(search.await);
        }
    }
    for search in searching {
        reversed.extend(search.await);
    }
    (strands.verdict(sum).await, reversed)
}

/// Returns the places in `block` of the variants whose linkage is asked about, and those variants.
fn unsettled(block: &[FrequencyVotes]) -> (Vec<usize>, Vec<VariantIndex>) {
    let asked = block.iter().enumerate().filter(|(_, votes)| !votes.is_settled());
    asked.map(|(place, votes)| (place, votes.variant.index)).unzip()
}

/// A site's votes on the signs of a block's pairs.
struct LinkageBallot {
    block: Vec<FrequencyVotes>,
    /// Each pair's places among the [`unsettled`] variants, and its linkage here.
    pairs: Vec<([usize; 2], Linkage)>,
    signs: Vec<i8>,
}

impl LinkageBallot {
    fn new(
        block: Vec<FrequencyVotes>,
        measured: Vec<Linkage>,
        source: &impl LinkageSource,
        limits: SecretLimits,
    ) -> Self {
        let (_, variants) = unsettled(&block);
        let mut pairs = Vec::from_iter(neighbour_pairs(&variants).zip(measured));
        pairs.retain(|(pair, _)| source.is_held_widely(pair.map(|at| variants[at])));
        let signs = Vec::from_iter(pairs.iter().map(|(pair, linkage)| {
            let question = ("linkage", pair.map(|at| variants[at]));
            let abstains = limits.is_below(linkage.value().abs(), &question, LINKAGE_LIMITS);
            if abstains { 0 } else { linkage.value().signum() as i8 }
        }));
        Self { block, pairs, signs }
    }

    /// Returns the block's reversed variants, given the other sites' `margins` on its pairs.
    fn reversed(self, margins: Vec<i32>, limits: SecretLimits) -> Vec<VariantIndex> {
        let (places, variants) = unsettled(&self.block);
        let mut earlier = vec![[chain::Pair::default(); linkage::NEIGHBOURS]; places.len()];
        for (([first, second], linkage), margin) in self.pairs.into_iter().zip(margins) {
            let agrees =
                (margin.abs() >= MIN_MARGIN).then_some((linkage.value() > 0.0) == (margin > 0));
            let question = ("band of linkage", variants[first], variants[second]);
            let shift = agrees.map_or(0.0, |_| limits.draw(&question, chain::BAND_SHIFTS));
            earlier[second][second - first - 1] =
                chain::Pair { strength: linkage.value().abs(), shift, agrees };
        }
        let found = reversals::find(&self.block, &LinkageVotes { places, pairs: earlier }, limits);
        found.into_iter().map(|at| self.block[at].variant.index).collect()
    }
}
