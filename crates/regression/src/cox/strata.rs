//! Finds the limit of a site's partial likelihood when a site covariate's coefficient is infinite.
//!
//! The likelihood is monotone along a direction in which no event's predictor falls behind that of anybody
//! at risk with it (Bryson and Johnson 1981). In the limit, an event is compared only with those whom the
//! direction moves equally far. So the limit is a Cox model with one stratum for each such group.
//!
//! The direction separates the differences between events and the people at risk with them, so the search
//! for logistic separation finds it. Nothing here leaves the site.

use cofit_core::{Columns, Family, RiskSets, SiteCovariate, SiteValues};

use super::profile_source::wait_if_wide;
use crate::leave_out_separated;
use crate::logistic::BOTH_CLASSES;

/// An event and somebody who is at risk at its time, as indices among the analysed samples.
struct Pair {
    samples: [usize; 2],
    /// Whether the second has an event at the same time.
    is_tied: bool,
}

/// Returns the risk sets of the limit. They are the plain ones if every coefficient is finite.
pub(super) fn limiting_sets(columns: &Columns) -> Option<RiskSets> {
    let sets = RiskSets::of(columns)?;
    let _turn = wait_if_wide(columns);
    let (covariates, outcome) = (site_covariates(columns), columns.of_analysed(&columns.outcome));
    if covariates.is_empty() {
        return Some(sets);
    }
    let pairs = pairs(&sets, &outcome);
    let mut differences = differences(&pairs, &covariates);
    drop(covariates);
    leave_out_separated(&mut differences);
    if !differences.has_separated_people {
        return Some(sets);
    }
    let linked = pairs.iter().zip(differences.analysed).filter(|it| it.1);
    Some(sets.stratified(&components(outcome.len(), linked.map(|it| it.0.samples)), &outcome))
}

/// Says for each analysed sample whether it is compared with somebody else, but in the limit with nobody.
/// The list is empty if the columns have no times.
pub(crate) fn isolated_samples(columns: &Columns) -> Vec<bool> {
    let companions = |sets: RiskSets| {
        let sizes = sets.sums_at_risk(std::iter::repeat(1.0));
        sets.sums_over_time(sizes.into_iter().map(|size| size - 1.0))
    };
    let [before, after] = [RiskSets::of(columns), limiting_sets(columns)]
        .map(|sets| sets.map(companions).unwrap_or_default());
    before.into_iter().zip(after).map(|(before, after)| before > 0.0 && after == 0.0).collect()
}

/// Returns the analysed samples' raw site covariates, with an indicator for each level but the first.
pub(super) fn site_covariates(columns: &Columns) -> Vec<Vec<f64>> {
    let mut all = Vec::new();
    for covariate in &columns.site_covariates {
        match &covariate.values {
            SiteValues::Absent => {}
            SiteValues::Numbers(values) => all.push(columns.of_analysed(values)),
            SiteValues::Levels(levels) => {
                all.extend((2..=levels.iter().copied().max().unwrap_or(0)).map(|level| {
                    let has_level = levels.iter().map(|&it| f64::from(it == level));
                    columns.of_analysed(&Vec::from_iter(has_level))
                }));
            }
        }
    }
    all
}

/// Returns enough pairs to order all the others by transitivity. Without delayed entry, each sample needs
/// only the last event for which it is at risk, since that one was at risk for the earlier ones.
fn pairs(sets: &RiskSets, outcome: &[f64]) -> Vec<Pair> {
    let spans = || sets.spans.iter().map(|span| (span.start as usize, span.end as usize));
    // For each time, these are one of its events, and the first time from which all events precede that one.
    let (mut event, mut reach) = (vec![0; sets.events.len()], Vec::from_iter(0..sets.events.len()));
    for (sample, (start, end)) in spans().enumerate().filter(|it| outcome[it.0] == 1.0) {
        (event[end - 1], reach[end - 1]) = (sample, reach[end - 1].min(start));
    }
    for time in 0..reach.len() {
        let mut earliest = time;
        while earliest > reach[time] {
            earliest = reach[earliest - 1];
        }
        reach[time] = earliest;
    }
    let mut pairs = Vec::new();
    for (sample, (start, mut end)) in spans().enumerate() {
        if outcome[sample] == 1.0 {
            end -= 1;
            let tie = Pair { samples: [event[end], sample], is_tied: true };
            pairs.extend((event[end] != sample).then_some(tie));
        }
        while end > start {
            pairs.push(Pair { samples: [event[end - 1], sample], is_tied: false });
            end = reach[end - 1];
        }
    }
    pairs
}

/// Returns a logistic model that separates the same `pairs`. Every other pair is reversed and made a control,
/// which balances the classes. A last row of zeros that is in both classes pins the intercept.
fn differences(pairs: &[Pair], covariates: &[Vec<f64>]) -> Columns {
    let signed = || pairs.iter().zip([1.0, -1.0].into_iter().cycle());
    let covariate = |values: &Vec<f64>| {
        let gap = |Pair { samples: [event, other], .. }: &Pair| values[*event] - values[*other];
        let gaps = signed().map(|(pair, sign)| sign * gap(pair)).chain([0.0]);
        SiteCovariate { name: String::new(), values: SiteValues::Numbers(gaps.collect()) }
    };
    let class = |(pair, sign): (&Pair, f64)| match pair.is_tied {
        true => BOTH_CLASSES,
        false => f64::from(sign > 0.0),
    };
    Columns {
        family: Family::Logistic,
        site_intercepts: true,
        analysed: vec![true; pairs.len() + 1],
        outcome: signed().map(class).chain([BOTH_CLASSES]).collect(),
        site_covariates: covariates.iter().map(covariate).collect(),
        ..Columns::default()
    }
}

/// Labels the connected components of a graph on `count` samples, by union-find with path halving.
fn components(count: usize, edges: impl Iterator<Item = [usize; 2]>) -> Vec<usize> {
    fn root(parents: &mut [usize], mut at: usize) -> usize {
        while parents[at] != at {
            parents[at] = parents[parents[at]];
            at = parents[at];
        }
        at
    }
    let mut parents = Vec::from_iter(0..count);
    for edge in edges {
        let [first, second] = edge.map(|end| root(&mut parents, end));
        parents[second] = first;
    }
    (0..count).map(|at| root(&mut parents, at)).collect()
}
