# A replaced coordinator showed a finished scan as waiting

**Status.** Fixed.

**Found by.** An outside test of [the previous fix](replaced-coordinator-denies-scans.md).

**How it showed.** The old machine said that a scan was queued, with exit 0, after its replacement had completed it.

**Cause.** A charter's only coordinator confirmed no unfinished scan's status, so that it could say which sites were away. It also resolved names without confirmation.

**Fix.** It asks the sites before it gives the status or snapshot of any scan that is not complete. If they cannot confirm it, the answer still has its reasons, but is marked
`unconfirmed`. The status commands then fail after printing it. Waits, exports and the web page show a notice. A name is looked up in the confirmed list, or else with a notice.

The polls of `wait` and of the web page start no round, since four a second would fill the audit logs. They are marked once too few sites have counted for five seconds. A wait never ends on an unfinished state.

**Cost.** Such a status, and each use of a name, takes a round trip to the sites and adds a line to each audit log. It takes five seconds at the start of an outage, since the sites may only be reconnecting. So does a command with names while most sites' disks hang. At first each name took ten seconds then.
A script that polls the status now sees exit 1 while most sites are away. The tests' helpers accept that exit only together with `unconfirmed`, and the fault tests' checker still checks such a status.

**Test.** `test_a_replaced_sole_coordinator_does_not_show_a_finished_scan_as_waiting`.
