//! Computes the derived columns, which the dictionary defines by formulas.
//!
//! A person's value depends only on that person's cells. The table hands a derived column out like any
//! other, so withdrawals and the disclosure checks need not know the difference.

use cofit_core::Expression;

use super::{PhenotypeTable, TableError, TableErrorKind};
use crate::evaluate::evaluate;

/// A well-formed formula of the dictionary.
pub(crate) struct Formula {
    written: String,
    /// Its line in the dictionary.
    pub line: usize,
}

impl Formula {
    /// Checks that `text`, on `line`, can define the column `name`.
    pub(super) fn new(name: &str, text: &str, line: usize) -> Result<Self, &'static str> {
        let inputs = Expression::parse_formula(text)?.columns();
        let is_id = |name: &&str| ["FID", "IID"].contains(name);
        if Expression::parse(name) != Ok(Expression::Column(name)) || is_id(&name) {
            Err("a column with a FORMULA needs a plain NAME")
        } else if inputs.is_empty() {
            Err("FORMULA reads no column. Write a name such as `21001-0.0` between backticks")
        } else if inputs.iter().any(is_id) {
            Err("FORMULA cannot read IID or FID")
        } else {
            Ok(Self { written: text.into(), line })
        }
    }

    /// Returns the text that the sites compare and record, which has no spaces outside backticks.
    pub(crate) fn text(&self) -> String {
        let mut is_quoted = false;
        let is_kept = |c: &char| {
            is_quoted ^= *c == '`';
            is_quoted || !c.is_whitespace()
        };
        self.written.chars().filter(is_kept).collect()
    }

    pub(crate) fn expression(&self) -> Expression<'_> {
        Expression::parse_formula(&self.written).expect("`new` has parsed it")
    }

    /// Returns the columns that it reads, none of which is derived.
    pub(crate) fn inputs(&self) -> Vec<&str> {
        self.expression().columns()
    }
}

impl PhenotypeTable {
    /// Returns the formula of the named column, even if the files lack an input.
    pub(crate) fn formula(&self, name: &str) -> Option<&Formula> {
        self.dictionary.formulas.get(name)
    }

    /// Returns the columns that the formula of `name` reads, if it has one, and then `name`. A site must
    /// allow all of them.
    pub fn with_inputs<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        self.formula(name).into_iter().flat_map(Formula::inputs).chain([name])
    }

    /// Returns the values of the named column in the order of `samples`, or `None` if it has no formula.
    /// A value is NaN if an input is missing, or if the formula is undefined.
    pub(super) fn derive(
        &self,
        name: &str,
        samples: &[String],
    ) -> Result<Option<Vec<f64>>, TableError> {
        let Some(formula) = self.formula(name) else { return Ok(None) };
        if !self.locations(name)?.is_empty() || self.recodings.columns.contains_key(name) {
            return Err(self.error(TableErrorKind::AlsoDerived(name.into())));
        }
        let is_misread = |column: &&String| {
            let mut unquoted = formula.written.split('`').step_by(2);
            column.contains('-') && unquoted.any(|part| part.contains(column.as_str()))
        };
        if let Some(column) = self.names.iter().find(is_misread).cloned() {
            let kind = TableErrorKind::NamedLikeArithmetic { name: name.into(), column };
            return Err(self.error(kind));
        }
        if let Some(score) = formula.inputs().into_iter().find(|it| self.score(it).is_some()) {
            let problem = format!("the formula of {name} reads it. Remove that formula");
            return Err(self.error(TableErrorKind::Score { name: score.into(), problem }));
        }
        self.parse_numbers(&formula.inputs())?;
        evaluate(&formula.expression(), self, samples, &[]).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableCopy;

    fn table(formula: &str) -> Result<PhenotypeTable, TableError> {
        let dictionary = format!("NAME\tTYPE\tFORMULA\ny\tquantitative\t{formula}\n");
        let file = b"IID ldl statin 1-0.0\na 2 1 7\nb 3 0 8\nc 1 NA 9\n";
        PhenotypeTable::parse("p", file)?
            .with_dictionary(Some(("site/dictionary.tsv".into(), dictionary.into())))
    }

    fn values(table: &PhenotypeTable) -> Result<String, TableError> {
        Ok(format!("{:?}", table.numbers(&["y"], &["a", "b", "c"].map(String::from))?[0]))
    }

    #[test]
    fn a_value_is_missing_if_an_input_is_or_if_it_is_undefined() {
        for (formula, wanted) in [
            ("ldl / (1 - 0.5 * statin)", "[4.0, 3.0, NaN]"),
            ("ldl ^ statin", "[2.0, 1.0, NaN]"),
            ("1 / (ldl / statin)", "[0.5, NaN, NaN]"),
            ("`1-0.0` - ldl", "[5.0, 5.0, 8.0]"),
            ("ldl + absent", "[NaN, NaN, NaN]"),
        ] {
            let table = table(formula).unwrap();
            assert_eq!(values(&table).unwrap(), wanted, "{formula}");
            assert_eq!(table.has("y"), !formula.contains("absent"));
            assert_eq!(values(&TableCopy::of(&table).into_table(None).unwrap()).unwrap(), wanted);
        }
    }

    #[test]
    fn a_formula_that_could_be_misread_is_an_error() {
        for (formula, cause) in [
            ("1-0.0 * ldl", "takes for arithmetic"),
            ("ldl\t+ statin", "line 2: it has more cells"),
            ("y + 1", "line 2: FORMULA reads a column that has a formula"),
            ("IID + 1", "line 2: FORMULA cannot read IID"),
            ("21001-0.0", "line 2: FORMULA reads no column"),
        ] {
            let error = table(formula).and_then(|table| values(&table)).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
