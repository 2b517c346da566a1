# A damaged acceptance of a loss is called a rollback

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** The entry of an `accept-loss` was damaged, and a site returned with its position from before the acceptance. Nothing was served, and
the commands advised another `accept-loss`, which ends unfinished scans needlessly. `ledger repair` mended the entry but failed with the same
advice. Without such a site, exports are served with a notice of the damage, but their provenance lacks the loss.

**Cause.** Without the acceptance, the position that it settled cannot be told from a new rollback. The coordinator notes that in the ledger, and
only a coordinator removes the note.

**Fix.** In part. A coordinator now reads the ledger again once the entry is repaired, serves it and removes the note. Earlier that took a restart.
The messages before then are unchanged.

**Cost.** None so far.

**Test.** `test_the_ledger_is_served_once_a_damaged_acceptance_of_a_loss_is_repaired` in `tests/faults/test_damaged_events.py` shows the fixed part.
`tests/known_issues/test_ledger_damage.py::test_a_damaged_acceptance_of_a_loss_is_not_called_a_rollback` is expected to fail.
