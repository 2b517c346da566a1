//! What runs inside a site: the gateway, which is the only way out, and the workers behind it.

pub mod arrays;
mod blocking;
mod crew;
pub mod gateway;
mod keeper;
pub mod orders;
mod redial;
mod shelf;
mod sitting;
pub mod worker;

pub use keeper::{Keeper, KeeperError};
