# Typed calls at a marker without ALT are replaced

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** PLINK 1.9 writes ALT `.` where nobody at the site has that allele. Such calls of 0 got
imputed dosages of up to 0.56.

**Cause.** An array's markers were matched by both alleles, without a rule for a record that lacks one.

**Fix.** Such a record stands for each of the model's SNPs that have its allele, and is then checked like any other marker. One
whose frequency is far from the panel's is therefore still imputed, as a failed probe.

**Cost.** Stores from such arrays change, and need a new freeze.

**Test.** `test_typed_calls_at_a_marker_without_alt_are_kept` in `tests/e2e/test_array_coverage.py`.
