# An export reads the whole ledger

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** Exports get slower as the ledger grows.

**Cause.** The cause has not been confirmed.

**Fix.** None yet. Proposed: read only the scan's entries.

**Cost.** None so far, since nothing has changed.

**Test.** None. Only time shows it, and it has no test yet.
