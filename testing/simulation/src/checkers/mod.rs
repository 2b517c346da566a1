//! One checker for each promise. Each returns the first breach that it finds.

mod results;
mod wire;

use crate::trace::Trace;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    /// What was published is never lost or changed.
    Durable,
    /// Every estimate is the pooled fit on its site set.
    Exact,
    /// Nothing that a coordinator holds opens less than whole groups.
    Private,
    /// Restarts resume, and a total is one upload from each site for one round.
    Unmixed,
    /// A lost site means refusal, or a reduced set that is declared.
    Declared,
    /// Once the faults end, every scan finishes.
    Live,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

type Verdict = Result<(), String>;

pub fn check(world: &World, trace: &Trace) -> Vec<Violation> {
    let verdicts = [
        (Promise::Durable, results::durable(trace)),
        (Promise::Exact, results::exact(world, trace)),
        (Promise::Private, wire::private(world, trace)),
        (Promise::Unmixed, wire::unmixed(trace)),
        (Promise::Declared, results::declared(world, trace)),
        (Promise::Live, results::live(trace)),
    ];
    verdicts
        .into_iter()
        .filter_map(|(promise, verdict)| Some(Violation { promise, what: verdict.err()? }))
        .collect()
}

macro_rules! require {
    ($condition:expr, $($breach:tt)*) => {
        if !$condition {
            return Err(format!($($breach)*));
        }
    };
}
use require;
