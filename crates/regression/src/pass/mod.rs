//! The shared pass, which fits most variants from each site's Taylor model of its own likelihood.

mod site_basis;

pub use self::site_basis::{BasisSummary, SiteBasis};
