//! Bounds what is left of a signal when its conditioning variant lacks calls.
//!
//! A missing dosage takes a mean, so the people who lack the variant are not adjusted for it. That is a whole
//! site if its files lack the variant, or the vote on alleles has set it aside there. A linked variant then
//! keeps their part of the signal, and can pass for a further one.
//!
//! Let a share m of the people lack the variant, whose chi-square in everybody would be λ. A variant with a
//! correlation r among them, and a variance inflation F, then has its conditional Z score moved by m r √(λ F).
//! If the linkage is the same in the other people, r² F = (F − 1) / (1 − m). At worst, r is one.

use cofit_core::{Estimate, VariantIndex};

use super::{Conditioning, Region, Signal, inflation};

/// A Z score that moves by fewer standard deviations than this changes no conclusion.
const MIN_SHIFT: f64 = 0.5;
/// The strength of a signal on which the scan itself is conditioned is unknown. At this call rate, one with a
/// chi-square of 2,500 moves an unlinked variant by [`MIN_SHIFT`] at worst.
pub(super) const MIN_CONDITION_CALL_RATE: f64 = 0.99;

impl Region {
    /// Returns whether the variant at this place is associated, but would not be without the shift that
    /// its linkage with the `given` variants leads one to expect.
    pub(super) fn is_unadjusted(&self, given: &Conditioning, at: usize, now: Estimate) -> bool {
        let excess = (inflation(now, self.unconditioned[at]) - 1.0).max(0.0);
        let of_one =
            |&variant: &VariantIndex| self.shift(variant, None, |call_rate| excess / call_rate);
        let shift: f64 = given.iter().map(of_one).sum();
        let log10p = -libm::log10(libm::erfc((now.chisq.sqrt() - shift).max(0.0) / 2f64.sqrt()));
        let threshold = self.thresholds.signal_log10p;
        shift >= MIN_SHIFT && now.log10p > threshold && log10p <= threshold
    }

    /// Returns whether missing calls of the others' leads can have moved a signal's lead or its set,
    /// whatever the linkage.
    pub(super) fn may_be_unadjusted(&self, signal: &Signal, all: &[Signal]) -> bool {
        let members = signal.credible_set.iter().map(|it| it.0).chain([signal.lead]);
        let inflations = members.filter_map(|member| {
            let at = self.place_of(member)?;
            Some(inflation(
                (*self.scans[&signal.given].estimates.get(at)?)?,
                self.unconditioned[at],
            ))
        });
        let largest = inflations.fold(1.0, f64::max);
        let of_one = |&variant: &VariantIndex| {
            let other = all.iter().find(|it| self.covariate_for(it.lead) == variant);
            self.shift(variant, other.and_then(|it| it.estimate), |_| largest)
        };
        signal.given.iter().map(of_one).sum::<f64>() >= MIN_SHIFT
    }

    /// Returns m r √(λ F) for a conditioning `variant`. Its strength is the greater of its unconditioned one
    /// and any `conditioned` one, and `linkage` gives r² F from its call rate.
    fn shift(
        &self,
        variant: VariantIndex,
        conditioned: Option<Estimate>,
        linkage: impl Fn(f64) -> f64,
    ) -> f64 {
        let Some(at) = self.place_of(variant) else { return 0.0 };
        let (call_rate, uncalled) = (self.call_rates[at], 1.0 - self.call_rates[at]);
        let chisq = self.unconditioned[at].chisq.max(conditioned.map_or(0.0, |it| it.chisq));
        // No variant can keep more than the uncalled people's whole part.
        ((uncalled * linkage(call_rate)).min(1.0) * uncalled * chisq / call_rate).sqrt()
    }
}
