# Second reads, visits to carriers and the fallback's kernels

With the shared pass in place, the kernels that work in floating point took more than half of a worker's time:
1.5 of 2.6 ns a dosage on `diverse`, and 45% on `borealis`. Thirty scans also took about 250 bytes a person each.

## How it was measured

We recorded one site's designs and tasks from real runs of ten of the week's scans (six common traits, two rare and two
quantitative, with own PCs, at 620,000 people), and replayed them on one thread. That takes seconds, and divides the time by method.
The machine was a Zen 5 at a load of 60 to 250 on 32 cores, where a thread issued about five vector operations a nanosecond.
So the figures are CPU time, the variants ran side by side or in turn, and differences under 10% are noise.

## What each change gained by itself

| change | what it acts on | before | after |
|---|---|---|---|
| one loop for all kernels, on rows that share the PCs; 2,400 fewer lines | bytes a person for the rows, without and with sharing | 192 | 96 |
| the carrier limit reads those rows, and float64 rows lose their padding | bytes a person a scan | 240 | 140 |
| the PCs count as shared up to the design's own rounding | the same, with shared PCs on `diverse` | 240 | 140 by the layout |
| weights multiplied in registers, and an odd Gram matrix paired from its second row | a Newton evaluation of everybody | 8.0 ns; 13.0 on AVX2 | 6.1; 10.9 |
| the genotype column written in one pass, and no range reduction while every step is small | a second read of everybody | 1.8 ns; 3.0 on AVX2 | 1.4; 2.8 |
| bounds checked once a tile, prefetches issued during arithmetic, and batches sorted by scan | a carrier, at 212,000 people and 30 scans | 8.1 ns | 7.0 |
| no sums with leverages for common variants, and a carrier priced at 3.5 samples instead of 2.5 | all second reads there | 2.67 s | 2.37 s |
| only Firth's fit pays for Firth's term in the series' radius | all Newton rounds on `borealis` | 672 ms | 232 ms |
| residues dropped until the last rounds | all Newton rounds on `diverse` | 290 ms | 183 ms |

The last two came from printing why rows read everybody, which we should have done first.

- **The radius.** The non-carriers' series was allowed only while no predictor had moved by 2.5e-5, because its bound included the
  error in Firth's score. A log-F fit has no such term, and its radius is 0.004. Most separated rows now never read everybody.
- **Residues.** On `diverse` a rare variant's non-carriers have dosages near 0.001, so it has no short list of carriers. A worker now
  treats those as zero. The gateway measures the difference once at the start, and carries it along as a quadratic function. It
  measures again before a row is published, and whenever the cubic terms could change the choice between maximum likelihood and log-F (added last; the figures are without it). That is 2.5 reads of everybody for a row instead of 5, for half a round more.

`bench/rare_trait.py` then gave these costs for a 0.2% trait, as multiples of those under `min_carriers=1000`. Each is one run of 4,096 variants on that machine.

| | shared PCs | own PCs | bytes a row |
|---|---|---|---|
| `borealis` | 1.03 | 0.90 | 187; 74 |
| `diverse` | 1.27 | 1.57 | 261; 104 |

On a quiet AMD EPYC with AVX2 only, the commits before and after those two changes took turns on `diverse`, with 3,072 fresh variants:

| | before | after |
|---|---|---|
| shared PCs | 1.83, 1.79, 1.75 | 1.21, 1.34, 1.46 |
| own PCs | 1.92, 1.66, 1.38 | 1.46, 1.32, 1.60 |

## The roofline

A second read takes about 110 vector operations for 16 people at 12 columns: 24 for δ and h, 36 for three products with the
columns, and the rest for the exponential and the sums. At five a nanosecond that is 1.4 ns, which is what it takes, so the loop has
little left. A carrier adds 35 operations for the series and about 90 for gathering and transposing its two rows. With all rows
forced into the L2 cache it took 5.2 ns instead of 7.0, and its projection 5.1 instead of 10. The rest is the wait for memory: a
request has 128 variants, so a scan's rows are streamed for few visits.

## What failed, or was not built

| option | verdict |
|---|---|
| tiles of 256 samples, to fit the L1 cache | no gain, and up to 14% slower |
| a second sweep to refine the PCs' coordinates | useless: the 1e-29 that they missed by was outside the basis, from the pooled whitening |
| prefetching as the cure for the carriers | a wrong guess: the loads were mostly bound by instructions, not by latency |
| prefetching the next scan's carriers during a sparse record's second pass (`experiments/prefetch-next-row`) | the wait moves to that pass: 438 to 390 ms in one run, 475 to 516 in another |
| fusing the requests of several chunks | a worker holds only three requests, so there is little to fuse |
| products in int16 | by count, 20 of 110 operations, for a second layout and a rounding bound |
| summing Σ w' h z z' in the first read, so that a rare trait's bound holds | by estimate, small sites still fail, and its 66 columns cost half of what it saves |
| a series in the residues for second reads | its quartic term misses a rare trait's limit by up to 30 times |
| float32 for the non-carriers and float64 for the carriers of one read | about 6% on `diverse`, by estimate; not built |

## Memory

A scan takes 140 bytes a person: 66 for the first read, 32 for rows of float32 and 40 for rows of float64. With the week's 30 scans
and own PCs on `borealis`, a one-thread worker at 212,000 people peaked at 1.21 GB, against a target of 1 GB. What is left of the rows is mostly
age, sex and the PCs beyond the planes'. Sharing those too would need the raw covariates in a design, and would save about 40 bytes.
