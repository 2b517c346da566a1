# A large study's traffic grows faster than its scans

**Status.** Open.

**Found by.** An outside test of large studies.

**How it showed.** A site downloaded 82 kB for each scan in a study of 16, and 358 kB in one of 256. Submitting 500 rows took 544 round trips, and 54 s at 80 ms.
Over 6,000 scans, a gateway's cost for a scan rose from 43 to 188 CPU ms, and its memory from 0.7 to 1.7 GB. With half of 250 sites away, cancelling 2,500 scans failed after 65 s, although it took effect.

**Cause.** Each null fit carries the admission record of all its companions. `study submit` fetches the overview and the charter for every row. Each scan is compared with the whole history, and a gateway syncs one file for each cancel.

**Fix.** None has been tried in the program. A shared record should be sent once for each link, and a command should fetch the charter once.

## Known issue: Memory, disk and speed, rank 45

**A large study starts slowly on a slow link.** `study submit` takes a round trip for each row, and what a site downloads grows with the square of the scans that are admitted together. A gateway's work for each scan also rises with its history.

**Meanwhile.** Use `scan submit --traits` where the scans share one model.

**Shown by.** `test_a_study_is_submitted_in_fewer_round_trips_than_it_has_rows`
