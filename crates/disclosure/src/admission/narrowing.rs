//! Rules 1 and 2 again, over only some of the sites: those whose files hold a variant, or a group
//! whose sum a later scan might expose.

use cofit_study::SecureSum;

use super::inquiry::Inquiry;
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

/// Answers each question, counts first. Those about one case should be next to each other.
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
    let sent: Vec<Matrix> = open.iter().map(contribution).collect();
    let words = sent.iter().flat_map(Matrix::triangle).map(|x| (x.clamp(-2.0, 2.0) * ONE) as i64);
    let totals = sum.words(words.collect()).await;
    let mut totals = totals.into_iter().map(|word| word as f64 / ONE);

    let mut objections = Vec::new();
    let mut loaded = None;
    for (&at, sent) in open.iter().zip(&sent) {
        let total = Matrix::from_triangle(sent.rows(), &mut totals);
        let Question { examined, inside, .. } = questions[at];
        objections.push(u64::from(inside && objects(inquiry, examined, sent, &total, &mut loaded)));
        tokio::task::yield_now().await;
    }
    for (at, objections) in open.into_iter().zip(inquiry.count(objections, 1, sum).await?) {
        safe[at] = objections == 0;
    }
    Ok(safe)
}

/// `loaded` keeps the last case's rows for the next question.
fn objects<'a>(
    inquiry: &mut Inquiry<'_>,
    examined: &'a Examined,
    sent: &Matrix,
    total: &Matrix,
    loaded: &mut Option<(&'a Examined, Span)>,
) -> bool {
    let limits = inquiry.limits.narrowed();
    let basis = eliminate(total, &vec![1.0; total.rows()], ABSENT, Order::LargestFirst).basis;
    let view = View::new(examined.view.own.clone(), sent, total).in_basis(&basis);
    if view.shares_too_much(&limits) {
        return true;
    }
    let basis = view.sharpen(&basis);
    // 1.25 allows for the blur in the basis that the leverage was found in.
    if limits.leverage >= 1.0 || examined.leverage * 1.25 * basis.stretch() <= limits.leverage {
        return false;
    }
    loaded.take_if(|(of, _)| !std::ptr::eq(*of, examined));
    let (_, span) = loaded.get_or_insert_with(|| (examined, inquiry.span(&examined.case)));
    span.leverage(&examined.basis.times(&basis), &examined.reaches, limits.leverage)
        > limits.leverage
}
