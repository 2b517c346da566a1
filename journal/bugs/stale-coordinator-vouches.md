# A coordinator on an invalid ledger lets emptied sites vouch for an old one

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** With a second coordinator left on the former ledger, two emptied sites and one away, an old
ledger was served.

**Cause.** A coordinator goes on showing its last position after it has found its ledger invalid. This comes
from reading the code.

**Fix.** None yet. Proposed: stop showing it at once.

**Cost.** None so far, since nothing has changed.

**Test.** None. It takes two ledgers and four faults, and has no test yet.
