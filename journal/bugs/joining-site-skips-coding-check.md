# A site that joins a reduced scan skips the check of the trait's coding

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** One site's 0/1 column was pooled with the others' measurement, although the same request fails with all sites present.

**Cause.** The first plan's kind of regression was passed on as if the analyst had chosen it.

**Fix.** Sites that no earlier plan had together pass the checks of a new scan first.

**Test.** `tests/e2e/test_pinned_scans.py`, which had expected such a scan to complete without `--model linear`.
