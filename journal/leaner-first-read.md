# A leaner first read

**The problem.** At full size the smallest site's worker and the slow site's workers set the week's pace in turn, on Zen 5 hyperthreads. The counts and the first read are over half of the first one's kernels, and three quarters of the others'.
[The last attempt](first-read-roofline.md) left only small ideas, so we looked for a large one first, and found none. This page has what we counted, and the small steps that we took instead.

Times are from [the replay](../crates/kernels/examples/replay/main.rs) on a busy Emerald Rapids, with 12 chunks of a list of a million variants. The programs that are compared shared one core.
A *unit* is one byte product for each dense dosage. The week took about 1,650 of them, and one more percent of a scan's rows that are read again costs it 3.

## What each change gained by itself

| counts and first reads, µs a row in the week with own PCs | 212,000 people | 4,500 people |
|---|---|---|
| before | not timed beside the next line | 2.62, against 2.38 |
| counts and linear rows are finished eight records at a time | 61.0 | 2.51 |
| the score comes from digits of words | 58.5 | 2.43 |
| a panel prefetches the next one's sums | 57.1 | 2.37 |

The next lines are from later pairs of runs.

| counts and first reads, µs a row | week, 212,000 | week, 4,500 | lone scan, 212,000 | lone scan, 4,500 |
|---|---|---|---|---|
| the leaner recipe and lists over whole spans, against the line above | 56.5 to 53.5 | 2.30 to 2.17 | | |
| all of the above, against the second line | | | 322 to 271 | 10.3 to 8.8 |

Both had two digits for a common trait's score, and bytes for Σ w h z at the small site. We gave both up, which cost about 1% at the large site and 5% at the small one.

**The score** was a product in float64, which costs 8 units. The plane is now the code less its denominator, and the residuals have three digits of words, which cost 6, and less with Winograd's product.
An earlier page rejected this, because the plane would have to be centred for each variant. It need not be. The rounded digits' total is known, so the mean code times that total is subtracted afterwards, and the exact total takes its place.
A sample that is set aside has the mean code in the plane. The rounding errors then meet only the codes less their mean, whose length the survey has already found.

**A mistake: two digits.** They leave 3e-7 `SE` in `BETA`, which is harmless on `borealis`, and we landed them for common traits after timing only that. But later reads keep the score. On `diverse`, dense records with an `SE` near 1 then failed every verdict until they were read in float64, and 29% of rows were read again, for 18%.
Leaving the carriers that are set aside out of the bound restored that count, but still barred reads that mix float32 and float64, which cost 6% of later reads. A third digit only for such variants would save 1% of the week, and was not worth a second product.

Codes with a denominator over 16,384 would cost every digit a bit, and only BGEN files of 15 bits have them in practice. They are now treated as floats, which also removed two special cases.
Our first version then no longer set their carriers aside, and a test of Σ w h² noticed.

## A leaner recipe for common traits

[A patch](../experiments/leaner-first-read/added-variances.patch) added each option's variance to the stated deviations, and we counted the dense rows that the largest site of `borealis` read again, in percent. All lines but the first have the second's dither, and most have two digits of score, which alone give the rare traits 44, 28 and 11.

