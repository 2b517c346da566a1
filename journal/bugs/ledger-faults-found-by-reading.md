# Four faults of the following standby and of bundles, found by reading

**Status.** Fixed.

**Found by.** Two second readings of [the ledger's changes for growth](../ledger-growth.md). Each has a test. Those of the first and the last were seen to fail without their fixes, and the other two were run only with theirs.

| fault | cause | fix | test |
|---|---|---|---|
| A standby that was killed while it copied published entries later dropped them as unpublished, with no loss recorded, if the leader and all sites had lost them. | The import and the watermark were two commits. A leader's refill had the same gap. | An import raises the watermark in its own commit. A standby stores the term that dates the entries before them. | `test_it_keeps_a_history_that_the_others_have_lost` |
| After a tail was dropped, a SQLite database counted as damaged if a kept entry of 0.2.0 had the same claim as a dropped one. | Claims have no sequence number there, and were deleted by value. | The kept entries of those scans claim their variants again. | `repeated_keys_and_variants_are_imported` |
| `ledger check` reported false damage if a coordinator migrated the file meanwhile. | The empty stand-in for `claimed_runs` lasted as long as the connection, and hid the real table. | It lasts for one transaction. | `a_reader_sees_the_tables_that_a_migration_adds_while_it_is_open` |
| While the keepers or the ledger hung, a long scan went on fitting for 32 times as long as without bundles. | Only the job that made a bundle due stayed in the window. | Any other job stays there too, until all but the last of the bundles before it are written. | `test_a_scan_stops_fitting_while_its_bundles_cannot_be_written` |

Holding every job while its scan has two unwritten bundles was rejected. In a scan's first seconds a bundle is due more often than one is written, so that could have held a job for as long as that phase lasts.
