# A scan was refused for a full disk, but was recorded and ran

**Status.** Fixed. No release had it.

**Found by.** An outside test of the ledger.

**How it showed.** With 10 to 13 free pages on the embedded ledger's disk, `scan submit` failed and gave no id. The scan then ran.

**Cause.** The append fitted, but [the two transactions that follow it](damage-at-end-of-log.md) did not. The client was told to
try again, met the full disk, and took that for a final refusal.

**Fix.** The append is on disk, so it is acknowledged even if there is no room for those two.

**Cost.** Until the next write, a crash together with damage to that one append can pass the check, as in earlier releases.

**Test.** `a_full_disk_is_reported_and_recovered_from` in `crates/ledger`.
