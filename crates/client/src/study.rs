//! Fetches the status of a study.

use cofit_protocol::analyst::{Request, ScanStatus};

use crate::{Analyst, Error, ask};

impl Analyst {
    /// Returns the status of each scan of a study, or else of its latest dry run, in their order.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if there is no such study, or if only a part of it was submitted.
    /// A study can gain scans until it has them all, so nobody should approve it before.
    pub async fn study(&mut self, name: &str) -> Result<Vec<ScanStatus>, Error> {
        let scans = ask!(self, Request::Study(name.into()), List);
        match scans.first().and_then(|scan| scan.study.as_ref()) {
            Some(place) if place.rows as usize == scans.len() => Ok(scans),
            Some(place) => Err(Error::Rejected(format!(
                "only {} of the {} scans of study {name} have been submitted; {} adds the rest by \
                 repeating `cofit study submit`",
                scans.len(),
                place.rows,
                scans[0].analyst
            ))),
            None => {
                Err(Error::Rejected(format!("there is no study {name}; see `cofit scan list`")))
            }
        }
    }
}
