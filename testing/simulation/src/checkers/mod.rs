//! One checker for each promise. Each returns the first violation that it finds in a trace.

mod heterogeneity;
mod results;
mod timeouts;
mod wire;

use crate::dataset::Dataset;
use crate::trace::Trace;

/// A property that must hold under every schedule of faults.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    /// A published row is never lost or changed.
    Durable,
    /// No row is served or counted before half of the sites have its entry on their disks.
    Witnessed,
    /// The ledger has one history, and whatever was confirmed or exported outlasts every lost disk.
    Kept,
    /// Every scan still exports and verifies after amendments, upgrades and a repaired rollback.
    Lasting,
    /// A site that cannot tell who has withdrawn starts no batch.
    FailsClosed,
    /// Every estimate equals the pooled fit on its site set.
    Exact,
    /// No combination of what the coordinators see reveals a sum over less than whole privacy
    /// groups.
    Private,
    /// A restart does not repeat published work, and each total has exactly one upload from each
    /// site, all of one round.
    Unmixed,
    /// When a site is lost, variants are either refused or fitted on a reduced site set that the
    /// results declare.
    Declared,
    /// No scan gives up on a site unless that site has been at fault for the scan's timeout.
    Patient,
    /// No scan waits much longer than its timeout for a site that stays at fault.
    TimesOut,
    /// Once the faults end, every scan finishes.
    Live,
}

/// Evidence that a promise was broken.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// What the checker observed.
    pub what: String,
}

type CheckResult = Result<(), String>;

pub(crate) fn check(dataset: &Dataset, trace: &Trace) -> Vec<Violation> {
    // A quorum that has forgotten can publish a second history. The promises about a single one then
    // hold up to that rollback, and nothing may be served once a site that remembers is back.
    let before_fork =
        trace.before_a_quorum_forgot.clone().filter(|_| results::one_history(trace).is_err());
    let of_history = match before_fork {
        Some(_) => vec![(Promise::Kept, results::refused_as_rolled_back(trace))],
        None => vec![
            (Promise::Durable, results::durable(trace)),
            (Promise::Kept, results::kept(trace)),
            (Promise::Lasting, results::lasting(dataset, trace)),
            (Promise::Unmixed, wire::unmixed(trace)),
        ],
    };
    let others = [
        (Promise::Witnessed, results::witnessed(trace)),
        (Promise::FailsClosed, wire::fails_closed(trace)),
        (
            Promise::Exact,
            results::exact(dataset, trace).and_then(|()| heterogeneity::exact(dataset, trace)),
        ),
        (Promise::Private, wire::private(trace).and_then(|()| results::one_twin(trace))),
        (Promise::Declared, results::declared(trace)),
        (Promise::Patient, timeouts::only_lost_sites_time_out(trace)),
        (Promise::TimesOut, timeouts::lost_sites_time_out(trace)),
        (Promise::Live, results::live(trace)),
    ];
    of_history
        .into_iter()
        .chain(others)
        .filter_map(|(promise, result)| Some(Violation { promise, what: result.err()? }))
        .chain(before_fork.into_iter().flatten())
        .collect()
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}
use require;
