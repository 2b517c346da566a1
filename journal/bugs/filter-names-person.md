# A filter can name a person

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** With a record number in the file, one dry run gives that person's diagnosis. Bisecting a
filter does the same for the largest value of any column.

**Cause.** The limit of 100 values applies to `--stratum` and not to `--keep-if`, and a hold is itself an
answer. This comes from reading the code.

**Fix.** None yet. Proposed: apply the limit to filters of equality.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_filter_on_a_record_number_does_not_give_a_diagnosis`,
which is expected to fail.
