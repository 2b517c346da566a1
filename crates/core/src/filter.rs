//! Describes the conditions of `--keep-if`, which choose the people whom a scan analyses.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A condition on one phenotype column, such as `age<50`. A missing value never meets it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// The column's name.
    pub column: String,
    /// What the column's value must be.
    pub condition: Condition,
}

/// A comparison with a constant. Equality compares labels, and the others compare numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// The value is this label or number.
    Equal(String),
    /// The value is present, and is not this label or number.
    NotEqual(String),
    /// The value is less than this number.
    Below(f64),
    /// The value is at most this number.
    AtMost(f64),
    /// The value is greater than this number.
    Above(f64),
    /// The value is at least this number.
    AtLeast(f64),
    /// The value is a number, and not missing.
    Present,
}

/// Removes the double quotes around a label, as is done for the cells of a phenotype file.
pub fn unquoted(label: &str) -> &str {
    label.strip_prefix('"').and_then(|inner| inner.strip_suffix('"')).unwrap_or(label)
}

impl FromStr for Filter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const USAGE: &str = "write a column, one of = != < <= > >=, and a value, such as 'age<50'. \
                             Give --keep-if once for each condition";
        let is_operator = |c| "=!<>".contains(c);
        let (column, rest) = text.split_at(text.find(is_operator).ok_or(USAGE)?);
        let (operator, value) = rest.split_at(rest.find(|c| !is_operator(c)).ok_or(USAGE)?);
        let (column, value) = (column.trim(), unquoted(value.trim()));
        if column.is_empty() || value.is_empty() || value.contains(is_operator) {
            return Err(USAGE);
        }
        let number = value.parse().ok().filter(|number: &f64| number.is_finite());
        let number = number.ok_or("only a number can follow <, <=, > or >=, as in 'age<50'");
        let condition = match operator {
            "=" | "==" => Condition::Equal(value.into()),
            "!=" => Condition::NotEqual(value.into()),
            "<" => Condition::Below(number?),
            "<=" => Condition::AtMost(number?),
            ">" => Condition::Above(number?),
            ">=" => Condition::AtLeast(number?),
            _ => return Err(USAGE),
        };
        Ok(Self { column: column.into(), condition })
    }
}

impl fmt::Display for Filter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (operator, value): (_, &dyn fmt::Display) = match &self.condition {
            Condition::Equal(label) => ("=", label),
            Condition::NotEqual(label) => ("!=", label),
            Condition::Below(number) => ("<", number),
            Condition::AtMost(number) => ("<=", number),
            Condition::Above(number) => (">", number),
            Condition::AtLeast(number) => (">=", number),
            Condition::Present => ("!=", &"NA"),
        };
        write!(f, "{}{operator}{value}", self.column)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_reads_back_and_a_malformed_one_is_rejected() {
        for text in ["sex=2", "batch!=a b", "age<50", "x<=-1.5", "x>0", "x>=3"] {
            assert_eq!(text.parse::<Filter>().unwrap().to_string(), text);
        }
        assert_eq!(" sex == 2".parse::<Filter>().unwrap().to_string(), "sex=2");
        assert_eq!("x!=\"yes\"".parse::<Filter>().unwrap().to_string(), "x!=yes");
        for text in ["age", "<5", "age<", "age<old", "age=>5", "sex=2,age<50", "x<nan"] {
            assert!(text.parse::<Filter>().is_err(), "{text}");
        }
    }
}
