# Sittings: what scans and chunks can share

Ten scans together cost 0.91 of the ten apart, against a target of 0.7, because they shared only the reading.
Now a worker's thread takes several waiting orders at once, a *sitting*. It decodes each variant once for all the
scans that ask about it, and reads each scan's design once for all its chunks. **The target is still missed:**
0.74 to 0.81 on an idle machine with AVX2, and 0.86 on a busy one with AVX-512.

## The design

All the sitting's kernels take turns on a slab of 2,048 people. The first to want a variant decodes its slab, and the
others find it there. So a survey, a series and a probe of different scans share alike, and a lone scan runs the
same code. Nothing is kept from one sitting to the next.

Only exact codes are shared, and every sum is added in the order that it has alone. A gateway takes the first of two
answers to a task and recalls answers when a batch is replayed, so it is as well that they agree. A test shuffles three
scans' tasks on two chunks into one sitting and compares the bytes, on every instruction set. It fails if two chunks'
variants are confused. Different instruction sets still round differently.

Sharing across chunks was not planned. Timing each visit to everyone showed that reading the design costs about
15 ns a person in float64, several times a variant's own arithmetic, and hard variants come one or two to a chunk. A worker
held three orders a thread, too few to combine, so an order of a few variants now takes a sixteenth of a slot.

## What it gave

Borealis, all processes' CPU in seconds, old and new alternately. The new version also has
[companies](shared-pass.md#keeping-scans-in-step), [cheaper rounds](light-rounds.md#a-guessed-start) and
[quicker kernels](kernels.md#second-pass), so lone scans got cheaper too, which works against the ratio. These runs
checked no rows, and predate the factor of 1.5 on a probe's bound, which costs about 1%.

| | | together | apart | ratio |
|---|---|---|---|---|
| idle EPYC, AVX2, 20,000 variants, three threads a worker | old | 671, 614, 604 | 675, 680, 636 | 0.99, 0.90, 0.95 |
| | new | 418, 402, 395 | 519, 526, 535 | 0.81, 0.77, 0.74 |
| Xeon at a load of 28 to 90, AVX-512, 10,240 variants, one thread | old | 185, 218, 196 | 238, once | 0.78 in that pair |
| | new | 163, 161, 159 | 190, 188, 183 | 0.86, 0.86, 0.87 |

The old 0.78 is below all earlier figures for that code. The load changed much during that pair, and we did not repeat it.

| a lone scan, ns a dosage | EPYC, old | new | Xeon, old | new |
|---|---|---|---|---|
| 10% cases | 5.06, 4.81, 4.77 | 4.14, 3.99, 4.02 | 3.37, 3.60, 3.98 | 3.44, 3.54, 3.51 |
| 0.2% cases | 15.5, 14.9, 14.5 | 10.2, 10.0, 10.5 | 8.2, 9.6, 9.7 | 7.0, 7.3, 6.9 |
| quantitative | 2.97, 2.90, 2.81 | 2.51, 2.44, 2.45 | | |

On the Xeon the gain at 10% cases is within the noise.

## Why not 0.7

On the Xeon workers alone reach 0.82 to 0.84. Gateways are a fifth of the whole and share nothing. In a profile of the
ten, decoding was 4% of the workers' time and reading about 1%, so there is no more to be had from those. About 60% is
arithmetic with each scan's own weights, and 11% fetching each scan's own design. AVX2 does better because its decoding
is dearer.

| option | result |
|---|---|
| sharing the codes as float32 too ([experiments/convert-once](../experiments/convert-once/singles.patch)) | **slower**: workers took 33.0 to 33.3 s against 30.6 to 31.6, side by side on 2,048 variants. It spares two operations in forty, and triples the slabs |
| slabs of 1,024, 2,048 or 4,096 people | 34.3 and 34.6; 33.4 and 33.6; 33.9 and 33.4 s. Lone scans do not care |
| prefetching the next group's sums | 33.7 and 34.3 s, against 34.3 and 34.6; dropped |
| four whole chunks in a sitting | **slower**, 3.76 against 3.56 ns. It halved the loading of tiles and doubled the decoding, as 400 records' streams no longer stay in the L2 cache. A sitting stops at 192 variants |
| one direction for all scans, from an unweighted regression | not built. Scans could then share the first pass and the powers, but each analyses other people, and a regression over a common set would open sums over a set that no scan was admitted for. Each would also need its tilt, 12 more products for a lone scan |
| one tile of covariates for all scans | not built: each scan whitens them with its own weights, and float32 needs that |
| counts over everyone, less each scan's left-out people | not built: counting is about 2% of a scan |

## Small orders

A thread of its own for each reading cost more in waking than a few records take to read. Up to eight are now read by
the thread that computes: 3 to 7% less of the workers' CPU in four pairs of runs. The price is that a cold disk then
stalls that thread, once for each hard variant.

Small orders at first took whole chunks' spare buffers and held them, and a worker peaked at 841 MB with ten scans.
A buffer now serves only a reading of about its size: 636 to 743 MB since, against 609 to 695 before sittings.
