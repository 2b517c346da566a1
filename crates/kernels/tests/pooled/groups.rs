//! Checks each member of a scan group against its pooled fit, and against the same scan alone.

use std::collections::BTreeSet;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Digest, DisclosureThresholds, Outcome, Row, SecureSum};
use cofit_genotypes::Store;
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_regression::{
    BatchError, GroupError, GroupMember, GroupWorkers, IterationBudget, Partials, SiteModel, Task,
    fit_group, fit_null_if_shared,
};
use fastrand::Rng;
use futures::executor::block_on;
use rayon::prelude::*;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::oracle::Oracle;
use crate::sites::{columns_of, store_of};
use crate::{ORDINARY, PASS_FACTOR, error, rng};

/// The accuracy that a group must reach.
const TOLERANCE: f64 = 3e-7;
const MIN_CARRIERS: u32 = 30;
const LARGE: CohortShape =
    CohortShape { sizes: &[14_000, 8_000, 5_000, 2_500, 500], covariates: 4, ..ORDINARY };

/// Changes a worker's reply at one site.
type Tamper = fn(&mut Partials);
/// Says whether the member with that index asks for a variant.
type IsAsked = fn(usize, u32) -> bool;

struct GroupWorker {
    store: Store,
    prepared: Vec<PreparedDesign>,
    tamper: Tamper,
    /// The members and variants that were asked for again, after their carriers had been counted.
    revisited: BTreeSet<(usize, u32)>,
}

impl GroupWorkers for GroupWorker {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let answer = |(member, task): &(usize, Task)| {
            let chunk = self.store.read(task.chunk(), task.variants()).unwrap();
            let work = [(&self.prepared[*member], task)];
            cofit_kernels::run(&chunk, &work, &mut Scratch::default()).unwrap()
        };
        let mut replies = Vec::from_iter(tasks.iter().flat_map(answer));
        for ((member, task), reply) in tasks.iter().zip(&replies) {
            if !matches!(reply, Partials::Counts(_)) {
                self.revisited.extend(task.variants().iter().map(|&variant| (*member, variant)));
            }
        }
        for ((_, task), reply) in tasks.iter().zip(&mut replies) {
            reply.expansions(task).into_iter().for_each(|all| *reply = Partials::Expansions(all));
            (self.tamper)(reply);
        }
        replies
    }
}

/// Records the words that a site uploads.
struct RecordedSum(LocalSum, Vec<i64>);

impl SecureSum for RecordedSum {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.1.extend(&mine);
        self.0.sum_i64(mine).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.0.sum_f64(mine).await
    }
}

struct SiteResult {
    rows: Result<Vec<Vec<Row>>, GroupError>,
    uploaded: Vec<i64>,
}

fn scale_scores(reply: &mut Partials, factor: f64) {
    match reply {
        Partials::Expansions(all) => {
            (0..all.rows()).for_each(|row| all.row_mut(row).0.phi[1] *= factor)
        }
        Partials::CrossProducts(all) => all.iter_mut().for_each(|one| one.with_outcome *= factor),
        _ => {}
    }
}

fn thresholds() -> DisclosureThresholds {
    DisclosureThresholds { min_carriers: MIN_CARRIERS, ..Default::default() }
}

/// Returns the variants that a member asks for. The last member skips every third.
fn variants_of(members: &[PooledCohort], member: usize) -> Vec<u32> {
    let all = 0..members[0].variants.len() as u32;
    all.filter(|variant| member + 1 < members.len() || variant % 3 > 0).collect()
}

