//! Decides whether the plans of one scan are of one model and one version of the data.
//!
//! A scan has a plan for each site set on which it has run. Each plan, and each of its batches, holds
//! the kind of regression and an [`InputPin`] for each of its sites. Coordinators and readers
//! compare those with [`ScanPins`].

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, Family, SiteName, SiteSet};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Admitted;

/// A site's keyed digest of all that a scan takes from its files: who can be analysed, and their
/// trait, covariates and offsets after recoding. It is the same on every site set.
///
/// Only the site has the key, so nobody else can test a guess at the values or search for a
/// collision. That is why 64 bits are enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct InputPin(#[cbor(n(0), with = "minicbor::bytes")] [u8; 8]);

impl InputPin {
    /// Shortens a keyed digest to a pin.
    pub fn of(keyed: Digest) -> Self {
        Self(std::array::from_fn(|index| keyed.0[index]))
    }
}

/// The inputs of an earlier scan, which a scan must share if its rows are to be read beside that one's.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct SourceInputs {
    /// The digest of the earlier scan's request.
    #[n(0)]
    pub scan: Digest,
    /// The chromosomes of its segments, whose offsets its pins cover.
    #[n(1)]
    pub chromosomes: BTreeSet<u8>,
    /// Its pins, in site order.
    #[n(2)]
    pub pins: Vec<InputPin>,
    /// The definition of its rows. It is left out if it is the first, as in the requests of earlier releases.
    #[n(3)]
    pub definition: Option<crate::FitDefinition>,
}

impl SourceInputs {
    /// Why a scan fails if the earlier one's rows follow another definition of the fit.
    pub const OTHER_DEFINITION: &str = "an earlier release fitted the scan that this one follows, \
        under another definition of the fit; run that scan again";

    /// Why a scan fails if a site has lost the polygenic offsets that it took from the earlier one. Another such
    /// scan computes them again.
    pub const LOST_OFFSETS: &str =
        "it has lost the offsets of the scan that this one follows; submit this one again";

    /// Why a scan fails if some site has other inputs. It does not say which.
    pub const CHANGED: &str = "a site's data have changed since the scan that this one follows";
}

/// What a plan fixes about the planes of its first reads, which are made from more people than it
/// analyses.
#[derive(Clone, Debug, Encode, Decode)]
pub struct PlanePins {
    /// The covariates on which each site regresses the dosages.
    #[n(0)]
    pub columns: Vec<String>,
    /// The seed of every site's dithers. It changes with any site's inputs.
    #[n(1)]
    pub seed: Digest,
    /// Each site's pin of who has those covariates and has not withdrawn, and of their values, in site
    /// order.
    #[n(2)]
    pub inputs: Vec<InputPin>,
}

/// What one plan says about the model and the data that its rows are fitted to.
#[derive(Clone, Debug, PartialEq)]
pub struct PlanPins {
    family: Family,
    /// Each site's pin. The plans of releases 0.1.0 and 0.2.0 have none.
    inputs: BTreeMap<SiteName, InputPin>,
    /// Each site's digest of the plan's own columns, if those are known.
    columns: BTreeMap<SiteName, Digest>,
    /// A digest of all that those columns depend on, besides the site's own data.
    derivation: Digest,
}

impl PlanPins {
    /// Describes a plan of which only the family and the `inputs` of its `sites` are known.
    pub fn new(family: Family, sites: &SiteSet, inputs: &[InputPin]) -> Self {
        let inputs = sites.iter().cloned().zip(inputs.iter().copied()).collect();
        Self { family, inputs, columns: BTreeMap::new(), derivation: Digest::default() }
    }

    /// Describes the plan that `sites` have made.
    pub(crate) fn of(sites: &SiteSet, admitted: &Admitted) -> Self {
        let Admitted { recipe, columns, conditioning_means, inputs, .. } = admitted;
        let derivation = (recipe.model.levels(), &recipe.separations, conditioning_means);
        Self {
            columns: sites.iter().cloned().zip(columns.iter().copied()).collect(),
            derivation: Digest::of("cofit derivation of columns", &derivation),
            ..Self::new(recipe.model.family(), sites, inputs)
        }
    }

    /// Returns each site's pin, in site order.
    pub fn inputs(&self) -> Vec<InputPin> {
        self.inputs.values().copied().collect()
    }

    fn has_pins(&self) -> bool {
        !self.inputs.is_empty()
    }

    fn compare(&self, other: &Self) -> Option<Disagreement> {
        if self.family != other.family {
            return Some(Disagreement::Model);
        }
        if self.has_pins() && other.has_pins() {
            return first_difference(&self.inputs, &other.inputs).map(Disagreement::Data);
        }
        let site = first_difference(&self.columns, &other.columns)?;
        if self.derivation == other.derivation {
            return Some(Disagreement::Data(site));
        }
        // Sites that make a plan with pins have first checked their data against the earlier plans.
        (!self.has_pins() && !other.has_pins()).then_some(Disagreement::Undecidable)
    }
}

