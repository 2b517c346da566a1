# Of two probes that disagree, the first is used

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** The rows depend on the order of the two lines.

**Cause.** An array's duplicates were not compared.

**Fix.** They are compared by the import's rule. If they contradict each other, the variant is imputed instead, and more than a
few give a notice. Otherwise they fill each other's missing calls, and a call on which they differ is imputed.

**Cost.** Stores from such arrays change, and need a new freeze.

**Test.** `test_probes_that_contradict_each_other_are_not_used` and `test_probes_that_agree_fill_each_others_missing_calls` in
`tests/e2e/test_array_coverage.py`.
