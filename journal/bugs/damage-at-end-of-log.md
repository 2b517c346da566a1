# Damage at the end of the embedded ledger's log loses its last commits

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** Two of 259 random damages lost the last two entries, and the check passed. Most such damage
now fails the check, but the entries are not recovered, and the check passes again after a start or a repair.
Damage that leaves no header of the last transaction's frames, or hits only that transaction, is not noticed.

**Cause.** A write that a crash cut short leaves the same bytes, and the log is recovered only up to its last
sound transaction.

**Fix.** None yet. Entries that match their hashes could be taken from a damaged last transaction, but an
append must not be recovered in part.

**Cost.** None so far.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_damage_to_the_last_transaction_of_the_log_fails_the_check`,
which is expected to fail.
