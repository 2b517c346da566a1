//! Admission: whether a scan may run, given every scan before it.
//!
//! Each sum that a scan opens is a sum of genotypes, weighted by the scan's columns. So the
//! question is what the columns of one or more scans can single out. In order, stopping at the
//! first refusal:
//!
//! 1. Two scans analyse the same people, or differ by many people at three sites.
//! 2. No combination of two scans' columns is mostly one site or one person (`weights`), nor does
//!    it expose a fragile group (`exposure`). Where it is so only for variants that some sites
//!    lack, those variants are withheld (`absence`), and likewise for missing calls (`gaps`).
//! 3. No combination of many scans is almost exactly one site or one person (`combinations`), nor
//!    do repeats on fewer groups leave a few people over (`remainders`).
//!
//! "Everyone" counts as an earlier scan, and so does a trait that nobody lacks (`complete`).
//!
//! A site must run one admission at a time, which `&mut History` enforces. The future may be
//! dropped at any point and run again.

mod absence;
mod columns;
mod combinations;
mod complete;
mod exposure;
mod gaps;
mod inquiry;
mod limits;
mod narrowing;
mod parallel;
mod remainders;
mod weights;

use std::collections::BTreeMap;
use std::io;

use cofit_core::{Columns, Digest, SecureSum, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use self::absence::Absences;
pub(crate) use self::absence::Withheld;
use self::gaps::Neighbour;
pub use self::gaps::{Lookout, Uncalled, Watch};
pub(crate) use self::inquiry::agree;
use self::inquiry::{Case, Inquiry};
use self::limits::Limits;
use self::weights::Examined;
use crate::history::{ColumnRecord, History, MAX_COLUMNS, Part, Rebuild, Record, fingerprint};
use crate::{Against, Consortium, Refusal, VariantEligibility};

/// The entries of the Gram matrices in one round: 13 MB, or 500 pairs with 12 covariates.
const ROUND_ENTRIES: usize = 200_000;

/// A scan that asks to run. All but `people`, `columns` and `rebuild` are the same at every site.
pub struct Request<'a> {
    /// What later refusals will call the scan.
    pub name: &'a str,
    /// The name of its outcome's column.
    pub outcome: &'a str,
    /// This site's people, in the order of `columns`.
    pub people: &'a [String],
    pub columns: &'a Columns,
    /// What to hand to `rebuild`, should this scan's columns ever be lost from the archive.
    pub recipe: &'a [u8],
    pub rebuild: Rebuild<'a>,
    pub census: &'a VariantEligibility,
    /// Gives the verdict, and leaves the history as it was.
    pub dry_run: bool,
    /// It was asked for on more sites, and will run on them once they are back.
    pub has_lost_sites: bool,
}

/// Leave to run. It is the same at every site, and needs nothing else to be used after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// Hashes the site set, the model and each site's keyed digest of its columns.
    pub scan: Digest,
    /// Hashes the history, which holds the scan unless this was a dry run.
    pub history: Digest,
    withheld: Withheld,
    neighbours: Vec<Neighbour>,
}

impl Admission {
    /// Whether the variant may go on to the gate. If not, it is withheld.
    pub fn allows(&self, census: &VariantEligibility, variant: VariantIndex) -> bool {
        !self.withheld.includes(census, variant)
    }
}

/// Examines a scan and, unless it is a dry run, records it durably at every site.
pub async fn admit(
    consortium: &Consortium<'_>,
    history: &mut History,
    request: &Request<'_>,
    sum: &mut impl SecureSum,
) -> Result<Admission, Refusal> {
    let Request { people, columns, census, .. } = *request;
    if columns.covariates.len() >= MAX_COLUMNS {
        return Err(Refusal::TooManyColumns { most: MAX_COLUMNS });
    }
    let rules = consortium.rules;
    if rules.require_site_intercepts && rules.max_site_share < 1.0 && !columns.site_intercepts {
        return Err(Refusal::NoSiteIntercepts);
    }
    let names = columns.covariates.iter().map(|covariate| &covariate.name[..]);
    let column = |name: &str| ColumnRecord { name: name.into(), centre: 0.0, used: true };
    let record = Record {
        name: Some(request.name.into()),
        recipe: request.recipe.into(),
        site_intercepts: columns.site_intercepts,
        columns: names.chain([request.outcome]).map(column).collect(),
        census: census.digest(),
        ..Record::default()
    };
    let mine = fingerprint(history.secret(), people, columns);
    let mut inquiry =
        begin(consortium, history, people, request.rebuild, record, mine, sum).await?;

    if let Some(same) = inquiry.history.get(&inquiry.record.id) {
        inquiry.record.withheld = same.withheld.clone();
        let places = inquiry.places.iter().zip(&columns.analysed);
        inquiry.part.analysed = places.filter(|(_, is)| **is).map(|(&place, _)| place).collect();
    } else {
        if inquiry.fault.is_none() {
            inquiry.part = inquiry.history.part(&inquiry.record, columns, &inquiry.places);
        } else {
            inquiry.part = Part::empty(inquiry.record.columns.len());
        }
        if let Err(refusal) = apply_rules(&mut inquiry, request, sum).await {
            return Err(advise(&mut inquiry, refusal, sum).await);
        }
        if !request.dry_run {
            commit(&mut inquiry, sum).await?;
        }
    }
    let neighbours = gaps::find_neighbours(&mut inquiry, census, sum).await?;
    let Record { id, withheld, .. } = inquiry.record;
    Ok(Admission { scan: id, history: history.digest(), withheld, neighbours })
}

