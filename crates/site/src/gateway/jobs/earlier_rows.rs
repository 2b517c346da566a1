//! The part of a freeze that keeps the privacy groups' rules of earlier freezes in force.
//!
//! [`EarlierFreezes`] says which rows may exist. Where one of them could be subtracted from a row of this freeze, the
//! sites by which the two differ must share the variant.

use cofit_core::{SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::{MIN_SITES, VariantEligibility, dominates};
use cofit_protocol::EarlierFreezes;
use cofit_regression::CarrierShares;

use super::absent_sites::{applies, share_secret};
use super::{DeclineReason, GatewayState};

/// How many variants are compared together, which bounds the memory.
const BLOCK_VARIANTS: usize = 1 << 18;

/// One site's part in those rules.
pub(super) struct EarlierRows<'a, F> {
    pub site: &'a GatewayState,
    pub earlier: &'a EarlierFreezes,
    /// The number of the site's people.
    pub people: usize,
    /// Returns about how many of them carry a variant.
    pub carriers: F,
}

impl<F: Fn(VariantIndex) -> f64 + Sync> EarlierRows<'_, F> {
    /// Returns `census` without what would show a site beside an earlier row, and the variants that it closes.
    pub(super) async fn restrict(
        &self,
        census: VariantEligibility,
        sum: &mut impl SecureSum,
    ) -> Result<(VariantEligibility, Vec<VariantIndex>), DeclineReason> {
        let (earlier, groups) = (self.earlier, &self.site.charter().groups);
        if !applies(self.site) {
            return Ok((census, Vec::new()));
        }
        let all = || 0..census.variants();
        let mut whole = Vec::from_iter(
            all().filter(|&it| census.reducible(it) && earlier.unshared.contains(it)),
        );
        let undivided = Vec::from_iter(all().filter(|&it| {
            census.reducible(it) && earlier.undivided.contains(it) && !earlier.unshared.contains(it)
        }));
        for group in groups {
            whole.extend(self.unshared(group, &undivided, true, sum).await?);
        }
        // Two reduced scans of different groupings differ by parts of today's groups.
        for (absent, was_open) in &earlier.open_without {
            let doubted =
                Vec::from_iter(all().filter(|&it| census.reducible(it) && was_open.contains(it)));
            for group in groups.iter().filter(|it| !it.is_subset(absent) && !it.is_disjoint(absent))
            {
                let (outside, inside): (Vec<_>, Vec<_>) =
                    group.iter().cloned().partition(|it| absent.contains(it));
                for part in [outside, inside].map(SiteSet::from_iter) {
                    whole.extend(self.unshared(&part, &doubted, false, sum).await?);
                }
            }
        }
        let census = census.restricted(&whole, &[]);

        let mut closed = Vec::new();
        for (absent, was_open) in &earlier.open_without {
            // Each scan itself applies the groups' rules to a reducible variant.
            let is_groups = groups.iter().all(|it| it.is_subset(absent) || it.is_disjoint(absent));
            let doubted = (0..census.variants()).filter(|&it| {
                was_open.contains(it)
                    && census.carried_widely(it)
                    && !(is_groups && census.reducible(it))
            });
            closed.extend(self.unshared(absent, &Vec::from_iter(doubted), false, sum).await?);
        }
        closed.sort_unstable();
        closed.dedup();
        Ok((census.restricted(&[], &closed), closed))
    }

    /// Returns those of `variants` that `sites` do not share. A set that shares nothing is left to the pair check,
    /// which holds any scan that would show it.
    async fn unshared(
        &self,
        sites: &SiteSet,
        variants: &[VariantIndex],
        needs_margin: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<VariantIndex>, DeclineReason> {
        let (site, is_member) = (self.site, sites.contains(&self.site.name));
        if variants.is_empty() || sites.len() < MIN_SITES {
            return Ok(Vec::new());
        }
        let own = u64::from(is_member) * self.people as u64;
        let people = sum.sum_i64(vec![own as i64]).await.into_iter().sum::<i64>().max(0) as u128;
        if sum.sum_i64(vec![dominates(own, people).into()]).await != [0] {
            return Ok(Vec::new());
        }
        let consents = site.settings.allows_founder_variants;
        let shares = CarrierShares { secret: share_secret(site), consents, people: people as f64 };
        let mut failed = Vec::new();
        for block in variants.chunks(BLOCK_VARIANTS) {
            let own = |&it: &VariantIndex| (it, if is_member { (self.carriers)(it) } else { 0.0 });
            let carriers = Vec::from_iter(block.iter().map(own));
            let passes = match needs_margin {
                true => shares.are_clearly_shared(&carriers, sum).await,
                false => shares.are_shared(&carriers, sum).await,
            };
            let passes = passes.map_err(|error| error.to_string())?;
            failed.extend(block.iter().zip(passes).filter(|it| !it.1).map(|it| *it.0));
        }
        Ok(failed)
    }
}
