//! Compares every row of many kinds of hard cohort with the pooled fit in extended precision.
//!
//! These variables change what is drawn. A kind and a seed give the same cohort in any run.
//!
//! | variable | meaning |
//! |---|---|
//! | `COFIT_SEEDS` | a seed, or a range such as `100..120` |
//! | `COFIT_KINDS` | only the kinds whose names contain one of these texts, separated by `\|` |
//! | `COFIT_PEOPLE`, `COFIT_VARIANTS` | every cohort's size |
//!
//! ```text
//! COFIT_SEEDS=100..120 cargo test --release -p cofit-kernels --test exactness hard_rows -- --nocapture
//! ```

use std::env;
use std::ops::Range;

use cofit_core::{Estimate, Family, Firth, Method, Outcome, Row};
use cofit_genotypes::SimdLevel;
use cofit_kernels::Engine;
use cofit_regression::{IterationBudget, Work, normal_log10p, student_log10p};
use fastrand::Rng;
use rayon::prelude::*;

use crate::cohort::{Cohort, Scan, Variant};
use crate::consortium::{Batch, Consortium};
use crate::hostile::{RECIPES, Recipe};
use crate::oracle::{Expected, Oracle};
use crate::{faint_proxies, far_levels, huge_values, rounding};

/// The promised accuracy of BETA and SE.
const TOLERANCE: f64 = 1e-6;
/// The promised accuracy of LOG10P, as a share of 1 + LOG10P.
const LOG10P_TOLERANCE: f64 = 1e-4;
/// A row may lack an estimate only if its |BETA| or SE is larger than this, or it is by Firth's fit.
const MIN_SIZE_WITHOUT_ESTIMATE: f64 = 100.0;
/// Each kind of `rounding`, with its people and variants. Only the first has Firth's fit.
const ROUNDING: [(&str, usize, usize); 2] =
    [("rounding, small", 1200, 21), ("rounding", 20_000, 16)];
/// The kind whose features depend on the seed.
const COMBINED: &str = "combined";
const FAR_LEVELS: &str = "far levels";
const SHARED_MARKS: &str = "shared marks";
const HUGE_VALUES: &str = "huge values";
const FAINT_PROXIES: &str = "faint proxies by Firth";

#[derive(Clone, Default)]
struct Tally {
    rows: usize,
    /// The rows with an estimate, and those of them that needed no round of the fallback.
    fitted: usize,
    without_fallback: usize,
    /// The rows that are `NO_CONVERGENCE`, and those that the oracle cannot judge.
    absent: usize,
    unknown: usize,
    scans_without_model: usize,
    worst: f64,
    worst_log10p: f64,
    wrong: Vec<String>,
}

impl Tally {
    fn plus(mut self, other: Self) -> Self {
        self.rows += other.rows;
        self.fitted += other.fitted;
        self.without_fallback += other.without_fallback;
        self.absent += other.absent;
        self.unknown += other.unknown;
        self.scans_without_model += other.scans_without_model;
        self.worst = self.worst.max(other.worst);
        self.worst_log10p = self.worst_log10p.max(other.worst_log10p);
        self.wrong.extend(other.wrong);
        self
    }

    fn print(&self, name: &str) {
        let Self { rows, fitted, absent, unknown, worst, worst_log10p, .. } = self;
        let (share, wrong) =
            (100.0 * self.without_fallback as f64 / *fitted as f64, self.wrong.len());
        println!(
            "{name:28} {rows:7} {fitted:7} {share:5.1}% {absent:7} {unknown:7} {wrong:5} {worst:8.1e} \
             {worst_log10p:8.1e}"
        );
    }

