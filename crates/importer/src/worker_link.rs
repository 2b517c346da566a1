//! What the gateway's two kinds of link to a worker, for scans and for imputation, have in common.

/// The largest message between a gateway and a worker. A design for two million samples and forty
/// covariates fits.
pub const MAX_FRAME_BYTES: usize = 1 << 30;

/// Requests, designs and replies wait while this much is queued on their link, which would end at 1 GiB.
pub const MAX_QUEUED_BYTES: usize = 256 << 20;

/// Identifies one connection from a worker. A worker that reconnects gets a new, higher id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(pub u64);
