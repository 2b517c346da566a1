# A reduced scan of an earlier build blames a site that edited nothing

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** An earlier build began a linear scan with `--on-site-loss reduce` on one group. The sites' `covariates.tsv` had -999 where their phenotype files had `NA`.
After the upgrade a site declined, because "its phenotypes or offsets have changed". The scan waited for its whole site timeout, and then advised a resume, which cannot work.

**Cause.** The earlier build took the code for a value, and its plan pins the columns as it read them. The fixed reading gives other columns, which a site cannot tell from an edit.
A logistic scan [ends before it gets that far](earlier-reduced-scan-completes.md).

**Fix.** None yet. Ending every scan that has an earlier plan would do, but would also end the sound linear scans that can now finish on all their sites.
Cancel the scan, discard its rows, which used the code as a value, and submit it again.

**Cost.** None so far.

**Test.** `tests/known_issues/test_earlier_release.py::test_a_reduced_scan_of_an_earlier_build_blames_no_site_that_edited_nothing`.
