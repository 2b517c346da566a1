# A log names a person with a genotype

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** The error for an unphased array names its first heterozygous person and the variant.

**Cause.** The message has the sample's id. This comes from reading the code.

**Fix.** None yet. Proposed: give the column's number.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_no_log_names_the_person_of_an_unphased_call`, which is
expected to fail.
