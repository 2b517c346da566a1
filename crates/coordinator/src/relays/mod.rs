//! Stripes the jobs of one pass over all coordinators, so that their network links add up.
//!
//! Nearly all of a coordinator's traffic is uploads and totals. The coordinator that drives a scan
//! therefore has the others, its *relays*, run some of its jobs, each in an epoch of its own. A relay
//! takes no lease, writes nothing and decides nothing. If a relayed job fails or is late, the driving
//! coordinator runs it itself, and so learns the reason from the sites.
//!
//! [`client`] is the driving coordinator's end of a link, and [`server`] is the relay's.

mod client;
mod server;

use std::time::Duration;

pub(crate) use client::{RelayedAttempt, Relays};
pub(crate) use server::serve;

/// How often a relay looks at its sites, and the other end at the contexts that it still needs.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);
