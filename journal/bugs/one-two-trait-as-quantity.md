# A trait of 1 and 2 runs as a quantity

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** It happens if one site has a third code.

**Cause.** The sites with two values do not count against that site. This comes from reading the code.

**Fix.** None yet. Proposed: fail, and name the sites.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_a_trait_of_ones_and_twos_is_not_a_quantity_for_one_sites_third_code`,
which is expected to fail.
