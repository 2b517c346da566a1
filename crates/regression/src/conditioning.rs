//! The column of a variant that a conditional analysis uses as a covariate.
//!
//! Such a variant must pass the minimum-carrier filter like any other, and is filled in the same way.

use cofit_core::{Columns, DisclosureThresholds, SecureSum, VariantIndex};

use crate::batch::Fills;
use crate::null::{MIN_VOTERS, OwnColumns, add, offset_votes};
use crate::{CarrierLimit, DosageCounts, DosageRegression, ShareRule, Variation, carrier_filter};

/// Returns a conditioning variant's covariate. `dosages` has one entry per sample in the store, with NaN for a
/// missing value, and the males' are `halved` after the fill if that is set.
///
/// Without a `pooled_mean`, the fill is the mean of this site's analysed people, and the column is centred at
/// this site. That changes only the site's intercept. The null fit opens each covariate's total, which would
/// otherwise give the mean of a site that alone lacks some dosages.
pub fn conditioning_column(
    dosages: &[f64],
    halved: bool,
    pooled_mean: Option<f64>,
    columns: &Columns,
) -> Vec<f64> {
    let own_mean = |values: &[f64]| DosageCounts::of(&mut columns.of_analysed(values)).mean();
    let fill = pooled_mean.unwrap_or_else(|| own_mean(dosages));
    let mut values = Vec::from_iter(dosages.iter().map(|&it| if it.is_nan() { fill } else { it }));
    let male = columns.male.as_ref().filter(|_| halved);
    for (value, male) in values.iter_mut().zip(male.into_iter().flatten()) {
        *value *= 1.0 - 0.5 * male;
    }
    if pooled_mean.is_none() {
        let centre = if male.is_some() { own_mean(&values) } else { fill };
        values.iter_mut().for_each(|value| *value -= centre);
    }
    values
}

/// Returns the dosage, 0 or 2, that every analysed sample with a call has, if there is one.
///
/// That is what remains of a variant whose carriers were all left out as separated. It is then a
/// constant, which the null fit drops.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn dosage_if_no_carriers(
    dosages: &[f64],
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Option<f64> {
    let (analysed, homozygous) = (columns.of_analysed(dosages), [0.0, 2.0]);
    let has_other = |only| analysed.iter().any(|&dosage| !dosage.is_nan() && dosage != only);
    let sites = add(sum, homozygous.map(has_other).map(f64::from).into()).await;
    homozygous.into_iter().zip(sites).find_map(|(only, sites)| (sites == 0.0).then_some(only))
}

/// Returns the pooled mean dosage of the analysed samples, or `None` if the minimum-carrier filter
/// withholds the variant.
///
/// `dosages` has one entry per sample in the store, with NaN for a missing value. If the males'
/// dosages will be `halved`, each sex that has analysed samples must also pass the filter alone.
/// With a `share_rule`, the batches' rules for offsets and for the sites' shares apply too.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn mean_if_enough_carriers(
    (variant, dosages): (VariantIndex, &[f64]),
    halved: bool,
    share_rule: Option<&ShareRule>,
    columns: &Columns,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Option<f64> {
    let (counts, groups) = count_carriers(dosages, halved, columns, thresholds);
    if share_rule.is_some() && too_few_suppliers_carry(counts.carriers() > 0, columns, sum).await {
        return None;
    }
    for (carriers, people) in groups {
        if carrier_filter::are_enough(&[carriers], thresholds, sum).await.ok()? != [true]
            && sum.sum_i64(vec![(people > 0).into()]).await != [0]
        {
            return None;
        }
    }
    if let Some(rule) = share_rule {
        let fills = Fills::new(variant, counts.called, columns.analysed_count());
        if halved
            && columns.site_intercepts
            && sum.sum_i64(vec![fills.rest_on_few().into()]).await != [0]
        {
            return None;
        }
        let shares = rule.pool(sum).await.ok()?;
        if shares.are_shared(&[(variant, counts)], sum).await.ok()? != [true] {
            return None;
        }
    }
    let totals = add(sum, vec![counts.dosage, counts.called.into()]).await;
    Some(totals[0] / totals[1].max(1.0))
}

