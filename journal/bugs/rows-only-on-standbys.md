# Rows that only standby gateways have kept are out of reach

**Status.** Fixed.

**Found by.** The design of [the standby gateway](../standby-gateway.md). A test with ten sites then showed it.

**How it showed.** All five sites of a privacy group ran a scan on their standbys. The coordinator lost its database just as their primaries returned. The export then lacked every row, and advised `ledger check`. Stopping one primary gave the rows back.

**Cause.** A standby counts as a keeper, and a coordinator asked only the gateway that serves. The primaries get those rows from the coordinator, which had lost them.

**Fix.** A gateway that stands by answers requests to read its rows, and a coordinator asks it for what no serving gateway has. It still stores and deletes nothing.

**Test.** `test_the_last_copy_is_read_from_a_standby_while_its_primary_serves`.

**Cost.** None while the serving gateways have the rows.