async fn fit_at(
    members: &[PooledCohort],
    is_asked: IsAsked,
    key: u8,
    tamper: Tamper,
    mut sum: LocalSum,
) -> SiteResult {
    let samples = members[0].samples_at(sum.site_index());
    let mut models = Vec::new();
    for cohort in members {
        let columns = columns_of(cohort, &samples);
        let null = fit_null_if_shared(&columns, &thresholds(), &mut sum).await.unwrap();
        let key = Digest::of("a test's key", &(key, sum.site_index()));
        models.push(SiteModel::new(&null, &columns).with_dither_key(key));
    }
    let prepared = models.iter().map(|model| PreparedDesign::new(model.design().clone())).collect();
    models.iter_mut().for_each(SiteModel::drop_design_values);
    let (_folder, store) = store_of(&members[0], &samples);
    let mut worker = GroupWorker { store, prepared, tamper, revisited: BTreeSet::new() };
    let asked =
        |member| variants_of(members, member).into_iter().filter(move |&v| is_asked(member, v));
    let variants = (0..members.len()).map(|member| asked(member).collect()).collect();
    let mut sum = RecordedSum(sum, Vec::new());
    let rows = fit_in_two_passes(&models, variants, &mut sum, &mut worker).await;
    for (member, rows) in rows.iter().flatten().enumerate() {
        for row in rows.iter().filter(|row| matches!(row.outcome, Outcome::Withheld(_))) {
            assert!(
                !worker.revisited.contains(&(member, row.variant)),
                "a withheld row was summed"
            );
        }
    }
    SiteResult { rows, uploaded: sum.1 }
}

async fn fit_in_two_passes(
    models: &[SiteModel],
    mut variants: Vec<Vec<u32>>,
    sum: &mut RecordedSum,
    worker: &mut GroupWorker,
) -> Result<Vec<Vec<Row>>, GroupError> {
    let mut all: Vec<Vec<Row>> = vec![Vec::new(); models.len()];
    for budget in [IterationBudget::FirstPass, IterationBudget::UntilConverged] {
        let member = |(model, variants)| GroupMember { model, variants };
        let group =
            Vec::from_iter(models.iter().zip(variants.iter().map(Vec::as_slice)).map(member));
        let fitted = fit_group(&group, &thresholds(), budget, sum, worker).await?;
        let fitted = fitted.into_iter().map(|batch| batch.rows);
        for ((all, variants), rows) in all.iter_mut().zip(&mut variants).zip(fitted) {
            variants.retain(|&variant| rows.iter().all(|row| row.variant != variant));
            all.extend(rows);
            all.sort_by_key(|row| row.variant);
        }
    }
    Ok(all)
}

/// Fits the group at every site, and returns the first site's result.
fn fit(members: &[PooledCohort], key: u8, tamper: Tamper) -> SiteResult {
    fit_some(members, |_, _| true, key, tamper).swap_remove(0)
}

/// Fits only some of the variants, and returns every site's result.
fn fit_some(
    members: &[PooledCohort],
    is_asked: IsAsked,
    key: u8,
    tamper: Tamper,
) -> Vec<SiteResult> {
    let results: Vec<SiteResult> = std::thread::scope(|threads| {
        let spawn =
            |sum| threads.spawn(move || block_on(fit_at(members, is_asked, key, tamper, sum)));
        let sites: Vec<_> = local_sums(members[0].sites).into_iter().map(spawn).collect();
        sites.into_iter().map(|site| site.join().unwrap()).collect()
    });
    assert!(results.iter().all(|site| site.rows == results[0].rows), "the sites disagree");
    results
}

/// Returns the worst error of any row.
fn compare(members: &[PooledCohort], result: &SiteResult) -> f64 {
    let of_member = |(member, rows): (usize, &Vec<Row>)| {
        assert!(rows.iter().map(|row| row.variant).eq(variants_of(members, member)));
        let oracle = Oracle::new(&members[member]);
        let expected = |row: &Row| oracle.fit(row.variant as usize, MIN_CARRIERS as usize);
        let errors = rows.par_iter().map(|row| error(row, &oracle, expected(row), PASS_FACTOR));
        errors.reduce(|| 0.0, f64::max)
    };
    result.rows.as_ref().unwrap().par_iter().enumerate().map(of_member).reduce(|| 0.0, f64::max)
}

