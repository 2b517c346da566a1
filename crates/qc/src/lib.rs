//! Quality control: finds errors in one site's data that its files alone do not show.
//!
//! A site counts its genotypes at a fixed sample of the variants, its [`Survey`]. When a scan has
//! all its rows, the site compares its own data with an extract of those rows, the
//! [`ScanDigest`], which holds pooled allele frequencies and the strongest associations. Where the
//! right answer is whatever most sites have, the sites count their votes in a secure sum. Each check
//! ends in at most one [`SiteWarning`](cofit_core::SiteWarning), and all that it rests on stays in
//! the site's [`QualityFindings`].
//!
//! One check, [`compare_alleles`], is made earlier. It stops a freeze, or sets single variants aside.
//!
//! Another, [`compare_columns`], stops a scan before it is admitted.
//!
//! The thresholds are judgements. `journal/site-errors.md` has their false alarms and their power.
//!
//! # Example
//!
//! ```
//! use cofit_qc::{GenotypeCounts, Survey};
//!
//! // Twenty variants at which half of the people have no call.
//! let dosages = [0.0, 1.0, f64::NAN, f64::NAN].repeat(50);
//! let variants = (0..20).map(|variant| GenotypeCounts::of(variant, &dosages)).collect();
//! let survey = Survey { variants, ..Survey::default() };
//! assert_eq!(survey.warnings()[0].check, "missing calls");
//! ```

mod alleles;
mod columns;
mod effects;
mod failed_checks;
mod findings;
mod frequencies;
mod scan_digest;
mod sex;
mod survey;
mod votes;

pub use alleles::{
    BlockFindings, LinkageSource, MIN_VOTE_CALLS, MeasuredLinkage, StrandVerdict, VotedVariant,
    compare_alleles,
};
pub use columns::{
    Confirmations, OutvotedColumns, OwnColumns, ProfileCache, compare_columns, compares_sex,
};
pub use effects::{HitScore, OwnEffect, compare_effects};
pub use failed_checks::{CheckedData, EarlierErrors, FailedChecks};
pub use findings::{QualityFindings, TraitFindings};
pub use frequencies::{FrequencyPair, compare_frequencies, frequencies_disagree, frequency_pairs};
pub use scan_digest::{ScanDigest, ScanObserver};
pub use sex::{SexColumn, is_sex_column, mentions_sex};
pub use survey::{GenotypeCounts, Survey, XCalls, surveyed_chunks};
