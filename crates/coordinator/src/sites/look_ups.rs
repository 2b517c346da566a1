//! Knows which jobs a look-up waits for, so that the sites' links can make way for them.

use std::sync::{Arc, Mutex, Weak};

use cofit_core::Digest;

use super::debts::Purpose;
use crate::lock;

/// The look-ups that this coordinator drives.
#[derive(Default)]
pub(crate) struct RunningLookUps(Mutex<Vec<Weak<Digest>>>);

impl RunningLookUps {
    /// Counts a scan among them until the result is dropped.
    pub(crate) fn add(&self, scan: Digest) -> Arc<Digest> {
        let (scan, mut all) = (Arc::new(scan), lock(&self.0));
        all.retain(|earlier| earlier.strong_count() > 0);
        all.push(Arc::downgrade(&scan));
        scan
    }

    /// Returns whether one of them waits for an exchange with this `purpose`.
    pub(super) fn wait_for(&self, purpose: &Purpose) -> bool {
        let Purpose::Job { scans, .. } = purpose else { return false };
        lock(&self.0).iter().filter_map(Weak::upgrade).any(|scan| scans.contains(&scan))
    }
}
