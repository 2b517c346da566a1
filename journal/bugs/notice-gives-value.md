# A notice gives one person's value

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** Fourteen dry runs gave the height of the tallest person at a named site, under `strict`.

**Cause.** A notice names each site at which an expression is undefined, and an exponent could move the value at which
that begins. Overflow did so, and so did `log(log(log(x^e)))`. Leaving out the site's name would still have given the
largest value of all.

**Fix.** A new request may have no power inside a logarithm or another power, and its exponents may add up to at most 8.
Only values of over 30 million can then overflow, and the notice is computed with exponents that are rounded to halves,
so no bisection is left. Earlier scans' expressions are still computed.

**Cost.** Expressions such as `(x^2)^2` and `log(x^2)` must be written in another way. A held scan that has one must be
submitted again.

**Test.** `tests/disclosure/test_one_person.py::test_a_notice_does_not_give_the_largest_value_at_a_site`, and
`no_exponent_can_set_where_an_expression_is_undefined` in `crates/core`.
