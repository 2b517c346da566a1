# `0,5` and `0.5` become two levels

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Half of the sites had decimal commas in tab-separated files. With `--cat-covar`, 20 of 20 rows were off, by up to 0.012, with no notice.

**Cause.** Only files with semicolons are respelt, and nothing compared the sites' levels as numbers.

**Fix.** A scan fails if two of its levels differ only in the decimal mark. It also fails if a stratum or a filter asks for a fraction, and a site's labels have the other mark. That does not depend on which fraction it is, so it shows nobody's value.
Refusing every label with a comma was rejected, since `1,2` can be a list of answers.

**Test.** `levels_that_differ_only_in_their_decimal_mark_are_refused` and `a_requested_label_must_have_the_decimal_mark_of_its_column` in `crates/phenotypes`.
