# Five trade-offs, in whole scans

These five choices were first made from micro-benchmarks or by argument, and some of the rivals were
unfair: float64 meant the scalar reference. [`experiments/rivals`](../experiments/rivals/compare.py) now
has each rival as a patch to commit `89184f6`, so that it runs on the same vector kernels, masks and
scheduler, and differs in one thing.

| choice | verdict |
|---|---|
| dense or sparse | kept: lists for rare variants only. Either extreme takes 1.1 to 2.5 times the CPU |
| compression | kept: layers alone. **zstd on top wins on slow disks**, and costs up to a third more CPU |
| float32 | kept. Float64 takes 1.1 to 1.4 times the CPU, to shrink errors that are under a fifth of the limit |
| light rounds | kept. The best full rounds take 2.4 to 5.7 times the CPU, and up to 8 times the bytes |
| batch size | kept at 512. It hardly matters, with a long round trip or without |

## How they were measured

All 14 sites and the coordinator ran on one virtual machine with 8 cores of an AMD EPYC with AVX-512, and
nothing else. The programs took turns, three times, and every run is given. The machines' speed drifted by up
to a half within the hour, so **compare only rows on the same data in the same table**. The scans are
short, so the cost of starting one is in every figure, and makes each ratio smaller than at full size.

CPU is in nanoseconds a dosage, bytes are up a variant a site, and memory is the peak of the largest
worker, which had three threads. There are 620,000 people and 12 covariate columns unless a table says not.

| data | |
|---|---|
| synthetic | `synth --preset borealis`, 10,240 variants, from a fresh seed for each table |
| minimac4, Beagle | 5,893 variants in linkage that those programs imputed for 20,000 simulated people (`bench/store_size.py`), drawn with replacement for 620,000. The traits do not depend on them |

In every run, every row was within 1.7e-7 of cofit's, with the same method and status. About 32 rows of
each program's (8 under a disk cap), the most extreme among them, were refitted by the oracle, and the worst was 7.1e-8 off.

## Dense or sparse

cofit keeps a variant as a list if at most one person in 16 departs from the commoner homozygote, and
then visits only the carriers. `dense` never does. `sparse` keeps every variant as a list, and its kernels
still stream those that are too common to visit.

| data | program | 10% cases: CPU | seconds | 0.2% cases: CPU | seconds | store, MB | memory, MB |
|---|---|---|---|---|---|---|---|
| synthetic | **cofit** | 3.13, 2.96, 3.07 | 3.4, 3.2, 3.2 | 7.1, 6.8, 6.7 | 6.6, 6.3, 6.3 | 2,248 | 290 |
| | dense | 5.09, 4.37, 4.51 | 5.5, 4.4, 4.7 | 13.6, 13.7, 12.0 | 12.2, 12.2, 10.9 | 2,425 | 241 |
| | sparse | 7.57, 7.32, 7.58 | 7.5, 6.8, 7.3 | 13.0, 12.9, 10.8 | 11.7, 11.5, 9.7 | 3,812 | 2,070 |
| | lists up to one in 4 | 3.34, 3.12, 3.43 | 3.5, 3.2, 3.5 | 7.2, 7.5, 6.1 | 6.5, 6.8, 5.6 | 2,271 | 328 |
| minimac4 | **cofit** | 2.95, 2.66, 2.91 | 1.9, 1.7, 1.9 | 9.4, 8.7, 9.6 | 5.0, 4.8, 5.3 | 1,671 | 340 |
| | dense | 3.79, 3.63, 3.66 | 2.3, 2.3, 2.3 | 22.5, 19.1, 20.2 | 11.9, 10.1, 10.6 | 1,873 | 287 |
| | sparse | 4.47, 4.58, 4.44 | 2.7, 2.7, 2.5 | 11.3, 10.5, 10.4 | 6.3, 5.5, 5.5 | 2,255 | 1,243 |
| | lists up to one in 4 | 2.77, 2.81, 2.69 | 1.8, 1.8, 1.7 | 9.2, 8.8, 9.2 | 5.0, 4.8, 5.0 | 1,672 | 511 |

Bytes are the same within a tenth. The threshold is on a plateau: one in 4 is as quick, and takes more
memory. We feared that an imputation program's small non-zero dosages would leave no variant sparse, but lists
save about as much on minimac4's as on ours.

## Compression against disk rate

`words` writes a common variant as plain 16-bit words. `zstd` puts each of cofit's records through zstd at
level 1, and keeps the result if it is 3% smaller. The stores were dropped from the page cache before
each scan, at 10% cases. The cap is on the one disk that all 8 cores share. Uncapped, it read 4.2 GB/s.

