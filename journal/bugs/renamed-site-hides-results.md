# Renaming a site made its earlier results unreadable

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** After a site joined again under another name with the same key, earlier scans neither exported nor verified.

**Cause.** The signers were named by the newest edition that listed their keys, and no other edition was tried.

**Fix.** Each edition is tried until the signers are the record's sites.

**Cost.** None.

**Test.** `test_results_outlive_a_new_name_for_a_site` in `tests/operating/test_charter_history.py`.
