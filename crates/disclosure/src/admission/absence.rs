//! Variants that some sites' files lack.
//!
//! Such a variant is summed over fewer people than its scan, so two scans that are far apart can
//! differ, at that variant, by one person. Each pattern of holders is therefore examined as well,
//! and the variants of a pattern that fails are withheld.
//!
//! There may be thousands of patterns and of earlier scans. A site says once per case how much
//! cover it gives and needs, which settles nearly all of them without another sum.

use std::collections::BTreeMap;

use cofit_core::{Digest, SecureSum, VariantIndex};
use serde::{Deserialize, Serialize};

use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::narrowing::{ABSENT, Question, is_safe};
use super::parallel::map;
use super::weights::Examined;
use crate::bits::Bits;
use crate::census::Holders;
use crate::geometry::{Order, eliminate, is_positive};
use crate::{Consortium, MIN_SITES, Refusal, VariantEligibility};

/// Cover and need are given as powers of a half, down to this one.
const LEVELS: u8 = 12;
/// Bounds on the exact questions about one run of cases. The rarest patterns go unasked, and are
/// withheld.
const MAX_QUESTIONS: usize = 16_384;
const MAX_WORDS: usize = 2 << 20;

/// The variants that a scan keeps closed, by which sites hold them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Withheld {
    patterns: Bits,
    /// These are unsafe only beside a scan on some groups, which opened no rare variants.
    if_reducible: Bits,
    /// A variant with no numbered pattern is withheld if this many sites lack it, or more.
    lacking: Option<usize>,
}

impl Withheld {
    /// A repeat without some groups exposes each one's own sum. Where only two of its sites hold
    /// a variant, each would learn the other's part. So the repeat keeps such variants closed,
    /// which also leaves them open to every later scan on all sites.
    pub(super) fn in_a_repeat(census: &VariantEligibility, consortium: &Consortium) -> Self {
        let (all, mut withheld) = (consortium.all_sites(), Self::default());
        let left_out = consortium.groups.iter().filter(|g| g.is_disjoint(consortium.sites));
        for group in left_out.filter(|_| consortium.rules.min_difference > 0) {
            let site_indices: Vec<usize> =
                group.iter().flat_map(|site| all.index_of(site)).collect();
            for pattern in 0..census.patterns() {
                let holders = site_indices
                    .iter()
                    .filter(|&&site_index| census.holds(pattern, site_index))
                    .count();
                if (1..MIN_SITES).contains(&holders) {
                    withheld.patterns.insert(pattern as u32);
                }
            }
            let too_many = (site_indices.len() + 1).saturating_sub(MIN_SITES);
            withheld.lacking = withheld.lacking.into_iter().chain([too_many]).min();
        }
        withheld
    }

    pub fn includes(&self, census: &VariantEligibility, variant: VariantIndex) -> bool {
        match census.holders(variant) {
            None => true,
            Some(Holders::Pattern(pattern)) => {
                self.patterns.contains(pattern as u32)
                    || (self.if_reducible.contains(pattern as u32) && census.reducible(variant))
            }
            Some(Holders::AllBut(sites)) => self.lacking.is_some_and(|limit| sites >= limit),
        }
    }
}

/// The census's patterns that lack a site of this sum, those of the most variants first.
pub(super) struct Absences {
    patterns: Vec<Pattern>,
    has_unlisted: bool,
}

struct Pattern {
    number: usize,
    /// The site indices in this sum that hold its variants.
    site_indices: Vec<usize>,
}

/// What one site says about one case.
#[derive(Clone, Copy)]
struct Standing {
    /// The least of its weight that any combination of columns has at this site.
    cover: f64,
    /// The least of every combination's weight that must remain, to hide this site's people.
    need: f64,
    /// At a site where the two scans have the same people, its cover of the combinations that do
    /// not vanish at such sites. Otherwise zero.
    shared: f64,
}

