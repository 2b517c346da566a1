# A scan that was approved just before an upgrade loses the notice of its approval

**Status.** Open. It came with the fix for [scans that went on with the wrong people](earlier-plan-keeps-wrong-people.md), `866d22bc`.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under the build a648cea, the outlier check held a scan. It was approved and admitted, but had no plan at the upgrade. The new program completed it
without the signed notice of the hold and the approval. Only the `approvals` in its status remain, and they do not name the check. No row is wrong.

**Cause.** An earlier admission is checked again from the scan's request, which drops the notice. The scan then passes on its own approval, which is in the sites' history.
The notice that an approval covers a column is given only for another scan's approval.

**Fix.** None yet, and none was tried. The sites would have to tell a scan that has lost its notice from one that still has it.

**Cost.** None so far.

**Test.** `tests/known_issues/test_earlier_release.py::test_a_scan_that_was_approved_before_the_upgrade_says_so`.
