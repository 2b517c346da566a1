# The kernels

Figures are nanoseconds per dosage of the whole scan, from `experiments/light-rounds` on a Borealis
cohort with 10% cases. The Xeon (AVX-512) had a load of 25 to 110 on 32 cores throughout. The EPYC (AVX2)
was idle. One vector multiply-add took the Xeon 0.18 ns from registers and 0.23 with a load, so each
operation per 16 people costs 0.014 ns a dosage, and the 60 of a common variant set a floor near 0.8.

## Shape

All the variants of a task go through one tile of 512 people before the next, straight from the store's
records. No variant is ever whole in memory, and the design is read once per task. Kernels are written
once, over a small trait of vectors, from two products (a combination of columns, and columns times
columns) and one loop over people each. Any number of covariates takes the same path.

## What was tried

| change | before | after | |
|---|---|---|---|
| first working version | | 3.5 | 0.7 of it full rounds for variants since dropped from the generator |
| rows as float32 plus an exact remainder, on huge pages; carriers' probes in float32; counting carriers only up to the gate's cap | loading tiles 20% | 13% | the same 116 bytes a person serve both precisions |
| four variants per product, Xeon | survey and series 1.6 | 1.2 | together with the row above; the load hid their shares |
| the same, EPYC | 4.15 (4.04-4.17) | 4.47 (4.30-4.48) | **slower**: seventeen vectors for sixteen registers. Holding the narrower side in registers ended the spills |
| one flat loop over a block's terms, for that | 2.0 | 4.3 | the compiler stopped unrolling at 24 terms. Two nested loops are back |
| decoding all layers at once with AVX2, Xeon held to AVX2 | decoding 27% | 15% | needs a quick `pdep`, so AMD before Zen 3 keeps the old way |

The losers here are single lines in the history, not designs, so `experiments/` has only the harness. The
real alternatives (float64, full rounds, no use of sparseness) are measured in [trade-offs.md](trade-offs.md).

## Not built

- **Integer products.** The survey may be approximate, so 16-bit VNNI would halve its product. That is
  about 0.1 ns, for a fourth instruction set and a second layout of the design.
- **Decoding once for several scans** was on this list, and is [built now](sittings.md).
- **A second copy of the design in float32 columns.** It would spare the transposes, 4-6% of the time,
  but 30 scans' designs would pass a gigabyte at the largest site.

## Around the kernels

Ten scans together read the store seven times, since their later rounds fall out of step. A worker now
keeps recent chunks while several scans run, which made it 3.4 times, and
[a narrower window](shared-pass.md#reading-once) made it about once. A lone scan keeps none: its three seconds of batches under
way are 500 MB a thread, so it reads twice and leaves the second reading to the page cache.

Each scan parsed its phenotype file three times, which was 11% of a scan of 6,144 variants. A gateway
now compares the file with the last one it read, byte for byte, and keeps the parsed columns.

With ten scans the largest site's gateway peaked at 1,154 MB. It held each design twice, and made all
the models at once. With one copy and one model at a time, thirty scans peak at 1,343 MB.

## Second pass

The Xeon's timings swung by half with the load on its neighbouring threads. So two versions ran at once, pinned to one
core, each counting its own CPU time. Such pairs repeat to about 1%, with one exception below.

| change | before | after | |
|---|---|---|---|
| a tile's kernels in one stretch of vector code, the survey converting as it weighs, and 64 people a step in decoding | 2.29 | 2.15 | calls between the small loops had cost as much as one of them |
| a probe's exponential in a loop of its own, and two variants to a product | probes 3.04 | 2.72 | at 0.2% cases |
| rows that lie side by side loaded without looking each up | 2.45 | 2.41 | |
| no scaling where a tile's exponents are all small | probes 2.37 | 2.29 | at 0.2% cases |
| columns padded, against conflicts in the L1 cache | 2.41 | 2.40 | a wrong guess; dropped |
| two of a probe's sums moved out of its loop, for AVX2's registers | 6.50 | 6.56 | dropped |
| the stack aligned | 6.51 | 6.50 | kept. One run in eighteen had probes half as slow again, and vectors were being spilled unaligned. We suspect a page boundary, and did not prove it |

All told, with [the changes to the rounds](light-rounds.md#a-guessed-start), on 6,144 variants:

| three pairs each | AVX-512, old | new | held to AVX2, old | new |
|---|---|---|---|---|
| 10% cases | 2.16, 2.14, 2.16 | 1.97, 1.96, 1.99 | 3.18, 3.21, 3.31 | 2.88, 2.91, 2.98 |
| 0.2% cases | 6.15, 6.20, 5.76 | 4.35, 4.45, 4.01 | 11.1, 8.86, 9.03 | 6.95, 6.12, 6.12 |
| quantitative | 1.40, 1.16, 1.17 | 1.19, 1.01, 1.03 | 2.08, 2.05, 1.99 | 1.73, 1.71, 1.67 |

The new figures include [Firth's shorter strides](firth.md), which at 10% cases took full rounds from 0.06 to 0.09 a variant.

**100x is not in reach this way.** Of the 1.97 ns, the survey and the series are 1.07, reading twice 0.31, probes 0.29
and full rounds 0.21. The products run at about the CPU's peak. In a real cluster the same work takes about 2.6 ns,
with fourteen workers on shared cores and 9% spent waking threads, and gateways add to that.

## Off the fast path

200,000 people at three sites and 1,024 variants, in the same way. The worst of three pairs is given.

| dosages | 10% cases, old | new | 0.2% cases, old | new | quantitative, old | new |
|---|---|---|---|---|---|---|
| PGEN | 2.6 | 2.2 | 9.1 | 6.4 | 1.8 | 1.5 |
| hard calls (BED) | 2.7 | 2.4 | 9.0 | 6.4 | 2.7 | 2.1 |
| BCF's floats | 12.7 | 3.5 | 30.4 | 8.1 | 7.4 | 1.8 |
| 16-bit BGEN | 12.9 | 4.0 | 31.0 | 8.5 | 6.9 | 1.9 |
| X, males halved (old: one run, by itself) | 231 | 6.4 | 325 | 13.6 | 20 | 2.0 |

8-bit BGEN and three-decimal VCF are on a grid, and in one noisy pair each gained as PGEN did.

- **Reals** were decoded whole, by scalar code, and a rare one had no list of carriers. Their layers are those of hard
  calls, so the vector decoder now restores those and the tail is merged in. Scattering the tail one value at a time gave
  4.3 ns, and merging with vectors 3.8. The first layer of a rare one is its list. The store's bytes did not change, so
  16-bit BGEN still takes eight bytes for a fractional dosage, and 2.7 times PGEN's store.
- **Halved males** are one more column of the tile. They get light rounds, with a probe at the null fit in place of the
  survey. They get no series for non-carriers, whose column differs by sex, so rare variants visit everyone.
- **Missing calls** double a variant's survey in every tile that has one. Visiting only those people was not built.
