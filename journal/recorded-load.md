# Recorded loads

## On cc072bbd

An outside test recorded what analysts sent and got back, while nodes were killed, paused and cut off, and disks were wiped, rolled back or damaged.
Its checker shares no code with cofit. It refits a sample of each batch, recomputes which rows must be withheld, and caught 35 of 35 planted errors. Each run ends by deleting the database and a quarter of the sites' disks.

| run | scans | faults | worst error | alarms |
|---|---|---|---|---|
| six sites and two coordinators | 56 | 33 | 8.1e-8 | none |
| a database for each coordinator | 48 | 35 | 9.1e-8 | `doctor` failed at one coordinator, as it does at [a damaged standby](bugs/damaged-standby-waits.md) |
| PostgreSQL | 46 | 38 | 9.2e-8 | none |
| ten sites in two groups | 75 | 32 | 8.0e-8 | one row was withheld that the checker would pass |
| changes of keys, members and genotypes | 56 | 38 | 7.9e-8 | none |

No published row was lost or changed, and none was published that the checker would withhold.

Two sites lacked the one withheld variant. The likely cause is [the rule for whole sites' gaps](bugs/few-people-with-calls.md), which is newer than the checker. That was not proved.

The checker does not judge holds, and does not refit polygenic, site-PC or heterogeneity results. Its power cuts drop no unsynced write.

## On 18b97654

Another outside test corrected two errors of the checker, in conditioning on X and in scans of men only. The same five runs then had new seeds.

| run | scans | faults | worst error |
|---|---|---|---|
| six sites and two coordinators | 57 | 32 | 1.2e-7 |
| a database for each coordinator | 48 | 36 | 9.2e-8 |
| PostgreSQL | 63 | 32 | 9.0e-8 |
| ten sites in two groups | 42 | 35 | 8.8e-8 |
| changes of keys and members | 50 | 33 | 7.3e-8 |

The checker found no broken promise. In the second run, three notices said that a site's genotypes and phenotypes may be of different people. They were not traced. No reduced scan was refitted.

On 7886637f, that test ran 14 loads with about 970 scans and 450 faults, which included power cuts that drop unsynced writes. One of the 14 used 76d771e5. It found no lost row or wrong estimate.
Its checker would have withheld about 2,900 published rows. The one such scan that was inspected had a group with only two analysing sites, and the rest were not traced.

## Before 0.5.0

An outside test ran these loads on a heavily loaded machine, each with six sites in two groups and two coordinators. Nodes were killed, paused and cut off, and disks were wiped, rolled back or damaged.

| run | build | scans | faults | worst error |
|---|---|---|---|---|
| a SQLite database for each coordinator | in development | 57 | 30 | 7.8e-8 |
| PostgreSQL | in development | 28 | 23 | 8.7e-8 |
| one SQLite database | in development | 75 | 48 | 8.7e-8, with the five variants below taken as missing |
| PostgreSQL | 878de36d | 80 | 41 | 7.7e-8 |

No published row was lost or changed, and no confirmed request was undone. Only the last run's build fills a missing dosage with its own site's mean. The checker's alarms were these.

- **In the third run, [the vote on alleles](reversed-alleles.md) made at least five sound variants of 2,048 missing at one site each.** Their frequencies were near 0.6 against 0.4, and they had no linkage.
  The cohort also had four variants at 0 in three sites and near 0.9 in the others, which probably passed for plain reversals. One of the five was a scan's conditioning variant, so that site was not conditioned.
  Rows then differed from the fit of the files as they are by up to 0.016, and the scan's only warning was the general notice. The last run's cohort has no such variants.
- In the first run, 154 rows were withheld that the checker would pass. In each, one or two sites had most of a privacy group's information, and the checker lacked that rule.
- One scan of that run was still working when the run ended, and three listings timed out while a coordinator was leading. PostgreSQL once took 45 seconds to start on the same disk, so a stalled disk is the likely cause. That was not proved.
- Twenty repeated rows had other last digits. The one pair of scans that was inspected differed in `full_newton`.

The power cuts dropped no unsynced write. No disk was filled, and no key or member changed.
