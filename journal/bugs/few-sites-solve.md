# With three or four sites, one can solve for the others

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** The totals of a scan with site intercepts give the others' allele counts.

**Cause.** The totals are as many equations as there are unknown counts.

**Fix.** None is known. The published rows imply the same equations, so no masking helps.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_one_of_three_sites_cannot_solve_for_the_others_allele_counts`,
which is expected to fail.
