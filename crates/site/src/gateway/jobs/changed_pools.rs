//! Withholds the pools that have changed for people whom an earlier freeze had, until their site consents.
//!
//! A pool is a maximum, so its old row, less its new one and that of a variant which has left it, can be one person's
//! trait however many people's dosages changed. So any change counts, and so does a pool that the site did not have.
//! `journal/gene-tests.md` has the attacks.
//!
//! The site compares each pool with its [`AllowedPools`], in which a missing dosage differs from zero. Without that
//! file, every pool counts as changed, unless the site has never had other genotypes, or has [`OpenPools`].

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cofit_core::sum::Forecast;
use cofit_core::{CHUNK_VARIANTS, Digest, SecureSum, VariantIndex};
use cofit_disclosure::checks::GenotypeVersions;
use cofit_genotypes::GeneTable;
use cofit_protocol::Freeze;
use cofit_worker::list_query::ListQuery;
use futures::StreamExt;

use super::allowed_pools::{AllowedPools, PoolDosages, dosage_of, dosages};
use super::{DeclineReason, GatewayState, variant_list};
use crate::gateway::worker_pool::SiteManifest;
use crate::{ConsentRequest, Consents};

/// A request for consent counts apart the pools that have changed in fewer people.
const FEW_PEOPLE: usize = 10;

/// The pools of which the last freeze has allowed rows.
#[derive(Clone, Copy)]
pub(super) enum OpenPools<'a> {
    /// They are the present ones.
    Present,
    /// They had these checksums, before an upgrade.
    Upgraded(&'a BTreeMap<VariantIndex, Option<u64>>),
}

impl<'a> OpenPools<'a> {
    /// Finds them if the signed `freeze` withholds no unit, and has genotypes that `manifest` knows.
    pub(super) fn of(
        freeze: &Freeze,
        site: &GatewayState,
        manifest: &'a SiteManifest,
    ) -> Option<Self> {
        let own = manifest.fingerprints(site.identity());
        if !freeze.changed_units().is_empty() {
            None
        } else if freeze.genotypes.iter().any(|pinned| own.matches(pinned)) {
            Some(Self::Present)
        } else {
            manifest.pinned_pools(site.identity(), &freeze.genotypes).map(Self::Upgraded)
        }
    }

    /// Returns those of these ascending `pools` that have other dosages in `manifest`.
    async fn differing(
        self,
        site: &GatewayState,
        manifest: &SiteManifest,
        pools: &[VariantIndex],
    ) -> BTreeSet<VariantIndex> {
        let Self::Upgraded(earlier) = self else { return BTreeSet::new() };
        let mut numbers = Vec::from_iter(pools.iter().map(|it| it / CHUNK_VARIANTS));
        numbers.dedup();
        let chunks = Vec::from_iter(numbers.iter().map(|&it| manifest.chunk(it)));
        let present: Vec<_> = site.pool.checksums(&chunks).collect().await;
        let variants =
            numbers.iter().flat_map(|it| (it * CHUNK_VARIANTS..).take(CHUNK_VARIANTS as usize));
        let differing = variants.zip(present).filter(|(variant, now)| {
            pools.binary_search(variant).is_ok() && earlier.get(variant) != Some(now)
        });
        differing.map(|it| it.0).collect()
    }
}

/// How a site's pools differ from those that it last allowed.
#[derive(Default)]
pub(super) struct PoolChanges {
    /// The units of all genes, in ascending order.
    all_units: Vec<VariantIndex>,
    present: AllowedPools,
    /// What each changed pool was, with the present dosages of people who are new.
    earlier: BTreeMap<String, PoolDosages>,
    /// The number of changed pools that differ in few people, if the earlier dosages are known.
    few: Option<usize>,
    /// The changed pools, and the listed variants that have left them.
    units: BTreeSet<VariantIndex>,
}

