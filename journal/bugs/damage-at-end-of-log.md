# Damage at the end of the embedded ledger's log loses its last commits

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Two of 259 random damages lost the last two entries, and the check passed. Most such damage
now fails the check, but the entries are not recovered, and the check passes again after a start or a repair.
Damage that leaves no header of the last transaction's frames, or hits only that transaction, is not noticed.

**Cause.** A write that a crash cut short leaves the same bytes, and the log is recovered only up to its last
sound transaction.

**Fix.** An append, a new watermark or the note of a rollback is acknowledged only after two more transactions that hold
nothing of value. Damage to it is then followed by a later commit, so the check fails and the next start recovers the log.
One such transaction is too few, since one bad sector can take both the end of the commit and the next frame's header.
Damage to the very page that holds an entry still costs that entry. If that is the newest and no site has witnessed it,
none of its rows was served, and after the next start only the coordinator's log and `damaged-log-TIME` show the loss.
An append that leaves no room on the disk for the two transactions [is acknowledged without them](full-disk-refuses-recorded-scan.md).

**Cost.** Each such write synchronises the disk three times instead of once, and adds 16 kB to the log.

**Test.** `damage_to_the_last_acknowledged_append_is_found_and_costs_only_what_it_hit` in `crates/ledger`.
