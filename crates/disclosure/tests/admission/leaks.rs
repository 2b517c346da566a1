//! What a curious site can learn from admission's own sums.

use futures::executor::block_on;

use crate::cohort::Scan;
use crate::sites::Sites;
use crate::six_sites;
use crate::watch::Watched;

fn totals_of_dry_run(sites: &mut Sites, scan: &Scan) -> Vec<Vec<f64>> {
    sites.run(|seat, sum| {
        let mut sum = Watched::new(sum);
        let _ = block_on(seat.admit(scan, true, &mut sum));
        sum.reals
    })
}

/// Dry runs are not held against each other, so two may differ by one person. The difference of
/// their sums of `height` would be that person's height.
#[test]
fn two_dry_runs_that_differ_by_one_person_do_not_show_their_record() {
    let mut sites = six_sites();
    let scan = |outcome| Scan {
        covariates: vec!["height".into()],
        site_intercepts: false,
        ..Scan::of(outcome)
    };
    sites.copy("y", "most", |_, person| person >= 400);
    let first = totals_of_dry_run(&mut sites, &scan("most"));
    assert_eq!(first, totals_of_dry_run(&mut sites, &scan("most")), "the noise cannot be redrawn");
    // The first total holds the weighted means and the weight, the second a Gram matrix about them.
    let sum_of_heights =
        |totals: &[Vec<f64>]| totals[1][1] + totals[1][0] * totals[0][0] / totals[0][2];
    let exact: f64 =
        sites.cohort.sites.iter().flat_map(|site| &site.columns["height"][..400]).sum();
    assert!((sum_of_heights(&first) / exact - 1.0).abs() < 0.1, "the test reads the right total");
    let mut errors = Vec::new();
    for target in 0..9 {
        sites.copy("y", "most", |site, person| person >= 400 || (site, person) == (2, target));
        let second = totals_of_dry_run(&mut sites, &scan("most"));
        errors.push(
            (sum_of_heights(&first) - sum_of_heights(&second) - *sites.value("height", 2, target))
                .abs(),
        );
    }
    errors.sort_by(f64::total_cmp);
    assert!(errors[4] > 90.0, "within ten standard deviations: {errors:?}");
}

#[test]
fn a_refusal_by_counts_opens_nothing_about_values() {
    let mut sites = six_sites();
    sites.copy("y", "fewer", |site, person| site + person == 0);
    assert!(totals_of_dry_run(&mut sites, &Scan::of("fewer")).is_empty());
}
