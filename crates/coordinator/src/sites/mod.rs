//! Talking to the sites: links, epochs, and the rounds of a job.

mod brief;
mod conversation;
mod epoch;
mod switchboard;

pub use brief::SharedJobContext;
pub use epoch::{Attempts, Epochs, Failure, Finished, Meter};
pub use switchboard::Switchboard;
