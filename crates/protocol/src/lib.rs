//! Defines what the nodes of a consortium agree on: the charter, the signed requests and records,
//! and the messages.
//!
//! The crate does no I/O. `docs/protocol.md` describes how the messages are used.
//!
//! # Example
//!
//! An analyst signs a request, and any node that has the charter can check who signed it.
//!
//! ```
//! use cofit_masking::Identity;
//! use cofit_protocol::{Charter, FreezeRequest, Member, Signed};
//!
//! let ada = Identity::generate();
//! let charter = Charter {
//!     name: "example".into(),
//!     analysts: vec![Member::new("ada", ada.public())],
//!     // The other fields are left out here.
//! #   groups: vec![], rules: Default::default(), sites: vec![], coordinators: vec![],
//! #   custodian: None, scores: vec![], registered: vec![], approvers: vec![],
//! };
//!
//! let request = FreezeRequest { nonce: [7; 16], ..FreezeRequest::default() };
//! let mut signed = Signed::new(request, &ada);
//! assert_eq!(signed.analyst(&charter).unwrap(), "ada");
//!
//! signed.body.nonce = [8; 16];
//! assert!(signed.analyst(&charter).is_err());
//! ```

pub mod analyst;
mod batch;
pub mod bundle;
mod chain;
mod charter;
mod charter_policy;
mod control;
mod data_version;
mod definition;
mod earlier_freezes;
mod fit;
mod following;
mod forks;
pub mod format1;
mod groups;
mod health;
mod heterogeneity;
pub mod history;
mod history_format3;
mod job_tree;
pub mod keeping;
mod labels;
pub mod log;
pub mod lookup;
mod masks;
mod membership;
pub mod near_duplicate;
mod outline;
pub mod peer;
mod pins;
mod polygenic;
mod quality;
mod records;
mod request;
pub mod retirement;
pub mod room;
mod rounding;
mod scan_filter;
mod scan_rows;
mod signed;
pub mod site;
mod site_pcs;
mod study;
mod traits;
mod witness;

pub use batch::{Batch, BatchHeader, BatchOutline};
pub use chain::{CharterChain, Edition, Endorsement};
pub use charter::{Charter, CharterError, Coordinator, Custodian, Member, parse_toml};
pub use cofit_phenotypes::RegisteredScore;
pub use control::ControlRequest;
pub use data_version::{ColumnVersion, DataVersion, VersionedColumn};
pub use definition::FitDefinition;
pub use earlier_freezes::{EarlierFreezes, ScannedFreeze, VariantFlags};
pub use fit::Fit;
pub use health::HealthReport;
pub use heterogeneity::{Heterogeneity, OfferedLeads};
pub use job_tree::MerklePath;
pub use labels::{ScanLabels, SelectedBy};
pub use masks::Masks;
pub use outline::{Cohort, FirstReleaseColumns, FreezeOutline, PlanOutline};
pub use pins::{Disagreement, InputPin, PlanPins, PlanePins, ScanPins, SourceInputs};
pub use polygenic::{OffsetSource, PooledScore, SourceScan};
pub use quality::QualityVerdicts;
pub use records::{
    Admitted, Freeze, FreezeDetails, Plan, PlanDetails, ReversedVariants, SeparatedFit,
    SetAsideDosages, StandingConsents, Verdict, Weightless, keys,
};
pub use request::{AnnotatedList, FreezeRequest, OnSiteLoss, ScanId, ScanRequest, Selection};
pub use rounding::published_frequency;
pub use scan_filter::ScanFilter;
pub use scan_rows::{Checks, ScanRows};
pub use signed::{
    Certified, Deadline, DetachedSignature, JobRecord, REQUEST_EXPIRED, Signable, Signed,
    VerificationError,
};
pub use site_pcs::SitePcsReady;
pub use study::StudyRow;
pub use traits::{ColumnLevels, TraitKind, TraitList, TraitSummary, TraitsRequest};
pub use witness::{
    DatedPosition, LedgerGeneration, LossAcceptance, LossDecision, WitnessedPosition,
};

/// The number of consecutive variants in a batch, which is four chunks of a genotype store.
pub const BATCH_VARIANTS: u32 = 4 * cofit_core::CHUNK_VARIANTS;
