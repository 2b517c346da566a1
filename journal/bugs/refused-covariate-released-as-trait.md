# The approval of a refused covariate released it as the trait

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** A covariate that only one site has was held, approved, consented to and then refused. A scan with
that column as its trait then ran without a hold, and its rows were that site's own.

**Cause.** A consent enters the history at admission, before the null fit can refuse the scan, and it applied to the
column in any role.

**Fix.** A consent covers the approved scan's column only in the role that it had there. As a covariate it meets the
same refusal again, and as the trait it is held.

**Cost.** A column that singles out a site needs an approval and a consent for each role in which it is used.

**Test.** `test_the_approval_of_a_refused_covariate_does_not_release_it_as_the_trait` in
`tests/disclosure/test_coverage.py`.
