//! The part of the freeze in which the sites vote on which allele each of them counts.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::{MIN_SITES, VariantEligibility};
use cofit_genotypes::RoughFrequency;
use cofit_protocol::{EarlierFreezes, FreezeRequest, ReversedVariants};
use cofit_qc::{BlockFindings, LinkageSource, StrandVerdict, VotedVariant, compare_alleles};
use cofit_transport::spawn;
use futures::future::Either;

use super::freeze_patterns::EarlyPatterns;
use super::freeze_steps::FreezeSteps;
use super::freeze_summary::ChecksumKey;
use super::set_aside::{self, Checksums, EarlierDecision};
use super::{DeclineReason, GatewayState, missing_calls, variant_list};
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

/// What the vote has decided.
#[derive(Default)]
pub(super) struct VoteOutcome {
    /// What each site sets aside.
    pub reversed: Vec<ReversedVariants>,
    /// Whether the list has genes.
    pub has_genes: bool,
    /// The search for this site's patterns of missing calls, if the vote has begun it.
    pub patterns: Option<EarlyPatterns>,
}

impl AlleleVote<'_> {
    /// Takes the vote, given this site's answer about the list's `palindromes` and the `checksums` of its dosages.
    /// It declines if this site is outvoted over a whole stretch.
    pub(super) async fn take(
        &self,
        palindromes: impl Future<Output = Option<Vec<u8>>>,
        checksums: Vec<Option<NonZeroU64>>,
        sum: &mut impl SecureSum,
    ) -> Result<VoteOutcome, DeclineReason> {
        let Self { site, manifest, census, genotypes, .. } = *self;
        if manifest.variants == 0 {
            return Ok(Default::default());
        }
        let palindromes = variant_list::share(palindromes.await, false, sum).await?;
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
        let (key, earlier) = (ChecksumKey::of(site), self.earlier_decision());
        let alleles = |variant: VariantIndex| {
            let frequency = self.frequencies[variant as usize]?;
            let of =
                |is_alt: bool| key.hash(&[&variant.to_le_bytes()[..], &[is_alt.into()]].concat());
            (frequency.minor() < MAX_TELLING_FREQUENCY)
                .then(|| [of(frequency.is_alt_major), of(!frequency.is_alt_major)])
        };
        let samples = Digest::of("cofit samples in order", &manifest.samples);
        let checksums =
            Checksums { key: key.hash(&samples.0), of_variants: checksums, alleles: &alleles };
        let source =
            Measurements { vote: self, patterns: self.start_patterns(&earlier, &checksums) };
        let (verdict, outvoted) =
            compare_alleles(variants.map(describe), &source, secret, sum).await;
        self.obey(verdict, sum).await?;
        let mine = self.set_aside(outvoted, &earlier, &checksums);
        let mine = postcard::to_stdvec(&mine).expect("our own types serialise");
        let all = sum.all_gather(mine).await;
        let all: Result<_, _> = all.iter().map(|bytes| postcard::from_bytes(bytes)).collect();
        all.map(|reversed| VoteOutcome { reversed, has_genes, patterns: source.patterns }).map_err(|_| {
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
    fn set_aside(
        &self,
        outvoted: Vec<VariantIndex>,
        earlier: &EarlierDecision,
        checksums: &Checksums,
    ) -> ReversedVariants {
        let has_nothing = outvoted.is_empty() && earlier.variants == ReversedVariants::default();
        if has_nothing || !self.site.charter().rules.policy.has_checks() {
            return ReversedVariants { missing: outvoted, ..ReversedVariants::default() };
        }
        set_aside::decide(
            &outvoted.into_iter().collect(),
            earlier,
            self.may_have_rows(earlier),
            checksums,
        )
    }

    /// A scan can still be submitted on an earlier freeze of the same genotypes.
    fn may_have_rows(&self, earlier: &EarlierDecision) -> bool {
        self.was_scanned || earlier.is_same_store
    }

    /// Starts the search for patterns, unless they are not needed or probably known. Beside the outvoted variants,
    /// it leaves out those that will be missing whatever the vote finds.
    fn start_patterns(
        &self,
        earlier: &EarlierDecision,
        checksums: &Checksums,
    ) -> Option<EarlyPatterns> {
        let Self { site, manifest, steps, .. } = *self;
        let certain = self.set_aside(Vec::new(), earlier, checksums).missing;
        let manifest = manifest.hiding(&certain);
        let may_be_missing = self.may_have_rows(earlier).then(|| match earlier.is_same_list {
            true => earlier.variants.missing.iter().copied().collect(),
            false => BTreeSet::new(),
        });
        (site.charter().rules.policy.has_checks() && missing_calls::are_unknown(site, &manifest))
            .then(|| {
                EarlyPatterns::start(
                    manifest.chunks().into(),
                    may_be_missing,
                    steps,
                    missing_calls::merger(site, &manifest),
                )
            })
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

/// What a site measures during a vote.
struct Measurements<'a> {
    vote: &'a AlleleVote<'a>,
    patterns: Option<EarlyPatterns>,
}

impl Measurements<'_> {
    /// Names the step in which a `block` is measured and searched. Both depend on every site's genotypes.
    fn step_of(&self, block: VariantIndex) -> Digest {
        Digest::of("cofit block of a vote", &(self.vote.genotypes, block))
    }
}

impl LinkageSource for Measurements<'_> {
    fn measure(
        &self,
        block: VariantIndex,
        variants: Vec<VariantIndex>,
    ) -> impl Future<Output = BlockFindings> + Send {
        let (steps, step) = (self.vote.steps.clone(), self.step_of(block));
        if let Some(saved) = steps.read(&step) {
            return Either::Left(std::future::ready(saved));
        }
        let measuring = self.vote.site.pool.linkage(self.vote.manifest, &variants);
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
        let (steps, step) = (self.vote.steps.clone(), self.step_of(block));
        start_blocking(move || save(&steps, step, search()))
    }

    fn note_judged(&self, end: VariantIndex, outvoted: &BTreeSet<VariantIndex>) {
        self.patterns.iter().for_each(|it| it.note_judged(end, outvoted));
    }

    fn is_held_widely(&self, pair: [VariantIndex; 2]) -> bool {
        self.vote.census.joint_holders(pair) >= MIN_SITES
    }
}
