//! Describes a value that keeps its column from being scanned, and what its site can do.

use std::path::PathBuf;

use super::dictionary::Entry;
use super::file::{Line, TableFile};
use super::{TableError, TableErrorKind};

/// A value that keeps its column from being scanned.
///
/// It displays as the column, the rule and the remedy, which may be sent to the analyst. Only
/// [`Self::for_operator`] gives the line and the value.
pub struct ValueProblem {
    column: String,
    rule: BrokenRule,
    file: PathBuf,
    line: usize,
    pub(super) value: String,
}

/// The rule that a value breaks.
pub(super) enum BrokenRule {
    OutsideEntry(Entry),
    /// The value is the result of the column's formula.
    DerivedOutsideEntry(Entry),
    LikelyCode,
    FilesDiffer,
    /// In the column of `--males`, a second label would count as female.
    UnknownSex,
    /// The number's point or comma may separate thousands.
    UnclearMark,
    /// The label may or may not be the same as another spelling of its number.
    UnclearSpelling,
    /// The value is `NA`, which a declaration may or may not call a true label.
    DeclaredNa,
    /// `recode.txt` gives a number to only one of `NA` and the empty cell, and this is the other.
    HalfFilled,
    /// The label may be one that `recode.txt` names, in another code page.
    UnknownEncoding,
    /// A replacement that matches no cell may be meant for the value.
    MissedByCode,
    /// The value's replacement has quotes or other marks that would become part of its label.
    QuotedLabel,
    /// The label has another decimal mark than the one that the scan asks for.
    OtherMark,
}

impl ValueProblem {
    /// Describes how a cell, which is given by its file, line and column, breaks a `rule` of the named column.
    pub(super) fn new(
        name: &str,
        rule: BrokenRule,
        (file, line, column): (&TableFile, &Line, usize),
    ) -> Self {
        let value = file.cell(line, column).into();
        Self { column: name.into(), rule, file: file.path.clone(), line: line.number, value }
    }

    /// Returns the name of the value's column.
    pub fn column(&self) -> &str {
        &self.column
    }

    /// Returns the error for the analyst, which names the value's file.
    pub(crate) fn to_error(&self) -> TableError {
        TableError::new(&self.file, TableErrorKind::Value(self.to_string()))
    }

    /// Describes the problem with its file and line, but without the participant's value.
    pub fn for_log(&self) -> String {
        format!("{}: line {}: {self}", self.file.display(), self.line)
    }

    /// Describes the problem with its file, line and value. The text must not leave the site.
    pub fn for_operator(&self) -> String {
        let Self { file, line, value, rule, .. } = self;
        let allowed = match rule {
            BrokenRule::OutsideEntry(entry) | BrokenRule::DerivedOutsideEntry(entry) => {
                format!(", which is not {entry}")
            }
            _ => String::new(),
        };
        format!("{}: line {line} has `{value:.40}`{allowed}: {self}", file.display())
    }
}

impl std::fmt::Display for ValueProblem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = &self.column;
        match self.rule {
            BrokenRule::OutsideEntry(Entry::Binary) => write!(
                f,
                "column {name} has a value other than 0 and 1, although dictionary.tsv calls it \
                 binary. The site corrects it, or declares its codes with a line like \
                 `{name} 1=0 2=1 0=NA` or `{name} CODE=NA` in recode.txt, beside its phenotype file"
            ),
            BrokenRule::OutsideEntry(_) => write!(
                f,
                "column {name} has a value that its entry in dictionary.tsv does not allow. The site \
                 corrects the value or its unit, or declares a code with a line like \
                 `{name} CODE=NA` in recode.txt, beside its phenotype file"
            ),
            BrokenRule::DerivedOutsideEntry(_) => write!(
                f,
                "the formula of column {name} gives a value that its entry in dictionary.tsv does not \
                 allow. The site checks the values, codes and units of the columns that it reads"
            ),
            BrokenRule::LikelyCode => write!(
                f,
                "column {name} has what may be a code for a missing value, such as -9, NONE or #DIV/0!. The \
                 site adds the line `{name} CODE=NA` to recode.txt, beside its phenotype file, or \
                 `{name} CODE=CODE` if it is a true value"
            ),
            BrokenRule::MissedByCode => write!(
                f,
                "column {name} has a replacement in recode.txt that matches no cell, but may be meant \
                 for some, as a list, a range or another spelling. The site writes one for each value \
                 as the file spells it, like `{name} 6=NA 7=NA \"Not known\"=NA`, or removes it"
            ),
            BrokenRule::QuotedLabel => write!(
                f,
                "column {name} has a replacement in recode.txt whose right side has quotes, brackets, an \
                 arrow or a dash that would become part of a label. The site writes it plainly, as in \
                 `{name} Unknown=NA 9=-1`, or in plain double quotes"
            ),
            BrokenRule::OtherMark => write!(
                f,
                "column {name} has labels like 0,5 where the scan asks for one like 0.5, or the \
                 reverse. The analyst writes the label with a point, and the site saves its file with \
                 decimal points, or adds a line like `{name} 0,5=0.5` to recode.txt"
            ),
            BrokenRule::FilesDiffer => write!(
                f,
                "column {name} differs between the phenotype file and the covariate file, or is \
                 missing in only one of them. The site keeps the column in one file, or declares a \
                 code with a line like `{name} CODE=NA` in recode.txt"
            ),
            BrokenRule::UnclearMark => write!(
                f,
                "column {name} has numbers like 2.150 or 2,150, whose mark may separate thousands, since \
                 the rest of the file does not show that it is the only decimal mark. The site saves \
                 the file with tabs, decimal points and no separator of thousands. A column of lists \
                 such as 1,2,3 must be categorical in dictionary.tsv"
            ),
            BrokenRule::UnclearSpelling => write!(
                f,
                "column {name} has labels like 2019.10 and 2019.1, which may be two labels or one \
                 number. The organiser lists its LEVELS in dictionary.tsv, or the site gives each \
                 spelling its label in recode.txt, as in `{name} 2019.10=2019.10 2019.1=2019.1` or \
                 `{name} 0.50=0.5`"
            ),
            BrokenRule::HalfFilled => write!(
                f,
                "column {name} has NA or empty cells, and recode.txt gives a number only to the other \
                 kind. The site declares both, as in `{name} NA=0 \"\"=0`, or keeps one missing with \
                 `\"\"=NA` or `NA=\"\"`"
            ),
            BrokenRule::DeclaredNa => write!(
                f,
                "column {name} has NA, which means a missing value, although it is among the LEVELS in \
                 dictionary.tsv, or recode.txt has NA=NA. If it is missing, remove it there. If it is \
                 a true label, give it another name with a line like `{name} NA=NAM` in recode.txt"
            ),
            BrokenRule::UnknownEncoding => write!(
                f,
                "column {name} has a label that recode.txt may mean, but the file is not in UTF-8, so \
                 its characters are uncertain. The site saves the file as UTF-8"
            ),
            BrokenRule::UnknownSex => write!(
                f,
                "column {name} has several labels besides that of the males, and all would count as \
                 female. The site declares the one for an unknown sex with a line like `{name} 0=NA` \
                 in recode.txt, or with `{name} 0=0` if those people are not male. If it spells \
                 the males' label otherwise, it recodes that"
            ),
        }
    }
}
