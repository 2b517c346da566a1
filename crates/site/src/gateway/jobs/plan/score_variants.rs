//! Refuses a score whose fit, less its variants' published rows, would be about a few variants or a few people.
//!
//! The null fit opens the score's product with the trait. Subtracting the rows leaves the withheld variants, and the
//! people without a call, whom a score and a row fill differently. So each variant first takes the rules for a
//! conditioning variant, as far as its counts decide them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cofit_core::{Columns, Digest, SecureSum, SiteWarning, VariantIndex};
use cofit_disclosure::MIN_SITES;
use cofit_disclosure::checks::ColumnSource;
use cofit_regression::{
    CalledPeople, CarrierLimit, DosageCounts, Variation, have_few_suppliers, pass_as_covariates,
    supplier_sets,
};
use parking_lot::Mutex;

use super::{Planning, Stop};
use crate::blocking::poll_with_permit;
use crate::gateway::jobs::absent_sites::{self, withheld_in_covariates};
use crate::gateway::jobs::recipe::is_eligible;
use crate::gateway::jobs::row_rules::EarlierScans;
use crate::gateway::jobs::{called_people, missing_calls};
use crate::gateway::scores;
use crate::gateway::worker_pool::dosage_matrix::DosageMatrix;

/// This many variants, or people, hide each other.
const MIN_HIDDEN: usize = 10;
/// A site that lacks this share of a score's variance says so. It is a choice.
const MIN_NOTED_SHARE: f64 = 0.1;
/// A site reads at most this many variants to tell its people without a call apart. Counting too few only refuses more.
const MAX_READS_FOR_MISSING_CALLS: usize = 256;
/// The number of variants that share their rounds.
const VARIANTS_PER_STEP: usize = 1 << 15;
/// The most steps whose counts a site remembers. They take 128 MB.
const MAX_KEPT_STEPS: usize = 128;
/// They also take at most one part in this many of `peer_memory_mb`.
const BUDGET_PARTS: usize = 8;

/// One variant's counts among a scan's people, and whether anybody at the site carries it.
type Counted = (DosageCounts, bool);

/// The counts of recent steps, each under a digest of its dosages, people and variants. The fits of a PheWAS mostly
/// have the same people, and then read the score's variants once.
#[derive(Default)]
pub(in crate::gateway) struct CountCache(Mutex<VecDeque<(Digest, SharedCounts)>>);

type SharedCounts = Arc<tokio::sync::OnceCell<Vec<Counted>>>;

impl CountCache {
    fn entry(&self, key: Digest, peer_memory_bytes: usize) -> SharedCounts {
        let steps = peer_memory_bytes / BUDGET_PARTS / (VARIANTS_PER_STEP * size_of::<Counted>());
        let mut entries = self.0.lock();
        let known = entries.iter().position(|it| it.0 == key).and_then(|at| entries.remove(at));
        let (_, counts) = known.unwrap_or_default();
        entries.truncate(steps.clamp(1, MAX_KEPT_STEPS) - 1);
        entries.push_front((key, counts.clone()));
        counts
    }
}

/// What subtracting the published rows leaves of a score. A count of ten or more may be too low.
#[derive(Clone, Copy, Default)]
struct Remainder {
    /// The withheld variants.
    variants: usize,
    /// Their carriers, if there are ten such variants. A site counts at most a third of ten.
    carriers: usize,
    /// The people who lack a call of a variant that their site has.
    uncalled: usize,
}

