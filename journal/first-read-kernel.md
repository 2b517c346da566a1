# Where the week's CPU goes, after the shared pass

**The problem.** The shared pass was built from a prototype's estimates, which promised six to nine times less CPU. Nobody had timed the whole. It gained 1.0 to 1.7 times on AVX2.
All figures are single runs. Those with VNNI are from a Zen 5 with several times more runnable threads than cores.

## The first read is near its roofline

`cargo run --release -p cofit-kernels --example first_read -- PEOPLE 128 LOGISTIC LINEAR`, in ns a dosage a scan, as the median and the best:

| people | scans | first read | counts | roofline |
|---|---|---|---|---|
| 44,000 | 24 and 6 | 0.30, 0.27 | 0.02 | 0.19 |
| the same on AVX2 | | 0.68, 0.64 | 0.03 | 0.70 |
| 2,800 | 24 and 6 | 0.56, 0.48 | 0.11 | 0.19 |
| 44,000 | one logistic | 1.11, 0.88 | 0.24 | 0.16 |

We left it alone, since it is an eighth of the week. Its precisions are the prototype's: one byte for Σwhz doubled the failures there.

## The profiles

| ns, VNNI | all | float kernels, mostly second reads | first read and counts | carrier limit | reading and decoding | gateways |
|---|---|---|---|---|---|---|
| `diverse`, own PCs, `d7aac22` | 3.35 | 1.5 | 0.4 | 0.20 | 0.14 | 0.66 |
| `borealis`, shared PCs, with the faster limit | 1.87 | 0.55 | 0.25 | below 0.01 | 0.06 | 0.68 |
| `diverse`, own PCs, 40,000 people, `7837256` | 23.5 | 5.6 | 0.6 | 0.6 | | 11.0 |

The estimates had left out the work for each row, and counted on far fewer second reads.

## What changed

- **The benchmark counted quality control as part of the rate.** The survey was over a third of a lone linear scan's workers' time. It now runs before the clock starts, so earlier figures are too high for both programs.
  Holding back the last batch would have done that too, but might have left out deferred rows.
- **The carrier limit read a rare variant's dosages one by one, for each scan,** until it met enough carriers. Any subset's residual sum of squares is a lower bound, so the first 32 samples and a few carriers now
  prove the count. It had been 8% of the workers' time on `diverse`. In a lone scan's profile it fell from 0.45 s to under 0.1 s.
- **Building a model streamed whole columns for each inner product.** They now go a block at a time. A lone scan's first job took 3.7 s of the workers instead of 4.0, which is within the noise.
- **A worker built the gateway's whole model** to get its design, and so the basis twice. The gateway now sends what it found. This was not timed by itself.
  With both, the first job of the `diverse` week with own PCs took 106 s, against 140 for `8e60759`. With shared PCs it takes 6% to 30% longer than that commit's.

## The first run

This is `7837256` over `8e60759` on AVX2, with quality control still in the rate. The week at 620,000 people ran out of time.

| workload | times less CPU |
|---|---|
| the week at 40,000 people, own PCs; shared | 1.28, 1.32; 0.78, 0.87 |
| lone scans of 10% cases, 0.2% cases and a quantitative trait | 0.93, 1.66, 0.76 |
| options at 40,000 people | 1.04 to 1.45, but 0.73 without site intercepts |

The second run, of `1393d53`, left quality control out. It gave 1.6 to 1.7 for the week with own PCs and 1.03 to 1.08 with shared ones, 1.17 and 0.8 at 40,000 people, and 1.05, 1.8 and 0.42 for the lone scans.
In both, up to twelve clusters ran at once, so the lone scans competed for memory.

## A lone scan

A lone quantitative scan's workers spent a third of their time in reading and checking chunks, and a seventh in the decoder's first touch of them. Each chunk was read for its counts, and again for its first read, which waits for the pooled mean.
That mean enters only two numbers of an expansion, unless dosages are missing. So a worker now takes the first read with the counts, and keeps it ([`early_read.rs`](../crates/kernels/src/early_read.rs)).

| change | workers' seconds, Zen 5 | kept |
|---|---|---|
| the early read, with a linear scan prefetching only its own dither | 6.0 to 5.5; the system's part of reading, 1.4 to 0.8 | yes |
| prefetching 2 kB of each record, and not 1 | 6.41 and 6.39 to 6.28 and 6.18, which is noise | no |
| no loan of a chunk for a first read that is already done | not timed | yes |

