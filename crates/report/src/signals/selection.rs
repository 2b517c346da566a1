//! Chooses a region's leads by stepwise selection, with forward and backward steps.
//!
//! A variant that tags two causal ones can have the highest chi-square, and so be chosen first. Once both have
//! been found it adds nothing, and a backward step drops it.

use std::collections::BTreeSet;

use cofit_core::VariantIndex;

use super::{Conditioning, Region, TIED_LOG_ODDS, near_best};

/// The variant that a forward step has chosen.
pub(super) struct Lead {
    pub variant: VariantIndex,
    /// The variants on which that step was conditioned.
    pub found_given: Conditioning,
}

impl Region {
    /// Returns the leads so far, and the scans that the selection needs next. It has ended if there are none.
    pub(super) fn select_leads(&self) -> (Vec<Lead>, Vec<Conditioning>) {
        let (mut leads, mut dropped) = (Vec::new(), BTreeSet::new());
        loop {
            let mut awaited = Vec::from_iter(self.add_leads(&mut leads));
            if awaited.is_empty() && !self.is_mhc {
                let needed = leads.iter().map(|lead| self.others(&leads, lead));
                awaited.extend(needed.filter(|given| self.is_awaited(given)));
            }
            if !awaited.is_empty() {
                return (leads, awaited);
            }
            match self.weakest_explained(&leads, &dropped) {
                Some(place) => dropped.insert(leads.remove(place).variant),
                None => return (leads, awaited),
            };
        }
    }

    /// Returns the variants that stand for all `leads` but this one.
    pub(super) fn others(&self, leads: &[Lead], lead: &Lead) -> Conditioning {
        self.conditioning(leads.iter().filter(|other| other.variant != lead.variant))
    }

    /// Takes forward steps, until nothing is associated or a scan is of no use. Returns any scan that it lacks.
    fn add_leads(&self, leads: &mut Vec<Lead>) -> Option<Conditioning> {
        while leads.len() < if self.is_mhc { 1 } else { self.thresholds.max_signals } {
            let given = self.conditioning(leads.iter());
            let Some(scan) = self.scans.get(&given) else { return Some(given) };
            let variant = near_best(&self.candidates(scan, &given), |_| TIED_LOG_ODDS).next()?;
            if !self.is_mhc && self.is_awaited(&given) {
                return Some(given);
            }
            leads.push(Lead { variant, found_given: given });
        }
        None
    }

    /// Returns the place of the weakest lead that is not associated given the others. No variant is `dropped`
    /// twice, so that the steps cannot go in a circle.
    fn weakest_explained(&self, leads: &[Lead], dropped: &BTreeSet<VariantIndex>) -> Option<usize> {
        let strength = |(place, lead): (usize, &Lead)| {
            let others = Some(self.others(leads, lead)).filter(|it| !it.is_empty())?;
            let log10p = self.estimate_in(&self.scans[&others], lead.variant)?.log10p;
            let is_explained = log10p <= self.thresholds.signal_log10p;
            (is_explained && !dropped.contains(&lead.variant)).then_some((place, log10p))
        };
        let explained = leads.iter().enumerate().filter_map(strength);
        explained.min_by(|a, b| a.1.total_cmp(&b.1)).map(|it| it.0)
    }

    fn conditioning<'a>(&self, leads: impl Iterator<Item = &'a Lead>) -> Conditioning {
        let mut given = Vec::from_iter(leads.map(|lead| self.covariate_for(lead.variant)));
        given.sort_unstable();
        given
    }
}