/// Holds a new freeze's people to rule 1, before its census opens any count over them.
pub async fn admit_freeze(
    consortium: &Consortium<'_>,
    history: &mut History,
    people: &[String],
    rebuild: Rebuild<'_>,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let mine = freeze_fingerprint(history.secret(), people);
    let mut inquiry =
        begin(consortium, history, people, rebuild, Record::default(), mine, sum).await?;
    if inquiry.history.get(&inquiry.record.id).is_some() {
        return Ok(());
    }
    inquiry.part = inquiry.everyone.clone();
    let cases: Vec<Case> = inquiry.earlier().into_iter().map(Case::With).collect();
    compare_people(&mut inquiry, &cases, sum).await?;
    commit(&mut inquiry, sum).await
}

fn freeze_fingerprint(secret: Digest, people: &[String]) -> Digest {
    Digest::of("cofit frozen people", &(secret, people))
}

/// Agrees the history and the new record's id.
async fn begin<'a>(
    consortium: &'a Consortium<'a>,
    history: &'a mut History,
    people: &'a [String],
    rebuild: Rebuild<'a>,
    mut record: Record,
    fingerprint: Digest,
    sum: &mut impl SecureSum,
) -> Result<Inquiry<'a>, Refusal> {
    let frozen = freeze_fingerprint(history.secret(), people);
    let said = sum.all_gather([fingerprint.0, history.digest().0, frozen.0].concat()).await;
    let field = |at: usize| -> Vec<Digest> {
        let of = |bytes: &Vec<u8>| Digest(bytes.as_chunks().0.get(at).copied().unwrap_or_default());
        said.iter().map(of).collect()
    };
    if field(1).windows(2).any(|pair| pair[0] != pair[1]) {
        agree(consortium, history.unite(sum).await.err(), sum).await?;
    }
    record.sites = consortium.sites.clone();
    record.fingerprints = field(0);
    let names: Vec<&String> = record.columns.iter().map(|column| &column.name).collect();
    let model = (names, record.site_intercepts, record.census, consortium.rules);
    record.id = Digest::of("cofit admitted scan", &(&record.sites, &record.fingerprints, model));
    record.sequence = history.records().len() as u64;

    let (places, fault) = match history.enrol(people) {
        Ok(places) => (places, None),
        Err(error) => (Vec::new(), Some(error)),
    };
    let everyone = Part { analysed: places.iter().copied().collect(), columns: Vec::new() };
    let (limits, part) = (Limits::of(consortium), Part::default());
    Ok(Inquiry {
        consortium,
        limits,
        history,
        people,
        places,
        rebuild,
        record,
        part,
        everyone,
        eligible: Part::default(),
        moments: None,
        differences: BTreeMap::new(),
        frozen: field(2),
        fault,
    })
}

async fn apply_rules(
    inquiry: &mut Inquiry<'_>,
    request: &Request<'_>,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let pairs = inquiry.pairs();
    let differences = compare_people(inquiry, &pairs, sum).await?;
    let new_people = differences.iter().all(|&(_, differs)| differs);
    let same = pairs.iter().zip(&differences).filter_map(|pair| match pair {
        (Case::With(earlier), (_, false)) if earlier.name.is_some() => Some(earlier),
        _ => None,
    });
    remainders::note_repeats(&mut inquiry.record, &same.collect::<Vec<_>>());
    // `pairs` starts with everyone.
    if request.has_lost_sites || !inquiry.record.repeats.is_empty() || !differences[0].1 {
        inquiry.record.withheld = Withheld::in_a_repeat(request.census, inquiry.consortium);
    }

    weights::settle_columns(inquiry, sum).await;
    let alone = weights::examine(inquiry, &[Case::AloneWithoutOutcome, Case::Alone], sum).await;
    judge(inquiry, &alone, inquiry.limits, sum).await?;
    complete::check(inquiry, &request.columns.eligible, sum).await?;

    let absences = Absences::new(request.census, inquiry.consortium);
    let mut alone_too = Some((&alone[1], inquiry.part.analysed.count(), true));
    let widest = pairs.iter().map(|case| inquiry.width(case)).max().unwrap_or(0);
    let per_round = (2 * ROUND_ENTRIES / (widest * (widest + 1)).max(1)).clamp(1, 4096);
    for (pairs, differences) in pairs.chunks(per_round).zip(differences.chunks(per_round)) {
        let examined = weights::examine(inquiry, pairs, sum).await;
        judge(inquiry, &examined, inquiry.limits, sum).await?;
        let mut cases = Vec::from_iter(alone_too.take());
        for (examined, &(people, differs)) in examined.iter().zip(differences) {
            exposure::check(inquiry.consortium.sites, examined, !differs)?;
            cases.push((examined, people, differs));
        }
        absences.withhold(inquiry, &cases, sum).await?;
    }
    combinations::check(inquiry, new_people, sum).await?;
    remainders::find_close_pairs(inquiry, sum).await?;
    exposure::find_fragile_groups(inquiry, &alone[0], &alone[1], sum).await?;
    remainders::check(inquiry)
}