impl PoolChanges {
    /// Compares the pools of `manifest`. All sites call this at once, to agree on the genes. This blocks the thread.
    pub(super) async fn find(
        site: &GatewayState,
        manifest: &SiteManifest,
        versions: GenotypeVersions,
        open: Option<OpenPools<'_>>,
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
        let open = open.filter(|_| allowed.is_none());
        let is_lost = allowed.is_none() && versions.previous.is_some() && open.is_none();
        let mut allowed = allowed.unwrap_or_default();
        let mut moved = Vec::from_iter(allowed.people.iter().map(|it| places.get(it).copied()));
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
        let mut present = AllowedPools::new(versions.current, people);
        let everybody = present.add_set(0..is_known.len() as u32);
        let (mut changes, mut suspects) =
            (Self { all_units, present, few, ..Self::default() }, BTreeMap::<_, Vec<_>>::new());
        let variants = Vec::from_iter(pools.keys().copied());
        let unknown = match open {
            Some(open) => open.differing(site, manifest, &variants).await,
            None => BTreeSet::new(),
        };
        let (mut carriers, mut moved_sets) =
            (site.pool.carriers(manifest, &variants), BTreeMap::new());
        for (gene, unit) in pools.into_values() {
            let name = format!("{}.{}", gene.name, table.classes[usize::from(unit.class)]);
            let (found, now) =
                (carriers.next().await.expect("each pool was asked for"), &mut changes.present);
            let uncalled = found.listed.iter().filter(|it| it.1.is_nan()).map(|it| it.0);
            let missing = if found.is_absent { everybody } else { now.add_set(uncalled) };
            let present = PoolDosages { carriers: dosages(&found), missing: Some(missing) };
            let stored = allowed.pools.remove(&name);
            let stayed = stored.iter().flat_map(|it| &it.carriers);
            let stayed = stayed
                .filter_map(|&(place, dosage)| Some(((*moved.get(place as usize)?)?, dosage)));
            let joined = present.carriers.iter().copied().filter(|it| !is_known[it.0 as usize]);
            let mut earlier = PoolDosages { carriers: stayed.chain(joined).collect(), ..present };
            earlier.carriers.sort_by_key(|it| it.0);
            if let Some(stored) = stored {
                earlier.missing = stored.missing.map(|key| {
                    *moved_sets.entry((key, missing)).or_insert_with(|| {
                        let stayed = allowed.set(key).filter_map(|it| moved[it as usize]);
                        let joined =
                            Vec::from_iter(now.set(missing).filter(|&it| !is_known[it as usize]));
                        now.add_set(stayed.chain(joined))
                    })
                });
            } else if unknown.contains(&unit.variant) {
                earlier = PoolDosages::default();
            }
            if earlier != present {
                changes.units.insert(unit.variant);
                changes.few =
                    changes.few.map(|it| it + usize::from(differ_in_few(now, &earlier, &present)));
                for listed in
                    gene.units.iter().filter(|it| !it.is_pool && !earlier.carriers.is_empty())
                {
                    suspects.entry(listed.variant).or_default().push(name.clone());
                }
                changes.earlier.insert(name.clone(), earlier);
            }
            changes.present.pools.insert(name, present);
        }

        // A pool's old row, less that of a variant that has left it, is the rest of the pool.
        let mut carriers = site.pool.carriers(manifest, &Vec::from_iter(suspects.keys().copied()));
        for (variant, pools) in suspects {
            let mut own = dosages(&carriers.next().await.expect("each variant was asked for"));
            own.retain(|it| is_known[it.0 as usize]);
            let has_all = |pool: &String| {
                own.iter().all(|it| dosage_of(&changes.earlier[pool].carriers, it.0) >= it.1)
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
        let subject = self.subject();
        if self.has_consent(site) {
            self.units.clear();
        } else {
            self.ask_for_consent(site)?;
            self.present.pools.append(&mut self.earlier);
        }
        self.present.write(site)?;
        if self.units.is_empty() {
            site.use_up_consent(subject)?;
        }
        let forecast = Forecast::AtMost(sum.site_count() as u64);
        let mine = self.all_units.iter().map(|it| (self.units.contains(it).into(), forecast));
        let sites = sum.sum_fields(mine.collect()).await;
        Ok(self.all_units.into_iter().zip(sites).filter(|it| it.1 != 0).map(|it| it.0).collect())
    }
}

/// Returns whether two pools, whose sets are in `all`, differ in few people.
fn differ_in_few(all: &AllowedPools, a: &PoolDosages, b: &PoolDosages) -> bool {
    let carriers = a.carriers.iter().chain(&b.carriers).map(|it| it.0);
    let differs = |&place: &u32| dosage_of(&a.carriers, place) != dosage_of(&b.carriers, place);
    let mut people = BTreeSet::from_iter(carriers.filter(differs));
    if a.missing != b.missing {
        let [a, b] = [a, b]
            .map(|it| BTreeSet::from_iter(it.missing.into_iter().flat_map(|key| all.set(key))));
        people.extend(a.symmetric_difference(&b).take(FEW_PEOPLE));
    }
    people.len() < FEW_PEOPLE
}
