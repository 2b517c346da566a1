//! Keeps what a site's operator is asked to consent to, and what they have consented to.
//!
//! The gateway writes the requests and `cofit history consent` writes the answers, as files under
//! the site's `history_dir`. A consent that is lost only has to be given again.

use std::path::{Path, PathBuf};
use std::{fs, io};

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use serde::{Deserialize, Serialize};

/// Something that needs the operator's consent.
#[derive(Serialize, Deserialize)]
pub struct ConsentRequest {
    /// What the operator calls it on the command line: a scan's id, or `freeze`.
    pub name: String,
    /// A digest of exactly what is consented to, which includes this site's data.
    pub subject: Digest,
    /// What the consent would allow, in words.
    pub description: String,
}

impl Stored for ConsentRequest {
    const NAME: &'static str = "a request for consent";
    const FORMAT: u8 = 2;
}

/// One site's requests for consent and its operator's answers.
pub struct Consents(PathBuf);

impl Consents {
    /// Describes the consents of the site with this `history_dir`.
    pub fn new(history_dir: &Path) -> Self {
        Self(history_dir.join("consent"))
    }

    /// Returns the requests that the operator has not answered, in the order of their names.
    ///
    /// # Errors
    ///
    /// Fails if a request cannot be read.
    pub fn pending(&self) -> io::Result<Vec<ConsentRequest>> {
        let mut requests = self.requests()?;
        requests.retain(|request| !self.is_given(request.subject));
        Ok(requests)
    }

    /// Returns every request, in the order of their names.
    ///
    /// # Errors
    ///
    /// Fails if a request cannot be read.
    pub fn requests(&self) -> io::Result<Vec<ConsentRequest>> {
        let files = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?,
        };
        let mut requests = Vec::new();
        for file in files {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == "request") {
                let unreadable = |error| io::Error::other(format!("{}: {error}", path.display()));
                requests.push(ConsentRequest::from_stored(&fs::read(&path)?).map_err(unreadable)?);
            }
        }
        requests.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(requests)
    }

    /// Records the operator's consent to `subject`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn give(&self, subject: Digest) -> io::Result<()> {
        durable::write(&self.0.join(format!("{subject}.given")), &[])
    }

    pub(crate) fn is_given(&self, subject: Digest) -> bool {
        self.0.join(format!("{subject}.given")).exists()
    }

    /// Records a request, in place of any earlier one with its name.
    pub(crate) fn ask(&self, request: &ConsentRequest) -> io::Result<()> {
        durable::write(&self.0.join(format!("{}.request", request.name)), &request.to_stored())
    }
}
