//! Parses the expressions that may stand for a column in a model, such as `rint(log(ldl))`.
//!
//! No analyst's expression can add columns together, because sums of columns can be built to single
//! people out. That is also why the logarithm of a product is rejected. A formula in the sites' own
//! dictionary may do both.

mod formula;

pub use self::formula::Operator;

/// The deepest nesting of an expression. It bounds the recursion that a request can cause.
const MAX_DEPTH: usize = 8;
/// The largest absolute exponent. A high power is little more than the most extreme person's value.
const MAX_EXPONENT: f64 = 6.0;
/// The most that the absolute exponents of a product's factors may add up to.
const MAX_DEGREE: f64 = 8.0;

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
    /// A constant. Only a formula has one.
    Number(f64),
    /// An operation on a left and a right operand. Only a formula has one.
    Arithmetic(Operator, Box<[Self; 2]>),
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
            Self::Number(_) => Vec::new(),
            Self::Arithmetic(_, operands) => operands.iter().flat_map(Self::columns).collect(),
        }
    }

    /// Checks that no exponent can set the value beyond which the expression is undefined, as in
    /// `(height^6)^4.4`, which overflows above 187. Moving that point would find a person's value.
    ///
    /// This applies to new requests only, since earlier scans must still be computed.
    ///
    /// # Errors
    ///
    /// Returns the problem and its remedy.
    pub fn check_powers(&self) -> Result<(), &'static str> {
        match self {
            Self::Log(inner) | Self::Power(inner, _) if inner.has_unranked_power() => {
                Err("it has a power inside a logarithm or another power. Write x^4 for (x^2)^2, \
                     and log(x) for log(x^2)")
            }
            _ if self.degree() > MAX_DEGREE => {
                Err("its exponents add up to more than 8. Write a simpler expression")
            }
            Self::Column(_) | Self::Number(_) | Self::Arithmetic(..) => Ok(()),
            Self::Rint(inner) | Self::Log(inner) | Self::Power(inner, _) => inner.check_powers(),
            Self::Product(factors) => factors.iter().try_for_each(Self::check_powers),
        }
    }

    fn has_unranked_power(&self) -> bool {
        match self {
            Self::Column(_) | Self::Rint(_) | Self::Number(_) => false,
            Self::Power(..) | Self::Arithmetic(..) => true,
            Self::Log(inner) => inner.has_unranked_power(),
            Self::Product(factors) => factors.iter().any(Self::has_unranked_power),
        }
    }

    fn degree(&self) -> f64 {
        match self {
            Self::Number(_) => 0.0,
            Self::Column(_) | Self::Rint(_) | Self::Log(_) | Self::Arithmetic(..) => 1.0,
            Self::Power(base, exponent) => base.degree() * exponent.abs(),
            Self::Product(factors) => factors.iter().map(Self::degree).sum(),
        }
    }

    /// Returns the expression with each fractional exponent moved to the middle between whole numbers.
    /// It is undefined for the same people, unless their values are so large that a power overflows.
    #[must_use]
    pub fn with_coarse_exponents(&self) -> Self {
        let coarse = |inner: &Self| Box::new(inner.with_coarse_exponents());
        match self {
            Self::Column(_) | Self::Number(_) | Self::Arithmetic(..) => self.clone(),
            Self::Rint(inner) => Self::Rint(coarse(inner)),
            Self::Log(inner) => Self::Log(coarse(inner)),
            Self::Power(base, e) => Self::Power(coarse(base), e.floor().midpoint(e.ceil())),
            Self::Product(all) => {
                Self::Product(all.iter().map(Self::with_coarse_exponents).collect())
            }
        }
    }

    /// Returns whether the expression uses `rint`, and so depends on who is analysed.
    pub fn has_rint(&self) -> bool {
        match self {
            Self::Column(_) | Self::Number(_) | Self::Arithmetic(..) => false,
            Self::Rint(_) => true,
            Self::Log(inner) | Self::Power(inner, _) => inner.has_rint(),
            Self::Product(factors) => factors.iter().any(Self::has_rint),
        }
    }
}

/// Returns the column of a categorical covariate that is written `decile(COLUMN)`.
pub fn decile_argument(covariate: &str) -> Option<&str> {
    Some(covariate.strip_prefix("decile(")?.strip_suffix(')')?.trim())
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
    fn no_exponent_can_set_where_an_expression_is_undefined() {
        let is_allowed = |text| Expression::parse(text).unwrap().check_powers().is_ok();
        for text in ["rint((h^6)^4.4)", "log(log(log(h^.2)))", "h^6*h^6*h^6*h^6*h^2.4", "(h^6*a)^2"]
        {
            assert!(!is_allowed(text), "{text}");
        }
        for text in ["age^2*sex", "log(age)^2", "rint(log(log(a)))", "(a*b)^-1", "rint(a^2)^2"] {
            assert!(is_allowed(text), "{text}");
        }
        let coarse = Expression::parse("a^-.1*b^5.9*c^2").unwrap().with_coarse_exponents();
        assert_eq!(coarse, Expression::parse("a^-.5*b^5.5*c^2").unwrap());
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
