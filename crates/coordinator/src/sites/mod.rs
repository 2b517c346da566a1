//! Talking to the sites: links, epochs, and the rounds of a job.

mod connections;
mod epoch;
mod exchange;
mod job_context;

pub use connections::SiteConnections;
pub use epoch::{Attempts, Epochs, Failure, Finished, UploadedBytes};
pub use job_context::SharedJobContext;
