//! DisclosureThresholds 1 and 2 again, over only some of the sites: those whose files hold a variant, or a group
//! whose sum a later scan might expose.

use cofit_core::SecureSum;

use super::inquiry::Inquiry;
use super::limits::Limits;
use super::parallel::{map, map_spans};
use super::weights::{Examined, View, blur_evenly};
use crate::Refusal;
use crate::geometry::{Matrix, Order, Span, eliminate};

/// In an orthonormal basis no entry is much above 1, so words will do.
const ONE: f64 = (1u64 << 52) as f64;
/// A direction with less than this of its weight at the chosen sites has none there.
pub(super) const ABSENT: f64 = 1e-7;

/// Whether a case is still safe over some of its sites.
pub(super) struct Question<'a> {
    pub examined: &'a Examined,
    /// Numbers the set of sites, to give each question its own noise.
    pub subset: usize,
    /// Whether this site is in the set.
    pub inside: bool,
    /// This site's people in the case's difference.
    pub people: u64,
}

/// Answers each question, counts first.
pub(super) async fn is_safe(
    inquiry: &mut Inquiry<'_>,
    topic: &str,
    questions: &[Question<'_>],
    sum: &mut impl SecureSum,
) -> Result<Vec<bool>, Refusal> {
    let limits = inquiry.limits.narrowed();
    let mine = questions.iter().flat_map(|q| limits.counted(if q.inside { q.people } else { 0 }));
    let counts = inquiry.count(mine.collect(), limits.people, sum).await?;
    let mut safe: Vec<_> =
        counts.as_chunks().0.iter().map(|&n| limits.allows_difference(n)).collect();
    let open: Vec<usize> = (0..safe.len()).filter(|&at| safe[at]).collect();
    if open.is_empty() || !limits.weighs_columns() {
        return Ok(safe);
    }

    let contribution = |&at: &usize| {
        let Question { examined: Examined { case, view, .. }, subset, inside, .. } = &questions[at];
        match inside {
            true => blur_evenly(&view.own, inquiry.seed(case, topic, *subset)),
            false => Matrix::zeros(view.own.rows(), view.own.rows()),
        }
    };
    let sent: Vec<Matrix> = map(&open, contribution);
    let words = sent.iter().flat_map(Matrix::triangle).map(|x| (x.clamp(-2.0, 2.0) * ONE) as i64);
    let totals = sum.sum_i64(words.collect()).await;
    let mut totals = totals.into_iter().map(|word| word as f64 / ONE);

    let mut total_of = |sent: &Matrix| Matrix::from_triangle(sent.rows(), &mut totals);
    let sums: Vec<_> =
        open.iter().zip(&sent).map(|(&at, sent)| (&questions[at], sent, total_of(sent))).collect();
    let findings = map(&sums, |(question, sent, total)| assess(question, sent, total, &limits));

    let in_doubt =
        sums.iter().zip(&findings).filter_map(|((question, ..), finding)| match finding {
            Finding::InDoubt(basis) => Some((question.examined, basis)),
            _ => None,
        });
    let in_doubt: Vec<_> = in_doubt.collect();
    let measure = |cases: &[(&Examined, &Matrix)], spans: &[Span]| {
        let cases = cases.iter().zip(spans);
        cases
            .map(|((one, basis), span)| span.leverage(basis, &one.outline, limits.leverage))
            .collect()
    };
    let mut exact = map_spans(inquiry, &in_doubt, |(one, _)| &one.case, measure).await.into_iter();
    let objects = |finding: &Finding| match finding {
        Finding::Safe => false,
        Finding::Unsafe => true,
        Finding::InDoubt(_) => exact.next().is_none_or(|leverage| leverage > limits.leverage),
    };
    let objections = findings.iter().map(objects).map(u64::from).collect();
    for (at, objections) in open.into_iter().zip(inquiry.count(objections, 1, sum).await?) {
        safe[at] = objections == 0;
    }
    Ok(safe)
}

/// What a site can tell without reading its people again.
enum Finding {
    Safe,
    Unsafe,
    /// It depends on the leverage in this orthonormal basis.
    InDoubt(Matrix),
}

fn assess(question: &Question, sent: &Matrix, total: &Matrix, limits: &Limits) -> Finding {
    let Question { examined, inside: true, .. } = question else { return Finding::Safe };
    let basis = eliminate(total, &vec![1.0; total.rows()], ABSENT, Order::LargestFirst).basis;
    let view = View::new(examined.view.own.clone(), sent, total).in_basis(&basis);
    if view.shares_too_much(limits) {
        return Finding::Unsafe;
    }
    let basis = view.sharpen(&basis);
    // 1.25 allows for the blur in the basis that the leverage was found in.
    if limits.leverage >= 1.0 || examined.leverage * 1.25 * basis.stretch() <= limits.leverage {
        return Finding::Safe;
    }
    let basis = examined.basis.times(&basis);
    match examined.outline.leverage(&basis, limits.leverage) {
        Some(_) => Finding::Safe,
        None => Finding::InDoubt(basis),
    }
}
