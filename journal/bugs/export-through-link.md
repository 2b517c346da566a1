# An export through a symbolic link kept the old index and sidecar

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** With `--out latest.tsv.gz`, a link, the target got the new rows and kept its old companions. tabix then found
none of 69 rows, and `verify` rejected the file.

**Cause.** The link was followed for the rows, but the companions were named after the link.

**Fix.** The companions are written beside both names.

**Cost.** Such an export has two copies of its sidecar, unless that is a link too.

**Test.** `test_an_export_through_a_link_verifies_under_both_names` in `tests/faults/test_export_files.py`.
