//! Defines the ids of the objects that a coordinator asks a gateway to hold.
//!
//! A coordinator draws the ids of job contexts, epochs and jobs from one increasing counter, so
//! they never collide. Each is encoded as a plain `u64`.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! convert_with_any_id {
    ($($name:ident),*) => {$(
        impl From<$name> for AnyId {
            fn from(id: $name) -> Self {
                Self(id.0)
            }
        }

        impl From<AnyId> for $name {
            fn from(id: AnyId) -> Self {
                Self(id.0)
            }
        }
    )*};
}

define_id! {
    /// Identifies a job context: a freeze, a scan request or a plan that several jobs share.
    ContextId
}

define_id! {
    /// Identifies an epoch: one agreement of masking keys among a set of sites.
    EpochId
}

define_id! {
    /// Identifies a job. Job ids must increase within an epoch, so that no mask is used twice.
    JobId
}

define_id! {
    /// Identifies a job context, an epoch or a job, in messages that apply to several kinds.
    AnyId
}

convert_with_any_id!(ContextId, EpochId, JobId);
