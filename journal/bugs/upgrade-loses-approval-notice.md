# A scan that was approved just before an upgrade lost the notice of its approval

**Status.** Fixed. It came with the fix for [scans that went on with the wrong people](earlier-plan-keeps-wrong-people.md), `866d22bc`.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under the build a648cea, the outlier check held a scan. It was approved and admitted, but had no plan at the upgrade. The new program completed it
without the signed notice of the hold and the approval. Only the `approvals` in its status remain, and they do not name the check. No row is wrong.

**Cause.** An earlier admission is checked again from the scan's request, which drops the notice. The scan then passes on its own approval, which is in the sites' history.
The notice that an approval covers a column is given only for another scan's approval.

**Fix.** The coordinator shows the sites the earlier admission. They verify it, still check the scan from its request, and repeat its notices if they admit it again.

**Cost.** One more signed record in that job.

**Test.** `tests/upgrade/test_approved_scan.py`.
