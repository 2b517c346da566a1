use std::f64::consts::TAU;

use super::*;

/// Builds an exact scan from each variant's chi-square and standard error.
fn scan(rows: &[(f64, f64)]) -> Scan {
    let method = cofit_core::Method::Firth;
    let estimate = |&(chisq, se)| Estimate { beta: 0.0, se, chisq, log10p: chisq / 4.0, method };
    let estimates = rows.iter().map(estimate).map(Some).collect();
    Scan { estimates, is_refitted: true, ..Scan::default() }
}

fn region(rows: &[(f64, f64)]) -> Region {
    Region {
        variants: (0..rows.len() as u32).collect(),
        call_rates: vec![1.0; rows.len()],
        scans: BTreeMap::from([(Vec::new(), scan(rows))]),
        unconditioned: scan(rows).estimates.into_iter().flatten().collect(),
        ..Region::default()
    }
}

/// Adds a scan in which a negative chi-square stands for no convergence.
fn add(region: &mut Region, given: &[VariantIndex], rows: &[(f64, f64)]) {
    let (sites, label) = Default::default();
    let sites = crate::SiteSetInfo { sites, people: 99, cases: None, label, rows: 3 };
    let calls = cofit_core::CallStats { samples: 99, alt_frequency: 0.5, info: None };
    let estimates = scan(rows).estimates;
    region.add_scan(given.into(), |_, at| {
        let estimate = estimates[at as usize].filter(|it| it.chisq >= 0.0);
        let outcome = estimate.map(|it| Outcome::Fitted(calls, it));
        VariantStatus::Published(&sites, outcome.unwrap_or(Outcome::NoConvergence(calls)))
    });
    region.scans.get_mut(given).unwrap().is_refitted = true;
}

/// Describes each signal by its lead, its conditioning variants, its set and its flags.
fn summary(region: &Region) -> Vec<String> {
    let describe = |Signal { lead, given, credible_set, flags, .. }| {
        let set = Vec::from_iter(credible_set.iter().map(|it| it.0));
        format!("{lead} {given:?} {set:?} {flags:?}")
    };
    region.signals().unwrap().into_iter().map(describe).collect()
}

#[test]
fn the_first_of_tied_variants_leads_and_all_are_in_the_set() {
    let mut region = region(&[(5000.0, 1.0); 32]);
    assert_eq!(region.signals(), Err(vec![vec![0]]));
    region.scans.insert(vec![0], Scan::default());
    let credible_set = Vec::from_iter((0..32).map(|variant| (variant, 1.0 / 32.0)));
    let [signal] = &region.signals().unwrap()[..] else { panic!("there is one signal") };
    assert_eq!((signal.lead, &signal.credible_set), (0, &credible_set));
}

#[test]
fn only_contenders_are_fitted_again_and_a_failure_keeps_their_ordinary_rows() {
    let mut region = region(&[(90.0, 1.0), (30.0, 1.0), (91.0, 1.0)]);
    region.scans.values_mut().for_each(|scan| scan.is_refitted = false);
    assert_eq!(region.signals(), Err(vec![Vec::new()]));
    assert_eq!(region.step(&Vec::new()).variants, [0, 2]);
    region.add_failure(Vec::new());
    add(&mut region, &[2], &[(0.0, 1.0); 3]);
    assert_eq!(summary(&region), ["2 [] [2, 0] {Unfinished}"]);
}

#[test]
fn a_proxy_of_an_earlier_signal_is_passed_over() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0), (30.0, 1.0)]);
    add(&mut region, &[0], &[(0.0, 99.0), (60.0, 3.2), (30.0, 3.1)]);
    assert_eq!(region.signals(), Err(vec![vec![0, 2]]));
}

#[test]
fn a_variant_without_a_conditional_row_is_named_and_the_search_goes_on() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0), (40.0, 1.0)]);
    add(&mut region, &[0], &[(-1.0, 1.0), (-1.0, 1.0), (40.0, 1.0)]);
    add(&mut region, &[0, 2], &[(0.0, 1.0); 3]);
    add(&mut region, &[2], &[(90.0, 1.0), (80.0, 1.0), (-1.0, 1.0)]);
    assert_eq!(summary(&region), ["0 [2] [0] {NoStepRow}", "2 [0] [2] {NoStepRow}"]);
    assert_eq!(region.signals().unwrap()[1].lacking, BTreeMap::from([(1, Flag::NoStepRow)]));
}

#[test]
fn a_lead_that_stays_associated_given_its_substitute_stops_the_search() {
    let search = |lead_chisq| {
        let mut region = region(&[(200.0, 1.0), (80.0, 1.0), (90.0, 1.0)]);
        region.substitute(0, 1);
        add(&mut region, &[1], &[(lead_chisq, 1.0), (0.0, 99.0), (90.0, 1.0)]);
        region
    };
    assert_eq!(search(1.0).signals(), Err(vec![vec![1, 2]]));
    assert_eq!(summary(&search(40.0)), ["0 [] [0] {Unfinished, Substituted}"]);
}

#[test]
fn after_a_refusal_each_signal_has_the_set_of_the_step_that_found_it() {
    let mut region = region(&[(90.0, 1.0), (60.0, 1.0)]);
    add(&mut region, &[0], &[(-1.0, 1.0), (50.0, 1.0)]);
    region.add_refusal(vec![0, 1]);
    assert_eq!(region.signals(), Err(vec![vec![1]]));
    region.add_refusal(vec![1]);
    assert_eq!(summary(&region), ["0 [] [0] {Unfinished}", "1 [0] [1] {Unfinished}"]);
    assert!(!region.substitute(1, 0), "no lead stands in for another");
}

