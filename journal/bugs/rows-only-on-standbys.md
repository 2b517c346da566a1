# Rows that only standby gateways have kept are out of reach

**Status.** Open.

**Found by.** The design of [the standby gateway](../standby-gateway.md). A test with ten sites then showed it.

**How it showed.** All five sites of a privacy group ran a scan on their standbys. The coordinator lost its database just as their primaries returned. The export then lacked every row, and advised `ledger check`. Stopping one primary gave the rows back.

**Cause.** A standby counts as a keeper, and a coordinator asks only the gateway that serves. The primaries get those rows from the coordinator, which had lost them.

**Fix.** None yet. A coordinator could fetch missing rows from a gateway that stands by.

**Cost.** None so far.

## Known issue: The ledger, rank 60

**Rows whose five keepers were all on their standby gateways are not served** if the primaries return just as the coordinator loses its database. The export blames the ledger.

**Meanwhile.** Stop one of those primaries until the export succeeds.

**Shown by.** `test_rows_that_only_standbys_have_are_served_after_a_lost_database`
