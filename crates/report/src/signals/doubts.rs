//! Gives a region's signals their flags, and says in words what those stand for.

use std::collections::BTreeSet;

use cofit_core::VariantIndex;

use super::flags::may_lose_by_missing_calls;
use super::{Flag, Region, Scan, Signal};

/// A variant that is called in a smaller share of the people can lose to a proxy that has more calls.
const MIN_CALL_RATE: f64 = 0.9;

impl Region {
    /// Adds to each of the region's `signals` its flags, and the variants that its set lacks.
    pub(super) fn with_flags(&self, mut signals: Vec<Signal>) -> Vec<Signal> {
        let doubts = self.doubts(&signals);
        for signal in &mut signals {
            if !signal.credible_set.is_empty() {
                let scan = &self.scans[&signal.given];
                signal.lacking.extend(self.short_of_calls(scan));
                signal.credible_set.iter().for_each(|it| _ = signal.lacking.remove(&it.0));
                signal.lacking.extend(scan.without_row.iter().map(|&it| (it, Flag::NoStepRow)));
                signal.lacking.extend(scan.passed_over.iter().map(|&it| (it, Flag::Unadjusted)));
            }
            signal.lacking.extend(self.gaps.iter().copied());
            signal.flags.extend(signal.lacking.values());
            signal.flags.extend(doubts.iter().map(|it| it.0));
        }
        signals
    }

    /// Says what a reader of the region's `signals` should know, in phrases that follow "locus 3".
    pub fn caveats(
        &self,
        signals: &[Signal],
        name: impl Fn(VariantIndex) -> String,
    ) -> Vec<String> {
        let has_set = signals.iter().any(|signal| !signal.credible_set.is_empty());
        let lacking = BTreeSet::from_iter(signals.iter().flat_map(|signal| &signal.lacking));
        let gaps: [(&[Flag], _); 3] = [
            (&[Flag::Withheld], "has withheld variants, of which no set can hold any"),
            (
                &[Flag::NoEstimate, Flag::LeftOut],
                "has variants that the scan left out or could not fit, which no set can hold",
            ),
            (
                &[Flag::FewCalls],
                "has variants that a set may lack only because of their missing calls",
            ),
        ];
        let gaps = gaps.into_iter().filter_map(|(flags, what)| {
            let count = lacking.iter().filter(|it| flags.contains(it.1)).count();
            (count > 0 && has_set).then(|| format!("{what} ({count})"))
        });
        let doubts = self.doubts(signals).into_iter().filter(|it| it.0 != Flag::Substituted);
        let substitutes = self.substitutes.iter().map(|(&lead, &earlier)| {
            let (lead, earlier) = (name(lead), name(earlier));
            format!("is conditioned on {earlier} in place of {lead}, as too few people differ")
        });
        doubts.map(|it| it.1).chain(gaps).chain(substitutes).collect()
    }

    /// Returns the flags that all of a region's `signals` have apart from its gaps, each with its phrase.
    fn doubts(&self, signals: &[Signal]) -> Vec<(Flag, String)> {
        let obstacles = BTreeSet::from_iter(self.scans.values().filter_map(|it| it.obstacle));
        let mut rows = self.unconditioned.iter().zip(&self.call_rates);
        let is_unadjusted = self.has_uncalled_condition
            || self.scans.values().any(|it| !it.passed_over.is_empty())
            || signals.iter().any(|it| self.may_be_unadjusted(it, signals));
        let doubts = [
            (self.is_mhc, Flag::Mhc, "is in the MHC, so it has only its lead"),
            (
                self.scans.values().any(|it| !it.without_row.is_empty()),
                Flag::NoStepRow,
                "was searched without some variants, which a conditional scan withheld or could not \
                 fit, so a proxy may stand for one of them",
            ),
            (
                is_unadjusted,
                Flag::Unadjusted,
                "is conditioned on a variant that some people lack, so linked variants keep part of \
                 its signal, and a further signal may be false or missed",
            ),
            (
                self.cohorts.len() > 1,
                Flag::OtherPeople,
                "was conditioned in other people than the scan analysed, without those whose case \
                 status its leads predict exactly",
            ),
            (
                self.is_on_later_data,
                Flag::LaterData,
                "was searched in the sites' present data, which have fewer people than the scan",
            ),
            (
                !self.is_mhc && signals.len() == self.thresholds.max_signals,
                Flag::ManySignals,
                "may have more signals than are sought",
            ),
            (
                rows.any(|(it, &rate)| {
                    it.log10p >= self.thresholds.locus_log10p && rate < MIN_CALL_RATE
                }),
                Flag::FewCalls,
                "has a significant variant that is called in under 90% of the people, so its \
                 signals and sets may mislead",
            ),
            (
                !self.substitutes.is_empty(),
                Flag::Substituted,
                "is conditioned on a lead's near copy",
            ),
        ];
        let unfinished =
            obstacles.iter().map(|why| (Flag::Unfinished, format!("is unfinished, because {why}")));
        unfinished.chain(doubts.iter().filter(|it| it.0).map(|it| (it.1, it.2.into()))).collect()
    }

    /// Returns the variants that the set from `scan` might hold if they were called in everybody.
    fn short_of_calls(&self, scan: &Scan) -> Vec<(VariantIndex, Flag)> {
        let top = scan.estimates.iter().flatten().map(|it| it.chisq).fold(0.0, f64::max);
        let rows = self.variants.iter().zip(&scan.estimates).zip(&self.call_rates);
        let short = rows.filter(|&((_, estimate), &rate)| {
            estimate.is_some_and(|it| may_lose_by_missing_calls(it.chisq, rate, top))
        });
        short.map(|((&variant, _), _)| (variant, Flag::FewCalls)).collect()
    }
}
