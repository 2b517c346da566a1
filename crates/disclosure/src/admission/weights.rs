//! Rule 2: how much of its weight a combination of columns can put on one site, or one person.
//!
//! The sites add their blurred Gram matrices. Each then takes out its own blur, and judges its
//! own share and its own people's leverage. Only yes or no leaves it.

use std::sync::Arc;

use cofit_core::{Digest, SecureSum};

use super::exposure::with_veil;
use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::parallel::{map, map_spans};
use crate::geometry::{Matrix, Order, Outline, Span, blur, eliminate, is_positive, noise};

/// Below this part of a column, the rounding of a Gram matrix starts to matter.
const FAINT: f64 = 1e-8;
/// What is left of a faint column is magnified this much, and measured again from the people.
const MAGNIFIED: f64 = 1e6;
/// Then this is the rounding of the values themselves: 1e-11 of the column's length.
const NOTHING: f64 = 1e-10;
/// A little under where the fit drops a covariate, so that all that it keeps is examined.
const COLLINEAR: f64 = 0.5e-10;
/// A leverage that is known to be below this is not worked out.
const NEGLIGIBLE: f64 = 0.05;

pub(super) struct Examined {
    pub case: Case,
    /// The blurred total over the case's own columns. The same at all sites.
    pub total: Matrix,
    pub scale: Vec<f64>,
    /// Combinations that are orthonormal in that total. The same at all sites.
    pub basis: Matrix,
    /// This site's view, in that basis.
    pub view: View,
    /// The view with an absent group's weight added, if one veils the earlier scan of a pair.
    veiled: Option<View>,
    pub outline: Outline,
    /// At least the largest leverage at this site.
    pub leverage: f64,
}

#[derive(Clone)]
pub(super) struct View {
    pub own: Matrix,
    /// This site's exact part and the others' blurred ones.
    pub pooled: Matrix,
}

impl View {
    pub fn new(own: Matrix, sent: &Matrix, total: &Matrix) -> Self {
        Self { pooled: total.plus(-1.0, sent).plus(1.0, &own), own }
    }

    pub fn in_basis(&self, basis: &Matrix) -> Self {
        Self { own: self.own.in_basis(basis), pooled: self.pooled.in_basis(basis) }
    }

    pub fn shares_too_much(&self, limits: &Limits) -> bool {
        limits.share < 1.0 && !is_positive(&self.pooled.plus(-1.0 / limits.share, &self.own))
    }

    /// Corrects a basis for this site's own blur.
    pub fn sharpen(&self, basis: &Matrix) -> Matrix {
        let ones = vec![1.0; self.pooled.rows()];
        basis.times(&eliminate(&self.pooled, &ones, 0.0, Order::AsGiven).basis)
    }
}

impl Examined {
    pub fn singles_out_a_person(&self, limits: &Limits) -> bool {
        limits.leverage < 1.0 && self.leverage > limits.leverage
    }

    pub fn singles_out_this_site(&self, limits: &Limits) -> bool {
        self.view.shares_too_much(limits)
            && self.veiled.as_ref().is_none_or(|view| view.shares_too_much(limits))
    }
}