impl Planning<'_> {
    /// Applies the rule to each score in `columns`. It takes no round if there is none.
    pub(super) async fn check_scores(
        &self,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Result<(), Stop> {
        let Self { site, scan, data, .. } = *self;
        let used = scores::used_by(site, &scan.request.analysis);
        if used.is_empty() || !absent_sites::applies(site) {
            return Ok(());
        }
        // This opens the columns' totals, and an unranked score's is a sum of its variants' frequencies.
        let (is_score, mut others) = (
            |name: &str| used.iter().any(|it| it.name == name.trim_matches(['(', ')', ' '])),
            columns.clone(),
        );
        others.covariates.retain(|it| !is_score(&it.name));
        if is_score(&scan.request.analysis.phenotype) {
            others.outcome.fill(0.0);
        }
        let suppliers = poll_with_permit(
            &site.planning_permits,
            supplier_sets(&others, &site.charter().rules, sum),
        )
        .await;
        others.male = None;
        for score in &used {
            let variants = &scores::outline(site, &data.manifest, score)?.variants;
            let people = self.called_people(others.clone(), variants).await?;
            let found = self.remainder(variants, columns, &suppliers, &people, sum).await?;
            let is_few = |count| (1..MIN_HIDDEN).contains(&count);
            let what = match found {
                Remainder { variants, .. } if is_few(variants) => {
                    format!("{variants} of the variants")
                }
                Remainder { carriers, .. } if is_few(carriers) => {
                    "variants with under ten carriers at three sites".into()
                }
                Remainder { uncalled, .. } if is_few(uncalled) => {
                    return Err(Stop::refused(format!(
                        "under ten of these people lack a call of a variant of the score {}, and this fit, \
                         less its variants' rows, would show their trait. No approval allows that. Analyse \
                         more people, or use a score without the variants whose N_CALLED is just below N",
                        score.name
                    )));
                }
                _ => continue,
            };
            return Err(Stop::refused(format!(
                "a scan of these people would withhold {what} of the score {}, and this fit, less the \
                 other variants' rows, would show them. No approval allows that. Analyse more people, or \
                 use a score without the variants that such a scan withholds",
                score.name
            )));
        }
        Ok(())
    }

    /// Returns a warning for each score of whose variance this site's people lack a good part. A missing call adds
    /// nothing to a score, so theirs is another one than the other sites'.
    pub(super) async fn score_warnings(&self) -> Vec<SiteWarning> {
        let Self { site, scan, data, .. } = *self;
        let mut warnings = Vec::new();
        for score in scores::used_by(site, &scan.request.analysis) {
            let Ok(outline) = scores::outline(site, &data.manifest, &score) else { continue };
            // These are the same for every scan, so that no analyst chooses whose calls are counted.
            let stays = |sample| data.withdrawn().get(sample) != Some(&true);
            let people = Vec::from_iter((0..data.manifest.samples.len()).map(stays));
            let mut variants = outline.sample.clone();
            variants.dedup();
            let counts = self.counts(&people, &variants).await;
            let calls =
                |it| f64::from(counts[variants.partition_point(|other| other < it)].0.called);
            let possible = people.iter().filter(|&&it| it).count() * outline.sample.len();
            let lacking = 1.0 - outline.sample.iter().map(calls).sum::<f64>() / possible as f64;
            if lacking >= MIN_NOTED_SHARE {
                let verdict = format!(
                    "its people lack the calls for about {:.0}0% of the variance of the score {}, so \
                     their scores are less accurate, and the score's effect is underestimated. It can \
                     import or impute those variants",
                    10.0 * lacking,
                    score.name
                );
                let detail = format!("the share is {lacking:.2}");
                warnings.push(SiteWarning::new(&format!("score {}", score.name), verdict, detail));
            }
        }
        warnings
    }

    /// Returns the counts of the ascending `variants` among `people`, which recent scans may have read.
    async fn counts(&self, people: &[bool], variants: &[VariantIndex]) -> Vec<Counted> {
        let Self { site, data, .. } = *self;
        let cap = site.charter().rules.carriers_counted_per_site();
        let inputs = (data.manifest.dosage_digest(), people, variants, cap);
        let key = Digest::of("cofit counts of a score", &inputs);
        let count = || async {
            let _computation = site.computing.begin();
            let all = DosageMatrix::moments(&site.pool, &data.manifest, people, variants).await;
            all.into_iter().map(|it| counted(it, cap)).collect()
        };
        let counts = site.scores.counts.entry(key, site.settings.peer_memory_bytes);
        counts.get_or_init(count).await.clone()
    }

    /// Tallies the `columns` among the people who have calls at these `variants`, as a scan of them would.
    async fn called_people(
        &self,
        columns: Columns,
        variants: &[VariantIndex],
    ) -> Result<CalledPeople, Stop> {
        let Self { site, scan, data, .. } = *self;
        let variants = variants.iter().copied().collect();
        let missing = missing_calls::find(site, &data.manifest, &[&variants]).await?;
        let (patterns, all) =
            (missing.patterns().map(|it| |sample| it.is_called(sample)), missing.clone());
        let pattern_of = Arc::new(move |variant| all.pattern_of(variant));
        Ok(called_people::tally(columns, &scan.request.analysis, patterns, pattern_of))
    }

    /// Counts what the rows of a score's `variants` leave of it. Each step's round opens two capped numbers of people.
    async fn remainder(
        &self,
        variants: &[VariantIndex],
        columns: &Columns,
        suppliers: &[bool],
        called: &CalledPeople,
        sum: &mut impl SecureSum,
    ) -> Result<Remainder, Stop> {
        let Self { site, data, .. } = *self;
        let people = columns.analysed_count() as u32;
        let (mut found, mut carriers, mut uncalled) = (Remainder::default(), 0, BTreeSet::new());
        let mut reads = 0..MAX_READS_FOR_MISSING_CALLS;
        for variants in variants.chunks(VARIANTS_PER_STEP) {
            let counts = self.counts(&columns.analysed, variants).await;
            let all = Vec::from_iter(variants.iter().copied().zip(&counts));
            if found.variants.min(found.carriers) < MIN_HIDDEN {
                let passing = self.passing(all.clone(), columns, suppliers, called, sum).await?;
                found.variants += all.len() - passing.len();
                // One person may carry many variants, so only the commonest counts.
                let withheld = all.iter().filter(|it| passing.binary_search(&it.0).is_err());
                carriers = withheld.map(|it| it.1.0.carriers() as usize).fold(carriers, usize::max);
            }
            for &(variant, _) in all.iter().filter(|it| (1..people).contains(&it.1.0.called)) {
                if uncalled.len() < MIN_HIDDEN && reads.next().is_some() {
                    let dosages =
                        columns.of_analysed(&site.pool.dosages(&data.manifest, variant).await);
                    uncalled.extend(
                        (0..dosages.len())
                            .filter(|&person| dosages[person].is_nan())
                            .take(MIN_HIDDEN),
                    );
                }
            }
            // Under ten withheld variants end in a refusal, and their carriers are not opened.
            let counted =
                if found.variants < MIN_HIDDEN { 0 } else { MIN_HIDDEN.div_ceil(MIN_SITES) };
            let mine = [carriers.min(counted), uncalled.len().min(MIN_HIDDEN)];
            let totals = sum.sum_i64(mine.map(|it| it as i64).into()).await;
            (found.carriers, found.uncalled) = (totals[0] as usize, totals[1] as usize);
            if found.carriers.min(found.uncalled) >= MIN_HIDDEN {
                break;
            }
        }
        Ok(found)
    }

    /// Returns those of the variants that pass the rules for rows. Each rule's round has only those that have passed so far.
    async fn passing(
        &self,
        all: Vec<(VariantIndex, &Counted)>,
        columns: &Columns,
        suppliers: &[bool],
        called: &CalledPeople,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<VariantIndex>, Stop> {
        let Self { site, scan, sites, .. } = *self;
        let (rules, earlier) = (&site.charter().rules, EarlierScans::of_admission(&self.checked));
        let mut kept = Vec::from_iter(all.into_iter().filter(|&(variant, _)| {
            is_eligible(site, scan, sites, variant)
                && !earlier.withhold(rules.policy, &scan.freeze.record, variant)
        }));

        let carried = Vec::from_iter(
            kept.iter().map(|(variant, it)| (*variant, [it.0.counted_carriers > 0, it.1])),
        );
        let mut fails =
            withheld_in_covariates((site, scan), &carried, columns, earlier, sites, sum)
                .await
                .into_iter();
        kept.retain(|_| fails.next() == Some(false));
        let carries = Vec::from_iter(kept.iter().map(|it| it.1.0.counted_carriers > 0));
        let mut fails = have_few_suppliers(&carries, suppliers, sum).await.into_iter();
        kept.retain(|_| fails.next() == Some(false));
        let eligibility = &scan.freeze.record.eligibility;
        let calls = Vec::from_iter(
            kept.iter().map(|&(at, it)| (at, it.0.called, eligibility.reducible(at))),
        );
        let groups = Vec::from_iter(site.charter().groups.iter().map(|it| it.contains(&site.name)));
        let are_enough = called.are_enough(&calls, &groups, sum).await;
        let mut are_enough = are_enough.map_err(|it| it.to_string())?.into_iter();
        kept.retain(|_| are_enough.next() == Some(true));
        let kept = Vec::from_iter(kept.into_iter().map(|(variant, it)| (variant, it.0)));
        let shares = absent_sites::share_rule(site, scan, columns, self.consents())
            .expect("the rules apply");
        let passes =
            pass_as_covariates(&kept, &shares, rules, sum).await.map_err(|it| it.to_string())?;
        Ok(kept.into_iter().zip(passes).filter(|it| it.1).map(|it| it.0.0).collect())
    }
}

/// Returns what a worker's moments give, for a site that counts up to `cap` carriers.
fn counted([called, dosage, squares, above, below, all_carriers]: [f64; 6], cap: u32) -> Counted {
    let left = squares - dosage * dosage / called.max(1.0);
    let counts = DosageCounts {
        called: called as u32,
        dosage,
        away_from_zero: above as u32,
        away_from_two: below as u32,
        variation: Variation::unadjusted(left, called as u32),
        ..DosageCounts::default()
    };
    let counted_carriers = counts.carriers().min(cap).min(CarrierLimit::count_for(left));
    (DosageCounts { counted_carriers, ..counts }, all_carriers > 0.0)
}
