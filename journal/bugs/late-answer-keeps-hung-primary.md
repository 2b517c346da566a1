# One late answer a minute keeps a primary whose disk hangs

**Status.** Fixed.

**Found by.** An outside test of [the fix for a hung disk](ledger-primary-disk-hangs.md).

**How it showed.** One replica stalled for 7 s in every 55 s while the primary's disk hung. No member took over. Nothing was lost.

**Cause.** The guard needed thirty looks in a row at which both replicas and its own Patroni answered within 3 s.

**Fix.** A look without those answers neither counts nor restarts the count. Only a finished write or a new record at a
replica restarts it. The primary still stands aside only at a look at which both replicas could succeed it.

**Cost.** None is known.

**Test.** `tests/faults/test_ledger_guard.py::test_missed_answers_only_delay_standing_aside`.