/// Gives the new scan's columns a common centre, and marks the collinear covariates.
pub(super) async fn settle_columns(inquiry: &mut Inquiry<'_>, sum: &mut impl SecureSum) {
    if !inquiry.limits.weighs_columns() {
        return;
    }
    // Any centre will do, and exact means of two nearly equal sets would give away a person.
    let people = inquiry.part.analysed.count() as f64;
    let mut noise = noise(inquiry.seed(&Case::Alone, "centres", 0));
    let weight = people * (1.0 + noise.next().unwrap_or(0.0) / 20.0);
    let analysed = inquiry.part.analysed.to_vec();
    let mine = inquiry.part.columns.iter().zip(noise).map(|(column, noise)| {
        let varies = analysed.iter().any(|&at| column.values.by_place[at as usize] != column.mean);
        weight * (column.mean + if varies { column.unit * noise / 10.0 } else { 0.0 })
    });
    let totals = sum.sum_f64(mine.chain([weight]).map(finite).collect()).await;
    let weight = totals.last().copied().filter(|&weight| weight > 0.0).unwrap_or(1.0);
    for (column, total) in inquiry.record.columns.iter_mut().zip(totals) {
        column.centre = total / weight;
    }

    measure_alone(inquiry);
    let (own, _) = Span::grams(&[inquiry.span(&Case::Alone)]).remove(0);
    let sent = blur(&own, &own.diagonal(), inquiry.seed(&Case::Alone, "gram", 0));
    let total = add(&[sent], sum).await.remove(0);
    let pivots = eliminate(&total, &total.diagonal(), COLLINEAR, Order::AsGiven).pivots;
    let covariates = inquiry.record.columns.len() - 1;
    for (k, column) in inquiry.record.columns[..covariates].iter_mut().enumerate() {
        column.used = pivots.contains(&(1 + k));
    }
    if inquiry.record.columns.iter().any(|column| !column.used) {
        measure_alone(inquiry);
    }
}

fn measure_alone(inquiry: &mut Inquiry<'_>) {
    let span = Span { whole: None, ..inquiry.span(&Case::Alone) };
    inquiry.moments = Span::moments(&[span]).remove(0).pop().map(Arc::new);
}

/// Works out this site's view of each case, in one round, or two if some columns nearly cancel.
pub(super) async fn examine(
    inquiry: &mut Inquiry<'_>,
    cases: &[Case],
    sum: &mut impl SecureSum,
) -> Vec<Examined> {
    let seeded: Vec<_> = cases.iter().map(|case| (case, inquiry.seed(case, "gram", 0))).collect();
    let measure = |cases: &[(&Case, Digest)], spans: &[Span]| {
        let finish = |(((_, seed), span), (own, outline)): ((&(_, Digest), &Span), (Matrix, _))| {
            let sent = blur(&own, &Span::scale(&span.partners, &own), *seed);
            (sent, (own, outline, span.partners.clone()))
        };
        cases.iter().zip(spans).zip(Span::grams(spans)).map(finish).collect()
    };
    let measured = map_spans(inquiry, &seeded, |(case, _)| case, measure).await;
    let (sent, locals): (Vec<_>, Vec<_>) = measured.into_iter().unzip();
    let totals = add(&sent, sum).await;

    let views = map(&Vec::from_iter(0..cases.len()), |&at| {
        let (total, (own, _, partners)) = (&totals[at], &locals[at]);
        let scale = Span::scale(partners, total);
        let (basis, is_faint) = first_basis(total, &scale);
        (View::new(own.clone(), &sent[at], total).in_basis(&basis), scale, basis, is_faint)
    });
    let (mut examined, mut faint) = (Vec::new(), Vec::new());
    for (at, ((total, local), found)) in totals.into_iter().zip(locals).zip(views).enumerate() {
        let ((own, outline, partners), (view, scale, basis, is_faint)) = (local, found);
        faint.extend(is_faint.then_some(at));
        let case = cases[at].clone();
        let veiled = inquiry
            .has_veil(&case)
            .then(|| view_of(own, &sent[at], &with_veil(&total, &partners), &scale))
            .flatten();
        examined.push(Examined { case, total, scale, basis, view, veiled, outline, leverage: 0.0 });
    }
    if !faint.is_empty() {
        magnify(inquiry, &mut examined, &faint, sum).await;
    }
    if inquiry.limits.leverage < 1.0 {
        find_leverages(inquiry, &mut examined).await;
    }
    examined
}

/// `None` if some column is too faint to be judged without [`magnify`].
fn view_of(own: Matrix, sent: &Matrix, total: &Matrix, scale: &[f64]) -> Option<View> {
    let (basis, is_faint) = first_basis(total, scale);
    (!is_faint).then(|| View::new(own, sent, total).in_basis(&basis))
}