/// Returns the counts of the analysed samples, and the counted carriers and the size of each group that
/// must pass the filter. No column outlives this, since many variants wait for their rounds together.
fn count_carriers(
    dosages: &[f64],
    halved: bool,
    columns: &Columns,
    thresholds: &DisclosureThresholds,
) -> (DosageCounts, Vec<(u32, usize)>) {
    let site_covariates = OwnColumns::of(columns).unweighted().whitened_covariates();
    let all = CarrierLimit::new(&columns.analysed, &site_covariates);
    let mut analysed = columns.of_analysed(dosages);
    let mut groups = vec![vec![true; analysed.len()]];
    if let Some(male) = columns.male.as_ref().filter(|_| halved) {
        let male = columns.of_analysed(male);
        groups.extend([0.0, 1.0].map(|sex| male.iter().map(|&male| male == sex).collect()));
    }
    let mut variations = Vec::new();
    let groups = Vec::from_iter(groups.into_iter().map(|chosen| {
        let mut part: Vec<f64> =
            analysed.iter().zip(&chosen).filter_map(|(&d, &is_in)| is_in.then_some(d)).collect();
        let carriers =
            DosageCounts::of(&mut part).carriers().min(thresholds.carriers_counted_per_site());
        let (limit, listed) = (all.among(chosen.into_iter()), dosages.iter().copied().enumerate());
        let regression = DosageRegression::new(&limit, [].into());
        variations.push(regression.variation_of(f64::NAN, listed.clone()));
        let counted = limit.apply(carriers, listed, std::iter::empty());
        (counted, part.len())
    }));
    let variation = match variations[..] {
        [_, females, males] => Variation::of_sexes(males, females),
        _ => variations[0],
    };
    (DosageCounts { variation, ..DosageCounts::of(&mut analysed) }, groups)
}

/// Returns whether each variant has carriers, but at too few of the sites that supply the
/// trait or a covariate. `carries` says for each variant whether this site has a carrier. `votes` are
/// the result of [`supplier_sets`](crate::supplier_sets) for the model without the variants.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn have_few_suppliers(
    carries: &[bool],
    votes: &[bool],
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    if votes.is_empty() || carries.is_empty() {
        return vec![false; carries.len()];
    }
    let (sets, mut mine) = ([&[true], votes].concat(), Vec::new());
    for &carries in carries {
        mine.extend(sets.iter().map(|&is_member| i64::from(is_member && carries)));
    }
    let totals = sum.sum_i64(mine).await;
    let is_too_few = |&sites: &i64| sites < MIN_VOTERS.into();
    totals
        .chunks(sets.len())
        .map(|sites| sites[0] > 0 && sites[1..].iter().any(is_too_few))
        .collect()
}

/// Returns whether each variant passes the minimum-carrier filter and the test of the sites' shares, given this site's
/// counts. It needs no null model, and so can precede a fit whose covariate is made of the variants.
///
/// # Errors
///
/// Fails if a total is malformed.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn pass_as_covariates(
    counted: &[(VariantIndex, DosageCounts)],
    share_rule: &ShareRule,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Result<Vec<bool>, crate::BatchError> {
    let carriers = Vec::from_iter(counted.iter().map(|it| it.1.counted_carriers));
    let are_enough = carrier_filter::are_enough(&carriers, thresholds, sum).await?;
    let kept = Vec::from_iter(counted.iter().zip(&are_enough).filter(|it| *it.1).map(|it| *it.0));
    let mut are_shared = share_rule.pool(sum).await?.are_shared(&kept, sum).await?.into_iter();
    Ok(are_enough.into_iter().map(|is| is && are_shared.next() == Some(true)).collect())
}

/// Returns whether only some sites supply one of the offsets, and too few of them carry the variant.
/// Every segment's null fit would open the variant's total with its offset.
async fn too_few_suppliers_carry(
    carries: bool,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> bool {
    if columns.offsets.is_empty() {
        return false;
    }
    let votes = columns.offsets.keys().flat_map(|&it| offset_votes(Some(it), columns));
    let mine = votes.flat_map(|supplies| [supplies, supplies && carries]);
    let mine = [columns.analysed_count() > 0].into_iter().chain(mine);
    let totals = sum.sum_i64(mine.map(i64::from).collect()).await;
    let enough = i64::from(MIN_VOTERS);
    totals[1..].chunks(2).any(|set| (enough..totals[0]).contains(&set[0]) && set[1] < enough)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sites_own_fill_adds_nothing_to_a_total() {
        // The last sample is not analysed.
        let dosages = [0.0, 2.0, f64::NAN, 1.0, 2.0];
        let (analysed, male) = (vec![true, true, true, true, false], vec![0.0, 1.0, 1.0, 0.0, 0.0]);
        let columns = Columns { analysed, male: Some(male), ..Columns::default() };
        let column = |halved, pooled| {
            columns.of_analysed(&conditioning_column(&dosages, halved, pooled, &columns))
        };
        assert_eq!(column(false, None), [-1.0, 1.0, 0.0, 0.0]);
        assert_eq!(column(true, None), [-0.625, 0.375, -0.125, 0.375]);
        assert_eq!(column(true, Some(0.5)), [0.0, 1.0, 0.25, 1.0]);
    }
}
