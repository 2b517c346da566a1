# What the fixes since 0.3.0 cost

The two programs took turns, three times each, on an idle AMD EPYC with 32 cores and AVX2:

    .venv/bin/python bench/week.py 'week borealis own' --variants 2048 --people 200000 --seed 1 --turns 1 --check 2

| median, and range | f9afd1f4 | 4d09dc55 |
|---|---|---|
| CPU for each dosage, ns | 5.06 (5.02–5.53) | 5.33 (5.17–5.47) |
| the workers' part, ns | 3.27 (3.23–3.31) | 3.50 (3.42–3.51) |
| bytes up for each row and site | 41.8 | 41.8 |
| CPU of admissions and null fits, s | 49.8 (48.8–51.3) | 48.3 (47.6–51.1) |

The totals' ranges overlap, but the workers took 7% more. The likely cause is that more second reads use float64, to keep `LOG10P` within its bound. That fix was not timed alone.

The cohort is a third of the week's, so these figures are not those of [the manual](../docs/performance.md).

## With the rules on each site's information and on stored values

The same command on the same kind of machine, which was noisier this time:

| median, and range | f9afd1f4 | d0db2e18 |
|---|---|---|
| CPU for each dosage, ns | 5.87 (5.02–5.99) | 6.20 (6.09–6.81) |
| the workers' part, ns | 3.55 (3.18–3.56) | 4.26 (4.19–4.46) |
| bytes up for each row and site | 41.7 | 59.5 |
| CPU of admissions and null fits, s | 49.3 (49.3–49.5) | 57.5 (54.1–57.9) |

The workers take 20% more, and uploads are 43% larger. The fixes were not timed one by one here, and the week was not run at full size.

## With the rules on batches and on combinations

| median, and range | f9afd1f4 | d3b9bd3d |
|---|---|---|
| CPU for each dosage, ns | 5.15 (4.82–5.57) | 6.37 (5.89–6.81) |
| the workers' part, ns | 3.35 (3.03–3.36) | 4.32 (3.97–4.49) |
| bytes up for each row and site | 41.8 | 69.2 |
| CPU of admissions and null fits, s | 51.7 (49.1–51.9) | 65.0 (64.5–65.6) |

The workers take 29% more, and uploads are 66% larger. The command and its limits are those above.

## At the week's full size

With `--people 620000`, and otherwise the same command:

| median, and range | f9afd1f4 | ff9175c3 |
|---|---|---|
| CPU for each dosage, ns | 2.63 (2.44–2.72) | 3.71 (3.63–3.75) |
| the workers' part, ns | 1.94 (1.83–2.02) | 2.94 (2.88–2.96) |
| bytes up for each row and site | 41.3 | 69.1 |
| CPU of admissions and null fits, s | 158 (141–160) | 182 (175–191) |

And after the last fixes to the fit and to the disclosure checks:

| median, and range | f9afd1f4 | 76d771e5 |
|---|---|---|
| CPU for each dosage, ns | 2.59 (2.49–2.69) | 3.66 (3.56–3.66) |
| the workers' part, ns | 1.91 (1.87–1.98) | 2.90 (2.84–2.90) |
| bytes up for each row and site | 41.1 | 73.8 |
| CPU of admissions and null fits, s | 143 (140–161) | 180 (175–181) |

And after the checks of traits among the people with calls, and of scans on each group:

| median, and range | f9afd1f4 | 18b97654 |
|---|---|---|
| CPU for each dosage, ns | 2.80 (2.78–2.81) | 3.87 (3.77–3.98) |
| the workers' part, ns | 2.10 (2.08–2.11) | 3.05 (2.98–3.15) |
| bytes up for each row and site | 41.7 | 72.7 |
| CPU of admissions and null fits, s | 147 (146–168) | 184 (178–188) |

The whole genome was not run again. If its 105 minutes grow by the largest of these ratios, 1.8, they become 190. That leaves out the latency of the added rounds.

## The first fixes after 0.4.0

The week's 30 scans with each site's own PCs ran three times on each commit in turn, on an idle 32-core EPYC with AVX2, with 124,000 people, 2,048 variants and the default policy.
The changes were timed only together. They include one privacy group, the new rules for rows, the subtraction check, the comparison of columns and each site's own fill.

| median and range | `c0e1b6ed` | `8cac45b6` |
|---|---|---|
| CPU of all nodes, s | 122.4 (121.5 to 128.4) | 123.0 (121.2 to 128.3) |
| of which planning | 47.2 (46.7 to 48.9) | 54.5 (52.5 to 55.7) |
| workers' CPU in the last phase, s | 31.1 (30.8 to 31.9) | 30.0 (29.8 to 31.4) |
| bytes a row and site | 76.3 (76.2 to 76.3) | 51.2 (51.1 to 51.2) |
| wall time, s | 29.2 (28.8 to 29.3) | 30.7 (30.5 to 32.5) |

Eight rows of each run were refitted, with a worst error of 6.2e-8.
