//! The checks that a scan must pass before it runs, and the history that they compare it with.

mod admit;
mod approval;
mod changes;
mod column;
mod column_difference;
mod controls;
mod coverage;
mod decide;
mod differences;
mod digest;
mod distance;
mod dominance;
mod edits;
mod empty_groups;
mod evaluate;
mod former_sites;
mod freeze;
mod history;
mod hold_text;
mod holders;
mod job;
mod levels;
mod leverage;
mod listed_pairs;
mod lost_values;
mod messages;
mod nested_sets;
mod outlier;
mod pair;
mod people_sets;
mod rebuild;
mod repeated_options;
mod screen;
mod share;
mod shared_people;
mod site_sets;
mod study;
mod tested_variants;
mod unshared;
mod verdict;
mod versions;
mod versions_among_called;
mod weightless;

pub use admit::{Admissions, admit};
pub use approval::{ApprovedHold, Check, Finding};
pub use column::{Column, ColumnSource, Role, ScanDefinition, checked_columns};
pub use differences::CloseDifference;
pub use dominance::VariantSample;
pub use evaluate::MAX_SCANS_AT_ONCE;
pub use freeze::{FreezeVerdict, GenotypeDigests, GenotypeVersions, accept_freeze};
pub use history::{History, HistoryError, HistoryRecord, agree, fingerprint};
pub use job::Submission;
pub use lost_values::{recipes_with_lost_values, restore_values};
pub use people_sets::PeopleSets;
pub use rebuild::{RebuildScans, Rebuilt, rebuild};
pub use study::is_dry_run_of_study;
pub use tested_variants::{TestedScores, TestedVariants};
pub use verdict::{
    Cause, Change, CheckResult, CheckVerdict, Closeness, Concentration, CoveredColumn, Earlier,
    Fingerprints, Hold, Voters,
};
