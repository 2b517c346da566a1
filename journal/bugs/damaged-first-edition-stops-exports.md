# A damaged first edition of an amended charter stopped every export

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Every command failed with "the charter is not valid: it is empty", although the coordinator's file was up to date.

**Cause.** The ledger then had endorsements but no readable edition, and the coordinator tried to make a charter of them.

**Fix.** The coordinator keeps its own charter in that case. It still serves nobody if the ledger names an edition that it lacks.

**Cost.** None.

**Test.** `test_a_damaged_first_edition_of_an_amended_charter_stops_no_export` in `tests/faults/test_damaged_events.py`.