/// Returns the first site for which both maps have a value, and not the same one.
fn first_difference<T: PartialEq>(
    ours: &BTreeMap<SiteName, T>,
    theirs: &BTreeMap<SiteName, T>,
) -> Option<SiteName> {
    let differs = |(site, value): &(&SiteName, &T)| theirs.get(*site).is_some_and(|v| v != *value);
    ours.iter().find(differs).map(|(site, _)| site.clone())
}

/// The way in which two plans of one scan fail to agree.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disagreement {
    /// One is linear and the other is logistic.
    #[error("two models, a linear and a logistic one")]
    Model,
    /// This site had other inputs for one than for the other.
    #[error("two versions of the data of site {0}")]
    Data(SiteName),
    /// An earlier release made both, and they do not show whether a site's inputs were the same.
    #[error("data that cannot be shown to be of one version")]
    Undecidable,
}

/// The plans of one scan that have been accepted so far.
#[derive(Default)]
pub struct ScanPins {
    plans: Vec<PlanPins>,
    earlier_disagreement: Option<Disagreement>,
}

impl ScanPins {
    /// Accepts one more plan. Plans of earlier releases are accepted even if they disagree with each
    /// other, because their rows are published. [`Self::earlier_disagreement`] then says so.
    ///
    /// # Errors
    ///
    /// Fails, without accepting it, if the plan contradicts an accepted one and either has pins.
    pub fn accept(&mut self, plan: PlanPins) -> Result<(), Disagreement> {
        if self.plans.contains(&plan) {
            return Ok(());
        }
        for other in &self.plans {
            match other.compare(&plan) {
                None => {}
                Some(found) if other.has_pins() || plan.has_pins() => return Err(found),
                Some(Disagreement::Undecidable) if self.earlier_disagreement.is_some() => {}
                found => self.earlier_disagreement = found,
            }
        }
        self.plans.push(plan);
        Ok(())
    }

    /// Returns how the accepted plans of an earlier release fail to agree, if they do.
    pub fn earlier_disagreement(&self) -> Option<&Disagreement> {
        self.earlier_disagreement.as_ref()
    }

    /// Returns the notice for a scan that an earlier release is seen to have mixed.
    pub fn notice(&self) -> Option<String> {
        let found = self.earlier_disagreement().filter(|it| **it != Disagreement::Undecidable)?;
        Some(format!(
            "an earlier release of cofit planned this scan on {found}, so rows with different SITES \
             cannot be compared; submit the scan again"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A linear plan in which each site, named by a letter, has one byte of data.
    fn pinned(data: &[(&str, u8)]) -> PlanPins {
        let sites = data.iter().map(|&(site, _)| site.into()).collect();
        let inputs: Vec<_> = data.iter().map(|&(_, byte)| InputPin([byte; 8])).collect();
        PlanPins::new(Family::Linear, &sites, &inputs)
    }

    /// The same as release 0.2.0 made it, with the levels that `derivation` stands for.
    fn unpinned(data: &[(&str, u8)], derivation: u8) -> PlanPins {
        let columns =
            |&(site, byte): &(&str, u8)| (site.into(), Digest::of("", &(byte, derivation)));
        let columns = data.iter().map(columns).collect();
        PlanPins { columns, derivation: Digest([derivation; 32]), ..pinned(&[]) }
    }

    #[test]
    fn a_site_is_held_to_the_first_plan_that_it_took_part_in() {
        let mut scan = ScanPins::default();
        scan.accept(pinned(&[("a", 1)])).unwrap();
        scan.accept(pinned(&[("a", 1), ("b", 2)])).unwrap();
        assert_eq!(scan.accept(pinned(&[("b", 3)])), Err(Disagreement::Data("b".into())));
        let logistic = PlanPins { family: Family::Logistic, ..pinned(&[("c", 1)]) };
        assert_eq!(scan.accept(logistic), Err(Disagreement::Model));
        scan.accept(pinned(&[("b", 2), ("c", 4)])).unwrap();
        assert_eq!(scan.earlier_disagreement(), None);
    }

    #[test]
    fn plans_of_an_earlier_release_are_accepted_and_judged() {
        let logistic = PlanPins { family: Family::Logistic, ..unpinned(&[("c", 1)], 0) };
        for (rerun, found, has_notice) in [
            (unpinned(&[("a", 1)], 0), None, false),
            (unpinned(&[("a", 3)], 0), Some(Disagreement::Data("a".into())), true),
            (unpinned(&[("a", 1)], 1), Some(Disagreement::Undecidable), false),
            (logistic, Some(Disagreement::Model), true),
        ] {
            let mut scan = ScanPins::default();
            scan.accept(unpinned(&[("a", 1), ("b", 2)], 0)).unwrap();
            scan.accept(rerun).unwrap();
            assert_eq!(scan.earlier_disagreement(), found.as_ref());
            assert_eq!(scan.notice().is_some(), has_notice);
        }
    }
}
