//! The doctor's check of a store that an earlier release imputed, without checking the array.

use std::path::Path;

use cofit_genotypes::{Declarations, Store, VariantList};
use cofit_importer::imputation::model_path;
use cofit_imputation::model::Model;
use cofit_imputation::site::{ArrayDeclarations, ArrayGenotypes, Imputer};

use super::Findings;

/// The first revision of the importer whose arrays had all the checks that are reported here.
const REVISION_WITH_ARRAY_CHECKS: u32 = 8;
const ORIGIN: &str = "an earlier release imputed it";
const REMEDY: &str = "mend the array or its declarations if need be, restart the site's nodes, which \
                      impute it again, and make a new freeze if scans ask for one; \
                      docs/upgrading.md says which inputs were affected";

/// Checks the array against the site's copy of the model, and fails if other markers or variants
/// would now be used. `folder` is the store's.
pub(super) fn check(
    store: &Store,
    folder: &Path,
    array: &Path,
    declared: &Declarations,
    list: &VariantList,
    findings: &mut Findings,
) {
    if store.inventory().importer_version >= REVISION_WITH_ARRAY_CHECKS {
        return;
    }
    // Later releases already left out the markers that are counted below.
    let is_first_release = store.inventory().importer_version <= 1;
    let Ok(model) = Model::open(&model_path(folder)) else {
        let finding = format!("{ORIGIN}, and without its copy of the model it cannot be checked");
        return findings.warn("store", finding, REMEDY);
    };
    let checked = ArrayDeclarations::read(declared, array)
        .and_then(|declared| ArrayGenotypes::read(array, &declared, &model, folder));
    let imputer = match checked.and_then(|array| Imputer::new(model, array, list)) {
        Ok(imputer) => imputer,
        Err(error) => {
            let finding = format!("{ORIGIN} from an array that is now refused: {error}");
            return findings.fail("store", finding, REMEDY);
        }
    };
    match imputer.store_warnings(list, array) {
        Ok(warnings) => findings.site_warnings("genotypes", &warnings),
        Err(error) => findings.fail("store", error, REMEDY),
    }
    if !is_first_release {
        return findings.warn("store", format!("{ORIGIN}, with fewer checks"), REMEDY);
    }
    let matching = imputer.array().matching();
    let markers = matching.doubtful_strand
        + matching.odd_frequency
        + matching.low_call_rate
        + matching.conflicting
        + matching.doubtful_ploidy
        + matching.doubtful_alleles;
    match (markers, imputer.mirrored_indels()) {
        (0, 0) => findings.ok("store", format!("{ORIGIN}; no marker that it used is now left out")),
        (markers, indels) => {
            let finding = format!(
                "{ORIGIN} with {markers} markers that the checks now leave out, and gave {indels} \
                 indels their mirrors' dosages"
            );
            findings.fail("store", finding, REMEDY);
        }
    }
}
