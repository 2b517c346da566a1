# What a worker reads after the first read

Second reads, Newton-Raphson rounds and projections took most of the largest site's time on `diverse`, and on [the harder week](week-benchmark.md#a-harder-week).

## Why rows are read again

We fitted 1,024 variants of each week at all 14 sites, and repeated the largest site's verdict at the aim with some inputs of the bound set to zero. *Forced* rows are read again by every site, for their large `BETA` or `SE`.

| rows with own PCs | all | forced | others read again | without the planes' rounding | without the norm of Σ w'h zz' | without the tails of φ and Γ |
|---|---|---|---|---|---|---|
| `hard`, common traits, MAF over 5% | 11,458 | 46 | 1,269 | 701 | 561 | 1,255 |
| `hard`, rare traits, MAF over 5% | 4,051 | 132 | 1,586 | 1,520 | 802 | 1,535 |
| `diverse`, common traits, MAF under 1% | 5,303 | 1,475 | 2,616 | 713 | 2,590 | 2,600 |
| `diverse`, rare traits, MAF under 1% | 1,763 | 1,390 | 331 | 258 | 324 | 325 |

So there are three kinds. The third line's rounding led to [finer planes](finer-planes.md). A common variant with a `BETA` of 0.03 to 0.12 fails by several terms at once, so no one cheap sum spares it. And a rare variant's `BETA` is beyond any series.
Those two kinds must be read again, and the changes below make the reads cheaper.

## A loss that does not cancel

[The slack for `LOG10P`](bugs/float32-loss-had-no-slack.md) was in proportion to Σ |p δ|, because the loss was a difference of two sums of that size. Many reads failed in float32, and ran again in float64.
With x = p (e^δ − 1), a person's loss is (ln(1 + x) − x) + p (e^δ − 1 − δ). The kernel now takes the first part for each run of eight people in float64, and the second from the exponential's own polynomial. Nothing of first order is left, and it takes no more operations.

A first version still subtracted δ from the rounded e^δ − 1, and allowed 2.5e-7 Σ |p δ| for that. It served rare traits, but a fifth of common traits' reads of everybody on `hard` still ran twice.

The data that showed the bug were not kept, so a test now draws such data: 620,000 people, no covariate, and up to 90% of the calls missing. The worst error of its 1,536 rows was 9.7e-6 × (1 + `LOG10P`), against a limit of 1e-4.

**The attack.** A reviewer repeated the kernel's arithmetic in numpy, on four million cases. An allowance of 1.5e-6 of the terms held, except where all eight people of a run had a p over 0.47 and a δ of −2 to −5.
Their product is then near 0.005, and its logarithm magnifies the rounding to 1.64 times that allowance. No row could be wrong by so little, but the allowance is now 3e-6.

## Only the analysed people

A visit took every sample of the store, with a weight of zero for those whom the scan leaves out. A scan that lacks an eighth of them or more now has a list of the others.
A visit to everybody picks their codes out of the decoded block, eight at a time, by a shuffle from a table. A visit to carriers filters its list first.

## Rare variants with residues

On `diverse` no dosage is a whole number, so a rare variant has no short list of carriers, and every later read visited everybody. Two kinds of them were in float64, at three to six times the cost of float32.

- **A second read with a large `BETA` or `SE`** now takes only the people with more than a residue in float64. The others are read in float32, by the same kernel, and the allowance for that goes into the row's slack. It needs no series, so it has no radius.
  It served 787 of 806 such reads. **It costs some failed verdicts:** two rare traits on `diverse` had 93.0 later reads for 100 rows where they had 92.3, and a few more rows went on to Newton-Raphson.
  We wrongly blamed the slack of φ, and then that of Γ. The cause is the bound on the change in Σ w zz', which now adds the carriers' falling weights to the others' rising ones.
  [Keeping the two signs apart](../experiments/later-reads/net-weight-change.patch) gave 92.4. It came too late to be attacked, and should land next.
- **Newton-Raphson measured the residues' part 3.3 times a row,** and two thirds of those measurements only guided the fit towards its maximum. They are now estimates in float32, without the information on the covariates. What is published still follows from a measurement in float64.

**Two tests failed on the way.** The first estimate forgot a missing call whose fill was itself as small as a residue.
And once the lanes held no zeros, a second read's score was off by 3.1e-7 of its terms, against an allowance of 3e-7. Without covariates every non-carrier adds the same tiny term to a lane that holds a carrier, and all those additions round the same way.
A scan of everybody could have met that before, but the tests' scans all lacked some people. The score and the information are now compensated sums, for 1.5 operations in 100.

**The attack.** A reviewer read these three changes for ways in which a list and a kernel could disagree on who has only a residue, and for errors in the score that a row keeps. There was no find, and no new case was run.
Four more hostile kinds of cohort with residues then gave 3,456 rows at 60,000 people, of which none was wrong. The worst error was 1.4e-7.

