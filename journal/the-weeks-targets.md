# The week's targets after 0.4.0: figures, rooflines and attempts

**The question.** Which of the targets that were set at `c0e1b6ed` does 0.5.0 meet, and what stands between each other one and its limit? Rooflines are counts, and no measurements.

## On separate machines

These figures are single runs at `69702133`, unless another commit is named. [The page of the full-size runs](where-the-time-goes.md) has them.

| | target | figure | roofline | attempts |
|---|---|---|---|---|
| the week, own PCs | 45 minutes | 50.4: **missed** | [17 minutes](where-the-time-goes.md#the-limit), for the slow site's products | all of the next table; [larger jobs](larger-jobs.md); [loans](worker-pool.md#loans-from-a-worker-with-one-core) |
| all columns shared | 60 | 61 without other faults, projected: **missed** | 33 minutes, when [the coordinator's link](rounds-and-bytes.md#a-rows-bytes-by-round) is full at 137,000 rows a second | [a thinner series](rounds-and-bytes.md#a-thinner-series-and-not-one-exchange); [a wider window](larger-jobs.md#what-else-narrowed-the-window) |
| a lone scan | 4 minutes | 4.5 beside exports: **missed** | About 35 s of start, and 23 s for the cut of the planes, at 0.47 ns on 112 cores. | [lone scans](lone-scans.md) |
| a look-up: idle; during the week | 3 s; 8 s | medians of 12.7 and 15.5 at `55f1b2c3`: **missed** | [5.1 to 8.4 s](look-ups.md#the-roofline) for this protocol's round trips | [three that failed or gained little](look-ups.md#three-more-attempts); [pacing](look-ups.md#the-queue-was-in-the-network) |
| the start | 45 s | 80: **missed** | About 35 s: 120 rounds of admission and null fits, 7 CPU seconds of designs on a third of a core, and a job's 42 rounds. | [the start](starting-a-week.md) |
| the tail | 15 s | 5: met | | [hard rows stay in their job](larger-jobs.md#the-tail) |
| a ten-minute outage | 120 s | about 95 by the rates, as 625 s had no rows and the stocks won back about 530: met | By estimate 130 s, unless the slow site alone binds. | [reading ahead](reading-ahead.md#every-idle-moment) |
| a vanished worker | 30 s | On one machine, other rows waited 6 to 9 s and its own 35. At full size its own took 330 s, without input files: **missed** | 20 s pass before a stand-in is asked. | [stand-ins and rebuilding](worker-pool.md#a-vanished-worker) |

## On one machine

`bench/week.py` ran `c0e1b6ed` and then `9c0e21cd` three times, each time with a new seed, 620,000 people and 3,072 variants. The machine was a Zen 3 with AVX2. No row was wrong, and [the manual](../docs/performance.md) has the command.

**The first run flatters the new program.** Seven workloads and the other benchmarks of this page ran at once, and the old program always met the busier minutes. Its first figures are up to 40% above its later ones, so trust the last two more.

| | target | `c0e1b6ed` | now | verdict |
|---|---|---|---|---|
| the largest worker, own PCs | 0.45 | 451, 361, 367 µs a row | 0.53, 0.63, 0.58 | **missed** |
| shared | 0.55 | 415, 381, 345 | 0.58, 0.63, 0.71 | **missed** |
| `diverse` | 0.45 | 852, 799, 851 | 0.50, 0.55, 0.52 | **missed** |
| hard traits | none | 655, 569, 534 | 0.43, 0.53, 0.52 | |
| a lone scan with 10% cases | 0.55 | 1,225, 1,086, 1,045 | 0.55, 0.83, 0.70 | **missed** |
| with 0.2% cases | 0.55 | 1,935, 1,575, 1,547 | 0.68, 0.90, 0.76 | **missed** |
| of a quantitative trait | 0.55 | 448, 438, 376 | 0.75, 0.96, 1.02 | **missed** |
| the smallest worker, µs a row | 6 | 20.5, 16.4, 16.4 | 11.0, 12.1, 10.2 | **missed**; 6.9 at full size, with VNNI |
| the mean gateway, µs a row | 8 | 32, 26, 24 | 18, 19, 19 | **missed**; about 10 at full size |
| bytes a row, own PCs | 25 | 70, 73, 71 | 31.1, 31.9, 31.5 | **missed**; 29.7 at full size |
| shared | 65 | 119, 121, 119 | 66.8, 69.5, 66.9 | **missed** on these short lists; 65 at full size |
| the largest worker's peak, GB | 1 | 1.27, 1.28, 1.28 | 1.18, 1.18, 1.19 | **missed**; 1.6 at full size |
| the largest gateway's | 2 | 1.97, 2.02, 2.02 | 1.52, 1.58, 1.52 | met only here; **3.0 at full size,** where the window is full |

So short a list has more associated rows than a genome, and its fixed costs weigh more. We did not repeat this comparison with VNNI.

| | roofline | attempts |
|---|---|---|
| the largest worker in a week | 0.22 ns a dosage with VNNI, where the slow site took 0.54. Second reads are [within 1.4 times](later-reads.md#the-roofline) theirs. | [each change alone](each-change-with-avx2.md); [the first read](first-read-roofline.md); [cheaper recipes and large ideas](leaner-first-read.md); [a series in the residues](later-reads.md#a-series-in-the-residues-which-did-not-pay) |
| a lone scan | Cutting the planes takes [0.47 ns](finer-planes.md#the-cut) by itself with AVX-512, and no other scan shares that. A recipe of its own would make its bits depend on its group. | [the cut](finer-planes.md#the-cut); [lone scans](lone-scans.md) |
| the smallest worker | [1.5 µs](workers-fixed-cost.md#the-roofline) of products and planes, and 1 in the network | [its fixed cost](workers-fixed-cost.md); [its bytes](worker-bytes.md); [its later reads](weight-slope.md) |
| a gateway | [1.5 µs](row-cost.md#fewer-bytes-and-fewer-copies) | [inline vectors, prefetching and sorted fits](row-cost.md), none of which paid |
| bytes | [15 bytes](rounds-and-bytes.md#what-stands-in-the-way) of entropy with own PCs | [the gate and the series](rounds-and-bytes.md) |
| a worker's memory | The rounded columns alone take 0.3 to 0.4 GB, and [whole designs](workers-fixed-cost.md#the-start-and-memory) 0.83. | below |
| a gateway's memory | The window's 1.7 million rows take [about 1,000 bytes each](row-cost.md#memory). | [returning memory sooner](row-cost.md#returning-memory-sooner) |

## Holding a worker to 1 GB

[A script](../experiments/worker-memory/limits.py) ran the week on 1,536 variants at five sites, three times in turn on a busy Xeon. These are the largest worker's figures, with its start.

| | peak, MB | CPU seconds |
|---|---|---|
| the default | 1,205, 1,190, 1,190 | 15.0, 13.8, 14.1 |
| freed memory is returned at once | 1,113, 1,105, 1,105 | 17.6, 17.6, 18.8 |
| `memory_mb = 1000`, which runs fewer scans at once | 640, 625, 650 | 17.5, 15.7, 17.3 |

So the allocator cannot reach the target, and an operator's limit does, for about a fifth more CPU. That worker sets the week's pace, so the default stays. Only smaller designs would give both.

## Beside other programs

`bench/peers.py` gave these ns a dosage on `diverse` with own PCs and 2,560 variants, at `69702133`. The Xeon's load average was 100 to 200. Every combined Z correlated with cofit's at over 0.9, and the week's at 1.000.

| | cofit | REGENIE 4.1.3.1 | plink2, `cc-residualize` | plink2, full fits |
|---|---|---|---|---|
| the week | 2.24, 1.96, 2.12 | 21.7, 24.4, 27.4 | 32.3, 36.6, 38.8 | 212, 235, 262 |
| 10% cases | 5.46, 6.15, 5.97 | 32.1, 34.3, 37.4 | 33.0, 34.8, 34.2 | 252, 260, 258 |
| 0.2% cases | 13.4, 12.9, 10.9 | 35.6, 36.0, 31.7 | 49.8, 45.6, 40.2 | 752, 680, 658 |
| quantitative | 2.37, 2.51, 2.75 | 26.5, 26.8, 29.0 | 27.1, 30.9, 35.9 | 26.1, 29.8, 35.0 |

REGENIE was built from its makers' source for AVX2, with conda-forge's libraries and one line changed for a newer Boost. Debian's plink2 is of 2022 and cannot residualise a quantitative trait, so its last two cells are one method.
An earlier trial with a build of 2026 took 8 and 13 ns there, and 334 for the rare trait's full fits. So those cells overstate cofit's lead.

Our first Z correlated at only 0.5, because sites order their alleles differently and we had not aligned them. And one site's trait had a true value of exactly −1, seven deviations out, which stopped the week as a likely code until the site declared it.
The baseline's second run of the rare trait met our own time limit.
