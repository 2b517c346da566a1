//! Saves the results of a freeze's long steps, so that a gateway that restarts replays the freeze without reading its
//! store again.
//!
//! The files hold counts, checksums and correlations of variants, the patterns of missing calls, and nobody's id. They are deleted when the freeze ends at this
//! site, or another begins.

use std::fs;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::gateway::cache_file;

/// The folder with the finished steps of one freeze. Every method blocks the thread.
#[derive(Clone)]
pub(super) struct FreezeSteps(PathBuf);

impl FreezeSteps {
    /// Opens the steps of the freeze that has these `inputs`, and deletes those of any other.
    pub(super) fn open(state_dir: &Path, inputs: Digest) -> Self {
        let all = state_dir.join("freeze-steps");
        let own = all.join(format!("{inputs:.32}"));
        let folders = fs::read_dir(&all).into_iter().flatten().flatten().map(|it| it.path());
        folders.filter(|it| *it != own).for_each(|it| Self(it).delete());
        Self(own)
    }

    fn path(&self, step: &impl Serialize) -> PathBuf {
        self.0.join(format!("{:.32}", Digest::of("cofit step of a freeze", step)))
    }

    /// Returns the result of the `step`, which names all that it depends on beside the freeze's inputs.
    pub(super) fn read<T: DeserializeOwned>(&self, step: &impl Serialize) -> Option<T> {
        cache_file::read(&self.path(step))
    }

    /// Saves the `result` of a `step`. A failure only costs time after a restart.
    pub(super) fn write(&self, step: &impl Serialize, result: &impl Serialize) {
        if let Err(error) = cache_file::write(&self.path(step), result) {
            tracing::debug!(
                "cannot save a step of a freeze, so a restart would repeat it: {error}"
            );
        }
    }

    /// Returns the saved result of a `step`, or else saves that of its `work`.
    pub(super) async fn get<T: Serialize + DeserializeOwned>(
        &self,
        step: impl Serialize,
        work: impl Future<Output = T>,
    ) -> T {
        if let Some(saved) = self.read(&step) {
            return saved;
        }
        let result = work.await;
        self.write(&step, &result);
        result
    }

    /// Deletes all steps.
    pub(super) fn delete(self) {
        fs::remove_dir_all(self.0).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_step_is_computed_once_and_only_the_latest_freeze_has_any() {
        let folder = tempfile::tempdir().unwrap();
        let get = async |inputs, step: u32, result: u32| {
            FreezeSteps::open(folder.path(), Digest([inputs; 32])).get(step, ready(result)).await
        };
        assert_eq!([get(1, 0, 10).await, get(1, 0, 11).await, get(1, 1, 12).await], [10, 10, 12]);
        assert_eq!([get(2, 0, 13).await, get(1, 0, 14).await], [13, 14]);
    }
}
