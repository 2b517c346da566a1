# The remains of failed commits were recovered as a damaged entry

**Status.** Fixed. No release had it.

**Found by.** An outside test of the ledger.

**How it showed.** The embedded ledger's disk failed to synchronise for a while, and the coordinator was killed. The next start
added a damaged entry that no backup had, and `ledger check`, `doctor` and `backup` failed from then on.

**Cause.** A failed commit stays in the log, and the next is written over its start, so ever shorter ones leave a row of ends.
[An earlier fix](damage-at-end-of-log.md) took any transaction that another follows for committed, and so joined pages of
different attempts into one entry.

**Fix.** An unsound transaction counts only if a sound one follows it, or a frame without the log's salts and then a commit.
Damage that breaks the chain of checksums leaves such a frame, and failed commits do not.

**Cost.** None. Failed commits can still make `ledger check` report a damaged log until the next start, which adds nothing of them.

**Test.** `the_remains_of_failed_commits_are_not_recovered` in `crates/ledger`.