The decoder's copy runs at 5 GB/s, as the system's does, so we take that for the busy machine's limit. What remains is one read, two decodings, the planes and the product, where the earlier program had one read, one decoding and one product.
We see no way to halve that program's time for a linear scan.

Workers that share a store may get a chunk's counts and not its first read. We chose to stop once 512 early reads are unclaimed, over a rule at the gateway that would leave workers idle.
Keeping the chunks in the cache would not do, since a lone scan has thousands in progress.

## A row's fixed cost

At 40,000 people a row that visits its carriers converted about twenty vectors between the sources and the basis, each by a dozen short inner products and an allocation.
The non-carriers' series is now added in the sources, and a row converts six vectors by a padded matrix. A small site also visits fewer rows at once, so that their sums stay in the L2 cache.
On `borealis` with shared PCs those functions and the allocator fell from 24.6 to 13.6 s, of the workers' 113. The whole fell to 84 s, with two changes to the second reads that came between. No function is now above a tenth.

We also cut sparse records' planes at sites of up to 5,000 people, expecting the product to be far cheaper than a visit's set-up ([the patch](../experiments/sparse-through-planes/spread.patch)).
The workers took 79 s for 84, while the gateways, which it does not touch, took 3% less too. That is not worth a second kind of decoder.

## Fewer products

None of these was built. A logistic scan's product is 76 byte products a dosage, counting a word as 2 and a float64 as 8, and a linear scan's is 61.

