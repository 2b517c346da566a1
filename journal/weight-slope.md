# Fewer and cheaper later reads at a small site

**The problem.** Later reads and Newton-Raphson rounds were 36% of the smallest site's worker, which the week waited for. That site read 15% of its rows again, and the largest 8%.

Times are µs a row in [the replay](../crates/kernels/examples/replay/main.rs) of `borealis` with own PCs and 12 chunks. They come from one core of a very busy Emerald Rapids, in three alternating runs, each the best of a few turns. Counts of rows are exact.

## Which rows, and why

[A patch](../experiments/weight-slope/trace.patch) logs each site's inputs to its bound at the aim. A copy of the bound in numpy gave the same verdict for every row, and could then leave terms out.
These are percentages of all rows, at `79573d56`.

| read again | 4,500 people | 212,000 |
|---|---|---|
| by every site, for a large `BETA` or `SE` | 4.4 | 4.4 |
| by the site's choice: common traits | 0.3 | 0.5 |
| rare traits, MAF under 1% | 0.4 | 0.4 |
| rare traits, commoner variants | 10.2 | 3.0 |
| the last, with Σ w'h zz' bounded ten times as tightly | 5.4 | 1.9 |
| and the third and fourth moments three times | 4.6 | 1.8 |
| and with no rounding in the first read, and Σ w h² zz' bounded 1.7 times as tightly | 3.6 | 1.1 |

So a small site reads nearly two thirds of rare traits' common variants again. Its path's slope is as long as a large site's, because it goes with the number of columns and not of people, and it has an eighth of the share.
Many of those rows fail at a `BETA` under 0.02, where the error in `SE` binds.

## What changed

| change | later reads | Newton-Raphson | whole worker | other effects |
|---|---|---|---|---|
| Rows, sums and tiles keep their memory between rows and calls. | 1.18, 1.18, 1.21 to 1.07, 1.08, 1.08 | 0.31 to 0.29 | not isolated | A read had made about twenty allocations. |
| A repeated evaluation is computed and sent once. Short steps skip range reduction from the first tile. | 1.08, 1.09, 1.22 to 1.05, 1.06, 1.10 | 0.29 to 0.27 | 3.81, 3.82, 4.51 to 3.69, 3.76, 3.97 | 10 bytes fewer |
| Up to a `BETA` of 0.015, 65% of the tolerance is divided equally, and from 0.03 on 35%. | 0.9% of rows fewer | | | The largest site reads 0.1% more, and 0.9% more with hard traits. |
| The first read sums Σ w'h zz' in bytes, and its Frobenius norm bounds it. | 1.03, 1.06, 1.07 to 0.78, 0.79, 0.82 | | 3.62, 3.74, 3.87 to 3.50, 3.56, 3.69 | 3.1% of rows and 7 bytes fewer |
| A climb's first, coarse round never ends the approximate stage. | | within the noise | | Two fifths of penalised rows had measured their remainder twice. |

**The matrix's 66 columns cost more than half of what they save,** and at 12,000 people all of it: 7.67, 7.78 and 7.95 µs became 7.81, 8.24 and 8.68. So only sites of up to 8,000 people take them, and only for rare traits.

**The attack.** Somebody else read that bound for the entries' order and weights, the plane's shift, the samples that are set aside, X, and bases of one column, and found nothing. The kernels' tests compare it with the exact norm.

## A site that has not settled

A later read's point takes the own columns' information for the null fit's. With a few cases and ten own columns that is so far off that the site's bound fails again. The verdict then failed, all sites read again, and a second fine total was opened.
A site with a total weight under 200 now checks its new read at its own β, and repeats it alone if need be. No total depends on who did.

| failed verdicts | before | after | rows |
|---|---|---|---|
| hard traits | 132 | 29 to 54, for a limit of 1.5 to 3 times the slack; we chose 1.5 | 15,360 |
| `diverse` | 27 | 17, at a limit of 3 | 15,360 |
| `borealis` | 29 | 25 | 49,920 |

We had blamed the estimates of Γ, but switching them off changed no verdict. This narrows [the open bug](bugs/rounds-differ-by-one-sites-error.md), and does not close it.
Making every row that all sites read again also aim again left 41 failures of the 54, and brought the largest site's third reads from 169 to 258, so it was not kept.

## The shares again

On slower processors the largest site then set the week's pace, and the smallest had room. With tiny sites settling alone, they can do with less of the tolerance.
These are the percentages of rows read again at the largest site and at the smallest, and the failed verdicts at a limit of 2.

| divided equally after a long step; the two `BETA`s | `borealis` | hard traits |
|---|---|---|
| 35%; 0.015 and 0.03 | 8.2, 11.2; 25 | 15.4, 18.3; 31 |
| **20%; 0.012 and 0.035** | 7.8, 12.0; 27 | 14.6, 19.1; 33 |
| 10%; 0.012 and 0.04 | 7.6, 12.4; 25 | 14.3, 19.8; 39 |

The reads that the largest site is spared are dense, and take about 2% of its time (estimated). At a limit of 1.5 it has one or two more third reads than with the first line, of 146 and 228.

## What did not pay, or was not built

| option | finding |
|---|---|
| [The Schatten norm of order four](../experiments/weight-slope/schatten-norm.patch), which is 1.5 times tighter | It spared no read: 11.2% either way. Other terms bind by then. |
| 70% of the tolerance divided equally after short steps, and 20% after long ones | The smallest site read 1.6% of hard rows fewer, and the largest 1.2% more. Tiny sites' second reads failed 18 more verdicts. |
| Two more bits in rare traits' series, and a test that gives bounds more room than deviations | In numpy it spares a tenth of the dense reads at every site. But a finer total shows more of the sites' errors, so it would widen that bug. |
| That matrix from a secret sample, at large sites | Six deviations of a draw of one in eight are about 0.5, against today's bound of 1.2 (estimated). |
| One loop for the combinations, the exponentials and the terms | It would save about a third of the instructions (counted), but needs over 32 registers. The loops are 12% of the smallest worker. |
| Not storing the gradient's terms in a read that has an estimate of Γ | Later reads went from 0.80 and 0.81 µs to 0.84 and 0.85. |
| A larger radius for the non-carriers' series in the last Newton-Raphson round | It would spare most of a small site's reads of everybody, or 2.5% of its time (estimated). The bound needs the pooled genotype's regression at each site. |
| A Newton-Raphson step in one round, where a site that is out of range sends noise | Noise over all 64 bits would hide the others' sum. But it overflows the message's checksum, which then has all scans' fields sent again in words, and whether it overflowed depends on that sum. |
| Skipping the vote on ranges after a short step | Each site would have to vouch ahead for its own columns. A group's scans are in lockstep, so one row that needs the vote still costs the round. |

## What stands in the way

Before the last change of shares, the smallest site's later reads took about 0.8 µs and Newton-Raphson 0.26, of 3.5. No function outside the products has over 7% of the profile, and few have 1%.
A dense read is about 72 vector operations for 16 people with an estimate of Γ, and 110 without. Its loops issued 3 to 5 a nanosecond on a shared core, so they are within 1.5 times their roofline.
At the largest site no single term of the bound causes more than two fifths of the reads, and most cause under a tenth.

## Two reviews

Somebody else read the gate's `add_weights` and the bounds of `sparse/rows.rs`, without running them. The bounds held, each against its inequality. The weights had [a leak](bugs/huge-weight-shows-itself.md).
The leaner first read takes φ's last term and Γ's from one draw of the people, and the verdict had taken their errors for independent. Their deviations now add.
