//! Tests a scan's conditioning variants by the rules for rows, and pools their mean dosages.
//!
//! The null fit opens exact sums of each conditioning variant, so a variant whose own row would be
//! withheld cannot be one.

use std::sync::Arc;

use cofit_core::{Columns, SecureSum, VariantIndex, in_lockstep, side_by_side};
use cofit_regression::{
    DosageCounts, dosage_if_no_carriers, have_few_suppliers, mean_if_enough_carriers, supplier_sets,
};

use super::{Planning, Stop};
use crate::blocking::poll_with_permit;
use crate::gateway::jobs::absent_sites::{self, withheld_in_covariates};
use crate::gateway::jobs::earlier_variants::{note_refusal, note_use};
use crate::gateway::jobs::row_rules::EarlierScans;
use crate::gateway::jobs::{DeclineReason, called_people, recipe};

/// A variant, with whether this site analyses a carrier of it, and whether it has any.
type Carried = (VariantIndex, [bool; 2]);

impl Planning<'_> {
    /// Appends the conditioning variants to `columns`, and returns the pooled means that fill them, of which
    /// there are none with site intercepts. A fit that `is_reused` has passed the test of suppliers on the same inputs.
    pub(super) async fn add_conditioning(
        &self,
        columns: &mut Columns,
        is_reused: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<f64>, Stop> {
        let Self { site, scan, sites, data, .. } = *self;
        let (analysis, unconditioned) = (&scan.request.analysis, &*columns);
        let earlier = EarlierScans::of_admission(&self.checked);
        let carried = self.has_carriers(unconditioned)?;
        let (places, by_sex): (Vec<_>, Vec<_>) =
            self.has_carriers_by_sex(unconditioned)?.into_iter().unzip();
        let parts = [&carried[..], &by_sex].concat();
        let withheld =
            withheld_in_covariates((site, scan), &parts, unconditioned, earlier, sites, sum);
        if let Some((place, _)) =
            (0..carried.len()).chain(places).zip(withheld.await).find(|it| it.1)
        {
            return Err(self.refuse_variant(place));
        }
        if let Some(place) = self.rests_on_few_people(unconditioned, sum).await? {
            return Err(self.refuse_variant(place));
        }
        let needs_suppliers =
            !analysis.conditioning.is_empty() && absent_sites::applies(site) && !is_reused;
        let pool = |mut sum| async move { self.pool_means(unconditioned, &mut sum).await };
        let find_suppliers = |mut sum| async move {
            let sets = supplier_sets(unconditioned, &site.charter().rules, &mut sum);
            poll_with_permit(&site.planning_permits, sets).await
        };
        let (means, suppliers) = match needs_suppliers {
            true => side_by_side(sum, pool, find_suppliers).await,
            false => (self.pool_means(unconditioned, sum).await, Vec::new()),
        };
        let means = means?.map_err(Stop::refused)?;
        let means = if analysis.site_intercepts { Vec::new() } else { means };
        let carries = Vec::from_iter(carried.iter().map(|it| it.1[0]));
        if let Some(place) =
            have_few_suppliers(&carries, &suppliers, sum).await.iter().position(|&has| has)
        {
            return Err(self.refuse_variant(place));
        }
        if !analysis.conditioning.is_empty() {
            note_use(site, &analysis.conditioning)?;
        }
        data.add_conditioning(analysis, &means, columns)?;
        Ok(means)
    }

    /// Returns the place of the first conditioning variant whose sums would rest on a few of the people who have calls.
    async fn rests_on_few_people(
        &self,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Result<Option<usize>, String> {
        let Self { site, scan, data, .. } = *self;
        let analysis = &scan.request.analysis;
        if analysis.conditioning.is_empty() || !absent_sites::applies(site) {
            return Ok(None);
        }
        let (mut patterns, mut variants) = (Vec::new(), Vec::new());
        for named in &analysis.conditioning {
            let dosages = data.dosages(named)?;
            let called = DosageCounts::of(&mut columns.of_analysed(dosages)).called;
            let is_reducible = scan.freeze.record.eligibility.reducible(named.variant);
            variants.push((named.variant, called, is_reducible));
            patterns.push(|sample: usize| !dosages[sample].is_nan());
        }
        let (mut own, listed) = (columns.clone(), variants.clone());
        own.male.take_if(|_| !variants.iter().any(|it| analysis.is_hemizygous(it.0)));
        let pattern_of = Arc::new(move |variant| listed.iter().position(|it| it.0 == variant));
        let people = called_people::tally(own, analysis, patterns.into_iter(), pattern_of);
        let groups = Vec::from_iter(site.charter().groups.iter().map(|it| it.contains(&site.name)));
        let passes =
            people.are_enough(&variants, &groups, sum).await.map_err(|it| it.to_string())?;
        Ok(passes.iter().position(|is| !is))
    }

    /// Refuses the scan because of the conditioning variant at this `place`.
    fn refuse_variant(&self, place: usize) -> Stop {
        let request = &self.scan.request;
        if self.pinned.is_none() && self.known_separations == 0 && *self.sites == request.sites {
            note_refusal(self.site, &request.id().0, &request.analysis.conditioning);
        }
        Stop::refused(recipe::unusable_for_conditioning(&request.analysis.conditioning[place]))
    }

    /// Returns the pooled mean dosage of each conditioning variant, for mean imputation of its missing
    /// calls. The inner error is the refusal of a variant that the scan would withhold.
    async fn pool_means(
        &self,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Result<Result<Vec<f64>, String>, DeclineReason> {
        let Self { site, scan, data, ref checked, .. } = *self;
        let (analysis, consents) = (&scan.request.analysis, self.consents());
        let has_any = !analysis.conditioning.is_empty();
        let share_rule =
            has_any.then(|| absent_sites::share_rule(site, scan, columns, consents)).flatten();
        let share_rule = share_rule.as_ref();
        let means = in_lockstep(&analysis.conditioning, sum, |named, mut sum| async move {
            let sum = &mut sum;
            let (halved, rules) = (analysis.is_hemizygous(named.variant), &site.charter().rules);
            let mut mean = None;
            if !EarlierScans::of_admission(checked).withhold(
                site.charter().rules.policy,
                &scan.freeze.record,
                named.variant,
            ) {
                let dosages = (named.variant, data.dosages(named)?);
                mean =
                    mean_if_enough_carriers(dosages, halved, share_rule, columns, rules, sum).await;
            }
            // The variant passed the filter before the separated people were left out.
            if mean.is_none() && !checked.recipe.separations.is_empty() {
                mean = dosage_if_no_carriers(data.dosages(named)?, columns, sum).await;
                if mean.is_none() {
                    let reason = recipe::unusable_for_conditioning(named);
                    let among =
                        "without the people whose case status the covariates predict exactly";
                    return Ok(Err(format!("{among}, {reason}")));
                }
            }
            Ok::<_, DeclineReason>(mean.ok_or_else(|| recipe::unusable_for_conditioning(named)))
        });
        means.await.into_iter().collect()
    }

    /// Does what [`Self::has_carriers`] does for the analysed people of each sex, at the variants whose males' dosages
    /// are halved. Each answer comes with its variant's place.
    fn has_carriers_by_sex(&self, columns: &Columns) -> Result<Vec<(usize, Carried)>, String> {
        let (analysis, mut found) = (&self.scan.request.analysis, Vec::new());
        for (place, named) in analysis.conditioning.iter().enumerate() {
            let Some(male) =
                columns.male.as_ref().filter(|_| analysis.is_hemizygous(named.variant))
            else {
                continue;
            };
            let dosages = self.data.dosages(named)?;
            for sex in [0.0, 1.0] {
                let people = columns.analysed_samples().into_iter().filter(|&it| male[it] == sex);
                let counts = DosageCounts::of(&mut Vec::from_iter(people.map(|it| dosages[it])));
                found.push((place, (named.variant, [counts.carriers() > 0, false])));
            }
        }
        Ok(found)
    }

    /// Says for each conditioning variant whether this site analyses a carrier, and whether it has any.
    fn has_carriers(&self, columns: &Columns) -> Result<Vec<Carried>, String> {
        let has = |dosages: &[f64]| {
            [columns.of_analysed(dosages), dosages.to_vec()]
                .map(|mut it| DosageCounts::of(&mut it).carriers() > 0)
        };
        let variants = self.scan.request.analysis.conditioning.iter();
        variants.map(|named| Ok((named.variant, has(self.data.dosages(named)?)))).collect()
    }
}
