//! Notices that the store which a worker has described to its gateway is no longer the one on its disk.

use std::path::PathBuf;
use std::sync::Arc;

use cofit_genotypes::Store;
use cofit_transport::Sender;
use tokio::sync::Notify;

use super::messages::{RequestId, WorkerResponse};
use cofit_importer::{StoreIdentity, StoreImporter};
use cofit_transport::blocking::run_blocking;

/// The store as it was when one link began. The link must end once another has replaced it.
pub(crate) struct StoreWatch {
    pub identity: StoreIdentity,
    folder: PathBuf,
    importer: Option<Arc<StoreImporter>>,
    replaced: Notify,
}

impl StoreWatch {
    /// Watches a `store` that was opened in `folder`.
    pub(crate) fn new(
        store: &Store,
        folder: PathBuf,
        importer: Option<Arc<StoreImporter>>,
    ) -> Self {
        Self {
            identity: StoreIdentity::of(store, &folder),
            folder,
            importer,
            replaced: Notify::new(),
        }
    }

    /// Waits until one of the other methods has found the store replaced.
    pub(crate) async fn replaced(&self) {
        self.replaced.notified().await;
    }

    /// Returns whether the folder has no other store than the one that was opened.
    pub(crate) async fn is_unchanged(&self) -> bool {
        let folder = self.folder.clone();
        let now = run_blocking(move || StoreIdentity::read(&folder)).await;
        let is_unchanged = now.is_none_or(|now| now == self.identity);
        if !is_unchanged {
            self.replaced.notify_one();
        }
        is_unchanged
    }

    /// Tells the gateway whether a freeze may pin the store, unless that has been replaced.
    pub(crate) async fn answer_check(self: Arc<Self>, request: RequestId, gateway: Sender) {
        let importer = self.importer.clone();
        let checked =
            run_blocking(move || importer.map_or(Ok(()), |it| it.check_before_freeze())).await;
        if self.is_unchanged().await {
            gateway.send(&WorkerResponse::without_outputs(request, checked.map_err(String::from)));
        }
    }

    /// Compares an earlier release's store with its files, if those were absent and come back.
    pub(crate) async fn confirm_when_files_return(self: Arc<Self>) {
        if let Some(importer) = self.importer.clone() {
            importer.confirm_when_files_return().await;
            self.replaced.notify_one();
        }
    }
}