| data | program | store, MB | CPU, uncapped | seconds, uncapped | at 1,000 MiB/s | at 400 MiB/s | at 100 MiB/s | memory, MB |
|---|---|---|---|---|---|---|---|---|
| minimac4 | **cofit** | 1,670 | 3.81, 4.06, 4.04 | **2.3, 2.5, 2.5** | 3.0, 3.2, 3.2 | 5.2, 5.2, 5.4 | 16.8, 16.8, 16.8 | 358 |
| | words | 3,467 | 4.46, 5.58, 5.34 | 2.8, 3.3, 3.2 | 4.7, 4.8, 4.8 | 9.4, 9.5, 9.5 | 34.0, 34.0, 33.9 | 528 |
| | zstd | 1,036 | 5.19, 5.10, 5.00 | 3.0, 2.8, 2.8 | 3.3, 3.1, 3.3 | **4.2, 4.2, 4.2** | **11.0, 10.7, 10.8** | 335 |
| Beagle | **cofit** | 645 | 4.37, 3.56, 3.48 | 3.0, 2.3, 2.3 | 2.3, 2.3, 2.1 | 3.2, 2.7, 3.2 | 7.4, 7.2, 7.5 | 232 |
| | zstd | 465 | 4.43, 4.16, 4.24 | 2.7, 2.5, 2.7 | 2.5, 2.5, 2.3 | 2.8, 2.5, 3.0 | **5.7, 5.4, 5.2** | 208 |
| synthetic, 4,096 variants | **cofit** | 867 | 5.42, 4.74, 4.15 | 2.6, 2.3, 1.9 | 2.3, 2.1, 2.3 | 3.5, 3.4, 3.2 | 9.2, 9.2, 9.2 | 194 |
| | words | 3,466 | 6.76, 6.60, 6.30 | 3.3, 3.5, 3.0 | 4.8, 4.5, 4.4 | 9.5, 9.5, 9.2 | 34.1, 34.0, 33.9 | 458 |
| | zstd | 823 | 5.55, 4.57, 4.48 | 2.6, 2.1, 2.1 | 2.3, 2.1, 2.1 | 3.5, 3.2, 3.2 | 9.0, 8.7, 9.0 | 191 |

Plain words lose at every rate. **Our own generator had misled us about zstd**: it saves 5% of the
synthetic store, but 38% of minimac4's and 28% of Beagle's. On minimac4's dosages the two break even near
125 MiB/s for each core. Below that a lone scan waits for its disk, and zstd shortens it by up to a third.

We kept the layers alone, for three reasons. CPU is what the targets count, and zstd adds a quarter to a
third on minimac4's dosages. Scans that run together share one reading, which should move the even point down by
their number. And a freeze pins the store's bytes, which a repair must reproduce, so they would come to
depend on zstd's version. A site with slow disks that runs one scan at a time would be better off with
the patch.

## Float32 or float64

`float64` runs the survey, the series and the probes on the same vector code at half the lanes. It drops
what only float32 needs: the split residuals, and rounding's share of the error bound.

| data | program | 10% cases: CPU | seconds | 0.2% cases: CPU | seconds | worst refitted row | memory, MB |
|---|---|---|---|---|---|---|---|
| synthetic | **cofit** | 4.23, 3.82, 3.60 | 4.6, 3.8, 3.8 | 8.0, 8.6, 8.2 | 7.4, 7.9, 7.6 | 3.6e-8 | 265 |
| | float64 | 5.49, 4.94, 4.61 | 5.6, 4.8, 4.5 | 11.0, 11.1, 10.8 | 9.9, 9.9, 9.7 | 2.1e-8 | 232 |
| minimac4 | **cofit** | 3.14, 3.21, 3.13 | 2.1, 2.1, 1.9 | 12.2, 11.5, 11.3 | 6.8, 6.3, 6.0 | 7.1e-8 | 359 |
| | float64 | 4.45, 4.30, 4.02 | 2.7, 2.5, 2.5 | 13.3, 12.1, 13.1 | 7.1, 6.5, 6.8 | 1.4e-8 | 390 |
| synthetic, held to AVX2 | **cofit** | 3.33, 3.20, 3.27 | 3.4, 3.2, 3.4 | 10.0, 8.4, 8.2 | 8.9, 7.5, 7.3 | 2.9e-8 | 277 |
| | float64 | 4.65, 4.69, 4.45 | 4.5, 4.5, 4.5 | 13.5, 11.2, 11.6 | 11.9, 9.8, 10.3 | 1.7e-8 | 274 |

Bytes are the same within 1%. Over all rows the two differ by 1.7e-7 at most, and cofit differs from full
rounds by the same, so that worst error is float32's and not the series'. Float32 buys a quarter of the CPU, not a half, since
reading, decoding and the gateways cost the same either way. The AVX2 rows are from another machine.

## Light or full rounds

`plain` is `scan submit --plain`: full Newton rounds from the null fit, in vector float64, visiting only
the carriers of a rare variant. `warm` is fairer still. It keeps the survey, whose one step starts the full rounds
close to the top.

