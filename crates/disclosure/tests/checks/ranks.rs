//! Small changes in many people hide neither a few people nor a site.

use cofit_core::Policy::Standard;

use crate::cohort::Model;
use crate::combinations::derive;
use crate::network::Network;
use crate::six_sites;

#[test]
fn the_ranks_that_a_correction_shifts_do_not_hide_it() {
    for moves in [[100..800, 100..800, 100..800], [100..800, 100..800, 600..609]] {
        let mut network = Network::new(Standard, &[900; 6], 1);
        network.add("rank", |_, _, person| (person as f64 - 449.5) / 260.0);
        assert_eq!(network.check(&Model::of("rank")), "admitted");
        for (site, passed) in moves.into_iter().enumerate() {
            network.column(site, "rank")[passed].rotate_right(1);
        }
        assert!(network.check(&Model::of("rank")).starts_with("pair rank: Version"));
    }
}

#[test]
fn slightly_other_residuals_do_not_hide_a_large_site_that_is_left_out() {
    for (lacking, expected) in [(0, "admitted"), (3, "site sets adjusted")] {
        let mut network = Network::new(Standard, &[3000, 30, 30, 600, 600, 600, 600, 600], 1);
        network.add("plain", |r, _, _| r.normal());
        network.add("bmi", |r, site, _| if site < lacking { f64::NAN } else { r.normal() });
        derive(&mut network, "adjusted", [0; 8], |it| it["plain"] - 0.09 * it["bmi"]);
        assert_eq!(
            network.check_all(&["plain", "adjusted"].map(Model::of)),
            ["admitted", expected]
        );
    }
}

#[test]
fn changes_of_any_size_pass_if_everybody_has_one() {
    let mut network = six_sites(Standard);
    network.add("plain", |r, _, _| r.normal());
    assert_eq!(network.check(&Model::of("plain")), "admitted");
    for size in [1e-4, 0.003, 0.01, 0.027, 0.1] {
        network.add("noise", |r, _, _| r.normal());
        derive(&mut network, "noisy", [0; 6], |it| it["plain"] + size * it["noise"]);
        assert_eq!(network.check(&Model::of("noisy")), "admitted", "{size}");
    }
}
