# Half a million fresh rows

An earlier shared pass published wrong rows although its bound held. So a reader who wrote none of the new one attacked it through the real program, with `bench/fresh_rows`.

## The method

Each cohort has 1,500 to 300,000 people at 5 to 16 sites, and runs 24 scans together under the policy `none`. Its features are combined at random:

- 4 to 16 PCs, which may differ by site, have outliers or gaps, be nearly collinear, or be no PCs at all; unscaled covariates, batches and tiny sites;
- 0.3% to 97% cases, steep risks, units from 1e-7 to 1e5, heavy tails, and traits that a site lacks;
- strata, offsets, conditioning beside near copies, X, Wald's test, and withdrawals during the scans;
- PGEN, hard calls, BGEN, VCF and BCF, with missing calls, ALT frequencies near 1 and log odds ratios of up to 3, on all three instruction sets.

The pooled fits take blocks of variants through Newton-Raphson in numpy, on the outside oracle's designs. A whole run takes under half a core-hour.
It does not check the carrier filter, Firth's fit, or rows whose `BETA` or `SE` exceeds 1e5.

## The runs

The script grew between the runs, so a seed draws the same cohorts only at its own commit.

| program | seed | rows | wrong | worst other error in `BETA` or `SE` | in `LOG10P`, over 1 + `LOG10P` |
|---|---|---|---|---|---|
| `540edb5` | 4 | 632,253 | 0 | 2.3e-7 | 1.5e-5 |
| `166dfb6` with three kernel changes that were about to land | 9383846, 26 cohorts | 604,537 | 0 | 3.4e-7 | 2.1e-5 |
| `beec379` | 3876087, 24 cohorts | 543,013 | 1 | 5.9e-7 | not kept for the wrong row's scan; 1.2e-5 in other cohorts |
| `590c301`, with the fixes below | 7572139 | 584,790 | 0 | 7.0e-7 | 1.3e-5 |
| `60b4911`, with cohorts of up to 300,000 | 8684253 | 594,903 | 0, but [150 lacked their estimate](bugs/nearly-separated-site-stalls.md) | 3.1e-7 | 1.5e-5 |
| `1ea7560` with the fix for those | 16108645 | 601,339 | 0 | 8.7e-7, in a conditioned linear scan | 1.2e-5 |
| with the last kernels, just before `12855af` | 15666792 | 610,281 | 0 | 2.6e-7 | 1.8e-5 |

Only 1% to 2% of the rows were of 120,000 people or more. The error of 5.9e-7 was in a row whose `SE` was 52,000.
In the first three runs 48 rows, in the fourth 12, and in the fifth 30 others were `NO_CONVERGENCE`, all with an `SE` above 40,000, as [the known issue](bugs/cautious-no-convergence.md) allows.

## The wrong row

It was `LOGF` with a `BETA` of -2.542, where maximum likelihood gives -2.563. Its scan had 16 PCs and batches as site covariates at 16 small sites, and log odds of up to 444.
To draw it again, pass `--seed 3876087 --only 0`, and see `v531`.

The row was wrong on 3 of 8 fresh consortia. The series had left it to Newton-Raphson, from a start that depends on the sites' secret dithers.
A trace on three more consortia showed the same stall on two:

- The start was more likely than the null fit, with a loss of 527 against 535. So rejecting less likely starts would not have helped.
- One site's own coefficients were out by about 20. Its weights had vanished, and the Newton decrement was 64,853.
- That site's step was 1e10 long, and each step needed 25 to 29 halvings. So 100 rounds made four steps, and that counted as not converging.

The first fix climbed again from the null fit, and the row was right on 16 of 16 consortia. But 100 rounds from the null fit still led to `LOGF`. Now:

- Maximum likelihood is given up only at a point where `BETA` or `SE` is beyond its limit, or if the information was never invertible.
  A climb goes on while it gains. One that stalls within the limits is `NO_CONVERGENCE`.
- Any climb from a guess starts again from the null fit after 30 rounds. The log-F climb also starts at a guess, and had no such remedy.
- A step is shortened until the gain that it promises is at most the whole loss.
- A fit that left its approximate stage for lack of rounds accepted the pending step unseen, even one that was being halved. It now drops that step.

`crates/regression/src/batch/newton/tests.rs` plants such starts. Before the first fix, 38 of its 120 gave `LOGF` where maximum likelihood exists.
Random coefficients did not reproduce the bug. It takes several directions without weight at one site, each of which needs its own halvings.

A climb from the null fit that stalls beyond the limits still takes `LOGF`, with no proof that the maximum lies beyond them too. We know of no such row.

## Where the check itself was wrong

- The oracle's linear programme for separation ran for minutes at 120,000 people. It now sees only people whom Newton-Raphson takes far out.
- One null fit had a coefficient with an information of 1e-17, and never stopped. With a ridge of 1e-14, all its 1,231 rows agreed.
- A cap on the steps kept it from a `BETA` of 37,456 in four scans. In the one that was refitted, cofit agreed with the slow oracle to 1e-7.
- A site took a drawn age for a missing value's code, which failed 15 scans of the last run. The cohorts now declare the ages.
- A stratum of a rare trait had 116 controls and no case, and its scan rightly failed. That now counts as a fair refusal.
