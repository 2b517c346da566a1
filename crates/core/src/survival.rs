//! What a Cox model adds to an analysis and to its columns: the times, and who is at risk when.

use std::ops::Range;

use crate::{Analysis, Columns, Covariate, Expression, Family, Firth, are_tied};

/// The keys of the exit and the entry times in [`Columns::offsets`]. No chromosome has these numbers.
/// Plans pin the columns' bytes, so a new field would invalidate the plans of earlier releases.
const TIME_KEYS: [u8; 2] = [254, 255];

impl Analysis {
    /// Returns whether the variants are fitted by Cox regression.
    pub fn is_cox(&self) -> bool {
        self.options.time.is_some()
    }

    /// Returns a Cox model's column of exit times, and then any of entry times.
    pub fn time_columns(&self) -> impl Iterator<Item = &String> {
        self.options.time.iter().chain(&self.options.entry)
    }

    /// Checks that a Cox model has no option that it cannot be combined with.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst that names the option.
    pub fn check_cox(&self) -> Result<(), String> {
        let Some(time) = self.time_columns().next() else { return Ok(()) };
        let unsupported = [
            ("--firth", self.firth != Firth::Off),
            ("--offsets", self.offsets.is_some()),
            ("--polygenic", self.options.polygenic),
            ("--heterogeneity", self.options.heterogeneity),
            ("--rint-residuals", self.options.rint_residuals),
        ];
        let is_column =
            |text: &String| matches!(Expression::parse(text), Ok(Expression::Column(_)));
        if !self.is_cox() || self.family != Some(Family::Logistic) {
            Err("Cox regression needs both --model cox and --time".into())
        } else if let Some((option, _)) = unsupported.iter().find(|(_, is_set)| *is_set) {
            Err(format!("--model cox cannot be combined with {option}: leave that out"))
        } else if !self.time_columns().all(is_column) {
            Err("--time and --entry each take a column's name, and no expression".into())
        } else if self.options.entry.as_ref() == Some(time) {
            Err("--time and --entry name the same column, so nobody would be at risk".into())
        } else if self.segments.iter().any(|segment| TIME_KEYS.contains(&segment.chromosome)) {
            Err("the request names a chromosome that does not exist".into())
        } else {
            Ok(())
        }
    }
}

impl Columns {
    /// Stores the values of [`Analysis::time_columns`].
    pub fn set_follow_up(&mut self, times: Vec<Covariate>) {
        self.offsets.extend(TIME_KEYS.into_iter().zip(times));
    }

    /// Returns whether these are the columns of a Cox model.
    pub fn has_times(&self) -> bool {
        self.offsets.contains_key(&TIME_KEYS[0])
    }
}

/// Who is at risk at each of one site's distinct event times. A person is at risk after their entry, up to
/// and including their exit.
#[derive(Clone)]
pub struct RiskSets {
    /// The number of events at each time, from the earliest.
    pub events: Vec<f64>,
    /// For each analysed sample, the indices of the times at which it is at risk.
    pub spans: Vec<Range<u32>>,
}

impl RiskSets {
    /// Returns the risk sets of the analysed samples, if the columns have times.
    pub fn of(columns: &Columns) -> Option<Self> {
        let [exit, entry] = TIME_KEYS.map(|key| columns.offsets.get(&key));
        Some(Self::new(&columns.analysed, &columns.outcome, exit?, entry))
    }

    /// Removes from `analysed` everybody who lacks a time, or is at risk at no event's time.
    pub fn keep_those_at_risk(
        analysed: &mut [bool],
        outcome: &[f64],
        exit: &Covariate,
        entry: Option<&Covariate>,
    ) {
        let Self { spans, events, .. } = Self::new(analysed, outcome, exit, entry);
        let samples = analysed.iter_mut().enumerate().filter(|(_, is)| **is);
        for ((sample, is), span) in samples.zip(spans) {
            // A site without events keeps its people, who count in N although they have no weight.
            *is = !span.is_empty() || events.is_empty() && follow_up(sample, exit, entry).is_some();
        }
    }

    fn new(
        analysed: &[bool],
        outcome: &[f64],
        exit: &Covariate,
        entry: Option<&Covariate>,
    ) -> Self {
        let samples = || (0..analysed.len()).filter(|&sample| analysed[sample]);
        let interval = |sample: usize| follow_up(sample, exit, entry);
        let with_event = samples().filter(|&sample| outcome[sample] == 1.0);
        let mut times = Vec::from_iter(with_event.filter_map(interval).map(|(_, exit)| exit));
        times.sort_unstable_by(f64::total_cmp);
        let ties = times.chunk_by(|a, b| are_tied(*a, *b));
        let (events, times): (Vec<f64>, Vec<f64>) =
            ties.map(|tied| (tied.len() as f64, tied[0])).unzip();
        let after = |time: f64| {
            times.partition_point(|&other| other < time || are_tied(other, time)) as u32
        };
        let span =
            |sample| interval(sample).map_or(0..0, |(entry, exit)| after(entry)..after(exit));
        Self { events, spans: samples().map(span).collect() }
    }

