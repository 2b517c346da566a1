//! Of two scans that clash, the odd one is refused, even if it comes first.

use cofit_disclosure::{Against, Refusal};

use crate::cohort::Scan;
use crate::sites::Sites;
use crate::six_sites;

fn is_refused_beside_a_complete_trait(sites: &mut Sites, scan: &Scan) -> bool {
    use {Against::CompleteTrait, Refusal::*};
    matches!(
        sites.admit(scan),
        Err(FewSitesDiffer { against: CompleteTrait, .. }
            | SiteShare { against: CompleteTrait, .. })
    )
}

#[test]
fn one_sex_of_a_trait_that_one_site_lacks_does_not_bar_complete_traits() {
    let men = Scan::of("lacked").of_sex(1.0);
    let with_lacked = || {
        let mut sites = six_sites();
        sites.copy("height", "lacked", |site, _| site == 0);
        sites
    };
    // Had it got in, it would: a covariate is enough to take the women away.
    let mut sites = with_lacked();
    let rules = sites.rules;
    (sites.rules.min_difference, sites.rules.max_site_share) = (0, 1.0);
    sites.admit(&men).unwrap();
    sites.rules = rules;
    assert!(matches!(sites.admit(&Scan::of("y")), Err(Refusal::SiteShare { .. })));

    let mut sites = with_lacked();
    assert!(is_refused_beside_a_complete_trait(&mut sites, &men));
    sites.admit(&Scan::of("y")).unwrap();
    sites.admit(&Scan::of("y").of_sex(1.0)).unwrap();
}

#[test]
fn nor_does_it_with_a_covariate_that_has_gaps_or_after_a_withdrawal() {
    let mut sites = six_sites();
    sites.copy("height", "lacked", |site, _| site == 5);
    assert!(is_refused_beside_a_complete_trait(&mut sites, &Scan::of("lacked").and("smoker")));
    sites.admit(&Scan::of("y").and("smoker")).unwrap();

    sites.gateways[2].withdrawn.insert("person3".into());
    assert!(is_refused_beside_a_complete_trait(&mut sites, &Scan::of("lacked")));
    sites.admit(&Scan::of("y")).unwrap();
}

#[test]
fn the_trait_passes_if_enough_lack_it_elsewhere() {
    // Beside the first site's 1,400 men, 5 x 4 others are a share of 0.986, and 5 x 25 of 0.92.
    for (elsewhere, passes) in [(8, false), (50, true)] {
        let mut sites = six_sites();
        sites.copy("height", "patchy", |site, person| site == 0 || person < elsewhere);
        let men = Scan { covariates: vec!["age".into()], ..Scan::of("patchy").of_sex(1.0) };
        match passes {
            true => drop(sites.admit(&men).unwrap()),
            false => assert!(is_refused_beside_a_complete_trait(&mut sites, &men)),
        }
        sites.admit(&Scan::of("y")).unwrap();
    }
}

#[test]
fn a_site_with_nobody_in_the_stratum_does_not_lack_the_trait() {
    let mut sites = six_sites();
    sites.cohort.add("sex", |random, site, _| f64::from(site != 4 && random.chance(0.5)));
    sites.admit(&Scan::of("height").of_sex(1.0)).unwrap();
}
