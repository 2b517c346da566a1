# A second reader on the new caches and shortcuts

Several changes for speed keep work for longer, or skip some. A tester who had written none of them read each, and extended
[the season](promises-under-change.md) to reach them.

## What they promise

| change | promise | how it was checked |
|---|---|---|
| [Reading ahead](reading-ahead.md) | No row changes, and a withdrawal drops the reads | In the season, a site is killed until two others have read ahead. Then somebody withdraws, or those gateways restart while a phenotype is edited and a scan is cancelled and resumed |
| Designs outlive a gateway | No sum of other inputs is used | A design's id no longer depends on the genotypes, so every cache was read for its key. The gateway's has the plan, and the worker's two have the chunk's digest. A new test replaces the genotypes under a worker that has read ahead |
| Null fits on disk | A fit is reused only for the same inputs at every site | Its key has the columns, recipe, site set, genotypes and edition. Old disks now bring old fits back in the season. A fit stays after a withdrawal, but is the pooled model that the ledger has anyway |
| Merged rounds | Nothing is opened before the check that guards it | Read, see below |
| Up to 1,024 scans, with one renewal of leases | Faults cost only time | 200 traits are submitted at once. Once half are planned, their coordinator and three sites restart, the databases are lost, and five scans are cancelled |
| The faster pair check | The same verdicts | Read. A pair is skipped only if all three of its totals equal the number of sites, and that is at least three. It is then no repeat, passes, needs no consent and adds no voters. Pairs that isolate sites are put back |
| The index of batches | A look-up gives the published rows | The season, and now the stored ledgers and backups of `e75d93ed`. A slow first build is not cut short, since a timeout does not end the ledger's process |
| `--coding`, `--case-freq`, `--heterogeneity` | [Their definitions](../docs/models.md) | Refitted in the season, with a planted error for each. What the first two withhold is not judged |

## Findings

- **A worker learns of a withdrawal only from a gateway that has read the whole list.** So it keeps its spare designs, and reads ahead with them, while its gateway is down, or has
  restarted and finds an entry in doubt. That ends after 15 minutes, and the gateway uploads nothing. It now reports every new entry and every doubt. An unchanged list still costs a restart nothing.
  A worker without a gateway cannot be told. That is a stated limit, since a shorter time would make outages dearer.
- **Two totals are opened a round earlier.** The vote on centred covariates now comes beside the sites' reports, and so also for a scan that those then fail. It still follows the sites' permission for
  the columns. The sites' sizes now come beside the outlier check, and depend on no column. A column's weight still waits for that check.
- Hundreds of look-ups keep a later one waiting, since they are admitted and planned in order. The first season gave up on such a scan after two minutes, on a machine that was seven times overloaded.
  The logs showed steady progress, and the crowd then completed. So the crowd got a step of its own, and no existing limit was changed.

## Runs

Each also filled a gateway's disk. Every promise held, and all eight planted errors were caught.

| commit | seed | coordinators | faults | scans | at once | reads ahead used | exports | rows refitted | worst error |
|---|---|---|---|---|---|---|---|---|---|
| `eee80161` | 1 | one database | 71 | 304 | 204 | 1,275 | 408 | 15,247 | 1.0e-7 |
| `21cea692` | 2 | standby | 70 | 289 | 203 | 658 | 366 | 13,130 | 1.2e-7 |
| `dd7f99d4` | 3 | one database | 72 | 302 | 170 | 596 | 401 | 14,457 | 1.0e-7 |

The tester was wrong three times. Pausing a site's workers was meant to keep the crowd running, but kept it from being admitted. The new checks also crashed on a site of one sex, and on a site that had left.

**Not checked:** hundreds of *long* scans at once, reading ahead in short gaps (which needs 50,000 people at a site), and PostgreSQL under faults.

## The changed tests, read again

None needed restoring. They were read, and no bug was planted.

| test | verdict |
|---|---|
| The simulation keeps a lead's test apart from its row | As strict. Tests may come once and never change, and the number of served rows may not fall |
| The simulation asks again after "there is no scan" | It excuses one more answer, but only while every site that knows the scan is out of reach, and an analyst who keeps a position must then be told better. The command line keeps one |
| A group that joins in the simulation | Differs only for the data with nine founders |
| A job on the history is resumed after three rounds, not four | As strict. The lock is now taken in the first round, and the same request succeeds once the other job is suspended |
| A lost null fit | Stricter: it also requires reuse after a plain restart |
| A look-up's traffic against the whole list's | The yardstick has the same rows as before, and one more look-up must fit in the same quarter |
| Five tests of a full queue | They set the room to 32. Those in Python wait until the site has reported that, and no assertion changed |
| A coordinator that starts batches and never answers | Stricter: twice the jobs, within the same limits |
| Fault tests | Only new ones were added |
