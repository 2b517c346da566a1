# A position among several damaged entries cannot be checked

**Status.** Fixed.

**Found by.** A reading of the code, while [a similar bug](damage-taken-for-rollback.md) was fixed.

**How it showed.** It has not been seen. It takes a position whose entry and the next are both damaged, as by
a zeroed page. Without a copy of them, a site that was away and remembers that position counts as not heard
for good.

**Cause.** Nothing that is left names the position's hash, and stopping the ledger would let one page cost
every scan.

**Fix.** The coordinator tells the analyst that it could not check the position. The analyst's commands then keep it for
good, in `charter.toml.unchecked-positions`, and show it on every connection, so the repair reveals a rollback. A site
already kept its position. It still counts as not heard until a repair, since nothing can show that it is a witness.

**Cost.** There is a new reply in protocol 6, and one more request on each connection for each such position.

**Test.** `tests/faults/test_rollbacks.py::test_an_analyst_keeps_a_position_that_damage_hides_until_the_repair`.
