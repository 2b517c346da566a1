# Warnings of an import get lost

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** A resumed import forgets its warning about contradictory records. A scan that only
conditions on a warned chromosome gets no notice.

**Cause.** The counts are not in the checkpoint, and notices follow only the scanned variants. This comes from
reading the code.

**Fix.** None yet. Proposed: keep the counts, and include conditioning variants.

**Cost.** None so far, since nothing has changed.

**Test.** None. The first needs a store of over 2 GiB. Neither has a test yet.
