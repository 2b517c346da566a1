//! Keeps what a site's operator is asked to consent to, and what they have consented to.
//!
//! The gateway writes the requests and `cofit history consent` writes the answers, as files under
//! the site's `history_dir`. A consent that is lost only has to be given again.
//!
//! A consent names a digest of exactly what it covers. It replaces any earlier one of the same name,
//! and one to a rebuild or a freeze is used up by it, so that none waits for old data to come back.

use std::path::{Path, PathBuf};
use std::{fs, io};

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Digest, Tagged, durable};
use serde::{Deserialize, Serialize};

/// Something that needs the operator's consent.
#[derive(Serialize, Deserialize)]
pub struct ConsentRequest {
    /// What the operator calls it on the command line: a scan's id, `freeze` or `pools`.
    pub name: String,
    /// A digest of exactly what is consented to, which includes this site's data.
    pub subject: Digest,
    /// What the consent would allow, in words.
    pub description: String,
    /// What the request is a part of.
    pub context: Tagged<ConsentContext>,
}

/// Says what a [`ConsentRequest`] is a part of.
#[derive(Default, minicbor::Encode, minicbor::Decode)]
pub struct ConsentContext {
    /// The name of the scan's study.
    #[n(0)]
    pub study: Option<String>,
}

impl ConsentRequest {
    /// The name of the consent to the site's present files, which the next rebuild uses up.
    pub const CHANGES: &str = "changes";
    /// The name of the consent to the site's present genotypes, which the next freeze uses up.
    pub const FREEZE: &str = "freeze";
    /// The name of the consent to rows of the site's changed pools, which the next freeze uses up.
    pub const POOLS: &str = "pools";
}

impl Stored for ConsentRequest {
    const NAME: &'static str = "a request for consent";
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            2 => decode(Self::NAME, &[body, &[0]].concat()),
            _ => Err(FormatError::Retired(Self::NAME, format)),
        }
    }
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
        requests.retain(|request| !self.answer(request.subject).exists());
        Ok(requests)
    }

    /// Returns every request, in the order of their names.
    ///
    /// # Errors
    ///
    /// Fails if a request cannot be read.
    pub fn requests(&self) -> io::Result<Vec<ConsentRequest>> {
        let mut requests = Vec::new();
        for path in self.files("request")? {
            let unreadable = |error| io::Error::other(format!("{}: {error}", path.display()));
            requests.push(ConsentRequest::from_stored(&fs::read(&path)?).map_err(unreadable)?);
        }
        requests.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(requests)
    }

    /// Records the operator's consent to `subject`, in place of any earlier one called `name`.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be written or removed.
    pub fn give(&self, name: &str, subject: Digest) -> io::Result<()> {
        for path in self.files("given")?.into_iter().filter(|path| *path != self.answer(subject)) {
            if fs::read(&path).is_ok_and(|earlier| earlier == name.as_bytes()) {
                remove(&path)?;
            }
        }
        durable::write_for_node(&self.answer(subject), name.as_bytes())
    }

    /// Returns whether the operator consents to `subject`. Release 0.2.0 wrote empty answers and kept
    /// them after their use, so those do not count.
    pub(crate) fn is_given(&self, subject: Digest) -> bool {
        fs::metadata(self.answer(subject)).is_ok_and(|answer| answer.len() > 0)
    }

    /// Removes the consent to `subject`, which has taken effect, and any request for it.
    pub(crate) fn use_up(&self, subject: Digest) -> io::Result<()> {
        for path in self.files("request")? {
            if ConsentRequest::from_stored(&fs::read(&path)?).is_ok_and(|r| r.subject == subject) {
                remove(&path)?;
            }
        }
        remove(&self.answer(subject))
    }

    /// Returns the paths of the operator's answers, as far as they can be listed.
    pub(crate) fn answers(&self) -> Vec<PathBuf> {
        self.files("given").unwrap_or_default()
    }

    fn answer(&self, subject: Digest) -> PathBuf {
        self.0.join(format!("{subject}.given"))
    }

    fn files(&self, extension: &str) -> io::Result<Vec<PathBuf>> {
        let files = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?,
        };
        let mut paths = files.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|found| found == extension));
        Ok(paths)
    }

    /// Records a request, in place of any earlier one with its name.
    pub(crate) fn ask(&self, request: &ConsentRequest) -> io::Result<()> {
        let answer = self.answer(request.subject);
        if fs::metadata(&answer).is_ok_and(|answer| answer.len() == 0) {
            remove(&answer)?;
        }
        durable::write(&self.0.join(format!("{}.request", request.name)), &request.to_stored())
    }
}

/// Removes a file durably, if it is there.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| fs::File::open(durable::folder_of(path))?.sync_all()),
    }
}
