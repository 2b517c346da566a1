# A job never finished while sites kept restarting

**Status.** Fixed.

**Found by.** A trial with 100 sites, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** With round trips of 80 ms and one site killed every 10 s, a job of deferred variants never
finished, and four new scans published nothing in 160 s. With 40 sites and a restart every 4 s, 32 rows were
left after 100 s. The status gave no reason, since no single site was at fault. In another check, six scans
published nothing while one site kept reconnecting beside a slow one; that did not recur.

**Cause.** A restart of any site ends the epoch, and every unfinished job starts again from its first round. No
job ever gets smaller, and admission takes a round for each privacy group.

**Fix.** Sites [save a job's finished rounds](../saved-rounds.md), and replay them in the next epoch.

**Cost.** Each site hashes its plaintexts, and writes each total to a file that it does not sync.

**Test.** `a_scan_gets_the_same_rows_while_sites_keep_restarting` in `testing/attacks`, and `bench/restarts.py`.