fn check(members: &[PooledCohort]) {
    assert!(compare(members, &fit(members, 0, |_| ())) < TOLERANCE);
}

/// Draws common variants whose frequencies follow the sites and the covariates. Some are imputed, off
/// the 16-bit grid, partly missing, or lacking at a site. Nine hostile ones follow.
fn add_variants(cohort: &mut PooledCohort, count: usize, rng: &mut Rng) {
    for index in 0..count {
        let shifts: Vec<f64> = (0..cohort.sites).map(|_| 0.2 * normal(rng)).collect();
        let (level, slope, lacking) = (normal(rng), 0.2 * normal(rng), rng.usize(..20));
        let ancestry = cohort.site_covariates.first().unwrap_or(&cohort.covariates[0]);
        let dosage = |(&site, ancestry): (&usize, &f64)| {
            let frequency = 1.0 / (1.0 + (level + shifts[site] + slope * ancestry).exp());
            let call = f64::from(rng.f64() < frequency) + f64::from(rng.f64() < frequency);
            match index % 4 {
                _ if site == lacking => f64::NAN,
                1 => 0.8 * call + 0.3 * rng.f64(),
                2 if rng.f64() < 0.1 => f64::NAN,
                _ => call,
            }
        };
        let dosages = cohort.site.iter().zip(ancestry).map(dosage).collect();
        cohort.variants.push(dosages);
    }
    cohort.add_hostile_variants(9, rng);
}

/// Returns `cohort` with another trait and other missing people. `Err` gives a quantitative trait's unit.
fn with_trait(cohort: &PooledCohort, kind: Result<f64, f64>, rng: &mut Rng) -> PooledCohort {
    let shape =
        CohortShape { case_rate: kind.ok(), site_intercepts: cohort.site_intercepts, ..LARGE };
    let PooledCohort { family, mut outcome, mut analysed, .. } = PooledCohort::new(shape, rng);
    outcome.iter_mut().for_each(|value| *value *= kind.err().unwrap_or(1.0));
    analysed.iter_mut().for_each(|analysed| *analysed &= rng.f64() > 0.1);
    PooledCohort { family, outcome, analysed, ..cohort.clone() }
}

/// Returns scans of a balanced, a common and a rare trait, and of traits in small and large units.
/// The second lacks a covariate.
fn week(site_intercepts: bool, site_covariates: usize, variants: usize) -> Vec<PooledCohort> {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(CohortShape { site_intercepts, ..LARGE }, rng);
    let column = |_| cohort.site.iter().map(|_| normal(rng)).collect();
    cohort.site_covariates = (0..site_covariates).map(column).collect();
    add_variants(&mut cohort, variants, rng);
    let kinds = [Ok(0.5), Ok(0.3), Ok(0.02), Err(1e-4), Err(10.0)];
    let mut members = kinds.map(|kind| with_trait(&cohort, kind, rng)).to_vec();
    members[1].covariates.pop();
    members
}

#[test]
fn a_group_gives_each_members_pooled_fit() {
    for (site_intercepts, site_covariates) in [(true, 0), (false, 0), (true, 3)] {
        check(&week(site_intercepts, site_covariates, 32));
    }
}

#[test]
fn members_that_disagree_on_a_covariate_or_have_other_people() {
    let mut members = week(true, 1, 16);
    let (site, ancestry) = (members[0].site.clone(), members[0].site_covariates[0].clone());
    for (i, (&site, &ancestry)) in site.iter().zip(&ancestry).enumerate() {
        members[0].analysed[i] &= site != 2;
        members[1].analysed[i] &= ancestry > 0.5;
        members[3].covariates[0][i] += if site == 1 { ancestry.powi(3) } else { 0.0 };
        members[4].site_covariates[0][i] = ancestry.exp();
    }
    check(&members);
}