    /// Counts one row.
    fn judge(&mut self, row: &Row, variant: &Variant, oracle: &Oracle) -> Result<(), Expected> {
        let near_beta = if let Outcome::Fitted(_, got) = row.outcome { got.beta } else { 0.0 };
        let (expected, (count, mean)) = (oracle.fit(variant, near_beta), oracle.calls(variant));
        self.rows += 1;
        let (calls, is_right) = match (row.outcome, expected) {
            (Outcome::Withheld(_), _) => return Err(expected),
            (
                Outcome::Fitted(calls, _)
                | Outcome::Collinear(calls)
                | Outcome::NoConvergence(calls),
                Expected::Unknown,
            ) => {
                self.unknown += 1;
                (calls, true)
            }
            (Outcome::Collinear(calls), Expected::Collinear) => (calls, true),
            (Outcome::NoConvergence(calls), Expected::Fit(fit)) => {
                self.absent += 1;
                let is_huge = fit.beta.0.abs().max(fit.se.0) > MIN_SIZE_WITHOUT_ESTIMATE;
                (calls, is_huge || fit.method == Method::Firth)
            }
            (Outcome::Fitted(calls, got), Expected::Fit(fit)) => {
                let log10p = match fit.method {
                    Method::LeastSquares => student_log10p(fit.chisq.sqrt(), oracle.freedom()),
                    _ => normal_log10p(fit.chisq.sqrt()),
                };
                let errors =
                    [fit.beta - got.beta.into(), fit.se - got.se.into()].map(|e| e.0.abs());
                let p_error = (got.log10p - log10p).abs() / (1.0 + log10p);
                self.worst = errors.into_iter().fold(self.worst, f64::max);
                self.worst_log10p = self.worst_log10p.max(p_error);
                let is_close =
                    errors.iter().all(|&e| e <= TOLERANCE) && p_error <= LOG10P_TOLERANCE;
                (calls, is_close && got.method == fit.method)
            }
            _ => return Err(expected),
        };
        let has_calls =
            calls.samples as usize == count && (2.0 * calls.alt_frequency - mean.0).abs() < 1e-11;
        if is_right && has_calls { Ok(()) } else { Err(expected) }
    }
}

/// Fits all of a cohort's scans as one group, with the usual columns and with the coarsest, and
/// judges every row.
fn check(cohort: &Cohort, label: &str) -> Tally {
    let consortium = Consortium::new(cohort, false);
    let variants = Vec::from_iter(0..cohort.variants.len() as u32);
    let group = Vec::from_iter((0..consortium.scans.len()).map(|scan| (scan, &variants[..])));
    let batches = [Consortium::workers, Consortium::coarse_workers].map(|workers| {
        let mut workers = workers(&consortium, Engine::from_env(), 1);
        consortium.fit(&group, IterationBudget::UntilConverged, &mut workers)
    });
    let scans_without_model = cohort.scans.len() - group.len();
    let mut tally = Tally { scans_without_model, ..Tally::default() };
    for (batch, number) in
        batches.iter().flat_map(|it| (0..group.len()).map(move |number| (it, number)))
    {
        let rows = &batch.rows[number];
        assert!(rows.iter().map(|row| row.variant).eq(variants.clone()), "{label} lacks rows");
        let scan = &cohort.scans[consortium.scans[number]];
        let oracle = Oracle::new(&cohort.sites, scan, &consortium.analysed(number));
        let fell_back = batch.variants_with(number, |work| {
            matches!(work, Work::Evaluate(_) | Work::CrossProducts(_))
        });
        for (row, variant) in rows.iter().zip(&cohort.variants) {
            let fell_back = fell_back.contains(&row.variant);
            if let Outcome::Fitted(..) = row.outcome {
                tally.fitted += 1;
                tally.without_fallback += usize::from(!fell_back);
            }
            if let Err(expected) = tally.judge(row, variant, &oracle) {
                let name = &scan.name;
                tally.wrong.push(format!(
                    "{label}, {name}, fallback {fell_back}: {row:?}, not {expected:?}"
                ));
            }
        }
    }
    tally
}

fn setting(name: &str) -> Option<usize> {
    env::var(name).ok().map(|text| text.parse().expect("a number"))
}

