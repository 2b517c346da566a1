# Each change to the kernels, timed alone with AVX2

**The question.** Most changes to the kernels after 0.4.0 were timed on a busy Xeon with VNNI, some only together, and [one run](leaner-first-read.md#the-whole-gain) suggested that AVX2 had become slower. What did each gain there?

**The method.** We built [the replay](../crates/kernels/examples/replay/main.rs) at 19 commits, and gave them the same eight chunks of a new `borealis` with a million variants and own PCs. The machine was an otherwise idle EPYC of the Zen 3 family.
Its host makes separate runs differ by a fifth, so **all 19 programs shared one core,** where they met the same noise. Three cores did that side by side, and the whole was repeated three times. A step then repeats to about 1%.
The shared caches make small sites' figures higher than they are alone.

Each cell is all of a worker's kernels in µs a row. It is the median of the three runs, and has their range of the change from the line above. A line also has any small commits that came between.

| commit | change | the week, 96,000 people | the week, 4,500 | a lone scan with 10% cases, 212,000 |
|---|---|---|---|---|
| `acbfff3f` | the kernels of 0.4.0, with each site's own fill | 118 | 9.76 | 791 |
| `ebcb8c82` | [a loss that does not cancel](later-reads.md#a-loss-that-does-not-cancel) | 111 (−5%) | 9.74 (0%) | 788 (−1 to 0%) |
| `363aa313` | [counts by subtraction](counts-by-subtraction.md) | 88.2 (−22 to −21%) | 7.76 (−20 to −19%) | 736 (−8 to −5%) |
| `f397f457` | several: the short gate, lists of analysed people, residues, [finer planes](finer-planes.md) and the thinner series | 88.4 (0 to +2%) | 7.83 (+1 to +2%) | 705 (−5 to −4%) |
| `a7fec9c8` | [first reads packed in lanes](workers-fixed-cost.md#what-changed) | 89.7 (+2%) | 7.40 (−6 to −5%) | 687 (−3%) |
| `7ee54ac0` | every first read with its counts, and a linear scan's prefetch | 86.9 (−3%) | 7.34 (−1%) | 680 (−1 to 0%) |
| `56d1a85f` | [sparse counts by stretches, and linear scans' lists](counts-by-subtraction.md#two-further-steps) | 84.7 (−3%) | 7.26 (−2 to −1%) | 673 (−1 to 0%) |
| `0b804f26` | [the sampled plane by eight blocks](first-read-roofline.md#what-was-tried) | 84 (−1%) | 7.32 (0 to +1%) | 666 (−2 to −1%) |
| `47189718` | [fuller sparse records through the planes](first-read-roofline.md#sparse-records-with-many-carriers) | 84 (0%) | 7.47 (+2 to +3%) | 685 (+2 to +3%) |
| `7cbf6038` | two signs of the weights' change, and mixed designs | 85.9 (−1 to +2%) | 7.39 (−1 to +2%) | 684 (0%) |
| `90b321bd` | [counts and linear rows by eights](leaner-first-read.md) | 86.9 (+1%) | 7.23 (−2%) | 687 (+1%) |
| `36340649` | the score from digits of words | 85.8 (−1%) | 7.18 (−2 to −1%) | 676 (−2 to −1%) |
| `11a2d3ed` | a panel prefetches the next one's sums | 84 (−2%) | 7.11 (−2 to −1%) | 686 (0 to +4%) |
| `78eebfc0` | [half the worker's bytes](worker-bytes.md) | 84.6 (0 to +1%) | 7.12 (0 to +1%) | 678 (−3 to 0%) |
| `97494caf` | later reads keep their memory | 84.5 (0 to +1%) | 6.97 (−2 to −1%) | 673 (−1 to +1%) |
| `c5ed08ed` | [the leaner recipe](leaner-first-read.md#a-leaner-recipe-for-common-traits), and lists over whole spans | 81.5 (−4 to −3%) | 6.82 (−3 to −2%) | 614 (−10 to −9%) |
| `b22da2d8` | [Σ w'h zz' at small sites](weight-slope.md#what-changed), and repeated evaluations once | 81.7 (−1 to 0%) | 6.87 (0 to +1%) | 617 (0%) |
| `e7129cda` | several: no prefetch of sums with AVX2, small sites settle alone, and the last shares | 83.7 (+2%) | 7.13 (+2 to +4%) | 618 (0 to +1%) |
| `c75eb4ea` | [two chunks at once](leaner-first-read.md#two-chunks-at-once), at the two large sites | 82.7 (−1 to 0%) | 7.11 (0 to +1%) | 603 (−2 to 0%) |

## What it shows

- **Counts by subtraction are over half of the week's gain,** and the leaner recipe is the largest step for a lone scan. In all, the three columns fell to 0.70, 0.73 and 0.76.
- **We took the wrong change out.** We had blamed the prefetch of sums for the loss with AVX2, by counting the loop's instructions, and removed it there without timing that. It had gained 2%, and the line that removes it loses as much.
  We then timed it alone at `9c0e21cd`. It won all nine pairs at 96,000 people, by 1 to 3% of the counts and first reads. The kernels were frozen for the last full-size run by then, so it waits as [a patch](../experiments/avx2-prefetch/sums.patch).
- **Two changes that pay with VNNI do not pay here.** Sparse records through the planes cost 0 to 3%, and Σ w'h zz' saves what it costs, since bytes are multiplied as words. Both decide a row's bits, which must be the same on any processor, so they stay.
- Two chunks at once gain little with eight lanes, whose last register wastes half as much.
