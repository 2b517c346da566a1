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
