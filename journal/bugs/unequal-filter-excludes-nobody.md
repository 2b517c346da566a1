# A `!=` filter whose label nobody has left nobody out

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `statin!='yes'` analysed 3,000 people instead of about 2,050, and `treated!=1` kept the treated of a site that
wrote `TRUE`.

**Cause.** Nothing checked that anybody has the label.

**Fix.** It is an error if no site has the label. A site at which fewer than five people have it gets a notice, since it may
rightly have none, and cofit cannot tell that from another spelling. Columns of over 100 values are not checked, as the answer
could be about one person.

**Cost.** The sites learn how many of them have the label.

**Test.** `tests/e2e/test_expressions.py::test_what_is_not_allowed` and
`test_a_site_that_writes_an_excluded_label_otherwise_is_named`.
