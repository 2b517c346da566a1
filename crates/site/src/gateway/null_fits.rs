//! Remembers recent null fits, so that another scan of the same model need not repeat their rounds.
//!
//! A fit is reused only if every site still has the inputs that it had in that very fit. Nothing else
//! of the earlier scan is: the new one passes admission and all the other steps of a plan.
//!
//! The fits are on disk, because a site that forgot them in a restart could not replay the round in
//! which it had offered one. Nothing is synced: a file that is lost or damaged only costs another fit.

use std::fs;
use std::path::{Path, PathBuf};

use cofit_core::{Digest, SecureSum};
use cofit_regression::NullModel;
use serde::{Deserialize, Serialize};

/// The most bytes of fits that are remembered. A fit with a dozen covariates takes about 2 kB.
const MAX_REMEMBERED_BYTES: u64 = 16 << 20;
/// The bytes of an id in one word. The sum of 32,000 sites' words is still in range.
const ID_BYTES_PER_WORD: usize = 6;

/// A scan's null models, and what they were fitted with.
#[derive(Serialize, Deserialize)]
pub(super) struct NullFit {
    /// The same at every site, and different for each set of the sites' columns.
    pub id: Digest,
    pub conditioning_means: Vec<f64>,
    pub models: (NullModel, Vec<NullModel>),
}

/// A folder with the latest fits, each in a file that is named after this site's inputs.
pub(super) struct NullFits(PathBuf);

impl NullFits {
    pub(super) fn new(state_dir: &Path) -> Self {
        Self(state_dir.join("null-fits"))
    }

    /// Remembers that the sites made `fit` while this one had these `inputs`.
    pub(super) fn remember(&self, inputs: Digest, fit: &NullFit) {
        let body = postcard::to_stdvec(fit).expect("our own types serialise");
        let bytes = [&checksum(inputs, &body).0, &body[..]].concat();
        let written = cofit_core::private_folder::create_dir_all(&self.0)
            .and_then(|()| fs::write(self.0.join(inputs.to_string()), bytes));
        if let Err(error) = written {
            tracing::warn!("cannot keep a null fit, so its model will be fitted again: {error}");
        }
        self.delete_oldest();
    }

    fn delete_oldest(&self) {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(|file| {
            let metadata = file.metadata().ok()?;
            Some((metadata.modified().ok()?, metadata.len(), file.path()))
        });
        let (mut files, mut total) = (Vec::from_iter(files), 0);
        files.sort_unstable();
        for (_, bytes, path) in files.into_iter().rev() {
            total += bytes;
            if total > MAX_REMEMBERED_BYTES {
                fs::remove_file(path).ok();
            }
        }
    }

    fn read(&self, inputs: Digest) -> Option<NullFit> {
        let bytes = fs::read(self.0.join(inputs.to_string())).ok()?;
        let (stated, body) = bytes.split_first_chunk()?;
        (checksum(inputs, body).0 == *stated).then(|| postcard::from_bytes(body).ok())?
    }

    /// Returns the fit that every site has for its present `inputs`, if they all have the same. It
    /// takes one round.
    ///
    /// A site without a fit sends its secret `noise`, so the total does not show whose data changed.
    pub(super) async fn agreed(
        &self,
        inputs: Digest,
        noise: Digest,
        sum: &mut impl SecureSum,
    ) -> Option<NullFit> {
        let fit = self.read(inputs);
        let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | i64::from(byte));
        let id = fit.as_ref().map_or(noise, |fit| fit.id);
        let mine = Vec::from_iter(id.0.chunks_exact(ID_BYTES_PER_WORD).map(word));
        let if_equal = Vec::from_iter(mine.iter().map(|word| word * sum.site_count() as i64));
        let is_unanimous = sum.sum_i64(mine).await == if_equal;
        fit.filter(|_| is_unanimous)
    }
}

/// Ties a stored fit to its inputs, and to the release that made it.
fn checksum(inputs: Digest, body: &[u8]) -> Digest {
    let release = (env!("CARGO_PKG_VERSION"), cofit_core::PROTOCOL_VERSION);
    Digest::of("cofit stored null fit", &(release, inputs, body))
}
