//! The rules for totals that hold the dosages which sites fill with their own means.
//!
//! No total of an ordinary scan has them. But the frequencies in cases and controls give their sum, and halving the
//! males' dosages makes them a part of the tested column. A site's part of such a total is its mean times its number
//! of fills, so a few calls can stand for thousands of people.

use cofit_core::people_sets::MIN_SET_PEOPLE;
use cofit_core::shares::MAX_ODDS;
use cofit_core::sum::{Fields, Forecast};
use cofit_core::{SecureSum, VariantIndex};

use super::context::{BatchContext, BatchError};
use crate::Workers;
use crate::shares::{ShareTest, Term};

/// [`Fills::variance`] is added in units of one over this.
const VARIANCE_UNITS: f64 = 16.0;
/// The variance that one site's rounding adds to the alleles of the cases and the controls. Derived: each of its two
/// dithered counts adds a sixth on average.
const ROUNDING_VARIANCE: f64 = 1.0 / 3.0;

/// How many of one variant's dosages this site has, and how many it fills with their mean.
#[derive(Clone, Copy)]
pub(crate) struct Fills {
    variant: VariantIndex,
    called: u32,
    filled: u32,
}

impl Fills {
    /// Counts the fills of a site that has this many `people`. One without a call has no mean of its own.
    pub(crate) fn new(variant: VariantIndex, called: u32, people: usize) -> Self {
        let filled = if called == 0 { 0 } else { (people as u32).saturating_sub(called) };
        Self { variant, called, filled }
    }

    /// Returns whether the fills repeat the genotypes of a few people. No consent of the site allows that.
    pub(crate) fn rest_on_few(self) -> bool {
        self.filled > 0 && self.called < MIN_SET_PEOPLE
    }

    /// Returns the variance of the fills' sum, as a multiple of that of one dosage.
    fn variance(self) -> f64 {
        f64::from(self.filled).powi(2) / f64::from(self.called.max(1))
    }

    /// Returns this site's part in each set of sites whose total could be opened.
    fn by_set(self, model: &crate::SiteModel) -> impl Iterator<Item = Self> {
        let none = Self { called: 0, filled: 0, ..self };
        model.site_sets(self.variant).map(move |is_member| if is_member { self } else { none })
    }
}

/// Returns whether each variant may be fitted with the males' dosages halved.
///
/// The fills then differ between the sexes by half the site's mean. That weighs less in the row than the site's calls
/// do unless the fills outnumber those, so only then must the sites share it.
pub(super) async fn may_be_halved(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: &ShareTest<'_>,
    fills: &[Fills],
) -> Result<Vec<bool>, BatchError> {
    are_shared(context, shares, fills, |it| it.filled > it.called).await
}

/// Returns whether the sum of each variant's filled dosages may be published, beside that of its calls.
pub(super) async fn may_be_summed(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: &ShareTest<'_>,
    fills: &[Fills],
) -> Result<Vec<bool>, BatchError> {
    let mut passes = are_shared(context, shares, fills, |it| it.filled > 0).await?;
    let (model, sites) = (context.model, context.sum.site_count() as f64);
    let rows = fills.iter().enumerate().filter(|it| passes[it.0]);
    let parts =
        Vec::from_iter(rows.flat_map(|(row, own)| own.by_set(model).map(move |part| (row, part))));
    let moments = |part: Fills| {
        [(part.variance() * VARIANCE_UNITS) as i64, part.filled.into(), part.called.into()]
    };
    let forecast = Forecast::AtMost(model.counted_people().into());
    let mine = parts.iter().flat_map(|it| moments(it.1)).map(|it| (it, forecast));
    let totals = context.add_fields(mine.collect()).await?;
    // If the other sites all fill about the same share, a multiple of the calls' sum cancels their fills.
    let is_exposed = |(&(_, own), totals): (&(_, Fills), &[i64; 3])| {
        let [variance, filled, called] = [0, 1, 2].map(|at| (totals[at] - moments(own)[at]) as f64);
        let ratio = filled / called.max(1.0);
        let others = (variance / VARIANCE_UNITS - ratio * filled).max(0.0);
        let left = f64::from(own.filled) - ratio * f64::from(own.called);
        let left = left * left / f64::from(own.called.max(1));
        !shares.comparer.consents && left > MAX_ODDS * (others + ROUNDING_VARIANCE * sites)
    };
    let exposed = parts.iter().zip(totals.as_chunks().0).map(is_exposed).collect();
    for ((row, _), sites) in parts.iter().zip(context.count_sites(exposed).await?) {
        passes[*row] &= sites == 0;
    }
    Ok(passes)
}

/// Returns whether no site fills each variant from a few calls, and the sites share the variance of the fills
/// wherever that `matters` at one of them.
async fn are_shared(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: &ShareTest<'_>,
    fills: &[Fills],
    matters: fn(Fills) -> bool,
) -> Result<Vec<bool>, BatchError> {
    let (model, mut mine) = (context.model, Fields::default());
    let forecast = Forecast::AtMost(context.sum.site_count() as u64);
    for own in fills {
        mine.push(own.rest_on_few().into(), forecast);
        own.by_set(model).for_each(|part| mine.push(matters(part).into(), forecast));
    }
    let mut totals = context.add_fields(mine).await?.into_iter();
    let (mut have_calls, mut terms) = (Vec::new(), Vec::new());
    let scale = VARIANCE_UNITS * f64::from(model.counted_people());
    for (row, own) in fills.iter().enumerate() {
        have_calls.push(totals.next() == Some(0));
        let parts = own.by_set(model).filter(|_| totals.next() > Some(0) && have_calls[row]);
        terms.extend(parts.map(|it| Term {
            row,
            variant: it.variant,
            value: it.variance() / scale,
        }));
    }
    let are_shared = shares.comparer.are_shared(fills.len(), terms, context.sum).await?;
    Ok(have_calls.into_iter().zip(are_shared).map(|(has, is)| has && is).collect())
}
