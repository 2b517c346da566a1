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

[The guide](../docs/performance.md) has the figures for `0f6c6fb`. Those for VNNI come from the same measuring code, `bench/marginal.py`, on a machine without the oracle's libraries, so the rows of those runs were not compared.
