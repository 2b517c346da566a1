//! Computes a site's partial likelihood where running totals would overflow or cancel.
//!
//! Each risk set is centred on its member with the largest hazard, and its covariance is accumulated by
//! West's (1979) weighted update, which subtracts nothing. Risk sets share the work on their common members
//! as in a segment tree, so each sample is added O(log T) times for T event times.

use std::ops::Range;

use cofit_core::RiskSets;

use crate::Evaluation;
use crate::linalg::{PackedTriangle, add_scaled};

/// Returns the negative log-likelihood at `predictor`, with the score and information of the `columns`.
pub(super) fn sums(
    sets: &RiskSets,
    columns: &[Vec<f64>],
    outcome: &[f64],
    predictor: &[f64],
) -> Evaluation {
    let mut events = vec![Vec::new(); sets.events.len()];
    for (sample, span) in sets.spans.iter().enumerate().filter(|it| outcome[it.0] == 1.0) {
        events[span.end as usize - 1].push(sample);
    }
    let (score, information) = (vec![0.0; columns.len()], PackedTriangle::zeros(columns.len()));
    let nobody =
        Members { anchor: None, others: 0.0, mean: score.clone(), covariance: information.clone() };
    let mut total = Evaluation { loss: 0.0, score, information };
    let (times, everybody) = (0..events.len() as u32, Vec::from_iter(0..outcome.len()));
    if !times.is_empty() {
        Cohort { sets, columns, predictor, events }.visit(times, &everybody, nobody, &mut total);
    }
    total
}

struct Cohort<'a> {
    sets: &'a RiskSets,
    columns: &'a [Vec<f64>],
    predictor: &'a [f64],
    /// The samples that have their event at each time.
    events: Vec<Vec<usize>>,
}

/// The moments of some members of a risk set, weighted by their hazards.
#[derive(Clone)]
struct Members {
    /// The sample with the largest hazard.
    anchor: Option<usize>,
    /// The other members' hazards together, as a multiple of the anchor's.
    others: f64,
    /// The columns' means, less the anchor's values.
    mean: Vec<f64>,
    covariance: PackedTriangle,
}

impl Cohort<'_> {
    /// Adds the terms of these `times` to `total`. Whoever is at risk at one of them is among the
    /// `candidates`, or is at risk at all of them and among the `members`.
    fn visit(
        &self,
        times: Range<u32>,
        candidates: &[usize],
        mut members: Members,
        total: &mut Evaluation,
    ) {
        let (mut partly, mut gaps) = (Vec::new(), vec![0.0; self.columns.len()]);
        for &sample in candidates {
            let Range { start, end } = self.sets.spans[sample];
            if start <= times.start && times.end <= end {
                self.add(sample, &mut members, &mut gaps);
            } else if start.max(times.start) < end.min(times.end) {
                partly.push(sample);
            }
        }
        if times.len() == 1 {
            return self.add_events(times.start as usize, &members, total);
        }
        let middle = times.start.midpoint(times.end);
        self.visit(times.start..middle, &partly, members.clone(), total);
        self.visit(middle..times.end, &partly, members, total);
    }

    /// Adds one sample to the `members`. `gaps` is working memory.
    fn add(&self, sample: usize, members: &mut Members, gaps: &mut [f64]) {
        let Some(anchor) = members.anchor else {
            members.anchor = Some(sample);
            return;
        };
        for ((gap, column), mean) in gaps.iter_mut().zip(self.columns).zip(&members.mean) {
            *gap = column[sample] - column[anchor] - mean;
        }
        let lead = self.predictor[sample] - self.predictor[anchor];
        let (ratio, so_far) = (libm::exp(-lead.abs()), 1.0 + members.others);
        let [old, new] = if lead > 0.0 { [so_far * ratio, 1.0] } else { [so_far, ratio] };
        let [old_share, new_share] = [old, new].map(|part| part / (old + new));
        if lead > 0.0 {
            (members.anchor, members.others) = (Some(sample), old);
            members.mean.iter_mut().zip(&*gaps).for_each(|(mean, gap)| *mean = -old_share * gap);
        } else {
            members.others += new;
            add_scaled(&mut members.mean, new_share, gaps);
        }
        let packed = members.covariance.packed_mut();
        for (row, gap) in gaps.iter().enumerate() {
            for (entry, other) in packed[row * (row + 1) / 2..].iter_mut().zip(&gaps[..=row]) {
                *entry = old_share * (*entry + new_share * gap * other);
            }
        }
    }

    /// Adds the terms of the events at one time, whose whole risk set are the `members`.
    fn add_events(&self, time: usize, members: &Members, total: &mut Evaluation) {
        let anchor = members.anchor.expect("those who have an event are at risk");
        for &sample in &self.events[time] {
            total.loss += libm::log1p(members.others);
            total.loss += self.predictor[anchor] - self.predictor[sample];
            for (at, column) in self.columns.iter().enumerate() {
                total.score[at] += column[sample] - column[anchor] - members.mean[at];
            }
        }
        let (information, events) = (total.information.packed_mut(), self.sets.events[time]);
        add_scaled(information, events, members.covariance.packed());
    }
}
