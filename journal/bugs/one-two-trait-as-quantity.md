# A trait of 1 and 2 runs as a quantity

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** It happens if one site has a third code.

**Cause.** Sites with only 0 and 1 counted against those with a quantity, and sites with 1 and 2 did not.

**Fix.** They count too. The scan fails and names both kinds of site. Where the sites with a quantity are not
outnumbered, each site with nothing above 2 gets a notice.

**Cost.** A true count that exceeds 2 at under half of the sites now needs `--model linear`.

**Test.**
`tests/e2e/test_doubtful_phenotypes.py::test_a_trait_of_ones_and_twos_is_not_a_quantity_for_one_sites_third_code`.
