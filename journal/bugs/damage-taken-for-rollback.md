# Damage where an analyst last read rows is taken for a rollback

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** One bit flipped in the stored hash of an old entry, which was one analyst's position. At
that analyst's next command, nothing was served to anybody, and `ledger check` said that the ledger was rolled
back. No release had this bug.

**Cause.** A position counted as missing unless its own entry had its hash.

**Fix.** The first sound entry from there on decides. If that is the next one, it names the position's hash.
If it is a later one that the sites have witnessed, the position is unreadable, which stops nothing. A check
reports a damaged entry as damage, even if a note names it. See what remains for [the newest
entries](damaged-newest-entry-stops-ledger.md) and for [an unreadable position](unreadable-position.md).

**Cost.** A few more reads for a position that is not found.

**Test.**
`tests/faults/test_ledger_damage.py::TestReading::test_damage_where_an_analyst_last_read_is_not_a_rollback`.
