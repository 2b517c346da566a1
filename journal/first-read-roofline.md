# What stands between the first read and its roofline

**The question.** The product was said to reach only 62% of the processor's peak. How much of the rest can be had?

## The peak, and a busy machine

On an Emerald Rapids, a bare loop of `vpdpbusd` issued 365 byte products a nanosecond. A panel in C, with its sums in the L2 cache and its columns from memory, reached 313 to 326.
The real panels of bytes, words and float64 all ran at about 170 to 220 during the same hour, and moved together by 1.4 times from one minute to the next. So we suspect the core's other hyperthread, and not one kernel.
Two programs were therefore compared while they shared one core.

## What was tried

| change | result | kept |
|---|---|---|
| two steps in each turn of the inner loop, and one prefetch for each cache line, so about 29 instructions a step for 34 | 61.1 µs a row against 61.3 | no |
| each column's address computed ahead | in the same run, nothing | no |
| lists multiply two registers of variants at once | no gain that we could see by itself | yes |
| the sampled plane is multiplied eight blocks at a time, and samples that are set aside prefetch the next scan's rows | 67.2 and 66.6 µs against 68.8 and 69.2. With AVX2 on a quiet EPYC, 135, 140 and 143 against 167, 132 and 135, which is no gain. | yes |

The sampled plane's products had only eight steps, so starting and finishing them took most of their time. They now need no precision of their own, which removed a case from the panels.

## Sparse records with many carriers

The store lists a record's samples up to one in 16, a limit that was derived from bytes. A listed sample costs each scan a cache miss, so the fullest of those records cost more than dense ones. They now go through the planes.
Such a record must not have its carriers [set aside](finer-planes.md), or it would pay both ways. An earlier trial lacked that exception, and was rejected.

| counts and first reads, µs a row, in pairs that shared one core | limit of 16 | new limit |
|---|---|---|
| the week, one in 24 | 65.1 | 63.3 |
| the week, **one in 32** | 66.9 | 62.0 |
| the week, one in 48 | 66.3 | 61.5 |
| the week with AVX2, one in 32 | 155.2 | 153.8 |
| the week at 4,500 people, one in 32 | 2.78, 2.88, 2.89 | 2.67, 2.81, 2.83 |
| a lone scan with 10% cases, one in 32 | 304, 306, 308 | 312, 312, 314 |

**A lone scan is 2% slower,** since it has no other scan to share the planes with. The limit cannot follow the group, because the bits would then do so too.
The largest site reads 9.2% of the week's rows again, for 8.8%, which cost about 0.4 µs in single runs. No row changed its status, and none was over 1.0e-7 from the first program's.

## What was not built

These are estimates, as shares of the largest site's kernels in the week with own PCs.

| idea | gain | what stands in the way |
|---|---|---|
| Fill the lanes across two chunks | 3.5% | A chunk's last register is half empty on average. But a worker's run would take twice as long, and hold more of the requests that are in flight. |
| The score from three digits of words | 3.4%, and 5% of a lone scan | Later reads keep the score, so it must be centred for each variant, which overflows a word. Floats need a second way. |
| The same from two digits | 5% | Its noise would take up to a third of a rare variant's tolerance. |
| Share the site covariates beyond the eighth | 3.5% | [It needs a second pin](counts-by-subtraction.md#the-options). |
| Sums of byte planes in float32 | 1.5% | Their worst error is as large as the dither's, so it needs a slack. |
| Blocks of 512 samples | 3% | Every column of words loses a bit. |
| Σ w'h²z from one person in eight, with a tight bound | none | Today's bound on a draw is about 12 times its true deviation. Even with the true one, 5% more rows would be read again, which costs 15 byte products to save 9.6. |
| Leave out the people whom a scan lacks | 3% of the hard week | Gathering four samples into a lane costs a quarter of the twelve products that it serves. |
| Keep each variant's slopes on the disk | none for a first scan | The counts need their own decoding anyway, and the slopes come from the same product. |
| Keep the decoded codes between the two visits | none | They take 2 bytes a dosage through memory, which is slower than decoding again. |

**So the recipe sets the week.** A dense dosage costs the 30 scans about 1,500 byte products, of which 22 for each common trait are Σ w h z and Σ w'h²z. No cheaper recipe that we or [earlier work](recipes.md) found saves more than it adds in second reads.
With AVX2 on that EPYC, products of words take three fifths of the kernels, since bytes are multiplied as words.

**A lone scan is bound by its planes.** They take 43 operations a sample, and four cache lines that are written to the L2 cache and read back. Only a recipe of its own could avoid that, and its bits would then depend on its group.

One risk is open. Hard calls with a handful of carriers, in a record that is dense through its missing calls, can make h⁶ subnormal in float32, which is slow on Intel's processors. We did not time it.

## The whole gain

These are the largest site's kernels in the replay, `acbfff3f` against `47189718`, in three alternating runs with a new seed on an EPYC with AVX2 only. The three weeks ran at once.
The later program also has that day's work on second reads and on each row's fixed cost.

| ns a dosage | before | after | ratio of medians | target |
|---|---|---|---|---|
| `borealis`, own PCs | 1.28, 1.29, 1.24 | 0.90, 0.89, 0.90 | 0.70 | 0.45 |
| `borealis`, shared PCs | 1.23, 1.20, 1.22 | 0.92, 0.93, 0.96 | 0.76 | 0.55 |
| `diverse`, own PCs | 3.40, 3.31, 3.32 | 2.15, 2.06, 2.12 | 0.64 | 0.45 |
| a lone scan with 10% cases | 3.59, 3.72, 3.85 | 3.45, 2.96, 3.33 | 0.89 | 0.55 |

**Every target was missed.** No row changed its status, and none moved by over 1.3e-7.
With VNNI, the first line went from 0.60 to 0.37 on the busy Emerald Rapids, in single runs at different hours. Its counts and first reads went from 103 µs a row to 62.
