# Fewer later reads at the largest site

**The problem.** With hard traits, second reads and Newton-Raphson rounds took 44% of the slow workers' time at full size on `diverse`, and 26% on `borealis`. The week's targets needed about 18% off the whole worker. These changes gave less: about 8% with exact zeros, 6% on `borealis` and 4% on `diverse`. **The first of them was then [taken out again](#why-the-limits-were-taken-out),** which by the tables leaves about 3%, 4% and 4%.

## How it was measured

All figures are from [the replay](../crates/kernels/examples/replay/main.rs) of the largest site, with hard traits, own PCs and 49,920 rows. *Zeros* is `diverse` with `--exact-zeros`. The machine was a busy EPYC with AVX2, where times vary by a tenth, and counts are exact.
We ran the recorded jobs twice and timed the second turn. **The first turn misleads:** it builds the scans' moments when a row first needs them, which doubled Newton-Raphson's time on zeros, and is nothing in a whole genome.

| before: visits, and µs a row | `borealis` | zeros | `diverse` |
|---|---|---|---|
| second reads of everybody, in float32 | 2,359; 24 | 4,710; 41 | 13,264; 124 |
| second reads of carriers | 5,669; 14 | 9,548; 17 | 2,747; 3 |
| Newton-Raphson rounds that read everybody | 82; 4.5 | 378; 15 | 687; 27 |
| their estimates of the residues | none | none | 1,033; 10 |

## What each change gains by itself

| change | what it acts on | `borealis` | zeros | `diverse` |
|---|---|---|---|---|
| limits for the non-carriers' series | last rounds that read everybody | 82 to 17 | 326 to 54 | 654 to 638 |
| | Newton-Raphson's µs a row, in three turns | 4.5, 4.5, 5.2 to 1.5, 1.5, 1.8 | 18.8, 18.9, 19.5 to 8.0, 8.2, 8.3 | 44, 47, 56 to 44, 46, 48 |
| a sketch of Σ w'h zz' | second reads of everybody | 2,359 to 1,607 | 4,710 to 3,988 | 13,264 to 12,429 |
| | second reads' µs a row | 32, 34, 37 to 24, 24, 28 | 59, 61, 65 to 52, 53, 57 | 146, 153, 161 to 131, 134, 140 |
| the weights' spread as a norm, not a trace | percentage of rows read again | 13.4 to 13.2 | 26.9 to 26.7 | 26.3 to 25.9 |
| | reads after the second | 464 to 445 | 1,460 to 1,400 | 1,290 to 1,225 |
| the first two together | the whole worker's µs a row | 163, 176, 201 to 155, 159, 169 | 195, 203, 210 to 181, 188, 195 | 353, 373, 394 to 341, 344, 365 |

The sketch's twelve columns cost the first read about 3.5 µs a row, which the last line includes, and 16 MB. No row changed its status, and none moved by over 8.5e-8.
On a fresh seed of `borealis`, the share of rows read again fell from 13.7% to 11.5%, and none moved by over 6.3e-8.

## The series' limits

The old radius took the series' relative error in the weights for that of the genotype's information. But the non-carriers hold about a thousandth of that information. [The patch](../experiments/later-reads/series-limits.patch) derives the new bounds.

| option | result |
|---|---|
| ten times the radius | It has no bound. |
| a radius that the gateway computes | It does not know the non-carriers' column at a site that lacks the variant, or whose major allele differs. So the worker evaluates the bounds. |
| one limit on the score's error, with the longest covariates of any site | Only half of the reads were spared, 324 to 153 on zeros. A tiny site's people are long, but a large site's error hardly moves them. |
| **separate limits along h and along the covariates** | Chosen. |

**What it does to the difference between rounds.** Sites that keep the series no longer hide the correction of one that does not, which touches [an open bug](bugs/rounds-differ-by-one-sites-error.md). We counted the rows in which one site's correction is most of the shared covariates' score in the first bounded round.

| of 741 rows on zeros and 271 on `borealis` | over 90% of its squares | over half |
|---|---|---|
| before | 45 and 6 | 99 and 18 |
| with the limits | 51 and 7 | 105 and 17 |
| **and a site drops a measured correction that is within its limits** | 46 and 9 | 81 and 16 |

So the first count is about the same, if slightly higher, and the second has fallen. No correction is larger than it was.

### Why the limits were taken out

A second reader checked the proofs of all three changes, and compared 31,120 rows of hostile scans with the pooled fit. None was wrong, and the worst error was 2.0e-7. Rows had the same bits in other groups, threads and instruction sets.

But no change may widen that bug, and the count of rows that one site dominates rose from 51 to 55. That may be chance, and nobody showed that it is. The bug's test cannot tell, since it measures no Newton-Raphson round.
The reader also found three gaps in the proof, none of which showed in a run. The effect on `SE` is an estimate, the loss's error has no bound, and `max_discontinuity` assumes the old budget.
So the program keeps its old radius. The patch can return once those gaps are closed, and a count on many more rows shows no rise.

## The sketch

We logged the bound's inputs at the aim, and repeated it in numpy. These are the rare traits' reads by choice, of variants with a MAF over 5%.

| the bound with | `borealis` | zeros |
|---|---|---|
| nothing changed | 2,475 | 2,990 |
| a fifth of the norm of Σ w'h zz' | 1,492 | 2,303 |
| no third or fourth moments of the covariates | 2,411 | 2,967 |
| no slack for float32 or packing | 2,235 | 2,873 |
| no rounding in Γ | 2,398 | 2,957 |

We had guessed that the covariates' heavy tails were next after that norm, and they matter little. [An earlier estimate](later-reads.md#what-else-failed-or-was-not-built) said that a sketch costs what it saves. That holds for common traits, but a rare trait's saves two to three times its cost.
Its bound was 0.17 to 0.41 for common variants, where it had been 1.25. Sixteen combinations would spare about 80 more reads and cost more than that (estimated). Sites of 19,000 people or fewer gained less than the columns cost, so it starts at 12,000 analysed people.

## What failed, or was not built

| option | why |
|---|---|
| [Loops without the checks for prefetches, prefetched accumulators, and no bounds check in picking codes](../experiments/later-reads/shorter-loops.patch) | The first loop took 12% less, and the others more: 136.5 µs became 136.9. We infer that they wait for the L2 cache, since a tile and its columns take 50 kB. |
| Publishing from the residues' sums in float32 | The allowance is about as large as the new limits, and Σ r e needs float64. By estimate it gains 2% on `diverse` alone. |
| The residues to the second degree only | By estimate its bound holds only below a MAF of 0.1%, and there by no margin. |
| Summing only Γ's constant term, or a tangent in proportion to the base | Each saves about 1% of the worker, by count, and changes a message. |
| Aiming a far row from its carriers alone | By count it saves 1.5% on `diverse` alone. |

## What stands in the way

On zeros, half of the rare traits' remaining reads miss their allowance by over 3.8 times. The sketched norm is 30% of the median bound, and no other term is over 17%. On `diverse`, half of the reads of everybody are of rare variants with residues, most of them with a `BETA` that is beyond any series.
A read of everybody takes 3.6 to 4.4 ns a person with AVX2, against about 2 for its floating-point operations alone.
