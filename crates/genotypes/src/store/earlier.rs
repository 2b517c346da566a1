//! Says what a scan may read of a store that an earlier release imported.
//!
//! Earlier importers could misread a file, and a store does not show whether they did. So a scan reads
//! only those chromosomes of it that this importer has read the same from the files. The outcome is
//! kept in the index, and the dosages stay as they are. `journal/earlier-stores.md` has the reasons.

use std::path::Path;

use cofit_core::SiteWarning;

use super::files::lock;
use super::index::{IMPORTER_VERSION, INDEX_FILE, Inventory, StoreIndex};
use crate::StoreError;

/// The check of the warning about the chromosomes that no scan may read.
pub const UNCONFIRMED_IMPORT: &str = "unconfirmed import";
/// The check of the warning that a site vouches for such chromosomes itself.
pub const TRUSTED_IMPORT: &str = "trusted import";

/// Makes the warning for which a site declines scans.
pub(crate) fn unconfirmed(detail: impl Into<String>) -> SiteWarning {
    let verdict = "an earlier release imported its genotypes, and this one cannot confirm from the \
                   files that they were read rightly on this scan's chromosomes; the site should run \
                   `cofit site check`, then `cofit import` with `--gateway gateway.toml` or \
                   `--worker worker.toml`, and restart its nodes. If the files are gone and it knows \
                   that they were sound, it can add `--trust-earlier`";
    SiteWarning::new(UNCONFIRMED_IMPORT, verdict, detail)
}

impl Inventory {
    /// Returns whether an earlier release wrote the store, and this one has not yet compared it with
    /// its files.
    pub fn is_unchecked(&self) -> bool {
        self.importer_version < IMPORTER_VERSION
    }

    /// Returns the warning about the chromosomes that no scan may read, if there are any.
    pub fn unconfirmed(&self) -> Option<SiteWarning> {
        let kept = || self.warnings.iter().find(|it| it.check == UNCONFIRMED_IMPORT).cloned();
        self.is_unchecked().then(|| unconfirmed("")).or_else(kept)
    }

    /// Returns whether the store has dosages that this release has neither imported nor confirmed.
    pub fn has_earlier_dosages(&self) -> bool {
        self.unconfirmed().is_some() || self.warnings.iter().any(|it| it.check == TRUSTED_IMPORT)
    }
}

/// Lets scans read all of the store in `dir`, on the site's word. They get a notice that says so.
///
/// # Errors
///
/// Fails if the index cannot be read or written.
pub fn trust_earlier_import(dir: &Path) -> Result<(), StoreError> {
    let verdict = "an earlier release imported its genotypes, and may have misread them; the site has \
                   declared them sound with `cofit import --trust-earlier`";
    revise(dir, |held| {
        let variants = held.unconfirmed()?.variants;
        let is_other =
            |it: &&SiteWarning| ![UNCONFIRMED_IMPORT, TRUSTED_IMPORT].contains(&&*it.check);
        let others = held.warnings.iter().filter(is_other).cloned();
        let trusted = SiteWarning::new(TRUSTED_IMPORT, verdict, "").on_chromosomes(variants);
        Some(others.chain([trusted]).collect())
    })
}

/// Marks the store in `dir` as checked, with the warnings that `decide` returns, if it returns any.
pub(crate) fn revise(
    dir: &Path,
    decide: impl FnOnce(&Inventory) -> Option<Vec<SiteWarning>>,
) -> Result<(), StoreError> {
    let (_lock, path) = (lock(dir)?, dir.join(INDEX_FILE));
    let mut index = StoreIndex::read(&path)?;
    let Some(warnings) = decide(&index.inventory) else { return Ok(()) };
    index.inventory = Inventory { warnings, importer_version: IMPORTER_VERSION, ..index.inventory };
    index.write(&path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Absent, Declarations, Import, Store, VariantList, confirm_by_declarations};

    #[test]
    fn a_store_of_release_0_5_0_is_unconfirmed_only_if_it_may_have_made_up_zeros() {
        let folder = tempfile::tempdir().unwrap();
        let (files, store) = ([folder.path().join("genotypes.vcf")], folder.path().join("store"));
        let vcf = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT a b\n1 5 . A G . . . GT 0/1 0/0\n";
        std::fs::write(&files[0], vcf.replace(' ', "\t")).unwrap();
        Import::new(&files, &VariantList::of_files(&files).unwrap(), &store).run().unwrap();
        std::fs::remove_file(&files[0]).unwrap();
        let mut index = StoreIndex::read(&store.join(INDEX_FILE)).unwrap();
        index.inventory.importer_version = 9;
        index.write(&store.join(INDEX_FILE)).unwrap();

        let sequenced = Declarations { absent: Some(Absent::Ref), ..Declarations::default() };
        let annotated =
            Declarations { annotations: Some("a.txt".into()), ..Declarations::default() };
        for (declared, is_confirmed) in
            [(sequenced, false), (annotated, false), (Declarations::default(), true)]
        {
            assert_eq!(confirm_by_declarations(&store, &[declared]).unwrap(), is_confirmed);
            assert_eq!(
                Store::open(&store).unwrap().inventory().unconfirmed().is_none(),
                is_confirmed
            );
        }
    }
}
