//! Withholds the pools that have changed for people whom an earlier freeze had, until their site consents.
//!
//! A pool is a maximum, so its old row, less its new one and that of a variant which has left it, can be one person's
//! trait however many people's dosages changed. So any change counts, and so does a pool that the site did not have.
//! `journal/gene-tests.md` has the attacks.
//!
//! The site keeps the carriers of each pool as it last allowed rows of it. Without that file, every pool counts as
//! changed, unless the site has never had other genotypes, or a freeze of the present ones has withheld none.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

use cofit_core::sum::Forecast;
use cofit_core::{Digest, SecureSum, VariantIndex, durable};
use cofit_disclosure::checks::GenotypeVersions;
use cofit_genotypes::{Carriers, GeneTable};
use cofit_worker::list_query::ListQuery;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::{DeclineReason, GatewayState, variant_list};
use crate::gateway::worker_pool::SiteManifest;
use crate::{ConsentRequest, Consents};

/// The domain of the file's checksum, which names its format.
const FILE_DOMAIN: &str = "cofit allowed pools 1";
/// A request for consent counts apart the pools that have changed in fewer people.
const FEW_PEOPLE: usize = 10;

/// Each carrier's place among the samples, in ascending order, and their dosage.
type Dosages = Vec<(u32, f32)>;

/// The dosages of which a site has last allowed rows.
#[derive(Default, Serialize, Deserialize)]
struct AllowedPools {
    /// The history's fingerprint of the genotypes that the site had then.
    version: Digest,
    /// A keyed hash of each sample's id.
    people: Vec<u64>,
    /// The pools by their names.
    pools: BTreeMap<String, Dosages>,
}

impl AllowedPools {
    fn path(site: &GatewayState) -> PathBuf {
        site.settings.history_dir.join("allowed-pools")
    }

    /// Reads the file, unless it is damaged, or is from before a version that may have allowed other dosages.
    fn read(site: &GatewayState, versions: GenotypeVersions) -> Option<Self> {
        let bytes = std::fs::read(Self::path(site)).ok()?;
        let (body, _) =
            bytes.split_last_chunk().filter(|it| Digest::of_bytes(FILE_DOMAIN, it.0).0 == *it.1)?;
        let is_recent = |it: &Self| {
            versions.previous.is_none_or(|last| [last, versions.current].contains(&it.version))
        };
        postcard::from_bytes(body).ok().filter(is_recent)
    }

    fn write(&self, site: &GatewayState) -> Result<(), DeclineReason> {
        let mut bytes = postcard::to_stdvec(self).expect("our own types serialise");
        bytes.extend(Digest::of_bytes(FILE_DOMAIN, &bytes).0);
        let written = durable::write(&Self::path(site), &bytes);
        written.map_err(|error| format!("it cannot write to its `history_dir`: {error}").into())
    }
}

/// How a site's pools differ from those that it last allowed.
#[derive(Default)]
pub(super) struct PoolChanges {
    /// The units of all genes, in ascending order.
    all_units: Vec<VariantIndex>,
    present: AllowedPools,
    /// What each changed pool was, with the present dosages of people who are new.
    earlier: BTreeMap<String, Dosages>,
    /// The number of changed pools that differ in few people, if the earlier dosages are known.
    few: Option<usize>,
    /// The changed pools, and the listed variants that have left them.
    units: BTreeSet<VariantIndex>,
}

