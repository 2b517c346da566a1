# A reader stays on a branch of the charter that the sites have left

**Status.** Open.

**Found by.** Checking [a stated limit](readers-need-new-charter.md).

**How it showed.** Every site accepted one branch, and then switched to the ledger's. An analyst who had the first took in no later edition, and `doctor` said to get the newest charter.

**Cause.** Both branches carry the sites' signatures, and nothing says which came last. A reader that left one for the other could be led back to revoked keys.

**Fix.** None yet, and none was tried. `--switch-branch` could have the site sign that it gives up the first branch for the second, and a reader could follow half of those signatures.
That needs a new kind of signature in the charter's file and in the ledger.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_reader_leaves_a_branch_that_every_site_has_left` is expected to fail.

## Known issue: Hangs and dead ends, rank 40

**An analyst or custodian stays on a branch of the charter that the sites have left,** if half of them had accepted it. No later amendment reaches them, and `cofit doctor` tells an analyst so.

**Meanwhile.** Send them the new charter.

**Shown by.** `test_a_reader_leaves_a_branch_that_every_site_has_left`
