# A log names a person with a genotype

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** The error for an unphased array names its first heterozygous person and the variant.

**Cause.** The message had the sample's id. So had the custodian's, for an unphased or incomplete panel.

**Fix.** Both name only the variant. A column's number would identify the person as well.

**Cost.** None.

**Test.** `test_no_error_names_the_person_of_an_unphased_call` in `tests/e2e/test_array_coverage.py`.
