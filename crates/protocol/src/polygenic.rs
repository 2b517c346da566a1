//! Defines what a scan with polygenic offsets may ask for, and what its plan records about them.

use std::ops::Range;

use cofit_core::{Analysis, Coding, Digest, Policy, VariantIndex};
use minicbor::{Decode, Encode};

use crate::{Certified, Freeze, OnSiteLoss, Plan, ScanRequest, Signed};

/// A score is rounded to this many steps for each standard deviation.
const SCORE_STEPS: f64 = 128.0;
/// A spread is rounded to this many steps for each allele.
const SPREAD_STEPS: f64 = 256.0;

/// The outcome of a *source scan*: the same model without offsets, on the freeze's thinned variants.
///
/// With this and its own files, a site that has lost its disk computes the same offsets again.
#[derive(Clone, Encode, Decode)]
pub struct SourceScan {
    /// A keyed digest of each site's columns without offsets, in site order.
    #[n(0)]
    pub columns: Vec<Digest>,
    /// Each thinned variant's score in two bytes and spread in one, which is zero if it is not used.
    #[cbor(n(1), with = "minicbor::bytes")]
    scores: Vec<u8>,
}

/// What a [`SourceScan`] keeps of one variant's row.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct PooledScore {
    /// The dosages' product with the null residuals, over `spread` and the root of the total weight.
    pub score: f64,
    /// √(2p(1 − p)) for the pooled frequency p.
    pub spread: f64,
}

impl SourceScan {
    /// Rounds the `scores`, of which there is one for each thinned variant.
    pub fn new(columns: Vec<Digest>, scores: impl Iterator<Item = Option<PooledScore>>) -> Self {
        let encode = |PooledScore { score, spread }| {
            let [low, high] = ((score * SCORE_STEPS).round() as i16).to_le_bytes();
            [low, high, (spread * SPREAD_STEPS).round() as u8]
        };
        Self { columns, scores: scores.flat_map(|score| score.map_or([0; 3], encode)).collect() }
    }

    /// Iterates over the rounded scores.
    pub fn scores(&self) -> impl Iterator<Item = Option<PooledScore>> {
        self.scores.as_chunks().0.iter().map(|&[low, high, spread]| {
            (spread > 0).then(|| PooledScore {
                score: f64::from(i16::from_le_bytes([low, high])) / SCORE_STEPS,
                spread: f64::from(spread) / SPREAD_STEPS,
            })
        })
    }
}

/// The records of a scan with polygenic offsets, from which a site gets them for a scan that follows it.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct OffsetSource {
    /// The earlier scan's request.
    pub request: Signed<ScanRequest>,
    /// Its plan.
    pub plan: Certified<Plan>,
}

impl ScanRequest {
    /// Returns the digest of the scan whose polygenic offsets this one takes, in place of fitting its own.
    pub fn offset_source(&self) -> Option<Digest> {
        self.labels.source.as_ref().filter(|_| self.analysis.options.polygenic).map(|it| it.scan)
    }

    /// Returns whether the sites fit polygenic offsets for this scan.
    pub fn fits_offsets(&self) -> bool {
        self.analysis.options.polygenic && self.offset_source().is_none()
    }

    /// Returns the one chromosome of this scan's variants, if it may take that one's offset from `source`.
    ///
    /// No disclosure check sees the offsets, so the scan must have the source's model, and every variant that it
    /// tests or conditions on must have had that very offset in the source's rows.
    pub fn chromosome_within(&self, source: &Self) -> Option<u8> {
        let (own, theirs) = (&self.analysis, &source.analysis);
        let model = |analysis: &Analysis| {
            let (conditioning, segments) = Default::default();
            let mut model =
                Analysis { conditioning, segments, full_newton: false, ..analysis.clone() };
            let options = &mut model.options;
            (options.heterogeneity, options.case_frequencies, options.masks) = Default::default();
            model
        };
        let is_same = (self.freeze, &self.sites, model(own))
            == (source.freeze, &source.sites, model(theirs))
            && source.offset_source().is_none();
        let segment = |analysis: &Analysis, variant| {
            analysis.segment_of(variant).map(|index| analysis.segments[index].clone())
        };
        let used = self.variants.iter().chain(own.conditioning.iter().map(|it| it.variant));
        let mut chromosomes = used.map(|variant| {
            let found = segment(own, variant);
            let is_as_in_source =
                source.variants.contains(variant) && found == segment(theirs, variant);
            // Variants beyond X have no offset.
            is_as_in_source.then(|| found.map_or(0, |it| it.chromosome))
        });
        let first = chromosomes.next()??;
        let has_their_segments = own.segments.iter().all(|it| theirs.segments.contains(it));
        (is_same && has_their_segments && chromosomes.all(|it| it == Some(first))).then_some(first)
    }

    /// Returns the number and the variants of each chromosome that has segments.
    pub fn chromosomes(&self) -> Vec<(u8, Range<VariantIndex>)> {
        let runs = self.analysis.segments.chunk_by(|a, b| a.chromosome == b.chromosome);
        runs.map(|run| (run[0].chromosome, run[0].variants.start..run[run.len() - 1].variants.end))
            .collect()
    }

    /// Checks that a request for polygenic offsets has nothing that they cannot go with.
    ///
    /// # Errors
    ///
    /// Returns the refusal.
    pub fn check_polygenic(&self, freeze: &Freeze, policy: Policy) -> Result<(), String> {
        let (analysis, autosomes) = (&self.analysis, &freeze.request.layout.autosomes);
        if !analysis.options.polygenic {
            return Ok(());
        }
        let chromosomes = self.chromosomes();
        let edges = analysis.segments.iter().flat_map(|it| [it.variants.start, it.variants.end]);
        let autosome_count =
            chromosomes.iter().filter(|it| autosomes.contains(&it.1.start)).count();
        let problem = if policy == Policy::Strict {
            "is not allowed under the strict policy, whose history would not hold the offsets; have \
             the sites supply --offsets"
        } else if analysis.offsets.is_some() {
            "fits the offsets itself; leave out --offsets"
        } else if self.on_site_loss == OnSiteLoss::Reduce {
            "borrows from every site, so no row can lack one; leave out --on-site-loss reduce"
        } else if self.offset_source().is_some() {
            // Its plan compares it with the source, which has passed the checks below.
            return Ok(());
        } else if !self.variants.covers(autosomes) {
            "needs a genome-wide scan, with all variants of the autosomes"
        } else if !edges.is_sorted() || !chromosomes.is_sorted_by(|a, b| a.0 < b.0) {
            "needs a variant list whose chromosomes are in order"
        } else if autosome_count < 2 {
            "leaves out one chromosome at a time, so the variant list needs two autosomes"
        } else if !analysis.conditioning.is_empty() {
            "cannot go with --condition; leave one of them out, or condition by `cofit scan loci \
             --stepwise` afterwards"
        } else if analysis.options.coding != Coding::Additive {
            "is for the additive coding; leave out --coding"
        } else {
            return Ok(());
        };
        Err(format!("--polygenic {problem}"))
    }
}
