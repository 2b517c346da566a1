# A job never finishes while sites keep restarting

**Status.** Open.

**Found by.** A trial with 100 sites, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** With round trips of 80 ms and one site killed every 10 s, a job of deferred variants never
finished, and four new scans published nothing in 160 s. With 40 sites and a restart every 4 s, 32 rows were
left after 100 s. The status gave no reason, since no single site was at fault. In another check, six scans
published nothing while one site kept reconnecting beside a slow one; that did not recur.

**Cause.** A restart of any site ends the epoch, and every unfinished job starts again from its first round. No
job ever gets smaller, and admission takes a round for each privacy group.

**Fix.** None yet. The unreleased work divides such jobs, lets them take turns and gives the reason in the
status. That is a new scheduler, and it still left 20 rows at 100 sites and 5 s. Only saving a job's finished
rounds removed the limit, and that changes how masks are derived.

**Cost.** None so far, since nothing has changed.

**Test.** `a_scan_advances_while_sites_keep_restarting` in `testing/attacks`.
It has six sites, round trips of 80 ms and a restart every 1.5 s, in virtual time. Each site restarts twice there, so the status does name them.