/// Rule 1. Returns how many of this site's people differ in each case, and whether any site's do.
async fn compare_people(
    inquiry: &mut Inquiry<'_>,
    cases: &[Case],
    sum: &mut impl SecureSum,
) -> Result<Vec<(u64, bool)>, Refusal> {
    let limits = inquiry.limits;
    let people: Vec<u64> = cases.iter().map(|case| inquiry.difference(case)).collect();
    let mine = people.iter().flat_map(|&people| limits.counted(people)).collect();
    let totals = inquiry.count(mine, limits.people, sum).await?;
    let totals = totals.as_chunks().0;
    // Where a scan is as close as everyone is, naming the scan is the more helpful.
    let mut same = cases.iter().zip(totals).filter(|(_, [_, sites])| *sites == 0);
    let is_repeat = same.any(|(case, _)| exposure::is_wider_scan(inquiry, case));
    let held_to = |at: usize| exposure::limits_for_people(inquiry, &cases[at], is_repeat);
    let Some(at) = (0..totals.len()).rfind(|&at| !held_to(at).allows_difference(totals[at])) else {
        return Ok(people.into_iter().zip(totals.iter().map(|&[_, sites]| sites > 0)).collect());
    };
    let (against, min_difference) = (cases[at].against(), inquiry.consortium.rules.min_difference);
    Err(match totals[at] {
        [people, _] if people < held_to(at).people => {
            Refusal::FewPeopleDiffer { against, min_difference }
        }
        _ => Refusal::FewSitesDiffer { against, try_sites: None },
    })
}

/// Refuses at the first case to which some site objects. Nobody learns which site it was.
async fn judge(
    inquiry: &mut Inquiry<'_>,
    examined: &[Examined],
    limits: Limits,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let objections = |one: &Examined| {
        let limits = if matches!(one.case, Case::Everyone | Case::Complete) {
            limits.with_margin()
        } else {
            limits
        };
        [one.singles_out_a_person(&limits), one.singles_out_this_site(&limits)].map(u64::from)
    };
    let totals = inquiry.count(examined.iter().flat_map(objections).collect(), 1, sum).await?;
    let Some(at) = totals.iter().position(|&sites| sites > 0) else { return Ok(()) };
    let against = examined[at / 2].case.against();
    let try_site_intercepts = !inquiry.record.site_intercepts
        && !matches!(against, Against::Everyone | Against::CompleteTrait | Against::Scans(_));
    Err(match at % 2 {
        0 => Refusal::Leverage { against },
        _ => Refusal::SiteShare { against, try_site_intercepts, try_sites: None },
    })
}

/// Where a site is singled out because it has nobody to analyse, suggests the other groups.
async fn advise(
    inquiry: &mut Inquiry<'_>,
    mut refusal: Refusal,
    sum: &mut impl SecureSum,
) -> Refusal {
    let (Refusal::FewSitesDiffer { try_sites, .. } | Refusal::SiteShare { try_sites, .. }) =
        &mut refusal
    else {
        return refusal;
    };
    let Consortium { groups, sites, me, .. } = *inquiry.consortium;
    let nobody = inquiry.part.analysed.count() == 0;
    let mine = groups.iter().map(|group| u64::from(nobody && group.contains(me))).collect();
    if let Ok(lacking) = inquiry.count(mine, 1, sum).await {
        let whole =
            groups.iter().zip(lacking).filter(|(group, n)| *n == 0 && group.is_subset(sites));
        let whole: SiteSet = whole.flat_map(|(group, _)| group.iter().cloned()).collect();
        *try_sites = (!whole.is_empty() && whole != *sites).then_some(whole);
    }
    refusal
}

/// Every site stores its part, and only then does any add the record.
async fn commit(inquiry: &mut Inquiry<'_>, sum: &mut impl SecureSum) -> Result<(), Refusal> {
    let stored: io::Result<()> = inquiry.history.store(&inquiry.record, &inquiry.part);
    agree(inquiry.consortium, stored.err(), sum).await?;
    let added = inquiry.history.add(inquiry.record.clone());
    agree(inquiry.consortium, added.err(), sum).await
}
