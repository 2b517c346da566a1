//! Parses the expressions that may stand for a column in a model, such as `rint(log(ldl))`.
//!
//! No expression can add columns together, because sums of columns can be built to single people
//! out. That is also why the logarithm of a product is rejected.

/// The deepest nesting of an expression. It bounds the recursion that a request can cause.
const MAX_DEPTH: usize = 8;
/// The largest absolute exponent. A high power is little more than the most extreme person's value.
const MAX_EXPONENT: f64 = 6.0;

/// A value for each person, which a site computes from its phenotype columns.
#[derive(Clone, Debug, PartialEq)]
pub enum Expression<'a> {
    /// The column with this name.
    Column(&'a str),
    /// The rank-based inverse-normal transform over a site's analysed people.
    Rint(Box<Self>),
    /// The natural logarithm, which is missing at or below zero.
    Log(Box<Self>),
    /// A power with a constant exponent.
    Power(Box<Self>, f64),
    /// The product of two or more factors.
    Product(Vec<Self>),
}

impl<'a> Expression<'a> {
    /// Parses `text`. Whatever is not `rint(...)`, `log(...)`, a power or a product is a column's
    /// name, so names such as `height(cm)` and `21001-0.0` need no quotes.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst if the expression is malformed or not allowed.
    pub fn parse(text: &'a str) -> Result<Self, String> {
        Self::parse_nested(text, 0).map_err(|problem| format!("cannot use {text}: {problem}"))
    }

    fn parse_nested(text: &'a str, depth: usize) -> Result<Self, &'static str> {
        let text = text.trim();
        if depth > MAX_DEPTH {
            return Err("it is nested too deeply. Write a simpler expression");
        }
        let inner = |text| Self::parse_nested(text, depth + 1);
        let factors = split_outside_brackets(text, '*');
        if factors.len() > 1 {
            return factors.into_iter().map(inner).collect::<Result<_, _>>().map(Self::Product);
        }
        if let [base, exponent] = split_outside_brackets(text, '^')[..] {
            let exponent = exponent.trim().parse::<f64>().ok();
            let exponent = exponent.filter(|&e| e != 0.0 && e.abs() <= MAX_EXPONENT);
            let exponent = exponent.ok_or("write a number from -6 to 6 after ^, such as age^2")?;
            let base = inner(base)?;
            if base.has_rint() && (exponent < 0.0 || exponent.fract() != 0.0) {
                return Err("rint can be zero or negative, so raise it only to a whole power");
            }
            return Ok(Self::Power(base.into(), exponent));
        }
        let argument = |function| text.strip_prefix(function)?.strip_suffix(')');
        if let Some(argument) = argument("rint(") {
            Ok(Self::Rint(inner(argument)?.into()))
        } else if let Some(argument) = argument("log(") {
            let argument = inner(argument)?;
            if argument.has_rint() {
                Err("rint is negative for half of the people. Write rint(log(x)) instead")
            } else if argument.columns().len() > 1 {
                Err("the logarithm of a product is a sum of columns. Ask the sites to add a column")
            } else {
                Ok(Self::Log(argument.into()))
            }
        } else if let Some(bracketed) = argument("(") {
            inner(bracketed)
        } else if text.is_empty() {
            Err("a column's name is missing. Write x^2 for a power and x*y for a product")
        } else {
            Ok(Self::Column(text))
        }
    }

    /// Returns the names of the columns that the expression reads, in order.
    pub fn columns(&self) -> Vec<&'a str> {
        match self {
            Self::Column(name) => vec![name],
            Self::Rint(inner) | Self::Log(inner) | Self::Power(inner, _) => inner.columns(),
            Self::Product(factors) => factors.iter().flat_map(Self::columns).collect(),
        }
    }

    /// Returns whether the expression uses `rint`, and so depends on who is analysed.
    pub fn has_rint(&self) -> bool {
        match self {
            Self::Column(_) => false,
            Self::Rint(_) => true,
            Self::Log(inner) | Self::Power(inner, _) => inner.has_rint(),
            Self::Product(factors) => factors.iter().any(Self::has_rint),
        }
    }
}

fn split_outside_brackets(text: &str, separator: char) -> Vec<&str> {
    let mut depth = 0i32;
    let is_separator = |c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        c == separator && depth == 0
    };
    text.split(is_separator).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn powers_bind_tighter_than_products_and_odd_names_are_columns() {
        for (text, parsed) in [
            ("age^2 * sex", r#"Product([Power(Column("age"), 2.0), Column("sex")])"#),
            ("rint(log(ldl))", r#"Rint(Log(Column("ldl")))"#),
            ("log(a)*log(b)", r#"Product([Log(Column("a")), Log(Column("b"))])"#),
            ("(a*b)^-1", r#"Power(Product([Column("a"), Column("b")]), -1.0)"#),
            ("height(cm)", r#"Column("height(cm)")"#),
            ("21001-0.0", r#"Column("21001-0.0")"#),
        ] {
            assert_eq!(format!("{:?}", Expression::parse(text).unwrap()), parsed);
        }
    }

    #[test]
    fn what_would_add_columns_or_depend_on_ranks_for_missingness_is_rejected() {
        let deep = format!("{}x{}", "log(".repeat(200), ")".repeat(200));
        for text in ["log(a*b)", "log((a*b)^2)", "log(rint(a))", "rint(a)^.5", "a^b", "a**2", &deep]
        {
            assert!(Expression::parse(text).is_err(), "{text}");
        }
    }
}
