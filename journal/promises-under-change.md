# The promises, while the consortium changes

Earlier checks kept the inputs fixed. Since then a gateway reuses null fits, resumes jobs from saved rounds and lets workers stand in for each other.
Each of those could give a row from stale inputs. So a tester who had written none of it built [`bench/promises`](../bench/promises/__main__.py) on the
fault rig and the oracle.

## Method

Nine sites with two workers each hold 80,000 variants, since a job takes several batches only while 65,536 are left. One site has shards.
Seven threads submit scans, lists of traits, studies and look-ups, and another approves. Some requests are sent twice, while the link to one coordinator stalls.
Two faults run at a time: the usual ones, and lost databases, lost histories, dead shards and sites that restart in turn.

The inputs change eight times. The first three changes have no faults, because a lost disk takes the null fits that must not be reused. Each change leaves a copy of
the inputs. All refitted rows of a scan must match **one** copy that was in force between its submission and its first row. The run ends by emptying the databases and exporting every scan.

| promise | where | check |
|---|---|---|
| Published rows and confirmed scans stay | brief | Every export against every other, and every list |
| A row is the pooled fit on its declared sites | brief | One variant in 16 is refitted, and one in 128 of a long scan. Every estimate is compared with other scans of the same inputs |
| No sum mixes rounds or inputs | brief, [protocol](../docs/protocol.md#jobs-and-records) | The refit, and one site's audit log |
| Only whole groups are opened, and nobody is named | brief | Site sets, clients' output, coordinators' logs and the ledger |
| A lost site is refused or declared | brief | Only after a fault and the timeout, and only if asked for |
| A withdrawal holds for good, and a confirmed `forget` holds | [withdrawals](../docs/withdrawals.md) | The refit, after the list was emptied and both of the site's disks were lost |
| New phenotypes, genotypes and members are used | [operating](../docs/operating.md) | The refit, also after disks from before the change came back |
| A request key or a study runs once | [studies](../docs/studies.md) | All answers to one request, and the number of listed scans |
| A hold waits for an approver; approvals and cancels stay | [disclosure](../docs/disclosure.md) | Every status |
| A look-up gives the published rows | [results](../docs/results.md#loci-and-look-ups) | Against earlier and final exports |
| A revoked key submits nothing | [operating](../docs/operating.md#revoking-keys) | Submissions from three seconds after the revocation |
| Faults cost only time | [promises](../docs/promises.md) | Only a change, a cancel or a revocation ends a scan early |

Every run plants a lost row, a changed row, a lost scan, a `BETA` that is 3e-6 off and rows of stale inputs in its record, and fails unless it catches all five.
It also counts how often each mechanism was reached.

## Runs

The first four ran on a machine that was three to eight times overloaded, and took 4.5 to 10.5 minutes. None lost data or gave a wrong row.

| commit | seed | coordinators | faults | scans | exports | rows refitted | worst error |
|---|---|---|---|---|---|---|---|
| `aee1a60f` | 1 | one database | 60 | 78 | 160 | 9,267 | 1.1e-7 |
| `aee1a60f` | 2 | standby | 63 | 94 | 214 | 10,428 | 1.0e-7 |
| `d3738f3d` | 3 | one database | 57 | 62 | 111 | 7,405 | 1.0e-7 |
| `d3738f3d` | 4 | standby | 63 | 93 | 195 | 10,481 | 1.3e-7 |
| `590c301e` | 1 | one database | 57 | 74 | 141 | 7,991 | 1.0e-7 |
| `590c301e` | 1 | standby | 58 | 79 | 176 | 9,423 | 1.0e-7 |

The last two used the corrected checker unchanged. In the first four, at one site, 78 jobs were resumed from saved rounds, 419 had several scans and 124 several batches. Ten scans had jobs at two coordinators, and workers stood in eight times.
Few scans lost a group by chance, so the fourth run added a site that stays away until one has.

One minor finding: a scan that a change of members ends can say that "a record was altered", when a signer of its freeze has only left.

The tester was wrong five times. The first load cut every fault to 7 s, so no worker ever stood in. It also resumed for ever the scans that a change of members had ended.
The checker then took their `REFUSED` rows for a site that was given up without a fault. It also ignored that an approved outlier covers later scans of the same values,
and dated a resumed scan's end by its first timeout. Each time the checker was corrected and the same record judged again.

**Not checked:** that a withdrawal stops a running scan at the very next upload, faults during the change of members, charters on old disks, consents that are not delegated,
PostgreSQL, full disks and separate machines.

## The changed tests, read again

The fault and attack tests that changed since `8e607596` were compared with their earlier forms. Three had lost strictness, which is restored:

- **A look-up needs no slot.** A timeout now gives any scan a driver, so the look-up with a timeout of 20 s would have started even without a slot of its own. The test now has one with the default timeout.
- **A revocation reaches the other coordinator.** It accepted nearly any error from `scan list`. It now tries an export again, and requires the key to be refused.
- **A variant that cannot be computed.** It had moved to `--full-newton`, which left the default method untested. It now runs with both.

Comparisons of two consortia's exports allow 1e-6 in `BETA` and `SE` and 1e-4 in the statistics, where they were exact. Dithers depend on each site's secret, so no exact test
is possible. Repeats within one consortium are still compared to the letter.

## With reading ahead and the optional analyses

Two runs at `60b49111` had `--fill-disks`, on a machine that was four times overloaded.

| seed | coordinators | faults | scans | exports | rows refitted | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 81532 | standby | 67 | 287 | 373 | 14,860 | 1.0e-7 | all 22 checks held |
| 81531 | one database | 31 | 209 | 289 | 11,979 | 9.4e-8 | the load stopped early, [waiting for a resumed scan](bugs/resumed-after-edit-waits.md) |

The second was not run again. Its partial record passed 20 checks. The other two need every scan to have ended and been exported: some were still running, and two look-ups were newer than their scan's last export.
