//! Fetches the status of a study, and changes all of its scans at once.

use cofit_protocol::analyst::{Reply, Request, ScanControl, ScanStatus};
use cofit_protocol::{ControlRequest, ScanId, Signed};

use crate::{Analyst, CoordinatorApi, Error, MAX_CONTROL_ATTEMPTS, ask, untrusted};

impl Analyst {
    /// Returns the status of each submitted scan of a study, or else of its latest dry run, in their
    /// order. There are none if the name is free.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn scans_of_study(&mut self, name: &str) -> Result<Vec<ScanStatus>, Error> {
        crate::read_pages(self, |skip| Request::Study(name.into(), skip)).await
    }

    /// Does what [`Self::scans_of_study`] does, for a caller that polls.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn progress_of_study(&mut self, name: &str) -> Result<Vec<ScanStatus>, Error> {
        crate::read_pages(self, |skip| Request::StudyProgress(name.into(), skip)).await
    }

    /// Does what [`Self::control`] does for each of the `scans`, in one commit.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::control`] would for any of them, and then changes none.
    pub async fn control_all(
        &mut self,
        scans: &[ScanId],
        control: ScanControl,
    ) -> Result<(), Error> {
        let mut numbers = ask!(self, Request::ControlNumbers(scans.into()), ControlNumbers);
        for _ in 0..MAX_CONTROL_ATTEMPTS {
            if numbers.len() != scans.len() {
                return Err(untrusted("the reply does not match the request"));
            }
            let requests = scans.iter().cloned().zip(numbers).map(|(scan, number)| {
                Signed::new(ControlRequest { scan, number, control }, &self.identity)
            });
            match self.ask(Request::ControlScans(requests.collect())).await? {
                Reply::Done => return Ok(()),
                Reply::ControlNumbers(next) => numbers = next,
                _ => return Err(untrusted("the reply does not match the request")),
            }
        }
        Err(Error::Unavailable("other commands keep changing these scans; try again".into()))
    }

    /// Returns the [scans of a study](Self::scans_of_study) that has them all.
    ///
    /// # Errors
    ///
    /// Fails as [`require_whole_study`] does.
    pub async fn study(&mut self, name: &str) -> Result<Vec<ScanStatus>, Error> {
        let scans = self.scans_of_study(name).await?;
        require_whole_study(name, &scans).map(|()| scans)
    }
}

/// Checks that `scans` are all of a study. It can gain scans until then, so nobody should approve it.
///
/// # Errors
///
/// Returns [`Error::Rejected`] if there is no such study, or if only a part of it was submitted.
pub fn require_whole_study(name: &str, scans: &[ScanStatus]) -> Result<(), Error> {
    match scans.first().and_then(|scan| scan.study.as_ref()) {
        Some(place) if place.rows as usize == scans.len() => Ok(()),
        Some(place) => Err(Error::Rejected(format!(
            "only {} of the {} scans of study {name} have been submitted; {} adds the rest by \
             repeating `cofit study submit`, or after a new freeze as another study",
            scans.len(),
            place.rows,
            scans[0].analyst
        ))),
        None => Err(Error::Rejected(format!("there is no study {name}; see `cofit scan list`"))),
    }
}
