//! The part of the freeze in which the sites vote on which allele each of them counts.

use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::{MIN_SITES, VariantEligibility};
use cofit_genotypes::RoughFrequency;
use cofit_protocol::{EarlierFreezes, FreezeRequest, ReversedVariants};
use cofit_qc::{BlockFindings, LinkageSource, StrandVerdict, VotedVariant, compare_alleles};
use cofit_transport::spawn;
use cofit_worker::list_query::ListQuery;
use futures::StreamExt;
use futures::future::Either;

use super::freeze_steps::FreezeSteps;
use super::set_aside::{self, Checksums, EarlierDecision};
use super::{DeclineReason, GatewayState, variant_list};
use crate::blocking::{run_blocking, start_blocking};
use crate::gateway::ReversalNote;
use crate::gateway::worker_pool::SiteManifest;

/// Other samples are taken never to turn a minor allele that is rarer than this into one as clearly the major. It is a choice.
const MAX_TELLING_FREQUENCY: f64 = 0.4;
const REMEDY: &str = "should put its genotype files on the forward strand, or set \
    `exclude_palindromic = true` under `[genotypes]` (if it imputes, name those SNPs in its \
    `exclude` file), and run `cofit import`; then run `cofit freeze` \
    again";
const NO_LIST: &str = "no site can read this freeze's variant list, so the strands of the sites' \
    SNPs cannot be compared. At least one site should put that list back where `variants` in its \
    settings names it, or add `[genotypes]` with that setting and restart; then run `cofit freeze` again";

/// One site's part in the vote.
pub(super) struct AlleleVote<'a> {
    pub site: &'a GatewayState,
    pub manifest: &'a Arc<SiteManifest>,
    pub request: &'a FreezeRequest,
    pub sites: &'a SiteSet,
    /// The fingerprint of each site's genotypes.
    pub genotypes: &'a [Digest],
    /// The vote is only on the variants that this found at enough sites.
    pub census: &'a VariantEligibility,
    /// This site's frequency of every variant that has enough calls.
    pub frequencies: &'a [Option<RoughFrequency>],
    /// Whether the history has a scan with this site.
    pub was_scanned: bool,
    /// The freezes before this one, according to the coordinator.
    pub earlier: &'a EarlierFreezes,
    pub steps: &'a FreezeSteps,
}

