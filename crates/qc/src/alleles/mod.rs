//! Finds, at the freeze, the variants at which a site counts the other allele.
//!
//! Such a file has the bytes of a sound one, so the sites vote: on each variant's commoner allele
//! ([`frequency`]), and on the sign of its correlation with its neighbours ([`linkage`]). A site that loses
//! over whole stretches stops the freeze ([`strand`]). Otherwise each site works out which single
//! variants it must set aside ([`reversals`]), also if only some of its people have them reversed ([`slices`]).
//!
//! Each site has one vote whatever its size, so a large site cannot make the others look wrong. It abstains
//! beyond a secret limit for each question, so that no vote turns on one person at a known point.

mod ballot;
mod chain;
mod evidence;
mod frequency;
mod linkage;
mod reversals;
mod slices;
mod strand;
#[cfg(test)]
mod tests;
mod weights;

use std::collections::{BTreeSet, VecDeque};

use cofit_core::sum::{SharedSum, side_by_side};
use cofit_core::{Digest, SecureSum, VariantIndex};
use cofit_genotypes::RoughFrequency;
use serde::{Deserialize, Serialize};

use self::ballot::{SecretLimits, others_margins, share_of_others};
use self::evidence::{Evidence, Pair};
use self::frequency::{FrequencyVotes, lean};
pub use self::linkage::MeasuredLinkage;
use self::linkage::neighbour_pairs;
use self::slices::Group;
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
/// The groups of slices together may lose this share of the sound variants that the whole site may.
const GROUPS_ALLOWANCE: f64 = 0.7;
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

/// What a site has found in one block of variants. A site may save it, and go on from it after a restart.
#[derive(Serialize, Deserialize)]
pub struct BlockFindings {
    /// The slices are left out once the block has been searched.
    measured: MeasuredLinkage,
    /// The block's reversed variants, once it has been searched.
    reversed: Option<BTreeSet<VariantIndex>>,
}

impl From<MeasuredLinkage> for BlockFindings {
    fn from(measured: MeasuredLinkage) -> Self {
        Self { measured, reversed: None }
    }
}

/// Measures a site's linkage for [`compare_alleles`]. A block is named by its first variant.
pub trait LinkageSource: Sync {
    /// Measures the linkage between neighbours among these `variants` of a `block`, or returns what the same
    /// vote has found there before. The work should begin at once, since the future is polled only some rounds later.
    fn measure(
        &self,
        block: VariantIndex,
        variants: Vec<VariantIndex>,
    ) -> impl Future<Output = BlockFindings> + Send;

    /// Runs the `search` of a block, which takes a fraction of a second. It too should begin at once, on another thread.
    fn search(
        &self,
        _block: VariantIndex,
        search: impl FnOnce() -> BlockFindings + Send + 'static,
    ) -> impl Future<Output = BlockFindings> + Send {
        std::future::ready(search())
    }

    /// Takes note of a block's `reversed` variants, which are the last before `end`. The blocks come in order.
    fn note_judged(&self, _end: VariantIndex, _reversed: &BTreeSet<VariantIndex>) {}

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
            let measured = source.measure(votes[0].variant.index, unsettled(&votes).1);
            measuring.push_back((votes, measured));
        }
        if let Some(mut ballot) = ballot {
            let [first, last] =
                [0, ballot.block.len() - 1].map(|at| ballot.block[at].variant.index);
            let search = match ballot.reversed.take() {
                Some(found) => Err(found),
                None => Ok(source.search(first, move || ballot.search(margins, limits))),
            };
            searching.push_back(async move {
                let found = match search {
                    Ok(search) => search.await.reversed.unwrap_or_default(),
                    Err(saved) => saved,
                };
                source.note_judged(last + 1, &found);
                found
            });
        }
        while searching.len() >= MAX_SEARCHES
            && let Some(search) = searching.pop_front()
        {
            reversed.extend(search.await);
        }
    }
    for search in searching {
        reversed.extend(search.await);
    }
    reversed.sort_unstable();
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
    measured: MeasuredLinkage,
    /// What an earlier search of the block has found.
    reversed: Option<BTreeSet<VariantIndex>>,
    /// Each voted pair's number among the measured ones, and its places among the [`unsettled`] variants.
    pairs: Vec<(usize, [usize; 2])>,
    signs: Vec<i8>,
}

impl LinkageBallot {
    fn new(
        block: Vec<FrequencyVotes>,
        BlockFindings { measured, reversed }: BlockFindings,
        source: &impl LinkageSource,
        limits: SecretLimits,
    ) -> Self {
        let (_, variants) = unsettled(&block);
        let mut pairs = Vec::from_iter(neighbour_pairs(&variants).enumerate());
        pairs.retain(|(_, pair)| source.is_held_widely(pair.map(|at| variants[at])));
        let signs = Vec::from_iter(pairs.iter().map(|&(number, pair)| {
            let question = ("linkage", pair.map(|at| variants[at]));
            let linkage = measured.pairs.value(number);
            let abstains = limits.is_below(linkage.abs(), &question, LINKAGE_LIMITS);
            if abstains { 0 } else { linkage.signum() as i8 }
        }));
        Self { block, measured, reversed, pairs, signs }
    }

    /// Finds the block's reversed variants, given the other sites' `margins` on its pairs.
    fn search(self, margins: Vec<i32>, limits: SecretLimits) -> BlockFindings {
        let (places, variants) = unsettled(&self.block);
        let whole = Group {
            linkages: self.measured.pairs.values().collect(),
            leans: places.iter().map(|&at| lean(self.block[at].variant.frequency)).collect(),
        };
        let limit = limits.draw(&("slices", variants.first()), slices::CONTRADICTION_LIMITS);
        let groups = slices::contradicting_groups(&self.measured.slices, &variants, limit);
        let allowances = std::iter::repeat(GROUPS_ALLOWANCE / groups.len() as f64);
        let judged = groups.iter().zip(allowances).chain([(&whole, 1.0)]);
        let found = judged.flat_map(|(people, allowance)| {
            reversals::find(&self.evidence(people, &places, &margins), allowance, limits)
        });
        let reversed = Some(found.collect());
        BlockFindings {
            measured: MeasuredLinkage { slices: Vec::new(), ..self.measured },
            reversed,
        }
    }

    /// Sets what was measured in some of the site's `people`, at these `places`, beside the other sites' `margins`.
    fn evidence(&self, people: &Group, places: &[usize], margins: &[i32]) -> Evidence {
        let block = &self.block;
        let mut agreements =
            Vec::from_iter(block.iter().map(|it| it.agreement(lean(it.variant.frequency))));
        for (&at, &lean) in places.iter().zip(&people.leans) {
            agreements[at] = block[at].agreement(lean);
        }
        let mut pairs = vec![[Pair::default(); linkage::NEIGHBOURS]; places.len()];
        for (&(number, [first, second]), &margin) in self.pairs.iter().zip(margins) {
            let holders = [first, second].map(|at| block[places[at]].variant.holders);
            let others = share_of_others(margin, holders[0].min(holders[1]));
            pairs[second][second - first - 1] = Pair { own: people.linkages[number], others };
        }
        Evidence::new(block, agreements, places, &pairs)
    }
}
