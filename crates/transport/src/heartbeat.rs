//! Sets the timing by which a link detects a dead peer.

use std::time::Duration;

/// How often each end of a link sends a heartbeat.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a link waits without receiving a byte before it ends.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
