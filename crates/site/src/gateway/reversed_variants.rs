//! Applies what a freeze has set aside at this site, and keeps a note of it.
//!
//! The signed freeze is the authority, so a lost note changes no scan. The note serves the operator's
//! list, the rebuild of the history, and the next freeze if a coordinator withholds this one.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{Digest, NamedVariant, SiteWarning, VariantIndex};
use cofit_protocol::{Freeze, ReversedVariants};
use serde::{Deserialize, Serialize};

use super::worker_pool::SiteManifest;
use super::{GatewayState, cache_file};

/// The variants of this site that its latest freeze found to be reversed.
#[derive(Serialize, Deserialize)]
pub struct ReversalNote {
    /// The digest of the variant list in which they are counted.
    pub list: Digest,
    /// The digest of the site's genotypes.
    pub(super) genotypes: Digest,
    /// The variants.
    pub variants: ReversedVariants,
}

impl ReversalNote {
    /// Reads the note in a gateway's `state_dir`, if there is a sound one.
    pub fn read(state_dir: &Path) -> Option<Self> {
        cache_file::read(&path(state_dir))
    }
}

fn path(state_dir: &Path) -> PathBuf {
    state_dir.join("reversed-variants")
}

/// Notes what a freeze of the genotypes in `manifest` sets aside, and returns the genotypes that its scans
/// read. This blocks the thread.
pub(super) fn apply(
    site: &GatewayState,
    manifest: &Arc<SiteManifest>,
    variants: &ReversedVariants,
) -> Arc<SiteManifest> {
    let (state_dir, genotypes) = (&site.settings.state_dir, manifest.digest_with_fids);
    if ReversalNote::read(state_dir)
        .is_none_or(|it| it.genotypes != genotypes || it.variants != *variants)
    {
        let note = ReversalNote { list: manifest.list, genotypes, variants: variants.clone() };
        if let Err(error) = cache_file::write(&path(state_dir), &note) {
            tracing::warn!("cannot note the site's reversed variants: {error}");
        }
    }
    manifest.hiding(&variants.missing)
}

/// Returns the variants that are missing from the genotypes in `manifest`, if a freeze of them is noted.
pub(super) fn noted_missing(
    site: &GatewayState,
    manifest: &SiteManifest,
) -> Option<Vec<VariantIndex>> {
    let note = ReversalNote::read(&site.settings.state_dir)?;
    (note.genotypes == manifest.digest_with_fids).then_some(note.variants.missing)
}

/// Returns the warnings about this site's reversed variants. The freeze names them, so each warning
/// concerns only the scans that use one.
/// Rows are not adjusted here for a missing `conditioning` variant, so those are named.
pub(super) fn warnings(
    site: &GatewayState,
    freeze: &Freeze,
    conditioning: &[NamedVariant],
) -> Vec<SiteWarning> {
    let ReversedVariants { missing, withheld, .. } = freeze.reversed_at(&site.name);
    let effects = [
        ("reversed variants", missing, "they are missing at that site"),
        (
            "withheld reversed variants",
            withheld,
            "they are withheld, and earlier rows of them may be wrong",
        ),
    ];
    let warning = |(check, variants, effect): (&str, &Vec<VariantIndex>, &str)| {
        let verdict = format!(
            "some of its variants seem to count the other allele, since their linkage or frequency is \
             the opposite of the other sites', so {effect}; the site can list them with `cofit qc \
             --reversed FILE`, and should correct or exclude them and import again before the next freeze. \
             If it imputes, the variants around them are affected until then"
        );
        let warning = SiteWarning::new(check, verdict, format!("{} variants", variants.len()));
        SiteWarning { variants: variants.iter().map(|&it| it..it + 1).collect(), ..warning }
    };
    let unadjusted = conditioning.iter().filter(|it| missing.binary_search(&it.variant).is_ok());
    let names = Vec::from_iter(unadjusted.map(|it| &*it.name)).join(", ");
    let verdict = format!(
        "it has set aside {names} as reversed, {}, and linked variants keep part of that signal; \
         condition on a close proxy instead",
        cofit_core::DataError::UnusedCondition.phrase()
    );
    let unadjusted = (!names.is_empty())
        .then(|| SiteWarning::new("reversed conditioning variants", verdict, names));
    effects.into_iter().filter(|it| !it.1.is_empty()).map(warning).chain(unadjusted).collect()
}
