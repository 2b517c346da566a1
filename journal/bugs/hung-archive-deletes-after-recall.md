# A deletion that hangs on a site's archive can end after a recall

**Status.** Open.

**Found by.** An outside test of [the keepers' archives](../retirement.md#whose-word-deletes-a-row).

**How it showed.** A mount that all keepers shared hung while they moved a scan, and the scan was recalled meanwhile. The coordinator then lost its database. When the mount returned, every keeper deleted its rows.
The status named no archive, and an export failed. No row was lost, since `ledger recall` gave them back from a site's folder. With its database, the coordinator repaired the copies within a second.

**Cause.** Requests for the archive have a queue of their own, and a keeper does not ask again whether the retirement still stands.

**Fix.** None was built, since it was found too late to be attacked. A keeper should delete nothing if over ten seconds have passed since the request arrived, so that the coordinator must ask again.

## Known issue: The ledger, rank 65

**A keeper whose `archive_dir` hangs during a retirement can move its rows there after the scan has been recalled.** If all five do, and the coordinator has lost its database, the scan cannot be exported.

**Meanwhile.** Run `cofit ledger recall` with a keeper's folder under `archives`.

**Shown by.** `test_no_keeper_deletes_the_rows_of_a_recalled_scan`
