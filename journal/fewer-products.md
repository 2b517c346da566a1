# Fewer products, and fewer waits for memory

**The problem.** At full size the largest site's workers took 0.75 to 0.85 ns a dosage, and the week's 55 minutes allow 0.45. **That was missed:** their kernels now take about a fifth less, where they needed two fifths.

## How it was measured

[The replay](../experiments/fewer-products/replay.rs) fits the week's 30 scans at all 14 sites, and then runs one site's tasks on one thread. Its 1,024 variants are eight chunks spread over a list of a million, so hardly any is associated, as in a genome.
The machine was a Zen 5 at a load of 50 to 250 on 32 cores. It issued 415 byte products a nanosecond whatever the load, but the waits for memory varied by half. Two programs were compared while they shared one core.
Counts of rows are exact. A change's gain is mostly read from the profile, as its function's share beside the unchanged product of bytes.

| ns a dosage at `1ea75600`, the quietest turn | counts | first reads | second reads | Newton-Raphson | common traits' dense rows read again | rare traits' |
|---|---|---|---|---|---|---|
| `borealis`, own PCs | 0.03 | 0.25 | 0.04 | 0.01 | 0.02% | 18% |
| `diverse`, own PCs | 0.06 | 0.33 | 0.51 | 0.03 | 20% | 58% |

