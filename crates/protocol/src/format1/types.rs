//! The layout of everything that release 0.1.0 stored or signed. Never change this file.
//!
//! postcard encodes by position, so each type here has the fields and variants of that release in
//! their order. None of them refers to a type that a later release might change.

#![allow(dead_code, reason = "a field that nobody reads must still be decoded")]
#![allow(missing_docs, reason = "the fields mean what those of the current types do")]

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteArray, ByteBuf};

pub(super) type Digest = [u8; 32];
pub(super) type Sites = BTreeSet<String>;

/// An event in the ledger. Scans are named by their ids.
#[derive(Deserialize)]
pub enum Event {
    Frozen { digest: Digest, variants: u32 },
    Submitted(Box<Signed<ScanRequest>>),
    Planned { scan: String, sites: Sites, notices: Vec<String> },
    Ended { scan: String, state: ScanState, reason: Option<String> },
    Controlled(String, ScanControl),
    Declined { scan: String, site: String, reason: String, published: u64 },
}

#[derive(Deserialize)]
pub enum ScanState {
    Queued,
    Running,
    Complete,
    Incomplete,
    Refused,
    Failed,
    Cancelled,
}

#[derive(Deserialize)]
pub enum ScanControl {
    Resume,
    Cancel,
    Prioritise(i32),
}

#[derive(Deserialize)]
pub struct Signed<T> {
    pub(super) body: T,
    pub(super) signer: [u8; 32],
    pub(super) signature: ByteArray<64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LedgerPosition {
    pub sequence: u64,
    pub hash: Digest,
}

#[derive(Serialize, Deserialize)]
pub struct ScanRequest {
    pub(super) nonce: [u8; 16],
    pub(super) freeze: Digest,
    pub(super) analysis: Analysis,
    pub(super) sites: Sites,
    pub(super) variants: Vec<Range<u32>>,
    pub(super) on_site_loss: OnSiteLoss,
    pub(super) site_timeout: Duration,
    pub(super) dry_run: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum OnSiteLoss {
    Refuse,
    Reduce,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Analysis {
    pub phenotype: String,
    pub covariates: Vec<String>,
    pub categorical: Vec<String>,
    pub family: Option<Family>,
    pub site_intercepts: bool,
    pub full_newton: bool,
    /// The column and its label.
    pub stratum: Option<(String, String)>,
    /// Each variant's index and name.
    pub conditioning: Vec<(u32, String)>,
    pub firth: Firth,
    pub offsets: Option<String>,
    /// The column and its label.
    pub males: Option<(String, String)>,
    /// Each segment's variants, its chromosome, and whether it is hemizygous.
    pub segments: Vec<(Range<u32>, u8, bool)>,
    pub info: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Family {
    Logistic,
    Linear,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Firth {
    Fallback,
    Below(f64),
    All,
}

#[derive(Deserialize)]
pub(super) struct Freeze {
    pub nonce: [u8; 16],
    pub list: Digest,
    pub parts: Vec<Digest>,
    pub terms: Digest,
    pub sites: Sites,
    pub genotypes: Vec<(Digest, Digest)>,
    pub model: Option<String>,
    /// [`EligibilityTables`], compressed with zstd.
    pub eligibility: ByteBuf,
}

#[derive(Deserialize)]
pub(super) struct EligibilityTables {
    pub sites: u32,
    pub patterns: ByteBuf,
    /// Two bytes for each variant.
    pub codes: ByteBuf,
    pub uncalled: ByteBuf,
}

#[derive(Deserialize)]
pub(super) struct Plan {
    pub scan: Digest,
    pub sites: Sites,
    pub verdict: Verdict,
}

#[derive(Deserialize)]
pub(super) enum Verdict {
    Admitted(Box<Admitted>),
    Admissible(Vec<String>),
    Refused(String),
    Failed(String),
}

#[derive(Deserialize)]
pub(super) struct Admitted {
    pub model: ResolvedModel,
    pub columns: Vec<Digest>,
    pub contributing: Sites,
    pub withdrawals: f64,
    pub admissions: (Admission, Option<Admission>),
    pub conditioning_means: Vec<f64>,
    pub null_model: NullModel,
    pub segment_models: Vec<NullModel>,
}

#[derive(Deserialize)]
pub(super) struct ResolvedModel {
    pub analysis: Analysis,
    pub family: Family,
    pub levels: Vec<Vec<String>>,
    pub notices: Vec<String>,
}

#[derive(Deserialize)]
pub(super) struct Admission {
    scan: Digest,
    history: Digest,
    withheld: Withheld,
    neighbours: Vec<(u64, Option<EarlierScan>, Option<Withheld>)>,
}

#[derive(Deserialize)]
struct Withheld {
    patterns: Vec<u64>,
    if_reducible: Vec<u64>,
    lacking: Option<u64>,
}

#[derive(Deserialize)]
struct EarlierScan {
    id: Digest,
    sites: Sites,
    fingerprints: Vec<Digest>,
    recipe: Vec<u8>,
}

#[derive(Deserialize)]
pub(super) struct NullModel {
    pub family: Family,
    pub site_intercepts: bool,
    pub samples: u32,
    pub intercepts: u32,
    pub dropped: Vec<String>,
    pub basis: (Vec<BasisColumn>, Vec<f64>),
    pub to_orthonormal: Vec<f64>,
    pub coefficients: Vec<f64>,
    pub outcome_mean: f64,
    pub outcome_spread: f64,
    pub loss: f64,
    pub lengths: Vec<f64>,
    pub leverage: [f64; 3],
    pub shortcuts: bool,
    pub firth: Firth,
    pub info: bool,
    pub offset: Option<(u8, f64)>,
    pub male_share: Option<f64>,
    pub case_rates_differ: bool,
}

#[derive(Deserialize)]
pub(super) enum BasisColumn {
    Intercept,
    Covariate { place: u64, centre: f64, spread: f64 },
}

#[derive(Deserialize)]
pub(super) struct Batch {
    pub plan: Digest,
    pub sites: Sites,
    /// Each variant's index and outcome.
    pub rows: Vec<(u32, Outcome)>,
}

#[derive(Deserialize)]
pub(super) enum Outcome {
    Fitted(CallStats, Estimate),
    Withheld,
    Collinear(CallStats),
    NoConvergence(CallStats),
}

#[derive(Deserialize)]
pub(super) struct CallStats {
    pub samples: u32,
    pub alt_frequency: f64,
    pub info: Option<f64>,
}

#[derive(Deserialize)]
pub(super) struct Estimate {
    pub beta: f64,
    pub se: f64,
    pub log10p: f64,
    pub method: Method,
}

#[derive(Deserialize)]
pub(super) enum Method {
    MaximumLikelihood,
    Firth,
    LeastSquares,
}
