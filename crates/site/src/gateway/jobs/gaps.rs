//! The disclosure check on variants with many missing calls, which precedes the minimum-carrier
//! filter.

use std::borrow::Cow;

use cofit_core::{SecureSum, VariantIndex};

use super::{DeclineReason, GatewayState, VerifiedPlan, admission};
use crate::blocking::block_in_place_future;
use crate::gateway::worker_pool::SharedModel;

/// Those of `variants` that must be withheld. Most batches have none to ask about, and no round.
pub(super) async fn too_narrow(
    site: &GatewayState,
    plan: &VerifiedPlan,
    shared: &SharedModel,
    variants: &[VariantIndex],
    sum: &mut impl SecureSum,
) -> Result<Vec<VariantIndex>, DeclineReason> {
    let (admissions, design) = (&plan.admitted.admissions, shared.model.design());
    let mut scans = vec![(&admissions.scan, Cow::Borrowed(&design.analysed))];
    if let Some((admission, males)) = admissions.males.as_ref().zip(design.males.as_ref()) {
        let mut indicator = males.indicator.iter();
        let analysed = design.analysed.iter().map(|&is| is && indicator.next() == Some(&1.0));
        scans.push((admission, Cow::Owned(analysed.collect())));
    }
    let (census, people) = (&plan.scan.freeze.record.eligibility, &shared.manifest.samples);
    let mut narrow = Vec::new();
    for ((admission, analysed), watch) in scans.into_iter().zip(&plan.watches) {
        let mut suspects = variants.to_vec();
        suspects.retain(|&variant| admission.has_wide_gaps(census, variant));
        if suspects.is_empty() {
            continue;
        }
        let rebuild = |recipe: &[u8]| {
            admission::rebuild(site, &site.inputs(&shared.manifest).ok()?, people, recipe)
        };
        let open = || {
            block_in_place_future(async {
                site.lookout.watch(&site.name, admission, people, &analysed, &rebuild)
            })
        };
        let watch = watch.get_or_try_init(open).await.map_err(|error| {
            format!("it cannot read its history of scans ({error}); restore `history_dir`")
        })?;
        let uncalled = site.pool.uncalled(&shared.manifest, &suspects).await;
        let (consortium, suspects) =
            (site.consortium(&plan.sites), suspects.into_iter().zip(uncalled));
        narrow.extend(
            watch.too_narrow(&consortium, admission, census, suspects.collect(), sum).await,
        );
    }
    Ok(narrow)
}