pub(crate) fn seeds() -> Range<u64> {
    let text = env::var("COFIT_SEEDS").unwrap_or("1".into());
    let ends = Vec::from_iter(text.split("..").map(|end| end.parse::<u64>().expect("a seed")));
    ends[0]..ends.get(1).copied().unwrap_or(ends[0] + 1)
}

fn draw(kind: &str, seed: u64, [people, variants]: [Option<usize>; 2]) -> Cohort {
    let rng = &mut Rng::with_seed(
        kind.bytes().fold(seed, |seed, byte| seed.rotate_left(7) ^ u64::from(byte)),
    );
    if let Some(place) = ROUNDING.iter().position(|(name, ..)| *name == kind) {
        let usual = ROUNDING[place];
        return rounding::draw(
            people.unwrap_or(usual.1),
            variants.unwrap_or(usual.2),
            place == 0,
            rng,
        );
    }
    if kind == FAR_LEVELS {
        return far_levels::draw(people.unwrap_or(600), variants.unwrap_or(24), rng);
    } else if kind == SHARED_MARKS {
        let mut cohort = draw(FAR_LEVELS, seed, [people, variants]);
        for scan in &mut cohort.scans {
            scan.site_covariates.clear();
            scan.covariates.append(scan.plain_site_covariates.as_mut().unwrap());
        }
        return cohort;
    } else if kind == HUGE_VALUES {
        return huge_values::draw(people.unwrap_or(900), variants.unwrap_or(24), rng);
    } else if kind == FAINT_PROXIES {
        return faint_proxies::draw(people.unwrap_or(300), variants.unwrap_or(32), rng);
    }
    let mut recipe = if kind == COMBINED { Recipe::combined(rng) } else { Recipe::named(kind) };
    recipe.people = people.unwrap_or(recipe.people);
    recipe.variants = variants.unwrap_or(recipe.variants);
    recipe.draw(rng)
}

#[test]
fn every_row_of_every_kind_is_the_pooled_fit() {
    let wanted = env::var("COFIT_KINDS").unwrap_or_default();
    let kinds = ROUNDING.iter().map(|it| it.0).chain(RECIPES.iter().map(|it| it.0));
    let kinds = kinds.chain([COMBINED, FAR_LEVELS, SHARED_MARKS, HUGE_VALUES, FAINT_PROXIES]);
    let kinds =
        Vec::from_iter(kinds.filter(|kind| wanted.split('|').any(|text| kind.contains(text))));
    let jobs = kinds.iter().flat_map(|&kind| seeds().map(move |seed| (kind, seed)));
    let size = ["COFIT_PEOPLE", "COFIT_VARIANTS"].map(setting);
    let run =
        |(kind, seed)| (kind, check(&draw(kind, seed, size), &format!("{kind}, seed {seed}")));
    let tallies: Vec<(&str, Tally)> = jobs.par_bridge().map(run).collect();
    let of = |is_wanted: &dyn Fn(&str) -> bool| {
        let some = tallies.iter().filter(|(kind, _)| is_wanted(kind));
        some.map(|(_, tally)| tally.clone()).fold(Tally::default(), Tally::plus)
    };
    let all = of(&|_| true);
    all.wrong.iter().take(40).for_each(|problem| println!("WRONG: {problem}"));
    println!("{:28}    rows  fitted   pass no est. unknown wrong    error   LOG10P", "kind");
    kinds.iter().for_each(|&kind| of(&|name| name == kind).print(kind));
    all.print("all");
    println!("{} scans had no null model", all.scans_without_model);
    assert!(all.wrong.is_empty(), "{} rows are wrong", all.wrong.len());
    assert!(all.rows > 0 && 50 * all.unknown <= all.rows, "too few rows were judged");
    assert!(20 * all.scans_without_model <= tallies.len(), "too many null fits failed");
}

