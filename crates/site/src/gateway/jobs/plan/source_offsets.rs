//! Gives a conditional scan the polygenic offset of the scan that it follows.
//!
//! A site computes that scan's offsets again from its plan, once, and keeps them for the other steps. They must
//! have the digest that the plan pins, so the rows are conditioned versions of the very rows that were published.

use cofit_core::Columns;
use cofit_protocol::{OffsetSource, Verdict};

use super::{Planning, Stop};
use crate::gateway::context_cache::VerifiedPlan;
use crate::gateway::jobs::admitted_columns;

const NOT_A_STEP: &str = "a scan can take another's polygenic offsets only if it has that one's \
    model, and its variants are among that one's on one chromosome; use `cofit scan loci --stepwise`";

impl Planning<'_> {
    /// Adds to `columns` the offset that the scan's variants had in its `source`, if they had one.
    pub(super) async fn add_source_offset(
        &self,
        source: Option<&OffsetSource>,
        columns: &mut Columns,
    ) -> Result<(), Stop> {
        let Self { site, scan, sites, data, .. } = *self;
        let OffsetSource { request, plan } = source.ok_or(Stop::refused(NOT_A_STEP))?;
        // The sites signed the plan, which names the request, so that needs no signature of its own.
        let is_earlier = plan.definition() != cofit_protocol::FitDefinition::CURRENT
            || request.is_from_earlier_release();
        let (digest, plan) = (request.digest(), plan.verify_published(site.charter()));
        let plan = plan.map_err(|error| error.to_string())?;
        let is_named = scan.request.offset_source() == Some(digest) && plan.scan == digest;
        let chromosome = scan.request.chromosome_within(&request.body);
        let (Verdict::Admitted(admitted), Some(chromosome), true) =
            (plan.verdict, chromosome, is_named && plan.sites == *sites && !is_earlier)
        else {
            return Err(Stop::refused(NOT_A_STEP));
        };
        if admitted.details.0.source_scan.is_none() {
            return Ok(());
        }
        let source = scan.for_earlier(digest, request.body.clone());
        let source = VerifiedPlan::unsigned(source.into(), plan.sites, *admitted);
        let mut theirs = admitted_columns::get(site, &source, &data.manifest).await?;
        columns.offsets.extend(theirs.offsets.remove_entry(&chromosome));
        columns.restore_invariants();
        Ok(())
    }
}
