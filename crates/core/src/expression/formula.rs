//! Parses a formula of the sites' dictionary, such as `ldl / (1 - 0.3 * statin)`, into an
//! [`Expression`].

use super::Expression;

/// The longest formula. It bounds the recursion, and what the sites send each other.
const MAX_FORMULA_BYTES: usize = 512;

/// An arithmetic operation in a formula.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// `a + b`
    Add,
    /// `a - b`
    Subtract,
    /// `a * b`
    Multiply,
    /// `a / b`
    Divide,
    /// `a ^ b`
    Raise,
}

impl<'a> Expression<'a> {
    /// Parses a formula, which has columns, numbers, `+ - * / ^`, brackets and `log(...)`, with the usual
    /// precedence. A name that is not plain stands between backticks.
    ///
    /// # Errors
    ///
    /// Returns the problem and its remedy.
    pub fn parse_formula(text: &'a str) -> Result<Self, &'static str> {
        use Operator::{Add, Divide, Multiply, Subtract};
        let text = text.trim();
        if text.len() > MAX_FORMULA_BYTES {
            return Err("FORMULA has over 512 bytes");
        }
        let all = operators(text);
        let last = |wanted: [Operator; 2]| all.iter().rfind(|(_, it)| wanted.contains(it));
        let power = all.iter().find(|_| !text.starts_with('-'));
        let split = last([Add, Subtract]).or(last([Multiply, Divide])).or(power);
        let join = |operator, left, right| Ok(Self::Arithmetic(operator, Box::new([left, right])));
        let between = |start, end| text.strip_prefix(start)?.strip_suffix(end);
        if let Some(&(at, operator)) = split {
            join(operator, Self::parse_formula(&text[..at])?, Self::parse_formula(&text[at + 1..])?)
        } else if let Some(negated) = text.strip_prefix('-') {
            join(Subtract, Self::Number(0.0), Self::parse_formula(negated)?)
        } else if let Some(argument) = between("log(", ')') {
            Ok(Self::Log(Self::parse_formula(argument)?.into()))
        } else if let Some(bracketed) = between("(", ')') {
            Self::parse_formula(bracketed)
        } else if let Some(name) = between("`", '`').filter(|name| !name.contains('`')) {
            Ok(Self::Column(name))
        } else if let Some(number) = number(text) {
            Ok(Self::Number(number))
        } else if text.starts_with(char::is_alphabetic) && text.chars().all(is_in_word) {
            Ok(Self::Column(text))
        } else {
            Err("FORMULA may have only columns, numbers with a decimal point, + - * / ^, brackets \
                 and log(), with a name such as `21001-0.0` between backticks")
        }
    }
}

fn is_in_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_' || c == '.'
}

fn number(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

/// Returns the position of each binary operator outside brackets and backticks.
fn operators(text: &str) -> Vec<(usize, Operator)> {
    let (mut found, mut depth, mut is_quoted) = (Vec::new(), 0, false);
    for (at, c) in text.char_indices() {
        is_quoted ^= c == '`';
        depth += i32::from(!is_quoted && c == '(') - i32::from(!is_quoted && c == ')');
        let operator = match c {
            _ if is_quoted || depth != 0 => continue,
            '+' => Operator::Add,
            '-' => Operator::Subtract,
            '*' => Operator::Multiply,
            '/' => Operator::Divide,
            '^' => Operator::Raise,
            _ => continue,
        };
        let before = &text[..at];
        let follows_operand = before.trim_end().ends_with(|c| is_in_word(c) || ")`".contains(c));
        // The sign in 1e-3 belongs to the number.
        let word = before.rsplit(|c| !is_in_word(c)).next().unwrap_or_default();
        if follows_operand && word.strip_suffix(['e', 'E']).and_then(number).is_none() {
            found.push((at, operator));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_have_the_usual_precedence() {
        for (text, bracketed) in [
            ("a - b - c + d", "((a-b)-c)+d"),
            ("a/b*c^2", "(a/b)*(c^2)"),
            ("-a^2 * -b", "(0-(a^2))*(0-b)"),
            ("a^b^-2", "a^(b^(0-2))"),
            ("1e-3*age-log(a)/log(b)", "(0.001*`age`)-((log(a))/(log(b)))"),
        ] {
            let parsed = [text, bracketed].map(|it| Expression::parse_formula(it).unwrap());
            assert_eq!(parsed[0], parsed[1], "{text}");
        }
        let quoted = Expression::parse_formula("`21001-0.0` / `height (cm`").unwrap();
        assert_eq!(quoted.columns(), ["21001-0.0", "height (cm"]);
    }

    #[test]
    fn anything_else_is_rejected() {
        let deep = format!("{}x", "-".repeat(600));
        for text in
            ["rint(a)", "a +", "(a", "a)", "(a)(b)", "a b", "a**2", "a/0,7", "2a", "", &deep]
        {
            assert!(Expression::parse_formula(text).is_err(), "{text}");
        }
    }
}
