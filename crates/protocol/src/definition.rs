//! Numbers the definitions of the pooled fit, so that every scan says which one its rows follow.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Certified, Plan};

/// The first format of [`Plan`] under each definition, and what sets that definition apart.
///
/// To change the definition, raise the plan's format, add a line here, and add one to `docs/models.md`. No
/// scan is then resumed or conditioned across the change.
const DEFINITIONS: [(u8, &str); 2] = [
    (1, "missing dosages take the mean of all sites"),
    (
        8,
        "with site intercepts, missing dosages take their own site's mean, and a site or batch without cases counts in N",
    ),
];

/// One definition of the pooled fit, counted from one. Rows under different ones must not be combined.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode,
)]
#[cbor(transparent)]
pub struct FitDefinition(u8);

impl FitDefinition {
    /// The definition of all releases up to 0.4.0.
    pub const FIRST: Self = Self(1);
    /// The definition under which this release plans scans.
    pub const CURRENT: Self = Self(DEFINITIONS.len() as u8);

    /// Says in a few words what sets the definition apart.
    pub fn summary(self) -> &'static str {
        let known = DEFINITIONS.get(usize::from(self.0).wrapping_sub(1));
        known.map_or("that of a later release", |&(_, summary)| summary)
    }
}

/// Writes the number alone.
impl fmt::Display for FitDefinition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Certified<Plan> {
    /// Returns the definition that the plan's rows follow. The signatures cover it.
    pub fn definition(&self) -> FitDefinition {
        FitDefinition(DEFINITIONS.partition_point(|&(first, _)| first <= self.format()) as u8)
    }
}