| option | units saved | 5-7% cases | 8-10% | 12-16% | 18-50% | 0.2% | 0.4-0.5% | 0.7-1% | kept |
|---|---|---|---|---|---|---|---|---|---|
| none | | 1.0 | 0.3 | 0.2 | 0.05 | 40 | 26 | 11 | |
| the plane's dither is subtracted afterwards | 0 | 0.8 | 0.2 | 0.1 | 0.05 | 40 | 26 | 10 | yes |
| a byte for Σ w h | 1 | 1.1 | 0.4 | 0.2 | 0.05 | 50 | 38 | 16 | common traits at large sites |
| a byte for Σ w''h⁴ | 1 | 1.0 | 0.3 | 0.2 | 0.05 | 44 | 28 | 11 | no, since it needs another plane |
| Σ w h⁶ bounded by each block's greatest w | 1 | 1.0 | 0.3 | 0.2 | 0.05 | 46 | 29 | 12 | common traits |
| Σ w''h³ and Σ w'''h⁵ from one person in eight | 1.75 | 1.1 | 0.5 | 0.2 | 0.05 | 49 | 34 | 15 | common traits |
| no Σ w h² leverage | 1 | 1.7 | 0.6 | 0.2 | 0.05 | 44 | 28 | 11 | no |
| seven bits in both factors, as Winograd's product needs | 4 on AMD | 2.1 | 1.0 | 0.3 | 0.15 | 44 | 28 | 11 | no |
| Σ w'h²z from one in eight, bounded by its exact trace, with no subtracted dither | 9 | 17 | 8.3 | 4.5 | 0.9 | 92 | 86 | 74 | no |
| the same from one in four | 7.6 | 8.7 | 4.3 | 2.1 | 0.4 | 86 | 78 | 60 | no |
| Σ w''h³z from one in eight for rare traits too, bounded so | 9 | | | | | 43 | 28 | 12 | no |

A lone common trait now cuts four full planes where it cut eight. A subtracted dither has a third of the variance that Hoeffding's lemma allows a plain one, and costs only a product with each column when that is prepared.
It gains little, so the columns' rounding is the larger part. A draw's variance had been bounded by its range. Its exact constant is 2.3 times smaller.

With shared PCs, traits of about 10% cases or more now take bytes for Σ w h z at large sites. That sent 0.1% more of the largest site's rows to a second read on `borealis` and on the hard week.
At 4,500 people those bytes saved 0.1 µs a row on `borealis` and cost 0.2 on `diverse`, so small sites keep their words.

**Lists over whole spans.** A scan of `borealis` leaves out nine people of a block, so converting the list's eleven sums to float64 took as long as computing them. The members' columns now have one step for four blocks, and a list sums as many blocks as an `i32` holds.

## Small steps

The decoder now takes a record's last samples in one whole step, and the search for carriers ends after any of the first four blocks. Together they took the week at 4,500 people from 2.45 to 2.39 µs a row, and a lone scan there from 11.8 to 11.1. The large site gained nothing.

| not kept | result |
|---|---|
| Narrow panels keep two sums for each column, to hide the latency | A lone scan's panels took the same time, so they wait for the L2 cache. |
| Sparse counts prefetch the next scan's marks in order | 74 ms against 77. The gather and the products take the time. |
| Groups of whole registers from two chunks, at every site | 55.3 to 52.2 µs at 212,000 people, and 308 to 294 for a lone scan, but 2.64 to 2.80 at 4,500. We infer that finishing eight records for each of two tasks costs that. |

## Two chunks at once

The last line above was the largest gain left, and we later kept the part of it that costs nothing. A worker's queue still takes one chunk at a time, since two would double the wait of every later round.
But a reader that works ahead stops for each request, so it can take two. It does so only at a site of 50,000 people or more, and only while its scans have four chunks in stock. The smallest site is therefore unchanged.

A chunk of `borealis` has 92 to 118 dense records. These are counts and first reads in µs a row at 212,000 people. Each column's six programs shared one core of the Emerald Rapids, and the rows kept every bit.

| chunks in a run | most records in a group | first core | second core | Zen 3 with AVX2, best and median of nine |
|---|---|---|---|---|
| 1 | 128 | 59.1 | 58.6 | 118, 131 |
| **2** | **128** | 56.0 | 55.4 | 118, 123 |
| 2 | 160 | 55.3 | 55.7 | |
| 4 | 128 | 55.9 | 55.3 | |
| 4 | 96 | 55.6 | 54.5 | |
| 4 | 64 | 55.4 | 54.8 | 117, 125 |

That is 5.5% of the counts and first reads, and 4% of the worker's kernels. Four chunks add nothing. A worker that is never idle reads nothing ahead, and so gains nothing.
We suspected that a group of 128 overflows AMD's smaller L2 cache. But on the Zen 3, with 512 KB, groups of 48, 64 and 80 were no faster. Its runs ranged from 117 to 175, so they show no gain for two chunks either.

## The whole gain

These are counts and first reads in µs a row, `79573d56` against about `c5ed08ed`, in single pairs that shared one core of the Emerald Rapids. The later program has other work of that day too.

| | before | after |
|---|---|---|
| `borealis`, 4,500 people | 2.72 | 2.32 to 2.43 |
| `diverse`, 212,000 people | 76.9 | 71.7 |
| `borealis`, 212,000 people, held to AVX2 | 165 | 157 |

With VNNI, the separate pairs above multiply to about 0.88 for `borealis` at 212,000 people. **That is far from the third that 30 minutes need.**

**A Zen 3 with AVX2 only showed no gain.** These are three alternating runs with a new seed, against `6ad98c12`. Its host was noisy, and the later reads moved with these figures.

| µs a row | before | after |
|---|---|---|
| the week, 212,000 people | 138, 156, 150 | 178, 160, 170 |
| the week, 4,500 people | 4.4, 5.4, 4.6 | 6.7, 5.4, 4.6 |
| a lone scan, 212,000 people | 516, 599, 552 | 686, 518, 456 |
| a lone scan, 4,500 people | 13.5, 17.3, 16.6 | 19.2, 13.0, 12.8 |

The first line may be a real loss. By count, the loop of words has 40 instructions for six cycles of arithmetic there, so the new prefetch would slow it. AVX2 therefore no longer has that prefetch. We did not time this again, and timed nothing on a Zen 4 or 5.

## Large ideas, and why they fail

These are counts, and only the first was tried. On a Zen 4, whose multipliers are half as wide, the next thing to try is Winograd's product for the bytes of Σ w'h²z, which have a bit to spare. By count it saves about 5% of the products.

| idea | what stands in the way |
|---|---|
| Sample the people for Σ w'h²z, with a tighter bound | The table above. It pays only from 30% cases on, for about 30 units. |
| Add people in buckets with random signs (CountSketch) | Its true variance is that of sampling. A bound that is tight for rare variants and outlying PCs needs the Hanson-Wright inequality, which loses about what the trace does. |
| Take h² less its regression on h as a control variate | The columns of w and w' differ, so it needs a second sampled product. |
| Sort people by quantised PCs, and multiply each cell's sum once | At a quarter of a deviation it saves 5 of 11 units of one sum, and needs all of a chunk's planes in memory. |
| Look up few-valued planes with `vpermb`, or count bits | They beat a byte product only with two bits or fewer in a factor. |
| Two narrow columns in one word | That is the rate of bytes with VNNI, which every machine at full size has. |
| Skip the zeros of a low-frequency variant | Columns would be in the lanes, with a load for each product. That gains only below a MAF of 10%, and nothing where all dosages are fractional. |
| One level of Strassen's product | It saves 8 of a block's 64 products, and adds about 4 operations to finish each sum. |
| Fill missing calls in the planes, and correct for each scan's mean | It saves about 4% of the first read on `borealis`, but the correction needs a slack that the hard week exceeds, and imputed data lack no calls. |

## What stands in the way

Of the slow site's counts and first read, the products now take 56%. The widest panel of bytes spends 89% of its time in its inner loop. On a busy hyperthread the products issue about 210 byte products a nanosecond. The week needs about 1,500 units, and no recipe that we tried saves more than a few without costing as much in second reads.
The rest is flat: sparse records 11%, cutting planes 10%, lists 6%, missing calls 5%, decoding 4%, and starting each panel 3%.

## Second readers

One read the score, the subtracted dither, the draws, the bound on Σ w h⁶ and the lists' limits, and replayed three weeks. They noticed the two digits' cost independently, and found one gap: Σ w'''h⁵ and Γ's last term now share a draw, but the bound took their errors to be independent.
The deviation could be up to 41% too small. The bound now adds those two.