/// Otherwise a site could subtract one scan's totals in two groups.
#[test]
fn every_site_uploads_the_same_words_for_a_scan_in_a_group_as_alone() {
    let mut members = week(true, 2, 8);
    let site = members[0].site.clone();
    members[0].analysed.iter_mut().zip(&site).for_each(|(is, &site)| *is &= site < 3);
    members[1].analysed.iter_mut().zip(&site).for_each(|(is, &site)| *is &= site > 1);
    let alone: [IsAsked; 5] =
        [|m, _| m == 0, |m, _| m == 1, |m, _| m == 2, |m, _| m == 3, |m, _| m == 4];
    let alone = alone.map(|is_asked| fit_some(&members, is_asked, 0, |_| ()));
    for (site, together) in fit_some(&members, |_, _| true, 0, |_| ()).iter().enumerate() {
        let words = alone.iter().flat_map(|run| &run[site].uploaded);
        assert!(BTreeSet::from_iter(words) == BTreeSet::from_iter(&together.uploaded));
    }
}

#[test]
fn a_member_withholds_a_variant_that_too_few_voters_for_its_covariate_carry() {
    let mut members = week(true, 0, 0);
    let (site, rng) = (members[0].site.clone(), &mut rng());
    let carried_at = |sites: [usize; 3]| {
        site.iter().map(|at| f64::from(sites.contains(at) && rng.bool())).collect()
    };
    let variants: Vec<Vec<f64>> = [[0, 1, 2], [0, 1, 3]].map(carried_at).into();
    members.iter_mut().for_each(|member| member.variants = variants.clone());
    let varies_at_three = site.iter().map(|&at| if at < 3 { normal(rng) } else { 0.0 });
    members[3].covariates.push(varies_at_three.collect());
    let result = fit(&members, 0, |_| ());
    let withheld = |rows: &Vec<Row>| {
        rows.iter().any(|row| {
            row.outcome == Outcome::Withheld(cofit_core::WithholdingRule::SharedCovariate)
        })
    };
    assert!(result.rows.unwrap().iter().map(withheld).eq([false, false, false, true, false]));
    // A score must reach an upload only if it is published.
    let uploads_score = |is_asked: IsAsked| {
        let tampers: [Tamper; 2] = [|_| (), |reply| scale_scores(reply, 1.01)];
        let [plain, scaled] = tampers.map(|tamper| fit_some(&members, is_asked, 0, tamper));
        plain.iter().zip(&scaled).any(|(plain, scaled)| plain.uploaded != scaled.uploaded)
    };
    assert!(uploads_score(|member, variant| (member, variant) == (3, 0)));
    assert!(!uploads_score(|member, variant| (member, variant) == (3, 1)));
}

#[test]
fn a_batch_that_is_repeated_uploads_the_same_words_under_the_same_key() {
    let members = &week(true, 0, 4);
    let [first, again, other] = [0, 0, 1].map(|key| fit(members, key, |_| ()).uploaded);
    assert!(first == again && first != other);
}

/// A coordinator chooses the batches, and must not be able to have a number rounded afresh.
#[test]
fn a_row_has_the_same_bits_whatever_else_is_in_its_batch() {
    let members = &week(true, 0, 8);
    let whole = fit(members, 0, |_| ()).rows.unwrap();
    let part = fit_some(members, |_, variant| variant != 1 && variant < 8, 0, |_| ());
    let part = part.into_iter().next().unwrap().rows.unwrap();
    for (whole, part) in whole.iter().zip(part) {
        let changed = part.iter().filter(|row| !whole.contains(row));
        assert_eq!(Vec::from_iter(changed.map(|row| row.variant)), [0; 0]);
        assert!(part.len() >= 4);
    }
}

#[test]
fn faulty_sums_stop_the_batch_or_are_noticed_by_the_comparison() {
    let members = &week(true, 0, 4);
    let not_finite = fit(members, 0, |reply| scale_scores(reply, f64::NAN));
    assert_eq!(not_finite.rows.unwrap_err().cause, BatchError::SumOutOfRange);
    assert!(compare(members, &fit(members, 0, |reply| scale_scores(reply, 1.0001))) > TOLERANCE);
}
