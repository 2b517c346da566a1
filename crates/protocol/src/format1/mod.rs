//! Reads what release 0.1.0 stored and signed, which is format 1.
//!
//! `types` has that release's layouts, and never changes. The other files convert them to the
//! current types, so a field that is added to one of those needs its value for old data here.

mod records;
mod requests;
mod types;

use cofit_core::SiteSet;

pub(crate) use records::{batch, freeze, plan};
pub(crate) use requests::scan_request;
pub use types::Event;

/// Converts the names of a set of sites.
pub fn site_set(names: &types::Sites) -> SiteSet {
    names.iter().map(|name| name.as_str().into()).collect()
}