fn assert_right(seed: u64, min_fitted: usize) {
    let tally = check(&draw(COMBINED, seed, [Some(6000), Some(64)]), COMBINED);
    assert!(tally.wrong.is_empty(), "{:?}", tally.wrong);
    assert!(tally.fitted >= min_fitted, "only {} rows have an estimate", tally.fitted);
}

#[test]
fn nearly_collinear_site_covariates_keep_their_span() {
    assert_right(1013, 256);
}

#[test]
fn a_faint_proxy_at_the_limit_of_float64_is_right_or_absent() {
    assert_right(1394, 190);
}

fn assert_kind_is_right(kind: &str, seeds: &[u64], min_fitted: usize) {
    let tallies = seeds.par_iter().map(|&seed| check(&draw(kind, seed, [None; 2]), kind));
    let tally = tallies.reduce(Tally::default, Tally::plus);
    assert!(tally.wrong.is_empty(), "{} rows are wrong: {}", tally.wrong.len(), tally.wrong[0]);
    assert!(tally.fitted >= min_fitted, "only {} rows have an estimate", tally.fitted);
}

/// The first seed needs the exact zeros, the second needs them beside faint weights, and the third needs
/// the damping.
#[test]
fn a_site_covariate_that_marks_only_weightless_people_is_fitted() {
    assert_kind_is_right(FAR_LEVELS, &[7, 17, 55], 3456);
}

/// Newton-Raphson ended too early with the first and last seed, and the shared pass with the second.
#[test]
fn a_huge_value_does_not_hide_how_far_the_maximum_is() {
    assert_kind_is_right(HUGE_VALUES, &[1, 15, 76], 2304);
}

#[test]
fn a_value_that_rounds_the_others_away_gives_no_wrong_row() {
    let mut cohort = draw(HUGE_VALUES, 1, [None; 2]);
    let scans = std::mem::take(&mut cohort.scans);
    for (scan, size) in scans.iter().flat_map(|scan| [3e9, 3e11, 1e12, 3e12].map(|it| (scan, it))) {
        let mut site_covariates = scan.site_covariates.clone();
        let codes = site_covariates.iter_mut().flatten().filter(|value| value.abs() > 30.0);
        codes.for_each(|code| *code = size * code.signum());
        let plain_site_covariates = Some(site_covariates.clone());
        if !site_covariates.is_empty() {
            cohort.scans.push(Scan { site_covariates, plain_site_covariates, ..scan.clone() });
        }
    }
    let tally = check(&cohort, HUGE_VALUES);
    assert!(tally.wrong.is_empty(), "{} rows are wrong, by {}", tally.wrong.len(), tally.worst);
    assert_eq!(4 * tally.scans_without_model, 3 * cohort.scans.len());
}

/// Draws a cohort with far levels, and keeps one of its scans.
fn one_scan_of_far_levels(seed: u64, scan: usize) -> Cohort {
    let mut cohort = draw(FAR_LEVELS, seed, [None; 2]);
    cohort.scans = vec![cohort.scans.swap_remove(scan)];
    cohort
}

/// The first seed's null fit failed by its last step, the second needs the trust region, and the third
/// Armijo's rule.
#[test]
fn a_shared_covariate_that_marks_only_weightless_people_is_fitted() {
    assert_kind_is_right(SHARED_MARKS, &[0, 5, 9], 3456);
    assert_kind_is_right(SHARED_MARKS, &[1], 1152);
}

