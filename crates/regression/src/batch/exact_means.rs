//! Finds the mean dosages to more digits than float64 has, which gives variants an [`ExactCoding`].
//!
//! A least-squares fit uses that coding in all of its rounds or in none. Totals with and without the last
//! digits would differ by a known multiple of the residuals of the people without a dosage, who may all
//! be at one site.

use cofit_core::SecureSum;
use cofit_core::sum::Forecast;

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use crate::linalg::compensated_total;
use crate::task::MAX_ROUNDING_OF_DOSAGE;
use crate::{CodeSum, ExactCentre, ExactCoding, Partials, SiteModel, Work, Workers};

/// A sum of dosages has this many bits after the point, and the second of its two words has the last so many.
const FRACTION_BITS: u32 = 72;
const LOW_BITS: u32 = 42;
/// The most that rounding moves the mean of a conditioning variant. One code of four decimals among a
/// hundred million people moves it further.
const MAX_ROUNDING_OF_FILL: f64 = 1e-13;

/// Returns the number of calls and the two words of their sum.
fn words(own: CodeSum) -> [i64; 3] {
    let sum = own.in_fixed_point(FRACTION_BITS);
    [own.called.into(), (sum >> LOW_BITS) as i64, (sum % (1 << LOW_BITS)) as i64]
}

/// A mean whose last digits are wanted.
#[derive(Clone, Copy)]
pub(crate) struct RoundedMean {
    mean: f64,
    own: Option<CodeSum>,
    source: Source,
    /// See [`ExactCentre::level`].
    level: f64,
    /// See [`ExactCentre::offset`].
    offset: f64,
}

/// Where a mean's last digits come from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The mean fills nothing. It only centres a column, and can stay as it is.
    Unneeded,
    /// The mean is that of all sites.
    AllSites,
    /// The mean is this site's own, so nothing of it is sent.
    ThisSite,
}

impl RoundedMean {
    /// Describes a conditioning variant, given its analysed `values` and the factor, 1 or 1/2, that each has had.
    /// They were filled with the `pooled` mean if there is one, and otherwise with this site's own and then
    /// centred. `male_share` is the pooled share of the factors that are 1/2.
    pub(crate) fn of_conditioning(
        values: &[f64],
        (factors, male_share): (&[f64], f64),
        pooled: Option<f64>,
    ) -> Self {
        // Centred codes are counted from the least of them, which shifts the dosages and their mean alike.
        let least = values.iter().copied().fold(0.0, f64::min);
        let offset = match pooled {
            Some(_) => 0.0,
            None if male_share > 0.0 => {
                least_halved_dosage(values, factors, least).unwrap_or(0.0) - least
            }
            None => -least,
        };
        let dosages = Vec::from_iter(values.iter().zip(factors).map(|(it, by)| (it + offset) / by));
        let mean = pooled.unwrap_or_else(|| match male_share > 0.0 {
            true => compensated_total(&dosages) / dosages.len().max(1) as f64,
            false => offset,
        });
        let called =
            dosages.iter().copied().filter(|it| (it - mean).abs() > MAX_ROUNDING_OF_DOSAGE);
        let (own, source, level) = match pooled {
            Some(_) => {
                (CodeSum::of_floats(called), Source::AllSites, mean * (1.0 - 0.5 * male_share))
            }
            None => (CodeSum::of_shifted(called), Source::ThisSite, offset),
        };
        Self { mean, own, source, level, offset }
    }
}

/// Returns the dosage that has become the `least` of some halved and centred `values`, if any value is a fill.
///
/// A shift of halved dosages would part the fill from their mean. So the shift is the one that makes them agree.
/// A wrong result leaves the fill neither the mean nor a code, and the variant then gets no exact form.
fn least_halved_dosage(values: &[f64], factors: &[f64], least: f64) -> Option<f64> {
    let shifted = values.iter().map(|value| value - least);
    let is_code = |value: &f64| CodeSum::of_shifted([*value].into_iter()).is_some();
    let (fill, factor) = shifted.clone().zip(factors).find(|(value, _)| !is_code(value))?;
    let one = CodeSum::of_shifted(shifted.clone().filter(is_code))?.denominator as f64;
    let mean = |terms: Vec<f64>| compensated_total(&terms) / values.len() as f64;
    let unshifted = mean(shifted.zip(factors).map(|(value, by)| value / by).collect());
    let per_shift = mean(factors.iter().map(|by| by.recip()).collect());
    let shift = (fill - factor * unshifted) / (factor * per_shift - 1.0);
    Some((shift * one).round() / one).filter(|shift| (0.0..=2.0).contains(shift))
}

