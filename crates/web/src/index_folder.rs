//! Finds, saves and discards the scans' indexes, and keeps the plots that are in use in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_protocol::ScanId;
use parking_lot::Mutex;

use crate::error::HttpError;
use crate::plot_index::PlotIndex;
use crate::scan_index::{IndexKey, ScanIndex};

/// The most thinned plots in memory. One of 9 million variants takes about 20 MB.
const MAX_PLOTS: usize = 16;

/// The folder of indexes. Everything in it can be made again. Its methods block.
pub(crate) struct IndexFolder {
    path: PathBuf,
    opened: Mutex<BTreeMap<ScanId, Arc<ScanIndex>>>,
    /// The plots that were read, the most recently used first.
    plots: Mutex<VecDeque<(IndexKey, Arc<PlotIndex>)>>,
}

impl IndexFolder {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, opened: Mutex::default(), plots: Mutex::default() }
    }

    /// Makes the folder. A failure is only logged, as in [`Self::save`].
    pub(crate) fn create(&self) {
        if let Err(error) = cofit_core::private_folder::create_dir_all(&self.path) {
            self.warn_of(&error);
        }
    }

    pub(crate) fn exists(&self) -> bool {
        self.path.is_dir()
    }

    fn file(&self, id: &ScanId) -> PathBuf {
        self.path.join(format!("{id}.index"))
    }

    /// Returns the scan's index, if it has one with this key.
    pub(crate) fn get(&self, id: &ScanId, key: IndexKey) -> Option<Arc<ScanIndex>> {
        if let Some(index) = self.opened.lock().get(id).filter(|index| index.key == key) {
            return Some(index.clone());
        }
        let index = Arc::new(ScanIndex::open(self.file(id), key).ok()?);
        self.opened.lock().insert(id.clone(), index.clone());
        Some(index)
    }

    /// Saves an index. Without one the scan is still shown, from its rows, so a failure is only logged.
    pub(crate) fn save(&self, id: &ScanId, bytes: &[u8]) {
        if let Err(error) = cofit_core::durable::write(&self.file(id), bytes) {
            self.warn_of(&error);
        }
    }

    fn warn_of(&self, error: &io::Error) {
        tracing::warn!(
            "cannot write to {}: {error}; scans will open slowly on the web page until `web_index` \
             names a folder with room",
            self.path.display()
        );
    }

    /// Deletes an index that could not be read, so that it is made again.
    pub(crate) fn discard(&self, index: &ScanIndex, error: io::Error) -> HttpError {
        tracing::warn!("cannot read {}, so it will be made again: {error}", index.path.display());
        std::fs::remove_file(&index.path).ok();
        self.opened.lock().retain(|_, opened| opened.key != index.key);
        HttpError::unavailable("the scan's index is being made again")
    }

    /// Deletes the indexes of all but these scans. The ledger has lost the others.
    pub(crate) fn keep_only(&self, scans: &BTreeSet<ScanId>) {
        self.opened.lock().retain(|id, _| scans.contains(id));
        for file in std::fs::read_dir(&self.path).into_iter().flatten().flatten() {
            let name = file.file_name();
            if let Some(id) = name.to_str().and_then(|name| name.strip_suffix(".index"))
                && id.len() == ScanId::DIGITS
                && id.bytes().all(|byte| byte.is_ascii_hexdigit())
                && !scans.contains(&ScanId(id.into()))
            {
                std::fs::remove_file(file.path()).ok();
            }
        }
    }

    pub(crate) fn plot(&self, index: &ScanIndex) -> io::Result<Arc<PlotIndex>> {
        let known = self.plots.lock().iter().find(|(key, _)| *key == index.key).cloned();
        let plot = match known {
            Some((_, plot)) => plot,
            None => Arc::new(index.read_plot()?),
        };
        let mut plots = self.plots.lock();
        plots.retain(|(key, _)| *key != index.key);
        plots.push_front((index.key, plot.clone()));
        plots.truncate(MAX_PLOTS);
        Ok(plot)
    }

    pub(crate) fn unload_plots(&self) {
        self.plots.lock().clear();
    }
}
