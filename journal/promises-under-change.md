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
| A revoked key submits nothing | [operating](../docs/charter.md#revoking-keys) | Submissions from three seconds after the revocation |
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

## With the further models

A second tester, who had written none of cofit, compared the rewritten manual with these checks. Four features had none, so a second season now runs beside the first.
It has six sites and 16,000 variants, the same faults, a withdrawal, corrected phenotypes and new genotypes. It has 18 of the checks above, with these oracles and four more checks:

| promise | check |
|---|---|
| [Site PCs](../docs/models.md#each-sites-own-pcs) are those of the present genotypes, without those who have withdrawn | The checker prunes and decomposes each site's files itself, and refits with its own PCs |
| [Rows are exact given the offsets](../docs/models.md#relatives), and a lost disk changes none | A linear refit with the offsets that the gateways were seen to keep. Every copy for one scan is the same, and is zero for a person who has withdrawn |
| [A Cox row](../docs/models.md#time-to-event) is the pooled, stratified fit | A refit from the risk sets, with delayed entry and ties |
| [Signals and credible sets](../docs/fine-mapping.md) are those of the stated steps | The same search on the pooled data |
| An interrupted search goes on when it is repeated | Repeats give the same table, and no step runs twice |

We first added these analysts to the existing season. Its 80,000 variants made a site's PCs take 20 to 45 s on a machine that was eight times overloaded, and the load gave up before its first random fault.
A separate season also leaves the first one's workload as it was.

All runs had `--fill-disks`, on a machine that was three to eight times overloaded. The first season took 12 to 24 minutes there, and the second about five. "Fixed" has [the two fixes below](#a-second-reading).

| program | season | seed | coordinators | faults | scans | exports | rows refitted | worst error | checks that held |
|---|---|---|---|---|---|---|---|---|---|
| `70b13bd0` | first | 70411 | one database | 69 | 310 | 411 | 16,152 | 9.1e-8 | all 22 |
| `70b13bd0` | first | 70412 | standby | 73 | 333 | 445 | 17,723 | 9.2e-8 | 21 of 22 |
| `a81ff0f2`, fixed | first | 70413 | standby | 72 | 316 | 441 | 17,216 | 1.1e-7 | all 22 |
| `70b13bd0`, fixed | second | 70411 | one database | 53 | 25 | 50 | 3,013 | 8.8e-8 | all 22 |
| `a81ff0f2`, fixed | second | 70413 | standby | 51 | 22 | 51 | 2,726 | 2.0e-7 | all 22 |

Every planted error was caught. In the second season, sites computed their PCs 26 times and fitted lost offsets again 50 times, and 11 searches were compared with the pooled ones.

The check that failed requires every scan to end. Two scans rightly timed out half a second before their analyst was revoked, and the load then tried to resume them only with his key.
It now falls back on the approver, whose resume cancels such a scan, as a small cluster confirmed. The check is unchanged, and that seed was not run again.

The tester was wrong twice about a trial record. Rounding a dosage of 1.5 upwards, and not to even, moved the PCs by 1e-5 and a `BETA` by 1.5e-6. With the same rounding they agree to 1e-11.
The oracle also forgot that offsets vary only at the sites with 400 people, so that a variant needs carriers at three of those.

That trial also showed that new genotypes do not end a scan of the old freeze at once. It waits for its timeout, and says to submit it again, so this season's approver cancels such scans.

**Still not checked under faults:** the offsets' own values, a logistic scan with offsets, which Cox rows are withheld, and the signals of a search during which the inputs change.
Nor are Firth's fit, X, imputation, `strict`, the rotation of keys or backups part of either season.

### A second reading

These changes had been read only by their authors.

| change | finding |
|---|---|
| [One rule for a lost site](site-timeout.md#one-rule) | **A site without workers still cost a timeout for each set of slots.** Fixed, as described [there](site-timeout.md#without-workers). |
| A scan that is resumed after an edit fails at once | **So did one whose offsets the disk failed to read,** with the false reason that they had changed. Batches lacked the guard that admissions and plans have. Fixed, with a test that failed first. |
| Workers hear of withdrawals while the list is in doubt | None |
| Lending while overdue, and the wider window | None |
| The worker's threads, joined reads and the cache's running total | None |

The tests that lost or changed lines from `1ea75600` on:

| test | as strict as before? |
|---|---|
| Reading ahead now waits for a restarted site before it pauses another | No. Its assertions are the same, but nothing submitted beside a restart and a pause any more. A new test does: the command waits, and the rows are then right. |
| A withdrawal beside a mistyped one, once a known issue | Nearly. It waits longer, but for less than the 15 minutes after which reads expire. It now also requires that there were reads, and that the withdrawal ends the scan. |
| Timeouts, scheduling, the scripted follower and the detector's unit tests | Yes. They only gained cases. |
| The simulation's checkers | Yes. The new exceptions apply only to conditional scans. |
| The planted error that charges a slow site | It plants the same error in the new code. We did not run it. Two others no longer applied, and were rewritten. |
| Disclosure tests and known issues | Yes, by reading. Their changes follow the new rules. |
| The first read's designs, which are no fault test | Those with three PCs analyse 93% of the members instead of 80%, to reach a new path. Only those with fewer still have 80%. |

## After the last fix

`59007059` ran both seasons with `--fill-disks`, beside the test suite. All 44 checks held in each run, and the worst error was 1.3e-7.

| seed | scans | faults | exports | refitted rows |
|---|---|---|---|---|
| 92611 | 315 | 121 | 435 | 18,391 |
| 92612, with `--standby` | 324 | 121 | 439 | 17,491 |

## With bundles, stocks and a standby that follows

A third tester, who had written none of cofit, took up the load at `79573d56`.

**The approver had been made weaker.** A run had failed `only_changes_end_scans`, because `study approve` left out a hold whose words did not say why. The approver was then changed to always pass `--few-people`.
That hid the very fault that the run had found, and no run could notice a plain approval that covered a few people. It now always tries the plain approval first. Only a hold that says that it concerns under ten people
then gets the scan's own approval or the flag, in turn. A new check requires that the plain approval leaves out exactly those holds, and that the run met one. Two planted errors show that it can fail. Holds do now say so.

| seed 11001, with a standby | season | faults | scans | exports | rows refitted | worst error | outcome |
|---|---|---|---|---|---|---|---|
| the load as it was | first | | | | | | it gave up waiting for the crowd |
| the corrected load, with full disks | first | 73 | 314 | 421 | 14,204 | 1.0e-7 | all 23 checks held |
| the load as it was | second | 53 | 28 | 61 | 3,627 | 8.2e-8 | two checks failed, and both were wrong |
| the corrected checks | second | 53 | 27 | 66 | 3,161 | 9.0e-8 | all 22 checks held |

- **The crowd was held.** After the change of members, no scan of its people and region had yet been approved, so all 200 were rightly held. The load took them for planned, and stopped its approver.
  One of the traits now goes first, the faults wait until half of the crowd really runs, and later holds are still approved.
- **Seven rows with `--site-pcs` were 1.5e-6 off.** With the components from the gateways' disks, the pooled fit gave the published `BETA` to every digit. Five sites' components agreed with the checker's to 1e-11, and one to 1e-5.
  The difference lay in nine people, who all lacked one variant. Its mean was exactly 190.5 steps, and that site's file has its alleles exchanged. The checker rounded towards the file's ALT allele, and now towards the list's.
- **A scan had two sets of offsets.** Its phenotypes were corrected while it was being planned, so it was held, approved and fitted again before it had a row. The check now allows one further set for each change of inputs before the first row, and only if it appeared between the two.

### A second load

Another tester's load shares no code with this one. It also rotates keys, revokes analysts, backs up, rebuilds the history, and scans X and Cox models. It ran once at `79573d56`, with ten sites, shards and a standby.
In 98 scans, 26 faults and 14 operators' actions, none of 147,642 rows was lost or changed, and the worst error of 1,800 refits was 1e-7.
It complained that a standby's database fails `ledger check` and `ledger backup`, as the manual says it does. It also queried 167 withheld rows, because it does not know the rule for privacy groups. We did not recompute those.

### Retirement, strata and scores

| promise | season | check |
|---|---|---|
| A confirmed retirement or recall stays, and one archive is enough | first | An approver moves complete scans, and interrupts a quarter of the commands. One of two files is deleted, cut or flipped at random. Every status must show the right place, and the files of recalled scans are deleted before the last fault |
| Every row outlives the loss of the databases | both | A scan whose last export failed had passed unnoticed unless it was complete |
| [A stratum's rows, and the tables of `compare` and `meta`](../docs/strata.md) | first | The refit, and the arithmetic on the last exports |
| [A fit with a registered score](../docs/scores.md) uses the present genotypes and people | second | The checker computes the score and the pooled fit for each copy of the inputs |

Two runs tried retirement before it was merged, with a standby. All 25 checks held in each.

| seed | faults | scans | retired | recalled | interrupted or failed | rows refitted | worst error |
|---|---|---|---|---|---|---|---|
| 11002, with full disks | 70 | 311 | 29 | 27 | 12 | 14,810 | 9.5e-8 |
| 11003 | 76 | 309 | 29 | 25 | 10 | 14,913 | 1.0e-7 |

The second exited with an error all the same. Its program had no `--by` yet, so the two errors that are planted in strata were missed, as they should be.

A trial of strata and scores at seed 11004 had 119 faults, 363 scans and 27 fits with a score. Every row and table was right, but five checks failed, because they did not know three things that the manual says:

| what the program did | the check now |
|---|---|
| `--by` makes dry runs, which are listed | counts only other scans |
| A cohort of women is not in `SITES` of a scan of men | leaves out of its group a site whose input file has nobody in the stratum |
| A search starts again after a withdrawal | lets a step run again only on other people |

The same record then passed those five, with an earlier form of the last. That program had no retirement, and that seed no lead with a test of heterogeneity, so two planted errors had nowhere to go.

Pools would need an oracle of their own in these seasons. So [a separate test](../tests/faults/test_masks.py) repeats scans with masks under 22 faults, compares them with a calm scan's, and reads them again after the database is lost.

### Attacks before merging

| change | how | finding |
|---|---|---|
| [A standby gateway](standby-gateway.md) | real processes | **Healed takeovers lost published scans** with the coordinator's database. It had been merged. The second design passed those two schedules and four new ones |
| Retirement | real processes, and reading | A symbolic link counted as the second copy, and a damaged frame hid the rows after it |
| [Registered scores](fits-and-scores.md) | real processes | **A score of one variant gave one person's residual** in the row of a close proxy. Scans with variants now refuse scores |
| Fits without a variant | 82 tests of disclosure, with a fit before each scan | None. 135 fits ran and 49 were held, and no later verdict changed |
| [Pools](gene-tests.md) | real processes, and reading | Only carriers have a record, so a site that set one aside showed that it carries the variant. That happened to every indel whose mirror is listed |
| Burden masks | reading | A mask shows whether the one person who carries two units is in a stratum |
| Conditional scans with offsets | reading | The source's pins were not tied to its signed plan |

### After the last merge of a feature

`598bed45` ran both seasons at seed 11001, with a standby and full disks.

| season | faults | scans | exports | rows refitted | worst error | checks that held |
|---|---|---|---|---|---|---|
| first, with 27 retirements and 10 tables of strata | 72 | 318 | 474 | 15,093 | 9.6e-8 | all 26 |
| second, with 24 fits of a score | 51 | 27 | 65 | 4,672 | 8.6e-8 | 23 of 24 |

All 18 planted errors were caught. No scan had jobs at two coordinators or refused rows in the first season. Later changes to the kernels' tolerances were not in this program.

The check that failed allowed a search to scan its loci again once for each withdrawal. After corrected phenotypes, two commands each did so, found the same number of people, and refused as the manual says.
That scan is how a command learns whether people have withdrawn. The check now allows one for each command after a change, and no longer lets any other step run twice on the same people. The same record then passed, and the season was not run again.
By reading, a withdrawal hides an edit from that test, so the search then goes on with the edited values, although the manual says that it refuses.

`ca81509b` has those tolerances, and ran at the same seed. The second season held all 24 checks, with 51 faults and a worst error of 1.0e-7.
**The first gave up before its random faults,** because the two watched sites did not both hold reads ahead within 60 s. One long scan had been held until the other was complete, so only the logistic one with `--case-freq` was left.
We did not find out why that one was not read ahead, and did not run the season again. Its 6,619 refitted rows were right to 8.5e-8.

`85a28c46` then ran both seasons at that seed, with a standby but without full disks. All 50 checks held under 123 faults, and all 18 planted errors were caught. Of 348 scans, 21,011 rows were refitted, with a worst error of 9.2e-8.
That does not explain the run before it. We found no path by which `--case-freq` stops reading ahead, and suspected that the scan had no chunks left.

## The last day of 0.5.0

A fourth tester, who had written none of cofit, took up the load at `e7129cda`.

### Why nothing was read ahead

The scan had been held, so it joined a running pass in the middle of the list, and wrapped around. [Workers missed such a wrap](bugs/no-reads-ahead-after-wrap.md) in any list of under 524,288 variants, and believed that no chunk was left.
A small cluster showed that: a late scan's stock fell to nothing with 49,000 of its 80,000 rows unpublished. The program is fixed, and the load is as it was.

The failed run's record was not kept, so we cannot exclude that its scan had really asked for every chunk. A lone scan takes only seconds on the narrow link. The error now says how many rows were left.

### Masks and colocalisation

The manual's promises were listed again. Scores, retirement and the separate approval of a few people were in the load, and these were not:

| promise | check, in the second season |
|---|---|
| [A pool](../docs/genes.md#at-a-sequenced-site) is a variant like any other | The checker makes each site's pools from its files, and refits every pool's row |
| [A mask](../docs/genes.md#burden-masks) is the pooled fit of its published units' sum | Each is refitted on the inputs that its scan's rows match. All tables of one scan are equal, also after the databases are lost, and scans of the same inputs have the same masks |
| [Colocalisation](../docs/fine-mapping.md#colocalisation) follows from both scans' signals | The pooled search's Bayes factors, summed over every pair of variants. The command is interrupted once, and its repeats must agree |

Masks and colocalisation each have a planted error. Backups, the rotation of keys and `study report` have tests of their own, and are still in neither season.

With `--standby`, the second season's withdrawing site now has [a standby gateway](standby-gateway.md) too, and its primary is killed or paused for long enough that the standby serves.

A trial at seed 20001 held all 27 checks. One at 20002, with that gateway, failed three, and the tester was wrong in each. The checker had not watched the standby's disk, and so lacked the offsets of four scans.
It also paired two regions whose ends overlapped where the list has no variant, which the program rightly does not.

### Runs

Both had `--standby --fill-disks`, on a machine that was five to fifteen times overloaded.

| program | seed | faults | scans | exports | rows refitted | worst error | checks that held |
|---|---|---|---|---|---|---|---|
| `69702133`, with this tester's fixes | 20011 | 122 | 405 | 668 | 21,543 | 1.1e-7 | all 53 |
| `ada14906`, but for one change to the command line's searches | 20012 | 122 | 411 | 697 | 23,890 | 1.4e-7 | 51 of 53 |

The two checks that failed did not know two changes of that morning. They were replaced, and the same record then held all 54, with the figures above. That seed was not run again.

| what the program did | the check now |
|---|---|
| `meta` adds the strata's likelihoods, where it had weighted by inverse variances | maximises the same sum with scipy, to the same tolerance |
| The freeze after new genotypes withheld the 8 pools that they changed | requires that of those pools, with a planted error. The others need their rows, unless all are withheld after that site has lost a disk |

A second reader found both as strict for every estimate. That last exception is weaker: after such a loss, unchanged pools that are withheld without need go unseen.

A last run, of `da00a4c8` at seed 20013 with the same options, had 363 scans and 570 exports under 121 faults. All 54 checks held at the first attempt, and all 21 planted errors were caught. The worst error in 19,974 refitted rows was 1.1e-7.

### Attacks on the analyses

All ran on real processes under the default policy, as an analyst with the command line. None needed an approval, but the two on pools needed a new freeze.

| rule | attack | result |
|---|---|---|
| A score is a column | `--covar 'A*A'` for a score of one variant, less that variant's row | The only homozygote's trait, to six digits |
| A score cannot choose people | `log(A)` and `log(log(A))` | Fits of the carriers and of the homozygotes, with notices that bound each site's frequency |
| A missing call adds nothing to a score | The fit less its variants' rows, which fill with another mean | The trait of the one person who lacked a call, to 0.02 |
| Ten withheld variants hide each other | Twelve that a stratum lacks, but for one carrier | That person's trait, to 0.002 |
| A changed pool differs in ten people | A variant moves to the list. The old pool, less the new one and that variant | The trait of the one person who carried two, to six digits |
| The same | A listed variant joins a pool that has one singleton | That person's trait, to five digits |
| A mask shows only double carriers | Two units that only one site both carries, with site intercepts | The product of that site's two allele counts: 81.006 for 9 times 9 |

`rint(A)` after `A*A`, a product with a stratum that has one carrier, and a score of a variant that two sites lack were held. `--polygenic` without variants is refused, so its source scan cannot take a score.

The fixes were attacked in turn. They stopped all seven, and one person who carries twelve withheld variants. Two more attacks passed them:

| rule | attack | result |
|---|---|---|
| A score's withheld variants need ten carriers | One of twelve has 30 carriers, all at one site | That site's own score, 6.861 for 6.863. A site now counts for only a third, and the same attack is refused |
| A mask's pairs of units are carried at no site or at three | Two overlapping genes in two scans, each of which has only one gene whole | One site's product of allele counts, 162.02 for 162. Such genes now get masks only together, and the same attack gets none |

### Attacks on the keepers' own archives

| attack | result |
|---|---|
| One site's archive hangs during a retirement | With three sites, a new scan had no row after 70 s, and its status blamed `history_dir`. With two of six, it was not delayed. The archive now has a queue of its own |
| In that queue, every keeper's deletion hangs while a recall is confirmed | They delete once the archives answer, and the coordinator gives the rows back within a second. If it has lost its database by then, the export fails until a recall from a site's archive |

The first season now ends with each retired scan in only the approver's archives or only the sites', in turn.

### Changes that nobody had attacked

| change | how | finding |
|---|---|---|
| The comparison of fills, `0290f206` | The stored consortium of 0.4.0, after three kinds of rebuild, a lost disk, and with `rint`, a site covariate or no variants | None. All seven were held |
| `74a731c6` and `b3f12a8d` | Reading | None. They change only how much is in flight, and when a thread pauses |
| Retirement's late fixes | A replaced leader's request to delete waited in a stalled link until the standby had confirmed a recall | All keepers obeyed it. Each then reported, and the leader gave the rows back within two seconds. Nothing was lost |
| The steps of a polygenic scan | Five combinations of options | [`--masks` had every step refused](bugs/search-refused-after-masks.md) |
| The shares of the tolerance | 100,000 people of `diverse`, and six traits that put 0.012 < \|β\| < 0.06 in about half of the rows. Small sites had opposite effects, all of the effect, or hardly any cases | Of 31,152 rows in eleven models, none differed from `--full-newton` by over 2e-7. By reading, the shares depend only on totals and add up to one |

The new test of [a withheld freeze](bugs/withheld-freeze-shows-reversed-part.md) failed once the vote on alleles had begun to learn its weights. Its reversed variant was the list's only rare one, and the vote no longer found it.
Half of its list is now rare, and its assertion is the same.

### The changed tests, since `79573d56`

| test | as strict as before? |
|---|---|
| `testing/attacks`, and the simulation's `surplus.rs` and ledgers | Yes. They gained an argument, or moved code |
| The simulation's Firth scans | Yes, differently. Three in four plain logistic scans of every schedule had it. Now 174 schedules have it in all such scans, and the others test log-F |
| `test_following.py`, `test_reading_ahead.py` | Yes. They gained cases |
| The digest of `borealis` | Yes. It leaves out a file that 0.1.0 did not write, and has the same value |
| `test_genes_that_are_added_later_reach_the_page` | Yes. It starts without the file, as it first did |
| `test_unfinished_loci.py` | **No, by design.** It required that no proxy of a withheld variant is reported. It now requires that one is, with `NO_STEP_ROW` and the withheld variant's name |
| `series_errors.rs` | **No.** Its counter took a series for fine by the size of its numbers. It now goes by their kinds and finds all 100 rows, of which 11 have two. Without the repeated read 58 have, where it had counted 32 |
