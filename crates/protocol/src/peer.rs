//! Defines the messages between two coordinators.
//!
//! Each coordinator dials every other. The one that answers shows its charter, and serves as a
//! *relay*: it runs batch jobs over its own links to the sites, and returns the signed rows. It forgets
//! all jobs and contexts when the link ends.

use std::collections::BTreeMap;

use cofit_core::{AnyId, ContextId, JobId, SiteName, SiteSet};
use cofit_masking::Signature;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::CharterChain;
use crate::site::{BatchPart, JobContext};

/// A message to a relay. Its ids are those of the sender.
#[derive(Clone, Serialize, Deserialize)]
pub enum ToRelay {
    /// Gives data that several jobs share, after the context that it refers to.
    JobContext(ContextId, Box<JobContext>),
    /// Starts the first pass over a batch on these sites.
    Start(JobId, SiteSet, Vec<BatchPart>),
    /// Tells the relay to forget a job context or a job.
    End(AnyId),
}

/// A message from a relay.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromRelay {
    /// Shows the relay's charter, once it has been amended.
    Charter(Box<CharterChain>),
    /// Lists the sites on which the relay can run jobs, whenever that changes.
    ReadySites(SiteSet),
    /// Gives a job's rows, or `None` if it has failed.
    Finished(JobId, Option<RelayedRows>),
}

/// What a relayed job has produced.
#[derive(Clone, Serialize, Deserialize)]
pub struct RelayedRows {
    /// The encoded record of each part.
    pub records: Vec<ByteBuf>,
    /// Each site's signature on all of the records, in site order.
    pub signatures: Vec<Signature>,
    /// The bytes that each site has sent.
    pub site_bytes: BTreeMap<SiteName, u64>,
    /// The size of one site's upload in each round, in bytes.
    pub round_bytes: Vec<u32>,
}