## What the changes gain

These are µs a row at the largest site, in `crates/kernels/examples/replay` with 1,024 variants and own PCs. The programs shared one core of a busy Emerald Rapids, and each figure is the range of three turns.
*Before* has the kernels of `c0e1b6ed`, and *after* is `ba109bf9`. *Between* is the latter with the lists of analysed people and both uses of residues switched off, on the same tasks.
So from before to between is the loss's gain, and on `diverse` also that of the finer planes. From between to after is the lists' gain on `hard`, and the residues' on `diverse`.

| | second reads: before | between | after | Newton-Raphson: before | between | after | all kernels, after over before |
|---|---|---|---|---|---|---|---|
| `hard` | 133–135 | 63–67 | 52–54 | 14 | 15–16 | 13 | 0.52–0.56 |
| the same with AVX2 | 188–191 | | 70–75 | 20 | | 18–19 | 0.59–0.60 |
| `diverse` | 228–260 | 126–138 | 115–126 | 51–55 | 52–53 | 36–37 | 0.56–0.61 |
| the same with AVX2 | 367–378 | | 168–173 | 77–78 | | 49–50 | 0.58–0.61 |
| `borealis`, shared PCs | 45–47 | | 23–24 | 1.0 | | 1.6 | 0.71–0.73 |
| a lone scan with 0.2% cases, `borealis` | 171–181 | 108–109 | 105–111 | 21 | 34–35 | 32–34 | 0.72–0.77 |
| the same on `diverse` | 627–645 | 589–603 | 561–576 | 471–489 | 517–520 | 362–363 | 0.82–0.85 |

The last column includes the gains in counts and first reads. **The targets were missed:** 0.45 on `diverse`, and 0.55 with shared PCs and for lone scans.
Newton-Raphson became slower on `borealis`. The failed verdicts above may explain that, since one more row that reads everybody is a large share of so few.

## The roofline

A second read in float32 takes about 110 vector operations for 16 people, or 70 if it keeps the first read's Γ. On a busy Emerald Rapids, whose cores have two threads, it ran at 3.1 operations a nanosecond. A thread's share of the two ports is about 3.
On `diverse` those loops are three quarters of the second reads' time, and the rest is decoding and loading rows. **So these reads are within 1.4 times their roofline, and only fewer operations or fewer reads can help.** With hard traits they are about half, since a scan's few rows share each tile and its codes must be picked out.

## A series in the residues, which did not pay

The aim was to visit only a rare variant's carriers in every second read. One prototype had summed the residues' terms of degree three once, with the matrix Σ w'e zz'. That takes 105 products, as much as a second read, and most rows have only one second read.
[We built](../experiments/later-reads/series-in-the-residues.patch) a cheaper form. It takes those terms at the read's own point, in 60 operations and without an exponential, and bounds the rest by Hölder's inequality. The bound is derived in the patch.

It served 2,755 of the 4,278 reads of everybody that had no estimate of Γ, and no row moved by over 8e-8. But **second reads fell by only 4%,** from 0.60 and 0.64 ns to 0.58 and 0.60 on one core, and the rows that needed a third read rose from 418 to 653.
A poorly imputed variant has ten to twenty times as many people beyond a residue as it has true carriers, and each costs about five people in order. The rows must also be loaded twice. The verdicts failed at a `BETA` of 0.2 to 0.5, probably for the part of Γ that was only bounded, whose product would take 12 more operations.

## What else failed, or was not built

| option | why |
|---|---|
| [four vectors' exponentials side by side](../experiments/later-reads/four-steps-side-by-side.patch) | The loop looked bound by its latency, but the core's other thread fills the ports. There was no gain, and AVX2 was slower. |
| the residues to the second degree only, in 25 operations | By estimate its bound holds for well imputed variants of common traits, and saves an eighth of the second reads on `diverse`. It needs the residues centred, and is the next thing to try there. |
| the first read's sums for the non-carriers, and a visit to the carriers alone | The covariates' shift meets the residues in a matrix that is only bounded. By estimate that misses by 50 times at a `BETA` of 0.3. |
| a higher degree for the rows that need it | Without its tails, the bound still failed 96% or more of common variants' reads. |
| a bound on Σ w'h zz' from twelve secret random projections | By estimate it is seven times tighter, and its columns cost about what it saves. |
| a bound on it from the scan's fourth moments | By estimate it is 1.3 to 2 times tighter, which spares under a tenth of the reads. |
| Newton-Raphson's last measurement in float32 | The allowance could move an `SE` of 3 by 1e-7, so it needs a gate. By estimate it saves 0.04 ns on `diverse`, and nothing on `borealis`. |
| batching the scans that read one record again | They share its decoding already, and the rest is arithmetic that no two scans share. |
