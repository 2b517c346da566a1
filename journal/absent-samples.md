# The first read of scans that lack many people

**The problem.** At full size the slow site's counts and first read cost about a third more for a row with hard traits, which lack 20% to 60% of the people. We suspected the recipes, the caches and the TLB.

**The cause is the number of products.** A *unit* is one byte product for each dense dosage. These are counts for the week's 30 scans at the largest site, before this work.

| units | `borealis` | with hard traits |
|---|---|---|
| logistic scans: 41 for the coarse recipe, and 66 for the fine one | 1,130 | 1,210, since three more scans take the fine one |
| the counts' lists of the people left out, or of those kept | 90 | 360 |
| linear scans, which have such lists too | 150 | 240 |

The logistic scans also multiplied a zero for everybody whom they lack, which was 40% of their products. So hard traits cost more where they should have cost less.
In the profile of 37 Zen 5 machines, bytes, words and lists took time about in proportion to their loops' instructions, and the same replay took as long there as the workers did. So we looked no further at the caches, and did not time a neighbour that thrashes them.
Huge pages already hold 96% of the replay's memory.

## What each change gained by itself

Times are µs a row of counts and first reads in [the replay](../crates/kernels/examples/replay/main.rs), at 212,000 people of `diverse --exact-zeros --hard-traits`.
The machine was a Zen 3 with AVX2 only, at a load of 60 to 150 on 32 cores. Each line is one pair of runs, which shared a core unless it says otherwise.

| change | before | after |
|---|---|---|
| compact columns for a logistic scan's wide terms (on two cores) | 142 | 122 |
| the next four together | 132 | 121 |
| of those: a linear scan's counts take the sums of its read's list, and records that lack calls come first. These are the lists alone. | 24.2 | 19.5 |
| compact columns for linear scans. These are the plain and the compact panels of words. | 63.1 | 60.2 |
| compact panels prefetch within their loop. This is the code around them. | 3.1 | 1.0 |
| a linear scan's sparse records skip the carriers whom it lacks | 2.1 | 1.2 |
| four steps of a plain panel share their prefetches, on `borealis` | 134 | 129 |

**Compact columns.** A lane of a plane holds four people's bytes, or two people's words. [An earlier page](first-read-roofline.md#what-was-not-built) rejected gathering them, since four loads and three blends cost a quarter of the products that they serve.
But two loads and one blend are enough, if each step has its own mask. A greedy rule takes the fullest register, and fills its gaps from the register that fills most of them.
With 55% of the people analysed, that needs 39.6 of a block's 64 steps, where any gathering that keeps people in their places needs 39.4. The sums are integers, so no bit changed.

| wrong guess | what happened |
|---|---|
| The first version would gain 15%. | It gained 5%. Each panel's call took 24 ns, and 13 columns made panels of four. A batch of panels now shares one call, and single columns only fill a panel up. |
| Prefetches between the loops would be free. | A burst of them stalls. |
| Scaled indices would spare the lists two instructions. | The compiler moved them through a vector register, and the lists lost all that they had gained. A plane is now followed by enough memory for any index. |
| Unrolling the plain panel is harmless. | With AVX2 it ran out of registers, and took 152 µs for 126. A fence between the steps mended that. |
| The limits between the recipes are wrong for hard traits. | [Raising either](../experiments/absent-samples/recipe-limits.patch) from 0.0065 to 0.011 saved up to 3 µs. It sent 0.3% to 1.5% more of all rows to a second read, which costs as much. |

**Records that lack calls** have a second plane. They came last in a group, so half of the time nine of them lay across two registers of 16.

**Linear scans** now take the members' columns as their first digit, which has another dither. So about 3% of all rows moved, by at most 7.5e-9 in `BETA`.

## The whole gain

These are three turns of `038303d7` and `6d9fbacb`, which shared one core. The first data set has a new seed. No row of its 49,920 changed its status, and none moved by over 4.2e-8.

| µs a row, counts and first reads | before | after |
|---|---|---|
| `diverse --exact-zeros --hard-traits`, 212,000 people | 143, 146, 203 | 116, 120, 123 |
| the same, 4,500 people | 4.64, 4.54, 4.59 | 3.93, 3.83, 3.89 |
| `borealis --hard-traits`, 212,000 people | 166, 154, 148 | 136, 121, 120 |
| the same, 4,500 people | 4.94, 5.01, 4.89 | 4.22, 4.26, 4.25 |
| `borealis`, 212,000 people | 149, 125, 151 | 134, 118, 136 |
| the same, 4,500 people | 4.32, 4.23, 4.18 | 4.05, 4.05, 3.98 |
| a lone hard trait with 10% cases, 212,000 people | 423, 425, 424 | 409, 417, 416 |
| a lone hard trait with 0.2% cases | 509, 519, 522 | 476, 485, 496 |
| a lone hard quantitative trait | 167, 176, 162 | 129, 130, 128 |

Preparing the designs took no longer that we could measure. With AVX2 the hard week's take 914 MB for 927.

**Nothing was timed with AVX-512.** Its compact loop has 47 instructions for 24 products, and no spill. The plain loop of bytes has 127 for 72, where it had 144.
A unit test runs the loops of bytes on any processor, with a slow stand-in for the instruction.

## What was not built

The gains are estimates, as shares of a slow worker in the hard week.

| idea | gain | what stands in the way |
|---|---|---|
| Sum each pattern of four or five scans' absences once | 2% | An `i32` holds only about 500 people's products, so a pattern's loop has some 30 steps. The lists would also depend on the scans that run together. |
| Two chunks in one run, when the worker is busy | 2% | A worker with one thread has three requests in flight. Two would seldom both be first visits, and taking both could leave it waiting for its disk. |
| Do without Winograd's product | 2%, or a loss | By the profile at full size, it takes a fifth longer than plain words would, since it has more instructions. On a quiet core it gains as much. [A patch](../experiments/absent-samples/no-winograd.patch) switches it off. |
| Compact columns for the score | under 1% | Float dosages need its plain columns too. |
| Estimate the counts' projection from one person in eight | 3% | It would weaken the rule on sites' information. |
| Transpose fractional records without copying them first | 1% | Decoding takes 2 of the 120 µs with exact zeros, and we infer that most of that is the first touch of memory. |

## What stands in the way

Of the 120 µs, compact products take 39, plain ones 28 and lists 19. The plain ones are mostly single columns, which cannot repay a blend, and the scans that lack under a quarter of the people.
Sparse records take 7, and the planes 7. The easy week has no absent people to skip, and gained only 6% to 10%.

**The smallest site's fixed cost was not cut.** Its gain is all in the products. In its 3.9 µs, allocating takes 0.12, finishing dense rows 0.11, and no other function outside the products over 0.1.
