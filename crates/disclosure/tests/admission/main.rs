//! Admission's verdicts. That each refused pair really gives something away is shown elsewhere,
//! by the attacks on a running cluster.

#![allow(missing_docs, unreachable_pub)]

mod cohort;
mod complete;
mod leaks;
mod memory;
mod outages;
mod refusals;
mod sites;
mod watch;
mod work;

use cofit_core::DisclosureThresholds;

use self::cohort::Cohort;
use self::sites::Sites;

/// Two groups of three sites, with a complete binary trait `y` and a quantitative one `height`.
fn six_sites() -> Sites {
    let mut cohort = Cohort::new(&[3000, 2200, 1500, 900, 700, 500], 1);
    cohort.add("y", |r, _, _| r.chance(0.2).into());
    cohort.add("height", |r, _, _| 170.0 + 9.0 * r.normal());
    Sites::new(
        cohort,
        DisclosureThresholds {
            min_carriers: 20,
            require_site_intercepts: false,
            ..DisclosureThresholds::default()
        },
    )
}

impl Sites {
    /// Copies a column, and blanks it for some sites' people.
    fn copy(&mut self, from: &str, to: &str, blank: impl Fn(usize, usize) -> bool) {
        for site in &mut self.cohort.sites {
            site.columns.insert(to.into(), site.columns[from].clone());
        }
        self.cohort.blank(to, |_, site, person| blank(site, person));
    }

    fn value(&mut self, column: &str, site: usize, person: usize) -> &mut f64 {
        &mut self.cohort.sites[site].columns.get_mut(column).unwrap()[person]
    }
}
