//! The check on variants with many missing calls, which comes before the gate.

use cofit_study::{SecureSum, VariantIndex};

use super::{KnownPlan, Site, Stop};
use crate::blocking::heavy;
use crate::crew::SharedModel;

/// Those of `variants` that must be withheld. Most batches have none to ask about, and no round.
pub async fn too_narrow(
    site: &Site,
    plan: &KnownPlan,
    shared: &SharedModel,
    variants: &[VariantIndex],
    sum: &mut impl SecureSum,
) -> Result<Vec<VariantIndex>, Stop> {
    let (admission, census) = (&plan.admitted.admission, &plan.scan.freeze.record.census);
    let mut suspects = variants.to_vec();
    suspects.retain(|&variant| admission.has_wide_gaps(census, variant));
    if suspects.is_empty() {
        return Ok(suspects);
    }
    let (people, analysed) = (&shared.catalog.people, &shared.model.design().analysed);
    let open = || heavy(async { site.lookout.watch(&site.name, admission, people, analysed) });
    let watch = plan.watch.get_or_try_init(open).await.map_err(|error| {
        format!("it cannot read its history of scans ({error}); restore the archive")
    })?;
    let uncalled = site.crew.uncalled(&shared.catalog, &suspects).await;
    let suspects = suspects.into_iter().zip(uncalled).collect();
    Ok(watch.too_narrow(&site.consortium(&plan.sites), admission, census, suspects, sum).await)
}