impl Absences {
    pub fn new(census: &VariantEligibility, consortium: &Consortium) -> Self {
        let mut variants = vec![0u32; census.patterns()];
        let mut has_unlisted = false;
        for holders in (0..census.variants()).filter_map(|variant| census.holders(variant)) {
            match holders {
                Holders::Pattern(number) => {
                    variants.get_mut(number).into_iter().for_each(|n| *n += 1)
                }
                Holders::AllBut(_) => has_unlisted = true,
            }
        }
        let all = consortium.all_sites();
        let frozen: Vec<usize> = consortium.sites.iter().flat_map(|s| all.index_of(s)).collect();
        let pattern = |number| {
            let site_indices =
                (0..frozen.len()).filter(|&site_index| census.holds(number, frozen[site_index]));
            Pattern { number, site_indices: site_indices.collect() }
        };
        let mut patterns: Vec<Pattern> = (0..variants.len()).map(pattern).collect();
        patterns.retain(|pattern| pattern.site_indices.len() < frozen.len());
        patterns.sort_by_key(|pattern| std::cmp::Reverse(variants[pattern.number]));
        Self { patterns, has_unlisted }
    }

    /// Adds to the new scan's withheld variants those that are unsafe in any of these cases, each
    /// given with this site's people in its difference, and whether any site has some.
    pub async fn withhold(
        &self,
        inquiry: &mut Inquiry<'_>,
        cases: &[(&Examined, u64, bool)],
        sum: &mut impl SecureSum,
    ) -> Result<(), Refusal> {
        if self.patterns.is_empty() && !self.has_unlisted {
            return Ok(());
        }
        let limits = inquiry.limits.narrowed();
        let standings = gather_standings(&limits, cases, sum).await;
        let spare: Vec<usize> = standings.iter().map(|all| spare_sites(all, &limits)).collect();
        let withheld = &mut inquiry.record.withheld;
        withheld.lacking = spare.iter().map(|spare| spare + 1).chain(withheld.lacking).min();

        // By case and the site indices to sum over, the patterns that the answer stands for.
        let mut asked: BTreeMap<(usize, Vec<usize>), Vec<usize>> = BTreeMap::new();
        let mut words = 0;
        for pattern in &self.patterns {
            if withheld.patterns.contains(pattern.number as u32) {
                continue;
            }
            let unsettled = (0..cases.len()).filter(|&at| {
                sum.site_count() - pattern.site_indices.len() > spare[at]
                    && !was_withheld(&cases[at].0.case, inquiry.record.census, pattern)
                    && !suffices(
                        pattern.site_indices.iter().map(|&site_index| standings[at][site_index]),
                        &limits,
                    )
            });
            let keys: Vec<_> =
                unsettled.map(|at| (at, sites_to_ask(pattern, &standings[at], &limits))).collect();
            let new = keys.iter().filter(|key| !asked.contains_key(key));
            let size: usize = new.map(|(at, _)| cases[*at].0.basis.columns().pow(2) / 2).sum();
            if asked.len() >= MAX_QUESTIONS || words + size > MAX_WORDS {
                withheld.patterns.insert(pattern.number as u32);
            } else {
                words += size;
                keys.into_iter().for_each(|key| asked.entry(key).or_default().push(pattern.number));
            }
        }
        if asked.is_empty() {
            return Ok(());
        }
        let question = |((at, site_indices), patterns): (&(usize, Vec<usize>), &Vec<usize>)| {
            let (examined, people, _) = cases[*at];
            Question {
                examined,
                subset: patterns[0],
                inside: site_indices.contains(&sum.site_index()),
                people,
            }
        };
        let questions: Vec<Question> = asked.iter().map(question).collect();
        let safe = is_safe(inquiry, "pattern", &questions, sum).await?;
        let (everyone, new) = (inquiry.consortium.all_sites(), &mut inquiry.record);
        for (((at, _), patterns), _) in asked.iter().zip(safe).filter(|(_, safe)| !safe) {
            let closed = match &cases[*at].0.case {
                Case::With(earlier)
                    if earlier.census == new.census && earlier.sites != everyone =>
                {
                    &mut new.withheld.if_reducible
                }
                _ => &mut new.withheld.patterns,
            };
            patterns.iter().for_each(|&number| closed.insert(number as u32));
        }
        Ok(())
    }
}