/// The promised climb depends only on the columns' span, so two estimates must agree. It may have none
/// only if it starts on a sharp ridge.
#[test]
fn firths_fit_does_not_depend_on_how_site_covariates_are_written() {
    let sharp = [(8, 2, 11), (7, 5, 22), (10, 9, 9), (1, 14, 12), (4, 20, 18), (12, 2, 9)];
    let blunt = [(4, 16, 18), (12, 6, 9)];
    for case @ (seed, scan, variant) in sharp.into_iter().chain(blunt) {
        let mut cohort = one_scan_of_far_levels(seed, scan);
        let given = Scan { firth: Firth::Fallback, ..cohort.scans.remove(0) };
        let site_covariates = given.plain_site_covariates.clone().unwrap();
        cohort.scans = vec![Scan { site_covariates, ..given.clone() }, given];
        let consortium = Consortium::new(&cohort, false);
        let mut workers = consortium.workers(Engine::from_env(), 1);
        let group = [(0, &[variant][..]), (1, &[variant][..])];
        let rows = consortium.fit(&group, IterationBudget::UntilConverged, &mut workers).rows;
        if let [Outcome::Fitted(_, a), Outcome::Fitted(_, b)] = [0, 1].map(|it| rows[it][0].outcome)
        {
            let agree = (a.beta - b.beta).abs() <= 2.0 * TOLERANCE;
            assert!(agree, "one model has two estimates: {a:?} and {b:?}");
        } else {
            assert!(sharp.contains(&case), "{case:?} has no estimate");
        }
    }
}

#[test]
fn a_firth_fit_of_a_faint_proxy_of_own_columns_is_right_or_absent() {
    assert_kind_is_right(FAINT_PROXIES, &[2, 3, 4], 300);
}

/// Two workers give the same first read only if they chose the same recipe.
#[test]
fn the_kinds_reach_every_logistic_recipe_by_their_size() {
    let is_finest_and_coarsest = |kind: &str| {
        let consortium = Consortium::new(&Recipe::named(kind).draw(&mut Rng::with_seed(1)), false);
        let all = [Consortium::workers, Consortium::fine_workers, Consortium::coarse_workers];
        let [chosen, others @ ..] = all.map(|workers| {
            let mut workers = workers(&consortium, Engine::Tiled(SimdLevel::Portable), 1);
            consortium.fit(&[(0, &[0, 1, 2, 3, 4, 5])], IterationBudget::FirstPass, &mut workers)
        });
        [0, 4].map(|site| {
            let first_read = |batch: &Batch| {
                batch.tasks[site]
                    .iter()
                    .find(|it| matches!(it.1.work(), Work::Expand(_)))
                    .unwrap()
                    .2
            };
            others.each_ref().map(|other| first_read(other) == first_read(&chosen))
        })
    };
    assert_eq!(is_finest_and_coarsest("strong effects"), [[true, false]; 2]);
    assert_eq!(is_finest_and_coarsest("just large enough"), [[false, true], [false, false]]);
}

#[test]
fn a_planted_error_is_noticed() {
    let mut recipe = Recipe::named("hard calls");
    (recipe.people, recipe.variants) = (4000, 1);
    let cohort = recipe.draw(&mut Rng::with_seed(1));
    let consortium = Consortium::new(&cohort, false);
    for family in [Family::Logistic, Family::Linear] {
        let scan = cohort.scans.iter().position(|scan| scan.family == family).unwrap();
        let mut workers = consortium.workers(Engine::from_env(), 1);
        let batch = consortium.fit(&[(scan, &[0])], IterationBudget::UntilConverged, &mut workers);
        let oracle = Oracle::new(&cohort.sites, &cohort.scans[scan], &consortium.analysed(scan));
        let is_right = |outcome| {
            Tally::default()
                .judge(&Row { variant: 0, outcome }, &cohort.variants[0], &oracle)
                .is_ok()
        };
        let Outcome::Fitted(calls, right) = batch.rows[0][0].outcome else { panic!("no estimate") };
        assert!(is_right(Outcome::Fitted(calls, right)));
        assert!(!is_right(Outcome::NoConvergence(calls)) && !is_right(Outcome::Collinear(calls)));
        for wrong in [
            Estimate { beta: right.beta + 2.0 * TOLERANCE, ..right },
            Estimate { se: f64::NAN, ..right },
            Estimate {
                log10p: right.log10p + 2.0 * LOG10P_TOLERANCE * (1.0 + right.log10p),
                ..right
            },
        ] {
            assert!(!is_right(Outcome::Fitted(calls, wrong)));
        }
    }
}
