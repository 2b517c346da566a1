//! Errors in a site's input files.

use std::path::Path;

/// An error in one of a site's files.
///
/// Its text is sent to the analyst, so it gives the file, line and column, but never a value or an
/// id.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{file}: {kind}")]
pub struct TableError {
    pub(super) file: String,
    pub(super) kind: TableErrorKind,
}

impl TableError {
    /// Returns whether a withdrawal list is readable, and only waits for its operator's decision.
    pub fn is_doubtful_withdrawal(&self) -> bool {
        use TableErrorKind::{DoubtfulWithdrawal, LedgerLoss, UnreadableCopy};
        matches!(self.kind, DoubtfulWithdrawal(_) | UnreadableCopy | LedgerLoss)
    }

    /// Returns whether a disk failed to read offsets, which says nothing about the files themselves.
    pub fn is_failed_read(&self) -> bool {
        matches!(self.kind, TableErrorKind::FailedRead(_))
    }
}

/// What is wrong with the file. Each message continues a sentence that starts with the file's name.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum TableErrorKind {
    #[error("cannot be read: {0}. Put it back, or check the path in the gateway's settings")]
    Unreadable(String),
    #[error(
        "line 1 has no IID column. It must name the columns, with tabs, spaces or commas between them"
    )]
    NoIdColumn,
    #[error(
        "line {line} has {found} columns but the header has {expected}. Check that the file is \
         whole, and write NA for a missing value"
    )]
    Ragged { line: usize, found: usize, expected: usize },
    #[error(
        "can be split into columns in two ways, since its lines may have either a row name and an empty \
         cell, or a spare separator. Write NA in each empty cell, and nothing after a line's last cell"
    )]
    TwoReadings,
    #[error("line {line} has an empty IID. Fill it in or remove the line")]
    EmptyId { line: usize },
    #[error(
        "line {line} is a second header, with other columns than the first. Join the tables by their columns' names"
    )]
    OtherHeader { line: usize },
    #[error("line {line} has a duplicate IID, that of line {first}. Keep one line per person")]
    DuplicateId { line: usize, first: usize },
    #[error("cannot have the score {name}, because {problem}")]
    Score { name: String, problem: String },
    #[error("line 1 has two columns named {0}. Rename one")]
    DuplicateColumn(String),
    #[error(
        "line {line}, column {column} is not a finite number. Write a number with a decimal point and no separator of thousands, or NA if missing; a covariate of labels goes in --cat-covar"
    )]
    NotANumber { line: usize, column: String },
    #[error("column {0} is no longer coded 0/1. Restore the file, or submit a new scan")]
    NotBinary(String),
    #[error(
        "column {0} has too many different values to pick people by. Add a column of broad classes"
    )]
    Identifying(String),
    /// The text of a [`ValueProblem`](crate::ValueProblem).
    #[error("{0}. The site's log has the line and the value. Then submit the scan again")]
    Value(String),
    #[error(
        "line {line}: {problem}. The columns are NAME TYPE MIN MAX LEVELS UNIT FORMULA, between tabs"
    )]
    NotAnEntry { line: usize, problem: &'static str },
    #[error("is a dictionary, which is read only as dictionary.tsv. Rename it, or move it away")]
    MisnamedDictionary,
    #[error(
        "has a column named {0}, and the scan has the range of columns that this name could stand \
         for. Give the column another name, or list the range's columns in another order"
    )]
    NamedLikeRange(String),
    #[error(
        "column {0} has a formula in dictionary.tsv, and is also in the site's files or in recode.txt. \
         Remove it from those, or give it another name there"
    )]
    AlsoDerived(String),
    #[error(
        "has a column named {column}, which the formula of {name} takes for arithmetic. Write \
         `{column}` with these backticks in dictionary.tsv, or put spaces round the minus sign"
    )]
    NamedLikeArithmetic { name: String, column: String },
    #[error("has a column named {0}, which is also an expression. Give the column a plain name")]
    NamedLikeExpression(String),
    #[error(
        "line {line} is not a column's name and replacements, such as `asthma 1=0 2=1 0=NA`. Put only \
         spaces between them, and double quotes round a label with a space or punctuation"
    )]
    NotARecoding { line: usize },
    #[error(
        "{0}. If the files are right as they are, the site's operator runs `cofit phenotypes \
         confirm --gateway FILE`"
    )]
    Doubtful(String),
    #[error(
        "differs from {0} beside it, and only one of the two can be read. Merge them, or move the \
         earlier one away"
    )]
    TwoVersions(String),
    #[error(
        "the withdrawal list cannot be read: {0}. Put it back as plain text; an empty file adds \
         no withdrawals"
    )]
    NoWithdrawals(String),
    #[error(
        "the withdrawal list is in doubt: {0}. The site's operator corrects the list, and runs \
         `cofit withdrawals review --gateway FILE`"
    )]
    DoubtfulWithdrawal(String),
    #[error(
        "this is not the withdrawal list that the gateway reads, which its `withdrawn` setting \
         names. Add these entries to that list, or move this file away"
    )]
    OtherWithdrawals,
    #[error(
        "the ledger has withdrawals that this site cannot read, as after the loss of its key. The \
         site's operator restores that key, or else completes the withdrawal list from the site's \
         own records and runs `cofit withdrawals confirm-list --gateway FILE`"
    )]
    UnreadableCopy,
    #[error(
        "the ledger has recorded a loss of entries, which may have had withdrawals. The site's \
         operator compares the withdrawal list with the site's own records, adds whoever is missing, \
         and runs `cofit withdrawals confirm-list --gateway FILE`"
    )]
    LedgerLoss,
    #[error("nothing was decided about that entry, because {0}")]
    WrongWithdrawal(&'static str),
    #[error("cannot be read: {0}. Restore it from the backup of `history_dir`")]
    RecordUnreadable(String),
    #[error("cannot be written: {0}. Free some space on that disk, or check its permissions")]
    RecordUnwritable(String),
    #[error(
        "column {0} has too many levels for a site covariate at a site of this size. Merge some \
         levels, or pass it to --site-covar if it holds measurements"
    )]
    ManySiteLevels(String),
    #[error("{0}")]
    Expression(String),
    #[error("cannot be read: {0}. Put the output of REGENIE's step 1 beside the phenotype file")]
    NoOffsets(String),
    #[error("cannot be read: {0}. If that lasts, check its disk")]
    FailedRead(String),
    #[error("does not list the trait {0}. Run REGENIE's step 1 for it")]
    Unlisted(String),
    #[error("line 1 does not start with FID_IID. Use a .loco file as REGENIE's step 1 wrote it")]
    NotPredictions,
    #[error("line 1, column {0} is a person who has an earlier column. Make the IIDs unique")]
    DuplicateSample(usize),
    #[error(
        "line {0} has no line break after it, so its last value may be cut. Copy the whole file, or \
         end that line"
    )]
    OpenEnd(usize),
    #[error(
        "gives a path in another folder for the trait {0}, and {1}. Put that trait's .loco file \
         beside the list, and write only the file's name in the list"
    )]
    DoubtfulOffsets(String, &'static str),
    #[error(
        "the trait {0} falls as its offsets rise, so one of the two is reversed. Check its coding, and \
         run REGENIE's step 1 on the values that cofit reads, after any recoding"
    )]
    OpposedOffsets(String),
    #[error("has no line for chromosome {0}. Check that the file is whole")]
    NoChromosome(u8),
}

impl TableError {
    pub(crate) fn io(file: &Path, error: &std::io::Error) -> Self {
        Self::new(file, TableErrorKind::Unreadable(error.to_string()))
    }

    pub(crate) fn new(file: &Path, kind: TableErrorKind) -> Self {
        Self { file: file.display().to_string(), kind }
    }
}
