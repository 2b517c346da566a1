# `ledger check` calls the remains of failed commits damage

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After the embedded ledger's disk had failed to synchronise and the coordinator was killed, the check
reported a damaged log until the next start. Nothing was lost.

**Cause.** The ends of [failed commits](failed-commits-recovered.md) look like commits behind a damaged frame.

**Fix.** None yet. Passing such a log could hide real damage.

**Cost.** None.

**Test.** `the_remains_of_failed_commits_are_not_called_damage` in `crates/ledger/tests/ledger/damage.rs`, which is
expected to fail.
