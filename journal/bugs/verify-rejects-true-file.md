# `verify` calls a true file without a sidecar altered

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** It happens after a wider scan of the same model, and for a GWAS-SSF file from a running
scan that left out alleles.

**Cause.** The search stops at the newest scan whose rows match, and counts rows that GWAS-SSF has no place
for. This comes from reading the code.

**Fix.** None yet. Proposed: try every scan, and count with the format's rule.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_verifying.py::test_a_true_file_verifies_after_a_wider_scan_of_its_model`,
which is expected to fail.
