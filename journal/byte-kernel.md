# The first visit as a product of bytes

This describes release 0.2.0. The first visit has since been [removed, because it leaked](bugs/shared-pass-shows-more.md). Commit `91c75f3` has its
code, and its derivation in `docs/shared-pass.md` and `docs/byte-kernel.md`.

**The problem.** Each scan made its own float32 pass over every dense record, so 30 scans cost nearly 30 times one. With one residualised genotype for all of them,
the sums are one matrix product. The design rounds both factors to bytes.

All timings are from `examples/shared_pass.rs`, on one thread of an AMD EPYC with AVX-512 VNNI whose load was 90 to 170 on 32 cores. Each is the fastest run in two seconds,
and such figures still moved by up to a half between runs. They cover the tally and the series of dense records, and no second visit.

| 50,000 people, unless stated | ns a dosage a scan | held to AVX2 |
|---|---|---|
| 1 scan | 1.17 | 2.18 |
| 10 scans | 0.30 | |
| 30 scans | 0.19 | 0.42 |
| 30, with 9 of the 11 covariates at the site | 0.21 | |
| 30, with 1% of the calls missing | 0.43 | |
| 30, at 212,000 people (prepared in 1.1 s, 283 MB) | 0.20 | |
| 30, at 3,000 people (1.2 µs a row) | 0.41 | |

## Options

| question | tried | result |
|---|---|---|
| rows in one product | 32 or 64 | no difference beyond the noise (0.16-0.24 and 0.18-0.25); 32 needs less cache |
| carrier limit with site covariates | the exact regression for each member | 0.43 ns in the tally, more than the series |
| | a bound from products over a prefix | 0.045; **kept** |
| variances | added to memory after each tile | the compiler used gathers, and in a real week the loop around the product took 78% as long as the product |
| | added once at the end, with the sums prefetched | **kept**; the benchmark's noise hides any gain, and the week was not profiled again |
| series on AVX2 | widening to 16 bits, 4 rows by 3 columns | 1.15 ns: one accumulator was spilled |
| | 2 rows by 6 columns | 0.68-0.77 |
| | runs of 8 byte products in 16 bits, for *B* and *S* | 0.42 |
| | that, with all other columns in small digits | 0.36; **kept** |
| portable tally and series, 20,000 people | one loop over the tile | 7.3 ns: the compiler half filled its vectors |
| | loops of a fixed length | 4.4; **kept** |

Visiting each missing call for each member was not built. It needs a second copy of all columns, by rows, and its cost grows with the share of missing calls.
It might be quicker than the extra planes below about 2%.

## What the rounding costs

Rounding widens the bound, and so sends more rows to a second visit. These are the rows out of 64 that went on, at 620,000 people in 14 sites with nine site covariates.
The case rates are those before the covariates' effects.

| variances | 20% cases | 7% | 3% | 1% |
|---|---|---|---|---|
| set to zero | 0 | 2 | 14 | 26 |
| as reported | 0 | 4 | 20 | 35 |
| as reported, at a later commit and with a quantitative fifth member | 0 | 4 | 20 | 50 |
| the same on AVX2 | 1 | 8 | 23 | 51 |

Nearly all of the loss comes from *B*: with only its variance set to zero, the rows were 0, 3, 14 and 27.

One byte for *B* was a wrong guess for quantitative traits in small cohorts. At 30,000 people, with a trait in tiny units, only 38-84% of the rows met their bound.
With two bytes all did, so scans of fewer than 100,000 people get two.