#[test]
fn substitutes_do_not_go_in_a_circle() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0)]);
    assert!(region.substitute(0, 1) && !region.substitute(1, 0));
    assert_eq!(region.signals(), Err(vec![vec![1]]));
}

#[test]
fn what_a_leads_missing_calls_leave_in_a_proxy_is_no_signal_but_an_unlinked_one_is() {
    let mut region = region(&[(2000.0, 1.0), (1900.0, 1.0), (45.0, 1.0)]);
    region.call_rates[0] = 0.95;
    add(&mut region, &[0], &[(-1.0, 1.0), (50.0, 2.6), (45.0, 1.0)]);
    add(&mut region, &[0, 2], &[(-1.0, 1.0), (50.0, 2.6), (-1.0, 1.0)]);
    add(&mut region, &[2], &[(2000.0, 1.0), (1900.0, 1.0), (-1.0, 1.0)]);
    assert_eq!(summary(&region), ["0 [2] [0] {Unadjusted}", "2 [0] [2] {Unadjusted}"]);
}

#[test]
fn a_region_has_its_first_signal_whatever_the_threshold_for_further_ones() {
    let mut region = region(&[(32.0, 1.0), (28.0, 1.0)]);
    region.thresholds = Thresholds { signal_log10p: 9.0, coverage: 0.5, ..Thresholds::default() };
    add(&mut region, &[0], &[(-1.0, 1.0), (28.0, 1.0)]);
    assert_eq!(summary(&region), ["0 [] [0] {}"]);
}

#[test]
fn a_lead_that_only_tags_two_later_ones_is_dropped() {
    let mut region = region(&[(200.0, 1.0), (300.0, 1.0), (190.0, 1.0)]);
    add(&mut region, &[1], &[(50.0, 1.0), (-1.0, 1.0), (40.0, 1.0)]);
    add(&mut region, &[0, 1], &[(-1.0, 1.0), (-1.0, 1.0), (90.0, 1.0)]);
    add(&mut region, &[0, 1, 2], &[(-1.0, 1.0); 3]);
    add(&mut region, &[1, 2], &[(100.0, 1.0), (-1.0, 1.0), (-1.0, 1.0)]);
    add(&mut region, &[0, 2], &[(-1.0, 1.0), (0.1, 1.0), (-1.0, 1.0)]);
    assert_eq!(region.signals(), Err(vec![vec![2], vec![0]]));
    add(&mut region, &[2], &[(250.0, 1.0), (150.0, 1.0), (-1.0, 1.0)]);
    region.add_refusal(vec![0]);
    assert_eq!(summary(&region), ["0 [2] [0] {Unfinished}", "2 [0, 1] [2] {Unfinished}"]);
}

/// Returns a number that is uniform in (0, 1), and depends only on `key`.
fn uniform(key: (u32, u32, u32)) -> f64 {
    let [a, b, c, d, ..] = cofit_core::Digest::of("a simulated draw", &key).0;
    (f64::from(u32::from_le_bytes([a, b, c, d])) + 0.5) / 2f64.powi(32)
}

/// Returns the squared t of the regression of `y` on `x`.
fn squared_t(x: &[f64], y: &[f64]) -> f64 {
    let people = x.len() as f64;
    let covariation = |a: &[f64], b: &[f64]| {
        let products: f64 = a.iter().zip(b).map(|(a, b)| a * b).sum();
        products - a.iter().sum::<f64>() * b.iter().sum::<f64>() / people
    };
    let explained = covariation(x, y).powi(2) / covariation(x, x) / covariation(y, y);
    (people - 2.0) * explained / (1.0 - explained)
}

#[test]
fn sets_hold_the_causal_variant_of_a_strong_quantitative_locus() {
    const PEOPLE: u32 = 1000;
    const LOCI: u32 = 600;
    for share in [0.3, 0.6, 0.75_f64] {
        let holds = |&locus: &u32| {
            let draw = |stream, person| uniform((locus, stream, person));
            let call = |it| f64::from(draw(0, it) < 0.3) + f64::from(draw(1, it) < 0.3);
            let common = Vec::from_iter((0..PEOPLE).map(call));
            let variants = Vec::from_iter((0..20).map(|variant| {
                let (mut calls, person) = (common.clone(), draw(2, variant) * f64::from(PEOPLE));
                calls[person as usize] = f64::from(calls[person as usize] != 1.0);
                calls
            }));
            let noise = |it| (-2.0 * draw(3, it).ln()).sqrt() * (TAU * draw(4, it)).cos();
            let (beta, causal) = ((share / (1.0 - share) / 0.42).sqrt(), locus % 20);
            let levels = variants[causal as usize].iter().zip(0..);
            let levels = Vec::from_iter(levels.map(|(call, person)| beta * call + noise(person)));
            let rows = Vec::from_iter(variants.iter().map(|it| (squared_t(it, &levels), 1.0)));
            let mut region = Region { cohorts: [(PEOPLE, None)].into(), ..region(&rows) };
            region.thresholds.max_signals = 1;
            let estimates = region.scans.values_mut().flat_map(|it| &mut it.estimates).flatten();
            estimates.for_each(|it| it.method = Method::LeastSquares);
            region.signals().unwrap()[0].credible_set.iter().any(|it| it.0 == causal)
        };
        let covered = (0..LOCI).filter(holds).count() as f64 / f64::from(LOCI);
        assert!(covered >= 0.93, "{covered} of the sets cover where a variant explains {share}");
    }
}