/// Reads a case's people again only where its outline leaves a doubt.
async fn find_leverages(inquiry: &mut Inquiry<'_>, examined: &mut [Examined]) {
    let negligible = NEGLIGIBLE.min(inquiry.limits.leverage);
    let bounds = map(examined, |one| {
        let basis = one.view.sharpen(&one.basis);
        one.outline.leverage(&basis, negligible).ok_or(basis)
    });
    let in_doubt =
        examined.iter().zip(&bounds).filter_map(|(one, b)| Some((one, b.as_ref().err()?)));
    let in_doubt: Vec<_> = in_doubt.collect();
    let measure = |cases: &[(&Examined, &Matrix)], spans: &[Span]| {
        let cases = cases.iter().zip(spans);
        cases.map(|((one, basis), span)| span.leverage(basis, &one.outline, negligible)).collect()
    };
    let mut exact = map_spans(inquiry, &in_doubt, |(one, _)| &one.case, measure).await.into_iter();
    for (one, bound) in examined.iter_mut().zip(bounds) {
        one.leverage = bound.ok().or_else(|| exact.next()).expect("each doubt was settled");
    }
}

/// An orthonormal basis, then what is left of each faint column, magnified; and whether any was.
fn first_basis(total: &Matrix, scale: &[f64]) -> (Matrix, bool) {
    let found = eliminate(total, scale, FAINT, Order::LargestFirst);
    let mut basis = found.basis;
    // A column that every site has as exactly zero is the usual case of equal columns.
    for j in (0..total.rows()).filter(|&j| !found.pivots.contains(&j) && total[(j, j)] > 0.0) {
        let factor = MAGNIFIED / scale[j].sqrt();
        basis.push_column(
            &found.remainders.column(j).iter().map(|c| c * factor).collect::<Vec<_>>(),
        );
    }
    let is_faint = basis.columns() > found.pivots.len();
    (basis, is_faint)
}

/// Tells columns that cancel from those that differ in one person's last digits, which the sums
/// of a scan are exact enough to show.
async fn magnify(
    inquiry: &mut Inquiry<'_>,
    examined: &mut [Examined],
    faint: &[usize],
    sum: &mut impl SecureSum,
) {
    let seeded = |&at: &usize| (&examined[at], inquiry.seed(&examined[at].case, "magnified", 0));
    let seeded: Vec<_> = faint.iter().map(seeded).collect();
    let measure = |cases: &[(&Examined, Digest)], spans: &[Span]| {
        let measure = |((one, seed), span): (&(&Examined, Digest), &Span)| {
            let own = span.gram_in(&one.basis);
            (blur_evenly(&own, *seed), own)
        };
        cases.iter().zip(spans).map(measure).collect()
    };
    let measured = map_spans(inquiry, &seeded, |(one, _)| &one.case, measure).await;
    let (sent, owns): (Vec<_>, Vec<_>) = measured.into_iter().unzip();
    let totals = add(&sent, sum).await;
    for ((&at, own), (sent, total)) in faint.iter().zip(owns).zip(sent.iter().zip(totals)) {
        let scale: Vec<f64> = total.diagonal().iter().map(|length| length.max(1.0)).collect();
        let second = eliminate(&total, &scale, NOTHING, Order::LargestFirst).basis;
        examined[at].view = View::new(own, sent, &total).in_basis(&second);
        examined[at].basis = examined[at].basis.times(&second);
    }
}

/// Blurs a Gram matrix whose columns are on a common scale.
pub(super) fn blur_evenly(own: &Matrix, seed: Digest) -> Matrix {
    let longest = own.diagonal().into_iter().fold(0.0, f64::max);
    blur(own, &vec![longest; own.rows()], seed)
}

async fn add(mine: &[Matrix], sum: &mut impl SecureSum) -> Vec<Matrix> {
    let values: Vec<f64> = mine.iter().flat_map(Matrix::triangle).map(finite).collect();
    let mut totals = if values.is_empty() { values } else { sum.sum_f64(values).await }.into_iter();
    mine.iter().map(|one| Matrix::from_triangle(one.rows(), &mut totals)).collect()
}

/// Keeps absurd values within what the sum can carry. The site's own tests then fail.
fn finite(value: f64) -> f64 {
    if value.abs() < 1e68 { value } else { 0.0 }
}
