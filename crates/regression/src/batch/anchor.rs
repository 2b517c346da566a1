//! Exact sums for a rare variant's last rounds, at the price of one visit to everybody.
//!
//! What the series leaves out changes very slowly with the point. So a site measures it once, and
//! adds it to the series for as long as the climb stays near. Each site does this by itself.

use cofit_core::{SecureSum, VariantIndex};

use super::fidelity::{Fidelity, ROUGH_REACH};
use super::rounds::Rounds;
use crate::linalg::{add_scaled, dot};
use crate::{Evaluation, NewtonPoint, Partials, SiteModel, Work, Workers};

/// The exact sums less the series, without and with Firth's terms, and where they were taken.
#[derive(Default)]
pub(super) struct Anchors([Option<(Vec<f64>, Evaluation)>; 2]);

pub(super) struct Request<'a> {
    pub variant: VariantIndex,
    pub point: NewtonPoint,
    pub fidelity: Fidelity,
    pub anchors: &'a mut Anchors,
}

enum Way {
    AsAsked,
    /// Take both the exact sums and the series.
    Measure,
    Correct,
}

/// This site's evaluations, each as exact as its request's fidelity says.
pub(super) async fn evaluate(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    requests: Vec<Request<'_>>,
) -> Vec<Evaluation> {
    let ways: Vec<Way> = requests.iter().map(|request| request.way(rounds.model)).collect();
    let mut points = Vec::with_capacity(requests.len());
    for (Request { variant, point, .. }, way) in requests.iter().zip(&ways) {
        let reaches: &[f64] = match way {
            Way::AsAsked => &[point.series_radius],
            Way::Measure => &[point.series_radius, ROUGH_REACH],
            Way::Correct => &[ROUGH_REACH],
        };
        points.extend(
            reaches
                .iter()
                .map(|&series_radius| (*variant, NewtonPoint { series_radius, ..point.clone() })),
        );
    }
    let unpack = |reply| if let Partials::Evaluations(all) = reply { Some(all) } else { None };
    let mut answers = rounds.ask(points, Work::Evaluate, unpack).await.into_iter();
    let mut answer = || answers.next().expect("the replies were checked");
    let settle = |(Request { point, anchors, .. }, way): (Request, Way)| {
        let (mut sums, anchor) = (answer(), &mut anchors.0[usize::from(point.hat_root.is_some())]);
        match (way, &*anchor) {
            (Way::Measure, _) => {
                let mut left_out = sums.clone();
                left_out.add_scaled(-1.0, &answer());
                *anchor = Some((point.coefficients, left_out));
            }
            (Way::Correct, Some((_, left_out))) => sums.add_scaled(1.0, left_out),
            _ => {}
        }
        sums
    };
    requests.into_iter().zip(ways).map(settle).collect()
}

impl Request<'_> {
    fn way(&self, model: &SiteModel) -> Way {
        // A bound on the size of a combination of the design's columns, for anybody.
        let largest = |coefficients: &[f64]| {
            let covariates = &coefficients[1..coefficients.len() - 1];
            (coefficients[0] * model.shape().constant).abs()
                + dot(covariates, covariates).sqrt() * model.null.leverage.longest
        };
        let departure = largest(&self.point.coefficients);
        // Well within the reach, a worker that used the series at the anchor still does.
        if !self.fidelity.is_exact()
            || !(self.point.series_radius..0.9 * ROUGH_REACH).contains(&departure)
        {
            return Way::AsAsked;
        }
        let is_near = |(at, _): &(Vec<f64>, Evaluation)| {
            let mut moved = self.point.coefficients.clone();
            add_scaled(&mut moved, -1.0, at);
            self.fidelity.allows_moving(departure, largest(&moved))
        };
        let anchor = &self.anchors.0[usize::from(self.point.hat_root.is_some())];
        if anchor.as_ref().is_some_and(is_near) { Way::Correct } else { Way::Measure }
    }
}
