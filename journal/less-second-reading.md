# Less work in second reads

The largest site's workers set the week's pace, and the loops of [their second reads](second-reads.md) had little left. The aim was to cut that time to a third by doing less.
**That was missed.** In replays we reached about 70% on `borealis` and 85% on `diverse`, and a whole week on a quiet machine with AVX2 showed no gain.

## How it was measured

[`record.py`](../experiments/second-reads/record.py) saves ten of the week's models at all 14 sites, and [`replay.rs`](../experiments/recipes/replay.rs) fits them on one thread, gateways included.
There were 620,000 people and 1,024 variants. Counts of rows are exact. Times are single runs on a Zen 5 at a load of 10 to 180 on 32 cores, where differences under 20% are noise.

**A short variant list misleads.** Each trait has eight causal variants however long the list is, so 8% of these rows had a |Z| over 4, and they made two thirds of the second reads' time on `borealis`.
A whole synthetic genome has hardly any. The figures below leave them out, but a real polygenic trait lies in between.

| ns a dosage at the largest site, with own PCs, before | `borealis` | `diverse` | why |
|---|---|---|---|
| a sparse record's first expansion | 0.055 | 0.010 | two visits to each carrier for each scan, of 8 and 6 ns |
| rare traits, everybody in float32 | 0.060 | 0.16 | the site's own bound, for a quarter to a half of common variants |
| rare traits, carriers | 0.026 | 0 | the same, or a `BETA` over 0.12 |
| common traits | 0.006 | 0.14 | only rare variants: φ's tail, and on `diverse` the planes' rounding |
| everybody in float64 | 0.001 | 0.15 | \|`BETA`\| + `SE` over 0.8 |
| Newton-Raphson rounds | 0.02 | 0.27 | nearly all of it reads everybody, at 9 to 14 ns |

Failed verdicts caused only 110 of 1,564 second reads on `borealis`.

## What each change gained by itself

| change | what it acts on | before | after |
|---|---|---|---|
| a sparse record's PCs and dosages are gathered once for all scans, and each scan's own row once for both passes | its first expansion, in ns | 0.055 | 0.033 |
| that expansion has degree five, like the planes' | rows read again at the largest site; at the smallest | 1,564; 2,030 | 1,050; 1,734 |
| | of those, after a failed verdict | 110 | 58 |
| a read takes Γ over from the first expansion, if the bound on that allows it | all second reads, in ns, on `borealis`; on `diverse` | 0.100; 0.54 | 0.085; 0.47 |
| one more bit in each field of a series at a \|`BETA`\| of 0.03 to 0.12 | rows with a MAF over 3% that the largest site reads again | 482 | 442 |

**The estimate of Γ.** The bound already had the distance between the true gradient and the model's, as a second-order term. A read that keeps the model's Γ therefore has only that term, and needs no products with the covariates.
It serves about half of the reads by a site's own choice. Our first version gave the intercept the same slack, and nearly every such row failed its verdict, because the path's curvature is mostly in the intercept. That entry is now summed.
Allowing the estimate 2.6 or 3.2 times a worker's slack, instead of 2, failed 18 and 61 more verdicts, so it gets 1.8. In 1,087 estimates on hostile cohorts, the true error was at most 0.28 of the slack.

**The roofline.** A C loop that only fetches carriers' rows of 30 scans took 4 to 5 ns a row on that machine, with any prefetch hint or distance. So a carrier now mostly waits for memory, and the next gain is a shorter row.

**With AVX2** the replay's sparse expansions fell from 0.073 to 0.040 ns. Its second reads fell only from 0.133 to 0.125 ns on `borealis`, and from 0.88 to 0.80 on `diverse`.
The smallest site's rose from 0.42 to 0.49 ns on `borealis`, although its total did not.

`bench/week.py` then ran with and without all four changes, in turn, on a quiet AMD EPYC with AVX2 only. It had 30 scans, own PCs and 4,096 variants, or 8,192 for the small cohort.
The three workloads ran at once, and their noise exceeds the gain of about 5% that the replays predict.

| all workers' ns a dosage | without | with |
|---|---|---|
| `borealis` | 1.10, 1.02, 1.18 | 1.14, 1.23, 1.11 |
| `diverse` | 2.99, 2.50, 2.59 | 2.75, 3.03, 2.73 |
| `borealis`, 40,000 people | 12.1, 11.7, 11.3 | 13.3, 11.3, 11.5 |

Bytes a row changed by about 1% at most.

## Why not more

Rows fail over a wide range of bounds, so each factor buys little. These are a rare trait's visits to everybody on `borealis`, computed from [every site's logged bound](../experiments/second-reads/trace.patch).

| rule | the largest site | the smallest | all, by weight |
|---|---|---|---|
| as it was | 408 | 1,077 | 533 |
| 15% of the tolerance divided equally, and not 35% | 374 | 1,234 | 527 |
| beyond a `BETA` of 0.05, shares by the square of the weight, whose sum would have to be opened | 337 | 1,077 | 512 |
| 30% more tolerance | 357 | 1,024 | 467 |
| no error at all from the covariates' block of Σ w'h zz' | 287 | 719 | 315 |
| no error from anything else | 274 | 1,052 | 426 |

| not built | why, by estimate |
|---|---|
| summing that block in bytes, or from a secret sample | 66 columns cost half of what they save, and a proved bound needs a quarter of the people |
| taking only Γ's later terms over, where the first is too uncertain | 7% of the reads of everybody |
| a tangent in proportion to the base, which spares one combination | 11 of 110 operations, for three times the error |
| on `diverse`, carriers plus a first-order term in the residues | 0.7 to 1.1 ns, since poorly imputed variants have many carriers, against 1.0 with the estimate |
| Newton-Raphson's early measurements in float32 | 0.09 ns on `diverse` and none on `borealis`; it is the next thing to try there |

**Differences between rounds.** Only a read by a site's own choice takes an estimate, so after a failed verdict every site's error is still in the difference. Failed verdicts have halved on `borealis`.
We did not repeat [that measurement](what-is-opened.md#differences-between-a-rows-rounds), and found no rule that closes the issue.
