//! Reads the covariates' estimates from a scan's signed plan.

use cofit_protocol::analyst::Snapshot;
use cofit_protocol::{Certified, Fit, Plan, Verdict, keys};

use crate::reader::{document, require_sound};
use crate::{CoordinatorApi, Error, untrusted};

/// Fetches and verifies a scan's model without a variant, on all of its sites. Returns `None` if it has no plan
/// that admits it on those.
///
/// # Errors
///
/// Returns [`Error::Untrusted`] if the plan does not verify, or is another scan's, and
/// [`Error::Doubted`] if a check has failed.
pub async fn fit(source: &mut impl CoordinatorApi, scan: &Snapshot) -> Result<Option<Fit>, Error> {
    require_sound(source, &scan.status)?;
    let (request, sites) = (&scan.request, &scan.request.body.sites);
    if !scan.site_sets.contains(sites) {
        return Ok(None);
    }
    let bytes = document(source, keys::plan(&request.id(), sites)).await?;
    let plan = Certified::<Plan>::from_bytes(&bytes)?.verify_published(source.charter())?;
    match plan.verdict {
        _ if plan.scan != request.digest() || plan.sites != *sites => {
            Err(untrusted("a plan belongs to another scan"))
        }
        Verdict::Admitted(admitted) => Ok(Some(admitted.fit())),
        _ => Ok(None),
    }
}
