//! Lets a test take one defence away, to show that its attack then succeeds.
//!
//! The switches exist only with the `attack-testing` feature *and* debug assertions. Only
//! dev-dependencies ask for the feature, and a release build has no debug assertions, so there
//! [`Defence::is_enabled`] is the constant `true`. They act on the calling thread alone.

use crate::Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// An upload is masked with a stream for each peer.
    PairMasks,
    /// A total carries a pad that only sites can remove.
    Pad,
    /// A total must match its linear tag.
    Tag,
    /// A header names the job's ticket.
    JobIdInHeader,
    /// A header names the job's subject.
    SubjectInHeader,
    /// An epoch's keys are random, and in memory only.
    FreshKeys,
    /// An epoch's tickets rise.
    IncreasingJobIds,
    /// Each of an epoch's keys is signed by its site.
    SignedOffers,
    /// A request is signed by an analyst of the charter.
    SignedRequests,
    /// A record is signed by each of its sites.
    SignedRecords,
    /// A site set is a union of whole groups.
    WholeGroups,
    /// No group is mostly one site.
    BalancedGroups,
    /// Between two freezes, genotypes change at no site or at three.
    ChangedStores,
    /// A batch analyses nobody who has withdrawn since its plan.
    Withdrawals,
    /// A job keeps to the sites and variants that its request and plan name.
    AsRequested,
    /// Variants that the census has closed stay closed.
    VariantEligibility,
    /// A batch uses only columns that the site still allows.
    AllowedColumns,
    /// A stratum is a level of a column that has few.
    BroadStrata,
    /// A scan of a few people fails just as a scan of nobody does.
    Headcount,
    /// Stores and archives match their checksums. The fuzzer removes this to reach the decoders.
    RecordChecksums,
    /// Admission's Gram matrices carry noise.
    Blur,
}

/// A plain vector at a site, in fixed point: what an attack is after.
#[derive(Clone, Debug)]
pub struct PlaintextVector {
    pub header: Digest,
    pub site_index: usize,
    /// A total that the site has accepted, rather than its own contribution.
    pub is_total: bool,
    pub limbs: Vec<u64>,
}

pub use switches::*;

#[cfg(not(all(feature = "attack-testing", debug_assertions)))]
mod switches {
    use super::{Defence, PlaintextVector};

    impl Defence {
        #[inline(always)]
        pub fn is_enabled(self) -> bool {
            true
        }
    }

    #[inline(always)]
    pub fn record_plaintext(_: impl FnOnce() -> PlaintextVector) {}
}

#[cfg(all(feature = "attack-testing", debug_assertions))]
mod switches {
    use std::cell::{Cell, RefCell};

    use super::{Defence, PlaintextVector};

    thread_local! {
        /// A bit for each defence.
        static REMOVED: Cell<u64> = const { Cell::new(0) };
        static PLAINTEXTS: RefCell<Option<Vec<PlaintextVector>>> = const { RefCell::new(None) };
    }

    impl Defence {
        pub fn is_enabled(self) -> bool {
            REMOVED.get() >> self as u32 & 1 == 0
        }
    }

    /// Takes these defences away, and puts back all others.
    pub fn remove(defences: impl IntoIterator<Item = Defence>) {
        REMOVED.set(defences.into_iter().fold(0, |bits, defence| bits | 1 << defence as u32));
    }

    pub fn record_plaintext(vector: impl FnOnce() -> PlaintextVector) {
        PLAINTEXTS.with_borrow_mut(|all| all.as_mut().map(|all| all.push(vector())));
    }

    /// All that was plaintexts since the last call. Nothing is kept before the first.
    pub fn take_plaintexts() -> Vec<PlaintextVector> {
        PLAINTEXTS.replace(Some(Vec::new())).unwrap_or_default()
    }
}
