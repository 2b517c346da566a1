//! Plants hostile starts, and checks that no row depends on where its fit began.

use std::ops::Range;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{CallStats, Columns, Family, Method, SiteCovariate, SiteValues};
use fastrand::Rng;
use futures::executor::block_on;
use futures::future::join_all;

use super::*;
use crate::batch::calls::GenotypeColumn;
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::logistic::LogisticTerms;
use crate::{Evaluation, GenotypeCoding, NewtonPoint, Partials, SiteModel, Task, Work, fit_null};

const SITES: usize = 4;
const PEOPLE_PER_SITE: usize = 60;
const BATCHES: usize = 10;
const STARTS: u32 = 60;

/// A site, at which all variants have the same dosages.
struct Site {
    model: SiteModel,
    dosages: Vec<f64>,
    /// The rounds in which the site's sums are out of range at every point.
    unsound_rounds: Range<usize>,
}

impl Site {
    /// Returns the coefficients that shift each batch's log odds. The design's columns are orthogonal.
    fn coefficients_of(&self, shifts: [f64; BATCHES]) -> impl Iterator<Item = f64> {
        let (design, shifts) = (self.model.design(), shifts.repeat(PEOPLE_PER_SITE / BATCHES));
        design.columns.iter().map(move |column| {
            let weighted =
                Vec::from_iter(column.iter().zip(design.null_weights()).map(|(x, w)| x * w));
            dot(&weighted, &shifts) / dot(&weighted, column)
        })
    }

    fn evaluate(&self, point: &NewtonPoint) -> Evaluation {
        let (design, order) = (self.model.design(), point.coefficients.len());
        let information = PackedTriangle::zeros(order);
        let mut sums = Evaluation { loss: 0.0, score: vec![0.0; order], information };
        for (person, dosage) in self.dosages.iter().enumerate() {
            let mut row = Vec::from_iter(design.columns.iter().map(|column| column[person]));
            let projected = row.iter().zip(&point.genotype.projection_coefficients);
            row.push(dosage - point.genotype.fill - projected.map(|(x, c)| x * c).sum::<f64>());
            let predictor = design.predictor[person] + dot(&row, &point.coefficients);
            let terms = LogisticTerms::at(predictor, design.outcome[person]);
            let products = PackedTriangle::from_fn(order, |i, j| row[i] * row[j]);
            sums.loss += terms.loss();
            add_scaled(&mut sums.score, terms.residual, &row);
            add_scaled(sums.information.packed_mut(), terms.weight, products.packed());
        }
        sums
    }
}

/// A site's worker, which counts the rounds.
struct Worker<'a>(&'a Site, usize);

impl Workers for Worker<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let Self(site, rounds) = self;
        *rounds += 1;
        let evaluate = |point: &NewtonPoint| match site.evaluate(point) {
            sums if !site.unsound_rounds.contains(rounds) => sums,
            sums => Evaluation { loss: f64::INFINITY, ..sums },
        };
        let answer = |task: &Task| match task.work() {
            Work::Evaluate(points) => Partials::Evaluations(points.iter().map(evaluate).collect()),
            _ => unreachable!("these fits need no other sums"),
        };
        tasks.iter().map(answer).collect()
    }
}

/// Draws small sites, each with batches of its own. `dosage` is given a person's outcome.
fn draw(dosage: fn(bool, &mut Rng) -> f64) -> Vec<Site> {
    let draw_site = async |mut sum: LocalSum| {
        let rng = &mut Rng::with_seed(sum.site_index() as u64);
        let batches = (0..PEOPLE_PER_SITE).map(|person| (person % BATCHES) as u32).collect();
        // Every batch has a case and a control.
        let is_case = |person| person < BATCHES || person >= 2 * BATCHES && rng.bool();
        let cases = Vec::from_iter((0..PEOPLE_PER_SITE).map(is_case));
        let columns = Columns {
            family: Family::Logistic,
            site_intercepts: true,
            analysed: vec![true; PEOPLE_PER_SITE],
            outcome: cases.iter().map(|&is_case| is_case.into()).collect(),
            site_covariates: vec![SiteCovariate {
                name: "batch".into(),
                values: SiteValues::Levels(batches),
            }],
            ..Columns::default()
        };
        let mut null = fit_null(&columns, &mut sum).await.unwrap();
        null.firth = Firth::Off;
        let dosages = cases.iter().map(|&is_case| dosage(is_case, rng)).collect();
        Site { model: SiteModel::new(&null, &columns), dosages, unsound_rounds: 0..0 }
    };
    block_on(join_all(local_sums(SITES).into_iter().map(draw_site)))
}

