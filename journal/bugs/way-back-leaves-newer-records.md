# The way back from an upgrade left a site that declined everything

**Status.** Fixed in the manual.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site got its first withdrawal list after the upgrade. With the ledger and `history_dir` restored, 0.3.0 declined every job there, and advised restoring `history_dir`.

**Cause.** `state_dir/inputs` has a second record of the withdrawals, in a format that 0.3.0 cannot read. The manual's steps left it in place.

**Fix.** The manual now says to delete it, and to check the list. The released program cannot be changed, and is right to stop at a record of withdrawals that it cannot read.

**Test.** None in the suite, which has no program of 0.3.0. The outside test passes with the added step.
