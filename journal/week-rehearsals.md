# Rehearsals of the week on separate machines

**The problem.** The week of 30 scans should take 75 minutes at full size, with a slow site and an outage of ten minutes. That
needs about 70,000 rows a second. Release 0.1.0 reached about 20,000 (a prototype figure).

All runs had 620,000 people, 1,000,000 variants, the `strict` policy and [the same 127 machines](earlier-scale.md#the-machines). The largest
site's workers ran for a third of the time. Each line is one run. The runs were not alternated, and such machines change their speed by the hour.

| commit | planned | first rows | rows a second | last scan | largest gateway | remarks |
|---|---|---|---|---|---|---|
| `6dda3a2` | 43 s | 130 s | 45,000 | 801 s | 4.4 GB | The slow site was let go at about 680 s. A coordinator's restart cost about 20 s. |
| `6dda3a2` | 34 s | 120 s | 45,000 | cancelled | | A second analyst's lone scan took 120 s, and the week fell to 17,000 rows a second meanwhile. |
| `0f6c6fb` | 16.5 s | 90 s | 55,000 | 720 s | 2.4 GB | An outage of 30 s and a restart, close together, cost about 50 s. |

The second run was meant to be of `0f6c6fb`. Our command to stop the nodes failed, and the start script did not notice that they were still running,
because a node takes three seconds to give up on its lock and the script waited for one. It now waits for four. The later runs repeated the first
one's scans, so their history was short and easy to pass.

In the first run, 742 rows of three scans were refitted, and the worst error was 8.5e-8.

## What the runs showed

- **Quality control failed when a week ended.** Thirty scans end together, and each asked for a job of which a gateway takes sixteen at once. The
  refusals broke the epoch five times, and some scans ended unchecked. The coordinator now runs eight of those jobs at once, and the third run had no refusal.
- **A shard's only reader set the pace** in the first run. The slow site's busiest workers used 31% of a core, of the 33% allowed, while the mean was about 23%.
  With [borrowed chunks](worker-pool.md), its workers' CPU times were within 7% of their mean.
- **The start is slow.** In the first run the largest gateway sent 27 GB of designs, one for each scan to each of 37 workers, in 80 s. Those designs are also
  much of a worker's 2 GB. Sending the common covariates once should cure both; it is not built.
- **The slow site's workers are still the limit,** though they used only about a quarter of a core each while rows were flowing. We have not found what they wait for.
  When they were let go in the first run, the rate rose only to between 58,000 and 81,000, so other sites' workers are close behind.

Computing ahead during an outage, and sharing a pass between coordinators, were not tried.