impl PoolChanges {
    /// Compares the pools of `manifest`. All sites call this at once, to agree on the genes. This blocks the thread.
    ///
    /// The pools `are_open` if a signed freeze has these genotypes, and withholds no unit.
    pub(super) async fn find(
        site: &GatewayState,
        manifest: &SiteManifest,
        versions: GenotypeVersions,
        are_open: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Self, DeclineReason> {
        let table: Option<GeneTable> =
            variant_list::ask(site, manifest, ListQuery::Genes, sum).await?;
        // Without the list's file, the vote on alleles ends the freeze.
        let Some(table) = table.filter(|it| !it.genes.is_empty()) else {
            return Ok(Self::default());
        };
        let (_computation, secret) = (site.computing.begin(), site.history_secret());
        let hash = |id| Digest::of("cofit person of pools", &(secret, id)).0;
        let people = Vec::from_iter(
            manifest.samples.iter().map(|id| u64::from_le_bytes(hash(id).as_chunks().0[0])),
        );
        let places = HashMap::<_, _>::from_iter(people.iter().copied().zip(0_u32..));
        let allowed = AllowedPools::read(site, versions);
        let few = allowed.as_ref().map(|_| 0);
        let is_lost = allowed.is_none() && versions.previous.is_some() && !are_open;
        let AllowedPools { people: earlier_people, pools: mut allowed, .. } =
            allowed.unwrap_or_default();
        let mut moved = Vec::from_iter(earlier_people.iter().map(|it| places.get(it).copied()));
        // With new ids or a new key, most people seem to have left. Nobody is then taken for new, and only the
        // same order of samples shows that a pool has stayed.
        let is_renamed = 2 * moved.iter().flatten().count() < moved.len();
        if is_renamed {
            moved = (0..moved.len() as u32)
                .map(|it| Some(it).filter(|_| moved.len() == people.len()))
                .collect();
        }
        let mut is_known = vec![is_lost || is_renamed; people.len()];
        moved.iter().flatten().for_each(|&place| is_known[place as usize] = true);

        let all =
            || table.genes.iter().flat_map(|gene| gene.units.iter().map(move |unit| (gene, unit)));
        let pools =
            BTreeMap::from_iter(all().filter(|it| it.1.is_pool).map(|it| (it.1.variant, it)));
        let all_units = Vec::from_iter(BTreeSet::from_iter(all().map(|it| it.1.variant)));
        let present = AllowedPools { version: versions.current, people, pools: BTreeMap::new() };
        let (mut changes, mut suspects) =
            (Self { all_units, present, few, ..Self::default() }, BTreeMap::<_, Vec<_>>::new());
        let mut carriers = site.pool.carriers(manifest, &Vec::from_iter(pools.keys().copied()));
        for (gene, unit) in pools.into_values() {
            let name = format!("{}.{}", gene.name, table.classes[usize::from(unit.class)]);
            let present = dosages(carriers.next().await.expect("each pool was asked for"));
            let earlier = allowed.remove(&name).unwrap_or_default().into_iter();
            let earlier = earlier
                .filter_map(|(place, dosage)| Some(((*moved.get(place as usize)?)?, dosage)));
            let mut earlier = Vec::from_iter(
                earlier.chain(present.iter().copied().filter(|it| !is_known[it.0 as usize])),
            );
            earlier.sort_by_key(|it| it.0);
            if earlier != present {
                changes.units.insert(unit.variant);
                changes.few = changes
                    .few
                    .map(|it| it + usize::from(differences(&earlier, &present) < FEW_PEOPLE));
                for listed in gene.units.iter().filter(|it| !it.is_pool && !earlier.is_empty()) {
                    suspects.entry(listed.variant).or_default().push(name.clone());
                }
                changes.earlier.insert(name.clone(), earlier);
            }
            changes.present.pools.insert(name, present);
        }

        // A pool's old row, less that of a variant that has left it, is the rest of the pool.
        let mut carriers = site.pool.carriers(manifest, &Vec::from_iter(suspects.keys().copied()));
        for (variant, pools) in suspects {
            let mut own = dosages(carriers.next().await.expect("each variant was asked for"));
            own.retain(|it| is_known[it.0 as usize]);
            let has_all = |pool: &String| {
                own.iter().all(|it| dosage_of(&changes.earlier[pool], it.0) >= it.1)
            };
            if !own.is_empty() && pools.iter().any(has_all) {
                changes.units.insert(variant);
            }
        }
        Ok(changes)
    }

    /// Returns a sentence that counts the changed pools, if there are any.
    pub(super) fn summary(&self) -> Option<String> {
        let changed = Some(self.earlier.len()).filter(|&it| it > 0)?;
        Some(match self.few {
            Some(few) => format!(
                "Pools that have changed for people of an earlier freeze: {changed}, of which {few} in under ten people"
            ),
            None => format!(
                "Pools that may have changed, since the site has no earlier ones to compare with: {changed}"
            ),
        })
    }

    /// Leaves a request for the operator, if any pool has changed.
    pub(super) fn ask_for_consent(&self, site: &GatewayState) -> Result<(), DeclineReason> {
        let Some(summary) = self.summary().filter(|_| !self.has_consent(site)) else {
            return Ok(());
        };
        let description = format!(
            "rows of this site's changed pools in the next freeze, which otherwise withholds them. \
             {summary}. A pool's old and new rows can together show one person's trait"
        );
        let (name, subject) = (ConsentRequest::POOLS.into(), self.subject());
        site.ask_for_consent(&ConsentRequest {
            name,
            subject,
            description,
            context: Default::default(),
        })
    }

    /// A site that delegates its consents gives this one itself, since no approver sees what has changed.
    fn has_consent(&self, site: &GatewayState) -> bool {
        Consents::new(&site.settings.history_dir).is_given(self.subject())
    }

    fn subject(&self) -> Digest {
        Digest::of("cofit consent to changed pools", &self.present.version)
    }

    /// Records what this site now allows, and returns the units that any site withholds. Its rounds open at how many
    /// sites each has changed. This blocks the thread.
    pub(super) async fn settle(
        mut self,
        site: &GatewayState,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<VariantIndex>, DeclineReason> {
        if self.all_units.is_empty() {
            return Ok(Vec::new());
        }
        if self.has_consent(site) {
            self.units.clear();
        } else {
            self.ask_for_consent(site)?;
            self.present.pools.append(&mut self.earlier);
        }
        self.present.write(site)?;
        if self.units.is_empty() {
            site.use_up_consent(self.subject())?;
        }
        let forecast = Forecast::AtMost(sum.site_count() as u64);
        let mine = self.all_units.iter().map(|it| (self.units.contains(it).into(), forecast));
        let sites = sum.sum_fields(mine.collect()).await;
        Ok(self.all_units.into_iter().zip(sites).filter(|it| it.1 != 0).map(|it| it.0).collect())
    }
}

/// Returns the dosages above zero. A missing one counts as zero.
fn dosages(carriers: Carriers) -> Dosages {
    carriers.listed.into_iter().filter(|it| it.1 > 0.0).map(|it| (it.0, it.1 as f32)).collect()
}

fn dosage_of(dosages: &Dosages, place: u32) -> f32 {
    dosages.binary_search_by_key(&place, |it| it.0).map_or(0.0, |at| dosages[at].1)
}

/// Returns the number of people in whom two pools differ.
fn differences(a: &Dosages, b: &Dosages) -> usize {
    a.iter().filter(|it| dosage_of(b, it.0) != it.1).count()
        + b.iter().filter(|it| dosage_of(a, it.0) == 0.0).count()
}
