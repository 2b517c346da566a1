# One start under a retyped charter sets every site's log aside

**Status.** Fixed.

**Found by.** A review of the ledger's durability.

**How it showed.** All nodes started once with an edited first edition. With the right charter back and the coordinator's disk lost, the sites had no log to give.

**Cause.** A site took another first edition for a new consortium, and replaced its log at the first promise.

**Fix.** Another consortium gets a file of its own, `log-DIGEST.sqlite`, and `log.sqlite` is left alone.

**Cost.** A trial's log stays on the disk.

**Test.** `test_a_start_under_a_retyped_charter_costs_no_site_its_log` in `tests/faults/test_site_copies.py`.
