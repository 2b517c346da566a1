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
        is_mhc: false,
        gaps: Vec::new(),
        call_rates: vec![1.0; rows.len()],
        scans: BTreeMap::from([(Vec::new(), scan(rows))]),
        unconditioned: scan(rows).estimates.into_iter().flatten().collect(),
        cohorts: BTreeSet::new(),
        substitutes: BTreeMap::new(),
    }
}

#[test]
fn the_first_of_tied_variants_leads_and_all_are_in_the_set() {
    let mut region = region(&[(5000.0, 1.0); 32]);
    assert_eq!(region.search(), Err(vec![vec![0]]));
    region.scans.insert(vec![0], Scan::default());
    let credible_set = (0..32).map(|variant| (variant, 1.0 / 32.0)).collect();
    assert_eq!(region.search(), Ok(vec![Signal::new(0, credible_set)]));
}

#[test]
fn only_contenders_are_fitted_again_and_a_failure_keeps_the_lead() {
    let mut region = region(&[(90.0, 1.0), (30.0, 1.0), (91.0, 1.0)]);
    region.scans.values_mut().for_each(|scan| scan.is_refitted = false);
    assert_eq!(region.search(), Err(vec![Vec::new()]));
    assert_eq!(region.step(&Vec::new()).variants, [0, 2]);
    region.add_failure(Vec::new());
    assert_eq!(region.search(), Ok(vec![Signal::new(2, Vec::new())]));
}

#[test]
fn a_proxy_of_an_earlier_signal_is_passed_over() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0), (30.0, 1.0)]);
    region.scans.insert(vec![0], scan(&[(0.0, 99.0), (60.0, 3.2), (30.0, 3.1)]));
    assert_eq!(region.search(), Err(vec![vec![0, 2]]));
}

#[test]
fn an_associated_variant_that_does_not_converge_stops_the_search() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0)]);
    let (sites, label) = Default::default();
    let sites = crate::SiteSetInfo { sites, people: 99, cases: None, label, rows: 2 };
    let calls = cofit_core::CallStats { samples: 99, alt_frequency: 0.5, info: None };
    let row = VariantStatus::Published(&sites, Outcome::NoConvergence(calls));
    region.add_scan(vec![0], |_, _| row);
    assert_eq!(region.search(), Ok(vec![Signal::new(0, Vec::new())]));
}

#[test]
fn a_lead_that_stays_associated_given_its_substitute_stops_the_search() {
    let (sites, label) = Default::default();
    let sites = crate::SiteSetInfo { sites, people: 99, cases: None, label, rows: 3 };
    let calls = cofit_core::CallStats { samples: 99, alt_frequency: 0.5, info: None };
    let search = |lead_chisq| {
        let mut region = region(&[(200.0, 1.0), (80.0, 1.0), (90.0, 1.0)]);
        region.substitute(0, 1);
        let given = scan(&[(lead_chisq, 1.0), (0.0, 99.0), (90.0, 1.0)]).estimates;
        region.add_scan(vec![1], |_, at| {
            VariantStatus::Published(&sites, Outcome::Fitted(calls, given[at as usize].unwrap()))
        });
        region.search()
    };
    assert_eq!(search(1.0), Err(vec![vec![1, 2]]));
    assert_eq!(search(40.0), Ok(vec![Signal::new(0, Vec::new())]));
}

#[test]
fn a_refused_step_leaves_its_lead_without_a_set() {
    let mut region = region(&[(90.0, 1.0), (80.0, 1.0)]);
    assert!(region.substitute(0, 1) && !region.substitute(1, 0));
    assert_eq!(region.search(), Err(vec![vec![1]]));
    region.add_refusal(vec![1]);
    assert_eq!(region.search(), Ok(vec![Signal::new(0, Vec::new())]));
}