/// Fits the variant from the null fit, and then from `hostile` random starts. In each of those, one
/// site's batches have log odds so far out that their weights all but vanish.
fn fit(sites: &[Site], hostile: u32) -> Vec<Outcome> {
    let samples = (SITES * PEOPLE_PER_SITE) as u32;
    let mean = sites.iter().flat_map(|site| &site.dosages).sum::<f64>() / f64::from(samples);
    let at_site = async |(site, mut sum): (&Site, LocalSum)| {
        let (model, index) = (&site.model, sum.site_index());
        let start = |variant: u32| {
            let column = GenotypeColumn {
                counted_calls: 0,
                weightless: Default::default(),
                variant,
                calls: CallStats { samples, alt_frequency: 0.5 * mean, info: None },
                mean,
                genotype: GenotypeCoding::centred(mean),
                has_own_fill: false,
                fill_squares: 0.0,
                own: Default::default(),
                fill_error: 0.0,
                length: (f64::from(samples) * mean * (2.0 - mean)).sqrt(),
                cancelled: 0.0,
                is_exact: false,
            };
            if variant == 0 {
                return NewtonFit::from_null(model, column);
            }
            let mut rng = Rng::with_seed(variant.into());
            let (size, far_site) =
                (rng.choice([10.0, 20.0, 25.0, 300.0]).unwrap(), rng.usize(..SITES));
            let mut around_zero = |size: f64| size * (2.0 * rng.f64() - 1.0);
            let beta = around_zero(5.0);
            let shifts = [(); BATCHES].map(|()| around_zero(size) * f64::from(index == far_site));
            let start = site.coefficients_of(shifts).chain([beta]).collect();
            NewtonFit::new(model, column, start, ExponentialProfile::default())
        };
        let (fits, mut rows) = ((0..=hostile).map(start).collect(), Vec::new());
        let mut context = BatchContext { model, sum: &mut sum, workers: &mut Worker(site, 0) };
        run(&mut context, fits, IterationBudget::UntilConverged, &mut rows).await.unwrap();
        rows.sort_by_key(|row| row.variant);
        Vec::from_iter(rows.into_iter().map(|row| row.outcome))
    };
    block_on(join_all(sites.iter().zip(local_sums(SITES)).map(at_site))).swap_remove(0)
}

fn assert_every_start_gives(method: Method, dosage: fn(bool, &mut Rng) -> f64) {
    let outcomes = fit(&draw(dosage), STARTS);
    let Outcome::Fitted(_, expected) = outcomes[0] else { panic!("{:?}", outcomes[0]) };
    assert_eq!((expected.method, outcomes.len()), (method, 1 + STARTS as usize), "{expected:?}");
    let is_right = |outcome: &Outcome| {
        let Outcome::Fitted(_, got) = outcome else { return false };
        let error = (got.beta - expected.beta).abs().max((got.se - expected.se).abs());
        got.method == method && error < 2e-7
    };
    let wrong = Vec::from_iter(outcomes.iter().filter(|outcome| !is_right(outcome)));
    assert!(wrong.is_empty(), "{} rows differ from {expected:?}: {:?}", wrong.len(), wrong[0]);
}

fn carries(share: f64, rng: &mut Rng) -> f64 {
    (rng.f64() < share).into()
}

#[test]
fn every_start_gives_maximum_likelihood_for_a_common_variant() {
    let dosage = |is_case, rng: &mut Rng| carries(if is_case { 0.2 } else { 0.7 }, rng);
    assert_every_start_gives(Method::MaximumLikelihood, dosage);
}

#[test]
fn every_start_gives_maximum_likelihood_for_a_rare_variant() {
    assert_every_start_gives(Method::MaximumLikelihood, |_, rng| carries(0.04, rng));
}

#[test]
fn every_start_gives_log_f_for_a_separated_variant() {
    assert_every_start_gives(Method::LogF, |is_case, rng| carries(0.06 * f64::from(is_case), rng));
}

#[test]
fn every_start_gives_log_f_for_a_nearly_constant_variant() {
    assert_every_start_gives(Method::LogF, |_, rng| 0.5 + 0.05 * rng.f64());
}

#[test]
fn a_stalled_climb_is_no_reason_for_a_penalty() {
    let mut sites = draw(|is_case, rng| carries(if is_case { 0.2 } else { 0.7 }, rng));
    sites[0].unsound_rounds = 3..super::limits::MAX_ROUNDS_WITHOUT_GAIN as usize + 50;
    assert!(matches!(fit(&sites, 0)[..], [Outcome::NoConvergence(_)]));
}
