//! Finds the variants on which the history's scans have conditioned, in the present variant list.
//!
//! Those of an earlier list are found by their names. A scan does not count if its plan refused a variant
//! for its carrying sites, since no product with any of its variants was opened. Each site notes such
//! refusals beside its history, and one that has lost a note makes the scan count again.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;

use cofit_core::format::Stored;
use cofit_core::{Digest, NamedVariant, SecureSum, VariantIndex, durable};
use cofit_disclosure::checks::History;
use cofit_genotypes::{Variant, chromosome_key};
use cofit_protocol::ScanRequest;
use cofit_protocol::history::Recipe;

use super::{DeclineReason, GatewayState, variant_list};
use crate::gateway::worker_pool::SiteManifest;
use cofit_worker::list_query::ListQuery;

/// A variant may be linked to an unlisted one that is at most this many bases away.
const MAX_LINKED_BASES: u32 = 6_000_000;

/// The index in the present list of each variant of an earlier one, by its name.
type MovedVariants = BTreeMap<String, VariantIndex>;

/// A scan of the history that has conditioning variants.
#[derive(PartialEq)]
pub(super) struct ConditionalScan {
    id: String,
    list: Option<Digest>,
    variants: Vec<NamedVariant>,
}

/// Lists the conditional scans of the `history`, in the order in which they entered it.
pub(super) fn conditional_scans(history: &History) -> Vec<ConditionalScan> {
    Vec::from_iter(history.scans().filter_map(|scan| {
        let recipe = Recipe::from_stored(&scan.recipe).ok()?;
        let variants = recipe.model.analysis().conditioning.clone();
        (!variants.is_empty()).then(|| ConditionalScan {
            id: scan.id.clone(),
            list: recipe.list,
            variants,
        })
    }))
}

/// What the sites have agreed about the history's conditional scans.
#[derive(Default)]
pub(super) struct EarlierVariants {
    list: Digest,
    /// The ids of the scans that do not count.
    refused: BTreeSet<String>,
    moved: MovedVariants,
    /// The names of the variants that count, but that the present list lacks.
    unlisted: BTreeSet<String>,
}

impl EarlierVariants {
    /// Takes one round if there are any `scans`, and more if some are of another list.
    pub(super) async fn agree(
        site: &GatewayState,
        manifest: &SiteManifest,
        scans: &[ConditionalScan],
        sum: &mut impl SecureSum,
    ) -> Result<Self, DeclineReason> {
        let mut agreed = Self { list: manifest.list, ..Self::default() };
        if scans.is_empty() {
            return Ok(agreed);
        }
        let counts =
            |it: &ConditionalScan| i64::from(!notes(site, &it.variants).join(&it.id).exists());
        let votes = scans.iter().zip(sum.sum_i64(scans.iter().map(counts).collect()).await);
        agreed.refused = votes.filter(|it| it.1 == 0).map(|it| it.0.id.clone()).collect();
        let of_other_lists = scans.iter().filter(|scan| scan.list != Some(manifest.list));
        let names =
            of_other_lists.clone().flat_map(|scan| &scan.variants).map(|it| it.name.clone());
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        if !names.is_empty() {
            agreed.moved =
                variant_list::ask_once(site, manifest, ListQuery::Find(names), sum).await?;
            agreed.moved.retain(|_, variant| *variant < manifest.variants);
        }
        let counted = of_other_lists.filter(|scan| !agreed.refused.contains(&scan.id));
        let names = counted.flat_map(|scan| &scan.variants).map(|it| it.name.clone());
        agreed.unlisted = names.filter(|name| !agreed.moved.contains_key(name)).collect();
        Ok(agreed)
    }

    /// Pairs the names of the conditioning variants of these `scans` with those of unlisted ones that may be linked.
    pub(super) fn unlisted_neighbours<'a>(
        &self,
        scans: impl Iterator<Item = &'a ScanRequest>,
    ) -> Vec<[String; 2]> {
        let names =
            BTreeSet::from_iter(scans.flat_map(|it| &it.analysis.conditioning).map(|it| &it.name));
        let with_neighbour = |name: &String| {
            let earlier = self.unlisted.iter().find(|earlier| may_be_linked(name, earlier))?;
            Some([name.clone(), earlier.clone()])
        };
        names.into_iter().filter_map(with_neighbour).collect()
    }

    /// Lists the distinct variants of those `scans` that count, in order.
    pub(super) fn of(&self, scans: &[ConditionalScan]) -> Vec<NamedVariant> {
        let (mut variants, mut seen) = (Vec::new(), BTreeSet::new());
        for scan in scans.iter().filter(|scan| !self.refused.contains(&scan.id)) {
            for NamedVariant { variant, name } in &scan.variants {
                let found =
                    if scan.list == Some(self.list) { Some(variant) } else { self.moved.get(name) };
                let new = found.copied().filter(|&variant| seen.insert(variant));
                variants.extend(new.map(|variant| NamedVariant { variant, name: name.clone() }));
            }
        }
        variants
    }
}

fn may_be_linked(one: &str, other: &str) -> bool {
    Variant::from_name(one).zip(Variant::from_name(other)).is_none_or(|(a, b)| {
        chromosome_key(a.chromosome) == chromosome_key(b.chromosome)
            && a.position.abs_diff(b.position) <= MAX_LINKED_BASES
    })
}

/// Returns the folder that has an empty file for each refused scan on these conditioning `variants`.
fn notes(site: &GatewayState, variants: &[NamedVariant]) -> PathBuf {
    let name = Digest::of("cofit conditioning variants", variants);
    site.settings.history_dir.join("refused").join(name.to_string())
}

/// Notes that the scan with this `id` will never open a product with its conditioning `variants`.
pub(super) fn note_refusal(site: &GatewayState, id: &str, variants: &[NamedVariant]) {
    let folder = notes(site, variants);
    if let Err(error) = cofit_core::private_folder::create_dir_all(&folder)
        .and_then(|()| durable::write(&folder.join(id), &[]))
    {
        tracing::warn!("cannot note a refusal in {}: {error}", folder.display());
    }
}

/// Makes the refused scans on these `variants` count again, before a plan opens products with them. A repeat
/// of such a scan has no place of its own in the history.
pub(super) fn note_use(site: &GatewayState, variants: &[NamedVariant]) -> Result<(), String> {
    let folder = notes(site, variants);
    match std::fs::remove_dir_all(&folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(format!("it cannot remove {}: {error}", folder.display()))
        }
        _ => Ok(()),
    }
}
