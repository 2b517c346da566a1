# What did the checks of the promises find before 0.3.0?

All of these ran before the sites kept the ledger. "The replicated ledger" is PostgreSQL under Patroni, which [is gone](refilling-the-database.md).
[The manual](../docs/promises.md) says how the promises are checked now.

## Since 0.2.0

Outside tests of `59f3082`, which is release 0.2.0, found breaches of all five promises, so the checks further down did not show what they
seemed to. [The journal](bugs/README.md) has each bug, and [many are still open](../docs/known-issues.md). Those who made these
checks could read the code, and all ran on one machine.

| promise | how it was checked | at | found |
|---|---|---|---|
| 1, 2, 4 and 5 | A recorded load of 1,324 scans under 739 faults, with full disks, withdrawals, offsets and wrong clocks. | `59f3082` | No row was lost or changed, and the worst refit was 1.6e-7 off. Ten lesser bugs. |
| 1, 2, 4 and 5 | The same load on the replicated ledger: 503 scans under 313 faults, 58 of them of its members. | `980d2c3` | No row was lost or changed, and the worst refit was 9e-8 off. Aimed faults found five bugs in the elections. |
| 1. Results are durable | The author of [the election rule](ledger-elections.md) ran 300 random faults of the replicated ledger. | before `f32d009` | None of 125,073 commits was lost. |
| 1. Results are durable | The author of the fix damaged 1,500 embedded and 500 PostgreSQL ledgers at random, through the library. | about `2cf14ab` | All passed. An outside test then found two more bugs. |
| 2. Estimates match the pooled fit | The author of the fix refitted 202,094 hostile rows in extended precision. | `f185da8` | None was wrong, and 7,842 had no estimate. Another seed gave one Firth row that was 1.6e-6 off, which has since been fixed. |
| 2. Estimates match the pooled fit | The author of the fix compared the separated people of 6,000 cohorts with a linear program. | `c2dd2c4` | Four scans failed although a fit exists. |
| 3. No site's contribution is seen | The changes to reductions, the shared pass and rounding were attacked on paper and on a cluster. | `01e9ba0`, `83bb20f` | Two new leaks, since closed. The known ones remain. |
| 5. A lost site is declared | 1,200 fresh simulated schedules checked that a lost site times out and a sound one does not. | about `d930037` | None failed. |
| 1, 2, 4 and 5 | A recorded load of 1,744 scans under 1,410 faults, on all three kinds of ledger, with power cuts, rotations, edits and rollbacks. | `91c75f3` | No row was lost or changed, and the worst of 23,448 refits was 1.2e-7 off. Seven other bugs. |
| 1. Results are durable | 775 random steps of an operator's work, and 1,000 trials of damage to the embedded ledger. | `91c75f3` | These held. Aimed damage found seven bugs in backup, restore and repair. |
| 2. Estimates match the pooled fit | About 269,000 rows of 4,907 scans with mixed model options were compared with a pooled fit. | `91c75f3` | None was wrong. |
| 2. Estimates match the pooled fit | 3,623 fresh rows, 2,281 of them Firth's, were refitted after the changes to Firth's climb and the shared pass. | `caf2caa` | None was wrong. One known row depended on the length of the steps, and now has no estimate. |
| 3. No site's or person's contribution is seen | The new disclosure rules were attacked on paper, and then on a cluster. | `caf2caa`, `11810f8` | Three false holds and seven holes, of which [some remain](../docs/known-issues.md#one-sites-data). |
| 1, 2, 4 and 5 | The recorded load again, on the embedded and the replicated ledger: 356 scans under 352 faults. | `c78d0fc` | No row was lost or changed, and the worst refit was 8.6e-8 off. Aimed faults found five hangs and false timeouts. |
| 2. Estimates match the pooled fit | `bench/rounding.py` (seed 4892632) refitted 207,200 fresh hostile rows, half run together and half alone, 25,014 of them Firth's. | `46b0dc8` | None was wrong, and the worst was 5.2e-7 off. 7,820 had no estimate, of which 5,732 were of traits in units of 30,000 or more. |
| 2. Estimates match the pooled fit | `bench/accuracy.py` checked 35,520 fresh rows of small cohorts, and `bench/firth.py` 1,440 where Firth's objective has several maxima. | `46b0dc8` | None was wrong. Six had no estimate, and the reference finds two ends for each. |
| all five | 1,000 fresh simulated schedules. | `2788a67` | None failed. |
| 1, 2, 4 and 5 | A new recorded load, on the embedded and the replicated ledger and under `strict`: 707 scans under 455 faults and edits. | `46b0dc8` | No row was lost or changed, and the worst of 25,112 refits was 9.4e-8 off. |
| 2. Estimates match the pooled fit | 61,782 rows of 1,185 combinations of options, and 46 ways of writing genotypes. | `46b0dc8` | None was wrong. plink2's missing label `NONE` was taken for a level. |
| 1. Results are durable | 111 trials of damage to PostgreSQL, 32 interrupted restores, both upgrades, and about 800 random steps of upkeep. | `3b1895d` | No row was lost. Seven other bugs, mostly after renames. |
| 3. No site's contribution is seen | The rules for dominated variants and offsets were attacked on a cluster. | `bf6daa6` | Four holes. |
| all five | 10,000 fresh simulated schedules. | `c74f79c` | Three failed [a check that was wrong](simulation-runs.md). |
| 1, 2, 4 and 5 | The new recorded load again, in all those modes: 286 scans under 155 faults and edits. | `71c6897` | No row was lost or changed, and the worst refit was 8.4e-8 off. |
| 1, 2, 4 and 5 | A third recorded load, with full disks, power cuts, rollbacks and upgrades: 2,430 scans under 1,298 faults. 8 of its 29 runs were on the replicated ledger. | `68aa4c1` | No row was lost or changed, and the worst of 88,631 refits was 8.9e-8 off. Aimed tests found wrong rows after an upgrade in mid-scan, and three other bugs. |
| 1. Results are durable | 34 interrupted foundings of the replicated ledger, upgrades on both ledgers, and about 1,180 backups, checks and repairs under load. | `68aa4c1` | Nine bugs. One remedy of `doctor` lost rows, and a damaged event cancelled a withdrawal. |
| 2. Estimates match the pooled fit | Four outside tests wrote genotype and phenotype files with plink, plink2, bcftools, R and pandas. | `a648cea` to `b9ba373` | About 40 bugs, most with wrong rows. A third of them had come with fixes, and [some remain](../docs/limits.md#false-input-that-no-test-can-see). |
| all five | 9,000 fresh simulated schedules, and 2,000 more after the fixes. | `68aa4c1`, about `05fce36` | Two of the 9,000 [timed out late](simulation-runs.md). None of the 2,000 failed. |
| 1, 2, 4 and 5 | The third load again, run by a developer: 612 scans under 139 faults, on both ledgers and under `strict`. | `bcb5d3c` | No row was lost or changed, and the worst refit was 8.4e-8 off. |
| 1, 2, 4 and 5 | The same, after the last fixes: 675 scans under 145 faults. | `0383e34` | No row was lost or changed, and the worst refit was 1.1e-7 off. |
| 1, 2, 4 and 5 | A fourth recorded load, which added power cuts of the ledger's members, hung disks, damage and clock jumps: 2,881 scans under 948 faults. 7 of its 25 runs were on the replicated ledger. | `fb3a932` | No row was lost or changed, and the worst of 76,511 refits was 9.1e-8 off. Five lesser bugs. |
| 1. Results are durable | About 820 random steps of an operator's work, 2,400 backups, checks and repairs under load, and upgrades from both earlier builds. | `fb3a932` | No row was lost. Seven other bugs, and an interrupted backup could later set witnessed entries aside. |
| 2. Estimates match the pooled fit | Files that bcftools, plink2, minimac4 and Beagle had written or edited, in seven outside tests. | `fb3a932` to `bd94cb0` | About 30 bugs, over half of which had come with fixes. [Some remain](../docs/limits.md#false-input-that-no-test-can-see). |
| 1, 2, 4 and 5 | The fourth load again, after the last fixes and run by a developer: 909 scans under 320 faults, on both ledgers, under `strict` and across an upgrade. | `3584173` | No row was lost or changed, and the worst refit was 9.2e-8 off. |

Most fixes then had an outside test of half an hour or less, and every such test found further bugs.

**Not checked since the fixes:** separate machines, cohorts of 620,000 people, real power cuts of the ledger, the 100,000 simulated
schedules, long fuzzing runs, the masks themselves, and the systemd and Slurm files after faults.

## Release 0.2.0 has had only a short check

Somebody who had not seen the code checked commit `0f6c6fb` on one machine, with scripts of their own. Three clusters of
`--preset diverse`, each with 6 sites, 6,000 people and 4,000 variants, ran 374 scans, submitted 8 to 30 at a time. Their nodes
were killed 78 times and paused 31 times, and some came back with old or empty disks. **The program has changed since that commit.**

| promise | how it was checked | found |
|---|---|---|
| 1. Results are durable | 1,267 exports were compared with earlier ones, and verified with the consortium down. The ledger was rolled back once. | Nothing was lost or changed, and the old ledger was not served. |
| 2. Estimates match the pooled fit | 13,334 rows were refitted, 1,160 of them on reduced site sets. | The worst error was 1.3e-7, and 4.4e-6 (1 + `LOG10P`) in `LOG10P`. |
| 3. No site's contribution is seen | The site sets and the carrier filter were checked on 58,200 rows. Ledgers, the coordinators' logs and the commands' output were searched for sample ids. | No breach was found. |
| 4. Restarts resume | 3,959 statuses were recorded. | No count fell, and no row was repeated. |
| 5. A lost site is declared | Three sites were lost in turn, each during scans that refuse, reduce and wait. | Only the scans that asked were reduced, and all completed when resumed. |
| Progress | The time from the end of each fault to the scans' completion was recorded. | It was at most 24 s. |

The checker caught four planted errors: a shift of 2e-6, a lost row, a repeated row and a wrong site set. It found two faults, which were open in that release:

- A reduced scan ends `incomplete` if [the rule for privacy groups](../docs/disclosure.md#privacy-groups) keeps some variants back. Its status does
  not name that rule, and lists whole batches although only some of their rows were refused. This has [since been fixed](bugs/reduction-not-shown.md).
- Four scans of rare traits were held although no data had changed. The one that was examined repeated a trait with site covariates, which
  probably left out separated people. Such a scan does differ from the earlier one at a few sites, and the message now names this cause.

A second person, with the code, [read the shared pass](shared-pass-review.md) as a lying coordinator and a curious site. Two leaks
were fixed after that. The coarser ones have since been [run as attacks and closed](bugs/shared-pass-shows-more.md).

**Not checked from outside in this release:** separate machines, partitions, power cuts, the replicated ledger, the `strict` policy, an
upgrade, sites joining and leaving, ledger repair, real genotypes, formats other than VCF, and the masks themselves.

The rest of this page describes release 0.1.0.

## The five promises in release 0.1.0

Every row was last checked at `83df49c`, after the last fix, in [run 7](#the-runs). The program is that of `3384b04`, which also had runs 5 and 6:
only the ledger's script differs.

| promise | how it was checked | found at `83df49c` | [failures](#the-failures) on the way |
|---|---|---|---|
| 1. Published results are durable, and never lost or changed | Every export of a scan against every other, to the last digit. Every export verified. Every accepted scan still listed. | Held, over 3.1 million exported rows. | F1, O2 |
| 2. Each estimate is within 1e-6 of the pooled fit | Every distinct row refitted from the input files, on the sites that it declares; a withheld row must be one that the gate withholds. Apart from that, statsmodels on the text of VCF files. | Held: at worst 1.0e-7, and 3.2e-8 on 253 rows by statsmodels. | none |
| 3. Nobody sees one site's contribution, and no record leaves | Every published row, and every sum in the gateways' audit logs, is over whole groups. No sample id in a client's output, the log or memory of a coordinator or the custodian, or a ledger member's disk; the same search does find them in a gateway's memory. | Held **as far as it shows outside. The masks do not show**: that they hide a site's part rests on the project's own tests. | none |
| 4. Restarts resume, and nothing is mixed or counted twice | Published counts never fall, and no variant has two rows. By the audit logs, no round is sent twice, and after a break no batch begins at a variant already exported. A mixed sum would fail the refit. | Held. Seventeen scans were resumed part way. | F3, F4 |
| 5. A lost site's batches are refused or declared reduced | Only scans that asked are reduced, only after a fault in that group, and not before the timeout has run from submission. Reduced rows are refitted on their own sites. | Held. | F3, F5 |
| Faults cost only time | Every scan completes, `scan wait` rides out all that is within its timeout, no variant is withheld for an outage, and nothing panics. | Held. | F2, F5, F6, O4, O5 |

## The runs

Fifteen virtual machines: three ledger members, two coordinators, a custodian, six gateways with a worker each, two machines with the
sites' other workers, and the client. The sites had 80 ms round trips and 10 Mbit/s. Each run had new keys, seeds and data: 8,000 people and 12,000
variants. Five sites had a format each. The sixth imputed its store from an array, and so lacked a seventh of the variants; its rows were refitted on
what `cofit impute` writes. For eight to ten minutes one analyst's key kept up to seven scans in flight, three of them submitted in one command: a
quantitative trait, a common one, and one with about 40 cases. Every command, answer and export was recorded.

The *fixed* schedule has 24 faults:

| | killed | paused | cut off | power cut | came back with a disk that was |
|---|---|---|---|---|---|
| coordinators | both at once | 15 s | from the ledger; from nearly all | one; both | empty |
| gateways | 22 s | 20 s | one way; both ways | one; all six | old, empty; all six at once |
| workers | yes | 14 s | 16 s | yes | old, empty |
| ledger members | the primary, twice | 22 s | 22 s | one | old, empty |
| the custodian | | 8 s, while a site needed its model | 12 s, likewise | likewise | old, empty |

One of the 24 cuts the power of all fourteen servers together; one ledger member then returns on an old disk, and another 15 s late.
Run 7 ends with five more, which overlap at the ledger as those before O5 did.
A *random* schedule draws a power cut, a pause or a killed primary about five seconds after the last has ended, so that the ledger seldom
settles in between. Its gateways and workers return on old or empty disks, and its ledger members on their own.

These are all the runs. The first two had a like schedule of 20 faults, four scans in flight, no rare trait, no custodian, and a checker that excused F5.
[An earlier run](fault-runs.md#on-separate-machines) found F3 to F6.

| run | commit | faults | commands | scans | with reduced, refused rows | exports | distinct rows refitted | worst error | checks that held |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `84eeafc` | 20, fixed | 2,053 | 21 | 2, 4 | 293 | 40,816 | 8.3e-8 | 18 of 18; but see O1 |
| 2 | `badb867` | 20, fixed | 2,028 | 27 | 2, 4 | 290 | 47,250 | 8.3e-8 | 18 of 18; one row excused |
| 3 | `890b876` | 24, fixed | 3,089 | 25 | 4, 6 | 416 | 66,020 | 8.6e-8 | **18 of 19**: O4, one variant |
| 4 | `890b876` | 28, random | 2,691 | 17 | 4, 4 | 350 | 70,650 | 9.6e-8 | **18 of 19**: O4, six variants |
| 5 | `3384b04` | 24, fixed | 3,131 | 21 | 3, 5 | 406 | 55,120 | 8.2e-8 | 19 of 19 |
| 6 | `3384b04` | 32, random | 2,434 | 21 | 2, 4 | 321 | 59,867 | 1.0e-7 | 19 of 19; but see O5 |
| 7 | `83df49c` | 29, fixed | 3,564 | 26 | 5, 6 | 472 | 66,037 | 1.0e-7 | 19 of 19 |

## The failures

| | what happened | now |
|---|---|---|
| F1 | An old ledger was served when four of six sites were back on disks as old. | Fixed. At `3384b04`, an old backup was not served. |
| F2 | A site's full disk was named only in a log on that disk. | Partly fixed: the status names it [only for a few seconds](../docs/known-issues.md#hangs-and-dead-ends). Tested on one machine only; no run here filled a disk. |
| F3 | A site that lost its archive stayed out of scans already planned, and a site that stayed out stopped a scan at once. | Fixed. Archives were lost in every run, and the scans went on. A site that stays out is now waited for ([below](#the-other-claims)). |
| F4 | With every archive lost, scans in flight could never be resumed. | Fixed: the fixed schedules set back or empty all six. The history of scans is lost with them, though. |
| F5 | After a reduced scan, later scans withheld for good some variants that a site lacks. | Fixed for outages, with O4. **Open** for `--sites`, [by design](../docs/disclosure.md#privacy-groups): at `890b876` a scan on one group withheld 98 variants that a site of the other lacks, and the next full scan withheld 2. Only then does the checker excuse a row. |
| F6 | `scan status` hung in a ledger failover. A consortium that restarts whole waits for every site. | **Open** in part: in run 7 it took up to 24 s while a ledger member was paused, and 35 s across the power cut of everything. With no primary for a minute, it gives up and says why. The wait is the price of F1's cure. |
| O1 | A power cut emptied the audit log at all six sites: five minutes of it had never been synced. | Fixed in `b5b51e4`, and now one of the checks. A cut can leave zero bytes where the last lines were. |
| O2 | A primary that came straight back on an old disk could win the ledger's election, and lead without acknowledged rows. | Fixed in `8bbb8d8`, and for slow or absent members since: none votes or leads before it has been compared with the others. Runs 3, 5 and 7 brought back an old primary, and an old member after a power cut of all three, and lost nothing. |
| O3 | With only Rust installed, the demo did not link. | The README now asks for `build-essential`. |
| O4 | What was left of F5: once a trait with missing values had run reduced, its later scans withheld a few variants that two sites lack. | Fixed in `37fa696`. Run 7 had such a scan, and later ones lost nothing. The outage was also repeated on one machine, with the data of runs 3 and 4: it costs those variants at `890b876`, and none at `3384b04`. |
| O5 | In run 6 a member did not come back, though `ledger.sh start` reported no error. Another was on probation, so the ledger had no primary: for 47 s with no fault in force, until the schedule restarted that member again. No check covers this, and nothing was lost. Its log went in that power cut, but on one machine Patroni exited in four of six tries: those in which etcd lost its quorum within half a second of its launch. | Fixed in `83df49c`, which launches Patroni again. In the same six tries the member then came back each time. After run 7 all three were up; no random schedule has been run since. |

## The other claims

"By hand" is once, on one machine, at `3384b04`.

| claim | how it was checked | found |
|---|---|---|
| The README's two commands work on a new machine | By the developers, not from outside: a minimal Debian 12 from debootstrap, in a chroot, with only Rust and `build-essential`. | At `3384b04` the demo passed, and `./test.sh` was green in one run: 354 Rust tests and 372 others. Earlier tries found O2 and O3, and at `badb867` Slurm's test could not start in the chroot. |
| They work on two cores | Likewise by the developers. | At `890b876` the demo passed, and **`./test.sh` stopped** at the leak test's own planted word. That test was fixed in `4f83f09`. At `beba8d4` both passed, in 8 and 44 minutes with their builds: 354 Rust tests and 370 others. |
| The replicated ledger survives any one disk, and a power cut of all three | Runs 5 to 7. | Held; but see O5. |
| An emptied site imputes the frozen store again, and a custodian builds the same model again | Runs 5 and 7: in each, the site twice, the custodian once. | Held. |
| A job is in a site's audit log, on the disk, before any round of it | Runs 5 to 7: each batch that any site signed is in the log of every site of its sum. | Held. |
| `verify` takes all three formats, and fails on any change | By hand: each of a TSV row's 15 cells altered; a row removed, repeated, moved or made `REFUSED`; a file cut short. | Held. |
| Scans that would single out a site or a person are refused | By hand: one site; all but one; one person fewer than an earlier scan; a covariate that marks a site; one that marks a person. | Held, for these five. |
| A stratum of one person fails just as one of nobody does | By hand. | Held: the same message. |
| A new freeze is refused if just one site has corrected its genotypes | By hand: one genotype. | Held. |
| A site whose phenotypes have changed is waited for, and put back they cost only time | By hand: for 20 s, half way through a scan. | Held: the same rows, to the last digit. |
| A withdrawal stops running scans from the next batch on, and later scans leave the person out among others | By hand. | Held. About 1,000 more rows, or two batches, were published first; whether they had already begun does not show outside. The next scan had 404 fewer people. |
| Passing `peer_memory_mb` costs time, and no result | By hand: three scans under a limit of 2 MB, which cut links. | Held. That it bounds memory was not checked. |
| A key outside the charter gets no results | By hand, with the ordinary client. | Held. |
| A backup restores, and one that is too old is not served | By hand, on the embedded ledger. | Held. |

## Not checked from outside

These rest only on the project's own tests or benchmarks.

- **The cryptography:** masks, tags, and all that a lying coordinator or a curious site cannot do ([protocol](../docs/promises.md)).
  That includes the test that searches real processes' traffic for ids, covariates and plain sums, also in compressed and fixed-point forms.
- **The other attacks** in the [threat model](../docs/threat-model.md), [hostile input](../docs/threat-model.md#hostile-input), how much ordinary work is refused, and the rules at their
  real thresholds: these runs had `min_carriers=20`, and did not require site intercepts.
- **Every figure of speed, memory, traffic and scale**, the README's comparison with plink2 included ([performance](../docs/performance.md),
  [scale](../docs/scale.md), [the cost of faults](fault-runs.md#what-a-fault-costs)). Many are single runs, and all are on synthetic data.
- **Accuracy** on real genotypes, at full size, and with strata, offsets, conditioning or chromosome X.
- **Imputation's accuracy and privacy.** The panel here had no linkage.
- **That a site was lost for the whole timeout.** The checker sees only that a fault struck it during the scan.
- The web page, reports, key rotation, metrics, systemd and Slurm; full or corrupt disks; wrong clocks; two ledger disks lost at once.
