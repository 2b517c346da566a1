# Can a consortium grow to 250 sites, and run for years?

A stress test of 0.4.0 set the targets below. **Six of the eleven are met, and the rest are missed or not shown.** Unless a page says otherwise, a figure is one run on a shared machine of 32 cores with a load of 50 to 1,000, so its seconds are upper bounds.

| | 0.4.0 | target | now | method |
|---|---|---|---|---|
| 1,000 traits on 112 cores | 48 hours | 20, at worst 24 | **missed** at `55f1b2c3`: 21 to 27 | projected from [two minutes at full size](where-the-time-goes.md#stretches-and-look-ups) |
| their first row | after all null fits | 5 minutes | met: 57 s | the same run |
| scans in a worker of 4 GB, at 210,000 and a million people | 64; 8 | 256; 64 | **missed:** 64; 8 | [what was tried](largest-sites-memory.md) |
| a takeover after 1,560 scans | 35 minutes | 30 s | met: under 1 s, and about 10 more if the leader falls silent | [6 and 60 scans](ledger-growth.md#measurements) with tiny rows; the run at 1,560 was ended early |
| a gateway's start | 114 s | 2 s | met: 0.5 s | the same, and 1,560 scans |
| a backup with nothing new | reads everything | a few seconds | met: 1.0 to 1.5 s | the same, and 1,560 scans |
| bytes a row and site at 250 sites | 980 | 40 | **missed:** 144 in short scans | [below](#250-sites) |
| with four groups | | 100 | **not shown** at 250; 89 at 25 | the same |
| the page with 2,500 scans | 2.5 MB a second | 50 kB | met: 7 kB, and at most 12 | [below](#a-study-of-2500-traits) |
| 50 million variants: the first look-up | 35 s | 5 s | 1.0 s after a freeze, but **missed** just after a start: 5.4 to 8.4 | [below](#50-million-variants) |
| `scan loci` | 3.7 GB | 1 GB | met: 0.3 GB | the same |

## 250 sites

`bench/many_sites.py` runs ten scans of a week's mix with own PCs, under the default policy. It runs them once while sites restart and once while none does, and compares every row.

| sites | people | variants | groups | a restart every | seconds: with; without | bytes a row: with; without |
|---|---|---|---|---|---|---|
| 25 | 62,000 | 5,000 | 1 | 3 s | 7 to 25; 8 to 9 | 63 to 67; 53 |
| 25 | 62,000 | 5,000 | 4 | 2 s | 31; 8 | 113; 93 |
| 25 | 62,000 | 2,000 | 1 | 3 s | 20; 11 | 89; 62 |
| 25 | 620,000 | 2,000 | 1 | never | 22 | 73 |
| 25 | 620,000 | 6,000 | 1 | never | 35 | 47 |
| 25 | 620,000 | 6,000 | 4 | never | 38 | 89 |
| 250 | 620,000 | 2,000 | 1 | 5 s, for 150 s | 262; 79 | 1,361; 144 |

In every run with restarts the two studies' exports were equal byte for byte. At 250 sites that was 20,000 rows. Thirteen of them were refitted, with a worst error of 5.4e-8. The nodes took 43 GB, with the allocator set to return memory at once.

**Progress under restarts is not shown at 250 sites.** No row was published until the restarts ended. Each site had about a twentieth of a core, so a new epoch took 2.5 s of every five, against 0.15 s at 25 sites.
Sites with cores of their own should not meet that, but only many machines can show it.

**The bytes include each scan's fixed costs,** which a genome would hide. The two lengths at 25 sites give 81 kB for each new scan, and **33 bytes for each further row.**
We ran only one length at 250 sites, so its fixed and its marginal bytes are not separated. The whole week at 14 sites takes 30. Nothing was tried to lower either.

**What failed.** Six runs with 5,000 variants had a quiet machine, three of them with four groups. Each finished both studies, and then reached its time limit in the refit, whose traceback displaced the figures.
The likely cause is that a rare trait separates people at small sites, and its refit then needs a dense matrix of 2,500 columns. The benchmark now refits only the other traits. The run should have been tried once before it was repeated six times.

## 50 million variants

`bench/many_variants.py` has three sites and 150 people. The export had every variant, verified, and agreed with the look-up.

| | 5 million | 50 million |
|---|---|---|
| one site's import: MB; CPU seconds | 633; 18 | 5,566; 164 |
| peak of a gateway; of the coordinator, MB | 528; 307 | 1,843; 1,657 |
| the first look-up after the freeze, seconds | 0.8 | 8.0 |
| after the coordinator's start | 0.9 | 8.4 |
| after a gateway's start; any later one | 0.2; 0.2 | 2.1; 1.4 |
| `scan loci`, MB | 205 | 293 |
| the export; `verify`, MB | 481; 322 | 1,630; 1,548 |

The slow look-ups wait for the coordinator to load the list, which took 6 CPU seconds. It had just done so to check the freeze, and now keeps that copy. With 50,000 variants at the sites and the list padded to 50 million, the first look-up then took 1.0 s, and three after a start took 5.4 to 6.1.
After a start it must still decompress, index and hash the list on one thread. That wait ends some seconds after the start, whether or not anybody asks, so we left it.

An import holds the list, and two records of 48 and 40 bytes for each variant. [That stays open](bugs/import-and-verify-memory.md).

## A study of 2,500 traits

`bench/large_study.py` submits, runs, browses and exports a study with default settings. No scan was held, and no run needed a setting.

| traits | 2,500 | 384 | 3 |
|---|---|---|---|
| sites; people; variants | 5; 20,000; 500 | 14; 620,000; 128 | 14; **5,000,000**; 256 |
| the run: seconds; all gateways' CPU seconds | 566; 1,088 | 236; 1,504 | 52; 132 |
| peak of a gateway; a worker; the coordinator, GB | 1.3; 0.5; 1.2 | 2.2; 2.4; 0.3 | 3.8; 2.4; 0.1 |
| a look-up in all; the export; the report, CPU seconds | under 1; 11; 183 | under 1; 2; 23 | under 1 |
| the largest site's `history_dir`, GB | 1.9 | 6.6 | 0.4 |
| rows refitted; worst error | 32; 5.9e-8 | 6; 5.0e-8 | 4; 7.4e-8 |

**The history was the surprise.** It takes [82 bytes for each person and scan](bugs/history-repeats-covariates.md), which nobody was told. The submission now says so, beside its notice that 2,500 genome-wide scans exceed the default quota at 14 sites. Only a unit test shows that second notice.
No run had both many traits and many variants.

## The gateway of 9 GB

**Its cause is still unknown.** The stress test saw it once, at a site of 212,000 people after six waves of 64 admissions, with the default `peer_memory_mb`.
We repeated those waves on 0.4.0 with that default, at three sites of 385,000 people, of whom the largest had about half. Its gateway reached 2.0 GB in the admissions, and 2.35 in the null fits.
Today's program reached 2.2 GB in the study of 384 traits above.

Our guess was that the 64 null fits at once had taken it, and that was wrong for this run. The allocator's pages for each thread [once explained a creep to 5 GB](row-cost.md#where-a-gateways-memory-went), and remain a candidate.

## The other demands

- **Sites that run only at night.** `tests/faults/test_night_sites.py` submits a scan and a study by day, and finishes each over three nights of two sites, with no command. Both passed with no change to the program, and equal the pooled fit.
- **Retirement** no longer rests on [one party's word](retirement.md#whose-word-deletes-a-row).
- **Standbys** and **surplus copies** have [their own](standby-gateway.md) [pages](keepers.md#surplus-copies).
- **The known issues.** [A restored coordinator](bugs/restored-coordinator-awaits-removed-site.md) and [a lost cancel](bugs/lost-cancel-strands-scan.md) are fixed. Of the ledger's and the hangs' other entries, some have no safe fix, as their pages show, and the rest need a new record, signature or schedule.
