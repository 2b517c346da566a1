# The note of a rollback is ignored while the clock is set back

**Status.** Fixed.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** With the ledger's clock set back to before the note was written, and no site that remembers the lost entries, a
coordinator serves the old ledger.

**Cause.** The note is a lease, and a lease that was renewed in the future counts as expired. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** The note's leases are read whatever the clock says, on both kinds of ledger.

**Cost.** None.

**Test.** `a_note_of_a_rollback_counts_after_the_clock_is_set_back` in `crates/ledger`.
