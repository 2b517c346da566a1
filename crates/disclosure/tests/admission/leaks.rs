//! What a curious site can learn from admission's own sums.

use futures::executor::block_on;

use crate::cohort::Scan;
use crate::sites::Sites;
use crate::six_sites;
use crate::watch::Watched;

/// `prepare` runs on each site's thread.
fn totals_of_dry_run(sites: &mut Sites, scan: &Scan, prepare: fn()) -> Vec<Vec<f64>> {
    sites.run(|site_index, sum| {
        prepare();
        let mut sum = Watched::new(sum);
        let _ = block_on(site_index.admit(scan, true, &mut sum));
        sum.reals
    })
}

/// Dry runs are not held against each other, so two may differ by one person, and so may their
/// sums of `height`. Returns the median error of that guess at nine people's heights.
fn error_in_height(prepare: fn()) -> f64 {
    let mut sites = six_sites();
    let scan =
        Scan { covariates: vec!["height".into()], site_intercepts: false, ..Scan::of("most") };
    let sum_of_heights = |sites: &mut Sites, target: Option<usize>| {
        sites
            .copy("y", "most", |site, person| person >= 400 || (site, Some(person)) == (2, target));
        // First come the weighted means and the weight, then a Gram matrix about those means.
        let totals = totals_of_dry_run(sites, &scan, prepare);
        totals[1][1] + totals[1][0] * totals[0][0] / totals[0][2]
    };
    let all = sum_of_heights(&mut sites, None);
    assert_eq!(all, sum_of_heights(&mut sites, None), "the noise cannot be drawn again");
    let error = |target| {
        (all - sum_of_heights(&mut sites, Some(target)) - *sites.value("height", 2, target)).abs()
    };
    let mut errors: Vec<f64> = (0..9).map(error).collect();
    errors.sort_by(f64::total_cmp);
    errors[4]
}

#[test]
fn two_dry_runs_that_differ_by_one_person_do_not_show_their_record() {
    let error = error_in_height(|| {});
    assert!(error > 90.0, "{error} is within ten standard deviations");
}

#[cfg(debug_assertions)]
#[test]
fn without_the_blur_they_do() {
    use cofit_core::defence::{Defence, remove};
    assert!(error_in_height(|| remove(Some(Defence::GramNoise))) < 1e-6);
}

#[test]
fn a_refusal_by_counts_opens_nothing_about_values() {
    let mut sites = six_sites();
    sites.copy("y", "fewer", |site, person| site + person == 0);
    assert!(totals_of_dry_run(&mut sites, &Scan::of("fewer"), || {}).is_empty());
}
