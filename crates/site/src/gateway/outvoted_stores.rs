//! Remembers the genotypes that have stopped a freeze, so that no scan reads them under an earlier one.
//!
//! Every site keeps each note, as an empty file in both of its folders, so a lost disk loses none.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use cofit_core::{Digest, durable};
use cofit_protocol::Freeze;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::GatewayState;
use super::decline::DeclineReason;

/// The notes' names, once they have been read. A name is the fingerprint of one site's genotypes, or a
/// digest of all the sites' if none had a majority.
#[derive(Default)]
pub(super) struct OutvotedStores(Mutex<Option<BTreeSet<String>>>);

impl OutvotedStores {
    /// Notes the `genotypes` with these `indices`, or else all together. `own` is the fingerprint by which
    /// earlier releases pinned this site's, if that is among them. This blocks the thread.
    pub(super) fn add(
        &self,
        site: &GatewayState,
        genotypes: &[Digest],
        indices: &[usize],
        own: Option<Digest>,
    ) {
        let all = indices.is_empty().then(|| together(genotypes));
        for digest in
            indices.iter().filter_map(|&it| genotypes.get(it).copied()).chain(all).chain(own)
        {
            self.names(site).insert(digest.to_string());
            for folder in folders(site) {
                let write = |()| durable::write(&folder.join(digest.to_string()), &[]);
                if let Err(error) =
                    cofit_core::private_folder::create_dir_all(&folder).and_then(write)
                {
                    tracing::warn!(
                        "cannot note outvoted genotypes in {}: {error}",
                        folder.display()
                    );
                }
            }
        }
    }

    /// Forgets `genotypes` that have now passed the vote. This blocks the thread.
    pub(super) fn clear(&self, site: &GatewayState, genotypes: &[Digest], own: Digest) {
        for name in genotypes.iter().chain(&[together(genotypes), own]).map(Digest::to_string) {
            if self.names(site).remove(&name) {
                folders(site).iter().for_each(|folder| drop(fs::remove_file(folder.join(&name))));
            }
        }
    }

    /// Ends a scan whose `freeze` pins genotypes that are noted.
    pub(super) fn check(&self, site: &GatewayState, freeze: &Freeze) -> Result<(), DeclineReason> {
        let names = self.names(site);
        if names.is_empty() {
            return Ok(());
        }
        let is_noted = |digest: &Digest| names.contains(&digest.to_string());
        let whose = match freeze.sites.iter().zip(&freeze.genotypes).find(|it| is_noted(it.1)) {
            Some((name, _)) => format!("site {name}"),
            None if is_noted(&together(&freeze.genotypes)) => "some sites".into(),
            None => return Ok(()),
        };
        Err(DeclineReason::Permanent(format!(
            "a later freeze found that the genotypes of {whose} are on another strand or count the other \
             allele, and this scan's freeze has the same ones; run `cofit freeze`, do as it says until \
             it passes, and submit the scan again"
        )))
    }

    fn names(&self, site: &GatewayState) -> MappedMutexGuard<'_, BTreeSet<String>> {
        let read = || {
            let files = folders(site).into_iter().flat_map(fs::read_dir).flatten().flatten();
            files.filter_map(|file| file.file_name().into_string().ok()).collect()
        };
        MutexGuard::map(self.0.lock(), |names| names.get_or_insert_with(read))
    }
}

fn together(genotypes: &[Digest]) -> Digest {
    Digest::of("cofit divided genotypes", genotypes)
}

fn folders(site: &GatewayState) -> [PathBuf; 2] {
    [&site.settings.history_dir, &site.settings.state_dir].map(|folder| folder.join("outvoted"))
}
