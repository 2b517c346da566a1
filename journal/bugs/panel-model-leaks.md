# The panel's model leaks some haplotypes

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** 2 of 100 tries recovered one person's haplotype over 6 Mb.

**Cause.** A model that imputes rare alleles must keep the haplotypes that carry them.

**Fix.** None is known. Larger clusters leak less and impute worse. We know no model that does neither.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_the_model_does_not_give_a_haplotype_that_only_one_person_has`.
Its panel is built to leak. `bench/imputation/attacks.py` measures how often a realistic one does.
