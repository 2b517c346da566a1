# Measuring the week

**The problem.** The targets for the shared pass are marginal costs, relative to release 0.1.0. A run that fits one machine has few variants, so planning 30 scans takes as much CPU as fitting them.

`bench/week.py` imports once for each program, and runs the scans three times: on chromosome 22 to warm up, on 20 and 21, and on 1 to 19. The slope between the last two runs leaves planning out.
Two data sets would have needed two imports, and overlapping regions could have been served from caches. Every row of the long run is compared with 0.1.0's.

**Its weakness is that planning varies.** A gateway's marginal CPU is a small difference of two large numbers. With 6,000 variants, three runs gave 8.5, 10.6 and 4.0 µs a row, and the week with site covariates
gave a negative slope. The workers' part is firmer. The default is therefore 20,000 variants, which none of the runs below had.

## The runs

Each is one turn on an idle 32-core EPYC without AVX-512, with 8,000 or 10,000 variants. Ratios are to 0.1.0 in the same run.

| commit | state | the week's CPU | bytes a row | a gateway's CPU a row | fixed CPU | a gateway's peak |
|---|---|---|---|---|---|---|
| `2e2a18c` | before the shared pass | 1.18 | 226 | 1.68 | 158 s | 4,518 MB |
| `9193e7d` | with the first visit and narrow profile rounds | 0.88 | 85 | 0.65 | 231 s | 5,639 MB |
| `0f6c6fb` | with 16-bit products on AVX2, and cheaper null fits | 0.70 | 84 | 0.73 | 137 s | 1,830 MB |

At `9193e7d`, the diverse week took 0.75, and the week with ten site covariates took 1.25 times the usual one. The 262,739 rows that were compared with 0.1.0's were within 2.3e-7.

A profile of `8b1c81f` on that machine gave the byte product 42% of the workers' time, and they were no faster than 0.1.0's. That led to [the 16-bit products](byte-kernel.md).

The gateway's peak came from planning, because 30 scans of only 50 variants reached 3,580 MB. With the allocator told to return large blocks, the peak was still 3,114 MB, but 222 MB stayed afterwards and not 3,119.

`docs/performance.md` at `e75d93e` has the figures for `0f6c6fb`. Those for VNNI come from the same measuring code, `bench/marginal.py`, on a machine without the oracle's libraries, so the rows of those runs were not compared.

## Under the default policy

All runs above set `min_carriers=1000`, which withheld the separated rows and so hid most of a rare trait's cost. The benchmark now uses the default, on both presets and with both kinds of PCs.
`diverse` now has 20% of its variants below a frequency of 0.002, where it had 6%. Half of its rare variants are poorly imputed, three rare traits depend on ancestry, and every third site lacks two.

The oracle holds all sites' own columns for everybody, and did not finish checking one week with own PCs in six minutes at 100,000 people. `bench/site_blocks.py` fits those models one site at a time.

These runs had 620,000 people, 6,000 variants and seed 70391, on an idle 32-core EPYC without AVX-512. The two commits took turns, but `e75d93e` ran each workload only once.

| 0.2% cases | commit | bytes a row | ns | CPU a row, over `min_carriers=1000` | the same for each dosage | 10% cases alone, s | beside the rare trait, over that |
|---|---|---|---|---|---|---|---|
| `borealis`, shared | `75f4d6a` | 438 | 9.46, 10.26, 9.62 | 1.10, 1.11, 1.13 | 1.04, 1.06, 1.07 | 2.9, 2.9, 2.7 | 1.71, 1.90, 1.85 |
| `borealis`, own | `75f4d6a` | 300 | 21.5, 25.2, 22.0 | 1.04, 1.04, 1.03 | 0.98, 0.99, 0.98 | 3.9, 4.4, 3.7 | 2.05, 2.28, 2.13 |
| `diverse`, shared | `75f4d6a` | 590 | 23.3, 27.0, 23.7 | 1.56, 1.55, 1.58 | 1.34, 1.34, 1.36 | 3.2, 3.7, 2.9 | 2.29, 2.19, 2.32 |
| | `e75d93e` | 1,923 | 77.8 | 4.25 | 3.66 | 6.2 | 3.27 |
| `diverse`, own | `75f4d6a` | 326 | 51.7 | 1.29 | 1.11 | 4.4 | 2.63 |
| the same on 1,500 variants | `75f4d6a` | 327 | 54.5 | 1.38 | 1.13 | 3.4 | 1.53 |

With seed 1 and 1,200 variants, `diverse` with shared PCs sent 633 bytes a row, so its target of 600 has no margin.
Our own time limits cut off two runs of `diverse` with own PCs. They also cut off `e75d93e` on the last row's workload after 200 s, which `75f4d6a` finished within 60.
The last column missed its target of 2, and led to [a further change](hard-rows.md#other-scans). The filter withholds about a seventh of the rows that `diverse` otherwise publishes, which is why the two ratios of CPU differ.

| the week | commit | ns | the workers' part | bytes a row | a gateway's µs a row | fixed CPU, s | a gateway's peak, MB |
|---|---|---|---|---|---|---|---|
| `borealis`, shared | `e75d93e` | 4.77 | 4.23 | 299 | 21.3 | 121 | 1,749 |
| | `75f4d6a` | 2.95 | 2.68 | 218 | 10.5 | 132 | 1,882 |
| `borealis`, own | `75f4d6a` | 5.12 | 4.68 | 113 | 16.9 | 273 | 1,877 |
| `diverse`, shared | `75f4d6a` | 6.62 | 6.12 | 257 | 19.2 | 135 | 1,806 |
| `diverse`, own | `75f4d6a` | 9.34 | 8.76 | 131 | 22.0 | 255 | 1,901 |

Every scan was complete. From the 60 scans of `diverse`, 528 rows were checked: 326 `ML`, 88 `LOGF`, 84 `OLS` and 30 withheld. None was wrong, and the worst error was 8.5e-8.
The time limit ended the check of the `borealis` rows, so those are unchecked.

Another `borealis` week with shared PCs, at `80a064ad` with seed 8108, took 3.37 ns and 215 bytes. Of its rows, 71 were refitted (11 of them `LOGF`), and the worst was off by 5.2e-8.

**What is left.** Separated rows are no longer the main cost. Even with the filter, a 0.2% trait takes 9 to 46 ns, against 3 to 9 for the week's mean.

## A harder week

The traits of `borealis` each lack 2% to 5% of the people, and hardly any row is associated. `--hard-traits` keeps a preset's genotypes, and changes only its traits.
Six are of one sex, and the others lack 20% to 60% of the people, in a share that differs by site. Every eighth variant has a small effect, with heavy tails.
The weeks `hard` and `hard-diverse` are `borealis` and `diverse` with such traits.
`diverse` gives every non-carrier of an imputed rare variant a dosage near 0.001, which Minimac4 seldom writes. `--exact-zeros` takes only those residues out, and the weeks `zeros` and `hard-zeros` use it.

| 1,536 of 24,000 variants, seed 5 | median χ² over its null value | rows with \|Z\| over 4 |
|---|---|---|
| `hard`: common; rare; quantitative traits | 2.06; 1.14; 3.26 | 5.4%; 0.3%; 13% |
| `diverse` | 1.25; 0.98; 1.27 | 1.6%; 0.04%; 3.2% |

A trait has at most 3,000 small effects, since each costs a draw of everybody's genotype. **So a list of over 24,000 variants is less polygenic,** and one of a million hardly at all.
Shifting every variant's frequency by a few hidden factors would work at any length. We did not build that, because all traits would then have the same associated variants, which favours any design that shares second reads.