In the first line the product took half, and its inner loop 85% of that. So only fewer multiplications could help it.
The table also had lines for shared PCs, with 0.33 and 0.83 ns of second reads, but [those came from a bug in the replay](#why-rows-are-read-again).

## What each change gained by itself

These are shares of that first line.

| change | gain | remark |
|---|---|---|
| Winograd's inner product for words, on AMD with AVX-512 | 3% | It trades a multiplication for two additions, on pipes that were idle, and gives the same bits. A bare loop gained 1.35 times, and the real one 1.2. Words lost a bit that few used. |
| linear scans multiply the ancestry columns once, and subtract the people whom each leaves out | 2% | Six scans take 230 byte products for 366, and 38 MB less. |
| Σ w h² in float32, 32 terms at a time | 2% | Each block scales its weights differently, so that hard calls without covariates do not all round alike. |
| no traces of Σ w'h zz' | 1% | With own PCs they spared about 0.5% or less of the large site's rows. |
| a plane of max(h² − 1, 0) instead, for all but the coarsest recipe | 10% of rare traits' second reads | Its effect with shared PCs was measured in the faulty replay, and is not known. |
| people without a call are added every 16,384 samples, after a loop that only loads their rows | 3% | |
| sparse records are counted from bits | 1% | |
| a record's next bytes are prefetched four records ahead | 2% | The decoder's own prefetches had been evicted by the product. |

Together they took the replay from about 0.42 ns (0.35 to 0.45) to 0.34 (0.34 to 0.37), at a busier hour than the table's.
These are three alternating runs of `bench/week.py --variants 2048 --seed 350771 --jobs 4 --threads 1` on a quiet AMD EPYC with AVX2 only, where Winograd's product is not used. The newer program also has [the work on small sites](lone-scans.md).

| all workers' ns | `1ea75600` | after |
|---|---|---|
| `borealis`, own PCs | 1.78, 1.78, 1.69 | 1.52, 1.45, 1.45 |
| `borealis`, shared | 1.82, 1.83, 1.71 | 1.51, 1.61, 1.63 |
| `diverse`, own PCs | 3.53, 3.49, 3.35 | 3.06, 3.15, 3.05 |
| `diverse`, shared | 3.61, 3.46, 3.41 | 3.07, 3.31, 3.24 |

With VNNI, `b0c1b148` and `8e607596` took three turns on the busy Zen 5, one cluster at a time, with seed 918273. No row differed between them, and 48 refitted rows were within 7.1e-8.
A gain of 4 on the first line would leave the workers 0.25 ns, unless the gateways became cheaper.

| all processes' ns | after | `8e607596` | the workers' medians | a gateway's µs a row |
|---|---|---|---|---|
| `borealis`, own PCs | 1.08, 1.31, 1.69 | 3.24, 3.21, 4.08 | 0.74, 2.47 | 21, 29 |
| `borealis`, shared | 1.54, 1.55, 1.65 | 3.15, 2.88, 2.51 | 0.84, 1.98 | 27, 33 |
| `diverse`, own PCs | 2.53, 2.45, 2.22 | 6.25, 6.27, 5.55 | 1.66, 5.08 | 26, 41 |

A last AVX2 run, of `62b46950` with four threads and seed 771203, gave only one pair, because the old program twice reached our time limit. With own PCs it had 2.73 ns against 7.31 on `borealis`, and 4.98 against 12.4 on `diverse`.
The new program's other turns took 3.47 and 3.02, and 6.08 and 5.49. That is well above the one-thread run. The old program was also a fifth slower than on other days, so we suspect the host.

To see whether later commits had lost the gain, `1ea75600` and `12855afb` took three alternating runs of `bench/week.py 'week borealis' --variants 2048 --seed 90417 --turns 1 --jobs 4 --threads 4 --check 8`, on an AMD EPYC with 32 cores and AVX2 only.
The checks found no problem, and a worst error of 8.3e-8.

| ns on `borealis` | `1ea75600` | `12855afb` | ratio of medians |
|---|---|---|---|
| all processes, own PCs | 2.66, 2.68, 2.80 | 2.42, 2.53, 2.70 | 0.94 |
| all processes, shared | 3.13, 2.84, 2.99 | 2.60, 2.75, 2.90 | 0.92 |
| workers, own PCs | 1.98, 1.98, 2.07 | 1.78, 1.86, 1.98 | 0.94 |
| workers, shared | 2.21, 2.07, 2.19 | 1.85, 1.96, 2.09 | 0.89 |

The newer program was cheaper in every pair, though most ranges overlap. The workers of `1ea75600` itself took 11% and 20% more than in the one-thread run, so the host, the threads or the seed explain part of the slow run.
With own PCs the workers' gain is 6%, where that run had 19%; with shared PCs it is 11%, for 12%. So later commits may have given some of it back. We did not separate that from the threads, or run `diverse` again.

**The guide's rooflines.** The product is 52 byte products for the 76% of variants that are dense, at 415 a nanosecond. Decoding and planes are about 90 vector operations for 16 dosages, shared by 30 scans.
A listed person is one fetch of 4.5 ns, and a second read 90 multiplications for 16 people, in 2.4% of the rows. Only the first is more than an estimate.

`bench/fresh_rows` then refitted 127,578 rows of `b0c1b148`, with no problem and a worst error of 3.5e-7.

**Wrong guesses.** A missing call took 35 ns, which we blamed on short loops, and longer ones hardly helped. The prefetches took no time while the loads still waited, so we infer that the processor drops bursts of them.
We also expected `vpmaddwd` to have a third pipe. Mixed with VNNI it gained 6% in a bare loop.

**An allowance that did not hold.** New test data put an old second read's score off by 5.7e-7 of its terms, against an allowance of 3e-7. That was 2.5e-8 in `BETA`. A rare variant's non-carriers had equal small terms, which all
rounded the same way on a carrier's large one. The score and the information are now summed four terms at a time, and go to float64 after each tile. It costs nothing that we could measure.

## Why rows are read again

[A patch](../experiments/fewer-products/bound-inputs.patch) logged the largest site's verdict at the aim with one input of the bound changed. These are percentages of three common traits' dense rows, without those that every site reads for their large `BETA`.

| own PCs | `borealis` | `diverse` |
|---|---|---|
| as it was | 0.0 | 13 |
| without the norm of Σ w'h zz' | 0.0 | 13 |
| without any rounding | 0.0 | 2 |
| with Σ w'h²z from one person in two | 3.9 | 22 |

On `diverse`, rare variants have dense records, and the planes were too coarse for them.

**A wrong finding.** This table once had 43% and 63% for shared PCs, of which the norm of Σ w'h zz' seemed to cause most. We concluded that the pooled slopes are far from the site's own, and planned to sum that matrix for the leading components.
But `cofit synth` writes every second site's phenotypes in another order than its genotypes, and this replay read them by position. Those seven sites then had no ancestry structure, which spoiled the pooled slopes. The plan is dropped.
Aligned by id, the largest site read 0.1% of common traits' dense rows again on `borealis` and 23% of rare traits', and about 20% of common traits' on `diverse`, with either kind of PCs.

The timings of real clusters above are not affected. The largest site itself was aligned, and with own PCs its slopes do not depend on the others'. `crates/kernels/examples/replay` aligns all sites.

## Not kept

| option | why |
|---|---|
| counts as everybody's less those left out, and zeroing a reply just before it is filled ([the patch](../experiments/fewer-products/set-sums.patch)) | 0.27 ns with and without, and no gain at 4,500 people |
| sweeps of four registers, so that the sums fit the L2 cache | 0.320 against 0.316 |
| Σ w'h zz' from a secret eighth of the people | by estimate, six deviations are still a third to a half of today's bound |
| a rare variant's carriers added exactly, as missing calls are, and finer planes for the rest | by estimate 10% on `diverse` with own PCs |
| words for the score; one decoding for linear and logistic scans | by estimate 3% each, and our other estimates were up to twice the real gain |

At 4,500 people the kernels take 3.1 to 3.6 µs a row, and no function has over 5%. About half of the leading ones wait for the cache.
