# After an accepted loss, a standby coordinator stops following

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After `ledger accept-loss` and four new scans, the standby had 14 of 56 entries. It logged nothing, and `doctor` described it as it does a sound one.

**Cause.** `follow` returns while a loss is noted, and only the entries that it would fetch can clear that note.

**Fix.** None has been tried in the program. It should follow whenever the sites' log extends its database.

## Known issue: The ledger, rank 55

**After `ledger accept-loss`, a standby coordinator no longer follows the log,** so its takeover is slow and its database is stale.

**Meanwhile.** Restart it.

**Shown by.** none yet
