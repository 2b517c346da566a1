//! Variants that some sites' files lack.
//!
//! Such a variant is summed over fewer people than its scan, so two scans that are far apart can
//! differ, at that variant, by one person. Each pattern of holders is therefore examined as well,
//! and the variants of a pattern that fails are withheld.
//!
//! There may be thousands of patterns and of earlier scans. A site says once per case how much
//! cover it gives and needs, which settles nearly all of them without another sum.

use cofit_study::{SecureSum, VariantIndex};
use serde::{Deserialize, Serialize};

use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::narrowing::{Question, is_safe};
use super::weights::Examined;
use crate::bits::Bits;
use crate::census::Holders;
use crate::geometry::is_positive;
use crate::{Census, Consortium, Refusal};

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
    /// A variant with no numbered pattern is withheld if this many sites lack it, or more.
    lacking: Option<usize>,
}

impl Withheld {
    pub fn includes(&self, census: &Census, variant: VariantIndex) -> bool {
        match census.holders(variant) {
            None => true,
            Some(Holders::Pattern(pattern)) => self.patterns.contains(pattern as u32),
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
    /// The seats in this sum that hold its variants.
    seats: Vec<usize>,
}

/// What one site says about one case.
#[derive(Clone, Copy)]
struct Standing {
    /// The least of its weight that any combination of columns has at this site.
    cover: f64,
    /// The least of every combination's weight that must remain, to hide this site's people.
    need: f64,
}

impl Absences {
    pub fn new(census: &Census, consortium: &Consortium) -> Self {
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
        let frozen: Vec<usize> = consortium.sites.iter().flat_map(|s| all.seat_of(s)).collect();
        let pattern = |number| {
            let seats = (0..frozen.len()).filter(|&seat| census.holds(number, frozen[seat]));
            Pattern { number, seats: seats.collect() }
        };
        let mut patterns: Vec<Pattern> = (0..variants.len()).map(pattern).collect();
        patterns.retain(|pattern| pattern.seats.len() < frozen.len());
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

        let (mut asked, mut words) = (Vec::new(), 0);
        for pattern in &self.patterns {
            if withheld.patterns.contains(pattern.number as u32) {
                continue;
            }
            let unsettled = (0..cases.len()).filter(|&at| {
                sum.seats() - pattern.seats.len() > spare[at]
                    && !was_withheld(&cases[at].0.case, inquiry.record.census, pattern)
                    && !suffices(pattern.seats.iter().map(|&seat| standings[at][seat]), &limits)
            });
            let unsettled: Vec<usize> = unsettled.collect();
            let size: usize =
                unsettled.iter().map(|&at| cases[at].0.basis.columns().pow(2) / 2).sum();
            if asked.len() + unsettled.len() > MAX_QUESTIONS || words + size > MAX_WORDS {
                withheld.patterns.insert(pattern.number as u32);
            } else {
                words += size;
                asked.extend(unsettled.into_iter().map(|at| (at, pattern)));
            }
        }
        if asked.is_empty() {
            return Ok(());
        }
        asked.sort_by_key(|&(at, _)| at);
        let question = |&(at, pattern): &(usize, &Pattern)| {
            let (examined, people, _) = cases[at];
            let inside = pattern.seats.contains(&sum.seat());
            Question { examined, subset: pattern.number, inside, people }
        };
        let questions: Vec<Question> = asked.iter().map(question).collect();
        let safe = is_safe(inquiry, "pattern", &questions, sum).await?;
        for (question, _) in questions.iter().zip(safe).filter(|(_, safe)| !safe) {
            inquiry.record.withheld.patterns.insert(question.subset as u32);
        }
        Ok(())
    }
}

/// What an earlier scan never opened cannot be subtracted from anything.
fn was_withheld(case: &Case, census: cofit_study::Digest, pattern: &Pattern) -> bool {
    matches!(case, Case::With(earlier)
        if earlier.census == census && earlier.withheld.patterns.contains(pattern.number as u32))
}

/// Each site's standing, by case and seat.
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
        (cover << 4 | need) as u8
    };
    let said = sum.gather(cases.iter().map(say).collect()).await;
    let standing = |byte: u8| Standing {
        cover: if byte >> 4 <= LEVELS { half_to_the(byte >> 4) } else { 0.0 },
        need: half_to_the(byte & 15),
    };
    let of_case =
        |at| said.iter().map(move |bytes| standing(bytes.get(at).copied().unwrap_or(0xf0)));
    (0..cases.len()).map(|at| of_case(at).collect()).collect()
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
