# A label that nobody has changed the model unnoticed

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** `--males sex=M` at sites that write 1 and 2 gave rows coded 0/2, which the provenance called 0/1. `--keep-if
'x!="yes"'` excluded nobody.

**Cause.** The check of the males passed a count of zero. Cells lost their quotes, and options did not.

**Fix.** No males at all is an error, and a site that has fewer than five gives a notice. A first fix gave it only for none, and
an outside test used that to find the sites with a single case of a disease. Quotes around a label are removed in filters, strata
and `--males`.

**Cost.** The notice shows whether five of a site's people have a label, as the levels of a categorical covariate already do to
the other sites.

**Test.** `a_label_for_males_that_nobody_has_is_an_error` in `crates/phenotypes/tests/resolve.rs`, and the test in
`crates/core/src/filter.rs`.
