# A removed coordinator went on taking scans

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A scan ended with no rows and blamed every site, although all were connected to the other coordinator.

**Cause.** With one coordinator left in the charter, both took themselves for the only one.

**Fix.** A coordinator is alone only if no edition has listed another. Otherwise scans go to the one that has the sites.

**Cost.** The remaining coordinator goes on renewing one lease.

**Test.** `test_a_coordinator_is_replaced_without_a_restart_or_a_new_file` in `tests/operating/test_charter_history.py`.
