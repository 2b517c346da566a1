# A newer backup is set aside once old disks have begun a second history

**Status.** Open. It takes far more lost disks than [are tolerated](../../docs/limits.md#lost-disks).

**Found by.** The simulation, with seeds 400400 and 400535. It swaps the database under running coordinators. `cofit ledger restore` on real processes ends the same way.

**How it showed.** The database and six of seven sites went back while the seventh was out of reach. The six elected a leader, which
published new entries. The complete database was then put back, and was set aside and refilled from the six. When the seventh
returned, the coordinator stopped serving, and advised bringing back such a site or restoring such a copy. Both had been done.

**Cause.** An election adopts the log with the highest accepted term, which is the second history. A lost position is fetched from a
site only if no published entry has to give way to it.

**Fix.** None yet. Either history has published entries, so an approver would have to choose. `cofit ledger accept-loss` is the
remaining way to serve again. The database that was set aside is kept.

**Test.** `a_second_history_is_refused_once_a_site_that_remembers_is_back` shows that nothing is served.
`test_a_newer_backup_brings_back_what_a_second_history_has_replaced` in `tests/known_issues` is expected to fail.
