//! Checks the estimates of Γ that gateways offer to second reads against exact sums.

use cofit_kernels::Engine;
use cofit_regression::{IterationBudget, Partials, Work};
use fastrand::Rng;
use rayon::prelude::*;

use crate::consortium::Consortium;
use crate::hostile::{RECIPES, Recipe};

/// Returns each estimated coefficient's error as a share of its slack, in one kind of cohort.
fn shares_of_slack(kind: &str) -> Vec<f64> {
    let mut recipe = Recipe::named(kind);
    recipe.people = recipe.people.min(30_000);
    let cohort = recipe.draw(&mut Rng::with_seed(3));
    let consortium = Consortium::new(&cohort, false);
    let variants = Vec::from_iter(0..cohort.variants.len() as u32);
    let group = Vec::from_iter((0..consortium.scans.len()).map(|scan| (scan, &variants[..])));
    let mut workers = consortium.workers(Engine::from_env(), 1);
    let batch = consortium.fit(&group, IterationBudget::FirstPass, &mut workers);
    let mut shares = Vec::new();
    for (site, tasks) in batch.tasks.iter().enumerate() {
        for (scan, task, _) in tasks {
            let Work::ExpandAt(points) = task.work() else { continue };
            let offered = (0..points.rows()).filter_map(|row| Some((row, points.estimate(row)?)));
            let mut exact = None;
            for (row, estimate) in offered {
                let exact = exact.get_or_insert_with(|| consortium.reference(site, *scan, task));
                let Partials::Expansions(exact) = exact else { panic!("{kind} has no expansions") };
                for (power, slack) in estimate.slack.iter().enumerate() {
                    let pairs =
                        exact.row(row).1.gamma[power][1..].iter().zip(estimate.terms[power]);
                    let squares = pairs.map(|(is, term)| (is - term).powi(2));
                    shares.push(squares.sum::<f64>().sqrt() / (slack + 1e-9));
                }
            }
        }
    }
    assert!(shares.iter().all(|&share| share <= 1.0), "{kind}: {shares:?}");
    shares
}

#[test]
fn an_estimate_of_gamma_is_within_its_slack() {
    let shares: Vec<f64> = RECIPES.par_iter().flat_map(|kind| shares_of_slack(kind.0)).collect();
    println!(
        "{} estimates, worst {}",
        shares.len() / 3,
        shares.iter().copied().fold(0.0, f64::max)
    );
    assert!(shares.len() > 300);
}
