# What a row costs the smallest worker

**The problem.** The smallest site has 4,500 people and one core. Its worker took 11 µs a row and its network 3 more, which alone would hold the week to over an hour. The target was 6 together. **It is missed.** Later changes are in [the worker's bytes](worker-bytes.md) and [its later reads](weight-slope.md).

## The replay

[The replay](../crates/kernels/examples/replay/main.rs) fits the week at 14 sites in one process, and can then run one site's tasks again. Its data are 34 chunks of a list of a million variants.
It has no timer in the product: it times each kind of task from outside. At `acbfff3f` the smallest site took 6.0 µs alone on a quiet Xeon, and 9.2 while a gateway's work ran between its visits. So caches and shared cores cost half as much again.

| part at `acbfff3f` | share |
|---|---|
| counts and the carrier limit | 28% |
| dense logistic records: product and planes; algebra | 14%; 5% |
| later reads; Newton-Raphson | 16%; 7% |
| sparse first expansions, two thirds of them algebra | 10% |
| packing and serialising | 6% |
| linear records | 3% |

In a real worker the runtime, TLS and system calls took only 7%. The network's share goes by bytes, since a request holds thousands of rows.

## What changed

1. **Bit fields.** A reply had one width in whole bytes for each number. It now has sections of rows that are alike, and each number takes the bits that differ within its section. Bounds keep 7 bits of their fraction, and not 12.
2. **Lanes.** The algebra of dense and of sparse records runs on eight of a task's rows at once, and goes straight into the packer. No row is zeroed, copied or allocated.
3. **A first read is packed for a mean of zero,** and the gateway centres it. With site intercepts, missing dosages take the site's own mean, which the counts give. So nearly every first read is known before it is asked for.
4. **One visit.** A worker takes every first read with its counts, and answers the request for it without a thread. Linear scans then share the counts' decoding.
5. **A linear scan's sparse records are always summed in float64.** Whether a row asks for that depends on the pooled mean, which a stored read cannot know.

These are three runs each of `94a365f6` and `cac5418c`, side by side on a Xeon with five times as many threads as cores.

| | before | after |
|---|---|---|
| smallest site, `borealis`, µs a row | 4.6, 5.3, 5.9 | 4.3, 4.5, 4.7 |
| smallest site, `diverse`, which has few sparse records | 7.1, 7.6, 7.7 | 7.5, 7.6, 8.9 |
| largest site, `borealis` | 93, 94, 95 | 92, 96, 99 |
| bytes a row in replies: `borealis`; `diverse` | 318; 369 | 244; 304 |
| of those, the first read on `borealis` | 231 | 157 |

So the bytes fell by a fifth, and the CPU by a tenth only where records are sparse. No row changed its status, and BETA and SE moved by under 1e-7.

The changes could not be timed one by one, because the first alone was slower. It saved 39 bytes, and raised packing from 0.44 to 0.65 µs, since rows had to be transposed into lanes. Separate sections saved 37 more.
By the profile, the second cut the sparse records' algebra by about a third. **The fifth costs the largest site about 3%,** which cancels what the fourth saves there. Its rows of 40 bytes straddle cache lines, where those of float32 did not.

With the other changes of the same hours, a quiet AMD EPYC without AVX-512 gave the smallest site 5.9, 6.2 and 7.0 µs, against 8.2, 9.8 and 11.9 at `acbfff3f`.
On separate machines, at `cac5418c` and 66,000 rows a second, its machine was full at about 12 µs a row. That includes the network and a growing [stock](reading-ahead.md#every-idle-moment), so its ceiling without a stock is not known.

## What did not pay

| idea | finding |
|---|---|
| Replies by columns, which a gateway could load as vectors | Dense and sparse rows alternate, and a stored read must give up single rows. Rows of joined words allow both, and unpack with vector shifts. |
| Scans in the lanes | A lone scan would need a second path with the same bits. Not built. |
| Fewer bits for φ's later terms | They would save 5 bytes, after the slack that they add. Estimated. |
| Eliminating the site's own columns at the worker | It would save about 70 bytes, but a second read needs those vectors. Not built. |
| Reading records with missing calls in a pass of their own, after the counts | Ten records then streamed all columns again, which took 8% of the time. Logistic scans now read everything after the counts, and linear ones take the mean from the same pass. |
| A linear scan's carriers without prefetching | 6.5% of the largest site's time, against 4.2% with it. |
| Cutting the planes of sparse records with many carriers, at first | We expected 9% at the largest site. On that EPYC it took 161 to 175 µs as it is, and 164 to 170, 166 to 175 and 179 to 180 from one sample in 32, 64 and 128 on. Second reads rose from 9.1 to 9.9%. That trial still set a rare variant's carriers aside, and so paid both ways. [Without that it gains, and it was kept](first-read-roofline.md#sparse-records-with-many-carriers). |

## The roofline

The products and planes that no design avoids take about 1.5 µs, by the profile, and 150 bytes about 1 µs in the network. The profile at 4.5 µs has no function above 7%:

| part | share |
|---|---|
| later reads and Newton-Raphson | 33% |
| dense logistic records | 26% |
| counts and linear records | 18% |
| sparse records | 12% |
| packing later reads, and serialising | 4% |

The smallest site reads 15% of its rows again, and the largest 9%. The difference is dense rows that it reads by its own choice, for about 0.6 µs. Only a tighter bound or a larger share of the tolerance would remove those.

## The start, and memory

At 212,000 people the week's designs take 6.4 s to prepare, and their moments 1.5 s more. On separate machines a slow worker spent 33 s on that, a quarter of it in first touches of memory. The profile is flat: a third computes the design
again from its inputs, and the basis, the rows and the rounded columns take a ninth each.

- A worker now prepares a design when it arrives, while the gateway builds the others.
- Long columns' products are taken side by side, with the same bits. That cut them from 2.3 to 1.9 s in one pair of runs.
- A linear scan keeps no rows of float32, which took the designs from 875 to 834 MB.

[Later work](starting-a-week.md#fewer-passes-over-the-people) cut the preparation by over a quarter, and says why the covariates stayed as they are.

**Covariates are still not shared among scans, and both targets for memory are missed.** A slow worker holds 1.3 GB. A scan takes about 130 bytes a person: 47 to 68 for its rounded columns, 32 for rows of float32 and 40 for those of float64.
Sharing age, sex and the later components would save about 40, by estimate. For 256 scans in 4 GB a scan may take about 62, so the rounded columns alone are at the limit.
