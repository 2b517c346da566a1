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
- **Decoding once for several scans.** In ten scans together, decoding and conversion were 10% of the
  profile. The arithmetic cannot be shared, since each scan has its own weights.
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
