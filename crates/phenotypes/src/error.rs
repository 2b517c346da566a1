//! The reasons why the sites reject an analysis before fitting it.

use std::collections::BTreeSet;

use cofit_core::SiteName;

use crate::limits::{MAX_LEVELS, MIN_SAMPLES};

/// The reason why an analysis cannot be resolved into a model. Every site reaches the same one, except
/// for [`Self::FailedRead`].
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
    /// This site's disk failed a read. The other sites have not been told, so it must leave the job.
    #[error("{0}")]
    FailedRead(crate::TableError),
    /// No site's phenotype file has a column that the analysis names.
    #[error("unknown column {name}: no site's phenotype file has it. {}", suggest(.name, .near))]
    UnknownColumn {
        /// The name that the analysis gave.
        name: String,
        /// Similar names that some site's file does have.
        near: BTreeSet<String>,
    },
    /// Two sites' dictionaries give a column different formulas or units.
    #[error(
        "column {name} has {} at site {}, but {} at site {}. Every site needs the same line in \
         dictionary.tsv, and its values in that unit",
        .odd.1, .odd.0, .usual.1, .usual.0
    )]
    DefinitionsDiffer {
        /// The column.
        name: String,
        /// A site that differs from the commonest definition, and what it has.
        odd: (SiteName, String),
        /// A site that has the commonest definition, and that definition.
        usual: (SiteName, String),
    },
    /// The trait looks like PLINK's coding, with 1 for a control and 2 for a case.
    #[error(
        "the trait {name} has values among 0, 1 and 2 at {}, which looks like PLINK's 1/2 coding. \
         Such a site declares it with the line `{name} 1=0 2=1 0=NA` in recode.txt, beside its \
         phenotype file, or codes controls 0 and cases 1. If it is a quantity, pass --model linear",
        .sites.join(", ")
    )]
    PlinkCoding {
        /// The trait.
        name: String,
        /// The sites at which it is coded so.
        sites: Vec<String>,
    },
    /// The trait is binary at most sites or is to be fitted as such, but has other values too.
    #[error(
        "the trait {name} has values other than 0 and 1 at {}. If they are codes for missing, such \
         a site writes NA instead, or declares them with a line like `{name} -1=NA 9=NA` in \
         recode.txt, beside its phenotype file. If it is a quantity, pass --model linear",
        .sites.join(", ")
    )]
    NotBinary {
        /// The trait.
        name: String,
        /// The sites that have other values.
        sites: Vec<String>,
    },
    /// The trait looks like PLINK's coding at some sites, and has further values at others.
    #[error(
        "the trait {name} has values among 0, 1 and 2 at {}, which looks like PLINK's 1/2 coding, and \
         other values at {}. Each site declares its codes with a line like `{name} 1=0 2=1 0=NA 3=NA` \
         in recode.txt, beside its phenotype file. If it is a quantity, pass --model linear",
        .sites.join(", "),
        .others.join(", ")
    )]
    PlinkCodingAndOthers {
        /// The trait.
        name: String,
        /// The sites at which it is coded as PLINK does.
        sites: Vec<String>,
        /// The sites that have other values.
        others: Vec<String>,
    },
    /// The named categorical covariate has a level that is too rare for any site to reveal.
    #[error(
        "the categorical covariate {0} has a level that fewer than {MIN_SAMPLES} people \
         have at every site. Merge its rare levels, set them to NA, or pass it to --site-cat-covar"
    )]
    RareLevel(String),
    /// The trait is a quantity at most sites, and has only a few whole numbers at others.
    #[error(
        "the trait {name} has only a few whole numbers, such as 0 and 1, at {}, but is a quantity at \
         the other sites. Ask whether it is the same trait there. If it is, pass --model linear, or \
         call it quantitative in dictionary.tsv",
        .sites.join(", ")
    )]
    NotQuantitative {
        /// The trait.
        name: String,
        /// The sites that have only a few values.
        sites: Vec<String>,
    },
    /// The named categorical covariate has too many levels.
    #[error(
        "the categorical covariate {0} has over {MAX_LEVELS} levels. Merge some, or pass it to \
         --covar if it is a quantity"
    )]
    ManyLevels(String),
    /// Too few samples have the label that marks males.
    #[error("fewer than {MIN_SAMPLES} people have the label given to --males: check that label")]
    FewMales,
    /// Nobody has the label that a filter leaves out. The fields are the column and the label.
    #[error(
        "nobody has the label {1} in column {0}, so that filter leaves nobody out: check the label, or drop the filter"
    )]
    UnknownExcludedLabel(String, String),
    /// The analysis is too large or has an invalid option. The text says what to change.
    #[error("{0}")]
    Unsupported(String),
    /// Another site's list of columns or levels could not be decoded.
    #[error(
        "a site's message about its columns could not be read: run the same version of cofit at every site"
    )]
    UndecodableMessage,
}

fn suggest(name: &str, near: &BTreeSet<String>) -> String {
    if name.contains(['+', '/', '(']) {
        return "An expression can use only rint(x), log(x), x^2 and x*y, and never a sum".into();
    } else if near.is_empty() {
        return "Check its spelling against the files' first lines".to_owned();
    }
    format!("Did you mean {}?", near.iter().take(5).cloned().collect::<Vec<_>>().join(" or "))
}
