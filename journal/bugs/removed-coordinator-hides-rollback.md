# Replacing a coordinator hides a rollback

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After `charter remove --coordinator`, an old backup is served although every site remembers
more.

**Cause.** Sites and coordinators honoured only the keys of the newest edition, and a report with another signer counted
as a site that remembered nothing.

**Fix.** The keys of every edition count. A missing position whose signer is unknown is kept, and its site counts as not
heard. See [the rule](../witnesses.md#the-rule-for-evidence).

**Cost.** A coordinator whose charter lacks the signer serves nothing until it has the charter or the entries.

**Test.** `tests/faults/test_rollbacks.py::test_removing_a_coordinator_does_not_hide_a_rollback`, and
`a_site_whose_position_has_an_unknown_signer_is_neither_counted_nor_overwritten` in
`testing/attacks/tests/protocol/witnesses.rs`.
