//! Lets a test disable one security measure, to show that the attack on it then succeeds.
//!
//! The switches exist only with both the `attack-testing` feature and debug assertions. Only
//! dev-dependencies ask for the feature, and a release build has no debug assertions, so there
//! [`Defence::is_enabled`] is the constant `true`. The switches act on the calling thread alone.

use crate::Digest;
use crate::sum::Forecast;

/// A security measure that the attack tests can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// An upload is masked with a pairwise keystream for each other site.
    PairMasks,
    /// A total carries a group mask that only the sites can remove.
    GroupMask,
    /// A total must match its linear tag and, if it has narrow fields, its checksum.
    Tag,
    /// A round's header depends on the job's id.
    JobIdInHeader,
    /// A round's header depends on the job's subject, which is the digest of what the job computes.
    SubjectInHeader,
    /// An epoch's keys are random, and are kept in memory only.
    FreshKeys,
    /// Job ids must increase within an epoch.
    IncreasingJobIds,
    /// A job's saved rounds are chained, and their file has one writer.
    UnmixedRounds,
    /// A job replays no saved round once the site's inputs have changed.
    UnchangedInputs,
    /// Each of an epoch's keys is signed by its site.
    SignedOffers,
    /// A request is signed by an analyst of the charter.
    SignedRequests,
    /// A record is signed by each of its sites.
    SignedRecords,
    /// A site set is a union of whole privacy groups.
    WholeGroups,
    /// No privacy group is dominated by one site.
    BalancedGroups,
    /// Genotypes change between two freezes only with an approver's signature.
    ChangedStores,
    /// A scan is planned only on columns that the sites have admitted.
    Admission,
    /// Only an approver of the charter releases a held scan.
    Approvers,
    /// A batch analyses nobody who has withdrawn since its plan.
    Withdrawals,
    /// A job keeps to the sites and variants that its request and plan name.
    AsRequested,
    /// A variant that the freeze found ineligible is always withheld.
    VariantEligibility,
    /// A batch uses only columns that the site still allows.
    AllowedColumns,
    /// A stratum is a value of a column that has few distinct values.
    BroadStrata,
    /// A scan of only a few participants fails in the same way as a scan of none.
    MinSampleCount,
    /// Genotype stores match their checksums. The fuzzer disables this to reach the decoders.
    RecordChecksums,
    /// A coordinator runs only a few jobs at once for analysts' requests.
    RequestPermits,
}

/// An unmasked vector at a site, in fixed point. Attack tests compare what they recover with it.
#[derive(Clone, Debug)]
pub struct PlaintextVector {
    /// The header of the vector's round.
    pub header: Digest,
    /// The index of the site that held the vector.
    pub site_index: usize,
    /// Whether this is a total that the site accepted, rather than its own contribution.
    pub is_total: bool,
    /// The vector's words, as 64-bit limbs.
    pub limbs: Vec<u64>,
    /// The public forecasts, if the words were sent in narrow fields.
    pub forecasts: Vec<Forecast>,
}

pub use switches::*;

#[cfg(not(all(feature = "attack-testing", debug_assertions)))]
mod switches {
    use super::{Defence, PlaintextVector};

    impl Defence {
        /// Returns whether the defence is in force, which it always is in this build.
        #[inline(always)]
        pub fn is_enabled(self) -> bool {
            true
        }
    }

    /// Does nothing, because this build does not record vectors for attack tests.
    #[inline(always)]
    pub fn record_plaintext(_: impl FnOnce() -> PlaintextVector) {}
}

#[cfg(all(feature = "attack-testing", debug_assertions))]
mod switches {
    use std::cell::{Cell, RefCell};

    use super::{Defence, PlaintextVector};

    thread_local! {
        /// One bit for each defence, which is set if the defence is disabled.
        static REMOVED: Cell<u64> = const { Cell::new(0) };
        static PLAINTEXTS: RefCell<Option<Vec<PlaintextVector>>> = const { RefCell::new(None) };
    }

    impl Defence {
        /// Returns whether the defence is in force on this thread.
        pub fn is_enabled(self) -> bool {
            REMOVED.get() >> self as u32 & 1 == 0
        }
    }

    /// Disables these defences on this thread, and enables all others.
    pub fn remove(defences: impl IntoIterator<Item = Defence>) {
        REMOVED.set(defences.into_iter().fold(0, |bits, defence| bits | 1 << defence as u32));
    }

    /// Records a vector for [`take_plaintexts`], if that has been called on this thread before.
    pub fn record_plaintext(vector: impl FnOnce() -> PlaintextVector) {
        PLAINTEXTS.with_borrow_mut(|all| all.as_mut().map(|all| all.push(vector())));
    }

    /// Returns the vectors recorded on this thread since the last call. The first call starts the
    /// recording.
    pub fn take_plaintexts() -> Vec<PlaintextVector> {
        PLAINTEXTS.replace(Some(Vec::new())).unwrap_or_default()
    }
}
