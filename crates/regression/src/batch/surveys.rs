//! One pass over the genotypes, which answers the gate, the calls and the first round.

use cofit_core::{DisclosureThresholds, SecureSum, VariantIndex};

use super::rounds::Rounds;
use crate::linalg::add_scaled;
use crate::{CrossProducts, DosageCounts, NullStats, Partials, SiteModel, Work, Workers};

/// Centring may cancel all but this share of a sum of squares before the sum is taken again.
const LEAST_LEFT: f64 = 0.05;

pub(crate) struct BatchNullStats<'a> {
    variants: &'a [VariantIndex],
    all: Vec<NullStats>,
}

impl<'a> BatchNullStats<'a> {
    pub async fn take(
        rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
        rules: &DisclosureThresholds,
        variants: &'a [VariantIndex],
    ) -> Self {
        let requests =
            variants.iter().map(|&variant| (variant, rules.carriers_counted_per_site())).collect();
        let unpack = |reply| if let Partials::NullStats(all) = reply { Some(all) } else { None };
        Self {
            variants,
            all: rounds.ask(requests, |enough| Work::NullStats { enough: enough[0] }, unpack).await,
        }
    }

    pub fn counts(&self) -> Vec<DosageCounts> {
        self.all.iter().map(|survey| survey.counts).collect()
    }

    pub fn of(&self, variant: VariantIndex) -> &NullStats {
        &self.all[self.variants.binary_search(&variant).expect("the batch was surveyed")]
    }
}

impl NullStats {
    /// The products of `dosage - mean`.
    pub(crate) fn centred(&self, mean: f64, model: &SiteModel) -> CrossProducts {
        let (shift, mut products) = (self.major_homozygote - mean, self.centred.clone());
        products.with_itself += 2.0 * shift * products.with_columns[0] / model.shape().constant;
        let everyone = (self.counts.called > 0).then_some((1.0, &model.everyone));
        let missing = everyone.and(self.missing.as_ref()).map(|missing| (-1.0, missing));
        for (sign, ones) in everyone.into_iter().chain(missing) {
            products.with_itself += sign * shift * shift * ones.with_itself;
            products.with_outcome += sign * shift * ones.with_outcome;
            add_scaled(&mut products.with_columns, sign * shift, &ones.with_columns);
        }
        products
    }

    /// The same, unless centring has cancelled digits that a linear trait's fit needs.
    pub(crate) fn centred_exactly(&self, mean: f64, model: &SiteModel) -> Option<CrossProducts> {
        Some(self.centred(mean, model))
            .filter(|centred| centred.with_itself >= LEAST_LEFT * self.centred.with_itself)
    }
}
