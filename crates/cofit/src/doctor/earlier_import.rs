//! The doctor's check of a store that an earlier release imported, and may have misread.

use cofit_genotypes::Store;
use cofit_importer::StoreImporter;

use super::Findings;

const REMEDY: &str = "run `cofit site check` and `cofit import`, restart the workers and make a new \
                      freeze; docs/upgrading.md says which inputs were affected";

/// Compares such a store with what its files give now.
pub(super) fn check(store: &Store, importer: &StoreImporter, findings: &mut Findings) {
    if store.inventory().unconfirmed().is_none() {
        return;
    }
    let origin = "an earlier release imported it";
    if let Some(path) = importer.missing_input() {
        let finding = format!("{origin}, and without {} the site declines scans", path.display());
        return findings.fail("store", finding, format!("put the files back, then {REMEDY}"));
    }
    match importer.differing_chromosomes() {
        Ok((chromosomes, warnings)) => {
            findings.site_warnings("genotypes", &warnings);
            if chromosomes.is_empty() {
                findings.ok("store", format!("{origin}; its files read the same now"));
            } else {
                let names = chromosomes.join(", ");
                let finding =
                    format!("{origin}, and may have misread dosages on chromosome {names}");
                findings.fail("store", finding, REMEDY);
            }
        }
        Err(error) => {
            findings.fail(
                "store",
                format!("{origin} from files that are now refused: {error}"),
                REMEDY,
            );
        }
    }
}
