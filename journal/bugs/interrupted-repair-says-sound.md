# An interrupted repair left an empty ledger that checked as sound

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After Ctrl-C, a second `repair` and `check` succeeded with 0 of 100 entries. The manual and `doctor` then advised deleting the only copy.

**Cause.** Nothing compared a ledger with the databases that it had replaced.

**Fix.** One comparison now decides for all commands. While such a database has published entries that the ledger lacks, `check` fails, `repair` copies from it, `doctor` says to keep it, and a coordinator that the sites cannot refill serves nothing. The coordinator deletes those that it has replaced wholly, except the newest, so they no longer pile up. Building the new database beside the old was not tried, since PostgreSQL's functions name their schema.

**Cost.** A second check of the whole database after a refill, if an older one awaits deletion.

**Test.** `test_an_interrupted_repair_fails_every_check_until_it_is_finished` and `test_repeated_damage_does_not_pile_up_databases` in `tests/faults/test_ledger_damage.py`, and `test_an_interrupted_repair_of_the_only_copy_is_not_served` in `tests/faults/test_rollbacks.py`.
