# What keeps a worker's threads busy, and what a gateway costs

## The problem

Sixteen threads gave 0.52 to 0.62 of sixteen times one, with ten of them busy on average. We suspected
the window, the gateway, the worker's one thread for messages, and its slots. It was none of them.

Sampling each process's CPU ten times a second showed it. This is one site of 212,000 people and 80,000
variants on 16 threads, on a busy Xeon on which the scan had priority:

| seconds | worker's threads busy | what goes on |
|---|---|---|
| 0.7 | 0 | the gateway reads the phenotypes and fits the null model, on one thread |
| 0.7 | 6 to 13 | the worker touches its buffers for the first time |
| 1.8 | 15.5 to 16 | the pass |
| 1.1 | 3 to 4 | the last hard variants: 47 rounds, one after another |

So a scan has about two seconds that no number of threads shortens, and our scans had taken four to eleven. The
benchmark now uses a longer scan, and prints the pace in mid-scan, the whole scan, and how well the
machine itself scales. [The figures](earlier-figures.md#threads) are from it.

## What was tried

| change | result | |
|---|---|---|
| hard variants set out in ever smaller batches as the pass nears its end | 16 threads, 120,000 variants, idle EPYC: 8.6, 8.9, 9.7 s against 8.9, 8.9, 9.1 | undone |
| and their tasks go before the pass's | 4.0 and 4.2 s against 4.0 on the Xeon | undone |
| huge pages for everything that is allocated | the slow start stayed | not kept |
| two arenas in the C library's allocator | a third of the memory, but 12% more CPU | not kept |
| **a small read buffer no longer displaces a large one** | a worker's peak in its second scan fell from 1,670-1,760 MB to 600-720 | kept |

The last hard variant's rounds follow its own batch, however early the others start. Only fewer rounds would help.

**A wrong measure.** Mid-scan pace was first taken as bytes read a second. In those six runs on the EPYC it gave 0.88 to 0.96 of linear
for the old code and 0.75 to 0.83 for the new, though whole scans took the same time. Hard variants take CPU and read next to nothing, so
we take it that the figure moved with when they were fitted. The pace is now threads busy over the whole scan's CPU, which does not.

## The gateway

Gateways took 7 of a scan's 39 CPU seconds at 620,000 people and 20,000 variants. Two to three are per scan, and spread over dozens of
functions, none above 7%. The rest is per variant: a quarter allocating, a fifth in the operating system.
These are the 14 gateways' CPU seconds at 60,000 people and 100,000 variants, in alternating runs on a busy machine:

| | runs | |
|---|---|---|
| before | 29.9, 30.8, 31.2 | |
| **tasks shared instead of copied, sums kept for recall as one block, rounding inline** | 27.8, 27.9, 29.0 | kept |
| and link-time optimisation | 26.8, 28.9, 27.7 | within the noise |
| and one thread instead of four | 24.9, 25.9, 24.6 | not kept: a gateway of 16 scans or 100 sites would have one core at most |

Other allocators, against 31.6 and 33.0 for the C library's: mimalloc 30.0 and 31.4, jemalloc 26.7 and 28.5. At 620,000 people
neither changed the whole scan's 38 to 41 seconds, so neither is worth a dependency.

With 3,000 people, a restarted gateway peaked at 35, 71 and 84 MB in scans of 0.2, 1 and 3 million variants. The first step looks like growth, but the shortest
scan has fewer batches than the 1,024 that may be under way. Beyond that a gateway takes 7 bytes a variant, a coordinator 26, and a gateway that is taking a freeze 32.

## A lone scan still reads twice

Copying chunks from the page cache is a tenth of a lone scan, so we let it keep them as several scans do. With 0, 48, 128 and 320 MB a thread it read
9.0, 8.4, 5.8 and 4.5 GB, and took 28.4-29.6, 29.7-30.5, 29.4-29.6 and 28.8-30.4 CPU seconds (three alternating runs, busy Xeon). Nothing was gained, and it
was not kept. Mapping the store would spare the copy, but a damaged or shortened file would then kill the worker with a signal; we did not build that.