/// Two complete traits differ only at the sites that lack one, so no site covers every direction.
/// But the sites where they agree stand in for each other. Patterns that have enough of those are
/// asked about as if they had all, which turns hundreds of questions into a few.
fn sites_to_ask(pattern: &Pattern, standings: &[Standing], limits: &Limits) -> Vec<usize> {
    let as_bystander = |&site_index: &usize| Standing {
        cover: standings[site_index].shared,
        ..standings[site_index]
    };
    if !suffices(pattern.site_indices.iter().map(as_bystander), limits) {
        return pattern.site_indices.clone();
    }
    let is_asked = |site_index: &usize| {
        standings[*site_index].shared > 0.0 || pattern.site_indices.contains(site_index)
    };
    (0..standings.len()).filter(is_asked).collect()
}

/// What an earlier scan never opened cannot be subtracted from anything.
fn was_withheld(case: &Case, census: Digest, pattern: &Pattern) -> bool {
    matches!(case, Case::With(earlier)
        if earlier.census == census && earlier.withheld.patterns.contains(pattern.number as u32))
}

/// Each site's standing, by case and site index.
async fn gather_standings(
    limits: &Limits,
    cases: &[(&Examined, u64, bool)],
    sum: &mut impl SecureSum,
) -> Vec<Vec<Standing>> {
    let half_to_the = |level: u8| 1.0 / f64::from(1u16 << level);
    let levels: Vec<u8> = (0..=LEVELS).collect();
    let say = |&(Examined { view, leverage, .. }, people, differs): &(&Examined, u64, bool)| {
        let covers = |&level: &u8| is_positive(&view.own.plus(-half_to_the(level), &view.pooled));
        let enough_people = !differs || people >= limits.people.div_ceil(limits.sites);
        let cover = levels.partition_point(|level| !(enough_people && covers(level)));
        let need = levels[1..].partition_point(|&l| half_to_the(l) * limits.leverage >= *leverage);
        let own = eliminate(&view.own, &vec![1.0; view.own.rows()], ABSENT, Order::LargestFirst);
        let rank = u8::try_from(own.pivots.len()).ok().filter(|_| people == 0).unwrap_or(0);
        let stretch = own.basis.stretch();
        let shared =
            levels.partition_point(|&level| rank == 0 || half_to_the(level) * stretch > 1.0);
        [cover as u8, need as u8, shared as u8, rank]
    };
    let said = sum.all_gather(map(cases, say).into_flattened()).await;
    let of_case = |at: usize| {
        let silent = [u8::MAX, 0, u8::MAX, 0];
        let said = said.iter().map(|bytes| bytes.as_chunks().0.get(at).copied().unwrap_or(silent));
        let full_rank = said.clone().map(|[.., rank]| rank).max();
        let weight = |level: u8| if level <= LEVELS { half_to_the(level) } else { 0.0 };
        let standing = |[cover, need, shared, rank]: [u8; 4]| Standing {
            cover: weight(cover),
            need: weight(need),
            shared: if Some(rank) == full_rank { weight(shared) } else { 0.0 },
        };
        said.map(standing).collect()
    };
    (0..cases.len()).map(of_case).collect()
}

/// Whether these sites surely hide each other, and each other's people.
fn suffices(sites: impl Iterator<Item = Standing>, limits: &Limits) -> bool {
    let (mut covering, mut total, mut largest, mut need) = (0, 0.0, 0f64, 0f64);
    for site in sites {
        covering += u64::from(site.cover > 0.0);
        total += site.cover;
        largest = largest.max(site.cover);
        need = need.max(site.need);
    }
    covering >= limits.sites && total - largest >= 1.0 - limits.share && total >= need
}

/// How many sites may lack a variant, whichever they are.
fn spare_sites(standings: &[Standing], limits: &Limits) -> usize {
    let need = standings.iter().map(|site| site.need).fold(0.0, f64::max);
    let mut sites: Vec<_> = standings.iter().map(|site| Standing { need, ..*site }).collect();
    sites.sort_by(|a, b| b.cover.total_cmp(&a.cover));
    (1..sites.len()).take_while(|&gone| suffices(sites[gone..].iter().copied(), limits)).count()
}