impl AlleleVote<'_> {
    /// Names the step in which a `block` is measured and searched. Both depend on every site's genotypes.
    fn step_of(&self, block: VariantIndex) -> Digest {
        Digest::of("cofit block of a vote", &(self.genotypes, block))
    }

    /// Returns what each site sets aside, and whether the list has genes. It declines if this site is outvoted over a whole stretch.
    pub(super) async fn take(
        &self,
        sum: &mut impl SecureSum,
    ) -> Result<(Vec<ReversedVariants>, bool), DeclineReason> {
        let Self { site, manifest, census, genotypes, .. } = *self;
        if manifest.variants == 0 {
            return Ok(Default::default());
        }
        let palindromes = variant_list::ask(site, manifest, ListQuery::Palindromes, sum).await?;
        let (palindromes, has_genes): (Vec<u8>, bool) = palindromes.ok_or(NO_LIST)?;
        let describe = |index| VotedVariant {
            index,
            is_palindromic: palindromes
                .get(index as usize / 8)
                .is_some_and(|byte| byte >> (index % 8) & 1 == 1),
            is_autosomal: self.request.layout.autosomes.contains(&index),
            holders: census.joint_holders([index; 2]),
            frequency: self.frequencies[index as usize],
        };
        let variants = (0..manifest.variants).filter(|&variant| census.carried_widely(variant));
        let all = Digest::of("cofit all sites' genotypes", genotypes);
        let secret = site.identity().keyed_digest("cofit votes on alleles", &all.0);
        let (verdict, reversed) = compare_alleles(variants.map(describe), self, secret, sum).await;
        self.obey(verdict, sum).await?;
        let mine =
            postcard::to_stdvec(&self.set_aside(reversed).await).expect("our own types serialise");
        let all = sum.all_gather(mine).await;
        let all: Result<_, _> = all.iter().map(|bytes| postcard::from_bytes(bytes)).collect();
        all.map(|all| (all, has_genes)).map_err(|_| {
            "the sites have too many reversed variants to list; each should check which allele its \
             files count, and import again"
                .into()
        })
    }

    /// Notes which genotypes are outvoted, and declines if they are this site's.
    async fn obey(
        &self,
        verdict: StrandVerdict,
        sum: &mut impl SecureSum,
    ) -> Result<(), DeclineReason> {
        let Self { site, manifest, genotypes, .. } = *self;
        let (own, me) = (manifest.fingerprints(site.identity()), sum.site_index());
        let named = |indices: &[usize]| {
            let named = self.sites.iter().enumerate().filter(|(index, _)| indices.contains(index));
            Vec::from_iter(named.map(|(_, name)| format!("site {name}"))).join(" and ")
        };
        let (indices, problem) = match &verdict {
            StrandVerdict::Agreed => {
                site.outvoted.clear(site, genotypes, own.without_fids);
                return Ok(());
            }
            StrandVerdict::Outvoted(indices) => (
                &indices[..],
                format!(
                    "the A/T and C/G SNPs of {} are on another strand than most sites', which would \
                 reverse their effects: their frequencies mirror the others' far more often than \
                 ancestry explains. Such a site {REMEDY}",
                    named(indices)
                ),
            ),
            StrandVerdict::Reversed(indices) => (
                &indices[..],
                format!(
                    "the dosages of {} count the other allele than most sites', at nearly all variants of \
                 some stretch or at many throughout, which would reverse their effects. Such a site \
                 should export its files again with dosages of ALT, and run `cofit import`; then run \
                 `cofit freeze` again",
                    named(indices)
                ),
            ),
            StrandVerdict::Divided => (
                &[][..],
                format!(
                    "the sites' A/T and C/G SNPs are on different strands, and neither strand has a \
                 majority. Each site that cannot confirm its strand against a reference panel {REMEDY}"
                ),
            ),
        };
        let own_earlier = indices.contains(&me).then_some(own.without_fids);
        site.outvoted.add(site, genotypes, indices, own_earlier);
        // No site ends the job before all have made that note.
        sum.sum_i64(vec![0]).await;
        if !indices.is_empty() && !indices.contains(&me) {
            // The analyst is told which site declined, so the others go on to a round that never ends.
            sum.sum_i64(vec![0]).await;
        }
        Err(problem.into())
    }

    /// Decides what becomes of this site's `outvoted` variants.
    async fn set_aside(&self, outvoted: Vec<VariantIndex>) -> ReversedVariants {
        let Self { site, manifest, .. } = *self;
        let earlier = self.earlier_decision();
        let has_nothing = outvoted.is_empty() && earlier.variants == ReversedVariants::default();
        if has_nothing || !site.charter().rules.policy.has_checks() {
            return ReversedVariants { missing: outvoted, ..ReversedVariants::default() };
        }
        let key = Digest::of("cofit checksums of dosages", &site.history_secret()).0;
        let keyed = |bytes: &[u8]| {
            u64::from_le_bytes(blake3::keyed_hash(&key, bytes).as_bytes().as_chunks().0[0])
        };
        let all = site.pool.checksums(manifest.chunks());
        let all = all.map(|it| keyed(&it?.to_le_bytes()).try_into().ok());
        let of_variants = all.collect().await;
        let alleles = |variant: VariantIndex| {
            let frequency = self.frequencies[variant as usize]?;
            let of = |is_alt: bool| keyed(&[&variant.to_le_bytes()[..], &[is_alt.into()]].concat());
            (frequency.minor() < MAX_TELLING_FREQUENCY)
                .then(|| [of(frequency.is_alt_major), of(!frequency.is_alt_major)])
        };
        let samples = Digest::of("cofit samples in order", &manifest.samples);
        let checksums = Checksums { key: keyed(&samples.0), of_variants, alleles: &alleles };
        // A scan can still be submitted on an earlier freeze of the same genotypes.
        let may_have_rows = self.was_scanned || earlier.is_same_store;
        set_aside::decide(&outvoted.into_iter().collect(), &earlier, may_have_rows, &checksums)
    }

    /// Returns what this site last set aside. Its own note counts if that is of the present genotypes, or if the
    /// coordinator has sent no freeze.
    fn earlier_decision(&self) -> EarlierDecision {
        let Self { site, manifest, earlier, .. } = *self;
        let moved = || earlier.set_aside.get(&site.name).cloned().unwrap_or_default();
        let noted = ReversalNote::read(&site.settings.state_dir).map(|note| EarlierDecision {
            is_same_list: note.list == manifest.list,
            is_same_store: note.genotypes == manifest.digest_with_fids,
            variants: note.variants,
            moved: moved(),
        });
        let signed = || {
            let latest = earlier.latest.as_ref()?.verify_published(site.charter()).ok()?;
            let pinned = latest.genotypes.get(latest.sites.index_of(&site.name)?)?;
            Some(EarlierDecision {
                is_same_list: latest.request.list == manifest.list,
                is_same_store: manifest.fingerprints(site.identity()).matches(pinned),
                variants: latest.reversed_at(&site.name).clone(),
                moved: moved(),
            })
        };
        match noted {
            Some(noted) if noted.is_same_store => noted,
            noted => signed().or(noted).unwrap_or_default(),
        }
    }
}

fn save(steps: &FreezeSteps, step: Digest, findings: BlockFindings) -> BlockFindings {
    steps.write(&step, &findings);
    findings
}

impl LinkageSource for AlleleVote<'_> {
    fn measure(
        &self,
        block: VariantIndex,
        variants: Vec<VariantIndex>,
    ) -> impl Future<Output = BlockFindings> + Send {
        let (steps, step) = (self.steps.clone(), self.step_of(block));
        if let Some(saved) = steps.read(&step) {
            return Either::Left(std::future::ready(saved));
        }
        let measuring = self.site.pool.linkage(self.manifest, &variants);
        // The block is saved as soon as it is measured, even if the vote has yet to need it.
        Either::Right(spawn(async move {
            let findings = BlockFindings::from(measuring.await);
            run_blocking(move || save(&steps, step, findings)).await
        }))
    }

    fn search(
        &self,
        block: VariantIndex,
        search: impl FnOnce() -> BlockFindings + Send + 'static,
    ) -> impl Future<Output = BlockFindings> + Send {
        let (steps, step) = (self.steps.clone(), self.step_of(block));
        start_blocking(move || save(&steps, step, search()))
    }

    fn is_held_widely(&self, pair: [VariantIndex; 2]) -> bool {
        self.census.joint_holders(pair) >= MIN_SITES
    }
}
