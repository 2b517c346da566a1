//! Finds the mean dosages to more digits than float64 has, which gives variants an [`ExactCoding`].
//!
//! A least-squares fit uses that coding in all of its rounds or in none. Totals with and without the last
//! digits would differ by a known multiple of the residuals of the people without a dosage, who may all
//! be at one site.

use cofit_core::SecureSum;
use cofit_core::sum::Forecast;

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use crate::{DosageCounts, ExactCentre, ExactCoding, SiteModel, Workers};

/// A sum of dosages has this many bits after the point, and the second of its two words has the last so many.
const FRACTION_BITS: u32 = 72;
const LOW_BITS: u32 = 42;
/// The most that rounding moves the mean of a conditioning variant. Halving one code among a hundred million
/// people moves it further.
const MAX_ROUNDING_OF_FILL: f64 = 1e-13;
/// The most that rounding moves a dosage when a mean is subtracted from it, and then added again.
const MAX_ROUNDING_OF_DOSAGE: f64 = 1e-15;

/// One site's dosages of a variant, as whole codes.
#[derive(Clone, Copy)]
struct CodeSum {
    denominator: u16,
    called: u32,
    codes: u64,
}

impl CodeSum {
    /// Returns `None` if the dosages are stored as floats.
    fn of_counts(counts: &DosageCounts) -> Option<Self> {
        let (denominator, called) = (counts.denominator?.get(), counts.called);
        let codes = (counts.dosage * f64::from(denominator)).round() as u64;
        Some(Self { denominator, called, codes })
    }

    /// Adds up the `dosages` of a conditioning variant, apart from those that are its `mean`. Returns `None`
    /// if none of the usual denominators gives them all.
    fn of_filled(dosages: impl Iterator<Item = f64> + Clone, mean: f64) -> Option<Self> {
        cofit_core::USUAL_DENOMINATORS.into_iter().find_map(|denominator| {
            let (one, mut sum) =
                (f64::from(denominator), Self { denominator, called: 0, codes: 0 });
            for dosage in dosages.clone().filter(|&dosage| dosage != mean) {
                let code = (dosage * one + 0.5) as u16;
                ((f64::from(code) / one - dosage).abs() <= MAX_ROUNDING_OF_DOSAGE).then_some(())?;
                (sum.called, sum.codes) = (sum.called + 1, sum.codes + u64::from(code));
            }
            Some(sum)
        })
    }

    fn words(self) -> [i64; 3] {
        let sum = (i128::from(self.codes) << FRACTION_BITS) / i128::from(self.denominator);
        [self.called.into(), (sum >> LOW_BITS) as i64, (sum % (1 << LOW_BITS)) as i64]
    }
}

/// A mean whose last digits are wanted.
#[derive(Clone, Copy)]
pub(crate) struct RoundedMean {
    mean: f64,
    own: Option<CodeSum>,
    source: Source,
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
    /// Describes a conditioning variant, given its analysed `values`. They were filled with the `pooled` mean
    /// if there is one, and otherwise centred on this site's own.
    pub(crate) fn of_conditioning(values: &[f64], pooled: Option<f64>) -> Self {
        // The codes are counted from the least of them, which shifts the dosages and their mean alike.
        let own = -values.iter().copied().fold(0.0, f64::min);
        let (mean, offset, source) = match pooled {
            Some(mean) => (mean, 0.0, Source::AllSites),
            None => (own, own, Source::ThisSite),
        };
        let own = CodeSum::of_filled(values.iter().map(|value| value + offset), mean);
        Self { mean, own, source, offset }
    }
}

/// Gives an exact coding to each of `columns` that all sites store as codes, in two rounds. Returns the
/// conditioning variants' centres, if the same holds for all of those.
pub(super) async fn pool(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: Vec<&mut GenotypeColumn>,
) -> Result<Option<Vec<ExactCentre>>, BatchError> {
    let SiteModel { null, conditioning_means, .. } = context.model;
    let mut means = Vec::from_iter(columns.iter().map(|column| RoundedMean {
        mean: column.genotype.fill,
        own: CodeSum::of_counts(&column.own),
        source: match column.has_own_fill {
            true => Source::ThisSite,
            false if column.calls.samples < null.sample_count() => Source::AllSites,
            false => Source::Unneeded,
        },
        offset: 0.0,
    }));
    means.extend(conditioning_means.iter().filter(|_| !columns.is_empty()));
    let mut centres = find_centres(context, means).await?.into_iter();
    for (column, centre) in columns.into_iter().zip(&mut centres) {
        let coding = |centre| Box::new(ExactCoding { centre, conditioning: Vec::new() });
        column.genotype.exact = centre.map(coding);
    }
    // A pooled fill that is not its column's mean, as after males were halved, has no exact form here.
    let is_exact = |it: &ExactCentre| null.site_intercepts || it.rest.abs() <= MAX_ROUNDING_OF_FILL;
    Ok(centres.map(|centre| centre.filter(is_exact)).collect())
}

async fn find_centres(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut means: Vec<RoundedMean>,
) -> Result<Vec<Option<ExactCentre>>, BatchError> {
    // If any site has floats, the others' total would be a sum over only some sites.
    let with_floats =
        context.count_sites(means.iter().map(|it| it.own.is_none()).collect()).await?;
    means
        .iter_mut()
        .zip(with_floats)
        .for_each(|(it, sites)| it.own = it.own.filter(|_| sites == 0));
    let pooled = means.iter().filter(|it| it.source == Source::AllSites);
    let words = pooled.filter_map(|it| it.own).flat_map(CodeSum::words);
    let mine = words.map(|word| (word, Forecast::Any)).collect();
    let totals = context.add_fields(mine).await?;
    let mut totals = totals.as_chunks().0.iter();
    let centre = |RoundedMean { mean, own, source, offset }| {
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
            Source::ThisSite => rest(&own.words()),
        };
        Some(ExactCentre { denominator: own.denominator, mean, rest, offset })
    };
    Ok(means.into_iter().map(centre).collect())
}