| idea | why not |
|---|---|
| A recipe that only aims, for rare traits | It assumed that 93% of their dense rows are read again. With [the tighter bound](series-bytes.md#fewer-second-reads), the largest site reads about a third again. A second read costs over three products. |
| Skip groups of zeros | The planes hold the residual h, which is not zero for a non-carrier. |
| Move the limit of sparse records | At one carrier in 16, two visits of 3 to 5 ns each cost 0.4 to 0.6 ns a dosage, which is the product's cost already. |
| One digit for a linear scan's covariates | It would save 6% of the week's product. We estimate that shared PCs need the second, and a failed verdict sends a linear row to the exact projection. |
| Leave out Σ w''h³z | It would save 14% of a logistic product. A few more second reads in a hundred would undo that. |

## The third run

This is `9d61d89` over `8e60759` on AVX2, in three turns with the same data. No row differed between the programs, and 48 refitted rows were within 8.2e-8.

| ns, now and before | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| lone, 0.2% cases | 18.1, 43.0 | 17.6, 43.5 | 16.8, 41.6 |
| lone, 10% cases | 10.2, 10.9 | 9.79, 11.0 | 9.36, 10.1 |
| lone, quantitative | 7.08, 4.35 | 5.83, 4.33 | 5.52, 4.25 |
| no site intercepts, 40,000 people | 48.1, 35.6 | 40.5, 35.1 | 39.8, 33.8 |

In turn 3, the quantitative scan's workers took 4.33 ns against 3.02. Without intercepts the workers took 18.2 against 19.0, so that loss is the gateways': 50 µs a row against 33.

**The week, its small cohorts and plink2 gave no figure.** We ran six clusters at once with one thread a worker, and allowed 300 s for both programs. Each turn reached that limit, having used about the CPU that we expected the whole to need.
The lone scans ran straight afterwards, and we did not check that nothing of those clusters was left.

## The fourth run

This is the week at 620,000 people, `34de905` over `8e60759` on AVX2, in three turns with four clusters at once and four threads a worker. Each run refitted 108 rows, all within 9.5e-8. The two programs' rows were not compared with each other.

| ns, now and before | turn 1 | turn 2 | turn 3 | the second run, of `1393d53` | its bytes up |
|---|---|---|---|---|---|
| `borealis`, own PCs | 3.03, 5.60 | 2.93, 5.57 | 3.27, 5.70 | 3.49, 5.57 | 40, 119 |
| `borealis`, shared | 3.60, 4.67 | 3.48, 4.04 | 3.34, 4.13 | 3.88, 3.99 | 89, 222 |
| `diverse`, own PCs | 5.33, 9.88 | 5.12, 9.91 | 5.61, 10.3 | 5.81, 9.90 | 41, 138 |
| `diverse`, shared | 6.48, 7.80 | 5.53, 7.59 | 5.68, 7.47 | 7.08, 7.64 | 106, 260 |
| plink2, in the same runs | 210, 222 | 208, 249 | 207, 245 | | |

In the second run a worker held up to 2.3 GB and a gateway 2.1 GB, and planning and the first job took 180 to 290 CPU seconds.
With VNNI, on a busy machine, the second row had taken 1.9 ns and the third 3.4.

## Figures from between the runs

All are from a busy machine with VNNI. A lone scan with 10% cases on `borealis` with shared PCs took 4.3 ns, and plink2 254 ns on 34 variants.
At 40,000 people, `a61ddef` took 11.7 ns against 15.2 for that preset's week, and 24.9 against 20.8 for five scans without site intercepts. That week's first job, with any reading ahead, took 12 CPU seconds against 10.
The earlier `1393d53` had taken 30, 27, 36 and 36 ns on AVX2 for the four small weeks, against 35, 22, 42 and 30.

## The fifth run

This is `eb1e85d` over `8e60759` on AVX2, after [the recipes](recipes.md) and [the cheaper second reads](less-second-reading.md). It has the fourth run's method and a new seed, 604417. The three lone scans ran together after the weeks.
Only the new program's rows were refitted: 110 in each turn, all within 1.3e-7. The two programs' rows were not compared. The old program's first turn waited 76 CPU seconds for its host, and no other over 6.

| ns, now and before | turn 1 | turn 2 | turn 3 | a gateway's median µs a row |
|---|---|---|---|---|
| `borealis`, own PCs | 2.80, 6.08 | 2.55, 5.89 | 2.67, 5.64 | 26, 33 |
| `borealis`, shared | 3.15, 4.62 | 2.81, 4.09 | 2.94, 3.95 | 32, 32 |
| `diverse`, own PCs | 4.98, 10.6 | 4.84, 10.2 | 4.85, 9.43 | 27, 37 |
| `diverse`, shared | 5.76, 8.45 | 4.94, 7.67 | 5.41, 7.42 | 35, 36 |
| lone, 0.2% cases | 24.8, 47.4 | 24.4, 48.1 | 23.8, 49.2 | 100, 110 |
| lone, 10% cases | 12.7, 12.2 | 12.1, 12.6 | 12.4, 12.8 | 84, 82 |
| lone, quantitative | 6.32, 5.27 | 5.86, 5.11 | 5.78, 5.34 | 44, 39 |
| plink2 | 207 | 220 | 208 | |

**The lone rare trait's gain fell from the third run's 2.4 to 1.97.** The seed, the threads and the program all differ, and we did not find out which is the cause.

## The options again

These are five scans of 200,000 people on a busy machine with VNNI. The later runs have seed 12425660, and no row differed between the programs.

| ns, now and before | earlier | `c6c98be` |
|---|---|---|
| none | 9.5, 14.6 | 9.7, 13.8 |
| X | 15.7, 28.5 | 14.3, 26.9 |
| BGEN | 10.2, 14.7 | 10.2, 13.6 |
| floats | 12.0, 15.0 | 10.4, 14.6 |
| hard calls | 8.8, 12.7 | 7.0, 10.2 |
| offsets | 12.3, 19.8 | 11.5, 21.1 |
| conditioning | 10.6, 15.5 | 8.8, 13.6 |
| stratum | 23.3, 28.8 | 18.6, 22.7 |
| batches | 12.7, 18.4 | 10.6, 16.9 |
| no PCs | 7.1, 7.7 | 5.8, 7.1 |
| no site intercepts | 10.0, 8.8 | 8.2, 8.7 |
| rare traits that sites lack | 17.8, 31.4 | 15.4, 29.2 |
| all linear, two turns | | 2.40, 3.63; 3.68, 3.30 |
| all linear, of floats | | 4.06, 4.33; 3.96, 3.88 |

We suspected that linear scans of floats had become slower than `8e60759`, since they now take the float64 projection. They are level with it, so we changed nothing. A lone one was not timed.
At 40,000 people, the loss without site intercepts is still the gateways': 32 µs a row against 23, while the workers take 10.0 ns against 11.3.

The last table has, for `c6c98be`, three alternating runs with 40,000 people and `--small-variants 4096`. **The weeks miss the target, a gain of 2.**

| scans | median ns | before | gains |
|---|---|---|---|
| the week on `diverse`, own PCs | 15.2 | 24.1 | 1.55 to 1.65 |
| the week on `borealis`, shared PCs | 12.1 | 13.9 | 1.13 to 1.29 |
| five, with no option | 26.3 | 30.4 | 1.11 to 1.35 |
| five without PCs | 16.4 | 17.7 | 0.89 to 1.22 |
| five linear ones of floats | 9.0 | 9.3 | 0.87 to 1.10 |
| five without site intercepts | 23.7 | 21.6 | 0.86 to 0.91, **slower** |
