//! Finds the people who have two X chromosomes.
//!
//! A store has no sexes, and holds a male's call on X as a homozygote. So this goes by heterozygosity, as
//! `plink2 --check-sex` does. The result depends only on the frozen genotypes, and no person's leaves the site.

use std::ops::Range;

use cofit_core::{Genotype, SecureSum, VariantIndex};
use cofit_disclosure::checks::ColumnSource;
use cofit_phenotypes::has_level;
use futures::future::try_join_all;

use super::columns::SiteData;
use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;

/// The most variants that are read. A female is heterozygous at about ten of so many imputed ones.
const MAX_SAMPLED_VARIANTS: usize = 64;
/// The most variants whose dosages are in memory at once.
const MAX_VARIANTS_AT_ONCE: usize = 16;
/// A diploid person has at least this share of the heterozygous calls of the site's 99th percentile. That
/// leaves out males, who have a few in the pseudoautosomal regions and from imputation.
const MIN_SHARE_OF_CALLS: f64 = 0.25;
/// The number of people that a site needs with and without a label to say which sex that stands for.
const MIN_PEOPLE_OF_LABEL: usize = 30;
/// The least by which the shares of diploid people in those two must differ. Both values are judgements.
const MIN_DIFFERENCE_OF_SHARES: f64 = 0.5;

/// Checks the label of a scan's `--males`, in one round if it has that option.
///
/// # Errors
///
/// Says why the scan fails if the label stands for females at more sites than for males.
pub(super) async fn check_label_of_males(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    sum: &mut impl SecureSum,
) -> Result<(), String> {
    let Some(males) = &scan.request.analysis.males else { return Ok(()) };
    let halved = scan.request.analysis.segments.iter().find(|it| it.hemizygous);
    let halved = halved.map_or(0..0, |it| it.variants.clone());
    // A site that cannot read either abstains.
    let diploid = diploid_people(site, &data.manifest, &halved).await.unwrap_or_default();
    let labelled = has_level(&data.inputs.table, data.people(), &males.column, &males.label)
        .unwrap_or_default();
    let share = |wanted: f64| {
        let people = labelled.iter().zip(data.withdrawn()).zip(&diploid);
        let people = Vec::from_iter(
            people.filter(|it| it.0 == (&wanted, &false)).map(|it| f64::from(*it.1)),
        );
        (people.len() >= MIN_PEOPLE_OF_LABEL)
            .then(|| people.iter().sum::<f64>() / people.len() as f64)
    };
    let excess = share(1.0).zip(share(0.0)).map_or(0.0, |(with, without)| with - without);
    let vote = i64::from(excess > MIN_DIFFERENCE_OF_SHARES)
        - i64::from(excess < -MIN_DIFFERENCE_OF_SHARES);
    if sum.sum_i64(vec![vote]).await[0] > 0 {
        return Err(format!(
            "`--males {males}` names the females, as their X chromosomes show; give the column's other \
             label, and submit the scan again"
        ));
    }
    Ok(())
}

/// Returns for each sample in the store whether evenly spaced variants of `x` show that it is diploid.
pub(super) async fn diploid_people(
    site: &GatewayState,
    manifest: &SiteManifest,
    x: &Range<VariantIndex>,
) -> Result<Vec<bool>, DeclineReason> {
    let x = x.start..x.end.min(manifest.variants);
    let step = x.len().div_ceil(MAX_SAMPLED_VARIANTS).max(1);
    let (mut calls, heterozygous) =
        (vec![0; manifest.samples.len()], Genotype::Heterozygous.dosages());
    for variants in Vec::from_iter(x.step_by(step)).chunks(MAX_VARIANTS_AT_ONCE) {
        let reads = variants.iter().map(|&variant| read_dosages(site, manifest, variant));
        for dosages in try_join_all(reads).await? {
            for (count, dosage) in calls.iter_mut().zip(dosages) {
                *count += u32::from(heterozygous.contains(&dosage));
            }
        }
    }
    Ok(are_diploid(&calls))
}

/// Classifies people by their numbers of heterozygous `calls`.
fn are_diploid(calls: &[u32]) -> Vec<bool> {
    let mut sorted = calls.to_vec();
    sorted.sort_unstable_by(|a, b| b.cmp(a));
    let high = sorted.get(sorted.len() / 100).copied().unwrap_or(0);
    let least = (MIN_SHARE_OF_CALLS * f64::from(high)).max(1.0);
    calls.iter().map(|&count| f64::from(count) >= least).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn males_with_a_few_heterozygous_calls_are_not_diploid_even_where_females_are_few() {
        let is_female = Vec::from_iter((0..1000).map(|person| person % 20 == 0));
        let calls = (0..).zip(&is_female).map(|(at, &is)| if is { 5 + at % 11 } else { at % 3 });
        assert_eq!(are_diploid(&Vec::from_iter(calls)), is_female);
        assert_eq!(are_diploid(&[0; 3]), [false; 3]);
    }
}
