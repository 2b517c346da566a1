# A position among several damaged entries cannot be checked

**Status.** Open.

**Found by.** A reading of the code, while [a similar bug](damage-taken-for-rollback.md) was fixed.

**How it showed.** It has not been seen. It takes a position whose entry and the next are both damaged, as by
a zeroed page. Without a copy of them, a site that was away and remembers that position counts as not heard
for good.

**Cause.** Nothing that is left names the position's hash, and stopping the ledger would let one page cost
every scan.

**Fix.** None yet. The analyst could keep the position until it has been checked.

**Cost.** None so far.

**Test.** None.
