# A deletion that hangs on a site's archive can end after a recall

**Status.** Fixed.

**Found by.** An outside test of [the keepers' archives](../retirement.md#whose-word-deletes-a-row).

**How it showed.** A mount that all keepers shared hung while they moved a scan, and the scan was recalled meanwhile. The coordinator then lost its database. When the mount returned, every keeper deleted its rows.
The status named no archive, and an export failed. No row was lost, since `ledger recall` gave them back from a site's folder. With its database, the coordinator repaired the copies within a second.

**Cause.** Requests for the archive have a queue of their own, and a keeper does not ask again whether the retirement still stands.

**Fix.** A keeper forgets its marks for the scan when the request arrives, and deletes only while it has none. A recall cannot end without making new ones, so it voids every deletion that waits.
A time limit on the request was the first idea, but a recall can end within any limit that a slow archive can meet. If rows are lost all the same, as when an old signature is replayed, a coordinator fetches them from the keepers' archives without a command.

**Test.** `test_no_keeper_deletes_the_rows_of_a_recalled_scan` and `test_rows_come_from_the_keepers_archives_if_a_recall_has_lost_them`.
