# Declaring an unknown sex holds the scan that asked for it

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** A site [declined X](unknown-sex-taken-for-male.md), and wrote `sex 0=NA` as the notice said. The scan had sex as a covariate, and was then held:
"who is analysed is the same as in scan", with its own id, "at nearly every site". So was a new submission. No row is wrong.

**Cause.** The scan entered the history at its admission, before the decline. The people of unknown sex are now left out of it.

**Fix.** None yet. The history would have to know that nothing was revealed about the earlier set of people. `cofit history rebuild` frees both scans.

**Cost.** None so far.

**Test.** `tests/known_issues/test_site_lists.py::test_declaring_an_unknown_sex_does_not_hold_the_declined_scan`, which is expected to fail.