| data | program | 10% cases: CPU | seconds | bytes | 0.2% cases: CPU | seconds | bytes | worst refitted row | memory, MB |
|---|---|---|---|---|---|---|---|---|---|
| synthetic | **cofit** | 4.2, 3.8, 3.6 | 4.6, 3.8, 3.8 | 251 | 8.0, 8.6, 8.2 | 7.4, 7.9, 7.6 | 847 | 3.6e-8 | 265 |
| | warm | 22.8, 21.9, 20.0 | 20.6, 19.9, 17.8 | 1,960 | 30.4, 30.3, 30.2 | 26.5, 26.1, 26.1 | 2,781 | 8.1e-10 | 317 |
| | plain | 42.4, 40.8, 34.7 | 37.6, 35.7, 30.1 | 2,879 | 58.4, 56.2, 53.8 | 50.7, 48.8, 46.5 | 4,000 | 1.0e-9 | 272 |
| minimac4 | **cofit** | 3.1, 3.2, 3.1 | 2.1, 2.1, 1.9 | 264 | 12.2, 11.5, 11.3 | 6.8, 6.3, 6.0 | 1,273 | 7.1e-8 | 359 |
| | warm | 15.8, 16.2, 15.0 | 8.3, 8.1, 7.6 | 2,157 | 31.6, 28.1, 28.1 | 16.2, 14.2, 14.2 | 3,111 | 1.2e-10 | 409 |
| | plain | 38.3, 39.5, 42.8 | 19.6, 19.6, 20.7 | 3,149 | 71.3, 68.6, 65.3 | 36.1, 34.6, 33.1 | 4,981 | 2.2e-9 | 445 |

Full rounds are thirty times as exact or more, which no user can see, and miss the target of 500 bytes four times over.

## Batch size

The floor of the window was scaled with the batch, so that as many variants are in flight; at 8,192 it is
four batches, which is four times as many. The 80 ms are added by a relay on the same machine, whose CPU is not counted.
The trait has 10% cases. Bytes are the same within 1%.

| people, variants | batch | CPU | seconds | at 80 ms: CPU | seconds | a gateway's memory, MB |
|---|---|---|---|---|---|---|
| 620,000, 16,384 | 128 | 3.85, 3.57, 3.57 | 5.8, 5.3, 5.1 | 3.86, 3.46, 3.49 | 14.0, 13.5, 13.6 | 321 |
| | **512** | 3.44, 3.42, 3.30 | 5.5, 5.1, 4.8 | 3.52, 3.53, 3.14 | 13.6, 13.6, 13.1 | 331 |
| | 2,048 | 3.48, 3.45, 3.27 | 5.5, 5.6, 5.0 | 3.45, 3.08, 3.40 | 13.1, 12.5, 13.1 | 313 |
| 120,000, 65,536 | 128 | 8.9, 8.4, 8.6 | 9.0, 8.5, 8.7 | 7.8, 8.0, 7.9 | 18.0, 18.3, 18.0 | 99 |
| | **512** | 8.2, 7.4, 7.6 | 8.5, 7.7, 7.8 | 7.3, 7.3, 7.7 | 17.3, 17.6, 17.9 | 90 |
| | 2,048 | 8.0, 7.4, 7.0 | 8.3, 7.6, 7.3 | 7.2, 7.5, 7.7 | 17.7, 17.9, 18.4 | 107 |
| | 8,192 | 7.9, 7.3, 7.2 | 8.1, 7.7, 7.4 | 7.2, 7.7, 7.9 | 17.4, 18.3, 18.5 | 135 |
| 20,000, 131,072 | 128 | 48, 46, 40 | 16.0, 15.2, 12.9 | 44, 43, 45 | 22.0, 22.1, 22.5 | 83 |
| | **512** | 36, 42, 37 | 11.9, 13.9, 11.9 | 39, 38, 40 | 21.4, 21.0, 21.5 | 87 |
| | 2,048 | 41, 35, 35 | 13.7, 11.7, 11.4 | 39, 36, 36 | 20.9, 20.0, 20.3 | 94 |
| | 8,192 | 41, 33, 36 | 13.5, 10.9, 11.4 | 38, 38, 35 | 24.5, 24.7, 23.8 | 131 |

128 costs up to a quarter more CPU. Larger batches save about 4% on small cohorts, and nothing that we can see at full
size. (An earlier commit gave them 4 to 8%.) That does not pay for four times the work lost with each broken
batch, and four times the chunks that a worker must keep at hand for scans together; neither was measured.

We expected large batches to hide the round trip, and they do not. It adds 8 to 13 seconds, some hundred
round trips, at every size and hardly more for eight times the variants. That points to a chain of rounds that
every scan goes through once, and not to a want of variants in flight.