/// Gives an exact coding to each of `columns` whose dosages are whole codes at all sites, in two rounds.
/// Returns the conditioning variants' centres, if the same holds for all of those.
pub(super) async fn pool(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: Vec<&mut GenotypeColumn>,
) -> Result<Option<Vec<ExactCentre>>, BatchError> {
    let SiteModel { null, conditioning_means, .. } = context.model;
    let floats = columns.iter().filter(|column| column.own.denominator.is_none());
    let requests = floats.map(|column| (column.variant, column.genotype.fill)).collect();
    let unpack = |reply| if let Partials::CodeSums(all) = reply { Some(all) } else { None };
    let mut of_floats = context.ask(requests, Work::SumCodes, unpack).await?.into_iter();
    let mut means = Vec::from_iter(columns.iter().map(|column| RoundedMean {
        mean: column.genotype.fill,
        own: CodeSum::of_counts(&column.own).or_else(|| of_floats.next()?),
        source: match column.has_own_fill {
            true => Source::ThisSite,
            false if column.calls.samples < null.sample_count() => Source::AllSites,
            false => Source::Unneeded,
        },
        level: column.genotype.fill * (1.0 - 0.5 * null.male_share.unwrap_or(0.0)),
        offset: 0.0,
    }));
    means.extend(conditioning_means.iter().filter(|_| !columns.is_empty()));
    let mut centres = find_centres(context, means).await?.into_iter();
    for (column, centre) in columns.into_iter().zip(&mut centres) {
        let coding = |centre| Box::new(ExactCoding { centre, conditioning: Vec::new() });
        column.genotype.exact = centre.map(coding);
    }
    // A pooled fill that is not its column's mean has no exact form here.
    let is_exact = |it: &ExactCentre| null.site_intercepts || it.rest.abs() <= MAX_ROUNDING_OF_FILL;
    Ok(centres.map(|centre| centre.filter(is_exact)).collect())
}

async fn find_centres(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut means: Vec<RoundedMean>,
) -> Result<Vec<Option<ExactCentre>>, BatchError> {
    // If any site has no codes, the others' total would be a sum over only some sites.
    let without_codes =
        context.count_sites(means.iter().map(|it| it.own.is_none()).collect()).await?;
    means
        .iter_mut()
        .zip(without_codes)
        .for_each(|(it, sites)| it.own = it.own.filter(|_| sites == 0));
    let pooled = means.iter().filter(|it| it.source == Source::AllSites);
    let mine =
        pooled.filter_map(|it| it.own).flat_map(words).map(|word| (word, Forecast::Any)).collect();
    let totals = context.add_fields(mine).await?;
    let mut totals = totals.as_chunks().0.iter();
    let centre = |RoundedMean { mean, own, source, level, offset }| {
        let (own, one) = (own?, (1i128 << FRACTION_BITS) as f64);
        let rest = |&[called, high, low]: &[i64; 3]| {
            let (called, sum) = (called as u32, (i128::from(high) << LOW_BITS) + i128::from(low));
            (sum - i128::from(called) * (mean * one) as i128) as f64
                / one
                / f64::from(called.max(1))
        };
        let rest = match source {
            Source::Unneeded => 0.0,
            Source::AllSites => totals.next().map_or(0.0, rest),
            Source::ThisSite => rest(&words(own)),
        };
        Some(ExactCentre { denominator: own.denominator, mean, rest, level, offset })
    };
    Ok(means.into_iter().map(centre).collect())
}
