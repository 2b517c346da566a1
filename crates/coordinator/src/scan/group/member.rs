//! Describes one scan of a scan group to the group's jobs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use cofit_core::VariantIndex;
use cofit_protocol::BATCH_VARIANTS;

use crate::scan::driver::ScanDriver;
use crate::sites::SharedJobContext;

/// A scan with its plan for the group's site set.
pub(in crate::scan) struct GroupMember {
    pub(super) driver: Arc<ScanDriver>,
    pub(super) plan: Arc<SharedJobContext>,
    /// Whether the site set is smaller than the one that the scan asked for.
    pub(super) is_reduced: bool,
    /// The variants that were already published when the scan joined.
    published: PublishedVariants,
    is_present: AtomicBool,
    /// See [`BatchPart::has_own_planes`](cofit_protocol::site::BatchPart::has_own_planes).
    pub(super) has_own_planes: AtomicBool,
}

/// A bitmap of a scan's published variants.
pub(in crate::scan) struct PublishedVariants(pub Vec<u64>);

impl PublishedVariants {
    pub(in crate::scan) fn contains(&self, variant: VariantIndex) -> bool {
        self.0.get(variant as usize / 64).is_some_and(|word| word >> (variant % 64) & 1 == 1)
    }
}

/// Marks a member as present until it is dropped.
pub(super) struct Presence(Arc<GroupMember>);

impl Drop for Presence {
    fn drop(&mut self) {
        self.0.is_present.store(false, SeqCst);
    }
}

impl GroupMember {
    pub(in crate::scan) fn new(
        driver: Arc<ScanDriver>,
        plan: Arc<SharedJobContext>,
        is_reduced: bool,
        published: PublishedVariants,
    ) -> Arc<Self> {
        let (is_present, has_own_planes) = Default::default();
        Arc::new(Self { driver, plan, is_reduced, published, is_present, has_own_planes })
    }

    /// Returns a batch's requested and unpublished variants. On a reduced site set, it omits those
    /// that the disclosure rules do not allow there.
    pub(in crate::scan) fn variants_to_fit(
        &self,
        batch: u32,
    ) -> impl Iterator<Item = VariantIndex> {
        let (request, census) = (self.driver.request(), &self.driver.freeze.record.eligibility);
        let variants = batch * BATCH_VARIANTS..(batch + 1) * BATCH_VARIANTS;
        let variants = Some(variants).filter(|variants| request.variants.overlaps(variants));
        variants.into_iter().flatten().filter(move |&variant| {
            !self.published.contains(variant)
                && request.variants.contains(variant)
                && !(self.is_reduced && census.needs_every_group(variant))
        })
    }

    pub(super) fn mark_present(self: &Arc<Self>) -> Presence {
        self.is_present.store(true, SeqCst);
        Presence(self.clone())
    }

    /// Returns whether the scan's driver still waits for its rows. Once it does not, it may be
    /// counting them, so no more may be written.
    pub(super) fn is_present(&self) -> bool {
        self.is_present.load(SeqCst)
    }
}
