# The custodian refused a renamed site

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After a rename, a site that lost its store never imputed again, and scans waited for it.

**Cause.** The custodian looked for the new name in its own, older charter, since later editions may not add a site.

**Fix.** It also knows a site by its keys.

**Cost.** None.

**Test.** `tests/operating/test_charter_history.py::test_the_custodian_serves_a_renamed_site`.
