# Two scans can differ by the one absent site that has a variant

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** If some sites or a group lack a trait, subtracting two scans gives one site's allele
counts. An outage does the same to a scan of a stratum.

**Cause.** The rules for fewer sites look at the connected sites, and not at those that contribute to the
variant. This comes from reading the code.

**Fix.** None yet. Proposed: withhold a variant that only one or two absent sites contribute to.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_two_traits_do_not_differ_by_the_one_other_site_that_has_a_variant`,
which is expected to fail.
