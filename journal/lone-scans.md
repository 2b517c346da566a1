# Lone scans and small sites

**The problem.** At full size, the smallest site's only worker limited both the week and a lone scan. For 4,400 people it took 10 to 12 µs a row in the week, and 2 more in the network, where the target allows 7.
A lone scan took 37 and 9, where it allows 26. Some scans also took more CPU than at `8e607596`, before the shared pass.

We had suspected reading ahead of slowing the lone scan. That worker never reads ahead in calm, and the large sites' workers were only 30% busy.

[A replay](../experiments/worker-replay) sends one site's recorded requests to a real worker, and hashes the replies. Unless they say otherwise, figures are from a Zen 5 with several threads for each core, where the same program varied by a third.

## The smallest site in the week

| part | % |
|---|---|
| second reads | 22 |
| the first read's product | 13 |
| the rest of the first read | 12 |
| sparse records' first expansions | 12 |
| counts and the carrier limit | 12 |
| system calls | 9 |
| Newton-Raphson and projections | 8 |
| packing | 4 |

Vector loops and decoding have 42% in all, so they alone would take 4 to 5 µs at full size, beside the network's 2. **The target would need nearly all else gone, and we missed it.**

| change | gain in the replay | kept |
|---|---|---|
| Adjacent records in one read, a substitution by rows in the carrier limit, and a few vectors allocated at their size | 2 to 3%, timed together with the next two | yes |
| One code unit for the kernels | none that we could see | no; builds are slower |
| Sixteen columns at a time in the carrier limit | none | no |
| Prefetching a reply's row before it is written | under 1% | no |
| A running total for the chunk cache, which had visited up to 1,024 chunks for each message | not timed; the replay has 32 | yes |

## A lone scan at a small site

**Half of a small worker's time in a short scan went to clearing huge pages.** The kernels ran on the runtime's blocking pool, whose threads take turns, and the allocator keeps free memory for each thread.
They now have threads of their own, and the last one used goes first. At 40,000 people the workers fell from 19 to 21 ns a dosage to 12. Turning huge pages off gave 14, and never returning memory gave nothing.
Three later pairs, under twice the load, were inconclusive: 12.5, 18.5 and 18.6 against 15.8, 14.1 and 20.2. A long run pays for those pages only once, and the week's replay gained nothing clear.

A lone scan's chunk takes about five requests, each with its own packets and four wake-ups. So a small store's rows now count less towards a worker's slots, by up to eight times, and one run takes several chunks.
The computing thread also reads a small chunk itself after its first visit. By itself that showed no gain over loopback. It is meant for links on which packets are dear, and **has not been timed on those.**

## Work that was done twice

- **An early logistic read ran before its counts.** It so made its own regressions, and the counts then made them again: three decodings in place of two. A replay's later turns hid that, since they remembered the regressions. Reading ahead did the same.
- **A linear scan's rare variants ask for float64, and so ignored their early read,** although the same product serves them. Their records were read and multiplied again.
- The search for carriers went on for 64 records until the rarest had enough. Records are now sorted by their carriers, and registers that are done drop out. With the last change, the largest site's quantitative scan took 9% less.

Prefetching each record's next span during the transposition gained at most 3%, and was dropped. Prefetches spread through the product were not tried.

These are gains over `8e607596` in three turns on an idle EPYC without AVX-512, by `bench/week.py --variants 2048 --small-variants 4096 --seed 604417 --jobs 3 --threads 4`. No row differed between the programs.
The first column lacks the first change above, and some changes to the product that the second has.

| own PCs | earlier | `6600da70` |
|---|---|---|
| `diverse`, 0.2% cases | 1.96, 1.95, 1.96 | 2.08, 2.04, 1.87 |
| `diverse`, 10% cases | 0.93, 1.08, 1.01 | 1.16, 1.06, 1.01 |
| `diverse`, quantitative | 0.68 while the host was busy, 1.17, 1.02 | 1.20, 1.15, 1.09 |
| `borealis`, 10% cases | 0.87, 0.89, 0.92 | 0.97, 0.95, 0.93 |
| `borealis`, quantitative | 1.06, 1.05, 1.15 | 1.14, 1.08, 1.02 |
| five scans of 40,000 people, with shared PCs and no site intercepts | 0.89, 0.89, 0.92 | 0.91, 0.88, 0.87 |

**Why a gain of 2 is out of reach.** On `borealis` it would leave 3.6 ns. The gateways and the coordinator take 1.8 in so short a scan. Cutting planes, the product and decoding have 53% of the workers' time on AVX2, which is 3 ns, and reading 0.4.
Planes cost one scan what they cost thirty, so only a lone scan's own kernel could halve that, and its sums would then depend on its group. A further 8% is the non-carriers' expansion, which is made once for a scan.

**Without site intercepts** the gateways take 41 µs a row against 29. A quarter is the narrow sums, which halve the bytes, and over a quarter is the system's part of some 30 rounds a job.
We expected series that were wasted on hopeless rows. But nine common rows in ten end with their first, and of the rare trait's rows that fail it, 70% end with the next. One thread at each gateway saved a tenth, which a large site cannot afford. We changed nothing.

## A rare trait

These are three turns of `bench/rare_trait.py --variants 2048 --threads 1` with 620,000 people, in the same runs as the first column above.

| | bytes a row | CPU a row, over `min_carriers=1000` | a common trait's time beside it, over that alone |
|---|---|---|---|
| target | 600 | 1.5 | 2 |
| `borealis`, shared PCs | 179 | 1.11, 1.08, 1.10 | 1.87, 1.47, 1.40 |
| `borealis`, own PCs | 73 | 1.24, 0.97, 1.13 | 1.47, 1.54, 1.72 |
| `diverse`, shared PCs | 293 | 1.52, 1.36, 1.42 | **2.43, 2.35, 2.31** |
| `diverse`, own PCs | 107 | **1.58**, 1.36, **1.57** | **2.71, 2.53, 2.48** |

On `diverse` the higher threshold withholds a seventh of the rows, which then cost little.

The two traits share every job, so the delay is the ratio of their CPU. We did not bring back [the rule that let a few scans go ahead](hard-rows.md#other-scans).
By the times of each trait alone, it would end the common one on time, but the last of the two 1.3 times later on `diverse`, and about 1.5 times on `borealis`. An analyst who wants that can give the common trait a higher priority.
