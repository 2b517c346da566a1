//! Defines which scans may be tested for heterogeneity, at which variants, and the record of the tests.

use cofit_core::format::Stored;
use cofit_core::{Digest, ExtraCells, ExtraColumn, Outcome, SiteSet, Tagged, VariantIndex};
use cofit_genotypes::{GENOME_WIDE_LOG10P, Locus, OfferedExcerpt, VariantQuery};
use cofit_regression::{HeterogeneityTest, MIN_HETEROGENEITY_SITES, PublishedEffect};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::rounding::RoundedColumn;
use crate::{Batch, Certified, CharterChain, Freeze, JobRecord, OnSiteLoss, ScanRequest, Signable};

impl ScanRequest {
    /// Returns whether the scan needs a [`Heterogeneity`] record to be complete.
    pub fn tests_heterogeneity(&self) -> bool {
        self.analysis.options.heterogeneity && !self.dry_run
    }

    /// Checks that an analyst who asks for tests of heterogeneity chooses neither their variants nor
    /// their sites.
    ///
    /// # Errors
    ///
    /// Returns the refusal.
    pub fn check_heterogeneity(&self, freeze: &Freeze) -> Result<(), String> {
        if !self.analysis.options.heterogeneity {
            return Ok(());
        }
        let (layout, variants) = (&freeze.request.layout, &self.variants);
        let x = if variants.covers(&layout.x) { layout.x.len() } else { 0 };
        let is_genome_wide = variants.count() == u64::from(freeze.eligibility.variants())
            || variants.covers(&layout.autosomes)
                && variants.count() == (layout.autosomes.len() + x) as u64;
        let problem = if freeze.sites.len() < MIN_HETEROGENEITY_SITES {
            &format!(
                "needs {MIN_HETEROGENEITY_SITES} sites, or it would show their own effects, and the \
                 consortium has {}; leave it out",
                freeze.sites.len()
            )
        } else if self.sites != freeze.sites || self.on_site_loss == OnSiteLoss::Reduce {
            "needs every site in every row; leave out --sites and --on-site-loss reduce"
        } else if !is_genome_wide {
            "needs a genome-wide scan: of all variants, or of all autosomes with or without X"
        } else if !self.analysis.conditioning.is_empty() {
            "cannot go with --condition, which would choose the leads; leave one of them out"
        } else if self.analysis.options.coding != cofit_core::Coding::Additive {
            "is for the additive coding; leave out --coding"
        } else {
            return Ok(());
        };
        Err(format!("--heterogeneity {problem}"))
    }
}

/// The leads of a scan's loci, with what a site needs to check them. A gateway has neither the
/// variants' positions nor, after a restart, the rows. So only a reader can tell that none is missing.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedLeads {
    /// Each lead in genome order, with the certified batch that has its row.
    pub rows: Vec<(VariantIndex, ByteBuf)>,
    /// The leads' part of the variant list, unless there are none.
    pub excerpt: Option<OfferedExcerpt>,
}

impl OfferedLeads {
    /// The most leads that are tested in one scan. Their batches take about 10 MB.
    pub const MAX_COUNT: usize = 1000;

    /// Returns the leads to test in genome order, given a scan's `loci` with the strongest first.
    pub fn choose(loci: &[Locus]) -> Vec<VariantIndex> {
        let mut leads = Vec::from_iter(loci.iter().take(Self::MAX_COUNT).map(|it| it.lead));
        leads.sort_unstable();
        leads
    }

    /// Returns each lead with its effect, if all are significant in rows of `plan`, and no two are of
    /// one locus in the variant list that has these `identities`.
    pub fn verify(
        &self,
        plan: Digest,
        identities: Digest,
        charter: &CharterChain,
    ) -> Option<Vec<(VariantIndex, PublishedEffect)>> {
        if self.rows.is_empty() {
            return Some(Vec::new());
        }
        let indices = Vec::from_iter(self.rows.iter().map(|(lead, _)| *lead));
        let query = VariantQuery { indices, ..VariantQuery::default() };
        let offered = self.excerpt.clone().filter(|_| self.rows.len() <= Self::MAX_COUNT)?;
        let excerpt = offered.verify(&query, identities)?;
        let loci = excerpt.list.loci((0..excerpt.list.len()).map(|variant| (variant, 0.0)));
        if excerpt.indices != query.indices || loci.len() != self.rows.len() {
            return None;
        }
        let effect = |(lead, bytes): &(VariantIndex, ByteBuf)| {
            let batch = Certified::<Batch>::from_bytes(bytes).ok()?.verify_outline(charter).ok()?;
            let row = batch.rows.iter().find(|row| row.variant == *lead)?;
            let Outcome::Fitted(calls, fit) = row.outcome else { return None };
            let effect = PublishedEffect { beta: fit.beta, mean_dosage: 2.0 * calls.alt_frequency };
            (batch.plan == plan && fit.log10p >= GENOME_WIDE_LOG10P).then_some((*lead, effect))
        };
        self.rows.iter().map(effect).collect()
    }
}

/// The record of a scan's tests of heterogeneity, which its sites sign after its last row.
#[derive(Serialize, Deserialize)]
pub struct Heterogeneity {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites that signed the record.
    pub sites: SiteSet,
    /// The leads, in genome order.
    pub leads: Vec<VariantIndex>,
    /// Each column has one cell for each lead.
    columns: Tagged<Vec<RoundedColumn>>,
}

impl Heterogeneity {
    /// Rounds the test of each of the `leads` to the digits that are published.
    pub fn new(
        scan: Digest,
        sites: SiteSet,
        leads: Vec<VariantIndex>,
        tests: &[Option<HeterogeneityTest>],
    ) -> Self {
        let column = |column, cell: fn(HeterogeneityTest) -> f64| {
            RoundedColumn::new(column, tests.iter().map(|test| test.map(cell)))
        };
        let columns = Tagged(vec![
            column(ExtraColumn::HeterogeneityQ, |test| test.q.into()),
            column(ExtraColumn::HeterogeneityFreedom, |test| test.freedom.into()),
            column(ExtraColumn::HeterogeneityP, HeterogeneityTest::p_value),
        ]);
        Self { scan, sites, leads, columns }
    }

    /// Returns the leads' published cells.
    pub fn cells(&self) -> ExtraCells {
        self.columns.0.iter().map(RoundedColumn::expand).collect()
    }
}

impl Stored for Heterogeneity {
    const NAME: &'static str = "a scan's tests of heterogeneity";
    const FORMAT: u8 = 2;
}

impl Signable for Heterogeneity {
    const DOMAIN: &'static str = "cofit heterogeneity";
}

impl JobRecord for Heterogeneity {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
