# A scan waits for the erased values of somebody who has withdrawn

**Status.** Fixed.

**Found by.** An outside test of withdrawals.

**How it showed.** Somebody withdrew and their line was erased, while their site was down and lost its copy of a running scan's columns. The scan did not fail. It waited, and told the site to put the old files back. The person was not analysed.

**Cause.** A site tells a withdrawal from an edit by computing the columns again with the earlier withdrawals, which needs the erased values.

**Fix.** The plan pins a keyed digest of who had withdrawn. A scan ends if its columns cannot be made again and that digest has changed. This replaces two loops that tried up to eight earlier lists. It costs eight bytes a site in each plan. A scan now also ends, and no longer waits, if an edit coincides with the withdrawal of somebody whom it did not analyse.

**Test.** `test_a_scan_ends_for_a_withdrawn_person_whose_line_and_columns_are_gone`.
