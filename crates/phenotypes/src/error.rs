//! The reasons why the sites reject an analysis before fitting it.

use std::collections::BTreeSet;

use cofit_core::SiteName;

use crate::limits::{MAX_LEVELS, MIN_SAMPLES};

/// The reason why an analysis cannot be resolved into a model. Every site reaches the same one.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ModelError {
    /// One site could not read its phenotype file or its offsets.
    #[error("at site {site}, {error}")]
    Table {
        /// The site whose file is at fault.
        site: SiteName,
        /// The text of that site's [`TableError`](crate::TableError).
        error: String,
    },
    /// No site's phenotype file has a column that the analysis names.
    #[error("unknown column {name}: no site's phenotype file has it. {}", suggest(.near))]
    UnknownColumn {
        /// The name that the analysis gave.
        name: String,
        /// Similar names that some site's file does have.
        near: BTreeSet<String>,
    },
    /// The named trait looks like PLINK's coding, with 1 for a control and 2 for a case.
    #[error(
        "the trait {0} has values among 0, 1, 2 and -9, which looks like PLINK's 1/2 coding. Code \
         controls 0, cases 1 and missing values NA, or pass --model linear if it is a quantity"
    )]
    PlinkCoding(String),
    /// The analysis asks for logistic regression, but the named trait has values other than 0 and
    /// 1.
    #[error(
        "the trait {0} has values other than 0 and 1. Code controls 0, cases 1 and missing values \
         NA, or pass --model linear"
    )]
    NotBinary(String),
    /// The named categorical covariate has a level that is too rare for any site to reveal.
    #[error(
        "the categorical covariate {0} has a level that fewer than {MIN_SAMPLES} analysed people \
         have at every site. Merge its rare levels, or set them to NA"
    )]
    RareLevel(String),
    /// The named categorical covariate has too many levels.
    #[error(
        "the categorical covariate {0} has over {MAX_LEVELS} levels. Merge some, or pass it to \
         --covar if it is a quantity"
    )]
    ManyLevels(String),
    /// Too few samples can be analysed. This is deliberately the same error as for none at all.
    #[error(
        "nobody can be analysed, or fewer than {MIN_SAMPLES} people: check that the phenotype \
         files' IIDs match the genotype files', that some people have the trait and every \
         covariate, and the label given to --stratum"
    )]
    FewSamples,
    /// Some samples have the label that marks males, but too few.
    #[error("fewer than {MIN_SAMPLES} people have the label given to --males: check that label")]
    FewMales,
    /// The analysis is too large or has an invalid option. The text says what to change.
    #[error("{0}")]
    Unsupported(&'static str),
    /// Another site's list of columns or levels could not be decoded.
    #[error(
        "a site's message about its columns could not be read: run the same version of cofit at every site"
    )]
    UndecodableMessage,
}

fn suggest(near: &BTreeSet<String>) -> String {
    if near.is_empty() {
        return "Check its spelling against the files' first lines".to_owned();
    }
    format!("Did you mean {}?", near.iter().take(5).cloned().collect::<Vec<_>>().join(" or "))
}
