# `verify` called a true file without a sidecar altered

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** It happened after a wider scan of the same model, and for a GWAS-SSF file from a running scan that
left out alleles.

**Cause.** The search stopped at the newest scan whose rows matched. To find how far a scan had got, it also counted
rows that GWAS-SSF has no place for.

**Fix.** The search goes on, and prefers a scan that the file has every row of. The count uses the format's own rule.

**Cost.** A file that lacks rows and names no scan is now compared with every scan. This was not measured.

**Test.** `tests/e2e/test_verifying.py::test_a_true_file_verifies_after_a_wider_scan_of_its_model` and
`test_an_early_ssf_export_verifies_online_although_it_leaves_out_some_alleles`.
