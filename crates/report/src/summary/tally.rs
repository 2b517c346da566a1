//! What became of every variant.

use cofit_core::{Method, Outcome, VariantIndex};
use serde::Serialize;

use crate::{Results, VariantStatus};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StatusCounts {
    pub maximum_likelihood: u64,
    pub firth: u64,
    pub least_squares: u64,
    pub withheld: u64,
    pub collinear: u64,
    pub no_convergence: u64,
    pub refused: u64,
    pub pending: u64,
}

impl StatusCounts {
    pub fn of(results: &Results) -> Self {
        let mut tally = Self::default();
        for variant in 0..results.list.len() {
            *match results.get(variant) {
                VariantStatus::Unasked => continue,
                VariantStatus::Pending => &mut tally.pending,
                VariantStatus::Refused => &mut tally.refused,
                VariantStatus::Published(_, Outcome::Withheld) => &mut tally.withheld,
                VariantStatus::Published(_, Outcome::Collinear(_)) => &mut tally.collinear,
                VariantStatus::Published(_, Outcome::NoConvergence(_)) => &mut tally.no_convergence,
                VariantStatus::Published(_, Outcome::Fitted(_, estimate)) => {
                    match estimate.method {
                        Method::MaximumLikelihood => &mut tally.maximum_likelihood,
                        Method::Firth => &mut tally.firth,
                        Method::LeastSquares => &mut tally.least_squares,
                    }
                }
            } += 1;
        }
        tally
    }

    pub fn fitted(&self) -> u64 {
        self.maximum_likelihood + self.firth + self.least_squares
    }
}

/// A reason not to read a part of the genome like the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Caveat {
    FewerSites,
    Refused,
    Pending,
}

impl Caveat {
    pub const ALL: [Self; 3] = [Self::FewerSites, Self::Refused, Self::Pending];

    pub fn label(self) -> &'static str {
        match self {
            Self::FewerSites => "Run on fewer sites",
            Self::Refused => "Refused",
            Self::Pending => "Not run yet",
        }
    }
}

pub fn caveat(results: &Results, variant: VariantIndex) -> Option<Caveat> {
    match results.get(variant) {
        VariantStatus::Unasked => None,
        VariantStatus::Pending => Some(Caveat::Pending),
        VariantStatus::Refused => Some(Caveat::Refused),
        VariantStatus::Published(cohort, _) => (cohort.sites.len()
            < results.full_site_set()?.sites.len())
        .then_some(Caveat::FewerSites),
    }
}

/// The variants of one chromosome that share a caveat. Others may lie between them.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stretch {
    pub caveat: Caveat,
    pub first: VariantIndex,
    pub last: VariantIndex,
    pub variants: u64,
}

pub fn stretches(results: &Results) -> Vec<Stretch> {
    let mut stretches: Vec<Stretch> = Vec::new();
    for (_, variants) in results.list.chromosomes() {
        let earlier = stretches.len();
        for variant in variants {
            let Some(caveat) = caveat(results, variant) else { continue };
            match stretches[earlier..].iter_mut().find(|stretch| stretch.caveat == caveat) {
                Some(stretch) => (stretch.last, stretch.variants) = (variant, stretch.variants + 1),
                None => {
                    stretches.push(Stretch { caveat, first: variant, last: variant, variants: 1 })
                }
            }
        }
    }
    stretches
}
