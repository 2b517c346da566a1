//! Notices a job whose links keep ending because a node's `peer_memory_mb` is too small for it.
//!
//! Such a job would start again for ever. It is treated as declined instead, so that its scans say
//! why they wait, pause between attempts, and try alone before they share a job again.

use cofit_core::SiteSet;

use super::connections::Overruns;
use super::{JobFailure, SiteConnections};

/// How many of a job's attempts may end in this way before it counts as declined. The first may be
/// the fault of other jobs, of which fewer run afterwards.
const MAX_OVERRUNS: u32 = 1;

const AT_GATEWAY: &str = "the work needs more memory than its gateway allows, so its link keeps \
    ending; its operator should raise `peer_memory_mb`, or else run fewer or smaller scans";
const AT_COORDINATOR: &str = "its work needs more memory than the coordinator allows one site, so \
    its link keeps ending; the coordinator's operator should raise `peer_memory_mb`, or else run \
    fewer or smaller scans";

/// The overruns that one job has met.
#[derive(Default)]
pub(super) struct JobOverruns {
    /// Each site's counts when the job's last attempt began, in site order.
    before: Vec<Overruns>,
    count: u32,
}

impl JobOverruns {
    /// Notes that an attempt begins. Call it once the sites are connected, since a gateway reports an
    /// overrun on its next link.
    ///
    /// # Errors
    ///
    /// Fails if the last attempt met an overrun, and was not the first to do so.
    pub(super) fn check(
        &mut self,
        connections: &SiteConnections,
        sites: &SiteSet,
    ) -> Result<(), JobFailure> {
        let now = sites.iter().map(|site| connections.overruns(site)).collect();
        let before = std::mem::replace(&mut self.before, now);
        let mut changes = sites.iter().zip(before.iter().zip(&self.before));
        let overrun = changes.find_map(|(site, (before, now))| {
            let at_gateway = (now.at_gateway > before.at_gateway).then_some(AT_GATEWAY);
            let here = (now.at_coordinator > before.at_coordinator).then_some(AT_COORDINATOR);
            Some(JobFailure::Declined(site.clone(), at_gateway.or(here)?.into()))
        });
        self.count += u32::from(overrun.is_some());
        overrun.filter(|_| self.count > MAX_OVERRUNS).map_or(Ok(()), Err)
    }
}