    /// Returns the risk sets with a baseline hazard for each of the samples' `strata`. One stratum's times
    /// follow another's.
    pub fn stratified(&self, strata: &[usize], outcome: &[f64]) -> Self {
        let samples = || strata.iter().copied().zip(&self.spans);
        let with_event = samples().zip(outcome).filter(|it| *it.1 == 1.0);
        let mut times = Vec::from_iter(with_event.map(|((stratum, it), _)| (stratum, it.end - 1)));
        times.sort_unstable();
        let events = times.chunk_by(|a, b| a == b).map(|tied| tied.len() as f64).collect();
        times.dedup();
        let index = |time| times.partition_point(|&other| other < time) as u32;
        let spans = samples().map(|(it, span)| index((it, span.start))..index((it, span.end)));
        Self { events, spans: spans.collect() }
    }

    /// Groups the samples that are ever at risk into periods that nobody's follow-up links.
    pub fn periods(&self) -> Vec<Vec<usize>> {
        let mut order = Vec::from_iter(self.spans.iter().zip(0..).filter(|it| !it.0.is_empty()));
        order.sort_by_key(|(span, _)| span.start);
        let (mut periods, mut end) = (Vec::<Vec<usize>>::new(), 0);
        for (span, sample) in order {
            match periods.last_mut().filter(|_| span.start < end) {
                Some(period) => period.push(sample),
                None => periods.push(vec![sample]),
            }
            end = end.max(span.end);
        }
        periods
    }

    /// Returns, for each time, the sum of the `values` of the samples at risk.
    pub fn sums_at_risk(&self, values: impl IntoIterator<Item = f64>) -> Vec<f64> {
        let mut sums = vec![0.0; self.events.len() + 1];
        for (span, value) in self.spans.iter().zip(values) {
            sums[span.end as usize] += value;
            sums[span.start as usize] -= value;
        }
        // Going back in time, nothing is subtracted unless somebody enters late.
        (1..self.events.len()).rev().for_each(|time| sums[time] += sums[time + 1]);
        sums.remove(0);
        sums
    }

    /// Returns, for each sample, the sum of the `values` of the times at which it is at risk.
    pub fn sums_over_time(&self, values: impl IntoIterator<Item = f64>) -> Vec<f64> {
        let mut before = vec![0.0];
        values.into_iter().for_each(|value| before.push(before[before.len() - 1] + value));
        self.spans.iter().map(|it| before[it.end as usize] - before[it.start as usize]).collect()
    }

    /// Returns each sample's Nelson-Aalen cumulative hazard, or zero if it is not `analysed`.
    /// Those must be the samples that gave the risk sets.
    pub fn cumulative_hazards(&self, analysed: &[bool]) -> Vec<f64> {
        let at_risk = self.sums_at_risk(std::iter::repeat(1.0));
        let hazards = self.sums_over_time(self.events.iter().zip(at_risk).map(|(d, n)| d / n));
        let mut all = vec![0.0; analysed.len()];
        let places = all.iter_mut().zip(analysed).filter(|(_, is)| **is);
        places.zip(hazards).for_each(|((place, _), hazard)| *place = hazard);
        all
    }
}

/// Returns the times at which a sample's follow-up starts and ends, unless it has none.
fn follow_up(sample: usize, exit: &Covariate, entry: Option<&Covariate>) -> Option<(f64, f64)> {
    let entry = entry.map_or(f64::NEG_INFINITY, |entry| entry.values[sample]);
    Some((entry, exit.values[sample]))
        .filter(|&(entry, exit)| entry < exit && !are_tied(entry, exit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn people_are_at_risk_after_their_entry_and_until_their_exit() {
        let named = |values: [f64; 7]| Covariate { name: String::new(), values: values.into() };
        let entry = named([0.0, 0.0, 2.0, 0.0, 2.0, 3.0, 0.0]);
        let exit = named([2.0, 2.0, 5.0, 5.0, 4.0, 3.0, f64::NAN]);
        let (mut analysed, outcome) = (vec![true; 7], vec![1.0, 1.0, 1.0, 0.0, 0.0, 1.0, 1.0]);
        RiskSets::keep_those_at_risk(&mut analysed, &outcome, &exit, Some(&entry));
        assert_eq!(analysed, [true, true, true, true, false, false, false]);

        let mut columns = Columns { analysed, outcome, ..Columns::default() };
        columns.set_follow_up(vec![exit, entry]);
        columns.restore_invariants();
        let sets = RiskSets::of(&columns).unwrap();
        assert_eq!(
            (&sets.events[..], &sets.spans[..]),
            (&[2.0, 1.0][..], &[0..1, 0..1, 1..2, 0..2][..])
        );
        let hazards = sets.cumulative_hazards(&columns.analysed);
        let sixths = hazards.into_iter().map(|it| (6.0 * it).round());
        assert_eq!(Vec::from_iter(sixths), [4.0, 4.0, 3.0, 7.0, 0.0, 0.0, 0.0]);
    }

    #[test]
    fn rounding_does_not_order_equal_times() {
        let named = |values: [f64; 3]| Covariate { name: String::new(), values: values.into() };
        let (entry, exit) = (named([0.0, 0.0, 0.3]), named([0.3, 0.1 + 0.2, 1.0]));
        let sets = RiskSets::new(&[true; 3], &[1.0; 3], &exit, Some(&entry));
        assert_eq!(sets.events, [2.0, 1.0]);
        assert_eq!(sets.spans, [0..1, 0..1, 1..2]);
    }
}
